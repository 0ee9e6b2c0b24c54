//! Starts and ends faults.

use super::targets::{Aim, mentions_role};
use super::{Due, Input, NEVER, NodeSet, Power, World};
use crate::Rng;
use crate::catalog::site_number;
use crate::digest::hash_bytes;
use crate::disk::{AwaitedCall, FileSystem};
use crate::limits::Limit;
use crate::luck::{Purpose, mix};
use reprise_host::NodeId;
use reprise_plan::{
    Action, Catalog, CrashPoint, Effect, Fault, FaultEffect, FaultKind, Span, Target,
};

pub(crate) struct FaultState<'a> {
    pub fault: &'a Fault,
    /// The key of the fault's random draws. It leaves out time, target and strength, so that the
    /// shrinker can change those without changing the draws. A crash and a power loss share a key,
    /// so both strike at the same call.
    key: u64,
    /// The numbers of its trigger's probe, its buggify site and its kind of message.
    pub(super) probe: Option<usize>,
    site: Option<usize>,
    pub(super) message_kind: Option<u16>,

    pub(super) prober: Option<NodeId>,
    pub(super) nodes: NodeSet,
    /// The nodes at the other end of the links that it affects.
    pub(super) far_side: NodeSet,
    /// Those of `nodes` that it has already dealt with.
    pub(super) done: NodeSet,
    /// Those that an exactly placed pause has found without a process.
    awaited_boots: NodeSet,
    pub(super) active: bool,
    pub(super) from: u64,
    pub until: u64,
    /// For a rollback, the disks of the past.
    pub remembered: Vec<FileSystem>,
    /// For a throttle, its queues.
    pub(super) queues: super::bandwidth::Queues,
    pub effect: FaultEffect,
}

impl<'a> FaultState<'a> {
    pub fn new(fault: &'a Fault, catalog: &Catalog) -> FaultState<'a> {
        let (kind, site) = match &fault.action {
            Action::Buggify { site, .. } => {
                (format!("buggify:{site}"), Some(site_number(&catalog.buggify_sites, site)))
            }
            action => (action.kind().name().into(), None),
        };
        let family = if kills_in_place(&fault.action) { "crash" } else { &kind };
        let message_kind = fault.action.pick().and_then(|pick| {
            // No message has the number that a stream's kind gets.
            let (kind, known) = (pick.kind.as_ref()?, &catalog.message_kinds);
            Some(known.iter().position(|name| name == kind).unwrap_or(known.len()))
        });
        let on_probe = fault.on.as_ref().filter(|trigger| !trigger.probe.is_empty());
        FaultState {
            fault,
            key: mix(hash_bytes(family.as_bytes()), fault.salt.into()),
            probe: on_probe.map(|trigger| site_number(&catalog.probes, &trigger.probe)),
            site,
            message_kind: message_kind.map(|kind| kind as u16),
            prober: None,
            nodes: NodeSet::default(),
            far_side: NodeSet::default(),
            done: NodeSet::default(),
            awaited_boots: NodeSet::default(),
            active: false,
            from: 0,
            until: 0,
            remembered: Vec::new(),
            queues: Default::default(),
            effect: FaultEffect {
                kind,
                struck: None,
                nodes: Vec::new(),
                roles: Vec::new(),
                count: 0,
                between: None,
                stack: Vec::new(),
                sites: Vec::new(),
            },
        }
    }

    /// This fault's luck for one occasion, given that occasion's own random bits.
    #[inline]
    pub(super) fn rng_for(&self, occasion: u64) -> Rng {
        Rng::new(mix(self.key, occasion))
    }
}

/// Whether an action ends the process and leaves it its disk, so that the moment matters.
pub(super) fn kills_in_place(action: &Action) -> bool {
    matches!(action, Action::Crash | Action::PowerLoss)
}

impl World<'_> {
    pub(super) fn schedule_faults(&mut self) {
        for (index, fault) in self.plan.faults.iter().enumerate() {
            if !self.is_in_time(fault) {
                continue;
            }
            if let Action::Rollback { by } = fault.action {
                self.schedule(
                    fault.at.saturating_sub(by).as_micros().max(self.now),
                    Due::Remember { fault: index },
                );
            }
            let due = match fault.on {
                Some(_) => Due::Arm { fault: index },
                None => Due::Fire { fault: index },
            };
            self.schedule(fault.at.as_micros(), due);
        }
        self.predict_kills();
    }

