//! `chainkv recover`.

use crate::terminal::Nodes;
use anyhow::Result;
use chainkv_admin::recover;
use chainkv_core::NODES;
use std::process::ExitCode;
use std::time::Duration;

/// Start a new cluster, or one that cannot recover by itself
///
/// Nodes wait rather than guess when one of them is missing after a total outage, or when three
/// or more disks are blank. This command tells those that answer, three at least, to go on from
/// the best of their own disks. It shows what they hold, and asks first. It starts a cluster
/// with no data only if all five answer.
///
/// Nodes also wait if their disks hold different histories. `--keep` chooses between those.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    nodes: Nodes,
    /// Keep this node's history. A node with another renames its files to `superseded.*`, for which
    /// it exits and must be restarted, and then copies this one. NODE may be blank only if no used disk
    /// has its history
    #[arg(long, value_name = "NODE", value_parser = clap::value_parser!(u64).range(0..NODES as u64))]
    keep: Option<u64>,
    /// Do not ask
    // Lets a script recover. Off because a recovery drops what only the absent disks hold, so a
    // person should see the disks first. Use it to start a new cluster, or once that is checked.
    // The gain was not measured. No journal entry covers it.
    #[arg(long)]
    yes: bool,
    /// How long to wait for the chain, which may have to copy all the data
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    wait: u64,
}

pub fn run(arguments: &Arguments) -> Result<ExitCode> {
    let (addresses, mut terminal) = (arguments.nodes.addresses(), arguments.nodes.terminal()?);
    terminal.assumes_yes = arguments.yes;
    let wait = Duration::from_secs(arguments.wait);
    pollster::block_on(recover::run(&terminal, &addresses, arguments.keep, wait))?;
    Ok(ExitCode::SUCCESS)
}
