//! `DBSIZE` and `SCAN` beside other clients' work.

use chainkv_core::Settings;
use chainkv_fuzz::Rig;
use fastrand::Rng;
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
