//! An executor's `main`, and its way of reporting.

use super::{ARGUMENT, ExecutorSpec, Gatekeeper, Instruction, PIECE_BYTES_MAX, tasks};
use crate::api::abridge::abridge_results;
use crate::api::{Assignment, End, Piece};
use crate::sandbox::{Sandbox, Timeouts};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use reprise_driver::runner::{Build, Runner};
use reprise_plan::Seed;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use std::io::{self, Write};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::time::{Duration, Instant};

/// What a build can make an executor allocate, by what it says or by its debugging information.
const ADDRESS_SPACE_BYTES: u64 = 3 << 30;
const REASON_CHARS_MAX: usize = 1000;
/// How often passes are handed to the worker.
const REPORT_EVERY: Duration = Duration::from_millis(200);

static DRAINING: AtomicBool = AtomicBool::new(false);

/// Why a lease could not be done.
pub type LeaseError = Box<dyn std::error::Error + Send + Sync>;

/// Returns only if this process was not started by a worker, as an executor or as a build's
/// launcher. A program that runs a worker calls this before it does anything else.
pub fn run_helper_if_asked(gatekeeper: Gatekeeper) {
    crate::sandbox::launch_if_asked();
    if std::env::args_os().nth(1).is_none_or(|first| first != ARGUMENT) {
        return;
    }
    let mut line = String::new();
    let _ = io::stdin().read_line(&mut line);
    let mut runner =
        serde_json::from_str(&line).map_err(LeaseError::from).and_then(confined_runner);
    let mut search = None;
    for instruction in listen() {
        let (assignment, mut equipment) = match instruction {
            Instruction::Do(assignment, equipment) => (assignment, equipment),
            Instruction::Drain => continue,
            Instruction::Expand(seed, profile) => {
                let runner = runner.as_mut().ok();
                let plan = runner.and_then(|(it, _)| it.expand(seed, profile.as_deref()).ok());
                let line = serde_json::to_string(&plan).expect("a plan is plain data");
                let _ = writeln!(io::stdout(), "{line}");
                continue;
            }
        };
        let mut report = Report::new(&assignment);
        let done = runner.and_then(|(runner, sandbox)| {
            let mut runner = runner.with_limits(assignment.limits);
            let other =
                assignment.task.other_build().cloned().zip(equipment.other_executable.clone());
            let other = other.map(|(id, executable)| sandbox.confine(&Build::new(id, executable)));
            let equipped = (&mut equipment, other.as_ref(), gatekeeper);
            let end = tasks::perform(&assignment, equipped, &mut runner, &mut search, &mut report)?;
            report.finish(end).map(|()| (runner, sandbox))
        });
        if let Err(error) = &done {
            let end = End::Failed(error.to_string().chars().take(REASON_CHARS_MAX).collect());
            // A piece that is out of bounds is dropped by the first try.
            let _ = report.finish(end.clone()).or_else(|_| report.finish(end));
            break;
        }
        runner = done;
    }
    std::process::exit(0)
}

/// What the worker says. An instruction to drain a lease takes effect at once.
fn listen() -> mpsc::Receiver<Instruction> {
    let (sender, instructions) = mpsc::channel();
    std::thread::spawn(move || {
        for instruction in
            io::stdin().lines().map_while(|line| serde_json::from_str(&line.ok()?).ok())
        {
            DRAINING.store(matches!(instruction, Instruction::Drain), Relaxed);
            let _ = sender.send(instruction);
        }
    });
    instructions
}

fn confined_runner(spec: ExecutorSpec) -> Result<(Runner, Sandbox), LeaseError> {
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    // When memory runs out, the kernel should spare the worker. Not every container allows this.
    let _ = std::fs::write("/proc/self/oom_score_adj", "500");
    let maximum = getrlimit(Resource::As).maximum;
    let current = Some(ADDRESS_SPACE_BYTES.min(maximum.unwrap_or(u64::MAX)));
    setrlimit(Resource::As, Rlimit { current, maximum })?;

    let ExecutorSpec { build_id, executable, run_limit } = spec;
    let timeouts = Timeouts { to_answer: run_limit, ..Timeouts::default() };
    let build = Build::new(build_id, executable);
    let sandbox = Sandbox::new("/proc/self/exe", timeouts)?;
    Ok((Runner::new(&sandbox.confine(&build)), sandbox))
}

/// Whether the worker wants the lease ended.
pub fn is_draining() -> bool {
    DRAINING.load(Relaxed)
}

