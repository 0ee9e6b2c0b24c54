//! The replies and limits that a client is promised.

use super::*;
use acceptance::support::redis;
use std::io::Read;

/// Each command, and after `>` its reply. It leaves the store empty. `#` makes an ID new.
const DIALOGUE: &str = "GET a > nil; SET a 1 XX > nil; SET a 1 NX > OK; SET a 2 NX > nil
    SET a 2 IFEQ 7 > nil; set a 2 ifeq 1 > OK; SET none 2 IFEQ 1 > nil; SET a 3 EX 5 > ERR
    SET a 3 NX XX > ERR; SET a > ERR; LPUSH a 1 > ERR; MSET b 1 c 2 b 3 > OK; MSET b 9 c > ERR
    MGET a b z a > [$2 $3 nil $2]; EXISTS a a z > :2; DEL c c z > :1
    INCR n > :1; DECRBY n 5 > :-4; DECR n > :-5; SET n 9223372036854775807 > OK; INCR n > ERR
    DECRBY z -9223372036854775808 > ERR; SET word x > OK; INCR word > ERR; INCRBY a x > ERR
    TRANSFER a z 3 ID #0 > :0; TRANSFER a z 0 ID #1 > ERR; TRANSFER a z -1 ID #2 > ERR
    TRANSFER a z 1 > ERR; TRANSFER a n 1 ID #3 > ERR
    TRANSFER a word 1 ID #4 > ERR; TRANSFER a a 1 ID #5 > :1; MGET a n z > [$2 $9223372036854775807 nil]
    TRANSFER a z 2 ID #6 > :1; MGET a z > [$0 $2]
    EXEC > ERR; DISCARD > ERR; WATCH a > ERR
    MULTI > OK; INCR a > QUEUED; INCR word > QUEUED; GET a > QUEUED; EXEC > [:1 ERR $1]
    MULTI > OK; INCR a > QUEUED; NONSENSE > ERR; EXEC > EXECABORT
    MULTI > OK; INCR a > QUEUED; DISCARD > OK; MULTI > OK; EXEC > []
    READMODE CLOCKFREE > OK; GET a > $1; READMODE FAST > ERR; READMODE AUTO > OK
    HELLO 4 > NOPROTO; PING > PONG; ECHO x > $x; DEL a b n z word > :5";

#[test]
fn every_command_answers_as_documented_through_any_node_pipelined_or_not() {
    isolated(|t| {
        let cluster = Local(t);
        let _supervisor = cluster.serve("");
        let dialogue = |round: String| {
            let lines = DIALOGUE.split([';', '\n']).map(|it| it.trim().split_once(" > ").unwrap());
            Vec::from_iter(lines.map(|(line, reply)| (line.replace('#', &round), reply)))
        };
        for node in 0..5 {
            let mut client = cluster.client(node);
            assert!(node != 2 || client.ask("HELLO 3").contains("$proto :3"));
            dialogue(format!("{node}-single-"))
                .iter()
                .for_each(|(line, reply)| assert_eq!(&client.ask(line), reply, "{line}"));
            // The same again, all at once, and cut at random bytes.
            let dialogue = dialogue(format!("{node}-pipelined-"));
            let bytes = Vec::from_iter(dialogue.iter().flat_map(|(line, _)| encode(line)));
            let mut cuts =
                fastrand::Rng::with_seed(node as u64).choose_multiple(0..bytes.len(), node * 20);
            cuts.extend([0, bytes.len()]);
            cuts.sort();
            cuts.windows(2).for_each(|cut| client.send(&bytes[cut[0]..cut[1]]));
            dialogue.iter().for_each(|(line, reply)| assert_eq!(&client.reply(), reply, "{line}"));
            assert_eq!([client.ask("QUIT"), client.reply()], ["OK", CLOSED]);
        }

        let (mut client, every_byte) = (cluster.client(0), &Vec::from_iter(0..=255)[..]);
        client.send(&redis::encode(&[b"MSET", every_byte, b"", b"", every_byte]));
        assert_eq!(client.reply(), "OK");
        client.send(&redis::encode(&[b"MGET", every_byte, b""]));
        // An array of values is spelled just as a command is.
        let wanted = redis::encode(&[b"", every_byte]);
        let mut got = vec![0; wanted.len()];
        client.connection.raw().read_exact(&mut got).unwrap();
        assert_eq!(got, wanted);
        client.send(b"SET plain text\r\nSET plain \"quoted\"\r\n");
        assert_eq!([(); 3].map(|()| client.reply()), ["OK", "ERR", CLOSED]);
    });
}

fn transaction(client: &mut Client, commands: &[&str]) -> String {
    client
        .send(&Vec::from_iter([&["MULTI"], commands, &["EXEC"]].concat().iter().flat_map(encode)));
    (0..=commands.len()).for_each(|_| _ = client.reply());
    client.reply()
}

