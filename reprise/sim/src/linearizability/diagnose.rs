//! Names the simplest mistake that would explain a violation, such as a stale read or a lost write.
//! The name is only a label, and plays no part in the proof.

use crate::linearizability::history::Op;
use crate::linearizability::order::{self, DeadEnd};
use crate::linearizability::partition::Part;
use crate::linearizability::{Cells, Contradiction, History, Model, OpId, Symptom};
use std::collections::BTreeSet;

/// How many nearby writes are each suspected of being lost, repeated or seen too soon.
const SUSPECTS_MAX: usize = 64;

pub(crate) fn diagnose<M: Model>(
    history: &History<M>,
    part: &Part,
    dead_end: &DeadEnd,
) -> Contradiction {
    let culprit = dead_end.culprit;
    let affects_culprit = affects(history, culprit);
    let mut state =
        DeadEndState { history, culprit, cells: history.fresh_cells(), writes: Vec::new() };
    for &id in &dead_end.prefix {
        let mark = state.cells.mark();
        history.fits(id, &mut state.cells);
        if affects_culprit(id) {
            state.writes.push((id, mark));
        }
    }
    let placed: BTreeSet<OpId> = dead_end.prefix.iter().copied().collect();
    let unplaced = part.ops.iter().filter(|&&id| !placed.contains(&id) && affects_culprit(id));
    let mut unplaced: Vec<OpId> = unplaced.copied().collect();
    unplaced.sort_by_key(|id| id.0.abs_diff(culprit.0));
    unplaced.truncate(SUSPECTS_MAX);
    let latest = state.writes.last().map(|&(id, _)| id);
    let last_answered =
        state.writes.iter().map(|&(id, _)| id).rfind(|&id| history.precedes(id, culprit));

    let (symptom, others) = state
        .outdated()
        .or_else(|| state.mishandled())
        .or_else(|| state.premature(&unplaced))
        .unwrap_or((Symptom::ImpossibleOutput, last_answered.into_iter().collect()));
    Contradiction::new(symptom, culprit, others.into_iter().chain(latest))
}

/// Several refused writes that took effect can look like any other mistake. If the hints place
/// some, and counting them explains the culprit, that is the better reading.
pub(crate) fn blame_refusal<M: Model>(
    history: &History<M>,
    part: &Part,
    found: Contradiction,
) -> Contradiction {
    let included = |op: &Op<M>| op.output().is_some() || op.hint.is_some();
    let order = order::hinted(history, &part.ops, &part.returns, included);
    let before = order.iter().position(|&id| id == found.culprit).expect("it has an output");
    let refused =
        || order[..before].iter().rev().copied().filter(|&id| history.op(id).is_refused());
    let affects_culprit = affects(history, found.culprit);
    match refused().find(|&id| affects_culprit(id)).or_else(|| refused().next()) {
        Some(write) if order::replay(history, &order[..=before]).is_ok() => {
            let operations = found.operations.into_iter().rev().take(3).chain([write]);
            Contradiction::new(Symptom::RefusedWriteApplied, found.culprit, operations)
        }
        _ => found,
    }
}

/// Tells whether another operation writes to one of the culprit's keys.
fn affects<M: Model>(history: &History<M>, culprit: OpId) -> impl Fn(OpId) -> bool {
    let mut keys = Vec::new();
    history.accesses(culprit, |access| keys.push(access.key));
    move |id| {
        let mut affects = false;
        history.accesses(id, |access| affects |= access.writes() && keys.contains(&access.key));
        affects && id != culprit
    }
}

struct DeadEndState<'a, M: Model> {
    history: &'a History<M>,
    culprit: OpId,
    /// The state at the dead end.
    cells: Cells<M::Value>,
    /// The writes to the culprit's keys, each with the mark before it.
    writes: Vec<(OpId, usize)>,
}

impl<M: Model> DeadEndState<'_, M> {
    /// Whether the culprit fits after `ops` are applied to `cells`, which are left as they were.
    fn fits_after(&self, cells: &mut Cells<M::Value>, ops: impl Iterator<Item = OpId>) -> bool {
        let mark = cells.mark();
        ops.for_each(|id| _ = self.history.fits(id, cells));
        let fits = self.history.fits(self.culprit, cells);
        cells.rewind(mark);
        fits
    }

    /// The culprit fits an earlier state.
    fn outdated(&self) -> Option<(Symptom, Vec<OpId>)> {
        let mut cells = self.cells.clone();
        let missed = self.writes.iter().rposition(|&(_, mark)| {
            cells.rewind(mark);
            self.fits_after(&mut cells, [].into_iter())
        })?;
        let (write, culprit) = (self.writes[missed].0, self.culprit);
        let stream = |id| self.history.op(id).stream;
        let pipelined = stream(write).is_some() && stream(write) == stream(culprit);
        let hints = self.history.op(write).hint.zip(self.history.op(culprit).hint);
        let overtook = hints.is_none_or(|(write, culprit)| culprit < write);
        let symptom = if pipelined && overtook && !self.history.precedes(write, culprit) {
            Symptom::OutOfOrder
        } else if self.history.writes(culprit) {
            Symptom::LostWrite
        } else {
            Symptom::StaleRead
        };
        let seen_and_missed = &self.writes[missed.saturating_sub(1)..=missed];
        Some((symptom, seen_and_missed.iter().map(|&(id, _)| id).collect()))
    }

    /// The culprit fits if one recent write is repeated or left out.
    fn mishandled(&self) -> Option<(Symptom, Vec<OpId>)> {
        let mut cells = self.cells.clone();
        for (at, &(write, mark)) in self.writes.iter().enumerate().rev().take(SUSPECTS_MAX) {
            cells.rewind(mark);
            let from = |at: usize| self.writes[at..].iter().map(|&(id, _)| id);
            let symptom = if self.fits_after(&mut cells, from(at).chain([write])) {
                Symptom::AppliedTwice
            } else if self.fits_after(&mut cells, from(at + 1)) {
                Symptom::LostWrite
            } else {
                continue;
            };
            let before = self.writes[..at].last().map(|&(id, _)| id);
            return Some((symptom, before.into_iter().chain([write]).collect()));
        }
        None
    }

    /// The culprit fits after a write that has not taken effect.
    fn premature(&self, unplaced: &[OpId]) -> Option<(Symptom, Vec<OpId>)> {
        let mut cells = self.cells.clone();
        let &write = unplaced.iter().find(|&&id| self.fits_after(&mut cells, [id].into_iter()))?;
        let refused = self.history.op(write).is_refused();
        let symptom = if refused { Symptom::RefusedWriteApplied } else { Symptom::DirtyRead };
        Some((symptom, [write].into()))
    }
}
