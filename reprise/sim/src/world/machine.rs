//! A machine, and when its process is able to run.
//!
//! The simulator runs a handler to completion, even if the handler waits for a pause or a sync on
//! the way. The machine's local time is then *ahead* of the world's, and what the handler sends
//! leaves at that later time. What it wrote or emitted cannot be undone, so the process must not
//! die before the world has caught up. So the handler is cut short at a wait in which it will be
//! killed: see [`foresight`](super::foresight).

use super::foresight::TriggeredFault;
use super::timers::Timer;
use super::triggers::Countdown;
use super::{Due, Input, NEVER, QueuedEvent, UnfinishedJob, World};
use crate::afterlife;
use crate::clock::{MonotonicClock, WallClock};
use crate::disk::{Bay, Drive, Mount, StrayWrite};
use crate::luck::{Draws, Purpose, mix};
use crate::{DiskWork, Rng};
use reprise_host::{ConnId, Disk, Job, NodeId};
use reprise_plan::Effect;
use std::any::Any;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Power {
    /// The process is alive, though perhaps paused.
    Running,
    /// A fault has killed the process in the middle of a handler or job. The rest of that has no
    /// effect.
    Dying,
    /// There is no process, but the machine has power, and refuses connections.
    Idle,
    Off,
}

/// What is running on a machine.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Task {
    Handler,
    Job,
}

pub(crate) struct Machine {
    pub power: Power,
    /// How many processes have died here.
    pub life: u32,
    /// Which version of the program is installed.
    pub version: u8,
    /// The settings in which it differs from the plan.
    pub settings: BTreeMap<String, u64>,
    /// An operator keeps its node from starting.
    pub is_held_down: bool,
    /// If its process is an operator's tool, the target of that step.
    pub tool_for: Option<NodeId>,
    /// Its process has called `exit`.
    pub has_exited: bool,
    pub booted_at: u64,
    pub restart_at: u64,
    /// How many processes in a row exited soon after they started.
    pub quick_exits: u32,

    /// The time that its latest handler has reached.
    pub local_time: u64,
    /// While set, inputs wait in `held`. A [`Due::Wake`] at or after `held_until` clears it.
    pub blocked: bool,
    pub held_until: u64,
    pub held: VecDeque<QueuedEvent>,
    pub was_paused: bool,
    /// As [`System::is_never_frozen`](crate::System::is_never_frozen) said of its process.
    pub is_never_frozen: bool,
    /// When it is next known to be killed.
    pub killed_at: Option<u64>,
    /// When the plan next names it for a kill, as last worked out.
    pub threatened_at: Option<u64>,
    pub countdowns: Vec<Countdown>,

    pub monotonic: MonotonicClock,
    pub wall: WallClock,
    pub time_sync: super::time_sync::TimeSync,
    pub timers: Vec<Timer>,
    pub processor: super::resources::Processor,
    pub threads: super::scheduling::Threads,

    /// What its operating system keeps until the power fails.
    pub volatile_state: Option<Arc<dyn Any + Send + Sync>>,
    pub mount: Arc<Mount>,
    /// Where other machines find that mount.
    pub bay: Arc<Bay>,
    pub directory: Arc<dyn Disk>,
    pub seat: super::seat::Seat,
    pub stray_write: Option<StrayWrite>,
    pub jobs: Vec<PendingJob>,
    pub late_writes: Vec<super::background_io::LateWrite>,
    pub unfinished_jobs: Vec<UnfinishedJob>,
    /// How long the latest job of each [kind](PendingJob::kind) took to make its last change.
    pub job_waits: BTreeMap<usize, u64>,
    /// What the job that is running has set off so far.
    pub set_off_by_job: Vec<TriggeredFault>,
    /// Each with its job's ID, and whether that was an IO task.
    pub outputs: Vec<(u32, bool, Box<dyn Any + Send>)>,
    pub jobs_spawned: u32,
    pub io_tasks_started: u32,
    /// The present process's disk work. Its mount counts all its disk calls, and `job_calls` is how
    /// many of those were made by jobs.
    pub disk_work: DiskWork,
    pub job_calls: u32,

    pub random_draws: Draws,
    pub sync_draws: Draws,
    pub job_draws: Draws,
    pub io_task_draws: Draws,
    /// The fault that last stalled its jobs, and when that ends.
    pub job_stall: Option<(usize, u64)>,
    /// The connections that the rest of a killed handler has opened or written to.
    pub dead_connections: BTreeMap<ConnId, DeadConnection>,
    /// What it has sent to peers.
    pub dead_backlog: usize,
}

#[derive(Default)]
pub(crate) struct DeadConnection {
    pub peer: Option<NodeId>,
    pub unsent: usize,
}

