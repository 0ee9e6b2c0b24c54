//! `chainkv status`.

use crate::admin::{Nodes, Status};
use crate::report;
use anyhow::Result;
use chainkv_core::NODES;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::process::ExitCode;

/// Show each node's state
///
/// The exit status is 0 if all five nodes are serving in one chain and none is stopping or slow,
/// so that one may be taken down. Otherwise it is 1.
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
    let addresses = arguments.nodes.addresses()?;
    let statuses = Status::of_each(&addresses);
    // Several addresses may lead to one process.
    let mut processes = BTreeSet::new();
    let answered = statuses.iter().flatten().filter(|it| processes.insert(it.field("boot_id")));
    let answered: Vec<&Status> = answered.collect();
    // A node takes a second or two to notice that its chain has broken.
    let has_chain = answered.iter().any(|status| is_in_whole_chain(status, &answered));
    let serving = answered.iter().filter(|status| has_chain && status.is("serving")).count();
    // A node that is still catching up serves too, but no other may be taken down meanwhile.
    let voters = answered.iter().filter(|status| status.is("voter"));
    let members = voters.filter(|status| is_in_whole_chain(status, &answered)).count();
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
    let is_steady = |it: &Status| {
        it.is("serving") && it.field("slow") == "no" && it.field("slow_nodes").is_empty()
    };
    let are_all_steady = statuses.iter().all(|status| status.as_ref().is_ok_and(is_steady));
    Ok(ExitCode::from(u8::from(!are_all_steady || members < NODES)))
}

/// Whether every member of this node's chain, which is written like `n2>n0>n1`, says that it is in
/// that very chain.
fn is_in_whole_chain(status: &Status, answered: &[&Status]) -> bool {
    let agrees = |other: &Status| {
        ["cluster", "promised", "chain"].iter().all(|name| other.field(name) == status.field(name))
    };
    status.field("chain").split('>').all(|member| {
        let node = member.trim_start_matches('n');
        answered.iter().any(|other| other.field("node") == node && agrees(other))
    })
}
