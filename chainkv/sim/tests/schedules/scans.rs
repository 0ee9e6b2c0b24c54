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
