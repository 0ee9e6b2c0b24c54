//! The executors of a worker's idle cores.
//!
//! A build's first runs in a process are its slowest, and a search keeps what it has learnt there. So
//! whichever core takes a lease, it gets the executor that has the most to give.

use crate::api::{Assignment, FarmId};
use reprise_driver::runner::BuildId;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// How long a build's processes are kept with nothing to do.
pub const IDLE_MAX: Duration = Duration::from_secs(1);

/// It has one place for each idle core, so that a worker never has more executors than cores.
pub struct Idle<T>(Mutex<Vec<Option<Kept<T>>>>);

pub struct Kept<T> {
    pub executor: T,
    pub build: BuildId,
    /// The campaign whose search it has made last.
    pub search: Option<FarmId>,
    pub since: Instant,
}

impl<T> Idle<T> {
    pub fn new(cores: u32) -> Idle<T> {
        Idle(Mutex::new((0..cores).map(|_| None).collect()))
    }

    fn places(&self) -> MutexGuard<'_, Vec<Option<Kept<T>>>> {
        self.0.lock().expect("nothing panics over the list")
    }

    /// Takes a place for a lease, and gives its executor if that has the lease's build.
    pub fn take(&self, lease: &Assignment) -> Option<Kept<T>> {
        let rank = |place: &Option<Kept<T>>| match place {
            Some(kept) if kept.build != lease.build_id => (4, Some(kept.since)),
            Some(kept) if kept.search == Some(lease.campaign) && lease.task.is_search() => {
                (0, None)
            }
            // Other leases leave a search to its next, if there is room for them elsewhere.
            Some(kept) if kept.search.is_some() => (3, Some(kept.since)),
            Some(_) => (1, None),
            None => (2, None),
        };
        let mut places = self.places();
        let best = (0..places.len()).min_by_key(|&at| rank(&places[at]));
        let place = places.swap_remove(best.expect("each idle core has a place"));
        drop(places);
        place.filter(|kept| kept.build == lease.build_id)
    }

    pub fn give_back(&self, place: Option<Kept<T>>) {
        self.places().push(place);
    }

    /// Ends the executors that have had nothing to do for a while.
    pub fn end_old(&self) {
        let is_old = |kept: &mut Kept<T>| kept.since.elapsed() >= IDLE_MAX;
        let old = Vec::from_iter(self.places().iter_mut().map(|place| place.take_if(is_old)));
        drop(old);
    }
}

#[test]
fn a_search_gets_its_own_executor_back_whichever_core_takes_its_lease() {
    use crate::api::{LeaseId, Task};
    let (idle, own) = (Idle::new(3), crate::fixtures::fake::assignment(LeaseId(1)));
    let other = Assignment { campaign: FarmId(2), ..own.clone() };
    let task = Assignment { task: Task::Expand(reprise_plan::Seed(0)), ..own.clone() };
    assert!([&own, &other].iter().all(|lease| idle.take(lease).is_none()));
    for (executor, lease) in [("other", &other), ("own", &own)] {
        let (build, search) = (lease.build_id.clone(), Some(lease.campaign));
        idle.give_back(Some(Kept { executor, build, search, since: Instant::now() }));
    }
    let taken = [&task, &own, &other].map(|lease| idle.take(lease).map(|kept| kept.executor));
    assert_eq!(taken, [None, Some("own"), Some("other")]);
}
