//! Tracks which role changes each node could know of, without reading any message.
//!
//! Knowledge of a role change travels with every message that a node sends, and a node that loses
//! its disk's contents forgets it. A node that has missed an old change acts on a stale view. That
//! is harmless while the node is alone, and more dangerous the more nodes share the view.

use reprise_plan::NodeId;

/// A bit for each role change. Any more go unnoticed.
type RoleChanges = u128;

/// A run is followed for so many events. It bounds the memory.
const EVENTS_MAX: u64 = 1 << 17;

/// What a node has missed.
#[derive(Debug, PartialEq)]
pub(super) struct StaleView {
    /// Whether a majority has taken roles that it has not heard of.
    of_a_majority: bool,
    /// How many nodes, itself among them, have heard none of that; a majority at most.
    peers: usize,
}

impl StaleView {
    pub fn key(&self) -> u64 {
        (self.peers as u64) << 1 | u64::from(self.of_a_majority)
    }
}

#[derive(Default)]
pub(super) struct CausalTracker {
    /// What each node has heard, and what is about it.
    heard: Vec<RoleChanges>,
    about: Vec<RoleChanges>,
    /// What the node of each event had heard by then.
    by_event: Vec<RoleChanges>,
    /// All changes so far, those before this idle gap began, and those before the last did.
    all: RoleChanges,
    recent: RoleChanges,
    old: RoleChanges,
}

impl CausalTracker {
    pub fn new(nodes: u8) -> CausalTracker {
        let nothing = vec![0; nodes.into()];
        CausalTracker { heard: nothing.clone(), about: nothing, ..CausalTracker::default() }
    }

    pub fn took_a_role(&mut self, node: NodeId) {
        let item = self.all.wrapping_add(1);
        self.all |= item;
        self.heard[node.index()] |= item;
        self.about[node.index()] |= item;
    }

    /// A change counts as missed only once it has had a whole idle gap to spread.
    pub fn idle_gap_passed(&mut self) {
        (self.old, self.recent) = (self.recent, self.all);
    }

    pub fn forgets(&mut self, node: NodeId) {
        self.heard[node.index()] = 0;
    }

    /// Notes an event on a node, and the event that sent it if it is a message.
    pub fn handles(&mut self, node: NodeId, event: u64, sent_in: Option<u64>) {
        if event >= EVENTS_MAX {
            return self.heard.fill(0);
        }
        let told = sent_in.and_then(|event| self.by_event.get(event as usize));
        self.heard[node.index()] |= told.unwrap_or(&0);
        self.by_event.resize(event as usize, 0);
        self.by_event.push(self.heard[node.index()]);
    }

    /// A node that has heard nothing at all has no view yet, stale or not.
    pub fn stale_view(&self, node: NodeId) -> Option<StaleView> {
        let (heard, majority) = (self.heard[node.index()], self.heard.len() / 2 + 1);
        let missed = self.old & !heard;
        (missed != 0 && heard != 0).then(|| {
            let moved = self.about.iter().filter(|&about| about & missed != 0).count();
            let peers = self.heard.iter().filter(|&&it| it != 0 && it & missed == 0).count();
            StaleView { of_a_majority: moved >= majority, peers: peers.min(majority) }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

    fn tell(tracker: &mut CausalTracker, from: NodeId, to: NodeId) {
        let sent_in = tracker.by_event.len() as u64;
        tracker.handles(from, sent_in, None);
        tracker.handles(to, sent_in + 1, Some(sent_in));
    }

    /// Everybody knows of the first leader. Only the third node knows that the second has replaced it.
    fn after_an_election() -> CausalTracker {
        let ([deposed, leader, voter], mut tracker) = (NODES, CausalTracker::new(3));
        tracker.took_a_role(deposed);
        tell(&mut tracker, deposed, leader);
        tracker.took_a_role(leader);
        tell(&mut tracker, leader, voter);
        tracker.idle_gap_passed();
        assert_eq!(tracker.stale_view(deposed), None, "the change is still recent");
        tracker.idle_gap_passed();
        tracker
    }

    #[test]
    fn a_deposed_leader_has_a_stale_view_until_anybody_who_knows_speaks_to_it() {
        let ([deposed, _, voter], mut tracker) = (NODES, after_an_election());
        let alone = StaleView { of_a_majority: false, peers: 1 };
        assert_eq!(NODES.map(|node| tracker.stale_view(node)), [Some(alone), None, None]);
        tell(&mut tracker, voter, deposed);
        assert_eq!(tracker.stale_view(deposed), None);
    }

    #[test]
    fn a_message_that_was_held_up_tells_only_what_its_sender_knew() {
        let ([deposed, ..], mut tracker) = (NODES, after_an_election());
        let before_the_election = 1;
        tracker.handles(deposed, 9, Some(before_the_election));
        assert!(tracker.stale_view(deposed).is_some());
    }

    #[test]
    fn a_wiped_node_takes_the_view_of_whoever_speaks_first() {
        let ([deposed, _, voter], mut tracker) = (NODES, after_an_election());
        tracker.forgets(voter);
        assert_eq!(tracker.stale_view(voter), None);
        tell(&mut tracker, deposed, voter);
        assert_eq!(tracker.stale_view(voter), Some(StaleView { of_a_majority: false, peers: 2 }));
    }
}
