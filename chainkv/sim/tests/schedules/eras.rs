//! A quorum of five may have forgotten STARTs that never committed, and a disk may bring one back.

use crate::lab::{ALL, Lab};
use reprise::Span;

fn epoch(lab: &Lab, machine: usize) -> u64 {
    lab.field(machine, "last_position")[1..].split('.').next().unwrap().parse().unwrap()
}

/// Such a disk returns in a power cut, once a later chain has committed `fillers` and one more write.
fn a_forgotten_start_returns(fillers: usize) {
    let mut lab = Lab::founded(1);
    lab.set(0, "key", "early");
    let (early, first) = (ALL.map(|it| lab.disk(it)), epoch(&lab, 0));
    lab.lose(|_, _, kind| kind == "append");
    lab.kill(&[3, 4]);
    let mut three = [0, 1, 2];
    for starts in 1..=5 {
        lab.until(|lab| three.iter().any(|&it| epoch(lab, it) >= first + starts));
    }
    three.sort_by_key(|&it| epoch(&lab, it));
    let [rolled_back, _, furthest] = three;
    lab.kill(&three);
    let forgotten = lab.disk(furthest);
    lab.wipe(&three);
    lab.put_disk(rolled_back, &early[rolled_back]);
    lab.lose(|_, _, _| false);
    lab.start(&ALL);
    lab.await_chain(&ALL);
    (0..fillers).for_each(|_| lab.set(3, "filler", &"v".repeat(200)));
    lab.set(3, "key", "acknowledged");

    lab.kill(&ALL);
    lab.put_disk(furthest, &forgotten);
    lab.start(&ALL);
    lab.wait(Span::secs(5));
    assert_eq!(lab.get(3, "key"), "acknowledged");
    lab.await_chain(&ALL);
}

#[test]
fn a_forgotten_start_does_not_outrank_a_later_chain() {
    a_forgotten_start_returns(0);
}

#[test]
fn a_forgotten_start_does_not_block_nodes_that_have_checkpointed_past_it() {
    a_forgotten_start_returns(50);
}
