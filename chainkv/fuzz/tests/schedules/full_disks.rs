//! Disks that cannot hold a snapshot beside their own data.

use crate::lab::{ALL, Lab};
use chainkv_fuzz::Memory;
use reprise_host::Span;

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
    lab.until(|lab| !lab.exits().is_empty());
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
    assert_eq!((lab.exits(), &*lab.field(4, "damage_found")), (&[4][..], "0"));
}

#[test]
fn half_deleted_data_is_never_used() {
    for deleted in ["state", "log."] {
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
fn that_disk_still_counts_as_used_after_two_wipes() {
    let mut lab = after_deletion();
    lab.wipe(&[0, 1]);
    lab.start(&ALL);
    lab.split(&[&ALL]);
    assert_nothing_is_lost(&mut lab);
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
    let last = lab.disk(4).files()["state"].clone();
    lab.kill(&[2, 3]);
    lab.wait(Span::secs(5));
    lab.start(&[4]);
    lab.until(|lab| lab.exits().len() > 2);
    assert!(lab.disk(4).files()["state"].len() >= last.len());
    assert_ne!(lab.field(4, "last_index"), "0");

    lab.start(&[2, 3]);
    assert_nothing_is_lost(&mut lab);
}

/// Only a chain with the outdated node can form, and its disk has this percentage of room.
fn await_chain_that_needs_the_outdated_node(room: usize) {
    let mut lab = Lab::founded(1);
    write(&mut lab, KEYS, "a");
    // It is cut off and not killed, so that it stays a voter.
    lab.split(&[&[0, 1, 2, 3]]);
    lab.await_chain(&[0, 1, 2, 3]);
    write(&mut lab, 20, "b");
    lab.leave_room(4, room);
    lab.kill(&[2, 3]);
    lab.wait(Span::secs(5));
    lab.split(&[&ALL]);
    lab.await_chain(&[0, 1, 4]);
    assert_eq!(lab.ask(4, "DBSIZE"), format!(":{KEYS}"));
}

#[test]
fn an_outdated_node_with_room_for_two_copies_completes_a_majority() {
    await_chain_that_needs_the_outdated_node(200);
}

/// The known issue STORE-6.
#[test]
#[should_panic(expected = "no chain of [0, 1, 4] formed")]
fn an_outdated_node_with_room_for_one_copy_completes_a_majority() {
    await_chain_that_needs_the_outdated_node(25);
}

#[test]
fn members_whose_disks_fill_together_delete_nothing() {
    let mut lab = Lab::founded(1);
    write(&mut lab, KEYS, "a");
    write(&mut lab, 20, "b");
    ALL.into_iter().for_each(|machine| lab.leave_room(machine, 0));
    lab.send(0, &format!("SET key1 {}", "b".repeat(30_000)));
    lab.until(|lab| ALL.iter().all(|it| lab.exits().contains(it)));
    ALL.into_iter().for_each(|machine| lab.leave_room(machine, 1_000));
    assert!(ALL.iter().all(|&it| lab.field(it, "checkpoint_index") != "0"));
    assert_nothing_is_lost(&mut lab);
}
