//! The commands, one to a file.

mod build;
mod campaigns;
mod completions;
mod explain;
mod farm;
mod findings;
mod hunt;
mod init;
mod plan;
mod release;
mod replay;
mod report;
mod seeds;
mod shrink;
mod test;
mod verify;
mod zoo;

pub use hunt::seconds;

use crate::{Answer, Context};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Describe an existing service for its first hunt, or start a package of handlers
    Init(init::Args),
    /// Check many seeds, and shrink and group those that fail
    Hunt(hunt::Args),
    /// Explain what went wrong in a run, and how it came about
    Explain(explain::Args),
    /// Repeat one run exactly
    Replay(replay::Args),
    /// Reduce a failing run to the few faults that matter
    Shrink(shrink::Args),
    /// Test a fix with a finding's plan and many variations of it
    Verify(verify::Args),
    /// Run saved plans and stories, as a suite of tests
    Test(test::Args),
    /// Print the plan of a seed or a finding
    Plan(plan::Args),
    /// Compile the system under the simulator, and keep the result
    Build(build::Args),
    /// List the findings of all campaigns
    Findings(findings::Args),
    /// List the campaigns
    Campaigns(campaigns::Args),
    /// Show a campaign's summary again
    Report(report::Args),
    /// Say whether a commit is safe to release, by all its hunts, and what they cannot show
    Release(release::Args),
    /// List a campaign's failing seeds
    Seeds(seeds::Args),
    /// Measure the cost of finding each planted bug, or check that each bug's plan still shows it
    Zoo(zoo::Args),
    /// Run and look after a farm, which shares many machines among many users
    #[command(subcommand)]
    Farm(farm::Command),
    /// Print a script that completes these commands in a shell
    Completions(completions::Args),
}

impl Command {
    pub fn run(self, cx: &Context) -> anyhow::Result<Answer> {
        match self {
            Command::Init(args) => init::run(cx, args),
            Command::Completions(args) => completions::run(args),
            Command::Hunt(args) => hunt::run(cx, args),
            Command::Explain(args) => explain::run(cx, args),
            Command::Replay(args) => replay::run(cx, args),
            Command::Plan(args) => plan::run(cx, args),
            Command::Build(args) => build::run(cx, args),
            Command::Findings(args) => findings::run(cx, args),
            Command::Campaigns(args) => campaigns::run(cx, args),
            Command::Report(args) => report::run(cx, args),
            Command::Release(args) => release::run(cx, args),
            Command::Seeds(args) => seeds::run(cx, args),
            Command::Shrink(args) => shrink::run(cx, args),
            Command::Verify(args) => verify::run(cx, args),
            Command::Test(args) => test::run(cx, args),
            Command::Zoo(args) => zoo::run(cx, args),
            Command::Farm(command) => command.run(cx),
        }
    }
}
