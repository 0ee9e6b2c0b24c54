//! Random histories of a server that is right, or wrong in one known way.

use crate::bank::{Ask, Bank};
use reprise::linearizability::{
    Cells, DEFAULT_BUDGET, History, Key, Model, OpId, Outcome, Symptom, Verdict, check,
};
use std::collections::BTreeMap;

#[test]
fn it_agrees_with_porcupine_on_small_histories_whatever_the_hints() {
    let mut counts = [0, 0];
    for seed in 0..6_000 {
        let rng = &mut Rng(seed);
        let bug = BUGS.get(rng.below(BUGS.len() as u64 + 1) as usize).copied();
        let shape = Shape {
            ops: 8 + rng.below(25) as usize,
            in_flight: 2 + rng.below(5) as usize,
            keys: 1 + rng.below(KEYS as u64) as Key,
            values: [3, 1_000_000][rng.below(2) as usize],
            kinds: [2, 3, 5][rng.below(3) as usize],
            unknown_percent: [0, 15][rng.below(2) as usize],
            pipelined: rng.below(3) == 0,
        };
        let record = simulate(rng, &shape, bug);
        let good = record.porcupine_accepts();
        assert!(good || bug.is_some(), "seed {seed}: the simulated server is wrong");
        counts[usize::from(good)] += 1;
        let histories = [
            record.history(|op| op.position),
            record.history(|_| None),
            record.history(|op| op.position.map(|position| u64::MAX - position)),
            record.history(|_| (rng.below(4) > 0).then(|| rng.below(40))),
        ];
        for history in histories {
            match check(&history, DEFAULT_BUDGET) {
                Verdict::Linearizable if good => {}
                Verdict::Violated(found) if !good => assert!(found.operations.len() <= 6),
                verdict => panic!("seed {seed}: porcupine says {good}, and we say {verdict:?}"),
            }
        }
    }
    assert!(counts[0] > 1_000 && counts[1] > 1_000, "bad and good histories: {counts:?}");
}

const CROWDED: Shape = Shape {
    ops: 35_000,
    in_flight: 400,
    keys: 40,
    values: 1 << 40,
    kinds: 3,
    unknown_percent: 1,
    pipelined: false,
};

#[test]
fn right_hints_prove_a_crowded_history_good_with_no_search() {
    let record = simulate(&mut Rng(1), &Shape { kinds: 5, pipelined: true, ..CROWDED }, None);
    assert_eq!(check(&record.history(|op| op.position), 0), Verdict::Linearizable);
}

#[test]
fn a_stale_read_in_a_crowd_is_proved_with_no_search_and_no_hints() {
    for seed in 0..3 {
        let record = simulate(&mut Rng(seed), &CROWDED, Some(Bug::Stale));
        for history in [record.history(|op| op.position), record.history(|_| None)] {
            let Verdict::Violated(found) = check(&history, 0) else { panic!("seed {seed}") };
            assert_eq!(found.symptom, Symptom::StaleRead);
            assert!(found.operations.len() <= 6);
        }
    }
}

#[test]
fn a_search_that_runs_out_of_budget_is_not_a_pass() {
    let record = simulate(&mut Rng(2), &CROWDED, None);
    let verdict = check(&record.history(|_| None), 1_000);
    assert!(matches!(verdict, Verdict::Undecided(_)), "{verdict:?}");
}

#[derive(Clone, Copy, PartialEq)]
enum Bug {
    /// Answers from the state of long ago.
    Stale,
    Forgets,
    Repeats,
    /// Applies a write, and says that it did not.
    Denies,
    Garbles,
    /// Takes a pipelined operation out of turn.
    Reorders,
}

const BUGS: [Bug; 6] =
    [Bug::Stale, Bug::Forgets, Bug::Repeats, Bug::Denies, Bug::Garbles, Bug::Reorders];

