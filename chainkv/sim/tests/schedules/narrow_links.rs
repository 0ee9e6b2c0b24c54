//! Links that carry only so many bytes a second, with the default settings.

use crate::lab::{ALL, Lab};
use chainkv_core::Settings;
use reprise::test::{Action, Connection, Span};

const MB: u64 = 1_000_000;
const VALUE_BYTES: u64 = 62_500;

fn cluster(settings: Settings) -> Lab {
    found(Lab::new(1), settings)
}

/// Each message and job takes about this long, and so does each sync of nodes 0 to 3.
fn slow_cluster(settings: Settings, latency: Span) -> Lab {
    let mut lab = found(Lab::with_latencies(1, latency, latency), settings);
    lab.story().inject([0, 1, 2, 3], Action::DiskSlow { by: latency });
    lab
}

fn found(mut lab: Lab, settings: Settings) -> Lab {
    lab.settings = settings;
    lab.start(&ALL);
    lab.recover(&ALL);
    lab
}

/// A command that writes this many bytes under keys of its own.
fn write(name: usize, bytes: u64) -> String {
    let word = |word: String| format!("\r\n${}\r\n{word}", word.len());
    let pair = |key| word(format!("{name}.{key}")) + &word("v".repeat(VALUE_BYTES as usize));
    let pairs = bytes / VALUE_BYTES;
    format!("*{}{}{}", 1 + 2 * pairs, word("MSET".into()), (0..pairs).map(pair).collect::<String>())
}

/// Clients that each send their next command as soon as the last is answered.
struct Clients {
    /// The machine, the command, and the connection that it is waiting on.
    each: Vec<(usize, String, Option<Connection>)>,
}

impl Clients {
    fn new(machines: &[usize], count: usize, command: impl Fn(usize) -> String) -> Clients {
        let client = |number| (machines[number % machines.len()], command(number), None);
        Clients { each: (0..count).map(client).collect() }
    }

    /// Gives the number of commands that succeeded.
    fn run(&mut self, lab: &mut Lab, span: Span) -> u64 {
        let (end, mut succeeded) = (lab.now() + span, 0);
        while lab.now() < end {
            for (machine, command, conn) in &mut self.each {
                let reply = conn.and_then(|conn| lab.reply(conn));
                if reply.is_some() || conn.is_none() {
                    succeeded += u64::from(reply.is_some_and(|it| !it.starts_with('-')));
                    *conn = Some(lab.send(*machine, command));
                }
            }
            lab.wait(Span::millis(20));
        }
        succeeded
    }
}

fn promises(lab: &Lab) -> [String; 5] {
    ALL.map(|it| lab.field(it, "promised"))
}

#[test]
fn writes_that_fill_the_links_keep_flowing_through_the_same_chain() {
    for (rate, clients, bytes) in [(6 * MB, 40, MB), (MB, 20, MB / 4), (MB, 100, VALUE_BYTES)] {
        let mut lab = cluster(Settings::default());
        lab.narrow(&ALL, rate);
        let (before, mut clients) =
            (promises(&lab), Clients::new(&ALL, clients, |it| write(it, bytes)));
        let written = [0; 4].map(|_| clients.run(&mut lab, Span::secs(4)) * bytes);
        println!("{written:?} bytes in each 4 s, at {rate} bytes a second");
        assert_eq!(promises(&lab), before, "the chain changed");
        assert!(written.iter().all(|&it| it > 0), "writes stopped");
        assert!(written.iter().sum::<u64>() > 16 * rate / 2, "the links carried little of use");
    }
}

#[test]
fn a_gateway_sends_the_head_little_more_than_the_chain_can_take() {
    let mut lab = cluster(Settings::default());
    lab.narrow(&ALL, 3 * MB);
    let head = ALL.into_iter().find(|&it| lab.field(it, "role") == "head").unwrap();
    Clients::new(&ALL, 40, |it| write(it, MB)).run(&mut lab, Span::secs(1));
    // One write from each of four gateways, and its first retry. Their lanes would hold sixteen.
    assert!(lab.sent_to(head) < 9 * MB, "it was sent {} bytes", lab.sent_to(head));
}

