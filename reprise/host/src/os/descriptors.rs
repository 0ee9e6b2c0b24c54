//! How the process's file descriptors are shared out, so that no number of connections can keep the
//! node from opening a file or reaching a peer.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// For files, established links with peers, and the process's own needs.
const RESERVED: usize = 256;
/// The most for connections to the peer port that have not said hello, and the same again for
/// clients' connections that are being closed or turned away.
const TRANSIENT_MAX: usize = 256;

#[derive(Clone, Copy)]
pub struct Descriptors {
    pub unidentified_peers: usize,
    /// For the sockets of clients, in any state.
    pub client_sockets: usize,
    /// How many of those the node may keep open.
    clients: usize,
}

impl Descriptors {
    /// Takes all that the process is allowed.
    pub fn share_out() -> Descriptors {
        let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
        let raised = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
        let limit = if raised.is_ok() { maximum } else { current };
        let limit = limit.map_or(usize::MAX, |limit| limit as usize);
        let sockets = (limit - RESERVED.min(limit / 2)).max(16);
        let transient = (sockets / 8).min(TRANSIENT_MAX);
        Descriptors {
            unidentified_peers: transient,
            client_sockets: sockets - transient,
            clients: sockets - 2 * transient,
        }
    }
}

/// The most clients that this process has descriptors for. While the node keeps no more than this
/// open, the host goes on accepting, so it is the node that chooses whom to turn away.
pub fn clients_max() -> usize {
    Descriptors::share_out().clients
}
