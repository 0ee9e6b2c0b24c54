//! `cargo xtask`: benchmarks, long campaigns and other automation, one command a file.
//!
//! The benchmarks run `reprise` as a script would, so they can measure an older version of it too.

mod bench_shrink;
mod bench_verify;
mod driver;
mod executable_bugs;
mod executables;
mod farm_triage;
mod fingerprint;
mod fuzz;
mod gate;
mod grouping;
mod leaks;
mod mutants;
mod packages;
mod pinned_systems;
mod pinned_zoo;
mod release;
mod replan;
mod search_cost;
mod shell;
mod tutorial;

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
    /// Find, shrink and explain bugs in chainkv's real host, through its executable alone
    ExecutableBugs(executable_bugs::Args),
    /// Measure what a hunt pays to find each of some planted bugs
    #[command(subcommand)]
    SearchCost(search_cost::Command),
    /// Hunt builds with several planted bugs each, and compare the lists of findings with the truth
    Grouping(grouping::Args),
    /// Judge harmless edits and planted bugs against a base that has three bugs
    Gate(gate::Args),
    /// Time a finding and its verification on a busy farm
    FarmTriage(farm_triage::Args),
    /// Print a checksum of each seed's trace, to compare between machines
    Fingerprint(fingerprint::Args),
    /// Fuzz chainkv's decoders with libFuzzer
    Fuzz(fuzz::Args),
    /// Hunt each planted source of nondeterminism, and check that it is traced
    Leaks(leaks::Args),
    /// Hunt a random sample of mechanical edits to chainkv
    Mutants(mutants::Args),
    /// Check that the packaged crates compile from their own files
    Packages,
    /// Make a source tree with today's tester, and the systems that the benchmarks' bugs were written for
    PinnedSystems(pinned_systems::Args),
    /// Make an archive of the programs, for machines that have no Rust
    Release(release::Args),
    /// Rewrite the saved plans that no longer show, under a quarter of lucks, what they are kept for
    Replan(replan::Args),
    /// Follow the tutorials, and check that they work
    Tutorial(tutorial::Args),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::BenchShrink(args) => bench_shrink::run(&args),
        Command::BenchVerify(args) => bench_verify::run(&args),
        Command::Executables(args) => executables::run(&args),
        Command::ExecutableBugs(args) => executable_bugs::run(&args),
        Command::SearchCost(command) => search_cost::run(&command),
        Command::Grouping(args) => grouping::run(&args),
        Command::Gate(args) => gate::run(&args),
        Command::FarmTriage(args) => farm_triage::run(&args),
        Command::Fingerprint(args) => fingerprint::run(&args),
        Command::Fuzz(args) => fuzz::run(&args),
        Command::Leaks(args) => leaks::run(&args),
        Command::Mutants(args) => mutants::run(&args),
        Command::Packages => packages::run(),
        Command::PinnedSystems(args) => pinned_systems::run(&args),
        Command::Release(args) => release::run(&args),
        Command::Replan(args) => replan::run(&args),
        Command::Tutorial(args) => tutorial::run(&args),
    }
}

#[test]
fn the_command_line_is_consistent() {
    <Command as clap::CommandFactory>::command().debug_assert();
}
