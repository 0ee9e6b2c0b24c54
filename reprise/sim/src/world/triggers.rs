//! Faults that strike in the middle of a handler or job, between two of its host or disk calls.
//!
//! Such a fault starts a [`Countdown`] of calls on its node, and takes effect when that reaches
//! zero.

use super::faults::kills_in_place;
use super::foresight::TriggeredFault;
use super::targets::mentions_role;
use super::{Due, NodeSet, Power, Task, World};
use crate::disk::Report;
use reprise_host::NodeId;
use reprise_plan::Action;

/// How often a timed crash or pause waits to land inside a handler, for how long at most, and
/// within how many calls.
const INSIDE_PERCENT: u32 = 60;
const DEFER_MICROS_MAX: u64 = 10_000;
const WITHIN_CALLS: u64 = 60;

/// A fault that goes off once its node has made some more calls.
pub(crate) struct Countdown {
    fault: usize,
    calls_left: u32,
    on_expiry: OnExpiry,
}

/// What happens to the process when its countdown reaches zero.
#[derive(Clone, Copy, PartialEq)]
enum OnExpiry {
    Kills,
    Freezes,
    Nothing,
}

/// The point in a handler at which the world applies what the process has done so far.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Boundary {
    /// About to make a host call.
    Call,
    /// At the end of a handler or a probe, where a fault may fall but no call is counted.
    End,
    /// In a call such as `log`, at which no fault can strike.
    None,
}

