//! Compiles the benchmark's bugs, of all its systems, into one folder of builds.

use super::{CLEAN, compile};
use crate::driver::{self, Driver};
use anyhow::{Context, Result};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

#[derive(clap::Args)]
pub struct Args {
    /// The folder for the builds, each named SYSTEM.BUG
    #[arg(long, value_name = "DIR")]
    into: PathBuf,
    /// A file with the path of a patch on each line. The tree's own copy is taken, if it has one,
    /// or else the one in a `baseline` folder beside the patch
    #[arg(long, value_name = "FILE", default_value = "zoo/benchmark/tuning/bugs.txt")]
    bugs: PathBuf,
    /// The source tree to compile
    #[arg(long, value_name = "DIR", default_value = ".")]
    tree: PathBuf,
    /// How many builds are compiled at once
    #[arg(long, value_name = "N", default_value_t = 2)]
    jobs: usize,
    #[command(flatten)]
    driver: driver::Choice,
}

pub fn run(args: &Args) -> Result<()> {
    let driver = Driver { directory: args.tree.clone(), ..args.driver.get()? };
    let list = std::fs::read_to_string(&args.bugs).context("--bugs")?;
    let mut builds = std::collections::BTreeMap::new();
    for patch in list.lines().map(Path::new) {
        let example =
            ["raft", "omnipaxos"].into_iter().find(|&it| patch.iter().any(|part| part == it));
        let package = example.map_or("chainkv-sim".into(), |it| format!("{it}-example"));
        let (system, bug) = (example.unwrap_or("chainkv"), patch.file_stem().unwrap_or_default());
        let baseline = patch.with_file_name("baseline").join(patch.file_name().unwrap_or_default());
        let copies = [args.tree.join(patch), baseline];
        let patch = copies.into_iter().find(|copy| copy.exists()).unwrap_or(patch.into());
        builds.insert(format!("{system}.{CLEAN}"), (package.clone(), None));
        builds.insert(format!("{system}.{}", bug.display()), (package, Some(patch)));
    }
    let queue = Mutex::new(builds);
    let work = || loop {
        let Some((name, (package, patch))) = queue.lock().expect("it is only a queue").pop_first()
        else {
            return anyhow::Ok(());
        };
        compile(&driver, patch.iter(), &["--package".into(), package], &args.into.join(name))?;
    };
    std::fs::create_dir_all(&args.into)?;
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..args.jobs).map(|_| scope.spawn(work)).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a build panicked"))
    })
}
