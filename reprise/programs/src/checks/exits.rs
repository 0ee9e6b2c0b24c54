//! Crashes, panics, uncaught exceptions, hangs, and exits with an error.
//!
//! Stopping is a sound answer to a disk that fails, so a process may panic, throw or abort once a
//! disk error or damage has reached it. A node may also exit with an error at any time, since its
//! supervisor starts it again, but it must stay up once the faults have stopped. A client is the
//! test, so its exit with an error is a failed check. See journal/exits-and-exceptions.md.

use super::logged::{Logged, Traces};
use super::{exceptions, violation_on};
use crate::composer;
use crate::description::TestCommand;
use crate::finally::{self, FINAL_CHECK};
use crate::loaded::loaded;
use crate::pack::trial;
use reprise::{Inspector, NodeId, Setup, Span, Violation};
use reprise_linux::{Report, Stack, readable_line};
use reprise_plan::{Action, Catalog};
use std::collections::BTreeMap;

pub const CLIENT_EXIT: (&str, &str) = ("client_exit", "No client program exits with an error.");

/// So many of a process's last lines are kept, which is room for a long stack trace.
const KEPT_LINES: usize = 400;
/// The report of an exception is complete this long after its start, even if its thread is stalled.
const EXCEPTION_TAKES: Span = Span::secs(1);
/// A line is a client's reason for exiting only if it came within this time before.
const LAST_WORDS_WITHIN: Span = Span::millis(50);
/// A finding quotes this many of the last lines that the process printed.
const QUOTED_LINES: usize = 8;
/// A panic's message and backtrace follow its first line. This many of them are quoted.
const PANIC_LINES: usize = 24;
/// A node has failed to restart when this many processes that began in the calm have failed.
const FAILED_STARTS_MAX: u32 = 3;
/// A run counts so many kinds of logged exception, under names this long, to fit a farm's tally.
const LOGGED_KINDS_MAX: usize = 16;
const LOGGED_NAME_BYTES: usize = 200;

pub struct Exits {
    calm_at: Span,
    is_setting_up: bool,
    machines: Vec<Watched>,
    /// A panic whose further lines may still be on their way.
    panic: Option<Violation>,
    /// The stack of the thread that began that panic.
    panic_stack: Option<String>,
    /// An uncaught exception, with its report so far as evidence, and when that must be complete.
    exception: Option<(Violation, Span)>,
    /// A logged exception that is a finding.
    unexpected: Option<Violation>,
    /// How often each other one was logged, as statistics.
    pub logged: BTreeMap<String, u64>,
    failed_start: Option<Violation>,
}

#[derive(Clone, Default)]
struct Watched {
    booted_at: Span,
    /// Whether its process was started before the system was ready.
    is_setting_up: bool,
    last_lines: Vec<String>,
    /// When it printed the last of them, since the boot.
    printed_at: Span,
    /// The arguments of the Python that printed its latest traceback, if the script had ended.
    ended_script: Option<Vec<String>>,
    traces: Traces,
    failed_starts: u32,
}

/// The first words of a line, which make a symptom that is the same in every run. It leaves out a
/// word with a digit in it, such as a time, an address or an ID, and a single word in quotes, which
/// is usually data.
fn shape(line: &str) -> String {
    const WORDS: usize = 12;
    let is_separator = |it: char| it.is_whitespace() || "\"'`,;=(){}[]<>|".contains(it);
    let is_quoted = |word: &&str| {
        let word = word.trim_end_matches([',', ':', '.', ';']);
        ['"', '\'', '`'].iter().any(|&quote| word.starts_with(quote) && word.ends_with(quote))
    };
    let unquoted = line.split(' ').filter(|word| !is_quoted(word));
    let words = unquoted
        .flat_map(|word| word.split(is_separator))
        .map(|word| word.trim_matches([':', '.']));
    let is_fixed = |word: &&str| {
        // Every run begins in January, and some programs put the month in each line.
        *word != "Jan"
            && word.contains(char::is_alphabetic)
            && !word.contains(|it: char| it.is_ascii_digit() || it.is_control() || it == '\u{fffd}')
    };
    words.filter(is_fixed).take(WORDS).collect::<Vec<_>>().join(" ")
}

/// Whether a line has the level of an error.
fn is_error(line: &str) -> bool {
    const LEVELS: [&str; 6] = ["ERROR", "FATAL", "PANIC", "CRITICAL", "SEVERE", "EMERG"];
    let is_level = |word: &str| {
        let name = word.trim_start_matches("level=").trim_matches(|it: char| !it.is_alphabetic());
        // In lower case it may be prose, unless it is set apart as in `[error]` or `error:`.
        let is_set_apart = word.starts_with("level=") || word.ends_with([':', ']']);
        LEVELS
            .iter()
            .any(|&level| name == level || is_set_apart && name.eq_ignore_ascii_case(level))
    };
    line.split_whitespace().any(is_level)
}

