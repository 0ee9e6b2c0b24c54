//! What a replica is told at boot.

use crate::Settings;
use crate::engine::OpenEngine;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::fmt;
use reprise_host::NodeId;

/// All that a replica is told at boot.
#[derive(Clone, Debug)]
pub struct Config {
    /// Which of the five it is.
    pub node: NodeId,
    /// Written to disk, so that a directory of another cluster is refused.
    pub cluster: u64,
    /// Sizes and timeouts.
    pub settings: Settings,
    /// The operator's word that this machine never stands still with all its clocks. As the tail,
    /// the node then answers reads by its lease alone. It is no setting, since safety rests on it.
    pub never_frozen: bool,
    /// What clients must know.
    pub secrets: Secrets,
    /// The embedded engine.
    pub open_engine: OpenEngine,
}

/// What clients must know. Without any password, everyone may do everything. Each secret has two
/// values while one is replacing the other.
#[derive(Clone, Default)]
pub struct Secrets {
    /// Opens the clients' commands, and the metrics.
    pub password: Vec<Arc<[u8]>>,
    /// Opens those and the operators' commands, for the user `operator`.
    pub operator_password: Vec<Arc<[u8]>>,
    /// Opens the metrics alone.
    pub metrics_token: Vec<Arc<[u8]>>,
}

impl fmt::Debug for Secrets {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Secrets").finish_non_exhaustive()
    }
}
