//! `cargo xtask bench-shrink`: how far failures shrink, and whether they remain the same bug.

use crate::driver::{self, Driver};
use crate::pinned_zoo::{self, Bug, Half, PinnedZoo, Version, stem};
use anyhow::{Context, Result};
use serde_json::Value;
use std::collections::BTreeSet;
use std::path::Path;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    driver: driver::Choice,
    #[command(flatten)]
    zoo: pinned_zoo::Choice,
}

/// One shrunk failure.
struct Row {
    bug: Bug,
    /// It has at most twice the faults of the bug's written plan, plus two.
    is_small: bool,
    passes_once_fixed: bool,
    minimal: bool,
    cpu_seconds: f64,
}

pub fn run(args: &Args) -> Result<()> {
    let (driver, zoo) = (args.driver.get()?, args.zoo.open()?);
    let failures = zoo.each(&zoo.bugs, |bug| zoo.failures(bug))?;
    let cases = zoo.bugs.iter().zip(&failures);
    let cases: Vec<_> =
        cases.flat_map(|(bug, plans)| plans.iter().map(move |it| (bug, it))).collect();
    let rows = zoo.each(&cases, |(bug, plan)| measure(&driver, &zoo, bug, plan))?;
    for half in [Half::Development, Half::HeldOut] {
        let rows: Vec<_> = rows.iter().filter(|row| row.bug.half == half).collect();
        let mut seconds: Vec<_> = rows.iter().map(|row| row.cpu_seconds).collect();
        seconds.sort_by(f64::total_cmp);
        let Some(worst) = seconds.last() else { continue };
        println!(
            "{half:?}: {} of {} failures of {} bugs shrank far enough and pass once fixed; {} \
             stopped early; core-seconds: median {:.1}, worst {worst:.0}",
            rows.iter().filter(|row| row.is_small && row.passes_once_fixed).count(),
            rows.len(),
            rows.iter().map(|row| &row.bug.name).collect::<BTreeSet<_>>().len(),
            rows.iter().filter(|row| !row.minimal).count(),
            seconds[seconds.len() / 2],
        );
    }
    Ok(())
}

/// Shrinks a failure of `bug` on one core, and returns the driver's answer.
pub fn shrink(driver: &Driver, zoo: &PinnedZoo, bug: &Bug, plan: &Path) -> Result<Value> {
    let state = zoo.state_option(bug);
    let build = format!("--build={}", zoo.build(bug, Version::Buggy)?);
    driver.json(&["shrink", &plan.display().to_string(), &state, &build, "--jobs=1"])
}

fn measure(driver: &Driver, zoo: &PinnedZoo, bug: &Bug, plan: &Path) -> Result<Row> {
    let written: Value = serde_json::from_slice(&std::fs::read(&bug.written_plan)?)?;
    let limit = 2 * written["faults"].as_array().context("no faults")?.len() as u64 + 2;
    let shrunk = shrink(driver, zoo, bug, plan)?;
    let path = shrunk["plan"].as_str().with_context(|| format!("{} passes", plan.display()))?;
    let state = zoo.state_option(bug);
    let fixed = format!("--build={}", zoo.build(bug, Version::Fixed)?);
    let row = Row {
        bug: bug.clone(),
        is_small: shrunk["faults_after"].as_u64().is_some_and(|faults| faults <= limit),
        passes_once_fixed: driver.json(&["replay", path, &state, &fixed])?["violation"].is_null(),
        minimal: shrunk["minimal"] == true,
        cpu_seconds: shrunk["cpu_seconds"].as_f64().unwrap_or_default(),
    };
    println!(
        "{} {}: {} to {} faults (limit {limit}) in {:.1} core-seconds{}{}{}",
        bug.name,
        stem(plan),
        shrunk["faults_before"],
        shrunk["faults_after"],
        row.cpu_seconds,
        if row.is_small { "" } else { ", TOO LARGE" },
        if row.passes_once_fixed { "" } else { ", FAILS ONCE FIXED" },
        if row.minimal { "" } else { ", stopped early" },
    );
    Ok(row)
}
