//! `chainkv status`.

use crate::admin::{Nodes, Status};
use crate::report;
use anyhow::Result;
use serde_json::{Value, json};
use std::process::ExitCode;

/// Show each node's state
///
/// The exit status is 0 if every node answers and is serving, and 1 if not.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    nodes: Nodes,
    /// Print one JSON object, with every field of each node
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: &Arguments) -> Result<ExitCode> {
    let addresses = arguments.nodes.addresses();
    let statuses = Status::of_each(&addresses);
    let serving = statuses.iter().flatten().filter(|status| status.is("serving")).count();
    if arguments.json {
        let nodes = addresses.iter().zip(&statuses).map(|(address, status)| match status {
            Ok(status) => json!({ "address": address, "status": status.fields }),
            Err(error) => json!({ "address": address, "error": format!("{error:#}") }),
        });
        println!("{}", json!({ "serving": serving, "nodes": Value::from_iter(nodes) }));
    } else {
        print!("{}", report::table(&addresses, &statuses));
        if serving == 0 && statuses.iter().any(Result::is_ok) {
            println!(
                "\nNo node is serving. Start any that are down, and a chain forms by itself.\n\
                 If the cluster is new, or nodes are lost for good, see `chainkv recover --help`."
            );
        }
    }
    Ok(ExitCode::from(u8::from(serving < addresses.len())))
}
