//! `reprise findings`

use crate::farm::{Farm, FarmChoice};
use crate::show::{self, Table, grouped};
use crate::{Answer, Context, Exit};
use console::style;
use reprise_campaign::Label;
use reprise_farm::api::Filter;
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    farm: FarmChoice,
    /// Only the farm's findings on this branch
    #[arg(long, value_name = "NAME", requires = "farm")]
    branch: Option<String>,
    /// Only those that are assigned to this owner
    #[arg(long, value_name = "NAME", requires = "farm")]
    owner: Option<String>,
    /// Only those in this state
    #[arg(long, value_name = "STATE", requires = "farm", value_parser = Filter::FINDING_STATES)]
    only: Option<String>,
}

/// The most of a farm's findings that are listed.
const LISTED_MAX: usize = 1000;

fn of_farm(cx: &Context, farm: &Farm, args: Args) -> anyhow::Result<Answer> {
    let [branch, owner, state] =
        [args.branch, args.owner, args.only].map(Option::unwrap_or_default);
    let (mut next, mut findings) = (Some(String::new()), Vec::new());
    let mut filter = Filter { branch, owner, state, ..Filter::default() };
    while let Some(from) = next.take_if(|_| findings.len() < LISTED_MAX) {
        filter.from = from;
        let page = farm.ask(|client| client.findings(&filter))?;
        findings.extend(page.items);
        next = page.next;
    }
    let mut answer = show::farm::findings(&findings);
    if next.is_some() {
        show::note(
            "note: older findings are not listed; --branch, --owner and --only narrow the list",
        );
    }
    if let Some(first) = findings.first() {
        let explain = cx.command(format_args!("explain {} --farm {}", first.summary.id, farm.url));
        answer.text +=
            &format!("\nAny command takes one by its ID:\n  {}\n", style(explain).cyan());
    }
    Ok(answer)
}

pub fn run(cx: &Context, args: Args) -> anyhow::Result<Answer> {
    if let Some(farm) = args.farm.connect()? {
        return of_farm(cx, &farm, args);
    }
    let state = cx.state()?;
    let mut table =
        Table::new(["finding", "label", "last seen", "on build", ">seeds", ">faults", "what"]);
    let mut findings = Vec::new();
    for stored in state.latest_findings()? {
        let finding = &stored.finding;
        let gone_on = state.gone_on(&finding.id)?;
        let label = if gone_on.is_some() { Label::Gone } else { finding.label };
        let place =
            gone_on.as_ref().map_or(String::new(), |build| format!(" on {}", build.short()));
        let shrinking = match (finding.shrunk, finding.minimal) {
            (true, true) => "",
            (true, false) => " (shrinking stopped early)",
            (false, _) => " (not shrunk)",
        };
        table.row([
            finding.id.to_string(),
            show::label(label) + &place,
            show::campaign_name(&state, stored.campaign),
            stored.build_id.short().into(),
            grouped(finding.seeds),
            finding.plan.faults.len().to_string(),
            show::headline(&finding.failure) + shrinking,
        ]);
        let mut json = show::finding_json(&state, &stored, label);
        json["gone_on"] = json!(gone_on);
        findings.push(json);
    }
    let text = if findings.is_empty() { "No findings.\n".into() } else { table.to_string() };
    Ok(Answer { exit: Exit::Clean, text, json: json!({ "findings": findings }) })
}
