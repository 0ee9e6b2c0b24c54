//! How processes end: crashes, hangs, and exits with an error, unless their logs explain those.
//!
//! An exit with an error is a finding, whatever was printed before it. A node's is not if its
//! description lists that status, or if its disk has failed. Its supervisor then starts it again, and it
//! must stay up once the faults have stopped.
//! See journal/exits-and-exceptions.md.

use super::excuses::{is_damaged, may_fail};
use super::logs::Logs;
use super::violation_on;
use super::wording::{is_error, shape};
use crate::composer;
use crate::description::TestCommand;
use crate::finally::{self, FINAL_CHECK};
use crate::loaded::loaded;
use crate::pack::trial;
use reprise::{Inspector, NodeId, Setup, Span, Violation};
use reprise_linux::{Origin, Report, Stack, readable_line};

pub const CLIENT_EXIT: (&str, &str) = ("client_exit", "No client program exits with an error.");
pub const NODE_EXIT: (&str, &str) =
    ("node_exit", "No node exits with an error that its description does not list.");

/// A line is a program's reason for exiting only if it came within this time before.
const LAST_WORDS_WITHIN: Span = Span::millis(50);
/// A finding quotes this many of the last lines that the process printed.
const QUOTED_LINES: usize = 8;
/// An explanation shows only the start of longer evidence, and a program's last words matter most.
const LAST_WORDS_LINES: usize = 6;
/// A node has failed to restart when this many processes that began in the calm have failed.
const FAILED_STARTS_MAX: u32 = 3;

pub struct Exits {
    calm_at: Span,
    is_setting_up: bool,
    machines: Vec<Starts>,
    printed: Logs,
    /// A program may write each line to a file as well, so files are read apart.
    filed: Logs,
    is_last_line_filed: bool,
    failed_start: Option<Violation>,
}

#[derive(Clone, Default)]
struct Starts {
    booted_at: Span,
    /// Whether its process was started before the system was ready.
    is_setting_up: bool,
    failed_starts: u32,
}

impl Exits {
    pub fn new(setup: &Setup<'_>, machines: usize) -> Exits {
        Exits {
            calm_at: setup.calm_at,
            is_setting_up: true,
            machines: vec![Starts::default(); machines],
            printed: Logs::new(machines, false),
            filed: Logs::new(machines, true),
            is_last_line_filed: false,
            failed_start: None,
        }
    }

    pub fn end_set_up(&mut self) {
        if std::mem::take(&mut self.is_setting_up) {
            self.failed_start = None;
        }
    }

    fn logs(&mut self) -> impl Iterator<Item = &mut Logs> {
        [&mut self.printed, &mut self.filed].into_iter()
    }

    pub fn booting(&mut self, world: &dyn Inspector, node: NodeId) {
        self.logs().for_each(|it| it.booting(world, node));
        let machine = &mut self.machines[node.index()];
        (machine.booted_at, machine.is_setting_up) = (world.now(), self.is_setting_up);
        self.failed_start.take_if(|failure| failure.nodes == [node]);
    }

    pub fn read_line(&mut self, world: &dyn Inspector, node: NodeId, line: &str, origin: Origin) {
        trial::note(|trial| {
            let line = readable_line(line);
            trial.usual_errors.extend(is_error(&line).then(|| shape(&line)));
        });
        self.is_last_line_filed = false;
        self.printed.read_line(world, node, line, origin);
    }

    pub fn read_line_of_file(
        &mut self,
        world: &dyn Inspector,
        node: NodeId,
        line: &str,
        origin: Origin,
    ) {
        self.is_last_line_filed = true;
        self.filed.read_line(world, node, line, origin);
    }

    /// Reports a panic or an exception. If it `may_wait`, it does so until all the lines have come.
    pub fn check_logs(&mut self, world: &dyn Inspector, may_wait: bool) -> Result<(), Violation> {
        let (now, since_boot) = may_wait.then(|| (world.now(), world.since_boot())).unzip();
        self.logs().try_for_each(|it| it.report_panic(now))?;
        self.logs().try_for_each(|it| it.report_exception(since_boot))?;
        self.logs().try_for_each(|it| it.report_logged(world, since_boot))
    }

    /// Reports an uncaught exception of a process that will print no more.
    pub fn report_exception_of(&mut self, node: NodeId) -> Result<(), Violation> {
        self.logs().try_for_each(|it| it.report_exception_of(node))
    }

    /// How often each exception that is no finding was logged.
    pub fn statistics(&self) -> impl Iterator<Item = (String, u64)> {
        self.filed.logged.clone().into_iter().chain(self.printed.logged.clone())
    }

