//! The runs that `verify` has made so far, kept in a file so that Ctrl-C, a crash or a spent budget loses
//! none of them. A run depends only on its build and its plan, and `verify` only on its runs. So the same
//! command resumes by reading them, and comes to the verdict that it would have.

use crate::show::grouped;
use crate::triage::Remark;
use anyhow::{Context as _, Result};
use indicatif::HumanDuration;
use reprise_campaign::guided::failure_id;
use reprise_driver::runner::{Build, BuildId, Run};
use reprise_driver::triage::{BuildOracle, Oracle, RunMode, Step, TriageError};
use reprise_plan::{Catalog, FailureKind, FunctionShape, Plan};
use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io::{Read, Write};
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::{Duration, Instant};

/// No more runs are kept once the file is this large.
const BYTES_MAX: u64 = 512 << 20;

/// The file has a line for each run: its key, a tab and its JSON.
pub struct KeptRuns {
    path: PathBuf,
    /// Those of earlier commands, by their keys.
    earlier: HashMap<String, String>,
    file: File,
    /// The runs of the old build and of the new one, whether made or read.
    tallies: Mutex<[Tally; 2]>,
    step: Mutex<Option<StepUnderWay>>,
    remark: Remark,
}

/// The new build's runs in one step of the verification.
struct StepUnderWay {
    step: Step,
    began: Instant,
    runs: usize,
    events: u64,
    /// The share of the step that was read from the file, and so took no time.
    read: f64,
}

impl StepUnderWay {
    fn add(&mut self, run: &Run, was_read: bool) {
        self.runs += 1;
        self.events += run.events;
        if was_read {
            (self.read, self.began) = (self.done(), Instant::now());
        }
    }

    /// How near the nearest limit is, from 0 to 1.
    fn done(&self) -> f64 {
        let of_runs = self.step.runs_max.map(|most| self.runs as f64 / most.max(1) as f64);
        let of_events = self.step.events_max.map(|most| self.events as f64 / most.max(1) as f64);
        of_runs.into_iter().chain(of_events).fold(0.0, f64::max).min(1.0)
    }

    /// Such as "step 4 of 6, recorded failures: up to 40s left in it".
    fn describe(&self, elapsed: Duration) -> String {
        let (place, steps) = (self.step.place, Step::NAMES.len());
        let step = format!("step {} of {steps}, {}", place + 1, Step::NAMES[place]);
        let seconds = elapsed.as_secs_f64() * (1.0 - self.done()) / (self.done() - self.read);
        match Duration::try_from_secs_f64(seconds) {
            // A step may be over before its limit, or go a little beyond it.
            Ok(left) if !left.is_zero() => {
                format!("{step}: up to {:#} left in it", HumanDuration(left))
            }
            _ => step,
        }
    }
}

#[derive(Default)]
struct Tally {
    runs: u64,
    failed: u64,
}

/// A build whose runs are kept.
pub struct Keeping<'a> {
    kept: &'a KeptRuns,
    oracle: BuildOracle,
    build: BuildId,
    is_new: bool,
    /// A nondeterministic build's runs say nothing of its next ones.
    is_repeatable: bool,
}

impl KeptRuns {
    /// The counts so far are shown in `remark`.
    pub fn open(path: PathBuf, remark: Remark) -> Result<KeptRuns> {
        let mut bytes = Vec::new();
        let mut open = || -> std::io::Result<File> {
            std::fs::create_dir_all(path.parent().expect("it is in the state directory"))?;
            let mut file = File::options().read(true).append(true).create(true).open(&path)?;
            file.read_to_end(&mut bytes)?;
            Ok(file)
        };
        let file = open().with_context(|| format!("cannot keep runs in {}", path.display()))?;
        let text = String::from_utf8_lossy(&bytes);
        let lines = text.lines().filter_map(|line| line.split_once('\t'));
        let earlier = lines.map(|(key, json)| (key.into(), json.into())).collect();
        Ok(KeptRuns {
            path,
            earlier,
            file,
            tallies: Mutex::default(),
            step: Mutex::default(),
            remark,
        })
    }

