//! Disks that have given their data up, when no intact replica is left.

use crate::lab::{ALL, Lab};
use chainkv_fuzz::Memory;
use reprise::Span;
use std::sync::Arc;

/// Nodes 0 to 2 were recovered, and nodes 3 and 4 have given up the write that this dropped. Node 2
/// was then rolled back to hold it too, and did the same. None of the three can copy anything yet.
/// Also gives a backup from between the recovered chain's two writes.
fn with_three_emptied_disks() -> (Lab, Arc<Memory>) {
    let mut lab = Lab::founded(1);
    let early = [0, 1, 2].map(|machine| lab.disk(machine));
    lab.set(0, "key", "dropped");
    let dropped = lab.disk(2);
    lab.kill(&ALL);
    (0..3).for_each(|machine| lab.put_disk(machine, &early[machine]));
    lab.start(&[0, 1, 2]);
    lab.recover(&[0, 1, 2]);
    lab.set(0, "key", "overwritten");
    let backup = lab.disk(0);
    backup.put("restored", Vec::new());
    // So that the log takes several messages to copy.
    (0..5).for_each(|_| lab.set(0, "filler", &"v".repeat(100)));
    lab.set(0, "key", "acknowledged");
    lab.lose(|_, _, kind| kind == "fetched");
    lab.start(&[3, 4]);
    lab.until(|lab| lab.exits().len() == 2);
    lab.put_disk(2, &dropped);
    lab.start(&[2]);
    lab.until(|lab| lab.exits().len() == 3);
    lab.wait(Span::secs(1));
    (lab, backup)
}

#[track_caller]
fn assert_waits_or_is_current(lab: &mut Lab) {
    lab.start(&ALL);
    lab.lose(|_, _, _| false);
    let reply = lab.persist(2, "GET key");
    assert!(
        reply.as_ref().is_none_or(|it| it == "acknowledged"),
        "an earlier state serves: {reply:?}"
    );
}

#[test]
fn emptied_disks_do_not_serve_a_part_of_the_log() {
    let (mut lab, _) = with_three_emptied_disks();
    lab.lose(|_, to, kind| kind == "fetched" && to != 3);
    lab.until(|lab| lab.field(3, "last_index") != "0");
    lab.lose(|_, _, kind| kind == "fetched");
    lab.wait(Span::secs(1));
    lab.wipe(&[0, 1]);
    assert_waits_or_is_current(&mut lab);
}

#[test]
fn emptied_disks_do_not_serve_a_backup_without_an_order() {
    let (mut lab, backup) = with_three_emptied_disks();
    lab.wipe(&[1]);
    lab.put_disk(0, &backup);
    assert_waits_or_is_current(&mut lab);
}

/// Only the two absent nodes have given their data up.
#[test]
fn emptied_disks_do_not_make_a_quorum_for_a_disk_that_was_rolled_back() {
    roll_back_beside_two_emptied_disks(1);
}

#[test]
fn emptied_disks_do_not_make_a_quorum_for_two_disks_that_were_rolled_back() {
    roll_back_beside_two_emptied_disks(2);
}

/// The recovered chain's other disks are wiped.
fn roll_back_beside_two_emptied_disks(count: usize) {
    let mut lab = Lab::founded(1);
    let [head, second, named @ ..] = lab.order_of_chain();
    lab.kill(&named);
    lab.send(head, "SET key dropped");
    lab.wait(Span::millis(100));
    lab.kill(&[head, second]);
    lab.start(&named);
    lab.recover(&named);
    lab.set(named[0], "key", "overwritten");
    let old = named.map(|machine| lab.disk(machine));
    lab.set(named[0], "key", "acknowledged");
    lab.lose(|_, _, kind| kind == "fetched");
    lab.start(&[head, second]);
    lab.until(|lab| lab.exits().len() == 2);
    lab.wait(Span::secs(1));
    (0..count).for_each(|it| lab.put_disk(named[it], &old[it]));
    lab.wipe(&named[count..]);
    assert_waits_or_is_current(&mut lab);
}

#[test]
fn an_order_ends_the_wait_of_emptied_disks() {
    for has_backup in [false, true] {
        let (mut lab, backup) = with_three_emptied_disks();
        lab.wipe(&[0, 1]);
        if has_backup {
            lab.put_disk(0, &backup);
        }
        lab.start(&ALL);
        assert_eq!(lab.force(&ALL), "+OK");
        lab.lose(|_, _, _| false);
        lab.await_chain(&ALL);
        assert_eq!(lab.get(2, "key"), if has_backup { "overwritten" } else { "$-1" });
        lab.set(2, "key", "anew");
        lab.start(&ALL);
        lab.await_chain(&ALL);
        assert_eq!(lab.get(2, "key"), "anew");
    }
}