    pub fn check(
        &mut self,
        world: &dyn Inspector,
        node: NodeId,
        report: &Report,
    ) -> Result<(), Violation> {
        if let Report::Panicked { .. } | Report::AfterScript { .. } | Report::Uncaught = report {
            let logs = if self.is_last_line_filed { &mut self.filed } else { &mut self.printed };
            logs.explain_line(world, node, report);
            return Ok(());
        }
        self.logs().for_each(|it| it.explain_end(world, node, report));
        self.logs().try_for_each(|it| it.report_panic(None))?;
        self.report_exception_of(node)?;
        let (violation, stacks) = match report {
            Report::EndedByException => {
                self.check(world, node, &Report::Uncaught)?;
                return self.report_exception_of(node);
            }
            Report::Exited { code: code @ 1.., .. } if is_client(node) && !may_fail(node) => {
                (self.client_exit(world, node, *code), &[][..])
            }
            Report::Exited { code: code @ 1.., terminated: false } => {
                return self.count_failure(world, node, format!("exited with status {code}"));
            }
            Report::Killed { signal: "SIGABRT", .. }
                if self.printed.met_disk_error(world, node) =>
            {
                return self.count_failure(world, node, "aborted".into());
            }
            Report::Killed { signal, terminated: false, stack } => {
                let symptom = format!("{signal} in {}", stack.culprit());
                let summary = format!("{node} died of {symptom}.");
                (
                    Violation::new(Violation::PROGRAM_CRASH, &symptom, summary),
                    std::slice::from_ref(stack),
                )
            }
            Report::ChildCrashed { signal: "SIGABRT", .. }
                if self.printed.met_disk_error(world, node) =>
            {
                return Ok(());
            }
            // A script makes a request in a subshell, and tries again if that ends so.
            Report::ChildCrashed { signal: "SIGPIPE", .. } if is_client(node) => return Ok(()),
            Report::ChildCrashed { signal, stack } => {
                let symptom = format!("{signal} in {}", stack.culprit());
                let summary = format!("A child process on {node} died of {symptom}.");
                (
                    Violation::new(Violation::PROGRAM_CRASH, &symptom, summary),
                    std::slice::from_ref(stack),
                )
            }
            Report::Deadlock { stacks } => {
                let symptom = places(stacks);
                let summary = format!("Threads of {node} wait for each other, {symptom}.");
                (Violation::new(Violation::DEADLOCK, &symptom, summary), &stacks[..])
            }
            Report::StuckStopping { stacks } => {
                let symptom = format!("as it stops, {}", places(stacks));
                let summary =
                    format!("{node} hangs {symptom}: nothing is left that could wake it.");
                (Violation::new(Violation::PROGRAM_HANG, &symptom, summary), &stacks[..])
            }
            Report::StillComputing { stack } => {
                let symptom = format!("a computation that takes too long in {}", stack.culprit());
                let summary = format!(
                    "A thread of {node} was still computing, in {}, when the simulator gave up. It \
                     may be in an endless loop, but nothing proves that.",
                    stack.culprit()
                );
                (
                    Violation::new(Violation::UNSUPPORTED, &symptom, summary),
                    std::slice::from_ref(stack),
                )
            }
            Report::Hung { stack } => {
                let symptom = format!("in {}", stack.culprit());
                let summary = format!("A thread of {node} never leaves a loop {symptom}.");
                (
                    Violation::new(Violation::PROGRAM_HANG, &symptom, summary),
                    std::slice::from_ref(stack),
                )
            }
            Report::Unsupported { call, stack, then: Some(failure) }
                if let Report::Killed { signal, stack: crash, .. }
                | Report::ChildCrashed { signal, stack: crash } = &**failure =>
            {
                let symptom = format!("{call}, and then {signal} in {}", crash.culprit());
                let summary = format!(
                    "{node} was refused {call}, in {}, which the simulator does not emulate, and \
                     then died of {signal}. That may be a bug of its own.",
                    stack.culprit()
                );
                (
                    Violation::new(Violation::UNSUPPORTED, &symptom, summary),
                    std::slice::from_ref(crash),
                )
            }
            Report::Unsupported { call, stack, .. } => {
                let summary = format!(
                    "{node} needs {call}, in {}, which the simulator does not emulate. This is not \
                     a bug in the program.",
                    stack.culprit()
                );
                (Violation::new(Violation::UNSUPPORTED, call, summary), std::slice::from_ref(stack))
            }
            Report::Line { .. }
            | Report::Received(_)
            | Report::CommandReceived { .. }
            | Report::Chose
            | Report::LeftOut { .. }
            | Report::Departed { .. }
            | Report::CommandEnded { .. }
            | Report::Panicked { .. }
            | Report::Uncaught
            | Report::AfterScript { .. }
            | Report::Exited { .. }
            | Report::Killed { .. } => return Ok(()),
        };
        let stacks: Vec<String> = stacks.iter().map(Stack::to_string).collect();
        let frames = stacks.iter().flat_map(|stack| stack.lines().map(String::from));
        let evidence = frames.chain(self.quote(node, QUOTED_LINES)).collect();
        Err(violation_on(world, node, Violation { evidence, ..violation }))
    }

    /// The symptom of an exit, and the words that name the line before it.
    fn describe_exit(&self, world: &dyn Inspector, node: NodeId, code: u8) -> (String, String) {
        let is_recent = world.since_boot() < self.printed.printed_at(node) + LAST_WORDS_WITHIN;
        let words =
            self.printed.last_lines(node).last().filter(|_| is_recent).map(|it| readable_line(it));
        let symptom = format!("status {code} {}", shape(words.as_deref().unwrap_or_default()));
        let after = words.map(|words| format!(" after `{words}`")).unwrap_or_default();
        (symptom.trim_end().into(), after)
    }

