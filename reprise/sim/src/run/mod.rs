//! The event loop, which takes each event from the [`World`] and hands it to a node, the clients or
//! the checks.

mod disk_trace;
mod equal_state;
mod erased;
mod inputs;
mod lifecycle;
mod operator;
mod phases;
mod sockets;
mod spares;
mod story;
mod twins;

pub(crate) use erased::Checks;
pub(crate) use operator::Operator;

use crate::arrivals::Arrivals;
use crate::clock::true_wall_time;
use crate::disk::Holders;
use crate::luck::{Purpose, mix};
use crate::renamed::Renamed;
use crate::service::Struck;
use crate::validate::validate;
use crate::world::{
    Due, Flow, Foresight, NodeSet, Outgoing, QueuedEvent, SimulatedOs, SystemHooks, World,
};
use crate::{
    ClientEvent, Inspector, Observation, OsCalls, Service, Setup, System, Watcher, catalog,
};
use erased::{ProcessTable, Processes};
use reprise_host::{ConnId, NodeId, Span};
use reprise_plan::{Actor, Catalog, EventKind, Outcome, Plan, PlanError, TraceHash, salted};
use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

/// The statistic that a run has only if its calm was lengthened.
pub(crate) const LENGTHENED_CALMS: &str = "lengthened_calms";

/// Runs a plan to its end or its first violation. The outcome depends on nothing else.
///
/// # Panics
///
/// If the system does.
pub fn run<S: System>(plan: &Plan, watcher: &mut dyn Watcher) -> Result<Outcome, PlanError> {
    let mut plan = plan.clone();
    Renamed(S::RENAMED).update_plan(&mut plan);
    run_in::<S>(&catalog::<S>(), &plan, watcher)
}

/// As [`run`], for a caller that makes so many short runs that it keeps the catalog.
pub(crate) fn run_in<S: System>(
    catalog: &Catalog,
    plan: &Plan,
    watcher: &mut dyn Watcher,
) -> Result<Outcome, PlanError> {
    let settings = validate(plan, catalog)?;
    let finished = run_to::<S>(catalog, plan, &settings, watcher, None)?;
    let mut outcome = twins::judge::<S>(catalog, plan, &settings, watcher, finished);
    note_unchecked_history(&mut outcome);
    Ok(outcome)
}

/// To get past one wrong result, the check of linearizability must set aside others that follow from it,
/// and those may have been another bug's. So a run that ignores one has not been checked to its end.
/// The checks of other promises say for themselves when that is so.
fn note_unchecked_history(outcome: &mut Outcome) {
    let first = outcome.ignored.iter().map(|first| &first.property);
    let mut ignored = first.chain(outcome.also_ignored.iter().map(|other| &other.property));
    let may_hide = outcome.stats.remove(Catalog::UNCHECKED_HISTORY).is_some()
        || ignored.any(|property| property == crate::registers::LINEARIZABILITY.0);
    if may_hide && !outcome.cut_short {
        outcome.stats.insert(Catalog::UNCHECKED_HISTORY.into(), 1);
        outcome.cut_short = true;
    }
}

/// Where a twin stops: at a time of the plan's, or else after so many events.
#[derive(Clone, Copy)]
struct Horizon {
    until: Span,
    events: u64,
}

/// A run whose service has yet to be judged.
struct Finished {
    outcome: Outcome,
    struck: Vec<Struck>,
    /// `None` if the run stopped early, or the system promises nothing.
    service: Option<Service>,
}

fn run_to<S: System>(
    catalog: &Catalog,
    plan: &Plan,
    settings: &BTreeMap<String, u64>,
    watcher: &mut dyn Watcher,
    horizon: Option<Horizon>,
) -> Result<Finished, PlanError> {
    let mut foresight = Foresight::default();
    loop {
        if let Some(run) = attempt::<S>(catalog, plan, settings, watcher, &mut foresight, horizon)?
        {
            return Ok(run);
        }
        watcher.restarting();
    }
}

