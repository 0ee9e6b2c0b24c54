//! `reprise farm assign`, `mute` and `unmute`

use crate::farm::FarmChoice;
use crate::{Answer, show};
use reprise_driver::triage::FindingId;
use reprise_farm::api::{FindingChange, parse_date};

#[derive(clap::Args)]
pub struct Args {
    /// The finding's ID
    finding: FindingId,
    #[command(flatten)]
    farm: FarmChoice,
}

#[derive(clap::Args)]
pub struct AssignArgs {
    #[command(flatten)]
    pub finding: Args,
    /// Who is to fix it [default: nobody]
    pub owner: Option<String>,
}

#[derive(clap::Args)]
pub struct MuteArgs {
    #[command(flatten)]
    pub finding: Args,
    /// The day on which it is announced again, in UTC
    #[arg(long, value_name = "YYYY-MM-DD", value_parser = parse_date)]
    pub until: i64,
}

pub fn change(args: Args, change: FindingChange) -> anyhow::Result<Answer> {
    let changed =
        args.farm.require()?.ask(|client| client.change_finding(&args.finding, &change))?;
    let mut answer = show::farm::findings(&changed);
    if let FindingChange::Mute(Some(_)) = change {
        answer.text +=
            "It still fails any hunt that meets it, unless that has --base or --ignore.\n";
    }
    Ok(answer)
}
