//! `reprise farm unfollow`

use crate::farm::FarmChoice;
use crate::{Answer, Exit};
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    /// The branch, whose standing hunt must be yours unless you have an admin's token
    branch: String,
    /// Only for the system of this name [default: all]
    #[arg(long, value_name = "NAME")]
    of: Option<String>,
    #[command(flatten)]
    farm: FarmChoice,
}

pub fn run(Args { branch, of, farm }: Args) -> anyhow::Result<Answer> {
    farm.require()?.ask(|client| client.unfollow(of.as_deref().unwrap_or_default(), &branch))?;
    let text = format!("{branch} is no longer followed; its findings are kept.\n");
    Ok(Answer { exit: Exit::Clean, text, json: json!({ "branch": branch }) })
}
