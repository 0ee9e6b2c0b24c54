//! `reprise campaigns`

use crate::show::{self, Table, grouped};
use crate::{Answer, Context};
use serde_json::json;
use std::time::{Duration, UNIX_EPOCH};

#[derive(clap::Args)]
pub struct Args {}

pub fn run(cx: &Context, _: Args) -> anyhow::Result<Answer> {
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
        let (status, profile) = (show::status(&state, campaign), show::profile_name(campaign));
        let started = UNIX_EPOCH + Duration::from_secs(campaign.started.unsigned_abs());
        table.row([
            campaign.id.to_string(),
            status.into(),
            format!("{} ago", indicatif::HumanDuration(started.elapsed().unwrap_or_default())),
            campaign.build_id.short().into(),
            profile.into(),
            grouped(totals.seeds_checked),
            grouped(totals.seeds_failed),
            findings.to_string(),
        ]);
        campaigns.push(json!({
            "campaign": campaign.id,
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
    Ok(Answer { found: false, text, json: json!({ "campaigns": campaigns }) })
}
