//! `reprise hunt`

use crate::build_choice::BuildChoice;
use crate::jobs::{Jobs, interrupted};
use crate::profile::{self, ProfileChoice};
use crate::show::{self, Detail, ProgressView, note};
use crate::{Answer, Context};
use anyhow::{Context as _, Result};
use reprise_campaign::{Campaign, CampaignId, Goal, Report, SeedRange, State};
use reprise_plan::Seed;
use reprise_runner::{Build, Runner};
use std::time::Duration;

/// With a compilation before it and some shrinking after, this makes about a minute.
const DEFAULT_TIME: Duration = Duration::from_secs(40);

#[derive(clap::Args)]
pub struct Args {
    /// The seeds to check, from A up to but not including B [default: fresh random ones]
    #[arg(long, value_name = "A..B", allow_hyphen_values = true)]
    seeds: Option<SeedRange>,
    /// Stop searching after this much CPU time, counted over all cores
    #[arg(long, value_name = "CORE_SECONDS", value_parser = seconds, allow_hyphen_values = true)]
    budget: Option<Duration>,
    /// Stop searching after this long [default: 40, unless --seeds or --budget is given]
    #[arg(long, value_name = "N", value_parser = seconds, allow_hyphen_values = true)]
    seconds: Option<Duration>,
    /// Stop at the first finding, after shrinking it
    #[arg(long)]
    first: bool,
    /// Shrink nothing, as when measuring how often seeds fail
    #[arg(long)]
    no_shrink: bool,
    #[command(flatten)]
    jobs: Jobs,
    /// Carry on with a campaign that was stopped or killed [default: the latest such]
    #[arg(
        long,
        value_name = "CAMPAIGN",
        conflicts_with_all = [
            "seeds", "budget", "seconds", "first", "no_shrink", "profile", "patches", "build", "package",
        ]
    )]
    resume: Option<Option<CampaignId>>,
    #[command(flatten)]
    profile: ProfileChoice,
    #[command(flatten)]
    build: BuildChoice,
    #[command(flatten)]
    detail: Detail,
}

fn seconds(text: &str) -> Result<Duration, &'static str> {
    let time = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    time.filter(|time| !time.is_zero()).ok_or("it must be a number of seconds, more than zero")
}

pub fn run(cx: &Context, args: Args) -> Result<Answer> {
    let state = cx.state()?;
    let (campaign, build) = match args.resume {
        Some(id) => resume(cx, &state, id)?,
        None => begin(cx, &state, &args)?,
    };
    let jobs = args.jobs.count();

    let interrupted = interrupted()?;
    let mut view = ProgressView::new(&campaign, jobs);
    let hunted =
        reprise_campaign::hunt(&state, campaign.id, &build, jobs, &interrupted, |progress| {
            view.show(progress)
        });
    drop(view);
    hunted.with_context(|| {
        let resume = cx.command(format_args!("hunt --resume {}", campaign.id));
        format!("the results so far are kept for `{resume}`, but the hunt stopped")
    })?;
    show::summary(cx, &state, &Report::read(&state, campaign.id)?, args.detail)
}

fn begin(cx: &Context, state: &State, args: &Args) -> Result<(Campaign, Build)> {
    let unlimited = args.seeds.is_none() && args.budget.is_none();
    let goal = Goal {
        seeds: args.seeds.map_or_else(fresh_seeds, Ok)?,
        profile: args.profile.read()?,
        budget: args.budget,
        time_limit: args.seconds.or(unlimited.then_some(DEFAULT_TIME)),
        first: args.first,
        shrink: !args.no_shrink,
        recheck: true,
    };
    let build = args.build.get(cx)?;
    if goal.profile.is_some() {
        // A profile that the build refuses should leave no campaign behind.
        profile::expand(&build, Seed(goal.seeds.numbers().start), &goal.profile)?;
    }
    let catalog = Runner::new(&build).catalog()?;
    Ok((state.create_campaign(build.id(), &catalog, &goal)?, build))
}

/// All the seeds from a random one on. Neighbouring seeds have nothing in common, and a range is
/// cheap to record and easy to repeat.
fn fresh_seeds() -> Result<SeedRange> {
    let random = getrandom::u64().map_err(|error| anyhow::anyhow!("no randomness: {error}"))?;
    Ok(SeedRange::new(random >> 1, u64::MAX)?)
}

fn resume(cx: &Context, state: &State, id: Option<CampaignId>) -> Result<(Campaign, Build)> {
    let stopped = |campaign: &Campaign| !campaign.finished && !state.is_running(campaign.id);
    let campaign = match id {
        Some(id) => state.campaign(id)?,
        None => state.campaigns()?.into_iter().find(stopped).with_context(|| {
            let list = cx.command("campaigns");
            format!("--resume: no campaign is waiting to be resumed; `{list}` lists them all")
        })?,
    };
    if campaign.finished {
        note(format_args!("note: {} had already finished", campaign.id));
    }
    let build = (cx.builds().find(campaign.build_id.as_str()))
        .with_context(|| format!("{} can only be resumed with its own build", campaign.id))?;
    Ok((campaign, build))
}
