//! `reprise zoo`: measures the tester against planted bugs.

mod bug;
mod check;
mod hunt;

use crate::build_choice::{BuildChoice, implied_system};
use crate::jobs::Jobs;
use crate::profile::ProfileChoice;
use crate::search_choice::SearchChoice;
use crate::{Answer, Context};
use anyhow::{Result, ensure};
use bug::Bug;
use reprise_driver::runner::{Build, Source};
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// The options that only a hunt for the bugs uses.
const FOR_HUNTS: [&str; 10] = [
    "seeds",
    "from",
    "budget",
    "no_shrink",
    "guided",
    "blind",
    "corpus",
    "isolated",
    "profile",
    "properties",
];

/// A plan shows a planted bug only if it passes without the patch, under this many lucks.
const ROUND: u64 = 16;

#[derive(clap::Args)]
pub struct Args {
    /// Only this bug; may be repeated
    #[arg(long, value_name = "NAME")]
    only: Vec<String>,
    /// Only the bugs that the system really had, whose patches have a line `Real: NAME`
    // Measures the tester on bugs that nobody made for it, with under a third of the builds. Off
    // because the planted ones cover other code. Use it after a change to the search, the faults or
    // the checks. See journal/real-bugs.md.
    #[arg(long, conflicts_with = "rotate")]
    real: bool,
    /// Only the bugs whose patches have a line `Set aside: WHY`. No other hunt takes them unless
    /// --only names them
    // Tells how the tester fares on bugs that it was not tuned on. Off because each look at the
    // results makes that less true. Use it once, on a finished search. See journal/real-bugs.md.
    #[arg(long, conflicts_with = "rotate")]
    set_aside: bool,
    /// Only this many bugs, taken in rotation
    #[arg(long, value_name = "N", conflicts_with = "only")]
    rotate: Option<usize>,
    /// Which round of the rotation to run [default: changes daily]
    #[arg(long, value_name = "N", requires = "rotate")]
    round: Option<usize>,
    /// Give up on a bug after this many seeds
    #[arg(long, value_name = "N", default_value_t = 50_000, value_parser = clap::value_parser!(u64).range(1..))]
    seeds: u64,
    /// The first of those seeds
    #[arg(long, value_name = "SEED", default_value = "0")]
    from: reprise_plan::Seed,
    /// Give up on a bug after this much CPU time [default: 3600, or never with --blind]
    #[arg(long, value_name = "CORE_SECONDS", value_parser = super::hunt::seconds)]
    budget: Option<Duration>,
    /// Shrink nothing
    // Leaves all of --budget to the search, and saves the time of each shrink, which was not measured
    // here. Off because a finding that is not shrunk is hard to read. Use it to count what a search
    // finds. See journal/real-bugs.md.
    #[arg(long)]
    no_shrink: bool,
    #[command(flatten)]
    search: SearchChoice,
    #[command(flatten)]
    profile: ProfileChoice,
    /// Do not hunt; check that every patch applies, and that each bug's plan fails only with its
    /// patch
    // Proves the bugs with no search. Off because it does not show that a hunt finds them. Use it
    // in CI, and after a change to the system or the simulator. The gain was not measured. See
    // journal/proving-old-bugs.md.
    #[arg(long, conflicts_with_all = FOR_HUNTS)]
    check: bool,
    /// Check only that every patch applies, without compiling
    // Saves a compilation for each patch. Off because it proves no bug. Use it after moving code.
    // The gain was not measured. No journal entry covers it.
    #[arg(long, conflicts_with_all = FOR_HUNTS, conflicts_with_all = ["check", "rotate", "only", "real", "set_aside"])]
    apply_only: bool,
    /// Where the patches are [default: `zoo`, here or beside the --system file]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Plant the bugs in the executables that this TOML or compose file describes. A reprise.toml in
    /// this folder needs no naming
    #[arg(long, value_name = "FILE", conflicts_with = "package")]
    #[arg(default_value = implied_system(), hide_default_value = true)]
    #[arg(default_value_if("package", clap::builder::ArgPredicate::IsPresent, None))]
    system: Option<PathBuf>,
    /// The cargo package to build, if the workspace has several [env: REPRISE_PACKAGE]
    #[arg(long, value_name = "NAME")]
    package: Option<String>,
    #[command(flatten)]
    jobs: Jobs,
}

pub fn run(cx: &Context, args: Args) -> Result<Answer> {
    let bugs = Bug::read_all(&args.dir())?;
    let chosen = if args.apply_only { Vec::new() } else { args.choose(&bugs)? };
    if args.check || args.apply_only {
        check::run(cx, &args, &bugs, &chosen)
    } else {
        hunt::run(cx, &args, &chosen)
    }
}

impl Args {
    fn choose<'a>(&self, bugs: &'a [Bug]) -> Result<Vec<&'a Bug>> {
        for name in &self.only {
            let names: Vec<_> = bugs.iter().map(|bug| bug.name.as_str()).collect();
            ensure!(names.contains(&&**name), "--only: no bug `{name}`; try {}", names.join(", "));
        }
        let Some(count) = self.rotate else {
            let wanted = |bug: &&Bug| self.only.is_empty() || self.only.contains(&bug.name);
            let chosen = bugs.iter().filter(wanted).filter(|bug| !self.real || bug.real.is_some());
            let mut chosen = Vec::from_iter(chosen);
            ensure!(!chosen.is_empty(), "--real: no chosen patch has a line `Real: NAME`");
            if self.set_aside || (self.only.is_empty() && !self.check) {
                chosen.retain(|bug| bug.is_set_aside == self.set_aside);
            }
            let which = if self.set_aside { "no" } else { "every" };
            ensure!(
                !chosen.is_empty(),
                "--set-aside: {which} chosen patch has a line `Set aside: WHY`"
            );
            return Ok(chosen);
        };
        let today = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs() / (24 * 60 * 60);
        let (round, count) = (self.round.unwrap_or(today as usize), count.min(bugs.len()));
        Ok(bugs.iter().cycle().skip(round % bugs.len() * count).take(count).collect())
    }

    fn dir(&self) -> PathBuf {
        let beside = self.system.as_ref().map(|file| file.with_file_name("zoo"));
        self.dir.clone().or(beside).unwrap_or("zoo".into())
    }

    fn source(&self, patches: Vec<PathBuf>) -> Result<Source> {
        let (package, system) = (self.package.clone(), self.system.clone());
        BuildChoice { patches, package, system, ..BuildChoice::default() }.source()
    }

    /// The working tree's build, with a bug or clean.
    fn build(&self, cx: &Context, bug: Option<&Bug>) -> Result<Build> {
        let source = self.source(bug.iter().map(|bug| bug.patch.clone()).collect())?;
        Ok(cx.builds().make(&Source { show_progress: bug.is_none(), ..source })?)
    }
}
