//! The implementation of [`Host`] and [`JobHost`] for a running handler or job.

use super::connections::Direction;
use super::machine::{DeadConnection, PendingJob};
use super::network::OutgoingMessage;
use super::tcp::{PEER_PORT, socket_of};
use super::triggers::Boundary;
use super::{Due, Flow, Input, Outgoing, Power, QueuedEvent, Task, World};
use crate::digest::hash_bytes;
use crate::luck::{Latency, Purpose};
use crate::run::Checks;
use crate::{Observation, Rng, afterlife};
use reprise_host::{
    ConnId, CutOff, Disk, DiskError, File, FlowControl, Host, Instant, Instruments, Job, JobHost,
    Level, Machine, NodeId, Party, Site, SocketId, Span, TimerId, WallTime,
};
use reprise_plan::{Actor, Effect, Note, Violation};
use std::any::Any;
use std::fmt;
use std::panic::Location;
use std::sync::Arc;

/// The time to hand an IO task to a thread, and its answer back.
const IO_TASK_OVERHEAD: Latency = Latency { typical: 40, longest: 5_000 };

pub(crate) struct Context<'c, 'a> {
    pub(super) world: &'c mut World<'a>,
    checks: &'c mut dyn Checks,
    pub(super) node: NodeId,
    task: Task,
}

impl<'c, 'a> Context<'c, 'a> {
    /// Prepares to run some of a node's code, as part of the event that has just begun.
    /// [`Context::leave`] must follow.
    #[inline]
    pub fn enter(
        world: &'c mut World<'a>,
        checks: &'c mut dyn Checks,
        node: NodeId,
        task: Task,
    ) -> Self {
        let (now, machine) = (world.now, &mut world.machines[node.index()]);
        machine.local_time = now;
        machine.mount.set_now(now);
        if world.recorder.traced.is_some() {
            world.recorder.describe(|event| event.skew = machine.wall.error(now));
            machine.mount.drive().instructions.tracing = Some(world.recorder.annotator());
        }
        world.running = Some(node);
        if world.sites.any_hostless {
            world.begin_hostless(node);
        }

        Context { world, checks, node, task }
    }

    #[inline]
    pub fn leave(&mut self) {
        self.settle(Boundary::End);
        let (now, node, world) = (self.world.now, self.node, &mut *self.world);
        world.running = None;
        if world.sites.has_uncounted_marks {
            world.sites.clear_uncounted_marks();
        }
        world.suspend_hostless();
        let machine = &mut world.machines[node.index()];
        world.recorder.describe(|_| machine.mount.drive().instructions.tracing = None);
        if machine.local_time > now {
            let until = machine.local_time;
            world.block(node, until);
            world.recorder.hold_trace(until);
        }
    }

    /// Applies what the process has done since its last host call, and returns whether it is still
    /// alive.
    #[inline]
    pub(super) fn settle(&mut self, boundary: Boundary) -> bool {
        let machine = &self.world.machines[self.node.index()];
        let mut has_report = !machine.countdowns.is_empty();
        if let Some((digest, more)) = machine.mount.take_digest() {
            self.world.recorder.digest.add(digest);
            has_report |= more || self.world.recorder.traced.is_some();
        }
        if has_report && machine.power == Power::Running {
            self.world.catch_up(self.node, self.task, boundary);
        }
        if self.world.sites.any_hostless {
            let is_alive = self.world.machines[self.node.index()].power == Power::Running;
            if let Some((invariant, place)) =
                self.world.collect_hostless(self.node, self.task, is_alive)
            {
                self.stop_at_broken(invariant, place);
            }
        }
        self.world.machines[self.node.index()].power == Power::Running
    }

    /// Begins a host call, before which a fault may fall. Returns whether the call has any effect.
    #[inline]
    pub(super) fn step(&mut self) -> bool {
        self.settle(Boundary::Call)
    }

    #[inline]
    pub(super) fn local_time(&self) -> u64 {
        self.world.machines[self.node.index()].local_time
    }

    /// The time that the clocks are read at. A killed handler's waits still take time, or a loop
    /// that syncs until a deadline would never end.
    #[inline]
    fn clock_time(&self, is_alive: bool) -> u64 {
        let machine = &self.world.machines[self.node.index()];
        if is_alive { machine.local_time } else { machine.local_time.max(machine.mount.now()) }
    }

