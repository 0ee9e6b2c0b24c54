//! Proofs that transfers are not linearizable, which need no search.
//!
//! A transfer's reply says little about the balances, so a search must try nearly every order of
//! concurrent ones. But two things hold in any order: all attempts with one ID agree, and a balance
//! is the sum of the payments that came before it.

use crate::model::{Command, Condition, Key, KeyValue, Reply, Space, TransferId, Value};
use reprise::linearizability::{Access, History, Leaves, Model, OpId, Outcome};
use std::collections::{BTreeMap, BTreeSet};

const NEVER: u32 = u32::MAX;

/// Some operations that cannot all be right, the last of which is to blame, and why.
#[derive(Debug)]
pub struct Proof {
    pub operations: Vec<OpId>,
    pub reason: String,
}

pub fn refute(history: &History<KeyValue>) -> Option<Proof> {
    disagreeing_attempts(history).or_else(|| impossible_balance(history))
}

fn reply(history: &History<KeyValue>, op: OpId) -> Option<&Reply> {
    match history.outcome(op) {
        Outcome::Returned(reply) => Some(reply),
        Outcome::Unknown | Outcome::Refused => None,
    }
}

/// The first attempt with an ID decides the reply for its amount. Any other amount is refused.
fn disagreeing_attempts(history: &History<KeyValue>) -> Option<Proof> {
    let mut answered = BTreeMap::<Key, Vec<(OpId, i64, &Reply)>>::new();
    history.ids().find_map(|op| {
        let (id, amount) = history.input(op).id()?;
        let (reply, earlier) = (reply(history, op)?, answered.entry(id.key()).or_default());
        let rival =
            earlier.iter().find(|&&(_, its_amount, its_reply)| match its_amount == amount {
                true => its_reply != reply,
                false => *its_reply != Reply::IdReused && *reply != Reply::IdReused,
            });
        let proof = rival.map(|(rival, _, its_reply)| Proof {
            operations: vec![*rival, op],
            reason: format!("another attempt with its ID gave {its_reply}"),
        });
        if !earlier.iter().any(|it| (it.1, it.2) == (amount, reply)) {
            earlier.push((op, amount, reply));
        }
        proof
    })
}

/// What is paid at most once, however many attempts there are.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Identity {
    Alone(OpId),
    Id(Key),
    Deposit,
}

/// An account, what it gains or loses, and by which payment.
type Entry = (Key, i64, Identity);

/// When a payment may first have been made, and by when it surely had been.
struct Timing {
    begun: u32,
    made: u32,
}

/// Amounts by time, with their running totals.
#[derive(Default)]
struct Totals(Vec<(u32, i128)>);

impl Totals {
    fn sum_up(&mut self) {
        self.0.sort_unstable();
        (1..self.0.len()).for_each(|at| self.0[at].1 += self.0[at - 1].1);
    }

    fn before(&self, time: u32) -> i128 {
        self.0[..self.0.partition_point(|it| it.0 < time)].last().map_or(0, |it| it.1)
    }
}

/// The credits or the debits of an account.
#[derive(Default)]
struct Side {
    begun: Totals,
    made: Totals,
}

/// A read lies between what was surely paid before its call and what may have been by its return.
fn impossible_balance(history: &History<KeyValue>) -> Option<Proof> {
    let accounts = accounts(history);
    history.ids().find_map(|op| {
        let (called, returned) = history.interval(op);
        let (returned, mut proof) = (returned?, None);
        KeyValue.accesses(history.input(op), reply(history, op), &mut |access| {
            let Some([credits, debits]) = accounts.get(&Key(access.key)) else { return };
            let Some(found) = access.finds.and_then(|value| value.number()) else { return };
            let least = credits.made.before(called) - debits.begun.before(returned);
            let most = credits.begun.before(returned) - debits.made.before(called);
            if !(least..=most).contains(&found.into()) {
                let held = match least == most {
                    true => least.to_string(),
                    false => format!("between {least} and {most}"),
                };
                let reason = format!("the transfers so far leave {held} in {}", Key(access.key));
                proof = Some(Proof { operations: vec![op], reason });
            }
        });
        proof
    })
}

