//! Clients that write through every node during a test, and check what became of each write.

use super::*;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

#[derive(Clone, Copy, PartialEq)]
pub enum Workload {
    /// Every write is to a new key.
    NewKeys,
    /// Each client also reads, overwrites and deletes 101 keys of its own.
    Overwrites,
}

#[derive(Default)]
pub struct Writers {
    is_over: AtomicBool,
    /// The reply to the write of each new key.
    replies: Mutex<BTreeMap<String, String>>,
}

/// The values that an overwritten key may hold.
#[derive(Default)]
struct Possible {
    acknowledged: Option<String>,
    /// Each of these may take effect at any later time.
    in_doubt: Vec<String>,
}

impl Possible {
    /// Whether the reply to a read was a value. If so, it must be a possible one.
    fn check(&self, key: &str, reply: &str) -> bool {
        let (is_value, last) =
            (reply == "nil" || reply.starts_with('$'), self.acknowledged.as_deref());
        let is_possible =
            reply == last.unwrap_or("nil") || self.in_doubt.iter().any(|it| it == reply);
        assert!(!is_value || is_possible, "{key} holds {reply:.20}, not {last:.20?}");
        is_value
    }
}

fn is_in_doubt(reply: &str) -> bool {
    ["UNKNOWN", CLOSED, SILENT].contains(&reply)
}

/// Runs `test` under load. Afterwards every acknowledged write must be there, and no refused one.
/// What the test gives back, such as the nodes' processes, lives until that is checked.
pub fn under_load<T>(
    cluster: &dyn Cluster,
    workload: Workload,
    test: impl FnOnce(&Writers) -> T,
) -> T {
    let writers = &Writers::default();
    let (nodes, overwritten) = std::thread::scope(|scope| {
        let threads =
            [0, 1, 2, 3, 4].map(|node| scope.spawn(move || writers.write(cluster, node, workload)));
        let nodes = test(writers);
        writers.is_over.store(true, Relaxed);
        (nodes, threads.map(|thread| thread.join().unwrap()))
    });
    let client = &mut cluster.client(0);
    assert_eq!(writers.wrong_keys(client), [""; 0]);
    for (key, possible) in overwritten.iter().flatten() {
        wait_until("a read", TIMEOUT, || possible.check(key, &client.ask(format!("GET {key}"))));
    }
    // The check must be able to fail.
    let lost = writers.acknowledged().remove(0);
    client.insist(format!("DEL {lost}"), ":");
    assert_eq!(writers.wrong_keys(client), [lost]);
    nodes
}

impl Writers {
    fn write(
        &self,
        cluster: &dyn Cluster,
        node: usize,
        workload: Workload,
    ) -> BTreeMap<String, Possible> {
        let (mut connection, mut overwritten) = (None, BTreeMap::<_, Possible>::new());
        for nth in (0..).take_while(|_| !self.is_over.load(Relaxed)) {
            sleep(10);
            connection = connection.or_else(|| cluster.connect(node));
            let Some(client) = connection.as_mut() else { continue };
            let is_broken = |reply: &str| [CLOSED, SILENT].contains(&reply);
            if workload == Workload::Overwrites {
                let (key, value) =
                    (format!("{node}:again:{}", nth % 101), format!("{nth}:").repeat(50));
                let possible = overwritten.entry(key.clone()).or_default();
                let found = client.ask(format!("GET {key}"));
                possible.check(&key, &found);
                let (reply, value) = match nth % 3 {
                    _ if is_broken(&found) => (found, None),
                    0 => (client.ask(format!("DEL {key}")), Some("nil".into())),
                    _ => (client.ask(format!("SET {key} {value}")), Some(format!("${value}"))),
                };
                if ["OK", ":0", ":1"].contains(&&*reply) {
                    possible.acknowledged = value;
                } else if is_in_doubt(&reply) {
                    possible.in_doubt.extend(value);
                }
                if is_broken(&reply) {
                    connection = None;
                    continue;
                }
            }
            let key = format!("{node}:{nth}:");
            let reply = client.ask(format!("SET {key} {}", key.repeat(100)));
            connection.take_if(|_| is_broken(&reply));
            self.replies.lock().unwrap().insert(key, reply);
        }
        overwritten
    }

    /// The new keys whose writes were acknowledged.
    pub fn acknowledged(&self) -> Vec<String> {
        let replies = self.replies.lock().unwrap();
        replies.iter().filter(|(_, reply)| *reply == "OK").map(|(key, _)| key.clone()).collect()
    }

    #[track_caller]
    pub fn await_progress(&self) {
        let enough = self.acknowledged().len() + 300;
        wait_until("writes to be acknowledged", 180, || self.acknowledged().len() >= enough);
    }

    fn wrong_keys(&self, client: &mut Client) -> Vec<String> {
        let (replies, mut wrong) = (self.replies.lock().unwrap(), Vec::new());
        for keys in Vec::from_iter(replies.keys().map(String::as_str)).chunks(200) {
            let found = client.insist(format!("MGET {}", keys.join(" ")), "[");
            let values = Vec::from_iter(found.trim_end_matches(']').split(' '));
            assert_eq!(values.len(), keys.len());
            for (&key, value) in keys.iter().zip(values) {
                let (reply, is_written) = (&replies[key], value == format!("${}", key.repeat(100)));
                let may_be_written = reply == "OK" || is_in_doubt(reply);
                let may_be_absent = reply == "UNAVAILABLE" || is_in_doubt(reply);
                if !(is_written && may_be_written || value == "nil" && may_be_absent) {
                    wrong.push(key.to_owned());
                }
            }
        }
        wrong
    }
}
