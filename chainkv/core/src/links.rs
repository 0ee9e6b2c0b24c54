//! What each link to a peer is still delivering. A timer cannot tell a lost message from one that is
//! waiting behind others, and on a full link each needless repeat makes the next more likely.

use crate::NODES;
use crate::chain::{NodeSet, all_nodes};
use crate::message::{Counts, Subject, Traffic};
use crate::window::Window;
use alloc::collections::VecDeque;
use alloc::vec::Vec;
use reprise_host::{Host, NodeId};

/// A shorter message is cheaper to repeat than to keep track of.
pub(crate) const LONG_MESSAGE_BYTES: usize = 8 << 10;

/// A message that has left the host's queue is given as many ticks to arrive as it spent there, up
/// to this.
const TICKS_TO_ARRIVE_MAX: u8 = 4;

/// A link is full if this many of the last six ticks found a backlog.
const FULL_TICKS: u32 = 5;

/// Bytes a second. Probes that begin from so low a rate cost a sound network little.
const NARROW: u64 = 2_000_000;

#[derive(Default)]
pub(crate) struct Links([Link; NODES]);

#[derive(Default)]
struct Link {
    /// The bytes of all ordinary messages so far.
    sent: u64,
    /// Rises with each tick that finds a backlog, and falls with each that does not.
    busy_ticks: u8,
    /// A bit for each recent tick, which says whether it found one.
    backlogs: u8,
    is_draining: bool,
    /// How much of `sent` had left by the last tick, and how much of the rest is padding.
    left_at_tick: u64,
    padding: u64,
    carried: Window,
    long_messages: Vec<LongMessage>,
    /// The messages that are known to have left, and [`Link::sent`] just after each of the others.
    counts: Counts,
    uncounted: VecDeque<(u64, Traffic)>,
}

struct LongMessage {
    subject: Subject,
    /// [`Link::sent`] just after it.
    end: u64,
    /// As for the link, but counting only the backlog up to its end.
    busy_ticks: u8,
}

impl Links {
    /// Sends an ordinary message, unless it repeats one that is still on its way.
    pub(crate) fn send(
        &mut self,
        host: &mut dyn Host,
        to: NodeId,
        subject: Option<Subject>,
        traffic: Option<Traffic>,
        bytes: &[u8],
    ) {
        let link = &mut self.0[to.index()];
        let subject = subject.filter(|_| bytes.len() >= LONG_MESSAGE_BYTES);
        if let Some(place) = link.long_messages.iter().position(|it| Some(it.subject) == subject) {
            let earlier = &link.long_messages[place];
            if earlier.busy_ticks > 0 || earlier.end > link.left(host, to) {
                return;
            }
            link.long_messages.swap_remove(place);
        }
        host.send(to, bytes);
        link.sent += bytes.len() as u64;
        let end = link.sent;
        link.uncounted.extend(traffic.map(|traffic| (end, traffic)));
        link.long_messages.extend(subject.map(|it| LongMessage {
            subject: it,
            end,
            busy_ticks: 0,
        }));
    }

    /// Sends a message that overtakes the others.
    pub(crate) fn expedite(
        &mut self,
        host: &mut dyn Host,
        to: NodeId,
        traffic: Option<Traffic>,
        bytes: &[u8],
    ) {
        host.send_expedited(to, bytes);
        traffic.into_iter().for_each(|traffic| self.0[to.index()].count(traffic));
    }

    /// Counts the messages that have left for each peer. What waits behind other data is not lost.
    pub(crate) fn counts(&mut self, host: &mut dyn Host) -> [Counts; NODES] {
        for (to, link) in
            all_nodes().zip(&mut self.0).filter(|(_, link)| !link.uncounted.is_empty())
        {
            let left = link.left(host, to);
            while let Some((_, traffic)) = link.uncounted.pop_front_if(|(end, _)| *end <= left) {
                link.count(traffic);
            }
        }
        self.0.each_ref().map(|link| link.counts)
    }

    /// Notes that this much of what was sent is only there to probe the link.
    pub(crate) fn padded(&mut self, to: NodeId, bytes: u64) {
        self.0[to.index()].padding += bytes;
    }

    pub(crate) fn tick(&mut self, host: &mut dyn Host) {
        let count = |ticks: u8, is_queued| match is_queued {
            true => (ticks + 1).min(TICKS_TO_ARRIVE_MAX + 1),
            false => ticks.saturating_sub(1),
        };
        for (to, link) in all_nodes().zip(&mut self.0) {
            let left = link.left(host, to);
            link.busy_ticks = count(link.busy_ticks, link.sent > left);
            link.measure(left);
            link.long_messages.retain_mut(|it| {
                it.busy_ticks = count(it.busy_ticks, it.end > left);
                it.busy_ticks > 0
            });
        }
    }

    /// The peers to which this node has lately sent more than the link could take at once.
    pub(crate) fn busy(&self) -> NodeSet {
        all_nodes().filter(|to| self.0[to.index()].busy_ticks > 0).collect()
    }

    /// The peers that took part of a backlog between the last two ticks, which shows that they are up.
    pub(crate) fn draining(&self) -> NodeSet {
        all_nodes().filter(|to| self.0[to.index()].is_draining).collect()
    }

    /// The peers whose links have been full for a second, and what each link carried in that time.
    /// A narrow link can set the pace with hardly any backlog, so there any counts while `work_is_late`.
    pub(crate) fn usage(&self, work_is_late: bool) -> (NodeSet, [u32; NODES]) {
        let total: u64 = self.0.iter().map(|link| link.carried.bytes()).sum();
        let may_set_pace = work_is_late && total < NARROW;
        let is_full = |to: &NodeId| {
            (self.0[to.index()].backlogs << 2).count_ones()
                >= if may_set_pace { 1 } else { FULL_TICKS }
        };
        let carried = self.0.each_ref().map(|it| it.carried.bytes().try_into().unwrap_or(u32::MAX));
        (all_nodes().filter(is_full).collect(), carried)
    }
}

/// What the node exchanges with its clients, who may share its bandwidth with its peers.
#[derive(Default)]
pub(crate) struct ClientTraffic {
    pub(crate) sent: Window,
    pub(crate) received: Window,
}

impl ClientTraffic {
    /// Gives the bytes that were sent and received in the last second.
    pub(crate) fn tick(&mut self) -> [u32; 2] {
        [&mut self.sent, &mut self.received].map(|window| {
            window.tick();
            window.bytes().try_into().unwrap_or(u32::MAX)
        })
    }
}

impl Link {
    fn count(&mut self, traffic: Traffic) {
        self.counts[traffic as usize] = self.counts[traffic as usize].wrapping_add(1);
    }

    fn measure(&mut self, left: u64) {
        let bytes = left.saturating_sub(self.left_at_tick);
        self.left_at_tick += bytes;
        self.carried.got_through(bytes.saturating_sub(self.padding));
        self.carried.tick();
        self.padding = self.padding.saturating_sub(bytes);
        self.is_draining = bytes > 0 && self.backlogs & 1 == 1;
        self.backlogs = self.backlogs << 1 | u8::from(self.sent > left);
    }

    /// How many of the bytes that were sent have left the host's queue.
    fn left(&self, host: &mut dyn Host, to: NodeId) -> u64 {
        self.sent.saturating_sub(host.backlog(to) as u64)
    }
}
