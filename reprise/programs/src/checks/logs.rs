//! Finds the panics and exceptions in the machines' logs, and gathers the lines of their reports.

use super::excuses::{self, may_fail};
use super::logged::{Logged, Traces};
use super::{exceptions, panics, sanitizers, violation_on};
use crate::loaded::loaded;
use reprise::{Inspector, NodeId, Span, Violation};
use reprise_linux::{Origin, Report, readable_line};
use reprise_plan::Catalog;
use std::collections::BTreeMap;

/// So many of a process's last lines are kept, which is room for a long stack trace.
const KEPT_LINES: usize = 400;
/// The report of an exception is complete this long after its start, even if its thread is stalled.
const EXCEPTION_TAKES: Span = Span::secs(1);
/// A panic's message and backtrace follow its first line. This many of them are quoted.
const PANIC_LINES: usize = 24;
/// A run counts so many kinds of logged exception, under names this long, to fit a farm's tally.
const LOGGED_KINDS_MAX: usize = 16;
const LOGGED_NAME_BYTES: usize = 200;

pub struct Logs {
    is_in_files: bool,
    machines: Vec<Watched>,
    /// A panic whose further lines may still be on their way.
    panic: Option<Violation>,
    /// The stack of the thread that began that panic.
    panic_stack: Option<String>,
    /// An uncaught exception, with its report so far as evidence, and when that must be complete.
    exception: Option<(Violation, Span)>,
    /// Whether that report comes behind a pipeline's prefix.
    is_exception_prefixed: bool,
    /// A logged exception that is a finding.
    unexpected: Option<Violation>,
    /// How often each other one was logged, as statistics.
    pub logged: BTreeMap<String, u64>,
}

#[derive(Clone, Default)]
struct Watched {
    booted_at: Span,
    last_lines: Vec<String>,
    /// The same, less what a pipeline has put before them.
    bare_lines: Vec<String>,
    /// When it printed the last of them, since the boot.
    printed_at: Span,
    /// The arguments of the Python that printed its latest traceback, if the script had ended.
    ended_script: Option<Vec<String>>,
    traces: Traces,
    /// Its last line, if that was left out as a quotation.
    quoted: Option<String>,
}

impl Logs {
    pub fn new(machines: usize, is_in_files: bool) -> Logs {
        Logs {
            is_in_files,
            machines: vec![Watched::default(); machines],
            panic: None,
            panic_stack: None,
            exception: None,
            is_exception_prefixed: false,
            unexpected: None,
            logged: BTreeMap::new(),
        }
    }

    pub fn booting(&mut self, world: &dyn Inspector, node: NodeId) {
        self.end_trace(world, node, None);
        self.machines[node.index()] = Watched { booted_at: world.now(), ..Watched::default() };
    }

    pub fn last_lines(&self, node: NodeId) -> &[String] {
        &self.machines[node.index()].last_lines
    }

    /// When the last of those came, since the boot.
    pub fn printed_at(&self, node: NodeId) -> Span {
        self.machines[node.index()].printed_at
    }

    /// A quotation in a file is data, or was judged when it was first written. One that is printed
    /// may be all that shows of a failure, unless an earlier process had an excuse for that.
    pub fn read_line(&mut self, world: &dyn Inspector, node: NodeId, line: &str, origin: Origin) {
        let quoted = self.machines[node.index()].quoted.take();
        // The message of its own report may well name what it has read.
        let is_in_own_report = quoted.is_none()
            && (self.machines[node.index()].traces.goes_on_with(line)
                || self.panic.as_ref().is_some_and(|it| it.nodes == [node]));
        if origin == Origin::Quoted
            && !is_in_own_report
            && (self.is_in_files || excuses::met_disk_error(world, node, Span::ZERO))
        {
            self.machines[node.index()].quoted = Some(line.into());
            return;
        }
        // Its own trace may begin just as one that it has read.
        if let Some(first) = quoted.filter(|_| line.starts_with([' ', '\t'])) {
            self.read_own_line(world, node, &first, Origin::Unknown);
        }
        self.read_own_line(world, node, line, origin);
    }

