//! What a free core does next.
//!
//! Background campaigns get only what normal ones leave. Within each of the two, in this order:
//!
//! 1. The first seed of a campaign, so that its owner soon sees a result.
//! 2. A job, while jobs hold less than a quarter of the cores. A long one, such as shrinking, counts
//!    only other long ones, since it has no turn in the next step.
//! 3. A short job, short runs that are owed, or else seeds, for the user who has had least.
//! 4. Shrinking, on cores that would idle, with a quarter kept free for newcomers.
//!
//! All of it is charged to the owner, so whoever goes first waits longer afterwards.
//!
//! No run is pre-empted, and any lease may turn out to take minutes. So a user cannot take every
//! core while another has work, or on the strength of a guess.
//!
//! A search gets no more cores than the farm can record the failures of, or than its budget can keep
//! for a while. In that case it keeps the same ones.
//!
//! With more users than cores, searches take short turns, and a user whose turn is overdue comes first in
//! step 3. See journal/taking-turns.md.
//!
//! Choices are made from a snapshot, under no lock. What other coordinators choose meanwhile shows in
//! the next snapshot, and is evened out then.

use crate::api::{Exchange, FarmId, LeaseId, SHRINKING_MAX};
use crate::database::sql::{Json, Sql, values};
use crate::database::state::{Farm, Job, Lease, Progress, Shares, Worker, millis};
use crate::database::{Error, read};
use reprise_driver::runner::BuildId;
use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

/// A lease is as long as the wait for a core may be.
const LEASE_MAX: Duration = Duration::from_secs(4);
/// Where users outnumber cores, all of them have a turn within this time. In shorter turns than the next, too
/// much would go on starting and ending them.
const ROUND: Duration = Duration::from_secs(20);
const TURN_MIN: Duration = Duration::from_secs(1);
/// A lease is granted before its core is free, and its last run ends after its turn.
const LEASE_OVERHEAD: i64 = 2_000;
/// With more, cores come free all the time, so leases are up to twice as long.
const LARGE_FARM_CORES: f64 = 2_000.0;
/// A user this far ahead of the others no longer goes first by submitting another campaign, or
/// because a worker has their build.
const ADVANCE_MAX: i64 = 120_000;
/// What each lease beyond an equal share of the cores counts for, besides its price. A price is a guess,
/// and is ten times too low for a mixed hunt whose first short runs are still under way.
const EXCESS_LEASE: i64 = 16_000;

/// A lease to open, if its campaign still has that work.
pub(super) struct Order {
    pub worker: i64,
    pub campaign: FarmId,
    pub choice: Choice,
    /// As in a [`Search`](crate::api::Search).
    pub turn: Option<Duration>,
}

/// What a worker can go on with at no cost.
#[derive(Clone, Copy)]
pub(super) struct AtHand<'a> {
    pub builds: &'a [BuildId],
    pub searches: &'a [FarmId],
}

impl AtHand<'_> {
    pub fn of(exchange: &Exchange) -> AtHand<'_> {
        AtHand { builds: &exchange.builds, searches: &exchange.searches }
    }
}

#[derive(Clone, Copy)]
pub(super) enum Choice {
    /// These are for [`Progress::offer`] and [`Progress::issue`], unless the campaign has
    /// `leases_max` leases by then.
    Seeds {
        workers: u64,
        target: Duration,
        cores: u64,
        leases_max: usize,
        /// Whether it may give its campaign its first result.
        is_first: bool,
    },
    Job {
        id: u64,
        allowance: Option<Duration>,
    },
    /// One that is open already, but that its worker has not heard of.
    Again(LeaseId),
}

/// A place in one of the scheduler's lists.
enum Pick {
    Seeds(usize),
    Job(usize),
    /// There is work, but its owners hold as many leases as they may.
    Wait,
}

/// A snapshot of all open work, as it will be once the choices so far have been carried out.
pub(super) struct Scheduler {
    farm: Farm,
    now: i64,
    campaigns: Vec<Campaign>,
    /// Each with its number, and the place of its campaign.
    jobs: Vec<(u64, usize, Job)>,
    users: Vec<User>,
    /// A number for each of the campaigns' builds.
    builds: HashMap<BuildId, usize>,
    /// How many users have seeds to check, in each tier.
    searching: [u64; 2],
    /// The [burden](Progress::burden) of all campaigns, and how many are searching and have failures.
    burden: f64,
    failing: usize,
    /// How far each tier's floor may rise.
    pub floors: [i64; 2],
}

struct Campaign {
    id: FarmId,
    user: usize,
    build: usize,
    available: u64,
    progress: Progress,
}

