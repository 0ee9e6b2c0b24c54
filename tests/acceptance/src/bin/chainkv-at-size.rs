//! The `chainkv-at-size` program.

use acceptance::store::at_size::Trial;
use acceptance::support::build_programs;
use clap::Parser;
use std::path::PathBuf;
use std::process::ExitCode;

/// Time five nodes with far more data than memory through a kill, a rebuild and a backup
///
/// The exit status is 0 if every answer is right and no node ended by itself, 1 if not, and 2
/// if the job could not be done.
#[derive(Parser)]
#[command(name = "chainkv-at-size")]
struct Arguments {
    #[command(flatten)]
    trial: Trial,
    /// The program to measure [default: this checkout's]
    #[arg(long)]
    chainkv: Option<PathBuf>,
}

fn main() -> ExitCode {
    let Arguments { trial, chainkv } = Arguments::parse();
    let program = chainkv.map_or_else(|| Ok(build_programs()?.join("chainkv")), Ok);
    let passed = program.and_then(|program| trial.run(&program));
    passed.map(|passed| ExitCode::from(u8::from(!passed))).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}
