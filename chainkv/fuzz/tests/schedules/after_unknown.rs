//! What a connection's next commands wait for after `UNKNOWN`.

use crate::lab::{ALL, Lab};
use reprise_host::{ConnId, Span};

/// A connection whose write has just got `UNKNOWN`, and whose read comes next. Writes through its
/// node are still being lost, while reads through it work.
fn after_unknown() -> (Lab, ConnId) {
    let mut lab = Lab::founded(1);
    let node = ALL.into_iter().find(|&it| lab.field(it, "role") == "middle").unwrap();
    lab.set(node, "key", "0");
    lab.lose(|_, _, kind| kind == "submit");
    let conn = lab.send(node, "SET key 1\r\nPING\r\nGET key");
    lab.until(|lab| lab.reply(conn).is_some());
    assert_eq!(lab.get(node, "key"), "0");
    lab.wait(Span::secs(1));
    assert_eq!(lab.reply(conn).unwrap(), "+PONG");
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
    let conn = lab.send(node, "SET key 1\r\nPING\r\nGET key\r\nPING\r\nGET key");
    lab.wait(Span::secs(11));
    assert_eq!(lab.reply(conn).unwrap(), "+PONG");
    lab.lose(|_, _, _| false);
    lab.wait(Span::secs(1));
    assert_eq!(lab.reply(conn).unwrap(), "0");
}
