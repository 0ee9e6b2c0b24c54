//! `reprise seeds`

use crate::context::campaign_or_latest;
use crate::show::{note, quoted};
use crate::{Answer, Context};
use anyhow::ensure;
use reprise_campaign::CampaignId;
use reprise_triage::FindingId;
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    /// The campaign [default: the latest]
    campaign: Option<CampaignId>,
    /// Only the seeds of this finding
    #[arg(long, value_name = "ID")]
    finding: Option<FindingId>,
}

pub fn run(cx: &Context, args: Args) -> anyhow::Result<Answer> {
    let state = cx.state()?;
    let campaign = campaign_or_latest(&state, args.campaign)?;
    let failing = match &args.finding {
        None => state.failing_seeds(campaign.id)?,
        Some(finding) => {
            let seeds = state.seeds_of(campaign.id, finding)?;
            ensure!(!seeds.is_empty(), "--finding: {} has no finding {finding}", campaign.id);
            seeds
        }
    };
    let profile = campaign.goal.profile.is_some().then(|| state.profile_file(campaign.id));
    if failing.is_empty() {
        note(format_args!("No seed of {} failed.", campaign.id));
    } else {
        let build = campaign.build_id.short();
        let profile = profile.as_ref().map(|path| format!(" --profile {}", quoted(path)));
        let replay = format!("replay SEED --build {build}{}", profile.unwrap_or_default());
        note(format_args!("To repeat one: {}", cx.command(replay)));
    }
    Ok(Answer {
        found: false,
        text: failing.iter().map(|seed| format!("{seed}\n")).collect(),
        json: json!({
            "campaign": campaign.id,
            "build_id": campaign.build_id,
            "profile": profile.map(|path| path.display().to_string()),
            "failing": failing,
        }),
    })
}
