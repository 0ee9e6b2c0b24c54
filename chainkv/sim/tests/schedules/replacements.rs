//! A node that hung, was replaced, and resumes.

use crate::lab::{ALL, Lab};
use crate::random::{Counter, seeds};
use crate::waits::{assert_waits, read_superseded};
use reprise::Span;

const OLD: usize = 4;
const NEW: usize = 5;

fn with_node_4_replaced() -> Lab {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "early");
    lab.pause(&[OLD]);
    assert_eq!(lab.add_machine(4), NEW);
    lab.split(&[&[0, 1, 2, 3, NEW]]);
    lab.start(&[NEW]);
    lab.await_chain(&[0, 1, 2, 3, NEW]);
    lab
}

fn only_the_replacement_serves(lab: &mut Lab) {
    lab.split(&[&[0, 1, OLD], &[2, 3, NEW]]);
    lab.resume(&[OLD, NEW]);
    assert_eq!(lab.persist(0, "SET key old"), None);
    lab.set(2, "key", "new");

    // The old process is as good as any other, once it has caught up and joined.
    lab.split(&[&[0, 1, 2, 3, NEW]]);
    lab.await_chain(&[0, 1, 2, 3, NEW]);
    lab.split(&[&[0, 1, 2, 3, OLD]]);
    lab.await_chain(&[0, 1, 2, 3, OLD]);
    lab.split(&[&[0, 1, OLD], &[2, 3, NEW]]);
    assert_eq!(lab.persist(2, "SET key lost"), None);
    assert_eq!(lab.get(OLD, "key"), "new");
}

#[test]
fn a_replaced_process_does_not_vote() {
    only_the_replacement_serves(&mut with_node_4_replaced());
}

#[test]
fn nodes_that_have_restarted_since_know_of_the_replacement() {
    let mut lab = with_node_4_replaced();
    lab.pause(&[NEW]);
    lab.await_chain(&[0, 1, 2, 3]);
    for machine in [0, 1] {
        (0..50).for_each(|_| lab.set(2, "filler", &"v".repeat(100)));
        lab.start(&[machine]);
        lab.await_chain(&[0, 1, 2, 3]);
    }
    only_the_replacement_serves(&mut lab);
}

#[test]
fn being_named_in_a_chain_that_never_starts_gives_no_vote_back() {
    let mut lab = with_node_4_replaced();
    lab.split(&[&[0, 1, NEW], &[2, 3]]);
    lab.await_chain(&[0, 1, NEW]);
    lab.set(0, "key", "acknowledged");

    // Nodes 2 and 3 and the old process are sealed and named, but can copy nothing.
    lab.lose(|_, to, kind| (2..=OLD).contains(&to) && ["fetched", "append"].contains(&kind));
    lab.split(&[&[0, 1, 2, 3, OLD]]);
    lab.resume(&[OLD]);
    lab.wait(Span::secs(10));
    lab.split(&[&[2, 3, OLD]]);
    lab.lose(|_, _, _| false);
    assert_eq!(lab.persist(2, "GET key"), None);
    lab.split(&[&[0, 1, 2, 3, OLD]]);
    assert_eq!(lab.get(2, "key"), "acknowledged");
}

#[test]
fn a_replaced_process_does_not_make_up_all_five() {
    the_old_machine_returns_beside_two_old_disks(|lab| lab.resume(&[OLD]));
}

#[test]
fn a_replaced_machine_that_boots_again_does_not_make_up_all_five() {
    the_old_machine_returns_beside_two_old_disks(|lab| lab.start(&[2, 3, OLD]));
}

#[test]
fn a_replaced_process_does_not_make_up_all_five_with_nodes_that_have_restarted() {
    the_old_machine_returns_beside_two_old_disks(|lab| {
        lab.start(&[2, 3]);
        lab.resume(&[OLD]);
    });
}

