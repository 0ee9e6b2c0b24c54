//! `reprise farm audit`

use crate::farm::{Farm, FarmChoice};
use crate::show::{Table, grouped};
use crate::{Answer, Context, Exit};
use console::style;
use reprise_farm::api::{Client, Error, FarmId, Status};
use serde_json::json;
use std::collections::BTreeSet;

#[derive(clap::Args)]
pub struct Args {
    /// The campaigns [default: all that `campaigns --farm` lists, and every other that has a failure
    /// or a finding]
    campaigns: Vec<String>,
    #[command(flatten)]
    farm: FarmChoice,
}

pub fn run(cx: &Context, args: Args) -> anyhow::Result<Answer> {
    let farm = args.farm.require()?;
    let campaigns: Vec<_> = match &args.campaigns[..] {
        [] => listed_or_failed(&farm)?,
        names => names.iter().map(|it| farm.campaign(cx, Some(it))).collect::<Result<_, _>>()?,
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

/// The earliest first. The farm lists only its latest campaigns, so the others are asked for by number,
/// until one is unknown. It skips no number.
fn listed_or_failed(farm: &Farm) -> Result<Vec<Status>, Error> {
    let mut campaigns = farm.ask(Client::campaigns)?;
    let listed = BTreeSet::from_iter(campaigns.iter().map(|it| it.id.0));
    for number in (1..).filter(|it| !listed.contains(it)) {
        match farm.ask(|client| client.status(FarmId(number))) {
            // A canary has no system.
            Ok(it) if !it.system.is_empty() && (it.findings > 0 || it.seeds_failed > 0) => {
                campaigns.push(it);
            }
            Ok(_) => {}
            Err(Error::Refused { status: 404, .. }) => break,
            Err(error) => return Err(error),
        }
    }
    campaigns.sort_by_key(|it| it.id);
    Ok(campaigns)
}
