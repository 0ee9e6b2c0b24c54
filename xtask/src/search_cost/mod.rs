//! `cargo xtask search-cost`: what a hunt pays to find each of some planted bugs.
//!
//! `build` turns patches into a folder of builds, `run` makes capped trials on such a folder and
//! appends a row for each to a file, and `report` turns rows into geometric means.
//! They are apart so that trials can run on machines that have neither the source nor a compiler.

mod report;
mod suite;
mod trial;

use crate::driver::{self, Driver};
use anyhow::{Context, Result};
use std::fs;
use std::path::{Path, PathBuf};

/// The name of the build without any planted bug, in a folder of builds.
const CLEAN: &str = "clean";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Compile the clean build and one for each patch into a folder
    Build(BuildArgs),
    /// Compile the bugs of the benchmark, and the clean build of each of its systems
    Suite(suite::Args),
    /// Hunt each build of a folder several times, up to the first failure that counts
    Run(trial::Args),
    /// Print each bug's cost under each label, and the geometric means
    Report(report::Args),
}

#[derive(clap::Args)]
pub struct BuildArgs {
    /// The folder for the builds, each named after its patch
    #[arg(long, value_name = "DIR")]
    into: PathBuf,
    /// One patch for each bug
    #[arg(value_name = "PATCH")]
    patches: Vec<PathBuf>,
    /// A patch for every build, such as one that silences an old tree's internal checks
    #[arg(long, value_name = "PATCH")]
    common: Vec<PathBuf>,
    /// The source tree to compile
    #[arg(long, value_name = "DIR", default_value = ".")]
    tree: PathBuf,
    #[command(flatten)]
    driver: driver::Choice,
    /// More options for `reprise build`, such as --package or --optimised
    #[arg(last = true)]
    options: Vec<String>,
}

pub fn run(command: &Command) -> Result<()> {
    match command {
        Command::Build(args) => build(args),
        Command::Suite(args) => suite::run(args),
        Command::Run(args) => trial::run(args),
        Command::Report(args) => report::run(args),
    }
}

fn build(args: &BuildArgs) -> Result<()> {
    let driver = Driver { directory: args.tree.clone(), ..args.driver.get()? };
    fs::create_dir_all(&args.into)?;
    for patch in [None].into_iter().chain(args.patches.iter().map(Some)) {
        let name = patch.and_then(|patch| patch.file_stem()).unwrap_or(CLEAN.as_ref());
        compile(&driver, args.common.iter().chain(patch), &args.options, &args.into.join(name))?;
    }
    Ok(())
}

fn compile<'a>(
    driver: &Driver,
    patches: impl Iterator<Item = &'a PathBuf>,
    options: &[String],
    copy: &Path,
) -> Result<()> {
    let state = tempfile::tempdir()?;
    let mut words = vec!["build".into(), "--state".into(), text(state.path())];
    for patch in patches {
        let path = patch.canonicalize().with_context(|| format!("no {}", patch.display()))?;
        words.extend(["--patch".into(), text(&path)]);
    }
    let built = driver.json(&[&words[..], options].concat())?;
    fs::copy(built["path"].as_str().context("the driver gave no path")?, copy)?;
    println!("{}", copy.display());
    Ok(())
}

/// The name of the clean build that goes with a bug's. In a suite, both begin with their system.
fn clean_of(bug: &str) -> String {
    bug.split_once('.').map_or(CLEAN.into(), |(system, _)| format!("{system}.{CLEAN}"))
}

fn text(path: &Path) -> String {
    path.display().to_string()
}
