//! Trials. Each is a hunt from fresh seeds, on one core, up to a failure that counts or to its cap.

use super::{clean_of, text};
use crate::driver::{self, Driver};
use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

#[derive(clap::Args)]
pub struct Args {
    /// A folder of builds, as `search-cost build` makes
    #[arg(long, value_name = "DIR")]
    builds: PathBuf,
    /// Only these bugs [default: all in the folder]
    #[arg(long, value_name = "A,B", value_delimiter = ',')]
    only: Vec<String>,
    /// What to call this way of searching in the report
    #[arg(long)]
    label: String,
    /// The file to which each trial adds a line of JSON. Trials that it has are not made again
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Trials of each bug
    #[arg(long, value_name = "N", default_value_t = 5)]
    trials: u64,
    /// The most that one trial may cost
    #[arg(long, value_name = "CORE_SECONDS", default_value_t = 900.0)]
    cap: f64,
    /// Only violations of these properties count, and never an assertion or a crash [default: any
    /// failure counts]
    #[arg(long, value_name = "A,B", value_delimiter = ',')]
    properties: Vec<String>,
    /// With --properties, count failed assertions and crashes too, as a hunt reports them
    #[arg(long)]
    with_crashes: bool,
    /// Start each trial from a copy of this corpus [default: from nothing]
    #[arg(long, value_name = "DIR")]
    corpus: Option<PathBuf>,
    /// How many trials run at once
    #[arg(long, value_name = "N", default_value_t = 4)]
    cores: usize,
    /// Make only this machine's share of the trials, such as 0/4 for the first of four
    #[arg(long, value_name = "I/N", default_value = "0/1", value_parser = shard)]
    shard: (usize, usize),
    #[command(flatten)]
    driver: driver::Choice,
    /// More options for `reprise hunt`, such as --guided
    #[arg(last = true)]
    options: Vec<String>,
}

fn shard(text: &str) -> Result<(usize, usize), &'static str> {
    let parsed = text.split_once('/').and_then(|(i, n)| Some((i.parse().ok()?, n.parse().ok()?)));
    parsed.filter(|(index, count)| index < count).ok_or("it must be I/N, with I from 0 to N - 1")
}

pub fn run(args: &Args) -> Result<()> {
    let driver = args.driver.get()?;
    let help = std::process::Command::new(&driver.path).args(["hunt", "--help"]).output()?.stdout;
    let help = String::from_utf8_lossy(&help).into_owned();
    let trials = Trials { args, driver, help };

    let done = super::report::read(&args.out).unwrap_or_default();
    let bugs = bugs(args)?;
    let all = (0..args.trials).flat_map(|number| bugs.iter().map(move |bug| (bug, number)));
    let queue = all.skip(args.shard.0).step_by(args.shard.1).filter(|&(bug, number)| {
        !done
            .iter()
            .any(|row| row["label"] == *args.label && row["bug"] == **bug && row["trial"] == number)
    });
    let queue = Mutex::new(queue);
    let out = File::options().create(true).append(true).open(&args.out)?;
    let work = || loop {
        let Some((bug, number)) = queue.lock().expect("it is only a queue").next() else {
            return anyhow::Ok(());
        };
        let line = format!("{}\n", trials.make(bug, number)?);
        print!("{line}");
        (&out).write_all(line.as_bytes())?;
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..args.cores).map(|_| scope.spawn(work)).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a trial panicked"))
    })
}

fn bugs(args: &Args) -> Result<Vec<String>> {
    let folder = fs::read_dir(&args.builds).context("--builds")?;
    let mut names: Vec<_> =
        folder.filter_map(|item| item.ok()?.file_name().into_string().ok()).collect();
    for name in args.only.iter().cloned().chain(names.iter().map(|it| clean_of(it))) {
        ensure!(names.contains(&name), "{} has no `{name}`", args.builds.display());
    }
    names.retain(|name| {
        *name != clean_of(name) && (args.only.is_empty() || args.only.contains(name))
    });
    names.sort();
    Ok(names)
}

struct Trials<'a> {
    args: &'a Args,
    driver: Driver,
    /// The driver's help for `hunt`, which tells an old driver from a new one.
    help: String,
}

