//! The state of the farm as a whole: its clock, its counters and each user's share.

use crate::api::{Canary, FarmId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Coordinators write each second, so a gap this long was an outage.
const OUTAGE: i64 = 4_000;
/// How far behind a user may fall and still catch up, for each core of a share. It lets refunds count.
const CREDIT_OF_A_CORE: i64 = 2_000;
const CREDITED_CORES_MAX: u64 = 32;
/// How far ahead a user can get, for each core of a share, or for the longest run. One who had a large
/// farm alone would otherwise get nothing for many minutes once others had come.
const LEAD_OF_A_CORE: i64 = 10_000;
const LEAD_MIN: i64 = 300_000;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Farm {
    /// When it was last locked.
    pub last_write: i64,
    /// What is added to the database's clock, which another host's may have set back.
    pub offset: i64,
    /// When the last outage ended. No lease expires because of silence before that.
    pub resumed: i64,
    /// When the tables were last tidied.
    pub tidied: i64,
    /// The ID of the last build that tidying looked at.
    #[serde(default)]
    pub builds_looked_at: String,
    pub campaigns: u32,
    pub worker_counts: WorkerCounts,
    /// Normal time, and background time.
    pub shares: [Shares; 2],
    /// The latest campaign to get a result, whose build can therefore run.
    pub proven: Option<FarmId>,
    pub canary_running: Option<FarmId>,
    pub canary: Option<Canary>,
    pub seeds_checked: u64,
    pub seeds_failed: u64,
    #[serde(default)]
    pub short_runs: u64,
    pub leases_expired: u64,
}

/// What one transaction adds to the [`Farm`], without waiting for its lock.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct LedgerEntry {
    pub at: i64,
    /// For each of the farm's shares, the time that users are charged or refunded.
    pub charges: [BTreeMap<String, i64>; 2],
    /// And how far its floor may rise.
    pub floors: [i64; 2],
    /// The workers that are new. The next sweep counts exactly.
    pub joined: WorkerCounts,
    pub proven: Option<FarmId>,
    pub seeds_checked: u64,
    pub seeds_failed: u64,
    #[serde(default)]
    pub short_runs: u64,
    pub cpu: i64,
    pub leases_expired: u64,
}

/// The workers that are alive.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkerCounts {
    pub workers: u64,
    pub machines: u64,
    pub cores: u64,
}

/// The core time that each user has had. The one who has had least is served next.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Shares {
    /// No user counts as having had less than this, so that an idle user builds up no credit.
    floor: i64,
    used: BTreeMap<String, i64>,
}

impl Farm {
    /// The farm's time, given the database's. It never goes back.
    pub fn time(&self, clock: i64) -> i64 {
        (clock + self.offset).max(self.last_write)
    }

    /// Notes that a transaction begins, and gives its time.
    pub fn tick(&mut self, clock: i64) -> i64 {
        let now = self.time(clock);
        if now - self.last_write > OUTAGE {
            self.resumed = now;
        }
        (self.last_write, self.offset) = (now, now - clock);
        now
    }

    pub fn add(&mut self, entries: &mut [LedgerEntry]) {
        entries.sort_by_key(|entry| entry.at);
        for entry in entries {
            for (tier, shares) in self.shares.iter_mut().enumerate() {
                shares.floor = shares.floor.max(entry.floors[tier]);
                entry.charges[tier].iter().for_each(|(user, &time)| shares.charge(user, time));
            }
            self.worker_counts.workers += entry.joined.workers;
            self.worker_counts.cores += entry.joined.cores;
            self.proven = entry.proven.or(self.proven);
            self.seeds_checked += entry.seeds_checked;
            self.seeds_failed += entry.seeds_failed;
            self.short_runs += entry.short_runs;
            self.leases_expired += entry.leases_expired;
        }
        for Shares { floor, used } in &mut self.shares {
            used.retain(|_, used| used > floor);
            let cores_each = self.worker_counts.cores / used.len().max(1) as u64;
            let most = *floor
                + Shares::credit(cores_each)
                + LEAD_MIN.max(LEAD_OF_A_CORE * cores_each as i64);
            used.values_mut().for_each(|used| *used = most.min(*used));
        }
    }

    pub fn cores(&self) -> u64 {
        self.worker_counts.cores.max(1)
    }
}

impl Shares {
    /// How far above the floor a user is.
    pub fn used(&self, user: &str) -> i64 {
        self.used.get(user).map_or(0, |used| (used - self.floor).max(0))
    }

    /// Charges for some time, or refunds it.
    fn charge(&mut self, user: &str, time: i64) {
        self.used.insert(user.into(), self.floor + (self.used(user) + time).max(0));
    }

    /// How far above the floor the user is who has had least, where each has so many cores.
    pub fn credit(cores_each: u64) -> i64 {
        CREDIT_OF_A_CORE * cores_each.clamp(1, CREDITED_CORES_MAX) as i64
    }

    /// The floor, given the least that any user with work to do has [`Shares::used`].
    pub fn floor_under(&self, least: i64, cores_each: u64) -> i64 {
        self.floor + (least - Shares::credit(cores_each)).max(0)
    }
}
