//! `cargo xtask bench-verify`: what `verify` says of real fixes, and of edits that fix nothing.

use crate::bench_shrink::shrink;
use crate::driver::{self, Driver};
use crate::pinned_zoo::{self, Bug, Half, PinnedZoo, Version};
use anyhow::{Result, ensure};

/// The real fix comes with the shift too, as every edit to an unmodified executable does.
const EDITS: [(&str, Version); 2] =
    [("a shifted schedule", Version::BuggyShifted), ("the real fix", Version::FixedShifted)];

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    driver: driver::Choice,
    #[command(flatten)]
    zoo: pinned_zoo::Choice,
}

pub fn run(args: &Args) -> Result<()> {
    let (driver, zoo) = (args.driver.get()?, args.zoo.open()?);
    let verdicts = zoo.each(&zoo.bugs, |bug| measure(&driver, &zoo, bug))?;
    for half in [Half::Development, Half::HeldOut] {
        let rows = zoo.bugs.iter().zip(&verdicts).filter(|(bug, _)| bug.half == half);
        let rows: Vec<_> = rows.map(|(_, row)| row).filter(|row| !row.is_empty()).collect();
        for (index, (edit, _)) in EDITS.iter().enumerate().filter(|_| !rows.is_empty()) {
            let count = |verdict| rows.iter().filter(|row| row[index] == verdict).count();
            println!(
                "{half:?}, {} bugs, after {edit}: {} fixed, {} not fixed, {} inconclusive",
                rows.len(),
                count("fixed"),
                count("not_fixed"),
                count("inconclusive"),
            );
        }
    }
    ensure!(
        verdicts.iter().filter_map(|row| row.first()).all(|shifted| shifted != "fixed"),
        "a bug that is there was called fixed"
    );
    Ok(())
}

/// Returns the verdict after each of [`EDITS`], or none if nothing shows the bug.
fn measure(driver: &Driver, zoo: &PinnedZoo, bug: &Bug) -> Result<Vec<String>> {
    // A bug too deep for a short hunt is verified from its written plan, shrunk like any other.
    let failure = zoo.failures(bug)?.into_iter().next().unwrap_or(bug.written_plan.clone());
    let shrunk = shrink(driver, zoo, bug, &failure)?;
    let Some(plan) = shrunk["plan"].as_str() else {
        println!("{} is not measured: no hunt found it, and its written plan passes", bug.name);
        return Ok(Vec::new());
    };
    let state = zoo.state_option(bug);
    let before = format!("--before={}", zoo.build(bug, Version::Buggy)?);
    let verify = |&(edit, version): &(&str, Version)| {
        let after = format!("--build={}", zoo.build(bug, version)?);
        let answer = driver.json(&["verify", plan, &state, &before, &after, "--jobs=1"])?;
        // An older driver gives only `fixed`.
        let plain = if answer["fixed"] == true { "fixed" } else { "not_fixed" };
        let verdict = answer["verdict"].as_str().unwrap_or(plain);
        println!(
            "{} after {edit}: {verdict}; of {} variations, {} failed before and {} after; {:.0} \
             core-seconds",
            bug.name,
            answer["after"]["variations"],
            answer["before"]["failed"],
            answer["after"]["failed"],
            answer["cpu_seconds"].as_f64().unwrap_or_default(),
        );
        Ok(verdict.to_owned())
    };
    EDITS.iter().map(verify).collect()
}
