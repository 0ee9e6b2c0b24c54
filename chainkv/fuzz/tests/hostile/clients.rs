//! Clients that are unauthenticated, slow or too many.

use chainkv_core::Settings;
use chainkv_fuzz::{PASSWORD, Rig};
use reprise_host::Span;

fn usual() -> Rig {
    Rig::serving(Settings::default())
}

fn set(key: &str, bytes: usize) -> String {
    format!("SET {key} {}\n", "v".repeat(bytes))
}

#[test]
fn an_unauthenticated_client_gets_few_guesses_and_little_room() {
    let mut rig = usual();
    let (guesser, hoarder) = (rig.connect(), rig.connect());
    let replies = rig.ask(guesser, &format!("{}AUTH {PASSWORD}\n", "AUTH guess\n".repeat(100)));
    assert_eq!((replies.lines().count(), replies.matches("-WRONGPASS").count()), (16, 16));
    assert!(rig.ask(hoarder, &"x".repeat(5_000)).starts_with("-NOAUTH"));
    assert!(rig.is_closed(guesser) && rig.is_closed(hoarder));
    assert_eq!(rig.metric("denials_total"), 16);
}

#[test]
fn strangers_take_no_memory_from_clients() {
    let mut rig = Rig::serving(Settings { client_bytes: 8 << 20, ..Settings::default() });
    let blanks = rig.connect();
    assert!(rig.ask(blanks, &" \n".repeat(2_500)).starts_with("-NOAUTH") && rig.is_closed(blanks));
    for _ in 0..3_000 {
        let stranger = rig.connect();
        rig.send(stranger, &[b' '; 4_000]);
    }
    let (client, request) = (rig.log_in(), set("k", 60_000));
    let (first, second) = request.split_at(30_000);
    assert_eq!(rig.ask(client, first) + &rig.ask(client, second), "+OK\r\n");
}

#[test]
fn a_long_pipeline_of_local_commands_takes_turns_and_is_answered_in_order() {
    let mut rig = usual();
    let (flooder, bystander) = (rig.log_in(), rig.log_in());
    let echoes: String = (10_000..15_000).map(|n| format!("INFO\nECHO {n}\n")).collect();
    rig.send(flooder, format!("INCR n\n{echoes}INCR n\n").as_bytes());
    let mut heard = rig.hear(flooder);
    assert!(heard.len() < 100_000, "one handler wrote {} bytes", heard.len());
    rig.send(bystander, b"PING\n");
    assert_eq!(rig.hear(bystander), b"+PONG\r\n");

    heard.extend(rig.ask(flooder, "").bytes());
    let heard = String::from_utf8(heard).unwrap();
    assert!(heard.lines().filter_map(|line| line.parse::<u32>().ok()).eq(10_000..15_000));
    assert!(heard.starts_with(":1\r\n") && heard.ends_with(":2\r\n"));
}

#[test]
fn the_slow_are_sent_away_and_the_idle_are_not() {
    let mut rig = usual();
    let [silent, trickler, idle, busy] = [rig.connect(), rig.log_in(), rig.log_in(), rig.log_in()];
    rig.send(busy, b"PI");
    for _ in 0..31 {
        assert!(!rig.is_closed(silent) && !rig.is_closed(trickler));
        rig.send(trickler, b"x");
        assert_eq!(rig.ask(busy, "NG\nPI"), "+PONG\r\n");
        rig.wait(Span::secs(1));
    }
    assert!(rig.is_closed(silent) && rig.is_closed(trickler));
    assert!(rig.hear(trickler).starts_with(b"-UNAVAILABLE"));
    assert!(!rig.is_closed(idle) && !rig.is_closed(busy));
}

#[test]
fn a_client_is_not_slow_because_its_node_stood_still() {
    let mut rig = usual();
    let conn = rig.log_in();
    rig.send(conn, b"PI");
    rig.wait(Span::secs(1));
    rig.pause(Span::secs(40));
    rig.wait(Span::ZERO);
    assert_eq!(rig.ask(conn, "NG\n"), "+PONG\r\n");
}