#[test]
fn long_replies_that_fill_the_links_are_not_sent_twice() {
    let mut lab = cluster(Settings::default());
    assert_eq!(lab.ask(0, &write(0, VALUE_BYTES)), "+OK");
    lab.narrow(&ALL, MB);
    let reader = ALL.into_iter().find(|&it| lab.field(it, "role") == "middle").unwrap();
    let mut clients = Clients::new(&[reader], 4, |_| format!("MGET{}", " 0.0".repeat(8)));
    let (before, read) = (promises(&lab), clients.run(&mut lab, Span::secs(10)) * MB / 2);
    assert_eq!(promises(&lab), before, "the chain changed");
    assert!(read > 7 * MB, "{read} bytes were read, of {} sent", lab.sent_to(reader));
}

#[test]
fn a_long_write_is_repeated_whichever_message_is_lost() {
    for lost in ["submit", "append", "synced", "ack", "written"] {
        let mut lab = cluster(Settings::default());
        lab.narrow(&ALL, 6 * MB);
        let gateway = ALL.into_iter().find(|&it| lab.field(it, "role") == "middle").unwrap();
        lab.set(gateway, "session", "open");
        let before = promises(&lab);
        lab.lose(move |_, _, kind| kind == lost);
        let conn = lab.send(gateway, &write(0, MB));
        lab.wait(Span::millis(if ["submit", "append"].contains(&lost) { 200 } else { 900 }));
        lab.lose(|_, _, _| false);
        lab.until(|lab| lab.reply(conn).is_some());
        lab.await_chain(&ALL);
        assert_eq!((lab.reply(conn).unwrap(), promises(&lab)), ("+OK".into(), before), "{lost}");
    }
}

#[test]
fn a_rebuild_over_a_narrow_link_is_sent_each_chunk_once() {
    let from_snapshot = Settings {
        checkpoint_bytes: 1 << 20,
        segment_bytes: 1 << 20,
        log_retain_bytes: 0,
        ..Settings::default()
    };
    let long_chunks = Settings { chunk_bytes: 8 << 20, ..Settings::default() };
    for settings in [Settings::default(), from_snapshot, long_chunks] {
        let mut lab = cluster(settings);
        lab.wipe(&[4]);
        lab.await_chain(&ALL[..4]);
        (0..12).for_each(|it| assert_eq!(lab.ask(0, &write(it, MB)), "+OK"));
        lab.narrow(&[4], MB);
        lab.start(&[4]);
        lab.await_chain(&ALL);
        assert!(lab.sent_to(4) < 14 * MB, "it was sent {} bytes", lab.sent_to(4));
    }
}

/// Has node 4 return behind links of this rate, to clients that write 6 MB a second.
fn return_under_load(rate: u64) -> (Lab, Clients) {
    let mut lab = cluster(Settings::default());
    lab.narrow(&ALL, 6 * MB);
    lab.kill(&[4]);
    lab.await_chain(&ALL[..4]);
    let mut clients = Clients::new(&ALL[..4], 8, |it| write(it, MB / 4));
    clients.run(&mut lab, Span::secs(3));
    lab.narrow(&[4], rate);
    lab.start(&[4]);
    (lab, clients)
}

#[test]
fn a_node_that_copies_no_faster_than_clients_write_comes_back() {
    let (mut lab, mut clients) = return_under_load(5 * MB);
    let is_back = (0..15).any(|_| {
        assert!(clients.run(&mut lab, Span::secs(2)) > 0, "writes stopped");
        lab.field(4, "voter") == "1"
    });
    assert!(is_back, "it is still out");
}

#[test]
fn writes_do_not_wait_for_a_node_that_copies_far_too_slowly() {
    let (mut lab, mut clients) = return_under_load(MB / 2);
    let written = clients.run(&mut lab, Span::secs(10)) * MB / 4;
    assert!(written > 50 * MB, "only {written} bytes were written");
}

#[test]
fn load_that_begins_during_a_rebuild_does_not_wait_for_such_a_node_either() {
    let mut lab = cluster(Settings::default());
    lab.wipe(&[4]);
    lab.await_chain(&ALL[..4]);
    (0..20).for_each(|it| assert_eq!(lab.ask(0, &write(it, MB)), "+OK"));
    lab.narrow(&ALL, 12 * MB);
    lab.narrow(&[4], 3 * MB / 2);
    lab.start(&[4]);
    lab.wait(Span::secs(5));
    let mut clients = Clients::new(&ALL[..4], 8, |it| write(it, MB / 4));
    let written = clients.run(&mut lab, Span::secs(4)) * MB / 4;
    assert!(written > 30 * MB, "only {written} bytes were written");
}

