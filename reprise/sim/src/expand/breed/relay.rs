//! The pattern that tests whether quorums overlap. A minority falls behind. It returns just as
//! another leaves, and the nodes that were there for both lose their memory or their disks.

use super::{Breeder, Moment};
use reprise_plan::{NodeId, Span, Target};

const ABSENCES: [&str; 7] =
    ["partition", "partition", "partition", "crash", "power_loss", "pause", "suspend"];
const RESTARTS: [&str; 6] = ["crash", "power_loss", "wipe", "wipe", "rollback", "rollback"];

impl Breeder<'_> {
    /// The most nodes that can be away and leave a majority.
    pub(super) fn minority(&self) -> usize {
        usize::from(self.swarm.catalog.nodes.saturating_sub(1)) / 2
    }

    /// Returns when its last leg begins.
    pub(super) fn add_relay(&mut self, moment: &Moment) -> Span {
        let mut nodes: Vec<_> = (0..self.swarm.catalog.nodes).map(NodeId).collect();
        self.dice.shuffle(&mut nodes);
        if self.dice.percent(60) {
            nodes.sort_by_key(|node| !moment.conditions[node.index()].is_away());
        }
        let mut aim = Some(moment).filter(|_| self.dice.percent(60));
        if aim.is_some() {
            nodes.sort_by_key(|&node| node != moment.node);
        }

        let (minority, mut at, mut lasts) = (self.minority(), moment.at, Span::ZERO);
        for leg in 0..self.dice.between(2, 3) {
            (at, lasts) = (at + lasts, self.beats(40, 150));
            let (away, present) = nodes.split_at_mut(minority);
            self.hand_over(at, at, at);
            self.send_away(away, at, lasts, aim.take());
            if leg > 0 {
                present[minority..].iter().for_each(|&node| self.perhaps_restart(node, at));
            }
            self.add_load(at, 1);
            self.dice.shuffle(present);
            away.swap_with_slice(&mut present[..minority]);
        }
        at
    }

    /// Together, or each in its own way. With an `aim`, the first keeps what it was doing then in
    /// mind, and carries on with it when all has changed.
    fn send_away(&mut self, nodes: &[NodeId], at: Span, lasts: Span, mut aim: Option<&Moment>) {
        if self.dice.percent(40) {
            let Some(action) = self.plain(&ABSENCES) else { return };
            return self.add(at, lasts, Target::Nodes(nodes.to_vec()), action);
        }
        for &node in nodes {
            let lasts = if self.dice.percent(35) { lasts + self.beats(5, 40) } else { lasts };
            if let Some(moment) = aim.take()
                && let Some(action) = self.plain(&["pause", "suspend", "partition"])
            {
                self.add_at_moment(moment, lasts, action);
            } else if let Some(action) = self.plain(&ABSENCES) {
                self.add(at, lasts, Target::Nodes(vec![node]), action);
            }
        }
    }

    fn perhaps_restart(&mut self, node: NodeId, at: Span) {
        if let Some(mut action) = self.plain(&RESTARTS).filter(|_| self.dice.percent(80)) {
            self.aim_rollback(&mut action, at);
            let lasts = self.beats(0, 10);
            self.add(at, lasts, Target::Nodes(vec![node]), action);
        }
    }
}
