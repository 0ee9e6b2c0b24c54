//! The plans that a finding keeps for later hunts.

use super::evidence::{Occurrence, RecordedFailures, run_id};
use super::{AcceptedFix, Backlog, OnFarm, Passes};
use crate::{Finding, Goal, Profile};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::FindingId;
use reprise_plan::{Plan, Reporting, Seed};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The most earlier plans of its finding that a recheck runs.
const EARLIER_PLANS_MAX: usize = 32;
/// A task is sent to a farm, so its sample takes no more plans once it has this much of them.
pub(super) const PLAN_BYTES_MAX: usize = 256 << 10;
/// A hunt's spot checks may simulate so many events for each second of its budget, which is about a tenth
/// of what that buys. Unlike CPU time, events are the same on every machine.
const SPOT_CHECK_EVENTS_PER_SECOND: f64 = 150_000.0;
/// What a hunt that has no limit on its time counts as, for that.
const USUAL_BUDGET: Duration = Duration::from_secs(240);

/// An earlier finding, with all that a recheck needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecheckTask {
    /// The finding, with a shrunk plan if it ever had one.
    pub finding: Finding,
    /// The profile under which that plan was made.
    pub profile: Option<Profile>,
    /// Some of its earlier plans and recorded failures, the latest campaign's and unusual ones first.
    pub sample: Vec<RecordedFailures>,
    /// The build and the number of failures of each occurrence, the latest first.
    pub seen_on: Vec<(BuildId, u64)>,
    /// The build on which it was found fixed, if it was.
    pub gone_on: Option<BuildId>,
    /// What has passed there, if the verdict was the user's own `verify`, and not a farm's.
    #[serde(default)]
    pub verified: Option<Passes>,
    /// As in [`Recheck::on_farm`](super::Recheck::on_farm).
    #[serde(default)]
    pub on_farm: OnFarm,
    /// All that must be run before the hunt can pass, whether it is in the sample or not.
    #[serde(default)]
    pub backlog: Backlog,
    /// For each occurrence, the build whose doing its failures are.
    #[serde(default)]
    pub sources: BTreeMap<String, FailureSource>,
    /// Whether it is a part of a recheck's backlog, and so runs its whole sample and nothing else.
    #[serde(default)]
    pub is_part: bool,
    /// Whether only colleagues have had it. A plan that the build refuses then keeps no hunt from passing.
    #[serde(default)]
    pub is_borrowed: bool,
    /// The events that its spot checks may take, if they have [a share](RecheckTask::share_budget).
    #[serde(default)]
    pub spot_check_events: Option<u64>,
}

/// Whose doing the failures of an occurrence are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureSource {
    /// Each has had a receipt from its hunt's base.
    Inherited,
    /// Nothing more is known than that this build has failed them.
    Build(BuildId),
    /// This build of a followed branch has. They are the whole team's, and a gate runs only a sample of them
    /// while their bug is still there.
    Followed(BuildId),
}

impl FailureSource {
    fn of<Campaign>(occurrence: &Occurrence<Campaign>) -> FailureSource {
        match occurrence.finding.is_inherited() {
            true => FailureSource::Inherited,
            false => FailureSource::Build(occurrence.build_id.clone()),
        }
    }
}

/// The lower, the better a finding's plan stands for its bug. A hunt that ignores a finding must not
/// change which bug that is. Nor must one that shrinks a twin with no base, and may slip to the old bug.
fn rank(finding: &Finding) -> (bool, bool, bool) {
    (finding.ignored, !finding.shrunk, finding.attribution.is_none())
}

impl RecheckTask {
    /// The most recorded failures that a recheck runs.
    pub const SAMPLE_MAX: usize = 32;

    /// The recheck of a finding with this history, the latest first, if that is a bug's. It has no
    /// sample yet.
    pub fn of<Campaign>(history: &[Occurrence<Campaign>]) -> Option<RecheckTask> {
        let best = history.iter().min_by_key(|it| rank(&it.finding));
        let best = best.filter(|it| it.finding.failure.kind.is_bug())?;
        // A recheck shows a finding even under a profile that cannot lead to it.
        let searched =
            history.iter().filter(|it| it.finding.seeds > 0).min_by_key(|it| rank(&it.finding));
        Some(RecheckTask {
            finding: best.finding.clone(),
            profile: searched.unwrap_or(best).profile.clone(),
            sample: Vec::new(),
            seen_on: history.iter().map(|it| (it.build_id.clone(), it.finding.seeds)).collect(),
            gone_on: None,
            verified: None,
            on_farm: OnFarm::default(),
            backlog: Backlog::of(history.iter().map(|it| (&*it.name, it.finding.seeds))),
            sources: history.iter().map(|of| (of.name.clone(), FailureSource::of(of))).collect(),
            is_part: false,
            is_borrowed: false,
            spot_check_events: None,
        })
    }

