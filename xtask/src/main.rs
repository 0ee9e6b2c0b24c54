//! `cargo xtask`: benchmarks, long campaigns and other automation, one command a file.
//!
//! The commands run `reprise` as a script would, so they can measure an older version of it too.

mod bench_shrink;
mod bench_verify;
mod driver;
mod executables;
mod grouping;
mod pinned_zoo;
mod search_cost;

use clap::Parser;

/// Automation for this repository.
#[derive(Parser)]
#[command(name = "cargo xtask")]
enum Command {
    /// Shrink hunted failures of the planted bugs, and compare them with the bugs' written plans
    BenchShrink(bench_shrink::Args),
    /// Verify each planted bug after its real fix, and after an edit that only shifts the schedule
    BenchVerify(bench_verify::Args),
    /// Check a few seeds of each example of unmodified executables
    Executables(executables::Args),
    /// Measure what a hunt pays to find each of some planted bugs
    #[command(subcommand)]
    SearchCost(search_cost::Command),
    /// Hunt builds with several planted bugs each, and compare the lists of findings with the truth
    Grouping(grouping::Args),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::BenchShrink(args) => bench_shrink::run(&args),
        Command::BenchVerify(args) => bench_verify::run(&args),
        Command::Executables(args) => executables::run(&args),
        Command::SearchCost(command) => search_cost::run(&command),
        Command::Grouping(args) => grouping::run(&args),
    }
}
