//! Pipelines whose replies wait to be read. A library would repeat one whose connection ended early.

use chainkv_core::Settings;
use chainkv_fuzz::Rig;
use reprise_host::{ConnId, CutOff, Span};

const VALUE_BYTES: usize = 60_000;

fn echo() -> String {
    format!("*2\r\n$4\r\nECHO\r\n${VALUE_BYTES}\r\n{}\r\n", "v".repeat(VALUE_BYTES))
}

fn count_replies(output: &str) -> usize {
    output.lines().filter(|line| !line.starts_with('$')).count()
}

/// The reads go to the tail after `PING`, and through the log otherwise.
#[test]
fn the_rest_of_a_batch_waits_for_its_client_to_read() {
    for (between, answer) in [("PING\n", "+PONG\r\n"), ("", "")] {
        let mut rig = Rig::serving(Settings::default());
        let (conn, value) = (rig.log_in(), "v".repeat(VALUE_BYTES));
        assert_eq!(rig.ask(conn, &format!("SET long {value}\n")), "+OK\r\n");
        rig.crowd_output(true);
        let gets = "GET long\n".repeat(100);
        rig.send(conn, format!("INCR count\n{between}{gets}INCR count\n").as_bytes());
        let mut heard = String::new();
        for _ in 0..15 {
            // Longer than a request may take.
            rig.wait(Span::secs(5));
            let part = rig.ask(conn, "");
            assert!(part.len() < 3 << 19, "{} bytes were waiting", part.len());
            heard += &part;
        }
        let values = format!("${VALUE_BYTES}\r\n{value}\r\n").repeat(100);
        assert!(heard == format!(":1\r\n{answer}{values}:2\r\n"));
    }
}

/// Sends, and reads nothing, until commands are being dropped. Gives how many it sent.
fn refused_pipeline() -> (Rig, ConnId, usize) {
    let mut rig = Rig::serving(Settings { client_bytes: 8 << 20, ..Settings::default() });
    let (conn, mut sent) = (rig.log_in(), 0);
    rig.crowd_output(true);
    while sent < 100 {
        match rig.send(conn, echo().as_bytes()) {
            true => sent += 1,
            false => rig.wait(Span::millis(250)),
        }
    }
    rig.crowd_output(false);
    (rig, conn, sent)
}

#[test]
fn a_refused_pipeline_is_closed_only_once_it_has_ended() {
    let (mut rig, conn, mut sent) = refused_pipeline();
    let mut heard = String::new();
    // It pauses while it has yet to read. Once it reads, the end is still on its way.
    for pause in [Span::secs(5), Span::secs(1)] {
        for _ in 0..4 {
            rig.wait(pause);
            assert!(rig.send(conn, echo().as_bytes()), "it was closed while it was sending");
            sent += 1;
        }
        heard += &rig.ask(conn, "");
    }
    heard += &rig.ask(conn, "");
    assert!(heard.ends_with("all after it had no effect\r\n"));
    assert_eq!(count_replies(&heard), sent);
    rig.wait(Span::secs(3));
    assert!(rig.is_closed(conn));
}

#[test]
fn a_connection_that_stays_in_use_is_not_refused_for_ever() {
    let (mut rig, conn, _) = refused_pipeline();
    for _ in 0..35 {
        rig.wait(Span::secs(1));
        rig.ask(conn, "PING\n");
    }
    assert!(rig.is_closed(conn));
}

/// Sends a pipeline of long reads while others leave their replies unread.
fn crowded_pipeline(gets: usize) -> (Rig, ConnId) {
    let mut rig = Rig::serving(Settings::default());
    let conn = rig.log_in();
    assert_eq!(rig.ask(conn, &format!("SET long {}\n", "v".repeat(VALUE_BYTES))), "+OK\r\n");
    rig.crowd_output(true);
    rig.send(conn, format!("INCR count\nPING\n{}", "GET long\n".repeat(gets)).as_bytes());
    (rig, conn)
}

/// Reads all that has come at this interval, for this many times. Gives the number of replies.
fn read_every(rig: &mut Rig, conn: ConnId, interval: Span, times: usize) -> usize {
    let read = |_| {
        rig.wait(interval);
        count_replies(&rig.ask(conn, ""))
    };
    (0..times).map(read).sum()
}

/// When time is up, the first client's batch is under way, and the second's is paused.
#[test]
fn a_planned_stop_answers_every_command_though_others_leave_replies_unread() {
    for (interval, times) in [(Span::millis(10), 1_000), (Span::secs(10), 1)] {
        let (mut rig, conn) = crowded_pipeline(5_000);
        rig.begin_stop();
        let replies = read_every(&mut rig, conn, interval, times);
        assert!(rig.has_stopped() && rig.is_closed(conn));
        assert_eq!(replies, 5_002);
    }
}

#[test]
fn a_fast_reader_is_not_slowed_by_others_that_leave_replies_unread() {
    let (mut rig, conn) = crowded_pipeline(200);
    let replies = read_every(&mut rig, conn, Span::millis(1), 1_000);
    assert!(replies == 202, "it was held up, and had {replies} replies in a second");
}

#[test]
fn metrics_count_refusals_and_each_client_that_is_sent_away_once() {
    let (mut rig, conn, _) = refused_pipeline();
    let refusals = (rig.ask(conn, "") + &rig.ask(conn, "")).matches("-UNAVAILABLE").count();
    assert!(refusals > 0);
    assert_eq!(rig.metric(r#"commands_total{outcome="unavailable"}"#), refusals as u64);
    let (slow, greedy) = (rig.log_in(), rig.log_in());
    rig.cut_off_client(conn, CutOff::Slow);
    rig.cut_off_client(slow, CutOff::Slow);
    rig.cut_off_client(greedy, CutOff::Overload);
    assert_eq!(rig.metric(r#"evictions_total{reason="slow"}"#), 1);
    assert_eq!(rig.metric(r#"evictions_total{reason="overload"}"#), 2);
}