/// All links take 10 ms. Clients keep many writes in flight, and a returning node only one chunk.
fn gains_with_chunks_of(chunk_bytes: u64) -> bool {
    let mut lab = cluster(Settings { chunk_bytes, lanes: 16, ..Settings::default() });
    lab.delay(|_, _| Span::millis(10));
    lab.kill(&[4]);
    lab.await_chain(&ALL[..4]);
    let value = "v".repeat(3 * chunk_bytes as usize / 4);
    let command = format!("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n${}\r\n{value}", value.len());
    let mut clients = Clients::new(&ALL[..4], 64, |_| command.clone());
    clients.run(&mut lab, Span::secs(1));
    lab.start(&[4]);
    let [before, after] = [6, 2].map(|seconds| {
        assert!(clients.run(&mut lab, Span::secs(seconds)) > 0, "writes stopped");
        let last = |machine| lab.field(machine, "last_index").parse::<u64>().unwrap();
        last(0) - last(4)
    });
    after < before
}

#[test]
fn a_sound_node_gains_however_much_faster_clients_would_write() {
    assert!(gains_with_chunks_of(32 << 10), "it falls further behind");
}

/// It has no room for every other chunk that arrives, since it is still applying the one before.
#[test]
fn a_node_that_is_slower_to_apply_than_to_fetch_comes_back() {
    let settings = Settings { request_keys: 1, lanes: 8, ..Settings::default() };
    let mut lab = slow_cluster(settings, Span::millis(5));
    lab.kill(&[4]);
    lab.await_chain(&ALL[..4]);
    let mut clients = Clients::new(&ALL[..4], 16, |_| format!("SET k {}", "v".repeat(12_000)));
    clients.run(&mut lab, Span::secs(1));
    lab.settings = Settings { checkpoint_bytes: 4 << 10, chunk_bytes: 256 << 10, ..settings };
    lab.start(&[4]);
    let is_back = (0..15).any(|_| {
        assert!(clients.run(&mut lab, Span::secs(2)) > 0, "writes stopped");
        lab.field(4, "voter") == "1"
    });
    assert!(is_back, "it is still out");
}

/// It asks for nothing in the many seconds that it takes to apply each one. With the shorter values,
/// each chunk reaches the end of the log.
#[test]
fn a_node_that_is_slow_to_apply_long_chunks_comes_back() {
    [12_000, 5_000].into_iter().for_each(return_slow_to_apply);
}

fn return_slow_to_apply(value_bytes: usize) {
    let settings =
        Settings { request_keys: 1, lanes: 16, chunk_bytes: 8 << 20, ..Settings::default() };
    let mut lab = slow_cluster(settings, Span::millis(20));
    lab.kill(&[4]);
    lab.await_chain(&ALL[..4]);
    let mut clients = Clients::new(&ALL[..4], 16, |_| format!("SET k {}", "v".repeat(value_bytes)));
    clients.run(&mut lab, Span::secs(3));
    lab.settings = Settings { checkpoint_bytes: 4 << 10, ..settings };
    lab.start(&[4]);
    let is_back = (0..60).any(|_| {
        assert!(clients.run(&mut lab, Span::secs(2)) > 0, "writes stopped");
        lab.field(4, "voter") == "1"
    });
    assert!(is_back, "it is still out");
}

/// Node 4 is down and has no data. The others hold 64 values of this length.
fn before_rebuild(value_bytes: usize) -> Lab {
    let mut lab = cluster(Settings {
        checkpoint_bytes: 4 << 10,
        segment_bytes: 16 << 10,
        log_retain_bytes: 0,
        chunk_bytes: 4 << 10,
        ..Settings::default()
    });
    lab.wipe(&[4]);
    lab.await_chain(&ALL[..4]);
    (0..64).for_each(|key| lab.set(0, &format!("{key:02}"), &"v".repeat(value_bytes)));
    lab.delay(|_, _| Span::millis(10));
    lab
}

