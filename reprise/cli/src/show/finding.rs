//! Findings, and what became of earlier ones.

use super::words::{counted, grouped, paragraph, percent, quoted};
use crate::Context;
use console::style;
use reprise_campaign::{Finding, Label, Presence, Recheck, Report, State, StoredFinding};
use reprise_driver::triage::FailureType;
use reprise_plan::{Failure, FailureKind};
use serde_json::{Value, json};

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
        Label::Known => style(label).yellow(),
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
    let ignored = if finding.ignored { ", ignored" } else { "" };
    let (labelled, what) = (label(finding.label), headline(&finding.failure));
    let mut text = format!("{}  {labelled}{ignored}  {what}\n", style(id).bold());
    text += &paragraph(&finding.failure.summary);

    // Short runs are chosen for being likely to fail, so only reference seeds have a rate.
    let share =
        |checked: u64| format!(" ({})", percent(finding.seeds as f64 / checked.max(1) as f64));
    let share = blind_seeds.map(share).unwrap_or_default();
    let seeds = match finding.seeds {
        0 => "left over from an earlier finding, and hit by no seed here".into(),
        seeds => format!("{}{share}", counted(seeds, "seed")),
    };
    let (before, after) =
        (counted(finding.faults_before as u64, "fault"), finding.plan.faults.len());
    let shrunk = match (finding.shrunk, finding.minimal) {
        (true, true) => format!("shrunk from {before} to {after}"),
        (true, false) => format!("shrunk from {before} to {after}, but shrinking stopped early"),
        (false, _) => format!("has {before}, and was not shrunk"),
    };
    let doubt = if finding.replayed || finding.ignored { "" } else { "; it may not replay" };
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
    Ok(text)
}

/// What came of running other builds' findings on a campaign's build.
pub fn earlier_text(cx: &Context, report: &Report) -> String {
    if news(report).next().is_none() {
        return String::new();
    }
    let mut text =
        format!("\n{}\n", style("Findings of other builds, run again on this one").bold());
    for (recheck, StoredFinding { finding, .. }) in news(report) {
        let labelled = recheck.label().map_or("undecided".into(), label);
        text += &format!("  {}  {labelled}  {}\n", finding.id, headline(&finding.failure));
        let evidence = match (recheck.presence, finding.variations.is_decisive()) {
            (Presence::Present, _) => "its bug is still there",
            (Presence::Absent, _) if recheck.reruns.is_some_and(|it| it.symptom_seen) => {
                "its plan no longer shows it, but other runs still have its symptom"
            }
            (Presence::Absent, false) => "its plan passes, which alone proves little",
            (Presence::Absent, true) => "its plan and its variations no longer show it",
            (Presence::Unknown, _) => {
                "its plan no longer shows it, but too few runs pass to call it gone"
            }
        };
        let had = recheck.reruns.map_or(finding.seeds, |it| it.recorded);
        let fate = recheck.describe(listed(report));
        let line = match recheck.rerun {
            0 => evidence.into(),
            // A count that is out of reach is not known.
            all if all == had || had == u64::MAX => format!("{evidence}; {fate}"),
            _ => format!("{evidence}; it had {}, and {fate}", grouped(had)),
        };
        text.extend(paragraph(&line).lines().map(|line| format!("  {line}\n")));
    }
    if news(report).any(|(recheck, _)| recheck.presence == Presence::Absent) {
        text += &format!("  To be sure of a fix: {}\n", style(cx.command("verify FINDING")).cyan());
    }
    text
}

/// Other builds' findings that a campaign does not list itself: gone, or still there though none
/// of its seeds showed them.
pub fn unlisted(report: &Report) -> impl Iterator<Item = (Label, &StoredFinding)> {
    let unlisted =
        news(report).filter(|(recheck, _)| !listed(report).any(|it| it.is_called(&recheck.id)));
    unlisted.filter_map(|(recheck, stored)| Some((recheck.label()?, stored)))
}

fn news(report: &Report) -> impl Iterator<Item = &(Recheck, StoredFinding)> {
    report.earlier.iter().filter(|(recheck, _)| recheck.is_news())
}

fn listed(report: &Report) -> impl Iterator<Item = &Finding> + Clone {
    report.findings.iter().map(|stored| &stored.finding)
}

/// A recheck for scripts.
pub fn recheck_json(report: &Report, recheck: &Recheck) -> Value {
    let remaining = recheck.remaining.iter().map(|remaining| {
        let failure_type = FailureType::of(&remaining.failure);
        let finding =
            listed(report).find(|finding| finding.failure_type == failure_type).map(|it| &it.id);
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
        "bug": recheck.presence,
        "gone": recheck.is_gone(),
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
    json!({
        "id": finding.id,
        "aliases": finding.aliases,
        "label": label,
        "ignored": finding.ignored,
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
