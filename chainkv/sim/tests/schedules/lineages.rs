//! Forced recovery, and the disks that it left behind.

use crate::lab::{ALL, Lab};
use crate::waits::unite;
use chainkv_fuzz::Memory;
use reprise::{Disk, Span};
use std::sync::Arc;

const LONG: Span = Span::secs(20);

fn has_superseded_files(lab: &Lab, machine: usize) -> bool {
    lab.disk(machine).list().unwrap().iter().any(|name| name.starts_with("superseded.0.state"))
}

/// Enough to trim the log.
fn fill(lab: &mut Lab, machine: usize) {
    (0..100).for_each(|key| lab.set(machine, &format!("filler{key}"), &"v".repeat(100)));
}

fn change_chain_twice(lab: &mut Lab, chain: &[usize]) {
    for &machine in &chain[..2] {
        lab.start(&[machine]);
        lab.await_chain(chain);
    }
}

/// Node 0 has a stale disk, and 1 and 2 have lost theirs. 3 and 4 are paused, with later epochs.
fn after_a_disaster() -> Lab {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "early");
    lab.kill(&[0]);
    lab.await_chain(&[1, 2, 3, 4]);
    change_chain_twice(&mut lab, &[1, 2, 3, 4]);
    fill(&mut lab, 1);
    lab.set(1, "key", "middle");
    lab.pause(&[3, 4]);
    lab.wipe(&[1, 2]);
    lab.start(&[0, 1, 2]);
    lab
}

/// Gives a copy of node 2's disk, and leaves every disk with later data and epochs.
fn backed_up_and_lost(lab: &mut Lab) -> Arc<Memory> {
    fill(lab, 0);
    lab.set(0, "key", "backup");
    let backup = lab.disk(2);
    change_chain_twice(lab, &ALL);
    lab.set(0, "key", "later");
    lab.kill(&ALL);
    backup
}

fn restore(lab: &mut Lab, backup: &Memory) {
    lab.wipe(&[0, 1, 3]);
    backup.put("restored", Vec::new());
    lab.put_disk(2, backup);
    lab.start(&[0, 1, 2, 3]);
}

#[test]
fn absent_nodes_keep_their_data_aside_and_rejoin() {
    for has_rebooted in [false, true] {
        let mut lab = after_a_disaster();
        lab.recover(&[0, 1, 2]);
        lab.set(0, "key", "late");
        if has_rebooted {
            lab.start(&[3, 4])
        } else {
            lab.resume(&[3, 4])
        }
        lab.await_chain(&ALL);
        assert_eq!(ALL.map(|it| lab.get(it, "key")), ["late"; 5]);
        assert_eq!(ALL.map(|it| has_superseded_files(&lab, it)), [false, false, false, true, true]);
        assert_eq!(lab.exits().len(), 2);
    }
}

#[test]
fn absent_nodes_do_not_prevail_while_the_recovered_chain_is_down() {
    let mut lab = after_a_disaster();
    lab.recover(&[0, 1, 2]);
    lab.set(0, "key", "late");
    lab.start(&ALL);
    lab.await_chain(&ALL);
    assert_eq!(lab.get(4, "key"), "late");
}

#[test]
fn an_absent_node_that_holds_nothing_newer_just_catches_up() {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "early");
    lab.kill(&ALL);
    lab.start(&[0, 1, 2]);
    lab.recover(&[0, 1, 2]);
    lab.set(0, "key", "late");
    lab.start(&[3, 4]);
    lab.await_chain(&ALL);
    assert_eq!((lab.get(4, "key"), lab.exits()), ("late".into(), vec![]));
}

#[test]
fn a_checkpoint_that_has_lost_its_log_is_rebuilt_without_an_exit() {
    let mut lab = Lab::founded(1);
    fill(&mut lab, 0);
    let disk = Memory::default();
    disk.put("state", lab.disk(4).get("state"));
    lab.put_disk(4, &disk);
    lab.start(&[4]);
    lab.await_chain(&ALL);
    assert!(lab.exits().is_empty());
}

