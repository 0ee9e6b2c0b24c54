//! Makes a machine's first [`Seat`] from what formats 2 to 4 knew about machines.
//!
//! Format 4 told machines apart by their *places*, and each log had a *roster* of the places that
//! quorums had named. A place becomes a signature, and a roster becomes a roll. Earlier formats knew
//! nothing of machines, so their rolls ask for none.
//!
//! Format 4 let five directories move together. Those cannot be told from copies of five nodes that
//! only hang, so their new places sign for nothing on the rolls.

use crate::layouts::{self, Epoch as OldEpoch};
use crate::segment::{self, Segment};
use chainkv_core::engine::StorageError;
use chainkv_core::{BootId, Epoch, LineageId, Member, NODES, Origin, Roll, Seat};
use reprise_host::{Disk, NodeId};
use serde::Deserialize;

/// A place had no epochs, so it signs for all.
const EVERY_EPOCH: Epoch = Epoch { counter: u64::MAX, proposer: BootId(0) };

/// What format 4 kept in files of its own, apart from the data.
#[derive(Clone, Copy, Debug, Default)]
pub struct Notes {
    /// The machine's place, if it is known.
    pub place: Option<u64>,
    /// The lineage in which it last served.
    pub served: Option<LineageId>,
}

#[derive(Default, Deserialize)]
struct Roster {
    joined: Joined,
    /// For each node, the last two places that were named, and when. The latest is first.
    places: [[Option<(OldEpoch, u64)>; 2]; NODES],
}

/// The epoch of the last START that the log took as a member, and its place then.
#[derive(Default, Deserialize)]
#[expect(dead_code, reason = "the place is only skipped")]
enum Joined {
    #[default]
    Never,
    Settled(OldEpoch, u64),
    Arriving(OldEpoch, u64),
}

/// The end of a log of an earlier format.
struct LogEnd {
    lineage: LineageId,
    is_blank: bool,
    roster: Roster,
}

/// The seat of a machine that has none yet. It is empty unless an earlier program has run there.
pub fn first_seat(disk: &dyn Disk, node: NodeId, notes: Notes) -> Result<Seat, StorageError> {
    let mut seat = Seat::default();
    if let Some(log) = read_log_end(disk)?.filter(|log| !log.is_blank) {
        let joined_in = match log.roster.joined {
            Joined::Never => Epoch::default(),
            Joined::Settled(epoch, _) | Joined::Arriving(epoch, _) => epoch.into(),
        };
        seat.rolls.push(roll(&log, joined_in));
    }
    seat.signed.extend(notes.place.map(|place| (BootId(place), EVERY_EPOCH)));

    // The data that went with this note is lost, so only other seats can say who was in that chain.
    // Until one does, this roll asks for a machine that does not exist.
    let is_on_roll = |lineage| seat.rolls.iter().any(|roll| roll.lineage == lineage);
    if let Some(lineage) = notes.served.filter(|&lineage| !is_on_roll(lineage)) {
        let signatures = vec![(Member { node, boot: BootId(0) }, Epoch::default())];
        seat.rolls.push(Roll { lineage, origin: Origin::Commit(Epoch::default()), signatures });
    }
    Ok(seat)
}

/// The places of the chain that the log joined in this epoch, and those that were named later.
fn roll(log: &LogEnd, joined_in: Epoch) -> Roll {
    let mut signatures = Vec::new();
    for (node, places) in (0..).map(NodeId).zip(&log.roster.places) {
        for &(named_in, place) in places.iter().flatten() {
            // A roster did not record that the latest place was named again.
            let named_in = Epoch::from(named_in);
            signatures.push((Member { node, boot: BootId(place) }, named_in.max(joined_in)));
            if named_in <= joined_in {
                break; // That chain followed all that the former place had done.
            }
        }
    }
    Roll { lineage: log.lineage, origin: Origin::Commit(joined_in), signatures }
}

/// `None` if the directory has no log of an earlier format, or has it only from a backup.
fn read_log_end(disk: &dyn Disk) -> Result<Option<LogEnd>, StorageError> {
    if disk.list()?.iter().any(|name| name == "restored") {
        return Ok(None);
    }
    for number in segment::runs(disk)?.next().unwrap_or_default().into_iter().rev() {
        let segment = match Segment::read(disk, number) {
            // It is of the present format, or the boot will have more to say about it.
            Err(StorageError::Foreign(_) | StorageError::Unreadable(_)) => break,
            segment => segment?,
        };
        // Each segment's first batch has the roster, and later ones only if it has changed.
        let mut end: Option<LogEnd> = None;
        for body in segment.bodies().0 {
            let Ok((batch, rest)) = postcard::take_from_bytes::<layouts::Batch>(body) else {
                return Ok(None);
            };
            let batch = chainkv_core::Batch::from(batch);
            let roster = layouts::decode(rest).or(end.map(|end| end.roster)).unwrap_or_default();
            end = Some(LogEnd { lineage: batch.lineage.id, is_blank: batch.blank, roster });
        }
        if end.is_some() {
            return Ok(end);
        }
    }
    Ok(None)
}
