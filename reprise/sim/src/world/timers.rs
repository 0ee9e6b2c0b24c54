//! Nodes' timers, which follow the monotonic clock.

use super::{Due, Input, NEVER, World};
use crate::luck::{Purpose, mix};
use reprise_host::{NodeId, TimerId};

/// Longer than any run.
const LONGEST: u64 = 1 << 42;
const MAX_SLACK: u64 = 50_000;

/// A pending timer. Postponing one is common, so it is made cheap: its entry stays in the queue,
/// and is rescheduled when it comes up.
#[derive(Clone, Copy)]
pub(crate) struct Timer {
    /// By the monotonic clock.
    deadline: u64,
    /// In true time.
    due: u64,
    /// The time of the entry that stands for it in the queue.
    queued: u64,
    cause: u64,
}

impl World<'_> {
    #[inline]
    pub fn set_timer(&mut self, node: NodeId, id: TimerId, after: u64) {
        let after = after.min(LONGEST);
        let machine = &self.machines[node.index()];
        let deadline = machine.monotonic.read(machine.local_time) + after;
        let due = machine.monotonic.reaches(deadline).max(machine.local_time);
        let (due, cause) = (self.with_slack(node, due, after), self.recorder.current());

        let timers = &mut self.machine(node).timers;
        if timers.len() <= usize::from(id.0) {
            let unset = Timer { deadline: 0, due: NEVER, queued: NEVER, cause: 0 };
            timers.resize(usize::from(id.0) + 1, unset);
        }
        let timer = &mut timers[usize::from(id.0)];
        *timer = Timer { deadline, due, cause, ..*timer };
        self.enqueue_timer(node, id);
    }

    /// Real timers fire late. The simulator scatters random moments over time, and a timer that is
    /// due just before one fires at that moment instead. So periodic timers fall into the same
    /// phase in two runs that differ only in when the node last started, which helps shrinking.
    #[inline]
    fn with_slack(&self, node: NodeId, due: u64, after: u64) -> u64 {
        let within_cell = after.next_power_of_two() - 1;
        let moment = mix(due | within_cell, self.key(Purpose::TimerSlack, node.0.into()));
        let wait = (moment & within_cell).wrapping_sub(due & within_cell);
        let slack = (after * self.sim_settings.timer_slack_percent / 100).min(MAX_SLACK);
        if wait <= slack { due + wait } else { due }
    }

    #[inline]
    fn enqueue_timer(&mut self, node: NodeId, id: TimerId) {
        let timer = &mut self.machines[node.index()].timers[usize::from(id.0)];
        if timer.due < timer.queued {
            timer.queued = timer.due;
            self.queue.push(timer.due, Due::Inbound(node, Input::Timer(id)), 0);
        }
    }

    /// Takes a timer's entry from the queue, and returns whether the timer is really due.
    #[inline]
    pub fn timer_came_up(&mut self, node: NodeId, id: TimerId) -> bool {
        let now = self.now;
        let timer = self.machine(node).timers.get_mut(usize::from(id.0));
        let Some(timer) = timer.filter(|timer| timer.queued == now) else { return false };
        timer.queued = NEVER;
        timer.due <= now || {
            self.enqueue_timer(node, id);
            false
        }
    }

    /// Clears a timer and returns the event that set it, unless it was set anew while it was held.
    #[inline]
    pub fn fire_timer(&mut self, node: NodeId, id: TimerId) -> Option<u64> {
        let now = self.now;
        let timer = &mut self.machine(node).timers[usize::from(id.0)];
        (timer.due <= now).then(|| {
            timer.due = NEVER;
            timer.cause
        })
    }

    /// A program may be waiting for a time on a clock that has just jumped ahead of the monotonic
    /// one. So its timers fire at `at`, and it sets them again.
    pub fn fire_timers_early(&mut self, node: NodeId, at: u64) {
        if !self.hooks.machines.has_machine_clock {
            return;
        }
        for index in 0..self.machine(node).timers.len() {
            let machine = self.machine(node);
            let timer = &mut machine.timers[index];
            if at < timer.due && timer.due != NEVER {
                (timer.deadline, timer.due) = (machine.monotonic.read(at), at);
                self.enqueue_timer(node, TimerId(index as u8));
            }
        }
    }

    /// Follows a change in how the monotonic clock runs from `since` on.
    pub fn retime_timers(&mut self, node: NodeId, since: u64) {
        for index in 0..self.machine(node).timers.len() {
            let machine = self.machine(node);
            let timer = &mut machine.timers[index];
            if since < timer.due && timer.due != NEVER {
                timer.due = machine.monotonic.reaches(timer.deadline).max(since);
                self.enqueue_timer(node, TimerId(index as u8));
            }
        }
    }
}
