//! Answering the driver's requests.

use crate::build::observer::Observer;
use crate::build::recorder::FlightRecorder;
use crate::build::sys::{self, Statics};
use crate::build::{Status, channel, coverage, crash_report, output, system_calls, watchdog};
use crate::renamed::Renamed;
use crate::{Attempt, Profile, Search, System};
use reprise_host::Patches;
use reprise_plan::protocol::{Limits, Reply, Request, Subject, Tracing, Trial, VERSION, Variable};
use reprise_plan::{Catalog, News, Outcome, Plan, PlanError, SearchStep};
use std::borrow::Cow;
use std::cell::Cell;
use std::fs::File;
use std::hint::black_box;
use std::io::{BufRead, BufReader};
use std::os::fd::{AsFd, AsRawFd};
use std::sync::mpsc;

/// Fixed, so that the same recursion overflows on every machine.
const STACK_BYTES: usize = 8 << 20;
/// The C library takes a thread's variables out of its stack.
pub const THREAD_BYTES: usize = STACK_BYTES + sys::HEAP_STATE_BYTES;

thread_local! {
    static PATCHES: Cell<Patches> = const { Cell::new(Patches::All) };
}

/// Which patches the driver has asked for in this run's executables.
pub fn patches() -> Patches {
    PATCHES.get()
}

/// Processes of different variants lay out their memory differently.
pub fn serve<S: System + 'static>(variant: &str) -> Status {
    let variant: u8 = variant.parse().map_err(|_| "the variant must be a number")?;
    let (socket, recorder) = sys::take_standard_streams()?;
    let socket: &'static File = Box::leak(Box::new(socket));
    let recorder = FlightRecorder::new(&recorder)?;
    sys::silence_standard_streams()?;
    sys::keep_freed_memory();
    sys::prefer_huge_pages();

    under_watchdog(socket, move || {
        sys::vary_heap(variant);
        sys::find_generators();
        if S::guests().is_some() {
            sys::draw_hash_keys();
        }
        let mut server = Server::new(recorder);
        // Emulators and some sandboxes refuse these two. The wrappers and comparison remain.
        sys::trap_cycle_counter();
        system_calls::trap(socket.as_raw_fd());
        deeper_in_the_stack(variant, &mut || server.serve::<S>(socket));
    })
}

/// Runs plans with no driver, but under the watchdog and within the default limits, and exits
/// with the status that `finish` gives. Each runs when `finish` asks for its outcome. A run that has to be stopped writes a
/// [`Reply`] that says why to standard error. This returns only if the run cannot begin.
pub fn run_supervised<S: System + 'static>(
    plans: Vec<Plan>,
    finish: impl FnOnce(&mut dyn Iterator<Item = Result<Outcome, PlanError>>) -> i32 + Send + 'static,
) -> Status {
    let stderr = File::from(std::io::stderr().as_fd().try_clone_to_owned()?);
    under_watchdog(Box::leak(Box::new(stderr)), move || {
        sys::trap_cycle_counter();
        std::process::exit(finish(&mut plans.iter().map(|plan| {
            let (limits, mut recorder) = (Limits::default(), FlightRecorder::unread());
            let mut observer = Observer::new(plan, Tracing::Off, limits, &mut recorder);
            supervised(limits, || crate::run::<S>(plan, &mut observer))
        })))
    })
}

/// Does `work` on the simulation's thread, while this thread watches it. Then the process exits.
pub fn under_watchdog(socket: &'static File, work: impl FnOnce() + Send + 'static) -> Status {
    let (introduce, introduction) = mpsc::channel();
    let builder = std::thread::Builder::new().name("simulation".into()).stack_size(THREAD_BYTES);
    builder.spawn(move || {
        introduce.send(sys::Thread::current()).expect("the watchdog is waiting");
        channel::open(socket);
        crash_report::catch_panics();
        sys::catch_signals(STACK_BYTES);
        work();
        sys::exit_now()
    })?;
    watchdog::watch(&introduction.recv()?, socket)
}

