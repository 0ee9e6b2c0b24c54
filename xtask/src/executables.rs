//! `cargo xtask executables`: checks that the example executables run the same way every time.
//!
//! Finding a bug in one of them is no failure of this check. A mismatch between two runs of a seed
//! is, and so are an unsupported system call and a run in which no operation succeeds. Where an example
//! has a setting that gives up durability, a hunt must find that.

use crate::driver::{self, Driver};
use anyhow::{Context, Result, ensure};
use serde_json::Value;
use std::path::PathBuf;

/// The others take minutes of CPU each.
const CHEAP: [&str; 6] = ["chainkv", "compose", "etcd", "grpc", "redis", "rocksdb"];
const EXAMPLES: [&str; 13] = [
    "beanstalkd",
    "chainkv",
    "compose",
    "etcd",
    "etcd/watches",
    "grpc",
    "mariadb",
    "postgresql",
    "postgresql/failover",
    "postgresql/transactions",
    "redis",
    "rocksdb",
    "zookeeper",
];
/// An example, its setting that makes writes durable, the one that does not, and what that breaks.
const UNSYNCED: [[&str; 4]; 5] = [
    ["beanstalkd", "\"-f0\"", "\"-F\"", "queues"],
    ["compose", "--appendfsync always", "--appendfsync no", "linearizability"],
    ["mariadb", "mariadbd", "mariadbd --innodb-flush-log-at-trx-commit=0", "transactions"],
    ["postgresql", "--fsync=on", "--fsync=off", "linearizability"],
    ["zookeeper", "forceSync=yes", "forceSync=no", "linearizability"],
];

#[derive(clap::Args)]
pub struct Args {
    /// The examples to check [default: the cheap ones]
    #[arg(value_parser = EXAMPLES)]
    examples: Vec<String>,
    /// How many seeds of each to check
    #[arg(long, default_value_t = 4)]
    seeds: u64,
    /// Where builds and results are kept
    #[arg(long, default_value = ".reprise")]
    state: PathBuf,
    #[command(flatten)]
    driver: driver::Choice,
}

pub fn run(args: &Args) -> Result<()> {
    let driver = args.driver.get()?;
    let is_chosen = |name: &&str| {
        args.examples.is_empty() && CHEAP.contains(name)
            || args.examples.contains(&name.to_string())
    };
    std::thread::scope(|scope| {
        let driver = &driver;
        let start = |name| scope.spawn(move || check(driver, args, name).context(name));
        let checks: Vec<_> = EXAMPLES.into_iter().filter(is_chosen).map(start).collect();
        checks.into_iter().try_for_each(|check| check.join().expect("a check does not panic"))
    })
}

fn check(driver: &Driver, args: &Args, name: &str) -> Result<()> {
    let state = args.state.join(name).display().to_string();
    let ask = |words: &[&str]| driver.json(&[words, &["--state", &state]].concat());
    let (folder, stem) = name.split_once('/').unwrap_or((name, "reprise"));
    let file = if name == "compose" { "compose.yaml".into() } else { format!("{stem}.toml") };
    let description = format!("examples/{folder}/{file}");
    let build = ask(&["build", "--system", &description])?;
    let build = build["build_id"].as_str().context("the build has no ID")?;

    let seeds = format!("0..{}", args.seeds);
    let hunt = ask(&["hunt", "--build", build, "--seeds", &seeds, "--jobs", "4", "--no-shrink"])?;
    ensure!(hunt["seeds_checked"] == args.seeds, "not every seed was checked: {hunt}");
    let findings = hunt["findings"].as_array().context("the hunt lists no findings")?;
    let is_ours = |it: &&Value| it["kind"] == "nondeterminism" || it["kind"] == "unsupported";
    let ours: Vec<String> = findings.iter().filter(is_ours).map(Value::to_string).collect();
    ensure!(ours.is_empty(), "the simulator is at fault:\n{}", ours.join("\n"));

    let writes = &ask(&["replay", "0", "--build", build])?["stats"]["writes_acked"];
    ensure!(writes.as_u64() > Some(0), "no write succeeded in seed 0");
    if let Some([_, safe, risky, property]) = UNSYNCED.into_iter().find(|it| it[0] == name) {
        // Beside the original, since its paths are relative.
        let changed = format!("examples/{folder}/unsynced.{file}");
        std::fs::write(&changed, std::fs::read_to_string(description)?.replace(safe, risky))?;
        // Not with `--first`, since a damaged file may show before a lost write does.
        let hunt = ask(&["hunt", "--system", &changed, "--seeds=0..24", "--jobs=4", "--no-shrink"]);
        std::fs::remove_file(changed)?;
        let is_loss = |it: &Value| it["property"] == property;
        ensure!(
            hunt?["findings"].as_array().is_some_and(|it| it.iter().any(is_loss)),
            "{risky} was not found"
        );
    }
    println!("{name}: {} seeds checked, {} of them failed", args.seeds, hunt["seeds_failed"]);
    Ok(())
}
