//! `chainkv status`.

use crate::terminal::Nodes;
use anyhow::Result;
use chainkv_admin::{Survey, report};
use serde_json::{Value, json};
use std::process::ExitCode;

/// Show each node's state
///
/// The exit status is 0 if all five nodes are serving in one chain and none is stopping or slow,
/// so that one may be taken down. Otherwise it is 1. It is 1 too while a node has set writes aside
/// that no person has seen.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    nodes: Nodes,
    /// Print one JSON object, with every field of each node
    // Gives stable fields; use it in scripts. Off because people read text more easily. The gain
    // was not measured. No journal entry covers it.
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: &Arguments) -> Result<ExitCode> {
    let addresses = arguments.nodes.addresses();
    let survey = pollster::block_on(Survey::of(&arguments.nodes.terminal()?, &addresses));
    let Survey { statuses, serving, members, findings } = &survey;
    if arguments.json {
        let nodes = addresses.iter().zip(statuses).map(|(address, status)| match status {
            Ok(status) => json!({ "address": address, "status": status.fields }),
            Err(error) => json!({ "address": address, "error": error.to_string() }),
        });
        println!(
            "{}",
            json!({ "serving": serving, "members": members, "nodes": Value::from_iter(nodes) })
        );
    } else {
        print!("{}", report::table(&addresses, statuses));
        findings.iter().for_each(|line| println!("\n{line}"));
    }
    Ok(ExitCode::from(u8::from(!survey.is_steady() || survey.has_unseen_loss())))
}
