//! A [`Runner`] keeps a few processes of one build, and makes single runs in them.
//!
//! Each process has a numbered *slot*, which decides its environment variables and working
//! directory.

use super::counted::CountedRuns;
use super::growth::{Growth, has_memory_to_spare};
use super::process::{Process, Sink, misunderstood};
use super::recording::Recording;
use super::{Input, Run, RunError, crash};
use crate::runner::Build;
use reprise_plan::protocol::{Cause, Limits, Reply, Request, Tracing};
use reprise_plan::{
    Catalog, Failure, FailureKind, Outcome, Plan, Seed, Span, TraceEvent, TraceOptions,
};
use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

/// The number of processes that live from run to run.
const PERSISTENT: usize = 3;
/// The slots of a check's first run. They are even and the others are odd, since a build orders its
/// addresses one way in even slots and the other way in odd ones.
pub(super) const FIRST: [usize; 2] = [0, 2];
/// The slot of a check's second run.
pub(super) const SECOND: usize = 1;
/// The slot of the process that is started anew for each run.
pub(super) const FRESH: usize = PERSISTENT;

/// How often a run is tried while its processes keep vanishing.
const ATTEMPTS_MAX: usize = 24;
/// So many fresh processes in a row must vanish alike before the system is blamed.
const DEATHS_TO_BLAME: usize = 8;
/// This many reference seeds show what is routine.
const USUAL_RUNS: u64 = 3;

/// Runs a build on one core. Make one for each thread, and keep it.
///
/// It starts processes when they are needed, replaces those that die, and kills them when dropped.
/// Only one is busy at a time, but for [`Runner::begin_second_run`]. Ctrl-C does not reach them, and
/// they exit if the driver does.
#[derive(Debug)]
pub struct Runner {
    pub(super) build: Build,
    /// The executable, after the emulator and its arguments if there is one.
    program: Vec<OsString>,
    pub(super) limits: Limits,
    pub(super) processes: [Option<Process>; PERSISTENT + 1],
    /// Counts checked runs, to rotate the processes.
    pub(super) checks: usize,
    pub(super) has_handlers: bool,
    pub(super) counted: CountedRuns,
    growth: Growth,
}

/// One run in one process.
pub(super) struct Attempt {
    pub run: Run,
    /// The process's slot in the runner.
    pub slot: usize,
    /// See [`Reply::Finished`].
    pub leaked_statics: bool,
    /// Whether its processes ended without a message, as they would if killed from outside.
    pub has_vanished: bool,
    /// Whether it ended with [`Cause::Slow`], and so has no verdict.
    pub needs_count: bool,
}

impl Runner {
    /// A runner of `build`. This starts nothing yet.
    ///
    /// If `$REPRISE_EMULATOR` is set, it is passed to [`Runner::under`].
    pub fn new(build: &Build) -> Runner {
        // An emulator shows whether a run replays on another processor. Off because it is slow, by
        // an amount that was not measured. Set it to check a replay, and not to hunt. See
        // journal/bugs/executables-18-real-processor-shows.md.
        let emulator = std::env::var("REPRISE_EMULATOR").unwrap_or_default();
        let (program, limits, processes, checks, counted) = Default::default();
        let (build, has_handlers) = (build.clone(), !build.holds_executables());
        let runner = Runner {
            build,
            program,
            limits,
            processes,
            checks,
            has_handlers,
            counted,
            growth: Growth::default(),
        };
        runner.under(&emulator)
    }

    /// Starts the build through a command, such as `qemu-x86_64 -cpu qemu64`.
    pub fn under(mut self, emulator: &str) -> Runner {
        self.program = emulator.split_whitespace().map(OsString::from).collect();
        self.program.push(self.build.path().into());
        self
    }

    /// Replaces the default limits.
    pub fn with_limits(self, limits: Limits) -> Runner {
        Runner { limits, ..self }
    }

    /// The build that it runs.
    pub fn build(&self) -> &Build {
        &self.build
    }

    /// What the build says about itself.
    pub fn catalog(&mut self) -> Result<Catalog, RunError> {
        match self.query(&Request::Catalog)? {
            Reply::Catalog(catalog) => Ok(catalog),
            _ => Err(misunderstood("it did not answer with a catalog")),
        }
    }

