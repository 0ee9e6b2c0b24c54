//! Whether a fix holds. An edit shifts the schedule, so one passing replay proves little.

use crate::afield::{Afield, OtherBug, Search, Way, stretch};
use crate::incident::Incident;
use crate::parallel::run_all;
use crate::vary::{Draws, vary};
use crate::{Class, Oracle, TriageError};
use reprise_plan::{Failure, Plan};
use reprise_runner::Run;
use std::collections::BTreeMap;
use std::time::Duration;

/// Variations are run in rounds, each bred from the failures of those before it.
const ROUND: usize = 64;
/// The least number of variations that a fix must pass.
const VARIATIONS_MIN: usize = 4 * ROUND;
/// Failures of the old build after which more variations would add little.
const FAILURES_AMPLE: usize = 30;
/// With this many failures of the old build, an unfixed one passes less than 1 time in 100.
const FAILURES_CONCLUSIVE: usize = 5;
/// Each generation may multiply the load. Unchecked, that swamps a correct system, which then
/// misses its deadline for recovery.
const RATE_FACTOR_MAX: u32 = 4;

/// What [`verify`] saw.
#[derive(Debug)]
pub struct Verification {
    /// The conclusion.
    pub verdict: Verdict,
    /// The runs of the build that had the failure, if there was one to ask.
    pub before: Option<Tally>,
    /// The runs of the build in question.
    pub after: Tally,
    /// A plan that still fails, with its failure.
    pub counterexample: Option<(Plan, Failure)>,
    /// What else the build in question met, once the variations had all passed.
    pub afield: Afield,
    /// Its failures that were not counted: of a property that the plan does not break and the old
    /// build broke as well, or found afield and unlike the old build's.
    pub others: BTreeMap<Class, OtherBug>,
    /// The CPU time of all the runs.
    pub cpu: Duration,
}

/// The conclusion of a verification.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The plan or a variation still fails, or something afield fails as they did.
    NotFixed,
    /// Nothing fails, and the same variations caught the old build often.
    Fixed,
    /// Nothing fails, but nothing shows that the variations could have caught the bug.
    Unproven,
}

/// One build's results.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// Whether the plan itself failed.
    pub plan_failed: bool,
    /// The variations that were run.
    pub variations: usize,
    /// Those that failed.
    pub failed: usize,
    /// Those that failed for another bug.
    pub unrelated: usize,
}

/// Runs `plan` and at most `variations_max` variations on `after`, and on `before` if given. It
/// stops early when the answer is plain. If all pass, `after` meets stretched variations, and then
/// as many plans of `seeds` as it has time for. `progress` is told the number of runs so far.
pub fn verify(
    before: Option<&dyn Oracle>,
    after: &dyn Oracle,
    plan: &Plan,
    variations_max: usize,
    seeds: impl Iterator<Item = Plan>,
    mut progress: impl FnMut(usize),
) -> Result<Verification, TriageError> {
    let mut old = before.map(|oracle| Side::start(oracle, plan)).transpose()?;
    let mut new = Side::start(after, plan)?;
    let mut plans = vec![plan.clone()];
    loop {
        let judge = Judge::new(old.as_ref());
        let before = old.as_ref().map(|old| judge.tally(old));
        let after_tally = judge.tally(&new);
        let counterexample = judge.failures(&new).next();
        let (tried, caught) = (plans.len() - 1, before.as_ref().map_or(0, |old| old.failed));
        let plain = match counterexample {
            Some(_) => tried >= ROUND,
            None => tried >= VARIATIONS_MIN && caught >= FAILURES_AMPLE,
        };
        if plain || tried >= variations_max {
            let mut seen = Verification {
                verdict: match counterexample {
                    Some(_) => Verdict::NotFixed,
                    None if caught >= FAILURES_CONCLUSIVE => Verdict::Fixed,
                    None => Verdict::Unproven,
                },
                before,
                after: after_tally,
                counterexample: counterexample
                    .map(|(index, incident)| (plans[index].clone(), incident.failure.clone())),
                afield: Afield::default(),
                others: judge.others(&new, &plans),
                cpu: new.cpu + old.as_ref().map_or(Duration::ZERO, |old| old.cpu),
            };
            if let Some(old) = old.as_ref().filter(|_| seen.counterexample.is_none()) {
                look_afield(&mut seen, old, after, &plans, seeds, |more| progress(tried + more))?;
            }
            return Ok(seen);
        }
        // A variation that caught the old build is likely to have children that catch it too.
        // They get fresh luck, so they owe nothing to the old build's exact schedule.
        let parents: Vec<_> =
            old.iter().flat_map(|old| judge.failures(old)).map(|(index, _)| index).collect();
        let round: Vec<_> = (tried..variations_max.min(tried + ROUND))
            .map(|number| {
                let choice = Draws::new(plan.luck, number as u64).below(2 * parents.len() as u64);
                let parent = parents.get(choice as usize).map_or(plan, |&index| &plans[index]);
                bearable(vary(parent, after.catalog(), number as u64), plan)
            })
            .collect();
        for side in old.iter_mut().chain([&mut new]) {
            let batch = run_all(side.oracle, &round)?;
            side.runs.extend(batch.runs);
            side.cpu += batch.cpu;
        }
        plans.extend(round);
        progress(plans.len() - 1);
    }
}

