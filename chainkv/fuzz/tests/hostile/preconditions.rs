//! Commands that must wait for a write whose outcome is unknown, or that need the lease.

use chainkv_core::Settings;
use chainkv_fuzz::Rig;
use reprise_host::{ConnId, Span};

fn after_unknown() -> (Rig, ConnId) {
    let mut rig = Rig::serving(Settings::default());
    let conn = rig.log_in();
    rig.partition(true);
    assert!(last_reply(&mut rig, conn, "INCR n\n").starts_with("-UNKNOWN"));
    (rig, conn)
}

/// The last line that comes within the time that a node may take.
fn last_reply(rig: &mut Rig, conn: ConnId, commands: &str) -> String {
    rig.send(conn, commands.as_bytes());
    rig.wait(Span::millis(4_750));
    rig.ask(conn, "").lines().last().unwrap_or_default().into()
}

#[test]
fn no_command_succeeds_until_an_unknown_write_is_settled() {
    for (commands, success) in [
        ("PING\n", "+PONG"),
        ("READMODE CLOCKFREE\n", "+OK"),
        ("MULTI\nEXEC\n", "*0"),
        ("MULTI\nINCR m\nDISCARD\n", "+OK"),
        ("QUIT\n", "+OK"),
    ] {
        let (mut rig, conn) = after_unknown();
        for _ in 0..2 {
            assert!(last_reply(&mut rig, conn, commands).starts_with("-UNAVAILABLE"), "{commands}");
        }
        let other = rig.log_in();
        assert_eq!(last_reply(&mut rig, other, commands), success);
        rig.partition(false);
        rig.wait(Span::secs(10));
        assert_eq!(last_reply(&mut rig, conn, commands), success);
    }
}

#[test]
fn a_transaction_of_lease_reads_is_refused_while_clocks_differ() {
    let mut rig = Rig::serving(Settings::default());
    let conn = rig.log_in();
    let reading = ["GET n\n", "MULTI\nGET n\nEXEC\n", "MULTI\nEXISTS n\nMGET n\nEXEC\n"];
    rig.set_clock_ahead(2, Span::secs(5));
    assert_eq!(last_reply(&mut rig, conn, "READMODE LEASE\nMULTI\nGET n\nINCR n\nEXEC\n"), ":1");
    for commands in reading {
        assert!(last_reply(&mut rig, conn, commands).starts_with("-NOLEASE"), "{commands}");
    }
    assert_eq!(rig.metric(r#"commands_total{outcome="no_lease"}"#), 3);
    rig.set_clock_ahead(2, Span::ZERO);
    rig.wait(Span::secs(1));
    assert_eq!(reading.map(|commands| last_reply(&mut rig, conn, commands)), ["1"; 3]);
}

#[test]
fn a_transaction_is_not_forgotten_behind_reads_that_are_answered_in_part() {
    let mut rig = Rig::serving(Settings { lanes: 1, ..Settings::default() });
    let conns @ [first, long, last] = [(); 3].map(|()| rig.log_in());
    conns.iter().for_each(|&conn| _ = rig.ask(conn, "READMODE LEASE\n"));
    rig.ask(first, &format!("SET long {}\n", "v".repeat(60_000)));
    rig.partition(true);
    rig.send(first, b"GET n\n");
    rig.send(long, "GET long\n".repeat(100).as_bytes());
    rig.partition(false);
    assert_eq!(last_reply(&mut rig, last, "MULTI\nGET founded\nEXEC\n"), "1");
}

#[test]
fn a_lease_that_has_run_out_is_not_reported() {
    let mut rig = Rig::serving(Settings::default());
    let leases = |rig: &Rig| (0..5).filter(|&node| rig.status(node).contains("lease:1")).count();
    assert_eq!(leases(&rig), 1);
    rig.partition(true);
    rig.wait(Span::millis(1_250));
    assert_eq!(leases(&rig), 0);
}
