//! Checks a history, trying the cheapest method first.

use crate::linearizability::diagnose::{blame_refusal, diagnose};
use crate::linearizability::merge::merge;
use crate::linearizability::order::{self, DeadEnd, took_effect};
use crate::linearizability::partition::{Part, parts};
use crate::linearizability::precedence::find_cycle;
use crate::linearizability::projection::refute_projections;
use crate::linearizability::refute::refute;
use crate::linearizability::repair::{OrderedPart, repair};
use crate::linearizability::search::{Optionals, Searched, search};
use crate::linearizability::unseen::has_order_without_unseen;
use crate::linearizability::window::fails_near;
use crate::linearizability::{Contradiction, History, Model, OpId, Symptom, Verdict};

/// Search steps that take a few tenths of a second, and a few tens of megabytes, at most.
pub const DEFAULT_BUDGET: u64 = 6_000_000;

/// Checks a history, searching for about `budget` steps if the hints do not prove it good, and for
/// as many again before it calls it undecided.
pub fn check<M: Model>(history: &History<M>, budget: u64) -> Verdict {
    let all: Vec<OpId> = history.ids().collect();
    if order::replay(history, &order::hinted(history, &all, &history.returns, took_effect)).is_ok()
    {
        return Verdict::Linearizable;
    }
    let doubt = match check_parts(history, parts(history), Optionals::Hinted, budget) {
        doubt @ Verdict::Undecided(_) => doubt,
        decided => return decided,
    };
    if let Some(proof) = find_cycle(history, budget.saturating_mul(4))
        .or_else(|| refute_projections(history, budget / 2))
    {
        return Verdict::Violated(proof);
    }
    if has_order_without_unseen(history, budget / 2) { Verdict::Linearizable } else { doubt }
}

/// Finds an order for each part and merges those, or gives the verdict on one that has none.
pub(crate) fn check_parts<M: Model>(
    history: &History<M>,
    mut unordered: Vec<Part>,
    optionals: Optionals,
    mut budget: u64,
) -> Verdict {
    let mut ordered = Vec::new();
    let mut repair_budget = budget / 2;
    loop {
        match order_each(history, std::mem::take(&mut unordered), optionals, &mut budget) {
            Ok(more) => ordered.extend(more),
            Err(verdict) => return verdict,
        }
        let Err(cycle) = merge(history, ordered.iter().map(|it| &it.order[..])) else {
            return Verdict::Linearizable;
        };
        repair_budget = repair_budget.saturating_sub(history.ids().count() as u64);
        if !repair(history, &mut ordered, &cycle, &mut repair_budget) {
            let tangled = ordered.extract_if(.., |it| cycle.iter().any(|&id| it.has(id)));
            unordered.push(Part::join(history, tangled.map(|it| it.part)));
        }
    }
}

/// Finds an order for each part, or gives the verdict on one that has none.
fn order_each<M: Model>(
    history: &History<M>,
    parts: Vec<Part>,
    optionals: Optionals,
    budget: &mut u64,
) -> Result<Vec<OrderedPart>, Verdict> {
    let (mut ordered, mut suspects) = (Vec::new(), Vec::new());
    for part in parts {
        let order = order::hinted(history, &part.ops, &part.returns, took_effect);
        match order::replay(history, &order) {
            Ok(()) => ordered.push(OrderedPart::new(part, order)),
            Err(dead_end) => suspects.push((part, dead_end)),
        }
    }
    suspects.sort_by_key(|(_, dead_end)| history.op(dead_end.culprit).returned);

    let mut undecided = None;
    for (part, dead_end) in suspects {
        // One hard part must not starve the others, any of which may hold a proof.
        let mut share = *budget / 2;
        *budget -= share;
        match decide(history, &part, &dead_end, optionals, &mut share) {
            Some(Ok(order)) => ordered.push(OrderedPart::new(part, order)),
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
pub(crate) fn decide<M: Model>(
    history: &History<M>,
    part: &Part,
    hinted: &DeadEnd,
    optionals: Optionals,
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
    let proved = fails_near(history, part, hinted.culprit, optionals, &mut share);
    *budget += share;
    if proved {
        return explain(hinted);
    }

    match search(history, part.items(history), &[], history.fresh_cells(), optionals, budget) {
        Searched::Found(order) => Some(Ok(order)),
        Searched::Exhausted(furthest) if furthest.culprit == hinted.culprit => explain(hinted),
        Searched::Exhausted(furthest) => explain(&furthest),
        Searched::OutOfBudget => None,
    }
}
