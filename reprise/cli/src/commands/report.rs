//! `reprise report`

use crate::context::campaign_or_latest;
use crate::show::{self, Detail};
use crate::{Answer, Context};
use reprise_campaign::{CampaignId, Report};

#[derive(clap::Args)]
pub struct Args {
    /// The campaign [default: the latest]
    campaign: Option<CampaignId>,
    #[command(flatten)]
    detail: Detail,
}

pub fn run(cx: &Context, args: Args) -> anyhow::Result<Answer> {
    let state = cx.state()?;
    let report = Report::read(&state, campaign_or_latest(&state, args.campaign)?.id)?;
    // Looking at the record finds nothing new.
    Ok(Answer { found: false, ..show::summary(cx, &state, &report, args.detail)? })
}
