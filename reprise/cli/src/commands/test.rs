//! `reprise test`

use crate::build_choice::BuildChoice;
use crate::jobs::Jobs;
use crate::profile::ProfileChoice;
use crate::show::{note, quoted};
use crate::{Answer, Context, Exit};
use anyhow::{Result, ensure};
use console::style;
use reprise_campaign::SeedRange;
use reprise_driver::runner::REGRESSIONS;
use reprise_driver::test::{Error, Saved, Simulation};
use serde_json::json;
use std::path::PathBuf;

#[derive(Default, clap::Args)]
pub struct Args {
    /// Plans, stories and folders of them [default: `regressions`, here or beside the --system file]
    #[arg(value_name = "PATH")]
    pub paths: Vec<PathBuf>,
    /// The seeds under which each story is played [default: 0..8]
    #[arg(long, value_name = "A..B")]
    pub seeds: Option<SeedRange>,
    #[command(flatten)]
    pub profile: ProfileChoice,
    #[command(flatten)]
    pub build: BuildChoice,
    #[command(flatten)]
    pub jobs: Jobs,
}

pub fn run(cx: &Context, args: Args) -> Result<Answer> {
    let (all, profile) = (read(&args)?, args.profile.read()?);
    let seeds = args.seeds.map_or(Saved::SEEDS, |seeds| seeds.numbers());
    let build = args.build.get(cx)?;
    let mut simulation = Simulation::of_build(&build, cx.directory())?.jobs(args.jobs.count());
    if let Some(profile) = profile {
        simulation = simulation.profile(&profile.toml);
    }

    let (mut text, mut rows, mut exit) = (String::new(), Vec::new(), Exit::Clean);
    for saved in &all {
        let error = simulation.try_saved(std::slice::from_ref(saved), seeds.clone()).err();
        let verdict = match error {
            None => style("passed").green(),
            Some(Error::Failed(_)) => style("failed").red(),
            Some(_) => style("undecided").yellow(),
        };
        match error {
            Some(Error::Failed(_)) => exit = Exit::Found,
            Some(_) if exit == Exit::Clean => exit = Exit::Incomplete,
            _ => {}
        }
        let (name, report) = (saved.name(), error.map(|error| error.to_string()));
        let word = verdict.clone().force_styling(false).to_string();
        note(format_args!("{:>12} {name}", verdict.bold().for_stderr()));
        text.extend(report.iter().map(|report| format!("{}\n{report}\n\n", style(name).bold())));
        rows.push(json!({ "name": name, "verdict": word, "report": report }));
    }
    let passed = rows.iter().filter(|row| row["verdict"] == "passed").count();
    text += &format!("{passed} of {} passed, on build {}.\n", all.len(), build.id().short());
    Ok(Answer { exit, text, json: json!({ "build_id": build.id(), "tests": rows }) })
}

/// All is read before anything is compiled, so that a typing error is reported at once.
fn read(args: &Args) -> Result<Vec<Saved>> {
    let usual =
        [args.build.system.clone().unwrap_or("Cargo.toml".into()).with_file_name(REGRESSIONS)];
    let mut all = Vec::new();
    for path in if args.paths.is_empty() { &usual[..] } else { &args.paths } {
        let saved = Saved::read_all(path)?;
        ensure!(!saved.is_empty(), "{} holds no .json plan and no .story file", quoted(path));
        all.extend(saved);
    }
    Ok(all)
}