#[test]
fn an_old_disk_does_not_replace_a_restored_cluster() {
    let mut lab = Lab::founded(1);
    let backup = backed_up_and_lost(&mut lab);
    restore(&mut lab, &backup);
    lab.recover(&[2, 0, 1, 3]);
    assert_eq!(lab.get(0, "key"), "backup");
    lab.set(0, "key", "restored");
    lab.start(&[4]);
    lab.await_chain(&ALL);
    assert_eq!((lab.get(4, "key"), lab.exits()), ("restored".into(), vec![4]));
}

#[test]
fn three_restored_disks_wait_for_an_order() {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "backup");
    let backups = [0, 1, 2].map(|machine| lab.disk(machine));
    change_chain_twice(&mut lab, &ALL);
    let old = lab.disk(4);
    lab.wipe(&ALL);
    for (machine, backup) in backups.iter().enumerate() {
        backup.put("restored", Vec::new());
        lab.put_disk(machine, backup);
    }
    lab.start(&ALL);
    assert_eq!(lab.persist(0, "GET key"), None, "they went on in the old lineage");
    lab.recover(&ALL);
    lab.set(0, "key", "restored");
    lab.put_disk(4, &old);
    lab.start(&ALL);
    lab.await_chain(&ALL);
    assert_eq!(lab.get(4, "key"), "restored");
}

#[test]
fn a_disk_of_an_earlier_cluster_is_shown_and_left_alone() {
    let mut lab = Lab::founded(1);
    backed_up_and_lost(&mut lab);
    let old = lab.disk(4);
    lab.wipe(&ALL);
    lab.start(&ALL);
    lab.recover(&ALL);
    lab.set(0, "key", "anew");
    lab.put_disk(4, &old);
    lab.start(&[4]);
    lab.wait(LONG);
    assert_eq!(lab.get(0, "key"), "anew");
    assert!(lab.ask(4, "GET key").starts_with("-UNAVAILABLE"));
    assert_eq!((lab.field(0, "other_lineages"), lab.exits()), ("n4".into(), vec![]));

    // A blank disk hears both, and must end up with the chain.
    lab.wipe(&[3]);
    lab.split(&[&[0, 1, 2], &[3, 4]]);
    lab.start(&[3]);
    lab.until(|lab| lab.field(3, "last_index") != "0");
    lab.split(&[&ALL]);
    lab.await_chain(&[0, 1, 2, 3]);
    assert_eq!(lab.get(3, "key"), "anew");
}

#[test]
fn a_thawed_node_of_an_earlier_cluster_does_not_stop_the_live_one() {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "old");
    lab.pause(&[4]);
    let spare = lab.add_machine(4);
    let live = [0, 1, 2, 3, spare];
    lab.wipe(&live);
    lab.split(&[&live]);
    lab.start(&live);
    lab.recover(&live);
    lab.set(0, "key", "anew");
    lab.split(&[&ALL]);
    lab.resume(&[4]);
    lab.wait(LONG);
    assert_eq!((lab.get(0, "key"), lab.exits()), ("anew".into(), vec![]));
}

#[test]
fn a_restored_node_keeps_its_backup_when_a_descendant_of_it_boots() {
    for (seed, boots_first) in (0..8).map(|seed| (seed, seed % 2 == 1)) {
        let mut lab = Lab::founded(seed);
        let backup = backed_up_and_lost(&mut lab);
        lab.wipe(&[4]);
        restore(&mut lab, &backup);
        lab.start(&[4]);
        lab.recover(&[2, 0, 1, 3, 4]);
        lab.set(0, "key", "restored-once");
        lab.kill(&ALL);

        restore(&mut lab, &backup);
        lab.kill(if boots_first { &[2] } else { &[] });
        lab.start(&[4]);
        lab.wait(LONG);
        lab.start(&[2]);
        assert!(lab.force(&[2, 0, 1, 3, 4]).contains("different lineages"));
        // Blank disks that have copied the wrong history keep it until they are told.
        unite(&mut lab, 2, &[2, 0, 1, 3]);
        lab.recover(&[2, 0, 1, 3]);
        assert_eq!(lab.get(0, "key"), "backup");
        assert!(!lab.exits().contains(&2) && !lab.exits().contains(&4));
    }
}

