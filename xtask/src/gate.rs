//! `cargo xtask gate`: whether `hunt --base` blames planted bugs, and no harmless edit, while the base
//! has bugs of its own.

use crate::driver::{self, Driver};
use anyhow::{Context, Result, ensure};
use serde_json::Value;
use std::path::{Path, PathBuf};

const ON_BASE: [&str; 3] =
    ["timed-out-write-refused", "lease-ignores-suspension", "snapshot-keeps-recent-changes"];
/// Several have a symptom that a bug of the base has too.
const PLANTED: [&str; 14] = [
    "silent-tail-not-waited-for",
    "tail-commits-on-own-sync",
    "boot-trusts-page-cache",
    "confirm-ignores-boot-id",
    "copying-clears-blank",
    "snapshot-rename-unsynced",
    "boot-commits-whole-log",
    "start-on-majority",
    "lost-probe-never-repeated",
    "copier-commits-past-match",
    "resend-acked-by-middle",
    "rank-by-length",
    "stale-append-accepted",
    "lease-wait-by-applied-chain",
];

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    driver: driver::Choice,
    /// Only the changes with these names
    #[arg(long, value_delimiter = ',')]
    only: Vec<String>,
    /// The budget of each hunt, in core-seconds
    #[arg(long, default_value_t = 120)]
    budget: u32,
    /// The cores of each hunt
    #[arg(long, default_value_t = 4)]
    jobs: u32,
    /// Where to keep the builds, and a state directory for each change
    #[arg(long, default_value = "target/gate")]
    out: PathBuf,
}

pub fn run(args: &Args) -> Result<()> {
    let driver = args.driver.get()?;
    let mut changes = Vec::new();
    for entry in std::fs::read_dir("zoo/harmless")? {
        changes.push(entry?.path());
    }
    changes.sort();
    changes.extend(PLANTED.map(|name| format!("zoo/{name}.patch").into()));
    let base = build(&driver, args, None)?;
    let mut wrong = Vec::new();
    for patch in changes {
        let name = patch.file_stem().unwrap_or_default().display().to_string();
        if !args.only.is_empty() && !args.only.contains(&name) {
            continue;
        }
        let (head, state) = (build(&driver, args, Some(&patch))?, args.out.join(&name));
        if state.exists() {
            std::fs::remove_dir_all(&state)?;
        }
        let hunt = driver.hunt(&[
            "hunt".into(),
            "--first".into(),
            format!("--base={base}"),
            format!("--build={head}"),
            format!("--state={}", state.display()),
            format!("--budget={}", args.budget),
            format!("--jobs={}", args.jobs),
        ])?;
        println!("{name}: {}", outcome(&hunt)?);
        if hunt["verdict"] != if patch.starts_with("zoo/harmless") { "passed" } else { "failed" } {
            wrong.push(name);
        }
    }
    ensure!(wrong.is_empty(), "blamed or missed: {}", wrong.join(", "));
    Ok(())
}

/// The path of the base's build, or of that with a change.
fn build(driver: &Driver, args: &Args, change: Option<&Path>) -> Result<String> {
    let mut words = vec!["build".into(), "--package=chainkv-sim".into()];
    words.push(format!("--state={}", args.out.join("builds").display()));
    words.extend(ON_BASE.map(|name| format!("--patch=zoo/{name}.patch")));
    words.extend(change.map(|patch| format!("--patch={}", patch.display())));
    Ok(driver.json(&words)?["path"].as_str().context("a build has no path")?.into())
}

fn outcome(hunt: &Value) -> Result<String> {
    let findings = hunt["findings"].as_array().context("a hunt has no findings")?;
    let [introduced, undecided, inherited] = ["introduced", "undecided", "inherited"]
        .map(|origin| Vec::from_iter(findings.iter().filter(|it| it["origin"] == origin)));
    let is_alike = |new: &&Value| inherited.iter().any(|old| old["symptom"] == new["symptom"]);
    let [all, shrinking, comparing] = ["cpu_seconds", "shrink_cpu_seconds", "recheck_cpu_seconds"]
        .map(|field| hunt[field].as_f64().unwrap_or_default());
    Ok(format!(
        "{}; {} introduced ({} with an inherited symptom), {} undecided, {} inherited; {all:.0} \
         core-seconds, {shrinking:.0} shrinking and {comparing:.0} comparing",
        hunt["verdict"].as_str().unwrap_or_default(),
        introduced.len(),
        introduced.iter().copied().filter(is_alike).count(),
        undecided.len(),
        inherited.len(),
    ))
}