#[test]
fn a_rebuild_ends_though_its_lender_never_returns() {
    for lost in 0..4 {
        let mut lab = before_rebuild(8_000);
        // A node that is less far behind would be put in the next chain, whose head it then copies.
        (0..300).for_each(|_| lab.set(0, "key", "value"));
        lab.start(&[4]);
        lab.until(|lab| lab.field(4, "rebuild_bytes").parse().is_ok_and(|bytes: u64| bytes > 1));
        lab.kill(&[lost]);
        lab.await_chain(&Vec::from_iter(ALL.into_iter().filter(|&it| it != lost)));
    }
}

fn rebuild_while_clients_fail_to_set(value: &str) {
    let mut lab = before_rebuild(8_000);
    let mut clients = Clients::new(&ALL[..4], 16, |key| format!("SET {key:02} {value} NX"));
    lab.start(&[4]);
    let is_back = (0..30).any(|_| {
        assert!(clients.run(&mut lab, Span::secs(2)) > 0, "writes stopped");
        lab.field(4, "voter") == "1"
    });
    assert!(is_back, "it is still out");
}

#[test]
fn a_rebuild_ends_though_short_commands_name_longer_values() {
    rebuild_while_clients_fail_to_set(&"v".repeat(1_000));
}

#[test]
fn a_rebuild_ends_though_short_commands_name_long_values() {
    rebuild_while_clients_fail_to_set("new");
}

#[test]
fn short_commands_that_once_named_long_values_do_not_starve_later_writes() {
    let mut lab = before_rebuild(60_000);
    lab.delay(|_, _| Span::millis(50));
    lab.start(&[4]);
    lab.wait(Span::secs(2));
    let pipeline: Vec<_> = (0..500).map(|it| format!("SET {:02} new NX", it % 8)).collect();
    lab.send(0, &pipeline.join("\r\n"));
    let mut clients =
        Clients::new(&ALL[..4], 8, |key| format!("SET own{key} {}", "v".repeat(2_000)));
    let written = [0; 8].map(|_| clients.run(&mut lab, Span::secs(2)));
    assert!(written.iter().all(|&it| it >= 8), "{written:?} writes in each 2 s");
}

/// Gives the number of writes that fail while node 4 is rebuilt, after one pipeline of `SET NX` on
/// keys that begin like this.
fn failures_after_a_burst(prefix: &str) -> usize {
    let mut lab = before_rebuild(60_000);
    (0..8).for_each(|key| lab.set(0, &format!("short{key}"), "v"));
    lab.delay(|_, _| Span::millis(50));
    lab.start(&[4]);
    lab.wait(Span::secs(2));
    let pipeline: Vec<_> = (0..500).map(|it| format!("SET {prefix}{} new NX", it % 8)).collect();
    lab.send(0, &pipeline.join("\r\n"));
    let write = |it: usize| {
        lab.wait(Span::millis(100));
        lab.send(it % 4, &format!("SET own{} {}", it % 8, "v".repeat(15_000)))
    };
    let conns: Vec<_> = (0..160).map(write).collect();
    lab.wait(Span::secs(5));
    conns.into_iter().filter(|&conn| lab.reply(conn).is_none_or(|it| it != "+OK")).count()
}

#[test]
fn short_commands_that_once_named_short_values_make_no_later_write_fail() {
    assert_eq!(failures_after_a_burst("short"), 0);
}

#[test]
fn short_commands_that_once_named_long_values_make_no_later_write_fail() {
    let failures = failures_after_a_burst("0");
    assert!(failures == 0, "{failures} writes failed");
}

#[test]
fn a_sound_node_gains_however_slowly_it_copies() {
    assert!(gains_with_chunks_of(1 << 10), "it falls further behind");
}

