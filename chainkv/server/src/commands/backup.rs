//! `chainkv backup` and `chainkv restore`.

use crate::config::NodeFile;
use anyhow::{Context, Result, ensure};
use reprise_host::os::Directory;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's configuration, in TOML. The node must be stopped
    file: PathBuf,
    /// The backup's folder
    backup: PathBuf,
}

pub fn back_up(Arguments { file, backup }: &Arguments) -> Result<ExitCode> {
    let (setup, config) = NodeFile::load(file)?;
    let data = Directory::lock(&setup.directory).context("stop the node first")?;
    let position = chainkv_core::back_up(&data, Arc::new(Directory::lock(backup)?), &config)
        .with_context(|| format!("{} holds no usable backup", backup.display()))?;
    println!(
        "Backed up node {} to {}, and read every key of the copy. Its log ends at {position:?}.\n\
         Start the node again.",
        setup.node.0,
        backup.display()
    );
    if chainkv_core::recorded_stop(&data)?.is_none() {
        eprintln!(
            "warning: this backup MAY LACK acknowledged writes. The node recorded no planned stop, so\n\
             an old disk or a log that has lost its end would go unnoticed. If the cluster is serving,\n\
             let the node rejoin the chain, stop it with SIGTERM, and back it up again."
        );
    }
    Ok(ExitCode::SUCCESS)
}

pub fn restore(Arguments { file, backup }: &Arguments) -> Result<ExitCode> {
    let (setup, config) = NodeFile::load(file)?;
    ensure!(backup.is_dir(), "there is no folder {}", backup.display());
    let data = Directory::lock(&setup.directory).context("stop the node first")?;
    let position = chainkv_core::restore(&Directory::lock(backup)?, Arc::new(data), &config)
        .with_context(|| format!("nothing was restored to {}", setup.directory.display()))?;
    println!(
        "Restored node {}. Its log ends at {position:?}.\n\
         Start it, start the other four on EMPTY directories, and run `chainkv recover`.",
        setup.node.0
    );
    Ok(ExitCode::SUCCESS)
}
