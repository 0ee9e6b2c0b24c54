//! Whether a change brought a bug, or its base had that already.

use super::duel::{Duel, cost, repeats, shown_by};
use super::lenient::Lenient;
use crate::runner::{Run, RunError};
use crate::triage::difference::shows;
use crate::triage::known_bug::has_symptom;
use crate::triage::oracle::Checking;
use crate::triage::parallel::run_all;
use crate::triage::shrink::{is_runaway, shrink_roughly};
use crate::triage::vary::{KeyedRng, call_counts, recount_calls, renumber};
use crate::triage::{FailureType, Oracle, ShrunkFailure, TriageError, Variations, analyse};
use reprise_plan::{Catalog, Failure, FailureKind, NodeId, Plan};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::fmt;

const ROUND: usize = 32;
/// The most failures that are varied in a search for a new bug among an old one's.
const SUSPECTS_MAX: usize = 32;
/// The most that are judged one by one, because the base refuses their plans or they do not repeat.
const SINGLES_MAX: usize = 8;
/// The most cases of nondeterminism that are run on the base. Each takes many runs to diagnose.
const MISMATCHES_MAX: usize = 64;
/// How often the base's runs are let past the violations that have ended them.
const OBSTACLES_MAX: usize = 3;
/// How many plans are tried with their nodes shuffled, and how many of those are varied.
const SHUFFLES: u64 = 128;
const MIRRORS_MAX: usize = 4;
/// The events of each stage in that search, which take about ten core-seconds.
const STAGE_EVENTS: u64 = 15_000_000;
/// A change has left the schedule alone if the base repeats so many failures for each that it passes.
const REPEATS_PER_SUSPECT: usize = 8;

/// Where a bug came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BugOrigin {
    /// The change brought it, or made it far more likely.
    Introduced,
    /// The base has it too.
    Inherited,
    /// The runs do not tell.
    Undecided,
}

/// A bug's origin, with the evidence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attribution {
    /// The conclusion.
    pub origin: BugOrigin,
    /// The variations that both builds ran.
    pub variations: usize,
    /// Those that failed on the changed build.
    pub failed: usize,
    /// Those that failed on the base.
    pub failed_on_base: usize,
    /// Those in which another failure of the base may hide this one, if they leave it undecided.
    #[serde(default)]
    pub hidden_on_base: usize,
}

/// A build, and the one from before its change.
#[derive(Clone, Copy)]
pub struct Change<'a> {
    /// Without the change.
    pub base: &'a dyn Oracle,
    /// With it.
    pub head: &'a dyn Oracle,
}

