//! Groups of related faults. Each is a way in which distributed systems are known to go wrong, and
//! which independent faults would take millions of tries to form.

use super::{Moment, Mutator, is_event};
use crate::expand::load::needs_load;
use crate::expand::rounded;
use reprise_plan::{Action, Fault, FaultKind, NodeId, Pick, Span, Target};

/// Each pattern is tried in turn with its chance. What is left over makes an episode.
const DELAYED_MESSAGES_PERCENT: u32 = 25;
const ROLLING_OUTAGE_PERCENT: u32 = 40;

impl Mutator<'_> {
    /// Adds patterns, one after another, until there are about `count` more faults.
    pub fn add_patterns(&mut self, moment: &Moment, count: u64, quorum_shift_percent: u32) {
        let (mut moment, enough) = (*moment, self.plan.faults.len() as u64 + count);
        for _ in 0..count {
            let left = enough.saturating_sub(self.plan.faults.len() as u64);
            let at = if left == 0 {
                return;
            } else if self.can_shift_quorum() && self.rng.percent(quorum_shift_percent) {
                self.add_quorum_shift(&moment)
            } else if self.rng.percent(DELAYED_MESSAGES_PERCENT) {
                self.add_delayed_messages(&moment)
            } else if self.rng.percent(ROLLING_OUTAGE_PERCENT) {
                let rounds = self.rng.between(1, left.min(4));
                self.add_rolling_outage(&moment, rounds)
            } else {
                let count = self.rng.between(1, left.min(5));
                self.add_episode(&moment, count)
            };
            moment = Moment { conditions: moment.conditions, ..Moment::plain(at, moment.node) };
        }
    }

    /// Adds one of the patterns that a seed's own episodes do not form.
    pub fn add_long_pattern(&mut self, moment: &Moment) {
        if self.rng.percent(40) {
            self.add_delayed_messages(moment);
        } else {
            let rounds = self.rng.between(2, 3);
            self.add_rolling_outage(moment, rounds);
        }
    }

    /// A rolling outage: in each round, a different set of nodes is unavailable. Between rounds
    /// some of the others restart, so that the next quorum is made of the nodes with the oldest
    /// state.
    pub fn add_rolling_outage(&mut self, moment: &Moment, rounds: u64) -> Span {
        let mut next = moment.at + self.reaction_times(0, 25);
        let mut at = next;
        for _ in 0..rounds {
            let lasts = self.reaction_times(40, 150);
            (at, next) = (next, next + lasts);
            self.hand_over(at, at, at);
            let away = self.victims(moment, 35);
            let everyone = (0..self.swarm.catalog.nodes).map(NodeId);
            let mut rest: Vec<_> = everyone.filter(|node| !away.contains(node)).collect();
            let absences = [
                FaultKind::Partition,
                FaultKind::Partition,
                FaultKind::Crash,
                FaultKind::PowerLoss,
                FaultKind::Pause,
            ];
            if let Some(action) = self.plain(&absences) {
                let lasts = if self.rng.percent(25) { lasts * 3 } else { lasts };
                self.add(at, lasts, Target::Nodes(away), action);
            }
            self.rng.shuffle(&mut rest);
            let restarts = [
                FaultKind::Crash,
                FaultKind::PowerLoss,
                FaultKind::Wipe,
                FaultKind::Rollback,
                FaultKind::Rollback,
            ];
            while self.rng.percent(52)
                && let Some((node, mut action)) = rest.pop().zip(self.plain(&restarts))
            {
                self.aim_rollback(&mut action, at);
                let lasts = self.reaction_times(0, 20);
                self.add(at, lasts, Target::Nodes(vec![node]), action);
            }
            self.add_load(at, 1);
        }
        at
    }

    /// Holds messages back, and changes the world before they arrive.
    fn add_delayed_messages(&mut self, moment: &Moment) -> Span {
        let (kinds, node) = (&self.swarm.catalog.message_kinds, self.target(moment));
        let kind = self.rng.pick(kinds).filter(|_| self.rng.percent(40));
        let (from, to) = match self.rng.below(5) {
            0 => (Target::All, None),
            1 | 2 => (node.clone(), None),
            _ => (Target::All, Some(node.clone())),
        };
        let pick = Pick { to, kind: kind.cloned(), ..Pick::ALL };
        let Some(action) = self.on_messages(pick) else { return moment.at };
        let (at, lasts) =
            (moment.at.saturating_sub(self.reaction_times(1, 10)), self.reaction_times(5, 200));
        self.add(at, lasts, from, action);
        self.add_load(at, 1);

        let mut latest = moment.at;
        for _ in 0..self.rng.log_uniform(1, 3) {
            let kinds = [
                FaultKind::Crash,
                FaultKind::Crash,
                FaultKind::PowerLoss,
                FaultKind::Pause,
                FaultKind::Partition,
            ];
            let Some(action) = self.plain(&kinds) else { break };
            let target = if self.rng.percent(60) { node.clone() } else { self.target(moment) };
            let at = at + self.share_of(lasts, 5, 95);
            let lasts = self.time_away(&action);
            self.add(at, lasts, target, action);
            self.add_load(at, 1);
            latest = latest.max(at);
        }
        latest
    }

    pub fn on_messages(&mut self, pick: Pick) -> Option<Action> {
        Some(
            match self.one_of(&[
                FaultKind::Clog,
                FaultKind::Duplicate,
                FaultKind::Loss,
                FaultKind::Reorder,
                FaultKind::Reorder,
                FaultKind::Reorder,
            ])? {
                FaultKind::Clog => Action::Clog(pick),
                FaultKind::Duplicate => Action::Duplicate(pick),
                FaultKind::Loss => Action::Loss(pick),
                _ => Action::reorder(pick, self.reaction_times(5, 200)),
            },
        )
    }

    /// How long a node is away. A killed node may restart at once, but any other fault must last
    /// long enough for its peers to notice.
    pub fn time_away(&mut self, action: &Action) -> Span {
        match action {
            Action::Crash | Action::PowerLoss => self.reaction_times(0, 50),
            _ => self.reaction_times(20, 150),
        }
    }

    /// Faults of any kind, close together and sometimes at once.
    fn add_episode(&mut self, moment: &Moment, count: u64) -> Span {
        let (mut at, mut on) = (moment.at, None);
        for number in 0..count {
            let together = number > 0 && self.rng.percent(35);
            if !together {
                on = None;
                if number == 0 && moment.probe.is_some() && self.rng.percent(40) {
                    // A probe that was hit in the parent's calm will now be hit at another time, so
                    // the trigger is armed early.
                    (at, on) = (at.min(self.plan.calm_at), self.trigger(moment.probe));
                } else if number == 0 && self.rng.percent(15) {
                    at = at.saturating_sub(self.reaction_times(0, 25));
                } else if self.rng.percent(35) {
                    on = self.trigger(None);
                } else {
                    at = self.soon_after(at);
                }
                if on.is_none() && self.rng.percent(30) {
                    let overlap =
                        if self.rng.percent(50) { self.reaction_times(0, 50) } else { Span::ZERO };
                    self.hand_over(at.saturating_sub(self.reaction_time() / 2), at, at + overlap);
                }
                self.add_load(at, 1);
            }

            let earlier: Vec<_> = self.plan.faults.iter().filter(|it| is_event(it)).collect();
            if let Some(&fault) = self.rng.pick(&earlier).filter(|_| self.rng.percent(15)) {
                let Fault { on, lasts, target, action, .. } = fault.clone();
                self.add_on(at, on, lasts, target, action);
                continue;
            }
            let on_prober = on.is_some() && !together && self.rng.percent(60);
            let victims = if on_prober { Target::Prober } else { self.target(moment) };
            let Some((lasts, target, mut action)) = self.any_fault(victims) else { break };
            self.aim_rollback(&mut action, at);
            if needs_load(&action) {
                let inside = at + self.share_of(lasts, 5, 50);
                self.add_load(inside, 4);
            }
            self.add_on(at, on.clone(), lasts, target, action);
        }
        at
    }

    /// A little after `at`, or after the end of a fault that is in force then.
    fn soon_after(&mut self, at: Span) -> Span {
        let begun = self.plan.faults.iter().filter(|fault| fault.at <= at);
        let ends = begun.map(|fault| fault.at + fault.lasts);
        let ends: Vec<_> =
            ends.filter(|end| (at..at + self.reaction_time() * 2).contains(end)).collect();
        let from = self.rng.pick(&ends).filter(|_| self.rng.percent(25)).map_or(at, |&end| end);
        from + rounded(self.swarm.length(self.swarm.rules.aim.episode_gap, &mut self.rng))
    }
}
