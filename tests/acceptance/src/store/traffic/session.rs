//! One connection to one node. It never repeats an operation.

use super::ledger::{Ledger, Teller};
use super::mix::{key_name, value};
use super::tape::{Access, Outcome};
use crate::store::record::{Clock, Reply};
use crate::support::redis::{Connection, Credentials, connect};
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

/// Which system is driven.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Store {
    /// Over the Redis protocol.
    Chainkv,
    /// Over gRPC, with linearizable reads.
    #[cfg(feature = "etcd")]
    Etcd,
}

/// Where the store is, and how to get in.
#[derive(Clone, clap::Args)]
pub struct Nodes {
    /// Each node's address for clients
    #[arg(required = true, value_name = "HOST:PORT", value_parser = resolve, num_args = 1..=255)]
    pub addresses: Vec<Address>,
    /// The folder that `chainkv init` made for clients, for TLS and the password
    #[arg(long, value_name = "FOLDER", value_parser = credentials)]
    pub credentials: Option<Credentials>,
    /// What they run
    #[arg(long, value_enum, default_value_t = Store::Chainkv)]
    pub store: Store,
    /// If there is one, the keys are its accounts.
    #[arg(skip)]
    pub ledger: Option<Ledger>,
}

/// A node's name, as its certificate has it, and where that leads.
pub type Address = (String, SocketAddr);

fn resolve(address: &str) -> io::Result<Address> {
    let found = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::NotFound)?;
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
    Ok((host.trim_matches(['[', ']']).into(), found))
}

fn credentials(folder: &str) -> Result<Credentials, String> {
    Credentials::load(folder.as_ref()).map_err(|error| format!("{error:#}"))
}

pub trait Session {
    /// Sends all at once, and notes each reply as it comes. After an error the session is spent.
    fn exchange(&mut self, batch: &mut [Access], clock: Clock) -> io::Result<()>;

    /// Gives each key the value of stamp zero, in as few requests as the store allows.
    fn preload(&mut self, keys: &[u32]) -> io::Result<()>;
}

impl Nodes {
    pub(super) fn open(&self, node: usize, timeout: Duration) -> io::Result<Box<dyn Session>> {
        Ok(match self.store {
            Store::Chainkv if let Some(ledger) = self.ledger => {
                Box::new(Teller(self.connect(node, timeout)?, ledger))
            }
            Store::Chainkv => Box::new(self.connect(node, timeout)?),
            #[cfg(feature = "etcd")]
            Store::Etcd => Box::new(super::etcd::Etcd::open(self.addresses[node].1, timeout)?),
        })
    }

    pub(super) fn connect(&self, node: usize, timeout: Duration) -> io::Result<Connection> {
        let (ref host, address) = self.addresses[node];
        match &self.credentials {
            None => Connection::open(address, timeout),
            Some(with) => Connection::secure(connect(address, timeout)?, host, with),
        }
    }
}

impl Session for Connection {
    fn exchange(&mut self, batch: &mut [Access], clock: Clock) -> io::Result<()> {
        let command = |it: &Access| match it.is_write {
            true => vec!["SET".into(), key_name(it.key), value(it.key, it.stamp)],
            false => vec!["GET".into(), key_name(it.key)],
        };
        self.send(&batch.iter().map(command).collect::<Vec<_>>())?;
        for access in batch {
            match (self.receive()?, access.is_write) {
                (Reply::Status(ok), true) if ok == "OK" => access.outcome = Outcome::Done,
                (Reply::Bulk(value), false) => access.found(value.as_deref().map(str::as_bytes)),
                (other, _) => access.failed_with(&other),
            }
            access.ended = clock.micros();
        }
        Ok(())
    }

    fn preload(&mut self, keys: &[u32]) -> io::Result<()> {
        self.set_all(keys.iter().map(|&key| [key_name(key), value(key, 0)]))
    }
}

impl Access {
    /// Notes a reply that is not the one that was hoped for.
    pub(super) fn failed_with(&mut self, reply: &Reply) {
        self.outcome = match reply {
            Reply::Error(text) if self.is_write && text.starts_with("UNKNOWN ") => Outcome::Unknown,
            Reply::Error(text) if text.starts_with("UNAVAILABLE ") => Outcome::Refused,
            _ => Outcome::Garbled,
        };
    }
}

impl Connection {
    pub(super) fn set_all(&mut self, pairs: impl Iterator<Item = [String; 2]>) -> io::Result<()> {
        self.send(&[std::iter::once("MSET".into()).chain(pairs.flatten()).collect()])?;
        match self.receive()? {
            Reply::Status(_) => Ok(()),
            other => Err(io::Error::other(format!("MSET gave {other:?}"))),
        }
    }
}
