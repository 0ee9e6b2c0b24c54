//! `reprise farm cancel`

use crate::farm::FarmChoice;
use crate::show::counted;
use crate::show::farm::campaign_json;
use crate::{Answer, Context, Exit};
use reprise_farm::api::Ending;

#[derive(clap::Args)]
pub struct Args {
    /// The campaign, which must be yours unless you have an admin's token
    campaign: String,
    #[command(flatten)]
    farm: FarmChoice,
}

pub fn run(cx: &Context, args: Args) -> anyhow::Result<Answer> {
    let farm = args.farm.require()?;
    let id = farm.campaign(cx, Some(&args.campaign))?.id;
    let status = farm.ask(|client| client.cancel(id))?;
    let what = match status.ending {
        Some(Ending::Cancelled) => "is cancelled",
        _ => "had ended already",
    };
    let kept = counted(status.seeds_checked, "seed");
    let text = format!("{} {what}; the results of {kept} are kept.\n", status.name());
    Ok(Answer { exit: Exit::Clean, text, json: campaign_json(&status) })
}