/// Gives no outcome if the run must start again, with what it has added to `foresight`.
fn attempt<S: System>(
    catalog: &Catalog,
    plan: &Plan,
    settings: &BTreeMap<String, u64>,
    watcher: &mut dyn Watcher,
    foresight: &mut Foresight,
    horizon: Option<Horizon>,
) -> Result<Option<Finished>, PlanError> {
    if S::OS_CALLS == OsCalls::Forbidden {
        return run_valid::<S>(catalog, plan, settings, watcher, foresight, horizon, None);
    }
    let advice =
        "it simulates OS clock and entropy calls, so run it through `reprise` or `reprise::test`";
    let os_shim = watcher.os_shim().ok_or_else(|| PlanError::new("system", advice))?;
    os_shim.begin_run();
    // These two last until the first event, for `System::new`.
    os_shim.set_entropy(mix(salted(plan.luck.0), Purpose::Entropy.of(0)));
    os_shim.set_clocks(plan.starts_at, true_wall_time(plan.starts_at.as_micros()));
    let os_calls = Some(SimulatedOs::new(os_shim));
    let outcome = run_valid::<S>(catalog, plan, settings, watcher, foresight, horizon, os_calls);
    os_shim.end_run();
    outcome
}

fn run_valid<S: System>(
    catalog: &Catalog,
    plan: &Plan,
    settings: &BTreeMap<String, u64>,
    watcher: &mut dyn Watcher,
    foresight: &mut Foresight,
    horizon: Option<Horizon>,
    os_calls: Option<Box<SimulatedOs>>,
) -> Result<Option<Finished>, PlanError> {
    let mut system = S::new(&Setup {
        settings,
        workload: &plan.workload,
        calm_at: plan.calm_at,
        ends_at: plan.calm_at + plan.calm_for,
    })?;
    let hooks = SystemHooks::of::<S>();
    let delayed_plan = OnceCell::new();
    let mut world = World::new(plan, catalog, settings, hooks, watcher, std::mem::take(foresight));
    world.recorder.os_calls = os_calls;
    let mut processes = ProcessTable::<S, _>::new(
        system.booter(),
        Box::new(system.tools()),
        world.machines.len() as u8,
    );
    let checks: &mut dyn Checks =
        if plan.is_story_alone() { &mut story::Nobody } else { &mut system };
    let ended = simulate(world, &delayed_plan, checks, &mut processes, foresight, horizon);
    Ok(ended.map(|(mut outcome, struck)| {
        system.stats(&mut outcome.stats);
        outcome.departures.extend(system.departures());
        for name in system.uncounted_probes() {
            let probe = crate::catalog::site_number(&catalog.probes, name);
            outcome.probe_hits[probe] = outcome.probe_hits[probe].saturating_add(1);
            outcome.probe_last_hit[probe].get_or_insert(outcome.simulated);
        }
        let is_whole = horizon.map_or(!outcome.cut_short, |it| outcome.simulated >= it.until);
        let service = (is_whole && outcome.violation.is_none()).then(|| system.service()).flatten();
        Finished { outcome, struck, service }
    }))
}

fn simulate<'a>(
    world: World<'a>,
    delayed_plan: &'a OnceCell<Plan>,
    checks: &mut dyn Checks,
    processes: &mut dyn Processes,
    foresight: &mut Foresight,
    horizon: Option<Horizon>,
) -> Option<(Outcome, Vec<Struck>)> {
    let arrivals = Arrivals::new(world.plan, world.hooks.spec.operations);
    let states = vec![None; world.machines.len()];
    let mut simulation = Simulation {
        story: world.plan.script.as_deref().map(story::Story::new),
        visit: world.plan.workload.visit.as_ref(),
        equal_state: equal_state::EqualState::new(&world),
        world,
        delayed_plan,
        checks,
        processes,
        arrivals,
        holders: BTreeMap::new(),
        states,
    };
    // A violation inside a handler unwinds to here. Anything else is the system's own panic.
    if let Err(panic) = catch_unwind(AssertUnwindSafe(|| simulation.run(horizon)))
        && !simulation.world.stopped
    {
        resume_unwind(panic);
    }
    *foresight = std::mem::take(&mut simulation.world.foresight);
    let struck = simulation.world.struck();
    (!simulation.world.must_restart).then(|| (simulation.outcome(), struck))
}