impl Change<'_> {
    /// The origin of the bug that a plan shows on the changed build.
    pub fn attribute(&self, known: &ShrunkFailure) -> Result<Attribution, TriageError> {
        let base = Lenient(*self);
        let checking = [Checking(&base), Checking(self.head)];
        let change = match known.failure.kind {
            FailureKind::Nondeterminism => Change { base: &checking[0], head: &checking[1] },
            _ => Change { base: &base, ..*self },
        };
        let mut attribution = Attribution::without_variations(BugOrigin::Undecided);
        // A shrunk plan is the surest to show no other bug, but may be too fragile to vary.
        for plan in [&known.plan].into_iter().chain(known.variations.sturdy_plan()) {
            match change.duel(plan.clone(), &known.failure) {
                Err(TriageError::Run(RunError::Invalid(_))) => {}
                result => attribution = result?,
            }
            if attribution.origin != BugOrigin::Undecided {
                break;
            }
        }
        Ok(attribution)
    }

    /// Whether a plan fails so on both builds, at the very same point.
    pub fn is_repeated(&self, plan: &Plan, failure: &Failure) -> Result<bool, TriageError> {
        let plans = [Plan { recorded: None, ..plan.clone() }];
        let [head, base] = [run_all(self.head, &plans)?, run_all(&Lenient(*self), &plans)?];
        Ok(match (&head.runs[..], &base.runs[..]) {
            ([Some(head)], [Some(base)]) => repeats(failure, head, base),
            _ => false,
        })
    }

    /// A change that fixes one bug lets runs go on to the next, so the base's runs must too.
    fn duel(&self, mut plan: Plan, failure: &Failure) -> Result<Attribution, TriageError> {
        let mut duel = Duel::start(self, &plan, failure)?;
        let mut attribution = duel.finish()?;
        for _ in 0..OBSTACLES_MAX {
            let obstacles = duel.obstacles();
            if attribution.origin == BugOrigin::Inherited || obstacles.is_empty() {
                break;
            }
            plan.report.ignore.extend(obstacles);
            duel = Duel::start(self, &plan, failure)?;
            let past = duel.finish()?;
            if past.origin == BugOrigin::Inherited || past.hidden_on_base > 0 {
                attribution = past;
            }
        }
        let has_bred = attribution.variations > ROUND;
        let counts_calls = call_counts(&mut plan).next().is_some();
        let clears = |edit| Duel::start(self, &plan, failure)?.clears_without_breeding(edit);
        if attribution.origin != BugOrigin::Inherited
            && (has_bred && clears(|_| ())?
                || counts_calls && clears(recount_calls)?
                || self.has_moved(&duel, failure)?)
        {
            return Ok(Attribution::without_variations(BugOrigin::Inherited));
        }
        Ok(attribution)
    }

    /// Whether the change only gave the nodes other places. Then the same faults on other nodes tell
    /// as much against the base. If it added a bug to an old one, both builds would fail those.
    fn has_moved(&self, duel: &Duel<'_>, failure: &Failure) -> Result<bool, TriageError> {
        let shuffle = |(plan, number): (&Plan, u64)| {
            let (mut rng, mut moved) = (KeyedRng::new(plan.luck, number), plan.clone());
            let mut nodes = Vec::from_iter((0..self.head.catalog().nodes).map(NodeId));
            nodes.sort_by_cached_key(|_| rng.roll());
            moved.faults.iter_mut().for_each(|fault| renumber(fault, &nodes));
            (moved != *plan).then_some(Plan { recorded: None, ..moved })
        };
        let plans = duel.against_the_change().cycle().zip(0..SHUFFLES).filter_map(shuffle);
        let (mirror, mut events, mut duels) = (Change { base: self.head, head: self.base }, 0, 0);
        for round in Vec::from_iter(plans).chunks(ROUND) {
            for (plan, base) in round.iter().zip(run_all(self.base, round)?.runs) {
                let Some(base) = base else { continue };
                events += cost(&base);
                if duels == MIRRORS_MAX || events > 4 * STAGE_EVENTS {
                    return Ok(false);
                }
                if shows(failure, &base.failure) && !shows(failure, &self.head.run(plan)?.failure) {
                    duels += 1;
                    if Duel::start(&mirror, plan, failure)?.finish()?.origin
                        == BugOrigin::Introduced
                    {
                        return Ok(true);
                    }
                }
            }
        }
        Ok(false)
    }

    /// Looks for a new bug among `plans`, whose failures have been put down to an old one. The result
    /// has the place of the plan that shows it. A failure that the base repeats is cleared.
    pub fn find_new_bug(
        &self,
        failure_type: &FailureType,
        plans: &[Plan],
    ) -> Result<Option<(usize, ShrunkFailure, Attribution)>, TriageError> {
        if failure_type.kind == FailureKind::Nondeterminism {
            return self.find_new_leak(failure_type, &plans[..plans.len().min(MISMATCHES_MAX)]);
        }
        let base = Lenient(*self);
        let change = Change { base: &base, ..*self };
        let Screened { suspects, refused, repeated } = change.screen(failure_type, plans)?;
        if let Some(found) = self.judge_suspects(plans, suspects, repeated)? {
            return Ok(Some(found));
        }
        // What the base refuses may be no part of the failure.
        for index in refused.into_iter().take(SINGLES_MAX) {
            let shrunk = analyse(self.head, &plans[index])?;
            let attribution = self.attribute(&shrunk)?;
            if attribution.origin != BugOrigin::Inherited {
                return Ok(Some((index, shrunk, attribution)));
            }
        }
        Ok(None)
    }

    /// Adds what a later hunt, which has no base, needs to tell a new bug from its older twin.
    pub fn count_variations(&self, new: ShrunkFailure) -> Result<ShrunkFailure, TriageError> {
        let (base, failure_type) = (Lenient(*self), FailureType::of(&new.failure));
        let variations = new.variations.counted_on([&base, self.head], &failure_type)?;
        Ok(ShrunkFailure { variations, ..new })
    }

    /// Nondeterminism shows only if a plan runs twice, and cannot be shrunk.
    fn find_new_leak(
        &self,
        failure_type: &FailureType,
        plans: &[Plan],
    ) -> Result<Option<(usize, ShrunkFailure, Attribution)>, TriageError> {
        let base = Lenient(*self);
        let checking = Change { base: &Checking(&base), head: &Checking(self.head) };
        let suspects = checking.screen(failure_type, plans)?.suspects;
        for (index, failure) in suspects.into_iter().take(SINGLES_MAX) {
            let (plan, variations) = (plans[index].clone(), Variations::default());
            let faults_before = plan.faults.len();
            let whole = ShrunkFailure { plan, failure, variations, faults_before, minimal: false };
            let attribution = self.attribute(&whole)?;
            if attribution.origin == BugOrigin::Introduced {
                return Ok(Some((index, whole, attribution)));
            }
        }
        Ok(None)
    }

    /// Each suspect gets a few variations, and the half that speak most against the change go on,
    /// until one is left.
    fn judge_suspects(
        &self,
        plans: &[Plan],
        suspects: Vec<(usize, Failure)>,
        repeated: usize,
    ) -> Result<Option<(usize, ShrunkFailure, Attribution)>, TriageError> {
        let base = Lenient(*self);
        let change = Change { base: &base, ..*self };
        let is_schedule_kept = repeated >= REPEATS_PER_SUSPECT * suspects.len();
        let (mut duels, mut events) = (Vec::new(), 0);
        for (index, failure) in suspects.into_iter().take(SUSPECTS_MAX) {
            // A whole plan's variations would mostly meet the old bug, through its other faults.
            let (plan, work) = shrink_roughly(&OnlyAfter(change), &plans[index])?;
            duels.push((index, Duel::start(&change, &plan, &failure)?));
            events += work;
            if events >= 4 * STAGE_EVENTS {
                break;
            }
        }
        let index = loop {
            let count = duels.len();
            for (_, duel) in &mut duels {
                duel.advance(STAGE_EVENTS / count as u64)?;
            }
            duels.retain(|(_, duel)| duel.plain_origin() != Some(BugOrigin::Inherited));
            duels.sort_by_cached_key(|(_, duel)| Reverse(duel.score()));
            duels.truncate(count.div_ceil(2));
            match duels[..] {
                [] => return Ok(None),
                [(index, _)] => break index,
                _ => {}
            }
        };
        let unshrunk = duels.remove(0).1.finish()?;
        if unshrunk.origin == BugOrigin::Inherited && !is_schedule_kept {
            return Ok(None);
        }
        // This plan was picked for its score, so the verdict rests on new runs.
        let shrunk = analyse(&OnlyAfter(change), &plans[index])?;
        let attribution = match self.attribute(&shrunk)? {
            Attribution { origin: BugOrigin::Inherited, .. } => return Ok(None),
            it if it.origin == BugOrigin::Introduced => it,
            _ if unshrunk.origin == BugOrigin::Introduced => unshrunk,
            // After a shift of schedule, the base passes most failures of its own bugs too.
            it if !is_schedule_kept && it.failed <= it.failed_on_base + 3 => return Ok(None),
            it => it,
        };
        Ok(Some((index, shrunk, attribution)))
    }

    /// Runs the plans on both builds.
    fn screen(&self, failure_type: &FailureType, plans: &[Plan]) -> Result<Screened, TriageError> {
        let mut refused = Vec::new();
        let (mut suspects, mut lesser, mut repeated, mut events) = (Vec::new(), Vec::new(), 0, 0);
        for (round, first) in plans.chunks(ROUND).zip((0..).step_by(ROUND)) {
            let (head, base) = (run_all(self.head, round)?.runs, run_all(self.base, round)?.runs);
            for (pair, index) in head.into_iter().zip(base).zip(first..) {
                let (Some(head), base) = pair else { continue };
                let Some(base) = base else {
                    events += cost(&head);
                    refused.extend(has_symptom(&head, failure_type).then_some(index));
                    continue;
                };
                events += cost(&head) + cost(&base);
                match head.failure.clone().filter(|_| has_symptom(&head, failure_type)) {
                    Some(failure) if repeats(&failure, &head, &base) => repeated += 1,
                    Some(it) if shown_by(&it, &head, &base)[1] => lesser.push((index, it)),
                    failure => suspects.extend(failure.map(|it| (index, it))),
                }
            }
            // Any other failure costs about as much here as it did to find.
            let is_too_slow = is_runaway(failure_type) && events >= 4 * STAGE_EVENTS;
            if is_too_slow || suspects.len() >= SUSPECTS_MAX {
                break;
            }
        }
        Ok(Screened { suspects: [suspects, lesser].concat(), refused, repeated })
    }
}

