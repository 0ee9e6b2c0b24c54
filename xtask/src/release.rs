//! `cargo xtask release`: an archive of the programs, with which `hunt --system` needs no Rust.

use crate::shell::{command, output, run_words};
use anyhow::{Context, Result, ensure};
use std::fs;

const FOLDER: &str = "target/archive";
const NAME: &str = concat!("reprise-", env!("CARGO_PKG_VERSION"), "-x86_64-linux");
/// `reprise init` hands the lock file on. The examples' counts are large, and serve only a checkout.
const FILES: &str = "README.md CHANGELOG.md LICENSE Cargo.lock docs deploy examples :!*.profdata";

#[derive(clap::Args)]
pub struct Args {
    /// Where users can fetch this commit. Packages made by `reprise init` depend on it there
    #[arg(long, value_name = "URL")]
    repository: url::Url,
}

pub fn run(args: &Args) -> Result<()> {
    ensure!(output("git status --porcelain")?.is_empty(), "commit your changes first");
    let source = format!("git+{}#{}", args.repository, output("git rev-parse HEAD")?.trim());
    let mut cargo =
        command(&format!("cargo build --release --locked --bins --target-dir {FOLDER}"));
    ensure!(cargo.env("REPRISE_RELEASED_FROM", source).status()?.success(), "cargo failed");
    let built = output(&format!(
        "{FOLDER}/release/reprise build --optimised --package reprise-programs --json"
    ))?;
    let built: serde_json::Value = serde_json::from_str(&built)?;

    let contents = format!("{FOLDER}/{NAME}");
    run_words(&format!("rm -rf {contents}"))?;
    fs::create_dir_all(&contents)?;
    fs::copy(
        built["path"].as_str().context("a build has a path")?,
        format!("{contents}/reprise-runtime"),
    )?;
    run_words(&format!(
        "install --strip {FOLDER}/release/reprise {FOLDER}/release/chainkv {contents}"
    ))?;
    run_words(&format!("git archive --output {FOLDER}/files.tar HEAD {FILES}"))?;
    run_words(&format!("tar --extract --file {FOLDER}/files.tar --directory {contents}"))?;
    run_words(&format!(
        "tar --create --gzip --owner=0 --group=0 --file {contents}.tar.gz --directory {FOLDER} {NAME}"
    ))?;
    println!("{contents}.tar.gz");
    Ok(())
}
