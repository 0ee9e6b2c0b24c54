//! What a free core does next.
//!
//! Background campaigns get only what normal ones leave. Within each of the two, in this order:
//!
//! 1. The first seed of a campaign, so that its owner soon sees a result.
//! 2. A job, while jobs hold less than a quarter of the cores.
//! 3. Seeds or a short job, for the user who has had least.
//! 4. Shrinking, on cores that would idle, with a quarter kept free for newcomers.
//!
//! All of it is charged to the owner, so whoever goes first waits longer afterwards.
//!
//! Nothing is pre-empted, and any lease may turn out to take minutes. So a user cannot take every
//! core while another has work, or on the strength of a guess.

use super::Transaction;
use crate::api::{FarmId, LeaseId, SHRINKING_MAX};
use crate::database::state::{Job, Progress, Work, Worker, millis};
use reprise_driver::runner::BuildId;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

/// A lease is as long as the wait for a core may be. It is shorter where there are more users than
/// cores, so that shares even out as quickly.
const LEASE_MAX: Duration = Duration::from_secs(4);
const LEASE_MIN: Duration = Duration::from_millis(500);
/// What jobs are expected to take.
const SHORT_JOB: i64 = 1_000;
const LONG_JOB: i64 = 10_000;
/// A user this far ahead of the others no longer goes first by submitting another campaign, or
/// because a worker has their build.
const ADVANCE_MAX: i64 = 120_000;

enum Choice {
    Seeds(FarmId),
    Job(u64),
    /// There is work, but its owners hold as many leases as they may.
    Wait,
}

