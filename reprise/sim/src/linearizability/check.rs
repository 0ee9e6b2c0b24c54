//! Checks a history, trying the cheapest method first.

use crate::linearizability::diagnose::{blame_refusal, diagnose};
use crate::linearizability::merge::merge;
use crate::linearizability::order::{self, DeadEnd, took_effect};
use crate::linearizability::partition::{Part, parts};
use crate::linearizability::refute::refute;
use crate::linearizability::search::{Item, Searched, search};
use crate::linearizability::window::fails_near;
use crate::linearizability::{Contradiction, History, Model, OpId, Symptom, Verdict};

/// Search steps that take a few tenths of a second, and a few tens of megabytes, at most.
pub const DEFAULT_BUDGET: u64 = 6_000_000;

/// Checks a history, searching for at most about `budget` steps if the hints do not prove it good.
pub fn check<M: Model>(history: &History<M>, mut budget: u64) -> Verdict {
    let all: Vec<OpId> = history.ids().collect();
    if order::replay(history, &order::hinted(history, &all, &history.returns, took_effect)).is_ok()
    {
        return Verdict::Linearizable;
    }
    let (mut unordered, mut ordered) = (parts(history), Vec::new());
    loop {
        match order_each(history, unordered, &mut budget) {
            Ok(more) => ordered.extend(more),
            Err(verdict) => return verdict,
        }
        let Err(cycle) = merge(history, ordered.iter().map(|(_, order)| &order[..])) else {
            return Verdict::Linearizable;
        };
        let is_in_cycle =
            |(part, _): &mut (Part, _)| cycle.iter().any(|id| part.ops.binary_search(id).is_ok());
        let tangled: Vec<_> = ordered.extract_if(.., is_in_cycle).collect();
        assert!(tangled.len() > 1, "one part's order has no cycle");
        unordered = vec![Part::join(history, tangled.into_iter().map(|(part, _)| part))];
    }
}

/// Finds an order for each part, or gives the verdict on one that has none.
fn order_each<M: Model>(
    history: &History<M>,
    parts: Vec<Part>,
    budget: &mut u64,
) -> Result<Vec<(Part, Vec<OpId>)>, Verdict> {
    let (mut ordered, mut suspects) = (Vec::new(), Vec::new());
    for part in parts {
        let order = order::hinted(history, &part.ops, &part.returns, took_effect);
        match order::replay(history, &order) {
            Ok(()) => ordered.push((part, order)),
            Err(dead_end) => suspects.push((part, dead_end)),
        }
    }
    suspects.sort_by_key(|(_, dead_end)| history.op(dead_end.culprit).returned);

    let mut undecided = None;
    for (part, dead_end) in suspects {
        // One hard part must not starve the others, any of which may hold a proof.
        let mut share = *budget / 2;
        *budget -= share;
        match decide(history, &part, &dead_end, &mut share) {
            Some(Ok(order)) => ordered.push((part, order)),
            Some(Err(proof)) => return Err(Verdict::Violated(proof)),
            None => _ = undecided.get_or_insert((part, dead_end)),
        }
        *budget += share;
    }
    let Some((part, dead_end)) = undecided else { return Ok(ordered) };
    Err(Verdict::Undecided(blame_refusal(history, &part, diagnose(history, &part, &dead_end))))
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

/// Finds an order for one part, whose hinted order failed, or proves that there is none. `None` if
/// the budget runs out.
fn decide<M: Model>(
    history: &History<M>,
    part: &Part,
    hinted: &DeadEnd,
    budget: &mut u64,
) -> Option<Result<Vec<OpId>, Contradiction>> {
    let violated = |found| Some(Err(blame_refusal(history, part, found)));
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
        Searched::Found(order) => Some(Ok(order)),
        Searched::Exhausted(furthest) if furthest.culprit == hinted.culprit => explain(hinted),
        Searched::Exhausted(furthest) => explain(&furthest),
        Searched::OutOfBudget => None,
    }
}
