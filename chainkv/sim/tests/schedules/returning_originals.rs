//! Five go on with an old copy in the place of the only intact directory, which then returns.
//!
//! Either an operator has ordered that, or the copy had its original's seat, as an image does. The store
//! cannot serve both sides' writes then, but it must destroy neither. After an order, the original yields.

use crate::lab::{ALL, Lab};
use crate::waits::{assert_waits, read_superseded};
use chainkv_fuzz::Memory;
use reprise::Span;
use std::sync::Arc;

const ORIGINAL: usize = 4;
/// The nodes that keep running when node 0 is wiped or restarted.
const VOTERS: [usize; 3] = [1, 2, 3];

#[derive(Clone, Copy, Debug)]
enum StandIn {
    /// It has the original's seat, so nothing tells it from a disk that went back.
    Image,
    /// It is a new machine, so the five wait until an operator recovers.
    Recovered,
}

/// What one side does after its write: so many restarts of one node, and so many further writes. The
/// first raise its epoch, and the second checkpoint the write and trim the log.
#[derive(Clone, Copy, Debug)]
struct Course {
    restarts: usize,
    fillers: usize,
}

const IDLE: Course = Course { restarts: 0, fillers: 0 };
const LONG: Course = Course { restarts: 0, fillers: 60 };
const HIGH: Course = Course { restarts: 3, fillers: 0 };
const HIGH_AND_LONG: Course = Course { restarts: 3, fillers: 60 };

struct Parted {
    lab: Lab,
    stand_in: usize,
    original: Arc<Memory>,
}

impl Parted {
    /// The original has `acknowledged`, from after a power cut. All five disks then go back to before
    /// that cut, and write `later`.
    fn new(kind: StandIn, original_course: Course, five_course: Course) -> Parted {
        let go_on = |lab: &mut Lab, machines: &[usize], value, course: Course| {
            lab.await_chain(machines);
            lab.set(0, "key", value);
            for _ in 0..course.restarts {
                lab.start(&[0]);
                lab.await_chain(machines);
            }
            (0..course.fillers).for_each(|_| lab.set(2, "filler", &"v".repeat(300)));
        };
        let mut lab = Lab::founded(1);
        lab.set(0, "key", "early");
        let copies = ALL.map(|machine| lab.disk(machine));
        lab.start(&ALL);
        go_on(&mut lab, &ALL, "acknowledged", original_course);
        lab.kill(&ALL);
        let original = lab.disk(ORIGINAL);

        let stand_in = match kind {
            StandIn::Image => ORIGINAL,
            StandIn::Recovered => lab.add_machine(ORIGINAL),
        };
        let five = [0, 1, 2, 3, stand_in];
        five.iter().zip(&copies).for_each(|(&machine, copy)| lab.put_disk(machine, copy));
        lab.split(&[&five]);
        lab.start(&five);
        if let StandIn::Recovered = kind {
            assert_waits(&mut lab, &five, "replaced_process n4");
            lab.recover(&five);
        }
        go_on(&mut lab, &five, "later", five_course);
        Parted { lab, stand_in, original }
    }

    /// Puts the original back while some of the others pause for 3 s, and some restart.
    fn put_back(&mut self, paused: &[usize], restarted: &[usize]) {
        let lab = &mut self.lab;
        lab.pause(paused);
        lab.kill(&[self.stand_in]);
        if self.stand_in == ORIGINAL {
            lab.put_disk(ORIGINAL, &self.original);
        }
        lab.split(&[&ALL]);
        lab.start(restarted);
        lab.start(&[ORIGINAL]);
        lab.wait(Span::secs(3));
        lab.resume(paused);
    }

    fn assert_one_write_is_served_and_the_other_kept(&mut self) {
        let lab = &mut self.lab;
        lab.lose(|_, _, _| false);
        lab.wait(Span::secs(10));
        if lab.field(2, "wait") == "replaced_process" {
            // The stand-in was in the last chain, so a restart of all five needs it or an order.
            assert_ne!(self.stand_in, ORIGINAL);
            lab.recover(&ALL);
        }
        lab.await_chain(&ALL);
        let served = lab.get(2, "key");
        // Only an image leaves it open which side is the true one.
        if self.stand_in != ORIGINAL {
            assert_eq!(served, "later", "the original has undone a recovery");
        }
        let (other, holders) = match served.as_str() {
            "later" => ("acknowledged", ORIGINAL..ORIGINAL + 1),
            "acknowledged" => ("later", 0..ORIGINAL),
            served => panic!("{served} is served"),
        };
        let has_set_aside = |&machine: &usize| {
            lab.disk(machine).files().keys().any(|name| name.starts_with("superseded."))
        };
        let is_kept =
            holders.filter(has_set_aside).any(|machine| read_superseded(lab, machine) == other);
        assert!(is_kept, "`{other}` was destroyed");
    }
}

