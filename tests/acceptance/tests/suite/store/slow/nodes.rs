//! Five nodes whose program can be changed, and which nothing restarts.

use super::*;
use acceptance::support::redis::{self, Credentials};

pub const ALL: [usize; 5] = [0, 1, 2, 3, 4];
/// This checkout's program.
pub const NEW: &str = "chainkv";

/// What each key must hold.
pub type Values = BTreeMap<String, Option<Vec<u8>>>;

#[derive(Clone, Copy, PartialEq)]
pub enum Security {
    Open,
    Tls,
}

pub struct Nodes<'a> {
    t: &'a Case,
    /// For the nodes that are started from now on, and for operators' commands.
    pub program: String,
    /// The folder of the operators' credentials.
    pub operator: Option<&'static str>,
    credentials: Option<Credentials>,
    pub processes: [Option<Process>; 5],
}

pub fn file_of(node: usize) -> String {
    format!("orders/node{node}/node.toml")
}

pub fn port_of(node: usize) -> u16 {
    23000 + 2 * node as u16
}

fn addresses() -> String {
    ALL.map(|node| format!("127.0.0.1:{}", port_of(node))).join(" ")
}

impl<'a> Nodes<'a> {
    /// Each setting is `name=value`.
    pub fn init(t: &'a Case, program: &str, security: Security, settings: &[&str]) -> Nodes<'a> {
        let is_secured = security == Security::Tls;
        if is_secured {
            let words = format!("--set={} {}", settings.join(" --set="), addresses());
            t.run(format!("{program} init --dir=orders --cluster=orders {words}"));
        } else {
            let peers = ALL.map(|node| format!("127.0.0.1:{}", port_of(node) + 1));
            for node in ALL {
                let (port, settings) = (port_of(node), settings.join("\n"));
                let text = format!(
                    "cluster = 'orders'\nnode = {node}\ndirectory = \"data\"\n\
                     listen = '127.0.0.1:{port}'\npeers = {peers:?}\n[settings]\n{settings}\n"
                );
                fs::create_dir_all(format!("orders/node{node}")).unwrap();
                t.file(&file_of(node), text);
            }
        }
        Nodes {
            t,
            program: program.into(),
            operator: is_secured.then_some("orders/operator"),
            credentials: is_secured.then(|| Credentials::load("orders/client".as_ref()).unwrap()),
            processes: Default::default(),
        }
    }

    pub fn is_running(&self, node: usize) -> bool {
        self.processes[node].as_ref().is_some_and(Process::is_running)
    }

    /// Returns once each of them answers, or has exited.
    pub fn start(&mut self, nodes: &[usize]) {
        for &node in nodes {
            let line = format!("{} serve {}", self.program, file_of(node));
            self.processes[node] = Some(self.t.start(line));
        }
        let answers = |node| self.connect(node).is_some_and(|mut it| it.ask("PING") == "PONG");
        for &node in nodes {
            wait_until("a boot", 30, || !self.is_running(node) || answers(node));
        }
    }

    /// A planned stop.
    pub fn stop(&mut self, nodes: &[usize]) {
        let stopping = Vec::from_iter(nodes.iter().flat_map(|&node| self.processes[node].take()));
        stopping.iter().for_each(|it| it.signal(Signal::TERM));
        stopping.iter().for_each(|it| assert_eq!(it.wait_within(30), 0));
    }

    pub fn kill(&mut self, nodes: &[usize]) {
        let dying = Vec::from_iter(nodes.iter().flat_map(|&node| self.processes[node].take()));
        dying.iter().for_each(|it| it.signal(Signal::KILL));
    }

    pub fn wipe(&mut self, nodes: &[usize]) {
        self.kill(nodes);
        nodes.iter().for_each(|&node| fs::remove_dir_all(data_of(node)).unwrap());
    }

    /// Starts all five, and has them form a chain from the best of their disks.
    pub fn recover(&mut self) {
        self.start(&ALL);
        let recovery = self.operate("recover --yes --wait 30");
        assert_eq!(recovery.wait(), 0, "{}", recovery.stderr());
        self.await_all();
    }

    /// Compares bytes, since the values are no text.
    #[track_caller]
    pub fn assert_hold(&self, values: &Values) {
        let mut client = self.client(1);
        client.insist("EXISTS anything", ":");
        for (key, value) in values {
            let expected = match value {
                Some(it) => [format!("${}\r\n", it.len()).as_bytes(), it, b"\r\n"].concat(),
                None => b"$-1\r\n".into(),
            };
            client.send(&encode(format!("GET {key}")));
            let mut found = vec![0; expected.len()];
            let read = std::io::Read::read_exact(client.connection.raw(), &mut found);
            assert!(read.is_ok() && found == expected, "{key} holds {}", found[..5].escape_ascii());
        }
    }
}

impl Cluster for Nodes<'_> {
    fn connect(&self, node: usize) -> Option<Client<'_>> {
        let mut client = Client::open(self.t, port_of(node), self.credentials.as_ref())?;
        let mut logs_in = || client.ask(format!("AUTH {}", read("orders/client/password").trim()));
        (self.credentials.is_none() || logs_in() == "OK").then_some(client)
    }

    fn operate(&self, words: &str) -> Process {
        let credentials = self.operator.map_or(String::new(), |it| format!("--credentials={it}"));
        self.t.start(format!("{} {words} {credentials} {}", self.program, addresses()))
    }

    /// Earlier programs' answers have other fields, so this goes by the exit status alone.
    fn await_all(&self) {
        wait_until("a chain of five", 60, || self.operate("status").wait() == 0);
    }
}

/// A command that sets the key to so many random bytes, which are noted in `values`.
pub fn set_at_random(values: &mut Values, key: String, length: usize) -> Vec<u8> {
    let value = Vec::from_iter((0..length).map(|_| fastrand::u8(..)));
    let command = redis::encode(&[b"SET", key.as_bytes(), &value]);
    values.insert(key, Some(value));
    command
}
