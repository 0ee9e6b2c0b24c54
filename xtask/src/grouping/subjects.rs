//! Builds with chosen bugs. They are made from fixed commits, so that every driver is measured on
//! the same executables. All that is made here is kept for the next run.

use super::mix::Bugs;
use crate::driver::Driver;
use crate::pinned_zoo::{SHIFT, check_out, run};
use anyhow::{Context, Result};
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

const BASELINE: &str = "355af21";
/// The commit that added `examples/omnipaxos`, which the baseline lacks.
const OMNIPAXOS: &str = "9f47114";

pub struct Subjects {
    pub directory: PathBuf,
    /// The baseline's driver, in the baseline's tree. It makes every build.
    pub baseline: Driver,
    pub jobs: usize,
}

impl Subjects {
    pub fn open(directory: &Path, jobs: usize) -> Result<Subjects> {
        fs::create_dir_all(directory.join("builds"))?;
        let directory = directory.canonicalize()?;
        let baseline = check_out(BASELINE, &directory)?;
        let (tree, archive) = (&baseline.directory, directory.join("omnipaxos.tar"));
        let system = tree.join("examples/omnipaxos/src/system.rs");
        if !system.exists() {
            let paths = [OMNIPAXOS, "examples/omnipaxos"];
            run(Command::new("git").args(["archive", "--output"]).arg(&archive).args(paths))?;
            run(Command::new("tar").arg("-xf").arg(&archive).current_dir(tree))?;
            // The baseline's kit has only the older name for the final check.
            fs::write(&system, fs::read_to_string(&system)?.replace("check(world)", "finish()"))?;
            run(Command::new("cargo").args(["update", "--workspace"]).current_dir(tree))?;
        }
        fs::write(directory.join("shift-schedule.patch"), SHIFT)?;
        Ok(Subjects { directory, baseline, jobs })
    }

    fn patches(&self, bugs: &Bugs) -> Vec<PathBuf> {
        let zoo = self.baseline.directory.join(bugs.system.zoo);
        bugs.names.iter().map(|name| zoo.join(format!("{name}.patch"))).collect()
    }

    /// Whether the bugs' patches leave each other's lines alone.
    pub fn apply_together(&self, bugs: &Bugs) -> bool {
        !self.build(bugs, false).is_err_and(|error| format!("{error:#}").contains("apply"))
    }

    /// The path of a build with these bugs. A shifted one also has an edit that changes every run's
    /// schedule and fixes nothing.
    pub fn build(&self, bugs: &Bugs, shifted: bool) -> Result<String> {
        let mut name = [&[bugs.system.package], &bugs.names[..]].concat().join("+");
        let mut patches = self.patches(bugs);
        if shifted {
            name += "+shift";
            patches.push(self.directory.join("shift-schedule.patch"));
        }
        let path = self.directory.join("builds").join(name);
        let _lock = lock(&path)?;
        if !path.exists() {
            let state = format!("--state={}", self.directory.join("state").display());
            let package = format!("--package={}", bugs.system.package);
            let mut arguments = vec!["build".into(), state, package];
            arguments.extend(patches.iter().map(|patch| format!("--patch={}", patch.display())));
            let built = self.baseline.json(&arguments)?;
            fs::hard_link(built["path"].as_str().context("no path")?, &path)?;
        }
        Ok(path.display().to_string())
    }

    /// The seeds that fail on a build with this bug and no other.
    pub fn seeds_failed_by(&self, bugs: &Bugs, name: &'static str) -> Result<BTreeSet<String>> {
        let build = self.build(&bugs.only(name), false)?;
        let path = PathBuf::from(format!("{build}.failing.json"));
        let _lock = lock(&path)?;
        if !path.exists() {
            let state = format!("--state={build}.state");
            let (build, jobs) = (format!("--build={build}"), format!("--jobs={}", self.jobs));
            let seeds = format!("--seeds=0..{}", bugs.system.seeds);
            self.baseline.json(&["hunt", &state, &build, &seeds, &jobs, "--no-shrink"])?;
            fs::write(&path, self.baseline.json(&["seeds", &state])?["failing"].to_string())?;
        }
        Ok(serde_json::from_slice(&fs::read(path)?)?)
    }
}

/// Lets several runs of the benchmark share one directory, and make each file once.
fn lock(path: &Path) -> Result<fs::File> {
    let file = fs::File::create(path.with_added_extension("lock"))?;
    file.lock()?;
    Ok(file)
}
