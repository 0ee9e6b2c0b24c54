//! Crash points: the places in a sequence of disk calls at which a power loss can give a distinct
//! result. This file names them, and lets a fault wait for one.
//!
//! Only syncs and changes of names are crash points. A power loss between two writes adds nothing,
//! since one just before the next sync can leave the same state by dropping the later write.

use super::power_loss::{HEADER_SECTORS, SECTOR};
use super::{Drive, FileSystem, SyncPoint};
use crate::DiskPoint;
use crate::digest::hash_bytes;
use crate::luck::mix;
use reprise_host::Span;
use reprise_plan::CrashPoint;

/// A fault that waits for a call, and how many such calls it has yet to let pass.
pub(crate) struct AwaitedCall {
    pub fault: usize,
    pub call: String,
    pub skip: u32,
}

impl AwaitedCall {
    /// Counts a call, and returns whether it is the one.
    pub(super) fn is_reached_by(&mut self, call: &str) -> bool {
        (self.call == call || self.call == CrashPoint::ANY_CALL)
            && self.skip.checked_sub(1).map(|fewer| self.skip = fewer).is_none()
    }
}

impl Drive {
    /// Comes before a sync or a change of names. The process may die here. Returns whether there is
    /// anything to report.
    #[inline]
    pub(super) fn reach_call(&mut self, describe: &dyn Fn() -> String) -> bool {
        let is_wanted = self.device_faults.reports_points
            || self.instructions.awaited_call.is_some()
            || !self.device_faults.aimed_kills.is_empty();
        is_wanted && !self.is_cut() && self.reach_named_call(without_numbers(&describe()))
    }

    fn reach_named_call(&mut self, call: String) -> bool {
        let is_reached = |it: &mut AwaitedCall| it.is_reached_by(&call);
        let aimed = || self.device_faults.aimed_kills.extract_if(.., is_reached).next();
        if let Some(awaited) = self.instructions.awaited_call.take_if(is_reached).or_else(aimed) {
            self.report.reached_crash_point = Some(awaited.fault);
            self.cut();
            return true;
        }
        if self.device_faults.reports_points {
            let point = self.files.point(hash_bytes(call.as_bytes()));
            let is_sync = call.starts_with("sync");
            self.report.points.push(DiskPoint { call: Some(call), is_sync, ..point });
        }
        self.device_faults.reports_points
    }

    /// The point just before a background sync ends.
    pub fn point_before_end_of(&mut self, sync: SyncPoint, at: Span) -> DiskPoint {
        // There are thousands of these in a run, so the name is not copied to remove its numbers.
        let name = self.name_of(sync);
        let stem = hash_bytes(name.as_bytes().split(u8::is_ascii_digit).next().unwrap_or_default());
        DiskPoint { at, ..self.files.point(stem) }
    }
}

impl FileSystem {
    fn point(&mut self, name_hash: u64) -> DiskPoint {
        self.recount();
        let (mut unsynced, mut files) = (self.unsynced.len(), 0u64);
        for inode in self.touched.iter().filter_map(|&ino| self.inodes[ino].as_deref()) {
            unsynced += inode.unsynced_count();
            // Files keep their headers at the start, so places there are told apart.
            let place = inode.first_overwritten().map_or(0, |offset| match offset % SECTOR {
                0 => 1 + HEADER_SECTORS.saturating_sub(offset / SECTOR),
                _ => 1,
            });
            files |= 1 << place | u64::from(inode.unsynced_count() > 1) << 63;
        }
        let shape = mix(mix(name_hash, self.unsynced.len().min(2) as u64), files);
        DiskPoint { at: Span::ZERO, call: None, is_sync: true, unsynced, shape }
    }
}

/// Puts `#` for each number, whether decimal or hexadecimal.
pub(super) fn without_numbers(call: &str) -> String {
    let mut result = String::with_capacity(call.len());
    for piece in call.split_inclusive(|it: char| !it.is_ascii_alphanumeric()) {
        let word = piece.trim_end_matches(|it: char| !it.is_ascii_alphanumeric());
        match word.find(|it: char| it.is_ascii_digit()) {
            None => result.push_str(piece),
            Some(digit) => {
                let is_hexadecimal = word.bytes().all(|it| it.is_ascii_hexdigit());
                result.extend([&word[..if is_hexadecimal { 0 } else { digit }], "#"]);
                result.push_str(&piece[word.len()..]);
            }
        }
    }
    result
}

#[cfg(test)]
mod tests {
    use super::without_numbers;

    #[test]
    fn calls_that_differ_only_in_numbers_have_one_name() {
        assert_eq!(without_numbers("sync log.00017"), "sync log.#");
        assert_eq!(without_numbers("rename a9f0-01.tmp to wal3"), "rename #-#.tmp to wal#");
        assert_eq!(without_numbers("sync the directory"), "sync the directory");
    }
}
