//! `reprise farm planted`

use crate::farm::FarmChoice;
use crate::show::counted;
use crate::{Answer, Context, Exit, planted};
use anyhow::{Result, ensure};
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    farm: FarmChoice,
}

pub fn run(cx: &Context, args: Args) -> Result<Answer> {
    let (farm, all, mut text) = (args.farm.require()?, planted::read(cx)?, String::new());
    ensure!(
        !all.is_empty(),
        "no planted bug has been hunted here; `{}` does that",
        cx.command("zoo")
    );
    for (system, bugs) in &all {
        farm.ask(|client| client.set_planted(system, bugs))?;
        let bugs = counted(bugs.len() as u64, "planted bug");
        text += &format!("The farm has the costs of {bugs} of {system}.\n");
    }
    Ok(Answer { exit: Exit::Clean, text, json: json!({ "systems": all }) })
}
