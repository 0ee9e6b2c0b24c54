//! Five nodes, set up in each of the two ways that an operator has, and a client for them.

use super::*;
use acceptance::support::redis::{self, Connection, Credentials, Reply};
use std::io::Read;
use std::time::Duration;

/// So that checkpoints, log trims and snapshots come every few seconds.
pub const SMALL: &str =
    "--set=checkpoint_bytes=131072 --set=segment_bytes=65536 --set=log_retain_bytes=65536";
pub const CLOSED: &str = "closed";
pub const SILENT: &str = "silent";

/// A client that records all that it sends and gets.
pub struct Client<'a> {
    t: &'a Case,
    port: u16,
    pub connection: Connection,
}

impl<'a> Client<'a> {
    /// With credentials it speaks TLS, but has not yet given the password.
    pub fn open(t: &'a Case, port: u16, credentials: Option<&Credentials>) -> Option<Client<'a>> {
        let (address, timeout) = (([127, 0, 0, 1], port).into(), Duration::from_secs(60));
        let connection = match credentials {
            None => Connection::open(address, timeout),
            Some(it) => {
                Connection::encrypt(redis::connect(address, timeout).ok()?, "127.0.0.1", it)
            }
        };
        Some(Client { t, port, connection: connection.ok()? })
    }

    pub fn send(&mut self, bytes: &[u8]) {
        self.t.record(&format!(
            "to {}: {}",
            self.port,
            bytes[..bytes.len().min(120)].escape_ascii()
        ));
        let _ = self.connection.send_bytes(bytes);
    }

    /// A reply as text: `OK`, `:1`, `$value`, `nil`, `[:1 nil]`, or the first word of an error,
    /// which is all that is promised of it.
    pub fn reply(&mut self) -> String {
        fn show(reply: &Reply) -> String {
            match reply {
                Reply::Status(text) => text.clone(),
                Reply::Error(text) => text.split(' ').next().unwrap().into(),
                Reply::Integer(number) => format!(":{number}"),
                Reply::Bulk(value) => value.as_ref().map_or("nil".into(), |it| format!("${it}")),
                Reply::Array(all) => {
                    format!("[{}]", Vec::from_iter(all.iter().map(show)).join(" "))
                }
            }
        }
        let reply = match self.connection.receive() {
            Ok(reply) => show(&reply),
            Err(error) if error.kind() == std::io::ErrorKind::WouldBlock => SILENT.into(),
            Err(_) => CLOSED.into(),
        };
        self.t.record(&format!("from {}: {reply:.120}", self.port));
        assert!(!reply.contains("GARBLED"), "port {} sent what is no reply", self.port);
        reply
    }

    /// All that arrives until the connection ends.
    pub fn rest(&mut self) -> String {
        let mut bytes = Vec::new();
        let _ = self.connection.raw().read_to_end(&mut bytes);
        String::from_utf8_lossy(&bytes).into()
    }

    pub fn ask(&mut self, line: impl AsRef<str>) -> String {
        self.send(&encode(line));
        self.reply()
    }

    /// Repeats a command until its reply starts with `sign`, and gives the rest of that reply.
    #[track_caller]
    pub fn insist(&mut self, line: impl AsRef<str>, sign: &str) -> String {
        wait_for(&format!("{sign} for {:.40}", line.as_ref()), 60, || {
            let reply = self.ask(&line);
            assert_ne!(reply, SILENT, "port {} does not answer", self.port);
            reply.strip_prefix(sign).map(String::from)
        })
    }
}

pub fn encode(line: impl AsRef<str>) -> Vec<u8> {
    redis::encode(&Vec::from_iter(line.as_ref().split(' ')))
}

/// What an operator and a client can do with a cluster of either kind.
pub trait Cluster: Sync {
    fn connect(&self, node: usize) -> Option<Client<'_>>;
    /// Starts `chainkv WORDS` for this cluster.
    fn operate(&self, words: &str) -> Process;

    fn client(&self, node: usize) -> Client<'_> {
        self.connect(node).expect("the node accepts a client")
    }

    fn status(&self) -> (i32, Value) {
        let status = self.operate("status --json");
        (status.wait(), serde_json::from_str(&status.stdout()).unwrap())
    }

    fn says(&self, node: usize, field: &str) -> String {
        self.status().1["nodes"][node]["status"][field].text().into()
    }

    /// The members, head first, as this node knows them.
    fn chain(&self, node: usize) -> Vec<usize> {
        self.says(node, "chain").chars().filter_map(|it| Some(it.to_digit(10)? as usize)).collect()
    }