/// Address randomisation moves whole pages. This changes the low bits of stack addresses too.
#[inline(never)]
fn deeper_in_the_stack(frames: u8, work: &mut dyn FnMut()) {
    let padding = black_box([0u8; 200]);
    match frames {
        0 => work(),
        _ => deeper_in_the_stack(frames - 1, work),
    }
    black_box(&padding);
}

pub struct Server {
    recorder: FlightRecorder,
    statics: Statics,
    /// The latest profile, with its text unless it is the reference.
    profile: Option<(Option<String>, Profile)>,
    /// The guided search, once it has begun. A process has at most one.
    search: Option<Search>,
}

impl Server {
    pub fn new(recorder: FlightRecorder) -> Server {
        Server { recorder, statics: Statics::snapshot(), profile: None, search: None }
    }

    fn serve<S: System>(&mut self, socket: &File) {
        channel::reply(&Reply::Ready { version: VERSION });
        for line in BufReader::new(socket).lines().map_while(Result::ok) {
            self.recorder.begin_run();
            let request = serde_json::from_str(&line).map_err(|error| PlanError::new(".", error));
            let reply = request.and_then(|request| self.answer::<S>(request, socket));
            channel::reply(&reply.unwrap_or_else(Reply::Refused));
        }
    }

    pub fn answer<S: System>(
        &mut self,
        request: Request<'_>,
        socket: &File,
    ) -> Result<Reply<'static>, PlanError> {
        match request {
            Request::Catalog => {
                let describe = || {
                    let profile = Profile::parse::<S>("").ok();
                    let faults = profile.map(|it| it.0.fault_choice());
                    Catalog { faults, ..crate::catalog::<S>() }
                };
                Ok(Reply::Catalog(supervised(Limits::default(), describe)))
            }
            Request::Expand(subject) => Ok(Reply::Plan(self.plan::<S>(subject)?)),
            Request::Fit(plan, profile) => supervised(Limits::default(), || {
                let mut plan = plan.into_owned();
                Renamed(S::RENAMED).update_plan(&mut plan);
                let profile = Profile::parse::<S>(profile.as_deref().unwrap_or_default())?;
                crate::explore::fit::<S>(plan, &profile).map(Reply::Plan)
            }),
            Request::Run(subject, tracing, limits) => {
                let plan = self.plan::<S>(subject)?;
                self.run::<S>(&plan, tracing, limits, None, None)
            }
            Request::Search { seed, profile, shares, news, step, limits } => {
                if self.search.is_none() {
                    // Second runs are made in other processes, which still fill theirs.
                    sys::stop_filling_blocks();
                    self.search = Some(supervised(Limits::default(), || {
                        let profile = Profile::parse::<S>(profile.as_deref().unwrap_or_default())?;
                        Ok(Search::new::<S>(profile, seed, &shares))
                    })?);
                }
                self.search::<S>(news, step, limits)
            }
            Request::Tell(plan, limits) => {
                let mut observer = Observer::new(&plan, Tracing::Off, limits, &mut self.recorder);
                observer.take_cues_from(socket);
                sys::begin_heap_run();
                let outcome = supervised(limits, || crate::run::<S>(&plan, &mut observer));
                self.finished(outcome)
            }
            Request::GuestFiles => Ok(coverage::guest_files::<S>()),
            Request::Watch(ranges) => coverage::watch::<S>(ranges),
            Request::Ran => Ok(coverage::take_code_that_ran::<S>()),
            Request::Functions(detailed) => Ok(Reply::Functions(
                S::guests().map(|guests| guests.functions(detailed)).unwrap_or_default(),
            )),
            Request::Cue(_) => Err(PlanError::new(".", "no story is being told")),
            Request::Try(subject, tracing, limits, trial) => {
                let plan = self.plan::<S>(subject)?;
                self.run::<S>(&plan, tracing, limits, Some(trial), None)
            }
            Request::LeakedStatics(variables) => Ok(Reply::LeakedStatics(
                variables.iter().map(|variable| self.statics.has_changed(variable)).collect(),
            )),
            Request::RunWithout(subject, limits, variables) => {
                let plan = self.plan::<S>(subject)?;
                self.run::<S>(&plan, Tracing::Off, limits, None, Some(&variables))
            }
        }
    }

    fn plan<S: System>(&mut self, subject: Subject<'_>) -> Result<Plan, PlanError> {
        let (seed, text) = match subject {
            Subject::Plan(plan) => return Ok(plan.into_owned()),
            Subject::Seed(seed, text) => (seed, text.map(Cow::into_owned)),
        };
        supervised(Limits::default(), || {
            let profile = match (self.profile.take(), &text) {
                (Some((known, profile)), _) if known == text => profile,
                (_, Some(text)) => Profile::parse::<S>(text)?,
                (_, None) => Profile::reference::<S>(),
            };
            let plan = crate::expand::<S>(&profile, seed);
            self.profile = Some((text, profile));
            Ok(plan)
        })
    }

    fn search<S: System>(
        &mut self,
        news: News,
        mut step: SearchStep,
        limits: Limits,
    ) -> Result<Reply<'static>, PlanError> {
        if let Some(plan) = step.plan_mut() {
            Renamed(S::RENAMED).update_plan(plan);
        }
        let search = self.search.as_mut().expect("it has begun");
        let mut prepared = supervised(Limits::default(), || {
            search.hear::<S>(news);
            search.prepare(step)
        })?;
        prepared.specialist().into_iter().for_each(channel::send_specialist);
        loop {
            channel::send_plan(prepared.plan());
            self.recorder.begin_run();
            let mut observer =
                Observer::new(prepared.plan(), Tracing::Off, limits, &mut self.recorder);
            match supervised(limits, || search.run::<S>(prepared, &mut observer))? {
                Attempt::Again(again) => prepared = *again,
                Attempt::Finished(run) => {
                    return Ok(Reply::Searched { run, cpu_micros: sys::process_cpu_micros() });
                }
            }
        }
    }

    fn run<S: System>(
        &mut self,
        plan: &Plan,
        tracing: Tracing,
        limits: Limits,
        trial: Option<Trial>,
        set_back: Option<&[Variable]>,
    ) -> Result<Reply<'static>, PlanError> {
        let mut observer = Observer::new(plan, tracing, limits, &mut self.recorder);
        sys::begin_heap_run();
        if let Some(trial) = trial {
            observer.stop_after(trial.last_event);
            sys::begin_trial(trial);
        }
        if set_back.is_some() {
            observer.keep_first_notes();
        }
        let run = || supervised(limits, || crate::run::<S>(plan, &mut observer));
        let outcome = self.statics.with_initial_values(set_back.unwrap_or_default(), run);
        self.finished(outcome)
    }

    fn finished(
        &mut self,
        outcome: Result<Outcome, PlanError>,
    ) -> Result<Reply<'static>, PlanError> {
        let (is_cluttered, outcome) = (sys::end_heap_run(), outcome?);
        let leaked_statics = self.statics.any_newly_changed();
        Ok(Reply::Finished {
            outcome,
            leaked_statics,
            is_cluttered,
            cpu_micros: sys::process_cpu_micros(),
        })
    }
}

/// Runs the system's code within `limits`, with the traps armed.
fn supervised<T>(limits: Limits, work: impl FnOnce() -> T) -> T {
    crate::afterlife::begin_run();
    output::allow(limits.output_bytes);
    watchdog::allow(limits);
    let is_brief = limits.patches == Patches::Noting && limits.notes_briefly;
    PATCHES.set(if is_brief { Patches::NotingBriefly } else { limits.patches });
    sys::allow_memory(Some(limits.memory_bytes));
    crash_report::set_armed(true);
    let result = work();
    crash_report::set_armed(false);
    sys::allow_memory(None);
    result
}
