//! Hands what the programs print, and how they end, to the checks that it concerns.

use super::Programs;
use crate::checks::assertions::{self, Assertion};
use crate::checks::exits::is_client;
use crate::checks::liveness::Finish;
use crate::checks::recovery::Witness;
use crate::composer::{self, Phase};
use crate::finally;
use crate::hooks::HookReport;
use crate::loaded::loaded;
use crate::node::{AFTER_START, BEFORE_STOP, GUEST, Pending, READY_CHECK, STATUS};
use crate::pack::trial;
use crate::readiness::Condition;
use crate::runbook::OPERATOR;
use crate::unused::UnusedInput;
use reprise::{Inspector, NodeId, Observation, Violation};
use reprise_host::SiteKind;
use reprise_linux::{HISTORY_PREFIX, LongComputation, Origin, Report, Stream, Writer};
use reprise_plan::{Catalog, Departure, FaultKind};

fn counts_in_encore(report: &Report) -> bool {
    matches!(
        report,
        Report::CommandReceived { .. } | Report::CommandEnded { .. } | Report::Unsupported { .. }
    )
}

/// Whether a node that has exited with success is a job, such as one that makes a bucket. A server
/// may exit so too after a fault, and must then be started again.
fn has_done_its_work(node: NodeId) -> bool {
    let description = &loaded().description;
    description.machines[node.index()].may_finish
        && !is_client(node)
        && (trial::note(|trial| trial.finished_nodes.insert(node.0)).is_some()
            || description.trial.finished_nodes.contains(&node.0))
}

