//! The runs that a command makes to study a failure: their cores, their budget and their progress.

use crate::commands::seconds;
use crate::jobs::Jobs;
use crate::show::{self, counted, note};
use anyhow::Result;
use reprise_driver::runner::Build;
use reprise_driver::triage::{Allowance, BuildOracle};
use reprise_farm::Loan;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Duration;

const TICK: Duration = Duration::from_millis(100);
const FIRST_LINE: Duration = Duration::from_secs(5);
const LONGEST_SILENCE: Duration = Duration::from_secs(60);

/// The options of `shrink`, `verify` and `explain`.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Effort {
    #[command(flatten)]
    pub jobs: Jobs,
    /// Start no more runs after this much CPU time, counted over all cores, and answer with what is
    /// known by then
    #[arg(long, value_name = "CORE_SECONDS", value_parser = seconds, allow_hyphen_values = true)]
    pub budget: Option<Duration>,
}

impl Effort {
    pub fn begin(self, doing: &'static str, what: String) -> Triage {
        Triage::begin(doing, what, self.jobs, Allowance::new(self.budget, Arc::default()))
    }
}

/// More words for the line of progress.
#[derive(Clone, Default)]
pub struct Remark(Arc<Mutex<String>>);

impl Remark {
    pub fn set(&self, words: String) {
        *self.0.lock().expect("nothing panics while holding it") = format!("; {words}");
    }

    fn get(&self) -> String {
        self.0.lock().expect("nothing panics while holding it").clone()
    }
}

/// Shows the progress of its oracles until it is dropped: by a spinner in a terminal, and otherwise by
/// a line now and then.
pub struct Triage {
    jobs: Jobs,
    allowance: Arc<Allowance>,
    loan: Option<Arc<Loan>>,
    pub remark: Remark,
    display: Option<(Sender<()>, JoinHandle<()>)>,
}

impl Triage {
    pub fn begin(doing: &'static str, what: String, jobs: Jobs, allowance: Allowance) -> Triage {
        let (allowance, (stop, stopped)) = (Arc::new(allowance), mpsc::channel());
        let watched = allowance.clone();
        let remark = Remark::default();
        let shown = remark.clone();
        let display = std::thread::spawn(move || {
            let (spinner, mut next_line) = (show::spinner(doing, what.clone()), FIRST_LINE);
            while stopped.recv_timeout(TICK) == Err(RecvTimeoutError::Timeout) {
                let ((runs, cpu), elapsed) = (watched.used(), spinner.elapsed());
                let line = format!("{what}: {}, {} of CPU", counted(runs, "run"), show::time(cpu));
                let line = line + &shown.get();
                if spinner.is_hidden() && elapsed >= next_line {
                    next_line = elapsed + elapsed.min(LONGEST_SILENCE);
                    note(format_args!("{doing:>12} {line}"));
                }
                spinner.set_message(line);
            }
        });
        Triage { jobs, allowance, loan: None, remark, display: Some((stop, display)) }
    }

    /// The same, but it also uses the cores of this loan.
    pub fn borrowing(mut self, loan: Option<Arc<Loan>>) -> Triage {
        self.loan = loan;
        self
    }

    pub fn oracle(&self, build: &Build) -> Result<BuildOracle> {
        let oracle = self.jobs.oracle(build)?.within(self.allowance.clone());
        Ok(self.loan.iter().fold(oracle, |it, loan| it.borrowing_from(loan.clone())))
    }

    /// How many of the runs so far a farm has made.
    pub fn runs_on_farm(&self) -> u64 {
        self.loan.as_ref().map_or(0, |loan| loan.borrowed().0)
    }

    /// The runs so far, and their CPU time.
    pub fn used(&self) -> (u64, Duration) {
        self.allowance.used()
    }
}

impl Drop for Triage {
    fn drop(&mut self) {
        if let Some((stop, display)) = self.display.take() {
            drop(stop);
            let _ = display.join();
        }
    }
}
