//! Whether the programs that print histories get somewhere once the faults have stopped.
//!
//! Silence must not pass: a client may print nothing until it has a connection, and a thread that
//! is stuck begins no further calls.
//!
//! A system that fails this check may only be slow, so the calm is doubled and the check made again,
//! up to a limit. That excuses nothing: what was stuck at the first check must succeed in the end.
//!
//! Without a history, a lack of input fails a run here, and [`super::recovery`] has what passes it.

use super::recovery::PROOF_WITHIN;
use crate::finally;
use crate::loaded::loaded;
use crate::pack::trial;
use crate::runbook::OPERATOR;
use reprise::history::Recorder;
use reprise::{NodeId, Setup, Span, Violation};
use std::collections::{BTreeMap, BTreeSet};

pub const LIVENESS: (&str, &str) =
    ("liveness", "Once faults stop, reads and writes succeed again.");
/// The symptom of a run in which the clients gave the checks nothing to judge.
pub const NO_WORK: &str = "no work shown";
pub const NO_REPLIES: &str = "no replies";
const GOT_NO_REPLIES: &str = "got no more replies, unlike without faults";
/// So many calls of one kind may fail in a row late in the calm. The last may not have had the time.
const FAILURES_MAX: usize = 2;
const LENGTHENING_MIN: Span = Span::millis(100);

/// What this check needs to know of a call.
struct Attempt {
    /// Its place in the history.
    number: usize,
    machine: NodeId,
    is_write: bool,
    at: Span,
    ended_at: Option<Span>,
    succeeded: bool,
    /// Its process still runs, and has not given up on it by using its ID again.
    is_open: bool,
}

impl Attempt {
    fn succeeded_since(&self, time: Span) -> bool {
        self.succeeded && self.ended_at >= Some(time)
    }
}

/// When a client program exited with success.
#[derive(Clone, Copy)]
pub struct Finish {
    pub at: Span,
    pub since_boot: Span,
}

pub struct Liveness {
    pub calm_at: Span,
    /// The middle and the end of the calm, before it was lengthened.
    pub first_deadline: Span,
    first_end: Span,
    /// The middle of the calm. Every machine must have a call succeed after this.
    pub recovered_by: Span,
    /// The start of the calm's last quarter. A machine that was failing then must succeed again.
    last_quarter: Span,
    ends_at: Span,
    /// The time from the boot to `ends_at`, for comparisons with the trial run.
    pub length: Span,
    pub finished: BTreeMap<NodeId, Finish>,
    /// When each machine last got input from another.
    pub received: BTreeMap<NodeId, Span>,
    /// Machines that have reached an SDK assertion which judges such input.
    asserted: BTreeSet<NodeId>,
    pub had_faults: bool,
    /// The run's template, if it has no last command and so its drivers must show recovery.
    pub driving_template: Option<&'static str>,
    /// When a test command last got input, even from its own machine.
    command_received: Option<Span>,
}

fn clients() -> impl Iterator<Item = NodeId> {
    let description = &loaded().description;
    (description.nodes..description.machines.len() as u8)
        .map(NodeId)
        .filter(|&node| super::exits::is_client(node) && !finally::is_command(node))
}

impl Liveness {
    pub fn new(setup: &Setup<'_>) -> Liveness {
        let calm = setup.ends_at - setup.calm_at;
        Liveness {
            calm_at: setup.calm_at,
            first_deadline: setup.ends_at - calm / 2,
            first_end: setup.ends_at,
            length: setup.ends_at,
            recovered_by: setup.ends_at - calm / 2,
            last_quarter: setup.ends_at - calm / 4,
            ends_at: setup.ends_at,
            finished: BTreeMap::new(),
            received: BTreeMap::new(),
            asserted: BTreeSet::new(),
            had_faults: false,
            driving_template: None,
            command_received: None,
        }
    }

    pub fn note_input_of_command(&mut self, now: Span) {
        self.command_received = Some(now);
    }

    pub fn has_command_input(&self) -> bool {
        self.command_received.is_some()
    }

    /// Notes whether a template's commands have had input since some time, if this is a trial.
    pub fn note_template(&self, template: &str, since: Span) {
        if self.command_received >= Some(since) {
            trial::note(|trial| trial.served_templates.insert(template.into()));
        }
    }

    /// An assertion that comes before any input says nothing about replies, unless it follows one
    /// when there are no faults. An SDK does not report it again when it does so here.
    pub fn note_assertion(&mut self, machine: NodeId, message: &str) {
        let assertion = (machine.0, message.to_string());
        if self.received.contains_key(&machine)
            || loaded().description.trial.judged_replies.contains(&assertion)
        {
            self.asserted.insert(machine);
            trial::note(|trial| trial.judged_replies.insert(assertion));
        }
    }

    fn has_judged_reply(&self, machine: NodeId) -> bool {
        self.asserted.contains(&machine) && self.received.contains_key(&machine)
    }

