//! Legal requests that read megabytes.

use chainkv_core::Settings;
use chainkv_fuzz::{Memory, Rig, SEAT, config};
use reprise_host::{ConnId, Span};

const VALUE_BYTES: usize = 65_000;

fn settings() -> Settings {
    let (checkpoint_bytes, segment_bytes, cache_bytes) = (1 << 20, 1 << 16, 1 << 16);
    let changed = Settings { checkpoint_bytes, segment_bytes, cache_bytes, ..Settings::default() };
    Settings { log_retain_bytes: 0, lanes: 8, ..changed }
}

/// It begins like a number.
fn value(key: usize) -> String {
    format!("{key:1<VALUE_BYTES$}")
}

fn bulk(key: usize) -> String {
    format!("${VALUE_BYTES}\r\n{}\r\n", value(key))
}

fn names(keys: std::ops::Range<usize>) -> String {
    keys.map(|key| format!(" {key}")).collect()
}

fn write(rig: &mut Rig, conn: ConnId, keys: std::ops::Range<usize>) {
    for key in keys {
        assert_eq!(rig.ask(conn, &format!("SET {key} {}\n", value(key))), "+OK\r\n");
    }
}

/// The reply to `EXEC`, after its count.
fn transact(rig: &mut Rig, conn: ConnId, commands: impl Iterator<Item = String>) -> String {
    let replies = rig.ask(conn, &format!("MULTI\n{}EXEC\n", commands.collect::<String>()));
    replies.rsplit_once("+QUEUED\r\n").unwrap().1.split_once("\r\n").unwrap().1.into()
}

/// As many keys as a request may read, each with the longest value that an entry carries.
#[test]
fn the_values_that_an_entry_carries_are_bounded() {
    let mut rig = Rig::serving(Settings { checkpoint_keys: 512, ..Settings::default() });
    let (client, value) = (rig.log_in(), "v".repeat(1 << 10));
    for key in 0..512 {
        assert_eq!(rig.ask(client, &format!("SET {key} {value}\n")), "+OK\r\n");
    }
    let keys = String::from_iter((0..512).map(|key| format!(" {key}")));
    let before = logged_bytes(&rig);
    let replies = rig.ask(client, &format!("MULTI\nMGET{keys}\nEXEC\n"));
    assert_eq!(replies.matches(&value).count(), 512);
    let logged = logged_bytes(&rig) - before;
    assert!((128 << 10..136 << 10).contains(&logged), "{logged} bytes");
}

fn logged_bytes(rig: &Rig) -> usize {
    let files = rig.disks()[0].files().into_iter();
    files.filter(|(name, _)| name.starts_with("log.")).map(|(_, bytes)| bytes.len()).sum()
}

#[test]
fn no_request_makes_a_handler_read_the_disk() {
    const KEYS: usize = 900;
    let mut rig = Rig::serving(settings());
    let conn = rig.log_in();
    write(&mut rig, conn, 0..KEYS + 40);
    rig.take_handler_reads();

    assert_eq!(rig.ask(conn, &format!("EXISTS{} none\n", names(0..500))), ":500\r\n");
    let values: String = (0..64).map(bulk).collect();
    assert!(rig.ask(conn, &format!("MGET{}\n", names(0..64))) == format!("*64\r\n{values}"));
    assert!(rig.ask(conn, &format!("MGET{}\n", names(100..600))).starts_with("-ERR"));
    let gets = |keys: std::ops::Range<usize>| keys.map(|key| format!("GET {key}\n"));
    rig.send(conn, gets(0..64).collect::<String>().as_bytes());
    rig.wait(Span::secs(2));
    assert!(rig.ask(conn, "") == values);

    let each =
        |command: &'static str| (0..KEYS).map(move |it| command.replace('#', &it.to_string()));
    assert_eq!(transact(&mut rig, conn, each("INCR #\n")).matches("not an integer").count(), KEYS);
    assert_eq!(transact(&mut rig, conn, each("SET # x NX\n")), "$-1\r\n".repeat(KEYS));
    assert_eq!(transact(&mut rig, conn, each("SET # x IFEQ #\n")), "$-1\r\n".repeat(KEYS));
    // Values that turn out not to be needed crowd out those that are.
    let crowd = (0..KEYS - 10).map(|key| format!("SET {key} x XX\nGET {key}\n"));
    let expected = "+OK\r\n$1\r\nx\r\n".repeat(KEYS - 10) + &bulk(KEYS - 1) + ":1\r\n";
    let last = gets(KEYS - 1..KEYS).chain([format!("DEL {}\n", KEYS - 1)]);
    assert!(transact(&mut rig, conn, crowd.chain(last)) == expected);
    assert_eq!(rig.take_handler_reads(), 0);
}

