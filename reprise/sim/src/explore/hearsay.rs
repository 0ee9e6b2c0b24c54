//! Who could know what, without reading any message. *News* is a node taking a role. It travels with
//! all that is sent, and a node that loses its disk's contents forgets what it has heard.
//!
//! Whatever a node does in ignorance of old news, it does on a stale view. That is harmless while it
//! is alone, and more dangerous the more nodes share the view.

use reprise_plan::NodeId;

/// A bit for each item. Any more go unnoticed.
type News = u128;

/// A run is followed for so many events. It bounds the memory.
const EVENTS_MAX: u64 = 1 << 17;

/// What a node has missed.
#[derive(Debug, PartialEq)]
pub(super) struct Ignorance {
    /// Whether a majority has taken roles that it has not heard of.
    of_a_majority: bool,
    /// How many nodes, itself among them, have heard none of that; a majority at most.
    company: usize,
}

impl Ignorance {
    pub fn key(&self) -> u64 {
        (self.company as u64) << 1 | u64::from(self.of_a_majority)
    }
}

#[derive(Default)]
pub(super) struct Hearsay {
    /// What each node has heard, and what is about it.
    heard: Vec<News>,
    about: Vec<News>,
    /// What the node of each event had heard by then.
    by_event: Vec<News>,
    /// All the news so far, when this lull began, and when the last did.
    all: News,
    recent: News,
    old: News,
}

impl Hearsay {
    pub fn new(nodes: u8) -> Hearsay {
        let nothing = vec![0; nodes.into()];
        Hearsay { heard: nothing.clone(), about: nothing, ..Hearsay::default() }
    }

    pub fn took_a_role(&mut self, node: NodeId) {
        let item = self.all.wrapping_add(1);
        self.all |= item;
        self.heard[node.index()] |= item;
        self.about[node.index()] |= item;
    }

    /// News gets a whole lull to go round.
    pub fn lull_ended(&mut self) {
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
    pub fn ignorance(&self, node: NodeId) -> Option<Ignorance> {
        let (heard, majority) = (self.heard[node.index()], self.heard.len() / 2 + 1);
        let missed = self.old & !heard;
        (missed != 0 && heard != 0).then(|| {
            let moved = self.about.iter().filter(|&about| about & missed != 0).count();
            let company = self.heard.iter().filter(|&&it| it != 0 && it & missed == 0).count();
            Ignorance { of_a_majority: moved >= majority, company: company.min(majority) }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

    fn tell(hearsay: &mut Hearsay, from: NodeId, to: NodeId) {
        let sent_in = hearsay.by_event.len() as u64;
        hearsay.handles(from, sent_in, None);
        hearsay.handles(to, sent_in + 1, Some(sent_in));
    }

    /// Everybody knows of the first node's reign. Only the third knows that the second has ended it.
    fn after_a_coup() -> Hearsay {
        let ([deposed, leader, voter], mut hearsay) = (NODES, Hearsay::new(3));
        hearsay.took_a_role(deposed);
        tell(&mut hearsay, deposed, leader);
        hearsay.took_a_role(leader);
        tell(&mut hearsay, leader, voter);
        hearsay.lull_ended();
        assert_eq!(hearsay.ignorance(deposed), None, "the news is still fresh");
        hearsay.lull_ended();
        hearsay
    }

    #[test]
    fn a_deposed_leader_is_ignorant_until_anybody_who_knows_speaks_to_it() {
        let ([deposed, _, voter], mut hearsay) = (NODES, after_a_coup());
        let alone = Ignorance { of_a_majority: false, company: 1 };
        assert_eq!(NODES.map(|node| hearsay.ignorance(node)), [Some(alone), None, None]);
        tell(&mut hearsay, voter, deposed);
        assert_eq!(hearsay.ignorance(deposed), None);
    }

    #[test]
    fn a_message_that_was_held_up_tells_only_what_its_sender_knew() {
        let ([deposed, ..], mut hearsay) = (NODES, after_a_coup());
        let before_the_coup = 1;
        hearsay.handles(deposed, 9, Some(before_the_coup));
        assert!(hearsay.ignorance(deposed).is_some());
    }

    #[test]
    fn a_wiped_node_takes_the_view_of_whoever_speaks_first() {
        let ([deposed, _, voter], mut hearsay) = (NODES, after_a_coup());
        hearsay.forgets(voter);
        assert_eq!(hearsay.ignorance(voter), None);
        tell(&mut hearsay, deposed, voter);
        assert_eq!(hearsay.ignorance(voter), Some(Ignorance { of_a_majority: false, company: 2 }));
    }
}
