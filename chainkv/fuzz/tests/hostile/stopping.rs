//! What a planned stop owes the node's own clients. A library repeats a pipeline that is answered in part.

use chainkv_core::Settings;
use chainkv_fuzz::Rig;
use reprise_host::{ConnId, Span};

#[test]
fn a_stop_without_a_chain_answers_what_waits_and_is_over_after_five_seconds() {
    let mut rig = Rig::serving(Settings { request_timeout_ms: 60_000, ..Settings::default() });
    let (writer, reader) = (rig.log_in(), rig.log_in());
    rig.partition(true);
    rig.send(writer, "SET key value\nPING\n".repeat(20).as_bytes());
    rig.send(reader, b"READMODE CLOCKFREE\nGET key\nGET unfini");
    rig.begin_stop();
    rig.wait(Span::secs(5));
    assert!(rig.has_stopped() && rig.is_closed(writer) && rig.is_closed(reader));
    let mut words = |conn| {
        let replies = rig.ask(conn, "");
        replies.lines().map(|it| it.split(' ').next().unwrap()).collect::<Vec<_>>().join(" ")
    };
    assert_eq!(words(writer), format!("-UNKNOWN{}", " -UNAVAILABLE".repeat(39)));
    assert_eq!(words(reader), "+OK -UNAVAILABLE");
}

#[test]
fn a_pipeline_that_is_still_arriving_is_not_closed_between_two_commands() {
    let mut rig = Rig::serving(Settings::default());
    let (conn, packet) = (rig.log_in(), "INCR count\n".repeat(100));
    rig.begin_stop();
    for number in 1..=100 {
        assert!(rig.send(conn, packet.as_bytes()), "it was closed before packet {number}");
        rig.wait(Span::millis(30));
        let heard = rig.ask(conn, "");
        assert!(number < 100 || heard.ends_with(":10000\r\n"));
    }
    rig.wait(Span::secs(1));
    assert!(rig.has_stopped());
}

#[test]
fn a_client_that_sends_one_pipeline_after_another_is_soon_closed_between_two() {
    let mut rig = Rig::serving(Settings::default());
    let (conn, packet) = (rig.log_in(), "INCR count\n".repeat(100));
    let (mut sent, mut answered) = (0, 0);
    rig.begin_stop();
    for _ in 0..200 {
        let has_more_to_send = sent % 700 > 0 || answered == sent;
        sent += 100 * usize::from(has_more_to_send && rig.send(conn, packet.as_bytes()));
        rig.wait(Span::millis(10));
        answered += rig.ask(conn, "").matches(':').count();
    }
    assert!(rig.has_stopped() && answered == sent && sent % 700 == 0, "{answered} of {sent}");
}

#[test]
fn a_shared_connection_that_is_never_quiet_does_not_delay_a_stop() {
    let mut rig = Rig::serving(Settings::default());
    let (conn, mut sent, mut answered) = (rig.log_in(), 0, 0);
    rig.begin_stop();
    for _ in 0..200 {
        sent += usize::from(rig.send(conn, b"INCR count\n"));
        rig.wait(Span::millis(10));
        answered += rig.ask(conn, "").matches(':').count();
    }
    assert!(rig.has_stopped() && answered == sent, "{answered} of {sent}");
}

/// The first end is beyond what a node reads ahead, and the second takes it many turns.
#[test]
fn a_stop_that_runs_out_of_time_refuses_all_the_rest_of_a_pipeline() {
    let set = format!("SET long {}\n", "v".repeat(60_000));
    for end in [set.repeat(50), "PING\n".repeat(10_000)] {
        let mut rig = Rig::serving(Settings::default());
        let conn = rig.log_in();
        let pipeline = format!("{set}{}{end}", "GET long\n".repeat(3_000));
        let (mut pieces, mut heard) =
            (pipeline.as_bytes().chunks(16 << 10).peekable(), String::new());
        rig.crowd_output(true);
        rig.begin_stop();
        while !rig.has_stopped() {
            while pieces.next_if(|piece| rig.send(conn, piece)).is_some() {}
            rig.wait(Span::millis(100));
            heard.extend(rig.ask(conn, "").lines().filter_map(|line| line.chars().next()));
        }
        assert_eq!(heard.replace('$', "").len(), pipeline.lines().count());
        assert!(heard.ends_with('-'), "it did not run out of time");
    }
}

/// The replies to long reads come a few at a time, and each caller sends again at once.
#[test]
fn a_shared_connection_that_always_has_commands_waiting_does_not_delay_a_stop() {
    let mut rig = Rig::serving(Settings::default());
    let (conn, mut waiting) = (rig.log_in(), 0);
    rig.ask(conn, &format!("SET long {}\n", "v".repeat(60_000)));
    rig.begin_stop();
    for _ in 0..200 {
        while waiting < 8 && rig.send(conn, b"MULTI\nGET long\nINCR count\nEXEC\n") {
            waiting += 1;
        }
        rig.wait(Span::millis(10));
        waiting -= rig.ask(conn, "").matches(':').count();
    }
    assert!(rig.has_stopped());
}

/// Repeats a transaction until it is closed, awaiting each reply. Gives the command that got none.
fn closed_at<'a>(rig: &mut Rig, conn: ConnId, commands: &[&'a str]) -> &'a str {
    let is_unanswered = |command: &&&str| {
        rig.send(conn, command.as_bytes());
        loop {
            rig.wait(Span::millis(10));
            if !rig.ask(conn, "").is_empty() {
                return false;
            } else if rig.is_closed(conn) {
                return true;
            }
        }
    };
    commands.iter().cycle().find(is_unanswered).unwrap()
}

#[test]
fn a_client_that_awaits_each_command_is_soon_closed_between_two_transactions() {
    let long = format!("SET note {}\n", "v".repeat(1_000));
    for body in [&["DECR from\n", "INCR to\n"][..], &["INCR to\n"], &[&long]] {
        let mut rig = Rig::serving(Settings::default());
        let (conn, commands) = (rig.log_in(), [&["MULTI\n"], body, &["EXEC\n"]].concat());
        rig.begin_stop();
        assert_eq!(closed_at(&mut rig, conn, &commands), "MULTI\n");
        rig.wait(Span::millis(250));
        assert!(rig.has_stopped());
    }
}

#[test]
fn a_transaction_that_outlasts_a_stop_is_refused_up_to_its_end() {
    let mut rig = Rig::serving(Settings::default());
    let conn = rig.log_in();
    rig.ask(conn, "MULTI\n");
    rig.begin_stop();
    rig.wait(Span::millis(8_800));
    for command in ["DECR a\n", "INCR b\n", "DECR c\n", "INCR d\n", "EXEC\n"] {
        assert!(rig.ask(conn, command).starts_with("-UNAVAILABLE"), "{command}");
    }
}

#[test]
fn input_that_waits_for_a_stopping_node_is_not_taken_for_silence() {
    let mut rig = Rig::serving(Settings::default());
    let (conn, packet) = (rig.log_in(), "INCR count\n".repeat(100));
    rig.begin_stop();
    for number in 0..10 {
        assert!(rig.send_unnoticed(conn, packet.as_bytes(), Span::millis(500)), "packet {number}");
        rig.hear(conn);
    }
}
