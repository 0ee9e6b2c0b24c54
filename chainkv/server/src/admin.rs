//! Asking nodes, over their client ports.

use crate::config::{self, DEFAULT_PORT, FIRST_PORT_MAX};
use anyhow::{Context, Result, bail, ensure};
use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::SocketAddr;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(1);
const REPLY_BYTES_MAX: u64 = 64 << 10;

/// The nodes that a command is about.
#[derive(clap::Args)]
pub struct Nodes {
    /// Each node's client address, as host:port
    #[arg(value_name = "ADDRESS", value_parser = config::resolve)]
    addresses: Vec<SocketAddr>,
    /// Instead of addresses: the first port of five nodes on this machine
    #[arg(long, default_value_t = DEFAULT_PORT, conflicts_with = "addresses", value_parser = first_port())]
    port: u16,
}

impl Nodes {
    pub fn addresses(&self) -> Vec<SocketAddr> {
        if self.addresses.is_empty() {
            config::local_clients(self.port)
        } else {
            self.addresses.clone()
        }
    }
}

/// Parses the first of five ports.
pub fn first_port() -> clap::builder::RangedI64ValueParser<u16> {
    clap::value_parser!(u16).range(1..=i64::from(FIRST_PORT_MAX))
}

/// One node's answer to `CHAINKV STATUS`.
pub struct Status {
    pub address: SocketAddr,
    pub fields: BTreeMap<String, String>,
}

impl Status {
    pub fn of(address: SocketAddr) -> Result<Status> {
        let text = call(address, "CHAINKV STATUS")?;
        let fields = text.lines().filter_map(|line| line.split_once(':'));
        let fields = fields.map(|(name, value)| (name.into(), value.into())).collect();
        let status = Status { address, fields };
        ensure!(!status.field("boot_id").is_empty(), "this is not a chainkv node");
        Ok(status)
    }

    /// Asks all at once, so that silent nodes cost one timeout between them.
    pub fn of_each(addresses: &[SocketAddr]) -> Vec<Result<Status>> {
        std::thread::scope(|scope| {
            let ask = |&address| scope.spawn(move || Status::of(address));
            let questions: Vec<_> = addresses.iter().map(ask).collect();
            questions.into_iter().map(|asking| asking.join().expect("no panic")).collect()
        })
    }

    pub fn field(&self, name: &str) -> &str {
        self.fields.get(name).map_or("", String::as_str)
    }

    pub fn is(&self, flag: &str) -> bool {
        self.field(flag) == "1"
    }
}

/// Asks the first of these processes to start a chain from them, whatever others might hold.
pub fn force_recovery(processes: &[Status]) -> Result<()> {
    let boot_ids: Vec<_> = processes.iter().map(|status| status.field("boot_id")).collect();
    call(processes[0].address, &format!("CHAINKV RECOVER {}", boot_ids.join(" "))).map(drop)
}

/// Whether a read through this node succeeds just now.
pub fn can_read(address: SocketAddr) -> bool {
    call(address, "EXISTS any").is_ok()
}

/// Sends an inline command, whose reply must be a line or a bulk string.
fn call(address: SocketAddr, command: &str) -> Result<String> {
    let mut stream = reprise_real::connect(address, TIMEOUT)?;
    stream.write_all(format!("{command}\r\n").as_bytes())?;
    let mut reply = BufReader::new(stream).take(REPLY_BYTES_MAX);
    let mut line = String::new();
    reply.read_line(&mut line).context("no answer")?;
    match line.trim_end().split_at_checked(1) {
        Some(("+" | ":", text)) => Ok(text.into()),
        Some(("-", error)) => bail!("{error}"),
        Some(("$", length)) => {
            let length = length.parse()?;
            let text = std::io::read_to_string(reply.take(length))?;
            ensure!(text.len() as u64 == length, "the answer was cut short");
            Ok(text)
        }
        _ => bail!("no answer in the Redis protocol"),
    }
}