/// Node 0 has synced the START of a recovery with nodes 1 and 2, and has crashed. Nobody heard of
/// it. Node 2 was a voter, as 3 and 4 are, which are cut off.
fn with_a_start_on_the_head_alone() -> Lab {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "early");
    lab.split(&[&[0, 1, 2], &[3, 4]]);
    lab.start(&[0, 1]);
    let before = lab.field(0, "last_index");
    assert_eq!(lab.force(&[0, 1, 2]), "+OK");
    lab.until(|lab| {
        [1, 2].iter().all(|&it| {
            lab.field(it, "chain").starts_with("n0>")
                && lab.field(it, "promised") == lab.field(0, "promised")
        })
    });
    lab.lose(|from, _, _| from == 0);
    lab.until(|lab| !lab.field(0, "last_position").ends_with(&format!("#{before}")));
    lab.kill(&[0]);
    lab.lose(|_, _, _| false);
    lab
}

#[test]
fn a_start_that_only_its_head_synced_erases_nothing() {
    let mut lab = with_a_start_on_the_head_alone();
    lab.split(&[&ALL]);
    assert_eq!(lab.persist(3, "SET key absent"), None, "node 2 voted in two lineages");
    lab.start(&[0]);
    lab.wait(LONG);
    assert!(lab.exits().is_empty());
    lab.force(&[0, 1, 2]);
    lab.await_chain(&ALL);
    assert_eq!(lab.get(3, "key"), "early");
}

#[test]
fn a_head_that_returns_with_an_uncommitted_start_does_not_undo_a_later_recovery() {
    let mut lab = with_a_start_on_the_head_alone();
    lab.split(&[&ALL]);
    lab.recover(&[1, 2, 3, 4]);
    lab.set(3, "key", "late");
    lab.start(&[0]);
    lab.wait(LONG);
    assert_eq!((lab.get(1, "key"), lab.exits()), ("late".into(), vec![]));
}

#[test]
fn named_nodes_keep_their_data_though_they_restart_before_the_start_reaches_them() {
    let mut lab = with_a_start_on_the_head_alone();
    lab.start(&[0, 1, 2]);
    lab.recover(&[1, 0, 2]);
    assert_eq!((lab.get(1, "key"), lab.exits()), ("early".into(), vec![]));
}

#[test]
fn a_blank_member_that_awaits_the_start_does_not_go_back_to_the_old_lineage() {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "early");
    lab.wipe(&[1]);
    lab.split(&[&[0, 1, 2], &[3, 4]]);
    lab.start(&ALL);
    let old = lab.field(0, "lineage");
    lab.lose(|_, _, kind| kind == "append");
    assert_eq!(lab.force(&[0, 1, 2]), "+OK");
    lab.until(|lab| lab.field(0, "lineage") != old);
    // So node 2 never hears of the lineage, and makes a third used disk of the old one.
    lab.start(&[2]);
    lab.split(&[&[0, 1]]);
    lab.until(|lab| lab.field(1, "lineage") != old);
    lab.lose(|from, _, _| from == 1);
    lab.split(&[&[1, 2, 3, 4]]);
    lab.wait(LONG);
    assert_eq!((lab.field(1, "blank"), lab.exits()), ("1".into(), vec![]));
}

#[test]
fn a_repeated_order_begins_one_lineage() {
    let mut lab = after_a_disaster();
    lab.slow_down(Span::millis(20));
    lab.wait(Span::secs(3));
    let (order, mut seen) = (lab.order(&[0, 1, 2]), Vec::new());
    while !lab.is_chain(&[0, 1, 2]) {
        lab.ask(0, &order);
        seen.push(lab.field(0, "lineage"));
        lab.wait(Span::millis(5));
    }
    seen.dedup();
    assert_eq!(seen.len(), 2, "{seen:?}");
}

