//! `reprise report`

use crate::campaign_choice::CampaignChoice;
use crate::show::{self, Detail};
use crate::{Answer, Context, Exit};
use reprise_campaign::Report;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    campaign: CampaignChoice,
    #[command(flatten)]
    detail: Detail,
}

pub fn run(cx: &Context, args: Args) -> anyhow::Result<Answer> {
    let state = cx.state()?;
    let report = Report::read(&state, args.campaign.get(cx, &state)?.id)?;
    // Showing an old report is not finding a failure, so the exit status is 0, and there is no error.
    let mut answer = show::summary(cx, &state, (&report, None), &args.detail)?;
    answer.json.as_object_mut().and_then(|fields| fields.remove("error"));
    Ok(Answer { exit: Exit::Clean, ..answer })
}
