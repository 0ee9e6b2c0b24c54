//! `reprise tune`

use crate::Answer;
use reprise_runner::Source;
use serde_json::json;

#[derive(clap::Args)]
pub struct Args {
    /// The cargo package to tune, if the workspace has several [env: REPRISE_PACKAGE]
    #[arg(long, value_name = "NAME")]
    package: Option<String>,
}

pub fn run(Args { package }: Args) -> anyhow::Result<Answer> {
    let path = Source { package, show_progress: true, ..Source::new(".") }.tune()?;
    Ok(Answer {
        found: false,
        text: format!("Wrote {}. Commit it: builds now use it.\n", path.display()),
        json: json!({ "path": path }),
    })
}
