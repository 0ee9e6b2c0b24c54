//! `reprise campaigns`

use crate::farm::FarmChoice;
use crate::show::{self, Table, grouped};
use crate::{Answer, Context, Exit};
use reprise_farm::api::Client;
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    farm: FarmChoice,
}

pub fn run(cx: &Context, args: Args) -> anyhow::Result<Answer> {
    if let Some(farm) = args.farm.connect()? {
        return Ok(show::farm::campaigns(&farm.ask(Client::campaigns)?));
    }
    let state = cx.state()?;
    let mut table = Table::new([
        "campaign",
        "status",
        "started",
        "build",
        "profile",
        ">checked",
        ">failed",
        ">findings",
    ]);
    let mut campaigns = Vec::new();
    for campaign in state.campaigns()?.iter().rev() {
        let (totals, findings) = (state.totals(campaign.id)?, state.findings(campaign.id)?.len());
        let (status, profile) = (state.status(campaign), show::profile_name(&campaign.goal));
        table.row([
            show::campaign_name(&state, campaign.id),
            status.to_string(),
            show::ago(campaign.started),
            campaign.build_id.short().into(),
            profile.into(),
            grouped(totals.seeds_checked),
            grouped(totals.seeds_failed),
            findings.to_string(),
        ]);
        campaigns.push(json!({
            "campaign": show::campaign_name(&state, campaign.id),
            "status": status,
            "started": campaign.started,
            "build_id": campaign.build_id,
            "profile": profile,
            "seeds_checked": totals.seeds_checked,
            "seeds_failed": totals.seeds_failed,
            "findings": findings,
        }));
    }
    let text = if campaigns.is_empty() {
        format!("No campaigns yet; `{}` starts one.\n", cx.command("hunt"))
    } else {
        table.to_string()
    };
    Ok(Answer { exit: Exit::Clean, text, json: json!({ "campaigns": campaigns }) })
}