#[test]
fn blank_disks_with_part_of_a_copy_cannot_be_forced() {
    for field in ["last_index", "rebuild_bytes"] {
        let mut lab = Lab::founded(1);
        match field {
            "last_index" => (0..10).for_each(|_| lab.set(0, "key", &"v".repeat(100))),
            _ => fill(&mut lab, 0),
        }
        let keys = lab.ask(0, "DBSIZE");
        let backup = lab.disk(2);
        lab.wipe(&[4]);
        restore(&mut lab, &backup);
        lab.until(|lab| lab.field(0, field) != "0");
        lab.kill(&[2]);
        assert!(lab.force(&[0, 1, 3]).contains("an absent node may hold the data"));
        lab.wipe(&[2]);
        lab.start(&[2, 4]);
        assert!(lab.force(&ALL).contains("may be a part of the data"));

        // An order that comes before any heartbeat is judged by the sealed reports.
        lab.lose(|_, to, kind| to == 4 && kind == "heartbeat");
        lab.wipe(&[4]);
        lab.start(&[4, 0]);
        lab.send(4, &lab.order(&ALL));
        assert_eq!(lab.ask(0, &lab.order(&ALL)), "+OK");
        lab.wait(LONG);
        assert_eq!(ALL.map(|it| lab.field(it, "blank")), ["1"; 5]);

        lab.lose(|_, _, _| false);
        lab.put_disk(2, &backup);
        lab.start(&[2]);
        lab.recover(&ALL);
        assert_eq!(lab.ask(0, "DBSIZE"), keys);
    }
}

/// The head is replaced, and so all five go on in the old lineage. Nodes 1 and 2 miss that START.
#[test]
fn copies_of_a_start_that_never_committed_do_not_supersede_the_old_lineage() {
    let mut lab = with_a_start_on_the_head_alone();
    let heads_disk = lab.disk(0);
    lab.wipe(&[0]);
    lab.lose(|from, to, kind| {
        let is_left_out = |it| it == 1 || it == 2;
        (is_left_out(to) && ["append", "fetched"].contains(&kind))
            || (is_left_out(from) && kind == "seal")
    });
    lab.split(&[&ALL]);
    lab.start(&[0]);
    lab.await_chain(&[0, 3, 4]);
    lab.set(3, "key", "acknowledged");

    lab.put_disk(0, &heads_disk);
    lab.lose(|_, _, _| false);
    lab.split(&[&[0, 1, 2], &[3, 4]]);
    lab.start(&[0, 1, 2]);
    lab.wait(LONG);
    lab.split(&[&ALL]);
    lab.wait(LONG);
    assert!(lab.exits().is_empty());
    assert_ne!(lab.persist(3, "GET key").as_deref(), Some("early"));
}

/// Every disk but node 4's is wiped, and the cluster is recovered from that one.
fn recover_from_one_disk(lab: &mut Lab) {
    lab.wipe(&[0, 1, 2, 3]);
    lab.start(&ALL);
    lab.wait(Span::secs(3));
    lab.recover(&ALL);
}

#[test]
fn one_intact_replica_outlasts_a_rollback_to_before_its_recoveries() {
    for (recoveries, rolled_back, wiped) in
        [(1, 4, 0), (1, 3, 0), (1, 3, 1), (1, 2, 2), (2, 4, 0), (3, 3, 1)]
    {
        println!("{recoveries} recoveries, {rolled_back} rolled back, {wiped} wiped");
        let mut lab = Lab::founded(1);
        fill(&mut lab, 0);
        let old_disks = ALL.map(|machine| lab.disk(machine));
        for _ in 0..recoveries {
            recover_from_one_disk(&mut lab);
            fill(&mut lab, 0);
        }
        lab.set(0, "key", "late");
        lab.kill(&ALL);
        (0..rolled_back).for_each(|machine| lab.put_disk(machine, &old_disks[machine]));
        lab.wipe(&ALL[rolled_back..][..wiped]);
        lab.start(&ALL);
        lab.await_chain(&ALL);
        assert_eq!(ALL.map(|it| lab.get(it, "key")), ["late"; 5]);
    }
}

#[test]
fn disks_that_hold_more_than_a_recovery_kept_do_not_yield_to_one_disk() {
    let mut lab = after_a_disaster();
    let old_disks = [3, 4].map(|machine| lab.disk(machine));
    lab.recover(&[0, 1, 2]);
    lab.set(0, "key", "late");
    lab.wipe(&[1, 2]);
    lab.start(&ALL);
    lab.wait(LONG);
    assert!(lab.field(0, "other_lineages").contains("n3"));
    for (machine, disk) in [3, 4].into_iter().zip(old_disks) {
        assert_eq!(lab.disk(machine).get("state"), disk.get("state"));
    }
}

