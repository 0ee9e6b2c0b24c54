//! Shares a fixed number of cores between searching and shrinking.

use std::sync::{Condvar, Mutex};

/// A semaphore whose urgent takers go first. Each run holds one core, so a shrinker gets cores
/// as fast as seeds finish, and the search gets back every one that it cannot use.
pub(crate) struct Cores {
    queue: Mutex<Queue>,
    for_shrinking: Condvar,
    for_searching: Condvar,
}

struct Queue {
    free: usize,
    shrinkers_waiting: usize,
}

/// The right to one core, until it is dropped.
pub(crate) struct Core<'a>(&'a Cores);

impl Cores {
    pub(crate) fn new(count: usize) -> Cores {
        Cores {
            queue: Mutex::new(Queue { free: count, shrinkers_waiting: 0 }),
            for_shrinking: Condvar::new(),
            for_searching: Condvar::new(),
        }
    }

    pub(crate) fn take_to_search(&self) -> Core<'_> {
        let queue = self.queue.lock().unwrap();
        let none_left = |queue: &mut Queue| queue.free <= queue.shrinkers_waiting;
        self.for_searching.wait_while(queue, none_left).unwrap().free -= 1;
        Core(self)
    }

    pub(crate) fn take_to_shrink(&self) -> Core<'_> {
        let mut queue = self.queue.lock().unwrap();
        queue.shrinkers_waiting += 1;
        queue = self.for_shrinking.wait_while(queue, |queue| queue.free == 0).unwrap();
        queue.shrinkers_waiting -= 1;
        queue.free -= 1;
        Core(self)
    }
}

impl Drop for Core<'_> {
    fn drop(&mut self) {
        let mut queue = self.0.queue.lock().unwrap();
        queue.free += 1;
        if queue.free <= queue.shrinkers_waiting {
            self.0.for_shrinking.notify_one();
        } else {
            self.0.for_searching.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::SeqCst;

    #[test]
    fn every_taker_is_served_and_never_more_at_once_than_there_are_cores() {
        let (cores, in_use) = (&Cores::new(3), &AtomicUsize::new(0));
        std::thread::scope(|scope| {
            for take in [Cores::take_to_search, Cores::take_to_shrink].repeat(5) {
                scope.spawn(move || {
                    for _ in 0..500 {
                        let _core = take(cores);
                        assert!(in_use.fetch_add(1, SeqCst) < 3);
                        std::thread::yield_now();
                        in_use.fetch_sub(1, SeqCst);
                    }
                });
            }
        });
    }
}