#[test]
fn only_unauthenticated_connections_are_closed_to_make_room() {
    let mut rig = Rig::serving(Settings { connections_max: 2, ..Settings::default() });
    let [first, unauthenticated, second] = [rig.log_in(), rig.connect(), rig.log_in()];
    let third = rig.connect();
    assert_eq!(rig.hear(third), b"-ERR max number of clients reached\r\n");
    assert_eq!(
        [first, unauthenticated, second, third].map(|it| rig.is_closed(it)),
        [false, true, false, true]
    );
}

#[test]
fn unfinished_requests_share_one_budget() {
    let client_bytes = 8 << 20;
    let mut rig = Rig::serving(Settings { client_bytes, ..Settings::default() });
    let modest = rig.log_in();
    rig.send(modest, b"GET foun");
    for _ in 0..100 {
        let hoarder = rig.log_in();
        rig.send(hoarder, &[b'x'; 900_000]);
        assert!(rig.metric("client_bytes") <= client_bytes);
    }
    assert_eq!(rig.metric(r#"evictions_total{reason="overload"}"#), 91);
    assert_eq!(rig.ask(modest, "ded\n"), "$1\r\n1\r\n");
}

#[test]
fn clients_that_outrun_the_chain_are_made_to_wait_and_lose_nothing() {
    let mut rig = Rig::serving(Settings { client_bytes: 8 << 20, ..Settings::default() });
    let (clients, command) = ([(); 50].map(|()| rig.log_in()), set("k", 8_000));
    rig.partition(true);
    let sent =
        clients.map(|conn| (0..500).take_while(|_| rig.send(conn, command.as_bytes())).count());
    assert!(sent.iter().sum::<usize>() < 500, "{sent:?}");
    rig.partition(false);
    rig.wait(Span::secs(1));
    assert_eq!(clients.map(|conn| rig.ask(conn, "")), sent.map(|count| "+OK\r\n".repeat(count)));
}

#[test]
fn a_command_that_had_to_queue_still_fails_on_time_and_says_how() {
    let mut rig = Rig::serving(Settings { lanes: 1, ..Settings::default() });
    let [first, second, third, reader] = [(); 4].map(|()| rig.log_in());
    rig.partition(true);
    rig.send(first, b"INCR n\n");
    rig.send(reader, b"GET n\n");
    rig.wait(Span::secs(1));
    rig.send(second, b"MULTI\nINCR n\nINCR n\nEXEC\n");
    rig.wait(Span::secs(3));
    rig.send(third, b"INCR n\n");
    rig.wait(Span::millis(1_750));
    assert!(
        rig.hear(first).starts_with(b"-UNKNOWN") && rig.hear(reader).starts_with(b"-UNAVAILABLE")
    );
    let replies = rig.ask(second, "");
    assert!(replies.lines().count() == 4 && replies.contains("QUEUED\r\n-UNKNOWN"), "{replies}");
    assert_eq!(rig.hear(third), b"");
}

#[test]
fn a_transaction_is_whole_or_nothing_and_bounded() {
    let mut rig = usual();
    let (conn, other) = (rig.log_in(), rig.log_in());
    rig.ask(conn, "MULTI\nINCR n\nGET n\n");
    assert_eq!(rig.ask(other, "GET n\n"), "$-1\r\n");
    assert_eq!(rig.ask(conn, "EXEC\nINCR n\n"), "*2\r\n:1\r\n$1\r\n1\r\n:2\r\n");
    for flaw in [
        "NONSENSE\n".into(),
        "MULTI\n".into(),
        "INCR n\n".repeat(5_000),
        set("k", 60_000).repeat(20),
    ] {
        let replies = rig.ask(conn, &format!("MULTI\nINCR n\n{flaw}INCR n\nEXEC\n"));
        assert!(replies.lines().last().unwrap().starts_with("-EXECABORT"));
    }
    assert!(rig.ask(conn, "MULTI\nINCR n\nDISCARD\nGET n\n").ends_with("+OK\r\n$1\r\n2\r\n"));

    rig.ask(conn, &set("long", 60_000));
    let replies = rig.ask(conn, &format!("MULTI\n{}INCR n\nEXEC\n", "GET long\n".repeat(20)));
    assert!(replies.matches("only this read failed").count() == 3 && replies.ends_with(":3\r\n"));
}

#[test]
fn long_values_come_in_order_and_no_faster_than_they_are_read() {
    let mut rig = usual();
    let conn = rig.log_in();
    rig.ask(conn, &(set("a", 60_000) + &set("b", 1)));
    let refusal = rig.ask(conn, &format!("MGET{}\nGET b\n", " a".repeat(100)));
    assert!(refusal.ends_with("only this read failed\r\n$1\r\nv\r\n"), "{refusal}");

    let expected = rig.ask(conn, "GET a\nMGET b a\n").repeat(1_000);
    let mut heard = rig.ask(conn, &"GET a\nMGET b a\n".repeat(1_000));
    assert!(heard.len() < expected.len() / 3);
    for _ in 0..10 {
        rig.wait(Span::secs(1));
        heard += &rig.ask(conn, "");
    }
    assert!(heard == expected);
}

#[test]
fn long_reads_do_not_starve_a_short_one() {
    for greed in ["GET a\n".repeat(500), format!("MGET{}\n", " a".repeat(15)).repeat(30)] {
        let mut rig = usual();
        let (modest, greedy) = (rig.log_in(), [(); 30].map(|()| rig.log_in()));
        rig.ask(modest, &(set("a", 60_000) + &set("b", 1)));
        greedy.iter().for_each(|&conn| _ = rig.send(conn, greed.as_bytes()));
        rig.wait(Span::millis(500));
        for _ in 0..4 {
            assert_eq!(rig.ask(modest, "GET b\n"), "$1\r\nv\r\n");
            rig.wait(Span::millis(500));
            // Nor does one long read starve another. The first had the tail to itself, and is done.
            assert!(greedy[1..].iter().all(|&conn| rig.hear(conn).len() > 60_000));
        }
    }
}

#[test]
fn a_long_read_that_goes_ahead_changes_nobodys_deadline() {
    for has_late_reader in [false, true] {
        let mut rig = Rig::serving(Settings { lanes: 1, ..Settings::default() });
        let [first, early, late, greedy] = [(); 4].map(|()| rig.log_in());
        rig.ask(greedy, &set("a", 60_000));
        rig.ask(greedy, &format!("MGET{}\n", " a".repeat(15)));
        rig.partition(true);
        rig.send(first, b"GET b\n");
        rig.wait(Span::secs(1));
        rig.send(early, b"GET b\n");
        rig.wait(Span::secs(3));
        if has_late_reader {
            rig.send(late, b"GET b\n");
        }
        rig.send(greedy, b"GET a\n");
        rig.wait(Span::millis(1_750));
        assert!(rig.hear(early).starts_with(b"-UNAVAILABLE"), "it was kept waiting");
        assert!(rig.hear(greedy).is_empty() && rig.hear(late).is_empty(), "it failed too soon");
    }
}

#[test]
fn metrics_need_a_secret_and_count_what_happened() {
    let mut rig = usual();
    let unauthenticated = rig.connect();
    assert_eq!(rig.ask(unauthenticated, "GET /metrics HTTP/1.1\r\n"), "");
    assert!(rig.ask(unauthenticated, "\r\n").starts_with("HTTP/1.1 401"));
    assert_eq!(rig.metric("chain_members"), 5);
    let conn = rig.log_in();
    rig.ask(conn, "GET a\nGET b\nREADMODE CLOCKFREE\nGET c\nPING\nGET d\nINCR a\n");
    assert_eq!(rig.metric(r#"commands_total{outcome="logged_read"}"#), 1);
    assert_eq!(rig.metric(r#"commands_total{outcome="lease_read"}"#), 2);
    assert_eq!(rig.metric(r#"commands_total{outcome="clock_free_read"}"#), 1);
    assert_eq!(rig.metric(r#"command_seconds_count{kind="write"}"#), 1);
}

#[test]
fn libraries_find_a_server_that_takes_writes_and_counts_its_commands() {
    let mut rig = usual();
    let conn = rig.log_in();
    assert!(rig.ask(conn, "INFO replication\n").contains("\r\nrole:master\r\n"));
    let list = rig.ask(conn, "COMMAND LIST\n");
    assert!(list.contains("\r\ntransfer\r\n"));
    assert_eq!(rig.ask(conn, "COMMAND COUNT\n"), format!(":{}\r\n", list.matches('$').count()));
}