impl Programs {
    pub(super) fn check(
        &mut self,
        world: &dyn Inspector,
        seen: Observation<'_>,
    ) -> Result<(), Violation> {
        self.exits.check_logs(world, true)?;
        if self.readiness.is_ready() {
            self.exits.end_set_up();
        }
        if let Observation::Emitted { node, event } = seen
            && let Some(Report::Exited { terminated, .. } | Report::Killed { terminated, .. }) =
                event.downcast_ref()
        {
            self.pending.borrow_mut().has_ended = true;
            if !self.is_from_tool {
                self.pending.borrow_mut().stops.finish(node, *terminated);
            }
        }
        let is_encore = self.pending.borrow().is_in_encore();
        match seen {
            Observation::Emitted { node, event } if let Some(hook) = event.downcast_ref() => {
                self.read_hook(world, node, hook, is_encore)
            }
            Observation::Emitted { node, event }
                if is_encore
                    && let Some(Report::Line { text, writer, .. }) = event.downcast_ref() =>
            {
                if assertions::is_record(text)
                    && let Ok(assertion) = Assertion::parse(text)
                    && assertion.is_met()
                {
                    self.note_met_assertion(world.now(), node, writer, &assertion);
                }
                Ok(())
            }
            Observation::Emitted { event, .. }
                if is_encore && !event.downcast_ref().is_some_and(counts_in_encore) =>
            {
                Ok(())
            }
            Observation::Booting(node) => {
                self.exits.booting(world, node);
                self.history.restart(node);
                self.stray_lines.booting(node);
                self.pending.borrow_mut().roles.booting(node);
                self.pending.borrow_mut().composer.lose_commands_of(node);
                self.end_stop(world, node);
                Ok(())
            }
            Observation::Down { node, .. } => {
                self.end_stop(world, node);
                self.pending.borrow_mut().composer.lose_commands_of(node);
                let finishes_upgrade =
                    loaded().description.finish_upgrades && world.now() == self.liveness.calm_at;
                if finishes_upgrade {
                    self.history.note_fault(FaultKind::Upgrade, world.now());
                }
                self.exits.report_exception_of(node)
            }
            Observation::Emitted { node, event }
                if let Some(computation) = event.downcast_ref::<LongComputation>() =>
            {
                self.computations.begin(node, computation);
                Ok(())
            }
            Observation::Emitted { node, event } => match event.downcast_ref() {
                Some(Report::Line { stream: Stream::Captured, text, .. }) => {
                    self.pending.borrow_mut().roles.read_status(node, text);
                    Ok(())
                }
                Some(&Report::CommandEnded { tag: STATUS, code }) => {
                    self.pending.borrow_mut().roles.end_status(node, code == 0);
                    Ok(())
                }
                Some(&Report::CommandEnded { tag: READY_CHECK, code }) => {
                    if crate::node::has_standing_check(node) {
                        let Pending { checking, cluster, lifecycles, .. } =
                            &mut *self.pending.borrow_mut();
                        checking.remove(&node);
                        cluster.set_in_service(node, code == 0 && !lifecycles.is_stopping(node));
                    }
                    match code {
                        0 if self.pending.borrow().requests.to_check.contains(&node) => {
                            self.proofs.note(Witness::ReadyCheck(node.0), world.now())
                        }
                        0 => self.readiness.meet(Condition::Checked(node)),
                        _ => _ = self.pending.borrow_mut().checking.remove(&node),
                    }
                    Ok(())
                }
                Some(&Report::CommandEnded { tag: AFTER_START, code }) => {
                    if self.pending.borrow_mut().lifecycles.end_after_start(node, code == 0) {
                        self.readiness.meet(Condition::Started(node));
                    }
                    Ok(())
                }
                Some(&Report::CommandEnded { tag: BEFORE_STOP, .. }) => {
                    self.pending.borrow_mut().lifecycles.end_before_stop(node);
                    Ok(())
                }
                Some(&Report::CommandEnded { tag: GUEST, code }) => {
                    let guest = &mut self.pending.borrow_mut().guest;
                    guest.iter_mut().for_each(|it| it.has_succeeded = Some(code == 0));
                    Ok(())
                }
                Some(&Report::CommandEnded { tag, code }) => {
                    self.end_test_command(world, tag as usize, code)
                }
                Some(Report::LeftOut { path }) => {
                    self.check_before_departure(world)?;
                    self.departures.note_left_out(world.now(), node, path);
                    Ok(())
                }
                Some(Report::Departed { name, reason }) => {
                    self.check_before_departure(world)?;
                    self.departures.note(world.now(), Departure::new(*name, reason));
                    Ok(())
                }
                Some(Report::Chose) => {
                    trial::note(|trial| trial.chose = true);
                    Ok(())
                }
                Some(Report::Line { stream: Stream::File, text, origin, is_whole, .. })
                    if !assertions::is_record(text) =>
                {
                    if *is_whole {
                        self.stray_lines.read_filed(node, text);
                    }
                    self.exits.read_line_of_file(world, node, text, *origin);
                    Ok(())
                }
                // One thread may end the process while another is half way through a line. What is
                // left of that line could read as another key or value.
                Some(Report::Line { text, is_whole: false, .. })
                    if text.starts_with(HISTORY_PREFIX) =>
                {
                    Ok(())
                }
                Some(Report::Line {
                    stream: Stream::Sdk, text, is_whole, process, writer, ..
                }) => self.read_assertion(world, node, (*process, writer), text, *is_whole),
                Some(Report::Line { text, is_whole, process, writer, .. })
                    if assertions::is_record(text) =>
                {
                    self.readiness.read_line(node, text);
                    self.read_assertion(world, node, (*process, writer), text, *is_whole)
                }
                Some(Report::Line { text, process, origin, .. }) => {
                    trial::note(|trial| trial.log.add(node, text));
                    self.read_line(world, node, *process, text, *origin)
                }
                Some(&Report::Exited { code: 0, terminated })
                    if self.pending.borrow().lifecycles.preparation(node).is_some() =>
                {
                    if !terminated {
                        self.pending.borrow_mut().lifecycles.end_preparation(node);
                    }
                    Ok(())
                }
                Some(Report::Exited { code: 0, terminated: false }) if has_done_its_work(node) => {
                    self.finish_machine(world, node);
                    Ok(())
                }
                Some(Report::Exited { code: 0, .. })
                    if is_client(node) && composer::has_commands(node) =>
                {
                    Err(composer::stranded(node))
                }
                Some(Report::Exited { code: 0, .. }) if is_client(node) => {
                    self.finish_machine(world, node);
                    Ok(())
                }
                // Even if its failure is not reported, it has given its verdict.
                Some(report @ Report::Exited { .. }) if finally::is_command(node) => {
                    self.pending.borrow_mut().finished.insert(node);
                    self.exits.check(world, node, report)
                }
                Some(report @ &Report::Exited { code: code @ 1.., terminated: false })
                    if !is_client(node) =>
                {
                    self.exits.check(world, node, report)?;
                    self.defer(self.exits.node_exit(world, node, code));
                    Ok(())
                }
                Some(Report::CommandReceived { tag, reply }) => {
                    if (*tag as usize) < loaded().description.test_commands.len() {
                        self.liveness.note_input_of_command(world.now());
                        self.note_reply(world.now(), reply);
                    }
                    Ok(())
                }
                Some(Report::Received(reply)) => {
                    if is_client(node) {
                        self.note_reply(world.now(), reply);
                    }
                    self.liveness.received.insert(node, world.now());
                    Ok(())
                }
                Some(report) => self.exits.check(world, node, report),
                None => Ok(()),
            },
            _ => Ok(()),
        }
    }

    /// Its program has exited with success, and is not started again.
    fn finish_machine(&mut self, world: &dyn Inspector, node: NodeId) {
        self.pending.borrow_mut().finished.insert(node);
        let finish = Finish { at: world.now(), since_boot: world.since_boot() };
        self.liveness.finished.insert(node, finish);
        self.readiness.meet(Condition::Finished(node));
    }

    /// What has gone wrong before the first departure is not for that reason.
    fn check_before_departure(&mut self, world: &dyn Inspector) -> Result<(), Violation> {
        if !self.departures.is_empty() {
            return Ok(());
        }
        self.check_so_far(world).err().filter(|it| it.kind().is_bug()).map_or(Ok(()), Err)
    }