    fn read_own_line(&mut self, world: &dyn Inspector, node: NodeId, line: &str, origin: Origin) {
        let may_be_data = self.is_in_files && origin != Origin::Panic;
        let prefix = if let Origin::Piped { prefix } = origin { prefix } else { 0 };
        let Watched { last_lines, bare_lines, .. } = &self.machines[node.index()];
        let panic_after = |earlier| panics::shown_by(earlier, line, may_be_data, prefix);
        // No failure of a disk excuses what a sanitizer finds.
        if self.panic.is_none()
            && let Some(symptom) = sanitizers::symptom(line)
        {
            let summary = format!("A sanitizer on {node} reported: {line}");
            let violation = Violation::new(Violation::PROGRAM_PANIC, &symptom, summary);
            self.panic = Some(violation_on(world, node, violation));
        } else if self.panic.is_none()
            && let Some((symptom, line)) =
                panic_after(last_lines).or_else(|| panic_after(bare_lines))
            && !self.met_disk_error(world, node)
        {
            let summary = format!("{node} panicked: {}", readable_line(line));
            let violation = Violation::new(Violation::PROGRAM_PANIC, &symptom, summary);
            self.panic = Some(violation_on(world, node, violation));
        } else if let Some(panic) = self.panic.as_mut().filter(|panic| panic.nodes == [node])
            && panic.evidence.len() < PANIC_LINES
        {
            // Rust's standard hook puts the message on the line after the place.
            if panic.summary.ends_with(':') && panic.evidence.is_empty() {
                panic.summary = format!("{node} panicked {}: {line}", panic.symptom);
            }
            panic.evidence.push(readable_line(line));
        }
        if line.trim().is_empty() {
            return;
        }
        let bare = &line[prefix..];
        let Watched { traces, last_lines, bare_lines, .. } = &mut self.machines[node.index()];
        // A lone line that ends with a child's words is no pipeline's work.
        let is_all_prefixed = last_lines.last() != bare_lines.last();
        let in_trace = if is_all_prefixed { bare } else { line };
        if !in_trace.trim().is_empty()
            && let Some(logged) = traces.read(bare_lines.last(), in_trace, world.since_boot())
        {
            self.judge_logged(world, node, logged);
        }
        let machine = &mut self.machines[node.index()];
        keep(&mut machine.last_lines, line);
        keep(&mut machine.bare_lines, bare);
        machine.printed_at = world.since_boot();
        machine.ended_script.take_if(|_| line.ends_with(exceptions::TRACEBACK));
        if let Some((exception, _)) = self.exception.as_mut().filter(|it| it.0.nodes == [node]) {
            if exception.evidence.len() < KEPT_LINES {
                keep(&mut exception.evidence, if self.is_exception_prefixed { bare } else { line });
            }
        } else if let Some(start) = exceptions::uncaught(&machine.last_lines) {
            self.begin_exception(world, node, start, false);
        } else if !bare.is_empty()
            && let Some(start) = exceptions::uncaught(&machine.bare_lines)
        {
            self.begin_exception(world, node, start, true);
        }
    }

    fn judge_logged(&mut self, world: &dyn Inspector, node: NodeId, logged: Logged) {
        let expected = &loaded().description.expected_exceptions;
        let is_uncaught = self.exception.as_ref().is_some_and(|it| it.0.nodes == [node]);
        if is_uncaught || expected.iter().flatten().any(|name| logged.is_a(name)) {
            return;
        }
        let exceptions::Exception { symptom, message } = &logged.exception;
        let is_wrong = expected.is_some() || logged.is_escaped_mistake();
        if is_wrong && !may_fail(node) && !self.met_disk_error(world, node) {
            let which = match expected {
                Some(_) => "is not expected",
                None => "its own code did not catch",
            };
            let summary = format!(
                "{node} logged an exception that {which}: {message}. If it is meant to, list its \
                 type in `expected_exceptions`."
            );
            let mut violation = Violation::new(Violation::PROGRAM_PANIC, symptom, summary);
            violation.evidence = around_message(&logged.report, message);
            self.unexpected.get_or_insert(violation_on(world, node, violation));
            return;
        }
        let symptom = &symptom[..symptom.floor_char_boundary(LOGGED_NAME_BYTES)];
        let name = format!("{}{symptom}", Catalog::LOGGED_EXCEPTION);
        if self.logged.len() < LOGGED_KINDS_MAX || self.logged.contains_key(&name) {
            *self.logged.entry(name).or_default() += 1;
        }
    }

    /// Reports a logged exception, unless its trace may not be complete so long after the boot.
    pub fn report_logged(
        &mut self,
        world: &dyn Inspector,
        since_boot: Option<Span>,
    ) -> Result<(), Violation> {
        (0..self.machines.len() as u8).for_each(|it| self.end_trace(world, NodeId(it), since_boot));
        self.unexpected.take().map_or(Ok(()), Err)
    }

    fn end_trace(&mut self, world: &dyn Inspector, node: NodeId, since_boot: Option<Span>) {
        if let Some(logged) = self.machines[node.index()].traces.finish(since_boot) {
            self.judge_logged(world, node, logged);
        }
    }

