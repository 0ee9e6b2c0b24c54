//! `reprise seeds`

use crate::campaign_choice::CampaignChoice;
use crate::show::{campaign_name, note, quoted};
use crate::{Answer, Context, Exit};
use anyhow::{Context as _, ensure};
use reprise_campaign::Report;
use reprise_driver::triage::FindingId;
use reprise_plan::Seed;
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    campaign: CampaignChoice,
    /// Only the seeds of this finding
    #[arg(long, value_name = "ID")]
    finding: Option<FindingId>,
}

pub fn run(cx: &Context, args: Args) -> anyhow::Result<Answer> {
    let state = cx.state()?;
    let campaign = args.campaign.get(cx, &state)?;
    let name = campaign_name(&state, campaign.id);
    let failing = match &args.finding {
        None => match args.campaign.farm.connect()? {
            // While it runs, the latest failures belong to no finding yet, and are not in a copy.
            Some(farm) => {
                let origin = state.origin(campaign.id).context("the copy has gone")?;
                let id = origin.name.parse()?;
                farm.ask(|client| client.failing_seeds(id))?
            }
            None => state.failing_seeds(campaign.id)?,
        },
        Some(finding) => {
            let mut seeds = state.seeds_of(campaign.id, finding)?;
            seeds.extend(also_showing(&Report::read(&state, campaign.id)?, finding));
            seeds.sort_unstable();
            seeds.dedup();
            ensure!(!seeds.is_empty(), "--finding: {name} has no finding {finding}");
            seeds
        }
    };
    let profile = campaign.goal.profile.is_some().then(|| state.profile_file(campaign.id));
    if failing.is_empty() {
        note(format_args!("No seed of {name} failed."));
    } else {
        let build = campaign.build_id.short();
        let profile = profile.as_ref().map(|path| format!(" --profile {}", quoted(path)));
        let replay = format!("replay SEED --build {build}{}", profile.unwrap_or_default());
        note(format_args!("To repeat one: {}", cx.command(replay)));
    }
    Ok(Answer {
        exit: Exit::Clean,
        text: failing.iter().map(|seed| format!("{seed}\n")).collect(),
        json: json!({
            "campaign": name,
            "build_id": campaign.build_id,
            "profile": profile.map(|path| path.display().to_string()),
            "mode": campaign.goal.mode,
            "failing": failing,
        }),
    })
}

/// The seeds that showed an ignored finding's symptom, but are on record under another.
fn also_showing(report: &Report, id: &FindingId) -> Vec<Seed> {
    let Some(listed) = report.listed.iter().find(|it| it.finding.is_called(id)) else {
        return Vec::new();
    };
    let (count, seeds) = report.totals.also_showing(&listed.finding.failure_type);
    if let left_out @ 1.. = count.saturating_sub(seeds.len() as u64) {
        note(format_args!("note: {left_out} more showed it, and are listed under another finding"));
    }
    seeds.to_vec()
}