    /// If the handler has waited, and so is ahead of the world's time, schedules the send for that
    /// later time and returns true.
    #[inline]
    fn postpone(&mut self, outgoing: Outgoing, digest: u64, bytes: &[u8]) -> bool {
        let (at, world) = (self.local_time(), &mut *self.world);
        if at > world.now {
            let due = Due::Departure(self.node, outgoing);
            world.queue.push_bytes(at, due, world.recorder.current(), digest, bytes);
        }
        at > world.now
    }

    /// It runs once `before` has passed, and its own share of the time is `duration`.
    fn begin_job(&mut self, work: Job, is_io_task: bool, before: u64, duration: u64) {
        let (node, now, world) = (self.node, self.local_time(), &mut *self.world);
        let machine = &mut world.machines[node.index()];
        let (id, life) = (machine.jobs_spawned + machine.io_tasks_started, machine.life);
        *(if is_io_task { &mut machine.io_tasks_started } else { &mut machine.jobs_spawned }) += 1;
        machine.disk_work.io_tasks += u32::from(is_io_task);
        machine.disk_work.io_tasks_under_way += u32::from(is_io_task);
        let (remaining, cause) = (duration - before, world.recorder.current());
        machine.jobs.push(PendingJob { put_off_at: None, id, work, is_io_task, remaining, cause });
        let call = if is_io_task { "spawn an IO task" } else { "spawn a job" };
        world.recorder.call(b'j', duration, || call.into());
        world.schedule(now + before, Due::Inbound(node, Input::Job { life, job: id }));
    }

    /// The socket behind a connection to a peer, if this process has it open.
    fn own_socket(&self, conn: ConnId) -> Option<SocketId> {
        socket_of(conn).filter(|&id| {
            self.world.is_open(id) && self.world.parties(id).0 == Actor::Node(self.node)
        })
    }

    fn dead_connection(&self, conn: ConnId) -> Option<&DeadConnection> {
        self.world.machines[self.node.index()].dead_connections.get(&conn)
    }

    #[inline]
    fn send_message(&mut self, to: NodeId, bytes: &[u8], is_expedited: bool) {
        if !self.step() {
            self.world.machine(self.node).dead_backlog += bytes.len();
            return;
        }
        let (from, world) = (self.node, &mut *self.world);
        assert!(to != from && to.0 < world.first_replaced, "{from} cannot send to {to}");
        let (digest, kind) = (hash_bytes(bytes), world.hooks.kind_of(bytes));
        world.recorder.digest.add(digest ^ u64::from(to.0));
        let hostless = world.suspend_hostless();
        world.recorder.sent(Actor::Node(to), bytes, || {
            (world.hooks.label(kind), (world.hooks.describe_message)(bytes))
        });
        world.resume_hostless(hostless);
        self.observe(|from| Observation::Sent { from, to, bytes });
        let fits = bytes.len() <= reprise_host::MESSAGE_BYTES_MAX;
        if fits && !self.postpone(Outgoing::Message { to, is_expedited }, digest, bytes) {
            let cause = self.world.recorder.current();
            self.world.transmit(OutgoingMessage {
                from,
                to,
                kind,
                is_expedited,
                cause,
                digest,
                bytes,
            });
        }
    }

    /// A client's connection that the process has open, if it lives.
    ///
    /// The calls that use this only look at the host's own buffers and flags. They make no system
    /// call for real, so no fault falls at them.
    #[inline]
    fn own_client(&self, conn: ConnId) -> Option<u32> {
        self.world.client_of(conn.0, self.node).filter(|_| self.is_running()).map(|_| conn.0 as u32)
    }

    fn send_to_client(&mut self, conn: ConnId, flow: Flow, digest: u64, bytes: &[u8]) {
        let conn = conn.0 as u32;
        if !self.world.hold_output(conn, flow, self.local_time(), bytes)
            && !self.postpone(Outgoing::Stream { conn, flow }, digest, bytes)
        {
            let cause = self.world.recorder.current();
            self.world.carry(conn, Direction::ToClient, flow, cause, digest, bytes);
        }
    }