    fn is_in_time(&self, fault: &Fault) -> bool {
        (self.plan.starts_at..self.plan.calm_at).contains(&fault.at)
    }

    /// Works out when each node is next to be killed. The plan tells of the commonest kills, which
    /// saves the run from starting again for them.
    pub(super) fn predict_kills(&mut self) {
        for node in self.nodes() {
            let certain = self.faults.iter().filter(|state| {
                kills_in_place(&state.fault.action)
                    && state.fault.on.is_none()
                    && state.fault.crash_point.as_ref().is_none_or(|it| it.before.is_none())
                    && state.effect.struck.is_none()
                    && self.is_in_time(state.fault)
                    && state.fault.at.as_micros() >= self.quiet_until
                    && self.fixed_targets(state.fault, None).contains(node)
            });
            let planned = certain.map(|state| state.fault.at.as_micros());
            let killed_at = planned.chain(self.next_foreseen_kill(node)).min();
            let machine = self.machine(node);
            machine.killed_at = killed_at;
            machine.mount.drive().instructions.killed_at = killed_at;
        }
    }

    pub(super) fn next_planned_kill(&self, node: NodeId) -> u64 {
        use Action::*;
        let faults = self.faults.iter().map(|state| state.fault).filter(|fault| {
            fault.at.as_micros() >= self.now
                && fault.on.is_none()
                && matches!(
                    fault.action,
                    Crash | PowerLoss | Wipe | Rollback { .. } | LoadDisk(_) | Reconfigure(_)
                )
                && self.is_in_time(fault)
                && self.fixed_targets(fault, None).contains(node)
        });
        faults.map(|fault| fault.at.as_micros()).min().unwrap_or(NEVER)
    }

    /// The nodes that a fault is sure to strike: none, if that depends on roles.
    pub(super) fn fixed_targets(&self, fault: &Fault, prober: Option<NodeId>) -> NodeSet {
        if mentions_role(fault) {
            return NodeSet::default();
        }
        Aim {
            everyone: self.nodes().collect(),
            replaced: NodeSet::default(),
            prober,
            role: &|_| None,
        }
        .resolve(&fault.target)
    }

    /// A fault's own luck for what it does to one node. `aspect` tells its decisions apart.
    pub fn fault_rng(&self, fault: usize, node: NodeId, aspect: u64) -> Rng {
        self.faults[fault].rng_for(self.key(Purpose::Fault, aspect << 8 | u64::from(node.0)))
    }

    /// When a fault that takes effect at `from` ends.
    pub fn fault_end(&self, fault: usize, from: u64) -> u64 {
        (from + self.faults[fault].fault.lasts.as_micros()).min(self.calm_at).max(from)
    }

    /// Records that a kill or a pause takes effect at `from`, which may be long after the fault
    /// fired. Returns when it ends.
    pub fn begin_effect(&mut self, fault: usize, from: u64) -> u64 {
        let end = self.fault_end(fault, from);
        self.faults[fault].until = self.faults[fault].until.max(end);
        end
    }

    /// Records that a fault made a difference.
    pub fn took_effect(&mut self, index: usize, what: impl FnOnce() -> String) {
        let now = crate::Inspector::now(self);
        let state = &mut self.faults[index];
        let (first, last) = state.effect.between.unwrap_or((now, now));
        state.effect.between = Some((first.min(now), last.max(now)));
        state.effect.count = state.effect.count.saturating_add(1);
        self.recorder.digest.add(state.key);
        self.recorder.note(|| Effect::Fault { index, what: what() });
    }

    /// Notes something that the run has left untested. `kind` is the start of its statistic's name.
    pub fn note_gap(&self, kind: &str, reason: &str) {
        self.gaps.borrow_mut().insert([kind, reason].concat());
    }

    /// Takes a node off the list of those that a fault struck.
    pub fn withhold(&mut self, fault: usize, node: NodeId) {
        let state = &mut self.faults[fault];
        state.nodes = state.nodes.without([node].into_iter().collect());
        state.effect.nodes.retain(|&struck| struck != node);
        if state.effect.nodes.is_empty() {
            state.effect.struck = None;
        }
    }

