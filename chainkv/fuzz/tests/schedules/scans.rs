//! `DBSIZE` and `SCAN` beside other work, and on a slow network.

use crate::lab::{ALL, Lab};
use chainkv_core::Settings;
use chainkv_fuzz::Rig;
use fastrand::Rng;
use reprise_host::Span;
use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

#[test]
fn a_count_of_many_keys_is_answered_within_the_time_limit() {
    let mut lab = Lab::founded(1);
    for first in (0..70_000).step_by(500) {
        let pairs: String = (first..first + 500).map(|key| format!(" {key:05} v")).collect();
        assert_eq!(lab.persist(0, &format!("MSET{pairs}")).as_deref(), Some("+OK"));
    }
    let head = ALL.into_iter().find(|&it| lab.field(it, "role") == "head").unwrap();
    // The tail's first answer gets through after three seconds, and no other does.
    let may_pass = Rc::new(Cell::new(false));
    let gate = may_pass.clone();
    lab.lose(move |_, _, kind| kind == "read_done" && !gate.take());
    let conn = lab.send(head, "DBSIZE");
    lab.wait(Span::secs(3));
    may_pass.set(true);
    lab.wait(Span::millis(1_750));
    assert_eq!(lab.reply(conn).as_deref(), Some(":70000"));
}

#[test]
fn a_count_that_outlasts_its_client_and_its_checkpoint_serves_later_ones() {
    let mut lab = Lab::founded(1);
    let small = std::mem::take(&mut lab.settings);
    lab.start(&ALL);
    lab.await_chain(&ALL);
    // The store's own keys are many too, so neither kind is quickly counted.
    for first in (0..40_000).step_by(250) {
        let pair = |key| format!("SET {key:05} v\r\nTRANSFER nobody bob 1 ID {key}\r\n");
        let conn = lab.send(0, &((first..first + 250).map(pair).collect::<String>() + "PING"));
        lab.until(|lab| lab.reply(conn).as_deref() == Some("+PONG"));
    }
    lab.settings = Settings { cache_bytes: 64 << 10, checkpoint_bytes: 4 << 20, ..small };
    lab.settings.checkpoint_keys = 16;
    lab.start(&ALL);
    lab.await_chain(&ALL);
    lab.wait(Span::secs(3));
    lab.read_time = Span::millis(250);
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
fn the_count_is_exact_wherever_the_keys_lie_and_however_many_are_the_stores_own() {
    for (seed, table_bytes) in (0..4).zip([256, 1 << 20].into_iter().cycle()) {
        let settings = Settings { checkpoint_bytes: 1 << 10, table_bytes, ..Settings::default() };
        let (mut rig, mut random) = (Rig::serving(settings), Rng::with_seed(seed));
        let (conn, mut keys) = (rig.log_in(), BTreeSet::from([b"founded".to_vec()]));
        for step in 0..400 {
            let prefix = [&b"k"[..], b"\xffchainkv", b"\xffchainkv;"][random.usize(..3)];
            let key = [prefix, random.u8(..40).to_string().as_bytes()].concat();
            let bulk = [format!("${}\r\n", key.len()).as_bytes(), &key, b"\r\n"].concat();
            let command = match random.u64(..3 + seed / 2 * 5) {
                0 | 1 => {
                    keys.insert(key);
                    [&b"*3\r\n$3\r\nSET\r\n"[..], &bulk, b"$1\r\nv\r\n"].concat()
                }
                2 => {
                    keys.remove(&key);
                    [&b"*2\r\n$3\r\nDEL\r\n"[..], &bulk].concat()
                }
                _ => format!("TRANSFER nobody bob 1 ID {step}\r\n").into(),
            };
            rig.send(conn, &command);
            assert!(!rig.ask(conn, "").starts_with('-'));
            assert_eq!(rig.ask(conn, "DBSIZE\n"), format!(":{}\r\n", keys.len()));
        }
    }
}

#[test]
fn a_cursor_outlives_other_clients_scans() {
    let mut rig = Rig::serving(Settings::default());
    let [staying, leaving, other] = [(); 3].map(|()| rig.log_in());
    rig.ask(staying, "MSET a 1 b 2 c 3\n");
    let cursors = [staying, leaving]
        .map(|conn| rig.ask(conn, "SCAN 0 COUNT 1\n").lines().nth(2).unwrap().to_owned());
    rig.leave(leaving);
    assert!(!rig.ask(other, &"SCAN 0 COUNT 1\n".repeat(1_100)).contains('-'));
    for _ in 0..1_100 {
        let conn = rig.log_in();
        rig.ask(conn, "SCAN 0 COUNT 1\n");
        rig.leave(conn);
    }
    for cursor in cursors {
        assert!(rig.ask(staying, &format!("SCAN {cursor} COUNT 1\n")).ends_with("\r\nb\r\n"));
    }
}
