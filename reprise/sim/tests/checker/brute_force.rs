//! The checker against a search of every order, on small histories with pipelines across keys.

use crate::bank::{Ask, Bank};
use reprise::Rng;
use reprise::linearizability::{
    Cells, DEFAULT_BUDGET, History, Model, OpId, Outcome, Verdict, check, find_cycle,
    has_order_without_unseen, refute_projections,
};

const KEYS: u64 = 3;
const STREAMS: u64 = 3;

/// Whether some order of the operations that are not yet `placed` explains all their outputs.
/// With `gives_up`, one with no output keeps its place in its stream.
fn has_order(
    history: &History<Bank>,
    (streams, gives_up): (&[u32], bool),
    placed: u32,
    cells: &Cells<i64>,
) -> bool {
    let is_open = |id: &OpId| placed & 1 << id.0 == 0;
    let has_returned = |id: &OpId| matches!(history.outcome(*id), Outcome::Returned(_));
    let due = || history.ids().filter(is_open).filter(has_returned);
    due().next().is_none()
        || history.ids().filter(is_open).any(|id| {
            let is_pipelined_after = |first: OpId| {
                first < id
                    && has_returned(&id)
                    && streams[first.0 as usize] == streams[id.0 as usize]
            };
            if due().any(|first| history.precedes(first, id) || is_pipelined_after(first)) {
                return false;
            }
            let has_overtaken = |later: OpId| {
                later > id
                    && !is_open(&later)
                    && has_returned(&later)
                    && streams[later.0 as usize] == streams[id.0 as usize]
            };
            if gives_up && history.ids().any(has_overtaken) {
                return false;
            }
            let mut cells = cells.clone();
            let output = Bank.apply(&mut cells, history.input(id));
            let fits = match history.outcome(id) {
                Outcome::Returned(told) => *told == output,
                Outcome::Unknown => true,
                Outcome::Refused => false,
            };
            fits && has_order(history, (streams, gives_up), placed | 1 << id.0, &cells)
        })
}

/// A history of a store that keeps real time, but only sometimes the order of a stream. With more
/// than ten `kinds` of operation, some write two keys.
fn random_history(rng: &mut Rng, gives_up: bool, kinds: u64) -> (History<Bank>, Vec<u32>) {
    let (mut history, mut streams, mut cells) = (History::new(Bank), Vec::new(), Cells::new(0));
    let (mut waiting, mut done) = (Vec::<OpId>::new(), Vec::new());
    let (operations, hints) = (4 + rng.below(7) as usize, rng.below(3));
    for step in 1.. {
        let (key, value) = (rng.below(KEYS) as u32, step as i64);
        match rng.below(8) {
            0..=3 if streams.len() < operations => {
                let ask = match rng.below(kinds) {
                    0..=3 => Ask::Get(vec![key]),
                    4..=6 => Ask::Put(vec![key], value),
                    7 => Ask::Add(key, value),
                    8 => Ask::Swap { key, old: 0, new: value },
                    10 | 11 => Ask::Put(vec![key, (key + 1) % KEYS as u32], value % 3),
                    12 => Ask::Move { from: key, to: (key + 1) % KEYS as u32, amount: 1 },
                    _ => Ask::Get(vec![key, (key + 1) % KEYS as u32]),
                };
                streams.push(rng.below(STREAMS) as u32);
                waiting.push(history.call_on(streams[streams.len() - 1], ask));
            }
            4 | 5 if !waiting.is_empty() => {
                let id = waiting.remove(rng.below(waiting.len() as u64) as usize);
                done.push((id, Bank.apply(&mut cells, history.input(id))));
                match hints {
                    0 => history.hint(id, step),
                    1 => history.hint(id, rng.below(50)),
                    _ => {}
                }
            }
            6 if !done.is_empty() => {
                // A stream's replies come in the order of its calls.
                let (id, _) = done[rng.below(done.len() as u64) as usize];
                let is_earlier = |first: &OpId| {
                    *first < id && streams[first.0 as usize] == streams[id.0 as usize]
                };
                if !waiting.iter().chain(done.iter().map(|it| &it.0)).any(is_earlier) {
                    let (_, output) = done.extract_if(.., |it| it.0 == id).next().unwrap();
                    if rng.below(if gives_up { 3 } else { 10 }) > 0 {
                        history.finish(id, output);
                    } else if gives_up {
                        history.give_up(id);
                    }
                }
            }
            _ if streams.len() == operations && waiting.is_empty() && done.is_empty() => break,
            _ => {}
        }
    }
    (history, streams)
}