#[test]
fn disks_that_were_copying_a_snapshot_follow_the_intact_replica_in_place() {
    let mut lab = Lab::founded(1);
    let mut old_disks = vec![];
    for machine in 0..4 {
        lab.kill(&[machine]);
        lab.await_chain(&Vec::from_iter(ALL.into_iter().filter(|&other| other != machine)));
        fill(&mut lab, 4);
        lab.start(&[machine]);
        lab.until(|lab| lab.field(machine, "rebuild_bytes").parse::<u64>().unwrap() > 1_000);
        old_disks.push(lab.disk(machine));
        lab.await_chain(&ALL);
        // For ten seconds its lender may keep a log from which the next node could copy.
        lab.wait(Span::secs(11));
    }
    recover_from_one_disk(&mut lab);
    lab.set(0, "key", "late");
    lab.kill(&ALL);
    old_disks.iter().enumerate().for_each(|(machine, disk)| lab.put_disk(machine, disk));
    lab.start(&ALL);
    lab.await_chain(&ALL);
    assert_eq!((lab.get(0, "key"), lab.exits()), ("late".into(), vec![]));
}

#[test]
fn one_intact_replica_is_enough_though_its_log_ends_with_the_start_of_its_recovery() {
    for rolled_back in [3, 4] {
        let mut lab = Lab::founded(1);
        let old_disks = ALL.map(|machine| lab.disk(machine));
        lab.set(0, "key", "late");
        lab.wipe(&[0, 1, 2, 3]);
        lab.start(&ALL);
        let old = lab.field(4, "lineage");
        assert_eq!(lab.force(&ALL), "+OK");
        lab.until(|lab| lab.field(4, "lineage") != old && lab.field(4, "serving") == "1");
        lab.kill(&ALL);
        (0..rolled_back).for_each(|machine| lab.put_disk(machine, &old_disks[machine]));
        lab.start(&ALL);
        lab.await_chain(&ALL);
        assert_eq!((lab.get(0, "key"), lab.exits()), ("late".into(), vec![]));
    }
}

/// Four nodes hold the START of a recovery, and have restarted before it could commit. Node 4 was
/// cut off throughout, and has just come back. `before` runs while it is still a member.
fn with_a_start_on_four_disks(before: impl FnOnce(&mut Lab)) -> Lab {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "early");
    before(&mut lab);
    lab.split(&[&[0, 1, 2, 3]]);
    lab.start(&ALL);
    lab.lose(|_, _, kind| kind == "synced" || kind == "ack");
    let old = lab.field(0, "lineage");
    assert_eq!(lab.force(&[0, 1, 2, 3]), "+OK");
    lab.until(|lab| {
        let has_start = |it| lab.field(it, "last_position").starts_with(&lab.field(0, "promised"));
        lab.field(0, "lineage") != old && (0..4).all(has_start)
    });
    lab.wait(Span::millis(20));
    lab.start(&[0, 1, 2, 3]);
    lab.lose(|_, _, _| false);
    lab.split(&[&ALL]);
    lab
}

#[test]
fn an_interrupted_recovery_that_dropped_nothing_needs_no_second_order() {
    let mut lab = with_a_start_on_four_disks(|_| {});
    lab.await_chain(&ALL);
    assert_eq!((lab.get(4, "key"), lab.exits()), ("early".into(), vec![]));
}

#[test]
fn an_interrupted_recovery_that_would_drop_writes_waits_for_a_second_order() {
    let mut lab = with_a_start_on_four_disks(|lab| {
        let old_disks = [0, 1, 2, 3].map(|machine| lab.disk(machine));
        lab.set(0, "key", "late");
        (0..4).for_each(|machine| lab.put_disk(machine, &old_disks[machine]));
    });
    lab.wait(LONG);
    assert_eq!((lab.field(0, "other_lineages"), lab.exits()), ("n4".into(), vec![]));
    lab.recover(&[0, 1, 2, 3]);
    lab.await_chain(&ALL);
    assert!(has_superseded_files(&lab, 4));
}

