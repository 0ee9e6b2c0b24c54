//! Checks of transactions, ledgers, sets, queues, logs and registers, from what clients saw.
//!
//! A system states its [`Promises`], lists [`Promises::properties`] in its spec, and gives each call
//! and each result to a [`Recorder`] as a line. `docs/reprise/histories.md` defines the lines.

mod linearizable;
mod model;

pub use reprise_history::*;

use crate::{Inspector, Operation, Setup};
use reprise_host::NodeId;
use reprise_plan::{Catalog, FaultKind, PlanError, Violation};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;

/// A run's history, which turns anomalies into violations that lead back to their events.
pub struct Recorder {
    history: History,
    calm_at: Span,
    /// By call, the node and the event of its latest line.
    places: Vec<(NodeId, u64)>,
    /// Each line's time and call.
    lines: Vec<(Span, CallId)>,
    /// The calls that ended while the plan's clock stood still, each with its time since the boot.
    ended_in_set_up: Vec<(CallId, Span)>,
    /// Faults that the plan does not list.
    further_faults: Vec<Fault>,
    /// What the checks made of these lines, if they have been asked.
    report: Option<Report>,
}

impl Recorder {
    /// An empty history.
    pub fn new(setup: &Setup<'_>, promises: Promises) -> Result<Recorder, PlanError> {
        let history = History::new(promises).map_err(|problem| PlanError {
            field: "promises".into(),
            problem: problem.to_string(),
        })?;
        Ok(Recorder::of(history, setup.calm_at))
    }

    fn of(history: History, calm_at: Span) -> Recorder {
        let (places, lines, ended_in_set_up, further_faults, report) = Default::default();
        Recorder { history, calm_at, places, lines, ended_in_set_up, further_faults, report }
    }

    /// What has been recorded.
    pub fn history(&self) -> &History {
        &self.history
    }

    /// The machine that was named with a call's latest line.
    pub fn node(&self, call: CallId) -> NodeId {
        self.places[call].0
    }

    /// Every call, for [`System::service`](crate::System::service). Lines name no node, so clients
    /// must leave a faulty one within the system's limits.
    pub fn operations(&self) -> Vec<Operation> {
        let operation = |(call, &(_, event)): (&Call, _)| Operation {
            kind: "calls",
            node: None,
            sent_at: call.began_at(),
            ended_at: call.ended_at(),
            has_succeeded: call.succeeded(),
            event,
        };
        self.history.calls().iter().zip(&self.places).map(operation).collect()
    }

    /// Takes one of a client's lines, such as `7 add fruit fig` or `7 ok`, and gives its call.
    /// `node` is the machine to name if the call turns out wrong.
    pub fn record(
        &mut self,
        world: &dyn Inspector,
        client: impl Display,
        node: NodeId,
        line: &str,
    ) -> Result<&Call, Violation> {
        self.record_of_process(world, &client.to_string(), 0, node, line)
    }

    /// The same for a client with several processes, each with its own IDs, sessions and readers.
    pub fn record_of_process(
        &mut self,
        world: &dyn Inspector,
        client: &str,
        process: u32,
        node: NodeId,
        line: &str,
    ) -> Result<&Call, Violation> {
        let id = self.history.record_of_process(client, process, world.now(), line).map_err(
            |problem| {
                let summary = format!("{client} printed `history: {line}`, but {problem}.");
                Violation {
                    nodes: vec![node],
                    events: vec![world.event_number()],
                    at: Some(world.now()),
                    ..Violation::new(Violation::UNSUPPORTED, "malformed history", summary)
                }
            },
        )?;
        let (call, place) = (&self.history.calls()[id], (node, world.event_number()));
        self.places.resize(self.history.calls().len(), place);
        self.places[id] = place;
        self.lines.push((call.ended_at().unwrap_or(call.began_at()), id));
        if call.ended_at() == Some(Span::ZERO) {
            self.ended_in_set_up.push((id, world.since_boot()));
        }
        self.report = None;
        Ok(call)
    }

    /// Counts something that the plan does not list as a fault, for [`Promises::may_lose`].
    pub fn note_fault(&mut self, kind: FaultKind, at: Span) {
        self.further_faults.push(Fault { kind: kind.name().into(), from: at, until: at });
        self.report = None;
    }

    /// Ends a client's sessions and readers. Its open calls stay unanswered.
    pub fn restart(&mut self, client: impl Display) {
        self.history.restart(&client.to_string());
    }

    /// Makes every check, for [`System::finish`](crate::System::finish).
    pub fn finish(&mut self, world: &dyn Inspector) -> Result<(), Violation> {
        self.check_so_far(world)?;
        self.check_all_was_tested(world)
    }

