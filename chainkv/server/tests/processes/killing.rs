//! `kill -9`, with writes under way.

use crate::harness::{Cluster, eventually, feed, field, is_gone, read, redis_cli, signal};
use rustix::process::Signal;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;

const BATCH: u64 = 50;
const OLD_KEYS: usize = 500;

/// What one writer has been told about its own counter.
#[derive(Default)]
struct Ledger {
    acknowledged: Vec<u64>,
    /// Increments that were not acknowledged, any of which may have taken effect.
    doubtful: u64,
}

/// Some old data, and a writer on each node that increments a counter without pause.
struct Load {
    stop: Arc<AtomicBool>,
    writers: Vec<(u16, Arc<Mutex<Ledger>>, JoinHandle<()>)>,
}

fn old_pairs() -> (Vec<String>, Vec<String>) {
    (0..OLD_KEYS).map(|key| (format!("old{key}"), format!("{key:0100}"))).unzip()
}

impl Load {
    fn start(cluster: &Cluster) -> Load {
        let (keys, values) = old_pairs();
        let pairs = keys.iter().zip(&values).flat_map(|(key, value)| [key, value]);
        assert_eq!(feed(redis_cli(cluster.port).arg("MSET").args(pairs), "").stdout, b"OK\n");
        let stop = Arc::new(AtomicBool::new(false));
        let writers = cluster.ports().map(|port| {
            let ledger = Arc::<Mutex<Ledger>>::default();
            let (stop, shared) = (stop.clone(), ledger.clone());
            (port, ledger, std::thread::spawn(move || write(port, &stop, &shared)))
        });
        let load = Load { stop, writers: writers.into() };
        load.await_progress();
        load
    }

    fn await_progress(&self) {
        for (port, ledger, _) in &self.writers {
            let count = || ledger.lock().unwrap().acknowledged.len() as u64;
            let goal = count() + 2 * BATCH;
            eventually(&format!("writes through port {port} go on"), || count() >= goal);
        }
    }

    /// A lost write shows as a counter that falls back, and a repeated one as a counter that
    /// runs ahead.
    fn check(mut self, cluster: &Cluster) {
        self.await_progress();
        self.stop.store(true, Ordering::Relaxed);
        for (port, ledger, writer) in self.writers.drain(..) {
            writer.join().unwrap();
            let Ledger { acknowledged, doubtful } = &*ledger.lock().unwrap();
            assert!(
                acknowledged.is_sorted_by(|earlier, later| earlier < later),
                "a write was lost"
            );
            let possible = *acknowledged.last().unwrap()..=acknowledged.len() as u64 + doubtful;
            for reader in cluster.ports() {
                let found = read(reader, &format!("GET counter{port}")).parse().unwrap();
                assert!(possible.contains(&found), "{found} is not in {possible:?}");
            }
        }
        let (keys, values) = old_pairs();
        assert!(read(cluster.port, &format!("MGET {}", keys.join(" "))) == values.join("\n"));
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
    }
}

fn write(port: u16, stop: &AtomicBool, ledger: &Mutex<Ledger>) {
    while !stop.load(Ordering::Relaxed) {
        // With -e, redis-cli ends at the first error, so each run leaves at most one in doubt.
        let arguments = format!("-e -r {BATCH} INCR counter{port}");
        let output = feed(redis_cli(port).args(arguments.split(' ')), "");
        let replies = String::from_utf8(output.stdout).unwrap();
        let refused = output.stderr.starts_with(b"Could not connect");
        let mut ledger = ledger.lock().unwrap();
        ledger.acknowledged.extend(replies.lines().map(|reply| reply.parse::<u64>().unwrap()));
        ledger.doubtful += u64::from(!output.status.success() && !refused);
        drop(ledger);
        if refused {
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
    }
}

/// Kills nodes, and waits until their successors answer.
fn kill(cluster: &Cluster, nodes: &[usize]) {
    let boot_ids = cluster.ports().map(|port| field(port, "boot_id"));
    let pids = cluster.pids();
    nodes.iter().for_each(|&node| signal(pids[node], Signal::KILL));
    for &node in nodes {
        eventually("the node is restarted", || {
            let boot_id = field(cluster.ports()[node], "boot_id");
            !boot_id.is_empty() && boot_id != boot_ids[node]
        });
    }
}

#[test]
fn nothing_is_lost_when_the_head_a_middle_node_and_the_tail_are_killed_in_turn() {
    let cluster = Cluster::serving();
    let load = Load::start(&cluster);
    for role in ["head", "middle", "tail"] {
        cluster.await_full_chain();
        let mut node = None;
        eventually("a node has the role", || {
            node = cluster.ports().iter().position(|&port| field(port, "role") == role);
            node.is_some()
        });
        kill(&cluster, &[node.unwrap()]);
        load.await_progress();
    }
    load.check(&cluster);
}

#[test]
fn nothing_is_lost_when_all_five_are_killed() {
    let cluster = Cluster::serving();
    let load = Load::start(&cluster);
    for _ in 0..3 {
        kill(&cluster, &[0, 1, 2, 3, 4]);
        load.await_progress();
    }
    load.check(&cluster);
}

#[test]
fn killing_the_supervisor_leaves_no_orphan_and_loses_nothing() {
    let mut cluster = Cluster::serving();
    let load = Load::start(&cluster);
    let pids = cluster.pids();
    signal(pids[2], Signal::STOP);
    signal(cluster.supervisor.0.id(), Signal::KILL);
    eventually("the nodes have ended", || pids.into_iter().all(is_gone));
    cluster.relaunch();
    cluster.await_announcement();
    load.check(&cluster);
}

#[test]
fn a_paused_node_is_left_out_and_later_catches_up() {
    let cluster = Cluster::serving();
    let load = Load::start(&cluster);
    let (paused, other) = (cluster.pids()[0], cluster.ports()[1]);
    signal(paused, Signal::STOP);
    let index = |name| field(other, name).parse::<u64>().unwrap();
    let left_at = index("last_index");
    eventually("the log that it needs is gone", || index("log_base_index") > left_at + 100);
    signal(paused, Signal::CONT);
    cluster.await_full_chain();
    load.check(&cluster);
}
