//! What a run may still be waiting for when its calm is due to end, and for how long.

use super::Programs;
use crate::checks::liveness::LIVENESS;
use crate::checks::{steps, stops};
use crate::composer::Phase;
use crate::finally::{self, FinalPhase};
use crate::loaded::loaded;
use crate::pack::trial;
use reprise::{Inspector, Span};

impl Programs {
    pub(super) fn time_for_operator(&mut self, world: &dyn Inspector) -> Option<Span> {
        (steps::need_time(world, self.liveness.recovered_by) && self.check_histories(world).is_ok())
            .then(|| self.liveness.lengthen(world.now(), loaded().description.recover_within))?
    }

    /// How much more calm the clients need, to recover or to make their final reads.
    pub(super) fn time_for_clients(&mut self, world: &dyn Inspector) -> Option<Span> {
        let description = &loaded().description;
        let may_pass = if self.check_liveness(world).is_err() {
            world.reports(LIVENESS.0)
        } else {
            self.is_live = true;
            let is_all_tested =
                description.trial.has_final_calls || self.check_all_was_tested(world).is_ok();
            if let Some(more) = trial::wait_for_set_up(world, is_all_tested) {
                return Some(more);
            }
            !is_all_tested
        };
        let awaits_step = reprise::System::awaits_recovery(self, world);
        let for_step = if awaits_step { steps::REPEAT_WITHIN } else { Span::ZERO };
        // No amount of time mends a wrong answer.
        (may_pass && self.check_histories(world).is_ok()).then(|| {
            self.liveness.lengthen(world.now(), description.recover_within.max(for_step))
        })?
    }

    pub(super) fn time_for_test_commands(&mut self, world: &dyn Inspector) -> Option<Span> {
        self.pending.borrow().composer.awaited()?;
        world.reported(self.check_liveness(world)).ok()?;
        self.is_live = true;
        let phase = &mut self.pending.borrow_mut().composer.phase;
        let began = if let Phase::Ending { began } = *phase { began } else { world.now() };
        *phase = Phase::Ending { began };
        finally::more_time(world.now() - began)
    }

    pub(super) fn time_for_final_commands(&mut self, world: &dyn Inspector) -> Option<Span> {
        self.pending.borrow().composer.awaited().is_none().then_some(())?;
        finally::next_command(&self.pending.borrow().finished)?;
        world.reported(self.check_liveness(world)).ok()?;
        // The clients are about to be stopped, so liveness is not judged again.
        self.is_live = true;
        if self.pending.borrow().final_phase.is_none() {
            // A named anomaly says more than an exit status would.
            self.check_histories(world).err().is_none_or(|it| !it.kind().is_bug()).then_some(())?;
        }
        let (now, mut pending) = (world.now(), self.pending.borrow_mut());
        let phase =
            pending.final_phase.get_or_insert_with(|| FinalPhase::new(now, self.history.history()));
        finally::more_time(now - phase.began)
    }

    pub(super) fn time_for_stops(&mut self, world: &dyn Inspector) -> Option<Span> {
        let description = &loaded().description;
        let patience = description.recover_within.max(description.kill_after * 2);
        let has_time = world.now() < self.liveness.calm_at + patience;
        (has_time && self.is_live && self.pending.borrow().stops.is_undecided())
            .then(stops::look_every)
    }

    /// A singleton may have ended before the faults did, so it is run again until it gets a reply.
    pub(super) fn time_for_encore(&mut self, world: &dyn Inspector) -> Option<Span> {
        const AGAIN_WITHIN: Span = Span::secs(5);
        let is_wanted = self.is_live
            && !self.is_held_back
            && world.reports(LIVENESS.0)
            && self.is_judged_by_test_commands()
            && finally::commands().next().is_none();
        let composer = &mut self.pending.borrow_mut().composer;
        let singleton = composer.unjudged_singleton().filter(|_| is_wanted)?;
        let patience = self.liveness.patience_for_encore(singleton)?;
        let waited = composer.give_encore(world.now());
        (waited < patience).then(|| waited.clamp(finally::POLL_EVERY, AGAIN_WITHIN))
    }

    /// A run that fails anyway need not wait for them.
    pub(super) fn time_for_computations(&mut self, world: &dyn Inspector) -> Option<Span> {
        let description = &loaded().description;
        if description.ready_made.is_some()
            || description.machines[description.nodes.into()..]
                .iter()
                .any(|machine| !machine.is_spared)
            || !self.history.history().calls().is_empty()
        {
            self.computations.excuse_idle_threads();
        }
        let more = self.computations.wait()?;
        world.reported(self.check_liveness(world)).ok()?;
        self.check_histories(world).is_ok().then_some(more)
    }
}
