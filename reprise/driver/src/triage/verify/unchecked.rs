//! Notices an edit that has removed, weakened or bypassed the check which showed a bug. Such a build
//! passes whether or not the bug is still there.

use super::comparison::{CATCHES_NEEDED, Comparison, Observed};
use crate::runner::Run;
use crate::triage::Oracle;
use crate::triage::failed_run::probes;
use reprise_plan::{Catalog, FailureKind, FaultKind, Outcome, Plan};
use std::collections::{BTreeMap, BTreeSet};

/// The checks of the broken property that many of the old build's runs have made, and none yet of the
/// new build's. An assertion on a path that only the bug takes has never held, and so is not among them.
pub(super) struct UnmadeChecks(BTreeSet<String>);

impl UnmadeChecks {
    pub fn of(Comparison { trials, original, .. }: &Comparison<'_>) -> UnmadeChecks {
        let is_its = |check: &&String| {
            let rest = original.as_ref().and_then(|it| check.strip_prefix(&it.property));
            rest.is_some_and(|it| it.is_empty() || it.starts_with(": "))
        };
        let old = trials.iter().filter_map(|it| it.before.as_ref()?.run.outcome.as_ref());
        let mut runs = BTreeMap::<String, usize>::new();
        for check in old.flat_map(|it| &it.checks).flatten().filter(is_its) {
            *runs.entry(check.clone()).or_default() += 1;
        }
        runs.retain(|_, runs| *runs >= CATCHES_NEEDED);
        let mut unmade = UnmadeChecks(runs.into_keys().collect());
        trials.iter().flat_map(|it| &it.after).for_each(|new| unmade.cross_off(&new.run));
        unmade
    }

    pub fn cross_off(&mut self, new: &Run) {
        if let Some(Outcome { checks, .. }) = &new.outcome {
            self.0.retain(|check| {
                let is_it = |made: &String| unformatted(made).eq(unformatted(check));
                checks.as_ref().is_some_and(|made| !made.iter().any(is_it))
            });
        }
    }

    pub fn first(&self) -> Option<String> {
        self.0.first().map(|check| format!("`{check}` in any run"))
    }
}

impl Comparison<'_> {
    /// What the old build put to the test in showing the bug, and the new one does not.
    pub(super) fn unchecked_property(&self) -> Option<String> {
        let check = self.removed_check().or_else(|| self.unreached_check());
        check.or_else(|| self.withheld_fault()).or_else(|| self.lost_aim())
    }

    /// A stream's kind of message at which many catches had a fault strike, and no run of the
    /// new build does. An edit may have only renamed it.
    fn lost_aim(&self) -> Option<String> {
        fn struck<'a>(plan: &'a Plan, side: &Option<Observed>) -> BTreeSet<&'a String> {
            let outcome = side.as_ref().and_then(|side| side.run.outcome.as_ref());
            let faults = plan.faults.iter().zip(outcome.into_iter().flat_map(|run| &run.faults));
            let aims = faults
                .filter(|(_, effect)| effect.count > 0)
                .flat_map(|(fault, _)| fault.stream_kinds());
            aims.collect()
        }
        let mut catches = BTreeMap::<&String, usize>::new();
        for trial in self.trials.iter().filter(|trial| trial.is_catch()) {
            struck(&trial.plan, &trial.before)
                .into_iter()
                .for_each(|kind| *catches.entry(kind).or_default() += 1);
        }
        for kind in self.trials.iter().flat_map(|trial| struck(&trial.plan, &trial.after)) {
            catches.remove(kind);
        }
        let (kind, _) = catches.into_iter().find(|&(_, count)| count >= CATCHES_NEEDED / 2)?;
        Some(format!("a fault at `{kind}`, which no run reaches"))
    }

    /// The broken assertion, if it has to be reached and no run of the new build does so.
    fn unreached_check(&self) -> Option<String> {
        let (name, catalog) = (&self.original.as_ref()?.property, self.after.catalog());
        let mut runs = self.trials.iter().filter_map(|it| it.after.as_ref());
        let reaches =
            |new: &Observed| new.same_property || probes(catalog, &new.run).contains(name);
        (catalog.required_probes.contains(name) && !runs.any(reaches))
            .then(|| format!("`{name}`, which no run reaches"))
    }

    /// A kind of fault from which the new build spares some node in every catch, since it no longer
    /// claims to survive that.
    fn withheld_fault(&self) -> Option<String> {
        use FaultKind::*;
        let catches = self.trials.iter().filter(|it| it.is_catch()).filter_map(|it| {
            let [old, new] = [&it.before, &it.after].map(|it| it.as_ref()?.run.outcome.as_ref());
            Some((&it.plan, old?, new?))
        });
        let catches = Vec::from_iter(catches);
        let is_withheld = |kind: &FaultKind| {
            let spares = |&(plan, old, new): &(&Plan, &Outcome, &Outcome)| {
                let [old, new] = [old, new].map(|outcome| {
                    let faults = plan.faults.iter().zip(&outcome.faults);
                    let own = faults.filter(|(fault, _)| fault.action.kind() == *kind);
                    BTreeSet::from_iter(own.flat_map(|(_, effect)| &effect.nodes)).len()
                });
                new < old
            };
            !catches.is_empty() && catches.iter().all(spares)
        };
        let claimed = [Wipe, Rollback, LoadDisk, BitRot, MisdirectedWrite, Spare, Suspend, Freeze];
        claimed.into_iter().find(is_withheld).map(|kind| format!("what the plan's `{kind}` does"))
    }

    /// The original's property, if the edit has removed that, one of its terms, or the assertion of
    /// that name.
    fn removed_check(&self) -> Option<String> {
        let original = self.original.as_ref().filter(|it| it.kind == FailureKind::Violation)?;
        let checks = |oracle: &dyn Oracle| {
            let Catalog { properties, assertions, .. } = oracle.catalog();
            [
                properties.iter().any(|(name, _)| *name == original.property),
                assertions.contains(&original.property),
            ]
        };
        let mut kinds = checks(self.before?).into_iter().zip(checks(self.after));
        let start = format!("{}: ", original.property);
        let is_dropped = |old: &&String| {
            let mut terms = self.after.catalog().assertions.iter();
            old.starts_with(&start) && !terms.any(|new| unformatted(new).eq(unformatted(old)))
        };
        let term = self.before?.catalog().assertions.iter().find(is_dropped);
        let whole = kinds.any(|(before, after)| before && !after).then_some(&original.property);
        whole.or(term).map(|name| format!("`{name}`"))
    }
}

/// A condition's text, less what a formatter may change.
pub fn unformatted(term: &str) -> impl Iterator<Item = char> {
    term.chars().filter(|it| !it.is_whitespace() && !",{}".contains(*it))
}