/// What a line says of a panic, if it is the first of one: Rust's place, or Go's message.
fn panic_symptom(line: &str) -> Option<String> {
    // A panic hook may put these words in a log line of its own format.
    if let Some((_, place)) = line.split_once("panicked at ")
        && reprise_linux::is_rust_panic(line)
    {
        // The folder in which a dependency was unpacked differs from machine to machine.
        let place = place
            .split_once("/registry/src/")
            .and_then(|(_, it)| it.split_once('/'))
            .map_or(place, |(_, it)| it);
        let file_and_line: Vec<&str> = place.split(':').take(2).collect();
        return Some(format!("at {}", file_and_line.join(":")));
    }
    if let Some((_, rest)) = line.split_once("panic serving ") {
        // `net/http` names the client before the message.
        return Some(shape(rest.split_once(": ").map_or(rest, |(_, message)| message)));
    }
    // A logger's prefix ends with a time, a level or a bracket. After an ordinary word, as in
    // "on panic: restart", this is only prose.
    let ends_prefix =
        |it: char| it.is_ascii_digit() || it.is_ascii_uppercase() || "]:|".contains(it);
    let is_prefix = |before: &str| {
        before.is_empty()
            || before.ends_with('"')
            || before.ends_with([' ', '\t']) && before.trim_end().ends_with(ends_prefix)
    };
    let message = line.split_once("panic: ");
    let message =
        message.filter(|(before, after)| is_prefix(before) || after.starts_with("runtime error: "));
    message.map(|(_, message)| shape(message))
}

/// The symptom and the line of a fatal error of Go's runtime, if this line begins its stacks. Any
/// program may word an error so, and only the stacks tell the two apart.
fn fatal_error<'a>(earlier: &'a [String], line: &str) -> Option<(String, &'a str)> {
    const LINES_BETWEEN_MAX: usize = 8;
    (line == "runtime stack:" || line.starts_with("goroutine ") && line.ends_with("]:"))
        .then_some(())?;
    let mut recent = earlier.iter().rev().take(LINES_BETWEEN_MAX + 1);
    recent.find_map(|it| Some((shape(it.strip_prefix("fatal error: ")?), it.as_str())))
}

/// Go code that recovers from a panic logs it in words of its own, but usually with the stack. That
/// has a frame of the runtime's, or at least follows some mention of a panic.
fn recovered_panic_symptom(earlier: &[String], line: &str) -> Option<String> {
    let has_frame = line.contains("runtime.gopanic")
        || ["panic({0x", "panic(0x"].iter().any(|frame| line.contains(frame));
    if !(has_frame || line.contains("goroutine ") && line.contains(" [running")) {
        return None;
    }
    let words = |line: &str| {
        let line = line.split("goroutine ").next()?;
        let start = line.to_ascii_lowercase().find("panic")?;
        Some(shape(&line[start..]))
    };
    let lines = earlier.iter().map(String::as_str).chain([line]);
    lines.rev().take(2).find_map(words).or(has_frame.then(|| "recovered".into()))
}

impl Exits {
    pub fn new(setup: &Setup<'_>, machines: usize) -> Exits {
        Exits {
            calm_at: setup.calm_at,
            is_setting_up: true,
            machines: vec![Watched::default(); machines],
            panic: None,
            panic_stack: None,
            exception: None,
            unexpected: None,
            logged: BTreeMap::new(),
            failed_start: None,
        }
    }

    pub fn end_set_up(&mut self) {
        if std::mem::take(&mut self.is_setting_up) {
            self.failed_start = None;
        }
    }

    pub fn booting(&mut self, world: &dyn Inspector, node: NodeId) {
        self.end_trace(world, node, None);
        let machine = &mut self.machines[node.index()];
        (machine.booted_at, machine.is_setting_up) = (world.now(), self.is_setting_up);
        machine.last_lines.clear();
        machine.ended_script = None;
        self.failed_start.take_if(|failure| failure.nodes == [node]);
    }