    #[inline]
    fn observe<'o>(&mut self, seen: impl FnOnce(NodeId) -> Observation<'o>) {
        let hostless = self.world.suspend_hostless();
        if let Err(violation) = self.world.show(self.checks, self.node, seen) {
            self.stop(violation);
        }
        self.world.resume_hostless(hostless);
    }

    /// Ends the run here. The handler is left by unwinding, as in production, so that nothing it
    /// might do next, such as panicking or spinning, can hide the violation.
    #[cold]
    fn stop(&mut self, violation: Violation) {
        self.world.fail(violation);
        self.world.suspend_hostless();
        self.world.machine(self.node).power = Power::Dying;
        self.world.machine(self.node).mount.drive().cut();
        afterlife::leave_run();
    }

    #[cold]
    fn stop_at_broken(&mut self, invariant: &str, place: &Location<'_>) {
        let (node, file, line) = (self.node, place.file(), place.line());
        let summary = format!("{node} broke the invariant `{invariant}` at {file}:{line}.");
        self.stop(Violation {
            nodes: vec![self.world.identity(node)],
            events: vec![self.world.recorder.current()],
            ..Violation::new(invariant, Violation::FAILED_ASSERTION, summary)
        });
    }
}

impl World<'_> {
    /// Sends what a handler postponed.
    pub fn depart(&mut self, from: NodeId, outgoing: Outgoing, queued: &QueuedEvent) {
        let (cause, digest, bytes) = (queued.cause, queued.digest, &*queued.bytes);
        match outgoing {
            Outgoing::Message { to, is_expedited } => {
                let kind = self.hooks.kind_of(bytes);
                self.transmit(OutgoingMessage {
                    from,
                    to,
                    kind,
                    is_expedited,
                    cause,
                    digest,
                    bytes,
                });
            }
            Outgoing::Stream { conn, flow } => {
                self.carry(conn, Direction::ToClient, flow, cause, digest, bytes);
            }
        }
    }
}

#[deny(clippy::missing_trait_methods)]
impl Host for Context<'_, '_> {
    fn now(&mut self) -> Instant {
        let alive = self.step();
        let reading = self.world.machines[self.node.index()].monotonic.read(self.clock_time(alive));
        if alive {
            self.world.recorder.call(b'n', reading, || format!("now: {}", Span::micros(reading)));
        }
        Instant(Span::micros(reading))
    }

    fn wall_time(&mut self) -> WallTime {
        let alive = self.step();
        let reading = self.world.machines[self.node.index()].wall.read(self.clock_time(alive));
        if alive {
            self.world
                .recorder
                .call(b'w', reading.0 as u64, || format!("wall time: {}", reading.0));
        }
        reading
    }

    fn random(&mut self) -> u64 {
        let alive = self.step();
        let (key, now) = (self.world.key(Purpose::Random, self.node.0.into()), self.local_time());
        let bits = self.world.machine(self.node).random_draws.next(key, now);
        if alive {
            self.world.recorder.call(b'r', bits, || format!("random: {bits:016x}"));
        }
        bits
    }

    fn set_timer(&mut self, timer: TimerId, after: Span) {
        if self.step() {
            let (word, name) =
                (after.as_micros() << 8 | u64::from(timer.0), self.world.hooks.timer_name);
            self.world.recorder.call(b't', word, || format!("set {} for {after}", name(timer)));
            self.world.set_timer(self.node, timer, after.as_micros());
        }
    }

    fn send(&mut self, to: NodeId, bytes: &[u8]) {
        self.send_message(to, bytes, false);
    }

    fn connect(&mut self, to: NodeId) -> Option<ConnId> {
        let from = self.node;
        assert!(to != from && to.0 < self.world.node_count, "{from} cannot connect to {to}");
        if !self.step() {
            let dead = &mut self.world.machine(from).dead_connections;
            let conn = ConnId(u64::MAX - dead.len() as u64);
            dead.insert(conn, DeadConnection { peer: Some(to), unsent: 0 });
            return Some(conn);
        }
        self.world.recorder.call(b'o', to.0.into(), || format!("connect to {to}"));
        Some(self.world.connect_for_events(Party::Node(from), to, PEER_PORT))
    }

