//! Prints the CPU seconds that each check takes on long histories of a correct system.
//!
//! `cargo run --release -p reprise-history --example speed`
//!
//! Sixteen calls overlap, one in a thousand never returns, and of 1,000 keys the busiest gets a
//! tenth of the calls. A list or a set is replaced at 32 items, since each read prints all of it.

use fastrand::Rng;
use reprise_history::{Faults, History, Span};
use rustix::time::{ClockId, clock_gettime};
use std::collections::VecDeque;

const KEYS: usize = 1000;
const SESSIONS: usize = 16;
const ITEMS_MAX: usize = 32;

#[derive(Clone, Default)]
struct Key {
    generation: usize,
    items: VecDeque<String>,
    cursors: [usize; 4],
    balance: i64,
}

struct Store {
    rng: Rng,
    keys: Vec<Key>,
}

/// Carries out one call, and gives its request and reply.
type Workload = fn(&mut Store) -> (String, String);

impl Store {
    fn key(&mut self) -> usize {
        (KEYS as f64).powf(self.rng.f64()) as usize - 1
    }

    fn name(&self, key: usize) -> String {
        format!("k{key}.{}", self.keys[key].generation)
    }

    fn push(&mut self, verb: &str, key: usize, limit: usize) -> (String, String) {
        if self.keys[key].items.len() == limit {
            self.keys[key] = Key { generation: self.keys[key].generation + 1, ..Key::default() };
        }
        let item = self.rng.u64(..1 << 53).to_string();
        self.keys[key].items.push_back(item.clone());
        (format!("{verb} {} {item}", self.name(key)), String::new())
    }

    fn register(&mut self) -> (String, String) {
        let key = self.key();
        if self.rng.bool() {
            return self.push("write", key, usize::MAX);
        }
        (
            format!("read {}", self.name(key)),
            self.keys[key].items.back().map_or("nil", |it| it).into(),
        )
    }

    fn collection(&mut self, write: &str, read: &str, separator: &str) -> (String, String) {
        let key = self.key();
        if self.rng.bool() || self.keys[key].items.is_empty() {
            return self.push(write, key, ITEMS_MAX);
        }
        (
            format!("{read} {}", self.name(key)),
            self.keys[key].items.make_contiguous().join(separator),
        )
    }

    fn txn(&mut self, step: Workload) -> (String, String) {
        let (requests, replies): (Vec<_>, Vec<_>) =
            (0..self.rng.u8(1..=4)).map(|_| step(self)).unzip();
        (format!("txn {}", requests.join(" ")), replies.join(" "))
    }

    fn queue(&mut self) -> (String, String) {
        let key = self.key();
        if self.rng.u8(..100) < 45 {
            return self.push("enqueue", key, usize::MAX);
        }
        (
            format!("dequeue {}", self.name(key)),
            self.keys[key].items.pop_front().unwrap_or_default(),
        )
    }

    fn log(&mut self) -> (String, String) {
        let (key, reader) = (self.key(), self.rng.usize(..4));
        if self.rng.bool() {
            return self.push("publish", key, usize::MAX);
        }
        let request = format!("poll {} r{reader}", self.name(key));
        let Key { items, cursors, .. } = &mut self.keys[key];
        let from = std::mem::replace(&mut cursors[reader], items.len());
        (request, items.make_contiguous()[from..].join(" "))
    }

    fn ledger(&mut self) -> (String, String) {
        let (from, to, amount) = (self.key(), self.key(), self.rng.i64(1..100));
        let read = match self.rng.u32(..1000) {
            0 => 0..KEYS,
            1..300 => from..from + 1,
            _ => {
                self.keys[from].balance -= amount;
                self.keys[to].balance += amount;
                return (
                    format!("transfer {} a{from} a{to} {amount}", self.rng.u64(..)),
                    String::new(),
                );
            }
        };
        let (names, balances): (String, _) =
            read.map(|it| (format!(" a{it}"), format!(" {}", self.keys[it].balance))).unzip();
        (format!("balances{names}"), balances)
    }
}

fn lines(workload: Workload, calls: usize) -> Vec<String> {
    let mut store = Store { rng: Rng::new(), keys: vec![Key::default(); KEYS] };
    let (mut lines, mut replies) = (Vec::new(), vec![None; SESSIONS]);
    for session in (0..SESSIONS).cycle().take(calls) {
        let (request, reply) = workload(&mut store);
        let returns = request.starts_with("poll") || store.rng.u32(..1000) > 0;
        lines.extend(std::mem::replace(
            &mut replies[session],
            returns.then(|| format!("{session} ok {reply}")),
        ));
        lines.push(format!("{session} {request}"));
    }
    lines
}

fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let weak = "['read_your_writes', 'monotonic_reads', 'convergence']\nconverge_within = '1ms'";
    let delivery = "['at_least_once', 'at_most_once', 'ordered']\nconverge_within = '1ms'";
    let ledger = "{ accounts = 1000, opening_balance = 0, may_overdraw = true }";
    let lists: Workload = |it| it.txn(|it| it.collection("append", "read", ","));
    let registers: Workload = |it| it.txn(Store::register);
    let cases: [(&str, &str, &str, Workload); 11] = [
        ("lists, read committed", "transactions", "'read_committed'", lists),
        ("lists, snapshot isolation", "transactions", "'snapshot_isolation'", lists),
        ("lists, serializable", "transactions", "'serializable'", lists),
        ("lists, strict", "transactions", "'strict_serializable'", lists),
        ("registers, snapshot isolation", "transactions", "'snapshot_isolation'", registers),
        ("registers, strict", "transactions", "'strict_serializable'", registers),
        ("weak registers", "registers", weak, Store::register),
        ("sets", "sets", weak, |it| it.collection("add", "members", " ")),
        ("queues", "queues", delivery, Store::queue),
        ("logs", "logs", delivery, Store::log),
        ("ledger", "ledger", ledger, Store::ledger),
    ];
    for (name, key, promise, workload) in cases {
        print!("{name:30}");
        for calls in [100_000, 1_000_000] {
            let (lines, start) = (lines(workload, calls), cpu_seconds());
            let mut history = History::new(toml::from_str(&format!("{key} = {promise}"))?)?;
            for (micros, line) in (0..).zip(&lines) {
                history.record("client", Span::micros(micros), line)?;
            }
            let (recorded, report) = (cpu_seconds(), history.check(&Faults::default()));
            assert!(report.anomalies.is_empty(), "{report:#?}");
            assert!(
                !report.unchecked.iter().any(|it| it.reason.contains("gave up")),
                "{report:#?}"
            );
            print!(
                "  {calls} calls: {:.2} to record, {:.2} to check",
                recorded - start,
                cpu_seconds() - recorded
            );
        }
        println!();
    }
    Ok(())
}