struct Shape {
    ops: usize,
    in_flight: usize,
    keys: Key,
    values: u64,
    /// How many of the kinds of [`Ask`] are used.
    kinds: u64,
    unknown_percent: u64,
    pipelined: bool,
}

fn simulate(rng: &mut Rng, shape: &Shape, bug: Option<Bug>) -> Record {
    let mut record = Record::default();
    let mut cells = Cells::new(0);
    let mut past = [cells.clone(), cells.clone()];
    let (mut waiting, mut applied) = (Vec::<usize>::new(), Vec::new());
    if shape.pipelined {
        // Order within a stream binds only operations that are linked by their keys.
        let all = record.call(None, Ask::Get((0..shape.keys).collect()));
        record.end(all, Outcome::Returned(vec![0; shape.keys as usize]));
    }
    let mut position = 0;
    while record.ops.len() < shape.ops || waiting.len() + applied.len() > 0 {
        let room = waiting.len() + applied.len() < shape.in_flight && record.ops.len() < shape.ops;
        match rng.below(4) {
            0 | 1 if room => {
                let stream = shape.pipelined.then(|| rng.below(STREAMS as u64) as u32);
                waiting.push(record.call(stream, ask(rng, shape, &cells)));
            }
            2 if !waiting.is_empty() => {
                let bug = bug.filter(|_| rng.below(shape.ops as u64) < 8);
                let mut pick = rng.below(waiting.len() as u64) as usize;
                if shape.pipelined && bug != Some(Bug::Reorders) {
                    let stream = record.ops[waiting[pick]].stream;
                    pick = waiting.iter().position(|&at| record.ops[at].stream == stream).unwrap();
                }
                let at = waiting.remove(pick);
                position += 1;
                if position % (shape.in_flight as u64 * 2) == 0 {
                    past = [past[1].clone(), cells.clone()];
                }
                let op = &mut record.ops[at];
                let outcome = serve(rng, shape, bug, &op.ask, &mut cells, &past[0]);
                op.position = outcome.is_some().then_some(position);
                applied.push((at, outcome.unwrap_or(Outcome::Unknown)));
            }
            3 if !applied.is_empty() => {
                let (at, outcome) = applied.swap_remove(rng.below(applied.len() as u64) as usize);
                record.end(at, outcome);
            }
            _ => {}
        }
    }
    record
}

/// `None` if the request was lost.
fn serve(
    rng: &mut Rng,
    shape: &Shape,
    bug: Option<Bug>,
    ask: &Ask,
    cells: &mut Cells<i64>,
    past: &Cells<i64>,
) -> Option<Outcome<Vec<i64>>> {
    let silent = rng.below(100) < shape.unknown_percent;
    if silent && rng.below(2) == 0 {
        return None;
    }
    let mut told = match bug {
        Some(Bug::Stale) if matches!(ask, Ask::Get(_)) => Bank.apply(&mut past.clone(), ask),
        Some(Bug::Forgets) => Bank.apply(&mut cells.clone(), ask),
        _ => Bank.apply(cells, ask),
    };
    match (bug, told.last_mut()) {
        (Some(Bug::Repeats), _) => _ = Bank.apply(cells, ask),
        (Some(Bug::Denies), _) => return Some(Outcome::Refused),
        (Some(Bug::Garbles), Some(last)) => *last ^= 1,
        _ => {}
    }
    Some(if silent { Outcome::Unknown } else { Outcome::Returned(told) })
}

fn ask(rng: &mut Rng, shape: &Shape, cells: &Cells<i64>) -> Ask {
    let [key, other] = [(); 2].map(|()| rng.below(shape.keys.into()) as Key);
    let keys = if key != other && rng.below(3) == 0 { vec![key, other] } else { vec![key] };
    let (value, amount) = (rng.below(shape.values) as i64, 1 + rng.below(3) as i64);
    match rng.below(shape.kinds) {
        0 => Ask::Get(keys),
        1 => Ask::Put(keys, value),
        2 => Ask::Swap { key, old: *cells.get(key), new: value },
        3 if key != other => Ask::Move { from: key, to: other, amount },
        _ => Ask::Add(key, amount),
    }
}

