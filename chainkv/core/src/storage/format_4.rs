//! The summaries and batches that formats 2 to 4 wrote, and what each becomes in the present format.
//!
//! They are converted as they are read, so an upgrade rewrites no file and cannot be interrupted
//! halfway. A node never adds to such a file. Checkpoints replace them in the usual course.
//!
//! Backups hold these bytes for good. Before you change the layout of a type that is decoded here,
//! copy its old layout into this file, and convert from that.

use super::batch::{Batch, ReadBatch};
use super::summary::Summary;
use crate::codec::{self, layout};
use crate::{Chain, Entry, Epoch, Member, NODES, RequestId};
use alloc::vec::Vec;

/// The number in a summary of format 3 or 4.
pub(super) const SUMMARY_VERSION: u32 = 3;
/// The number in the header of a segment of format 2, 3 or 4.
pub(super) const SEGMENT_VERSION: u32 = 2;

struct OldChain {
    epoch: Epoch,
    members: Vec<Member>,
}

layout!(struct OldChain { epoch, members } if |chain| (1..=NODES).contains(&chain.members.len()));

impl From<OldChain> for Chain {
    fn from(OldChain { epoch, members }: OldChain) -> Chain {
        Chain { epoch, members, by_voters: false }
    }
}

enum OldEntry<'a> {
    Start(OldChain),
    Register(Member),
    Request { request: RequestId, commands: &'a [u8] },
}

layout!(enum OldEntry<'a> {
    0: Start(chain),
    1: Register(gateway),
    2: Request { request, commands },
});

impl<'a> From<OldEntry<'a>> for Entry<&'a [u8]> {
    fn from(entry: OldEntry<'a>) -> Self {
        match entry {
            OldEntry::Start(chain) => Entry::Start(chain.into()),
            OldEntry::Register(gateway) => Entry::Register(gateway),
            OldEntry::Request { request, commands } => Entry::Request { request, commands },
        }
    }
}

/// Decodes what follows the owner in a checkpoint.
pub(super) fn summary(mut bytes: &[u8]) -> Option<Summary> {
    let applied = codec::take(&mut bytes)?;
    let chain: Option<OldChain> = codec::take(&mut bytes)?;
    let sessions = codec::decode(bytes)?;
    Some(Summary::without_history(applied, chain.map(Chain::from), sessions))
}

/// Decodes the body of a frame.
pub(super) fn batch(mut body: &[u8]) -> Option<ReadBatch<'_>> {
    let number = codec::take(&mut body)?;
    let promised = codec::take(&mut body)?;
    let lineage = codec::take(&mut body)?;
    let blank = codec::take(&mut body)?;
    let after = codec::take(&mut body)?;
    let entries: Vec<OldEntry<'_>> = codec::take(&mut body)?;
    let entries = entries.into_iter().map(Entry::from).collect();
    // In format 4 a roster may follow, which only the making of a machine's first seat reads.
    Some(Batch { number, promised, lineage, blank, after, entries })
}