/// Only node 3 knows of the recovery, and it never heard the START.
#[test]
fn a_process_that_a_recovery_replaced_does_not_make_up_all_five() {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "early");
    let image = lab.disk(0);
    lab.pause(&[2]);
    lab.kill(&[0, 1, 3, 4]);
    lab.add_machine(2);
    lab.split(&[&[0, 1, 3, NEW]]);
    lab.start(&[0, 1, 3, NEW]);
    lab.wait(Span::secs(3));
    lab.lose(|_, to, kind| to == 3 && !["seal", "confirm"].contains(&kind));
    assert_eq!(lab.ask(0, &lab.order(&[0, 1, 3, NEW])), "+OK");
    lab.until(|lab| lab.field(3, "chain") != "none");
    lab.wait(Span::millis(100));
    lab.split(&[&[0, 1, NEW]]);
    lab.await_chain(&[0, 1, NEW]);
    lab.set(0, "key", "acknowledged");

    lab.kill(&[0, 1, NEW]);
    lab.put_disk(0, &image);
    lab.wipe(&[1]);
    lab.lose(|_, _, _| false);
    lab.split(&[&ALL]);
    lab.start(&[0, 1, 4]);
    lab.resume(&[2]);
    assert_eq!(lab.persist(3, "GET key"), None);
}

fn the_old_machine_returns_beside_two_old_disks(bring_back: fn(&mut Lab)) {
    let mut lab = with_node_4_replaced();
    let disks = [0, 1].map(|machine| lab.disk(machine));
    lab.split(&[&[0, 1, NEW], &[2, 3]]);
    lab.await_chain(&[0, 1, NEW]);
    lab.set(0, "key", "acknowledged");

    // The replacement is now the only intact replica.
    [0, 1].into_iter().for_each(|machine| lab.put_disk(machine, &disks[machine]));
    lab.start(&[0, 1]);
    lab.split(&[&[0, 1, 2, 3, OLD]]);
    bring_back(&mut lab);
    assert_eq!(lab.persist(2, "GET key"), None);
    lab.split(&[&[0, 1, 2, 3, NEW]]);
    assert_eq!(lab.get(2, "key"), "acknowledged");
}

/// Leaves a write on the replacement alone, which is off. Nodes 2 and 3 know of it only from their disks.
fn lose_the_rest_of_its_chain(lab: &mut Lab) {
    lab.kill(&[2, 3]);
    lab.await_chain(&[0, 1, NEW]);
    lab.set(0, "key", "acknowledged");
    lab.kill(&[NEW]);
    lab.wipe(&[0, 1]);
    lab.split(&[&[0, 1, 2, 3, OLD]]);
    lab.start(&[0, 1, 2, 3]);
}

fn only_the_replacement_makes_up_five(lab: &mut Lab) {
    assert_eq!(lab.persist(2, "GET key"), None);
    assert_waits(lab, &[0, 1, 2, 3, OLD], "replaced_process n4");
    lab.split(&[&[0, 1, 2, 3, NEW]]);
    lab.start(&[NEW]);
    assert_eq!(lab.get(2, "key"), "acknowledged");
}

#[test]
fn a_replaced_process_is_known_after_all_others_have_restarted() {
    let mut lab = with_node_4_replaced();
    lose_the_rest_of_its_chain(&mut lab);
    lab.resume(&[OLD]);
    only_the_replacement_makes_up_five(&mut lab);
}

#[test]
fn a_replaced_machine_that_boots_again_is_known_after_logs_are_trimmed() {
    let mut lab = with_node_4_replaced();
    (0..100).for_each(|_| lab.set(2, "filler", &"v".repeat(200)));
    lose_the_rest_of_its_chain(&mut lab);
    lab.start(&[OLD]);
    only_the_replacement_makes_up_five(&mut lab);
}