    pub fn read_line(&mut self, world: &dyn Inspector, node: NodeId, line: &str) {
        let earlier = &self.machines[node.index()].last_lines;
        if self.panic.is_none()
            && let Some((symptom, line)) = fatal_error(earlier, line).or_else(|| {
                panic_symptom(line)
                    .or_else(|| recovered_panic_symptom(earlier, line))
                    .zip(Some(line))
            })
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
        trial::note(|trial| {
            let line = readable_line(line);
            trial.usual_errors.extend(is_error(&line).then(|| shape(&line)));
        });
        let Watched { traces, last_lines, .. } = &mut self.machines[node.index()];
        if let Some(logged) = traces.read(last_lines.last(), line, world.since_boot()) {
            self.judge_logged(world, node, logged);
        }
        let machine = &mut self.machines[node.index()];
        if machine.last_lines.len() == 2 * KEPT_LINES {
            machine.last_lines.drain(..KEPT_LINES);
        }
        machine.last_lines.push(line.into());
        machine.printed_at = world.since_boot();
        machine.ended_script.take_if(|_| line.ends_with(exceptions::TRACEBACK));
        if let Some((exception, _)) = self.exception.as_mut().filter(|it| it.0.nodes == [node]) {
            exception.evidence.extend((exception.evidence.len() < KEPT_LINES).then(|| line.into()));
        } else if let Some(start) = exceptions::uncaught(&machine.last_lines) {
            self.begin_exception(world, node, start);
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
    fn begin_exception(&mut self, world: &dyn Inspector, node: NodeId, start: usize) {
        if self.exception.is_none() && !may_fail(node) && !self.met_disk_error(world, node) {
            let evidence = self.machines[node.index()].last_lines[start..].to_vec();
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

    pub fn check(
        &mut self,
        world: &dyn Inspector,
        node: NodeId,
        report: &Report,
    ) -> Result<(), Violation> {
        if let Report::Panicked { stack } = report {
            self.panic_stack.get_or_insert_with(|| stack.to_string());
            self.panic_stack.take_if(|_| self.panic.is_none());
            return Ok(());
        }
        if let Report::Unsupported { then: Some(_), .. } = report {
            // It may have panicked over the refusal.
            self.panic.take_if(|panic| panic.nodes == [node]);
            self.exception.take_if(|(exception, _)| exception.nodes == [node]);
        }
        let Watched { last_lines: lines, ended_script, .. } = &mut self.machines[node.index()];
        if let Report::AfterScript { arguments } = report {
            *ended_script = Some(arguments.clone());
            return Ok(());
        } else if let Report::Uncaught = report {
            let start = lines.len().saturating_sub(1);
            self.begin_exception(world, node, start);
            return Ok(());
        } else if let Report::Exited { code: 1, .. } = report
            && let Some(start) = exceptions::fatal(lines, ended_script.as_deref())
        {
            self.begin_exception(world, node, start);
        }
        self.report_panic(None)?;
        self.report_exception_of(node)?;
        let (violation, stacks) = match report {
            Report::Exited { code: code @ 1.., .. } if is_client(node) && !may_fail(node) => {
                (self.client_exit(world, node, *code), &[][..])
            }
            Report::Exited { code: code @ 1.., terminated: false } => {
                return self.count_failure(world, node, format!("exited with status {code}"));
            }
            Report::Killed { signal: "SIGABRT", .. } if self.met_disk_error(world, node) => {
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
            Report::ChildCrashed { signal: "SIGABRT", .. } if self.met_disk_error(world, node) => {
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
                let mut places: Vec<&str> = stacks.iter().map(Stack::culprit).collect();
                places.sort_unstable();
                places.dedup();
                let symptom = format!("in {}", places.join(" and "));
                let summary = format!("Threads of {node} wait for each other, {symptom}.");
                (Violation::new(Violation::DEADLOCK, &symptom, summary), &stacks[..])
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
            | Report::Received
            | Report::Chose
            | Report::LeftOut { .. }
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

    fn client_exit(&self, world: &dyn Inspector, node: NodeId, code: u8) -> Violation {
        let machine = &self.machines[node.index()];
        let is_recent = world.since_boot() < machine.printed_at + LAST_WORDS_WITHIN;
        let words = machine.last_lines.last().filter(|_| is_recent).map(|it| readable_line(it));
        let symptom = format!("status {code} {}", shape(words.as_deref().unwrap_or_default()));
        let after = words.map(|words| format!(" after `{words}`")).unwrap_or_default();
        if finally::is_command(node) {
            let summary = format!("The final command on {node} exited with status {code}{after}.");
            return Violation::new(FINAL_CHECK.0, symptom.trim_end(), summary);
        }
        let summary = format!(
            "The client {node} exited with status {code}{after}. If it is meant to, give it `may_fail = true`."
        );
        Violation::new(CLIENT_EXIT.0, symptom.trim_end(), summary)
    }

    pub fn failed_command(&self, world: &dyn Inspector, place: usize, code: u8) -> Violation {
        let TestCommand { machine, template, path, .. } = composer::command(place);
        let name = path.rsplit('/').next().unwrap_or_default();
        let summary = format!("The test command {path} on {machine} exited with status {code}.");
        let symptom = format!("{template}/{name} status {code}");
        let violation = Violation::new(composer::TEST_COMMAND.0, &symptom, summary);
        let evidence = self.quote(*machine, QUOTED_LINES).collect();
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
        let lines = machine.last_lines.iter().map(|line| readable_line(line));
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
        let lines = self.machines[node.index()].last_lines.iter().rev().take(count).rev();
        lines.map(move |line| format!("{node} printed: {}", readable_line(line)))
    }

    /// Whether a disk call of the node's present process has failed, or could have read damage.
    fn met_disk_error(&self, world: &dyn Inspector, node: NodeId) -> bool {
        let booted_at = self.machines[node.index()].booted_at;
        is_damaged(world, node)
            || world.fired_faults().iter().any(|fired| {
                matches!(
                    fired.action,
                    Action::SyncFailure
                        | Action::ReadError
                        | Action::WriteError
                        | Action::DiskFull
                        | Action::DiskNearlyFull { .. }
                        | Action::FewDescriptors { .. }
                ) && fired.nodes.contains(&node)
                    && fired.last_effect.is_some_and(|at| at >= booted_at)
            })
    }
}

/// The part of a report to quote. Python prints the message after the frames, and the others before.
fn around_message(report: &[String], message: &str) -> Vec<String> {
    let place = report.iter().rposition(|line| line.contains(message)).unwrap_or_default();
    report.iter().skip(place.saturating_sub(PANIC_LINES - 1)).take(PANIC_LINES).cloned().collect()
}

pub fn is_client(node: NodeId) -> bool {
    node.0 >= loaded().description.nodes
}

fn may_fail(node: NodeId) -> bool {
    loaded().description.machines[node.index()].may_fail
}

/// An empty or older disk is one that the program itself once left, so only corruption counts.
fn is_damaged(world: &dyn Inspector, node: NodeId) -> bool {
    let mut damage = world.damage().iter();
    damage.any(|damage| damage.node == node && damage.kind == reprise::DamageKind::Corruption)
}

#[cfg(test)]
mod tests {
    use super::{panic_symptom, recovered_panic_symptom, shape};

    #[test]
    fn last_words_that_differ_only_in_their_data_have_one_shape() {
        let first =
            shape("7:M 01 Jan 2025 00:00:09.120 # Unknown command 'SE' in log.12, can't go on");
        let second = shape(
            "9:M 01 Jan 2025 00:00:11.003 # Unknown command 'x\u{fffd}' in log.3, can't go on",
        );
        assert_eq!((&*first, &*second), ("Unknown command in can t go on", &*first));
    }

    #[test]
    fn a_panic_is_known_by_its_place_in_rust_and_by_its_message_in_go() {
        let rust =
            "thread 'main' (7) panicked at /x/registry/src/index-1f/log-0.4/src/lib.rs:12:5:";
        assert_eq!(panic_symptom(rust).unwrap(), "at log-0.4/src/lib.rs:12");
        let logged = r#"{"level":"WARN","message":"panicked at src/pool.rs:7:9:\nno answer"}"#;
        assert_eq!(panic_symptom(logged).unwrap(), "at src/pool.rs:7");
        assert_eq!(panic_symptom("panic: index 7 out of range").unwrap(), "index out of range");
        assert_eq!(panic_symptom("nothing panicked at all"), None);
    }

    #[test]
    fn a_go_panic_is_found_inside_a_log_line_but_not_in_prose() {
        for line in [
            "2025/01/01 00:00:00 http: panic serving 10.0.0.2:40000: no such bucket",
            "2025/01/01 00:00:00 panic: no such bucket",
            "[worker] ERROR panic: no such bucket",
            r#"{"msg":"panic: no such bucket"}"#,
        ] {
            assert_eq!(panic_symptom(line).as_deref(), Some("no such bucket"), "{line}");
        }
        for line in ["on panic: restart", "Options { panic: false }", "exit_on_panic: true"] {
            assert_eq!(panic_symptom(line), None, "{line}");
        }
        let fault = "worker 3 recovered from panic: runtime error: index out of range [7]";
        assert_eq!(panic_symptom(fault).unwrap(), "runtime error index out of range");
        let after = |earlier: &str, line| recovered_panic_symptom(&[earlier.into()], line);
        let (header, frame) = ("goroutine 7 [running]:", "panic({0x6b2f40?, 0xc000012345?})");
        assert_eq!(after("recovered from a PANIC in job 3", header).unwrap(), "PANIC in job");
        assert!(after("the handler failed", frame).is_some());
        assert_eq!(after("stacks, as requested", header), None);
    }
}