/// The credits and debits of each account that only transfers and deposits write to.
fn accounts(history: &History<KeyValue>) -> BTreeMap<Key, [Side; 2]> {
    let (mut payments, mut overwritten) = (BTreeMap::<Entry, Timing>::new(), BTreeSet::new());
    for op in history.ids().filter(|&op| *history.outcome(op) != Outcome::Refused) {
        let (command, reply) = (history.input(op), reply(history, op));
        let Some((entries, success)) = entries(op, command) else {
            KeyValue.accesses(command, reply, &mut |Access { key, leaves, .. }| {
                overwritten.extend((leaves != Leaves::Unchanged).then_some(Key(key)));
            });
            continue;
        };
        let (begun, returned) = history.interval(op);
        for entry in entries.into_iter().filter(|_| reply.is_none_or(|it| *it == success)) {
            let timing = payments.entry(entry).or_insert(Timing { begun, made: NEVER });
            timing.made = timing.made.min(returned.unwrap_or(NEVER));
        }
    }

    let mut accounts = BTreeMap::<Key, [Side; 2]>::new();
    for ((key, change, _), Timing { begun, made }) in payments {
        if key.space() == Space::Account && !overwritten.contains(&key) {
            let side = &mut accounts.entry(key).or_default()[usize::from(change < 0)];
            side.begun.0.push((begun, i128::from(change).abs()));
            side.made.0.push((made, i128::from(change).abs()));
        }
    }
    for Side { begun, made } in accounts.values_mut().flatten() {
        begun.sum_up();
        made.sum_up();
    }
    accounts
}

/// What a transfer or a deposit pays, and the reply which says that it did.
fn entries(op: OpId, command: &Command) -> Option<(Vec<Entry>, Reply)> {
    match *command {
        Command::Transfer(from, to, amount, id) => {
            let identity = || id.map(TransferId::key).map_or(Identity::Alone(op), Identity::Id);
            let both = [(from, -amount, identity()), (to, amount, identity())];
            Some((both.into_iter().filter(|_| from != to).collect(), Reply::Integer(1)))
        }
        Command::Set(key, Value::Integer(amount), Condition::Holds(Value::Nil)) => {
            Some((vec![(key, amount, Identity::Deposit)], Reply::Ok))
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use reprise::Rng;
    use reprise::linearizability::Cells;

    /// Sixty clients, whose commands take effect at random moments between call and return. With
    /// `forgets`, the store forgets every ID.
    fn history(seed: u64, forgets: bool) -> History<KeyValue> {
        let (mut rng, mut history) = (Rng::new(seed), History::new(KeyValue));
        let (mut cells, first) = (Cells::new(Value::Nil), Key::new(Space::Account, 0));
        let mut open: Vec<(OpId, Option<Reply>)> = Vec::new();
        while history.ids().count() < 600 || !open.is_empty() {
            if history.ids().count() < 600 && open.len() < 60 && rng.below(100) < 40 {
                let number = rng.below(200) as u32;
                let (from, to) = (first.neighbour(number), first.neighbour(number / 4));
                let amount = i64::from(number + 1) + i64::from(rng.below(20) == 0);
                let id = (rng.below(5) > 0).then(|| TransferId::new(number, 0));
                let command = match rng.below(10) {
                    0 => Command::Set(first, Value::Integer(1_000), Condition::Holds(Value::Nil)),
                    1 | 2 => Command::GetMany(first.group()),
                    _ => Command::Transfer(from, to, amount, id),
                };
                open.push((history.call(command), None));
            } else if !open.is_empty() {
                match open.swap_remove(rng.below(open.len() as u64) as usize) {
                    _ if rng.below(100) < 2 => {}
                    (op, Some(reply)) => history.finish(op, reply),
                    (op, None) if rng.below(100) < 2 => history.refuse(op),
                    (op, None) => {
                        if let Command::Transfer(.., Some(id)) = history.input(op)
                            && forgets
                        {
                            cells.set(id.key().0, Value::Nil);
                        }
                        open.push((op, Some(KeyValue.apply(&mut cells, history.input(op)))));
                    }
                }
            }
        }
        history
    }

    #[test]
    fn no_correct_history_is_refuted() {
        for seed in 0..500 {
            let proof = refute(&history(seed, false));
            assert!(proof.is_none(), "seed {seed}: {proof:?}");
        }
    }

    #[test]
    fn a_store_that_forgets_ids_is_refuted_in_either_way() {
        let histories = || (0..50).map(|seed| history(seed, true));
        assert!(histories().all(|it| disagreeing_attempts(&it).is_some()));
        assert!(histories().any(|it| impossible_balance(&it).is_some()));
    }
}