pub(crate) struct PendingJob {
    pub id: u32,
    pub work: Job,
    pub is_io_task: bool,
    /// The part of its duration that follows the moment at which it runs.
    pub remaining: u64,
    /// When it was due, if it has been put off until a planned kill.
    pub put_off_at: Option<u64>,
    pub cause: u64,
}

impl PendingJob {
    /// Tells jobs apart roughly, by the size of what they capture. Unlike the address of their code,
    /// that does not depend on how the build was optimised.
    pub fn kind(&self) -> usize {
        size_of_val(&*self.work)
    }
}

impl Machine {
    pub fn new() -> Machine {
        let mount = Mount::new(Drive::default());
        Machine {
            power: Power::Idle,
            life: 0,
            version: 0,
            settings: BTreeMap::new(),
            is_held_down: false,
            tool_for: None,
            volatile_state: None,
            has_exited: false,
            booted_at: 0,
            restart_at: 0,
            quick_exits: 0,
            local_time: 0,
            blocked: false,
            held_until: 0,
            held: VecDeque::new(),
            was_paused: false,
            is_never_frozen: false,
            killed_at: None,
            threatened_at: None,
            countdowns: Vec::new(),
            monotonic: MonotonicClock::default(),
            wall: WallClock::default(),
            time_sync: Default::default(),
            timers: Vec::new(),
            processor: Default::default(),
            threads: Default::default(),
            bay: Bay::holding(&mount),
            directory: mount.directory(),
            mount,
            seat: Default::default(),
            stray_write: None,
            jobs: Vec::new(),
            late_writes: Vec::new(),
            unfinished_jobs: Vec::new(),
            job_waits: BTreeMap::new(),
            set_off_by_job: Vec::new(),
            outputs: Vec::new(),
            jobs_spawned: 0,
            io_tasks_started: 0,
            disk_work: DiskWork::default(),
            job_calls: 0,
            random_draws: Draws::default(),
            sync_draws: Draws::default(),
            job_draws: Draws::default(),
            io_task_draws: Draws::default(),
            job_stall: None,
            dead_backlog: 0,
            dead_connections: BTreeMap::new(),
        }
    }

    pub fn has_process(&self) -> bool {
        matches!(self.power, Power::Running | Power::Dying)
    }

    /// Whether its node's own process is there to take connections.
    pub fn is_serving(&self) -> bool {
        self.has_process() && self.tool_for.is_none()
    }

    /// Forgets the process. Whatever still holds its disk handles writes to a copy from now on.
    pub fn discard_process(&mut self, now: u64) {
        let drive = self.mount.drive().hand_over();
        self.mount = Mount::new(drive);
        self.mount.drive().instructions.killed_at = self.killed_at;
        self.directory = self.mount.directory();
        self.bay.put(&self.mount);
        self.seat.end_write(now);
        self.power = Power::Idle;
        self.life += 1;
        (self.blocked, self.was_paused, self.held_until) = (false, false, 0);
        self.held.clear();
        self.timers.clear();
        self.jobs.drain(..).for_each(afterlife::bury);
        self.late_writes.clear();
        self.unfinished_jobs.clear();
        self.dead_connections.clear();
        self.dead_backlog = 0;
        self.outputs.drain(..).for_each(afterlife::bury);
        (self.disk_work, self.job_calls) = (DiskWork::default(), 0);
        self.monotonic.resume(now);
        self.wall.resume(now);
        self.is_never_frozen = false;
        (self.tool_for, self.has_exited) = (None, false);
    }
}

impl World<'_> {
    /// Holds a node's inputs until then.
    pub fn block(&mut self, node: NodeId, until: u64) {
        let machine = self.machine(node);
        machine.blocked = true;
        if until > machine.held_until {
            machine.held_until = until;
            self.schedule(until, Due::Wake(node));
        }
    }

    /// Discards all that the running process does from here on. A kill must follow.
    pub fn mark_dying(&mut self, node: NodeId, reason: impl FnOnce() -> String) {
        let machine = self.machine(node);
        if machine.power == Power::Running {
            (machine.power, machine.blocked, machine.held_until) = (Power::Dying, true, NEVER);
            machine.mount.drive().cut();
            self.recorder.digest.add(NEVER);
            self.recorder.note(|| Effect::Down(reason()));
        }
    }

    /// After a pause, everything is overdue at once, and a real process may meet it in any order.
    pub fn shuffle_held(&mut self, node: NodeId) {
        let mut rng = Rng::new(mix(self.now, self.key(Purpose::Wake, node.0.into())));
        let (style, salt) = (rng.below(4), rng.next_u64());
        self.machine(node).held.make_contiguous().sort_by_key(|queued| {
            let Due::Inbound(_, input) = queued.due else { return 0 };
            let timer = matches!(input, Input::Timer(_));
            match style {
                0 => 0,
                1 => u64::from(timer),
                2 => u64::from(!timer),
                _ => mix(salt, input.source().into()),
            }
        });
    }
}