/// A user, in one tier.
#[derive(Default)]
struct User {
    tier: usize,
    /// As in the snapshot, and with the choices since.
    had_used: i64,
    used: i64,
    leases: u64,
    /// The leased seeds of campaigns with no result yet.
    untried: u64,
    is_searching: bool,
    /// Whether some of the leases may be far from their ends.
    has_slow_runs: bool,
    /// The latest of its campaigns' [last turns](Progress::last_turn).
    last_turn: Option<[i64; 2]>,
}

impl Scheduler {
    pub fn read(sql: &mut Sql) -> Result<Scheduler, Error> {
        let open = sql.later::<(FarmId, Json<Progress>)>(read::OPEN_CAMPAIGNS, values![]);
        let jobs =
            sql.later::<(u64, Json<Job>)>("SELECT id, state FROM jobs ORDER BY id", values![]);
        let ((farm, now), mut open) = (read::farm(sql)?, open.rows()?);
        open.sort_by_key(|(id, _)| *id);
        let (mut campaigns, mut users) = (Vec::new(), Vec::new());
        let (mut places, mut builds) = (HashMap::new(), HashMap::new());
        for (id, Json(mut progress)) in open {
            progress.settle(now);
            let count = builds.len();
            let build = *builds.entry(progress.build.clone()).or_insert(count);
            let user = add_to_owner(&mut users, &mut places, &farm, &progress);
            campaigns.push(Campaign { id, user, build, available: progress.available(), progress });
        }
        let with_place = |(id, Json(job)): (u64, Json<Job>)| {
            Some((id, campaigns.binary_search_by_key(&job.campaign, |it| it.id).ok()?, job))
        };
        let jobs = jobs.rows()?.into_iter().filter_map(with_place).collect();
        let searching = |tier| users.iter().filter(|it| it.is_searching && it.tier == tier).count();
        let searching = [0, 1].map(|tier| searching(tier) as u64);
        let all = || campaigns.iter().map(|it| &it.progress);
        let burden = all().map(Progress::burden).sum();
        let failing = all().filter(|it| it.seeds_failed > 0 && it.ending.is_none()).count();
        Ok(Scheduler {
            farm,
            now,
            campaigns,
            jobs,
            users,
            builds,
            searching,
            burden,
            failing,
            floors: [0; 2],
        })
    }

    /// The next lease of a worker that has these things at hand, if there is anything to do. It is
    /// added to those that the worker has `held`.
    pub fn choose(
        &mut self,
        worker: &Worker,
        at_hand: AtHand<'_>,
        held: &mut Vec<Lease>,
    ) -> Option<Order> {
        let pick = (0..2).find_map(|it| self.pick(it, worker, at_hand, held))?;
        self.order(pick, worker, held)
    }

