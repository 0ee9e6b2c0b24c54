//! `cargo xtask leaks`: hunts each source of nondeterminism in `zoo/leaks`.
//!
//! It fails if a leak is missed, is not traced to its source, or is blamed on the store. Each leak
//! costs a build.

use crate::driver;
use anyhow::{Context, Result, ensure};
use std::fs;

#[derive(clap::Args)]
pub struct Args {
    /// The leaks to hunt [default: all]
    names: Vec<String>,
    #[command(flatten)]
    driver: driver::Choice,
}

pub fn run(args: &Args) -> Result<()> {
    let (driver, mut names, mut untraced) = (args.driver.get()?, args.names.clone(), 0);
    if names.is_empty() {
        let files = fs::read_dir("zoo/leaks")?.flatten().map(|entry| entry.file_name());
        names.extend(files.filter_map(|it| Some(it.to_str()?.strip_suffix(".patch")?.into())));
        names.sort();
    }
    for name in &names {
        let patch = format!("zoo/leaks/{name}.patch");
        let text = fs::read_to_string(&patch).context(patch.clone())?;
        let header = |key| text.lines().find_map(|line| line.strip_prefix(key)).context(key);
        let words = format!("hunt --patch={patch} --seeds={} --no-shrink", header("Seeds: ")?);
        let hunt =
            driver.json(&Vec::from_iter(words.split(' ').chain(["--state=target/leaks"])))?;
        let findings = hunt["findings"].as_array().context("the hunt lists no findings")?;
        let source = regex::Regex::new(header("Source: ")?)?;
        let mut told = findings
            .iter()
            .flat_map(|it| ["symptom", "summary", "evidence"].map(|key| it[key].to_string()));
        let verdict = match () {
            () if findings.is_empty() => "MISSED",
            () if findings.iter().any(|it| it["kind"] != "nondeterminism") => "BLAMED",
            () if !told.any(|text| source.is_match(&text)) => "UNTRACED",
            () => "traced",
        };
        untraced += usize::from(verdict != "traced");
        let (failed, checked) = (&hunt["seeds_failed"], &hunt["seeds_checked"]);
        let symptoms = Vec::from_iter(findings.iter().map(|it| it["symptom"].to_string()));
        println!("{name:22} {verdict:9} {failed} of {checked} seeds: {}", symptoms.join(", "));
    }
    ensure!(untraced == 0, "{untraced} leaks were not traced; the hunts are in target/leaks");
    Ok(())
}
