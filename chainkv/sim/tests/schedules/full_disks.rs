//! Disks that cannot hold a snapshot beside their own data.

use crate::lab::{ALL, Lab};
use crate::waits::assert_waits;
use chainkv_fuzz::Memory;
use reprise::Span;
use std::sync::Arc;

const KEYS: usize = 150;

fn write(lab: &mut Lab, keys: usize, letter: &str) {
    (0..keys).for_each(|key| lab.set(0, &format!("key{key}"), &letter.repeat(3_000)));
}

/// Node 4 is down, and further behind than the log reaches. Its disk has room for a quarter more.
fn with_outdated_node() -> Lab {
    let mut lab = Lab::founded(1);
    write(&mut lab, KEYS, "a");
    lab.kill(&[4]);
    lab.await_chain(&[0, 1, 2, 3]);
    write(&mut lab, 20, "b");
    lab.leave_room(4, 25);
    lab
}

fn assert_nothing_is_lost(lab: &mut Lab) {
    lab.await_chain(&ALL);
    assert_eq!(lab.ask(4, "DBSIZE"), format!(":{KEYS}"));
    assert!(lab.get(4, "key0").starts_with('b') && lab.get(4, "key20").starts_with('a'));
}

/// Stops once node 4 has deleted its data, and has saved its promise again.
fn after_deletion() -> Lab {
    let mut lab = with_outdated_node();
    lab.start(&[4]);
    lab.until(|lab| lab.field(4, "last_index") == "0");
    lab.split(&[&[0, 1, 2, 3]]);
    lab.wait(Span::secs(1));
    assert_eq!(lab.field(4, "last_index"), "0");
    lab
}

#[test]
fn a_node_deletes_its_outdated_data_to_make_room() {
    let mut lab = with_outdated_node();
    lab.start(&[4]);
    assert_nothing_is_lost(&mut lab);
    assert_eq!((lab.exits(), &*lab.field(4, "damage_found")), (vec![], "0"));
}

/// The same, but node 4 was rolled back to an image, which lacks the last `missed` writes before a power cut.
fn with_a_disk_from_before_a_power_cut(missed: usize) -> Lab {
    let mut lab = Lab::founded(1);
    write(&mut lab, KEYS, "a");
    let image = lab.disk(4);
    write(&mut lab, missed, "c");
    lab.kill(&ALL);
    lab.start(&ALL);
    lab.await_chain(&ALL);
    write(&mut lab, 20, "b");
    lab.put_disk(4, &image);
    lab.await_chain(&[0, 1, 2, 3]);
    lab.leave_room(4, 25);
    lab
}

#[test]
fn a_disk_from_before_a_power_cut_makes_room_and_rejoins() {
    for missed in [0, 20] {
        let mut lab = with_a_disk_from_before_a_power_cut(missed);
        lab.start(&[4]);
        assert_nothing_is_lost(&mut lab);
        assert!(lab.exits().is_empty());
    }
}

#[test]
fn it_does_so_though_all_peers_have_restarted_since_they_trimmed_its_last_entry() {
    let mut lab = with_a_disk_from_before_a_power_cut(0);
    lab.kill(&ALL);
    lab.start(&ALL);
    lab.wait(Span::secs(30));
    assert!(!lab.field(4, "wait").starts_with("full_disk"), "its old data leaves no room");
    assert_nothing_is_lost(&mut lab);
}

#[test]
fn a_node_with_no_room_even_for_an_empty_state_exits_once_to_delete_it() {
    let mut lab = with_outdated_node();
    // It could make room by trimming its older log files, so those are gone already.
    let mut files = lab.disk(4).files();
    let newest = files.keys().rfind(|name| name.starts_with("log.")).unwrap().clone();
    files.retain(|name, _| !name.starts_with("log.") || *name == newest);
    lab.put_disk(4, &Memory::of(files));
    // Less than a manifest's header.
    lab.leave_bytes(4, 500);
    lab.start(&[4]);
    lab.until(|lab| !lab.exits().is_empty() && lab.is_up(4));
    assert_eq!([lab.field(4, "last_index"), lab.field(4, "blank")], ["0", "1"]);
    assert_eq!(lab.field(4, "lineage"), lab.field(0, "lineage"));
    lab.lift_room_limit(4);
    assert_nothing_is_lost(&mut lab);
}

