//! When a run moves from one phase to the next, where the system has a say in that.

use super::Simulation;
use crate::world::Due;
use reprise_plan::{Actor, EventKind, Plan, Visit};

impl Simulation<'_, '_> {
    #[cold]
    pub(super) fn end_set_up_if_ready(&mut self) {
        if self.checks.is_ready() && !self.world.stopped {
            self.begin(Actor::World, EventKind::Phase, "ready", 0, None);
            self.world.begin_plan(self.delayed_plan);
            let took = reprise_host::Span::micros(self.world.delay());
            self.world.recorder.describe(|event| event.detail = format!("{took} after the boot"));
            self.begin_arrivals();
        }
    }

    #[cold]
    pub(super) fn visit_if_due(&mut self) {
        let world = &mut self.world;
        let is_due = |it: &mut &Visit| {
            world.recorder.current() >= it.after_event && world.machine(it.node).is_serving()
        };
        let Some(&Visit { node, .. }) = self.visit.take_if(is_due) else { return };
        world.ask_for_quiet(crate::validate::MAX_SPAN);
        world.machine(node).local_time = world.now.max(world.machine(node).local_time);
        world.set_timer(node, Visit::TIMER, 0);
    }

    pub(super) fn begin_arrivals(&mut self) {
        if !self.world.plan.is_story_alone() {
            (0..self.arrivals.source_count()).for_each(|source| self.schedule_arrival(source));
        }
    }

    /// Gives more time to a system that is still making progress towards recovery.
    pub(super) fn postpone_end(&mut self) -> bool {
        /// Progress that never ends is a livelock too.
        const CALMS_MAX: u64 = 100;
        let Plan { calm_at, calm_for, .. } = *self.world.plan;
        let latest = (calm_at + (calm_for * CALMS_MAX).min(crate::validate::MAX_SPAN)).as_micros();
        let end = self.checks.last_progress().map(|at| (at + calm_for / 2).as_micros());
        let end = end.map(|end| (end + self.world.delay()).min(latest));
        let end = end.filter(|&end| end > self.world.now);
        end.inspect(|&end| self.world.schedule(end, Due::End)).is_some()
    }

    /// Gives more time to a system that asks for it.
    pub(super) fn lengthen_calm(&mut self) -> bool {
        let Some(more) = self.checks.lengthen_calm(&self.world) else { return false };
        self.begin(Actor::World, EventKind::Phase, "longer_calm", more.as_micros(), None);
        self.world.recorder.describe(|event| event.detail = format!("{more} more"));
        self.world.recorder.overtime.calm += more.as_micros();
        self.world.schedule(self.world.now + more.as_micros(), Due::End);
        if self.checks.awaits_recovery(&self.world) {
            self.world.call_operator_back();
        }
        true
    }
}
