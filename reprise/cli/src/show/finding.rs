//! Findings, and what became of earlier ones.

use super::words::{counted, grouped, paragraph, percent, quoted};
use crate::Context;
use console::style;
use reprise_campaign::{Finding, Label, Recheck, Report, State, StoredFinding};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::{Attribution, FailureType, Receipt};
use reprise_plan::{Failure, FailureKind};
use serde_json::{Value, json};
use std::path::PathBuf;

/// What went wrong, in a few words.
pub fn headline(failure: &Failure) -> String {
    let Failure { kind, property, symptom, .. } = failure;
    // A newline or a colour could pass for a line of the report.
    let [property, symptom] = [property, symptom].map(|it| reprise_driver::explain::printable(it));
    match kind {
        FailureKind::Violation => format!("{property}: {symptom}"),
        _ => format!("{kind} ({property}): {symptom}"),
    }
}

/// A label in its colour.
pub fn label(label: Label) -> String {
    match label {
        Label::New => style(label).red().bold(),
        Label::Known | Label::OutsideProfile | Label::NotRun => style(label).yellow(),
        Label::NotReproduced => style(label),
        Label::Gone => style(label).green(),
    }
    .to_string()
}

/// A finding, with what to do next. `blind_seeds` is the number of seeds that its campaign checked,
/// if no short run failed there.
pub fn finding_text(
    cx: &Context,
    state: &State,
    stored: &StoredFinding,
    blind_seeds: Option<u64>,
) -> anyhow::Result<String> {
    let finding = &stored.finding;
    let (id, seed) = (&finding.id, finding.example_seed);
    let ignored = if finding.ignored && !finding.counts() { ", ignored" } else { "" };
    let (labelled, what) = (label(finding.label), headline(&finding.failure));
    let labelled = match &finding.attribution {
        Some(it) if finding.counts() => style(it.origin).red().bold().to_string(),
        Some(it) => style(it.origin).yellow().to_string(),
        None => labelled,
    };
    let mut text = format!("{}  {labelled}{ignored}  {what}\n", style(id).bold());
    text += &paragraph(&finding.failure.summary);
    text.extend(finding.set_apart.as_deref().map(paragraph));
    text.extend(
        finding
            .attribution
            .iter()
            .filter(|it| it.receipts.is_empty())
            .map(|it| paragraph(&it.to_string())),
    );
    for (Receipt { bug, failures, .. }, plan, base) in receipts(state, stored) {
        let failures = counted(*failures as u64, "failure");
        text += &paragraph(&match bug {
            Some(bug) => format!("receipt for {failures}, like this one of the base in {bug}:"),
            None => format!(
                "receipt for {failures} whose plans the base fails in the same way, such as:"
            ),
        });
        let replay = cx.command(format_args!("replay {} --build {}", quoted(&plan), base.short()));
        text += &format!("    {}\n", style(replay).cyan());
    }

    // Short runs are chosen for being likely to fail, so only reference seeds have a rate.
    let share =
        |checked: u64| format!(" ({})", percent(finding.seeds as f64 / checked.max(1) as f64));
    let share = blind_seeds.map(share).unwrap_or_default();
    let seeds = match finding.seeds {
        0 => "shown by an earlier finding's plans, and by no seed here".into(),
        seeds => format!("{}{share}", counted(seeds, "seed")),
    };
    let (before, after) =
        (counted(finding.faults_before as u64, "fault"), finding.plan.faults.len());
    let shrunk = match (finding.shrunk, finding.minimal) {
        (true, true) => format!("shrunk from {before} to {after}"),
        (true, false) => format!("shrunk from {before} to {after}, but shrinking stopped early"),
        (false, _) => format!("has {before}, and was not shrunk"),
    };
    let doubt = if finding.replayed || !finding.counts() { "" } else { "; it may not replay" };
    text += &paragraph(&format!("{seeds}; seed {seed} {shrunk}{doubt}"));
    text += &format!("  {}\n", style(quoted(&stored.plan_file)).dim());

    // The ID alone means the latest occurrence, which may be on a later build.
    let latest = state.history(id)?.into_iter().next();
    let build = match latest {
        Some(latest) if latest.build_id == stored.build_id => String::new(),
        _ => format!(" --build {}", stored.build_id.short()),
    };
    for verb in ["explain", "replay"] {
        text += &format!("  {}\n", style(cx.command(format_args!("{verb} {id}{build}"))).cyan());
    }
    if finding.ignored && finding.seeds > 0 {
        let campaign = super::campaign_name(state, stored.campaign);
        let list = style(cx.command(format_args!("seeds {campaign} --finding {id}"))).cyan();
        text += &format!("  {list}  # the failures that were left out\n");
    }
    Ok(text)
}

/// The runs of the base that answer for a finding's failures, each with the file of its plan, and that build.
fn receipts<'a>(
    state: &State,
    stored: &'a StoredFinding,
) -> Vec<(&'a Receipt, PathBuf, &'a BuildId)> {
    let Some(Attribution { receipts, base: Some(base), .. }) = &stored.finding.attribution else {
        return Vec::new();
    };
    let file = |place| state.receipt_file(stored.campaign, &stored.finding.id, place);
    receipts.iter().enumerate().map(|(place, receipt)| (receipt, file(place), base)).collect()
}

