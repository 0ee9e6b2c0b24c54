//! The summaries and batches that formats 2 to 4 wrote, and what each becomes in the present format.
//!
//! They are converted as they are read, so an upgrade rewrites no file and cannot be interrupted
//! halfway. A node never adds to such a file. Checkpoints replace them in the usual course.
//!
//! Backups hold these bytes for good. Before you change the layout of a type that is decoded here,
//! copy its old layout into this file, and convert from that.

use super::batch::{Batch, ReadBatch};
use super::summary::Summary;
use crate::codec;

/// The number in a summary of format 3 or 4.
pub(super) const SUMMARY_VERSION: u32 = 3;
/// The number in the header of a segment of format 2, 3 or 4.
pub(super) const SEGMENT_VERSION: u32 = 2;

/// Decodes what follows the owner in a checkpoint.
pub(super) fn summary(mut bytes: &[u8]) -> Option<Summary> {
    let applied = codec::take(&mut bytes)?;
    let chain = codec::take(&mut bytes)?;
    let sessions = codec::decode(bytes)?;
    Some(Summary { applied, chain, sessions })
}

/// Decodes the body of a frame.
pub(super) fn batch(mut body: &[u8]) -> Option<ReadBatch<'_>> {
    let number = codec::take(&mut body)?;
    let promised = codec::take(&mut body)?;
    let lineage = codec::take(&mut body)?;
    let blank = codec::take(&mut body)?;
    let after = codec::take(&mut body)?;
    let entries = codec::take(&mut body)?;
    // Only format 4 wrote a roster, and only in some batches.
    let roster = if body.is_empty() { None } else { Some(codec::decode(body)?) };
    Some(Batch { number, promised, lineage, blank, after, entries, roster })
}
