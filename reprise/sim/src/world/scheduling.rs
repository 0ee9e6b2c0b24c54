//! The faults that preempt and stall a program's threads.
//!
//! The program's own kernel counts preemption points. The simulator decides at which one a fault
//! strikes, with luck that is keyed by the fault, the node and the time, like that of any other.

use super::triggers::Boundary;
use super::{Context, Due, Power, World};
use crate::luck::{Draws, Purpose};
use reprise_host::{AccessStall, Instant, Interest, NodeId, Scheduling, Span, Visit, WallTime};
use reprise_plan::{Action, Chance, Effect, Happening, Note};

/// An access stall lasts for at least this part of its longest.
const SHORTEST_STALL_DIVISOR: u64 = 16;
/// How many sites a fault's effect lists.
const SITES_MAX: usize = 256;

/// One machine's share of the state.
#[derive(Default)]
pub(crate) struct Threads {
    /// The faults that are in force.
    faults: Vec<usize>,
    /// The `site_stall` faults that wait for a thread.
    pub(super) awaited_sites: Vec<usize>,
    /// The fault that strikes next, with the bits that decide how long a stall lasts.
    next: Option<(usize, u64)>,
    choice_draws: Draws,
    fault_draws: Draws,
}

impl World<'_> {
    pub(super) fn begin_preempting(&mut self, fault: usize, node: NodeId) {
        self.machine(node).threads.faults.push(fault);
    }

    pub(super) fn end_preempting(&mut self, fault: usize, node: NodeId) {
        self.machine(node).threads.faults.retain(|&other| other != fault);
    }
}

impl Context<'_, '_> {
    /// For calls that are made only when somebody watches. They must not settle, because that
    /// changes how disk calls are grouped in the hash.
    pub(super) fn is_running(&self) -> bool {
        self.world.machines[self.node.index()].power == Power::Running
    }
}

impl Scheduling for Context<'_, '_> {
    fn clocks(&mut self) -> Option<(Instant, WallTime)> {
        self.settle(Boundary::None).then(|| {
            let machine = &self.world.machines[self.node.index()];
            let now = machine.local_time;
            (Instant(Span::micros(machine.monotonic.read(now))), machine.wall.read(now))
        })
    }

    fn time_suspended(&self) -> Span {
        let machine = &self.world.machines[self.node.index()];
        Span::micros(machine.monotonic.suspended_for(machine.local_time))
    }

    fn scheduling_luck(&mut self) -> u64 {
        let key = self.world.key(Purpose::Scheduling, self.node.0.into());
        let machine = self.world.machine(self.node);
        machine.threads.choice_draws.next(key, machine.local_time)
    }

    fn points_until_preemption(&mut self) -> u64 {
        let key = self.world.key(Purpose::Preemption, self.node.0.into());
        let machine = &mut self.world.machines[self.node.index()];
        let (now, threads) = (machine.local_time, &mut machine.threads);
        // Drawn outside a fault's window too, so that narrowing the window changes no decision.
        let bits = threads.fault_draws.next(key, now);
        let strikes = threads.faults.iter().filter_map(|&fault| {
            let state = &self.world.faults[fault];
            let (Action::Preempt { per_million } | Action::ThreadStall { per_million, .. }) =
                state.fault.action
            else {
                return None;
            };
            let within =
                Chance::CERTAIN.0.checked_div(per_million.0).filter(|_| now < state.until)?;
            let mut rng = state.rng_for(bits);
            Some((rng.between(1, within.into()), rng.next_u64(), fault))
        });
        let first = strikes.min();
        threads.next = first.map(|(_, bits, fault)| (fault, bits));
        first.map_or(u64::MAX, |(points, ..)| points)
    }

    fn preempt(&mut self, another_is_runnable: bool, thread: &dyn Fn() -> String) -> Option<Span> {
        let (fault, bits) = self.world.machine(self.node).threads.next.take()?;
        let stall = match self.world.faults[fault].fault.action {
            Action::ThreadStall { by, .. } => {
                Span::micros(crate::Rng::new(bits).log_uniform(1, by.as_micros().max(1)))
            }
            _ if another_is_runnable => Span::ZERO,
            _ => return None,
        };
        self.world.took_effect(fault, || match stall {
            Span::ZERO => format!("{} was preempted", thread()),
            _ => format!("{} stalled for {stall}", thread()),
        });
        Some(stall)
    }

    fn access_stall(&mut self) -> Option<AccessStall> {
        let machine = &self.world.machines[self.node.index()];
        machine.threads.faults.iter().rev().find_map(|&fault| {
            let (state, now) = (&self.world.faults[fault], machine.local_time);
            let Action::AccessStall { per_second, .. } = state.fault.action else { return None };
            let key =
                state.rng_for(self.world.key(Purpose::Preemption, self.node.0.into())).next_u64();
            (now < state.until).then_some(AccessStall {
                fault,
                key,
                now: Span::micros(now),
                per_second,
            })
        })
    }

