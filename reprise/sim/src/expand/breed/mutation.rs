//! A plan's children. Luck is local, so a child runs as its parent did up to the first change, and
//! much as it did afterwards. That is what makes replay as good as a snapshot.

use super::{Breeder, Moment, SCHISMS_IN_BRANCH_PERCENT, is_event};
use crate::expand::Expansion;
use crate::profile::Signal;
use reprise_plan::{Fault, LuckChange, Plan, Seed, Span, Target, Trigger, Workload};

impl Breeder<'_> {
    /// A plan that is likely to come to its parent's `moment` again, and to go on differently.
    /// `signal` is what made the moment worth it.
    pub fn branch(mut self, moment: &Moment, signal: Signal) -> Plan {
        let (divide_percent, nudge_percent) = match signal {
            Signal::Echoes => (70, 20),
            Signal::Ignorance => (5, 40),
            _ => (5, 20),
        };
        if self.can_divide() && self.dice.percent(divide_percent) {
            self.divide(moment)
        } else if self.dice.percent(nudge_percent) {
            self.nudge(moment)
        } else {
            self.build_on(moment)
        }
    }

    /// A schism at the very moment, and nothing else to disturb it.
    fn divide(mut self, moment: &Moment) -> Plan {
        self.cut_back(moment.at);
        self.drop_after(moment.at);
        self.add_schism(moment);
        self.close(moment.at)
    }

    /// The smallest of changes, a little before the moment. A state that took many faults to set up
    /// seldom survives another one, and may lack only a race that goes the other way.
    fn nudge(mut self, moment: &Moment) -> Plan {
        self.drop_after(moment.at + self.beat() / 2);
        let at = moment.at.saturating_sub(self.beats(1, 150));
        if self.dice.percent(50) {
            self.plan.luck_changes.retain(|change| change.at < at);
            self.plan.luck_changes.push(LuckChange { at, luck: Seed(self.dice.roll()) });
            if self.dice.percent(50) {
                return self.close(moment.at);
            }
        }
        if let Some(action) = self.buggify().filter(|_| self.dice.percent(25)) {
            self.add(at, self.beat() * 4, Target::All, action);
        } else if self.dice.percent(25) {
            self.tweak(moment);
        } else {
            self.jog_a_late_fault();
        }
        self.close(moment.at)
    }

    /// Has one of the last few faults end a little sooner or later, or make other draws.
    fn jog_a_late_fault(&mut self) {
        let late = self.plan.faults.len().saturating_sub(self.dice.log_uniform(1, 6) as usize);
        let (shift, salt) = (self.beats(0, 10), self.salt());
        let Some(fault) = self.plan.faults.get_mut(late) else { return };
        match (self.swarm.rules.faults.get(fault.action.kind()), self.dice.below(3)) {
            (Some(rule), 0) => fault.lasts = rule.lasts.clamp(fault.lasts + shift),
            (Some(rule), 1) => fault.lasts = rule.lasts.clamp(fault.lasts.saturating_sub(shift)),
            _ => fault.salt = salt,
        }
    }

    /// New faults and load around the moment, and changes to the old ones.
    fn build_on(mut self, moment: &Moment) -> Plan {
        self.cut_back(moment.at);
        if !moment.on_disk && self.if_pointed(30) {
            self.add_blow(moment);
            if self.dice.percent(30) {
                let count = self.dice.log_uniform(1, 5);
                let moment = Moment { probe: None, ..*moment };
                self.add_patterns(&moment, count, SCHISMS_IN_BRANCH_PERCENT);
            }
            return self.close(moment.at);
        }
        if !self.if_pointed(40) && self.dice.percent(50) {
            self.thin_out();
        }
        if moment.on_disk && self.dice.percent(70) {
            self.add_ambush(moment);
            if self.dice.percent(70) {
                return self.close(moment.at);
            }
        }

        // A rare moment is often the end of a chain of causes, and a bug needs one more among them.
        let start = match self.dice.percent(35) {
            true => {
                Moment { at: moment.at.saturating_sub(self.beats(1, 100)), probe: None, ..*moment }
            }
            false => *moment,
        };
        if self.dice.percent(20) {
            self.add_load(start.at, 4);
        }
        let tweaks =
            if !moment.on_disk && self.dice.percent(65) { self.dice.log_uniform(1, 3) } else { 0 };
        (0..tweaks).for_each(|_| self.tweak(&start));
        if tweaks == 0 || self.dice.percent(50) {
            let count = self.dice.log_uniform(1, 5);
            self.add_patterns(&start, count, SCHISMS_IN_BRANCH_PERCENT);
        }
        self.close(moment.at)
    }

    /// Perhaps drops what the parent did after `at`, and perhaps changes its luck from then on.
    fn cut_back(&mut self, at: Span) {
        for fault in self.plan.faults.iter_mut().filter(|fault| is_event(fault)) {
            // The parent's calm ended them, and the child's may come later.
            fault.lasts = fault.lasts.min(self.plan.calm_at.saturating_sub(fault.at));
        }
        if self.dice.percent(50) {
            self.drop_after(at);
        }
        self.plan.luck_changes.retain(|change| change.at <= at);
        if self.dice.percent(30) {
            let change = LuckChange { at: at + Span::micros(1), luck: Seed(self.dice.roll()) };
            self.plan.luck_changes.push(change);
        }
    }

    fn drop_after(&mut self, at: Span) {
        self.plan.faults.retain(|fault| fault.at <= at);
        self.plan.workload.bursts.retain(|burst| burst.at <= at);
    }

    /// Drops some faults. A child that gets there with less takes its parent's place, so plans stay lean.
    fn thin_out(&mut self) {
        let count = self.plan.faults.len() as u64;
        for left in (1..=count).rev().take(self.dice.log_uniform(1, count / 2 + 1) as usize) {
            self.plan.faults.remove(self.dice.below(left) as usize);
        }
    }

    /// Changes the workload, a setting, or one thing about a fault, most often a late one.
    fn tweak(&mut self, moment: &Moment) {
        let count = self.plan.faults.len() as u64;
        if self.dice.percent(10) {
            let other = Expansion { seed: Seed(self.dice.roll()), ..self.swarm }.light_workload();
            let bursts = std::mem::take(&mut self.plan.workload.bursts);
            self.plan.workload = Workload { bursts, ..other };
            return;
        }
        if count == 0 || self.dice.percent(12) {
            let names: Vec<_> = self.swarm.rules.settings.keys().collect();
            return self.dice.pick(&names).into_iter().for_each(|name| self.vary_setting(name));
        }
        let index = self.dice.below(count).max(self.dice.below(count)) as usize;
        let old = self.plan.faults[index].clone();
        self.plan.faults[index] = match self.dice.below(7) {
            0 => return drop(self.plan.faults.remove(index)),
            1 => Fault { lasts: self.lasts(old.action.kind()), ..old },
            2 => Fault { target: self.target(moment), ..old },
            3 => {
                let Some((lasts, target, action)) = self.any_fault(old.target) else { return };
                Fault { lasts, target, action, ..old }
            }
            4 if self.dice.percent(50) => Fault { at: old.at + self.beats(0, 50), ..old },
            4 => Fault { at: old.at.saturating_sub(self.beats(0, 50)), ..old },
            _ => {
                let on = old.on.map(|on| Trigger { after_calls: self.calls(), ..on });
                Fault { on, salt: self.salt(), ..old }
            }
        };
    }
}