struct Rng(u64);

impl Rng {
    fn below(&mut self, limit: u64) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let bits = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        ((bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb) >> 8) % limit
    }
}

/// A history in a form that both checkers can be fed from.
#[derive(Default)]
pub struct Record {
    pub ops: Vec<Recorded>,
    /// Each operation appears at its call, and again at its end.
    events: Vec<usize>,
}

#[derive(Clone, Debug)]
pub struct Recorded {
    number: usize,
    stream: Option<u32>,
    ask: Ask,
    outcome: Outcome<Vec<i64>>,
    position: Option<u64>,
}

impl Record {
    pub fn call(&mut self, stream: Option<u32>, ask: Ask) -> usize {
        let number = self.ops.len();
        self.ops.push(Recorded { number, stream, ask, outcome: Outcome::Unknown, position: None });
        self.events.push(number);
        number
    }

    pub fn end(&mut self, number: usize, outcome: Outcome<Vec<i64>>) {
        self.ops[number].outcome = outcome;
        self.events.push(number);
    }

    pub fn history(&self, mut hint: impl FnMut(&Recorded) -> Option<u64>) -> History<Bank> {
        let mut history = History::new(Bank);
        let mut called = 0;
        for op in self.events.iter().map(|&number| &self.ops[number]) {
            let id = OpId(op.number as u32);
            match (op.number == called, op.stream, &op.outcome) {
                (true, Some(stream), _) => _ = history.call_on(stream, op.ask.clone()),
                (true, None, _) => _ = history.call(op.ask.clone()),
                (false, _, Outcome::Returned(told)) => history.finish(id, told.clone()),
                (false, _, Outcome::Refused) => history.refuse(id),
                (false, _, Outcome::Unknown) => {}
            }
            if op.number == called {
                called += 1;
                hint(op).into_iter().for_each(|position| history.hint(id, position));
            }
        }
        history
    }

    /// For porcupine, an operation of unknown outcome returns at the end of time.
    pub fn porcupine_accepts(&self) -> bool {
        let mut times = BTreeMap::<usize, Vec<i64>>::new();
        (0..).zip(&self.events).for_each(|(time, &op)| times.entry(op).or_default().push(time));
        let effective = self.ops.iter().filter(|op| op.outcome != Outcome::Refused);
        let operations = effective.map(|op| porcupine_rs::Operation::<Bank> {
            client_id: None,
            call_time: times[&op.number][0],
            return_time: if op.outcome == Outcome::Unknown {
                i64::MAX
            } else {
                times[&op.number][1]
            },
            op: op.clone(),
            metadata: None,
        });
        porcupine_rs::check_operations(&operations.collect::<Vec<_>>())
    }
}

const KEYS: usize = 4;
const STREAMS: usize = 3;

impl porcupine_rs::Model for Bank {
    /// The values, and the latest operation of each stream.
    type State = ([i64; KEYS], [usize; STREAMS]);
    type Op = Recorded;
    type Metadata = ();

    fn init() -> Self::State {
        Default::default()
    }

    fn step((values, latest): &Self::State, op: &Recorded) -> (bool, Self::State) {
        let (mut cells, mut latest) = (Cells::new(0), *latest);
        (0..).zip(values).for_each(|(key, &value)| cells.set(key, value));
        let told = Bank.apply(&mut cells, &op.ask);
        let mut fits = true;
        if let Outcome::Returned(recorded) = &op.outcome {
            let before = op.stream.map(|s| std::mem::replace(&mut latest[s as usize], op.number));
            fits = *recorded == told && before.is_none_or(|before| before <= op.number);
        }
        (fits, (std::array::from_fn(|key| *cells.get(key as Key)), latest))
    }
}