    /// The plan for a seed, under a profile's TOML text or the reference profile.
    pub fn expand(&mut self, seed: Seed, profile: Option<&str>) -> Result<Plan, RunError> {
        match self.query(&Request::Expand(Input::seed(seed, profile).subject()))? {
            Reply::Plan(plan) => Ok(plan),
            _ => Err(misunderstood("it did not answer with a plan")),
        }
    }

    /// The plan with no more in it than a profile allows, so that a failure under it is one that a
    /// hunt with that profile would have to report.
    pub fn fit(&mut self, plan: &Plan, profile: Option<&str>) -> Result<Plan, RunError> {
        let (plan, profile) = (std::borrow::Cow::Borrowed(plan), profile.map(Into::into));
        match self.query(&Request::Fit(Box::new(plan), profile))? {
            Reply::Plan(plan) => Ok(plan),
            _ => Err(misunderstood("it did not answer with a plan")),
        }
    }

    /// Runs once. That shows nondeterminism only if the system makes a forbidden OS call.
    pub fn run(&mut self, input: &Input<'_>) -> Result<Run, RunError> {
        Ok(self.attempt(0, input, Tracing::Off, &mut |_| Ok(()))?.run)
    }

    /// Runs each input once, on at most `jobs` cores.
    pub fn run_each(&mut self, inputs: &[Input<'_>], jobs: usize) -> Vec<Result<Run, RunError>> {
        let run_all = |runner: &mut Runner, inputs: &[Input<'_>]| -> Vec<_> {
            inputs.iter().map(|input| runner.run(input)).collect()
        };
        let mut shares = inputs.chunks(inputs.len().div_ceil(jobs).max(1));
        let own = shares.next().unwrap_or_default();
        std::thread::scope(|scope| {
            let start = |share| {
                let (program, limits) = (self.program.clone(), self.limits);
                let mut runner = Runner { program, limits, ..Runner::new(&self.build) };
                scope.spawn(move || run_all(&mut runner, share))
            };
            let others: Vec<_> = shares.map(start).collect();
            let mut runs = run_all(self, own);
            for other in others {
                runs.extend(other.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
            }
            runs
        })
    }

    /// Some ordinary runs, to set beside one that is to be explained. A shrunk run is so short that
    /// all in it is rare, and these show what really is.
    pub fn usual_runs(&mut self, explained: &Run, jobs: usize) -> Vec<Outcome> {
        // Each run that hangs would cost the watchdog's whole timeout.
        if explained.failure.as_ref().is_some_and(|failure| failure.kind == FailureKind::Hang) {
            return Vec::new();
        }
        let seeds: Vec<_> = (0..USUAL_RUNS).map(|seed| Input::seed(Seed(seed), None)).collect();
        self.run_each(&seeds, jobs).into_iter().filter_map(|run| run.ok()?.outcome).collect()
    }

    /// As [`Runner::run`], with a fraction of the memory, output, CPU time and events. It shows early which
    /// runs are running away, and proves nothing.
    pub fn run_with_tight_limits(&mut self, input: &Input<'_>) -> Result<Run, RunError> {
        let real = self.limits;
        self.limits = Limits {
            memory_bytes: real.memory_bytes / 8,
            output_bytes: real.output_bytes / 64,
            handler_cpu_ms: real.handler_cpu_ms / 25,
            events_percent: real.events_percent / 8,
            ..real
        };
        let run = self.run(input);
        self.limits = real;
        run
    }

    /// Runs once in a fresh process, handing over each selected event, up to any fatal handler.
    pub fn trace(
        &mut self,
        input: &Input<'_>,
        options: &TraceOptions,
        mut each: impl FnMut(TraceEvent),
    ) -> Result<Run, RunError> {
        let mut sink =
            |line: &[u8]| serde_json::from_slice(line).map(&mut each).map_err(misunderstood);
        Ok(self.attempt(FRESH, input, Tracing::Send(options.clone()), &mut sink)?.run)
    }

    /// As [`Runner::trace`], but writes a trace file: one event's JSON on each line.
    pub fn write_trace(
        &mut self,
        input: &Input<'_>,
        options: &TraceOptions,
        to: impl std::io::Write,
    ) -> Result<Run, RunError> {
        use std::io::Write;
        let mut to = std::io::BufWriter::new(to);
        let mut sink = |line: &[u8]| to.write_all(line).map_err(RunError::Trace);
        let run = self.attempt(FRESH, input, Tracing::Send(options.clone()), &mut sink)?.run;
        to.flush().map_err(RunError::Trace)?;
        Ok(run)
    }

    /// A new process, with the environment of this slot. One may be killed from outside before it is
    /// ready, so this tries many times.
    pub(super) fn start(&self, slot: usize) -> Result<Process, RunError> {
        let mut attempts = (1..ATTEMPTS_MAX).map(|_| self.start_once(slot));
        let settled = attempts.find(|it| !matches!(it, Err(RunError::Process(_))));
        settled.unwrap_or_else(|| self.start_once(slot))
    }

    fn start_once(&self, slot: usize) -> Result<Process, RunError> {
        if self.build.is_untrusted() && (self.build.supervisor.is_none() || self.program.len() > 1)
        {
            return Err(RunError::Process(format!(
                "build {} came from a farm, and runs only in the sandbox, which has no emulator; \
                 add --unconfined if you trust whoever made it",
                self.build.id().short()
            )));
        }
        let mut command = match &self.build.supervisor {
            Some(supervisor) => supervisor.command(self.build.path()),
            None => {
                let mut command = Command::new(&self.program[0]);
                command.args(&self.program[1..]);
                if self.program.len() == 1 {
                    // A run can read this, so it is the same in every directory, and in the sandbox.
                    command.arg0("build");
                }
                command
            }
        };
        // The path is only needed to find an emulator. Otherwise it is the same on every machine.
        let path = std::env::var_os("PATH").filter(|_| self.program.len() > 1);
        command.env_clear().env("PATH", path.unwrap_or_default());
        Process::start(command, self.build.supervisor.as_ref(), slot as u8)
    }

    /// Whether the next run in this slot will be its process's first.
    pub(super) fn needs_process(&self, slot: usize) -> bool {
        self.processes[slot].as_ref().is_none_or(|process| process.retired)
    }

    /// The flight recorder of the latest attempt in this slot.
    pub(super) fn recording(&self, slot: usize) -> &Recording {
        &self.processes[slot].as_ref().expect("an attempt was made there").recording
    }

    pub(super) fn attempt(
        &mut self,
        slot: usize,
        input: &Input<'_>,
        tracing: Tracing,
        sink: Sink<'_>,
    ) -> Result<Attempt, RunError> {
        if self.has_handlers {
            return self.attempt_counted(slot, input, tracing, sink);
        }
        let mut attempt = self.attempt_within(self.limits, slot, input, tracing, sink)?;
        self.check_set_up(input, &mut attempt.run)?;
        self.confirm(input, &mut attempt.run)?;
        Ok(attempt)
    }

    pub(super) fn attempt_within(
        &mut self,
        limits: Limits,
        slot: usize,
        input: &Input<'_>,
        tracing: Tracing,
        sink: Sink<'_>,
    ) -> Result<Attempt, RunError> {
        let is_traced = !matches!(tracing, Tracing::Off);
        let request = Request::Run(input.subject(), tracing, limits);
        let was_new = self.needs_process(slot);
        let answer = self.ask(slot, &request, sink)?;
        let process = self.processes[slot].as_mut().expect("it was just asked");
        let has_vanished = answer.is_err();
        let needs_count = matches!(&answer, Ok(Reply::Died(crash)) if crash.cause == Cause::Slow);
        let (mut run, leaked_statics, cpu_micros) = match answer {
            Ok(Reply::Finished { outcome, leaked_statics, is_cluttered, cpu_micros }) => {
                process.retired |= is_cluttered;
                (finished(outcome), leaked_statics, cpu_micros)
            }
            Ok(Reply::Died(crash)) => {
                let failure = crash::explained(&crash, &process.recording, &self.build);
                (cut_short(failure, &process.recording), false, crash.cpu_micros)
            }
            Err(failure) => (cut_short(*failure, &process.recording), false, 0),
            Ok(_) => return Err(misunderstood("it did not answer with an outcome")),
        };
        run.cpu = process.charge(cpu_micros);
        run.slowest = if is_traced { Duration::ZERO } else { run.cpu };
        if run.outcome.is_some() {
            run.peak_memory = process.peak_memory();
        }
        process.retired |= slot == FRESH
            || self.growth.is_too_large(run.peak_memory, was_new, has_memory_to_spare);
        if process.retired {
            process.end();
        }
        Ok(Attempt { run, slot, leaked_statics, has_vanished, needs_count })
    }

    /// Asks something that is not a run, so that a crash is an error and not a result.
    pub(super) fn query(&mut self, request: &Request<'_>) -> Result<Reply<'static>, RunError> {
        let failure = match self.ask(0, request, &mut |_| Ok(()))? {
            Ok(Reply::Died(crash)) => crash::explained(&crash, self.recording(0), &self.build),
            Ok(reply) => return Ok(reply),
            Err(failure) => *failure,
        };
        Err(RunError::Process(format!("the build cannot prepare a run. {}", failure.summary)))
    }

    /// A process that vanishes may have been killed from outside, so the request is repeated. It
    /// is to blame only if many fresh processes in a row end in the same way at the same handler.
    pub(super) fn ask(
        &mut self,
        slot: usize,
        request: &Request<'_>,
        sink: Sink<'_>,
    ) -> Result<Result<Reply<'static>, Box<Failure>>, RunError> {
        self.processes[slot].take_if(|process| !process.is_free_for(request));
        let (mut delivered, mut suspicion, mut deaths) = (0u64, None, 0);
        for _ in 0..ATTEMPTS_MAX {
            let is_fresh = self.needs_process(slot);
            if is_fresh {
                self.processes[slot] = Some(self.start(slot)?);
            }
            let process = self.processes[slot].as_mut().expect("it was just started");
            let mut seen = 0;
            let mut only_new_lines = |line: &[u8]| {
                seen += 1;
                if seen > delivered { sink(line) } else { Ok(()) }
            };
            match process.ask(request, &mut only_new_lines)? {
                Some(Reply::Refused(error)) => return Err(error.into()),
                Some(reply) => return Ok(Ok(reply)),
                None => delivered = delivered.max(seen),
            }
            let status = process.end();
            let failure = crash::unexplained(&status, &process.recording);
            deaths = if suspicion.as_ref() == Some(&failure) { deaths + 1 } else { 1 };
            if deaths == DEATHS_TO_BLAME {
                return Ok(Err(Box::new(failure)));
            }
            // A system's own calls of `kill` are trapped, so that signal always comes from outside.
            let may_be_to_blame = is_fresh && !status.contains("SIGKILL");
            suspicion = Some(failure).filter(|it| may_be_to_blame && it.handler.is_some());
        }
        Err(keep_being_killed())
    }
}

pub(super) fn keep_being_killed() -> RunError {
    RunError::Process(
        "the build's processes keep being killed; is the machine out of memory?".into(),
    )
}

fn finished(outcome: Outcome) -> Run {
    Run {
        failure: outcome.violation.clone().map(Failure::from),
        trace_hash: outcome.trace_hash,
        events: outcome.events,
        simulated: outcome.simulated,
        outcome: Some(outcome),
        probes_at_death: None,
        replayed: false,
        cpu: Duration::ZERO,
        slowest: Duration::ZERO,
        peak_memory: 0,
    }
}

fn cut_short(failure: Failure, recording: &Recording) -> Run {
    Run {
        trace_hash: recording.hash(),
        events: recording.started().saturating_sub(1),
        simulated: failure.at.unwrap_or(Span::ZERO),
        failure: Some(failure),
        outcome: None,
        probes_at_death: recording.probes(),
        replayed: false,
        cpu: Duration::ZERO,
        slowest: Duration::ZERO,
        peak_memory: 0,
    }
}