    /// Looks for anomalies, which is sound at any point of a run.
    pub fn check_so_far(&mut self, world: &dyn Inspector) -> Result<(), Violation> {
        self.report(world);
        self.history.promises().terms().iter().for_each(|term| world.note_check(term));
        for anomaly in self.report.iter().flat_map(|report| &report.anomalies) {
            world.reported(Err(self.violation(anomaly)))?;
            if world.reports(anomaly.property) {
                let behind = self.history.anomalies_behind(anomaly, &self.faults(world));
                for other in &behind.anomalies {
                    world.reported(Err(self.violation(other)))?;
                }
                if !behind.unchecked.is_empty() {
                    world.note_excuse(&Catalog::UNCHECKED_HISTORY[Catalog::EXCUSED.len()..]);
                }
            }
        }
        if self.history.promises().registers.is_some() {
            return Ok(());
        }
        // The search takes restores into account by itself, and more strictly.
        let faults = Faults { rolled_back: Vec::new(), ..self.faults(world) };
        let goes_past = |violation: Violation| {
            let is_sought = world.reports(&violation.property);
            world.reported(Err(violation)).map(|()| is_sought)
        };
        linearizable::check(self, &faults, world.allowed_losses(), &goes_past)
    }

    /// Fails as `unsupported` if some promise has had nothing to check, such as a final read.
    pub fn check_all_was_tested(&mut self, world: &dyn Inspector) -> Result<(), Violation> {
        let unchecked = self.report(world).unchecked.iter().find(|it| world.reports(it.property));
        let Some(Unchecked { property, reason }) = unchecked else { return Ok(()) };
        let summary = format!(
            "The promise of `{property}` was not checked, so the run is unsupported: {reason}."
        );
        Err(Violation::new(Violation::UNSUPPORTED, &format!("{property} not checked"), summary))
    }

    /// Adds counts of the calls.
    pub fn stats(&self, stats: &mut BTreeMap<String, u64>) {
        let calls = self.history.calls();
        let succeeded = (0..calls.len()).filter(|&id| calls[id].succeeded());
        let counts = [
            ("ops_ok", succeeded.clone().count()),
            ("writes_acked", succeeded.filter(|&id| self.history.is_write(id)).count()),
            ("ops_unanswered", calls.iter().filter(|call| call.ended_at().is_none()).count()),
        ];
        for (name, count) in counts {
            *stats.entry(name.into()).or_default() += count as u64;
        }
        if let Some(Report { balances_only_bounded: count @ 1.., .. }) = self.report {
            stats.insert("balances_only_bounded".into(), count);
        }
    }

    fn report(&mut self, world: &dyn Inspector) -> &Report {
        let report = self.report.take().unwrap_or_else(|| {
            let set_up = world.since_boot().saturating_sub(world.now());
            for &(call, ended) in &self.ended_in_set_up {
                self.history.backdate(call, set_up.saturating_sub(ended));
            }
            self.history.check_beside_search(&self.faults(world))
        });
        self.report.insert(report)
    }

    fn faults(&self, world: &dyn Inspector) -> Faults {
        let fired = world.fired_faults();
        // An operator's step or a slow stop may keep nodes down well into the calm.
        let is_slow = |kind| matches!(kind, FaultKind::Operator | FaultKind::Terminate);
        let slow = fired.iter().filter(|it| is_slow(it.action.kind()));
        let calm_at = slow.map(|it| it.until).fold(self.calm_at, Span::max);
        let struck = fired.iter().map(|fired| Fault {
            kind: fired.action.kind().name().into(),
            from: fired.from,
            until: fired.until,
        });
        let restores = world.allowed_losses().iter();
        let rolled_back = restores.map(|it| it.since..=it.until.unwrap_or(world.now())).collect();
        Faults {
            calm_at,
            struck: struck.chain(self.further_faults.iter().cloned()).collect(),
            rolled_back,
        }
    }

    fn violation(&self, anomaly: &Anomaly) -> Violation {
        let places = anomaly.calls.iter().map(|&id| self.places[id]);
        let calls = anomaly.calls.iter().map(|&id| &self.history.calls()[id]);
        Violation {
            evidence: anomaly.evidence.clone(),
            nodes: BTreeSet::from_iter(places.clone().map(|it| it.0)).into_iter().collect(),
            events: places.map(|it| it.1).collect(),
            at: calls.map(|call| call.ended_at().unwrap_or(call.began_at())).max(),
            ..Violation::new(anomaly.property, anomaly.name, &anomaly.summary)
        }
    }
}