#[test]
fn all_within_a_limit_works_and_all_beyond_it_gets_an_error_and_has_no_effect() {
    isolated(|t| {
        let cluster = Local(t);
        let _supervisor = cluster.serve("--set=connections_max=40");
        let (client, large) = (&mut cluster.client(0), "x".repeat(64 << 10));
        let many = |command: &str, words: &str, count| {
            command.to_owned() + &format!(" {words}").repeat(count)
        };
        let values = |count| vec![format!("${large}"); count].join(" ");
        for (line, reply) in [
            (format!("SET {large} {large}"), "OK"),
            (format!("GET {large}"), &values(1)),
            (format!("SET v {large}"), "OK"),
            (format!("SET {large}x 1"), "ERR"),
            (format!("SET no {large}x"), "ERR"),
            (many("EXISTS", "v", 512), ":512"),
            (many("EXISTS", "v", 513), "ERR"),
            (many("MSET", "no 1", 513), "ERR"),
            (many("MGET", "v", 63), &format!("[{}]", values(63))),
            (many("MGET", "v", 64), "ERR"),
            (many("MSET", &format!("v {large}"), 15), "OK"),
        ] {
            assert!(client.ask(&line) == reply, "{line:.40} ({} bytes)", line.len());
        }
        let counted = Vec::from_iter((1..=4096).map(|it| format!(":{it}"))).join(" ");
        assert_eq!(transaction(client, &["INCR n"; 4096]), format!("[{counted}]"));
        assert_eq!(transaction(client, &["INCR no"; 4097]), "EXECABORT");
        assert_eq!(transaction(client, &[&*format!("SET no {large}"); 17]), "EXECABORT");
        let reply = transaction(client, &[&["GET v"; 20][..], &["INCR n"]].concat());
        assert!(reply[1..].starts_with(&values(15)) && reply.ends_with(" ERR ERR ERR :4097]"));
        assert_eq!(
            [client.ask(many("MSET", &format!("no {large}"), 17)), client.reply()],
            ["ERR", CLOSED]
        );
        for garbage in ["*1\r\n$-5\r\n", "*99999999999999999999\r\n", "*1\r\n$1\r\nxyz\r\n"] {
            let mut client = cluster.client(0);
            client.send(garbage.as_bytes());
            assert_eq!([client.reply(), client.reply()], ["ERR", CLOSED], "{garbage:?}");
        }
        assert_eq!(cluster.client(0).ask("GET no"), "nil");
        let mut open = Vec::new();
        for nth in 0..45 {
            open.push(cluster.client(1));
            assert_eq!(open[nth].ask("PING"), if nth < 40 { "PONG" } else { "ERR" });
        }
        let (mut slow, request) = (cluster.client(2), encode("SET no 1"));
        slow.send(&request[..request.len() - 3]);
        assert_eq!([slow.reply(), slow.reply()], ["UNAVAILABLE", CLOSED]);
    });
}

#[test]
fn with_no_chain_a_command_is_still_answered() {
    isolated(|t| {
        let cluster = Local(t);
        let _supervisor = cluster.serve("");
        cluster.pids(2..5).into_iter().for_each(|pid| send(pid, Signal::STOP));
        let replies = together(["SET a 1", "GET a", "PING"], |line| cluster.client(0).ask(line));
        assert!(["UNKNOWN", "UNAVAILABLE"].contains(&&*replies[0]), "{replies:?}");
        assert_eq!(replies[1..], ["UNAVAILABLE", "PONG"]);
        assert_eq!(cluster.status().0, 1);
        cluster.pids(2..5).into_iter().for_each(|pid| send(pid, Signal::CONT));
        cluster.await_all();
    });
}

#[test]
fn transfers_that_are_retried_by_id_while_nodes_die_take_effect_once() {
    isolated(|t| {
        let cluster = Local(t);
        let _supervisor = cluster.serve(SMALL);
        let nodes: String = (0..5).map(|it| format!(" 127.0.0.1:{}", Local::PORT + it)).collect();
        t.run(format!("chainkv-load preload --keys=1000 {nodes}"));
        let options = "--keys=1000 --connections=2 --rate=500 --transfers=300 --seconds=3600";
        let load = t.start(format!("chainkv-load run {options} {nodes}"));
        for places in [0..1, 2..3, 4..5, 0..5] {
            cluster.await_all();
            sleep(3000);
            let victims =
                cluster.pids(cluster.chain(0).into_iter().take(places.end).skip(places.start));
            victims.iter().for_each(|&pid| send(pid, Signal::KILL));
            await_end(&victims);
        }
        cluster.await_all();
        assert!(load.is_running(), "{}", load.stderr());
        load.signal(Signal::INT);
        assert_eq!(load.wait(), 0, "{}{}", load.stdout(), load.stderr());
        eprintln!("{}", load.stdout());
    });
}
