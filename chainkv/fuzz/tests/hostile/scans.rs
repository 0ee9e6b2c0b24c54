//! `DBSIZE`, `SCAN` and long reads beside other clients' work.

use chainkv_core::Settings;
use chainkv_fuzz::{PASSWORD, Rig};
use fastrand::Rng;
use reprise_host::{ConnId, Span};
use std::collections::BTreeSet;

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

/// The keys of a full scan, page by page.
fn pages(rig: &mut Rig, conn: ConnId, count: usize) -> Vec<Vec<String>> {
    let (mut pages, mut cursor) = (Vec::new(), String::from("0"));
    while pages.is_empty() || cursor != "0" {
        let reply = rig.ask(conn, &format!("SCAN {cursor} COUNT {count}\n"));
        cursor = reply.lines().nth(2).unwrap().into();
        pages.push(reply.lines().skip(5).step_by(2).map(String::from).collect());
    }
    pages
}

#[test]
fn a_scan_gives_each_key_once_wherever_it_and_its_deletion_lie() {
    for (seed, checkpoint_keys) in (0..).zip([16, 100, 1_500]) {
        let settings = Settings { checkpoint_keys, table_bytes: 1 << 10, ..Settings::default() };
        let (mut rig, mut random) = (Rig::serving(settings), Rng::with_seed(seed));
        let (conn, mut keys) = (rig.log_in(), BTreeSet::from([String::from("founded")]));
        for _ in 0..60 {
            let first = random.usize(..3_000);
            let some =
                Vec::from_iter((first..first + random.usize(1..200)).map(|it| it.to_string()));
            if random.bool() {
                assert_eq!(rig.ask(conn, &format!("MSET {} v\n", some.join(" v "))), "+OK\r\n");
                keys.extend(some);
            } else {
                assert!(rig.ask(conn, &format!("DEL {}\n", some.join(" "))).starts_with(':'));
                keys.retain(|key| !some.contains(key));
            }
            assert!(pages(&mut rig, conn, random.usize(20..300)).concat().iter().eq(&keys));
            rig.wait(Span::millis(100));
            if random.u8(..8) == 0 {
                assert_eq!(rig.ask(conn, "DBSIZE\n"), format!(":{}\r\n", keys.len()));
            }
        }
    }
}

#[test]
fn a_page_costs_about_the_same_however_many_keys_are_unsaved() {
    let [few, many] = [1_000, 200_000].map(|keys| {
        let mut rig = Rig::serving(Settings::default());
        let conn = rig.log_in();
        for first in (0..keys).step_by(500) {
            let pairs: String = (first..first + 500).map(|key| format!(" {key} v")).collect();
            assert_eq!(rig.ask(conn, &format!("MSET{pairs}\n")), "+OK\r\n");
        }
        let time_a_page = |_| {
            let began = std::time::Instant::now();
            assert!(rig.ask(conn, "SCAN 0\n").starts_with("*2"));
            began.elapsed()
        };
        (0..200).map(time_a_page).min().unwrap()
    });
    assert!(many < 10 * few, "{many:?}, against {few:?}");
}

pub fn set_long(rig: &mut Rig, conn: ConnId, key: &str) {
    let (length, value) = (key.len(), "x".repeat(65_536));
    let command = format!("*3\r\n$3\r\nSET\r\n${length}\r\n{key}\r\n$65536\r\n{value}\r\n");
    assert_eq!(rig.ask(conn, &command), "+OK\r\n");
}

#[test]
fn a_page_ends_within_a_long_range_of_deleted_values() {
    let mut rig = Rig::serving(Settings { checkpoint_keys: 200, ..Settings::default() });
    let (conn, long) = (rig.log_in(), Vec::from_iter((0..199).map(|it| format!("document{it}"))));
    long.iter().for_each(|key| set_long(&mut rig, conn, key));
    assert_eq!(rig.ask(conn, &format!("DEL {}\nSET last 1\n", long.join(" "))), ":199\r\n+OK\r\n");
    let pages = pages(&mut rig, conn, 1_000);
    assert_eq!(pages.concat(), ["founded", "last"]);
    assert!(pages.len() >= 3, "{pages:?}");
}

#[test]
fn long_reads_through_three_nodes_hold_up_no_short_read_through_a_fourth() {
    let mut rig = Rig::serving(Settings::default());
    let conns = [0, 1, 2, 3].map(|node| rig.connect_to(node, None));
    conns.iter().for_each(|&conn| _ = rig.ask(conn, &format!("AUTH {PASSWORD}\n")));
    set_long(&mut rig, conns[0], "long");
    let (reads, mut heard) = (format!("MGET{}\n", " long".repeat(16)).repeat(30), [0; 3]);
    conns[..3].iter().for_each(|&conn| assert!(rig.send(conn, reads.as_bytes())));
    let mut listen = |rig: &mut Rig| {
        for (&conn, heard) in conns.iter().zip(&mut heard) {
            *heard += (0..30).map(|_| rig.ask(conn, "").len()).sum::<usize>();
        }
        heard.map(|bytes| bytes >> 20)
    };
    assert_ne!(listen(&mut rig), [30; 3], "the tail's limit was not reached");
    assert_eq!(rig.ask(conns[3], "GET founded\n"), "$1\r\n1\r\n");
    rig.wait(Span::millis(250));
    assert_eq!(listen(&mut rig), [30; 3]);
}