#[test]
fn nodes_that_only_confirmed_a_replacement_know_of_it_after_a_restart() {
    let mut lab = Lab::new(1);
    lab.settings.join_lag_entries = 16;
    lab.start(&ALL);
    lab.recover(&ALL);
    lab.split(&[&[0, 1, OLD], &[2, 3]]);
    lab.await_chain(&[0, 1, OLD]);
    (0..50).for_each(|_| lab.set(0, "key", "early"));
    // Node 3 can copy nothing, and so stays out. Node 2 is rolled back.
    let early = lab.disk(2);
    lab.lose(|_, to, kind| to == 3 && ["fetched", "snapshot_offer"].contains(&kind));
    lab.kill(&[OLD]);
    lab.add_machine(4);
    lab.split(&[&[0, 1, 2, 3, NEW]]);
    lab.start(&[NEW]);
    lab.await_chain(&[0, 1, 2, NEW]);
    lab.put_disk(2, &early);
    lose_the_rest_of_its_chain(&mut lab);
    lab.lose(|_, _, _| false);
    lab.start(&[OLD]);
    only_the_replacement_makes_up_five(&mut lab);
}

/// Leaves a write on the old machine of node 4 alone, which is off, beside a rolled-back disk and an empty
/// one. A new machine stands for it: empty, or with an earlier `copy` of its directory.
fn with_the_intact_machine_off(copy: bool) -> Lab {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "early");
    let disks = [0, OLD].map(|machine| lab.disk(machine));
    lab.kill(&[2, 3]);
    lab.await_chain(&[0, 1, OLD]);
    lab.set(0, "key", "acknowledged");
    lab.add_machine(4);
    lab.kill(&[OLD]);
    lab.put_disk(0, &disks[0]);
    lab.wipe(&[1]);
    if copy {
        lab.put_disk(NEW, &disks[1]);
    }
    lab.split(&[&[0, 1, 2, 3, NEW]]);
    lab.start(&[0, 1, 2, 3, NEW]);
    lab
}

fn put_the_old_machine_back(lab: &mut Lab) {
    lab.kill(&[NEW]);
    lab.split(&[&ALL]);
    lab.start(&[OLD]);
    lab.await_chain(&ALL);
}

#[test]
fn a_new_machine_does_not_make_up_all_five_whether_it_is_empty_or_has_an_old_copy() {
    for copy in [false, true] {
        let mut lab = with_the_intact_machine_off(copy);
        assert_waits(&mut lab, &[0, 1, 2, 3, NEW], "replaced_process n4");
        assert_eq!(lab.persist(2, "GET key"), None);
        put_the_old_machine_back(&mut lab);
        assert_eq!(lab.get(2, "key"), "acknowledged");
    }
}

#[test]
fn a_recovery_with_that_machine_leaves_the_write_in_superseded_files() {
    for copy in [false, true] {
        let mut lab = with_the_intact_machine_off(copy);
        lab.recover(&[2, 0, 1, 3, NEW]);
        put_the_old_machine_back(&mut lab);
        assert_eq!(read_superseded(&lab, OLD), "acknowledged");
    }
}

#[test]
fn a_new_machine_on_an_old_copy_does_not_make_up_five_that_were_all_rolled_back() {
    let (mut lab, present) = (Lab::founded(1), [0, 1, 2, 3, NEW]);
    lab.set(0, "key", "early");
    let disks = ALL.map(|machine| lab.disk(machine));
    lab.start(&ALL);
    lab.set(0, "key", "acknowledged");
    lab.kill(&ALL);
    lab.add_machine(4);
    present.iter().zip(&disks).for_each(|(&machine, disk)| lab.put_disk(machine, disk));
    lab.split(&[&present]);
    lab.start(&present);
    assert_waits(&mut lab, &present, "replaced_process n4");
    put_the_old_machine_back(&mut lab);
    assert_eq!(lab.get(2, "key"), "acknowledged");
}

#[test]
fn a_replaced_machine_does_not_make_up_five_though_every_disk_that_knew_of_that_is_lost() {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "early");
    let disks = ALL.map(|machine| lab.disk(machine));
    lab.add_machine(4);
    lab.kill(&[OLD]);
    lab.split(&[&[0, 1, 2, 3, NEW]]);
    lab.start(&[NEW]);
    lab.await_chain(&[0, 1, 2, 3, NEW]);
    lab.set(0, "key", "acknowledged");
    lab.kill(&[NEW]);
    (0..OLD).for_each(|machine| lab.put_disk(machine, &disks[machine]));
    lab.split(&[&ALL]);
    lab.start(&ALL);
    assert_waits(&mut lab, &ALL, "replaced_process n4");
    lab.split(&[&[0, 1, 2, 3, NEW]]);
    lab.start(&[NEW]);
    assert_eq!(lab.get(2, "key"), "acknowledged");
}

