//! Where the nodes are.

use crate::NodeId;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};

/// Where each node listens for its peers, by number. Clones share one list, so another thread can
/// tell a running node that a peer has moved.
#[derive(Clone, Debug)]
pub struct Addresses(Arc<Mutex<Vec<Option<SocketAddr>>>>);

impl Addresses {
    /// Messages for a node whose address is not known yet are lost.
    pub fn new(addresses: impl IntoIterator<Item = Option<SocketAddr>>) -> Addresses {
        Addresses(Arc::new(Mutex::new(addresses.into_iter().collect())))
    }

    /// Answers whether this is a change. It takes effect at the next attempt to connect.
    pub fn set(&self, node: NodeId, address: SocketAddr) -> bool {
        self.list()[node.index()].replace(address) != Some(address)
    }

    pub(crate) fn get(&self, node: NodeId) -> Option<SocketAddr> {
        self.list()[node.index()]
    }

    pub(crate) fn count(&self) -> usize {
        self.list().len()
    }

    fn list(&self) -> MutexGuard<'_, Vec<Option<SocketAddr>>> {
        self.0.lock().expect("nothing panics while it holds the list")
    }
}
