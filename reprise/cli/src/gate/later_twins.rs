//! Keeps `--ignore` from hiding a bug that was written later, and looks just like the ignored one.
//!
//! No run of one build can tell such bugs apart. But the build that first showed the finding lacks the
//! later one, so it serves as a base for the failures that a hunt has left out.

use super::judge::Judge;
use crate::Context;
use crate::jobs::{Jobs, interrupted};
use crate::show::note;
use anyhow::Result;
use reprise_campaign::{CampaignId, IgnoredFinding, Report, State, StoredFinding, Verdict};
use reprise_driver::runner::{Build, BuildId};
use reprise_driver::triage::{FailureType, TriageError};
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A comparison may cost as much as the hunt did, or this much.
const CPU_MIN: Duration = Duration::from_secs(120);

/// Adds a finding to a hunt that would pass, for each such bug. `builds` gives an earlier build.
pub fn look_for_later_twins(
    cx: &Context,
    (hunt, head): (CampaignId, &Build),
    jobs: Jobs,
    builds: impl Fn(&BuildId) -> Option<Build>,
) -> Result<()> {
    let state = cx.state()?;
    let report = Report::read(&state, hunt)?;
    let goal = &report.campaign.goal;
    if report.verdict() != Verdict::Passed || goal.base.is_some() {
        return Ok(());
    }
    let mut firsts = BTreeMap::<&FailureType, Vec<StoredFinding>>::new();
    for IgnoredFinding { id, failure_type, .. } in &goal.ignore {
        if failure_type.kind.is_bug()
            && !goal.profile_ignores(failure_type)
            && goal.declaration(id).is_none()
        {
            let first = state.history(id)?.into_iter().rfind(|it| !it.finding.ignored);
            firsts.entry(failure_type).or_default().extend(first);
        }
    }
    for (failure_type, firsts) in firsts {
        let latest = firsts.iter().max_by_key(|it| it.campaign).map(|it| &it.build_id);
        let Some(base) = latest.filter(|&it| it != head.id()).and_then(&builds) else { continue };
        let mut old = Vec::new();
        for ignored in goal.ignore.iter().filter(|it| it.failure_type == *failure_type) {
            old.extend(was_on(&state, ignored, base.id())?.then(|| ignored.id.clone()));
        }
        let judge = Judge::new(&state, [&base, head], goal, jobs, None);
        let cpu_max = report.totals.cpu.max(CPU_MIN);
        match judge.look_for_later_twin(hunt, (failure_type, old), cpu_max) {
            Err(error)
                if matches!(error.downcast_ref(), Some(TriageError::Stopped))
                    && !interrupted()?.load(Relaxed) =>
            {
                note(format_args!(
                    "warning: the ignored failures of {failure_type} may hide another bug; `--base \
                     {}` compares them for longer",
                    base.id().short()
                ));
            }
            compared => compared?,
        }
    }
    Ok(())
}

fn was_on(state: &State, ignored: &IgnoredFinding, build: &BuildId) -> Result<bool> {
    Ok(state.history(&ignored.id)?.iter().any(|it| it.build_id == *build))
}
