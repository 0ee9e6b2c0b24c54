//! `reprise findings`

use crate::farm::FarmChoice;
use crate::show::{self, Table, grouped};
use crate::{Answer, Context, Exit};
use reprise_campaign::Label;
use reprise_farm::api::Client;
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    farm: FarmChoice,
}

pub fn run(cx: &Context, args: Args) -> anyhow::Result<Answer> {
    if let Some(farm) = args.farm.connect()? {
        return Ok(show::farm::findings(cx, &farm.url, &farm.ask(Client::overview)?.findings));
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