    /// Doubles the calm, or makes it as long as `limit`. Gives the time added, if there is any.
    pub fn lengthen(&mut self, now: Span, limit: Span) -> Option<Span> {
        let calm = now - self.calm_at;
        let more = calm.max(LENGTHENING_MIN).min(limit.saturating_sub(calm));
        (more > Span::ZERO).then(|| {
            self.ends_at = now + more;
            self.recovered_by = self.ends_at - (calm + more) / 2;
            self.last_quarter = self.ends_at - (calm + more) / 4;
            more
        })
    }

    pub fn check(&self, recorder: &Recorder) -> Result<(), Violation> {
        let history = recorder.history();
        let attempts = history.calls().iter().enumerate().map(|(number, call)| Attempt {
            number,
            machine: recorder.node(number),
            is_write: history.is_write(number),
            at: call.began_at(),
            ended_at: call.ended_at(),
            succeeded: call.succeeded(),
            is_open: call.is_open,
        });
        let calls = &Vec::from_iter(attempts.filter(|it| history.client(it.number) != OPERATOR));
        trial::note(|trial| {
            let running = clients().filter(|client| !self.finished.contains_key(client));
            trial.running_until = running.map(|client| (client.0, self.length)).collect();
            let served = clients().filter(|&it| self.has_judged_reply(it) && self.is_served(it));
            let silent = served.filter(|&it| calls.iter().all(|call| call.machine != it));
            trial.served_clients = silent.map(|it| it.0).collect();
            trial.regular_calls = self.regular_calls(calls);
            (trial.had_late_input, trial.showed_work) =
                (self.has_late_input(), self.shows_work(calls));
        });
        let trial = &loaded().description.trial;
        let due_by = self.length - (self.ends_at - self.recovered_by);
        let is_due = |(_, first_call): &(&u8, &Span)| **first_call < due_by;
        let expected = trial.first_calls.iter().filter(is_due).map(|(&it, _)| NodeId(it));
        let machines: BTreeSet<_> = calls.iter().map(|it| it.machine).chain(expected).collect();
        for machine in machines {
            let own: Vec<&Attempt> = calls.iter().filter(|it| it.machine == machine).collect();
            let stuck = match self.finished.get(&machine) {
                None => self.how_stuck(&own, self.recovered_by, self.last_quarter),
                // A client must not pass by running out of attempts while the calm is lengthened.
                Some(finish) if finish.at > self.first_end => self.how_stuck(
                    &own,
                    self.first_deadline,
                    (self.first_deadline + self.first_end) / 2,
                ),
                Some(_) => None,
            };
            let Some((symptom, what, since, call)) = stuck else { continue };
            let summary = format!("{machine} {what} after {since}, long after the last fault.");
            let evidence = match call {
                Some(call) => format!("Its last such call, {}", history.describe(call.number)),
                None => "It printed a history in the trial run, which had no faults.".into(),
            };
            return Err(Violation {
                evidence: vec![evidence],
                nodes: vec![machine],
                ..Violation::new(LIVENESS.0, symptom, summary)
            });
        }
        if loaded().description.ready_made.is_some() {
            return Ok(());
        }
        if let Some(template) = self.driving_template.filter(|_| calls.is_empty()) {
            self.check_drivers_are_served(template)?;
        } else {
            self.check_work_was_shown(calls)?;
            self.check_work_went_on(calls)?;
        }
        self.check_each_client_is_served()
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
            && call.at < self.first_deadline
            && !regular.contains(&(call.machine.0, call.is_write))
    }

