//! A declared bug excuses nothing until its plan has shown it on the build. That takes seconds for each,
//! so a hunt can put it off until some failure has the bug's symptom.

use crate::{Declaration, Goal, IgnoredFinding, Totals};
use reprise_driver::runner::{Build, BuildId, RunError};
use reprise_driver::triage::{
    Allowance, BuildOracle, FailureType, FindingId, KnownBug, Oracle, Standing, TriageError,
};
use reprise_plan::{Catalog, DeclaredBug, Failure, FailureKind, Plan, Violation};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

/// How to know a bug under each of its symptoms, or else why it excuses nothing.
type Replayed = Result<Vec<(FailureType, KnownBug)>, String>;

/// What this process has replayed, by build and name. A farm's worker gets a new goal with each lease.
static REPLAYED: Mutex<BTreeMap<(BuildId, String), Replayed>> = Mutex::new(BTreeMap::new());
/// Beyond so many, all are forgotten.
const REPLAYED_MAX: usize = 1_024;

impl Goal {
    /// Has its runs go past a declared bug's symptoms, with no replay until a failure has one. It does
    /// nothing if only a replay can tell the bug's kind of failure or refuse its declaration.
    pub fn expect_declared(&mut self, build: &Build, catalog: &Catalog, bug: &DeclaredBug) {
        let DeclaredBug { name, reason, property, probes, .. } = bug;
        let failure = |symptom: &str| Failure::from(Violation::new(property, symptom, ""));
        let is_violation = catalog.properties.iter().any(|(own, _)| own == property)
            && failure("").kind == FailureKind::Violation;
        let has_probes = (build.holds_executables() || !probes.is_empty())
            && probes.iter().all(|name| catalog.probes.iter().any(|probe| probe.name == *name));
        let Some(plan) = Plan::from_json(&bug.plan).ok().filter(|_| is_violation && has_probes)
        else {
            return;
        };
        let ignored = bug.symptoms().map(|symptom| IgnoredFinding {
            bug: KnownBug::declared(&plan, None, probes),
            awaits_replay: true,
            ..IgnoredFinding::by_symptom(
                FindingId::of_declared(bug, symptom),
                FailureType::of(&failure(symptom)),
            )
        });
        let ignored = Vec::from_iter(ignored);
        self.declared.extend(ignored.iter().map(|finding| Declaration {
            id: finding.id.clone(),
            name: name.clone(),
            reason: reason.clone(),
            not_reproduced: None,
        }));
        self.ignore_too(ignored);
    }

    /// How to know an ignored finding's bug. It is `None` for a declared one that the build turns out not
    /// to have. The reason for that, and the cost of finding out, go in `totals`.
    pub(crate) fn bug_of(
        &self,
        ignored: &IgnoredFinding,
        build: &Build,
        totals: &mut Totals,
    ) -> Result<Option<KnownBug>, RunError> {
        let Some(Declaration { name, .. }) =
            self.declaration(&ignored.id).filter(|_| ignored.awaits_replay)
        else {
            return Ok(Some(ignored.bug.clone()));
        };
        // Other threads wait, so that none makes the same runs.
        let mut all = REPLAYED.lock().expect("a replay does not panic");
        let key = (build.id().clone(), name.clone());
        if !all.contains_key(&key) {
            let allowance = Arc::new(Allowance::default());
            let replayed = match replay(build, name, allowance.clone()) {
                Ok(replayed) => replayed,
                Err(TriageError::Run(error)) if !matches!(error, RunError::Invalid(_)) => {
                    return Err(error);
                }
                Err(error) => Err(format!("its plan cannot be run: {error}")),
            };
            let (_, cpu) = allowance.used();
            totals.cpu += cpu;
            totals.recheck_cpu += cpu;
            if all.len() >= REPLAYED_MAX {
                all.clear();
            }
            all.insert(key.clone(), replayed);
        }
        Ok(match &all[&key] {
            Ok(known) => {
                let own = known.iter().find(|(symptom, _)| *symptom == ignored.failure_type);
                own.map(|(_, bug)| bug.clone())
            }
            Err(why) => {
                totals.not_reproduced.insert(name.clone(), why.clone());
                None
            }
        })
    }

    /// Notes which declared bugs a hunt has found its build not to have.
    pub(crate) fn note_not_reproduced(&mut self, totals: &Totals) {
        for (name, why) in &totals.not_reproduced {
            let own = self.declared.iter_mut().filter(|declared| declared.name == *name);
            own.for_each(|declared| declared.not_reproduced = Some(why.clone()));
        }
        self.declared
            .dedup_by(|next, last| last.not_reproduced.is_some() && next.name == last.name);
    }
}

fn replay(build: &Build, name: &str, allowance: Arc<Allowance>) -> Result<Replayed, TriageError> {
    let oracle = BuildOracle::new(build, 1)?.within(allowance);
    let Some(declared) = oracle.catalog().known_bugs.iter().find(|bug| bug.name == name) else {
        return Ok(Err("the build does not declare it".into()));
    };
    let plan = Plan::from_json(&declared.plan).map_err(RunError::Invalid)?;
    Ok(match Standing::of(&oracle, declared, plan, build.holds_executables())? {
        Standing::Shown(known) => Ok(known),
        Standing::NotShown(why) => Err(why),
        Standing::Refused(why) => Err(format!("it {why}")),
    })
}
