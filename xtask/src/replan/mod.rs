//! Keeps saved plans independent of luck.
//!
//! Any edit shifts a run's schedule as other luck does. So a plan that shows its bug, or reaches its
//! probes, under few lucks will stop doing so by chance, and one that does under many will go on.

mod edits;
mod purpose;
mod search;

use anyhow::{Context, Result, bail, ensure};
use purpose::Purpose;
use reprise_driver::runner::{BuildCache, Source};
use reprise_driver::triage::BuildOracle;
use reprise_plan::Plan;
use search::Rate;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// Plan files, or folders of them: known bugs, regressions, or the proofs of a zoo
    #[arg(default_values = [
        "chainkv/sim/known-bugs",
        "chainkv/sim/known-bugs/undeclared",
        "chainkv/sim/regressions",
    ])]
    paths: Vec<PathBuf>,
    /// The simulation that runs them
    #[arg(long, short, default_value = "chainkv-sim")]
    package: String,
    /// Only measure each plan, and change no file
    #[arg(long)]
    check: bool,
    /// Give up on a plan after so many generations, of a few hundred runs each
    #[arg(long, default_value_t = 16)]
    generations: u64,
    /// The number of cores to use [default: all]
    #[arg(long, short)]
    jobs: Option<usize>,
}

pub fn run(args: &Args) -> Result<()> {
    let files = plan_files(&args.paths)?;
    let scratch = tempfile::tempdir()?;
    let clean = args.oracle(scratch.path(), None)?;
    let mut problems = 0;
    for file in &files {
        let report = replan(args, &clean, file).unwrap_or_else(|error| {
            problems += 1;
            format!("PROBLEM: {error:#}")
        });
        println!("{}: {report}", file.display());
    }
    ensure!(problems == 0, "{problems} of {} plans need a closer look", files.len());
    Ok(())
}

impl Args {
    /// Compiles the package, perhaps with a patch, and keeps the build in `cache`.
    fn oracle(&self, cache: &Path, patch: Option<&Path>) -> Result<BuildOracle> {
        let source = Source {
            package: Some(self.package.clone()),
            patches: patch.into_iter().map(PathBuf::from).collect(),
            ..Source::new(".")
        };
        let cores = std::thread::available_parallelism()?.get();
        Ok(BuildOracle::new(&BuildCache::new(cache).make(&source)?, self.jobs.unwrap_or(cores))?)
    }
}

/// Measures one plan, rewrites it if it must, and says what it did.
fn replan(args: &Args, clean: &BuildOracle, file: &Path) -> Result<String> {
    let saved = Plan::from_json(&std::fs::read_to_string(file)?)?;
    let patch = file.to_str().and_then(|name| name.strip_suffix(".plan.json"));
    let patch = patch.map(|stem| PathBuf::from(format!("{stem}.patch"))).filter(|it| it.is_file());
    let scratch = tempfile::tempdir()?;
    let patched = patch.as_ref().map(|it| args.oracle(scratch.path(), Some(it))).transpose()?;
    let oracle = patched.as_ref().unwrap_or(clean);
    let purpose = match &patch {
        Some(patch) => Purpose::of_proof(&saved, patch, clean)?,
        None => Purpose::of(&saved, oracle)?,
    };

    let before = Rate::of(oracle, &purpose, &saved)?;
    if before.is_enough() {
        return Ok(format!("{before}"));
    }
    ensure!(!args.check, "{purpose} under only {before}");
    let best = search::strengthen(oracle, &purpose, &saved, args.generations)?;
    let Some((plan, after)) = best.filter(|(_, rate)| rate.exceeds(before)) else {
        bail!("{purpose} under only {before}, and no plan near it does better");
    };
    reprise_driver::file::replace(file, plan.to_json().as_bytes())?;
    ensure!(after.is_enough(), "rewritten, from {before} to only {after}");
    Ok(format!("rewritten, from {before} to {after}"))
}

/// The files among `paths`, and the JSON files in the folders among them.
fn plan_files(paths: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for path in paths {
        if path.is_file() {
            files.push(path.clone());
            continue;
        }
        let entries = path.read_dir().with_context(|| format!("cannot read {}", path.display()))?;
        let mut inside = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        inside.retain(|file| file.extension().is_some_and(|extension| extension == "json"));
        ensure!(!inside.is_empty(), "{} holds no plan", path.display());
        inside.sort();
        files.extend(inside);
    }
    Ok(files)
}
