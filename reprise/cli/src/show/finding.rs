//! One finding.

use super::words::{counted, paragraph, percent, quoted};
use crate::Context;
use console::style;
use reprise_campaign::{Label, Sighting, State};
use reprise_plan::{Failure, FailureKind};
use serde_json::{Value, json};

/// What went wrong, in a few words.
pub fn headline(failure: &Failure) -> String {
    let Failure { kind, property, symptom, .. } = failure;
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
    sighting: &Sighting,
    blind_seeds: Option<u64>,
) -> anyhow::Result<String> {
    let finding = &sighting.finding;
    let (id, seed) = (&finding.id, finding.example_seed);
    let mut text =
        format!("{}  {}  {}\n", style(id).bold(), label(finding.label), headline(&finding.failure));
    text += &paragraph(&finding.failure.summary);

    let (seeds, before) = (finding.seeds, counted(finding.faults_before as u64, "fault"));
    // Short runs are chosen for being likely to fail, so only reference seeds have a rate.
    let share = |checked: u64| format!(" ({})", percent(seeds as f64 / checked.max(1) as f64));
    let share = blind_seeds.map(share).unwrap_or_default();
    let shrunk = match finding.shrunk {
        true => format!("shrunk from {before} to {}", finding.plan.faults.len()),
        false => format!("has {before}, and was not shrunk"),
    };
    let doubt = if finding.replayed { "" } else { "; it may not replay" };
    text += &paragraph(&format!("{}{share}; seed {seed} {shrunk}{doubt}", counted(seeds, "seed")));
    text += &format!("  {}\n", style(quoted(&sighting.plan_file)).dim());

    // The ID alone means the latest sighting, which may be on a later build.
    let latest = state.sightings(id)?.into_iter().next();
    let build = match latest {
        Some(latest) if latest.build_id == sighting.build_id => String::new(),
        _ => format!(" --build {}", sighting.build_id.short()),
    };
    for verb in ["explain", "replay"] {
        text += &format!("  {}\n", style(cx.command(format_args!("{verb} {id}{build}"))).cyan());
    }
    Ok(text)
}

/// A finding for scripts.
pub fn finding_json(state: &State, sighting: &Sighting, label: Label) -> Value {
    let (finding, failure) = (&sighting.finding, &sighting.finding.failure);
    json!({
        "id": finding.id,
        "label": label,
        "kind": failure.kind,
        "property": failure.property,
        "symptom": failure.symptom,
        "summary": failure.summary,
        "evidence": failure.evidence,
        "seeds": finding.seeds,
        "example_seed": finding.example_seed,
        "plan": sighting.plan_file.display().to_string(),
        "faults_before": finding.faults_before,
        "faults_after": finding.plan.faults.len(),
        "shrunk": finding.shrunk,
        "replayed": finding.replayed,
        "campaign": super::campaign_name(state, sighting.campaign),
        "build_id": sighting.build_id,
    })
}
