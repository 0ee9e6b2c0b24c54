//! The layouts of disk format 1, and what they become. Never change the layouts.

use super::batch::{Batch, ReadBatch};
use super::summary;
use crate::codec::{self, layout};
use crate::{BootId, Epoch, Lineage, Member, NODES, Position, RequestId};
use alloc::vec::Vec;

struct Chain {
    epoch: Epoch,
    members: Vec<Member>,
}

layout!(struct Chain { epoch, members } if |chain| (1..=NODES).contains(&chain.members.len()));

impl From<Chain> for crate::Chain {
    fn from(Chain { epoch, members }: Chain) -> crate::Chain {
        crate::Chain { epoch, members }
    }
}

enum Entry<'a> {
    Start(Chain),
    Register(Member),
    Request { request: RequestId, commands: &'a [u8] },
}

layout!(enum Entry<'a> { 0: Start(chain), 1: Register(gateway), 2: Request { request, commands } });

pub(super) fn batch(body: &[u8]) -> Option<ReadBatch<'_>> {
    let ((number, promised), ((blank, after), entries)): (_, (_, Vec<_>)) = codec::decode(body)?;
    let entries = entries.into_iter().map(|entry| match entry {
        Entry::Start(chain) => crate::Entry::Start(chain.into()),
        Entry::Register(gateway) => crate::Entry::Register(gateway),
        Entry::Request { request, commands } => crate::Entry::Request { request, commands },
    });
    Some(Batch {
        number,
        promised,
        lineage: Lineage::FORMAT_1,
        blank,
        after,
        entries: entries.collect(),
    })
}

struct Summary {
    applied: Position,
    chain: Option<Chain>,
    sessions: [Option<Session>; NODES],
}

layout!(struct Summary { applied, chain, sessions });

struct Session {
    id: u64,
    boot: BootId,
    /// The last sequence number on each, and its replies.
    lanes: Vec<(u64, Vec<u8>)>,
}

layout!(struct Session { id, boot, lanes });

pub(super) fn summary(bytes: &[u8]) -> Option<summary::Summary> {
    let Summary { applied, chain, sessions } = codec::decode(bytes)?;
    let session = |Session { id, boot, lanes }| {
        let lanes = lanes.into_iter().map(|(sequence, replies)| summary::Lane {
            sequence,
            replies,
            has_long_replies: false,
        });
        summary::Session { id, boot, lanes: lanes.collect() }
    };
    let sessions = sessions.map(|it| it.map(session));
    Some(summary::Summary { applied, chain: chain.map(Into::into), sessions })
}