/// The CPU time of this process, and of its builds' processes that have ended.
pub fn cpu_so_far() -> Duration {
    let usages = [UsageWho::RUSAGE_SELF, UsageWho::RUSAGE_CHILDREN].into_iter().flat_map(getrusage);
    let times = usages.flat_map(|usage| [usage.user_time(), usage.system_time()]);
    times.map(|time| Duration::from_micros(time.num_microseconds().cast_unsigned())).sum()
}

/// The results that the worker does not have yet.
pub struct Report {
    pub piece: Piece,
    /// The seed that is to blame if the lease fails now.
    pub suspect: Option<Seed>,
    /// Whether the build has answered during this lease.
    pub has_begun: bool,
    since: Instant,
    turn_ends: Option<Instant>,
}

impl Report {
    fn new(assignment: &Assignment) -> Report {
        let short_runs_left = assignment.task.short_runs();
        let piece = Piece { short_runs_left, ..Piece::new(assignment.lease) };
        let turn_ends = assignment.search.turn.map(|turn| Instant::now() + turn);
        Report { piece, suspect: None, has_begun: false, since: Instant::now(), turn_ends }
    }

    /// Whether the lease has had its turn, and others are waiting for the core.
    pub fn is_turn_over(&self) -> bool {
        self.turn_ends.is_some_and(|end| end <= Instant::now())
    }

    /// Counts CPU time that belongs to no seed's check.
    pub fn charge(&mut self, cpu: Duration) {
        self.piece.batch.tally.totals.cpu += cpu;
    }

    /// The same, for shrinking and its like.
    pub fn charge_shrinking(&mut self, cpu: Duration) {
        self.charge(cpu);
        self.piece.batch.tally.totals.shrink_cpu += cpu;
    }

    /// The same, for what comes before and after a search, and is no part of its budget.
    pub fn charge_judging(&mut self, cpu: Duration) {
        self.charge(cpu);
        self.piece.batch.tally.totals.recheck_cpu += cpu;
    }

    /// Does some work on another thread, and meanwhile shows the worker that this process is alive.
    pub fn while_waiting_for(
        &mut self,
        work: impl FnOnce() -> Result<End, LeaseError> + Send,
    ) -> Result<End, LeaseError> {
        let (sender, done) = mpsc::channel();
        std::thread::scope(|scope| {
            scope.spawn(move || sender.send(work()));
            loop {
                match done.recv_timeout(REPORT_EVERY) {
                    Err(mpsc::RecvTimeoutError::Timeout) => self.send_if_due()?,
                    end => return end?,
                }
            }
        })
    }

    /// Hands over a failure at once, and anything else now and then.
    pub fn send_if_due(&mut self) -> Result<(), LeaseError> {
        let is_due = !self.piece.batch.failures.is_empty() || self.since.elapsed() > REPORT_EVERY;
        if is_due { self.send() } else { Ok(()) }
    }

    fn finish(&mut self, end: End) -> Result<(), LeaseError> {
        self.piece.stopped_at = self.suspect.filter(|_| matches!(end, End::Failed(_)));
        (self.piece.end, self.piece.never_began) = (Some(end), !self.has_begun);
        self.send()
    }

    fn send(&mut self) -> Result<(), LeaseError> {
        Ok(io::stdout().write_all(&self.take_line()?)?)
    }

    fn take_line(&mut self) -> Result<Vec<u8>, LeaseError> {
        let Piece { lease, short_runs_left, .. } = self.piece;
        let next = Piece { short_runs_left, ..Piece::new(lease) };
        let mut piece = std::mem::replace(&mut self.piece, next);
        piece.batch.tally.totals.elapsed =
            std::mem::replace(&mut self.since, Instant::now()).elapsed();
        abridge_results(&mut piece);
        let too_much = |why| format!("the build says more than a farm keeps: {why}");
        piece.check().map_err(too_much)?;
        let mut line = serde_json::to_vec(&piece)?;
        if line.len() > PIECE_BYTES_MAX {
            return Err(too_much(format!("{} bytes of results", line.len())).into());
        }
        line.push(b'\n');
        Ok(line)
    }
}

#[test]
fn a_failure_that_is_larger_than_a_farm_keeps_is_sent_all_the_same() {
    let mut piece = Piece::new(crate::api::LeaseId(1));
    let symptom = "x".repeat(1 << 20);
    crate::fixtures::fake::check(&mut piece.batch, Seed(7), Duration::ZERO, Some(&symptom));
    let mut report =
        Report { piece, suspect: None, has_begun: true, since: Instant::now(), turn_ends: None };
    let line = report.take_line().unwrap();
    assert!(serde_json::from_slice::<Piece>(&line).unwrap().has_failure());
}
