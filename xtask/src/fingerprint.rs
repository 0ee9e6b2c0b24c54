//! `cargo xtask fingerprint`: prints a checksum of each seed's whole trace, and its verdict.
//!
//! The same arguments must print the same lines on any machine, and under `REPRISE_EMULATOR`.

use crate::{driver, shell};
use anyhow::Result;

#[derive(clap::Args)]
pub struct Args {
    /// The first seed
    first: u64,
    /// The last seed
    last: u64,
    /// Options for `reprise replay`, such as `--build ID`
    #[arg(last = true)]
    options: Vec<String>,
    #[command(flatten)]
    driver: driver::Choice,
}

pub fn run(args: &Args) -> Result<()> {
    let (driver, scratch) = (args.driver.get()?, tempfile::tempdir()?);
    let trace = scratch.path().join("trace").display().to_string();
    for seed in args.first..=args.last {
        let replay = ["replay".into(), seed.to_string(), format!("--trace={trace}")];
        let answer = driver.json(&[&replay, &args.options[..]].concat())?;
        println!("{seed} {:.32} {answer}", shell::output(&format!("sha256sum {trace}"))?);
    }
    Ok(())
}
