//! What a hunt left untested: withheld faults, excused failures, and failures beyond the system's claim.

use super::{counted, grouped, quoted};
use console::style;
use reprise_campaign::{Gap, GapExample, Gaps, Report, State};
use reprise_driver::explain::printable;
use serde_json::{Value, json};
use std::path::PathBuf;

/// For each of [`Gaps::KINDS`], its name in JSON, and its heading.
const KINDS: [(&str, &str); 3] = [
    ("withheld", "Damage that the fault budget withheld"),
    ("excused", "What the checks excused"),
    ("beyond_claim", "Failures beyond the system's claim, with that damage done after all"),
];

/// One sentence, unless there are no gaps.
pub fn gaps_overview(report: &Report) -> Option<String> {
    let [withheld, excused, beyond] = Gaps::KINDS
        .map(|kind| report.totals.gaps.of_kind(kind).count() as u64)
        .map(|count| (count > 0).then_some(count));
    let parts = [
        withheld.map(|count| format!("{} of damage withheld", counted(count, "kind"))),
        excused.map(|count| counted(count, "excuse")),
        beyond.map(|count| format!("{} beyond the claim", counted(count, "symptom"))),
    ];
    let parts = Vec::from_iter(parts.into_iter().flatten());
    (!parts.is_empty()).then(|| format!("{} (--full lists them)", parts.join("; ")))
}

/// Each reason, with its count and its cheapest run.
pub fn gaps_text(state: &State, report: &Report) -> String {
    let mut text = String::new();
    for (kind, (_, heading)) in Gaps::KINDS.into_iter().zip(KINDS) {
        for (place, (reason, gap)) in report.totals.gaps.of_kind(kind).enumerate() {
            if place == 0 {
                text += &format!("\n{}\n", style(heading).bold());
            }
            text += &format!("  {:>9}  {}\n", grouped(gap.runs), printable(reason));
            let example = match &gap.cheapest {
                Some((_, GapExample::Seed(seed))) => Some(format!("seed {seed}")),
                _ => plan_file(state, report, gap).map(|file| quoted(&file)),
            };
            text.extend(example.map(|example| format!("{:13}{}\n", "", style(example).dim())));
        }
    }
    text
}

pub fn gaps_json(state: &State, report: &Report) -> Value {
    let of_kind = |kind| {
        Value::from_iter(report.totals.gaps.of_kind(kind).map(|(reason, gap)| {
            let seed = match &gap.cheapest {
                Some((_, GapExample::Seed(seed))) => Some(seed),
                _ => None,
            };
            let plan = plan_file(state, report, gap).map(|file| file.display().to_string());
            json!({"reason": reason, "runs": gap.runs, "seed": seed, "plan": plan})
        }))
    };
    let kinds = KINDS.into_iter().zip(Gaps::KINDS).map(|((name, _), kind)| (name, of_kind(kind)));
    let runs = ("runs_beyond_budget", report.totals.guided.runs_beyond_budget.into());
    kinds.chain([runs]).collect()
}

/// A report is still worth having from a state directory that cannot be written.
fn plan_file(state: &State, report: &Report, gap: &Gap) -> Option<PathBuf> {
    let (_, GapExample::Plan(plan)) = gap.cheapest.as_ref()? else { return None };
    state.gap_file(report.campaign.id, plan).ok()
}