struct Simulation<'s, 'a> {
    world: World<'a>,
    /// The plan that the world follows, once a set-up has taken time.
    delayed_plan: &'a OnceCell<Plan>,
    checks: &'s mut dyn Checks,
    processes: &'s mut dyn Processes,
    arrivals: Arrivals<'a>,
    story: Option<Box<story::Story>>,
    /// The user's command, until it has started.
    visit: Option<&'a reprise_plan::Visit>,
    equal_state: Option<equal_state::EqualState>,
    /// Each node's state as last traced.
    states: Vec<Option<String>>,
    /// By node and followed text, the files that held it when last traced.
    holders: BTreeMap<(NodeId, usize), Holders>,
}

impl Simulation<'_, '_> {
    fn run(&mut self, horizon: Option<Horizon>) {
        if self.checks.is_ready() {
            self.world.begin_plan(self.delayed_plan);
        }
        self.begin(Actor::World, EventKind::Phase, "start", 0, None);
        self.drive(ClientEvent::Start);
        if !self.world.is_setting_up() {
            self.begin_arrivals();
        }

        let mut queued = QueuedEvent::new(Due::End);
        while !self.world.stopped {
            self.trace_disks();
            self.world.recorder.end();
            self.world.now = self.world.queue.pop(&mut queued);
            if let Some(Horizon { until, events }) = horizon
                && (self.world.now() >= until || self.world.recorder.events >= events)
            {
                return;
            }
            match queued.due {
                Due::Inbound(node, input) => self.deliver_to_machine(node, input, &mut queued),
                Due::SyncEnds { .. } => self.end_sync(&mut queued),
                Due::Segment { socket, .. } => self.deliver_segment(socket, &mut queued),
                Due::SocketChanged(socket) => self.tell_owner(socket, Flow::Close, &mut queued),
                Due::Arrival { source } => self.arrive(source),
                Due::Downstream { client, conn, flow } => {
                    self.deliver_to_client(client, conn, flow, &mut queued)
                }
                Due::ClientTimer(token) => {
                    self.begin(
                        Actor::World,
                        EventKind::Timer,
                        "client_timer",
                        token,
                        Some(queued.cause),
                    );
                    self.drive(ClientEvent::Timer(token));
                }
                Due::End if self.postpone_end() || self.lengthen_calm() => {}
                Due::End => return self.finish(),
                _ => self.handle_rare(&queued),
            }
            if self.world.is_setting_up() {
                self.end_set_up_if_ready();
            }
            if self.visit.is_some() {
                self.visit_if_due();
            }
            self.world.report_margins();
            if self.world.now >= self.world.next_sample {
                let (processes, names) = (&*self.processes, self.world.hooks.spec.roles);
                self.world.sample_nodes(|node| processes.roles(node, names));
            }
        }
    }