/// The chain that follows a death has only the others, so nothing asks for that machine any more.
#[test]
fn a_power_cut_needs_no_operator_if_the_chain_had_gone_on_without_the_replaced_machine() {
    let mut lab = Lab::founded(1);
    lab.kill(&[OLD]);
    lab.set(0, "key", "acknowledged");
    lab.wait(Span::secs(1));
    lab.add_machine(4);
    lab.split(&[&[0, 1, 2, 3, NEW]]);
    lab.start(&[0, 1, 2, 3, NEW]);
    assert_eq!(lab.get(2, "key"), "acknowledged");
}

/// Each cut falls a little later in the chain change that follows the one before.
#[test]
fn a_power_cut_needs_no_operator_wherever_it_falls_in_a_chain_change() {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "acknowledged");
    for step in 0..100 {
        lab.start(&ALL);
        lab.until(|lab| ALL.iter().any(|&machine| lab.is_proposing(machine)));
        lab.wait(Span::micros(150 * step));
    }
    lab.start(&ALL);
    assert_eq!(lab.get(2, "key"), "acknowledged");
}

#[test]
fn a_replacement_that_has_served_may_be_one_of_two_disks_lost_in_a_power_cut() {
    let mut lab = with_node_4_replaced();
    lab.wipe(&[0, NEW]);
    lab.start(&[0, 1, 2, 3, NEW]);
    assert_eq!(lab.get(2, "key"), "early");
}

/// Three nodes have two machines, of which either may stand for them, and any disk may be emptied.
#[test]
fn no_order_of_wipes_and_replacements_loses_a_count() {
    for seed in seeds() {
        println!("seed {seed}");
        let (mut lab, mut random) =
            (Lab::founded(seed), fastrand::Rng::with_seed(reprise::plan::salted(seed)));
        let (spares, mut counter) =
            ([2, 3, 4].map(|node| lab.add_machine(node)), Counter::default());
        let mut present = ALL;
        lab.split(&[&present]);
        for _ in 0..40 {
            let node = random.usize(..5);
            match random.u8(..10) {
                0 => lab.wipe(&[present[node]]),
                1 | 2 => lab.kill(&[present[node]]),
                3..=5 if node >= 2 => {
                    lab.pause(&[present[node]]);
                    present[node] = node + spares[node - 2] - present[node];
                    lab.split(&[&present]);
                    lab.resume(&present);
                }
                6 => lab.start(&present),
                _ => {
                    let off: Vec<_> =
                        present.into_iter().filter(|&it| !lab.is_running(it)).collect();
                    lab.start(&off);
                }
            }
            counter.load(&mut lab, present[random.usize(..5)], Span::millis(random.u64(..4_000)));
        }
        assert!(lab.exits().is_empty());
    }
}

#[test]
fn a_recovery_outlasts_every_machine_that_took_part() {
    the_absent_machines_return_beside(|lab| lab.add_machine(0));
}

#[test]
fn a_recovery_outlasts_the_disk_of_the_only_old_machine_that_took_part() {
    the_absent_machines_return_beside(|lab| {
        lab.wipe(&[0]);
        0
    });
}

fn the_absent_machines_return_beside(empty_machine: fn(&mut Lab) -> usize) {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "early");
    lab.kill(&ALL[1..]);
    let recovered = [0, lab.add_machine(1), lab.add_machine(2)];
    lab.split(&[&recovered]);
    lab.start(&recovered);
    lab.recover(&recovered);
    lab.set(0, "key", "acknowledged");
    lab.kill(&recovered);
    let present = [empty_machine(&mut lab), 1, 2, 3, 4];
    lab.split(&[&present]);
    lab.start(&present);
    assert_eq!(lab.persist(3, "GET key"), None, "the old history serves");
}
