//! Compiles the benchmark's bugs, of all its systems, into one folder of builds.

use super::{CLEAN, compile};
use crate::driver::{self, Driver};
use crate::pinned_systems::{self, SYSTEMS};
use anyhow::{Context, Result};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

#[derive(clap::Args)]
pub struct Args {
    /// The folder for the builds, each named SYSTEM.BUG
    #[arg(long, value_name = "DIR")]
    into: PathBuf,
    /// A file with the path of a patch on each line. The tree's own copy is taken, if it has one
    #[arg(long, value_name = "FILE", default_value = "zoo/benchmark/tuning/bugs.txt")]
    bugs: PathBuf,
    /// The source tree to compile [default: the one that `cargo xtask pinned-systems` makes]
    #[arg(long, value_name = "DIR")]
    tree: Option<PathBuf>,
    /// How many builds are compiled at once
    #[arg(long, value_name = "N", default_value_t = 2)]
    jobs: usize,
    #[command(flatten)]
    driver: driver::Choice,
}

pub fn run(args: &Args) -> Result<()> {
    let tree = args.tree.clone().map_or_else(pinned_systems::make, Ok)?;
    let driver = Driver { directory: tree.clone(), ..args.driver.get()? };
    let list = std::fs::read_to_string(&args.bugs).context("--bugs")?;
    let mut builds = std::collections::BTreeMap::new();
    for patch in list.lines().map(Path::new) {
        // The bugs at the top of the zoo are the store's, and their paths name no system.
        let is_named = |(system, _): &(&str, &str)| patch.iter().any(|part| part == *system);
        let (system, package) = SYSTEMS.into_iter().find(is_named).unwrap_or(SYSTEMS[0]);
        let bug = patch.file_stem().unwrap_or_default().display();
        let patch = Some(tree.join(patch)).filter(|copy| copy.exists()).unwrap_or(patch.into());
        builds.insert(format!("{system}.{CLEAN}"), (package, None));
        builds.insert(format!("{system}.{bug}"), (package, Some(patch)));
    }
    let queue = Mutex::new(builds);
    let work = || loop {
        let Some((name, (package, patch))) = queue.lock().expect("it is only a queue").pop_first()
        else {
            return anyhow::Ok(());
        };
        compile(&driver, patch.iter(), &[format!("--package={package}")], &args.into.join(name))?;
    };
    std::fs::create_dir_all(&args.into)?;
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..args.jobs).map(|_| scope.spawn(work)).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a build panicked"))
    })
}
