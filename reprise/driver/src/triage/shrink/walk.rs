//! Searches that ask one question after another, each of which depends on the last answer.
//!
//! Alone, such a search would use one core. So spare jobs run the candidates that it is likeliest to
//! come to, on both sides of each answer. It still asks in its own order, and only the runs that it
//! asks for count, so its result is the same for any number of jobs. See journal/parallel-triage.md.

use super::search::{Luck, Search};
use crate::triage::TriageError;
use reprise_plan::Plan;
use std::ops::Range;

/// About this share of a walk's candidates still fail.
const KEPT_SHARE: f64 = 0.4;

/// A candidate, and where the walk goes from there.
pub(super) struct Question<State> {
    pub candidate: Plan,
    pub if_kept: State,
    pub otherwise: State,
}

impl Search<'_> {
    /// Tries the candidates that `ask` makes of the best plan and the walk's state, until it has none.
    pub fn walk<State: Copy>(
        &mut self,
        mut state: State,
        ask: impl Fn(&Plan, State) -> Option<Question<State>>,
    ) -> Result<(), TriageError> {
        while let Some(Question { candidate, if_kept, otherwise }) = ask(self.plan(), state) {
            if !self.knows(&candidate) {
                self.run_ahead(self.likeliest_candidates(state, &ask))?;
            }
            let is_kept =
                candidate == *self.plan() || self.try_each(Luck::Same, vec![candidate])?.is_some();
            state = if is_kept { if_kept } else { otherwise };
        }
        Ok(())
    }

    fn likeliest_candidates<State>(
        &self,
        state: State,
        ask: impl Fn(&Plan, State) -> Option<Question<State>>,
    ) -> Vec<Plan> {
        let (mut open, mut candidates) = (vec![(1.0, self.plan().clone(), state)], Vec::new());
        while let Some((chance, plan, state)) = open.pop()
            && self.is_worth_running(candidates.len(), chance)
        {
            let Some(Question { candidate, if_kept, otherwise }) = ask(&plan, state) else {
                continue;
            };
            open.push((chance * KEPT_SHARE, candidate.clone(), if_kept));
            open.push((chance * (1.0 - KEPT_SHARE), plan, otherwise));
            open.sort_by(|a, b| f64::total_cmp(&a.0, &b.0));
            candidates.push(candidate);
        }
        candidates
    }

    /// Removes as many as it can of the things that `count` counts: all at once, then by halves,
    /// quarters and so on, down to `finest` at a time.
    pub fn reduce(
        &mut self,
        finest: usize,
        count: impl Fn(&Plan) -> usize,
        remove: impl Fn(&mut Plan, Range<usize>),
    ) -> Result<(), TriageError> {
        self.walk((count(self.plan()), 0), |plan, (mut size, mut start)| {
            let end = count(plan);
            if start >= end {
                (size, start) = (if size <= finest { 0 } else { size.div_ceil(2).min(end) }, 0);
            }
            (size > 0).then(|| {
                let mut candidate = plan.clone();
                remove(&mut candidate, start..end.min(start + size));
                let otherwise = (size, start + size);
                let if_kept = if candidate == *plan { otherwise } else { (size, start) };
                Question { candidate, if_kept, otherwise }
            })
        })
    }

    /// Looks by bisection for the least of some ascending `values` that `set` can apply to the
    /// present plan. The least of all is tried first, since most things do not matter.
    pub fn lower<T: Copy>(
        &mut self,
        values: &[T],
        set: impl Fn(&mut Plan, T),
    ) -> Result<(), TriageError> {
        let start = self.plan().clone();
        self.walk((0, 0, values.len()), |_, (low, middle, high): (usize, usize, usize)| {
            (low < high).then(|| {
                let mut candidate = start.clone();
                set(&mut candidate, values[middle]);
                let between = |low: usize, high| (low, low.midpoint(high), high);
                Question {
                    candidate,
                    if_kept: between(low, middle),
                    otherwise: between(middle + 1, high),
                }
            })
        })
    }
}
