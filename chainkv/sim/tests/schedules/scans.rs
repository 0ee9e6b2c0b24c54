//! `DBSIZE` and `SCAN` beside other work, and on a slow network.

use crate::lab::{ALL, Lab};
use chainkv_core::Settings;
use reprise::Span;

#[test]
fn a_count_of_many_keys_is_answered_within_the_time_limit() {
    let mut lab = Lab::founded(1);
    for first in (0..70_000).step_by(500) {
        let pairs: String = (first..first + 500).map(|key| format!(" {key:05} v")).collect();
        assert_eq!(lab.persist(0, &format!("MSET{pairs}")).as_deref(), Some("+OK"));
    }
    let head = ALL.into_iter().find(|&it| lab.field(it, "role") == "head").unwrap();
    // The tail's first answer gets through after three seconds, and no other does.
    lab.lose(|_, _, kind| kind == "read_done");
    let (conn, end) = (lab.send(head, "DBSIZE"), lab.now() + Span::millis(4_750));
    lab.wait(Span::secs(3));
    lab.lose(|_, _, _| false);
    let sent = lab.seen().sent_to(head, "read_done");
    while lab.now() < end && lab.seen().sent_to(head, "read_done") == sent {
        lab.wait(Span::micros(400));
    }
    lab.lose(|_, _, kind| kind == "read_done");
    lab.wait(end.saturating_sub(lab.now()));
    assert_eq!(lab.reply(conn).as_deref(), Some(":70000"));
}

#[test]
fn a_count_that_outlasts_its_client_and_its_checkpoint_serves_later_ones() {
    let mut lab = Lab::founded(1);
    let small = std::mem::take(&mut lab.settings);
    lab.settings.checkpoint_bytes = 1 << 20;
    lab.start(&ALL);
    lab.await_chain(&ALL);
    // The store's own keys are many too, so neither kind is quickly counted.
    for first in (0..40_000).step_by(250) {
        // Runs that overlap take longest.
        let keys = (first..first + 250).map(|number| number * 7_919 % 40_000);
        let pair = |key| format!("SET {key:05} {key:0100}\r\nTRANSFER nobody bob 1 ID {key}\r\n");
        let conn = lab.send(0, &(keys.map(pair).collect::<String>() + "PING"));
        lab.story().await_reply(conn, |bytes| bytes.ends_with(b"+PONG\r\n"));
    }
    lab.settings = Settings { cache_bytes: 64 << 10, checkpoint_bytes: 4 << 20, ..small };
    lab.settings.checkpoint_keys = 16;
    lab.start(&ALL);
    lab.await_chain(&ALL);
    lab.wait(Span::secs(3));
    ALL.into_iter().for_each(|machine| lab.slow_reads(machine, Span::millis(10)));
    let replies = (0..16).map(|round| {
        let pairs: String = (0..20).map(|key| format!(" new{round:02}-{key} v")).collect();
        assert_eq!(lab.ask(0, &format!("MSET{pairs} 39999 again")), "+OK");
        assert_eq!(lab.ask(0, &format!("DEL {round:05}")), ":1");
        // Every other count meets a checkpoint that is under way.
        lab.wait(Span::secs(round % 2));
        let reply = lab.ask(0, "DBSIZE");
        assert!(reply.starts_with('-') || reply == format!(":{}", 40_019 + 19 * round), "{reply}");
        reply
    });
    let replies: Vec<_> = replies.collect();
    assert!(replies[0].starts_with("-UNAVAILABLE"), "the first count is too fast for this test");
    assert!(replies[6..].iter().all(|reply| reply.starts_with(':')), "{replies:?}");
}

#[test]
fn many_counts_and_scans_wait_for_no_retry_and_hold_up_no_other_read() {
    let mut lab = Lab::with_latencies(1, Span::micros(100), Span::millis(30));
    lab.recover(&ALL);
    lab.set(0, "only", "v");
    let commands = ["SCAN 0", "DBSIZE"].into_iter().cycle().take(40).zip(ALL.into_iter().cycle());
    let conns = Vec::from_iter(commands.map(|(command, machine)| lab.send(machine, command)));
    lab.wait(Span::millis(3));
    let gets = ALL.map(|machine| lab.send(machine, "EXISTS only"));
    lab.wait(Span::millis(10));
    assert!(gets.iter().all(|&conn| lab.reply(conn).as_deref() == Some(":1")));
    lab.wait(Span::millis(450));
    let replies = Vec::from_iter(conns.into_iter().map(|conn| lab.reply(conn)));
    assert!(
        replies.iter().all(|it| it.as_ref().is_some_and(|it| !it.starts_with('-'))),
        "{replies:?}"
    );
}

