//! Whether the programs that print histories get somewhere once the faults have stopped.
//!
//! Silence must not pass: a client may print nothing until it has a connection, and a thread that
//! is stuck begins no further calls.

use crate::loaded::loaded;
use crate::pack::trial;
use reprise::{NodeId, Setup, Span, Violation};
use std::collections::{BTreeMap, BTreeSet};

pub const LIVENESS: (&str, &str) =
    ("liveness", "Once faults stop, reads and writes succeed again.");
/// The symptom of a run in which the clients gave the checks nothing to judge.
pub const NO_WORK: &str = "no work shown";
/// So many calls of one kind may fail in a row late in the calm. The last may not have had the time.
const FAILURES_MAX: usize = 2;

/// What this check needs to know of a call.
pub struct Attempt {
    /// Its place in the history.
    pub number: usize,
    pub machine: NodeId,
    pub is_write: bool,
    pub at: Span,
    pub ended_at: Option<Span>,
    pub succeeded: bool,
    /// Its process still runs, and has not given up on it by using its ID again.
    pub is_open: bool,
}

impl Attempt {
    fn succeeded_since(&self, time: Span) -> bool {
        self.succeeded && self.ended_at >= Some(time)
    }
}

pub struct Liveness {
    /// The middle of the calm. Every machine must have a call succeed after this.
    recovered_by: Span,
    /// The start of the calm's last quarter. A machine that was failing then must succeed again.
    last_quarter: Span,
    ends_at: Span,
    /// Client programs that have done all that they meant to.
    pub finished: BTreeSet<NodeId>,
    /// Machines that have reached an SDK assertion.
    pub asserted: BTreeSet<NodeId>,
    pub had_faults: bool,
}

impl Liveness {
    pub fn new(setup: &Setup<'_>) -> Liveness {
        let calm = setup.ends_at - setup.calm_at;
        Liveness {
            recovered_by: setup.ends_at - calm / 2,
            last_quarter: setup.ends_at - calm / 4,
            ends_at: setup.ends_at,
            finished: BTreeSet::new(),
            asserted: BTreeSet::new(),
            had_faults: false,
        }
    }

    /// `describe` puts the call with a given number in words.
    pub fn check(
        &self,
        calls: &[Attempt],
        describe: impl Fn(usize) -> String,
    ) -> Result<(), Violation> {
        trial::note_regular_calls(|| self.regular_calls(calls));
        let trial = &loaded().description.trial;
        let is_due = |(_, first_call): &(&u8, &Span)| **first_call < self.recovered_by;
        let expected = trial.first_calls.iter().filter(is_due).map(|(&it, _)| NodeId(it));
        let machines: BTreeSet<_> = calls.iter().map(|it| it.machine).chain(expected).collect();
        for &machine in machines.difference(&self.finished) {
            let own: Vec<&Attempt> = calls.iter().filter(|it| it.machine == machine).collect();
            let Some((symptom, what, since, call)) = self.how_stuck(&own) else { continue };
            let summary = format!("{machine} {what} after {since}, long after the last fault.");
            let evidence = match call {
                Some(call) => format!("Its last such call, {}", describe(call.number)),
                None => "It printed a history in the trial run, which had no faults.".into(),
            };
            return Err(Violation {
                evidence: vec![evidence],
                nodes: vec![machine],
                ..Violation::new(LIVENESS.0, symptom, summary)
            });
        }
        self.check_work_was_shown(calls)
    }

    /// The machines and kinds of call that, once begun, never paused for a quarter of the calm.
    fn regular_calls(&self, calls: &[Attempt]) -> BTreeSet<(u8, bool)> {
        let mut times = BTreeMap::<_, Vec<Span>>::new();
        for call in calls {
            times.entry((call.machine.0, call.is_write)).or_default().push(call.at);
        }
        times.retain(|_, times| {
            times.push(self.ends_at);
            times
                .is_sorted_by(|&earlier, &later| later - earlier < self.ends_at - self.last_quarter)
        });
        times.into_keys().collect()
    }

    /// Whether a call that is still open may have timed out under faults, and be of a kind that
    /// its program had no reason to make again.
    fn may_be_abandoned(&self, call: &Attempt) -> bool {
        let regular = &loaded().description.trial.regular_calls;
        self.had_faults
            && call.at < self.recovered_by
            && !regular.contains(&(call.machine.0, call.is_write))
    }

    /// The symptom, what did not happen and since when, and the call that shows it.
    fn how_stuck<'a>(
        &self,
        calls: &[&'a Attempt],
    ) -> Option<(&'static str, &'static str, Span, Option<&'a Attempt>)> {
        let (since, last) = (self.recovered_by, calls.last().copied());
        if calls.iter().all(|call| call.ended_at.unwrap_or(call.at) < since) {
            return Some(("no calls", "made or ended no call", since, last));
        }
        if !calls.iter().any(|call| call.succeeded_since(since)) {
            return Some(("calls stuck", "had no call succeed", since, last));
        }
        let kinds = [
            (true, "writes stuck", "had no write succeed"),
            (false, "reads stuck", "had no read succeed"),
        ];
        kinds.into_iter().find_map(|(is_write, symptom, what)| {
            let calls: Vec<_> =
                calls.iter().copied().filter(|it| it.is_write == is_write).collect();
            Some((symptom, what, self.stuck_since(&calls)?, calls.last().copied()))
        })
    }

    /// Since when these calls, which are of one kind, have been tried without success.
    fn stuck_since(&self, calls: &[&Attempt]) -> Option<Span> {
        let failing = calls.iter().rev().take_while(|call| !call.succeeded);
        let keeps_failing =
            failing.clone().filter(|call| call.at >= self.recovered_by).count() > FAILURES_MAX;
        let began_in_time = |call: &&&Attempt| call.at < self.last_quarter;
        let none_since = |time: &Span| !calls.iter().any(|call| call.succeeded_since(*time));
        let is_stuck = |call: &&Attempt| call.is_open && !self.may_be_abandoned(call);
        let is_overdue = failing.filter(began_in_time).any(|call| is_stuck(call) || keeps_failing);
        (Some(self.recovered_by).filter(|_| is_overdue || keeps_failing).filter(none_since))
            .or(Some(self.last_quarter).filter(|_| is_overdue).filter(none_since))
    }

    /// A client that prints no history is a helper, which is fine only while something else shows
    /// that the system serves. One that ends may have met nothing but faults.
    fn check_work_was_shown(&self, calls: &[Attempt]) -> Result<(), Violation> {
        let description = &loaded().description;
        let mut clients = (description.nodes..description.machines.len() as u8).map(NodeId);
        if description.redis.is_some()
            || calls.iter().any(|call| call.succeeded)
            || clients.clone().any(|client| self.asserted.contains(&client))
        {
            return Ok(());
        }
        let should_have_succeeded = |client: &NodeId| {
            !self.finished.contains(client)
                || !self.had_faults && calls.iter().any(|call| call.machine == *client)
        };
        let Some(client) = clients.find(should_have_succeeded) else { return Ok(()) };
        let summary = format!(
            "No call succeeded, and the client {client} reached no assertion, so nothing shows \
             that the system serves. Check the address that the client uses, and that it prints \
             and flushes its history."
        );
        let symptom = if calls.is_empty() { NO_WORK } else { "calls stuck" };
        Err(Violation { nodes: vec![client], ..Violation::new(LIVENESS.0, symptom, summary) })
    }
}
