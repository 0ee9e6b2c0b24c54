//! A node that hung, was replaced, and resumes.

use crate::lab::Lab;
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
    let mut lab = with_node_4_replaced();
    let disks = [0, 1].map(|machine| lab.disk(machine));
    lab.split(&[&[0, 1, NEW], &[2, 3]]);
    lab.await_chain(&[0, 1, NEW]);
    lab.set(0, "key", "acknowledged");

    // The replacement is now the only intact replica.
    [0, 1].into_iter().for_each(|machine| lab.put_disk(machine, &disks[machine]));
    lab.start(&[0, 1]);
    lab.split(&[&[0, 1, 2, 3, OLD]]);
    lab.resume(&[OLD]);
    assert_eq!(lab.persist(2, "GET key"), None);
    lab.split(&[&[0, 1, 2, 3, NEW]]);
    assert_eq!(lab.get(2, "key"), "acknowledged");
}
