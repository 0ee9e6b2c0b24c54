//! The upgrade in place, of a directory whose history is recorded.

use crate::log::Log;
use crate::segment::{self, Segment};
use crate::{replica, state};
use chainkv_core::engine::StorageError;
use chainkv_core::{Config, Contents, DISK_VERSION, SegmentFormat};
use reprise_host::{Disk, DiskError, NodeId};
use std::sync::Arc;

const UNFINISHED: &str = "log.upgrading";

/// Brings a node's directory to the present format, before it boots. It may be interrupted anywhere,
/// and until its last step the program that wrote the directory can still use it.
///
/// What needs a conversion is refused unchanged. What is damaged is left for the boot to set aside.
pub fn upgrade(
    disk: &Arc<dyn Disk>,
    config: &Config,
    random: &mut dyn FnMut() -> u64,
    report: &dyn Fn(&str),
) -> Result<(), StorageError> {
    // An earlier upgrade may have left its last step unsynced.
    disk.sync()?;
    if replica::mark(&**disk)?.is_some() || !state::is_old(&**disk)? {
        return Ok(());
    }
    match rewrite_all(disk, config, random, report) {
        Err(StorageError::Damaged(what)) => {
            report(&format!("the data cannot be upgraded, because {what}"));
            Ok(chainkv_core::mark_damaged(&**disk)?)
        }
        Err(StorageError::Disk(DiskError::Full)) => Err(StorageError::Foreign(
            "the upgrade needs room for a second copy of the data, and the disk is full; nothing \
             was lost. Make room, or start this node on an empty directory once the others serve"
                .into(),
        )),
        upgraded => upgraded,
    }
}

fn rewrite_all(
    disk: &Arc<dyn Disk>,
    config: &Config,
    random: &mut dyn FnMut() -> u64,
    report: &dyn Fn(&str),
) -> Result<(), StorageError> {
    let (owner, summary, keys) = replica::read_checkpoint(&**disk)?;
    replica::check_owner(owner.cluster, NodeId(owner.node), config)?;
    let Log { promised, lineage, blank, unapplied: ref entries, damage, first_file, .. } =
        Log::read(&**disk, summary.applied)?;
    Contents { keys: &keys, summary: &summary, entries, promised, lineage, blank }
        .check_history_is_recorded()
        // The batches that record it may be those that were lost.
        .map_err(|error| {
            damage.filter(|_| owner.format > 1).map_or(error, StorageError::Damaged)
        })?;

    report(&format!("upgrading the data to format {DISK_VERSION}, which rewrites all of it"));
    for number in segment::runs(&**disk)?.next().unwrap_or_default() {
        let segment = match Segment::read(&**disk, number) {
            // The log was read without it, so the boot will do without it too.
            Err(StorageError::Unreadable(_)) if number < first_file => continue,
            segment => segment?,
        };
        if segment.is_of_format_1() {
            let format = SegmentFormat::keyed_for_format_2(number, [random(), random()]);
            rewrite(&**disk, &segment, format)?;
        }
    }
    // The checkpoint goes last, since it is the sign that work is left.
    chainkv_core::import_checkpoint(&keys, &summary, disk, config, random())
}

fn rewrite(disk: &dyn Disk, segment: &Segment, format: SegmentFormat) -> Result<(), StorageError> {
    let (batches, end) = segment.batches()?;
    // A later file follows it, so this is damage, which must not be hidden from the boot.
    if !segment.ends_at(end) {
        return Ok(());
    }
    let (mut bytes, mut frame) = (format.header(), Vec::new());
    for batch in batches {
        let body = postcard::to_allocvec(&batch).expect("a vector has room");
        format.frame(bytes.len() as u64, &mut frame, |buffer| buffer.extend(body));
        bytes.extend(&frame);
    }
    let file = disk.create(UNFINISHED)?;
    file.write(0, &bytes)?;
    file.sync()?;
    disk.rename(UNFINISHED, &segment.name)?;
    Ok(disk.sync()?)
}
