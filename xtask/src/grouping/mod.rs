//! `cargo xtask grouping`: how a driver's list of findings compares with the truth, on builds that
//! have several planted bugs at once.

mod mix;
mod subjects;
mod trial;

use crate::driver;
use anyhow::{Context, Result};
use mix::Mix;
use std::collections::BTreeMap;
use std::path::PathBuf;
use subjects::Subjects;
use trial::Trial;

/// Mixes 0 to 5 were used while the grouping rules were written. The others were drawn afterwards.
const MIXES: &str = "0,1,2,3,4,5,6,7,8,9,10,11";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    driver: driver::Choice,
    /// Measure the driver of commit 355af21 instead
    // Gives the figure to compare with: that driver hid 14 of 39 symptoms. Off because it says
    // nothing of the present one. Use it after changing the mixes. See
    // journal/one-finding-for-each-symptom.md.
    #[arg(long, conflicts_with = "driver")]
    baseline: bool,
    /// The mixes to run. Any number names one
    #[arg(long, value_name = "NUMBERS", value_delimiter = ',', default_value = MIXES)]
    mixes: Vec<u64>,
    /// Where sources, builds and hunts are kept
    #[arg(long, value_name = "DIR", default_value = "target/xtask/grouping")]
    directory: PathBuf,
    /// How many cores each hunt uses
    #[arg(long, short, default_value_t = 4)]
    jobs: usize,
}

pub fn run(args: &Args) -> Result<()> {
    let subjects = Subjects::open(&args.directory, args.jobs)?;
    let driver = if args.baseline { subjects.baseline.clone() } else { args.driver.get()? };
    let mut totals = BTreeMap::<_, usize>::new();
    for &number in &args.mixes {
        let mix = Mix::draw(number, |bugs| subjects.apply_together(bugs));
        let trial = Trial { driver: &driver, subjects: &subjects, mix: &mix };
        let score = trial.run().with_context(|| format!("mix {number}"))?;
        println!("mix {number}: {}", serde_json::to_string(&score)?);
        for (name, count) in score {
            *totals.entry(name).or_default() += count;
        }
    }
    println!();
    for (name, count) in totals {
        println!("{count:5}  {name}");
    }
    Ok(())
}
