//! `cargo xtask gate`: whether `hunt --base` blames planted bugs, and no harmless edit, while the base
//! has bugs of its own.

use crate::driver::{self, Driver};
use anyhow::{Context, Result, ensure};
use serde_json::Value;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;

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

#[derive(Clone, clap::Args)]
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
    /// How many changes to build and judge side by side
    #[arg(long, default_value_t = 1)]
    at_once: usize,
    /// Judge so many harmless edits first, one after another in one state directory, and begin each other
    /// change with a copy of that. So a team's gates begin, once a few have learnt the base's bugs
    #[arg(long, default_value_t = 0)]
    learning: usize,
    /// Whether these are the options of one of those
    #[arg(skip)]
    is_learning: bool,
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
    changes.retain(|patch| args.only.is_empty() || args.only.contains(&name_of(patch)));
    let (first, others) = changes.split_at(args.learning.min(changes.len()));
    let (mut wrong, mut learnt) = (Vec::new(), None);
    let alone = Args { jobs: args.jobs * args.at_once as u32, is_learning: true, ..args.clone() };
    for patch in first {
        wrong.extend(judge(&driver, &alone, &base, patch, learnt.as_deref())?);
        learnt = Some(args.out.join(name_of(patch)));
    }
    let waiting = Mutex::new(others.iter());
    let next = || waiting.lock().expect("nothing panics while holding the list").next();
    let judge_in_turn = || -> Result<Vec<Option<String>>> {
        let judged = |patch: &PathBuf| judge(&driver, args, &base, patch, learnt.as_deref());
        std::iter::from_fn(next).map(judged).collect()
    };
    let judged = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..args.at_once).map(|_| scope.spawn(judge_in_turn)));
        let ended = threads.into_iter().map(|thread| thread.join().expect("it does not panic"));
        ended.collect::<Result<Vec<_>>>()
    })?;
    wrong.extend(judged.into_iter().flatten().flatten());
    ensure!(wrong.is_empty(), "blamed or missed: {}", wrong.join(", "));
    Ok(())
}

fn name_of(patch: &Path) -> String {
    patch.file_stem().unwrap_or_default().display().to_string()
}

/// Hunts one change, with a copy of the state directory `learnt`, and gives its name if the verdict is wrong.
/// The answer is kept in the change's own state directory, as `hunt.json`.
fn judge(
    driver: &Driver,
    args: &Args,
    base: &str,
    patch: &Path,
    learnt: Option<&Path>,
) -> Result<Option<String>> {
    let head = build(driver, args, Some(patch))?;
    let state = args.out.join(name_of(patch));
    if state.exists() {
        std::fs::remove_dir_all(&state)?;
    }
    if let Some(learnt) = learnt {
        let copied = Command::new("cp").arg("-a").args([learnt, &state]).status()?;
        ensure!(copied.success(), "cannot copy {}", learnt.display());
    }
    let mut words = vec![
        "hunt".into(),
        format!("--base={base}"),
        format!("--build={head}"),
        format!("--state={}", state.display()),
        format!("--budget={}", args.budget),
        format!("--jobs={}", args.jobs),
    ];
    // A gate that others learn from must judge every symptom.
    words.extend((!args.is_learning).then(|| "--first".into()));
    let hunt = driver.hunt(&words)?;
    std::fs::write(state.join("hunt.json"), hunt.to_string())?;
    println!("{}: {}", name_of(patch), outcome(&hunt)?);
    let right = if patch.starts_with("zoo/harmless") { "passed" } else { "failed" };
    Ok((hunt["verdict"] != right).then(|| name_of(patch)))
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
    let [all, runs, comparing] = ["cpu_seconds", "guided_runs", "recheck_cpu_seconds"]
        .map(|field| hunt[field].as_f64().unwrap_or_default());
    Ok(format!(
        "{}; {} introduced ({} with an inherited symptom), {} undecided, {} inherited; {all:.0} \
         core-seconds, {comparing:.0} of them comparing, and {runs} short runs",
        hunt["verdict"].as_str().unwrap_or_default(),
        introduced.len(),
        introduced.iter().copied().filter(is_alike).count(),
        undecided.len(),
        inherited.len(),
    ))
}
