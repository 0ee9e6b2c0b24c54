//! The check of service, which follows a run since it may need more runs: see [`crate::service`].

use super::{Finished, Horizon, run_to};
use crate::world::sift;
use crate::{AVAILABILITY, Handler, OsShim, System, Watcher, service};
use reprise_plan::{Catalog, Outcome, Plan, Span};
use std::collections::BTreeMap;

/// A twin that needs more than so many times its run's events is given up, since it may never end.
const TIMES_THE_EVENTS: u64 = 16;
const EVENTS_MIN: u64 = 1_000_000;

/// Adds the verdict on a run's service to its outcome.
pub(super) fn judge<S: System>(
    catalog: &Catalog,
    plan: &Plan,
    settings: &BTreeMap<String, u64>,
    watcher: &mut dyn Watcher,
    Finished { mut outcome, struck, service }: Finished,
) -> Outcome {
    let properties = &plan.report.properties;
    let is_reported = properties.is_empty() || properties.iter().any(|it| it == AVAILABILITY.0);
    // A story's steps answer what its run did, so they would make no sense in a twin.
    if let Some(service) = service.filter(|_| is_reported && plan.script.is_none()) {
        let (events, mut twins) = ((outcome.events * TIMES_THE_EVENTS).max(EVENTS_MIN), 0);
        let mut run_twin = |twin: &Plan, until: Span| {
            twins += 1;
            let horizon = Some(Horizon { until, events });
            run_to::<S>(catalog, twin, settings, &mut Unwatched(watcher), horizon).ok()?.service
        };
        let Outcome { violation, ignored, also_ignored, .. } = &mut outcome;
        service::check(plan, &struck, service, &mut run_twin, |found| {
            *violation = sift(&plan.report, found, ignored, also_ignored);
            violation.is_some()
        });
        if twins > 0 && violation.is_none() && ignored.is_none() {
            let reason = "a lapse of service, since a twin of the run did little better";
            outcome.stats.insert([Catalog::EXCUSED, reason].concat(), 1);
        }
        outcome.stats.insert("twins".into(), twins);
    }
    if outcome.violation.is_none() {
        outcome.probe_last_hit.clear();
        outcome.turns.clear();
    }
    outcome
}

/// Keeps a twin's events out of its run's trace, hash and features.
struct Unwatched<'a>(&'a mut dyn Watcher);

impl Watcher for Unwatched<'_> {
    fn os_shim(&self) -> Option<&'static dyn OsShim> {
        self.0.os_shim()
    }

    fn entering(&mut self, _: &Handler) {
        self.0.comparing();
    }
}
