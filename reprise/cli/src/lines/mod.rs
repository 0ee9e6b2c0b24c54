//! What a hunt did not test: its line coverage, and the changed lines that it never reached.

mod changes;

pub use changes::Changes;
pub use reprise_farm::api::Lines;

use crate::jobs::{Jobs, interrupted};
use crate::show::{counted, spinner};
use anyhow::{Context as _, Result, ensure};
use reprise_campaign::guided::Entry;
use reprise_campaign::{Profile, Report};
use reprise_driver::coverage::LineCoverage;
use reprise_driver::runner::{Build, Input};
use reprise_plan::{Plan, Seed};
use std::collections::BTreeMap;
use std::path::Path;

/// The most reference seeds that are run again. They are long, and much alike.
const SEEDS_MAX: u64 = 32;

/// Runs a hunt's corpus, its findings and its first seeds again. With `lcov` it watches every line,
/// and otherwise only the changed ones.
pub fn measure(
    (build, report, corpus): (&Build, &Report, &[Entry]),
    changes: Option<&Changes>,
    lcov: Option<&Path>,
    jobs: Jobs,
) -> Result<Lines> {
    let goal = &report.campaign.goal;
    let kept = corpus.iter().filter_map(|entry| serde_json::from_str(entry.plan.get()).ok());
    let plans: Vec<Plan> =
        kept.chain(report.findings.iter().map(|it| it.finding.plan.clone())).collect();
    let profile = Profile::text(&goal.profile);
    let seeds = goal.seeds.numbers().take(report.totals.seeds_checked.min(SEEDS_MAX) as usize);
    let seeds = seeds.map(|seed| Input::seed(Seed(seed), profile));
    let inputs = Vec::from_iter(seeds.chain(plans.iter().map(Input::Plan)));

    let _progress = spinner("Covering", counted(inputs.len() as u64, "run"));
    let mut coverage = LineCoverage::of(build)?;
    ensure!(
        lcov.is_none() || !coverage.files.is_empty(),
        "the build has no line tables; compile its programs with -g, and do not strip them"
    );
    let changed = changes.map(|it| it.lines(&coverage));
    let is_wanted = |file: &str, line| {
        lcov.is_some() || changed.as_ref().is_some_and(|it| it.contains(file, line))
    };
    let stop = interrupted()?;
    coverage.replay(&inputs, is_wanted, (jobs.count(), &stop))?;
    ensure!(!stop.load(std::sync::atomic::Ordering::Relaxed), "it was interrupted");
    if let Some(path) = lcov {
        std::fs::write(path, coverage.lcov())
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let count = |(name, lines): (&String, &BTreeMap<u32, bool>)| {
        (name.clone(), (lines.values().map(|&it| u32::from(it)).sum(), lines.len() as u32))
    };
    Ok(Lines {
        runs: coverage.runs,
        files: coverage.files.iter().filter(|_| lcov.is_some()).map(count).collect(),
        changed: changed.map(|it| it.untested(&coverage)),
    })
}