    /// Waits until all five serve in one chain. `status` must exit with 0 just when they do.
    fn await_all(&self) {
        wait_until("a chain of five", 180, || {
            let (code, status) = self.status();
            let chain = status["nodes"][0]["status"]["chain"].as_str().unwrap_or_default();
            let is_in =
                |it: &Value| it["serving"] == "1" && it["voter"] == "1" && it["chain"] == chain;
            let is_whole = chain.matches('>').count() == 4
                && status["nodes"].list().iter().all(|node| is_in(&node["status"]));
            assert_eq!(code == 0, is_whole, "exit status {code} for {status}");
            is_whole
        });
    }
}

/// A cluster from `chainkv cluster`, in the directory `cluster`.
pub struct Local<'a>(pub &'a Case);

impl Local<'_> {
    pub const PORT: u16 = 23000;

    pub fn start(&self, settings: &str) -> Process {
        self.operate(&format!("cluster --dir=cluster --json {settings}"))
    }

    pub fn serve(&self, settings: &str) -> Process {
        let supervisor = self.start(settings);
        supervisor.ready();
        supervisor
    }

    pub fn pids(&self, nodes: impl IntoIterator<Item = usize>) -> Vec<u32> {
        let pid = |node| read(format!("cluster/node{node}.pid")).trim().parse().ok();
        nodes.into_iter().map(|node| wait_for("a process ID", 30, || pid(node))).collect()
    }
}

impl Cluster for Local<'_> {
    fn connect(&self, node: usize) -> Option<Client<'_>> {
        Client::open(self.0, Local::PORT + node as u16, None)
    }

    fn operate(&self, words: &str) -> Process {
        self.0.start(format!("chainkv {words} --port={}", Local::PORT))
    }
}

/// Five nodes as `chainkv init` sets them up in the directory `orders`, with TLS and a password.
pub struct Machines<'a> {
    t: &'a Case,
    pub credentials: Credentials,
    pub ports: std::sync::RwLock<[u16; 5]>,
    /// The command that starts each node, up to `serve`.
    pub programs: [String; 5],
}

impl<'a> Machines<'a> {
    pub fn init(t: &'a Case, settings: &str) -> Machines<'a> {
        let ports = [23000, 23002, 23004, 23006, 23008];
        t.run(format!(
            "chainkv init --dir=orders --cluster=orders {settings} {}",
            addresses(ports)
        ));
        let credentials = Credentials::load("orders/client".as_ref()).unwrap();
        Machines {
            t,
            credentials,
            ports: ports.into(),
            programs: [(); 5].map(|()| "chainkv".into()),
        }
    }

    pub fn serve(&self, node: usize) -> Process {
        self.t.start(format!("{} serve orders/node{node}/node.toml", self.programs[node]))
    }

    /// Starts these nodes, and has them form a chain from the best of their disks.
    pub fn recover(&self, nodes: std::ops::Range<usize>) -> Vec<Process> {
        let nodes: Vec<_> = nodes.map(|node| self.serve(node)).collect();
        for node in &nodes {
            wait_until("a boot", TIMEOUT, || {
                node.stderr().contains("booted") || !node.is_running()
            });
        }
        assert_ne!(self.operate("recover").wait(), 0, "it did not ask for confirmation");
        let (code, status) = self.status();
        assert_eq!(code, 1);
        let mut last_indexes =
            status["nodes"].list().iter().flat_map(|it| it["status"]["last_index"].as_str());
        let (has_data, recovery) =
            (last_indexes.any(|it| it != "0"), self.operate("recover --yes"));
        assert_eq!((recovery.wait(), recovery.stdout().contains("NO DATA")), (0, !has_data));
        nodes
    }

    /// A client with TLS, but no password.
    pub fn stranger(&self, node: usize) -> Option<Client<'_>> {
        let port = self.ports.read().unwrap()[node];
        Client::open(self.t, port, Some(&self.credentials))
    }
}

fn addresses(ports: [u16; 5]) -> String {
    ports.map(|port| format!("127.0.0.1:{port}")).join(" ")
}

impl Cluster for Machines<'_> {
    fn connect(&self, node: usize) -> Option<Client<'_>> {
        let mut client = self.stranger(node)?;
        (client.ask(format!("AUTH {}", read("orders/client/password").trim())) == "OK")
            .then_some(client)
    }

    fn operate(&self, words: &str) -> Process {
        let addresses = addresses(*self.ports.read().unwrap());
        self.t.start(format!("CHAINKV_CREDENTIALS=orders/operator chainkv {words} {addresses}"))
    }
}

pub fn data_of(node: usize) -> String {
    format!("orders/node{node}/data")
}

/// No node has given up its files as damaged.
pub fn assert_nothing_set_aside(t: &Case) {
    assert_eq!(t.run("find . -ignore_readdir_race -name 'aside*'"), "");
}
