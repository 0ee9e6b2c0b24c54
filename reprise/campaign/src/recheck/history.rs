//! Which findings a campaign rechecks, and which of their recorded failures.

use super::task::{RERUN_CPU_AFTER_A_FIX, RecheckTask, RecordedFailures};
use super::{Presence, Recheck, Reruns};
use crate::guided::may_be_failure_id;
use crate::{Finding, Profile};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::FindingId;
use reprise_plan::{Plan, Seed};
use std::collections::BTreeMap;

/// Gone findings are rechecked only up to so many rechecks in all, so that a long history cannot hold
/// up a short hunt.
pub const RECHECKS_MAX: usize = 64;
/// Once this many of a finding's failures have been read, those of older campaigns are not. Such a
/// finding is never called gone.
const FAILURES_READ_MAX: usize = 2_000_000;

/// A finding that was last seen on another build. `Campaign` orders campaigns by age.
pub struct Candidate<Name, Campaign> {
    /// How to find it again.
    pub name: Name,
    /// The campaign that last rechecked it, if any has since it was seen.
    pub rechecked_in: Option<Campaign>,
    /// Whether it was gone then.
    pub was_gone: bool,
}

impl<Name, Campaign: Ord + Copy> Candidate<Name, Campaign> {
    /// Those to recheck, and among how many gone findings the time for such is shared. Every open
    /// finding comes first. If there are too many gone ones, they take turns from hunt to hunt.
    pub fn choose(mut candidates: Vec<Self>) -> (Vec<Name>, usize) {
        candidates.sort_by_key(|it| (it.was_gone, it.rechecked_in));
        let open = candidates.iter().filter(|it| !it.was_gone).count();
        candidates.truncate(RECHECKS_MAX.max(open));
        let gone = candidates.iter().filter(|it| it.was_gone).count();
        (candidates.into_iter().map(|it| it.name).collect(), gone)
    }
}

/// What is on record about one finding.
pub struct History<Campaign> {
    /// Its latest occurrence, with a shrunk plan if it ever had one.
    pub finding: Finding,
    /// Each campaign that saw it, the latest first, with that campaign's profile and the finding's
    /// name. Then the same of each earlier finding whose failures have remained as this one.
    pub occurrences: Vec<(Campaign, Option<Profile>, FindingId)>,
    /// How many of those are this user's. On a farm, other users' come after them.
    pub own: usize,
    /// Its latest recheck since then, and that recheck's build.
    pub last_recheck: Option<(Recheck, BuildId)>,
    /// The latest such on the build that is now to be rechecked.
    pub last_recheck_here: Option<Recheck>,
}

/// Where a finding's failures are kept: in a state directory, or in a farm's database.
pub trait Records {
    /// A campaign's name.
    type Campaign: Copy + Ord;
    /// Why something could not be read.
    type Error;
    /// How much one task may carry.
    const TASK_SIZE: TaskSize;

    /// The failures that a campaign listed under a finding.
    fn failures(
        &mut self,
        campaign: Self::Campaign,
        finding: &FindingId,
    ) -> Result<Vec<Seed>, Self::Error>;
    /// Removes the short runs whose plans are not on record, and says whether there were any.
    fn drop_lost(&mut self, _: Self::Campaign, _: &mut Vec<Seed>) -> Result<bool, Self::Error> {
        Ok(false)
    }
    /// The plans of those among a campaign's failures that are short runs.
    fn plans(
        &mut self,
        campaign: Self::Campaign,
        failures: &[Seed],
    ) -> Result<Vec<(Seed, Plan)>, Self::Error>;
    /// The sizes of those plans, if they count towards [`TaskSize::plan_bytes`].
    fn plan_sizes(
        &mut self,
        _: Self::Campaign,
        _: &[Seed],
    ) -> Result<Vec<(Seed, usize)>, Self::Error> {
        Ok(Vec::new())
    }
}

/// The most failures in one [`RecheckTask`]. Later rechecks go on with the rest.
#[derive(Clone, Copy, Debug)]
pub struct TaskSize {
    /// Of any kind.
    pub failures: usize,
    /// Of short runs, whose plans are large.
    pub plans: usize,
    /// The size of those plans together, unless there is only one.
    pub plan_bytes: usize,
}

/// A recorded failure: the first of the occurrences with its profile, its seed, and its own
/// occurrence.
type Entry = (usize, Seed, usize);