    #[inline(never)]
    fn handle_rare(&mut self, queued: &QueuedEvent) {
        let calm = self.world.now >= self.world.calm_at || self.world.is_quiet();
        match queued.due {
            Due::Luck(luck) => self.world.set_luck(luck),
            Due::Departure(from, outgoing) => {
                if matches!(outgoing, Outgoing::Message { to, .. } if self.world.link_is_faulty(from, to))
                {
                    self.begin(
                        Actor::World,
                        EventKind::Fault,
                        "late_message",
                        queued.digest,
                        Some(queued.cause),
                    );
                }
                self.world.depart(from, outgoing, queued);
            }
            Due::Remember { fault } => self.remember_disks(fault),
            Due::Arm { .. } | Due::Fire { .. } | Due::Land { .. } if self.world.is_quiet() => {}
            Due::Lift { fault } if self.world.was_cut_short(fault) => {}
            Due::Arm { fault } => self.world.arm(fault),
            Due::Fire { fault } => self.strike(fault, queued.cause),
            Due::Land { fault, node } if self.world.stop_waiting(fault, node) => {
                self.begin_fault(Actor::Node(node), fault, Some(queued.cause));
                self.world.land(fault, node);
            }
            Due::Lift { fault } => {
                self.begin_fault(Actor::World, fault, Some(queued.cause));
                self.world.lift(fault);
                self.switch_off_replaced(fault);
            }
            Due::Kill { node, fault } => self.kill(node, fault, queued.cause),
            Due::Replace { fault, node } => self.replace(node, fault, queued.cause),
            Due::Operate => self.operate(),
            Due::Stopping { node, life, fault, deadline } => {
                self.await_stop(node, life, fault, deadline)
            }
            Due::Story => self.follow_story(),
            Due::Foreseen(node) => self.world.confirm_foreseen_kill(node),
            Due::Damage { fault, node } if !calm => self.damage(fault, node, queued.cause),
            Due::AdjustClocks(node) => {
                self.begin(Actor::Node(node), EventKind::Fault, "time_sync", 0, None);
                self.world.adjust_clocks(node);
            }
            Due::Calm => {
                self.begin(Actor::World, EventKind::Phase, "calm", 0, None);
                self.world.calm();
                if self.world.hooks.machines.finish_upgrades {
                    self.finish_upgrades();
                }
                self.drive(ClientEvent::Calm);
            }
            Due::Directed(step) => self.arrive_directed(step, queued.cause),
            Due::Boot(node) => self.boot(node, queued.cause),
            Due::Output { conn, .. } => self.move_output(conn, queued.cause),
            Due::Keepalive(socket) => self.world.keep_alive(socket),
            Due::Probe(socket) => self.world.probe(socket),
            Due::Wake(node) => self.wake(node),
            _ => {}
        }
    }

    #[inline]
    fn begin(
        &mut self,
        actor: Actor,
        kind: EventKind,
        label: &'static str,
        content: u64,
        cause: Option<u64>,
    ) {
        self.trace_disks();
        self.world.recorder.begin(self.world.now, actor, kind, label, content, cause);
        if self.world.recorder.os_calls.is_some() {
            self.world.offer(actor);
        }
    }

    fn begin_fault(&mut self, actor: Actor, fault: usize, cause: Option<u64>) {
        self.begin(
            actor,
            EventKind::Fault,
            self.world.faults[fault].fault.action.kind().name(),
            0,
            cause,
        );
        self.world.sample_soon();
    }

    #[inline]
    fn drive(&mut self, event: ClientEvent<'_>) {
        let driven = self.checks.drive(&mut self.world, event);
        if let Err(violation) = self.world.reported(driven) {
            self.world.fail(violation);
        }
    }

    /// Returns whether the run goes on.
    #[inline]
    fn observe(&mut self, seen: Observation<'_>) -> bool {
        if let Err(violation) = self.world.reported(self.checks.observe(&self.world, seen)) {
            self.world.fail(violation);
        }
        !self.world.stopped
    }

