//! Users, each of whom runs the real `reprise` and waits for one hunt after another.

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;
use std::thread;
use std::time::Duration;

/// `REPRISE_FARM` must name the proxys, and `REPRISE_TOKEN` must be an admin's.
#[derive(clap::Args)]
pub struct Args {
    /// A line for each hunt: a user's name, and then arguments for `reprise hunt`
    plan: PathBuf,
    /// The program
    #[arg(long, default_value = "reprise")]
    reprise: PathBuf,
    /// Where to keep each campaign's summary and failing seeds
    #[arg(long, value_name = "DIR")]
    results: PathBuf,
    /// Where to keep the users' state directories
    #[arg(long, value_name = "DIR")]
    state: PathBuf,
    /// Once this file exists, cancel what is running, and begin no more
    #[arg(long, value_name = "FILE")]
    until: PathBuf,
}

pub fn run(args: &Args) -> Result<()> {
    let plan = fs::read_to_string(&args.plan).context("cannot read the plan")?;
    let hunts: Vec<_> = plan.lines().filter_map(|line| line.split_once(' ')).collect();
    let names: std::collections::BTreeSet<_> = hunts.iter().map(|&(name, _)| name).collect();
    fs::create_dir_all(&args.results)?;
    thread::scope(|scope| {
        let hunts = &hunts;
        let live = |name| {
            let user = User::join(args, name)?;
            let own = hunts.iter().filter(|hunt| hunt.0 == name);
            own.take_while(|_| !args.until.exists()).try_for_each(|hunt| user.hunt(hunt.1))
        };
        let users: Vec<_> = names.into_iter().map(|it| scope.spawn(move || live(it))).collect();
        users.into_iter().try_for_each(|user| user.join().expect("a user does not panic"))
    })
}

struct User<'a> {
    args: &'a Args,
    name: &'a str,
    token: String,
}

impl<'a> User<'a> {
    fn join(args: &'a Args, name: &'a str) -> Result<User<'a>> {
        let token = std::env::var("REPRISE_TOKEN").context("REPRISE_TOKEN")?;
        let admin = User { args, name, token };
        let made = admin.ask(&format!("farm token create {name}"))?;
        Ok(User { token: crate::farm::record::text(&made["token"]), ..admin })
    }

    fn hunt(&self, words: &str) -> Result<()> {
        let name =
            crate::farm::record::text(&self.insist(&format!("hunt --detach {words}"))?["campaign"]);
        let summary = thread::scope(|scope| {
            let follower = scope.spawn(|| self.insist(&format!("hunt --resume {name}")));
            while !follower.is_finished() && !self.args.until.exists() {
                thread::sleep(Duration::from_millis(100));
            }
            if !follower.is_finished() {
                self.insist(&format!("farm cancel {name}"))?;
            }
            follower.join().expect("a follower does not panic")
        });
        let failing = self.record_final_results(&name)?;
        let summary = summary.or_else(|error| {
            // With nothing found, a hunt that was cancelled has no verdict.
            ensure!(self.args.until.exists(), error);
            self.insist(&format!("report {name}"))
        })?;
        let file = self.args.results.join(format!("{name}.json"));
        Ok(fs::write(file, format!("{summary}\n{failing}\n"))?)
    }

    /// Puts the failing seeds and the farm's audit on the proxy's record. A late failure can arrive
    /// between the two calls, so they describe one state only if the list has not grown afterwards.
    fn record_final_results(&self, name: &str) -> Result<Value> {
        let mut before = self.insist(&format!("seeds {name}"))?;
        loop {
            self.insist(&format!("farm audit {name}"))?;
            let after = self.insist(&format!("seeds {name}"))?;
            let count = |it: &Value| it["failing"].as_array().map(Vec::len);
            if count(&after) <= count(&before) {
                return Ok(after);
            }
            before = after;
        }
    }

    /// A command gives up after 30 seconds on a farm that has never answered it.
    fn insist(&self, words: &str) -> Result<Value> {
        let is_outage = |error: &anyhow::Error| error.to_string().contains("cannot reach the farm");
        let mut tries = (0..10).map(|_| self.ask(words));
        tries.find(|it| !it.as_ref().is_err_and(is_outage)).context("the farm is gone")?
    }

    fn ask(&self, words: &str) -> Result<Value> {
        let User { args, name, token } = self;
        let log = args.results.join(format!("{name}.log"));
        let mut command = Command::new(&args.reprise);
        command.args(words.split_whitespace()).arg("--json").env("REPRISE_TOKEN", token);
        command.arg("--farm").arg(std::env::var("REPRISE_FARM").context("REPRISE_FARM")?);
        command.arg("--state").arg(args.state.join(name));
        let output =
            command.stderr(File::options().create(true).append(true).open(log)?).output()?;
        let text = String::from_utf8_lossy(&output.stdout);
        ensure!(matches!(output.status.code(), Some(0 | 1)), "{name}: `{words}` said {text}");
        Ok(serde_json::from_str(text.lines().last().unwrap_or_default())?)
    }
}
