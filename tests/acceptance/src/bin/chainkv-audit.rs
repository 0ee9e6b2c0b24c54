//! The `chainkv-audit` program.

use acceptance::store::schedule::Schedule;
use acceptance::store::{audit, checks, record};
use acceptance::support::build_programs;
use anyhow::{Result, ensure};
use clap::Parser;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

/// Drive a real chainkv cluster through faults, and check all that its clients saw
///
/// It uses loopback only, and stops by itself. The exit status is 0 if every promise held, 1 if
/// one did not, and 2 if the audit could not be done.
#[derive(Parser)]
struct Arguments {
    /// Roughly how long faults strike; 120 is enough for every kind
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
    /// Repeat an earlier schedule [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    /// Operations a second from each of the two kinds of client, while all is well
    #[arg(long, default_value_t = 2500, value_parser = clap::value_parser!(u32).range(100..=50_000))]
    rate: u32,
    /// The program to audit [default: a release build of this tree]
    #[arg(long, value_name = "FILE")]
    chainkv: Option<PathBuf>,
    /// Keep the record, logs and disks even if all is well
    // Off to save disk space. Use it to judge a record again. The gain was not measured. See
    // journal/outside-audit.md.
    #[arg(long)]
    keep: bool,
    /// Only judge a record that an earlier audit kept
    #[arg(long, value_name = "FILE", exclusive = true)]
    judge: Option<PathBuf>,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    match arguments.judge.as_deref().map_or_else(|| run(&arguments), judge) {
        Ok(passed) => ExitCode::from(u8::from(!passed)),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

fn run(arguments: &Arguments) -> Result<bool> {
    let program = match &arguments.chainkv {
        Some(program) => program.clone(),
        None => build_programs()?.join("chainkv"),
    };
    ensure!(program.is_file(), "there is no program at {}", program.display());
    let seed = arguments.seed.unwrap_or_else(|| fastrand::u32(..).into());
    let schedule = Schedule::draw(seed, arguments.seconds);
    println!("To repeat this schedule: --seed {seed} --seconds {}\n", arguments.seconds);
    println!("{schedule}");

    let directory = tempfile::Builder::new().prefix("chainkv-audit-").tempdir()?.keep();
    let report = audit(&program, &directory, &schedule, arguments.rate);
    let passed = report.as_ref().is_ok_and(|report| report.failures.is_empty());
    if let Ok(report) = &report {
        println!("{report}");
    }
    if passed && !arguments.keep {
        std::fs::remove_dir_all(&directory)?;
    } else {
        println!("The record, logs and disks are in {}", directory.display());
    }
    report.map(|_| passed)
}

fn judge(path: &Path) -> Result<bool> {
    let record = record::load(path)?;
    let failures = checks::judge(&record);
    failures.iter().for_each(|failure| println!("FAILED {failure}"));
    println!("{} operations, {} checks failed", record.len(), failures.len());
    Ok(failures.is_empty())
}
