//! `cargo xtask fuzz`: fuzzes chainkv's client, peer and log decoders side by side.
//!
//! It needs `cargo install --locked cargo-fuzz`. Corpora, logs and failing inputs go to
//! `target/fuzz`.

use crate::shell::{command, run_words};
use anyhow::{Result, ensure};
use std::fs::{self, File};

const WORK: &str = "target/fuzz";
/// The store has no unsafe code for a sanitizer to watch, and without one a stable compiler will do.
const OPTIONS: &str = "--fuzz-dir chainkv/fuzz --target-dir target/fuzz --features libfuzzer \
                       --sanitizer none --codegen-units 16";

#[derive(clap::Args)]
pub struct Args {
    /// How long to fuzz
    #[arg(default_value_t = 300)]
    seconds: u64,
}

pub fn run(&Args { seconds }: &Args) -> Result<()> {
    run_words(&format!("cargo run --quiet --package chainkv-fuzz --example corpus {WORK}/corpus"))?;
    run_words(&format!("cargo fuzz build {OPTIONS}"))?;
    let mut fuzzers = Vec::new();
    for target in ["client", "peer", "log"] {
        let log = format!("{WORK}/{target}.log");
        let mut fuzzer = command(&format!(
            "cargo fuzz run {OPTIONS} {target} {WORK}/corpus/{target} -- -timeout=10 \
             -max_total_time={seconds} -rss_limit_mb=1024 -artifact_prefix={WORK}/{target}-"
        ));
        fuzzers.push((fuzzer.stderr(File::create(&log)?).spawn()?, log));
    }
    let mut failed = Vec::new();
    for (mut fuzzer, log) in fuzzers {
        let passed = fuzzer.wait()?.success();
        println!("{log}: {}", fs::read_to_string(&log)?.lines().last().unwrap_or_default());
        failed.extend((!passed).then_some(log));
    }
    ensure!(failed.is_empty(), "see {}", failed.join(" and "));
    Ok(())
}
