//! A recovery that has served keeps its writes when what came before it returns.

use crate::lab::{ALL, Lab};
use reprise::Span;

const LONG: Span = Span::secs(20);

/// Node 3 is then the one intact replica, though its disk still counts as blank.
#[test]
fn four_disks_that_go_back_past_a_recovery_do_not_serve_beside_a_blank_member() {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "early");
    let old_disks = ALL.map(|machine| lab.disk(machine));
    lab.wipe(&[0, 1, 2, 3]);
    lab.start(&ALL);
    lab.wait(Span::secs(3));
    lab.recover(&ALL);
    lab.set(0, "key", "late");

    let others = [0, 1, 2, 4];
    lab.wipe(&[3]);
    lab.await_chain(&others);
    lab.lose(|_, to, kind| to == 3 && kind == "append");
    lab.start(&[3]);
    lab.until(|lab| others.iter().any(|&other| is_starting_all_five(lab, other)));
    assert_eq!(lab.field(3, "blank"), "1");
    others.iter().for_each(|&machine| lab.put_disk(machine, &old_disks[machine]));
    lab.start(&others);
    lab.wait(LONG);
    lab.lose(|_, _, _| false);
    lab.wait(LONG);
    assert_ne!(lab.persist(0, "GET key").as_deref(), Some("early"));
    assert!(!lab.exits().contains(&3), "it has given its copy up");
}

fn is_starting_all_five(lab: &Lab, machine: usize) -> bool {
    lab.field(machine, "chain").split('>').count() == ALL.len()
        && lab.field(machine, "last_position").starts_with(&lab.field(machine, "promised"))
}

#[test]
fn a_paused_head_that_starts_an_overtaken_recovery_drops_nothing() {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "early");
    lab.split(&[&[0, 1, 2], &[3, 4]]);
    lab.start(&[0, 1]);
    let old = lab.field(0, "lineage");
    assert_eq!(lab.force(&[0, 1, 2]), "+OK");
    lab.until(|lab| [1, 2].iter().all(|&member| lab.field(member, "chain").starts_with("n0>")));
    lab.pause(&[0]);
    assert_eq!(lab.field(0, "lineage"), old, "it has yet to start its chain");

    lab.split(&[&ALL]);
    lab.recover(&[1, 2, 3, 4]);
    lab.set(3, "key", "late");
    lab.resume(&[0]);
    lab.wait(LONG);
    assert_eq!([1, 2, 3, 4].map(|machine| lab.get(machine, "key")), ["late"; 4]);
    assert_ne!(lab.persist(0, "GET key").as_deref(), Some("early"));
}