#[test]
fn a_recovery_whose_start_is_on_no_disk_needs_no_second_order() {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "acknowledged");
    lab.kill(&ALL);
    lab.start(&[0, 1, 2]);
    let old = lab.field(1, "lineage");
    lab.lose(|_, _, kind| kind == "append");
    assert_eq!(lab.force(&[0, 1, 2]), "+OK");
    lab.until(|lab| [1, 2].iter().all(|&it| lab.field(it, "lineage") != old));
    lab.wait(Span::millis(100));
    lab.wipe(&[0]);
    lab.lose(|_, _, _| false);
    lab.start(&ALL);
    lab.await_chain(&ALL);
    assert_eq!((lab.get(4, "key"), lab.exits()), ("acknowledged".into(), vec![]));
}

/// The answer names a later epoch than the recovered chain's, which would end a chain of its own lineage.
#[test]
fn a_late_answer_to_a_fetch_does_not_end_the_recovered_chain() {
    let (mut lab, others) = (Lab::founded(1), [1, 2, 3, 4]);
    lab.kill(&[0]);
    lab.await_chain(&others);
    lab.lose(|from, to, kind| kind == "fetched" || (to == 0 && from < 3));
    lab.start(&[0]);
    lab.wait(Span::secs(2));
    lab.delay(|from, _| LONG * 2 * u64::from(from == 0));
    lab.wait(Span::millis(600));
    lab.delay(|_, _| Span::ZERO);
    let arrival = lab.now() + LONG * 2;

    lab.lose(|_, _, _| false);
    lab.split(&[&[0], &others]);
    change_chain_twice(&mut lab, &others);
    lab.wipe(&[1, 2]);
    lab.split(&[&[0, 1, 2], &[3, 4]]);
    lab.start(&[1, 2]);
    lab.recover(&[0, 1, 2]);
    lab.lose(|from, to, kind| (from > 2) != (to > 2) && kind != "fetched");
    lab.split(&[&ALL]);
    let before = lab.field(0, "promised");
    lab.wait(arrival.saturating_sub(lab.now()) + Span::secs(1));
    assert_eq!(lab.field(0, "promised"), before);
}

/// The first two nodes hold a write that never committed, and are cut off. The other three have recovered.
fn with_a_recovery_that_missed_an_unacknowledged_write() -> (Lab, [usize; 2], [usize; 3]) {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "early");
    let [head, second, rest @ ..] = lab.order_of_chain();
    lab.kill(&rest);
    lab.send(head, "SET key unacknowledged");
    lab.wait(Span::millis(100));
    lab.split(&[&rest, &[head, second]]);
    lab.start(&rest);
    lab.recover(&rest);
    lab.set(rest[0], "key", "late");
    (lab, [head, second], rest)
}

#[test]
fn an_order_mends_a_recovered_chain_that_loses_a_disk_before_the_absent_nodes_hear_of_it() {
    for copies_the_old_history in [false, true] {
        let (mut lab, absent, named) = with_a_recovery_that_missed_an_unacknowledged_write();
        lab.wipe(&named[..1]);
        if copies_the_old_history {
            lab.split(&[&[named[0], absent[0], absent[1]], &named[1..]]);
        }
        lab.start(&named[..1]);
        lab.until(|lab| lab.field(named[0], "last_index") != "0");
        lab.split(&[&ALL]);
        lab.assert_waits_for_an_order();
        let all = [named[1], named[2], named[0], absent[0], absent[1]];
        if copies_the_old_history {
            assert!(lab.force(&all).contains("different lineages"));
            unite(&mut lab, named[1], &all);
        }
        lab.recover(&all);
        assert_eq!(ALL.map(|it| lab.get(it, "key")), ["late"; 5]);
        assert!(absent.iter().all(|&it| has_superseded_files(&lab, it)));
    }
}

/// The disks that are left could have been rolled back; see `emptied_disks.rs`.
#[test]
fn a_recovered_chain_that_loses_a_disk_before_the_absent_nodes_have_rejoined_waits_for_an_order() {
    for lost in 0..=3 {
        let (mut lab, absent, named) = with_a_recovery_that_missed_an_unacknowledged_write();
        lab.lose(|_, _, kind| kind == "fetched");
        lab.split(&[&ALL]);
        lab.until(|lab| absent.iter().all(|it| lab.exits().contains(it)));
        lab.wait(Span::secs(1));
        lab.wipe(&named[..lost]);
        lab.start(&ALL);
        lab.lose(|_, _, _| false);
        if lost > 0 {
            lab.assert_waits_for_an_order();
        }
        match lost {
            0 => lab.await_chain(&ALL),
            1 | 2 => lab.recover(&ALL),
            _ => continue,
        }
        assert_eq!(ALL.map(|it| lab.get(it, "key")), ["late"; 5]);
    }
}

