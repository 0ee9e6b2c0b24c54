//! Messages between nodes.
//!
//! Each direction of each pair has its own TCP connection, made by the sender. It begins with a
//! [`Hello`], and goes on with messages, each after its length as a little-endian `u32`. Nothing is
//! acknowledged or resent: a node must cope with loss in any case.
//!
//! Messages that cannot be sent at once form a second such sequence, which travels in slices. So an
//! expedited message waits for one slice at most, and yet is lost whenever the others are.
//!
//! A connection that a node opens with `Host::connect` begins with a hello too, which says that a
//! stream follows. From then on both ends treat it as they do a client's.

mod inbound;
mod outbound;

pub use inbound::{Inbound, PeerStream};
pub use outbound::Outbound;

use crate::NodeId;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard};

/// The most that may wait for one peer, and so the size of the largest message.
const QUEUE_BYTES: usize = crate::MESSAGE_BYTES_MAX;

/// Set in the length of a slice, to tell it from a message.
const SLICE_FLAG: u32 = 1 << 31;

const MAGIC: [u8; 8] = *b"reprise\0";
const STREAM_MAGIC: [u8; 8] = *b"reprise\x01";
const VERSION: u16 = 1;

/// The first bytes of a connection. Only TLS proves what it claims.
#[derive(Clone, Copy)]
struct Hello {
    cluster: u64,
    from: NodeId,
    to: NodeId,
    /// What follows is a stream of bytes, and not messages.
    is_stream: bool,
}

/// Why a connection was turned away.
#[derive(Debug, thiserror::Error)]
enum Rejection {
    #[error("it does not speak the peer protocol; is it a client, or has only one side TLS?")]
    Protocol,
    #[error("it speaks version {0} of the peer protocol, and this node speaks {VERSION}")]
    Version(u16),
    #[error("it belongs to another cluster")]
    Cluster,
    #[error("it is {0} looking for {1}; do all nodes have the same list of peers?")]
    Address(NodeId, NodeId),
    #[error("TLS failed: {0}")]
    Tls(rustls::Error),
    #[error("it claims to be {0}, but has another's certificate")]
    Impostor(NodeId),
    #[error("it announced a message of {0} bytes")]
    Oversized(usize),
}

impl Hello {
    const BYTES: usize = 20;

    fn encode(self) -> Vec<u8> {
        let nodes = [self.from.0, self.to.0];
        let magic = if self.is_stream { STREAM_MAGIC } else { MAGIC };
        [&magic[..], &VERSION.to_le_bytes(), &self.cluster.to_le_bytes(), &nodes].concat()
    }

    fn decode(mut bytes: &[u8]) -> Result<Hello, Rejection> {
        use bytes::Buf;
        let magic = bytes.get_u64_le().to_le_bytes();
        if ![MAGIC, STREAM_MAGIC].contains(&magic) {
            return Err(Rejection::Protocol);
        }
        match bytes.get_u16_le() {
            VERSION => Ok(Hello {
                cluster: bytes.get_u64_le(),
                from: NodeId(bytes.get_u8()),
                to: NodeId(bytes.get_u8()),
                is_stream: magic == STREAM_MAGIC,
            }),
            other => Err(Rejection::Version(other)),
        }
    }
}

/// Where each node listens for its peers, by number. Clones share one list, so another thread can
/// tell a running node that a peer has moved.
#[derive(Clone, Debug)]
pub struct Addresses(Arc<Mutex<Vec<Option<SocketAddr>>>>);

impl Addresses {
    /// Messages for a node whose address is not known yet are lost.
    pub fn new(addresses: impl IntoIterator<Item = Option<SocketAddr>>) -> Addresses {
        Addresses(Arc::new(Mutex::new(addresses.into_iter().collect())))
    }

    /// Returns whether this is a change. A link to the former address is then given up.
    pub fn set(&self, node: NodeId, address: SocketAddr) -> bool {
        self.list()[node.index()].replace(address) != Some(address)
    }

    pub(crate) fn get(&self, node: NodeId) -> Option<SocketAddr> {
        self.list()[node.index()]
    }

    pub(crate) fn has_host(&self, host: IpAddr) -> bool {
        self.list().iter().flatten().any(|address| address.ip() == host.to_canonical())
    }

    pub(crate) fn count(&self) -> usize {
        self.list().len()
    }

    fn list(&self) -> MutexGuard<'_, Vec<Option<SocketAddr>>> {
        self.0.lock().expect("nothing panics while it holds the list")
    }
}
