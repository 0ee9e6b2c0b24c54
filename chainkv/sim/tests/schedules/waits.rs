//! Each wait for a person: that status names it, and that its remedy ends it.

use crate::lab::{ALL, Lab};
use chainkv_fuzz::Memory;
use reprise::Span;

/// Checks how these machines' `wait` and `wait_nodes` begin, once they have had time to recover.
#[track_caller]
pub fn assert_waits(lab: &mut Lab, machines: &[usize], expected: &str) {
    lab.wait(Span::secs(20));
    for &machine in machines {
        let said = format!("{} {}", lab.field(machine, "wait"), lab.field(machine, "wait_nodes"));
        assert!(said.starts_with(expected), "machine {machine} says {said}");
    }
}

/// Does as `chainkv recover --keep` does.
fn keep(lab: &mut Lab, kept: usize) {
    unite(lab, kept, &ALL);
    lab.ask(kept, &lab.order(&ALL));
    lab.await_chain(&ALL);
    assert_waits(lab, &ALL, "none");
}

/// Gives the first of that command's two orders.
pub fn unite(lab: &mut Lab, kept: usize, machines: &[usize]) {
    let lineage = lab.field(kept, "lineage");
    for round in 0.. {
        assert!(round < 100, "the nodes stay split");
        let is_united = machines.iter().all(|&it| lab.field(it, "lineage") == lineage);
        for &machine in machines {
            lab.send(machine, &format!("CHAINKV KEEP {lineage} {}", lab.field(machine, "boot_id")));
        }
        lab.wait(Span::millis(200));
        if is_united {
            break;
        }
    }
}