    /// The symptom, what did not happen and since when, and the call that shows it.
    fn how_stuck<'a>(
        &self,
        calls: &[&'a Attempt],
        since: Span,
        last_quarter: Span,
    ) -> Option<(&'static str, &'static str, Span, Option<&'a Attempt>)> {
        let last = calls.last().copied();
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
            Some((
                symptom,
                what,
                self.stuck_since(&calls, since, last_quarter)?,
                calls.last().copied(),
            ))
        })
    }

    /// Since when these calls, which are of one kind, have been tried without success.
    fn stuck_since(&self, calls: &[&Attempt], since: Span, last_quarter: Span) -> Option<Span> {
        let failing = calls.iter().rev().take_while(|call| !call.succeeded);
        let keeps_failing =
            failing.clone().filter(|call| call.at >= self.first_deadline).count() > FAILURES_MAX;
        let began_in_time = |call: &&&Attempt| call.at < last_quarter;
        let none_since = |time: &Span| !calls.iter().any(|call| call.succeeded_since(*time));
        let is_stuck = |call: &&Attempt| call.is_open && !self.may_be_abandoned(call);
        let is_overdue = failing.filter(began_in_time).any(|call| is_stuck(call) || keeps_failing);
        (Some(since).filter(|_| is_overdue || keeps_failing).filter(none_since)).or(Some(
            last_quarter,
        )
        .filter(|_| is_overdue)
        .filter(none_since))
    }

    fn is_served(&self, client: NodeId) -> bool {
        self.received.get(&client) >= Some(&self.recovered_by)
    }

    /// A client that ends in good time has no need of further replies.
    fn is_starved(&self, client: NodeId) -> bool {
        let had_no_input = self.received.get(&client) < Some(&self.first_deadline);
        !self.is_served(client)
            && self.finished.get(&client).is_none_or(|it| it.at > self.first_end && had_no_input)
    }

    fn has_late_input(&self) -> bool {
        clients().any(|client| self.is_served(client))
    }

    /// Assertions stand in for one machine's history, so replies to another excuse nothing.
    fn check_each_client_is_served(&self) -> Result<(), Violation> {
        let mut expected = loaded().description.trial.served_clients.iter().copied().map(NodeId);
        let starved = expected.find(|&it| self.is_starved(it));
        starved.map_or(Ok(()), |client| Err(self.unserved(client, NO_REPLIES, GOT_NO_REPLIES)))
    }

    fn unserved(&self, client: NodeId, symptom: &str, what: &str) -> Violation {
        let since = self.recovered_by;
        let summary =
            format!("Nothing shows that the system serves after {since}: {client} {what}.");
        Violation { nodes: vec![client], ..Violation::new(LIVENESS.0, symptom, summary) }
    }

    fn are_commands_served(&self) -> bool {
        let of_clients = clients().filter_map(|client| self.received.get(&client));
        of_clients.chain(&self.command_received).any(|&at| at >= self.recovered_by)
    }

    /// How long a singleton may be run again for a reply, if it has to be.
    pub fn patience_for_encore(&self, singleton: &str) -> Option<Span> {
        let (description, calm) = (&loaded().description, self.first_end - self.calm_at);
        match trial::note(|_| ()) {
            _ if self.are_commands_served() => None,
            Some(()) => self.command_received.and(Some(PROOF_WITHIN)),
            None => (description.trial.served_templates.contains(singleton))
                .then(|| PROOF_WITHIN + description.recover_within.saturating_sub(calm)),
        }
    }

    /// Drivers tolerate errors, so the sign of life is input, if they had that without faults.
    /// `template` may also be the path of a singleton.
    pub fn check_drivers_are_served(&self, template: &str) -> Result<(), Violation> {
        if self.are_commands_served() {
            self.note_template(template, self.recovered_by);
        } else if loaded().description.trial.served_templates.contains(template) {
            let summary = format!(
                "Nothing shows that the system serves after {}: the commands of `{template}` got no \
                 more replies, unlike without faults.",
                self.recovered_by
            );
            let violation = Violation::new(LIVENESS.0, NO_REPLIES, summary);
            return Err(Violation { nodes: clients().collect(), ..violation });
        }
        Ok(())
    }

    /// The nodes' assertions are enough only if every client was a command that has ended. Clients
    /// that get replies may also leave the judging to final commands.
    fn shows_work(&self, calls: &[Attempt]) -> bool {
        calls.iter().any(|call| call.succeeded)
            || finally::commands().next().is_some()
                && calls.is_empty()
                && clients().any(|it| self.received.contains_key(&it))
            || clients().any(|client| self.asserted.contains(&client))
            || !self.asserted.is_empty() && clients().all(|it| self.finished.contains_key(&it))
    }

    /// A client that prints no history is a helper, which is fine only while something else shows
    /// that the system serves. One that ends may have met nothing but faults, if all was well
    /// without them.
    fn check_work_was_shown(&self, calls: &[Attempt]) -> Result<(), Violation> {
        let may_blame_faults = self.had_faults && loaded().description.trial.showed_work;
        let is_excused = |client: &NodeId| may_blame_faults && self.finished.contains_key(client);
        let client = clients().find(|it| !is_excused(it)).filter(|_| !self.shows_work(calls));
        let Some(client) = client else { return Ok(()) };
        let summary = format!(
            "No call succeeded, and the client {client} reached no assertion after a reply, so \
             nothing shows that the system serves. Check the address that the client uses, and \
             that it prints and flushes its history."
        );
        let symptom = if calls.is_empty() { NO_WORK } else { "calls stuck" };
        Err(Violation { nodes: vec![client], ..Violation::new(LIVENESS.0, symptom, summary) })
    }

    /// An SDK reports an assertion only once, so without a history the sign of life is input. A
    /// client that ends while it was still running in the trial run has given up.
    fn check_work_went_on(&self, calls: &[Attempt]) -> Result<(), Violation> {
        let trial = &loaded().description.trial;
        let has_history = !calls.is_empty() || !trial.first_calls.is_empty();
        if calls.iter().any(|call| call.succeeded_since(self.recovered_by))
            || !has_history && self.has_late_input()
        {
            return Ok(());
        }
        let failure = |client: NodeId| {
            let until = trial.running_until.get(&client.0)?;
            let (symptom, what) = match self.finished.get(&client) {
                Some(Finish { at, since_boot }) if since_boot < until => (
                    "client gave up",
                    format!(
                        "exited at {at}, which it did not do without faults. It must keep trying"
                    ),
                ),
                _ if !has_history && trial.had_late_input && self.is_starved(client) => {
                    (NO_REPLIES, GOT_NO_REPLIES.into())
                }
                _ => return None,
            };
            Some(self.unserved(client, symptom, &what))
        };
        clients().find_map(failure).map_or(Ok(()), Err)
    }
}
