//! Clock faults, and the time synchronisation that holds most of them within the skew bound.

use super::{Due, World};
use crate::validate::MAX_DRIFT;
use reprise_host::NodeId;
use reprise_plan::{Action, Span};

/// How long before and after a suspension the node's wall clock is kept from stepping. With both
/// clocks wrong at once, no node could know that time had passed.
const STEADY_MARGIN: u64 = 2_000_000;

/// What time synchronisation knows of one clock.
#[derive(Clone, Default)]
pub(crate) struct TimeSync {
    /// The least and greatest error that the clock will have until it is next retuned, leaving
    /// out breaks.
    band: (i64, i64),
    stepped_at: Option<u64>,
    steady_until: u64,
}

impl World<'_> {
    /// Sets a node's clocks as the faults now in force would have them.
    pub fn adjust_clocks(&mut self, node: NodeId) {
        let now = self.now;
        let machine = self.machine(node);
        // A handler that has waited is ahead of the world's time, and has already read the old
        // clocks.
        let earliest = machine.local_time.max(machine.time_sync.steady_until);
        if earliest > now {
            return self.schedule(earliest, Due::AdjustClocks(node));
        }

        let (mut offset, mut drift, mut broken, mut drift_ends) = (0, 0, 0, now);
        let mut causes = Vec::new();
        for (index, state) in self.faults.iter_mut().enumerate() {
            if !state.active || !state.nodes.contains(node) {
                continue;
            }
            match state.fault.action {
                Action::ClockOffset { micros } => offset += micros,
                Action::ClockBreak { micros } => broken += micros,
                Action::ClockDrift { per_million } => {
                    drift += i64::from(per_million);
                    offset += (now - state.from) as i64 * i64::from(per_million) / 1_000_000;
                    drift_ends = drift_ends.max(state.until);
                }
                _ => continue,
            }
            if state.done.insert(node) {
                causes.push(index);
            }
        }
        let drift = drift.clamp((-MAX_DRIFT).into(), MAX_DRIFT.into());

        // True time counts as one more clock, so that every node can always return to it.
        let others = self.nodes().filter(|&other| other != node);
        let bands = others.map(|other| self.machines[other.index()].time_sync.band);
        let (low, high) = bands.fold((0, 0), |all, band| (band.0.min(all.0), band.1.max(all.1)));
        let allow = |error: i64| {
            error.clamp(high - self.sim_settings.skew_bound, low + self.sim_settings.skew_bound)
        };
        let error = allow(offset);
        let limit = allow(error + (drift_ends - now) as i64 * drift / 1_000_000);

        let machine = self.machine(node);
        let step = error + broken - machine.wall.error(now);
        machine.time_sync.band = (error.min(limit), error.max(limit));
        machine.wall.steer(now, error + broken, drift, limit + broken);
        if step != 0 {
            machine.time_sync.stepped_at = Some(now);
        }
        let rate_changed = machine.monotonic.set_drift(now, drift);
        self.retime_timers(node, now);
        if step > 0 {
            self.fire_timers_early(node, now);
        }
        self.recorder.digest.add((error + broken) as u64);
        for fault in causes.into_iter().filter(|_| step != 0 || rate_changed) {
            self.took_effect(fault, || {
                let way = if error + broken < 0 { "behind" } else { "ahead" };
                let by = Span::micros((error + broken).unsigned_abs());
                format!("{node}'s wall clock is {by} {way}, and drifts {drift} ppm")
            });
        }
    }

    /// Stops a node's monotonic clock for a while, unless its wall clock has only just stepped, or
    /// the calm will soon have to set it right.
    pub fn suspend_clock(&mut self, node: NodeId, from: u64, until: u64) -> bool {
        let (is_calm_near, machine) = (self.calm_at < until + STEADY_MARGIN, self.machine(node));
        let is_wrong = machine.wall.error(from) != 0 || machine.monotonic.drifts();
        if (is_wrong && is_calm_near)
            || machine.time_sync.stepped_at.is_some_and(|at| from < at + STEADY_MARGIN)
        {
            return false;
        }
        machine.time_sync.steady_until = machine.time_sync.steady_until.max(until + STEADY_MARGIN);
        machine.monotonic.stop(from, until, true);
        self.retime_timers(node, from);
        self.fire_timers_early(node, until);
        true
    }

    /// Stops both of a node's clocks for a while. Its wall clock then stays behind until time
    /// synchronisation notices, or the calm begins.
    pub fn freeze_clocks(&mut self, node: NodeId, from: u64, until: u64) {
        let noticed_at = self.calm_at.clamp(until, until + STEADY_MARGIN);
        let machine = self.machine(node);
        machine.time_sync.steady_until = machine.time_sync.steady_until.max(noticed_at);
        machine.monotonic.stop(from, until, false);
        machine.wall.suspend(from, until);
        self.retime_timers(node, from);
        self.schedule(noticed_at, Due::AdjustClocks(node));
    }
}
