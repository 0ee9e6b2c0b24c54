//! Checks a history, trying the cheapest method first.

use crate::linearizability::diagnose::{blame_refusal, diagnose};
use crate::linearizability::order::{self, DeadEnd, took_effect};
use crate::linearizability::partition::{Part, parts};
use crate::linearizability::refute::refute;
use crate::linearizability::search::{Item, Searched, search};
use crate::linearizability::window::fails_near;
use crate::linearizability::{History, Model, OpId, Symptom, Verdict};

/// Search steps that take a few tenths of a second, and a few tens of megabytes, at most.
pub const DEFAULT_BUDGET: u64 = 6_000_000;

/// Checks a history, searching for at most about `budget` steps if the hints do not prove it good.
pub fn check<M: Model>(history: &History<M>, mut budget: u64) -> Verdict {
    let all: Vec<OpId> = history.ids().collect();
    if order::replay(history, &order::hinted(history, &all, &history.returns, took_effect)).is_ok()
    {
        return Verdict::Linearizable;
    }
    let with_dead_end = |part: Part| {
        let order = order::hinted(history, &part.ops, &part.returns, took_effect);
        order::replay(history, &order).err().map(|dead_end| (part, dead_end))
    };
    let mut suspects: Vec<_> = parts(history).into_iter().filter_map(with_dead_end).collect();
    suspects.sort_by_key(|(_, dead_end)| history.op(dead_end.culprit).returned);

    let mut undecided = None;
    for (part, dead_end) in &suspects {
        // One hard part must not starve the others, any of which may hold a proof.
        let mut share = budget / 2;
        budget -= share;
        match decide(history, part, dead_end, &mut share) {
            Some(Verdict::Linearizable) => {}
            Some(verdict) => return verdict,
            None => _ = undecided.get_or_insert((part, dead_end)),
        }
        budget += share;
    }
    undecided.map_or(Verdict::Linearizable, |(part, dead_end)| {
        Verdict::Undecided(blame_refusal(history, part, diagnose(history, part, dead_end)))
    })
}

/// What an operation would have given if the system had acted in the order that it hinted.
pub fn hinted_output<M: Model>(history: &History<M>, id: OpId) -> M::Output {
    let all: Vec<OpId> = history.ids().collect();
    let order = order::hinted(history, &all, &history.returns, took_effect);
    let mut cells = history.fresh_cells();
    for &earlier in order.iter().take_while(|&&earlier| earlier != id) {
        history.fits(earlier, &mut cells);
    }
    history.model.apply(&mut cells, history.input(id))
}

/// Checks one part, whose hinted order failed. `None` if the budget runs out.
fn decide<M: Model>(
    history: &History<M>,
    part: &Part,
    hinted: &DeadEnd,
    budget: &mut u64,
) -> Option<Verdict> {
    let violated = |found| Some(Verdict::Violated(blame_refusal(history, part, found)));
    let explain = |dead_end| violated(diagnose(history, part, dead_end));
    if let Some(proof) = refute(history, part) {
        // A value that no write produced is better explained by the order that led up to it.
        let unexplained = proof.symptom == Symptom::ImpossibleOutput;
        if unexplained && proof.culprit == hinted.culprit {
            return explain(hinted);
        }
        return violated(proof);
    }

    let mut share = *budget / 4;
    *budget -= share;
    let proved = fails_near(history, part, hinted.culprit, &mut share);
    *budget += share;
    if proved {
        return explain(hinted);
    }

    let items = part.ops.iter().map(|&id| Item { id, required: history.op(id).output().is_some() });
    match search(history, items, history.fresh_cells(), budget) {
        Searched::Found => Some(Verdict::Linearizable),
        Searched::Exhausted(furthest) if furthest.culprit == hinted.culprit => explain(hinted),
        Searched::Exhausted(furthest) => explain(&furthest),
        Searched::OutOfBudget => None,
    }
}
