//! An [`Oracle`] runs a plan and says whether it fails, as in delta debugging. Tests use a fake
//! one.

use crate::runner::{Build, BuildId, Run, RunError, Runner};
use crate::triage::parallel::{Batch, RunMode, on_threads};
use crate::triage::{Allowance, Step};
use reprise_plan::{Catalog, FunctionShape, Plan};
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

/// Runs plans on one build.
pub trait Oracle: Sync {
    /// What the build says about itself.
    fn catalog(&self) -> &Catalog;

    /// Runs a plan once.
    fn run(&self, plan: &Plan) -> Result<Run, TriageError>;

    /// Runs a plan twice if it can, so that nondeterminism is a failure. See [`Runner::check`].
    fn check(&self, plan: &Plan) -> Result<Run, TriageError> {
        self.run(plan)
    }

    /// Runs a plan once, under tight limits if it can. See [`Runner::run_with_tight_limits`].
    fn run_with_tight_limits(&self, plan: &Plan) -> Result<Run, TriageError> {
        self.run(plan)
    }

    /// Runs these plans, up to and including the first whose run is `wanted`. Shrinking, `verify` and
    /// the comparison with a base ask for nearly all their runs so.
    fn run_batch(
        &self,
        plans: &[Plan],
        mode: RunMode,
        wanted: &(dyn Fn(usize, &Run) -> bool + Sync),
    ) -> Result<Batch, TriageError> {
        on_threads(self, plans, mode, wanted)
    }

    /// The functions of the build's executables, with the sites of those that have the `detailed` shapes.
    fn functions(&self, _detailed: &[u64]) -> Result<Vec<FunctionShape>, TriageError> {
        Ok(Vec::new())
    }

    /// The shapes of those functions that run in any of these plans.
    fn shapes_that_run(&self, _plans: &[Plan]) -> Result<BTreeSet<u64>, TriageError> {
        Ok(BTreeSet::new())
    }

    /// Is told of each step of a verification as that begins, so that it can show the time left.
    fn begin(&self, _step: Step) {}

    /// Whether its jobs would otherwise be idle, so that runs which may never be needed cost nothing.
    fn has_jobs_to_itself(&self) -> bool {
        true
    }

    /// How many calls of [`Oracle::run`] may be in progress at once. It may change.
    fn jobs(&self) -> usize {
        1
    }
}

/// Why triage has no answer.
#[derive(Debug, thiserror::Error)]
pub enum TriageError {
    /// A run could not be made.
    #[error(transparent)]
    Run(#[from] RunError),
    /// The plan passes.
    #[error("the run passes on this build, so there is nothing to shrink")]
    Passes,
    /// The plan's runs differ, so no experiment on it can be trusted.
    #[error("the run is not deterministic, so it cannot be shrunk; fix the nondeterminism first")]
    Nondeterministic,
    /// The oracle was told to stop.
    #[error("interrupted, or out of budget")]
    Stopped,
}

/// Cores of other machines, which come and go.
pub trait Lender: Send + Sync {
    /// How many are lent just now.
    fn cores(&self) -> usize;

    /// Makes a run on a lent core, or else calls `here` once one of the borrower's own is free.
    fn run(
        &self,
        build: &BuildId,
        plan: &Plan,
        mode: RunMode,
        here: &mut dyn FnMut() -> Result<Run, RunError>,
    ) -> Result<Run, RunError>;
}

/// The oracle of a real build.
pub struct BuildOracle {
    build: Build,
    catalog: Catalog,
    jobs: usize,
    runs_twice: bool,
    allowance: Arc<Allowance>,
    lender: Option<Arc<dyn Lender>>,
    idle: Mutex<Vec<Runner>>,
}

impl BuildOracle {
    /// An oracle that uses up to `jobs` cores.
    pub fn new(build: &Build, jobs: usize) -> Result<BuildOracle, TriageError> {
        let mut runner = Runner::new(build);
        Ok(BuildOracle {
            build: build.clone(),
            catalog: runner.catalog()?,
            jobs: jobs.max(1),
            runs_twice: false,
            allowance: Arc::default(),
            lender: None,
            idle: Mutex::new(vec![runner]),
        })
    }

    /// The same, but each plan is run twice and compared, so that nondeterminism is a failure.
    pub fn running_twice(self) -> BuildOracle {
        BuildOracle { runs_twice: true, ..self }
    }

    /// The same, but its runs count against this allowance.
    pub fn within(self, allowance: Arc<Allowance>) -> BuildOracle {
        BuildOracle { allowance, ..self }
    }

    /// The same, but it also uses the cores that are lent to it.
    pub fn borrowing_from(self, lender: Arc<dyn Lender>) -> BuildOracle {
        BuildOracle { lender: Some(lender), ..self }
    }

    fn run_as(&self, mode: RunMode, plan: &Plan) -> Result<Run, TriageError> {
        let idle = || self.idle.lock().expect("nothing panics while holding the list");
        let mut here = || {
            let spare = idle().pop();
            let mut runner = spare.unwrap_or_else(|| Runner::new(&self.build));
            let run = mode.run(&mut runner, plan);
            idle().push(runner);
            run
        };
        self.allowance.spend(|| match &self.lender {
            Some(lender) => Ok(lender.run(self.build.id(), plan, mode, &mut here)?),
            None => Ok(here()?),
        })
    }
}

impl Oracle for BuildOracle {
    fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        self.run_as(if self.runs_twice { RunMode::Checked } else { RunMode::Once }, plan)
    }

    fn check(&self, plan: &Plan) -> Result<Run, TriageError> {
        self.run_as(RunMode::Checked, plan)
    }

    fn run_with_tight_limits(&self, plan: &Plan) -> Result<Run, TriageError> {
        self.run_as(RunMode::Tight, plan)
    }

    fn functions(&self, detailed: &[u64]) -> Result<Vec<FunctionShape>, TriageError> {
        Ok(Runner::new(&self.build).functions(detailed)?)
    }

    fn shapes_that_run(&self, plans: &[Plan]) -> Result<BTreeSet<u64>, TriageError> {
        Ok(Runner::new(&self.build).shapes_that_run(plans)?)
    }

    fn jobs(&self) -> usize {
        self.jobs + self.lender.as_ref().map_or(0, |lender| lender.cores())
    }
}

/// An oracle whose every run is a check.
pub(crate) struct Checking<'a>(pub &'a dyn Oracle);

impl Oracle for Checking<'_> {
    fn catalog(&self) -> &Catalog {
        self.0.catalog()
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        self.0.check(plan)
    }

    fn run_batch(
        &self,
        plans: &[Plan],
        _: RunMode,
        wanted: &(dyn Fn(usize, &Run) -> bool + Sync),
    ) -> Result<Batch, TriageError> {
        self.0.run_batch(plans, RunMode::Checked, wanted)
    }

    fn jobs(&self) -> usize {
        self.0.jobs()
    }
}
