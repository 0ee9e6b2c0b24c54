//! Directories of format 1, which do not say which side of a forced recovery they are from.

use crate::lab::{ALL, Lab};
use chainkv_core::NODES;
use chainkv_fuzz::{Memory, unpack};
use fastrand::Rng;
use reprise_host::Span;
use std::sync::{Arc, LazyLock};

type Disks = LazyLock<[Arc<Memory>; NODES]>;

/// Two histories with a common beginning. In the first, `key` is "abandoned", and epochs are higher.
static ABANDONED: Disks = LazyLock::new(|| disks("abandoned"));
static RECOVERED: Disks = LazyLock::new(|| disks("recovered"));

const LONG: Span = Span::secs(20);

fn disks(folder: &str) -> [Arc<Memory>; NODES] {
    unpack("format-1-forked.tar.gz", folder).map(Memory::of)
}

fn boot_from(lab: &mut Lab, disks: &Disks, machines: &[usize]) {
    machines.iter().for_each(|&machine| lab.put_disk(machine, &disks[machine]));
    lab.start(machines);
}

#[test]
fn disks_from_before_an_old_recovery_do_not_replace_the_upgraded_cluster() {
    for (kept, stale) in [(&RECOVERED, &ABANDONED), (&ABANDONED, &RECOVERED)] {
        for is_down in [false, true] {
            let mut lab = Lab::new(1);
            boot_from(&mut lab, kept, &ALL);
            lab.await_chain(&ALL);
            let before = lab.get(0, "key");
            lab.set(0, "late", "acknowledged");
            lab.start(if is_down { &[0, 1, 2] } else { &[] });
            boot_from(&mut lab, stale, &[3, 4]);
            lab.await_chain(&ALL);
            assert_eq!(["key", "late"].map(|key| lab.get(4, key)), [&before, "acknowledged"]);
            assert_eq!(lab.exits().len(), 2);
        }
    }
}

#[test]
fn a_node_that_missed_the_upgrade_just_catches_up() {
    let mut lab = Lab::new(1);
    boot_from(&mut lab, &RECOVERED, &ALL);
    lab.await_chain(&ALL);
    lab.set(0, "key", "upgraded");
    boot_from(&mut lab, &RECOVERED, &[3, 4]);
    lab.await_chain(&ALL);
    assert_eq!((lab.get(4, "key"), lab.exits()), ("upgraded".into(), &[][..]));
}

#[test]
fn an_upgrade_waits_for_an_operator_if_the_best_log_may_be_from_before_a_recovery() {
    for (seed, stale) in (0..8).zip([&[4][..], &[3, 4]].into_iter().cycle()) {
        let mut lab = Lab::new(seed);
        boot_from(&mut lab, &RECOVERED, &ALL);
        boot_from(&mut lab, &ABANDONED, stale);
        // At first, a node hears too few others to know of the doubt.
        lab.split(&[&[0, 4], &[1, 2, 3]]);
        lab.wait(LONG);
        lab.split(&[&ALL]);
        lab.wait(LONG);
        assert_eq!(lab.persist(0, "GET key"), None);
        assert!(lab.field(0, "doubtful_nodes").ends_with("n4"));
        assert!(lab.force(&ALL).contains("before an earlier recovery"));

        lab.wipe(stale);
        lab.start(stale);
        lab.await_chain(&ALL);
        assert_eq!((lab.get(4, "key"), lab.exits()), ("recovered".into(), &[][..]));
    }
}

#[test]
fn an_operator_may_choose_the_doubtful_log() {
    let mut lab = Lab::new(1);
    boot_from(&mut lab, &RECOVERED, &ALL);
    boot_from(&mut lab, &ABANDONED, &[4]);
    lab.wipe(&[0, 1, 2, 3]);
    lab.start(&[0, 1, 2, 3]);
    lab.recover(&ALL);
    assert_eq!(lab.get(0, "key"), "abandoned");
}

#[test]
fn an_upgrade_sets_aside_a_lesser_log_of_another_history() {
    let mut lab = Lab::new(1);
    boot_from(&mut lab, &ABANDONED, &ALL);
    boot_from(&mut lab, &RECOVERED, &[4]);
    lab.await_chain(&ALL);
    assert_eq!((lab.get(4, "key"), lab.exits()), ("abandoned".into(), &[4][..]));
}

#[test]
fn an_upgrade_needs_no_operator_wherever_its_first_chain_is_interrupted() {
    for seed in crate::random::seeds() {
        println!("seed {seed}");
        let (mut lab, mut random) = (Lab::new(seed), Rng::with_seed(seed));
        boot_from(&mut lab, &RECOVERED, &ALL);
        let blank = &ALL[random.usize(3..=5)..];
        lab.wipe(blank);
        lab.start(blank);
        lab.slow_down(Span::millis([1, 10, 60][random.usize(..3)]));
        let old = lab.field(0, "lineage");
        lab.until(|lab| ALL.iter().any(|&it| lab.field(it, "chain") != "none"));
        if random.bool() {
            lab.until(|lab| (0..3).any(|it| lab.field(it, "lineage") != old));
        }
        for _ in 0..random.usize(1..6) {
            let most = [5, 30, 1_000][random.usize(..3)];
            (0..random.usize(..most)).for_each(|_| _ = lab.step(lab.now() + LONG));
            let mut machines = ALL;
            random.shuffle(&mut machines);
            lab.start(&machines[..random.usize(1..=5)]);
        }
        lab.await_chain(&ALL);
        assert_eq!(lab.get(0, "key"), "recovered");
        assert!(lab.exits().iter().all(|it| blank.contains(it)));
    }
}
