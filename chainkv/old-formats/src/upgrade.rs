//! The upgrade in place, of a directory whose history is recorded.

use crate::OldReplica;
use crate::segment::{self, Segment};
use chainkv_core::SegmentFormat;
use chainkv_core::engine::StorageError;
use reprise_host::Disk;

const UNFINISHED: &str = "log.upgrading";

/// Brings a node's directory to the present format, before it boots. It may be interrupted anywhere.
///
/// What needs a conversion is refused unchanged. What is damaged is left for the boot to set aside.
pub fn upgrade(disk: &dyn Disk, random: &mut dyn FnMut() -> u64) -> Result<(), StorageError> {
    if !has_old_segments(disk)? {
        return Ok(());
    }
    let replica = match OldReplica::read(disk) {
        Err(StorageError::Damaged(_)) => return Ok(()),
        read => read?,
    };
    replica.contents().check_history_is_recorded()?;
    // The oldest goes last, since it is the sign that work is left.
    for number in segment::numbers(disk)?.into_iter().rev() {
        let segment = Segment::read(disk, number)?;
        if segment.is_of_format_1() {
            rewrite(disk, &segment, SegmentFormat::keyed(number, [random(), random()]))?;
        }
    }
    Ok(())
}

pub(crate) fn has_old_segments(disk: &dyn Disk) -> Result<bool, StorageError> {
    let Some(&oldest) = segment::numbers(disk)?.first() else { return Ok(false) };
    Ok(Segment::read(disk, oldest)?.is_of_format_1())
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
