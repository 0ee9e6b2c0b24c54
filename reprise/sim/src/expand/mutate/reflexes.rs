//! A *reflex* is a fault that answers something the system does, at the worst moment for it: the
//! power fails just after a promise, or a reply is held until it is no longer true.

use super::{Moment, Mutator};
use crate::expand::later_call;
use reprise_plan::FaultKind::*;
use reprise_plan::{Action, CrashPoint, Fate, Pick, Span, Target, Trigger};

/// The share of stranded holders whose own lost heartbeats cause the failover, so that they renew
/// their lease until the last moment.
const SUSPECTED_HOLDER_PERCENT: u32 = 60;

impl Mutator<'_> {
    /// Adds a reflex that waits from `at` on. Some need a kind that the profile forbids.
    pub fn add_reflex(&mut self, at: Span, mut on: Trigger) -> Option<()> {
        if on.message().is_none() && self.rng.percent(40) {
            on.delay = self.reaction_times(0, 15);
        }
        match self.rng.below(20) {
            0..=3 => self.forget(at, on),
            4..=6 => self.interrupt_disk_calls(at, incoming(on)),
            7..=9 => self.hold_news(at, incoming(on)),
            10..=12 => {
                let action = self.plain(&[Partition, Partition, Crash, Pause, Suspend, Freeze])?;
                let on = if self.rng.percent(50) { incoming(on) } else { on };
                let lasts = self.reaction_times(25, 150);
                self.add_on(at, Some(on), lasts, Target::Prober, action);
                Some(())
            }
            13 | 14 => self.take_another_away(at, on),
            15 | 16 => {
                let action = self.plain(&[DiskStall, JobStall, Clog])?;
                let lasts = self.reaction_times(5, 150);
                self.add_on(at, Some(incoming(on)), lasts, Target::Prober, action);
                Some(())
            }
            _ => {
                let (lasts, target, action) = self.any_fault(Target::Prober)?;
                self.add_on(at, Some(on), lasts, target, action);
                Some(())
            }
        }
    }

    /// A restart so quick that the others still count on what the node has told them.
    fn forget(&mut self, at: Span, on: Trigger) -> Option<()> {
        let action = self.plain(&[PowerLoss, PowerLoss, PowerLoss, Crash, Wipe, Rollback])?;
        let strikes_all = action == Action::PowerLoss && self.rng.percent(20);
        let target = if strikes_all { Target::All } else { Target::Prober };
        let lasts = self.reaction_times(0, 3);
        self.add_on(at, Some(on), lasts, target, action);
        self.drop_unsynced(70);
        Some(())
    }

    /// With this chance, has the latest fault lose all that is unsynced, if it is a power loss.
    pub fn drop_unsynced(&mut self, percent: u32) {
        let fault = self.plan.faults.last_mut().filter(|it| it.action == Action::PowerLoss);
        if let Some(fault) = fault.filter(|_| self.rng.percent(percent)) {
            fault.crash_point.get_or_insert_default().unsynced = vec![Fate::Dropped];
        }
    }

    /// A crash or an error within the disk calls by which the node acts on what it has heard.
    fn interrupt_disk_calls(&mut self, at: Span, on: Trigger) -> Option<()> {
        let action = self.plain(&[PowerLoss, PowerLoss, Crash, SyncFailure, WriteError])?;
        let point = match action.kind().is_io_error() {
            true => later_call(&mut self.rng),
            false => CrashPoint::after_calls(self.rng.log_uniform(0, 6) as u32),
        };
        let lasts = self.reaction_times(0, 10);
        self.add_on(at, Some(on), lasts, Target::Prober, action);
        self.plan.faults.last_mut()?.crash_point = Some(point);
        Some(())
    }

    /// What is on its way to the node arrives only after the others have moved on without it. Later
    /// news is lost, so it has nothing else to go by.
    fn hold_news(&mut self, at: Span, on: Trigger) -> Option<()> {
        let (lasts, cut) = (self.reaction_times(40, 200), self.plain(&[Partition])?);
        self.one_of(&[Clog])?;
        let hold = Action::Clog(Pick { to: Some(Target::Prober), ..Pick::ALL });
        self.add_on(at, Some(on.clone()), lasts, Target::All, hold);
        let later = Trigger { delay: on.delay + Span::micros(1) + self.reaction_times(0, 2), ..on };
        let lasts = lasts + self.reaction_times(2, 50);
        self.add_on(at, Some(later), lasts, Target::Prober, cut);
        Some(())
    }

    /// The node loses a peer that it may be dealing with.
    fn take_another_away(&mut self, at: Span, on: Trigger) -> Option<()> {
        let action = self.plain(&[Partition, Partition, Crash, PowerLoss])?;
        let moment = Moment::plain(at, self.any_node());
        let (target, lasts) = (self.role_or_nodes(&moment), self.time_away(&action));
        self.add_on(at, Some(on), lasts, target, action);
        Some(())
    }

    /// Cuts off whoever answers reads alone as a failover begins, when its lease is fresh. The clock
    /// of the node that takes over may then jump ahead, and cut short its wait for that lease.
    pub fn strand_lease(&mut self, settled: &Moment, mut on: Trigger) -> Option<()> {
        let (conditions, reader) = (&settled.conditions, settled.local_reader?.index());
        let roles = self.swarm.catalog.roles.iter().zip((0..32).map(|bit| 1u32 << bit));
        let holders = |bit| conditions.iter().filter(|it| it.roles & bit != 0).count();
        let is_readers =
            |&(_, bit): &(_, u32)| conditions[reader].roles & bit != 0 && holders(bit) == 1;
        let holder = Target::Role(roles.clone().find(is_readers)?.0.clone());
        // A role that nobody has in a settled system, such as candidate, begins a failover.
        let passing: Vec<_> = roles.filter(|&(_, bit)| holders(bit) == 0).collect();
        if let Some(&(role, _)) = self.rng.pick(&passing).filter(|_| self.rng.percent(65)) {
            on = Trigger { role: Some(role.clone()), ..Trigger::default() };
        }
        let (cut, lasts) = (self.plain(&[Partition])?, self.reaction_times(40, 100));
        if self.rng.percent(SUSPECTED_HOLDER_PERCENT) {
            self.lose_heartbeats(settled, lasts, holder.clone(), None);
        }
        self.add_on(settled.at, Some(on.clone()), lasts, holder, cut);
        if let Some(mut jump) = self.plain(&[ClockBreak, ClockBreak, ClockOffset, ClockDrift])
            && self.rng.percent(40)
        {
            if let Action::ClockBreak { micros } | Action::ClockOffset { micros } = &mut jump {
                *micros = micros.abs();
            }
            let on = Trigger { delay: self.reaction_times(1, 25), ..on };
            self.add_on(settled.at, Some(on), lasts, Target::Prober, jump);
        }
        Some(())
    }
}

/// The same trigger, but for the receiver if it is a message's.
fn incoming(on: Trigger) -> Trigger {
    Trigger { incoming: on.message().cloned(), sent: None, ..on }
}