    /// Notes an uncaught exception, whose report begins at this one of the node's last lines.
    fn begin_exception(
        &mut self,
        world: &dyn Inspector,
        node: NodeId,
        start: usize,
        is_prefixed: bool,
    ) {
        if self.exception.is_none() && !may_fail(node) && !self.met_disk_error(world, node) {
            let Watched { last_lines, bare_lines, .. } = &self.machines[node.index()];
            let evidence = if is_prefixed { bare_lines } else { last_lines }[start..].to_vec();
            self.is_exception_prefixed = is_prefixed;
            let violation = Violation::new(Violation::PROGRAM_PANIC, "uncaught exception", "");
            let violation = violation_on(world, node, Violation { evidence, ..violation });
            self.exception = Some((violation, world.since_boot() + EXCEPTION_TAKES));
        }
    }

    /// Reports an uncaught exception, unless its report may not be complete so long after the boot.
    pub fn report_exception(&mut self, since_boot: Option<Span>) -> Result<(), Violation> {
        let is_over = |(_, due): &mut (Violation, Span)| since_boot.is_none_or(|now| *due < now);
        let Some((mut violation, _)) = self.exception.take_if(is_over) else { return Ok(()) };
        let mut message = violation.evidence.first().cloned().unwrap_or_default();
        if let Some(exception) = exceptions::describe(&violation.evidence) {
            (violation.symptom, message) = (exception.symptom, exception.message);
        }
        violation.summary = format!("{} had an uncaught exception: {message}", violation.nodes[0]);
        violation.evidence = around_message(&violation.evidence, &message);
        self.machines[violation.nodes[0].index()].traces = Traces::default();
        Err(violation)
    }

    /// Reports an uncaught exception of a process that will print no more.
    pub fn report_exception_of(&mut self, node: NodeId) -> Result<(), Violation> {
        let is_its = self.exception.as_ref().is_some_and(|(it, _)| it.nodes == [node]);
        if is_its { self.report_exception(None) } else { Ok(()) }
    }

    /// Reports a panic, unless it is so recent that its message may not be complete.
    pub fn report_panic(&mut self, now: Option<Span>) -> Result<(), Violation> {
        let is_over = |panic: &mut Violation| {
            now.is_none_or(|now| panic.at.is_some_and(|at| at + Span::millis(1) < now))
        };
        let Some(mut panic) = self.panic.take_if(is_over) else { return Ok(()) };
        panic
            .evidence
            .extend(self.panic_stack.take().unwrap_or_default().lines().map(String::from));
        Err(panic)
    }

    /// Takes what the kernel knows of the last line.
    pub fn explain_line(&mut self, world: &dyn Inspector, node: NodeId, report: &Report) {
        match report {
            Report::Panicked { stack } if self.panic.is_some() => {
                self.panic_stack.get_or_insert_with(|| stack.to_string());
            }
            Report::AfterScript { arguments } => {
                self.machines[node.index()].ended_script = Some(arguments.clone())
            }
            Report::Uncaught => {
                let last = self.last_lines(node).len().saturating_sub(1);
                self.begin_exception(world, node, last, false)
            }
            _ => {}
        }
    }

    /// Takes what the end of a process says of its last lines.
    pub fn explain_end(&mut self, world: &dyn Inspector, node: NodeId, report: &Report) {
        let Watched { last_lines, ended_script, .. } = &self.machines[node.index()];
        if let Report::Unsupported { then: Some(_), .. } = report {
            // It may have panicked over the refusal.
            self.panic.take_if(|panic| panic.nodes == [node]);
            self.exception.take_if(|(exception, _)| exception.nodes == [node]);
        } else if let Report::Exited { code: 1, .. } | Report::EndedByException = report
            && let Some(start) = exceptions::fatal(last_lines, ended_script.as_deref())
        {
            self.begin_exception(world, node, start, false);
        }
    }

    pub fn met_disk_error(&self, world: &dyn Inspector, node: NodeId) -> bool {
        excuses::met_disk_error(world, node, self.machines[node.index()].booted_at)
    }
}

/// Adds a line to the latest ones, unless it is blank.
fn keep(lines: &mut Vec<String>, line: &str) {
    if lines.len() == 2 * KEPT_LINES {
        lines.drain(..KEPT_LINES);
    }
    lines.extend((!line.trim().is_empty()).then(|| line.into()));
}

/// The part of a report to quote. Python prints the message after the frames, and the others before.
fn around_message(report: &[String], message: &str) -> Vec<String> {
    let place = report.iter().rposition(|line| line.contains(message)).unwrap_or_default();
    report.iter().skip(place.saturating_sub(PANIC_LINES - 1)).take(PANIC_LINES).cloned().collect()
}
