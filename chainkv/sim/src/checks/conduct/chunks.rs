//! Verifies `chunk_bytes`: a message of entries or of snapshot data is cut off soon after that
//! size, and a node that catches up is not fed in much smaller pieces.

use super::SETTINGS;
use super::troubles::has_fired;
use chainkv_core::engine::Change;
use chainkv_core::{Entry, Message};
use reprise_host::{NodeId, Span};
use reprise_plan::Violation;
use reprise_sim::Inspector;

/// The most that the store may count for an entry, beyond its commands.
pub const ENTRY_OVERHEAD_MAX: u64 = 32;

pub fn entry_bytes(entry: &Entry) -> u64 {
    if let Entry::Request { commands, .. } = entry { commands.len() as u64 } else { 0 }
}

pub fn change_bytes((key, value): &Change) -> u64 {
    (key.len() + value.as_ref().map_or(0, |value| value.len())) as u64
}

pub fn check(
    world: &dyn Inspector,
    limit: u64,
    from: NodeId,
    message: &Message,
) -> Result<(), Violation> {
    let sizes = |entries: &[Entry]| entries.iter().map(entry_bytes).collect();
    // The last item may overshoot. In a snapshot, so may the last of those that are sent again.
    let (sizes, overshoots, cut_short_by): (Vec<u64>, _, _) = match message {
        Message::Append { entries, .. } => (sizes(entries), 1, None),
        Message::Fetched { after, entries, rank, .. } => {
            let has_more = after.index + (entries.len() as u64) < rank.index;
            (sizes(entries), 1, has_more.then_some("fetch.short"))
        }
        Message::SnapshotChunk { changes, last, .. } => {
            let site = last.is_none().then_some("snapshot.short_chunk");
            (changes.iter().map(change_bytes).collect(), 2, site)
        }
        _ => return Ok(()),
    };
    let total: u64 = sizes.iter().sum();
    let largest = sizes.iter().copied().max().unwrap_or(0);
    let is_short = total + ENTRY_OVERHEAD_MAX * (sizes.len() as u64) < limit / 2;
    let symptom = if total > limit + overshoots * largest {
        "a message is too long"
    } else if is_short && cut_short_by.is_some_and(|site| !has_fired(world, site, Span::ZERO)) {
        "a copy comes in small pieces"
    } else {
        return Ok(());
    };
    let count = sizes.len();
    let summary = format!("{from} sent {total} bytes in {count} items; `chunk_bytes` is {limit}");
    Err(Violation { nodes: vec![from], ..Violation::new(SETTINGS.0, symptom, summary) })
}
