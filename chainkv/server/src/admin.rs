//! The client with which operator commands talk to nodes.

use crate::config::{self, DEFAULT_PORT, FIRST_PORT_MAX};
use crate::credentials::{self, AUTHORITY, OPERATOR_PASSWORD, PASSWORD};
use anyhow::{Context, Result, bail, ensure};
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use std::collections::BTreeMap;
use std::fmt;
use std::io::{BufRead, BufReader, Read, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(1);
const REPLY_BYTES_MAX: u64 = 64 << 10;

/// The nodes that a command is about.
#[derive(clap::Args)]
pub struct Nodes {
    /// Each node's client address, as host:port
    #[arg(value_name = "ADDRESS", value_parser = parse_address)]
    addresses: Vec<String>,
    /// Instead of addresses: the first port of five nodes on this machine
    #[arg(long, default_value_t = DEFAULT_PORT, conflicts_with = "addresses", value_parser = first_port())]
    port: u16,
    /// The `operator` folder that `chainkv init` wrote. For `status`, the `client` folder will do
    #[arg(long, value_name = "DIR", env = "CHAINKV_CREDENTIALS")]
    credentials: Option<PathBuf>,
}

fn parse_address(address: &str) -> Result<String> {
    config::split_address(address).map(|_| address.into())
}

impl Nodes {
    pub fn addresses(&self) -> Result<Vec<Address>> {
        let (mut tls, mut login) = (None, None);
        if let Some(folder) = &self.credentials {
            let present = |name| Some(folder.join(name)).filter(|path| path.exists());
            tls = present(AUTHORITY).map(|path| reprise_host::os::trusting(&path)).transpose()?;
            let users = [("operator", OPERATOR_PASSWORD), ("default", PASSWORD)];
            if let Some((user, path)) = users.iter().find_map(|it| Some((it.0, present(it.1)?))) {
                login = Some((user, credentials::read_secret(&path)?));
            }
            let found = tls.is_some() || login.is_some();
            ensure!(found, "{} has neither `{AUTHORITY}` nor `{PASSWORD}`", folder.display());
        }
        let mut names = self.addresses.clone();
        if names.is_empty() {
            names.extend(Address::local(self.port).into_iter().map(|address| address.name));
        }
        let secure = |name| Address { name, tls: tls.clone(), login: login.clone() };
        Ok(names.into_iter().map(secure).collect())
    }
}

/// Where a node is, and how to get in.
#[derive(Clone)]
pub struct Address {
    name: String,
    tls: Option<Arc<ClientConfig>>,
    /// A user and its password.
    login: Option<(&'static str, String)>,
}

impl Address {
    /// The nodes of a cluster on this machine.
    pub fn local(first_port: u16) -> Vec<Address> {
        let names = config::local_clients(first_port).into_iter().map(|at| at.to_string());
        names.map(|name| Address { name, tls: None, login: None }).collect()
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name)
    }
}

/// Parses the first of five ports.
pub fn first_port() -> clap::builder::RangedI64ValueParser<u16> {
    clap::value_parser!(u16).range(1..=i64::from(FIRST_PORT_MAX))
}

/// One node's answer to `CHAINKV STATUS`.
pub struct Status {
    pub address: Address,
    pub fields: BTreeMap<String, String>,
}

impl Status {
    pub fn of(address: &Address) -> Result<Status> {
        let text = call(address, "CHAINKV STATUS")?;
        let fields = text.lines().filter_map(|line| line.split_once(':'));
        let fields = fields.map(|(name, value)| (name.into(), value.into())).collect();
        let status = Status { address: address.clone(), fields };
        ensure!(!status.field("boot_id").is_empty(), "this is not a chainkv node");
        Ok(status)
    }

    /// Asks all at once, so that silent nodes cost one timeout between them.
    pub fn of_each(addresses: &[Address]) -> Vec<Result<Status>> {
        std::thread::scope(|scope| {
            let ask = |address| scope.spawn(move || Status::of(address));
            let questions: Vec<_> = addresses.iter().map(ask).collect();
            questions.into_iter().map(|asking| asking.join().expect("no panic")).collect()
        })
    }

    pub fn field(&self, name: &str) -> &str {
        self.fields.get(name).map_or("", String::as_str)
    }

    /// A numeric field.
    pub fn number(&self, name: &str) -> u64 {
        self.field(name).parse().unwrap_or(0)
    }

    pub fn is(&self, flag: &str) -> bool {
        self.field(flag) == "1"
    }
}

/// An error reply. Unlike any other failure of a call, it shows that the node did not obey.
#[derive(Debug)]
pub struct Refusal(String);

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Refusal {}

/// Asks one of these processes to start a chain from them, whatever others might hold.
pub fn force_recovery(processes: &[Status]) -> Result<()> {
    let boot_ids: Vec<_> = processes.iter().map(|status| status.field("boot_id")).collect();
    // The blank ones follow the lineage of the node that has the order.
    let obeys = processes.iter().find(|status| !status.is("blank")).unwrap_or(&processes[0]);
    call(&obeys.address, &format!("CHAINKV RECOVER {}", boot_ids.join(" "))).map(drop)
}

/// Tells this very process to go on in `lineage`. If its data does not fit that, it sets it aside.
pub fn keep(process: &Status, lineage: &str) -> Result<()> {
    call(&process.address, &format!("CHAINKV KEEP {lineage} {}", process.field("boot_id")))
        .map(drop)
}

/// Whether a read through this node succeeds just now.
pub fn can_read(address: &Address) -> bool {
    call(address, "EXISTS any").is_ok()
}

fn call(address: &Address, command: &str) -> Result<String> {
    let at = config::resolve(&address.name)?;
    let stream = reprise_host::os::connect(at, TIMEOUT)?;
    let Some(tls) = address.tls.clone() else {
        let is_exposed = address.login.is_some() && !at.ip().is_loopback();
        ensure!(!is_exposed, "the password stays here, since there is no `{AUTHORITY}` for TLS");
        return log_in_and_call(stream, address, command);
    };
    let host = config::split_address(&address.name)?.0.to_owned().try_into()?;
    log_in_and_call(StreamOwned::new(ClientConnection::new(tls, host)?, stream), address, command)
}

fn log_in_and_call(stream: impl Read + Write, address: &Address, command: &str) -> Result<String> {
    let mut stream = BufReader::new(stream);
    if let Some((user, password)) = &address.login {
        let words = ["AUTH", user, password].map(|word| format!("${}\r\n{word}", word.len()));
        exchange(&mut stream, &format!("*3\r\n{}", words.join("\r\n")))?;
    }
    exchange(&mut stream, command)
}

/// Sends a command, whose reply must be a line or a bulk string.
fn exchange(stream: &mut BufReader<impl Read + Write>, command: &str) -> Result<String> {
    stream.get_mut().write_all(format!("{command}\r\n").as_bytes())?;
    let mut reply = stream.take(REPLY_BYTES_MAX);
    let mut line = String::new();
    reply.read_line(&mut line).context("no answer")?;
    match line.trim_end().split_at_checked(1) {
        Some(("+" | ":", text)) => Ok(text.into()),
        Some(("-", error)) => Err(Refusal(error.into()).into()),
        Some(("$", length)) => {
            let length = length.parse()?;
            let text = std::io::read_to_string(reply.take(length))?;
            ensure!(text.len() as u64 == length, "the answer was cut short");
            Ok(text)
        }
        _ => bail!("no answer in the Redis protocol; a node with TLS needs --credentials"),
    }
}