impl Transaction<'_> {
    /// Opens a lease for a worker that has these builds at hand, if there is anything to do.
    pub(super) fn grant(&mut self, worker: &Worker, builds: &[BuildId]) -> Option<LeaseId> {
        Some(match (0..2).find_map(|tier| self.choose(tier, worker, builds))? {
            Choice::Seeds(campaign) => {
                let (target, cores) = (self.lease_time(), self.cores().div_ceil(self.users));
                let offer = self.offer(campaign, worker).expect("it was chosen");
                let (seeds, time) = self.campaigns.row(campaign).issue(offer, target, cores);
                let Range { start, end } = seeds.numbers();
                let work = Work::Seeds { start, until: end };
                self.open(worker.id, campaign, work, millis(time))
            }
            Choice::Job(id) => {
                let allowance = self.allowance(&self.jobs[&id]);
                let job = self.jobs.row(id);
                (job.leased, job.allowance) = (true, allowance);
                let (campaign, time) =
                    (job.campaign, if job.is_long() { LONG_JOB } else { SHORT_JOB });
                self.open(worker.id, campaign, Work::Job(id), time)
            }
            Choice::Wait => return None,
        })
    }

    fn choose(&mut self, tier: usize, worker: &Worker, builds: &[BuildId]) -> Option<Choice> {
        let (now, cores, shares) = (self.now, self.cores(), &self.farm.shares[tier]);
        let used = |campaign: &FarmId| shares.used(&self.campaigns[campaign].owner);
        let has_seeds = |id: FarmId, it: &Progress| {
            it.tier() == tier
                && it.available() > 0
                && !self.holds_enough_untried(it)
                && !it.skips(worker.id, now)
                && self.offer(id, worker).is_some()
        };
        let searching =
            || self.campaigns.iter().filter(|&(&id, it)| has_seeds(id, it)).map(|(&id, _)| id);

        let full = self.users_who_must_leave_room(tier, worker);
        let has_room = |id: &FarmId| !full.contains(&self.campaigns[id].owner);

        let fresh =
            searching().filter(|id| self.campaigns[id].is_fresh() && used(id) < ADVANCE_MAX);
        if let Some(campaign) = fresh.filter(has_room).min_by_key(used) {
            return Some(Choice::Seeds(campaign));
        }

        let can_do = |job: &Job| {
            let campaign = &self.campaigns[&job.campaign];
            let suits =
                job.suits(worker, self.farm.worker_counts) && !campaign.skips(worker.id, now);
            !job.leased && campaign.tier() == tier && (suits || job.has_waited(now))
        };
        let mut jobs: Vec<_> = self.jobs.iter().filter(|(_, job)| can_do(job)).collect();
        jobs.sort_by_cached_key(|(_, job)| (!job.is_long(), used(&job.campaign)));
        // Where seeds are quick, their cores soon come free and make up for the one that a job takes.
        let stuck =
            BTreeSet::from_iter(full.iter().filter(|owner| self.has_slow_runs(owner, tier)));
        let first_job =
            jobs.iter().find(|(_, job)| !stuck.contains(&&self.campaigns[&job.campaign].owner));
        let first_job = first_job.map(|&(&id, _)| Choice::Job(id));
        let running = self.jobs.values().filter(|job| job.leased);
        let running =
            running.filter(|job| self.campaigns[&job.campaign].tier() <= tier).count() as u64;
        if first_job.is_some() && running < (cores / 4).max(1) {
            return first_job;
        }

        jobs.retain(|(_, job)| !job.is_long());
        let mut candidates: Vec<_> =
            searching().chain(jobs.iter().map(|(_, job)| job.campaign)).collect();
        let Some(least) = candidates.iter().map(used).min() else {
            return first_job.filter(|_| tier == 0 && running < cores * 3 / 4);
        };
        candidates.retain(has_room);
        // A worker keeps to the builds that it runs, or at least has, while that is nearly fair.
        // Otherwise every worker would fetch every build, and start each lease cold.
        let slack = millis(self.lease_time()) * (cores / self.users / 2) as i64;
        // A lead that is slight among two users would take minutes to pay back among forty.
        let slack = slack.min(ADVANCE_MAX);
        let claim = |id: &FarmId| {
            let bonus = match builds.iter().position(|it| *it == self.campaigns[id].build) {
                Some(place) if place < worker.cores as usize => slack,
                Some(_) => slack / 2,
                None => 0,
            };
            (used(id) - bonus, self.campaigns[id].used - bonus)
        };
        let Some(campaign) = candidates.into_iter().min_by_key(claim) else {
            return Some(Choice::Wait);
        };
        let job = jobs.iter().find(|(_, job)| job.campaign == campaign);
        let choice = job.map_or(Choice::Seeds(campaign), |&(&id, _)| Choice::Job(id));
        self.farm.shares[tier].rise_to(least);
        Some(choice)
    }

    /// A job of shrinking gets a part of what its campaign has left, since others may follow.
    fn allowance(&self, job: &Job) -> Option<Duration> {
        let progress = &self.campaigns[&job.campaign];
        if !job.is_long() || !progress.goal.limits_shrinking {
            return None;
        }
        let shrinking = self.jobs.values().filter(|it| it.campaign == job.campaign && it.is_long());
        let (leased, waiting): (Vec<_>, Vec<_>) = shrinking.partition(|it| it.leased);
        let promised = leased.iter().filter_map(|it| it.allowance).sum();
        let cpu = progress.cpu_left_to_shrink().map(|left| left.saturating_sub(promised));
        let share = cpu.map(|cpu| cpu / waiting.len().max(2) as u32);
        share.into_iter().chain(progress.time_left(self.now)).chain([SHRINKING_MAX]).min()
    }

    /// Those who hold three quarters of the cores while another user has seeds for this worker, even
    /// if it has just given some back. A farm of one core has no room to leave.
    fn users_who_must_leave_room(&self, tier: usize, worker: &Worker) -> BTreeSet<&String> {
        let (mut held, mut waiting) = (BTreeMap::<_, u64>::new(), BTreeSet::new());
        for progress in self.campaigns.values().filter(|it| it.tier() == tier) {
            *held.entry(&progress.owner).or_default() += progress.leases as u64;
            if progress.available() > 0 && !progress.worker_errors.contains_key(&worker.id) {
                waiting.insert(&progress.owner);
            }
        }
        held.retain(|owner, leases| {
            self.cores() >= 2
                && *leases >= self.three_quarters()
                && waiting.iter().any(|other| other != owner)
        });
        held.into_keys().collect()
    }

    /// Whether some of a user's leases may be far from their ends.
    fn has_slow_runs(&self, owner: &str, tier: usize) -> bool {
        let own = self.campaigns.values().filter(|it| it.owner == owner && it.tier() == tier);
        own.filter(|it| it.leases > 0)
            .any(|it| it.seeds_checked == 0 || it.time_for(1) > LEASE_MAX || !it.overdue.is_empty())
    }

    /// Of the cores. It leaves at least one, if there are two.
    fn three_quarters(&self) -> u64 {
        (self.cores() * 3 / 4).max(1)
    }

    /// A user's campaigns with no result yet get only one share of the cores between them. A user
    /// who has the farm alone leaves a quarter for newcomers.
    fn holds_enough_untried(&self, progress: &Progress) -> bool {
        progress.seeds_checked == 0 && {
            let searching = self.campaigns.values().filter(|it| it.ending.is_none());
            let rivals = searching.clone().filter(|it| it.tier() == progress.tier());
            let untried =
                rivals.clone().filter(|it| it.owner == progress.owner && it.seeds_checked == 0);
            let held: u64 = untried.map(|it| it.seeds_leased).sum();
            match BTreeSet::from_iter(rivals.map(|it| &it.owner)).len() as u64 {
                // A background campaign would take what was left.
                0 | 1 if searching.clone().any(|it| it.tier() > progress.tier()) => false,
                0 | 1 => held >= self.three_quarters(),
                users => held >= self.cores().div_ceil(users),
            }
        }
    }

    fn offer(&self, campaign: FarmId, worker: &Worker) -> Option<Range<u64>> {
        let held =
            self.leases.values().filter(|it| (it.worker, it.campaign) == (worker.id, campaign));
        let held = held.filter_map(|lease| lease.next_seed());
        self.campaigns[&campaign].offer(worker.id, self.farm.worker_counts.workers, held)
    }

    pub fn cores(&self) -> u64 {
        self.farm.worker_counts.cores.max(1)
    }

    fn lease_time(&self) -> Duration {
        let cores_each = self.cores() as f64 / self.users as f64;
        (LEASE_MAX / 2).mul_f64(cores_each).clamp(LEASE_MIN, LEASE_MAX)
    }
}
