//! Limits on clients that `store::clients` leaves out, and requests that take the store long.

use super::*;
use acceptance::support::redis::encode;
use std::io::Write;

#[test]
fn reserved_keys_ids_cursors_and_slow_clients_are_treated_as_documented() {
    in_a_rack(|| {
        let cluster =
            Options::with(&[("checkpoint_bytes", 1 << 20), ("connections_max", 60)]).found();
        let [node, other, ..] = cluster.nodes;
        let (mut client, mut sender, mut reader) =
            (node.client(10.0), other.client(40.0), other.client(5.0));
        assert!(client.ask(format!("MSET a 1 b 2 c 3 big {}", "v".repeat(65536))).is_ok());
        sender.stream.write_all(b"*2\r\n$3\r\nGET\r\n").unwrap();
        reader.send(&["GET big"; 1000]);
        let began = now();

        let lines: [&[u8]; 3] = [
            b"SET \xffchainkv: 1",
            b"MGET k \xffchainkv:x",
            b"TRANSFER k \xffchainkv: 1 ID reserved",
        ];
        for line in lines {
            let bytes = encode(&Vec::from_iter(line.split(|it| *it == b' ')));
            assert_eq!(client.converse(&bytes, Client::receive).code(), Some("ERR"));
        }
        let replies = [0, 128, 129]
            .map(|size| client.ask(format!("TRANSFER k1 k2 1 ID {}", "i".repeat(size))));
        assert_eq!(replies.each_ref().map(Reply::code), [Some("ERR"), None, Some("ERR")]);
        assert_eq!(replies[1], Reply::Integer(0));

        let next_page =
            format!("SCAN {} COUNT 1", client.ask("SCAN 0 COUNT 1").parts()[0].text().unwrap());
        assert!(other.client(10.0).ask(&next_page).is_error(), "another process took the cursor");
        let scans =
            node.client(10.0).exchange(Mode::Auto, vec![Request::single("SCAN 0 COUNT 1"); 1100]);
        assert!(!client.ask(&next_page).is_error(), "{} other scans spoiled it", scans.len());

        sender.receive();
        let took = now() - began;
        assert!((29.0..33.0).contains(&took) && sender.receive().is_closed(), "after {took:.1} s");
        rest(began + 35.0 - now());
        assert!((0..1000).any(|_| reader.receive().is_closed()), "one that reads nothing may stay");
        cluster.close();
    });
}

#[test]
fn a_count_of_three_million_keys_is_exact_and_is_answered_in_time() {
    in_a_rack(|| {
        let cluster =
            Options { sync_micros: 1, ..Options::with(&[("request_timeout_ms", 500)]) }.found();
        let (mut client, keys) = (cluster.nodes[0].client(60.0), 3_000_000);
        for first in (0..keys).step_by(500) {
            let pairs = String::from_iter((first..first + 500).map(|it| format!(" {it:07} 1")));
            assert!(
                (0..30).any(|_| client.ask(format!("MSET{pairs}")).is_ok()),
                "no write succeeds"
            );
        }
        rest(1.0);
        for _ in 0..3 {
            let (began, reply) = (now(), client.ask("DBSIZE"));
            expect_within(1.0, began, now() - began, "DBSIZE");
            expect!(reply.is_error() || reply == Reply::Integer(keys), "DBSIZE gave {reply:?}");
        }
        cluster.close();
    });
}

#[test]
fn requests_that_name_many_long_cold_values_keep_no_other_waiting() {
    in_a_rack(|| {
        let cluster = Options::with(&[]).found();
        Ballast { keys: 4700, bytes: 65_000 }.write(cluster);
        let keys = |first, step| {
            Vec::from_iter((first..).step_by(step).take(512).map(ballast_key)).join(" ")
        };
        for (read, request) in [
            (1000, Request::single(format!("EXISTS {}", keys(0, 1)))),
            (200, Request::multi((0..8).map(|first| format!("DEL {}", keys(first, 8))))),
        ] {
            on_each(&cluster.nodes, Machine::crash)();
            let chain = cluster.settle();
            let speed_up =
                on_each(&chain, |it| it.spoil_disk(DiskFault { read, ..DiskFault::default() }));
            let pings = chain.map(|node| {
                let mut client = node.client(60.0);
                repeat(0.05, move || {
                    let began = now();
                    client.ask("PING");
                    (began, now() - began)
                })
            });
            rest(0.2);
            let long = chain[0].client(60.0).exchange(Mode::Auto, vec![request]).remove(0);
            let (began, took) = stop(pings).into_iter().max_by(|a, b| a.1.total_cmp(&b.1)).unwrap();
            expect_within(4.75, began, took, format_args!("PING beside {long}"));
            speed_up();
        }
        cluster.close();
    });
}
