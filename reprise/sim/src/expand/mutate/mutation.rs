//! Mutations of an existing plan. Random choices are keyed by time and party (see `luck.rs`), so
//! the mutated plan runs exactly like its parent up to the first change, and much like it
//! afterwards. That is why the search can replay plans, and needs no snapshots of the system's
//! state.

use super::{Moment, Mutator, QUORUM_SHIFTS_IN_BRANCH_PERCENT, is_event};
use crate::expand::Expansion;
use reprise_plan::{Fault, LuckChange, Plan, Seed, Span, Target, Trigger, Workload};

impl Mutator<'_> {
    /// One small change, shortly before the moment. A state that took many faults to set up seldom
    /// survives another fault, and may need only a race to go the other way.
    pub fn small_mutation(mut self, moment: &Moment) -> Plan {
        self.drop_after(moment.at + self.reaction_time() / 2);
        let at = moment.at.saturating_sub(self.reaction_times(1, 150));
        if self.rng.percent(50) {
            self.plan.luck_changes.retain(|change| change.at < at);
            self.plan.luck_changes.push(LuckChange { at, luck: Seed(self.rng.next_u64()) });
            if self.rng.percent(50) {
                return self.close(moment.at);
            }
        }
        if let Some(action) = self.buggify().filter(|_| self.rng.percent(25)) {
            self.add(at, self.reaction_time() * 4, Target::All, action);
        } else if self.rng.percent(25) {
            self.tweak(moment);
        } else {
            self.adjust_a_late_fault();
        }
        self.close(moment.at)
    }

    /// Has one of the last few faults end a little sooner or later, or make other draws.
    fn adjust_a_late_fault(&mut self) {
        let late = self.plan.faults.len().saturating_sub(self.rng.log_uniform(1, 6) as usize);
        let (shift, salt) = (self.reaction_times(0, 10), self.salt());
        let Some(fault) = self.plan.faults.get_mut(late) else { return };
        match (self.swarm.rules.faults.get(&fault.action.kind()), self.rng.below(3)) {
            (Some(rule), 0) => fault.lasts = rule.lasts.clamp(fault.lasts + shift),
            (Some(rule), 1) => fault.lasts = rule.lasts.clamp(fault.lasts.saturating_sub(shift)),
            _ => fault.salt = salt,
        }
    }

    /// New faults and load around the moment, and changes to the old ones.
    pub fn large_mutation(mut self, moment: &Moment) -> Plan {
        self.cut_back(moment.at);
        if self.rng.percent(45) {
            self.thin_out();
        }

        // A rare moment often ends a chain of causes, and a bug may need one more fault within that
        // chain.
        let start = match self.rng.percent(35) {
            true => Moment {
                at: moment.at.saturating_sub(self.reaction_times(1, 100)),
                probe: None,
                ..*moment
            },
            false => *moment,
        };
        if self.rng.percent(20) {
            self.add_load(start.at, 4);
        }
        let tweaks = if self.rng.percent(65) { self.rng.log_uniform(1, 3) } else { 0 };
        (0..tweaks).for_each(|_| self.tweak(&start));
        if tweaks == 0 || self.rng.percent(50) {
            self.add_a_few_faults(&start);
        }
        self.close(moment.at)
    }

    pub fn add_a_few_faults(&mut self, moment: &Moment) {
        let count = self.rng.log_uniform(1, 5);
        self.add_patterns(moment, count, QUORUM_SHIFTS_IN_BRANCH_PERCENT);
    }

    /// Perhaps drops what the parent did after `at`, and perhaps changes its luck from then on.
    pub fn cut_back(&mut self, at: Span) {
        self.end_faults_by(self.plan.calm_at);
        if self.rng.percent(50) {
            self.drop_after(at);
        }
        self.plan.luck_changes.retain(|change| change.at <= at);
        if self.rng.percent(30) {
            let change = LuckChange { at: at + Span::micros(1), luck: Seed(self.rng.next_u64()) };
            self.plan.luck_changes.push(change);
        }
    }

    /// Keeps the parent's run as it was up to `at`, and drops what it did later.
    pub fn keep_until(&mut self, at: Span) {
        self.end_faults_by(self.plan.calm_at);
        self.drop_after(at);
        self.plan.luck_changes.retain(|change| change.at <= at);
    }

    /// The parent's calm ended its faults, and the child's may come later.
    fn end_faults_by(&mut self, end: Span) {
        for fault in self.plan.faults.iter_mut().filter(|fault| is_event(fault)) {
            fault.lasts = fault.lasts.min(end.saturating_sub(fault.at));
        }
    }

    fn drop_after(&mut self, at: Span) {
        self.plan.faults.retain(|fault| fault.at <= at);
        self.plan.workload.bursts.retain(|burst| burst.at <= at);
    }

    /// Drops some faults. A mutation that reaches the same feature more cheaply replaces its
    /// parent, which keeps plans small.
    pub fn thin_out(&mut self) {
        let count = self.plan.faults.len() as u64;
        for left in (1..=count).rev().take(self.rng.log_uniform(1, count / 2 + 1) as usize) {
            self.plan.faults.remove(self.rng.below(left) as usize);
        }
    }

    /// Changes the workload, a setting, or one thing about a fault, most often a late one.
    pub fn tweak(&mut self, moment: &Moment) {
        let count = self.plan.faults.len() as u64;
        if self.rng.percent(10) {
            let other =
                Expansion { seed: Seed(self.rng.next_u64()), ..self.swarm }.light_workload();
            let bursts = std::mem::take(&mut self.plan.workload.bursts);
            self.plan.workload = Workload { bursts, ..other };
            self.read_after_write_from(Span::ZERO);
            return;
        }
        if count == 0 || self.rng.percent(12) {
            let names: Vec<_> = self.swarm.rules.settings.keys().collect();
            return self.rng.pick(&names).into_iter().for_each(|name| self.vary_setting(name));
        }
        let index = self.rng.below(count).max(self.rng.below(count)) as usize;
        let old = self.plan.faults[index].clone();
        self.plan.faults[index] = match self.rng.below(7) {
            0 => return drop(self.plan.faults.remove(index)),
            1 => Fault { lasts: self.lasts(old.action.kind()), ..old },
            2 => Fault { target: self.target(moment), ..old },
            3 => {
                let Some((lasts, target, action)) = self.any_fault(old.target) else { return };
                let crash_point = self.swarm.call_to_fail(action.kind(), old.salt);
                Fault { lasts, target, action, crash_point, ..old }
            }
            4 if self.rng.percent(50) => Fault { at: old.at + self.reaction_times(0, 50), ..old },
            4 => Fault { at: old.at.saturating_sub(self.reaction_times(0, 50)), ..old },
            _ => {
                let on = old.on.map(|on| Trigger { after_calls: self.calls(), ..on });
                Fault { on, salt: self.salt(), ..old }
            }
        };
    }
}
