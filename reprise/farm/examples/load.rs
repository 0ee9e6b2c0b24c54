//! Measures a farm under load, and checks its answers. See `docs/farm/design.md`.
//!
//!     cargo build --release && cargo run --release -p reprise-farm --example load
//!
//! The workers are stand-ins that run nothing, so this tests the farm and not how a search scales.

use clap::Parser;
use reprise_farm::fixtures::Load;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value = "target/release/reprise")]
    program: PathBuf,
    #[arg(long, default_value_t = 3)]
    coordinators: usize,
    #[arg(long, default_value_t = 10_000)]
    workers: usize,
    #[arg(long, default_value_t = 400)]
    users: usize,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    #[arg(long, default_value_t = 1300)]
    seed_milliseconds: u64,
    /// Added to each round trip to PostgreSQL
    #[arg(long, default_value_t = 1000)]
    round_trip_microseconds: u64,
    /// Adds real workers and faults. The build must have a bug, and quick seeds
    #[arg(long, value_name = "BUILD")]
    faults_with: Option<PathBuf>,
    /// Decides the faults
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() -> ExitCode {
    let Args {
        program,
        coordinators,
        workers,
        users,
        faults_with,
        seed,
        seconds,
        seed_milliseconds,
        round_trip_microseconds,
    } = Args::parse();
    let (time, seed_time) =
        (Duration::from_secs(seconds), Duration::from_millis(seed_milliseconds));
    let (stand_ins, round_trip) = (workers, Duration::from_micros(round_trip_microseconds));
    let load = Load {
        program,
        coordinators,
        stand_ins,
        users,
        time,
        seed_time,
        round_trip,
        faults_with,
        seed,
    };
    let outcome = load.run();
    outcome.problems.iter().take(20).for_each(|problem| println!("PROBLEM: {problem}"));
    println!("{} problems", outcome.problems.len());
    if outcome.problems.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
