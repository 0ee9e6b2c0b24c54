//! Lists of a farm's campaigns and findings.

use super::{Table, ago, grouped, label, profile_name};
use crate::farm::campaign_status;
use crate::{Answer, Context, Exit};
use console::style;
use reprise_farm::api::{Priority, Status, TrackedFinding};
use serde_json::{Value, json};

/// A campaign that has been left to run.
pub fn detached(cx: &Context, url: &str, status: &Status) -> Answer {
    let mut text = format!("{} is on the farm.\n", style(status.name()).bold());
    for (why, verb) in
        [("follow it", "hunt --resume"), ("results so far", "report"), ("stop it", "farm cancel")]
    {
        let command = cx.command(format_args!("{verb} {} --farm {url}", status.name()));
        text += &format!("  {:16}{}\n", style(why).dim(), style(command).cyan());
    }
    Answer { exit: Exit::Clean, text, json: campaign_json(status) }
}

/// Campaigns, given the latest first and listed the latest last.
pub fn campaigns(statuses: &[Status]) -> Answer {
    let mut table = Table::new([
        "campaign",
        "owner",
        "status",
        "started",
        "build",
        ">checked",
        ">failed",
        ">findings",
        "source",
    ]);
    for status in statuses.iter().rev() {
        let is_background = !status.finished && status.priority == Priority::Background;
        table.row([
            status.name(),
            status.owner.clone(),
            if is_background { "background".into() } else { campaign_status(status).to_string() },
            ago(status.submitted),
            status.build_id.short().into(),
            grouped(status.seeds_checked),
            grouped(status.seeds_failed),
            status.findings.to_string(),
            status.source.as_ref().map_or(String::new(), ToString::to_string),
        ]);
    }
    let text = if statuses.is_empty() { "No campaigns.\n".into() } else { table.to_string() };
    let campaigns: Vec<_> = statuses.iter().rev().map(campaign_json).collect();
    Answer { exit: Exit::Clean, text, json: json!({ "campaigns": campaigns }) }
}

/// A campaign for scripts, with the fields of a local one and a few more.
pub fn campaign_json(status: &Status) -> Value {
    json!({
        "campaign": status.name(),
        "status": campaign_status(status),
        "started": status.submitted,
        "build_id": status.build_id,
        "profile": profile_name(&status.goal),
        "seeds_checked": status.seeds_checked,
        "seeds_failed": status.seeds_failed,
        "cpu_seconds": status.cpu.as_secs_f64(),
        "findings": status.findings,
        "owner": status.owner,
        "branch": status.source.as_ref().map(|it| &it.branch).filter(|it| !it.is_empty()),
        "commit": status.source.as_ref().map(|it| &it.commit.id),
        "modified": status.source.as_ref().map(|it| it.is_modified),
        "priority": status.priority,
        "ending": status.ending.as_ref().map(ToString::to_string),
    })
}

/// Findings, each on one branch.
pub fn findings(findings: &[TrackedFinding]) -> Answer {
    let mut table =
        Table::new(["finding", "label", "branch", "owner", "last seen", ">seeds", "what"]);
    let mut items = Vec::new();
    for finding in findings {
        let (summary, mut story) = (finding.labelled(), finding.story());
        story.insert(0, format!("{}: {} ({})", summary.property, summary.symptom, summary.kind));
        table.row([
            summary.id.to_string(),
            label(summary.label),
            finding.branch.clone(),
            finding.owner.clone(),
            summary.campaign.to_string(),
            grouped(summary.seeds),
            story.join("; "),
        ]);
        let (Value::Object(mut item), Value::Object(more)) = (json!(summary), json!(finding))
        else {
            unreachable!("both are structs")
        };
        item.extend(more.into_iter().filter(|(name, _)| name != "summary"));
        items.push(item);
    }
    let text = if findings.is_empty() { "No findings.\n".into() } else { table.to_string() };
    Answer { exit: Exit::Clean, text, json: json!({ "findings": items }) }
}