impl<Campaign: Copy + Ord> History<Campaign> {
    /// The next recheck. `gone` is the count from [`Candidate::choose`].
    pub fn task<R: Records<Campaign = Campaign>>(
        self,
        records: &mut R,
        gone: usize,
    ) -> Result<RecheckTask, R::Error> {
        let (ring, is_whole) = self.ring(records)?;
        let reruns = self.reruns_so_far(if is_whole { ring.len() as u64 } else { u64::MAX });
        let last = self.last_recheck.as_ref().filter(|(it, _)| it.knew_of(reruns.recorded));
        let gone_on = last.and_then(|(it, build)| it.gone_on(build));
        let sharers = if gone_on.is_some() { gone.max(1) } else { 1 };

        let (before, after) = ring.split_at(reruns.next as usize % ring.len().max(1));
        let room = (R::TASK_SIZE.failures.div_ceil(sharers) as u64).min(reruns.left());
        let mut plans_left = R::TASK_SIZE.plans.div_ceil(sharers) + 1;
        let has_room = |(_, seed, _): &&Entry| {
            plans_left -= usize::from(may_be_failure_id(*seed));
            plans_left > 0
        };
        let mut part: Vec<_> =
            after.iter().chain(before).take(room as usize).take_while(has_room).collect();

        let (mut sizes, mut bytes) = (BTreeMap::new(), 0);
        for (campaign, seeds) in self.short_runs(&part) {
            sizes.extend(records.plan_sizes(campaign, &seeds)?);
        }
        let fits = |(_, seed, _): &&&Entry| {
            bytes += sizes.get(seed).unwrap_or(&0);
            bytes <= R::TASK_SIZE.plan_bytes
        };
        part.truncate(part.iter().take_while(fits).count().max(1));

        let mut plans = BTreeMap::new();
        for (campaign, seeds) in self.short_runs(&part) {
            plans.extend(records.plans(campaign, &seeds)?);
        }
        let are_alike =
            |a: &&Entry, b: &&Entry| a.0 == b.0 && self.is_borrowed(a) == self.is_borrowed(b);
        let recorded = part.chunk_by(are_alike).map(|entries| RecordedFailures {
            profile: self.occurrences[entries[0].0].1.clone(),
            borrowed: self.is_borrowed(entries[0]),
            failures: entries
                .iter()
                .map(|(_, seed, _)| (*seed, plans.get(seed).cloned()))
                .collect(),
        });
        let recorded = recorded.collect();
        let gone_before =
            gone_on.map(|build| (build.clone(), RERUN_CPU_AFTER_A_FIX / sharers as u32));
        let is_clean = |it: Recheck| it.is_gone() && it.remaining.is_empty();
        let has_passed_here =
            self.last_recheck_here.is_some_and(|it| it.reruns == Some(reruns) && is_clean(it));
        Ok(RecheckTask {
            profile: self.occurrences.first().and_then(|(_, profile, _)| profile.clone()),
            finding: self.finding,
            recorded,
            reruns,
            gone_before,
            has_passed_here,
            borrowed: None,
        })
    }

    /// Whether a recheck was made with all the failures that are now on record.
    pub fn was_known_to<R: Records<Campaign = Campaign>>(
        &self,
        recheck: &Recheck,
        records: &mut R,
    ) -> Result<bool, R::Error> {
        let (ring, is_whole) = self.ring(records)?;
        Ok(is_whole && recheck.knew_of(ring.len() as u64))
    }

    fn is_borrowed(&self, (.., occurrence): &Entry) -> bool {
        *occurrence >= self.own
    }

    /// Those of the entries that are short runs, by the campaign that has their plans.
    fn short_runs(&self, entries: &[&Entry]) -> BTreeMap<Campaign, Vec<Seed>> {
        let mut runs = BTreeMap::<Campaign, Vec<Seed>>::new();
        for &&(_, seed, occurrence) in entries.iter().filter(|it| may_be_failure_id(it.1)) {
            runs.entry(self.occurrences[occurrence].0).or_default().push(seed);
        }
        runs
    }

    /// Every campaign's failures, each once, with the unusual ones of the finding's sample first, and
    /// other users' last. Also says whether that is all of them.
    fn ring<R: Records<Campaign = Campaign>>(
        &self,
        records: &mut R,
    ) -> Result<(Vec<Entry>, bool), R::Error> {
        let (mut ring, mut profiles, mut is_whole) = (Vec::new(), BTreeMap::new(), true);
        for (occurrence, (campaign, profile, id)) in self.occurrences.iter().enumerate() {
            if ring.len() >= FAILURES_READ_MAX {
                is_whole = false;
                break;
            }
            let profile = *profiles.entry(Profile::text(profile)).or_insert(occurrence);
            let mut seeds = records.failures(*campaign, id)?;
            // Taken for a seed, a short run's ID would give another plan, which may well pass.
            is_whole &= !records.drop_lost(*campaign, &mut seeds)?;
            ring.extend(seeds.into_iter().map(|seed| (profile, seed, occurrence)));
        }
        ring.sort();
        ring.dedup_by_key(|&mut (profile, seed, _)| (profile, seed));
        let places: BTreeMap<_, _> = self.finding.sample.iter().zip(0..).collect();
        let (mut sample, mut rest): (Vec<Entry>, Vec<Entry>) = ring
            .into_iter()
            .partition(|(profile, seed, _)| *profile == 0 && places.contains_key(seed));
        sample.sort_by_key(|(_, seed, _)| places[seed]);
        rest.sort_by_key(|it| self.is_borrowed(it));
        Ok(([sample, rest].concat(), is_whole))
    }

    /// Passes count only on the build that they were made on, and only while the ring is the same.
    /// A new build starts where the last one stopped, if that one had no time to finish, so that
    /// every failure gets its turn even if no build is hunted twice.
    fn reruns_so_far(&self, recorded: u64) -> Reruns {
        let fresh = Reruns::new(recorded);
        let unfinished = |it: &Recheck| it.presence == Presence::Absent && !it.is_gone();
        let elsewhere = self.last_recheck.as_ref().map(|(it, _)| it).filter(|it| unfinished(it));
        match (
            self.last_recheck_here.as_ref().and_then(|it| it.reruns),
            elsewhere.and_then(|it| it.reruns),
        ) {
            (Some(here), _) if here.recorded == recorded => here,
            (Some(here), _) => Reruns { symptom_seen: here.symptom_seen, ..fresh },
            (None, Some(last)) if last.recorded == recorded && !last.symptom_seen => {
                Reruns { next: last.next, ..fresh }
            }
            (None, _) => fresh,
        }
    }
}