#[test]
fn a_node_comes_back_under_load_unless_it_would_be_dropped_as_narrow() {
    for (others, own) in [(MB / 2, MB / 2), (3 * MB, MB / 2)] {
        let mut lab = cluster(Settings::default());
        lab.narrow(&ALL, others);
        lab.kill(&[4]);
        lab.await_chain(&ALL[..4]);
        let mut clients = Clients::new(&ALL[..4], 8, |it| write(it, VALUE_BYTES));
        clients.run(&mut lab, Span::secs(2));
        lab.narrow(&[4], own);
        lab.start(&[4]);
        let epoch = |lab: &Lab| lab.field(0, "promised")[1..2].parse::<u8>().unwrap();
        let before = epoch(&lab);
        let is_back = (0..80).any(|_| {
            assert!(clients.run(&mut lab, Span::secs(2)) > 0, "writes stopped");
            lab.field(4, "voter") == "1"
        });
        assert!(is_back, "it is still out, where the others carry {others} bytes a second");
        assert_eq!(epoch(&lab), before + 1, "it took several chains");
    }
}

/// Five nodes whose links are all kept full, and their order in the chain.
fn under_full_load() -> (Lab, Clients, [usize; 5]) {
    let mut lab = cluster(Settings::default());
    let chain = lab.order_of_chain();
    lab.narrow(&ALL, 2 * MB);
    let mut clients = Clients::new(&ALL, 10, |it| write(it, MB / 4));
    clients.run(&mut lab, Span::secs(2));
    (lab, clients, chain)
}

fn delay_link(lab: &mut Lab, ends: [usize; 2], each_way: Span) {
    lab.delay(move |from, to| each_way * u64::from(ends.contains(&from) && ends.contains(&to)));
}

fn is_any_out(lab: &Lab, machines: &[usize]) -> bool {
    machines.iter().any(|&it| lab.field(it, "role") == "non_member")
}

#[test]
fn one_end_of_a_slow_link_is_dropped_under_full_load() {
    let (mut lab, mut clients, [_, _, one, other, _]) = under_full_load();
    delay_link(&mut lab, [one, other], Span::millis(400));
    clients.run(&mut lab, Span::secs(5));
    assert!(is_any_out(&lab, &[one, other]), "the slow link stays");
    clients.run(&mut lab, Span::secs(10));
    assert_eq!(ALL.into_iter().filter(|&it| is_any_out(&lab, &[it])).count(), 1);
    let before = promises(&lab);
    clients.run(&mut lab, Span::secs(5));
    assert_eq!(promises(&lab), before, "the chain changed again");
}

/// The known issue review-71.
#[test]
#[should_panic(expected = "the slow link stays")]
fn one_end_of_a_link_that_is_no_slower_than_a_queue_is_dropped_under_full_load() {
    let (mut lab, mut clients, [_, _, one, other, _]) = under_full_load();
    delay_link(&mut lab, [one, other], Span::millis(100));
    clients.run(&mut lab, Span::secs(6));
    assert!(is_any_out(&lab, &[one, other]), "the slow link stays");
}

#[test]
fn load_does_not_hide_a_link_that_was_slow_before_it() {
    let mut lab = cluster(Settings::default());
    let [head, _, far, ..] = lab.order_of_chain();
    delay_link(&mut lab, [head, far], Span::millis(100));
    lab.wait(Span::secs(8));
    lab.narrow(&ALL, 2 * MB);
    let (before, near) = (promises(&lab), ALL.into_iter().find(|&it| !is_any_out(&lab, &[it])));
    Clients::new(&[near.unwrap()], 4, |it| write(it, MB / 4)).run(&mut lab, Span::secs(15));
    assert_eq!(promises(&lab), before, "the chain changed again");
}

/// Its answer to a seal takes longer than the grace, which load keeps anybody from calling slow.
#[test]
fn the_head_waits_for_the_node_that_it_has_invited_over_a_full_link() {
    let mut lab = cluster(Settings::default());
    lab.kill(&[4]);
    lab.await_chain(&ALL[..4]);
    let head = ALL.into_iter().find(|&it| lab.field(it, "role") == "head").unwrap();
    lab.narrow(&ALL[..4], 2 * MB);
    let mut clients = Clients::new(&[head], 4, |it| write(it, MB / 4));
    clients.run(&mut lab, Span::secs(1));
    delay_link(&mut lab, [head, 4], Span::millis(100));
    lab.start(&[4]);
    clients.run(&mut lab, Span::secs(5));
    let before = promises(&lab);
    clients.run(&mut lab, Span::secs(10));
    assert_eq!(promises(&lab), before, "the chain keeps changing");
}

fn members(lab: &Lab) -> Vec<usize> {
    ALL.into_iter().filter(|&it| !is_any_out(lab, &[it])).collect()
}

