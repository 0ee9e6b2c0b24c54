//! Clients that record all that they send and get, and the verdict on that record.

use super::*;
use std::thread::JoinHandle;

pub const PROBE_KEY: &str = "c:probe";

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// Operations a second, at most: each connection waits for its replies.
    pub rate: u64,
    /// Groups of clients, and the connections of each.
    pub groups: usize,
    pub connections: usize,
    pub keys: u32,
    pub value_bytes: u32,
    /// The lengths of pipelines.
    pub depths: &'static [usize],
    pub modes: &'static [Mode],
    pub scans: bool,
}

impl Shape {
    pub fn at(rate: u64) -> Shape {
        Shape {
            rate,
            groups: 1,
            connections: 24,
            keys: 2000,
            value_bytes: 200,
            depths: &[1, 1, 2, 4, 8, 24],
            modes: &[Mode::Auto, Mode::Lease, Mode::ClockFree],
            scans: true,
        }
    }

    pub fn load(self, cluster: &'static Cluster) -> &'static Load {
        let keys = (0..BANKS).flat_map(|bank| accounts('a', bank));
        let pairs = String::from_iter(keys.map(|key| format!(" {key} {OPENING_BALANCE}")));
        assert!(cluster.nodes[0].client(10.0).ask(format!("MSET{pairs}")).is_ok());
        let (ops, threads, is_over) = Default::default();
        let load = Load { cluster, shape: self, rate: self.rate.into(), ops, threads, is_over };
        let load: &Load = Box::leak(Box::new(load));
        for group in 0..self.groups {
            let workload: &Mutex<_> = Box::leak(Box::new(Workload::new(group, &self).into()));
            (0..self.connections).for_each(|_| load.spawn(|| load.mix(workload)));
        }
        load.spawn(|| load.probe());
        if self.scans {
            load.spawn(|| load.scan());
        }
        load
    }
}

pub struct Load {
    cluster: &'static Cluster,
    shape: Shape,
    rate: AtomicU64,
    ops: Mutex<Vec<Op>>,
    threads: Mutex<Vec<JoinHandle<()>>>,
    is_over: AtomicBool,
}

impl Load {
    fn spawn(&self, work: impl FnOnce() + Send + 'static) {
        self.threads.lock().unwrap().push(spawn(work));
    }

    fn goes_on_after(&self, seconds: f64) -> bool {
        let due = now() + seconds;
        while now() < due && !self.is_over.load(Relaxed) {
            rest((due - now()).min(0.1));
        }
        !self.is_over.load(Relaxed)
    }

    fn connect(&self, node: Node) -> Option<Client> {
        Client::open(node, (self.cluster.request_timeout + 4.0).max(9.0))
    }

    fn connect_anywhere(&self) -> Option<(Client, Mode)> {
        Some((self.connect(pick(&self.cluster.nodes))?, pick(self.shape.modes)))
    }

    fn record(&self, mut ops: Vec<Op>) {
        if self.shape.value_bytes > 1000 {
            ops.iter_mut().for_each(Op::shorten);
        }
        self.ops.lock().unwrap().extend(ops);
    }

    pub fn slow_to(&self, rate: u64) {
        self.rate.store(rate, Relaxed);
    }

    /// Pipelines of every kind of command, through random nodes and read modes.
    fn mix(&self, workload: &Mutex<Workload>) {
        let (mut connection, mut due) = (None::<(Client, Mode)>, 0.0);
        while self.goes_on_after(due - now()) {
            let (depth, clients) =
                (pick(self.shape.depths), self.shape.groups * self.shape.connections);
            let mean_gap = (depth * clients) as f64 / self.rate.load(Relaxed) as f64;
            due = due.max(now() - 0.1) + 2.0 * mean_gap * fastrand::f64();
            connection.take_if(|(client, _)| !client.is_open() || chance(0.005));
            connection = connection.or_else(|| self.connect_anywhere());
            let Some((client, mode)) = &mut connection else { continue };
            let requests = (0..depth).map(|_| workload.lock().unwrap().draw()).collect();
            let ops = client.exchange(*mode, requests);
            ops.iter().for_each(|op| workload.lock().unwrap().learn(op));
            self.record(ops);
        }
    }

    /// Every 0.1 s, a write and a read through each node, however many are still unanswered.
    fn probe(&self) {
        let idle = &[(); 5].map(|()| Mutex::new(Vec::<Client>::new()));
        std::thread::scope(|scope| {
            for node in self.cluster.nodes.iter().cycle().take_while(|_| self.goes_on_after(0.02)) {
                for (mode, verb) in [(self.shape.modes[0], "INCR"), (pick(self.shape.modes), "GET")]
                {
                    scope.spawn(move || {
                        let idle = || idle[node.number].lock().unwrap();
                        let client = std::iter::from_fn(|| idle().pop()).find(Client::is_open);
                        let Some(mut client) = client.or_else(|| self.connect(node)) else {
                            return;
                        };
                        self.ask_on(&mut client, mode, format!("{verb} {PROBE_KEY}"));
                        idle().push(client);
                    });
                }
            }
        });
    }