    /// The part of the recheck of `id` that runs these failures of an occurrence.
    pub(super) fn part<Campaign>(
        id: &FindingId,
        of: &Occurrence<Campaign>,
        failures: RecordedFailures,
    ) -> RecheckTask {
        RecheckTask {
            finding: Finding { id: id.clone(), ..of.finding.clone() },
            profile: of.profile.clone(),
            sample: vec![failures],
            seen_on: vec![(of.build_id.clone(), of.finding.seeds)],
            gone_on: None,
            verified: None,
            on_farm: OnFarm::default(),
            backlog: Backlog::default(),
            sources: BTreeMap::new(),
            is_part: true,
            is_borrowed: false,
            spot_check_events: None,
        }
    }

    /// Takes its sample from these occurrences, the latest first. `with_plans` gives some of a
    /// campaign's failures the plans that they need.
    pub fn take_sample<Campaign: Copy, E>(
        &mut self,
        history: &[Occurrence<Campaign>],
        mut with_plans: impl FnMut(Campaign, &[Seed]) -> Result<Vec<(Seed, Option<Plan>)>, E>,
    ) -> Result<(), E> {
        let (plans, mut bytes) = (self.choose_earlier_plans(history), 0);
        let chosen = plans.iter().map(|&place| &history[place].finding).chain([&self.finding]);
        let chosen = BTreeSet::from_iter(chosen.map(plan_id));
        for occurrence in history {
            if !occurrence.has_own_plan() || chosen.contains(&plan_id(&occurrence.finding)) {
                self.backlog.cross_off(&occurrence.name, None);
            }
        }
        for (place, seeds) in choose_seeds(history).into_iter().enumerate() {
            let (occurrence, has_plan) = (&history[place], plans.contains(&place));
            let mut failures = match seeds.is_empty() {
                true => Vec::new(),
                false => with_plans(occurrence.campaign, &seeds)?,
            };
            failures.retain(|(_, plan)| plan.as_ref().is_none_or(|it| has_room(&mut bytes, it)));
            if has_plan || !failures.is_empty() {
                self.sample.push(occurrence.recorded(has_plan, failures));
            }
        }
        Ok(())
    }

    /// The places in `history` of its other shrunk plans. The oldest come first, since a later one may
    /// be of a commoner bug with the same symptom.
    fn choose_earlier_plans<Campaign>(&self, history: &[Occurrence<Campaign>]) -> BTreeSet<usize> {
        let (mut seen, mut bytes) = (BTreeSet::from([plan_id(&self.finding)]), 0);
        let is_wanted = |&place: &usize| {
            let finding = &history[place].finding;
            finding.shrunk
                && !finding.ignored
                && seen.insert(plan_id(finding))
                && has_room(&mut bytes, &finding.plan)
        };
        (0..history.len()).rev().filter(is_wanted).take(EARLIER_PLANS_MAX).collect()
    }

    /// Whether a hunt with a base may leave out an occurrence's failures, as no change's doing. That takes a sign
    /// that the old bug is not fixed: its plan `is_there`, or the base has its symptom.
    pub(super) fn is_answered_for(&self, occurrence: &str, goal: &Goal, is_there: bool) -> bool {
        let is_on_base = goal.gate.symptoms.contains(&self.finding.failure_type);
        match (self.sources.get(occurrence), &goal.base) {
            (Some(FailureSource::Inherited), Some(_)) => is_there || is_on_base,
            (Some(FailureSource::Build(build) | FailureSource::Followed(build)), Some(base)) => {
                is_there && build == base
            }
            _ => false,
        }
    }

    pub(super) fn is_the_teams(&self, occurrence: &str) -> bool {
        matches!(self.sources.get(occurrence), Some(FailureSource::Followed(_)))
    }

    /// Whether a hunt with this goal need not make it, since only gates have met the finding, and each has
    /// inherited it. Its failures would otherwise be run again by every later gate.
    pub fn is_needless_for(&self, goal: &Goal) -> bool {
        self.gone_on.is_none()
            && !self.sources.is_empty()
            && self.sources.keys().all(|name| self.is_answered_for(name, goal, false))
    }

    /// Takes in the user's own fix, which has passed all its failures.
    pub fn close(&mut self, fix: AcceptedFix) {
        self.excuse(&fix.passes);
        (self.gone_on, self.verified) = (Some(fix.build), Some(fix.passes));
    }

    /// From now on the failures that have passed on a fix only get a spot check. It goes by names alone, so
    /// an occurrence that has gained failures since must come from another task, as it does on a farm.
    pub fn excuse(&mut self, Passes(passed): &Passes) {
        self.backlog.retain(|name| !passed.contains_key(name));
        for failures in &mut self.sample {
            failures.is_spot_check |= passed.contains_key(&failures.occurrence);
        }
    }