    fn peer(&mut self, conn: ConnId) -> Option<NodeId> {
        if let Some(peer) = self.dead_connection(conn).and_then(|dead| dead.peer) {
            return Some(peer);
        }
        match self.world.parties(self.own_socket(conn)?) {
            (_, Some(Actor::Node(peer))) => Some(self.world.identity(peer)),
            _ => None,
        }
    }

    fn machine(&mut self) -> Option<&mut dyn Machine> {
        Some(self)
    }

    fn write(&mut self, conn: ConnId, bytes: &[u8]) {
        if !self.step() {
            // Nothing leaves any more, so a loop that writes until the connection is full ends.
            let unsent = self.unsent(conn) + bytes.len();
            self.world.machine(self.node).dead_connections.entry(conn).or_default().unsent = unsent;
            return;
        }
        if bytes.is_empty() {
            return;
        }
        if let Some(client) = self.world.client_of(conn.0, self.node) {
            let digest = hash_bytes(bytes);
            let hostless = self.world.suspend_hostless();
            self.world.note_stream(Actor::Client(client), conn, digest, bytes);
            self.world.resume_hostless(hostless);
            self.send_to_client(conn, Flow::Bytes, digest, bytes);
        } else if let Some(socket) = self.own_socket(conn) {
            self.world.write_traced(socket, bytes);
        }
    }

    fn close(&mut self, conn: ConnId) {
        if !self.step() {
            return;
        }
        if let Some(socket) = self.own_socket(conn) {
            self.world.close_traced(socket);
        } else if let Some(client) = self.world.client_of(conn.0, self.node) {
            self.world.recorder.call(b'c', conn.0, || format!("close c{client}'s connection"));
            self.world.close_at_node(conn.0 as u32);
            self.send_to_client(conn, Flow::Close, 0, &[]);
        }
    }

    fn disk(&mut self) -> Arc<dyn Disk> {
        self.world.machine(self.node).directory.clone()
    }

    fn read_seat(&mut self) -> Result<Vec<u8>, DiskError> {
        Ok(self.seat_bytes())
    }

    fn sync(&mut self, file: &Arc<dyn File>, token: u64) {
        if self.step() {
            self.begin_sync(file, token, None);
        }
    }

    fn write_and_sync(&mut self, file: &Arc<dyn File>, offset: u64, bytes: &[u8], token: u64) {
        self.begin_write(file, offset, bytes, token);
    }

    fn spawn(&mut self, work: Job) {
        if !self.step() {
            return;
        }
        let (node, now, world) = (self.node, self.local_time(), &mut *self.world);
        let key = world.key(Purpose::Job, node.0.into());
        let mut rng = Rng::new(world.machine(node).job_draws.next(key, now));
        let duration = world.sim_settings.job.draw(rng.next_u64());
        self.begin_job(work, false, rng.below(duration), duration);
    }

    fn spawn_io(&mut self, work: Job) {
        if !self.step() {
            return;
        }
        let (node, now, world) = (self.node, self.local_time(), &mut *self.world);
        let key = world.key(Purpose::IoTask, node.0.into());
        let duration = IO_TASK_OVERHEAD.draw(world.machine(node).io_task_draws.next(key, now));
        self.begin_job(work, true, duration.min(IO_TASK_OVERHEAD.typical) / 2, duration);
    }

    fn exit(&mut self, reason: fmt::Arguments<'_>) {
        if self.step() {
            self.world.machine(self.node).has_exited = true;
            self.world.mark_dying(self.node, || format!("exit: {reason}"));
            self.world.schedule(self.local_time(), Due::Kill { node: self.node, fault: None });
        }
    }
}

#[deny(clippy::missing_trait_methods)]
impl FlowControl for Context<'_, '_> {
    fn send_expedited(&mut self, to: NodeId, bytes: &[u8]) {
        self.send_message(to, bytes, true);
    }

    /// Nothing leaves a killed handler, so a loop that sends until the link is full must end.
    fn backlog(&mut self, to: NodeId) -> usize {
        self.world.backlog(self.node, to) + self.world.machine(self.node).dead_backlog
    }

    fn unsent(&mut self, conn: ConnId) -> usize {
        match (self.dead_connection(conn), self.own_client(conn)) {
            (Some(dead), _) => dead.unsent,
            (_, Some(conn)) => self.world.unsent_to_client(conn),
            _ => self.own_socket(conn).map_or(0, |socket| self.world.unsent_bytes(socket)),
        }
    }

