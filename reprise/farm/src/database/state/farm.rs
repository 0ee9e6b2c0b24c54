//! The state of the farm as a whole: its clock, its counters and each user's share.

use crate::api::{Canary, FarmId, LeaseId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Coordinators write each second, so a gap this long was an outage.
const OUTAGE: i64 = 4_000;
/// How far behind a user may fall and still catch up. It lets refunds count.
const CREDIT_MAX: i64 = 2_000;
const LEASE_RANDOM_BITS: u32 = 24;

#[derive(Default, Serialize, Deserialize)]
pub struct Farm {
    /// The time of the latest transaction.
    pub last_write: i64,
    /// What is added to the database's clock, which another host's may have set back.
    pub offset: i64,
    /// When the last outage ended. No lease expires because of silence before that.
    pub resumed: i64,
    /// When the tables were last tidied.
    pub tidied: i64,
    /// The latest number given to a lease, job or tally.
    #[serde(rename = "last_serial")]
    pub serial: u64,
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
    pub leases_expired: u64,
}

/// The workers that are alive.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct WorkerCounts {
    pub workers: u64,
    pub machines: u64,
    pub cores: u64,
}

/// The core time that each user has had. The one who has had least is served next.
#[derive(Default, Serialize, Deserialize)]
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

    pub fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    /// Later leases have greater numbers. The low bits are random, so that a database which is
    /// restored from a backup does not give out the numbers of leases that workers still hold.
    pub fn next_lease(&mut self) -> LeaseId {
        LeaseId(self.next_serial() << LEASE_RANDOM_BITS | fastrand::u64(..1 << LEASE_RANDOM_BITS))
    }
}

impl Shares {
    /// How far above the floor a user is.
    pub fn used(&self, user: &str) -> i64 {
        self.used.get(user).map_or(0, |used| used - self.floor)
    }

    /// Charges for some time, or refunds it.
    pub fn charge(&mut self, user: &str, time: i64) {
        self.used.insert(user.into(), self.floor + (self.used(user) + time).max(0));
    }

    /// Notes the least that any user with work to do has [`Shares::used`].
    pub fn rise_to(&mut self, least: i64) {
        self.floor += (least - CREDIT_MAX).max(0);
        self.used.retain(|_, used| *used > self.floor);
    }
}