    /// Starts a fault. `holders` gives the nodes that have a role.
    pub fn strike(&mut self, index: usize, holders: &dyn Fn(&str) -> NodeSet) {
        let (now, fault) = (self.now, self.faults[index].fault);
        let preference = |node: &NodeId| self.fault_rng(index, *node, 0).next_u64();
        let aim = Aim {
            everyone: self.nodes().collect(),
            replaced: self.all_replaced(),
            prober: self.faults[index].prober,
            role: &|role| holders(role).iter().max_by_key(preference),
        };
        let machines = aim.resolve(self.target_of_step(fault).as_ref().unwrap_or(&fault.target));
        let nodes = machines.without(aim.replaced);
        let far_side = fault.action.far_side().map_or(self.servers(), |side| aim.resolve(side));
        if machines == NodeSet::default() {
            return;
        }

        let until = self.fault_end(index, now);
        let has = |role: &&&str| nodes.only().is_some_and(|node| holders(role).contains(node));
        let roles = self.hooks.spec.roles.iter().filter(has).map(|&role| role.into()).collect();
        let state = &mut self.faults[index];
        (state.nodes, state.from, state.until) = (machines, now, until);
        state.effect.struck = Some(Span::micros(now));
        state.effect.nodes = nodes.iter().collect();
        state.effect.roles = roles;
        state.active = lasts_a_while(&fault.action);
        self.recorder.note(|| {
            let nodes: Vec<String> = nodes.iter().map(|node| node.to_string()).collect();
            let what = format!("{} strikes {}", state.effect.kind, nodes.join(", "));
            Effect::Fault { index, what }
        });
        if state.active {
            self.schedule(until, Due::Lift { fault: index });
        }
        if !self.apply_to_links(index, far_side) {
            self.faults[index].nodes = nodes;
        }
        for node in nodes.without(self.faults[index].done).iter() {
            self.strike_node(index, node);
        }
        if let (Target::OldMachine(_), Some(old)) = (&fault.target, machines.only())
            && (kills_in_place(&fault.action) || fault.action == Action::Pause)
        {
            self.land(index, old);
        }
        if kills_in_place(&fault.action) {
            self.predict_kills();
        }
        self.direct_after_strike(index);
    }

    /// The role at which the runbook aims an operator's step, whatever the plan says.
    fn target_of_step(&self, fault: &Fault) -> Option<reprise_plan::Target> {
        let Action::Operator(words) = &fault.action else { return None };
        let mut steps = self.hooks.machines.step_targets.iter();
        let (_, role) = steps.find(|(step, _)| words.split(' ').next() == Some(step))?;
        Some(reprise_plan::Target::Role(role.clone()))
    }

