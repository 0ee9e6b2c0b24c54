//! Five machines, and the history of their chains.

use super::*;
use acceptance::support::process::Process;
use std::process::Command;

pub type Settings = Vec<(&'static str, u64)>;

#[derive(Clone)]
pub struct Options {
    pub settings: Settings,
    /// Is called for each node, and overrides `settings`.
    pub own_settings: fn() -> Settings,
    pub disk_mib: u64,
    pub sync_micros: i64,
    pub false_clocks: bool,
    pub power_cuts: bool,
}

impl Options {
    pub fn with(settings: &[(&'static str, u64)]) -> Options {
        Options {
            settings: settings.into(),
            own_settings: Vec::new,
            disk_mib: 1024,
            sync_micros: 300,
            false_clocks: false,
            power_cuts: false,
        }
    }

    /// Machines that are configured, but not started.
    pub fn assemble(self) -> &'static Cluster {
        let root = std::path::absolute(format!("files/cluster{}", serial())).unwrap();
        let root = root.display().to_string();
        fs::create_dir(&root).unwrap();
        let nodes = [0, 1, 2, 3, 4].map(|number| Machine::new(&root, number, &self));
        let peers = nodes.map(|node| format!("{}:6380", host(node.number)));
        for node @ Machine { number, data, .. } in nodes {
            let settings =
                BTreeMap::from_iter([self.settings.clone(), (self.own_settings)()].concat());
            let settings =
                String::from_iter(settings.iter().map(|(name, it)| format!("{name} = {it}\n")));
            let text = format!(
                "cluster = 'rack'\nnode = {number}\ndirectory = '{data}'\nlisten = '{}:6379'\n\
                 peers = {peers:?}\n[settings]\n{settings}",
                host(*number)
            );
            fs::write(&node.file, text).unwrap();
            node.make_disk();
        }
        let timeout = self.settings.iter().find(|it| it.0 == "request_timeout_ms");
        let request_timeout = timeout.map_or(4250, |it| it.1) as f64 / 1000.0;
        let (changes, is_closed) = Default::default();
        Box::leak(Box::new(Cluster { nodes, request_timeout, root, changes, is_closed }))
    }

    pub fn found(self) -> &'static Cluster {
        self.assemble().found()
    }
}

pub struct Cluster {
    pub nodes: [Node; 5],
    pub(super) request_timeout: f64,
    root: String,
    /// When each chain began to serve, and when none did.
    changes: Mutex<Vec<(f64, Option<Chain>)>>,
    is_closed: AtomicBool,
}

#[derive(Clone, Debug, PartialEq)]
struct Chain {
    members: Vec<Node>,
    epoch: String,
}

/// Runs `chainkv WORDS`. Gives its exit status, unless it had to be killed, and all that it said.
pub fn operate(seconds: f64, words: &str) -> (Option<i32>, String) {
    let (mut command, logs) = (Command::new("chainkv"), format!("logs/command{}", serial()));
    let process = Process::start(command.args(words.split_whitespace()), logs.as_ref()).unwrap();
    let status = poll(seconds, || process.exit()).and_then(|it| it.code());
    note(format_args!("chainkv {words}: {status:?}"));
    (status, process.stdout() + &process.stderr())
}

pub fn succeeds(words: &str) -> bool {
    operate(120.0, words).0.expect("it ends by itself") == 0
}

pub fn addresses() -> String {
    [0, 1, 2, 3, 4].map(|node| format!("{}:6379", host(node))).join(" ")
}

pub fn recovers() -> bool {
    succeeds(&format!("recover --yes --wait 60 {}", addresses()))
}

#[track_caller]
pub fn await_answers(nodes: &[Node]) {
    let began = now();
    let answers = |node: &Node| node.is_up() && node.state().answered_at > began;
    assert!(eventually(20.0, || nodes.iter().all(answers)), "one of {nodes:?} does not answer");
}

impl Cluster {
    /// Starts all five, and has them form a chain.
    pub fn found(&'static self) -> &'static Cluster {
        for node in self.nodes {
            node.start();
            let mut client = None;
            self.every(0.001, move || node.supervise());
            self.every(0.05, move || client = node.refresh(client.take()));
        }
        self.every(0.02, || {
            let (chain, mut changes) = (self.serving(), self.changes.lock().unwrap());
            if changes.last().is_none_or(|last| last.1 != chain) {
                note(format_args!("serving: {chain:?}"));
                changes.push((now(), chain));
            }
        });
        await_answers(&self.nodes);
        for node in self.nodes.iter().filter(|it| it.options.false_clocks) {
            assert!(node.read_control(control::CLOCK_CALLS) > 0, "the shim misses the clocks");
        }
        assert!(recovers() && self.await_whole(30.0, 0.3).is_some(), "no chain forms");
        self
    }

    fn every(&'static self, seconds: f64, mut step: impl FnMut() + Send + 'static) {
        spawn(move || {
            while !self.is_closed.load(Relaxed) {
                step();
                rest(seconds);
            }
        });
    }

    pub fn other_than(&self, these: &[Node]) -> Vec<Node> {
        self.nodes.into_iter().filter(|it| !these.contains(it)).collect()
    }

    /// A chain that all its members say is serving.
    fn serving(&self) -> Option<Chain> {
        let view = |node: &Node| node.field("chain").zip(node.field("promised"));
        self.nodes.iter().filter_map(view).find_map(|own| {
            let member = |name: &str| Some(self.nodes[name[1..].parse::<usize>().ok()?]);
            let members: Vec<Node> = own.0.split('>').map(member).collect::<Option<_>>()?;
            let agrees = |it: &Node| {
                view(it).as_ref() == Some(&own) && it.says("serving") && it.says("voter")
            };
            members.iter().all(agrees).then_some(Chain { members, epoch: own.1 })
        })
    }

    /// Its members, head first.
    pub fn chain(&self) -> Option<Vec<Node>> {
        self.serving().map(|it| it.members)
    }

    /// Its head and tail, or any two nodes if there is none.
    pub fn ends(&self) -> [Node; 2] {
        let chain = self.chain().unwrap_or(self.nodes.into());
        [chain[0], chain[chain.len() - 1]]
    }

    fn served(&self, began: f64, ended: f64) -> impl Iterator<Item = (f64, Chain)> {
        let changes = self.changes.lock().unwrap().clone().into_iter();
        changes
            .filter_map(move |(at, chain)| Some((at, chain.filter(|_| began < at && at <= ended)?)))
    }

    /// The members of each chain that has begun to serve since then.
    pub fn chains_since(&self, began: f64) -> Vec<Vec<Node>> {
        self.served(began, NEVER).map(|(_, chain)| chain.members).collect()
    }

    /// How many new chains served in this time.
    pub fn epochs(&self, began: f64, ended: f64) -> usize {
        let until =
            |time| BTreeSet::from_iter(self.served(-NEVER, time).map(|it| it.1.epoch)).len();
        until(ended) - until(began)
    }

    /// The time until a chain served without any of these nodes.
    pub fn dropped_after(&self, nodes: &[Node], began: f64, ended: f64) -> Option<f64> {
        let mut chains = self.served(began, ended);
        let (at, _) =
            chains.find(|(_, chain)| !nodes.iter().any(|it| chain.members.contains(it)))?;
        Some(at - began)
    }

    /// Waits until one chain of five has served for `steady` seconds.
    pub fn await_whole(&self, seconds: f64, steady: f64) -> Option<[Node; 5]> {
        let began = now();
        poll(seconds + steady, || {
            let (at, chain) = self.changes.lock().unwrap().last()?.clone();
            let is_steady = now() - at.max(began) >= steady && self.serving().is_some();
            chain.filter(|_| is_steady)?.members.try_into().ok()
        })
    }

    /// Once faults have ended, all five must form a chain again.
    #[track_caller]
    pub fn settle_for(&self, steady: f64) -> [Node; 5] {
        let Some(chain) = self.await_whole(60.0, steady) else {
            let states = self.nodes.map(|it| {
                let fields = ["chain", "slow", "wait"].map(|name| it.field(name));
                format!("{it:?}: {fields:?}, {:?}", it.state().exits.last())
            });
            panic!("no chain of five within 60 s: {states:#?}");
        };
        chain
    }

    #[track_caller]
    pub fn settle(&self) -> [Node; 5] {
        self.settle_for(1.2)
    }

    /// Ends the nodes. None may have panicked, exited without a cause, or logged anything but JSON.
    pub fn close(&self) {
        self.is_closed.store(true, Relaxed);
        let mut wrong = Vec::new();
        for node in self.nodes {
            node.kill();
            sh(format!("umount --lazy {}", node.disk));
            let state = node.state();
            let is_json = |line| serde_json::from_str::<serde_json::Map<_, _>>(line).is_ok();
            for (_, line) in &state.lines {
                if line.contains("panicked") || !(is_json(line) || line.starts_with("Error")) {
                    wrong.push(format!("{node:?}: {line}"));
                }
            }
            let exits = state.exits.iter();
            let exits = exits.filter(|it| !it.is_explained || !matches!(it.status, Some(0 | 1)));
            wrong.extend(exits.map(|it| format!("{node:?}: {it:?}")));
        }
        expect!(wrong.is_empty(), "panics, other lines and exits without a cause: {wrong:?}");
        fs::remove_dir_all(&self.root).unwrap();
    }
}
