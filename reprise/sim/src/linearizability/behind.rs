//! Finds the contradictions that a history has besides its first, for a run that ignores that one.
//!
//! Each step only takes demands away, so whatever is found is true of the whole history too.

use crate::linearizability::history::{NEVER, Op};
use crate::linearizability::partition::parts;
use crate::linearizability::{Contradiction, History, Key, Model, OpId, Outcome, Verdict, check};

/// So many wrong reads are forgotten one by one. After that, each takes all reads of its keys with it.
const SINGLE_STEPS: usize = 24;
const STEPS_MAX: usize = 64;

/// Further contradictions, each proved without the replies that the earlier ones blame. Each gets
/// a share of `budget`, and they end at the first search that gives up.
pub fn contradictions_behind<M>(
    history: &History<M>,
    first: &Contradiction,
    budget: u64,
) -> impl Iterator<Item = Contradiction>
where
    M: Model<Input: Clone, Output: Clone> + Clone,
{
    let (mut rest, mut culprit) = (None, first.culprit);
    (0..STEPS_MAX).map_while(move |step| {
        let whole = rest.as_ref().unwrap_or(history);
        // After a wrong write, no later reply about its keys need fit.
        let is_single = step < SINGLE_STEPS && !whole.writes(culprit);
        let less =
            if is_single { without_reply(whole, culprit) } else { without_keys(whole, culprit) };
        let Verdict::Violated(found) = check(rest.insert(less), budget / 8) else { return None };
        culprit = found.culprit;
        Some(found)
    })
}

/// The history without a read, and without the later reads that found the same.
fn without_reply<M>(history: &History<M>, culprit: OpId) -> History<M>
where
    M: Model<Input: Clone, Output: Clone> + Clone,
{
    let finds = |id| {
        let mut found = Vec::<(Key, M::Value)>::new();
        history.accesses(id, |it| found.extend(it.finds.map(|value| (it.key, value))));
        found
    };
    let wrong = finds(culprit);
    let repeats =
        |id| id > culprit && !wrong.is_empty() && !history.writes(id) && finds(id) == wrong;
    without(history, |id| id == culprit || repeats(id))
}

/// The history without all that shares a key with an operation, directly or through others. If that
/// is a read, the writes stay.
fn without_keys<M>(history: &History<M>, culprit: OpId) -> History<M>
where
    M: Model<Input: Clone, Output: Clone> + Clone,
{
    let own = parts(history).into_iter().find(|it| it.ops.binary_search(&culprit).is_ok());
    let own = own.expect("each operation is in a part").ops;
    let is_write = history.writes(culprit);
    without(history, |id| own.binary_search(&id).is_ok() && (is_write || !history.writes(id)))
}

/// Operations keep their numbers.
fn without<M>(history: &History<M>, is_left_out: impl Fn(OpId) -> bool) -> History<M>
where
    M: Model<Input: Clone, Output: Clone> + Clone,
{
    let ops = history.ids().map(|id| {
        let op = history.op(id);
        let (outcome, returned) = match is_left_out(id) {
            true => (Outcome::Refused, NEVER),
            false => (op.outcome.clone(), op.returned),
        };
        let before = op.before.filter(|&next| !is_left_out(id) && !is_left_out(next));
        Op { input: op.input.clone(), outcome, returned, before, ..*op }
    });
    history.with_ops(history.model.clone(), ops.collect())
}
