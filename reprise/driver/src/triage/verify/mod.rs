//! Whether a fix holds. An edit shifts the schedule, so one passing replay proves little.
//!
//! Variations of the failing plan run on both builds, each with fresh luck, so that neither build
//! is favoured by its schedule. If the edit fixed nothing, a variation that fails on just one
//! build is as likely to fail on either. Twenty failures before and none after are then a chance
//! of one in a million.
//!
//! - `population` chooses the variations, to make the old build fail often.
//! - `comparison` runs them, and weighs the failures of the two builds.
//! - `unreported` does the same for the failures that the plan leaves out.
//! - `extended` then tries longer faults, other `aims`, recorded failures and fresh seeds on the new build.
//! - `windows` says where the edit may have left a race that a `site_stall` showed.
//! - `unchecked` notices if that build passes only because it checks less.

mod aims;
pub(super) mod changed_check;
mod comparison;
mod definitions;
pub(super) mod deleted_check;
mod extended;
mod guards;
mod population;
mod queue;
pub(super) mod same_conduct;
mod unchecked;
mod unreported;
mod windows;

pub(super) use aims::timed;
pub use unchecked::unformatted;

use crate::triage::{Counts, Difference, FailureType, Oracle, TriageError};
use comparison::{CATCHES_NEEDED, Comparison, Observed};
use extended::ExtendedSearch;
use population::Population;
use reprise_plan::{Failure, Plan};
use std::collections::BTreeMap;
use std::time::Duration;
use unchecked::UnmadeChecks;

/// Variations are run in rounds, each derived from the results of those before it.
const ROUND: usize = 64;
/// The least number of variations that a fix must pass.
const VARIATIONS_MIN: usize = 4 * ROUND;
/// Failures of the old build after which more variations would add little.
const CATCHES_ENOUGH: usize = 2 * CATCHES_NEEDED;
/// No round begins after so many simulated events, which take a few core-minutes. Unlike CPU time,
/// they are the same on every machine. Three times as many are allowed if that may give a verdict.
const EVENTS_MAX: u64 = 150_000_000;

/// What [`verify`] saw.
#[derive(Debug, Default)]
pub struct Verification {
    /// The conclusion.
    pub verdict: Verdict,
    /// Whether it is known which bug is in question. If not, none can be shown to be fixed.
    pub is_identified: bool,
    /// The property or assertion that the bug breaks, if the new build no longer checks it.
    pub unchecked_property: Option<String>,
    /// What differs in the source of that check, if only this keeps the verdict from being fixed.
    pub changed_check: Option<String>,
    /// Whether the new build does just what the old did in the `catches`, if only this keeps it from being fixed.
    pub has_same_conduct: bool,
    /// The first few plans that showed the bug on the old build.
    pub catches: Vec<Plan>,
    /// Whether an oracle was stopped before all the runs had been made.
    pub was_stopped: bool,
    /// The runs of the build that had the failure, if there was one to ask.
    pub before: Option<Tally>,
    /// The runs of the build in question.
    pub after: Tally,
    /// The variations that showed the bug on one build, on the other and on both.
    pub counts: Counts,
    /// The failure that speaks against the fix, if any does.
    pub counterexample: Option<Counterexample>,
    /// Whether the new build has the symptom in the very same runs as the old, and in no others. It then
    /// has the same bug, however its check words that.
    pub fails_in_the_same_runs: bool,
    /// How many variations with longer faults, added pauses or other aims the new build ran afterwards.
    pub stretched: usize,
    /// Why the places to which the edit may have moved the bug were not all tried, if they were not.
    pub unswept: Option<Unswept>,
    /// How many whole seeds it ran after those, recorded failures included.
    pub seeds: usize,
    /// How many recorded failures it ran.
    pub rerun: usize,
    /// The new build's failures that are due to other bugs.
    pub others: BTreeMap<FailureType, OtherBug>,
    /// The CPU time of all the runs.
    pub cpu: Duration,
}

impl Verification {
    /// Whether the new build may pass only because its check is gone, or is looser.
    pub fn doubts_the_check(&self) -> bool {
        self.unchecked_property.is_some() || self.changed_check.is_some() || self.has_same_conduct
    }
}

/// The conclusion of a verification.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Verdict {
    /// Variations caught the bug often on the old build, and nothing shows it on the new one.
    Fixed,
    /// The new build still fails in the same way, or in a way that the old build never did.
    NotFixed,
    /// Either the variations seldom caught the old build, or the new build has a failure that may
    /// or may not be the same bug.
    #[default]
    Inconclusive,
}

/// A part of a verification. It ends once the new build has made so many runs or events, if not sooner.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    /// Its place among the [`Step::NAMES`].
    pub place: usize,
    /// The most runs, if that is known.
    pub runs_max: Option<usize>,
    /// The most events.
    pub events_max: Option<u64>,
}

impl Step {
    /// What each step runs, in their order.
    pub const NAMES: [&str; 6] = [
        "variations",
        "longer faults",
        "other aims",
        "recorded failures",
        "fresh seeds",
        "each count of calls",
    ];
}

/// Why a sweep was not made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unswept {
    /// The bug may now lie at so many counts of calls, which is too many.
    Calls(usize),
    /// It may now lie at too many sites.
    Sites,
    /// Stalls that the edit cannot evade seldom catch the old build.
    SeldomCaught,
}

