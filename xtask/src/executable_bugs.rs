//! `cargo xtask executable-bugs`: plants bugs in the real `chainkv`, and tests the executable alone.
//!
//! For each bug, the saved plan must fail with the patch and pass without it, and a new hunt must
//! find a failure, shrink it and explain it. The executables come from one fixed commit, so the
//! patches always apply, while the simulator and the description of the system are this tree's.

use crate::driver::{self, Driver};
use crate::pinned_zoo::{run as succeed, stem};
use anyhow::{Context, Result, ensure};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

const COMMIT: &str = "c65095b";
const SYSTEM: &str = "examples/chainkv/reprise.toml";
const HOST_BUGS: &str = "examples/chainkv/bugs";
const DIRECTORY: &str = "target/xtask/executable-bugs";

#[derive(clap::Args)]
pub struct Args {
    /// Only these bugs of examples/chainkv/bugs
    #[arg(long, value_name = "A,B", value_delimiter = ',')]
    only: Vec<String>,
    /// Instead, only make builds of these bugs of the zoo, as a folder for `search-cost run`
    #[arg(long, value_name = "A,B", value_delimiter = ',', conflicts_with = "only")]
    zoo: Vec<String>,
    /// The most that one hunt may cost
    #[arg(long, value_name = "CORE_SECONDS", default_value_t = 900)]
    cap: u64,
    /// How many cores a hunt uses
    #[arg(long, short, default_value_t = 4)]
    jobs: usize,
    #[command(flatten)]
    driver: driver::Choice,
}

pub fn run(args: &Args) -> Result<()> {
    let tree = Tree::check_out(args.driver.get()?)?;
    let clean = tree.with_patch(None, || tree.build("clean"))?;
    if !args.zoo.is_empty() {
        for name in &args.zoo {
            let patch = tree.source.join(format!("zoo/{name}.patch"));
            println!("{}", tree.with_patch(Some(&patch), || tree.build(name))?);
        }
        return Ok(());
    }
    for patch in host_bugs(&args.only)? {
        tree.with_patch(Some(&patch), || check(args, &tree, &patch, &clean).context(stem(&patch)))?;
    }
    Ok(())
}

fn host_bugs(only: &[String]) -> Result<Vec<PathBuf>> {
    let mut patches = Vec::new();
    for file in fs::read_dir(HOST_BUGS).context("run this from the repository's root")? {
        patches.push(file?.path().canonicalize()?);
    }
    patches.retain(|path| path.extension().is_some_and(|it| it == "patch"));
    for name in only {
        ensure!(patches.iter().any(|it| stem(it) == *name), "--only: there is no bug {name}");
    }
    patches.retain(|patch| only.is_empty() || only.contains(&stem(patch)));
    patches.sort();
    Ok(patches)
}

fn check(args: &Args, tree: &Tree, patch: &Path, clean: &str) -> Result<()> {
    let (name, scratch) = (stem(patch), tempfile::tempdir()?);
    let buggy = tree.build(&name)?;
    let state = format!("--state={}", scratch.path().display());
    let ask = |words: &[&str]| tree.driver.json(&[words, &[&state]].concat());
    let fails = |plan: &str, build: &str| {
        anyhow::Ok(!ask(&["replay", plan, "--build", build])?["violation"].is_null())
    };
    let saved = patch.with_extension("plan.json").display().to_string();
    ensure!(fails(&saved, &buggy)?, "its plan passes with the patch");
    ensure!(!fails(&saved, clean)?, "its plan fails without the patch");

    let (budget, jobs) = (format!("--budget={}", args.cap), format!("--jobs={}", args.jobs));
    let hunt = ask(&["hunt", "--first", &budget, &jobs, "--build", &buggy])?;
    let finding = &hunt["findings"][0];
    let plan = finding["plan"].as_str().context("the hunt found nothing")?;
    ensure!(!fails(plan, clean)?, "the hunt's plan fails without the patch too");

    // From the patched tree, so that the explanation quotes the right lines.
    let explanation = tree.directory.join(format!("{name}.txt"));
    let mut explain = Command::new(&tree.driver.path);
    explain.args(["explain", plan, "--full", "--build", &buggy, &state]).current_dir(&tree.source);
    let status = explain.stdout(fs::File::create(&explanation)?).status()?;
    ensure!(status.code() == Some(1), "{explain:?} failed");
    println!(
        "{name}: {} after {} core-seconds, shrunk from {} faults to {}; see {}",
        finding["property"],
        hunt["cpu_seconds"],
        finding["faults_before"],
        finding["faults_after"],
        explanation.display()
    );
    Ok(())
}

/// The fixed commit's sources, in which one bug at a time is planted and compiled.
struct Tree {
    driver: Driver,
    directory: PathBuf,
    source: PathBuf,
}

impl Tree {
    fn check_out(driver: Driver) -> Result<Tree> {
        fs::create_dir_all(Path::new(DIRECTORY).join("builds"))?;
        let directory = Path::new(DIRECTORY).canonicalize()?;
        let source = directory.join(COMMIT);
        if !source.exists() {
            succeed(Command::new("git").args(["clone", "--quiet", "--shared", "."]).arg(&source))?;
        }
        // In its usual place, the description names the executable that this tree compiles.
        let system = fs::read_to_string(SYSTEM)?;
        let tree = Tree { driver, directory, source };
        tree.reset()?;
        let compile = "build = \"CARGO_PROFILE_RELEASE_INCREMENTAL=true ";
        fs::write(tree.system(), system.replace("build = \"", compile))?;
        Ok(tree)
    }

    fn system(&self) -> PathBuf {
        self.source.join(SYSTEM).with_file_name("planted.toml")
    }

    fn git(&self) -> Command {
        let mut git = Command::new("git");
        git.current_dir(&self.source);
        git
    }

    fn reset(&self) -> Result<()> {
        succeed(self.git().args(["checkout", "--quiet", "--force", "--detach", COMMIT]))
    }

    fn with_patch<T>(&self, patch: Option<&Path>, work: impl FnOnce() -> Result<T>) -> Result<T> {
        self.reset()?;
        if let Some(patch) = patch {
            succeed(self.git().arg("apply").arg(patch))?;
        }
        work()
    }

    /// Builds the tree as it is, and returns the build's path.
    fn build(&self, name: &str) -> Result<String> {
        let (system, state) = (self.system(), tempfile::tempdir()?);
        let (system, state) = (system.display(), state.path().display());
        let words = ["build".into(), format!("--system={system}"), format!("--state={state}")];
        let built = self.driver.json(&words)?;
        let path = self.directory.join("builds").join(name);
        fs::copy(built["path"].as_str().context("the build has no path")?, &path)?;
        Ok(path.display().to_string())
    }
}