#[test]
fn a_crash_at_any_step_of_the_deletion_keeps_the_promise_and_empties_no_used_disk() {
    let mut lab = with_outdated_node();
    lab.start(&[4]);
    let outdated = lab.field(4, "last_position");
    lab.until(|lab| lab.field(4, "last_index") == "0");
    let (promised, mut disks) = (lab.field(4, "promised"), Vec::new());
    while lab.field(4, "rebuild_bytes") == "0" {
        disks.push(lab.disk(4).files());
        // The steps are syncs, which change no status.
        lab.step(lab.now() + Span::micros(if disks.len() < 100 { 90 } else { 1_000_000 }));
    }
    disks.dedup();
    assert!(disks.len() >= 3);
    lab.split(&[&[0, 1, 2, 3]]);
    for disk in disks {
        lab.put_disk(4, &Memory::of(disk));
        lab.start(&[4]);
        let fields = ["promised", "damage_found"].map(|name| lab.field(4, name));
        assert_eq!(fields, [&promised, "0"]);
        assert!(lab.field(4, "blank") == "1" || lab.field(4, "last_position") == outdated);
    }
    lab.split(&[&ALL]);
    assert_nothing_is_lost(&mut lab);
}

#[test]
fn half_deleted_data_is_never_used() {
    for deleted in ["state", "table.", "log."] {
        let mut lab = with_outdated_node();
        let mut files = lab.disk(4).files();
        let last = files.keys().rfind(|name| name.starts_with(deleted)).unwrap().clone();
        files.remove(&last);
        files.insert("outdated".into(), Vec::new());
        lab.put_disk(4, &Memory::of(files));
        lab.start(&[4]);
        assert_eq!([lab.field(4, "last_index"), lab.field(4, "blank")], ["0", "1"]);
        assert_nothing_is_lost(&mut lab);
    }
}

#[test]
fn that_disk_and_one_wiped_disk_need_no_order() {
    let mut lab = after_deletion();
    lab.wipe(&[0]);
    lab.start(&ALL);
    lab.split(&[&ALL]);
    assert_nothing_is_lost(&mut lab);
}

#[test]
fn that_disk_and_two_wiped_disks_wait_for_an_order() {
    let mut lab = after_deletion();
    lab.wipe(&[0, 1]);
    lab.start(&ALL);
    lab.split(&[&ALL]);
    lab.assert_waits_for_an_order();
    lab.recover(&ALL);
    assert_nothing_is_lost(&mut lab);
}

#[test]
fn that_disk_counts_again_once_it_has_been_in_a_chain() {
    let mut lab = after_deletion();
    lab.split(&[&ALL]);
    lab.await_chain(&ALL);
    lab.wipe(&[0, 1]);
    lab.start(&ALL);
    assert_nothing_is_lost(&mut lab);
}

/// Two other disks are lost once node 4 has its copy, and before it has rejoined.
fn after_the_copy(restarts_meanwhile: bool) -> Lab {
    let mut lab = after_deletion();
    if restarts_meanwhile {
        lab.start(&[4]);
    }
    lab.split(&[&ALL]);
    lab.until(|lab| lab.field(4, "checkpoint_index") != "0");
    lab.wipe(&[0, 1]);
    lab.start(&[0, 1, 2, 3]);
    lab
}

#[test]
fn that_disk_counts_again_once_it_holds_more_than_it_deleted() {
    assert_nothing_is_lost(&mut after_the_copy(false));
}

/// The disk does not record that it was emptied, rather than wiped.
#[test]
#[should_panic(expected = "no chain of")]
fn known_issue_that_disk_counts_again_though_its_node_restarted_during_the_copy() {
    assert_nothing_is_lost(&mut after_the_copy(true));
}

#[test]
fn status_then_names_that_disk_and_one_order_ends_the_wait() {
    let mut lab = after_the_copy(true);
    assert_waits(&mut lab, &ALL, "blank_disks n0,n1,n4");
    lab.recover(&ALL);
    assert_nothing_is_lost(&mut lab);
}

#[test]
fn a_voter_that_waits_for_room_says_so() {
    assert_waits(&mut with_outdated_voter(1, 0), &[4], "full_disk n4");
}

#[test]
fn no_recovery_goes_on_from_that_disk_alone() {
    let mut lab = after_deletion();
    lab.kill(&[2, 3]);
    lab.wipe(&[0, 1]);
    lab.start(&[0, 1, 4]);
    lab.split(&[&ALL]);
    assert!(lab.force(&[4, 0, 1]).contains("an absent node may hold the data"));
}

#[test]
fn nothing_is_deleted_while_no_chain_serves() {
    let mut lab = with_outdated_node();
    let mut tables = lab.disk(4).files();
    tables.retain(|name, _| name.starts_with("table."));
    lab.kill(&[2, 3]);
    lab.wait(Span::secs(5));
    lab.start(&[4]);
    lab.until(|lab| lab.field(4, "rebuild_bytes") != "0");
    lab.wait(Span::secs(30));
    assert!(tables.len() > 1 && tables.iter().all(|(name, it)| lab.disk(4).get(name) == *it));
    assert_ne!(lab.field(4, "last_index"), "0");

    lab.start(&[2, 3]);
    assert_nothing_is_lost(&mut lab);
}