    /// The same, for a core that a `campaign` has for short runs. Only a job or a campaign with no result
    /// yet may cut those short, and only if its user has fewer cores.
    pub fn choose_in_place_of(
        &mut self,
        campaign: FarmId,
        (worker, at_hand): (&Worker, AtHand<'_>),
        held: &mut Vec<Lease>,
    ) -> Option<Order> {
        let pick = (0..2).find_map(|it| self.pick(it, worker, at_hand, held))?;
        let place = match pick {
            Pick::Job(job) if !self.jobs[job].2.is_search() => self.jobs[job].1,
            Pick::Seeds(place) if self.campaigns[place].progress.seeds_checked == 0 => place,
            _ => return None,
        };
        let User { tier, leases, .. } = self.users[self.campaigns[place].user];
        let giver = &mut self.users[self.campaigns.iter().find(|it| it.id == campaign)?.user];
        if (tier, leases + 1) >= (giver.tier, giver.leases) {
            return None;
        }
        giver.leases = giver.leases.saturating_sub(1);
        self.order(pick, worker, held)
    }

    fn order(&mut self, pick: Pick, worker: &Worker, held: &mut Vec<Lease>) -> Option<Order> {
        let (place, time, choice) = match pick {
            Pick::Seeds(place) => {
                let (target, cores) =
                    (self.lease_time(), self.farm.cores().div_ceil(self.user_count()));
                let campaign = &self.campaigns[place];
                let leases_max =
                    campaign.progress.leases.saturating_add(self.room(campaign, worker));
                let offer = self.offer(campaign, worker, held).expect("it was picked");
                let Campaign { id, user, available, progress, .. } = &mut self.campaigns[place];
                let (work, time) = progress.issue(offer, target, cores);
                progress.fill_place(worker.id);
                *available = progress.available();
                self.users[*user].untried += u64::from(progress.seeds_checked == 0);
                held.push(Lease::new(worker.id, *id, work, self.now, time));
                let workers = self.farm.worker_counts.workers;
                let is_first = progress.awaits_first_result(work);
                (place, time, Choice::Seeds { workers, target, cores, leases_max, is_first })
            }
            Pick::Job(place) => {
                let allowance = self.allowance(place);
                let (id, campaign, job) = &mut self.jobs[place];
                (job.leased, job.allowance) = (true, allowance);
                if job.is_search() {
                    self.campaigns[*campaign].progress.fill_place(worker.id);
                }
                (*campaign, job.expected(), Choice::Job { id: *id, allowance })
            }
            Pick::Wait => return None,
        };
        let Campaign { id, user, progress, .. } = &mut self.campaigns[place];
        let user = &mut self.users[*user];
        (progress.leases, progress.used) = (progress.leases + 1, progress.used + time);
        (user.leases, user.used) = (user.leases + 1, user.used + time);
        user.has_slow_runs |= has_slow_runs(progress);
        self.burden += progress.burden_of_a_lease();
        let campaign = *id;
        Some(Order { worker: worker.id, campaign, choice, turn: self.turn() })
    }

    fn pick(
        &mut self,
        tier: usize,
        worker: &Worker,
        at_hand: AtHand<'_>,
        held: &[Lease],
    ) -> Option<Pick> {
        let (now, cores) = (self.now, self.farm.cores());
        let user = |place: usize| &self.users[self.campaigns[place].user];
        let has_seeds = |it: &Campaign| {
            it.available > 0
                && self.users[it.user].tier == tier
                && self.room_for_untried(it) > 0
                && self.room_in_search(it, worker) > 0
                && !it.progress.skips(worker.id, now)
                && (it.progress.suspects.is_empty() || self.offer(it, worker, held).is_some())
        };
        let places = 0..self.campaigns.len();
        let mut candidates = Vec::from_iter(places.filter(|&it| has_seeds(&self.campaigns[it])));
        let has_room = |&place: &usize| {
            user(place).leases < self.three_quarters()
                || !self.has_rival(self.campaigns[place].user, worker)
        };

        let advance = Shares::credit(self.cores_each()) + ADVANCE_MAX;
        // Half a share is nobody else's loss, however far ahead its user is.
        let may_go_first =
            |user: &User| user.used < advance || user.untried < self.cores_each() / 2;
        let is_fresh =
            |&it: &usize| self.campaigns[it].progress.is_fresh() && may_go_first(user(it));
        let fresh = candidates.iter().copied().filter(is_fresh).filter(has_room);
        if let Some(place) = fresh.min_by_key(|&it| user(it).used) {
            return Some(Pick::Seeds(place));
        }

        let can_do = |(_, (_, place, job)): &(usize, &(u64, usize, Job))| {
            let suits = || {
                job.suits(worker, self.farm.worker_counts)
                    && !self.campaigns[*place].progress.skips(worker.id, now)
            };
            !job.leased
                && user(*place).tier == tier
                && (job.is_preparation() || !self.campaigns[*place].progress.is_unprepared())
                && (!job.is_search() || self.room_in_search(&self.campaigns[*place], worker) > 0)
                && (job.has_waited(now) || suits())
        };
        let jobs = self.jobs.iter().enumerate().filter(can_do);
        let jobs = Vec::from_iter(jobs.map(|(number, (_, place, job))| (number, *place, job)));
        // Where seeds are quick, their cores soon come free and make up for the one that a job takes.
        let unstuck = jobs.iter().filter(|(_, place, job)| {
            !job.is_search() && (!user(*place).has_slow_runs || has_room(place))
        });
        let first_job =
            unstuck.min_by_key(|(_, place, job)| (!job.is_long(), user(*place).used, job.since));
        let is_long = first_job.is_some_and(|(.., job)| job.is_long());
        let first_job = first_job.map(|it| Pick::Job(it.0));
        let running = (self.jobs.iter())
            .filter(|(_, place, job)| job.leased && !job.is_search() && user(*place).tier <= tier);
        let rivals = running.clone().filter(|(.., job)| job.is_long() || !is_long).count() as u64;
        let running = running.count() as u64;
        if first_job.is_some() && rivals < (cores / 4).max(1) {
            return first_job;
        }

        let short_jobs = || jobs.iter().filter(|(.., job)| !job.is_long());
        candidates.extend(short_jobs().map(|it| it.1));
        let Some(least) = candidates.iter().map(|&it| user(it).had_used).min() else {
            return first_job.filter(|_| tier == 0 && running < cores * 3 / 4);
        };
        let bonuses = self.bonuses(worker, at_hand);
        let share = self.cores_each() + 1;
        let claim = |&place: &usize| {
            let excess = user(place).leases.saturating_sub(share) as i64 * EXCESS_LEASE;
            let of_user = user(place).used + excess - bonuses[place];
            (
                self.overdue_since(user(place)),
                of_user,
                self.campaigns[place].progress.used - bonuses[place],
            )
        };
        let Some(place) = candidates.into_iter().filter(has_room).min_by_key(claim) else {
            return Some(Pick::Wait);
        };
        let job = short_jobs().filter(|it| it.1 == place).min_by_key(|(.., job)| job.is_search());
        let pick = job.map_or(Pick::Seeds(place), |it| Pick::Job(it.0));
        self.floors[tier] =
            self.floors[tier].max(self.farm.shares[tier].floor_under(least, self.cores_each()));
        Some(pick)
    }

    /// For each campaign. A worker keeps to the builds that it runs, or at least has, and to the searches that
    /// it has kept, while that is nearly fair. Otherwise every worker would fetch every build, and start each
    /// lease cold.
    fn bonuses(&self, worker: &Worker, AtHand { builds, searches }: AtHand<'_>) -> Vec<i64> {
        let slack = millis(self.lease_time().min(LEASE_MAX)) * (self.cores_each() / 2) as i64;
        // A lead that is slight among two users would take minutes to pay back among forty.
        let (slack, mut of_builds) = (slack.min(ADVANCE_MAX), vec![0; self.builds.len()]);
        for (place, build) in builds.iter().enumerate().rev() {
            if let Some(&number) = self.builds.get(build) {
                of_builds[number] = if place < worker.cores as usize { slack } else { slack / 2 };
            }
        }
        let mut bonuses = Vec::from_iter(self.campaigns.iter().map(|own| of_builds[own.build]));
        for search in searches {
            if let Ok(place) = self.campaigns.binary_search_by_key(search, |own| own.id) {
                bonuses[place] = self.turn().map_or(bonuses[place], |turn| 2 * millis(turn));
            }
        }
        bonuses
    }

    /// How long a search may keep a core, if there are more users than cores.
    fn turn(&self) -> Option<Duration> {
        let (users, cores) = (self.searching[0], self.farm.cores());
        (users > cores).then(|| ROUND.mul_f64(cores as f64 / users as f64).max(TURN_MIN))
    }

    /// When a user's next turn was due, or the end of time if it is not overdue. That is a round after the
    /// last one, or several if that took several turns.
    fn overdue_since(&self, user: &User) -> i64 {
        let due = user.last_turn.zip(self.turn()).map(|([granted, closed], turn)| {
            let turns = (closed - granted - LEASE_OVERHEAD) / millis(turn);
            closed + millis(ROUND) * turns.max(1)
        });
        due.filter(|&due| user.leases == 0 && due <= self.now).unwrap_or(i64::MAX)
    }

    /// A job of shrinking gets a part of what its campaign has left, since others may follow.
    fn allowance(&self, place: usize) -> Option<Duration> {
        let (_, campaign, job) = &self.jobs[place];
        let progress = &self.campaigns[*campaign].progress;
        if !job.is_long() || !progress.goal.limits_shrinking {
            return None;
        }
        let all = self.jobs.iter().map(|(.., job)| job);
        let shrinking = all.filter(|it| it.campaign == job.campaign && it.is_long());
        let (leased, waiting): (Vec<_>, Vec<_>) = shrinking.partition(|it| it.leased);
        let promised = leased.iter().filter_map(|it| it.allowance).sum();
        let cpu = progress.cpu_left_to_shrink().map(|left| left.saturating_sub(promised));
        let share = cpu.map(|cpu| cpu / waiting.len().max(2) as u32);
        share.into_iter().chain(progress.time_left()).chain([SHRINKING_MAX]).min()
    }

    /// How many more leases of seeds a campaign may have.
    fn room(&self, campaign: &Campaign, worker: &Worker) -> usize {
        let left = self.three_quarters().saturating_sub(self.users[campaign.user].leases);
        let left = if self.has_rival(campaign.user, worker) { left } else { u64::MAX };
        left.min(self.room_for_untried(campaign)).min(self.room_in_search(campaign, worker))
            as usize
    }

    /// The same for leases of seeds and of short runs.
    fn room_in_search(&self, campaign: &Campaign, worker: &Worker) -> u64 {
        let is_task = |job: &Job| job.campaign == campaign.id && job.leased && !job.is_search();
        let of_tasks = || self.jobs.iter().filter(|(.., job)| is_task(job)).count();
        campaign.progress.room_in_search(worker.id, of_tasks).min(self.room_for_failures(campaign))
    }

    /// A campaign may have what the others leave of the farm's capacity to record, or else an equal part.
    fn room_for_failures(&self, Campaign { progress, .. }: &Campaign) -> u64 {
        if progress.seeds_failed == 0 {
            return u64::MAX;
        }
        let spare = (1.0 - self.burden).max(1.0 / self.failing.max(1) as f64 - progress.burden());
        (spare / progress.burden_of_a_lease()).ceil() as u64
    }

    /// Whether a user must leave a quarter of the cores, since another has seeds for this worker, even
    /// if it has just given some back. A farm of one core has no room to leave.
    fn has_rival(&self, user: usize, worker: &Worker) -> bool {
        let is_rival = |it: &Campaign| {
            it.available > 0
                && it.progress.width().is_none_or(|width| (it.progress.leases as u64) < width)
                && it.user != user
                && self.users[it.user].tier == self.users[user].tier
                && !it.progress.worker_errors.contains_key(&worker.id)
        };
        self.farm.cores() >= 2 && self.campaigns.iter().any(is_rival)
    }

    /// A user's campaigns with no result yet get only one share of the cores between them. A user
    /// who has the farm alone leaves a quarter for newcomers.
    fn room_for_untried(&self, campaign: &Campaign) -> u64 {
        let user = &self.users[campaign.user];
        match self.searching[user.tier] {
            _ if campaign.progress.seeds_checked > 0 => u64::MAX,
            // A background campaign would take what was left.
            0 | 1 if user.tier == 0 && self.searching[1] > 0 => u64::MAX,
            // A large farm may find the failure in less time than a seed takes.
            0 | 1 if campaign.progress.goal.first && campaign.progress.guided_runs > 0 => u64::MAX,
            0 | 1 => self.three_quarters().saturating_sub(user.untried),
            users => self.farm.cores().div_ceil(users).saturating_sub(user.untried),
        }
    }

    /// Of the cores. It leaves at least one, if there are two.
    fn three_quarters(&self) -> u64 {
        (self.farm.cores() * 3 / 4).max(1)
    }

    fn offer(&self, campaign: &Campaign, worker: &Worker, held: &[Lease]) -> Option<Range<u64>> {
        let held = held.iter().filter(|it| it.campaign == campaign.id).filter_map(Lease::next_seed);
        campaign.progress.offer(worker.id, self.farm.worker_counts.workers, held)
    }

    fn user_count(&self) -> u64 {
        self.searching.iter().sum::<u64>().max(1)
    }

    fn cores_each(&self) -> u64 {
        self.farm.cores() / self.user_count()
    }

    fn lease_time(&self) -> Duration {
        let cores_each = self.farm.cores() as f64 / self.user_count() as f64;
        let stretch = (self.farm.cores() as f64 / LARGE_FARM_CORES).clamp(1.0, 2.0);
        let shortest = self.turn().map_or(LEASE_MAX / 2, |turn| turn.min(LEASE_MAX / 2));
        (LEASE_MAX / 2).mul_f64(cores_each).clamp(shortest, LEASE_MAX.mul_f64(stretch))
    }
}

/// Gives the place of a campaign's owner among the `users`.
fn add_to_owner(
    users: &mut Vec<User>,
    places: &mut HashMap<(usize, String), usize>,
    farm: &Farm,
    progress: &Progress,
) -> usize {
    let tier = progress.tier();
    let place = *places.entry((tier, progress.owner.clone())).or_insert_with(|| {
        let used = farm.shares[tier].used(&progress.owner);
        users.push(User { tier, had_used: used, used, ..User::default() });
        users.len() - 1
    });
    let user = &mut users[place];
    user.leases += progress.leases as u64;
    user.is_searching |= progress.ending.is_none();
    user.has_slow_runs |= has_slow_runs(progress);
    user.last_turn = user.last_turn.max(progress.last_turn);
    if progress.ending.is_none() && progress.seeds_checked == 0 {
        user.untried += progress.seeds_leased;
    }
    place
}

fn has_slow_runs(progress: &Progress) -> bool {
    let Progress { leases, seeds_checked, overdue, .. } = progress;
    *leases > 0 && (*seeds_checked == 0 || progress.time_for(1) > LEASE_MAX || !overdue.is_empty())
}
