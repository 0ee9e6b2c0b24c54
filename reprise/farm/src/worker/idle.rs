//! The executors of a worker's idle cores.
//!
//! A build's first runs in a process are its slowest, and a search keeps what it has learnt there. So
//! whichever core takes a lease, it gets the executor that has the most to give. Where searches take turns,
//! each is parked until its next, as far as memory allows.

use crate::api::{Assignment, FarmId};
use reprise_driver::runner::BuildId;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// How long a build's processes are kept with nothing to do.
pub const IDLE_MAX: Duration = Duration::from_secs(1);
/// The same for a parked search. Its next turn is due sooner.
const PARKED_MAX: Duration = Duration::from_secs(45);
/// What a worker parks at most, for each of its cores.
const PARKED_PER_CORE: usize = 16;
const PARKED_BYTES_PER_CORE: u64 = 2 << 30;

pub struct Idle<T> {
    /// One for each idle core, so that these and the running ones are never more than the cores.
    places: Mutex<Vec<Option<Kept<T>>>>,
    /// Each with the memory that it holds.
    parked: Mutex<Vec<(Kept<T>, u64)>>,
    cores: u32,
}

pub struct Kept<T> {
    pub executor: T,
    pub build: BuildId,
    /// The campaign whose search it has made last.
    pub search: Option<FarmId>,
    pub since: Instant,
}

impl<T> Idle<T> {
    pub fn new(cores: u32) -> Idle<T> {
        Idle {
            places: Mutex::new((0..cores).map(|_| None).collect()),
            parked: Mutex::default(),
            cores,
        }
    }

    fn places(&self) -> MutexGuard<'_, Vec<Option<Kept<T>>>> {
        self.places.lock().expect("nothing panics over the list")
    }

    fn parked(&self) -> MutexGuard<'_, Vec<(Kept<T>, u64)>> {
        self.parked.lock().expect("nothing panics over the list")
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
        let mut parked = self.parked();
        let is_its = |(kept, _): &(Kept<T>, _)| {
            lease.task.is_search()
                && kept.search == Some(lease.campaign)
                && kept.build == lease.build_id
        };
        let its = parked.iter().position(is_its).map(|place| parked.swap_remove(place).0);
        drop(parked);
        its.or(place.filter(|kept| kept.build == lease.build_id))
    }

    /// Gives a place back, and keeps its search apart if there is room for so many bytes more. Turns come
    /// round in order, so to make room would only lose a search that is due sooner.
    pub fn park(&self, kept: Kept<T>, bytes: u64) {
        let mut parked = self.parked();
        let held: u64 = parked.iter().map(|(_, bytes)| bytes).sum();
        let has_room = parked.len() < PARKED_PER_CORE * self.cores as usize
            && held.saturating_add(bytes) <= PARKED_BYTES_PER_CORE * u64::from(self.cores);
        let place = match has_room {
            true => {
                parked.push((kept, bytes));
                None
            }
            false => Some(kept),
        };
        drop(parked);
        self.give_back(place);
    }

    /// The campaigns of the parked searches.
    pub fn searches(&self) -> Vec<FarmId> {
        self.parked().iter().filter_map(|(kept, _)| kept.search).collect()
    }

    pub fn give_back(&self, place: Option<Kept<T>>) {
        self.places().push(place);
    }

    /// Ends the executors that have had nothing to do for a while.
    pub fn end_old(&self) {
        let is_old = |kept: &mut Kept<T>| kept.since.elapsed() >= IDLE_MAX;
        let old = Vec::from_iter(self.places().iter_mut().map(|place| place.take_if(is_old)));
        let is_forgotten = |(kept, _): &mut (Kept<T>, _)| kept.since.elapsed() >= PARKED_MAX;
        let forgotten = Vec::from_iter(self.parked().extract_if(.., is_forgotten));
        drop((old, forgotten));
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

#[test]
fn searches_are_parked_between_their_turns_as_far_as_there_is_room() {
    let (idle, model) = (Idle::new(1), crate::fixtures::fake::assignment(crate::api::LeaseId(1)));
    let take_turn = |number| {
        let lease = Assignment { campaign: FarmId(number), ..model.clone() };
        let is_its = idle.take(&lease).is_some_and(|kept| kept.executor == number);
        let (build, search) = (lease.build_id, Some(lease.campaign));
        let kept = Kept { executor: number, build, search, since: Instant::now() };
        idle.park(kept, PARKED_BYTES_PER_CORE / 3);
        is_its
    };
    assert_eq!([1, 2, 3, 4, 5].map(take_turn), [false; 5]);
    assert_eq!([1, 2, 3, 4, 5].map(take_turn), [true, true, true, false, false]);
    assert_eq!(idle.searches().len(), 3);
}