#[test]
fn a_chain_that_is_confirmed_but_does_not_start_is_not_serving() {
    let mut lab = with_outdated_node();
    lab.lose(|_, to, kind| kind == "confirmed" || (to == 4 && kind == "seal"));
    lab.kill(&[3]);
    lab.until(|lab| lab.field(0, "chain").split('>').count() == 3);
    lab.wait(Span::secs(2));
    lab.start(&[4]);
    for _ in 0..200 {
        lab.wait(Span::millis(100));
        assert_ne!(lab.field(4, "last_index"), "0");
        assert_eq!(lab.field(4, "serving"), "0");
    }
}

/// Only a chain with the outdated node can form, and its disk has this percentage of room.
fn with_outdated_voter(seed: u64, room: usize) -> Lab {
    let mut lab = Lab::founded(seed);
    write(&mut lab, KEYS, "a");
    // It is cut off and not killed, so that it stays a voter.
    lab.split(&[&[0, 1, 2, 3]]);
    lab.await_chain(&[0, 1, 2, 3]);
    write(&mut lab, 20, "b");
    if room == 0 {
        // It frees old log once the disk is full. That room is taken from it too.
        lab.leave_room(4, 0);
        lab.wait(Span::secs(2));
    }
    lab.leave_room(4, room);
    lab.kill(&[2, 3]);
    lab.wait(Span::secs(5));
    lab
}

fn await_chain_that_needs_the_outdated_node(mut lab: Lab) {
    lab.split(&[&ALL]);
    lab.await_chain(&[0, 1, 4]);
    assert_eq!((lab.ask(4, "DBSIZE"), lab.exits()), (format!(":{KEYS}"), vec![]));
}

#[test]
fn an_outdated_node_with_room_for_two_copies_completes_a_majority() {
    await_chain_that_needs_the_outdated_node(with_outdated_voter(1, 200));
}

#[test]
fn an_outdated_node_with_room_for_one_copy_completes_a_majority() {
    (1..4).for_each(|seed| await_chain_that_needs_the_outdated_node(with_outdated_voter(seed, 25)));
}

/// The disk is full at the moment of a promise, and has room afterwards.
#[test]
fn a_voter_whose_log_finds_the_disk_full_completes_a_majority_once_there_is_room() {
    let mut lab = with_outdated_voter(1, 0);
    lab.lose(|_, _, kind| kind == "snapshot_offer");
    lab.split(&[&ALL]);
    lab.wait(Span::secs(3));
    lab.leave_room(4, 200);
    lab.lose(|_, _, _| false);
    lab.await_chain(&[0, 1, 4]);
}

/// Nobody makes room. The promise comes at each stage of the copy, just as that has filled the disk.
#[test]
fn a_copy_that_takes_the_last_byte_does_not_cost_a_node_its_vote() {
    for (seed, copied) in (1..).zip([100_000, 200_000, 300_000, 400_000]) {
        let mut lab = with_outdated_voter(seed, 200);
        lab.split(&[&[0, 4]]);
        lab.lose(|_, to, kind| to == 4 && kind == "seal");
        lab.until(|lab| lab.field(4, "rebuild_bytes").parse::<u64>().unwrap() > copied);
        lab.lose(|_, to, kind| to == 4 && ["seal", "snapshot_chunk"].contains(&kind));
        lab.wait(Span::secs(1));
        lab.leave_room(4, 0);
        lab.lose(|_, _, kind| kind == "snapshot_chunk");
        let promised = lab.field(4, "promised");
        lab.split(&[&ALL]);
        lab.until(|lab| lab.field(4, "promised") != promised);
        lab.wait(Span::millis(10));
        lab.lose(|_, _, _| false);
        await_chain_that_needs_the_outdated_node(lab);
    }
}

#[test]
fn an_outdated_node_keeps_its_data_and_its_vote_until_there_is_a_quorum() {
    let mut lab = with_outdated_voter(1, 25);
    let last = lab.field(4, "last_position");
    lab.split(&[&[0, 4]]);
    lab.until(|lab| lab.field(4, "rebuild_bytes") != "0");
    lab.wait(Span::secs(20));
    assert_eq!([lab.field(4, "last_position"), lab.field(4, "voter")], [&last, "1"]);
    await_chain_that_needs_the_outdated_node(lab);
}

