//! Starts and kills processes, and damages their disks.

use super::Simulation;
use crate::disk::{Impact, PowerCut};
use crate::luck::{Purpose, mix};
use crate::world::{Context, Due, NEVER, Power, Task, UnfinishedJob};
use crate::{Damage, DamageKind, Observation, Rng, Survival, afterlife};
use reprise_host::{Host, NodeId};
use reprise_plan::{Action, Actor, Catalog, Effect, EventKind, UnsyncedChange};
use std::collections::BTreeSet;

/// A supervisor restarts a process after this long, doubled for each quick exit in a row.
const RESTART_DELAY: u64 = 100_000;
const MAX_DOUBLINGS: u32 = 4;
const QUICK_EXIT: u64 = 2_000_000;

impl Simulation<'_, '_> {
    /// Gives a machine a process, unless it has one or must stay down, and returns whether it did.
    pub(super) fn start_process(&mut self, node: NodeId) -> bool {
        let now = self.world.now;
        let mut rng = Rng::new(mix(now, self.world.key(Purpose::Boot, node.0.into())));
        let has_machine_clock = self.world.hooks.machines.has_machine_clock;
        let machine = self.world.machine(node);
        if machine.has_process() || now < machine.restart_at {
            return false;
        }
        let first = machine.life == 0;
        if first || machine.power == Power::Off || !has_machine_clock {
            machine.monotonic.restart(now, rng.log_uniform(0, 1 << 42));
        }
        machine.mount.drive().finish_owed_syncs();
        (machine.power, machine.booted_at) = (Power::Running, now);
        true
    }

    pub(super) fn boot(&mut self, node: NodeId, cause: u64) {
        if self.world.machine(node).is_held_down || !self.start_process(node) {
            return;
        }
        let first = self.world.machine(node).life == 0;
        self.begin(Actor::Node(node), EventKind::Boot, "boot", 0, (!first).then_some(cause));
        self.world.counts.boots += 1;
        self.world.sample_soon();
        self.world.reset_connections(node);
        if !self.observe_on(node, Observation::Booting) {
            return;
        }
        let identity = self.world.identity(node);
        let mut host = Context::enter(&mut self.world, self.checks, node, Task::Handler);
        if afterlife::run(|| self.processes.boot(node, identity, &mut host)) != Some(true) {
            host.exit(format_args!("it did not start"));
        }
        host.leave();
        self.world.machine(node).is_never_frozen = self.processes.is_never_frozen(node);
        self.world.pause_after_boot(node);
        self.watch_roles(node, !first);
        self.compare_state(node);
        self.states[node.index()] = None;
        self.trace_state(node);
    }

    /// Ends a process, for a fault or because it exited. A fault also acts on a node that is down.
    pub(super) fn kill(&mut self, node: NodeId, fault: Option<usize>, cause: u64) {
        let now = self.world.now;
        let striking = fault.filter(|_| now < self.world.calm_at && !self.world.is_quiet());
        let mut held_jobs = Vec::new();
        if let Some(fault) = striking {
            let damage = damage_by(&self.world.faults[fault].fault.action);
            if damage.is_some_and(|kind| !self.may_damage(node, kind)) {
                return self.world.withhold(fault, node);
            }
            let Some(jobs) = self.world.meet_kill(node) else { return };
            held_jobs = jobs;
        }
        let machine = self.world.machine(node);
        let (is_dying, later) = (machine.power == Power::Dying, machine.local_time);
        match (striking, fault) {
            _ if now < later => {
                self.world.queue.push(later, Due::Kill { node, fault }, cause);
            }
            (Some(fault), _) => self.kill_by_fault(node, fault, &held_jobs, cause),
            // The kill was put off until the calm, but the process is already cut off.
            _ if is_dying => self.exit(node, cause),
            (None, Some(fault)) => self.world.withhold(fault, node),
            (None, None) => {}
        }
    }