impl World<'_> {
    /// Lets a fault wait for its trigger.
    pub fn arm(&mut self, fault: usize) {
        self.await_cue(fault);
        if let Some(probe) = self.faults[fault].probe.filter(|_| self.now < self.calm_at) {
            self.sites.probes[probe].waiting.push(fault);
        }
    }

    /// Stops a fault waiting for its trigger, as if this node had reached that.
    pub(super) fn disarm(&mut self, fault: usize, prober: NodeId) {
        self.faults[fault].prober = Some(prober);
        if let Some(probe) = self.faults[fault].probe {
            self.sites.probes[probe].waiting.retain(|&waiting| waiting != fault);
        }
        self.machine(prober).countdowns.retain(|countdown| countdown.fault != fault);
        self.set_drive_deadline(prober);
    }

    /// Starts the countdowns of the faults that waited for this probe.
    #[cold]
    pub(super) fn trigger(&mut self, probe: usize, node: NodeId, task: Task) {
        for index in std::mem::take(&mut self.sites.probes[probe].waiting) {
            let fault = self.faults[index].fault;
            let trigger = fault.on.as_ref().expect("it waited for a probe");
            self.faults[index].prober = Some(node);
            let here = trigger.delay.as_micros() == 0
                && self.fixed_targets(fault, Some(node)).contains(node);
            self.start_countdown(node, index, trigger.after_calls, here);
        }
        self.catch_up(node, task, Boundary::End);
    }

    /// Perhaps holds back a timed fault on one node, so that it lands inside a handler.
    pub(super) fn defer_into_handler(&mut self, index: usize, node: NodeId) -> bool {
        let mut rng = self.fault_rng(index, node, 1);
        let (state, machine) = (&self.faults[index], &self.machines[node.index()]);
        let deadline = self.now + DEFER_MICROS_MAX;
        let waits = rng.percent(INSIDE_PERCENT)
            && state.fault.on.is_none()
            && state.fault.crash_point.is_none()
            && state.nodes.only().is_some()
            && deadline < self.calm_at
            && machine.power == Power::Running
            && !machine.blocked
            && machine.jobs.is_empty()
            && machine.unfinished_jobs.iter().all(|job| job.last_change <= self.now);
        if waits {
            self.start_countdown(node, index, rng.log_uniform(1, WITHIN_CALLS) as u32, true);
            self.schedule(deadline, Due::Land { fault: index, node });
        }
        waits
    }

    /// Cancels a fault's countdown, and returns whether it had one.
    pub fn stop_waiting(&mut self, fault: usize, node: NodeId) -> bool {
        self.machine(node).countdowns.retain(|countdown| countdown.fault != fault);
        self.set_drive_deadline(node);
        self.faults[fault].done.insert(node)
    }

    /// A dead process makes no more calls, so its triggers wait for their probes again.
    pub fn cancel_countdowns(&mut self, node: NodeId) {
        for countdown in std::mem::take(&mut self.machine(node).countdowns) {
            self.arm(countdown.fault);
        }
    }

    /// `here` says whether the fault strikes this node, and at once.
    fn start_countdown(&mut self, node: NodeId, fault: usize, calls_left: u32, here: bool) {
        let on_expiry = match &self.faults[fault].fault.action {
            action if here && kills_in_place(action) => OnExpiry::Kills,
            Action::Pause | Action::Suspend | Action::Freeze if here => OnExpiry::Freezes,
            _ => OnExpiry::Nothing,
        };
        let machine = self.machine(node);
        if machine.countdowns.is_empty() {
            machine.mount.drive().report.calls = 0;
        }
        machine.countdowns.push(Countdown { fault, calls_left, on_expiry });
        self.set_drive_deadline(node);
    }

    /// Tells the drive where the process dies, in case that is between two disk calls. A pause
    /// there can wait for the next host call, unless the process is never to wake from it.
    fn set_drive_deadline(&mut self, node: NodeId) {
        let machine = &self.machines[node.index()];
        let lethal = |countdown: &&Countdown| {
            let wakes = self.fault_end(countdown.fault, machine.local_time);
            let never_wakes = machine.killed_at.is_some_and(|killed_at| killed_at <= wakes);
            countdown.on_expiry == OnExpiry::Kills
                || countdown.on_expiry == OnExpiry::Freezes && never_wakes
        };
        let calls_left =
            machine.countdowns.iter().filter(lethal).map(|countdown| countdown.calls_left).min();
        machine.mount.drive().instructions.calls_left = calls_left;
    }

    /// Collects what the running process did to its disk, and fires the faults whose countdowns
    /// have reached zero.
    #[cold]
    pub(super) fn catch_up(&mut self, node: NodeId, task: Task, boundary: Boundary) {
        let machine = self.machine(node);
        let (report, cut, cut_at) = {
            let mut drive = machine.mount.drive();
            (std::mem::take(&mut drive.report), drive.is_cut(), drive.first_dead_wait)
        };
        if task == Task::Handler {
            machine.local_time = cut_at.unwrap_or(machine.mount.now());
        }
        for countdown in &mut machine.countdowns {
            countdown.calls_left = countdown.calls_left.saturating_sub(report.calls);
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

        let burnt = |countdown: &Countdown| {
            countdown.calls_left == 0 && (cut || boundary != Boundary::None)
        };
        while let Some(place) = self.machine(node).countdowns.iter().position(burnt) {
            let countdown = self.machine(node).countdowns.remove(place);
            self.go_off(countdown, node, task);
        }
        if cut {
            self.mark_dying(node, || "killed at a disk call".into());
        }
        if boundary == Boundary::Call {
            self.machine(node)
                .countdowns
                .iter_mut()
                .for_each(|countdown| countdown.calls_left -= 1);
        }
        self.set_drive_deadline(node);
        self.offer_clocks(node);
    }

    pub fn file_report(&mut self, node: NodeId, report: Report) {
        self.recorder.describe(|event| event.effects.extend(report.traced));
        for point in report.points {
            let at = self.plan_time(self.now);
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

    fn go_off(&mut self, countdown: Countdown, node: NodeId, task: Task) {
        let (index, fault) = (countdown.fault, self.faults[countdown.fault].fault);
        let local_time = self.machine(node).local_time;
        let delay = fault.on.as_ref().map_or(0, |trigger| trigger.delay.as_micros());
        if local_time + delay >= self.calm_at {
            // Too late to strike, but the drive may have cut the process off already.
            if countdown.on_expiry == OnExpiry::Kills && self.machine(node).mount.drive().is_cut() {
                self.schedule(local_time, Due::Kill { node, fault: None });
            }
            return;
        }

        if countdown.on_expiry != OnExpiry::Nothing {
            self.faults[index].done.insert(node);
        }
        if fault.on.is_some() {
            if task == Task::Job {
                let machine = self.machine(node);
                let (fires_at, waited) =
                    (local_time + delay, machine.mount.now().saturating_sub(local_time));
                machine.set_off_by_job.push(TriggeredFault { fault: index, fires_at, waited });
            }
            if local_time + delay == self.now && !mentions_role(fault) {
                self.strike(index, &|_| NodeSet::default());
            } else {
                self.schedule(local_time + delay, Due::Fire { fault: index });
            }
        }
        if countdown.on_expiry == OnExpiry::Kills {
            self.mark_dying(node, || fault.action.kind().name().replace('_', " "));
            self.schedule(local_time, Due::Kill { node, fault: Some(index) });
        } else if countdown.on_expiry == OnExpiry::Freezes
            && let Some(until) = self.freeze(index, node, local_time)
            && task == Task::Handler
        {
            let machine = self.machine(node);
            if machine.killed_at.is_some_and(|killed_at| killed_at <= until) {
                self.mark_dying(node, || "killed while paused".into());
            } else {
                machine.local_time = until;
                machine.mount.set_now(until);
            }
        }
    }
}
