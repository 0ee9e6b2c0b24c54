//! Which writes a node lets a peer's log or snapshot overwrite, and which it sets aside.

use crate::lab::{ALL, Lab};
use crate::waits::{assert_waits, read_superseded, unite};
use chainkv_fuzz::Memory;
use reprise::test::{Action, Story, Target};
use reprise::{Disk, Span};
use std::sync::Arc;

/// So many fillers make a node checkpoint, and trim its log.
const MANY: usize = 60;
const ORIGINAL: usize = 4;

type Fault = fn(&mut Lab);

fn fill(lab: &mut Lab, machine: usize, fillers: usize) {
    (0..fillers).for_each(|_| lab.set(machine, "filler", &"v".repeat(300)));
}

fn has_set_aside(lab: &Lab, machine: usize) -> bool {
    lab.disk(machine).files().keys().any(|name| name.starts_with("superseded."))
}

fn cut_the_power(lab: &mut Lab) {
    lab.start(&ALL);
    lab.await_chain(&ALL);
}

/// The head has logged a write that nobody else has, and is off. The others serve.
fn with_an_uncommitted_write(seed: u64) -> (Lab, usize, [usize; 4]) {
    let mut lab = Lab::founded(seed);
    let [head, others @ ..] = lab.order_of_chain();
    lab.set(head, "key", "early");
    lab.split(&[&[head], &others]);
    lab.send(head, "SET key uncommitted");
    lab.wait(Span::millis(100));
    lab.kill(&[head]);
    lab.split(&[&ALL]);
    lab.await_chain(&others);
    (lab, head, others)
}

#[test]
fn a_write_that_voters_went_on_without_is_dropped_and_leaves_no_file() {
    for (seed, fillers) in (0..).zip([0, 1, MANY, 0, 1, MANY]) {
        let (mut lab, head, others) = with_an_uncommitted_write(seed);
        fill(&mut lab, others[0], fillers);
        lab.start(if seed < 3 { std::slice::from_ref(&head) } else { &ALL });
        lab.await_chain(&ALL);
        assert_eq!(lab.get(head, "key"), "early");
        assert!(!has_set_aside(&lab, head) && lab.exits().is_empty(), "with seed {seed}");
    }
}

#[test]
fn so_it_is_by_an_image_that_returns_after_many_chain_changes_and_power_cuts() {
    let (mut lab, head, others) = with_an_uncommitted_write(0);
    let image = lab.disk(head);
    for _ in 0..10 {
        fill(&mut lab, others[0], 10);
        cut_the_power(&mut lab);
        lab.start(&others[..1]);
        lab.await_chain(&ALL);
    }
    lab.put_disk(head, &image);
    lab.start(&[head]);
    lab.await_chain(&ALL);
    assert!(!has_set_aside(&lab, head) && lab.exits().is_empty());
}

/// All five disks go back to before a confirmed write, and confirm another. Each write is followed by so many
/// fillers. Gives the disks that have the first.
fn with_two_histories(first_fillers: usize, later_fillers: usize) -> (Lab, [Arc<Memory>; 5]) {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "early");
    let images = ALL.map(|machine| lab.disk(machine));
    cut_the_power(&mut lab);
    lab.set(0, "key", "first");
    fill(&mut lab, 0, first_fillers);
    let originals = ALL.map(|machine| lab.disk(machine));
    ALL.into_iter().for_each(|machine| lab.put_disk(machine, &images[machine]));
    cut_the_power(&mut lab);
    lab.set(0, "key", "later");
    fill(&mut lab, 0, later_fillers);
    (lab, originals)
}

/// Either history may be only in the log or also in a checkpoint, and either may be the longer.
const LENGTHS: [(usize, usize); 6] = [(0, 0), (0, 60), (60, 0), (60, 30), (60, 63), (30, 90)];

#[test]
fn an_original_keeps_its_write_whatever_else_fails_as_it_returns() {
    let faults: [(&str, Fault); 7] = [
        ("nothing", |_| {}),
        ("two pause", |lab| lab.pause(&[1, 2])),
        ("three pause and one restarts", |lab| {
            lab.pause(&[1, 2, 3]);
            lab.start(&[0]);
        }),
        ("two restart", |lab| lab.start(&[0, 1])),
        ("all restart", |lab| lab.start(&ALL)),
        ("it hears only a wiped node", |lab| {
            lab.wipe(&[0]);
            lab.start(&[0]);
            lab.lose(|from, to, _| to == ORIGINAL && from != 0);
        }),
        ("it is sealed, and copies nothing", |lab| {
            lab.start(&ALL);
            lab.lose(|_, to, kind| to == ORIGINAL && ["fetched", "snapshot_offer"].contains(&kind));
        }),
    ];
    for ((first, later), (name, fault)) in
        LENGTHS.into_iter().flat_map(|it| faults.map(|fault| (it, fault)))
    {
        println!("{first} and {later} fillers, and {name}");
        let (mut lab, originals) = with_two_histories(first, later);
        lab.put_disk(ORIGINAL, &originals[ORIGINAL]);
        lab.start(&[ORIGINAL]);
        fault(&mut lab);
        lab.wait(Span::secs(3));
        // It must need nothing that it has heard so far.
        lab.start(&[ORIGINAL]);
        lab.resume(&ALL);
        lab.lose(|_, _, _| false);
        lab.await_chain(&ALL);
        assert_eq!(lab.get(ORIGINAL, "key"), "later");
        assert_eq!(read_superseded(&lab, ORIGINAL), "first");
        assert_eq!(ALL.map(|it| lab.field(it, "unseen_loss")), ["0", "0", "0", "0", "1"]);
    }
}