    /// The violation that a node's exit is, unless it has an excuse.
    pub fn node_exit(&self, world: &dyn Inspector, node: NodeId, code: u8) -> Option<Violation> {
        let is_listed = loaded().description.machines[node.index()].may_exit_with.contains(&code);
        // While the system is set up, a process may fail for as long as it needs the others.
        if is_listed
            || may_fail(node)
            || self.is_setting_up
            || self.printed.met_disk_error(world, node)
        {
            return None;
        }
        let (symptom, after) = self.describe_exit(world, node, code);
        let summary = format!(
            "The node {node} exited with status {code}{after}. If it is meant to, add \
             `may_exit_with = [{code}]` to its table."
        );
        let evidence = self.quote(node, LAST_WORDS_LINES).collect();
        let violation = Violation { evidence, ..Violation::new(NODE_EXIT.0, &symptom, summary) };
        Some(violation_on(world, node, violation))
    }

    fn client_exit(&self, world: &dyn Inspector, node: NodeId, code: u8) -> Violation {
        let (symptom, after) = self.describe_exit(world, node, code);
        if finally::is_command(node) {
            let summary = format!("The final command on {node} exited with status {code}{after}.");
            return Violation::new(FINAL_CHECK.0, &symptom, summary);
        }
        let summary = format!(
            "The client {node} exited with status {code}{after}. If it is meant to, give it `may_fail = true`."
        );
        Violation::new(CLIENT_EXIT.0, &symptom, summary)
    }

    pub fn failed_command(&self, world: &dyn Inspector, place: usize, code: u8) -> Violation {
        let TestCommand { machine, template, path, .. } = composer::command(place);
        let name = path.rsplit('/').next().unwrap_or_default();
        let summary = format!("The test command {path} on {machine} exited with status {code}.");
        let symptom = format!("{template}/{name} status {code}");
        let violation = Violation::new(composer::TEST_COMMAND.0, &symptom, summary);
        let evidence = self.quote(*machine, LAST_WORDS_LINES).collect();
        violation_on(world, *machine, Violation { evidence, ..violation })
    }

    fn count_failure(
        &mut self,
        world: &dyn Inspector,
        node: NodeId,
        how: String,
    ) -> Result<(), Violation> {
        let machine = &mut self.machines[node.index()];
        // Refusing to start on a damaged disk is right, and it takes an operator to replace one.
        if machine.booted_at < self.calm_at && !self.is_setting_up || is_damaged(world, node) {
            return Ok(());
        }
        // While the system is set up, a process may fail for as long as it needs the others.
        machine.failed_starts += u32::from(!machine.is_setting_up);
        let is_persistent = machine.failed_starts >= FAILED_STARTS_MAX;
        // What follows the first error is mostly the same for every cause, such as "Aborting".
        let usual = &loaded().description.trial.usual_errors;
        let lines = self.printed.last_lines(node).iter().map(|line| readable_line(line));
        let error = lines.clone().find(|line| is_error(line) && !usual.contains(&shape(line)));
        let words = error.clone().or_else(|| lines.clone().next_back()).map(|line| shape(&line));
        let symptom = words.filter(|words| !words.is_empty()).unwrap_or_else(|| how.clone());
        let summary = format!("{node} {how} each time that it was started with no fault in force.");
        let violation = Violation::new(Violation::FAILED_START, &symptom, summary);
        let error = error.map(|line| format!("{node}'s first error: {line}"));
        let last = || Some(format!("{node}'s last line: {}", lines.clone().next_back()?));
        let evidence =
            error.or_else(last).into_iter().chain(self.quote(node, QUOTED_LINES)).collect();
        self.failed_start = Some(violation_on(world, node, Violation { evidence, ..violation }));
        self.failed_start.take_if(|_| is_persistent).map_or(Ok(()), Err)
    }

    /// The latest exit with an error since the faults stopped, unless that machine has started since.
    pub fn last_failed_start(&mut self) -> Option<Violation> {
        self.failed_start.take()
    }

    /// The last few lines of every machine, for a failure that is not known to be any one's fault.
    pub fn quote_all(&self) -> impl Iterator<Item = String> {
        let machines = (0..self.machines.len() as u8).map(NodeId);
        machines.flat_map(|node| self.quote(node, 2))
    }

    fn quote(&self, node: NodeId, count: usize) -> impl Iterator<Item = String> {
        let lines = self.printed.last_lines(node).iter().rev().take(count).rev();
        lines.map(move |line| format!("{node} printed: {}", readable_line(line)))
    }
}

fn places(stacks: &[Stack]) -> String {
    let places = std::collections::BTreeSet::from_iter(stacks.iter().map(Stack::culprit));
    format!("in {}", Vec::from_iter(places).join(" and "))
}

pub fn is_client(node: NodeId) -> bool {
    let description = &loaded().description;
    node.0 >= description.nodes
        && description.machines.get(node.index()).is_none_or(|machine| !machine.is_spared)
}
