//! A node's configuration file.

use anyhow::{Context, Result, anyhow, ensure};
use chainkv_core::{NODES, SettingError, Settings};
use reprise_host::NodeId;
use reprise_real::Setup;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};

/// The first node's port unless another is given. Redis clients look there by default.
pub const DEFAULT_PORT: u16 = 6379;

/// The greatest port that leaves room for five.
pub const FIRST_PORT_MAX: u16 = u16::MAX - (NODES as u16 - 1);

/// On one machine, a node has the same port for peers as for clients, at a second loopback
/// address. So a cluster takes five ports, and cannot collide with one that has the next five.
const LOCAL_PEER_HOST: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

/// Where the nodes of a cluster on this machine listen for clients.
pub fn local_clients(first_port: u16) -> Vec<SocketAddr> {
    five_ports(Ipv4Addr::LOCALHOST, first_port)
}

/// Where they listen for each other.
pub fn local_peers(first_port: u16) -> Vec<SocketAddr> {
    five_ports(LOCAL_PEER_HOST, first_port)
}

fn five_ports(host: Ipv4Addr, first: u16) -> Vec<SocketAddr> {
    (0..NODES as u16).map(|node| (host, first + node).into()).collect()
}

/// The number that stands for a cluster's name on disks and between peers.
pub fn cluster_id(name: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes())
}

/// Looks up `host:port`.
pub fn resolve(address: &str) -> Result<SocketAddr> {
    let found = address.to_socket_addrs().map(|mut addresses| addresses.next());
    found
        .with_context(|| format!("`{address}` must be a reachable host:port"))?
        .with_context(|| format!("`{address}` has no IP address"))
}

/// Lays settings over the defaults.
pub fn settings(changes: &BTreeMap<String, u64>) -> Result<Settings> {
    let mut settings = Settings::default();
    for (name, &value) in changes {
        settings.set(name, value).map_err(|error| match error {
            SettingError::Unknown(_) => {
                let names: Vec<_> = Settings::ALL.iter().map(|setting| setting.name).collect();
                anyhow!("{error}; the settings are {}", names.join(", "))
            }
            SettingError::OutOfRange(_) => error.into(),
        })?;
    }
    Ok(settings)
}

/// The file, as `docs/chainkv-operating.md` describes it.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeFile {
    pub cluster: String,
    pub node: u8,
    pub directory: PathBuf,
    pub listen: Option<String>,
    pub peers: Option<Vec<String>>,
    #[serde(default)]
    pub settings: BTreeMap<String, u64>,
}

impl NodeFile {
    /// Reads and checks a file.
    pub fn load(path: &Path) -> Result<(Setup, Settings)> {
        let load = || {
            let file: NodeFile = toml::from_str(&std::fs::read_to_string(path)?)?;
            let folder = path.parent().unwrap_or(Path::new(""));
            anyhow::Ok((file.setup(folder)?, settings(&file.settings)?))
        };
        load().with_context(|| format!("cannot use {}", path.display()))
    }

    fn setup(&self, folder: &Path) -> Result<Setup> {
        let node = NodeId(self.node);
        ensure!(node.index() < NODES, "`node` must be from 0 to {}", NODES - 1);
        let listen = match &self.listen {
            Some(address) => resolve(address).context("in `listen`")?,
            None => local_clients(DEFAULT_PORT)[node.index()],
        };
        let peers = match &self.peers {
            Some(peers) => peers.iter().map(|address| resolve(address)).collect(),
            None => Ok(local_peers(DEFAULT_PORT)),
        };
        let peers = peers.context("in `peers`")?;
        ensure!(
            peers.len() == NODES && BTreeSet::from_iter(&peers).len() == NODES,
            "`peers` must list {NODES} different addresses, one for each node, this one included"
        );
        ensure!(!peers.contains(&listen), "`listen` must differ from every address in `peers`");
        let directory = folder.join(&self.directory);
        Ok(Setup { node, cluster: cluster_id(&self.cluster), peers, listen, directory })
    }
}
