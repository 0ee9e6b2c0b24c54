//! An executor's two parts in a loan of cores: as a helper, and as the borrower.

use super::Equipment;
use super::process::{LeaseError, Report};
use crate::api::{
    Assignment, End, Key, LOAN_BEAT, LentRun, LoanReply, LoanRequest, ORDER_BYTES_MAX, Order,
};
use crate::{Cores, Loan};
use reprise_driver::runner::{Build, Runner};
use reprise_driver::triage::{Allowance, BuildOracle, TriageError};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

/// A helper gives its core back after this long with no order.
const IDLE_MAX: Duration = Duration::from_millis(1500);
/// After this long it does so anyway, in case another user is now due the core.
const TURN: Duration = Duration::from_secs(10);
/// Shrinking seldom has more than eight candidates that are worth running at once.
const BORROWED: Cores = Cores { own: 1, wanted: 7, after: Duration::from_secs(1) };
const TICK: Duration = Duration::from_millis(100);

/// Makes the runs that a loan's borrower orders.
pub fn help(
    &Assignment { lease, ref goal, .. }: &Assignment,
    (key, equipment): (&Key, &Equipment),
    runners: &mut [&mut Runner],
    report: &mut Report,
) -> Result<End, LeaseError> {
    let client = equipment.farm.connect(key)?;
    let ((_alive, ended), beating) = (mpsc::channel::<()>(), client.clone());
    std::thread::spawn(move || {
        while ended.recv_timeout(LOAN_BEAT) == Err(RecvTimeoutError::Timeout) {
            let _ = beating.about_loan(&LoanRequest::Alive(lease));
        }
    });
    // A gate borrows only to judge.
    let charge =
        if goal.base.is_some() { Report::charge_judging } else { Report::charge_shrinking };
    let (began, mut last_run, mut answer) = (Instant::now(), Instant::now(), None);
    while began.elapsed() < TURN && last_run.elapsed() < IDLE_MAX {
        match client.about_loan(&LoanRequest::Next(lease, answer.take())) {
            Ok(LoanReply::Order((number, order))) => {
                // The borrower gets no run if there is an error, and meets that for itself.
                let run = serde_json::from_str(&order).ok().and_then(|order: Order| {
                    let runner = runners.iter_mut().find(|it| *it.build().id() == order.build)?;
                    order.mode.run(runner, &order.plan).ok()
                });
                run.iter().for_each(|run| charge(report, run.cpu));
                let run = run.map(|run| LentRun { worker: equipment.worker, run });
                let text = run.and_then(|run| serde_json::to_string(&run).ok());
                answer = text.filter(|it| it.len() <= ORDER_BYTES_MAX).map(|it| (number, it));
                last_run = Instant::now();
                report.send_if_due()?;
            }
            Ok(LoanReply::NotRun) | Err(_) => return Ok(End::Done),
            Ok(_) => {}
        }
    }
    let _ = client.about_loan(&LoanRequest::Leave(lease, answer));
    Ok(if last_run.elapsed() < IDLE_MAX { End::Yielded } else { End::Done })
}

/// What a job's runs may use.
pub struct Limit {
    pub time: Duration,
    /// On all cores together.
    pub cpu: Option<Duration>,
}

/// Does some triage with an oracle for each of these builds, on this core and on any that the farm
/// lends. It reports the cost as it goes.
pub fn triage<T: Send, const BUILDS: usize>(
    builds: [&Build; BUILDS],
    (equipment, limit): (&Equipment, Limit),
    report: &mut Report,
    work: impl FnOnce([BuildOracle; BUILDS]) -> Result<T, TriageError> + Send,
) -> Result<Result<T, TriageError>, LeaseError> {
    let client = equipment.loan.as_ref().map(|key| equipment.farm.connect(key)).transpose()?;
    let loan = client.map(|client| Loan::take_over(client, BORROWED));
    let stop = Arc::new(AtomicBool::new(limit.time.is_zero()));
    let allowance = Arc::new(Allowance::new(limit.cpu, Arc::clone(&stop)));
    let mut oracles = Vec::new();
    for build in builds {
        let oracle = BuildOracle::new(build, 1)?.within(Arc::clone(&allowance));
        oracles.push(loan.iter().fold(oracle, |it, loan| it.borrowing_from(loan.clone())));
    }
    let oracles = oracles.try_into().unwrap_or_else(|_| unreachable!("there is one for each"));
    let (began, mut charged, (sender, done)) = (Instant::now(), Duration::ZERO, mpsc::channel());
    std::thread::scope(|scope| {
        scope.spawn(move || sender.send(work(oracles)));
        loop {
            let result = done.recv_timeout(TICK);
            // Helpers report their own.
            let borrowed = loan.as_ref().map_or(Duration::ZERO, |it| it.borrowed().1);
            let due = allowance.used().1.saturating_sub(borrowed + charged);
            report.charge_shrinking(due);
            charged += due;
            let sent = report.send_if_due();
            stop.fetch_or(sent.is_err() || began.elapsed() >= limit.time, Relaxed);
            match sent.map(|()| result)? {
                Err(RecvTimeoutError::Timeout) => {}
                result => return Ok(result?),
            }
        }
    })
}