fn agrees_with_brute_force(gives_up: bool, kinds: u64) {
    let (mut projected, mut ordered) = (0, 0);
    let (mut violated, mut cycles) = (0, 0);
    for seed in 0..60_000 {
        let (history, streams) = random_history(&mut Rng::new(seed), gives_up, kinds);
        let is_good = has_order(&history, (&streams, gives_up), 0, &Cells::new(0));
        match check(&history, DEFAULT_BUDGET) {
            Verdict::Linearizable if is_good => {}
            Verdict::Violated(_) if !is_good => violated += 1,
            verdict => panic!("seed {seed}: {verdict:?}"),
        }
        // No search gives up on so small a history.
        let cycle = find_cycle(&history, DEFAULT_BUDGET);
        assert!(!is_good || cycle.is_none(), "seed {seed}: {cycle:?}");
        cycles += u32::from(cycle.is_some());
        let proof = refute_projections(&history, DEFAULT_BUDGET);
        assert!(!is_good || proof.is_none(), "seed {seed}: {proof:?}");
        projected += u32::from(proof.is_some());
        let is_ordered = has_order_without_unseen(&history, DEFAULT_BUDGET);
        assert!(is_good || !is_ordered, "seed {seed}");
        ordered += u32::from(is_ordered);
    }
    assert!(projected > 2_500 && ordered > 2_500, "{projected} {ordered}");
    assert!((5_000..55_000).contains(&violated) && cycles > 2_500, "{violated} {cycles}");
}

#[test]
fn the_checker_agrees_with_brute_force_on_pipelines_across_keys() {
    agrees_with_brute_force(false, 10);
}

#[test]
fn it_agrees_too_where_writes_are_given_up() {
    agrees_with_brute_force(true, 10);
}

#[test]
fn it_agrees_too_where_writes_span_keys_and_values_repeat() {
    agrees_with_brute_force(false, 15);
    agrees_with_brute_force(true, 15);
}

#[test]
fn a_violation_across_keys_is_proved_among_more_writes_than_a_search_can_order() {
    let mut history = History::new(Bank);
    let mut writes = Vec::from([0, 1].map(|key| history.call_on(0, Ask::Put(vec![key], 1))));
    writes.extend((2..42).map(|value| history.call(Ask::Put(vec![1], value))));
    let reads = [1, 0].map(|key| history.call_on(1, Ask::Get(vec![key])));
    history.finish(reads[0], vec![1]);
    history.finish(reads[1], vec![0]);
    writes.into_iter().for_each(|write| history.finish(write, vec![]));
    let Verdict::Violated(found) = check(&history, 100_000) else { panic!("it was not proved") };
    assert_eq!(found.operations, [OpId(0), OpId(1), reads[0], reads[1]]);
}

#[test]
fn pipelined_writes_of_different_keys_take_effect_in_order() {
    let mut history = History::new(Bank);
    let writes = [0, 1].map(|key| history.call_on(0, Ask::Put(vec![key], 1)));
    for (key, found) in [(1, 1), (0, 0)] {
        let read = history.call_on(1, Ask::Get(vec![key]));
        history.finish(read, vec![found]);
    }
    writes.into_iter().for_each(|write| history.finish(write, vec![]));
    assert!(matches!(check(&history, DEFAULT_BUDGET), Verdict::Violated(_)));
}
