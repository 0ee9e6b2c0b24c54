//! The queues of throttled links.
//!
//! A queue is only the time at which it will be empty. So a message is given its time of arrival
//! when it is sent, like any other, and a link with no throttle costs nothing.

use super::World;
use super::network::OutgoingMessage;
use crate::limits::Limit;
use reprise_host::{MESSAGE_BYTES_MAX, NodeId, Party};
use reprise_plan::{Action, Throttle};
use std::collections::{BTreeMap, VecDeque};

/// What the real host lets the kernel hold of a link's queue. It is no part of the backlog, and an
/// expedited message waits for it.
const KERNEL_BYTES: usize = 4 << 10;

/// One throttle's queues, by sender and receiver. A whole machine's lack one of the two.
pub(super) type Queues = BTreeMap<(Option<NodeId>, Option<NodeId>), Queue>;

#[derive(Default)]
pub(super) struct Queue {
    empty_at: u64,
    /// When the last expedited message will have left.
    expedited_until: u64,
}

impl Queue {
    /// Returns when the bytes will have left.
    fn push(&mut self, limit: Limit, now: u64, bytes: usize, is_expedited: bool) -> u64 {
        let turn = self.empty_at.max(now);
        self.empty_at = limit.moved_by(turn, bytes);
        if !is_expedited {
            return self.empty_at;
        }
        let turn = turn.min(limit.moved_by(now, KERNEL_BYTES)).max(self.expedited_until);
        self.expedited_until = limit.moved_by(turn, bytes);
        self.expedited_until
    }
}

/// The ordinary messages that wait for one link.
#[derive(Clone, Default)]
pub(super) struct Backlog {
    /// When each begins to leave, when it has left, and its length.
    messages: VecDeque<(u64, u64, usize)>,
    bytes: usize,
}

impl Backlog {
    fn bytes_at(&mut self, now: u64) -> usize {
        while let Some((.., bytes)) = self.messages.pop_front_if(|it| it.1 <= now) {
            self.bytes -= bytes;
        }
        let gone =
            self.messages.front().filter(|it| it.0 < now).map_or(0, |&(from, until, bytes)| {
                u128::from(now - from) * bytes as u128 / u128::from(until - from)
            });
        self.bytes - gone as usize
    }
}

impl<'a> World<'a> {
    pub(super) fn backlog(&mut self, from: NodeId, to: NodeId) -> usize {
        let (now, to) = (self.now, self.route(Party::Node(from), to));
        self.link(from, to).backlog.bytes_at(now).saturating_sub(KERNEL_BYTES)
    }

    /// What a dead process had queued is no backlog of the next one's.
    pub fn forget_backlogs(&mut self, node: NodeId) {
        for to in self.machine_ids() {
            self.link(node, to).backlog = Backlog::default();
        }
    }

    fn throttles_on(&self, from: NodeId, to: NodeId) -> Vec<(Limit, &'a Throttle)> {
        let throttle = |&fault: &usize| {
            let state = &self.faults[fault];
            let Action::Throttle(throttle) = &state.fault.action else { return None };
            Some((Limit { fault, until: state.until, amount: throttle.bytes_per_second }, throttle))
        };
        self.faults_on_link(from, to).iter().filter_map(throttle).collect()
    }

    /// Puts bytes in the queue of each throttle on a link. Returns when they will have left them
    /// all, and the throttle that takes longest.
    pub(super) fn enqueue(
        &mut self,
        (from, to): (NodeId, NodeId),
        bytes: usize,
        is_expedited: bool,
    ) -> Option<(u64, Limit)> {
        let mut slowest: Option<(u64, Limit)> = None;
        for (limit, throttle) in self.throttles_on(from, to) {
            let state = &mut self.faults[limit.fault];
            let queues = [
                (!throttle.whole_machine, (Some(from), Some(to))),
                (throttle.whole_machine && state.nodes.contains(from), (Some(from), None)),
                (throttle.whole_machine && state.nodes.contains(to), (None, Some(to))),
            ];
            for (_, key) in queues.into_iter().filter(|&(applies, _)| applies) {
                let left =
                    state.queues.entry(key).or_default().push(limit, self.now, bytes, is_expedited);
                slowest = slowest.filter(|it| it.0 >= left).or(Some((left, limit)));
            }
        }
        slowest
    }

    /// The earliest time at which throttles let a message arrive, or `None` if its queue is full.
    pub(super) fn pass_throttles(&mut self, message: OutgoingMessage<'_>) -> Option<u64> {
        let OutgoingMessage { from, to, is_expedited, bytes, .. } = message;
        let now = self.now;
        for (limit, throttle) in self.throttles_on(from, to) {
            let room = throttle.queue_bytes.map_or(MESSAGE_BYTES_MAX, |bytes| bytes as usize);
            if !is_expedited && self.link(from, to).backlog.bytes_at(now) > room {
                self.took_effect(limit.fault, || "lost".into());
                return None;
            }
        }
        let Some((left, limit)) = self.enqueue((from, to), bytes.len(), is_expedited) else {
            return Some(now);
        };
        if !is_expedited {
            let takes = limit.moved_by(now, bytes.len()) - now;
            let backlog = &mut self.link(from, to).backlog;
            backlog.messages.push_back((left - takes, left, bytes.len()));
            backlog.bytes += bytes.len();
        }
        self.took_effect(limit.fault, || "queued".into());
        // What is sent once the throttle has ended must not pass it.
        Some((left + self.sim_settings.network.typical).min(limit.until))
    }
}
