//! Drops the requests of client programs that take their choices from the simulator.

use super::search::{Luck, Search};
use crate::triage::TriageError;
use reprise_plan::{Plan, Span, Turn};

/// A request whose choices are taken as it goes may have up to so many turns.
const TURNS_PER_REQUEST_MAX: usize = 6;
/// Those are looked for one by one only among so few.
const FEW_TURNS: usize = 48;
/// Load goes on this long after the failure, which may come later once faults are removed.
const MARGIN: Span = Span::secs(2);

/// Drops the turns that come well after the failure, which are most of a run's cost.
pub(super) fn drop_late(search: &mut Search<'_>) -> Result<(), TriageError> {
    let until = search.failed_run().at() + MARGIN;
    if until < search.failed_run().run.simulated { keep_until(search, until) } else { Ok(()) }
}

/// Removes every turn that it can.
pub(super) fn thin(search: &mut Search<'_>) -> Result<(), TriageError> {
    keep_until(search, search.failed_run().run.simulated)?;
    loop {
        let before = turns(search.plan()).len();
        search.reduce(
            1,
            |plan| turns(plan).len(),
            |plan, gone| drop(plan.workload.choices.only.get_or_insert_default().drain(gone)),
        )?;
        while turns(search.plan()).len() <= FEW_TURNS {
            let thinner = without_a_request(turns(search.plan()));
            let candidates = thinner.map(|it| search.edited(keep_only(it))).collect();
            if search.try_each(Luck::Same, candidates)?.is_none() {
                break;
            }
        }
        if turns(search.plan()).len() == before {
            return Ok(());
        }
    }
}

/// Writes the turns that the failing run took, up to this time, into the plan.
fn keep_until(search: &mut Search<'_>, until: Span) -> Result<(), TriageError> {
    let taken = search.failed_run().run.outcome.iter().flat_map(|it| &it.turns);
    let kept = Vec::from_iter(taken.filter(|turn| turn.at <= until).cloned());
    if kept.is_empty() { Ok(()) } else { search.try_edit(Luck::Same, keep_only(kept)).map(drop) }
}

fn keep_only(turns: Vec<Turn>) -> impl FnOnce(&mut Plan) {
    |plan| plan.workload.choices.only = Some(turns)
}

fn turns(plan: &Plan) -> &[Turn] {
    plan.workload.choices.only.as_deref().unwrap_or_default()
}

/// Each way to leave out a few turns that one machine takes in a row.
fn without_a_request(turns: &[Turn]) -> impl Iterator<Item = Vec<Turn>> {
    let without = move |first: usize, count: usize| {
        let own = (first..turns.len()).filter(|&it| turns[it].machine == turns[first].machine);
        let gone = Vec::from_iter(own.take(count));
        let kept = turns.iter().enumerate().filter(|(place, _)| !gone.contains(place));
        (gone.len() == count).then(|| kept.map(|(_, turn)| turn.clone()).collect())
    };
    (2..=TURNS_PER_REQUEST_MAX)
        .flat_map(move |count| (0..turns.len()).filter_map(move |first| without(first, count)))
}
