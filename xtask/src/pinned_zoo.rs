//! The planted bugs of one fixed commit, as builds and failing plans for benchmarks to work on.
//!
//! The commit is fixed so that two drivers are measured on the same failures, whatever has become
//! of the store since. Everything is made on first use and kept, so a second run is much quicker.

use crate::driver::Driver;
use anyhow::{Context, Result, ensure};
use serde_json::Value;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;

pub const SHIFT: &str = include_str!("../patches/shift-schedule.patch");
const FAILURES_PER_BUG: usize = 4;
/// Blind seeds are hunted in batches, until there are enough failures.
const BLIND_BATCH: u64 = 150;
const FIRST_BLIND_SEED: u64 = 7_000_000;
/// A bug that blind seeds rarely reach gets a guided hunt from each of these ranges.
const GUIDED_SEEDS: [&str; 3] = ["7100000..7190000", "7200000..7290000", "7300000..7390000"];

/// A folder of planted bugs.
#[derive(Clone, Copy, Debug)]
struct Zoo {
    folder: &'static str,
    /// The package that its patches are built into.
    package: &'static str,
    /// The only properties that hunts report, if not all.
    properties: Option<&'static str>,
}

/// A set of bugs, with the checks that find them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Suite {
    /// chainkv and Raft, with the first version's checks. Many of those notice harm at once.
    AllChecks,
    /// The same, with only the checks that a client could make. Those notice corruption late.
    ClientChecks,
    /// OmniPaxos, on which nothing was developed.
    Omnipaxos,
}

impl Suite {
    /// The shrinker and the `verify` of all three commits are those of the first.
    fn commit(self) -> &'static str {
        match self {
            Suite::AllChecks => "355af21",
            Suite::ClientChecks => "66d7dc4",
            Suite::Omnipaxos => "9f47114",
        }
    }

    fn zoos(self) -> Vec<Zoo> {
        let zoo = |folder, package, clients_see| {
            let properties = (self == Suite::ClientChecks).then_some(clients_see);
            Zoo { folder, package, properties }
        };
        match self {
            Suite::AllChecks | Suite::ClientChecks => vec![
                zoo("zoo", "chainkv-sim", "linearizability,liveness"),
                zoo("examples/raft/zoo", "raft-example", "linearizability"),
            ],
            Suite::Omnipaxos => vec![zoo("examples/omnipaxos/zoo", "omnipaxos-example", "")],
        }
    }
}

/// Which bugs to measure, and where.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "pinned_zoo_choice")]
pub struct Choice {
    /// Where builds and failing plans are kept between runs
    #[arg(long, value_name = "DIR", default_value = "target/xtask/pinned-zoo")]
    directory: PathBuf,
    /// The bugs, and the checks that find them
    #[arg(long, default_value = "all-checks")]
    suite: Suite,
    /// Only these bugs
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    only: Vec<String>,
    /// Only one half of the bugs
    #[arg(long)]
    half: Option<Half>,
    /// How many cases to work on at once, each on one core
    #[arg(long, short, default_value_t = 4)]
    jobs: usize,
}

/// Bugs alternate between the halves, in order of name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Half {
    /// The bugs on which the shrinker and `verify` were developed.
    Development,
    /// The bugs that were first measured afterwards.
    HeldOut,
}

/// One planted bug.
#[derive(Clone, Debug)]
pub struct Bug {
    pub name: String,
    pub half: Half,
    /// The plan that the bug's author wrote to show it.
    pub written_plan: PathBuf,
    zoo: Zoo,
    patch: PathBuf,
}

/// The builds that a bug is measured on. A shifted build has an edit that changes every run's
/// schedule and fixes nothing.
#[derive(Clone, Copy, Debug)]
pub enum Version {
    Buggy,
    BuggyShifted,
    Fixed,
    FixedShifted,
}

/// The chosen bugs of the fixed commit.
pub struct PinnedZoo {
    pub bugs: Vec<Bug>,
    directory: PathBuf,
    /// That commit's own driver, which makes the builds and finds the failures.
    finder: Driver,
    jobs: usize,
}

