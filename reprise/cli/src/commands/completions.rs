//! `reprise completions`

use crate::{Answer, Arguments, Exit};
use clap::CommandFactory;
use clap_complete::Shell;

#[derive(clap::Args)]
#[command(after_help = "For bash, add this to ~/.bashrc:  source <(reprise completions bash)")]
pub struct Args {
    /// The shell
    shell: Shell,
}

pub fn run(args: Args) -> anyhow::Result<Answer> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut Arguments::command(), "reprise", &mut script);
    let text = String::from_utf8(script)?;
    Ok(Answer { exit: Exit::Clean, json: serde_json::json!({ "script": text }), text })
}