/// The links that are narrow, by the places of their ends in the chain.
type Narrow = fn(usize, usize) -> bool;

/// Fills links of 20 MB a second, and then cuts some of them to a twentieth.
fn narrowed_under_load(is_narrow: Narrow) -> (Lab, Clients, [usize; 5]) {
    let mut lab = cluster(Settings::default());
    let chain = lab.order_of_chain();
    let place = |machine| chain.iter().position(|&it| it == machine).unwrap();
    lab.narrow(&ALL, 20 * MB);
    let mut clients = Clients::new(&ALL, 10, |it| write(it, MB / 4));
    clients.run(&mut lab, Span::secs(1));
    // Only the head receives on four links at once.
    let rate = if is_narrow(4, 0) { MB / 4 } else { MB };
    lab.narrow_links(|from, to| is_narrow(place(from), place(to)), rate);
    (lab, clients, chain)
}

#[test]
fn a_node_with_far_narrower_links_is_dropped() {
    let cases: [(Narrow, &[usize]); 6] = [
        (|_, to| to == 0, &[0]),
        (|_, to| to == 2, &[2]),
        (|_, to| to == 4, &[4]),
        (|from, _| from == 0, &[0]),
        (|from, to| from == 3 || to == 3, &[3]),
        (|from, to| (from, to) == (1, 2), &[1, 2]),
    ];
    for (case, (is_narrow, to_blame)) in cases.into_iter().enumerate() {
        let (mut lab, mut clients, chain) = narrowed_under_load(is_narrow);
        clients.run(&mut lab, Span::secs(5));
        let to_blame: Vec<_> = to_blame.iter().map(|&place| chain[place]).collect();
        assert!(is_any_out(&lab, &to_blame), "in case {case} it sets the pace");
        assert_eq!(members(&lab).len(), 4, "in case {case}");
    }
}

#[test]
fn two_narrow_nodes_are_both_dropped() {
    let (mut lab, mut clients, chain) = narrowed_under_load(|_, to| to == 1 || to == 3);
    clients.run(&mut lab, Span::secs(10));
    assert_eq!(chain.map(|it| is_any_out(&lab, &[it])), [false, true, false, true, false]);
}

#[test]
fn a_narrow_node_stays_out_until_its_links_recover() {
    let (mut lab, mut clients, chain) = narrowed_under_load(|_, to| to == 2);
    clients.run(&mut lab, Span::secs(5));
    // It could keep up with this load, and would then hold up the next.
    let (before, mut clients) = (promises(&lab), Clients::new(&ALL, 1, |_| "SET k v".into()));
    clients.run(&mut lab, Span::secs(70));
    assert_eq!((promises(&lab), members(&lab).len()), (before, 4));
    for _ in 0..2 {
        lab.narrow(&ALL, 20 * MB);
        lab.wait(Span::secs(7));
        assert!(lab.is_chain(&ALL), "it is still out");
        lab.narrow(&[chain[2]], MB);
        Clients::new(&ALL, 10, |it| write(it, MB / 4)).run(&mut lab, Span::secs(6));
        assert!(is_any_out(&lab, &[chain[2]]), "what it proved earlier keeps it in");
    }
}

#[test]
fn a_narrow_node_returns_once_all_are_as_narrow() {
    let (mut lab, mut clients, _) = narrowed_under_load(|_, to| to == 2);
    clients.run(&mut lab, Span::secs(4));
    lab.wait(Span::secs(2));
    assert_eq!(members(&lab).len(), 4);
    lab.narrow(&ALL, MB);
    lab.wait(Span::secs(40));
    lab.await_chain(&ALL);
}

#[test]
fn the_chain_stays_unless_three_nodes_have_far_wider_links() {
    let cases: [(&[usize], u64); 2] = [(&[2], 5 * MB), (&[1, 2, 3], 20 * MB)];
    for (narrow, others) in cases {
        let mut lab = cluster(Settings::default());
        lab.narrow(&ALL, others);
        lab.narrow(narrow, MB);
        let (before, mut clients) =
            (promises(&lab), Clients::new(&ALL, 10, |it| write(it, MB / 4)));
        let written = clients.run(&mut lab, Span::secs(20)) * MB / 4;
        assert_eq!(promises(&lab), before, "the chain changed");
        assert!(written > 16 * MB, "probes left room for only {written} bytes");
    }
}

