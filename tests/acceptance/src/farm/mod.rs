//! Checks a farm from outside, by what its users and workers are told.
//!
//! A recording `proxy` stands before each coordinator and writes a `record` of every call, while
//! `users` load the farm and something else injects faults. The `checks` then judge the `history`
//! of each campaign, and must also catch a `forgery` of it: a copy with one lie in it. Speed is
//! reported as `figures`, and is not judged.

mod checks;
mod figures;
mod forgery;
mod history;
#[expect(missing_docs, reason = "it is public only so that tests can relay calls")]
pub mod http;
mod local;
mod proxy;
#[expect(missing_docs, reason = "it is public only so that tests can follow a record")]
pub mod record;
mod users;

use anyhow::Result;
use clap::Parser;
use history::History;
use std::path::PathBuf;
use std::process::ExitCode;

/// Records what a farm's users and workers are told, and judges that.
#[derive(Parser)]
enum Command {
    /// Relay calls to coordinators, and record each with its answer
    Tap(proxy::Args),
    /// Have users hunt on a farm until a file appears, and then ask for their final results
    Users(users::Args),
    /// Check a record against the farm's promises
    Judge {
        record: PathBuf,
        /// For each undisturbed local hunt, what `hunt --json` and then `seeds --json` printed
        #[arg(long, num_args = 1.., value_name = "FILE", required = true)]
        local: Vec<PathBuf>,
        /// The coordinators' setting
        #[arg(long, value_name = "SECONDS", default_value_t = 20.0)]
        lease_life: f64,
    },
    /// Print the speeds, waits and shares in a stretch of a record
    Figures {
        record: PathBuf,
        /// In seconds since 1970
        #[arg(long, default_value_t = 0.0)]
        from: f64,
        #[arg(long, default_value_t = f64::MAX, hide_default_value = true)]
        to: f64,
        /// The coordinators' setting
        #[arg(long, value_name = "SECONDS", default_value_t = 20.0)]
        lease_life: f64,
    },
}

/// The `farm-audit` program.
pub fn main() -> Result<ExitCode> {
    match Command::parse() {
        Command::Tap(args) => proxy::run(args)?,
        Command::Users(args) => users::run(&args)?,
        Command::Judge { record, local, lease_life } => {
            let local = local.iter().map(|path| local::Hunt::read(path)).collect::<Result<_>>()?;
            return Ok(judge(&History::of(record::read(&record)?, lease_life, local)));
        }
        Command::Figures { record, from, to, lease_life } => {
            figures::print(&History::of(record::read(&record)?, lease_life, Vec::new()), from..to);
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// It fails if a promise was broken, or if this record could not have shown that.
fn judge(history: &History) -> ExitCode {
    let mut sound = true;
    for (promise, check) in checks::ALL {
        let verdict = checks::apply(*check, history);
        let fires = forgery::is_caught(promise, *check, history);
        let word = match (verdict.broken.is_empty(), fires) {
            (false, _) => "BROKEN",
            (true, false) => "UNTRIED",
            (true, true) => "kept",
        };
        println!("{word:8}{promise:18}{:>9} cases, {} wrong", verdict.cases, verdict.broken.len());
        verdict.broken.iter().take(5).for_each(|why| println!("          {why}"));
        sound &= word == "kept";
    }
    if sound { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
