//! `reprise farm`

mod audit;
mod cancel;
mod serve;
mod service;
mod status;
mod token;
mod up;
mod work;

use crate::{Answer, Context};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a whole farm on this machine, each part its own process
    Up(up::Args),
    /// Run a coordinator
    Serve(serve::Args),
    /// Run a worker
    Work(work::Args),
    /// Show a farm's workers, throughput and running campaigns
    Status(status::Args),
    /// Stop a campaign, and keep its results
    Cancel(cancel::Args),
    /// Check that each of a campaign's seeds is accounted for, exactly once
    Audit(audit::Args),
    /// Make, list and revoke tokens
    Token(token::Args),
}

impl Command {
    pub fn run(self, cx: &Context) -> anyhow::Result<Answer> {
        match self {
            Command::Up(args) => up::run(cx, args),
            Command::Serve(args) => serve::run(cx, args),
            Command::Work(args) => work::run(cx, args),
            Command::Status(args) => status::run(args),
            Command::Cancel(args) => cancel::run(args),
            Command::Audit(args) => audit::run(args),
            Command::Token(args) => token::run(cx, args),
        }
    }
}
