//! `chainkv status`.

use crate::admin::{Nodes, Status};
use crate::report;
use anyhow::Result;
use chainkv_core::NODES;
use serde_json::{Value, json};
use std::process::ExitCode;

/// Show each node's state
///
/// The exit status is 0 if all five nodes are serving in one chain, and 1 if not.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    nodes: Nodes,
    /// Print one JSON object, with every field of each node
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: &Arguments) -> Result<ExitCode> {
    let addresses = arguments.nodes.addresses()?;
    let statuses = Status::of_each(&addresses);
    let answered: Vec<&Status> = statuses.iter().flatten().collect();
    // A node takes a second or two to notice that its chain has broken.
    let has_chain = answered.iter().any(|status| is_whole(status.field("chain"), &answered));
    let serving = answered.iter().filter(|status| has_chain && status.is("serving")).count();
    // A node that is still catching up serves too, but no other may be taken down meanwhile.
    let voters = answered.iter().filter(|status| status.is("voter"));
    let members = voters.filter(|status| is_whole(status.field("chain"), &answered)).count();
    if arguments.json {
        let nodes = addresses.iter().zip(&statuses).map(|(address, status)| match status {
            Ok(status) => json!({ "address": address.to_string(), "status": status.fields }),
            Err(error) => json!({ "address": address.to_string(), "error": format!("{error:#}") }),
        });
        println!(
            "{}",
            json!({ "serving": serving, "members": members, "nodes": Value::from_iter(nodes) })
        );
    } else {
        print!("{}", report::table(&addresses, &statuses));
        report::findings(&answered, if serving > 0 { members } else { 0 })
            .iter()
            .for_each(|line| println!("\n{line}"));
    }
    Ok(ExitCode::from(u8::from(serving < addresses.len() || members < NODES)))
}

/// Whether every member of `chain`, which is written like `n2>n0>n1`, says that it is in it.
fn is_whole(chain: &str, answered: &[&Status]) -> bool {
    let members = answered.iter().filter(|status| status.field("chain") == chain).count();
    chain != "none" && members == chain.split('>').count()
}