/// Node 0 has missed a write, and node 4 has deleted all that it ever held.
#[test]
fn a_voter_that_has_deleted_its_data_does_not_hide_a_later_chain() {
    let mut lab = Lab::founded(1);
    write(&mut lab, KEYS, "a");
    lab.split(&[&[0, 1, 2, 3]]);
    lab.await_chain(&[0, 1, 2, 3]);
    write(&mut lab, 20, "b");
    lab.split(&[&[1, 2, 3]]);
    lab.await_chain(&[1, 2, 3]);
    lab.set(1, "key0", "last");
    lab.leave_room(4, 25);
    lab.split(&[&[1, 2, 3, 4]]);
    lab.until(|lab| lab.field(4, "last_index") == "0");
    lab.split(&[&[0, 1, 4]]);
    lab.await_chain(&[0, 1, 4]);
    assert_eq!(lab.get(4, "key0"), "last");
}

#[test]
fn a_voter_that_has_deleted_its_data_does_not_follow_a_stray_disk() {
    let mut lab = with_outdated_voter(1, 25);
    let stray = lab.add_machine(2);
    lab.put_disk(stray, &Lab::founded(2).disk(2));
    lab.split(&[&ALL]);
    lab.until(|lab| lab.field(4, "last_index") == "0");
    lab.split(&[&[4, stray], &[0, 1]]);
    lab.start(&[stray]);
    lab.wait(Span::secs(10));
    lab.kill(&[stray]);
    await_chain_that_needs_the_outdated_node(lab);
}

#[test]
fn a_recovery_takes_in_an_outdated_node_with_room_for_one_copy() {
    let mut lab = with_outdated_node();
    lab.kill(&[0, 1, 2, 3]);
    lab.start(&[0, 1, 4]);
    lab.recover(&[0, 1, 4]);
    assert_eq!((lab.ask(4, "DBSIZE"), lab.exits()), (format!(":{KEYS}"), vec![]));
}

#[test]
fn members_whose_disks_fill_together_delete_nothing() {
    let mut lab = Lab::founded(1);
    write(&mut lab, KEYS, "a");
    write(&mut lab, 20, "b");
    // A checkpoint that was still under way would make room.
    lab.wait(Span::secs(1));
    ALL.into_iter().for_each(|machine| lab.leave_room(machine, 0));
    lab.send(0, &format!("SET key1 {}", "b".repeat(30_000)));
    lab.until(|lab| ALL.iter().all(|it| lab.exits().contains(it)));
    ALL.into_iter().for_each(|machine| lab.leave_room(machine, 1_000));
    lab.until(|lab| ALL.iter().all(|&it| lab.is_up(it)));
    assert!(ALL.iter().all(|&it| lab.field(it, "checkpoint_index") != "0"));
    assert_nothing_is_lost(&mut lab);
}

/// Three disks are rolled back, and delete their data for a chain that waits for their copies. The
/// other two are then wiped. Gives node 0's disk from before the last writes, and from after them.
fn with_three_deletions() -> (Lab, [Arc<Memory>; 2]) {
    let mut lab = Lab::founded(1);
    write(&mut lab, KEYS, "a");
    let early = lab.disk(0);
    let old_disks = [2, 3, 4].map(|machine| (machine, lab.disk(machine)));
    write(&mut lab, 20, "b");
    lab.kill(&ALL);
    for (machine, disk) in &old_disks {
        lab.put_disk(*machine, disk);
        lab.leave_room(*machine, 25);
    }
    lab.lose(|_, _, kind| kind == "seal");
    lab.start(&ALL);
    assert_eq!(lab.force(&ALL), "+OK");
    // A proposer with no order would take only one of them.
    assert_eq!(lab.ask(1, &lab.order(&ALL)), "+OK");
    // One of those three, as the proposer, would finish its own copy before the others began theirs.
    lab.lose(|from, _, kind| kind == "seal" && from >= 2);
    lab.until(|lab| (2..5).all(|it| lab.field(it, "last_index") == "0"));
    lab.lose(|_, _, _| false);
    let intact = lab.disk(0);
    lab.wipe(&[0, 1]);
    lab.wait(Span::secs(1));
    (lab, [early, intact])
}

#[test]
fn three_disks_that_deleted_their_data_do_not_serve_an_empty_store() {
    let (mut lab, [_, intact]) = with_three_deletions();
    lab.start(&ALL);
    lab.assert_waits_for_an_order();

    lab.put_disk(0, &intact);
    lab.start(&[0]);
    lab.assert_waits_for_an_order();
    lab.recover(&ALL);
    assert_nothing_is_lost(&mut lab);
}

#[test]
fn three_disks_that_deleted_their_data_do_not_serve_an_old_disk_or_a_backup() {
    for is_backup in [false, true] {
        let (mut lab, [early, _]) = with_three_deletions();
        if is_backup {
            early.put("restored", Vec::new());
        }
        lab.put_disk(0, &early);
        lab.start(&ALL);
        lab.assert_waits_for_an_order();
    }
}