    fn end_stop(&mut self, world: &dyn Inspector, node: NodeId) {
        let hang = self.pending.borrow_mut().stops.cut_short(world, node);
        self.defer(hang);
    }

    /// Keeps a violation for the end of the run, since what follows from it may say more.
    fn defer(&mut self, violation: Option<Violation>) {
        let is_new = |new: &Violation| self.deferred.iter().all(|old| old.symptom != new.symptom);
        let new = violation.filter(is_new);
        self.deferred.extend(new);
    }

    fn end_test_command(
        &mut self,
        world: &dyn Inspector,
        place: usize,
        code: u8,
    ) -> Result<(), Violation> {
        self.pending.borrow_mut().composer.ended(place);
        self.readiness.meet(Condition::FirstCommand);
        if code == 0 || self.pending.borrow().is_in_encore() {
            return Ok(());
        }
        self.check_so_far(world)?;
        Err(self.exits.failed_command(world, place, code))
    }

    fn read_assertion(
        &mut self,
        world: &dyn Inspector,
        node: NodeId,
        (process, writer): (Option<u32>, &Writer),
        text: &str,
        is_whole: bool,
    ) -> Result<(), Violation> {
        trial::note_sdk_line(node, process, text);
        crate::checks::guidance::read(world, text);
        if let Some(unused) = assertions::unknown_record(text) {
            self.note_unused(&unused);
        }
        if assertions::completes_setup(text) {
            self.readiness.complete_set_up()?;
        }
        let Some(assertion) = assertions::read(world, node, text, is_whole)? else { return Ok(()) };
        self.judge_assertion(world, node, writer, &assertion)?;
        let name = &assertion.message;
        if let Some(site) = loaded().site(SiteKind::Probe, name) {
            let hit = assertion.is_met().then_some(site);
            self.pending.borrow_mut().probes.entry(node).or_default().extend(hit);
        } else if assertion.is_probe() && !loaded().description.may_not_reach.contains(name) {
            let statistic = format!("{}{name}", Catalog::LATE_PROBE);
            *self.coverage.entry(statistic).or_default() += u64::from(assertion.is_met());
        }
        Ok(())
    }

    fn read_hook(
        &mut self,
        world: &dyn Inspector,
        node: NodeId,
        hook: &HookReport,
        is_encore: bool,
    ) -> Result<(), Violation> {
        match hook {
            HookReport::Undeclared(unused) => self.note_unused(unused),
            HookReport::Asserted(assertion, writer) if !is_encore => {
                self.judge_assertion(world, node, writer, assertion)?
            }
            HookReport::Asserted(assertion, writer) if assertion.is_met() => {
                self.note_met_assertion(world.now(), node, writer, assertion)
            }
            HookReport::Asserted(..) => {}
        }
        Ok(())
    }

    fn judge_assertion(
        &mut self,
        world: &dyn Inspector,
        node: NodeId,
        writer: &Writer,
        assertion: &Assertion,
    ) -> Result<(), Violation> {
        if assertion.hit {
            self.liveness.note_assertion(node, &assertion.message);
        }
        assertions::check(world, node, assertion)?;
        if assertion.is_met() {
            self.note_met_assertion(world.now(), node, writer, assertion);
        }
        Ok(())
    }

    fn note_unused(&mut self, unused: &UnusedInput) {
        if !unused.is_among(&loaded().description.may_not_reach) {
            self.coverage.extend([unused.statistic()]);
        }
    }

    /// A line that was cut short has no `process`.
    fn read_line(
        &mut self,
        world: &dyn Inspector,
        node: NodeId,
        process: Option<u32>,
        text: &str,
        origin: Origin,
    ) -> Result<(), Violation> {
        self.readiness.read_line(node, text);
        if let Some(entry) = text.strip_prefix(HISTORY_PREFIX) {
            trial::note(|trial| {
                if finally::is_command(node) {
                    trial.has_final_calls = true;
                } else {
                    trial.first_calls.entry(node.0).or_insert(world.since_boot());
                }
            });
            self.stray_lines.read_entry(node, entry);
            let client = if self.is_from_tool { OPERATOR.into() } else { node.to_string() };
            let process = process.unwrap_or_default();
            if self.history.record_of_process(world, &client, process, node, entry)?.succeeded() {
                self.note_success(world);
            }
        } else {
            self.log_lines += 1;
            if process.is_some() {
                self.stray_lines.read_log(node, text);
            }
            if !is_client(node) {
                self.pending.borrow_mut().roles.read_log(node, text);
            }
            self.exits.read_line(world, node, text, origin);
        }
        Ok(())
    }

    pub(super) fn note_success(&mut self, world: &dyn Inspector) {
        // Faults must not wait for a call that comes only after the calm.
        let Pending { final_phase, composer, .. } = &*self.pending.borrow();
        if final_phase.is_none() && !matches!(composer.phase, Phase::Ending { .. }) {
            trial::note(|trial| *trial.first_success.get_or_insert(world.since_boot()));
        }
        self.readiness.meet(Condition::Served);
    }
}