    /// The same for what happens on a machine that a spare may have replaced. `seen` is given its node.
    #[inline]
    fn observe_on<'o>(
        &mut self,
        machine: NodeId,
        seen: impl FnOnce(NodeId) -> Observation<'o>,
    ) -> bool {
        if let Err(violation) = self.world.show(self.checks, machine, seen) {
            self.world.fail(violation);
        }
        !self.world.stopped
    }

    fn strike(&mut self, fault: usize, cause: u64) {
        let triggered = self.world.faults[fault].fault.on.is_some();
        self.begin_fault(Actor::World, fault, triggered.then_some(cause));
        let (nodes, processes) = (self.world.node_count, &*self.processes);
        let holders = |role: &str| -> NodeSet {
            (0..nodes).map(NodeId).filter(|&node| processes.has_role(node, role)).collect()
        };
        self.world.strike(fault, &holders);
    }

    fn schedule_arrival(&mut self, source: usize) {
        if let Some(at) = self.arrivals.advance(source) {
            self.world.schedule(at + self.world.delay(), Due::Arrival { source });
        }
    }

    fn arrive(&mut self, source: usize) {
        let arrival = self.arrivals.take(source);
        let label = self.world.hooks.spec.operations[arrival.operation];
        if self.world.drops_arrival(|excepted| excepted == label) {
            return self.schedule_arrival(source);
        }
        let content = arrival.rng.clone().next_u64() ^ arrival.operation as u64;
        self.begin(Actor::Client(arrival.client), EventKind::Arrival, label, content, None);
        self.world.counts.arrivals += 1;
        self.drive(ClientEvent::Arrival(arrival));
        self.schedule_arrival(source);
    }

    fn deliver_to_client(&mut self, client: u32, conn: u32, flow: Flow, queued: &mut QueuedEvent) {
        let Some((node, flow)) = self.world.reaches_client(conn, flow, queued) else { return };
        let (conn, bytes) = (ConnId(conn.into()), &*queued.bytes);
        self.begin(
            Actor::Client(client),
            EventKind::Connection,
            flow.label(),
            queued.digest ^ conn.0,
            Some(queued.cause),
        );
        self.describe_stream(Actor::Node(node), queued);
        self.tell_client(conn, flow, bytes);
    }

    /// Hands what has come on a connection to the story, if it opened that, or else to the clients.
    #[inline]
    fn tell_client(&mut self, conn: ConnId, flow: Flow, bytes: &[u8]) {
        if let Some(story) = &mut self.story
            && story.receive(conn, self.world.now(), bytes)
        {
            return;
        }
        self.drive(match flow {
            Flow::Close => ClientEvent::Closed(conn),
            _ => ClientEvent::Received { conn, bytes },
        });
    }

    #[inline]
    fn describe_stream(&mut self, from: Actor, queued: &QueuedEvent) {
        let describe = self.world.hooks.describe_stream;
        self.world.recorder.describe(|event| {
            event.from = Some(from);
            if !queued.bytes.is_empty() {
                event.detail = describe(&queued.bytes);
            }
        });
    }

    fn finish(&mut self) {
        self.begin(Actor::World, EventKind::Phase, "end", 0, None);
        self.world.has_reached_end = true;
        if let Err(violation) = self.checks.finish(&self.world) {
            self.world.fail(violation);
        }
    }

    fn outcome(mut self) -> Outcome {
        if let Some(node) = self.world.running {
            self.trace_state(node);
        }
        self.trace_disks();
        let mut world = self.world;
        world.recorder.end();
        for violation in world.unreported.take() {
            world.recorder.watcher.left_out(violation);
        }
        let simulated = world.plan_time(world.now);
        for index in 0..world.faults.len() {
            let struck = world.faults[index].effect.struck;
            world.faults[index].effect.struck = struck.map(|at| world.plan_time(at.as_micros()));
        }
        let longer_calm = (world.recorder.overtime.calm > 0).then_some((LENGTHENED_CALMS, 1));
        let (bursts, load_windows) = self.arrivals.bursts_and_windows(simulated.as_micros());
        let stats = world
            .counts
            .by_name()
            .into_iter()
            .chain([("bursts", bursts), ("load_windows", load_windows)])
            .chain(longer_calm);
        let gaps = world.gaps.take().into_iter().map(|name| (name, 1));
        let probes = world.sites.probes.iter();
        let last_hits =
            probes.clone().map(|probe| (probe.hits > 0).then(|| world.plan_time(probe.last_hit)));
        Outcome {
            checks: Some(world.checks_made.names()),
            departures: Vec::new(),
            trace_hash: TraceHash(world.recorder.digest.0),
            events: world.recorder.events,
            simulated,
            stats: stats.map(|(name, count)| (name.into(), count)).chain(gaps).collect(),
            probe_hits: probes.map(|probe| probe.hits).collect(),
            probe_last_hit: last_hits.collect(),
            turns: world.chooser.taken,
            violation: world.violation,
            ignored: world.ignored.into_inner(),
            also_ignored: world.also_ignored.into_inner(),
            cut_short: !world.has_reached_end,
            faults: world.faults.into_iter().map(|state| state.effect).collect(),
        }
    }
}