    /// Does what a supervisor does after its SIGTERM. See journal/sigterm-then-sigkill.md.
    pub(super) fn await_stop(&mut self, node: NodeId, life: u32, fault: u32, deadline: u64) {
        const LOOKS_EVERY: u64 = 100_000;
        let (now, machine) = (self.world.now, self.world.machine(node));
        if machine.life != life || machine.power != Power::Running {
            return;
        }
        let state = &mut self.world.faults[fault as usize];
        if state.fault.action == Action::Terminate {
            state.until = now + LOOKS_EVERY;
        }
        if now < deadline || self.checks.awaits_stop(&self.world, node) {
            self.world.schedule(now + LOOKS_EVERY, Due::Stopping { node, life, fault, deadline });
        } else {
            self.world.mark_dying(node, || "killed, since it outlasted SIGTERM".into());
            self.world.schedule(now, Due::Kill { node, fault: None });
        }
    }

    fn exit(&mut self, node: NodeId, cause: u64) {
        self.begin(Actor::Node(node), EventKind::Fault, "exit", 0, Some(cause));
        let is_tool = self.world.machine(node).tool_for.is_some();
        self.world.counts.exits += u64::from(!is_tool);
        self.discard_process(node);
        self.world.reset_connections(node);
        self.world.close_sockets(node);
        if is_tool {
            return self.restart_at(node, self.world.now);
        }
        self.note_exit(node);
        let (now, machine) = (self.world.now, self.world.machine(node));
        let quick = now < machine.booted_at + QUICK_EXIT;
        machine.quick_exits = if quick { (machine.quick_exits + 1).min(MAX_DOUBLINGS) } else { 0 };
        let restart_at = now + (RESTART_DELAY << machine.quick_exits);
        self.restart_at(node, restart_at);
        self.observe_on(node, |node| Observation::Down { node, crashed: false });
    }

    fn kill_by_fault(&mut self, node: NodeId, index: usize, held: &[UnfinishedJob], cause: u64) {
        let action = &self.world.faults[index].fault.action;
        let damage = damage_by(action);
        if damage.is_none() {
            self.interrupt_job(node, index, held);
        }

        self.begin_fault(Actor::Node(node), index, Some(cause));
        let power = self.world.machine(node).power;
        let had_process = self.world.machine(node).has_process();
        let was_serving = self.world.machine(node).is_serving();
        if had_process {
            self.world.counts.crashes += 1;
            self.world.counts.crashes_mid_task += u64::from(power == Power::Dying);
            self.discard_process(node);
        }
        let what = if matches!(
            action,
            Action::Crash | Action::Upgrade | Action::Downgrade | Action::Reconfigure(_)
        ) {
            self.world.machine(node).power = if had_process { Power::Idle } else { power };
            self.install(node, action).or_else(|| had_process.then(|| format!("{node} was killed")))
        } else {
            self.cut_power(node, index, had_process)
        };
        if let Some(what) = what {
            self.world.took_effect(index, || what);
        }
        if power == Power::Running {
            self.world.recorder.note(|| Effect::Down(action.kind().name().replace('_', " ")));
        }
        if self.world.machine(node).power == Power::Idle {
            self.world.reset_connections(node);
            self.world.close_sockets(node);
        } else {
            self.world.forget_sockets(node);
            self.world.machine(node).volatile_state = None;
        }
        let restart = self.world.begin_effect(index, self.world.now);
        self.restart_at(node, restart);

        // Checks are told of damage first, so that they never treat a damaged disk as intact.
        if let Some(kind) = damage {
            self.record_damage(node, kind);
        }
        if was_serving {
            self.observe_on(node, |node| Observation::Down { node, crashed: true });
        }
    }

    /// Installs the settings or the version that the action asks for, if that exists, and says so.
    fn install(&mut self, node: NodeId, action: &Action) -> Option<String> {
        if let Action::Reconfigure(settings) = action {
            self.world.machine(node).settings.extend(settings.clone());
            return Some(format!("{node} was stopped, and given other settings"));
        }
        let newest = self.world.hooks.machines.upgrades;
        let version = &mut self.world.machine(node).version;
        *version = match action {
            Action::Upgrade if *version < newest => *version + 1,
            Action::Downgrade => version.checked_sub(1)?,
            _ => return None,
        };
        Some(format!("{node} was stopped, and given version {version} of its program"))
    }