impl Choice {
    pub fn open(&self) -> Result<PinnedZoo> {
        let commit = self.suite.commit();
        fs::create_dir_all(self.directory.join(commit))?;
        let directory = self.directory.join(commit).canonicalize()?;
        let finder = check_out(commit, &directory)?;
        fs::write(directory.join("shift-schedule.patch"), SHIFT)?;

        let mut bugs = list_bugs(self.suite, &finder.directory)?;
        for name in &self.only {
            ensure!(bugs.iter().any(|bug| bug.name == *name), "--only: there is no bug {name}");
        }
        bugs.retain(|bug| self.only.is_empty() || self.only.contains(&bug.name));
        bugs.retain(|bug| self.half.is_none_or(|half| half == bug.half));
        Ok(PinnedZoo { bugs, directory, finder, jobs: self.jobs.max(1) })
    }
}

/// Puts a commit's sources in `directory`, and returns its driver, compiled and set to run there.
pub fn check_out(commit: &str, directory: &Path) -> Result<Driver> {
    let (tree, finder) = (directory.join("tree"), directory.join("base"));
    if !finder.exists() {
        let archive = directory.join("tree.tar");
        fs::create_dir_all(&tree)?;
        run(Command::new("git").args(["archive", commit, "--output"]).arg(&archive))?;
        run(Command::new("tar").arg("-xf").arg(&archive).current_dir(&tree))?;
        // The package has had other names.
        let compile = ["build", "--release", "--quiet", "--manifest-path=reprise/cli/Cargo.toml"];
        run(Command::new("cargo").args(compile).current_dir(&tree))?;
        fs::copy(tree.join("target/release/reprise"), &finder)?;
    }
    Ok(Driver { path: finder, directory: tree })
}

fn list_bugs(suite: Suite, tree: &Path) -> Result<Vec<Bug>> {
    let mut bugs = Vec::new();
    for zoo in suite.zoos() {
        for patch in files_in(&tree.join(zoo.folder))? {
            if patch.extension().is_some_and(|extension| extension == "patch") {
                let is_held_out = suite == Suite::Omnipaxos || bugs.len() % 2 == 1;
                let half = if is_held_out { Half::HeldOut } else { Half::Development };
                let written_plan = patch.with_extension("plan.json");
                bugs.push(Bug { name: stem(&patch), half, written_plan, zoo, patch });
            }
        }
    }
    Ok(bugs)
}

impl PinnedZoo {
    /// A directory of the bug's own.
    fn folder(&self, bug: &Bug) -> PathBuf {
        self.directory.join("bugs").join(&bug.name)
    }

    /// The `--state` option for the measured driver. Drivers cannot read each other's records, so
    /// each run of a benchmark has its own.
    pub fn state_option(&self, bug: &Bug) -> String {
        format!("--state={}", self.own_states().join(&bug.name).display())
    }

    fn own_states(&self) -> PathBuf {
        self.directory.join("runs").join(std::process::id().to_string())
    }

    /// The path of a build's executable.
    pub fn build(&self, bug: &Bug, version: Version) -> Result<String> {
        let (own, fixed) = (self.folder(bug), self.directory.join("fixed"));
        let shift = self.directory.join("shift-schedule.patch");
        let (path, patches) = match version {
            Version::Buggy => (own.join("buggy"), vec![&bug.patch]),
            Version::BuggyShifted => (own.join("shifted"), vec![&bug.patch, &shift]),
            Version::Fixed => (fixed.join(bug.zoo.package), vec![]),
            Version::FixedShifted => {
                (fixed.join(format!("{}-shifted", bug.zoo.package)), vec![&shift])
            }
        };
        if !path.exists() {
            let state = format!("--state={}", self.directory.join("state").display());
            let mut arguments =
                vec!["build".into(), state, format!("--package={}", bug.zoo.package)];
            arguments.extend(patches.iter().map(|patch| format!("--patch={}", patch.display())));
            let built = self.finder.json(&arguments)?;
            fs::create_dir_all(path.with_file_name(""))?;
            // Bugs share the fixed builds, so another thread may be making this one too.
            match fs::hard_link(built["path"].as_str().context("no path")?, &path) {
                Err(_) if path.exists() => {}
                linked => linked?,
            }
        }
        Ok(path.display().to_string())
    }

