//! An open bug. A node whose entries are all lost on the way out, while its heartbeats arrive, is
//! never blamed: each new chain stalls, and as head it takes every repeated fetch for progress.

use crate::lab::Lab;

#[test]
#[should_panic(expected = "writes stopped")]
fn writes_go_on_without_a_node_that_can_send_no_entries() {
    let mut lab = Lab::founded(1);
    let middle = (1..5).find(|&it| lab.field(it, "role") == "middle").unwrap();
    lab.set(0, "key", "before");
    lab.lose(move |from, _, kind| from == middle && ["append", "fetched"].contains(&kind));
    assert!(lab.persist(0, "SET key during").is_some(), "writes stopped");
}
