//! A node's configuration file.

use crate::credentials;
use anyhow::{Context, Result, anyhow, ensure};
use chainkv_core::engine::OpenEngine;
use chainkv_core::{Config, NODES, Secrets, SettingError, Settings};
use chainkv_engine::Cores;
use reprise_host::NodeId;
use reprise_host::os::{Addresses, Setup, Tls};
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

/// Looks up `host:port`. IPv4 comes first, since that is where a node given by name listens. The
/// order of the answers does not matter, or a name with several addresses would seem to keep moving.
pub fn resolve(address: &str) -> Result<SocketAddr> {
    let found = address.to_socket_addrs().map(Iterator::min);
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

/// Parses a setting on the command line.
pub fn parse_setting(text: &str) -> Result<(String, u64)> {
    let (name, value) = text.split_once('=').context("write NAME=VALUE")?;
    let setting = (name.to_string(), value.parse().context("the value must be a whole number")?);
    settings(&[setting.clone()].into()).map(|_| setting)
}

/// Splits `host:port`, and takes the brackets off an IPv6 address.
pub fn split_address(address: &str) -> Result<(&str, u16)> {
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    let (host, port) = parts.with_context(|| format!("`{address}` must be host:port"))?;
    Ok((host.trim_matches(['[', ']']), port))
}

/// The file, as `docs/chainkv/operating.md` describes it.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeFile {
    pub cluster: String,
    pub node: u8,
    pub directory: PathBuf,
    pub listen: Option<String>,
    pub peer_listen: Option<String>,
    pub peers: Option<Vec<String>>,
    pub password_file: Option<PathBuf>,
    pub operator_password_file: Option<PathBuf>,
    pub metrics_token_file: Option<PathBuf>,
    // Lets the tail answer reads by its lease alone, which saves each one or two round trips. That
    // gain was not measured by itself: a lone read's median was 0.02 to 0.19 ms when all reads were
    // local (3b9bb35), and 0.22 to 0.64 ms with rounds and other fixes (3363982). Off because a
    // machine that is frozen with its clocks then serves stale reads for up to a second. Turn it on
    // only for a machine that is never snapshotted or migrated while it runs. See
    // journal/bugs/protocol-2-frozen-tail-reads-stale.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub never_frozen: bool,
    pub tls: Option<TlsFiles>,
    #[serde(default)]
    pub settings: BTreeMap<String, u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    pub authority: PathBuf,
    pub certificate: PathBuf,
    pub key: PathBuf,
}

const HOW_TO_SECURE: &str = "`chainkv init` makes certificates, a password and five such files";

impl NodeFile {
    pub fn read(path: &Path) -> Result<NodeFile> {
        Ok(toml::from_str(&std::fs::read_to_string(path)?)?)
    }

    /// Reads and checks a file, and those that it names. Only `serve` adds what the machine knows.
    pub fn load(path: &Path) -> Result<(Setup, Config)> {
        let load = || {
            let (file, folder) = (NodeFile::read(path)?, path.parent().unwrap_or(Path::new("")));
            let secret = |name: &Option<PathBuf>| {
                let secret =
                    name.as_ref().map(|name| credentials::read_accepted(&folder.join(name)));
                let values = secret.transpose()?.unwrap_or_default();
                anyhow::Ok(values.iter().map(|value| value.as_bytes().into()).collect())
            };
            let secrets = Secrets {
                password: secret(&file.password_file)?,
                operator_password: secret(&file.operator_password_file)?,
                metrics_token: secret(&file.metrics_token_file)?,
            };
            let (setup, settings) = (file.setup(folder)?, settings(&file.settings)?);
            let (node, cluster) = (setup.node, setup.cluster);
            let open_engine: OpenEngine = |disk, name, settings, origin| {
                chainkv_engine::open_on(Cores::Several, disk, name, settings, origin)
            };
            let never_frozen = file.never_frozen;
            let config = Config { node, cluster, settings, never_frozen, secrets, open_engine };
            anyhow::Ok((setup, config))
        };
        load().with_context(|| format!("cannot use {}", path.display()))
    }

    /// Where each node is. A name may be unknown for now, as that of a dead machine often is.
    pub fn locate_peers(&self, has_tls: bool) -> Result<Vec<Option<SocketAddr>>> {
        let locate = |address: &String| split_address(address).map(|_| resolve(address).ok());
        let peers: Vec<_> = match &self.peers {
            Some(peers) => peers.iter().map(locate).collect::<Result<_>>().context("in `peers`")?,
            None => local_peers(DEFAULT_PORT).into_iter().map(Some).collect(),
        };
        let known: Vec<_> = peers.iter().flatten().collect();
        ensure!(
            peers.len() == NODES && BTreeSet::from_iter(&known).len() == known.len(),
            "`peers` must list {NODES} different addresses, one for each node, this one included"
        );
        for peer in known {
            ensure!(
                has_tls || peer.ip().is_loopback(),
                "the peer {peer} is beyond loopback, which needs `[tls]`; {HOW_TO_SECURE}"
            );
        }
        Ok(peers)
    }

    fn setup(&self, folder: &Path) -> Result<Setup> {
        let node = NodeId(self.node);
        ensure!(node.index() < NODES, "`node` must be from 0 to {}", NODES - 1);
        let listen = match &self.listen {
            Some(address) => resolve(address).context("in `listen`")?,
            None => local_clients(DEFAULT_PORT)[node.index()],
        };
        let peers = self.locate_peers(self.tls.is_some())?;
        let peer_listen = match &self.peer_listen {
            Some(address) => resolve(address).context("in `peer_listen`")?,
            None => peers[node.index()].context("this node's own name in `peers` is unknown")?,
        };
        ensure!(
            listen != peer_listen && !peers.contains(&Some(listen)),
            "`listen` must differ from every address in `peers`"
        );
        ensure!(
            listen.ip().is_loopback() || (self.tls.is_some() && self.password_file.is_some()),
            "`listen` is beyond loopback, which needs `[tls]` and `password_file`; {HOW_TO_SECURE}"
        );
        ensure!(
            peer_listen.ip().is_loopback() || self.tls.is_some(),
            "`peer_listen` is beyond loopback, which needs `[tls]`; {HOW_TO_SECURE}"
        );
        ensure!(
            self.tls.is_some()
                || self.password_file.is_none() && self.operator_password_file.is_none(),
            "a password needs `[tls]`, or any local process could pose as a peer; {HOW_TO_SECURE}"
        );
        let tls = self.tls.as_ref().map(|TlsFiles { authority, certificate, key }| {
            let [authority, certificate, key] =
                [authority, certificate, key].map(|name| folder.join(name));
            let names = (0..NODES).map(|node| credentials::peer_name(&self.cluster, node));
            Tls::load(&authority, &certificate, &key, &names.collect::<Vec<_>>(), node)
        });
        Ok(Setup {
            node,
            cluster: cluster_id(&self.cluster),
            peers: Addresses::new(peers),
            peer_listen,
            listen,
            directory: folder.join(&self.directory),
            tls: tls.transpose()?,
        })
    }
}