    fn named_sites(&self, fault: usize) -> &[String] {
        match &self.world.faults[fault].fault.action {
            Action::AccessStall { sites, .. } => sites,
            Action::SiteStall(site) => std::slice::from_ref(site),
            _ => &[],
        }
    }

    fn stall_at(
        &mut self,
        fault: usize,
        site: String,
        luck: u64,
        thread: &dyn Fn() -> String,
    ) -> Span {
        let Action::AccessStall { by, .. } = self.world.faults[fault].fault.action else {
            unreachable!("`access_stall` gave the fault")
        };
        let longest = by.as_micros().max(1);
        let shortest = longest.div_ceil(SHORTEST_STALL_DIVISOR);
        let stall = Span::micros(crate::Rng::new(luck).log_uniform(shortest, longest));
        self.world.took_effect(fault, || format!("{} stalled for {stall}", thread()));
        let sites = &mut self.world.faults[fault].effect.sites;
        sites.retain(|it| *it != site);
        sites.push(site);
        sites.drain(..sites.len().saturating_sub(SITES_MAX));
        stall
    }

    fn found_shared_site(&mut self, site: &str, is_contested: bool) {
        if self.is_running() {
            self.world.recorder.watcher.shared(self.node, site, is_contested);
        }
    }

    fn awaited_sites(&self) -> &[usize] {
        &self.world.machines[self.node.index()].threads.awaited_sites
    }

    fn luck_of_site(&self, fault: usize) -> u64 {
        self.world.faults[fault].rng_for(self.world.plan.luck.0).next_u64()
    }

    fn reach_awaited_site(&mut self, fault: usize, thread: &dyn Fn() -> String) -> Span {
        // The rest of a killed process's event never really happened.
        if !self.settle(Boundary::None) {
            return Span::micros(1);
        }
        let (node, now, world) = (self.node, self.local_time(), &mut *self.world);
        world.machine(node).threads.awaited_sites.retain(|&other| other != fault);
        let until = world.begin_effect(fault, now);
        let stall = Span::micros(until - now);
        world.took_effect(fault, || format!("{} stalled for {stall}", thread()));
        world.schedule(until, Due::Lift { fault });
        world.note_happening(node, Happening::SiteStall, now);
        stall
    }

    fn note_stalled_stack(&mut self, fault: usize, stack: Vec<String>) {
        let known = &mut self.world.faults[fault].effect.stack;
        for frame in stack {
            if !known.contains(&frame) {
                known.push(frame);
            }
        }
    }

    fn visited_site(&mut self, visit: Visit, name: &dyn Fn() -> Option<String>) {
        if self.is_running() {
            self.world.recorder.watcher.visited(visit, name);
        }
    }

    fn storing_through(&mut self, function: &str) {
        self.world.recorder.watcher.storing(function);
    }

    fn computed(&mut self, steps: u64) {
        self.world.recorder.watcher.computed(steps);
    }

    fn add_to_hash(&mut self, word: u64) {
        if self.settle(Boundary::None) {
            self.world.recorder.digest.add(word);
        }
    }

    fn interest(&self) -> Interest {
        let recorder = &self.world.recorder;
        let trace = recorder.traced.is_some();
        let callers = trace && recorder.wants_stacks();
        let system_calls = trace && recorder.options.as_ref().is_some_and(|it| it.system_calls);
        let features = self.world.is_sampled();
        let sites = features && recorder.watcher.wants_visits(self.node);
        Interest { trace, callers, system_calls, features, sites }
    }

    fn traced_effects(&self) -> usize {
        self.world.recorder.traced.as_ref().map_or(0, |event| event.effects.len())
    }

    fn trace_callers(&mut self, earlier: usize, callers: &dyn Fn() -> Vec<String>) {
        self.world.recorder.describe(|event| {
            let is_call = |effect: &Effect| matches!(effect, Effect::Disk(_) | Effect::Sent { .. });
            // One system call may make several disk calls, of which the last is what it is for.
            if let Some(call) = event.effects[earlier..].iter().rposition(is_call) {
                let notes = callers().into_iter().map(|place| Effect::Note(Note::Source(place)));
                let after = earlier + call + 1;
                event.effects.splice(after..after, notes);
            }
        });
    }

    fn printed(&mut self, line: &str, readable: fn(&str) -> String) {
        if self.settle(Boundary::None) {
            let (node, world) = (self.node, &mut *self.world);
            if world.is_sampled() && world.recorder.watcher.logged(node, format_args!("{line}")) {
                world.sample_soon();
            }
            world.recorder.note(|| Effect::Log(readable(line)));
        }
    }

    fn reached_call_site(&mut self, site: u64) {
        if self.is_running() && self.world.recorder.watcher.called(self.node, site) {
            self.world.sample_soon();
        }
    }

    fn trace(&mut self, line: String) {
        if self.is_running() {
            self.world.recorder.note(|| Effect::Call(line));
        }
    }
}