impl Trials<'_> {
    /// A hunt that stops at a failure which does not count is started again, with what is left of
    /// the cap, with the corpus that it had, and told to ignore that failure if it can be.
    fn make(&self, bug: &str, number: u64) -> Result<Value> {
        let (args, scratch) = (self.args, tempfile::tempdir()?);
        let state = ["--state".into(), text(&scratch.path().join("state"))];
        let mut words = [&self.hunt_words(bug, scratch.path())?[..], &state].concat();
        let (mut cpu, mut runs, mut passed_over, mut found) = (0.0, 0, 0, None);
        let mut found_by = None;
        while found.is_none() && cpu < args.cap {
            let budget = ["--budget".into(), (args.cap - cpu).to_string()];
            let hunt = self.driver.hunt(&[&words[..], &budget].concat())?;
            ensure!(hunt["status"] == "finished", "a hunt for {bug} was interrupted");
            cpu += hunt["cpu_seconds"].as_f64().context("the driver gave no cpu_seconds")?;
            runs += hunt["guided_runs"].as_u64().unwrap_or(0);
            let findings = hunt["findings"].as_array().context("the driver gave no findings")?;
            if findings.is_empty() {
                break;
            }
            for finding in findings {
                if self.counts(finding) && self.passes_when_clean(bug, finding, &state)? {
                    found = Some(finding["property"].clone());
                    let mut specialists = hunt["specialists"].as_object().into_iter().flatten();
                    let finder = specialists.find(|(_, own)| own["failed"] != 0);
                    found_by = finder.map(|(name, _)| name.clone());
                    continue;
                }
                passed_over += 1;
                if !self.counts(finding) && self.help.contains("--ignore") {
                    words.extend(["--ignore".into(), finding["id"].as_str().unwrap_or("").into()]);
                }
            }
        }
        Ok(json!({
            "bug": bug,
            "label": args.label,
            "trial": number,
            "found": found.is_some(),
            "cpu_seconds": (cpu * 100.0).round() / 100.0,
            "property": found,
            "guided_runs": runs,
            "found_by": found_by,
            "failures_passed_over": passed_over,
        }))
    }

    fn hunt_words(&self, bug: &str, scratch: &Path) -> Result<Vec<String>> {
        let args = self.args;
        let mut words = ["hunt", "--first", "--no-shrink", "--jobs=1"].map(String::from).to_vec();
        words.extend(["--build".into(), text(&args.builds.join(bug).canonicalize()?)]);
        if !args.properties.is_empty() && self.help.contains("--properties") {
            words.extend(["--properties".into(), args.properties.join(",")]);
        }
        if let Some(corpus) = &args.corpus {
            let copy = scratch.join("corpus");
            fs::create_dir(&copy)?;
            for file in fs::read_dir(corpus).context("--corpus")? {
                let file = file?;
                fs::copy(file.path(), copy.join(file.file_name()))?;
            }
            words.extend(["--corpus".into(), text(&copy)]);
        }
        Ok([&words[..], &args.options].concat())
    }

    fn counts(&self, finding: &Value) -> bool {
        let properties = &self.args.properties;
        let is_named = properties.iter().any(|name| finding["property"] == **name);
        let is_wanted = properties.is_empty()
            || self.args.with_crashes
            || (finding["kind"] == "violation" && is_named);
        is_wanted && finding["kind"] != "unsupported"
    }

    /// A plan that fails without the planted bug shows a real one, and is kept beside the rows.
    fn passes_when_clean(&self, bug: &str, finding: &Value, state: &[String]) -> Result<bool> {
        let plan = finding["plan"].as_str().context("a finding has no plan")?;
        let clean = text(&self.args.builds.join(clean_of(bug)).canonicalize()?);
        let words = ["replay", plan, "--build", &clean].map(String::from);
        let passes = self.driver.json(&[&words[..], state].concat())?["violation"].is_null();
        if !passes {
            let seed = finding["example_seed"].as_str().unwrap_or_default();
            let kept = self.args.out.with_file_name(format!("fails-without-{bug}-{seed}.json"));
            fs::copy(plan, &kept)?;
            eprintln!("{} fails without any planted bug", kept.display());
        }
        Ok(passes)
    }
}

#[test]
fn a_run_with_no_verdict_is_no_find_and_does_not_end_the_trial() {
    #[derive(clap::Parser)]
    struct Line {
        #[command(flatten)]
        args: Args,
    }
    let folder = tempfile::tempdir().unwrap();
    let hunt = json!({
        "status": "finished", "cpu_seconds": 1,
        "findings": [{"id": "F-1", "kind": "unsupported", "plan": "plan.json"}],
    });
    let words = ["run", "--label=a", "--out=b", "--cap=2", "--builds", &text(folder.path())];
    let args = <Line as clap::Parser>::parse_from(words).args;
    for status in [1, 2] {
        // The shell takes the name of a command for that of a script.
        let hunt = format!("echo '{hunt}'; exit {status}");
        for (name, text) in [("hunt", &*hunt), ("replay", "echo {}"), ("bug", ""), ("clean", "")] {
            fs::write(folder.path().join(name), text).unwrap();
        }
        let driver = Driver { path: "/bin/sh".into(), directory: folder.path().into() };
        let row = Trials { args: &args, driver, help: String::new() }.make("bug", 0).unwrap();
        assert!(row["found"] == false && row["cpu_seconds"] == 2.0, "{row}");
    }
}