    /// The plans of a few failures that hunts found, as they were before any shrinking.
    pub fn failures(&self, bug: &Bug) -> Result<Vec<PathBuf>> {
        let folder = self.folder(bug).join("failures");
        if !folder.exists() {
            // Clients see a bug far less often than the store's own checks do.
            let batches = if bug.zoo.properties.is_some() { 3 } else { 1 };
            let starts = (0..batches).map(|batch| FIRST_BLIND_SEED + batch * BLIND_BATCH);
            let blind = starts.map(|start| (format!("{start}..{}", start + BLIND_BATCH), false));
            let mut plans = Vec::new();
            for (seeds, guided) in blind.chain(GUIDED_SEEDS.map(|seeds| (seeds.into(), true))) {
                if plans.len() < FAILURES_PER_BUG {
                    plans.extend(self.hunt(bug, &seeds, guided)?);
                }
            }
            plans.truncate(FAILURES_PER_BUG);
            fs::create_dir_all(&folder)?;
            for (name, plan) in plans {
                fs::write(folder.join(name), format!("{plan:#}\n"))?;
            }
        }
        files_in(&folder)
    }

    /// Returns the first failing plans, each with a name for its file.
    fn hunt(&self, bug: &Bug, seeds: &str, guided: bool) -> Result<Vec<(String, Value)>> {
        let state = format!("--state={}", self.folder(bug).join("hunt").display());
        let build = format!("--build={}", self.build(bug, Version::Buggy)?);
        let (kind, wanted) = if guided { ("guided", 1) } else { ("seed", FAILURES_PER_BUG) };
        let mut options = vec![&*state, &build];
        options.extend(guided.then_some("--guided"));
        options.extend(bug.zoo.properties.into_iter().flat_map(|names| ["--properties", names]));
        let mut hunt =
            [&["hunt", "--seeds", seeds, "--no-shrink", "--jobs=1"], &options[..]].concat();
        hunt.extend(["--first", "--budget=60"].into_iter().filter(|_| guided));
        self.finder.json(&hunt)?;
        let failing = self.finder.json(&["seeds", &state])?;
        let failing = failing["failing"].as_array().context("no list of seeds")?;
        let expand = |seed: &str| {
            let plan = [&["plan", seed], &options[..]].concat();
            Ok((format!("{kind}-{seed}.json"), self.finder.json(&plan)?))
        };
        failing.iter().filter_map(Value::as_str).take(wanted).map(expand).collect()
    }

    /// Maps `work` over `cases` on several threads, and keeps their order.
    pub fn each<C: Sync, R: Send>(
        &self,
        cases: &[C],
        work: impl Fn(&C) -> Result<R> + Sync,
    ) -> Result<Vec<R>> {
        let (queue, done) = (Mutex::new(cases.iter().enumerate()), Mutex::new(Vec::new()));
        let next = || queue.lock().expect("no thread panics").next();
        std::thread::scope(|scope| {
            for _ in 0..self.jobs {
                scope.spawn(|| {
                    while let Some((index, case)) = next() {
                        let result = work(case);
                        done.lock().expect("no thread panics").push((index, result));
                    }
                });
            }
        });
        let mut done = done.into_inner().expect("no thread panics");
        done.sort_by_key(|(index, _)| *index);
        done.into_iter().map(|(_, result)| result).collect()
    }
}

impl Drop for PinnedZoo {
    /// Each state directory has copies of the builds, which come to gigabytes.
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(self.own_states());
    }
}

/// A file's name without its directory or extension.
pub fn stem(path: &Path) -> String {
    path.file_stem().unwrap_or_default().to_string_lossy().into_owned()
}

fn files_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let entries = fs::read_dir(folder).with_context(|| folder.display().to_string())?;
    let mut files = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    files.sort();
    Ok(files)
}

/// Runs a command that must succeed.
pub fn run(command: &mut Command) -> Result<()> {
    ensure!(command.status()?.success(), "{command:?} failed");
    Ok(())
}
