//! Schedules of kills, pauses, partitions and damaged disks, with every client's history judged.
//! They judge safety only, so a slow machine cannot fail them.

use crate::support::*;
use acceptance::store::schedule::{Episode, Fault, Schedule, Target};
use std::time::Duration;

fn assert_survived(t: &Case, schedule: &Schedule, rate: u32) {
    let report =
        acceptance::store::audit("chainkv".as_ref(), &t.directory, schedule, rate).unwrap();
    assert!(report.failures.is_empty(), "{report}");
}

#[test]
fn real_processes_keep_their_promises_and_forged_records_are_caught() {
    let episodes = [
        (Fault::Cut, Target::Tail, 4_500),
        (Fault::Kill, Target::Head, 500),
        (Fault::Pause, Target::Middle, 2_000),
        (Fault::Rot, Target::Fragile, 100),
        (Fault::Rollback, Target::All, 100),
        (Fault::Wipe, Target::Two, 100),
        (Fault::Kill, Target::All, 100),
        (Fault::Wipe, Target::All, 100),
    ];
    let episode = |(fault, target, millis)| Episode {
        fault,
        target,
        lasts: Duration::from_millis(millis),
        aftershock: false,
    };
    isolated(|t| assert_survived(t, &Schedule::of(1, episodes.map(episode).into()), 1_000));
}

/// A new schedule each time, of every kind of fault. `chainkv-audit --seed` repeats one.
fn fresh_schedule(is_odd: bool) {
    let seed = u64::from(fastrand::u32(..) & !1) + u64::from(is_odd);
    isolated(|t| {
        eprintln!("To repeat this schedule: chainkv-audit --seed {seed} --seconds 120");
        assert_survived(t, &Schedule::draw(seed, 120), 2_500);
    });
}

#[test]
fn writes_survive_and_reads_are_linearizable_through_every_kind_of_fault() {
    fresh_schedule(false);
}

/// An odd seed asks for that.
#[test]
fn so_it_is_when_the_state_is_checkpointed_like_a_large_one() {
    fresh_schedule(true);
}
