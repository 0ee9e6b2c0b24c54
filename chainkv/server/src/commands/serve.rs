//! `chainkv serve`.

use crate::config::NodeFile;
use anyhow::{Result, ensure};
use chainkv_core::{Config, Replica};
use reprise_host::Level;
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};
use std::path::PathBuf;
use std::process::ExitCode;

/// Run one node
///
/// It logs to standard error. Stop it with any signal. Exit status 1 asks for a restart, and 2
/// means that it cannot start. A new cluster waits for `chainkv recover`.
#[derive(clap::Args)]
pub struct Arguments {
    /// Its configuration, in TOML
    file: PathBuf,
    /// End when this process, which must be the parent, does
    #[arg(long, hide = true)]
    parent: Option<i32>,
}

pub fn run(arguments: &Arguments) -> Result<ExitCode> {
    if let Some(parent) = arguments.parent {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        ensure!(Pid::as_raw(getppid()) == parent, "the supervisor has already ended");
    }
    let (setup, settings) = NodeFile::load(&arguments.file)?;
    let config = Config {
        node: setup.node,
        cluster: setup.cluster,
        settings,
        open_engine: chainkv_engine::open,
    };
    let Err(error) = reprise_real::run(&setup, |host| {
        for address in [setup.listen, setup.peers[setup.node.index()]] {
            if !address.ip().is_loopback() {
                let risk = "has no authentication or encryption; keep it on a trusted network";
                host.log(Level::Warn, format_args!("{address} {risk}"));
            }
        }
        Replica::boot(host, config)
    });
    Err(error.into())
}