    fn strike_node(&mut self, index: usize, node: NodeId) {
        let FaultState { fault, until, site, .. } = self.faults[index];
        let mount = self.machine(node).mount.clone();
        if let Some(CrashPoint { before, skip, .. }) = &fault.crash_point {
            let awaited =
                before.clone().map(|call| AwaitedCall { fault: index, call, skip: *skip });
            let (kind, kills) = (fault.action.kind(), kills_in_place(&fault.action));
            match awaited {
                Some(it) if kills && it.call == CrashPoint::ANY_CALL_OF_TOOL => {
                    let call = CrashPoint::ANY_CALL.into();
                    return self.operator.awaited_calls.push((node, AwaitedCall { call, ..it }));
                }
                Some(call) if kills => return mount.drive().device_faults.aimed_kills.push(call),
                None if kills => return self.land(index, node),
                Some(call) if kind.is_io_error() => return mount.drive().fail_call(kind, call),
                _ => {}
            }
        }
        let limit = |amount| Limit { fault: index, until, amount };
        match fault.action {
            Action::Crash
            | Action::PowerLoss
            | Action::Pause
            | Action::Suspend
            | Action::Freeze => {
                let waits = self.defer_into_handler(index, node);
                if !waits {
                    self.land(index, node);
                }
            }
            Action::Wipe
            | Action::Rollback { .. }
            | Action::Upgrade
            | Action::Downgrade
            | Action::Reconfigure(_) => self.land(index, node),
            Action::Operator(_) => self.call_operator(index, node),
            Action::Spare { .. } => self.schedule(self.now, Due::Replace { fault: index, node }),
            Action::SaveDisk(ref image) => {
                self.images.insert((image, node), mount.drive().files.durable_copy());
                self.took_effect(index, || format!("{node}'s disk was saved"));
            }
            Action::LoadDisk(ref image) if self.images.contains_key(&(image, node)) => {
                self.land(index, node)
            }
            Action::LoadDisk(_) => self.withhold(index, node),
            Action::Partition { clients: true, .. } => self.cut_off_clients(index, node),
            Action::BreakConnections => self.break_connections(index, node),
            Action::DiskStall => {
                let mut drive = mount.drive();
                if drive.stall(until).is_none() {
                    drive.device_faults.stall = Some((index, until));
                }
            }
            Action::DiskSlow { by } => {
                mount.drive().device_faults.limits.slow_syncs.add(limit(by.as_micros()))
            }
            Action::ReadSlow { by } => {
                mount.drive().device_faults.limits.slow_reads.add(limit(by.as_micros()))
            }
            Action::ThrottleDisk { bytes_per_second } => {
                mount.drive().device_faults.limits.throttles.add(limit(bytes_per_second))
            }
            Action::FewDescriptors { spare } => {
                mount.drive().device_faults.limits.descriptors.add(limit(spare.into()))
            }
            Action::DiskNearlyFull { room_percent } => {
                mount.drive().nearly_fill(limit(room_percent.into()))
            }
            Action::CpuSlow { by } => {
                self.machine(node).processor.slowdowns.add(limit(by.as_micros()))
            }
            Action::ThrottleClients { bytes_per_second, .. } => {
                self.throttle_clients(node, limit(bytes_per_second))
            }
            Action::JobStall => {
                let stall = &mut self.machine(node).job_stall;
                *stall = Some(stall.filter(|it| it.1 > until).unwrap_or((index, until)));
            }
            Action::DiskFull => mount.drive().fill(index, until),
            Action::SyncFailure => mount.drive().device_faults.failing_sync = Some(index),
            Action::ReadError => mount.drive().device_faults.failing_read = Some(index),
            Action::WriteError => mount.drive().device_faults.failing_write = Some(index),
            Action::MisdirectedWrite => mount.drive().device_faults.misdirecting = Some(index),
            Action::BitRot => self.schedule(self.now, Due::Damage { fault: index, node }),
            Action::ClockOffset { .. } | Action::ClockDrift { .. } | Action::ClockBreak { .. } => {
                self.adjust_clocks(node);
            }
            Action::Terminate => {
                let life = self.machine(node).life;
                self.schedule(
                    self.now,
                    Due::Inbound(node, Input::Terminate { life, fault: index as u32 }),
                );
            }
            Action::Preempt { .. } | Action::ThreadStall { .. } | Action::AccessStall { .. } => {
                self.begin_preempting(index, node)
            }
            Action::SiteStall(_) => self.machine(node).threads.awaited_sites.push(index),
            Action::Buggify { .. } => self.sites.enable(site, node, index),
            Action::Lull { .. } => self.lulls.push(index),
            // These act on links, which `apply_to_links` has dealt with.
            Action::Partition { clients: false, .. }
            | Action::Loss(_)
            | Action::Duplicate(_)
            | Action::Echo { .. }
            | Action::Reorder { .. }
            | Action::Corrupt(_)
            | Action::Clog(_)
            | Action::Throttle(_)
            | Action::Swizzle => {}
        }
    }

    /// Pauses or kills a process between two of its handlers.
    pub fn land(&mut self, fault: usize, node: NodeId) {
        match self.faults[fault].fault.action {
            Action::Pause | Action::Suspend | Action::Freeze => {
                let is_down = self.machine(node).power != Power::Running;
                if is_down && self.faults[fault].fault.crash_point.is_some() {
                    self.faults[fault].awaited_boots.insert(node);
                }
                self.freeze(fault, node, self.now);
            }
            _ => self.schedule(self.now, Due::Kill { node, fault: Some(fault) }),
        }
    }

    /// Stops a new process for what is left of each pause that has waited for it.
    pub fn pause_after_boot(&mut self, node: NodeId) {
        for fault in 0..self.faults.len() {
            let FaultState { awaited_boots, from, until, .. } = self.faults[fault];
            if awaited_boots.contains(node) && self.now < until {
                self.faults[fault].awaited_boots =
                    awaited_boots.without([node].into_iter().collect());
                self.freeze(fault, node, from);
            }
        }
    }

