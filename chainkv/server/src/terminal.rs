//! The real [`Console`], with which operator commands talk to nodes and to the operator.

use crate::config::{self, DEFAULT_PORT, FIRST_PORT_MAX};
use crate::credentials::{self, AUTHORITY, OPERATOR_PASSWORD, PASSWORD};
use anyhow::{Context, Result, bail, ensure};
use chainkv_admin::{CallError, Console, Status};
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use std::io::{BufRead, BufReader, Read, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

const CONFIRMATION: &str = "recover";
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
    pub fn addresses(&self) -> Vec<String> {
        if self.addresses.is_empty() { local_addresses(self.port) } else { self.addresses.clone() }
    }

    pub fn terminal(&self) -> Result<Terminal> {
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
        Ok(Terminal { tls, login, ..Terminal::without_credentials() })
    }
}

/// The nodes of a cluster on this machine.
pub fn local_addresses(first_port: u16) -> Vec<String> {
    config::local_clients(first_port).into_iter().map(|at| at.to_string()).collect()
}

/// Parses the first of five ports.
pub fn first_port() -> clap::builder::RangedI64ValueParser<u16> {
    clap::value_parser!(u16).range(1..=i64::from(FIRST_PORT_MAX))
}

pub struct Terminal {
    tls: Option<Arc<ClientConfig>>,
    /// A user and its password.
    login: Option<(&'static str, String)>,
    pub assumes_yes: bool,
    opened: Instant,
}

impl Terminal {
    pub fn without_credentials() -> Terminal {
        Terminal { tls: None, login: None, assumes_yes: false, opened: Instant::now() }
    }
}

impl Console for Terminal {
    async fn call_each(
        &self,
        addresses: &[String],
        command: &str,
    ) -> Vec<Result<String, CallError>> {
        let classify = |error: anyhow::Error| {
            error.downcast().unwrap_or_else(|error| CallError::Unanswered(format!("{error:#}")))
        };
        std::thread::scope(|scope| {
            let calls = addresses.iter().map(|at| scope.spawn(move || call(self, at, command)));
            let calls: Vec<_> = calls.collect();
            calls.into_iter().map(|it| it.join().expect("no panic").map_err(classify)).collect()
        })
    }

    fn now(&self) -> Duration {
        self.opened.elapsed()
    }

    async fn sleep(&self, time: Duration) {
        std::thread::sleep(time);
    }

    fn print(&self, line: &str) {
        println!("{line}");
    }

    fn note(&self, line: &str) {
        eprintln!("{line}");
    }

    async fn confirm(&self, _shown: &[Status]) -> bool {
        self.assumes_yes || {
            eprint!("Type `{CONFIRMATION}` to go on: ");
            matches!(std::io::stdin().lines().next(), Some(Ok(line)) if line.trim() == CONFIRMATION)
        }
    }
}

fn call(terminal: &Terminal, address: &str, command: &str) -> Result<String> {
    let at = config::resolve(address)?;
    let stream = reprise_host::os::connect(at, Terminal::TIMEOUT)?;
    let Some(tls) = terminal.tls.clone() else {
        let is_exposed = terminal.login.is_some() && !at.ip().is_loopback();
        ensure!(!is_exposed, "the password stays here, since there is no `{AUTHORITY}` for TLS");
        return log_in_and_call(stream, terminal, command);
    };
    let host = config::split_address(address)?.0.to_owned().try_into()?;
    log_in_and_call(StreamOwned::new(ClientConnection::new(tls, host)?, stream), terminal, command)
}

fn log_in_and_call(
    stream: impl Read + Write,
    terminal: &Terminal,
    command: &str,
) -> Result<String> {
    let mut stream = BufReader::new(stream);
    if let Some((user, password)) = &terminal.login {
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
        Some(("-", error)) => Err(CallError::Refused(error.into()).into()),
        Some(("$", length)) => {
            let length = length.parse()?;
            let text = std::io::read_to_string(reply.take(length))?;
            ensure!(text.len() as u64 == length, "the answer was cut short");
            Ok(text)
        }
        _ => bail!("no answer in the Redis protocol; a node with TLS needs --credentials"),
    }
}
