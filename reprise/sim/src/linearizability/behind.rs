//! Finds the contradictions that a history has besides its first, for a run that ignores that one.
//!
//! Each part is checked by itself, again and again without the replies that were wrong. What is left of
//! them all is then checked as one. That only takes demands away, so whatever is found is true of the
//! whole history too.

use crate::linearizability::check::check_parts;
use crate::linearizability::history::Op;
use crate::linearizability::partition::parts;
use crate::linearizability::search::Optionals;
use crate::linearizability::{
    Contradiction, DEFAULT_BUDGET, History, Model, OpId, Symptom, Verdict,
};
use std::collections::BTreeMap;

/// A part loses all its reads once so many of them have had one symptom.
const ALIKE_IN_A_PART_MAX: usize = 4;
/// No more than so many contradictions with one symptom are given.
const ALIKE_MAX: usize = 8;
/// The searches' budget is halved after so many have failed.
const SEARCHES_PER_HALVING: u32 = 4;

/// Contradictions of a history, each proved without the replies that the earlier ones blame. The searches
/// that find no order take about `budget` steps in all.
pub fn all_contradictions<M>(history: &History<M>, budget: u64) -> Vec<Contradiction>
where
    M: Model<Input: Clone, Output: Clone> + Clone,
{
    let mut sieve = Sieve { history, budget, failures: 0, found: Vec::new() };
    let mut rest = Vec::from_iter(parts(history).into_iter().flat_map(|it| sieve.sift(it.ops)));
    rest.sort_unstable();
    sieve.sift(rest);
    let (mut found, mut alike) = (sieve.found, Alike::default());
    found.sort_by_key(|it| history.op(it.culprit).returned);
    found.retain(|it| alike.count(it.symptom) <= ALIKE_MAX);
    found
}

/// Those to report after the `first`. One missed write has several symptoms, by which operation meets it, so
/// only the first contradiction that `misses_a_write` counts.
pub fn contradictions_behind<M>(
    history: &History<M>,
    first: &Contradiction,
    misses_a_write: impl Fn(&Contradiction) -> bool,
) -> Vec<Contradiction>
where
    M: Model<Input: Clone, Output: Clone> + Clone,
{
    let (mut found, mut is_told) =
        (all_contradictions(history, DEFAULT_BUDGET), misses_a_write(first));
    found.retain(|it| !(misses_a_write(it) && std::mem::replace(&mut is_told, true)));
    found
}

#[derive(Default)]
struct Alike(BTreeMap<Symptom, usize>);

impl Alike {
    fn count(&mut self, symptom: Symptom) -> usize {
        *self.0.entry(symptom).and_modify(|count| *count += 1).or_insert(1)
    }
}

struct Sieve<'a, M: Model> {
    history: &'a History<M>,
    budget: u64,
    /// The checks that have found no order.
    failures: u32,
    found: Vec<Contradiction>,
}

impl<M: Model<Input: Clone, Output: Clone> + Clone> Sieve<'_, M> {
    /// Takes operations out until the rest have an order, and returns those.
    fn sift(&mut self, mut ops: Vec<OpId>) -> Vec<OpId> {
        let (history, mut alike) = (self.history, Alike::default());
        loop {
            let own = self.only(&ops);
            let share = (self.budget / 8).unbounded_shr(self.failures / SEARCHES_PER_HALVING);
            let verdict = check_parts(&own, parts(&own), Optionals::Hinted, share);
            self.failures += u32::from(verdict != Verdict::Linearizable);
            let Contradiction { symptom, culprit, operations } = match verdict {
                Verdict::Linearizable => return ops,
                Verdict::Undecided(_) => return Vec::new(),
                Verdict::Violated(found) => found,
            };
            let original = |id: OpId| ops[id.0 as usize];
            let culprit = original(culprit);
            self.found.push(Contradiction::new(
                symptom,
                culprit,
                operations.into_iter().map(original),
            ));
            // After a wrong write, no later reply about its keys need fit.
            if history.writes(culprit) {
                return Vec::new();
            }
            let (is_flood, wrong) =
                (alike.count(symptom) >= ALIKE_IN_A_PART_MAX, self.finds(culprit));
            let repeats = |id| id == culprit || (id > culprit && self.finds(id) == wrong);
            ops.retain(|&id| history.writes(id) || !(is_flood || repeats(id)));
        }
    }

    fn finds(&self, id: OpId) -> Vec<(u32, Option<M::Value>)> {
        let mut found = Vec::new();
        self.history.accesses(id, |it| found.push((it.key, it.finds)));
        found
    }

    /// The history of these operations, numbered by their places.
    fn only(&self, ops: &[OpId]) -> History<M> {
        let own = ops.iter().map(|&id| {
            let op = self.history.op(id);
            let before =
                op.before.and_then(|next| Some(OpId(ops.binary_search(&next).ok()? as u32)));
            Op { input: op.input.clone(), outcome: op.outcome.clone(), before, ..*op }
        });
        self.history.with_ops(self.history.model.clone(), own.collect())
    }
}
