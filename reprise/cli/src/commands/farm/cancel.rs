//! `reprise farm cancel`

use crate::farm::FarmChoice;
use crate::show::counted;
use crate::show::farm::campaign_json;
use crate::{Answer, Context, Exit};
use reprise_farm::api::{Ending, FarmId};

#[derive(clap::Args)]
pub struct Args {
    /// The campaign, which must be yours unless you have an admin's token
    campaign: FarmId,
    #[command(flatten)]
    farm: FarmChoice,
}

pub fn run(cx: &Context, args: Args) -> anyhow::Result<Answer> {
    let farm = args.farm.require()?;
    farm.named_campaign(cx, args.campaign)?;
    let status = farm.ask(|client| client.cancel(args.campaign))?;
    let what = match status.ending {
        Some(Ending::Cancelled) => "is cancelled",
        _ => "had ended already",
    };
    let kept = counted(status.seeds_checked, "seed");
    let text = format!("{} {what}; the results of {kept} are kept.\n", status.id);
    Ok(Answer { exit: Exit::Clean, text, json: campaign_json(&status) })
}