/// One build's results.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// Whether the plan itself failed.
    pub plan_failed: bool,
    /// The variations that were run.
    pub variations: usize,
    /// Those that failed, apart from the `unrelated` ones.
    pub failed: usize,
    /// Those that failed for another bug.
    pub unrelated: usize,
}

/// A plan that fails on the new build.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Counterexample {
    /// The plan.
    pub plan: Plan,
    /// How it fails.
    pub failure: Failure,
    /// Where the plan came from.
    pub source: Source,
}

impl Counterexample {
    /// Whether nothing has told its failure from this bug.
    pub fn may_show(&self, bug: &Failure) -> bool {
        self.source != Source::NewFailure && Difference::between(bug, &self.failure).is_none()
    }
}

/// The kinds of plan that [`verify`] runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// The plan in question, or a variation of it.
    Variation,
    /// A variation that also reports the failures which the plan in question leaves out.
    Unreported,
    /// A variation with much longer faults or an added pause.
    Stretched,
    /// A variation whose faults strike at other calls.
    Reaimed,
    /// A whole seed, fresh or recorded.
    Seed,
    /// Any of the last three, if it fails in a way that the old build was not seen to.
    NewFailure,
    /// A recorded failure, if another bug keeps it from running to its end.
    CutShort,
    /// A recorded failure, if it still fails and only a probe or its wording tells that from the bug in question.
    Recorded,
    /// Any of these, if it fails only because it has more than the new build's profile allows.
    OutsideProfile,
}

/// Failures with one symptom that were not held against the fix.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OtherBug {
    /// How many runs failed so.
    pub runs: usize,
    /// The plan of one of them.
    pub plan: Plan,
    /// If they break the same property as the bug in question, what tells them from it.
    pub difference: Option<Difference>,
}

/// The whole runs that the new build must pass besides the variations.
pub struct Seeds<Recorded, Fresh> {
    /// Those that have shown the bug. No fix is accepted before all of them have run.
    pub recorded: Recorded,
    /// Others, of which as many are run as there is time for.
    pub fresh: Fresh,
}

/// Runs `plan` and at most `variations_max` variations on `after`, and on `before` if given. It
/// stops early when the answer is plain. Unless the bug has shown, `after` then runs stretched
/// variations and `seeds`. If an oracle is stopped midway, the verdict is never `Fixed`.
///
/// The bug in question is `known`, or else the plan's failure on `before`.
pub fn verify(
    before: Option<&dyn Oracle>,
    after: &dyn Oracle,
    plan: &Plan,
    known: Option<&Failure>,
    variations_max: usize,
    seeds: Seeds<impl Iterator<Item = Plan>, impl Iterator<Item = Plan>>,
) -> Result<Verification, TriageError> {
    let mut comparison = match Comparison::start(before, after, plan, known) {
        Err(TriageError::Stopped) => {
            return Ok(Verification { was_stopped: true, ..Verification::default() });
        }
        started => started?,
    };
    let varied = run_variations(&mut comparison, variations_max);
    let mut seen = comparison.weigh();
    let finished = varied.and_then(|()| {
        if seen.verdict != Verdict::NotFixed {
            unreported::compare(&comparison, &mut seen)?;
        }
        if seen.verdict != Verdict::NotFixed {
            let mut unmade = UnmadeChecks::of(&comparison);
            ExtendedSearch::new(&comparison, &mut seen, &mut unmade).run(seeds)?;
            if let (Verdict::Fixed, Some(check)) = (seen.verdict, unmade.first()) {
                (seen.verdict, seen.unchecked_property) = (Verdict::Inconclusive, Some(check));
            }
        }
        Ok(())
    });
    match finished {
        Err(TriageError::Stopped) if seen.verdict == Verdict::NotFixed => Ok(seen),
        Err(TriageError::Stopped) => {
            Ok(Verification { verdict: Verdict::Inconclusive, was_stopped: true, ..seen })
        }
        finished => finished.map(|()| seen),
    }
}

fn run_variations(comparison: &mut Comparison<'_>, most: usize) -> Result<(), TriageError> {
    let mut population = Population::new(comparison);
    // The events are counted over both builds.
    let events_max = Some(EVENTS_MAX / if comparison.before.is_some() { 2 } else { 1 });
    comparison.after.begin(Step { place: 0, runs_max: Some(most), events_max });
    loop {
        let (seen, tried) = (comparison.weigh(), comparison.variations());
        let catches = seen.before.as_ref().map_or(0, |before| before.failed);
        let is_plain = match seen.verdict {
            Verdict::NotFixed => tried >= ROUND,
            Verdict::Fixed => tried >= VARIATIONS_MIN && catches >= CATCHES_ENOUGH,
            Verdict::Inconclusive => false,
        };
        let is_within_reach = (CATCHES_NEEDED / 4..CATCHES_NEEDED).contains(&catches);
        let events_max = if is_within_reach { 3 * EVENTS_MAX } else { EVENTS_MAX };
        if is_plain || tried >= most || comparison.events() >= events_max {
            return Ok(());
        }
        let round =
            population.next_round(comparison.after.catalog(), tried..most.min(tried + ROUND));
        population
            .learn(comparison.run(round)?, |it| it.sides().any(Observed::fails_like_original));
    }
}
