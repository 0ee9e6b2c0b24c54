//! Pipelines that are long, or hold a long request. A library would repeat one whose connection is
//! closed, or whose send stands still for five seconds.

use chainkv_core::Settings;
use chainkv_fuzz::Rig;
use reprise_host::{ConnId, Span};

fn list(words: &[&str]) -> String {
    let bulks = words.iter().map(|word| format!("${}\r\n{word}\r\n", word.len()));
    format!("*{}\r\n{}", words.len(), bulks.collect::<String>())
}

/// Sends as redis-py does.
fn send_all(rig: &mut Rig, conn: ConnId, pipeline: &str) {
    for piece in pipeline.as_bytes().chunks(6_000) {
        let is_taken = (0..50).any(|_| {
            let is_taken = rig.send(conn, piece);
            rig.wait(Span::millis(if is_taken { 0 } else { 100 }));
            is_taken
        });
        assert!(is_taken, "the send stood still");
    }
}

fn first_words(replies: &str) -> String {
    replies.lines().map(|it| it.split(' ').next().unwrap()).collect::<Vec<_>>().join(" ")
}

#[test]
fn a_command_with_very_many_keys_gets_an_error_and_keeps_its_connection() {
    let mut rig = Rig::serving(Settings::default());
    let (conn, many) = (rig.log_in(), list(&[vec!["MGET"], vec!["k"; 140_000]].concat()));
    send_all(&mut rig, conn, &format!("INCR n\n{many}MULTI\nINCR n\n{many}EXEC\nINCR n\n"));
    assert_eq!(first_words(&rig.ask(conn, "")), ":1 -ERR +OK +QUEUED -ERR -EXECABORT :2");
    rig.wait(Span::secs(5));
    assert!(!rig.is_closed(conn));
}

#[test]
fn a_request_that_is_too_large_closes_its_connection_only_after_its_pipeline() {
    let value = "*1\r\n$4\r\nPING\r\n".repeat(200_000);
    for words in [vec!["SET", "k", &value, "NX"], vec!["DEL"; 150_000], vec!["DEL"; 400_000]] {
        let mut rig = Rig::serving(Settings::default());
        let (conn, large) = (rig.log_in(), list(&words));
        send_all(&mut rig, conn, &format!("INCR n\n{large}INCR n\n{large}INCR n\n"));
        assert_eq!(
            first_words(&rig.ask(conn, "")),
            format!(":1 -ERR{}", " -UNAVAILABLE".repeat(3))
        );
        rig.wait(Span::millis(500));
        assert!(rig.is_closed(conn));
    }
}

fn writes(mebibytes: usize) -> String {
    format!("SET k {}\n", "v".repeat(1_017)).repeat(mebibytes << 10)
}

/// With no chain, commands are as slow as can be.
fn send_slow_pipelines(clients: usize, mebibytes: usize) {
    let mut rig = Rig::serving(Settings { request_timeout_ms: 60_000, ..Settings::default() });
    let conns: Vec<_> = (0..clients).map(|_| rig.log_in()).collect();
    rig.partition(true);
    conns.iter().for_each(|&conn| send_all(&mut rig, conn, &writes(mebibytes)));
    rig.partition(false);
    rig.wait(Span::secs(10));
    for conn in conns {
        assert!(rig.ask(conn, "") == "+OK\r\n".repeat(mebibytes << 10));
    }
}

#[test]
fn slow_pipelines_are_each_taken_in_up_to_their_quota() {
    send_slow_pipelines(2, 31);
}

#[test]
#[should_panic(expected = "the send stood still")]
fn known_issue_a_slow_pipeline_beyond_its_quota_stands_still() {
    send_slow_pipelines(1, 40);
}

#[test]
fn pipelines_whose_replies_wait_are_not_refused_within_their_quota() {
    let mut rig = Rig::serving(Settings::default());
    let conns = [rig.log_in(), rig.log_in()];
    rig.crowd_output(true);
    let pipeline = list(&["ECHO", &"v".repeat(60_000)]).repeat(2) + &writes(31);
    conns.iter().for_each(|&conn| send_all(&mut rig, conn, &pipeline));
    rig.crowd_output(false);
    for conn in conns {
        let replies = rig.ask(conn, "") + &rig.ask(conn, "");
        assert_eq!(replies.matches("+OK").count(), 31 << 10);
    }
}