    pub fn keeping(
        &self,
        (build, oracle): (&Build, BuildOracle),
        is_new: bool,
        is_repeatable: bool,
    ) -> Keeping<'_> {
        Keeping { kept: self, oracle, build: build.id().clone(), is_new, is_repeatable }
    }

    /// Deletes the file, once there is nothing to resume. Another `verify` may have done so already.
    pub fn discard(&self) {
        let _ = std::fs::remove_file(&self.path);
    }

    /// A run that is not kept, or whose line is cut short, is simply made again.
    fn keep(&self, key: &str, run: &Run) {
        if self.file.metadata().is_ok_and(|file| file.len() < BYTES_MAX) {
            let json = serde_json::to_string(run).expect("a run is plain data");
            let _ = (&self.file).write_all(format!("\n{key}\t{json}").as_bytes());
        }
    }

    fn count(&self, is_new: bool, run: &Run, was_read: bool) {
        let mut tallies = self.tallies.lock().expect("nothing panics while holding it");
        let tally = &mut tallies[usize::from(is_new)];
        tally.runs += 1;
        tally.failed += u64::from(run.failure.is_some());
        let [old, new] = tallies
            .each_ref()
            .map(|side| format!("{} of {}", grouped(side.failed), grouped(side.runs)));
        let mut remark = format!("{old} failed before, and {new} after");
        if let Some(step) = &mut *self.step.lock().expect("nothing panics while holding it") {
            if is_new {
                step.add(run, was_read);
            }
            remark += &format!("; {}", step.describe(step.began.elapsed()));
        }
        self.remark.set(remark);
    }
}

impl Keeping<'_> {
    fn run_as(
        &self,
        mode: RunMode,
        plan: &Plan,
        make: fn(&BuildOracle, &Plan) -> Result<Run, TriageError>,
    ) -> Result<Run, TriageError> {
        let key = format!("{} {mode:?} {}", self.build, failure_id(plan));
        let line = self.kept.earlier.get(&key).filter(|_| self.is_repeatable);
        let read = line.and_then(|json| serde_json::from_str(json).ok());
        let was_read = read.is_some();
        let run = match read {
            Some(run) => run,
            None => {
                let run = make(&self.oracle, plan)?;
                // Whatever ends this command may have ended that run's process.
                let has_ended_itself = run
                    .failure
                    .as_ref()
                    .is_none_or(|failure| failure.kind == FailureKind::Violation);
                if self.is_repeatable && has_ended_itself {
                    self.kept.keep(&key, &run);
                }
                run
            }
        };
        self.kept.count(self.is_new, &run, was_read);
        Ok(run)
    }
}

impl Oracle for Keeping<'_> {
    fn catalog(&self) -> &Catalog {
        self.oracle.catalog()
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        self.run_as(RunMode::Once, plan, BuildOracle::run)
    }

    fn check(&self, plan: &Plan) -> Result<Run, TriageError> {
        self.run_as(RunMode::Checked, plan, BuildOracle::check)
    }

    fn run_with_tight_limits(&self, plan: &Plan) -> Result<Run, TriageError> {
        self.run_as(RunMode::Tight, plan, BuildOracle::run_with_tight_limits)
    }

    fn functions(&self, detailed: &[u64]) -> Result<Vec<FunctionShape>, TriageError> {
        self.oracle.functions(detailed)
    }

    fn shapes_that_run(&self, plans: &[Plan]) -> Result<BTreeSet<u64>, TriageError> {
        self.oracle.shapes_that_run(plans)
    }

    fn begin(&self, step: Step) {
        let begun = StepUnderWay { step, began: Instant::now(), runs: 0, events: 0, read: 0.0 };
        *self.kept.step.lock().expect("nothing panics while holding it") = Some(begun);
    }

    fn jobs(&self) -> usize {
        self.oracle.jobs()
    }
}

#[test]
fn the_time_left_goes_by_the_nearest_limit_and_by_the_runs_that_were_made() {
    let left = |runs, events, read| {
        let step = Step { place: 4, runs_max: Some(1_000), events_max: Some(1_000_000) };
        StepUnderWay { step, began: Instant::now(), runs, events, read }
            .describe(Duration::from_secs(10))
    };
    assert_eq!(left(0, 0, 0.0), "step 5 of 6, fresh seeds");
    assert_eq!(left(250, 9, 0.0), "step 5 of 6, fresh seeds: up to 30s left in it");
    assert_eq!(left(250, 500_000, 0.0), "step 5 of 6, fresh seeds: up to 10s left in it");
    assert_eq!(left(500, 9, 0.25), "step 5 of 6, fresh seeds: up to 20s left in it");
}
