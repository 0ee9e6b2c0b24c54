//! Checking many plans at once, with the result that one job would have got.

use crate::runner::{Build, Input, Run, Runner};
use crate::test::error::Error;
use reprise_plan::{Outcome, Plan};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

/// One run of a test.
pub struct Case {
    /// Such as `seed 7`.
    pub name: String,
    pub plan: Plan,
}

pub enum Verdict {
    /// Each case's outcome, in order.
    Passed(Vec<Outcome>),
    /// The first case in order that failed.
    Failed(Box<(Case, Run)>),
}

/// Checks the cases numbered from zero up to `count`, each of which `make` spells out.
pub fn check(
    build: &Build,
    jobs: usize,
    count: usize,
    make: impl Fn(&mut Runner, usize) -> Result<Case, Error> + Sync,
) -> Result<Verdict, Error> {
    allow_more_open_files();
    let check_one = |runner: &mut Runner, number| -> Result<(Case, Run), Error> {
        let case = make(runner, number)?;
        let run = runner.check(&Input::Plan(&case.plan)).map_err(Error::blaming(&case.name))?;
        Ok((case, run))
    };
    let (next, end) = (AtomicUsize::new(0), AtomicUsize::new(count));
    let work = || {
        let (mut runner, mut done) = (Runner::new(build), Vec::new());
        loop {
            let number = next.fetch_add(1, SeqCst);
            if number >= end.load(SeqCst) {
                return done;
            }
            let result = check_one(&mut runner, number);
            if !result.as_ref().is_ok_and(|(_, run)| run.failure.is_none()) {
                end.fetch_min(number, SeqCst);
            }
            done.push((number, result));
        }
    };
    let mut done: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..jobs.min(count)).map(|_| scope.spawn(work)).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("a job panicked")).collect()
    });
    done.sort_by_key(|&(number, _)| number);

    let mut outcomes = Vec::new();
    for (_, result) in done {
        match result? {
            (_, Run { failure: None, outcome: Some(outcome), .. }) => outcomes.push(outcome),
            failed => return Ok(Verdict::Failed(Box::new(failed))),
        }
    }
    Ok(Verdict::Passed(outcomes))
}

/// Each job of each test has several processes, which soon need more than the customary 1,024.
fn allow_more_open_files() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}