    pub(super) fn finish_upgrades(&mut self) {
        let world = &mut self.world;
        let latest = world.machines.iter().map(|machine| machine.version).max().unwrap_or_default();
        for node in world.nodes() {
            let machine = world.machine(node);
            let is_behind = std::mem::replace(&mut machine.version, latest) < latest;
            if is_behind && machine.power == Power::Running {
                world.mark_dying(node, || format!("{node} is stopped, to finish the upgrade"));
                world.schedule(world.now, Due::Kill { node, fault: None });
            }
        }
    }

    /// Says what that did, if anything.
    fn cut_power(&mut self, node: NodeId, index: usize, had_process: bool) -> Option<String> {
        let mut rng = self.world.fault_rng(index, node, 3);
        let delay = reprise_host::Span::micros(self.world.delay());
        let initial_disk = self.world.initial_disk(node);
        let (state, machine) =
            (&mut self.world.faults[index], &mut self.world.machines[node.index()]);
        machine.power = Power::Off;
        machine.stray_write = None;
        machine.mount.drive().device_faults.page_cache.forget_all();
        let files = &mut machine.mount.drive().files;
        files.owed_syncs.clear();
        match state.fault.action {
            Action::Wipe => {
                files.replace_with(initial_disk);
                Some(format!("{node} lost power, and its disk was wiped"))
            }
            Action::Rollback { by } => {
                files.replace_with(std::mem::take(&mut state.remembered[node.index()]));
                let then = state.fault.at.saturating_sub(by).saturating_sub(delay);
                Some(format!("{node} lost power, and its disk went back to how it was at {then}"))
            }
            Action::LoadDisk(ref image) => {
                files.replace_with(self.world.images[&(&**image, node)].clone());
                Some(format!("{node} lost power, and got its disk from the image `{image}`"))
            }
            _ => {
                let chosen = state.fault.crash_point.as_ref().map_or(&[][..], |it| &it.unsynced);
                let met = self.world.recorder.traced.as_ref().map(|_| Vec::new());
                let mut cut = PowerCut {
                    chosen,
                    keeps: &state.fault.keeps,
                    met,
                    count: 0,
                    promises: self.world.sim_settings.disk_promises,
                };
                let harmed = files.lose_power(&mut cut, &mut rng);
                for (file, call, fate) in cut.met.unwrap_or_default() {
                    let change = UnsyncedChange { fault: index, file, call, fate };
                    self.world.recorder.note(|| Effect::Unsynced(change));
                }
                self.world.counts.unsynced_changes_harmed += harmed as u64;
                let what = format!("{node} lost power; unsynced changes lost or torn: {harmed}");
                (had_process || harmed > 0).then_some(what)
            }
        }
    }

    /// A job that is pending when its process dies was partly done: run it up to some disk call.
    /// One that was held back for this kill gets as far as it would have by now.
    fn interrupt_job(&mut self, node: NodeId, fault: usize, held: &[UnfinishedJob]) {
        let (now, mut rng) = (self.world.now, self.world.fault_rng(fault, node, 4));
        let machine = self.world.machine(node);
        if machine.power == Power::Running
            && let Some(job) = held.iter().find(|it| machine.jobs.iter().any(|job| job.id == it.id))
        {
            return self.run_job(node, job.id, job.began..job.killed_at(fault, now));
        }
        let put_off = machine.jobs.iter().find_map(|job| Some((job.id, job.put_off_at?)));
        if let Some((id, due)) = put_off.filter(|_| machine.power == Power::Running) {
            return self.run_job(node, id, due..now);
        }
        let Some(id) = rng.pick(&machine.jobs).map(|job| job.id) else { return };
        let mut drive = machine.mount.drive();
        if machine.power == Power::Running && drive.stall(now).is_none() {
            drive.instructions.dies_within = Some(match rng.percent(60) {
                true => (Impact::SyncOrRename, rng.log_uniform(0, 7) as u32),
                false => (Impact::Write, rng.log_uniform(1, 300) as u32),
            });
            drop(drive);
            self.run_job(node, id, now..NEVER);
        }
    }

