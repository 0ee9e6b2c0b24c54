//! `cargo xtask pinned-systems`: a source tree with today's tester, and the systems of a fixed commit.
//!
//! A benchmark's bugs are patches, and a patch stops applying when its system is redesigned. So the
//! benchmarks keep the systems that their bugs were written for, and nobody has to port them. The
//! simulator, the search and the driver still come from the working tree, since those are measured.

use crate::driver::{self, Driver};
use anyhow::{Context, Result, ensure};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

/// The release whose systems the benchmarks use.
const COMMIT: &str = "9fe8da5a";
/// What comes from that commit. The zoo is among it, since some benchmarks use its bugs.
const PINNED: [&str; 4] = ["chainkv", "examples/raft", "examples/omnipaxos", "zoo"];
/// The benchmark's own folder comes from the working tree, so that bugs can be added to it.
const BENCHMARK: &str = "zoo/benchmark";
/// The compiler's counts come from the working tree too. They name the simulator's functions, and in the
/// way that today's driver has them named, so that commit's would leave every build unoptimised.
const COUNTS: &str = "reprise.profdata";
/// Each system's folder of bugs, and its package.
pub const SYSTEMS: [(&str, &str); 3] =
    [("chainkv", "chainkv-sim"), ("raft", "raft-example"), ("omnipaxos", "omnipaxos-example")];

const TREE: &str = "target/xtask/pinned-systems";

#[derive(clap::Args)]
pub struct Args {
    /// Also check that the systems compile against today's simulator, and that every bug of the
    /// benchmark applies to them
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    driver: driver::Choice,
}

pub fn run(args: &Args) -> Result<()> {
    let tree = make()?;
    if args.check {
        check_that_systems_compile(&tree)?;
        check_that_bugs_apply(&Driver { directory: tree.clone(), ..args.driver.get()? })?;
    }
    println!("{}", tree.display());
    Ok(())
}

/// Makes the tree afresh, and returns its absolute path. What was compiled in it is kept.
pub fn make() -> Result<PathBuf> {
    let tree = std::path::absolute(TREE)?;
    fs::create_dir_all(&tree)?;
    for entry in fs::read_dir(&tree)? {
        let path = entry?.path();
        match path.is_dir() {
            true if path.ends_with("target") => {}
            true => fs::remove_dir_all(path)?,
            false => fs::remove_file(path)?,
        }
    }
    for file in working_files()?.iter().filter(|file| !is_pinned(file)) {
        let copy = tree.join(file);
        fs::create_dir_all(copy.with_file_name(""))?;
        fs::copy(file, copy).with_context(|| format!("cannot copy {}", file.display()))?;
    }
    extract_pinned_files(&tree)?;
    Ok(tree)
}

fn is_pinned(file: &Path) -> bool {
    let is_the_testers = file.starts_with(BENCHMARK) || file.ends_with(COUNTS);
    PINNED.iter().any(|folder| file.starts_with(folder)) && !is_the_testers
}

/// The files that git tracks or would not ignore.
fn working_files() -> Result<Vec<PathBuf>> {
    let listing = crate::shell::output("git ls-files -z --cached --others --exclude-standard")?;
    let files = listing.split_terminator('\0').map(PathBuf::from);
    Ok(files.filter(|file| file.is_file()).collect())
}

fn extract_pinned_files(tree: &Path) -> Result<()> {
    let mut archive = Command::new("git");
    archive
        .args(["archive", COMMIT])
        .args(PINNED)
        .args([format!(":!{BENCHMARK}"), format!(":!*/{COUNTS}")]);
    let mut archive = archive.stdout(Stdio::piped()).spawn().context("cannot start git")?;
    let mut extract = Command::new("tar");
    extract.arg("--extract").current_dir(tree).stdin(archive.stdout.take().expect("it is piped"));
    let extracted = extract.status().context("cannot start tar")?;
    ensure!(archive.wait()?.success(), "this clone lacks {COMMIT}; run `git fetch --unshallow`");
    ensure!(extracted.success(), "cannot extract {COMMIT} into {}", tree.display());
    Ok(())
}

fn check_that_systems_compile(tree: &Path) -> Result<()> {
    let mut cargo = Command::new("cargo");
    cargo.args(["check", "--quiet", "--target-dir=target"]).current_dir(tree);
    cargo.args(SYSTEMS.map(|(_, package)| format!("--package={package}")));
    ensure!(cargo.status()?.success(), "the systems of {COMMIT} no longer compile");
    Ok(())
}

fn check_that_bugs_apply(driver: &Driver) -> Result<()> {
    for half in ["tuning", "held-out"] {
        for (system, _) in SYSTEMS {
            let folder = format!("--dir={BENCHMARK}/{half}/{system}");
            let answer = driver.json(&["zoo", "--apply-only", &folder])?;
            let bugs = answer["bugs"].as_array().context("the driver lists no bugs")?;
            // The whole answer would give away the names of the held-out bugs.
            let broken = Vec::from_iter(bugs.iter().filter(|bug| bug["ok"] != true));
            ensure!(broken.is_empty(), "these do not apply to {COMMIT}: {broken:?}");
        }
    }
    Ok(())
}