    /// Divides a tenth of a hunt's budget among the spot checks of its tasks. Each makes at least one run.
    pub fn share_budget<'a>(tasks: impl Iterator<Item = &'a mut RecheckTask>, goal: &Goal) {
        let has_any = |task: &&mut RecheckTask| task.sample.iter().any(|some| some.is_spot_check);
        let tasks = Vec::from_iter(tasks.filter(has_any));
        let budget = goal.budget.or(goal.time_limit).unwrap_or(USUAL_BUDGET);
        let each = budget.as_secs_f64() * SPOT_CHECK_EVENTS_PER_SECOND / tasks.len() as f64;
        for task in tasks {
            task.spot_check_events = Some((each as u64).max(1));
        }
    }

    /// Leaves half of its sample to the backlog, and says whether that has made it any smaller.
    pub fn halve_sample(&mut self) -> bool {
        let mut is_smaller = false;
        self.sample.retain_mut(|some| {
            // No backlog could take these, since they are of no occurrence.
            if some.occurrence.is_empty() {
                return true;
            }
            is_smaller = true;
            some.failures.truncate(some.failures.len() / 2);
            if some.failures.is_empty() && some.plan.is_some() && !some.is_spot_check {
                self.backlog.put_back_plan(&some.occurrence);
            }
            !some.failures.is_empty()
        });
        is_smaller
    }

    /// Takes in what another database has of the same finding. Each gets half of the sample, unless
    /// the other has no use for its own half.
    pub fn merge(&mut self, mut other: RecheckTask) {
        self.backlog.merge(other.backlog);
        for (occurrence, source) in other.sources {
            self.sources.entry(occurrence).or_insert(source);
        }
        if rank(&other.finding) < rank(&self.finding) {
            std::mem::swap(&mut self.finding, &mut other.finding);
            std::mem::swap(&mut self.profile, &mut other.profile);
        }
        if !other.finding.ignored {
            let (profile, plan) = (other.profile, Some(other.finding.plan));
            other.sample.push(RecordedFailures { profile, plan, ..RecordedFailures::default() });
        }
        let plans = self.sample.iter().flat_map(|it| &it.plan).chain([&self.finding.plan]);
        let mut plans = BTreeSet::from_iter(plans.map(run_id));
        for RecordedFailures { build_id, profile, plan, failures, .. } in &mut other.sample {
            plan.take_if(|plan| !plans.insert(run_id(plan)));
            let alike = self.sample.iter().filter(|it| {
                it.build_id == *build_id && Profile::text(&it.profile) == Profile::text(profile)
            });
            let taken = BTreeSet::from_iter(alike.flat_map(|it| &it.failures).map(|it| it.0));
            failures.retain(|(seed, _)| !taken.contains(seed));
        }
        let own = self.failures().count().min(Self::SAMPLE_MAX / 2);
        let added = truncate(&mut other.sample, Self::SAMPLE_MAX - own);
        truncate(&mut self.sample, Self::SAMPLE_MAX - added);
        self.sample.extend(other.sample);

        let known = BTreeSet::from_iter(self.seen_on.clone());
        self.seen_on.extend(other.seen_on.into_iter().filter(|it| !known.contains(it)));
    }

    /// The builds that have yet to expand the seeds in its sample.
    pub fn builds_needed(&self) -> impl Iterator<Item = &BuildId> {
        self.sample.iter().filter_map(RecordedFailures::build_needed)
    }

    /// The failures of its sample, each with its profile.
    pub fn failures(&self) -> impl Iterator<Item = (Seed, Option<&Plan>, &Option<Profile>)> {
        self.sample.iter().flat_map(|RecordedFailures { profile, failures, .. }| {
            failures.iter().map(move |(seed, plan)| (*seed, plan.as_ref(), profile))
        })
    }
}

/// The seeds to take from each occurrence. One that has failed on many builds must not crowd out the
/// others, so it is taken from the latest, and then from the first if there is room.
fn choose_seeds<Campaign>(history: &[Occurrence<Campaign>]) -> Vec<Vec<Seed>> {
    let (mut chosen, mut room) = (vec![Vec::new(); history.len()], RecheckTask::SAMPLE_MAX);
    let mut taken = BTreeSet::new();
    for places in [Vec::from_iter(0..history.len()), (0..history.len()).rev().collect()] {
        let mut seen = BTreeSet::new();
        for place in places {
            let Occurrence { build_id, profile, finding, .. } = &history[place];
            for &seed in &finding.sample {
                let failure = (seed, Profile::text(profile));
                if room > 0 && seen.insert(failure) && taken.insert((failure, build_id)) {
                    chosen[place].push(seed);
                    room -= 1;
                }
            }
        }
    }
    chosen
}

/// Whether a task that has so many `bytes` of plans takes this one, which is then counted.
fn has_room(bytes: &mut usize, plan: &Plan) -> bool {
    let has_room = *bytes < PLAN_BYTES_MAX;
    *bytes += size_of_plan(plan);
    has_room
}

pub(super) fn size_of_plan(plan: &Plan) -> usize {
    serde_json::to_vec(plan).expect("a plan is plain data").len()
}

/// A recheck chooses what its runs report, so that does not tell two findings' plans apart.
fn plan_id(finding: &Finding) -> Seed {
    run_id(&Plan { report: Reporting::default(), ..finding.plan.clone() })
}

/// Keeps the first so many failures, and says how many there are.
fn truncate(sample: &mut Vec<RecordedFailures>, failures_max: usize) -> usize {
    let mut kept = 0;
    sample.retain_mut(|it| {
        it.failures.truncate(failures_max - kept);
        kept += it.failures.len();
        it.plan.is_some() || !it.failures.is_empty()
    });
    kept
}
