//! Delivers events to a process, or holds them while it is paused or blocked. Also hands directed
//! operations to the clients.

use super::Simulation;
use crate::digest::hash_bytes;
use crate::disk::sync_error;
use crate::world::{
    Context, Due, Flow, Input, NEVER, Power, QueuedEvent, Step, Task, UnfinishedJob,
};
use crate::{Arrival, ClientEvent, Directed, Observation, afterlife};
use reprise_host::{ConnId, DiskError, Event, NodeId, Span};
use reprise_plan::{Actor, Effect, EventKind};
use std::ops::Range;

impl Simulation<'_, '_> {
    /// Handles the inputs that a machine's kernel deals with, and passes the rest on to its
    /// process.
    #[inline]
    pub(super) fn deliver_to_machine(
        &mut self,
        node: NodeId,
        input: Input,
        queued: &mut QueuedEvent,
    ) {
        let wanted = match input {
            Input::Message { from, breaks, .. } => {
                if let Some(fault) = self.world.lost_in_flight(from, node, breaks) {
                    self.begin_fault(Actor::World, fault, Some(queued.cause));
                    return self
                        .world
                        .took_effect(fault, || format!("a message to {node} was lost"));
                }
                self.world.machine(node).tool_for != Some(node)
            }
            Input::Socket { .. } => true,
            Input::Timer(timer) => self.world.timer_came_up(node, timer),
            Input::Upstream { conn, flow, .. } => flow != Flow::Open || self.world.accept(conn),
            Input::Synced { life, .. }
            | Input::Unwritten { life, .. }
            | Input::LateWrite { life, .. }
            | Input::Terminate { life, .. }
            | Input::Job { life, .. }
            | Input::JobDone { life, .. } => life == self.world.machine(node).life,
        };
        let machine = self.world.machine(node);
        if !wanted || machine.power != Power::Running {
            return;
        }
        if machine.blocked {
            machine.held.push_back(std::mem::replace(queued, QueuedEvent::new(Due::End)));
            if let Input::Upstream { conn, flow: Flow::Bytes | Flow::Close, .. } = input {
                self.world.input_waits(conn);
            }
        } else {
            self.deliver_to_process(node, input, queued);
        }
    }

    pub(super) fn wake(&mut self, node: NodeId) {
        let now = self.world.now;
        while !self.world.stopped {
            let machine = self.world.machine(node);
            if !machine.blocked || now < machine.held_until {
                return;
            }
            if std::mem::take(&mut machine.was_paused) {
                self.world.shuffle_held(node);
            }
            let machine = self.world.machine(node);
            let Some(mut queued) = machine.held.pop_front() else {
                machine.blocked = false;
                return;
            };
            if let Due::Inbound(_, input) = queued.due {
                self.deliver_to_process(node, input, &mut queued);
            }
        }
    }

    /// The device finishes a sync, unless it is stalled. A dead process's sync is never finished,
    /// which leaves its data as volatile as can be.
    pub(super) fn end_sync(&mut self, queued: &mut QueuedEvent) {
        let Due::SyncEnds { node, life, token, point } = queued.due else { return };
        let (now, machine) = (self.world.now, &self.world.machines[node.index()]);
        if machine.life != life || machine.power != Power::Running {
            return;
        }
        let mut drive = machine.mount.drive();
        if let Some((fault, until)) = drive.stall(now) {
            drop(drive);
            self.begin_fault(Actor::Node(node), fault, Some(queued.cause));
            self.world.took_effect(fault, || "a sync stalled".into());
            self.world.queue.push(until, queued.due, queued.cause);
            return;
        }
        if drive.device_faults.reports_points {
            let point = drive.point_before_end_of(point, self.world.plan_time(now));
            self.world.recorder.watcher.reached(node, point);
        }
        let failed = drive.finish_background_sync(point).is_err();
        let failure = drive.report.effects.pop();
        drop(drive);
        if let Some((fault, what)) = failure {
            self.begin_fault(Actor::Node(node), fault, Some(queued.cause));
            self.world.took_effect(fault, || what.into());
        }
        self.world.counts.syncs += 1;
        let input = Input::Synced { life, token, point, failed };
        queued.due = Due::Inbound(node, input);
        self.deliver_to_machine(node, input, queued);
    }

    #[inline]
    fn deliver_to_process(&mut self, node: NodeId, input: Input, queued: &mut QueuedEvent) {
        let events = self.world.recorder.events;
        self.handle_input(node, input, queued);
        if self.world.recorder.events > events && !matches!(input, Input::LateWrite { .. }) {
            self.world.charge_for_event(node, queued.bytes.len());
        }
    }