/// Tries one way of returning with each stand-in, and with each side's log the higher or the longer.
fn assert_no_write_is_destroyed(return_original: impl Fn(&mut Parted)) {
    let courses = [
        (IDLE, IDLE),
        (IDLE, LONG),
        (LONG, IDLE),
        (HIGH, IDLE),
        (HIGH_AND_LONG, LONG),
        (IDLE, HIGH_AND_LONG),
    ];
    for kind in [StandIn::Image, StandIn::Recovered] {
        for (original_course, five_course) in courses {
            println!("{kind:?}: the original's is {original_course:?}, the five's {five_course:?}");
            let mut parted = Parted::new(kind, original_course, five_course);
            return_original(&mut parted);
            parted.assert_one_write_is_served_and_the_other_kept();
        }
    }
}

fn is_across(from: usize, to: usize, _kind: &str) -> bool {
    VOTERS.contains(&from) != VOTERS.contains(&to)
}

#[test]
fn it_returns_to_a_serving_chain() {
    assert_no_write_is_destroyed(|parted| parted.put_back(&[], &[]));
}

#[test]
fn it_returns_while_others_pause() {
    assert_no_write_is_destroyed(|parted| parted.put_back(&[1, 2], &[]));
    assert_no_write_is_destroyed(|parted| parted.put_back(&VOTERS, &[0]));
}

#[test]
fn it_returns_while_others_restart() {
    assert_no_write_is_destroyed(|parted| parted.put_back(&[1], &[0]));
    assert_no_write_is_destroyed(|parted| parted.put_back(&[], &[0, 1]));
}

#[test]
fn it_restarts_again_before_it_has_copied_anything_from_five_that_restarted() {
    assert_no_write_is_destroyed(|parted| {
        parted
            .lab
            .lose(|_, to, kind| to == ORIGINAL && ["fetched", "snapshot_offer"].contains(&kind));
        parted.put_back(&[], &[0, 1, 2, 3]);
        parted.lab.start(&[ORIGINAL]);
    });
}

#[test]
fn it_is_sealed_before_it_hears_any_heartbeat() {
    assert_no_write_is_destroyed(|parted| {
        parted.lab.lose(|_, to, kind| to == ORIGINAL && kind != "seal");
        parted.put_back(&[], &[]);
    });
}

#[test]
fn it_fetches_before_it_is_heard() {
    assert_no_write_is_destroyed(|parted| {
        parted.lab.lose(|from, _, kind| from == ORIGINAL && kind != "fetch");
        parted.put_back(&[], &[]);
    });
}

#[test]
fn a_wiped_node_copies_it_and_then_meets_voters_that_never_heard_it() {
    assert_no_write_is_destroyed(|parted| {
        parted.lab.wipe(&[0]);
        parted.lab.lose(is_across);
        parted.put_back(&[], &[0]);
        parted.lab.lose(|from, to, _| (from == ORIGINAL) != (to == ORIGINAL));
        parted.lab.wait(Span::secs(5));
    });
}

#[test]
fn it_hears_only_a_wiped_node_that_has_copied_the_voters() {
    assert_no_write_is_destroyed(|parted| {
        parted.lab.wipe(&[0]);
        parted.lab.lose(|from, to, kind| {
            (to == ORIGINAL && VOTERS.contains(&from)) || (to == 0 && kind == "seal")
        });
        parted.lab.start(&[0]);
        parted.lab.wait(Span::secs(5));
        parted.put_back(&[], &[]);
    });
}

#[test]
fn it_hears_only_a_restarted_node_that_has_no_quorum() {
    assert_no_write_is_destroyed(|parted| {
        parted.lab.lose(is_across);
        parted.put_back(&[], &[0]);
    });
}

#[test]
fn it_proposes_to_four_that_miss_each_other() {
    assert_no_write_is_destroyed(|parted| {
        parted.lab.lose(|from, to, _| from != to);
        parted.lab.wait(Span::secs(3));
        parted.lab.lose(|from, to, kind| {
            from != to
                && !([from, to].contains(&ORIGINAL)
                    && ["heartbeat", "seal", "sealed"].contains(&kind))
        });
        parted.put_back(&[], &[]);
    });
}
