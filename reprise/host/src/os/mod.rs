//! The real host: runs one [`Node`](crate::Node) as a Linux process.
//!
//! It only moves bytes. All decisions belong in the node, where the simulator can test them. One
//! thread runs every handler; syncs and jobs get threads of their own. The simulator's
//! `tests/conformance` checks that this host and the simulated one behave alike.

mod attention;
mod clients;
mod clock;
mod descriptors;
mod disk;
mod event_loop;
mod host;
mod log;
mod peers;
mod seat;
mod socket;
mod tls;
mod verifier;
mod workers;

pub use descriptors::clients_max;
pub use disk::Directory;
pub use event_loop::{run, run_tool, run_with_seat};
pub use log::Log;
pub use peers::Addresses;
pub use seat::{SeatFile, replace_file};
pub use socket::connect;
pub use tls::{Tls, trusting};

use crate::NodeId;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// The process's exit status after [`Host::exit`](crate::Host::exit), or a panic in a job.
pub const EXIT_TO_RESTART: i32 = 1;

/// A node's identity, addresses and data directory.
#[derive(Clone, Debug)]
pub struct Setup {
    /// Which node this is.
    pub node: NodeId,
    /// Peers that name another cluster are turned away.
    pub cluster: u64,
    /// Where to find each node, this one included.
    pub peers: Addresses,
    /// Where this node listens for its peers.
    pub peer_listen: SocketAddr,
    /// Where this node listens for clients.
    pub listen: SocketAddr,
    /// The data directory. It is created if need be.
    pub directory: PathBuf,
    /// With this, clients and peers must all speak TLS.
    pub tls: Option<Tls>,
}

/// Why a node cannot run.
#[derive(Debug, thiserror::Error)]
pub enum HostError {
    /// Another process holds the directory's lock.
    #[error("the directory {0} is in use by another process")]
    Locked(PathBuf),
    /// The directory cannot be made or opened.
    #[error("cannot use the directory {0}: {1}")]
    Directory(PathBuf, io::Error),
    /// A certificate or key is unreadable, or does not fit the others.
    #[error("cannot use {0} for TLS: {1}")]
    Credentials(PathBuf, String),
    /// An address is taken, or is not this machine's.
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// The operating system cannot watch sockets.
    #[error("the event loop failed: {0}")]
    Poll(#[from] io::Error),
}

/// Tries for a short while, since a process that was just killed may still hold a lock or a port.
fn once_released<T>(busy: io::ErrorKind, mut take: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let deadline = Instant::now() + Duration::from_secs(2);
    loop {
        match take() {
            Err(error) if error.kind() == busy && Instant::now() < deadline => {
                std::thread::sleep(Duration::from_millis(10));
            }
            result => return result,
        }
    }
}