    #[inline]
    fn handle_input(&mut self, node: NodeId, input: Input, queued: &mut QueuedEvent) {
        let (actor, cause) = (Actor::Node(node), Some(queued.cause));
        match input {
            Input::Message { from, kind, .. } => {
                let (label, bytes) = (self.world.hooks.label(kind), &*queued.bytes);
                self.begin(
                    actor,
                    EventKind::Message,
                    label,
                    queued.digest ^ u64::from(from.0),
                    cause,
                );
                let describe = self.world.hooks.describe_message;
                self.world.recorder.describe(|event| {
                    event.from = Some(Actor::Node(from));
                    event.detail = describe(bytes);
                });
                let from = self.world.identity(from);
                if !self.observe_on(node, |to| Observation::Delivered { from, to, bytes }) {
                    return;
                }
                self.handle(node, || Event::Message { from, bytes });
            }
            Input::Upstream { client, conn, flow } => {
                let Some(flow) = self.world.reaches_process(conn, flow, &mut queued.bytes) else {
                    return;
                };
                if flow == Flow::Backlog {
                    queued.digest = hash_bytes(&queued.bytes);
                }
                let conn = ConnId(conn.into());
                self.begin(
                    actor,
                    EventKind::Connection,
                    flow.label(),
                    queued.digest ^ conn.0,
                    cause,
                );
                self.describe_stream(Actor::Client(client), queued);
                let bytes = &*queued.bytes;
                match flow {
                    Flow::Open => self.handle(node, || Event::Opened(conn)),
                    Flow::Bytes | Flow::Backlog => {
                        self.handle(node, || Event::Received { conn, bytes })
                    }
                    Flow::Room => self.tell_drained(node, conn),
                    Flow::Close => self.handle(node, || Event::Closed(conn)),
                }
            }
            Input::Socket { socket, flow } => self.tell_process(node, socket, flow, queued),
            Input::Timer(timer) => {
                let Some(set_by) = self.world.fire_timer(node, timer) else { return };
                let label = (self.world.hooks.timer_name)(timer);
                self.begin(actor, EventKind::Timer, label, timer.0.into(), Some(set_by));
                self.handle(node, || Event::Timer(timer));
            }
            Input::Synced { token, point, failed, .. } => {
                let label = if failed { "sync_failed" } else { "synced" };
                let content = token.rotate_left(1) ^ u64::from(failed);
                self.begin(actor, EventKind::Synced, label, content, cause);
                let now = Span::micros(self.world.now);
                let work = &mut self.world.machine(node).disk_work;
                work.syncs += 1;
                work.last_sync = work.syncing_since.take().map(|began| (began, now));
                let mount = &self.world.machines[node.index()].mount;
                self.world.recorder.note(|| {
                    let verb = if failed { "failed to sync" } else { "synced" };
                    Effect::Disk(format!("{verb} {}", mount.drive().name_of(point)))
                });
                if failed {
                    self.handle(node, || Event::Synced { token, result: Err(sync_error()) });
                } else {
                    self.handle(node, || Event::Synced { token, result: Ok(()) });
                }
            }
            Input::Unwritten { token, is_full, .. } => {
                let error = if is_full { DiskError::Full } else { sync_error() };
                self.begin(actor, EventKind::Synced, "write_failed", !token, cause);
                self.handle(node, || Event::Synced { token, result: Err(error) });
            }
            Input::LateWrite { write, .. } => {
                self.begin(actor, EventKind::Job, "background_write", write.into(), cause);
                let mut host = Context::enter(&mut self.world, self.checks, node, Task::Job);
                host.make_late_write(write);
                host.leave();
            }
            Input::Terminate { life, fault } => {
                self.begin_fault(actor, fault as usize, cause);
                self.world.took_effect(fault as usize, || format!("{node} was sent SIGTERM"));
                let mut host = Context::enter(&mut self.world, self.checks, node, Task::Handler);
                afterlife::run(|| self.processes.running(node).terminate(&mut host));
                host.leave();
                self.trace_state(node);
                if let Some(patience) = self.world.hooks.machines.kill_after {
                    self.await_stop(node, life, fault, self.world.now + patience.as_micros());
                }
            }
            Input::Job { job, .. } => self.start_job(node, job, queued),
            Input::JobDone { job, .. } => {
                self.begin(actor, EventKind::JobDone, "job_done", job.into(), cause);
                let machine = self.world.machine(node);
                let place = machine.outputs.iter().position(|&(id, ..)| id == job);
                let (_, is_io_task, output) = machine.outputs.remove(place.expect("the job ran"));
                machine.disk_work.io_tasks_under_way -= u32::from(is_io_task);
                self.handle(node, || Event::JobDone(output));
            }
        }
    }

