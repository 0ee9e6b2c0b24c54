//! `cargo xtask`: benchmarks, long campaigns and other automation, one command a file.
//!
//! The commands run `reprise` as a script would, so they can measure an older version of it too.

mod driver;

use clap::Parser;

/// Automation for this repository.
#[derive(Parser)]
#[command(name = "cargo xtask")]
enum Command {
    /// Print the path of the driver that the other commands would run
    Driver(driver::Choice),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Driver(choice) => {
            let driver = choice.get()?;
            driver.json(&["campaigns"])?;
            println!("{}", driver.path.display());
            Ok(())
        }
    }
}
