//! Measures how near a run comes to a stale read or a lost write, from clients' answers, the
//! times of syncs and the times of messages. It needs to know nothing of the system.

use crate::Answer;
use reprise_plan::{NodeId, Span};

#[derive(Clone, Copy, Default)]
struct Times {
    message: Span,
    sync: Span,
    /// When the latest read was sent that the node answered without hearing from another node.
    local_read: Option<Span>,
}

pub(super) struct Margins(Vec<Times>);

impl Margins {
    pub fn new(nodes: u8) -> Margins {
        Margins(vec![Times::default(); nodes.into()])
    }

    pub fn received_message(&mut self, node: NodeId, at: Span) {
        self.0[node.index()].message = at;
    }

    pub fn synced(&mut self, node: NodeId, at: Span) {
        self.0[node.index()].sync = at;
    }

    /// A new process has given no answers yet.
    pub fn booted(&mut self, node: NodeId) {
        self.0[node.index()].local_read = None;
    }

    /// Returns whether the node answered without hearing from another.
    pub fn answered_read(&mut self, read: Answer) -> bool {
        let times = &mut self.0[read.node.index()];
        let is_local = times.message < read.sent_at;
        if is_local {
            times.local_read = Some(read.sent_at);
        }
        is_local
    }

    /// How many nodes may hold a write that has just been acknowledged.
    pub fn synced_copies(&self, write: Answer) -> usize {
        self.0.iter().filter(|times| times.sync >= write.sent_at).count()
    }

    /// For a node that cannot hold that write: how much later its last local read would have had to
    /// come, to be stale. With leases, that is the slack between the old lease and the new leader.
    pub fn stale_read_margin(&mut self, node: NodeId, write: Answer, now: Span) -> Option<Span> {
        let times = &mut self.0[node.index()];
        let lacks_write = times.sync < write.sent_at && node != write.node;
        times.local_read.take_if(|_| lacks_write).map(|read| now.saturating_sub(read))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: NodeId = NodeId(0);
    const NEW: NodeId = NodeId(1);

    fn answer(node: NodeId, sent_ms: u64, is_write: bool) -> Answer {
        Answer { node, sent_at: Span::millis(sent_ms), is_write, directed: None }
    }

    #[test]
    fn the_margin_is_the_time_from_the_old_leaders_last_read_to_the_new_leaders_first_write() {
        let mut margins = Margins::new(2);
        margins.answered_read(answer(OLD, 900, false));
        margins.synced(NEW, Span::millis(1_001));
        let (write, now) = (answer(NEW, 1_000, true), Span::millis(1_002));
        assert_eq!(margins.synced_copies(write), 1);
        assert_eq!(margins.stale_read_margin(OLD, write, now), Some(Span::millis(102)));
    }

    #[test]
    fn a_read_that_asked_another_node_is_no_near_miss() {
        let mut margins = Margins::new(2);
        margins.received_message(OLD, Span::millis(901));
        margins.answered_read(answer(OLD, 900, false));
        assert_eq!(margins.stale_read_margin(OLD, answer(NEW, 1_000, true), Span::secs(2)), None);
    }
}
