//! Histories that a single machine really produced, of which no proof may find a violation. Values
//! repeat or not, replies are lost, and hints are missing, so that every step of the checker runs.

use chainkv_sim::model::{
    Command, Condition, Key, KeyValue, Keys, Reply, Space, TransferId, Value,
};
use reprise::Rng;
use reprise::linearizability::{Cells, History, Model, OpId, Verdict, check, find_cycle};
use std::collections::VecDeque;

#[derive(Default)]
struct Connection {
    sent: VecDeque<OpId>,
    /// With no reply, if it was dropped.
    done: VecDeque<(OpId, Option<Reply>)>,
}

fn command(rng: &mut Rng, keys: u64, values: u64) -> Command {
    let mut key = || Key::new(Space::Register, rng.below(keys) as u32);
    let (key, other, third) = (key(), key(), key());
    let some = Keys::from_iter([key, other, third].into_iter().take(1 + rng.below(3) as usize));
    let mut value = || Value::Integer(rng.below(values) as i64);
    let (value, old) = (value(), value());
    match rng.below(24) {
        0..=6 => Command::Get(key),
        7..=9 => Command::GetMany(some),
        10..=14 => Command::Set(key, value, Condition::Always),
        15 => Command::Set(key, value, Condition::Holds(old)),
        16 => Command::Set(key, value, Condition::Holds(Value::Nil)),
        17 => Command::Set(key, value, Condition::Present),
        18 | 19 => Command::SetMany(some, value),
        20 => Command::Delete(some),
        21 => Command::Exists(some),
        22 => Command::Add(key, rng.below(3) as i64 - 1),
        _ => {
            let id = (rng.below(2) == 0).then(|| TransferId::new(rng.below(3) as u32, 0));
            Command::Transfer(key, other, 1, id)
        }
    }
}

fn history(rng: &mut Rng) -> History<KeyValue> {
    let (mut history, mut cells) = (History::new(KeyValue), Cells::new(Value::Nil));
    let (keys, values) = (1 + rng.below(4), [3, 10, 1 << 40][rng.below(3) as usize]);
    let loses_one_in = [3, 10, 1_000][rng.below(3) as usize];
    let mut connections: Vec<Connection> = (0..=rng.below(6)).map(|_| <_>::default()).collect();
    // Commands of closed connections, which may still be carried out at any time.
    let mut strays = Vec::new();
    for _ in 0..[30, 100, 400][rng.below(3) as usize] {
        let stream = rng.below(connections.len() as u64) as u32;
        let Connection { sent, done } = &mut connections[stream as usize];
        let is_lost = rng.below(loses_one_in) == 0;
        match rng.below(7) {
            0 | 1 => sent.push_back(history.call_on(stream, command(rng, keys, values))),
            2 | 3 if is_lost && rng.below(4) == 0 => strays.extend(sent.pop_front()),
            2 | 3 => {
                done.extend(sent.pop_front().map(|id| {
                    (id, (!is_lost).then(|| KeyValue.apply(&mut cells, history.input(id))))
                }))
            }
            4 | 5 => match done.pop_front() {
                Some((id, Some(reply))) if !is_lost => history.finish(id, reply),
                Some((id, None)) if rng.below(2) == 0 => history.refuse(id),
                Some((id, _)) => history.give_up(id),
                None => {}
            },
            _ if strays.is_empty() || rng.below(4) > 0 => {}
            _ => {
                let id = strays.swap_remove(rng.below(strays.len() as u64) as usize);
                KeyValue.apply(&mut cells, history.input(id));
            }
        }
    }
    history
}

#[test]
fn no_proof_finds_a_violation_in_what_one_machine_did() {
    for seed in 0..10_000 {
        let history = history(&mut Rng::new(reprise::plan::salted(seed)));
        let verdict = check(&history, 20_000);
        assert!(!matches!(verdict, Verdict::Violated(_)), "seed {seed}: {verdict:?}");
        assert_eq!(find_cycle(&history, u64::MAX).map(|it| it.operations), None, "seed {seed}");
    }
}
