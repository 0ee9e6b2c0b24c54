//! What the log holds.

use crate::codec::layout;
use crate::{Chain, Member, Position};
use alloc::vec::Vec;
use reprise_host::NodeId;

/// One log entry. Its epoch is that of the latest `Start` up to it. It may borrow its commands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Entry<Commands = Vec<u8>> {
    /// Opens an epoch. Its commit also commits every entry before it.
    Start(Chain),
    /// Gives a process's gateway a session, in place of any that its machine had.
    Register(Member),
    /// Clients' commands.
    Request {
        /// The same in every retry.
        request: RequestId,
        /// Encoded [`Command`](crate::Command)s.
        commands: Commands,
    },
}

layout!(enum Entry { 0: Start(chain), 1: Register(gateway), 2: Request { request, commands } });
layout!(enum Entry<&'a [u8]> {
    0: Start(chain),
    1: Register(gateway),
    2: Request { request, commands },
});

/// Names a request, so that it takes effect once however often it is logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestId {
    /// The gateway's machine.
    pub node: NodeId,
    /// The index of the entry that registered it.
    pub session: u64,
    /// A gateway has one request in flight on each of its lanes.
    pub lane: u8,
    /// Rises with each request on the lane, from 1.
    pub sequence: u64,
}

layout!(struct RequestId { node, session, lane, sequence });

impl Entry<&[u8]> {
    pub(crate) fn into_owned(self) -> Entry {
        match self {
            Entry::Start(chain) => Entry::Start(chain),
            Entry::Register(gateway) => Entry::Register(gateway),
            Entry::Request { request, commands } => {
                Entry::Request { request, commands: commands.into() }
            }
        }
    }
}

impl<Commands> Entry<Commands> {
    /// This entry's position, if it follows `previous`.
    pub fn position_after(&self, previous: Position) -> Position {
        let epoch = if let Entry::Start(chain) = self { chain.epoch } else { previous.epoch };
        Position { epoch, index: previous.index + 1 }
    }

    /// The request that it carries, if any.
    pub(crate) fn request(&self) -> Option<RequestId> {
        if let Entry::Request { request, .. } = self { Some(*request) } else { None }
    }
}

impl Entry {
    /// Where these entries end, if they follow `after`.
    pub(crate) fn end_of(entries: &[Entry], after: Position) -> Position {
        entries.iter().fold(after, |position, entry| entry.position_after(position))
    }

    /// How many of `entries` it takes to reach `limit` bytes, which the last may overshoot.
    pub(crate) fn count_within<'a>(
        entries: impl IntoIterator<Item = &'a Entry>,
        limit: u64,
    ) -> usize {
        let mut weight = 0;
        let fits = |entry: &&Entry| {
            let before = weight;
            weight += entry.weight();
            before < limit
        };
        entries.into_iter().take_while(fits).count()
    }

    /// Its encoded commands, if it has any.
    pub(crate) fn commands(&self) -> &[u8] {
        if let Entry::Request { commands, .. } = self { commands } else { &[] }
    }

    /// Roughly its size in bytes.
    pub(crate) fn weight(&self) -> u64 {
        const OVERHEAD: u64 = 16;
        match self {
            Entry::Request { commands, .. } => OVERHEAD + commands.len() as u64,
            Entry::Start(_) | Entry::Register(_) => OVERHEAD,
        }
    }
}