/// What the base makes of some failures, which are given by their places in a list.
struct Screened {
    /// Those that it does not repeat. Those whose plans pass there come first.
    suspects: Vec<(usize, Failure)>,
    /// Those whose plans it cannot run.
    refused: Vec<usize>,
    /// How many it repeats.
    repeated: usize,
}

/// The changed build, less the failures that the base repeats. Shrinking on it cannot slip from a new
/// bug to an old one.
struct OnlyAfter<'a>(Change<'a>);

impl Oracle for OnlyAfter<'_> {
    fn catalog(&self) -> &Catalog {
        self.0.head.catalog()
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        let mut run = self.0.head.run(plan)?;
        if let Some(failure) = &run.failure
            && repeats(failure, &run, &self.0.base.run(plan)?)
        {
            run.failure = None;
        }
        Ok(run)
    }

    fn jobs(&self) -> usize {
        self.0.head.jobs()
    }
}

impl Attribution {
    /// An origin that needed no variations, or for which none could be run.
    pub fn without_variations(origin: BugOrigin) -> Attribution {
        Attribution { origin, variations: 0, failed: 0, failed_on_base: 0, hidden_on_base: 0 }
    }
}

impl fmt::Display for BugOrigin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            BugOrigin::Introduced => "introduced",
            BugOrigin::Inherited => "inherited",
            BugOrigin::Undecided => "undecided",
        })
    }
}

/// The evidence, in a clause.
impl fmt::Display for Attribution {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Attribution { origin, variations, failed, failed_on_base, hidden_on_base } = self;
        match (variations, origin) {
            (0, BugOrigin::Inherited) => f.write_str("the base fails in the same way"),
            (0, _) => f.write_str("the base refuses its plan"),
            _ if *hidden_on_base > 0 => write!(
                f,
                "of {variations} variations, {failed} failed here, but in {hidden_on_base} \
                 the base has another failure, which may hide this bug or be it in other words; fix \
                 it, or declare it as a known bug on both builds"
            ),
            _ => write!(
                f,
                "of {variations} variations, {failed} failed here and {failed_on_base} on the base"
            ),
        }
    }
}
