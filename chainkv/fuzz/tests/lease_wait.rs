//! A new chain takes no write while the old tail can still read by its lease. The rig's nodes are
//! never frozen, so they do read by the lease alone.

use chainkv_core::Settings;
use chainkv_fuzz::Rig;
use reprise_host::{ConnId, Span};

const OLD: &str = "$3\r\nold\r\n";

fn with_role(rig: &Rig, nodes: &[usize], role: &str) -> usize {
    *nodes.iter().find(|&&node| rig.field(node, "role") == role).expect("a chain serves")
}

/// Returns as soon as the write is acknowledged.
fn set(rig: &mut Rig, node: usize, value: &str) {
    let (conn, command) = (rig.log_in_at(node), format!("SET key {value}\n"));
    let mut reply = rig.ask(conn, &command);
    for _ in 0..2_000 {
        if reply == "+OK\r\n" {
            return;
        }
        rig.wait(Span::millis(10));
        reply = rig.ask(conn, if reply.is_empty() { "" } else { &command });
    }
    panic!("no chain took the write");
}

/// A connection to a tail that has just shown that it reads with no help from the others.
fn reader(rig: &mut Rig, tail: usize) -> ConnId {
    let conn = rig.log_in_at(tail);
    rig.partition(true);
    assert_eq!(rig.ask(conn, "GET key\n"), OLD);
    rig.partition(false);
    conn
}

#[test]
fn a_spare_with_the_tails_number_does_not_end_the_lease_wait() {
    let mut rig = Rig::serving(Settings::default());
    let [head, tail] = ["head", "tail"].map(|role| with_role(&rig, &[0, 1, 2, 3, 4], role));
    set(&mut rig, head, "old");
    let reader = reader(&mut rig, tail);
    let old_tail = rig.replace(tail);
    set(&mut rig, head, "new");
    rig.set_apart(&[tail]);
    rig.put_back(tail, old_tail);
    assert_ne!(rig.ask(reader, "GET key\n"), OLD);
}

/// The forced quorum holds the very process that was the tail of the last chain that it knows of.
#[test]
fn a_forced_recovery_waits_for_the_lease_of_a_chain_that_it_never_heard_of() {
    let mut rig = Rig::serving(Settings::default());
    let first_tail = with_role(&rig, &[0, 1, 2, 3, 4], "tail");
    let [behind, others @ ..] = [1, 2, 3, 4].map(|step| (first_tail + step) % 5);
    rig.set_apart(&[first_tail, behind]);
    set(&mut rig, others[0], "old");
    rig.wait(Span::secs(2));
    let [wiped, tail] = ["head", "tail"].map(|role| with_role(&rig, &others, role));
    let reader = reader(&mut rig, tail);
    rig.replace(wiped);
    let named = [first_tail, behind, wiped];
    rig.set_apart(&named);
    rig.recover(&named);
    set(&mut rig, first_tail, "new");
    assert_ne!(rig.ask(reader, "GET key\n"), OLD);
}
