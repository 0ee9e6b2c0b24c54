//! A quorum shift, which tests that quorums overlap. A minority is partitioned off, and the
//! majority goes on without it. Then some nodes of the majority lose what they learnt, by a restart
//! or a rollback, and move to the minority's side before any peer can bring them up to date.
//!
//! Each partition begins at the instant when the last one ends, since one heartbeat in between
//! would tell the minority what it missed. For the same reason, a paused node is partitioned off as
//! well.

use super::{Moment, Mutator};
use reprise_plan::{Action, FaultKind, NodeId, Span, Target};

const RESTARTS: [FaultKind; 7] = [
    FaultKind::Crash,
    FaultKind::PowerLoss,
    FaultKind::Wipe,
    FaultKind::Wipe,
    FaultKind::Rollback,
    FaultKind::Rollback,
    FaultKind::Rollback,
];
const CUT: Action = Action::Partition { from: None, one_way: false, clients: false };

impl Mutator<'_> {
    pub fn can_shift_quorum(&self) -> bool {
        self.swarm.catalog.nodes >= 3 && self.kinds.contains(&FaultKind::Partition)
    }

    /// Returns the time at which nodes last change sides.
    pub fn add_quorum_shift(&mut self, moment: &Moment) -> Span {
        let mut nodes: Vec<_> = (0..self.swarm.catalog.nodes).map(NodeId).collect();
        self.rng.shuffle(&mut nodes);
        let node_to_isolate = self.node_to_isolate(moment);
        nodes.sort_by_key(|&node| node != node_to_isolate);

        let delay = if self.rng.percent(30) { self.reaction_times(0, 1) } else { Span::ZERO };
        let mut at = moment.at + Span::micros(1) + delay;
        self.hand_over(at, at, at);
        let mut apart = (nodes.len() - 1) / 2;
        let mut lasts = self.cut_off(&nodes[..apart], at);
        let freezes = [FaultKind::Pause, FaultKind::Suspend, FaultKind::Suspend, FaultKind::Freeze];
        if let Some(action) = self.plain(&freezes).filter(|_| self.rng.percent(60)) {
            // It wakes on the new side of the partition, and carries on with what it was doing.
            let lasts = lasts + self.reaction_times(1, 25);
            self.add(at, lasts, Target::Nodes(vec![node_to_isolate]), action);
        }
        loop {
            at += lasts;
            let most = (nodes.len() - apart - 1) as u64;
            let crossing = if self.rng.percent(50) { 1 } else { self.rng.between(1, most) };
            let joined = apart + crossing as usize;
            nodes[apart..joined].iter().for_each(|&node| self.perhaps_forget(node, at, lasts));
            nodes.rotate_left(joined);
            apart = nodes.len() - joined;
            lasts = self.cut_off(&nodes[..apart], at);
            if self.rng.percent(80) {
                return at;
            }
            self.rng.shuffle(&mut nodes[apart..]);
        }
    }

    /// The moment's node, or one that alone has some role then, as a leader or a candidate does.
    pub fn node_to_isolate(&mut self, moment: &Moment) -> NodeId {
        let conditions = &moment.conditions[..self.swarm.catalog.nodes.into()];
        let is_alone = |&node: &usize| {
            let others = conditions.iter().enumerate().filter(|&(other, _)| other != node);
            conditions[node].roles & !others.fold(0, |roles, (_, it)| roles | it.roles) != 0
        };
        let alone: Vec<_> = (0..conditions.len()).filter(is_alone).collect();
        let pick = self.rng.pick(&alone).filter(|_| self.rng.percent(65));
        pick.map_or(moment.node, |&node| NodeId(node as u8))
    }

    /// Returns for how long.
    pub fn cut_off(&mut self, nodes: &[NodeId], at: Span) -> Span {
        let mut nodes = nodes.to_vec();
        nodes.sort();
        let lasts = self.swarm.rules.faults[&CUT.kind()].lasts.clamp(self.reaction_times(40, 150));
        self.add(at, lasts, Target::Nodes(nodes), CUT);
        self.add_load(at, 1);
        lasts
    }

    /// A restart, most often with a disk that knows nothing of the last `interval`.
    fn perhaps_forget(&mut self, node: NodeId, at: Span, interval: Span) {
        let Some(mut action) = self.plain(&RESTARTS).filter(|_| self.rng.percent(90)) else {
            return;
        };
        match &mut action {
            Action::Rollback { by } if self.rng.percent(70) => *by = interval,
            action => self.aim_rollback(action, at),
        }
        let lasts = self.reaction_times(0, 2);
        self.add(at, lasts, Target::Nodes(vec![node]), action);
    }
}
