//! The leases that a worker holds. The uploader and the cores meet here, and nothing here waits for
//! a network or a disk.

use crate::api::{
    Assignment, End, ExchangeReply, LeaseId, LeaseUpdate, REQUEST_BYTES_MAX, Task, UPDATES_MAX,
};
use crate::worker::lease::{Lease, Stage};
use reprise_driver::runner::BuildId;
use std::collections::BTreeMap;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// A lease that no core has taken by then is given back, since another worker may be idle.
const WAITING_MAX: Duration = Duration::from_secs(6);
/// More would keep short jobs from workers that are idle.
const LEASES_PER_CORE_MAX: u32 = 6;
/// How long a lease may be passed over for those of a build that a core has warmed up.
const PASSED_OVER_MAX: Duration = Duration::from_secs(1);
/// A lease that is this late may be stuck, and no other should be lined up behind it.
const OVERDUE: Duration = Duration::from_secs(3);
/// An executor limits each of its build's runs. This is for a build that has hung the executor
/// itself.
const SILENCE_MAX: Duration = Duration::from_secs(1800);
/// The rest of a request is left for its list of leases.
const LOAD_BYTES_MAX: usize = REQUEST_BYTES_MAX - (512 << 10);

pub type Leases = BTreeMap<LeaseId, Lease>;

#[derive(Default)]
pub struct LeaseTable {
    leases: Mutex<Leases>,
    announced: Condvar,
}

impl LeaseTable {
    pub fn leases(&self) -> MutexGuard<'_, Leases> {
        self.leases.lock().expect("no thread panics over the lease table")
    }

    /// Acts on a lease, unless it has been withdrawn.
    pub fn with<T>(&self, id: LeaseId, act: impl FnOnce(&mut Lease) -> T) -> Option<T> {
        self.leases().get_mut(&id).map(act)
    }

    /// Takes a lease that no core has, of the `usual` build if there is one. It waits a while.
    pub fn take(&self, usual: Option<&BuildId>, timeout: Duration) -> Option<Assignment> {
        let is_waiting = |lease: &Lease| matches!(lease.stage, Stage::Waiting);
        let none_waits = |leases: &mut Leases| !leases.values().any(is_waiting);
        let waited = self.announced.wait_timeout_while(self.leases(), timeout, none_waits);
        let mut leases = waited.expect("no thread panics over the lease table").0;
        let waiting = leases.values_mut().filter(|lease| is_waiting(lease));
        let lease = waiting.min_by_key(|lease| {
            Some(&lease.assignment.build_id) != usual && lease.heard.elapsed() < PASSED_OVER_MAX
        })?;
        lease.stage = Stage::Starting;
        Some(lease.assignment.clone())
    }

    /// How many more leases it takes for no core to be idle within `lead`.
    pub fn shortfall(&self, cores: u32, lead: Duration) -> u32 {
        let (horizon, leases) = (Instant::now() + lead, self.leases());
        let lasts = |lease: &&Lease| match (&lease.assignment.task, lease.due) {
            // It is one check, which is over before another lease could be had.
            (Task::Repeat { .. }, _) => lease.heard.elapsed() > OVERDUE,
            (_, due) => due.is_none_or(|due| due > horizon || due.elapsed() > OVERDUE),
        };
        let live = || leases.values().filter(|lease| !lease.has_ended());
        let room = (cores * LEASES_PER_CORE_MAX).saturating_sub(live().count() as u32);
        cores.saturating_sub(live().filter(lasts).count() as u32).min(room)
    }

    /// Ends the leases that are getting nowhere.
    pub fn end_stalled(&self) {
        for lease in self.leases().values_mut() {
            match lease.stage {
                Stage::Waiting if lease.heard.elapsed() > WAITING_MAX => lease.end(End::Done),
                Stage::Running(_) if lease.heard.elapsed() > SILENCE_MAX => {
                    lease.end(End::Failed("there was no result for half an hour".into()));
                }
                _ => {}
            }
        }
    }

    /// As many sealed updates as one request can carry, each lease's in order.
    pub fn load(&self) -> Vec<LeaseUpdate> {
        let (leases, mut bytes) = (self.leases(), 0);
        let all = leases.values().flat_map(|lease| &lease.sealed).take(UPDATES_MAX);
        let fitting = all.take_while(|sized| {
            let is_first = bytes == 0;
            bytes += sized.bytes;
            is_first || bytes <= LOAD_BYTES_MAX
        });
        fitting.map(|sized| sized.update.clone()).collect()
    }

    /// Forgets the updates that `reply` acknowledges, and applies its assignments and withdrawals.
    pub fn apply(&self, sent: &[LeaseUpdate], reply: ExchangeReply) {
        let mut leases = self.leases();
        for update in sent {
            if let Some(lease) = leases.get_mut(&update.lease) {
                lease.sealed.retain(|sized| sized.update.number != update.number);
            }
        }
        for assignment in reply.assignments {
            leases.entry(assignment.lease).or_insert_with(|| Lease::new(assignment));
            self.announced.notify_one();
        }
        for id in reply.drain {
            leases.entry(id).and_modify(Lease::drain);
        }
        for id in reply.withdrawn {
            leases.entry(id).and_modify(Lease::withdraw);
        }
        leases.retain(|_, lease| !lease.is_settled());
    }
}