/// What came of running earlier findings on a campaign's build.
pub fn earlier_text(cx: &Context, report: &Report) -> String {
    let (outside, inside): (Vec<_>, Vec<_>) =
        news(report).partition(|it| it.label() == Label::OutsideProfile);
    let mut text = rechecks_text(report, "Earlier findings, run again on this build", &inside);
    if inside.iter().any(|it| it.label() == Label::NotReproduced) {
        let verify = style(cx.command("verify FINDING")).cyan();
        text += &format!("  To be sure of a fix, and to close its finding: {verify}\n");
    }
    text += &rechecks_text(report, "Earlier findings that fail outside this profile", &outside);
    text + &closed_text(report)
}

/// A closed finding gets only a spot check, so a pass says how much of one.
fn closed_text(report: &Report) -> String {
    let closed = report.rechecks.iter().filter(|recheck| recheck.label() == Label::Gone);
    let partial = Vec::from_iter(closed.filter(|recheck| recheck.rerun < recheck.recorded));
    let what = match partial[..] {
        [] => return String::new(),
        [Recheck { id, gone_on: Some(build), .. }] => format!("{id} is fixed on {}", build.short()),
        _ => format!("{} findings are fixed on other builds", partial.len()),
    };
    let rerun = grouped(partial.iter().map(|recheck| recheck.rerun).sum());
    let recorded = grouped(partial.iter().map(|recheck| recheck.recorded).sum());
    format!("\n{what}; {rerun} of {recorded} recorded failures were run here.\n")
}

fn rechecks_text(report: &Report, title: &str, rechecks: &[&Recheck]) -> String {
    if rechecks.is_empty() {
        return String::new();
    }
    let mut text = format!("\n{}\n", style(title).bold());
    for recheck in rechecks {
        // A farm may have a finding that this state directory has not.
        let earlier = report.earlier.iter().find(|(it, _)| it.id == recheck.id);
        let what = earlier.map_or(String::new(), |(_, it)| headline(&it.finding.failure));
        text += &format!("  {}  {}  {what}\n", recheck.id, label(recheck.label()));
        let fate = paragraph(&recheck.describe(listed(report)));
        text.extend(fate.lines().map(|line| format!("  {line}\n")));
    }
    text
}

/// Earlier findings that were open, and that none of a campaign's seeds met.
pub fn unlisted(report: &Report) -> impl Iterator<Item = (Label, &StoredFinding)> {
    let is_listed =
        |recheck: &Recheck| listed(report).any(|it| it.seeds > 0 && it.is_called(&recheck.id));
    let unlisted = report.earlier.iter().filter(move |(it, _)| it.is_news() && !is_listed(it));
    unlisted.map(|(recheck, stored)| (recheck.label(), stored))
}

fn news(report: &Report) -> impl Iterator<Item = &Recheck> {
    report.rechecks.iter().filter(|recheck| recheck.is_news())
}

fn listed(report: &Report) -> impl Iterator<Item = &Finding> + Clone {
    report.findings.iter().map(|stored| &stored.finding)
}

/// A recheck for scripts.
pub fn recheck_json(report: &Report, recheck: &Recheck) -> Value {
    let remaining = recheck.remaining.iter().map(|remaining| {
        let failure_type = FailureType::of(&remaining.failure);
        let finding =
            listed(report).find(|finding| finding.recorded_type() == failure_type).map(|it| &it.id);
        json!({
            "finding": finding,
            "property": failure_type.property,
            "symptom": failure_type.symptom,
            "failures": remaining.count,
            "variations": remaining.variations,
        })
    });
    json!({
        "id": recheck.id,
        "label": recheck.label(),
        "bug": match recheck.label() {
            Label::Known => "present",
            Label::NotReproduced | Label::Gone if recheck.refused == 0 => "absent",
            _ => "unknown",
        },
        "gone": recheck.label() == Label::Gone,
        "ignored_undecided": recheck.undecided,
        "refused": recheck.refused,
        "recorded": recheck.recorded,
        "rerun": recheck.rerun,
        "passed": recheck.passed,
        "remaining": remaining.collect::<Vec<_>>(),
    })
}

/// A finding for scripts.
pub fn finding_json(state: &State, stored: &StoredFinding, label: Label) -> Value {
    let (finding, failure) = (&stored.finding, &stored.finding.failure);
    let (FailureType { kind, property, symptom }, plan) =
        (&finding.failure_type, stored.plan_file.display());
    let receipts = receipts(state, stored).into_iter().map(|(receipt, plan, base)| {
        json!({
            "failures": receipt.failures,
            "filter": receipt.bug.as_ref().map(ToString::to_string),
            "plan": plan.display().to_string(),
            "build_id": base,
        })
    });
    json!({
        "id": finding.id,
        "aliases": finding.aliases,
        "label": label,
        "ignored": finding.ignored,
        "excuse": finding.excuse().map(|it| it.name()),
        "set_apart": finding.set_apart,
        "origin": finding.attribution.as_ref().map(|it| it.origin),
        "comparison": finding.attribution.clone().map(|it| Attribution { receipts: Vec::new(), ..it }),
        "receipts": Vec::from_iter(receipts),
        "kind": kind,
        "property": property,
        "symptom": symptom,
        "symptoms": [{
            "property": property,
            "symptom": symptom,
            "seeds": finding.seeds,
            "plan": plan.to_string(),
        }],
        "summary": failure.summary,
        "evidence": failure.evidence,
        "seeds": finding.seeds,
        "example_seed": finding.example_seed,
        "sample": finding.sample,
        "plan": plan.to_string(),
        "faults_before": finding.faults_before,
        "faults_after": finding.plan.faults.len(),
        "shrunk": finding.shrunk,
        "minimal": finding.minimal,
        "replayed": finding.replayed,
        "campaign": super::campaign_name(state, stored.campaign),
        "build_id": stored.build_id,
    })
}