#[test]
fn a_node_whose_own_clients_take_most_of_its_bandwidth_stays() {
    let mut lab = cluster(Settings::default());
    assert_eq!(lab.ask(0, &write(0, VALUE_BYTES)), "+OK");
    let (before, [head, _, busy, ..]) = (promises(&lab), lab.order_of_chain());
    lab.narrow(&ALL, 10 * MB);
    // This is what its replies leave for its peers.
    lab.narrow_links(|from, _| from == busy, MB / 2);
    let mut clients = Clients::new(&[head], 8, |it| write(it, VALUE_BYTES));
    let read = |_| format!("MGET{}", " 0.0".repeat(8));
    clients.each.extend(Clients::new(&[busy], 2, read).each);
    clients.run(&mut lab, Span::secs(8));
    assert_eq!(promises(&lab), before, "the chain changed");
}

/// Five nodes whose clients fill links of 1 Mbit/s with writes of this length.
fn thin_network(bytes: u64) -> (Lab, Clients, [usize; 5]) {
    let mut lab = cluster(Settings::default());
    let chain = lab.order_of_chain();
    lab.narrow(&ALL, MB / 8);
    let mut clients = Clients::new(&ALL, 10, |it| write(it, bytes));
    clients.run(&mut lab, Span::secs(1));
    (lab, clients, chain)
}

/// That is what TCP does where several senders fill one short queue.
#[test]
fn a_link_that_pauses_on_a_full_thin_network_does_not_change_the_chain() {
    let (mut lab, mut clients, [head, others @ ..]) = thin_network(VALUE_BYTES);
    let before = promises(&lab);
    for paused in others {
        lab.lose(move |from, to, kind| (from, to) == (paused, head) && kind == "heartbeat");
        clients.run(&mut lab, Span::secs(3));
    }
    assert_eq!(promises(&lab), before, "the chain changed");
}

#[test]
fn an_entry_that_takes_seconds_over_each_link_does_not_change_the_chain() {
    let (mut lab, mut clients, _) = thin_network(MB);
    let before = promises(&lab);
    clients.run(&mut lab, Span::secs(20));
    assert_eq!(promises(&lab), before, "the chain changed");
}

#[test]
fn a_full_thin_network_does_not_hide_a_dead_node() {
    for place in 0..5 {
        let (mut lab, mut clients, chain) = thin_network(VALUE_BYTES);
        lab.kill(&[chain[place]]);
        clients.run(&mut lab, Span::millis(2_500));
        let promised = lab.field(chain[(place + 1) % 5], "promised");
        assert!(!promised.starts_with("e1."), "member {place} is still waited for");
    }
}

/// The longest time in which no write succeeds, once a member's messages to the one before are lost.
fn stop_after_a_cut(bytes_a_second: u64, place: usize) -> Span {
    let mut lab = cluster(Settings::default());
    let chain = lab.order_of_chain();
    lab.narrow(&ALL, bytes_a_second);
    let mut clients = Clients::new(&ALL, 10, |it| write(it, VALUE_BYTES));
    clients.run(&mut lab, Span::secs(3));
    lab.lose(move |from, to, _| (from, to) == (chain[place], chain[place - 1]));
    let (mut succeeded_at, mut longest) = (lab.now(), Span::ZERO);
    for _ in 0..100 {
        if clients.run(&mut lab, Span::millis(100)) > 0 {
            succeeded_at = lab.now();
        }
        longest = longest.max(lab.now().saturating_sub(succeeded_at));
    }
    longest
}

#[test]
fn a_cut_link_stops_writes_for_under_four_seconds_on_a_full_thin_network() {
    for place in 1..5 {
        let stop = stop_after_a_cut(MB, place);
        assert!(stop < Span::secs(4), "writes stopped for {stop}");
    }
}

/// The known issue review-191.
#[test]
#[should_panic(expected = "writes stopped")]
fn a_cut_link_stops_writes_for_under_four_seconds_on_the_thinnest_networks() {
    for place in 1..5 {
        let stop = stop_after_a_cut(MB / 8, place);
        assert!(stop < Span::secs(4), "writes stopped for {stop}");
    }
}
