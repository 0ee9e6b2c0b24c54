//! Plays a script against real processes, which are this same program.

use crate::node::ScriptedNode;
use crate::script::{NODES, Script, Step, mismatch};
use crate::tls::{self, Channel};
use reprise_host::NodeId;
use reprise_host::os::{Addresses, EXIT_TO_RESTART, Setup};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::{Duration, Instant};
use tempfile::TempDir;

pub const AS_NODE: &str = "--as-node";
pub const CLUSTER: u64 = 7;
const TIMEOUT: Duration = Duration::from_secs(60);

/// Each cluster has a loopback address of its own, and on it these two ports for each node.
fn address(host: &str, node: u8, for_peers: bool) -> SocketAddr {
    SocketAddr::new(host.parse().unwrap(), 7000 + 2 * u16::from(node) + u16::from(for_peers))
}

pub fn be_a_node(node: &str, host: &str, directory: &str) -> ! {
    let node = node.parse().unwrap();
    let setup = Setup {
        node: NodeId(node),
        cluster: CLUSTER,
        peers: Addresses::new((0..NODES).map(|node| Some(address(host, node, true)))),
        peer_listen: address(host, node, true),
        tls: tls::load(Path::new(directory).parent().unwrap(), node),
        listen: address(host, node, false),
        directory: directory.into(),
    };
    let Err(error) = reprise_host::os::run(&setup, |_| Some(ScriptedNode::default()));
    eprintln!("{error}");
    std::process::exit(2)
}

pub struct Cluster {
    host: String,
    pub directory: TempDir,
    processes: Vec<Child>,
}

impl Cluster {
    pub fn start() -> Cluster {
        Cluster::start_in(TempDir::new().unwrap())
    }

    pub fn start_with_tls() -> Cluster {
        let directory = TempDir::new().unwrap();
        tls::write_certificates(directory.path());
        Cluster::start_in(directory)
    }

    fn start_in(directory: TempDir) -> Cluster {
        static STARTED: AtomicU8 = AtomicU8::new(1);
        let [low, high, ..] = std::process::id().to_le_bytes();
        let host = format!("127.{high}.{low}.{}", STARTED.fetch_add(1, Ordering::Relaxed));
        let mut cluster = Cluster { host, directory, processes: vec![] };
        cluster.processes = (0..NODES).map(|node| cluster.spawn(node)).collect();
        cluster
    }

    pub fn spawn(&self, node: u8) -> Child {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args([AS_NODE, &node.to_string(), &self.host]);
        command.arg(self.directory.path().join(node.to_string()));
        command.stderr(Stdio::piped()).spawn().unwrap()
    }

    pub fn connect(&self, node: u8, as_peer: bool) -> TcpStream {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            match reprise_host::os::connect(address(&self.host, node, as_peer), TIMEOUT) {
                Ok(stream) => return stream,
                Err(error) => assert!(Instant::now() < deadline, "{error}"),
            }
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    pub fn channel(&self, node: u8, as_peer: bool) -> Box<dyn Channel> {
        tls::channel(self.directory.path(), node, self.connect(node, as_peer))
    }

    pub fn kill(&mut self, node: u8) {
        let process = &mut self.processes[usize::from(node)];
        process.kill().and_then(|()| process.wait()).unwrap();
    }

    /// Takes the place of a node that has been killed.
    pub fn impersonate(&self, node: u8) -> TcpListener {
        TcpListener::bind(address(&self.host, node, true)).unwrap()
    }

    pub fn resident_mebibytes(&self, node: u8) -> u64 {
        let path = format!("/proc/{}/status", self.processes[usize::from(node)].id());
        let status = std::fs::read_to_string(path).unwrap();
        let line = status.lines().find(|line| line.starts_with("VmRSS")).unwrap();
        line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for mut process in self.processes.drain(..) {
            process.kill().unwrap();
            let log = process.wait_with_output().unwrap().stderr;
            let log = String::from_utf8_lossy(&log);
            if std::thread::panicking() || log.contains("panicked") {
                eprint!("{log}");
            }
        }
    }
}

pub fn play(script: &Script) {
    play_on(Cluster::start(), script);
}

pub fn play_with_tls(script: &Script) {
    play_on(Cluster::start_with_tls(), script);
}

fn play_on(mut cluster: Cluster, script: &Script) {
    let mut streams = Vec::new();
    for (number, step) in script.steps.iter().enumerate() {
        let receive = |stream: &mut Box<dyn Channel>, most: usize, expected: &[u8]| {
            let mut found = Vec::new();
            let ending = stream.take(most as u64).read_to_end(&mut found);
            assert!(found == expected, "{}", mismatch(number, expected, &found));
            ending.unwrap();
        };
        match step {
            Step::Connect(node) => streams.push(cluster.channel(node.0, false)),
            Step::Send(conn, bytes) => {
                streams[conn.0].write_all(bytes).and_then(|()| streams[conn.0].flush()).unwrap()
            }
            Step::Expect(conn, bytes) => receive(&mut streams[conn.0], bytes.len(), bytes),
            Step::ExpectEnd(conn) => receive(&mut streams[conn.0], 1, b""),
            Step::StopReading(_) => {}
            Step::Close(conn) | Step::HalfClose(conn) => streams[conn.0].stop_sending(),
            Step::Wait(span) => std::thread::sleep(Duration::from_micros(span.as_micros())),
            Step::Restart(node) => {
                let status = cluster.processes[node.index()].wait().unwrap();
                assert_eq!(status.code(), Some(EXIT_TO_RESTART));
                cluster.processes[node.index()] = cluster.spawn(node.0);
            }
        }
    }
}