/// The value of `key` among what a machine has set aside, by the documented steps: the last that a file of
/// saved writes gives it, or else what a scratch cluster reads from the renamed files.
pub fn read_superseded(lab: &Lab, machine: usize) -> String {
    let files = lab.disk(machine).files();
    let saved = files.iter().filter(|(name, _)| name.starts_with("superseded.writes-"));
    let lines = saved.flat_map(|(_, text)| str::from_utf8(text).unwrap().lines());
    let mut values = lines.filter_map(|line| line.strip_prefix(r#"SET "key" "#));
    if let Some(value) = values.next_back() {
        return value.trim_matches('"').into();
    }
    let files = files.into_iter();
    let files =
        files.filter_map(|(name, bytes)| Some((name.strip_prefix("superseded.0.")?.into(), bytes)));
    let mut scratch = Lab::new(99);
    scratch.put_disk(machine, &Memory::of(files.collect()));
    scratch.start(&[machine]);
    scratch.recover(&ALL);
    scratch.get(0, "key")
}

#[test]
fn either_side_can_be_kept_of_a_write_that_never_committed_and_a_recovery_whose_start_is_lost() {
    for keeps_recovery in [true, false] {
        let mut lab = Lab::founded(1);
        let [head, second, named @ ..] = lab.order_of_chain();
        lab.set(head, "key", "acknowledged");
        lab.kill(&named);
        lab.send(head, "SET key unacknowledged");
        lab.wait(Span::millis(100));
        lab.kill(&[head, second]);
        lab.start(&named);
        let old = lab.field(named[1], "lineage");
        lab.lose(|_, _, kind| kind == "append");
        assert_eq!(lab.force(&named), "+OK");
        lab.until(|lab| named[1..].iter().all(|&it| lab.field(it, "lineage") != old));
        lab.wait(Span::millis(100));
        lab.wipe(&named[..1]);
        lab.lose(|_, _, _| false);
        lab.start(&ALL);
        assert_waits(&mut lab, &ALL, "split");
        keep(&mut lab, if keeps_recovery { named[1] } else { head });
        let expected = if keeps_recovery { "acknowledged" } else { "unacknowledged" };
        assert_eq!(ALL.map(|it| lab.get(it, "key")), [expected; 5]);
    }
}

/// All five disks of each history, in which `key` is its place in the list. The second and the third
/// were each recovered from an earlier state of the first. The last is of another cluster of that name.
fn histories(lab: &mut Lab) -> [[std::sync::Arc<Memory>; 5]; 4] {
    lab.set(0, "key", "early");
    let early = ALL.map(|it| lab.disk(it));
    std::array::from_fn(|history| {
        if history > 0 {
            lab.wipe(&ALL);
            if history < 3 {
                lab.put_disk(0, &early[0]);
            }
            lab.start(&ALL);
            lab.recover(&ALL);
        }
        (0..30).for_each(|key| lab.set(0, &format!("filler{key}"), &"v".repeat(100)));
        lab.set(0, "key", &history.to_string());
        ALL.map(|it| lab.disk(it))
    })
}

#[test]
fn one_choice_ends_any_mixture_of_histories_and_destroys_none() {
    let mut splits = 0;
    for seed in 0..150 {
        let (mut lab, mut random) =
            (Lab::founded(seed), fastrand::Rng::with_seed(reprise::plan::salted(seed)));
        let histories = histories(&mut lab);
        // The fifth stands for an empty disk.
        let mixture = ALL.map(|_| random.usize(..5));
        println!("seed {seed}: {mixture:?}");
        lab.wipe(&ALL);
        let used = ALL.into_iter().filter(|&it| mixture[it] < 4);
        used.clone().for_each(|it| lab.put_disk(it, &histories[mixture[it]][it]));
        lab.start(&ALL);
        let lineages = ALL.map(|it| lab.field(it, "lineage"));
        lab.wait(Span::secs(10));
        if lab.field(0, "wait") == "replaced_process" {
            // The machines served the last history, and no disk has that.
            assert!(!mixture.contains(&3));
            lab.recover(&ALL);
        }
        if lab.field(0, "wait") != "split" {
            assert!(lab.is_chain(&ALL) || lab.field(0, "wait") == "blank_disks");
            continue;
        }
        splits += 1;
        let left: Vec<_> =
            used.clone().filter(|&it| lab.field(it, "lineage") == lineages[it]).collect();
        let kept = random.choice(left).unwrap();
        keep(&mut lab, kept);
        assert_eq!(lab.get(0, "key"), mixture[kept].to_string());
        for other in used.filter(|&it| mixture[it] != mixture[kept]) {
            assert_eq!(read_superseded(&lab, other), mixture[other].to_string());
        }
    }
    assert!(splits > 100);
}

/// Three disks of a recovery would prevail, had the kept side gone on in its own lineage.
#[test]
fn disks_of_a_recovery_that_was_given_up_do_not_undo_later_writes() {
    let mut lab = Lab::founded(1);
    let [old, recovered, ..] = histories(&mut lab);
    ALL.into_iter().for_each(|it| lab.put_disk(it, if it < 3 { &old[it] } else { &recovered[it] }));
    lab.start(&ALL);
    assert_waits(&mut lab, &ALL, "split");
    keep(&mut lab, 0);
    lab.set(0, "key", "late");

    (2..5).for_each(|it| lab.put_disk(it, &recovered[it]));
    lab.start(&ALL);
    assert_waits(&mut lab, &ALL, "split");
    keep(&mut lab, 0);
    assert_eq!(lab.get(4, "key"), "late");
}

#[test]
fn a_choice_outlasts_a_command_that_is_killed_between_its_two_orders() {
    for restarted in [&[][..], &ALL] {
        let mut lab = Lab::founded(1);
        let [old, recovered, ..] = histories(&mut lab);
        (0..3).for_each(|it| lab.put_disk(it, &old[it]));
        (3..5).for_each(|it| lab.put_disk(it, &recovered[it]));
        lab.start(&ALL);
        assert_waits(&mut lab, &ALL, "split");
        unite(&mut lab, 0, &ALL);
        lab.start(restarted);
        lab.wait(Span::secs(30));
        if lab.field(0, "wait") == "blank_disks" {
            lab.recover(&ALL);
        }
        lab.set(0, "key", "late");
        // The choice has done its work, so an outage needs no operator.
        lab.start(&ALL);
        lab.await_chain(&ALL);

        (2..5).for_each(|it| lab.put_disk(it, &recovered[it]));
        lab.start(&ALL);
        lab.wait(Span::secs(20));
        assert_eq!(lab.persist(0, "GET key"), None, "the abandoned history serves");
        keep(&mut lab, 0);
        assert_eq!(lab.get(4, "key"), "late");
    }
}

#[test]
fn a_chain_that_goes_on_after_a_choice_needs_no_order_after_an_outage() {
    let mut lab = Lab::founded(1);
    lab.split(&[&[0], &[1], &[2], &[3], &[4]]);
    lab.wait(Span::secs(5));
    unite(&mut lab, 0, &ALL);
    lab.split(&[&ALL]);
    assert_waits(&mut lab, &ALL, "none");
    lab.start(&ALL);
    lab.await_chain(&ALL);
}

#[test]
fn a_stray_disk_is_taken_in_while_the_chain_serves_and_no_other_order_is_obeyed() {
    let mut lab = Lab::founded(1);
    let [old, ..] = histories(&mut lab);
    let earlier_boot = lab.field(4, "boot_id");
    lab.put_disk(4, &old[4]);
    lab.start(&[4]);
    assert_waits(&mut lab, &ALL, "split n4");
    let [ours, theirs] = [0, 4].map(|it| lab.field(it, "lineage"));
    for (machine, lineage, boot, refusal) in [
        (0, &*theirs, lab.field(0, "boot_id"), "a chain is serving"),
        (4, &ours, earlier_boot, "may have restarted"),
        (4, "abc", lab.field(4, "boot_id"), "hears no used disk"),
    ] {
        assert!(lab.ask(machine, &format!("CHAINKV KEEP {lineage} {boot}")).contains(refusal));
    }
    assert_waits(&mut lab, &ALL, "split n4");
    keep(&mut lab, 0);
    assert_eq!(
        (lab.get(4, "key"), read_superseded(&lab, 4), lab.exits()),
        ("3".into(), "0".into(), vec![4])
    );
}

#[test]
fn a_new_cluster_and_an_absent_node_are_named_and_a_lost_minority_is_not() {
    let mut lab = Lab::new(1);
    assert_waits(&mut lab, &ALL, "blank_disks n0,n1,n2,n3,n4");
    lab.recover(&ALL);
    lab.kill(&[3, 4]);
    assert_waits(&mut lab, &[0, 1, 2], "none");
    lab.start(&[2, 3]);
    assert_waits(&mut lab, &[0, 1, 2, 3], "absent_nodes n4");
    lab.start(&[4]);
    lab.await_chain(&ALL);
}

#[test]
fn disks_that_hold_only_copies_are_named() {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "early");
    lab.wipe(&[1, 2, 3, 4]);
    lab.start(&ALL);
    assert_waits(&mut lab, &ALL, "blank_disks n1,n2,n3,n4");
    lab.wipe(&[0]);
    lab.start(&[0]);
    assert_waits(&mut lab, &ALL, "only_copies");
}

#[test]
fn a_replaced_process_that_is_needed_is_named_and_an_order_ends_the_wait() {
    let mut lab = Lab::founded(1);
    lab.pause(&[4]);
    let spare = lab.add_machine(4);
    lab.split(&[&[0, 1, 2, 3, spare]]);
    lab.start(&[spare]);
    lab.await_chain(&[0, 1, 2, 3, spare]);
    lab.kill(&[spare]);
    lab.split(&[&ALL]);
    lab.start(&[1, 2, 3]);
    lab.resume(&[4]);
    assert_waits(&mut lab, &[0], "replaced_process n4");
    lab.start(&[4]);
    assert_waits(&mut lab, &[0], "replaced_process n4");
    lab.recover(&ALL);
}

/// A heartbeat has room for only eight ancestors.
#[test]
fn a_disk_that_missed_ten_recoveries_rejoins() {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "early");
    lab.kill(&[4]);
    for _ in 0..10 {
        lab.start(&ALL[..4]);
        lab.recover(&ALL[..4]);
    }
    lab.set(0, "key", "late");
    lab.start(&[4]);
    assert_waits(&mut lab, &ALL, "none");
    lab.await_chain(&ALL);
    assert_eq!((lab.get(4, "key"), lab.exits()), ("late".into(), vec![]));
}

#[test]
fn an_order_that_cannot_succeed_does_not_hide_the_wait() {
    let mut lab = Lab::founded(1);
    lab.kill(&ALL);
    lab.start(&ALL[..4]);
    let order = lab.order(&ALL[..4]);
    lab.start(&[3]);
    lab.wait(Span::secs(3));
    assert_eq!(lab.ask(0, &order), "+OK");
    for _ in 0..40 {
        lab.wait(Span::millis(300));
        assert_eq!([0, 1, 2, 3].map(|it| lab.field(it, "wait")), ["absent_nodes"; 4]);
    }
}