/// A chain whose keys, from 00000 on, are all on the disk and too many for the cache.
fn with_cold_keys(keys: usize, then: Settings) -> Lab {
    let mut lab = Lab::founded(1);
    lab.settings = Settings { checkpoint_keys: 500, table_bytes: 2 << 10, ..Settings::default() };
    lab.start(&ALL);
    lab.await_chain(&ALL);
    set_all(&mut lab, keys, &"v".repeat(100));
    lab.wait(Span::secs(3));
    lab.settings = Settings { cache_bytes: 16 << 10, ..then };
    lab.start(&ALL);
    lab.await_chain(&ALL);
    lab.wait(Span::secs(3));
    ALL.into_iter().for_each(|machine| lab.slow_reads(machine, Span::millis(3)));
    lab
}

fn set_all(lab: &mut Lab, keys: usize, value: &str) {
    for first in (0..keys).step_by(500) {
        let pairs: String = (first..first + 500).map(|key| format!(" {key:05} {value}")).collect();
        assert_eq!(lab.persist(0, &format!("MSET{pairs}")).as_deref(), Some("+OK"));
    }
}

#[test]
fn a_count_does_not_begin_again_with_all_the_unsaved_keys() {
    let mut lab = with_cold_keys(4_000, Settings::default());
    assert_eq!(lab.persist(0, "DBSIZE").as_deref(), Some(":4000"));
    set_all(&mut lab, 4_000, "new");
    lab.wait(Span::secs(30));
    assert_eq!(lab.ask(0, "DBSIZE"), ":4000");
}

#[test]
#[should_panic(expected = "-UNAVAILABLE")]
fn known_issue_a_later_count_times_out_after_a_burst_of_writes_to_cold_keys() {
    let mut lab = with_cold_keys(4_000, Settings::default());
    assert!(lab.persist(0, "DBSIZE").is_some_and(|it| it == ":4000"));
    set_all(&mut lab, 4_000, "new");
    assert_eq!(lab.ask(0, "DBSIZE"), ":4000");
}

#[test]
fn a_count_that_was_given_up_begins_again_and_is_exact() {
    let mut lab = with_cold_keys(4_000, Settings { checkpoint_keys: 400, ..Settings::default() });
    assert_eq!(lab.persist(0, "DBSIZE").as_deref(), Some(":4000"));
    lab.story().tell(&reprise::test::Story::new().reaches("count.given_up"));
    // Each checkpoint's keys take far longer to look up than to write.
    for round in 0..4 {
        set_all(&mut lab, 4_000 + 500 * round, "new");
        assert_eq!(lab.persist(0, "DEL 00007").as_deref(), Some(":1"));
        assert_eq!(lab.persist(0, "DBSIZE"), Some(format!(":{}", 3_999 + 500 * round)));
    }
}

#[test]
fn a_cold_read_that_outlasts_many_checkpoints_ends_and_has_what_they_saved() {
    let mut lab =
        with_cold_keys(1_000, Settings { checkpoint_bytes: 1 << 10, ..Settings::default() });
    let keys: String = (0..1_000).step_by(10).map(|key| format!(" {key:05}")).collect();
    let (conn, mut deleted) = (lab.send(1, &format!("EXISTS{keys}")), 0);
    while lab.reply(conn).is_none() {
        if deleted < 3 {
            assert_eq!(lab.ask(0, &format!("DEL {:05}", 10 * deleted)), ":1");
            deleted += 1;
        }
        lab.set(0, "hot", &"x".repeat(2_000));
        lab.wait(Span::millis(40));
    }
    assert_eq!(lab.reply(conn).as_deref(), Some(":97"));
}
