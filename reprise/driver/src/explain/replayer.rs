//! What an explanation needs from a build: runs, traces and source code.

use crate::runner::{Build, Frame, Input, Run, RunError, Runner};
use reprise_plan::{Failure, Plan, TraceEvent, TraceOptions};
use std::collections::BTreeMap;
use std::path::{Component, Path, PathBuf};
use std::time::Duration;

/// Runs plans on the build that is being explained.
pub trait Replayer {
    /// Why a run could not be made.
    type Error;

    /// Runs a plan, and hands over the events that `options` select.
    fn trace(
        &mut self,
        plan: &Plan,
        options: &TraceOptions,
        each: &mut dyn FnMut(TraceEvent),
    ) -> Result<(), Self::Error>;

    /// Runs as many of the first plans as it can at once, and says how each failed. If it runs none, no
    /// more experiments are made.
    fn run_some(&mut self, plans: &[&Plan]) -> Vec<Result<Option<Failure>, Self::Error>>;

    /// Whether the build refused the plan, as an old build does with a field that it does not know.
    fn is_refusal(_error: &Self::Error) -> bool {
        false
    }

    /// The system's own calls among the addresses of a stack, innermost first.
    fn callers(&self, _addresses: &[u64]) -> Vec<Frame> {
        Vec::new()
    }

    /// The text of a source file, named as the build names it.
    fn source(&self, _file: &str) -> Option<String> {
        None
    }
}

/// The replayer of a real build.
#[derive(Debug)]
pub struct BuildReplayer<'a> {
    runner: &'a mut Runner,
    build: Build,
    sources: BTreeMap<String, String>,
    /// Where to look for source files that the build does not carry, such as its dependencies'.
    /// Leave this empty for a build that is not trusted.
    pub folders: Vec<PathBuf>,
    /// How many plans it runs at once.
    pub jobs: usize,
    /// What the runs have cost so far.
    pub cpu: Duration,
    /// What experiments may still cost.
    pub cpu_for_experiments: Duration,
    /// How the first traced run ended, which shows whether tracing changed it.
    pub first_trace: Option<Run>,
}

impl<'a> BuildReplayer<'a> {
    /// Makes its runs with `runner`.
    pub fn new(runner: &'a mut Runner) -> BuildReplayer<'a> {
        let build = runner.build().clone();
        let sources = build.sources();
        BuildReplayer {
            runner,
            build,
            sources,
            folders: Vec::new(),
            jobs: 1,
            cpu: Duration::ZERO,
            cpu_for_experiments: Duration::MAX,
            first_trace: None,
        }
    }
}

impl Replayer for BuildReplayer<'_> {
    type Error = RunError;

    fn trace(
        &mut self,
        plan: &Plan,
        options: &TraceOptions,
        each: &mut dyn FnMut(TraceEvent),
    ) -> Result<(), RunError> {
        let run = self.runner.trace(&Input::Plan(plan), options, each)?;
        self.cpu += run.cpu;
        self.first_trace.get_or_insert(run);
        Ok(())
    }

    fn run_some(&mut self, plans: &[&Plan]) -> Vec<Result<Option<Failure>, RunError>> {
        if self.cpu_for_experiments.is_zero() {
            return Vec::new();
        }
        let inputs: Vec<_> = plans.iter().take(self.jobs).map(|plan| Input::Plan(plan)).collect();
        let runs = self.runner.run_each(&inputs, self.jobs);
        let cpu = runs.iter().flatten().map(|run| run.cpu).sum();
        self.cpu += cpu;
        self.cpu_for_experiments = self.cpu_for_experiments.saturating_sub(cpu);
        runs.into_iter().map(|run| Ok(run?.failure)).collect()
    }

    fn is_refusal(error: &RunError) -> bool {
        matches!(error, RunError::Invalid(_))
    }

    fn callers(&self, addresses: &[u64]) -> Vec<Frame> {
        self.build.callers(addresses)
    }

    fn source(&self, file: &str) -> Option<String> {
        self.sources.get(file).cloned().or_else(|| {
            // The name comes from the build, so it must not lead out of the folder.
            let path = Path::new(file.strip_prefix("/deps/").unwrap_or(file));
            path.components().all(|part| matches!(part, Component::Normal(_))).then_some(())?;
            self.folders.iter().find_map(|folder| std::fs::read_to_string(folder.join(path)).ok())
        })
    }
}