#[test]
fn a_node_that_fails_to_save_its_write_keeps_its_data_and_tries_again() {
    let (mut lab, originals) = with_two_histories(0, 0);
    lab.put_disk(ORIGINAL, &originals[ORIGINAL]);
    let failure =
        Story::new().when("copy.saves_writes").inject(Target::Prober, Action::SyncFailure);
    lab.story().tell(&failure);
    lab.start(&[ORIGINAL]);
    lab.await_chain(&ALL);
    assert_eq!(lab.exits(), [ORIGINAL]);
    assert!(!lab.disk(ORIGINAL).files().contains_key("superseded.0.state"));
    assert_eq!(read_superseded(&lab, ORIGINAL), "first");
}

#[test]
fn four_disks_keep_their_write_from_one_that_outranks_them() {
    for (first, later) in LENGTHS {
        println!("{first} and {later} fillers");
        let (mut lab, originals) = with_two_histories(first, later);
        (0..4).for_each(|machine| lab.put_disk(machine, &originals[machine]));
        lab.start(&ALL);
        lab.wait(Span::secs(20));
        if !lab.is_chain(&ALL) {
            assert_waits(&mut lab, &ALL, "blank_disks");
            // One that has yet to set its data aside exits for the first order.
            lab.force(&[4, 0, 1, 2, 3]);
            lab.wait(Span::secs(15));
            lab.force(&[4, 0, 1, 2, 3]);
        }
        lab.await_chain(&ALL);
        assert_eq!(lab.get(0, "key"), "later");
        assert_eq!([0, 1, 2, 3].map(|it| read_superseded(&lab, it)), ["first"; 4]);
    }
}

#[test]
fn an_original_deletes_none_of_its_data_to_make_room() {
    let (mut lab, originals) = with_two_histories(MANY, 2 * MANY);
    lab.put_disk(ORIGINAL, &originals[ORIGINAL]);
    lab.leave_room(ORIGINAL, 5);
    lab.start(&[ORIGINAL]);
    lab.wait(Span::secs(20));
    assert_eq!(read_superseded(&lab, ORIGINAL), "first");
}

#[test]
fn a_loss_is_reported_until_a_person_removes_its_mark() {
    let (mut lab, originals) = with_two_histories(0, 0);
    lab.put_disk(ORIGINAL, &originals[ORIGINAL]);
    for _ in 0..2 {
        lab.start(&[ORIGINAL]);
        lab.await_chain(&ALL);
        assert_eq!(lab.field(ORIGINAL, "unseen_loss"), "1");
    }
    let disk = lab.disk(ORIGINAL);
    disk.remove("superseded.unseen").unwrap();
    lab.put_disk(ORIGINAL, &disk);
    lab.start(&[ORIGINAL]);
    lab.await_chain(&ALL);
    assert_eq!(lab.field(ORIGINAL, "unseen_loss"), "0");
}

/// Nodes 1 and 2 have given a recovered history up for node 0's, and the command has gone no further.
#[test]
fn five_do_not_go_on_by_themselves_once_an_order_has_made_the_intact_replicas_blank() {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "early");
    let early = lab.disk(0);
    lab.kill(&[3, 4]);
    lab.set(0, "key", "confirmed");
    lab.start(&[0, 1, 2]);
    lab.recover(&[0, 1, 2]);
    lab.put_disk(0, &early);
    lab.start(&[0, 1, 2]);
    lab.wait(Span::secs(3));
    unite(&mut lab, 0, &[0, 1, 2]);
    lab.put_disk(0, &early);
    lab.start(&ALL);
    assert_waits(&mut lab, &ALL, "blank_disks");
    lab.recover(&ALL);
    assert_eq!([lab.get(0, "key"), read_superseded(&lab, 1)], ["early", "confirmed"]);
}

#[test]
fn a_blank_disk_keeps_its_copy_though_it_hears_of_a_recovery_in_an_earlier_lineage() {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "early");
    lab.kill(&ALL);
    lab.start(&[0, 1, 2]);
    lab.recover(&[0, 1, 2]);
    lab.set(0, "key", "confirmed");
    lab.kill(&[1, 2]);
    lab.wipe(&[1]);
    lab.start(&[0, 1]);
    lab.until(|lab| lab.field(1, "last_position") == lab.field(0, "last_position"));

    // The second order names a process that does not exist, so it only stands.
    lab.kill(&[0]);
    lab.start(&[3, 4]);
    assert!(lab.force(&[3, 4, 1]).contains("different lineages"));
    assert_eq!(lab.ask(3, &format!("{} 1", lab.order(&[3, 4]))), "+OK");
    lab.wait(Span::secs(5));
    assert!(!has_set_aside(&lab, 1) && lab.exits().is_empty());
}