    /// Scans of the keys that one group writes once. Each scan has a connection of its own.
    fn scan(&self) {
        while self.goes_on_after(0.02) {
            let connection = chance(0.1).then(|| self.connect_anywhere());
            let Some((mut client, mode)) = connection.flatten() else { continue };
            let (group, count) = (fastrand::usize(..self.shape.groups), pick(&[300, 2000, 10_000]));
            let mut cursor = "0".to_owned();
            loop {
                let line = format!("SCAN {cursor} MATCH u:w{group}.* COUNT {count}");
                let page = self.ask_on(&mut client, mode, line);
                cursor = page.parts().first().and_then(Reply::text).map_or(cursor, String::from);
                if cursor == "0" || !self.goes_on_after(0.02) || !client.is_open() {
                    break;
                }
            }
        }
    }

    /// Sends a command, and adds it to the record.
    pub fn ask_on(&self, client: &mut Client, mode: Mode, line: impl AsRef<str>) -> Reply {
        let ops = client.exchange(mode, vec![Request::single(line)]);
        let reply = ops[0].reply.clone();
        self.record(ops);
        reply
    }

    /// The same on new connections, until it succeeds.
    pub fn insist(&self, seconds: f64, node: Node, mode: Mode, line: &str) -> Option<Reply> {
        let ask = || Some(self.ask_on(&mut self.connect(node)?, mode, line));
        poll(seconds, || ask().filter(|it| !it.is_error()))
    }

    /// Ends the load and the cluster, and judges the record. Before that it reads every key, and
    /// does so again from each of `replicas` alone.
    pub fn finish(&self, replicas: &[Node]) -> Vec<Op> {
        self.is_over.store(true, Relaxed);
        self.threads.lock().unwrap().drain(..).for_each(|it| it.join().unwrap());
        self.check_answer_times();
        self.cluster.settle_for(0.3);
        for node in self.cluster.nodes {
            for (mode, verb) in
                [(Mode::Auto, "INCR"), (Mode::ClockFree, "GET"), (Mode::Lease, "GET")]
            {
                if self.insist(20.0, node, mode, &format!("{verb} {PROBE_KEY}")).is_none() {
                    expect!(false, "after the faults, {node:?} refuses {verb} under {mode:?}");
                }
            }
        }
        self.read_back(&self.cluster.nodes);
        if !replicas.is_empty() {
            self.read_each(replicas);
        }
        self.cluster.close();
        let ops = std::mem::take(&mut *self.ops.lock().unwrap());
        expect_no_complaint(&ops);
        ops
    }

    /// Repeats transfers, and then reads every key.
    fn read_back(&self, nodes: &[Node]) {
        let batches = {
            let ops = self.ops.lock().unwrap();
            [(transfers_to_repeat(&ops), 200), (reads_of_every_key(&ops), 20)]
        };
        let (mut nodes, mut served_at) = (nodes.iter().cycle(), now());
        for (mut lines, size) in batches {
            while !lines.is_empty() {
                if now() - served_at > 30.0 {
                    return expect!(false, "the keys cannot be read back");
                }
                let Some(mut client) = self.connect(nodes.next().unwrap()) else { continue };
                let batch = lines.split_off(lines.len().saturating_sub(size));
                let mut ops =
                    client.exchange(Mode::ClockFree, batch.iter().map(Request::single).collect());
                for (op, line) in ops.iter_mut().zip(batch) {
                    op.is_final = true;
                    if op.reply.is_error() { lines.push(line) } else { served_at = now() }
                }
                rest(if ops.iter().any(|op| op.reply.is_error()) { 0.1 } else { 0.0 });
                self.record(ops);
            }
        }
    }

    /// Clients see only the tail's data. So each replica in turn is made the only one that survives.
    fn read_each(&self, replicas: &[Node]) {
        let nodes = self.cluster.nodes;
        self.cluster.settle_for(0.3);
        nodes.iter().for_each(|it| it.kill());
        nodes.iter().for_each(|it| fs::rename(&it.data, format!("{}.kept", it.data)).unwrap());
        for node in replicas {
            fs::rename(format!("{}.kept", node.data), &node.data).unwrap();
            let running = [0, 4, 3].map(|step| nodes[(node.number + step) % 5]);
            running.iter().for_each(|it| it.start());
            await_answers(&running);
            expect!(recovers(), "`recover` must go on from the disk of {node:?} alone");
            self.read_back(&running);
            running.iter().for_each(|it| it.wipe());
        }
    }

    /// A running node answers within its time limit, and half a second.
    fn check_answer_times(&self) {
        let limit = self.cluster.request_timeout + 0.5;
        let excuses = self.cluster.nodes.map(|it| it.state().not_running.clone());
        let ops = self.ops.lock().unwrap();
        let waits = ops.iter().filter(|op| !op.reply.is_closed()).flat_map(|op| {
            [(op.sent, op.mode_waited, op), (op.answered - op.waited, op.waited, op)]
        });
        let owed = waits.filter(|&(began, waited, op)| {
            let is_excuse = |&(from, to): &(f64, f64)| from <= began + waited && began <= to;
            waited > limit && !excuses[op.node].iter().any(is_excuse)
        });
        let own_time = |&(began, took, _): &(f64, f64, &Op)| took - stalled(began, began + took);
        if let Some((began, waited, op)) = owed.max_by(|a, b| own_time(a).total_cmp(&own_time(b))) {
            expect_within(limit, began, waited, op);
        }
    }
}
