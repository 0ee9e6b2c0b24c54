//! A node that hung, was replaced, and resumes.

use crate::lab::{ALL, Lab};
use crate::random::{Counter, seeds};
use crate::waits::assert_waits;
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
    assert_waits(lab, &[0, 1, 2, 3, OLD], "blank_disks n0,n1,n4");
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

/// Three nodes have two machines, of which either may stand for them, and any disk may be emptied.
#[test]
fn no_order_of_wipes_and_replacements_loses_a_count() {
    for seed in seeds() {
        println!("seed {seed}");
        let (mut lab, mut random) = (Lab::founded(seed), fastrand::Rng::with_seed(seed));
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

/// No machine that is present has heard of the recovery, so this looks like a power cut and one lost disk.
#[test]
#[should_panic(expected = "the old history serves")]
fn known_issue_a_recovery_outlasts_every_machine_that_took_part() {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "early");
    lab.kill(&ALL[1..]);
    let recovered = [0, lab.add_machine(1), lab.add_machine(2)];
    lab.split(&[&recovered]);
    lab.start(&recovered);
    lab.recover(&recovered);
    lab.set(0, "key", "acknowledged");
    lab.kill(&recovered);
    let present = [lab.add_machine(0), 1, 2, 3, 4];
    lab.split(&[&present]);
    lab.start(&present);
    assert_eq!(lab.persist(3, "GET key"), None, "the old history serves");
}
