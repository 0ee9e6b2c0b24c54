//! Faults that fall between two calls of a running handler or job.

use super::faults::kills_in_place;
use super::targets::mentions_role;
use super::{Due, NodeSet, Power, Task, World};
use crate::disk::Report;
use reprise_host::NodeId;
use reprise_plan::Action;

/// How often a timed crash or pause waits to land inside a handler, for how long at most, and
/// within how many calls.
const INSIDE_PERCENT: u32 = 60;
const PATIENCE_MICROS: u64 = 10_000;
const WITHIN_CALLS: u64 = 60;

/// A fault that goes off once its node has made some more calls.
pub(crate) struct Fuse {
    fault: usize,
    calls_left: u32,
    blast: Blast,
}

/// What a fuse does to the process that burns it down.
#[derive(Clone, Copy, PartialEq)]
enum Blast {
    Kills,
    Freezes,
    Nothing,
}

/// Where a process stands when the world catches up with it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Boundary {
    /// About to make a host call.
    Call,
    /// At the end of a handler or a probe, where a fault may fall but no call is counted.
    End,
    /// In a call that only informs, where no fault falls.
    None,
}

impl World<'_> {
    /// Lets a fault wait for its probe or its role.
    pub fn arm(&mut self, fault: usize) {
        self.await_role(fault);
        if let Some(probe) = self.faults[fault].probe.filter(|_| self.now < self.calm_at) {
            self.sites.probes[probe].waiting.push(fault);
        }
    }

    /// Lights the fuses of the faults that waited for this probe.
    #[cold]
    pub(super) fn trigger(&mut self, probe: usize, node: NodeId, task: Task) {
        for index in std::mem::take(&mut self.sites.probes[probe].waiting) {
            let fault = self.faults[index].fault;
            let trigger = fault.on.as_ref().expect("it waited for a probe");
            self.faults[index].prober = Some(node);
            let here = trigger.delay.as_micros() == 0
                && self.fixed_targets(fault, Some(node)).contains(node);
            self.light(node, index, trigger.after_calls, here);
        }
        self.catch_up(node, task, Boundary::End);
    }

    /// Perhaps holds back a timed fault on one node, so that it lands inside a handler.
    pub(super) fn lie_in_wait(&mut self, index: usize, node: NodeId) -> bool {
        let mut dice = self.fault_dice(index, node, 1);
        let (state, machine) = (&self.faults[index], &self.machines[node.index()]);
        let deadline = self.now + PATIENCE_MICROS;
        let waits = dice.percent(INSIDE_PERCENT)
            && state.fault.on.is_none()
            && state.nodes.only().is_some()
            && deadline < self.calm_at
            && machine.power == Power::Running
            && !machine.blocked
            && machine.jobs.is_empty();
        if waits {
            self.light(node, index, dice.log_uniform(1, WITHIN_CALLS) as u32, true);
            self.schedule(deadline, Due::Land { fault: index, node });
        }
        waits
    }

    /// Says whether a fault was still lying in wait.
    pub fn stop_waiting(&mut self, fault: usize, node: NodeId) -> bool {
        self.machine(node).fuses.retain(|fuse| fuse.fault != fault);
        self.order_cut(node);
        self.faults[fault].done.insert(node)
    }

    /// A dead process makes no more calls, so its triggers wait for their probes again.
    pub fn snuff_fuses(&mut self, node: NodeId) {
        for fuse in std::mem::take(&mut self.machine(node).fuses) {
            self.arm(fuse.fault);
        }
    }

    /// `here` says whether the fault strikes this node, and at once.
    fn light(&mut self, node: NodeId, fault: usize, calls_left: u32, here: bool) {
        let blast = match &self.faults[fault].fault.action {
            action if here && kills_in_place(action) => Blast::Kills,
            Action::Pause | Action::Suspend if here => Blast::Freezes,
            _ => Blast::Nothing,
        };
        let machine = self.machine(node);
        if machine.fuses.is_empty() {
            machine.mount.drive().report.calls = 0;
        }
        machine.fuses.push(Fuse { fault, calls_left, blast });
        self.order_cut(node);
    }

    /// Tells the drive where the process dies, in case that is between two disk calls. A pause
    /// there can wait for the next host call, unless the process is never to wake from it.
    fn order_cut(&mut self, node: NodeId) {
        let machine = &self.machines[node.index()];
        let lethal = |fuse: &&Fuse| {
            let wakes = self.fault_end(fuse.fault, machine.local_time);
            let never_wakes = machine.killed_at.is_some_and(|killed_at| killed_at <= wakes);
            fuse.blast == Blast::Kills || fuse.blast == Blast::Freezes && never_wakes
        };
        let calls_left = machine.fuses.iter().filter(lethal).map(|fuse| fuse.calls_left).min();
        machine.mount.drive().orders.calls_left = calls_left;
    }

    /// Collects what the running process did to its disk, and sets off fuses that have burnt down.
    #[cold]
    pub(super) fn catch_up(&mut self, node: NodeId, task: Task, boundary: Boundary) {
        let machine = self.machine(node);
        let (report, cut) = {
            let mut drive = machine.mount.drive();
            (std::mem::take(&mut drive.report), drive.is_cut())
        };
        if task == Task::Handler {
            machine.local_time = machine.mount.now();
        }
        for fuse in &mut machine.fuses {
            fuse.calls_left = fuse.calls_left.saturating_sub(report.calls);
        }
        if cut {
            // The process was already dead when it logged these.
            self.recorder.discard_logged();
        }
        if let Some(fault) = report.reached_crash_point {
            let at = self.machine(node).local_time;
            self.schedule(at, Due::Kill { node, fault: Some(fault) });
        }
        self.file_report(node, report);

        let burnt = |fuse: &Fuse| fuse.calls_left == 0 && (cut || boundary != Boundary::None);
        while let Some(place) = self.machine(node).fuses.iter().position(burnt) {
            let fuse = self.machine(node).fuses.remove(place);
            self.go_off(fuse, node, task);
        }
        if cut {
            self.doom(node, || "killed at a disk call".into());
        }
        if boundary == Boundary::Call {
            self.machine(node).fuses.iter_mut().for_each(|fuse| fuse.calls_left -= 1);
        }
        self.order_cut(node);
        self.offer_clocks(node);
    }

    pub fn file_report(&mut self, node: NodeId, report: Report) {
        self.recorder.describe(|event| event.effects.extend(report.traced));
        for point in report.points {
            let at = reprise_host::Span::micros(self.now);
            self.recorder.watcher.reached(node, crate::DiskPoint { at, ..point });
        }
        for (fault, what) in report.effects {
            self.took_effect(fault, || what.into());
        }
        if let Some((fault, write)) = report.stray_write {
            self.machine(node).stray_write = Some(write);
            self.schedule(self.now, Due::Damage { fault, node });
        }
    }

    fn go_off(&mut self, fuse: Fuse, node: NodeId, task: Task) {
        let (index, fault) = (fuse.fault, self.faults[fuse.fault].fault);
        let local_time = self.machine(node).local_time;
        let delay = fault.on.as_ref().map_or(0, |trigger| trigger.delay.as_micros());
        if local_time + delay >= self.calm_at {
            // Too late to strike, but the drive may have cut the process off already.
            if fuse.blast == Blast::Kills && self.machine(node).mount.drive().is_cut() {
                self.schedule(local_time, Due::Kill { node, fault: None });
            }
            return;
        }

        if fuse.blast != Blast::Nothing {
            self.faults[index].done.insert(node);
        }
        if fault.on.is_some() {
            if local_time + delay == self.now && !mentions_role(fault) {
                self.strike(index, &|_| NodeSet::default());
            } else {
                self.schedule(local_time + delay, Due::Strike { fault: index });
            }
        }
        if fuse.blast == Blast::Kills {
            self.doom(node, || fault.action.kind().replace('_', " "));
            self.schedule(local_time, Due::Kill { node, fault: Some(index) });
        } else if fuse.blast == Blast::Freezes
            && let Some(until) = self.freeze(index, node, local_time)
            && task == Task::Handler
        {
            let machine = self.machine(node);
            if machine.killed_at.is_some_and(|killed_at| killed_at <= until) {
                self.doom(node, || "killed while paused".into());
            } else {
                machine.local_time = until;
                machine.mount.set_now(until);
            }
        }
    }
}
