//! Starting, asking and killing processes.

use rustix::process::{Pid, Signal, kill_process};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};
use tempfile::TempDir;

/// Only a system that is stuck takes this long.
const TIMEOUT: Duration = Duration::from_secs(60);

/// Small sizes, so that a short test checkpoints, trims its log and copies snapshots.
const SMALL: [&str; 3] = ["checkpoint_bytes=16384", "segment_bytes=8192", "log_retain_bytes=16384"];

pub fn chainkv() -> Command {
    Command::new(env!("CARGO_BIN_EXE_chainkv"))
}

/// The first of some free ports in a row, below those that the kernel hands out.
pub fn free_ports(count: u16) -> u16 {
    // Each test may be a process. A socket's name reserves the port until this one ends.
    let reserve = |port: u16| {
        let name = SocketAddr::from_abstract_name(format!("chainkv-test-port-{port}"))?;
        let reservation = UnixListener::bind_addr(&name)?;
        TcpListener::bind(("127.0.0.1", port)).map(|_| reservation)
    };
    let is_ours = |&first: &u16| {
        let reservations: std::io::Result<Vec<_>> = (first..first + count).map(reserve).collect();
        reservations.map(std::mem::forget).is_ok()
    };
    (10_000..30_000).step_by(count.into()).find(is_ours).expect("no ports are free")
}

pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Runs a program with this input.
pub fn feed(command: &mut Command, input: &str) -> Output {
    let piped = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = piped.spawn().unwrap_or_else(|error| {
        panic!("cannot run {command:?}: {error}. The Redis tools are in the package redis-tools")
    });
    let mut stdin = child.stdin.take().unwrap();
    std::thread::scope(|scope| {
        scope.spawn(move || stdin.write_all(input.as_bytes()));
        child.wait_with_output().unwrap()
    })
}

/// All that a program printed.
pub fn text(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).trim_end().into()
}

pub fn redis_cli(port: u16) -> Command {
    let mut command = Command::new("redis-cli");
    command.args(["-p", &port.to_string()]);
    command
}

pub fn redis(port: u16, words: &str) -> String {
    text(&feed(redis_cli(port).args(words.split(' ')), ""))
}

/// Asks until there is an answer. It is the caller's business whether that is the right one.
pub fn read(port: u16, words: &str) -> String {
    let mut answer = None;
    eventually("a read is answered", || {
        let output = feed(redis_cli(port).arg("-e").args(words.split(' ')), "");
        answer = output.status.success().then(|| text(&output));
        answer.is_some()
    });
    answer.unwrap()
}

/// A field of a node's status, or nothing if it does not answer.
pub fn field(port: u16, name: &str) -> String {
    let status = redis(port, "CHAINKV STATUS");
    let value = status.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
    value.unwrap_or_default().into()
}

pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// A zombie counts as gone, since collecting an orphan is up to `init`.
pub fn is_gone(pid: u32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/stat")).map_or(true, |stat| stat.contains(") Z "))
}

/// A process that does not outlive its test.
pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

/// A run of `chainkv cluster`.
pub struct Cluster {
    pub supervisor: Process,
    pub port: u16,
    pub dir: TempDir,
}

impl Cluster {
    pub fn serving() -> Cluster {
        Cluster::serving_at(free_ports(5))
    }

    pub fn serving_at(port: u16) -> Cluster {
        Cluster::serving_with(port, &[])
    }

    pub fn serving_with(port: u16, options: &[&str]) -> Cluster {
        let dir = TempDir::new().unwrap();
        let mut command = Cluster::command(dir.path(), port);
        let supervisor = Process(command.args(options).stdout(Stdio::piped()).spawn().unwrap());
        let mut cluster = Cluster { supervisor, port, dir };
        cluster.await_announcement();
        cluster
    }

    pub fn command(dir: &Path, port: u16) -> Command {
        let mut command = chainkv();
        command.args(["cluster", "--json", "--port", &port.to_string(), "--dir"]).arg(dir);
        command.args(SMALL.map(|setting| format!("--set={setting}")));
        command
    }

    pub fn launch(dir: &Path, port: u16) -> Process {
        Process(Cluster::command(dir, port).stdout(Stdio::piped()).spawn().unwrap())
    }

    pub fn await_announcement(&mut self) {
        let stdout = BufReader::new(self.supervisor.0.stdout.take().unwrap());
        let reader = std::thread::spawn(|| stdout.lines().next());
        eventually("the cluster announces itself", || reader.is_finished());
        let line = reader.join().unwrap().expect("the supervisor ended").unwrap();
        let addresses = self.ports().map(|port| format!("127.0.0.1:{port}"));
        let expected = serde_json::json!({ "addresses": addresses, "pids": self.pids() });
        assert_eq!(serde_json::from_str::<serde_json::Value>(&line).unwrap(), expected);
    }

    pub fn ports(&self) -> [u16; 5] {
        [0, 1, 2, 3, 4].map(|node| self.port + node)
    }

    pub fn pids(&self) -> [u32; 5] {
        let read = |node| std::fs::read_to_string(self.dir.path().join(format!("node{node}.pid")));
        [0, 1, 2, 3, 4].map(|node| read(node).unwrap().trim().parse().unwrap())
    }

    pub fn await_full_chain(&self) {
        let is_member = |port| ["head", "middle", "tail"].contains(&&*field(port, "role"));
        eventually("all five are in the chain", || self.ports().into_iter().all(is_member));
    }

    /// Stops the supervisor in good order.
    pub fn stop(&mut self) {
        signal(self.supervisor.0.id(), Signal::TERM);
        assert!(self.supervisor.0.wait().unwrap().success());
    }

    pub fn relaunch(&mut self) {
        self.supervisor = Cluster::launch(self.dir.path(), self.port);
    }

    pub fn wipe(&self, node: usize) {
        std::fs::remove_dir_all(self.dir.path().join(format!("node{node}"))).unwrap();
    }
}

impl Drop for Cluster {
    /// The supervisor hides a panic by restarting the node, so the logs are searched for one.
    fn drop(&mut self) {
        let read = |node| std::fs::read_to_string(self.dir.path().join(format!("node{node}.log")));
        let logs: Vec<String> = (0..5).flat_map(read).collect();
        let mut lines: Vec<&str> = logs.iter().flat_map(|log| log.lines()).collect();
        lines.sort();
        let logs = lines.join("\n");
        if std::thread::panicking() {
            eprintln!("{logs}");
        } else {
            assert!(!logs.contains("panicked") && !logs.contains("damaged"), "{logs}");
        }
    }
}