    /// The event is made last, where the handler will read it. Copying one that has only just been
    /// written stalls the processor.
    #[inline]
    pub(super) fn handle<'e>(&mut self, node: NodeId, event: impl FnOnce() -> Event<'e>) {
        let mut host = Context::enter(&mut self.world, self.checks, node, Task::Handler);
        afterlife::run(|| self.processes.running(node).handle(&mut host, event()));
        host.leave();
        self.watch_roles(node, false);
        self.compare_state(node);
        self.trace_state(node);
    }

    fn start_job(&mut self, node: NodeId, job: u32, queued: &QueuedEvent) {
        let now = self.world.now;
        let machine = self.world.machine(node);
        let is_io_task = || machine.jobs.iter().any(|it| it.id == job && it.is_io_task);
        let starved = machine.job_stall.filter(|&(_, until)| now < until && !is_io_task());
        let stall = machine.mount.drive().stall(now).or(starved);
        if let Some((fault, until)) = stall {
            self.begin_fault(Actor::Node(node), fault, Some(queued.cause));
            self.world.took_effect(fault, || "a job stalled".into());
            self.world.queue.push(until, queued.due, queued.cause);
        } else if let Some(kill) = self.world.put_off_until_kill(node, job) {
            self.world.queue.push(kill + 1, queued.due, queued.cause);
        } else if !self.world.hold_back(node, job) {
            self.run_job(node, job, now..NEVER);
        }
    }

    /// Runs a job as one event. The time that it spends waiting for the disk delays only its
    /// answer. Its disk calls begin at the start of `alive`, which is in the past if it was held
    /// back, and a wait that reaches the end cuts it off.
    pub(super) fn run_job(&mut self, node: NodeId, id: u32, alive: Range<u64>) {
        self.world.counts.jobs += 1;
        let machine = self.world.machine(node);
        let place = machine.jobs.iter().position(|job| job.id == id).expect("the job was spawned");
        let (job, calls) = (machine.jobs.remove(place), machine.mount.calls());
        let (kind, mount) = (job.kind(), machine.mount.clone());
        mount.inspect().instructions.job_killed_at = Some(alive.end);
        let label = if job.is_io_task { "io_task" } else { "job" };
        self.begin(Actor::Node(node), EventKind::Job, label, id.into(), Some(job.cause));
        let mut host = Context::enter(&mut self.world, self.checks, node, Task::Job);
        mount.set_now(alive.start);
        let output = afterlife::run(|| (job.work)(&mut host));
        host.leave();

        let (began, machine) = (self.world.now, &mut self.world.machines[node.index()]);
        machine.mount.inspect().instructions.job_killed_at = None;
        let last_change = std::mem::take(&mut machine.mount.inspect().last_change);
        machine.job_waits.insert(kind, last_change.saturating_sub(began));
        let set_off = std::mem::take(&mut machine.set_off_by_job);
        if last_change > began && machine.power == Power::Running {
            machine.unfinished_jobs.retain(|job| job.last_change > began);
            machine.unfinished_jobs.push(UnfinishedJob { id, began, last_change, set_off });
            self.world.recorder.hold_trace(last_change);
        }
        machine.job_calls += machine.mount.calls() - calls;
        machine.outputs.extend(output.map(|output| (id, job.is_io_task, output)));
        let (at, life) = (machine.mount.now().max(began) + job.remaining, machine.life);
        self.world.schedule(at, Due::Inbound(node, Input::JobDone { life, job: id }));
    }

    #[inline]
    pub(super) fn trace_state(&mut self, node: NodeId) {
        if self.world.recorder.traced.is_some() && self.world.recorder.wants_states() {
            self.describe_state(node);
        }
    }

    /// The rest of a killed handler still ran, so the process's state is one that never really
    /// existed.
    #[cold]
    fn describe_state(&mut self, node: NodeId) {
        let cut_off = self.world.machine(node).power != Power::Running && !self.world.stopped;
        let Some(mut state) = self.processes.describe(node).filter(|_| !cut_off) else { return };
        let roles = self.world.hooks.spec.roles;
        if !roles.is_empty() {
            let held = roles.iter().copied().filter(|role| self.processes.has_role(node, role));
            state = format!("roles: {}\n{state}", held.collect::<Vec<_>>().join(", "));
        }
        if self.states[node.index()].as_ref() != Some(&state) {
            self.states[node.index()] = Some(state.clone());
            self.world.recorder.describe(|event| event.state = Some(state));
        }
    }
}

impl Simulation<'_, '_> {
    #[inline]
    pub(super) fn watch_roles(&mut self, node: NodeId, has_restarted: bool) {
        // Neither a fault nor directed load follows a change of role once the calm has begun.
        let is_needed = self.world.roles.is_needed && self.world.now < self.world.calm_at;
        if is_needed
            && !self.world.is_replaced(node)
            && self.world.machine(node).tool_for.is_none()
            && self.world.machine(node).power == Power::Running
        {
            let held = self.processes.roles(node, self.world.hooks.spec.roles);
            self.world.note_roles(node, held, has_restarted);
        }
    }

    pub(super) fn arrive_directed(&mut self, step: Step, cause: u64) {
        let Some((directed, mut rng)) = self.world.take_step(step) else { return };
        if self.world.hooks.spec.operations.is_empty() {
            return;
        }
        let (label, node, key) = match directed {
            Directed::Write { node, key } => ("directed_write", node, key),
            Directed::Read { node, key } => ("directed_read", node, key),
            Directed::ReadAll { node } => ("read_all", node, 0),
        };
        let client = rng.below(self.world.plan.workload.clients.into()) as u32;
        let operation = self.arrivals.any_operation(&mut rng);
        let content = rng.clone().next_u64() ^ (u64::from(key) << 8 | u64::from(node.0));
        self.begin(Actor::Client(client), EventKind::Arrival, label, content, Some(cause));
        self.world.counts.arrivals += 1;
        let arrival = Arrival { client, operation, rng, directed: Some(directed), shape: None };
        self.drive(ClientEvent::Arrival(arrival));
    }
}