#[test]
fn a_scrape_gives_the_free_space_without_asking_the_disk() {
    let mut rig = Rig::serving(Settings::default());
    let conn = rig.log_in();
    rig.take_handler_reads();
    let before = rig.metric("disk_free_bytes");
    write(&mut rig, conn, 0..1);
    rig.wait(Span::secs(2));
    assert!(rig.metric("disk_free_bytes") <= before - VALUE_BYTES as u64);
    assert_eq!(rig.take_handler_reads(), 0);
}

#[test]
fn long_replies_on_every_lane_do_not_lengthen_a_snapshots_messages() {
    let mut rig = Rig::serving(settings());
    let conn = rig.log_in();
    write(&mut rig, conn, 0..16);
    // Requests that are in flight together take a lane each.
    rig.partition(true);
    let conns: Vec<ConnId> = (0..settings().lanes).map(|_| rig.log_in()).collect();
    for &conn in &conns {
        rig.send(conn, format!("MULTI\nSET x y\nMGET{}\nEXEC\n", names(0..16)).as_bytes());
    }
    rig.partition(false);
    rig.wait(Span::secs(2));
    assert!(conns.iter().all(|&conn| rig.ask(conn, "").ends_with(&bulk(15))));
    write(&mut rig, conn, 16..60);

    let mut disks = rig.disks();
    disks[4] = Memory::of(disks[4].files().into_iter().filter(|(name, _)| name == SEAT).collect());
    let mut rig = Rig::boot(disks, settings()).unwrap();
    rig.wait(Span::secs(10));
    assert!(rig.status(4).contains("voter:1"), "{}", rig.status(4));
    assert!(rig.longest_message() < 3 << 20, "a message of {} bytes", rig.longest_message());
    let [lender, rebuilt] = [0, 4].map(|node| {
        let recovered = chainkv_core::recover(rig.disks()[node].clone(), &config(node, settings()));
        recovered.unwrap().contents_at(u64::MAX).unwrap()
    });
    assert!(lender == rebuilt);
}

/// A restarted node executes all that follows its checkpoint again.
#[test]
fn transactions_that_read_much_bring_a_checkpoint_although_they_are_short() {
    // The second is refused, but only once it has read 4 MiB.
    for (keys, transactions) in [(15, 40), (70, 10)] {
        let mut rig = Rig::serving(settings());
        let conn = rig.log_in();
        write(&mut rig, conn, 0..1);
        let before = checkpoint(&rig);
        for _ in 0..transactions {
            transact(&mut rig, conn, [format!("MGET{}\n", " 0".repeat(keys))].into_iter());
        }
        assert_ne!(checkpoint(&rig), before, "reads of {keys} values pile up in the log");
    }
}

fn checkpoint(rig: &Rig) -> String {
    rig.status(2).lines().find(|line| line.starts_with("checkpoint")).unwrap().into()
}

#[test]
fn a_command_may_read_anything_less_than_4_mib_of_values() {
    let mut rig = Rig::serving(settings());
    let conn = rig.log_in();
    let full = "v".repeat(64 << 10);
    for key in 0..=64 {
        let value = &full[usize::from(key == 0)..];
        assert_eq!(
            rig.ask(
                conn,
                &format!("*3\r\n$3\r\nSET\r\n$2\r\n{key:02}\r\n${}\r\n{value}\r\n", value.len())
            ),
            "+OK\r\n"
        );
    }
    // These push the others out of memory.
    write(&mut rig, conn, 100..140);
    let mut read = |keys: std::ops::Range<usize>| {
        let names: String = keys.map(|key| format!(" {key:02}")).collect();
        rig.ask(conn, &format!("MGET{names} none\n"))
    };
    assert!(read(0..64).starts_with("*65\r\n"));
    assert!(read(1..65).starts_with("-ERR"));
}

#[test]
fn a_transaction_may_read_1_mib_of_values() {
    let mut rig = Rig::serving(settings());
    let conn = rig.log_in();
    let set = format!("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$65536\r\n{}\r\n", "v".repeat(65_536));
    assert_eq!(rig.ask(conn, &set), "+OK\r\n");
    let reply = transact(&mut rig, conn, [format!("MGET{}\n", " k".repeat(16))].into_iter());
    assert!(reply.starts_with("*16\r\n"), "the read was refused");
    let one_byte_more = format!("MGET founded{}\n", " k".repeat(16));
    assert!(transact(&mut rig, conn, [one_byte_more].into_iter()).starts_with("-ERR"));
}
