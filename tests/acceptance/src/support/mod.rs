//! The one way to run a process, and the one Redis client.

pub mod memory;
pub mod process;
pub mod redis;

use anyhow::{Context, Result, ensure};
use std::path::{Path, PathBuf};
use std::process::Command;

/// Has Cargo build the release programs of this checkout, and gives their directory.
pub fn build_programs() -> Result<PathBuf> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize()?;
    let mut cargo = Command::new(env!("CARGO"));
    cargo.args(["build", "--release", "--quiet", "--target-dir=target"]).current_dir(&root);
    // Cargo describes the running package in these, and some build scripts rerun if they change.
    for (name, _) in std::env::vars()
        .filter(|(name, _)| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_"))
    {
        cargo.env_remove(name);
    }
    ensure!(cargo.status().context("cannot run Cargo")?.success(), "the programs do not build");
    Ok(root.join("target/release"))
}