    fn watch_unsent(&mut self, conn: ConnId, bytes: usize) {
        if let Some(conn) = self.own_client(conn) {
            self.world.watch_unsent(conn, bytes);
        } else if let Some(socket) = self.own_socket(conn) {
            self.world.watch_socket(socket, bytes);
        }
    }

    fn raise_unsent_max(&mut self, bytes: usize) {
        self.world.raise_unsent_max(self.node, bytes);
    }

    fn is_short_of_unsent_room(&mut self) -> bool {
        self.world.is_short_of_unsent_room(self.node)
    }

    fn set_answering(&mut self, conn: ConnId, answering: bool) {
        if let Some(conn) = self.own_client(conn) {
            self.world.set_answering(conn, answering);
        }
    }

    fn set_accepting(&mut self, accepting: bool) {
        self.world.set_accepting(self.node, accepting);
    }

    fn is_silent(&mut self, conn: ConnId) -> bool {
        self.own_client(conn).is_some_and(|conn| self.world.is_silent(conn))
    }

    fn silent_for(&mut self, conn: ConnId) -> Span {
        self.own_client(conn).map_or(Span::ZERO, |conn| self.world.silent_for(conn))
    }

    fn why_cut_off(&mut self, conn: ConnId) -> Option<CutOff> {
        self.world.why_cut_off(conn.0)
    }

    fn is_delivering(&mut self) -> bool {
        self.world.is_delivering(self.node)
    }

    fn set_reading(&mut self, conn: ConnId, reading: bool) {
        if !self.step() {
            return;
        }
        if let Some(socket) = self.own_socket(conn) {
            self.world.recorder.digest.add(conn.0 << 1 | u64::from(reading));
            self.world.set_socket_reading(socket, reading);
        } else if let Some(client) = self.world.client_of(conn.0, self.node) {
            let (word, verb) =
                (conn.0 << 1 | u64::from(reading), if reading { "resume" } else { "stop" });
            self.world.recorder.call(b'p', word, || format!("{verb} reading from c{client}"));
            self.world.set_reading(conn.0 as u32, reading, self.local_time());
        }
    }
}

impl JobHost for Context<'_, '_> {
    fn disk(&mut self) -> Arc<dyn Disk> {
        Host::disk(self)
    }

    fn write_seat(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        self.replace_seat(bytes);
        Ok(())
    }
}

impl Instruments for Context<'_, '_> {
    /// Not a point at which faults fall, so that adding a log line leaves a failure as it was.
    fn log(&mut self, level: Level, message: fmt::Arguments<'_>) {
        if self.settle(Boundary::None) {
            if self.world.is_sampled() && self.world.recorder.watcher.logged(self.node, message) {
                self.world.sample_soon();
            }
            let prefix = if level == Level::Warn { "warning: " } else { "" };
            self.world.recorder.note(|| Effect::Log(format!("{prefix}{message}")));
            let place = Location::caller();
            let source = || Note::Source(format!("{}:{}", place.file(), place.line()));
            self.world.recorder.note(|| Effect::Note(source()));
        }
    }

    fn probe(&mut self, site: &'static Site) {
        if self.step() {
            self.world.hit_probe(site, self.node, self.task);
        } else {
            self.world.sites.mark_uncounted(site);
        }
    }

    fn buggify(&mut self, site: &'static Site) -> bool {
        self.step() && self.world.reach_buggify(site, self.node)
    }

    /// Not a point at which faults fall either: an event belongs to the moment of the call before.
    fn emit(&mut self, event: &dyn Any) {
        if self.settle(Boundary::None) {
            self.observe(|node| Observation::Emitted { node, event });
        }
    }

    /// It feeds neither the hash nor the run, so adding one leaves a failure as it was.
    fn margin(&mut self, name: &'static str, value: u64) {
        if !self.world.machines[self.node.index()].mount.inspect().is_cut() {
            self.world.note_margin(name, value);
        }
    }

    fn held(&mut self, assertion: &'static reprise_host::private::Assertion) {
        self.world.checks_made.add_assertion(assertion);
    }

    fn violated(&mut self, invariant: &'static str) {
        if self.settle(Boundary::None) {
            self.stop_at_broken(invariant, Location::caller());
        }
    }
}
