//! A wrapper around the host, with typed messages and named timers.

use crate::links::{ClientTraffic, Links};
use crate::message::Traffic;
use crate::streams::Streams;
use crate::{Entry, Epoch, LineageId, Message, Position, RequestId};
use alloc::collections::VecDeque;
use alloc::vec::Vec;
use reprise_host::{Host, NodeId, Span, TimerId};

const PADDING_BYTES_MAX: u32 = 64 << 10;

/// Longer than an ordinary packet, so that a wrong MTU shows.
const DUMMY_ENTRY_BYTES: usize = 2 << 10;

/// A replica's timers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timer {
    /// The periodic timer for heartbeats, lease renewal, resending and timeouts.
    Tick,
    /// Ends a proposer's backoff, or its wait for stragglers or for the old lease.
    Proposer,
    /// Gives clients with long pipelines their next turn.
    Resume,
    /// Lets new clients in again, after a flood of them.
    Accept,
    /// Runs while a client's request is outstanding, and ends each heat of pings.
    Lookout,
    /// Goes off at once, so that an empty event can be timed.
    Stopwatch,
}

impl Timer {
    /// Every timer, indexed by its [`TimerId`].
    pub const ALL: [Timer; 6] = [
        Timer::Tick,
        Timer::Proposer,
        Timer::Resume,
        Timer::Accept,
        Timer::Lookout,
        Timer::Stopwatch,
    ];
}

/// The part of [`Io`] that is kept between handlers.
#[derive(Default)]
pub(crate) struct Outbox {
    buffer: Vec<u8>,
    /// The node's lineage, which every message names.
    pub(crate) lineage: LineageId,
    /// Messages to this node itself, as when its gateway writes and it is the head.
    pub(crate) to_self: VecDeque<Message>,
    pub(crate) streams: Streams,
    pub(crate) links: Links,
    pub(crate) clients: ClientTraffic,
}

pub(crate) struct Io<'a> {
    pub(crate) host: &'a mut dyn Host,
    pub(crate) me: NodeId,
    pub(crate) outbox: &'a mut Outbox,
}

impl Io<'_> {
    pub(crate) fn send(&mut self, to: NodeId, message: Message) {
        if to == self.me {
            self.outbox.to_self.push_back(message);
        } else {
            self.send_to_peers([to], &message);
        }
    }

    /// Sends to each of `nodes` except this one.
    pub(crate) fn send_to_peers(
        &mut self,
        nodes: impl IntoIterator<Item = NodeId>,
        message: &Message,
    ) {
        message.encode(self.outbox.lineage, &mut self.outbox.buffer);
        let Outbox { buffer, streams, links, .. } = self.outbox;
        for node in nodes.into_iter().filter(|&node| node != self.me) {
            if streams.carries(node) {
                streams.send(self.host, node, buffer);
            } else if message.is_expedited() {
                links.expedite(self.host, node, message.traffic(), buffer);
            } else {
                links.send(self.host, node, message.subject(), message.traffic(), buffer);
            }
        }
    }

    /// Sends a [`Message::Append`] without copying the entries into one first.
    pub(crate) fn send_append(
        &mut self,
        to: NodeId,
        epoch: Epoch,
        after: Position,
        entries: &[&Entry],
    ) {
        Message::encode_append(epoch, after, entries, self.outbox.lineage, &mut self.outbox.buffer);
        self.outbox.links.send(self.host, to, None, Some(Traffic::Chain), &self.outbox.buffer);
    }

    /// Sends a probe of this many bytes, in parts so that neither end needs a long buffer.
    pub(crate) fn send_probe(&mut self, to: NodeId, number: u64, mut bytes: u32) {
        self.outbox.links.padded(to, bytes.into());
        while bytes > 0 {
            let padding = alloc::vec![0; bytes.min(PADDING_BYTES_MAX) as usize];
            bytes -= padding.len() as u32;
            self.send(to, Message::Probe { number: (bytes == 0).then_some(number), padding });
        }
    }

    /// Sends an entry that no node takes, but that travels as a real one does.
    pub(crate) fn send_dummy_entry(&mut self, to: NodeId) {
        let request = RequestId { node: self.me, session: 0, lane: 0, sequence: 0 };
        let entries =
            alloc::vec![Entry::Request { request, commands: alloc::vec![0; DUMMY_ENTRY_BYTES] }];
        self.outbox.links.padded(to, DUMMY_ENTRY_BYTES as u64);
        self.send(
            to,
            Message::Append { epoch: Epoch::default(), after: Position::default(), entries },
        );
    }

    pub(crate) fn set_timer(&mut self, timer: Timer, after: Span) {
        self.host.set_timer(TimerId(timer as u8), after);
    }

    /// A random time shorter than `limit`.
    pub(crate) fn jitter(&mut self, limit: Span) -> Span {
        Span::micros(self.host.random() % limit.as_micros())
    }
}

macro_rules! info {
    ($host:expr, $($message:tt)+) => {
        $host.log(reprise_host::Level::Info, format_args!($($message)+))
    };
}

macro_rules! warning {
    ($host:expr, $($message:tt)+) => {
        $host.log(reprise_host::Level::Warn, format_args!($($message)+))
    };
}

pub(crate) use info;
pub(crate) use warning;
