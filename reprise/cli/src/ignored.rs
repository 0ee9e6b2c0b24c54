//! What a hunt learns beforehand of the bugs that `--ignore` names, or that the system declares.

use crate::Context;
use crate::jobs::Jobs;
use crate::show::{self, note};
use crate::subject::own_build;
use anyhow::{Context as _, Result, bail};
use reprise_campaign::{Declaration, Finding, Goal, IgnoredFinding, SeedRange, StoredFinding};
use reprise_driver::runner::{Build, RunError, Runner};
use reprise_driver::triage::{
    BuildOracle, FailureType, FindingId, KnownBug, Oracle, ShrunkFailure, Standing, TriageError,
    analyse,
};
use reprise_plan::{DeclaredBug, Plan};
use std::collections::BTreeMap;

/// Those of the findings whose bugs this build has. The symptom of any other would be another bug,
/// and must not be ignored. It is settled here, since a farm does not know this state directory.
pub fn ignored_findings(
    cx: &Context,
    findings: &[StoredFinding],
    build: &Build,
    jobs: Jobs,
) -> Result<Vec<IgnoredFinding>> {
    let (state, mut runner, mut present) = (cx.state()?, Runner::new(build), Vec::new());
    for StoredFinding { finding, .. } in findings {
        let id = finding.id.clone();
        let _spinner = show::spinner("Rechecking", id.to_string());
        let history = state.history(&id)?;
        let Some(task) = state.recheck_task(&history)? else {
            // Runs that the simulator cannot finish have no bug to mistake for another.
            present.push(IgnoredFinding::by_symptom(id, finding.failure_type.clone()));
            continue;
        };
        let goal = Goal { profile: task.profile.clone(), ..Goal::new(SeedRange::new(0, 1)?) };
        let reproduced = task.run(&goal, &mut runner, |_| true)?.reproduced_as;
        let was_seen_here = history.iter().any(|it| it.build_id == *build.id());
        // The build that gave its plan has none of the bugs that were written since.
        let origin =
            history.iter().find(|it| !it.finding.ignored && it.finding.plan == task.finding.plan);
        let origin = origin.and_then(|it| jobs.oracle(&own_build(cx, it).ok()?).ok());
        let oracle = origin.map_or_else(|| jobs.oracle(build), Ok)?;
        let first = history.iter().rfind(|it| !it.finding.ignored).map(|it| it.build_id.clone());
        match reproduced.or(was_seen_here.then(|| finding.failure_type.clone())) {
            Some(failure_type) => present.push(IgnoredFinding {
                bug: learn(&oracle, task.finding)?,
                first_build: first.filter(|first| first != build.id()),
                ..IgnoredFinding::by_symptom(id, failure_type)
            }),
            None => note(format_args!(
                "note: this build does not show {id}, so its symptom would be another bug, and is not ignored"
            )),
        }
    }
    // A later finding's first build has the earlier ones too, so each symptom needs only that build.
    let mut latest = BTreeMap::new();
    for ignored in &present {
        let first = state.history(&ignored.id)?.into_iter().rfind(|it| !it.finding.ignored);
        let own = (first.map(|first| first.campaign), ignored.first_build.clone());
        let best = latest.entry(ignored.failure_type.clone()).or_insert(own.clone());
        *best = own.max(best.clone());
    }
    for ignored in &mut present {
        ignored.first_build.clone_from(&latest[&ignored.failure_type].1);
    }
    Ok(present)
}

/// Has a goal ignore the bugs that the build declares. As far as it can, it leaves their replays until a
/// failure has their symptoms.
pub fn expect_declared_bugs(goal: &mut Goal, build: &Build, jobs: Jobs) -> Result<()> {
    let catalog = Runner::new(build).catalog()?;
    catalog.known_bugs.iter().for_each(|bug| goal.expect_declared(build, &catalog, bug));
    add_declared_bugs(goal, build, jobs)
}

