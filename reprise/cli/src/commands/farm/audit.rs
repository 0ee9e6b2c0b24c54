//! `reprise farm audit`

use crate::farm::FarmChoice;
use crate::show::{Table, grouped};
use crate::{Answer, Exit};
use console::style;
use reprise_farm::api::Client;
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    /// The campaigns [default: all that `campaigns --farm` lists]
    campaigns: Vec<String>,
    #[command(flatten)]
    farm: FarmChoice,
}

pub fn run(args: Args) -> anyhow::Result<Answer> {
    let farm = args.farm.require()?;
    let campaigns: Vec<_> = match &args.campaigns[..] {
        [] => farm.ask(Client::campaigns)?.into_iter().rev().collect(),
        names => names.iter().map(|it| farm.campaign(Some(it))).collect::<Result<_, _>>()?,
    };
    let mut table = Table::new(["campaign", "", ">passed", ">failed", ">leased", ">not issued"]);
    let (mut audits, mut problems) = (Vec::new(), Vec::new());
    for id in campaigns.iter().map(|status| status.id) {
        let audit = farm.ask(|client| client.audit(id))?;
        let state = if audit.finished { "over" } else { "running" };
        let [passed, failed, leased] = [audit.passed, audit.failed, audit.leased].map(grouped);
        // A hunt of fresh seeds has a range that reaches to the last there is.
        let unissued =
            if audit.unissued > 1 << 48 { "endless".into() } else { grouped(audit.unissued) };
        table.row([id.to_string(), state.into(), passed, failed, leased, unissued]);
        problems.extend(audit.problems.iter().map(|problem| format!("{id}: {problem}")));
        audits.push(audit);
    }
    let verdict = match &problems[..] {
        [] => style("Every seed is accounted for, and none has two results.".into()).green(),
        _ => style(problems.join("\n")).red(),
    };
    Ok(Answer {
        exit: Exit::found_if(!problems.is_empty()),
        text: format!("{table}\n{}\n", verdict.bold()),
        json: json!({ "sound": problems.is_empty(), "problems": problems, "campaigns": audits }),
    })
}
