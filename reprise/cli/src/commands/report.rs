//! `reprise report`

use crate::campaign_choice::CampaignChoice;
use crate::jobs::Jobs;
use crate::show::{self, Detail};
use crate::{Answer, Context, Exit, lines};
use anyhow::Context as _;
use reprise_campaign::Report;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    campaign: CampaignChoice,
    #[command(flatten)]
    detail: Detail,
    /// Run the corpus and some seeds again, and write the lines that they reach to this file, as
    /// `hunt --lcov` does
    #[arg(long, value_name = "FILE")]
    lcov: Option<PathBuf>,
    #[command(flatten)]
    jobs: Jobs,
}

pub fn run(cx: &Context, args: Args) -> anyhow::Result<Answer> {
    let state = cx.state()?;
    let report = Report::read(&state, args.campaign.get(cx, &state)?.id)?;
    let measure = |lcov| {
        let (farm, id) = (args.campaign.farm.connect()?, &report.campaign.build_id);
        farm.iter().try_for_each(|farm| farm.fetch(cx, id))?;
        let records = (&state, farm.as_ref(), &*state.directory().join("corpus"));
        lines::measure(
            (&cx.find_build(id.as_str())?, &report),
            records,
            None,
            (Some(lcov), args.jobs),
        )
    };
    let lines = args.lcov.as_deref().map(measure).transpose().context("--lcov")?;
    // Showing an old report is not finding a failure, so the exit status is 0, and there is no error.
    let mut answer = show::summary(cx, &state, (&report, lines.as_ref()), &args.detail)?;
    answer.json.as_object_mut().and_then(|fields| fields.remove("error"));
    Ok(Answer { exit: Exit::Clean, ..answer })
}