/// Tells a goal what has become of each bug that the build declares, unless it knows of that one, and has it
/// ignore those that remain.
pub fn add_declared_bugs(goal: &mut Goal, build: &Build, jobs: Jobs) -> Result<()> {
    add_declared_bugs_by(goal, build, jobs.oracle(build)?)
}

/// The same, with this oracle of the build.
pub fn add_declared_bugs_by(goal: &mut Goal, build: &Build, oracle: BuildOracle) -> Result<()> {
    let mut present = Vec::new();
    for (declared @ DeclaredBug { name, reason, .. }, standing) in standings(&oracle, build, goal) {
        let mut declare = |symptom: &str, not_reproduced| {
            let (id, name, reason) =
                (FindingId::of_declared(declared, symptom), name.clone(), reason.clone());
            goal.declared.push(Declaration { id: id.clone(), name, reason, not_reproduced });
            id
        };
        match standing? {
            Standing::Shown(known) => {
                for (failure_type, bug) in known {
                    let id = declare(&failure_type.symptom, None);
                    present.push(IgnoredFinding {
                        bug,
                        ..IgnoredFinding::by_symptom(id, failure_type)
                    });
                }
            }
            Standing::NotShown(why) => _ = declare(&declared.symptom, Some(why)),
            Standing::Refused(why) => bail!("the declared bug `{name}` {why}"),
        }
    }
    goal.ignore_too(present);
    Ok(())
}

/// The hunt waits for these, so a few are made at once. Each may use all the jobs for its variations.
fn standings<'a>(
    oracle: &'a dyn Oracle,
    build: &Build,
    goal: &Goal,
) -> Vec<(&'a DeclaredBug, Result<Standing>)> {
    const AT_ONCE_MAX: usize = 8;
    let is_new =
        |bug: &&DeclaredBug| goal.declaration(&FindingId::of_declared(bug, &bug.symptom)).is_none();
    let all = Vec::from_iter(oracle.catalog().known_bugs.iter().filter(is_new));
    let _spinner = all.first().map(|_| show::spinner("Rechecking", "the declared bugs".into()));
    let shares = all.chunks(all.len().div_ceil(oracle.jobs().min(AT_ONCE_MAX)).max(1));
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(shares.map(|share| {
            scope.spawn(move || {
                Vec::from_iter(share.iter().map(|&bug| (bug, standing(oracle, build, bug))))
            })
        }));
        threads.into_iter().flat_map(|it| it.join().expect("it does not panic")).collect()
    })
}

/// What becomes of a declaration on the oracle's build.
pub fn standing(oracle: &dyn Oracle, build: &Build, declared: &DeclaredBug) -> Result<Standing> {
    let plan = Plan::from_json(&declared.plan)
        .with_context(|| format!("the plan of the declared bug `{}`", declared.name))?;
    Ok(Standing::of(oracle, declared, plan, build.holds_executables())?)
}

/// Only a shrunk plan shows which faults the bug needs.
fn learn(oracle: &dyn Oracle, finding: Finding) -> Result<KnownBug> {
    let known =
        if finding.shrunk { Some(finding.example()) } else { shrunk_example(oracle, &finding)? };
    Ok(known.map_or(Ok(KnownBug::default()), |known| KnownBug::learn(oracle, &known))?)
}

/// Shrinks a finding's plan, if that shows it on the oracle's build and is worth shrinking.
pub fn shrunk_example(oracle: &dyn Oracle, finding: &Finding) -> Result<Option<ShrunkFailure>> {
    let Finding { failure_type, plan, .. } = finding;
    match KnownBug::can_learn(failure_type).then(|| analyse(oracle, plan)) {
        Some(Ok(shrunk)) if failure_type.covers(&FailureType::of(&shrunk.failure)) => {
            Ok(Some(shrunk))
        }
        Some(Err(TriageError::Run(error))) if !matches!(error, RunError::Invalid(_)) => Err(error)?,
        _ => Ok(None),
    }
}
