//! What a connection's next commands wait for after `UNKNOWN`.

use crate::lab::{ALL, Lab};
use reprise::test::{Connection, Span};

/// A stray `EXEC` ends a batch, and is answered without waiting since it fails.
const STRAY_EXEC: &str = "-ERR EXEC or DISCARD without MULTI";

/// A connection whose write has just got `UNKNOWN`, and whose read comes next. Writes through its
/// node are still being lost, while reads through it work.
fn after_unknown() -> (Lab, Connection) {
    let mut lab = Lab::founded(1);
    let node = ALL.into_iter().find(|&it| lab.field(it, "role") == "middle").unwrap();
    lab.set(node, "key", "0");
    lab.lose(|_, _, kind| kind == "submit");
    let conn = lab.send(node, "SET key 1\r\nEXEC\r\nGET key");
    lab.until(|lab| lab.reply(conn).is_some());
    assert_eq!(lab.get(node, "key"), "0");
    lab.wait(Span::secs(1));
    assert_eq!(lab.reply(conn).unwrap(), STRAY_EXEC);
    (lab, conn)
}

#[test]
fn a_held_read_is_unavailable_at_its_deadline() {
    let (mut lab, conn) = after_unknown();
    lab.wait(Span::secs(4));
    assert!(lab.reply(conn).unwrap().starts_with("-UNAVAILABLE"));
}

#[test]
fn the_hold_ends_although_no_client_writes() {
    let (mut lab, conn) = after_unknown();
    lab.lose(|_, _, _| false);
    lab.wait(Span::secs(1));
    assert_eq!(lab.reply(conn).unwrap(), "0");
}

/// The first empty request has timed out too by the time that the second read is held.
#[test]
fn the_hold_outlasts_the_empty_request() {
    let (mut lab, _) = after_unknown();
    let node = ALL.into_iter().find(|&it| lab.field(it, "role") == "middle").unwrap();
    let conn = lab.send(node, "SET key 1\r\nEXEC\r\nGET key\r\nEXEC\r\nGET key");
    lab.wait(Span::secs(11));
    assert_eq!(lab.reply(conn).unwrap(), STRAY_EXEC);
    lab.lose(|_, _, _| false);
    lab.wait(Span::secs(1));
    assert_eq!(lab.reply(conn).unwrap(), "0");
}

/// Gives the last reply to commands whose first write gets `UNKNOWN`, and how many entries follow.
fn entries_after_unknown(commands: &str) -> (String, u64) {
    let mut lab = Lab::founded(1);
    let node = ALL.into_iter().find(|&it| lab.field(it, "role") == "middle").unwrap();
    lab.set(node, "key", "0");
    let last_index = |lab: &Lab| lab.field(node, "last_index").parse::<u64>().unwrap();
    let before = last_index(&lab);
    lab.lose(|_, _, kind| kind == "submit");
    let conn = lab.send(node, commands);
    lab.until(|lab| lab.reply(conn).is_some());
    lab.lose(|_, _, _| false);
    lab.wait(Span::secs(2));
    (lab.reply(conn).unwrap(), last_index(&lab) - before)
}

#[test]
fn an_idle_connection_costs_no_entry() {
    assert_eq!(entries_after_unknown("SET key 1\r\nEXEC"), (STRAY_EXEC.into(), 0));
}

#[test]
fn a_held_write_waits_for_no_other_request() {
    assert_eq!(entries_after_unknown("SET key 1\r\nEXEC\r\nSET key 2"), ("+OK".into(), 1));
}