    /// Pauses, suspends or freezes a process, and returns when it wakes.
    pub(super) fn freeze(&mut self, fault: usize, node: NodeId, from: u64) -> Option<u64> {
        let until = self.begin_effect(fault, from);
        let action = &self.faults[fault].fault.action;
        let still_from = self.machine(node).local_time.max(from);
        if self.machine(node).power != Power::Running || until == from {
            return None;
        }
        // The drive cuts off in advance a process that is never to wake. That cannot be taken back,
        // and need not be: such a process reads no clock again, so it is merely paused.
        let is_cut = self.machine(node).mount.drive().is_cut();
        let is_done = match action {
            Action::Pause => true,
            Action::Freeze if !self.machine(node).is_never_frozen => {
                self.freeze_clocks(node, still_from, until);
                true
            }
            _ => self.suspend_clock(node, still_from, until),
        };
        if !is_done && !is_cut {
            self.withhold(fault, node);
            return None;
        }
        self.machine(node).was_paused = true;
        self.block(node, until);
        self.schedule(until, Due::Lift { fault });
        self.took_effect(fault, || format!("{node} stopped for {}", Span::micros(until - from)));
        Some(until)
    }

    pub fn lift(&mut self, index: usize) {
        self.recorder.note(|| Effect::FaultEnded(index));
        self.faults[index].active = false;
        self.lulls.retain(|&lull| lull != index);
        self.direct_after_lift(index);
        self.links.iter_mut().for_each(|link| link.relieve(index));
        let FaultState { fault, nodes, site, .. } = self.faults[index];
        for node in nodes.iter() {
            match fault.action {
                Action::ClockOffset { .. }
                | Action::ClockDrift { .. }
                | Action::ClockBreak { .. } => {
                    self.adjust_clocks(node);
                }
                Action::Preempt { .. }
                | Action::ThreadStall { .. }
                | Action::AccessStall { .. } => self.end_preempting(index, node),
                Action::FewDescriptors { .. } => self.admit_next(node),
                Action::Buggify { .. } => self.sites.disable(site, node, index),
                _ => {}
            }
        }
    }

    /// Whether a lull drops an arrival. `goes_on` is asked with the operation that it excepts.
    #[inline]
    pub fn drops_arrival(&mut self, goes_on: impl Fn(&str) -> bool) -> bool {
        let drops = |&lull: &usize| {
            matches!(&self.faults[lull].fault.action, Action::Lull { per_million, except }
                if !except.as_deref().is_some_and(&goes_on)
                    && self.fault_rng(lull, NodeId(0), self.now).per_million(per_million.0))
        };
        let lull = self.lulls.iter().copied().find(drops);
        lull.inspect(|&lull| self.took_effect(lull, || "an operation was left out".into()))
            .is_some()
    }

    /// Begins the calm: cancels every fault that is still waiting for a probe, a site or a disk call.
    pub fn calm(&mut self) {
        self.sites.disarm();
        self.operator.awaited_calls.clear();
        for node in self.nodes() {
            let machine = self.machine(node);
            machine.countdowns.clear();
            machine.threads.awaited_sites.clear();
            let mut drive = machine.mount.drive();
            drive.instructions.calls_left = None;
            drive.instructions.awaited_call = None;
            drive.device_faults.aimed_errors.clear();
            drive.device_faults.aimed_kills.clear();
            (drive.device_faults.failing_sync, drive.device_faults.misdirecting) = (None, None);
            (drive.device_faults.failing_read, drive.device_faults.failing_write) = (None, None);
        }
    }
}

/// Whether an action stays in force from when it fires until a [`Due::Lift`].
fn lasts_a_while(action: &Action) -> bool {
    use FaultKind::*;
    match action.kind() {
        Partition | Loss | Duplicate | Reorder | Corrupt | Clog | Swizzle | DiskStall
        | DiskSlow | JobStall | Preempt | ThreadStall | DiskFull | ClockOffset | ClockDrift
        | ClockBreak | Buggify => true,
        Throttle | ThrottleClients | ThrottleDisk | ReadSlow | CpuSlow | FewDescriptors
        | DiskNearlyFull => true,
        Spare | Echo | Lull | AccessStall => true,
        Reconfigure | SaveDisk | LoadDisk | Operator | SiteStall => false,
        // A kill or a pause schedules its own end, since it may take effect after it has fired.
        Crash | PowerLoss | Pause | Suspend | Freeze | Upgrade | Downgrade | Wipe | Rollback => {
            false
        }
        Terminate | BreakConnections | SyncFailure | ReadError | WriteError | BitRot
        | MisdirectedWrite => false,
    }
}
