//! `chainkv relocate`.

use super::init::{Machine, NODE_FILE};
use crate::config::NodeFile;
use crate::credentials::{AUTHORITY_KEY, Authority, write_private};
use anyhow::{Context, Result, ensure};
use chainkv_core::NODES;
use rcgen::KeyPair;
use std::path::PathBuf;
use std::process::ExitCode;

/// Give a node a new machine, in the folder that `chainkv init` wrote
///
/// Makes its certificate again, and puts its address in all five configuration files. A machine
/// that takes over the old address needs none of this.
#[derive(clap::Args)]
pub struct Arguments {
    /// The node's number
    #[arg(value_parser = clap::value_parser!(u8).range(0..NODES as i64))]
    node: u8,
    /// Its new machine
    #[arg(value_name = "HOST[:PORT]", value_parser = Machine::parse)]
    machine: Machine,
    /// The folder that `chainkv init` wrote
    #[arg(long)]
    dir: PathBuf,
}

pub fn run(Arguments { node, machine, dir }: &Arguments) -> Result<ExitCode> {
    let (moved, address) = (usize::from(*node), machine.for_peers());
    let folder = |node| dir.join(format!("node{node}"));
    let key = std::fs::read_to_string(dir.join(AUTHORITY_KEY))
        .with_context(|| format!("cannot read {}", dir.join(AUTHORITY_KEY).display()))?;
    let mut files = Vec::new();
    for path in (0..NODES).map(|node| folder(node).join(NODE_FILE)) {
        let cannot = || format!("cannot use {}", path.display());
        let mut file = NodeFile::read(&path).with_context(cannot)?;
        let peers = file.peers.as_mut().filter(|peers| peers.len() == NODES);
        let peers = peers.context("it must list five `peers`").with_context(cannot)?;
        peers[moved] = address.clone();
        let users = peers.iter().filter(|peer| **peer == address).count();
        ensure!(users == 1, "another node is at {address}");
        files.push((path, file));
    }
    let (_, file) = &mut files[moved];
    machine.set_addresses(file);
    let authority = Authority::new(&file.cluster, KeyPair::from_pem(&key)?);
    authority.certify(moved, &machine.host, &folder(moved))?;
    for (path, file) in &files {
        write_private(path, &toml::to_string(file)?)?;
    }
    println!(
        "1. Make sure that the old node {node} is stopped for good.\n\
         2. Copy {} to {}, and start it there with no data.\n\
         3. Copy each other node's {NODE_FILE} over the one on its machine. It needs no restart.",
        folder(moved).display(),
        machine.host
    );
    Ok(ExitCode::SUCCESS)
}
