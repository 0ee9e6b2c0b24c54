//! Five real nodes on loopback, handled as an operator would: by their files, their logs, their
//! status and `chainkv recover`.

mod node;
mod relay;

pub use relay::Passage;

use anyhow::{Context, Result, ensure};
use node::Node;
use relay::Relay;
use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

pub const NODES: usize = 5;

/// How long the cluster may take over anything. It needs seconds; the rest is for busy machines.
pub const TIMEOUT: Duration = Duration::from_secs(180);
const POLL_GAP: Duration = Duration::from_millis(50);

/// Below the ports that the kernel hands out.
const CLIENT_PORT: u16 = 17_000;
const PEER_PORT: u16 = 17_010;

pub struct Cluster {
    pub nodes: Vec<Node>,
    /// By sender and receiver.
    pub relays: BTreeMap<(usize, usize), Relay>,
    program: PathBuf,
}

/// How nodes reach each other. Relays can inject faults, but cost time.
#[derive(Clone, Copy, PartialEq)]
pub enum Links {
    Direct,
    Relayed,
}

/// What the nodes went through, by their own account.
pub struct History {
    pub chains: usize,
    pub checkpoints: usize,
    pub snapshots: usize,
    pub set_aside: usize,
    /// Deaths and damage for which no fault accounts.
    pub unexplained: Vec<String>,
}

impl Cluster {
    pub fn start(program: &Path, directory: &Path, settings: &[(&str, u64)]) -> Result<Cluster> {
        let mut cluster = Cluster::new(program, directory, settings, Links::Relayed)?;
        cluster.nodes.iter_mut().try_for_each(Node::start)?;
        Ok(cluster)
    }

    /// Configures the nodes, and starts none.
    pub fn new(
        program: &Path,
        directory: &Path,
        settings: &[(&str, u64)],
        links: Links,
    ) -> Result<Cluster> {
        // A loopback address of its own keeps the audit clear of all else on the machine.
        let host = Ipv4Addr::new(127, fastrand::u8(1..255), fastrand::u8(..), fastrand::u8(1..255));
        let address = |first: u16, node: usize| SocketAddr::from((host, first + node as u16));
        let settings: String =
            settings.iter().map(|(name, value)| format!("{name} = {value}\n")).collect();
        let (mut nodes, mut relays) = (Vec::new(), BTreeMap::new());
        for node in 0..NODES {
            let mut peers = Vec::new();
            for peer in 0..NODES {
                let mut way = address(PEER_PORT, peer);
                if peer != node && links == Links::Relayed {
                    way = relays.entry((node, peer)).or_insert(Relay::start(way)?).address;
                }
                peers.push(way.to_string());
            }
            let listen = address(CLIENT_PORT, node);
            let config = format!(
                "cluster = \"audit\"\nnode = {node}\ndirectory = \"node{node}\"\n\
                 listen = \"{listen}\"\npeers = {peers:?}\n\n[settings]\n{settings}"
            );
            nodes.push(Node::new(program, directory.join(format!("node{node}")), listen, &config)?);
        }
        Ok(Cluster { nodes, relays, program: program.into() })
    }

    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.nodes.iter().map(|node| node.address).collect()
    }

    /// Lets time pass, and restarts nodes that end by themselves.
    pub fn idle(&mut self, span: Duration) -> Result<()> {
        let began = Instant::now();
        while let Some(left) = span.checked_sub(began.elapsed()) {
            std::thread::sleep(left.min(POLL_GAP));
            self.nodes.iter_mut().try_for_each(Node::tend)?;
        }
        Ok(())
    }

    pub fn wait_for(&mut self, what: &str, mut done: impl FnMut(&Self) -> bool) -> Result<()> {
        let began = Instant::now();
        while !done(self) {
            ensure!(began.elapsed() < TIMEOUT, "waited {TIMEOUT:?} in vain for {what}");
            self.idle(POLL_GAP)?;
        }
        Ok(())
    }

    /// Does some `work`, and meanwhile restarts nodes that end by themselves.
    pub fn tending(&mut self, work: impl FnOnce() -> Result<()> + Send) -> Result<()> {
        std::thread::scope(|scope| {
            let worker = scope.spawn(work);
            while !worker.is_finished() {
                self.idle(POLL_GAP)?;
            }
            worker.join().expect("the work does not panic")
        })
    }

    /// Waits until all five have synced the start of one chain, so that all five are intact.
    pub fn await_full_chain(&mut self) -> Result<()> {
        self.wait_for("a chain of all five nodes", |cluster| {
            let epoch = |node: &Node| {
                let mut status = node.status()?;
                let promised = status.remove("promised")?;
                let has_started = status.get("last_position")?.starts_with(&promised);
                (has_started && status.get("chain")? != "none").then_some(promised)
            };
            let first = epoch(&cluster.nodes[0]);
            first.is_some() && cluster.nodes[1..].iter().all(|node| epoch(node) == first)
        })
    }

    /// Runs `chainkv recover`, and only ever for all five nodes.
    pub fn force_recovery(&mut self) -> Result<()> {
        self.wait_for("`chainkv recover` to start a chain", |cluster| {
            let statuses = cluster.nodes.iter().map(Node::status).collect::<Option<Vec<_>>>();
            let Some(statuses) = statuses else { return false };
            let mut recover = Command::new(&cluster.program);
            recover.args(["recover", "--yes", "--wait=10"]);
            recover.args(cluster.nodes.iter().map(|node| node.address.to_string()));
            statuses.iter().any(|status| status.get("serving").is_some_and(|flag| flag == "1"))
                || recover.output().is_ok_and(|output| output.status.success())
        })?;
        self.await_full_chain()
    }

    /// The members of the newest chain, head first. A head logs its chain before it starts it, so
    /// once every node is dead this is certain.
    pub fn newest_chain(&self) -> Result<Vec<usize>> {
        let logs = self.logs()?;
        let chains = logs.lines().filter_map(|line| {
            let (members, epoch) = line.split_once("starting chain ")?.1.split_once(" of e")?;
            let (counter, proposer) = epoch.split_once('.')?;
            let members = members.chars().filter_map(|digit| Some(digit.to_digit(10)? as usize));
            Some((counter.parse::<u64>().ok()?, proposer, members.collect::<Vec<_>>()))
        });
        Ok(chains.max().context("no node's log says `starting chain`")?.2)
    }

    fn logs(&self) -> Result<String> {
        self.nodes.iter().map(Node::log).collect()
    }

    /// Only the `fragile` node has reason to find damage, and to ask for a restart.
    pub fn stop(mut self, fragile: usize) -> Result<History> {
        const SET_ASIDE: &str = "setting the data aside";
        let mut unexplained = Vec::new();
        for (number, node) in self.nodes.iter_mut().enumerate() {
            node.kill()?;
            let mut exits = node.exits.iter();
            if let Some(exit) = exits.find(|exit| number != fragile || exit.code() != Some(1)) {
                unexplained.push(format!("node {number} ended by itself, with {exit}"));
            }
            if number != fragile && node.log()?.contains(SET_ASIDE) {
                unexplained.push(format!("node {number} gave up a disk that had no damage"));
            }
        }
        let logs = self.logs()?;
        let [chains, checkpoints, snapshots, set_aside] =
            ["starting chain", "checkpointed up to", "installed a snapshot", SET_ASIDE]
                .map(|phrase| logs.matches(phrase).count());
        Ok(History { chains, checkpoints, snapshots, set_aside, unexplained })
    }
}
