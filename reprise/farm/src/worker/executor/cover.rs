//! Finds the lines that a share of a campaign's seeds and of its corpus reaches.

use super::process::{LeaseError, Report, cpu_so_far};
use crate::api::{CorpusPart, CoverPart, End, Lines};
use reprise_campaign::{Goal, Profile};
use reprise_driver::coverage::LineCoverage;
use reprise_driver::runner::{Build, Input};
use reprise_plan::{Plan, Seed};
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::AtomicBool;

pub fn cover(
    (share, goal): (&CoverPart, &Goal),
    build: &Build,
    corpus: Option<&Path>,
    report: &mut Report,
) -> Result<End, LeaseError> {
    let plans = corpus.map_or(Ok(Vec::new()), |corpus| plans_of(corpus, share))?;
    let seeds = goal.seeds.numbers().take(share.seeds as usize);
    let seeds = seeds.skip(share.part).step_by(share.parts);
    let seeds = seeds.map(|seed| Input::seed(Seed(seed), Profile::text(&goal.profile)));
    // Short runs are cheaper and more varied, so they end the work soonest.
    let inputs = Vec::from_iter(plans.iter().map(Input::Plan).chain(seeds));

    let before = cpu_so_far();
    let end = report.while_waiting_for(|| {
        let mut coverage = LineCoverage::of(build)?;
        let mut lines = share.known.clone().unwrap_or_else(|| Lines::whole(&coverage));
        coverage.replay(
            &inputs,
            |file, line| lines.lacks(file, line),
            (1, &AtomicBool::new(false)),
        )?;
        let reached = |file: &str, line| coverage.files.get(file)?.get(&line).copied();
        lines.runs = 0;
        lines.add_runs(coverage.runs, |file, line| reached(file, line) == Some(true));
        Ok(End::Covered(Box::new(lines)))
    });
    report.charge_judging(cpu_so_far().saturating_sub(before));
    end
}

/// Workers' copies of a corpus differ in their order, so a plan's share goes by its text.
fn plans_of(corpus: &Path, share: &CoverPart) -> Result<Vec<Plan>, LeaseError> {
    let (text, mut seen) = (std::fs::read(corpus)?, BTreeSet::new());
    let parts =
        text.split(|&byte| byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok());
    let mut plans = Vec::new();
    for entry in parts.flat_map(|part: CorpusPart| part.entries) {
        let digest = crate::api::digest(entry.plan.get().as_bytes()).cast_unsigned();
        if digest as usize % share.parts == share.part && seen.insert(digest) {
            plans.extend(serde_json::from_str::<Plan>(entry.plan.get()));
        }
    }
    Ok(plans)
}
