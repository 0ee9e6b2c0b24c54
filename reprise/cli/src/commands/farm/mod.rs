//! `reprise farm`

mod audit;
mod cancel;
mod finding;
mod planted;
mod serve;
mod service;
mod status;
mod token;
mod unfollow;
mod up;
mod work;

use crate::{Answer, Context};
use reprise_farm::api::FindingChange::{Assign, Mute};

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
    /// End a branch's standing hunt
    Unfollow(unfollow::Args),
    /// Give a finding an owner
    Assign(finding::AssignArgs),
    /// Keep a finding from being announced until some day; no verdict changes
    Mute(finding::MuteArgs),
    /// Have a finding announced again
    Unmute(finding::Args),
    /// Tell the farm what it has cost `reprise zoo` to find each planted bug, for its commits' pages
    Planted(planted::Args),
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
            Command::Cancel(args) => cancel::run(cx, args),
            Command::Unfollow(args) => unfollow::run(args),
            Command::Assign(it) => {
                finding::change(it.finding, Assign(it.owner.unwrap_or_default()))
            }
            Command::Mute(it) => finding::change(it.finding, Mute(Some(it.until))),
            Command::Unmute(args) => finding::change(args, Mute(None)),
            Command::Planted(args) => planted::run(cx, args),
            Command::Audit(args) => audit::run(cx, args),
            Command::Token(args) => token::run(cx, args),
        }
    }
}