/// They are the two absent disks and one that was rolled back, or else the two recovered ones are strays.
#[test]
fn three_disks_that_hold_more_than_a_recovery_kept_do_not_yield_to_two() {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "early");
    let early = [0, 1, 2].map(|machine| lab.disk(machine));
    lab.set(0, "key", "middle");
    let middle = lab.disk(2);
    lab.kill(&ALL);
    (0..3).for_each(|machine| lab.put_disk(machine, &early[machine]));
    lab.start(&[0, 1, 2]);
    lab.recover(&[0, 1, 2]);
    lab.set(0, "key", "late");
    lab.put_disk(2, &middle);
    lab.start(&ALL);
    lab.wait(LONG);
    assert_eq!((lab.field(0, "other_lineages"), lab.exits()), ("n2,n3,n4".into(), vec![]));
}

/// Two are the absent nodes, and the third is rolled back after they have given their data up.
#[test]
fn three_disks_that_gave_their_data_up_do_not_serve_an_empty_store() {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "early");
    let early = [0, 1, 2].map(|machine| lab.disk(machine));
    lab.set(0, "key", "middle");
    let middle = lab.disk(2);
    lab.kill(&ALL);
    (0..3).for_each(|machine| lab.put_disk(machine, &early[machine]));
    lab.start(&[0, 1, 2]);
    lab.recover(&[0, 1, 2]);
    lab.set(0, "key", "late");
    lab.lose(|_, _, kind| kind == "fetched");
    lab.start(&[3, 4]);
    lab.until(|lab| lab.exits().len() == 2);
    lab.put_disk(2, &middle);
    lab.start(&[2]);
    lab.until(|lab| lab.exits().len() == 3);
    lab.wait(Span::secs(1));
    let intact = lab.disk(0);
    lab.wipe(&[0, 1]);
    lab.start(&ALL);
    lab.lose(|_, _, _| false);
    lab.assert_waits_for_an_order();

    lab.put_disk(0, &intact);
    lab.start(&[0]);
    lab.assert_waits_for_an_order();
    lab.recover(&ALL);
    assert_eq!(lab.get(2, "key"), "late");
}

/// A session's ID is the index of its entry. The recovered log gives that of node 4's to its spare.
#[test]
fn a_gateway_takes_no_session_into_another_lineage() {
    let last_index = |lab: &Lab| lab.field(0, "last_index").parse::<u64>().unwrap();
    let mut lab = Lab::founded(1);
    ALL.into_iter().for_each(|it| lab.set(it, "key", "early"));
    let early = [0, 1, 2].map(|machine| lab.disk(machine));
    lab.kill(&[4]);
    (0..10).for_each(|_| lab.set(0, "key", "dropped"));
    lab.lose(|_, to, kind| to == 4 && kind == "fetched");
    let session = last_index(&lab) + 1;
    lab.start(&[4]);
    lab.wait(Span::secs(2));

    lab.kill(&[3]);
    (0..3).for_each(|machine| lab.put_disk(machine, &early[machine]));
    lab.start(&[0, 1, 2]);
    lab.wait(Span::secs(1));
    lab.split(&[&[0, 1, 2]]);
    let spare = lab.add_machine(4);
    lab.recover(&[0, 1, 2]);
    lab.wait(Span::secs(1));
    (last_index(&lab) + 1..session).for_each(|_| lab.set(0, "key", "recovered"));
    lab.lose(|_, to, kind| to == spare && kind == "fetched");
    lab.split(&[&[0, 1, 2, spare]]);
    lab.start(&[spare]);
    lab.set(spare, "key", "spare");

    lab.kill(&[spare]);
    lab.split(&[&ALL]);
    lab.await_chain(&[0, 1, 2, 4]);
    assert_eq!(lab.ask(4, "SET key late"), "+OK");
    assert_eq!((lab.get(0, "key"), lab.exits()), ("late".into(), vec![]));
}
