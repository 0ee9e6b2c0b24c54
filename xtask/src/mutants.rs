//! `cargo xtask mutants`: hunts a random sample of small, mechanical edits to chainkv.
//!
//! A mutant that survives and changes what the store does points to a promise that nothing checks.
//! It needs `cargo install cargo-mutants --locked`. Each outcome is kept in a file, by commit, so
//! a run that is stopped carries on where it was.

use crate::driver::{self, Driver};
use crate::shell::output;
use anyhow::{Context, Result, ensure};
use serde_json::Value;
use std::collections::BTreeMap;
use std::fs;
use std::sync::Mutex;

const LIST: &str = "cargo mutants --list --json --package=chainkv-core \
    --file=chainkv/core/src/protocol/**/*.rs --file=chainkv/core/src/storage/**/*.rs";

#[derive(clap::Args)]
pub struct Args {
    /// Chooses the sample
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many mutants to draw. About one in ten does not compile
    #[arg(long, default_value_t = 250)]
    sample: usize,
    /// The reference seeds of each mutant
    #[arg(long, default_value_t = 100)]
    seeds: u64,
    /// The core-seconds of guided search for each mutant that passes those
    #[arg(long, default_value_t = 120)]
    budget: u64,
    /// How many mutants are hunted at once. Each needs a copy of the compiled dependencies
    #[arg(long, default_value_t = 8)]
    jobs: usize,
    #[command(flatten)]
    driver: driver::Choice,
}

pub fn run(args: &Args) -> Result<()> {
    let commit = output("git rev-parse --short HEAD")?;
    let folder = format!("target/mutants/{}-{}-{}", commit.trim(), args.seeds, args.budget);
    let driver = args.driver.get()?;
    let unchanged = Build::make(&driver, &format!("{folder}/unchanged"), None)?;
    let trial = Trial { args, folder, unchanged_traces: unchanged.trace_hashes()?, unchanged };

    let mut mutants =
        Vec::from_iter(serde_json::from_str::<Vec<Value>>(&output(LIST)?)?.into_iter().enumerate());
    fastrand::Rng::with_seed(args.seed).shuffle(&mut mutants);
    let queue = Mutex::new(mutants.iter().take(args.sample));
    let counts = Mutex::new(BTreeMap::<_, u32>::new());
    let next = || queue.lock().expect("no thread panics").next();
    let work = || {
        while let Some((number, mutant)) = next() {
            let outcome = trial.outcome(*number, mutant)?;
            println!("{number:5} {outcome:40} {}", mutant["name"]);
            *counts.lock().expect("no thread panics").entry(outcome).or_default() += 1;
        }
        anyhow::Ok(())
    };
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..args.jobs).map(|_| scope.spawn(work)));
        threads.into_iter().try_for_each(|thread| thread.join().expect("no thread panics"))
    })?;
    println!("\nOf {} mutants, {} were drawn:", mutants.len(), args.sample.min(mutants.len()));
    counts.into_inner()?.iter().for_each(|(outcome, count)| println!("{count:5} {outcome}"));
    Ok(())
}

struct Trial<'a> {
    args: &'a Args,
    folder: String,
    unchanged: Build<'a>,
    unchanged_traces: Vec<Value>,
}

impl Trial<'_> {
    fn outcome(&self, number: usize, mutant: &Value) -> Result<String> {
        let state = format!("{}/{number}", self.folder);
        let (patch, known) = (format!("{state}.patch"), format!("{state}.outcome"));
        if let Ok(outcome) = fs::read_to_string(&known) {
            return Ok(outcome);
        }
        let file = mutant["file"].as_str().context("a mutant has a file")?;
        let hunks = mutant["diff"].as_str().and_then(|diff| diff.splitn(3, '\n').last());
        fs::write(&patch, format!("--- a/{file}\n+++ b/{file}\n{}", hunks.context("no diff")?))?;
        let outcome = match Build::make(self.unchanged.driver, &state, Some(&patch)) {
            Ok(build) => self.hunt(&build)?,
            Err(error) if error.to_string().contains("previous error") => "does not compile".into(),
            Err(error) => return Err(error),
        };
        let _ = fs::remove_dir_all(state);
        fs::write(known, &outcome)?;
        Ok(outcome)
    }

    fn hunt(&self, build: &Build) -> Result<String> {
        let blind = format!("--seeds=0..{}", self.args.seeds);
        let guided = format!("--guided --budget={}", self.args.budget);
        for (stage, limits) in [("blind", blind), ("guided", guided)] {
            let hunt = build.ask(&format!("hunt --first --no-shrink --jobs=1 {limits}"))?;
            ensure!(hunt["status"] != "stopped", "a hunt was interrupted");
            let found = &hunt["findings"][0];
            if let (Some(plan), Some(property)) =
                (found["plan"].as_str(), found["property"].as_str())
            {
                let control = self.unchanged.ask(&format!("replay {plan}"))?;
                ensure!(control["violation"].is_null(), "the store fails {plan} with no mutant");
                return Ok(format!("caught {stage}, by {property}"));
            }
        }
        let traces =
            if build.trace_hashes()? == self.unchanged_traces { "the same" } else { "other" };
        Ok(format!("survived, with {traces} traces"))
    }
}

struct Build<'a> {
    driver: &'a Driver,
    /// The options that choose it, and its state directory.
    options: String,
}

impl<'a> Build<'a> {
    fn make(driver: &'a Driver, state: &str, patch: Option<&str>) -> Result<Build<'a>> {
        let patch = patch.map(|it| format!("--patch={it}")).unwrap_or_default();
        let built = Build { driver, options: format!("--state={state} {patch}") }.ask("build")?;
        let id = built["build_id"].as_str().context("the build has no ID")?;
        Ok(Build { driver, options: format!("--state={state} --build={id}") })
    }

    fn ask(&self, words: &str) -> Result<Value> {
        self.driver.json(&Vec::from_iter(format!("{words} {}", self.options).split_whitespace()))
    }

    fn trace_hashes(&self) -> Result<Vec<Value>> {
        (0..10).map(|seed| Ok(self.ask(&format!("replay {seed}"))?["trace_hash"].take())).collect()
    }
}