fn bearable(mut varied: Plan, original: &Plan) -> Plan {
    let rate = &mut varied.workload.rate;
    *rate = original.workload.rate.saturating_mul(RATE_FACTOR_MAX).min(*rate);
    varied
}

/// Goes on with the new build alone. `plans` are those that `old` has run.
fn look_afield(
    seen: &mut Verification,
    old: &Side<'_>,
    after: &dyn Oracle,
    plans: &[Plan],
    seeds: impl Iterator<Item = Plan>,
    mut progress: impl FnMut(usize),
) -> Result<(), TriageError> {
    let (caught, failures): (Vec<_>, Vec<_>) = Judge::new(Some(old)).failures(old).unzip();
    let faultless = old.oracle.run(&Plan { faults: Vec::new(), ..plans[0].clone() })?;
    let Some(way) = Way::of(old.oracle.catalog(), &failures, &faultless) else { return Ok(()) };
    let Verification { counterexample: found, others, cpu, afield, .. } = seen;
    let mut search = Search { oracle: after, way, found, others, cpu };
    let parents = caught.iter().cycle().take(plans.len() - 1);
    let stretched = parents.zip(0..).map(|(&index, n)| stretch(&plans[index], after.catalog(), n));
    let stretched = stretched.map(|varied| bearable(varied, &plans[0]));
    afield.stretched = search.try_plans(stretched, &mut progress)?;
    afield.seeds = search.try_plans(seeds, &mut |seeds| progress(afield.stretched + seeds))?;
    if seen.counterexample.is_some() {
        seen.verdict = Verdict::NotFixed;
    }
    Ok(())
}

/// One build's runs: the plan's, and then each variation's.
struct Side<'a> {
    oracle: &'a dyn Oracle,
    runs: Vec<Option<Run>>,
    cpu: Duration,
}

impl<'a> Side<'a> {
    fn start(oracle: &'a dyn Oracle, plan: &Plan) -> Result<Side<'a>, TriageError> {
        let run = oracle.run(plan)?;
        Ok(Side { oracle, cpu: run.cpu, runs: vec![Some(run)] })
    }

    fn incidents(&self) -> impl Iterator<Item = (usize, Incident<'_>)> {
        let runs = self.runs.iter().enumerate();
        runs.filter_map(|(index, run)| Some((index, Incident::of(run.as_ref()?)?)))
    }
}

/// Tells the failure in question from other bugs of the old build. A kind of failure that the old
/// build never showed counts, since a bad fix may only have changed the symptom.
struct Judge {
    unrelated: Vec<Class>,
}

impl Judge {
    fn new(old: Option<&Side<'_>>) -> Judge {
        let mut incidents = old.into_iter().flat_map(Side::incidents);
        let unrelated = match incidents.next() {
            Some((0, original)) => incidents
                .filter(|(_, other)| other.failure.property != original.failure.property)
                .map(|(_, other)| other.class())
                .collect(),
            _ => Vec::new(),
        };
        Judge { unrelated }
    }

    fn failures<'a>(&self, side: &'a Side<'_>) -> impl Iterator<Item = (usize, Incident<'a>)> {
        side.incidents()
            .filter(|(index, incident)| *index == 0 || !self.unrelated.contains(&incident.class()))
    }

    fn others(&self, side: &Side<'_>, plans: &[Plan]) -> BTreeMap<Class, OtherBug> {
        let mut others = BTreeMap::new();
        for (index, incident) in side.incidents() {
            if index > 0 && self.unrelated.contains(&incident.class()) {
                let first = || OtherBug { runs: 0, plan: plans[index].clone() };
                others.entry(incident.class()).or_insert_with(first).runs += 1;
            }
        }
        others
    }

    fn tally(&self, side: &Side<'_>) -> Tally {
        let variations = side.runs[1..].iter().flatten().count();
        let mut tally = Tally { variations, ..Tally::default() };
        for (index, incident) in side.incidents() {
            if index == 0 {
                tally.plan_failed = true;
            } else if self.unrelated.contains(&incident.class()) {
                tally.unrelated += 1;
            } else {
                tally.failed += 1;
            }
        }
        tally
    }
}
