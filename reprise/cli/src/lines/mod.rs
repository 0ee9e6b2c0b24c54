//! What a hunt did not test: its line coverage, and the changed lines that it never reached.

mod changes;

pub use changes::Changes;
pub use reprise_farm::api::Lines;

use crate::farm::Farm;
use crate::jobs::{Jobs, interrupted};
use crate::show::{counted, note, spinner};
use anyhow::{Context as _, Result, ensure};
use reprise_campaign::guided::{CorpusFile, Entry};
use reprise_campaign::{Campaign, CampaignId, Profile, Report, State};
use reprise_driver::coverage::LineCoverage;
use reprise_driver::runner::{Build, Input};
use reprise_farm::api::Untested;
use reprise_plan::{Plan, Seed};
use std::path::Path;

/// The file in a campaign's folder that has its coverage of all lines.
const FILE: &str = "lines.json";

/// Runs a hunt's corpus, its findings and its first seeds again. With `lcov` it watches every line,
/// and otherwise only the changed ones. The corpus is the farm's, which is told the result, or else is in this
/// folder.
pub fn measure(
    (build, report): (&Build, &Report),
    (state, farm, corpus): (&State, Option<&Farm>, &Path),
    changes: Option<&Changes>,
    (lcov, jobs): (Option<&Path>, Jobs),
) -> Result<Lines> {
    let Campaign { id, goal, catalog, .. } = &report.campaign;
    let corpus = match (goal.corpus_name(&catalog.system), farm) {
        (Some(name), Some(farm)) => farm.client.download_corpus(&name)?.entries,
        (Some(name), None) => CorpusFile::new(corpus, &name).read().1,
        (None, _) => Vec::new(),
    };
    let lines = run_again((build, report, &corpus), changes, lcov, jobs)?;
    if lcov.is_some() {
        let file = state.folder(*id).join(FILE);
        reprise_driver::file::replace(&file, &serde_json::to_vec(&lines)?)
            .with_context(|| format!("cannot write {}", file.display()))?;
    }
    if let Some((farm, origin)) = farm.zip(report.origin.as_ref())
        && let Err(error) = farm.client.upload_lines(&origin.name, &lines)
    {
        note(format_args!("note: the dashboard will not show these lines, because {error}"));
    }
    Ok(lines)
}

/// A campaign's coverage of all lines, if that has been measured here.
pub fn read(state: &State, campaign: CampaignId) -> Option<Lines> {
    serde_json::from_slice(&std::fs::read(state.folder(campaign).join(FILE)).ok()?).ok()
}

fn run_again(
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
    let seeds =
        goal.seeds.numbers().take(report.totals.seeds_checked.min(Lines::SEEDS_MAX) as usize);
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
    let lines = if lcov.is_some() { Lines::whole(&coverage) } else { Lines::default() };
    Ok(Lines {
        runs: coverage.runs,
        changed: changed.map(|changed| changed.untested(&coverage)),
        ..lines
    })
}

/// The changed lines that have code, for a farm to find out which of them are reached.
pub fn to_watch(build: &Build, changes: &Changes) -> Result<Untested> {
    if changes.is_empty() {
        return Ok(Untested::default());
    }
    let coverage = LineCoverage::of(build)?;
    Ok(changes.lines(&coverage).untested(&coverage))
}