    /// The process is dropped last, when nothing that its destructors do can reach the disk.
    pub(super) fn discard_process(&mut self, node: NodeId) {
        let now = self.world.now;
        if self.world.machine(node).tool_for.is_some() {
            let has_exited = self.world.machine(node).has_exited;
            self.world.operator.was_tool_killed = !has_exited;
            self.world.operator.result = Some(has_exited && self.processes.has_succeeded());
        }
        self.world.machine(node).discard_process(now);
        self.world.cancel_countdowns(node);
        self.world.orphan_connections(node);
        self.world.forget_backlogs(node);
        self.processes.kill(node);
    }

    fn restart_at(&mut self, node: NodeId, at: u64) {
        let (now, calm_at) = (self.world.now, self.world.calm_at);
        let at = if now < calm_at { at.min(calm_at) } else { at };
        let machine = self.world.machine(node);
        machine.restart_at = machine.restart_at.max(at);
        self.world.schedule(at, Due::Boot(node));
    }

    pub(super) fn remember_disks(&mut self, fault: usize) {
        let disks =
            self.world.machines.iter().map(|machine| machine.mount.drive().files.durable_copy());
        self.world.faults[fault].remembered = disks.collect();
    }

    /// Bit rot, or a misdirected write that has just been made.
    pub(super) fn damage(&mut self, fault: usize, node: NodeId, cause: u64) {
        let rot = self.world.faults[fault].fault.action == Action::BitRot;
        let stray_write = self.world.machine(node).stray_write.take_if(|_| !rot);
        if !self.may_damage(node, DamageKind::Corruption) {
            return self.world.withhold(fault, node);
        }
        let mut rng = self.world.fault_rng(fault, node, 5);
        let mut drive = self.world.machine(node).mount.drive();
        let what = match rot {
            true => drive.files.rot(&mut rng),
            false => stray_write.and_then(|write| drive.files.misdirect(&write, &mut rng)),
        };
        drop(drive);
        if let Some(what) = what {
            self.begin_fault(Actor::Node(node), fault, Some(cause));
            self.world.recorder.digest.add(crate::digest::hash_bytes(what.as_bytes()));
            self.world.took_effect(fault, || what);
            self.record_damage(node, DamageKind::Corruption);
        }
    }

    /// Whether the fault budget allows this damage. If not, the run notes what it has left out.
    pub(super) fn may_damage(&self, node: NodeId, kind: DamageKind) -> bool {
        let is_allowed = self.fault_budget(node, kind) != Survival::Nothing;
        if !is_allowed && node.0 < self.world.node_count {
            let earlier = BTreeSet::from_iter(self.world.damage.iter().map(|old| old.kind.name()));
            let after = if earlier.is_empty() { "" } else { " after " };
            let what = [kind.name(), after, &Vec::from_iter(earlier).join(", ")].concat();
            self.world.note_gap(Catalog::WITHHELD, &what);
        }
        is_allowed
    }

    /// What the system would claim to survive if this damage were added.
    fn fault_budget(&self, node: NodeId, kind: DamageKind) -> Survival {
        if node.0 >= self.world.node_count {
            // It claims nothing of the operator's machine, or of one that was replaced.
            return Survival::Nothing;
        }
        let damage = Damage { node, kind, at: self.world.plan_time(self.world.now) };
        match self.checks.survives(&self.world, &[&self.world.damage[..], &[damage]].concat()) {
            Survival::Nothing if self.world.plan.beyond_budget => Survival::SafetyOnly,
            claim => claim,
        }
    }

    pub(super) fn record_damage(&mut self, node: NodeId, kind: DamageKind) {
        let damage = Damage { node, kind, at: self.world.plan_time(self.world.now) };
        self.world.survival = self.fault_budget(node, kind);
        self.world.damage.push(damage);
        self.observe(Observation::Damaged(damage));
    }
}

/// What a fault that kills a process also does to its disk, beyond losing unsynced changes.
fn damage_by(action: &Action) -> Option<DamageKind> {
    match action {
        Action::Wipe => Some(DamageKind::Wipe),
        Action::Rollback { .. } | Action::LoadDisk(_) => Some(DamageKind::Rollback),
        _ => None,
    }
}
