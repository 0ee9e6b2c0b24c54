//! The leases that a worker holds. The uploader and the cores meet here, and nothing here waits for
//! a network or a disk.

use crate::api::{Assignment, End, ExchangeReply, LeaseId, Piece, REQUEST_BYTES_MAX, Task};
use crate::worker::lease::{Lease, SizedPiece, Stage};
use reprise_driver::runner::BuildId;
use std::collections::BTreeMap;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// A lease that no core has taken by then is given back, since another worker may be idle.
const WAITING_MAX: Duration = Duration::from_secs(6);
/// The same for one whose build has not come, as when the disk stalls. The core goes on fetching it.
const STARTING_MAX: Duration = Duration::from_secs(120);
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
            let is_usual = Some(&lease.assignment.build_id) == usual;
            (!is_usual && lease.heard.elapsed() < PASSED_OVER_MAX, lease.heard)
        })?;
        lease.stage = Stage::Starting;
        Some(lease.assignment.clone())
    }

    /// The leases on which no executor has begun.
    pub fn waiting(&self) -> Vec<LeaseId> {
        self.leases().iter().filter(|(_, lease)| !lease.has_run).map(|(&id, _)| id).collect()
    }

    /// How many more leases it takes for no core to be idle within `lead`.
    pub fn shortfall(&self, cores: u32, lead: Duration) -> u32 {
        let (horizon, leases) = (Instant::now() + lead, self.leases());
        let lasts = |lease: &&Lease| match (&lease.assignment.task, lease.due) {
            // It is one run at most, which is over before another lease could be had.
            (Task::Repeat { .. } | Task::Expand(_) | Task::Diagram(_), _) => {
                lease.heard.elapsed() > OVERDUE
            }
            (_, due) => due.is_none_or(|due| due > horizon || due.elapsed() > OVERDUE),
        };
        let live = || leases.values().filter(|lease| !lease.has_ended());
        let room = (cores * LEASES_PER_CORE_MAX).saturating_sub(live().count() as u32);
        cores.saturating_sub(live().filter(lasts).count() as u32).min(room)
    }

    /// Ends the leases that are getting nowhere. The worker has been awake for `tick` since the last
    /// call.
    pub fn end_stalled(&self, tick: Duration) {
        for lease in self.leases().values_mut() {
            lease.silence += tick;
            match lease.stage {
                Stage::Running(_) if lease.is_backed_up() => lease.end(End::Done),
                Stage::Waiting if lease.heard.elapsed() > WAITING_MAX => lease.end(End::Done),
                Stage::Starting if lease.silence > STARTING_MAX => lease.end(End::Done),
                Stage::Running(_) if lease.silence > SILENCE_MAX => {
                    lease.end(End::Failed("there was no result for half an hour".into()));
                }
                _ => {}
            }
        }
    }

    /// As many sealed pieces as one request can carry, up to `count`, each lease's in order.
    pub fn load(&self, count: usize) -> Vec<SizedPiece> {
        let (leases, mut bytes) = (self.leases(), 0);
        let all = leases.values().flat_map(|lease| &lease.sealed).take(count);
        let fitting = all.take_while(|sized| {
            let is_first = bytes == 0;
            bytes += sized.bytes;
            is_first || bytes <= LOAD_BYTES_MAX
        });
        fitting.cloned().collect()
    }

    /// Forgets the pieces that `reply` acknowledges, and applies its assignments and withdrawals.
    pub fn apply(&self, sent: &[Piece], reply: ExchangeReply) {
        let mut leases = self.leases();
        for piece in sent {
            if let Some(lease) = leases.get_mut(&piece.lease) {
                lease.sealed.pop_front_if(|sized| sized.piece.id == piece.id);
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::fake;
    use crate::worker::executor::{Executor, ExecutorSpec};
    use reprise_plan::Seed;

    const ID: LeaseId = LeaseId(1);

    fn sealed(table: &LeaseTable) -> Vec<Piece> {
        table.load(9).into_iter().map(|sized| sized.piece).collect()
    }

    fn with_one_lease() -> LeaseTable {
        let table = LeaseTable::default();
        table.leases().insert(ID, Lease::new(fake::assignment(ID)));
        table
    }

    #[test]
    fn time_in_which_the_worker_was_frozen_is_not_held_against_a_build() {
        let table = with_one_lease();
        let (build_id, run_limit) = (BuildId::of(&[]), SILENCE_MAX);
        let spec = ExecutorSpec { build_id, executable: "unused".into(), run_limit };
        let (executor, _) = Executor::start("/bin/true".as_ref(), &spec).unwrap();
        table.with(ID, |lease| {
            lease.run(executor);
            lease.heard -= 2 * SILENCE_MAX;
        });
        table.end_stalled(Duration::from_secs(1));
        assert_eq!(table.with(ID, |lease| lease.has_ended()), Some(false));
        table.end_stalled(SILENCE_MAX);
        assert_eq!(table.with(ID, |lease| lease.has_ended()), Some(true));
    }

    #[test]
    fn the_next_lease_is_asked_for_during_a_short_job() {
        let table = with_one_lease();
        for (task, wanted) in [(Task::Expand(Seed(0)), 1), (Task::Shrink(Seed(0)), 0)] {
            table.with(ID, |lease| lease.assignment.task = task);
            assert_eq!(table.shortfall(1, Duration::from_secs(1)), wanted);
        }
    }

    #[test]
    fn a_failure_in_the_pipe_of_a_withdrawn_lease_comes_no_later_than_its_end() {
        let (table, mut piece) = (with_one_lease(), Piece::new(ID));
        let (build_id, run_limit) = (BuildId::of(&[]), SILENCE_MAX);
        let spec = ExecutorSpec { build_id, executable: "unused".into(), run_limit };
        let (executor, _) = Executor::start("/bin/true".as_ref(), &spec).unwrap();
        table.with(ID, |lease| lease.run(executor));
        for _ in 0..2 {
            table.apply(&[], ExchangeReply { withdrawn: vec![ID], ..Default::default() });
        }
        fake::check(&mut piece.batch, Seed(0), Duration::ZERO, Some("stale read"));
        table.with(ID, |lease| {
            lease.add(SizedPiece::new(piece, 100));
            lease.end(End::Done);
            lease.seal();
        });
        let [last] = &sealed(&table)[..] else { panic!("not one") };
        assert!(last.has_failure() && last.end.is_some());
    }

    #[test]
    fn passes_are_still_sent_after_their_lease_is_withdrawn() {
        let (table, mut piece) = (with_one_lease(), Piece::new(ID));
        fake::check(&mut piece.batch, Seed(0), Duration::ZERO, None);
        table.with(ID, |lease| lease.add(SizedPiece::new(piece, 100)));
        table.apply(&[], ExchangeReply { withdrawn: vec![ID], ..Default::default() });
        let sent = sealed(&table);
        assert!(sent.iter().any(|piece| piece.batch.checked.contains(&0)));
        table.apply(&sent, ExchangeReply::default());
        assert!(table.leases().is_empty());
    }

    #[test]
    fn a_lease_that_is_given_up_hands_its_failures_on_and_says_where_it_stopped() {
        let (table, mut piece, files) = (with_one_lease(), Piece::new(ID), vec!["spooled".into()]);
        fake::check(&mut piece.batch, Seed(0), Duration::ZERO, Some("stale read"));
        table.with(ID, |lease| lease.add(SizedPiece { piece, bytes: 100, files: files.clone() }));
        assert_eq!(table.with(ID, |lease| lease.give_up("HTTP status 413")), Some(files));
        let [last] = &sealed(&table)[..] else { panic!("not one") };
        assert_eq!((last.has_failure(), last.stopped_at), (false, Some(Seed(0))));

        table.with(ID, |lease| lease.give_up("that is refused too"));
        assert!(sealed(&table).is_empty());
    }

    #[test]
    fn pieces_are_not_merged_into_one_that_the_farm_would_refuse() {
        let table = with_one_lease();
        for seed in 0..3 {
            let mut piece = Piece::new(ID);
            fake::check(&mut piece.batch, Seed(seed), Duration::from_secs(4 * 24 * 3600), None);
            assert_eq!(piece.check(), Ok(()));
            table.with(ID, |lease| lease.add(SizedPiece::new(piece, 100)));
        }
        table.with(ID, Lease::seal);
        assert_eq!(sealed(&table).iter().try_for_each(Piece::check), Ok(()));
    }
}
