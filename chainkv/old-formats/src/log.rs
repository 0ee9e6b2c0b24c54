//! Replays the batches of a log, and changes no file.

use crate::segment::{self, Segment};
use chainkv_core::engine::StorageError;
use chainkv_core::{Batch, Chain, Entry, Epoch, Lineage, Position};
use reprise_host::Disk;

#[derive(Default)]
pub(crate) struct Log {
    /// The number of the oldest file that was read.
    pub(crate) first_file: u64,
    batch_number: Option<u64>,
    pub(crate) promised: Epoch,
    pub(crate) lineage: Lineage,
    pub(crate) blank: bool,
    /// The position after which it begins.
    base: Position,
    pub(crate) last: Position,
    /// Each START after `base`, with its index.
    pub(crate) starts: Vec<(u64, Chain)>,
    /// The entries after the checkpoint.
    pub(crate) unapplied: Vec<Entry>,
    /// Where reading stopped, if durable batches may follow.
    pub(crate) damage: Option<String>,
    /// Where it stopped otherwise, if bytes follow.
    pub(crate) torn_end: Option<String>,
}

impl Log {
    /// If a file is lost, reads up to the gap. Nothing beyond one is ever replayed.
    pub(crate) fn read(disk: &dyn Disk, checkpoint: Position) -> Result<Log, StorageError> {
        let mut runs = segment::runs(disk)?;
        let why = match Log::read_run(disk, &runs.next().unwrap_or_default(), checkpoint) {
            Err(StorageError::Damaged(why)) => why,
            newest => return newest,
        };
        let mut older = runs.map(|run| Log::read_run(disk, &run, checkpoint));
        let sound = older.find(|log| !matches!(log, Err(StorageError::Damaged(_))));
        let log = match sound {
            Some(log) => log?,
            None => Log { lineage: Lineage::UNRECORDED, ..Log::read_files(disk, &[], checkpoint)? },
        };
        Ok(Log { damage: Some(why), ..log })
    }

    /// Leaves out the files that the checkpoint covers, if the log is damaged.
    fn read_run(
        disk: &dyn Disk,
        numbers: &[u64],
        checkpoint: Position,
    ) -> Result<Log, StorageError> {
        let whole = Log::read_files(disk, numbers, checkpoint);
        if whole.as_ref().map_or_else(StorageError::is_damage, |log| log.damage.is_some()) {
            for (first, &number) in numbers.iter().enumerate().rev() {
                let segment = Segment::read(disk, number)?;
                let mut batches = segment.batches()?.0.into_iter().map(Batch::from);
                if batches.any(|batch| batch.after.index <= checkpoint.index) {
                    return Log::read_files(disk, &numbers[first..], checkpoint);
                }
            }
        }
        whole
    }

    fn read_files(
        disk: &dyn Disk,
        numbers: &[u64],
        checkpoint: Position,
    ) -> Result<Log, StorageError> {
        let first_file = numbers.first().copied().unwrap_or_default();
        let mut log = Log { first_file, blank: true, ..Log::default() };
        'files: for number in numbers {
            let segment = Segment::read(disk, *number)?;
            let (batches, end) = segment.batches()?;
            for batch in batches.into_iter().map(Batch::from) {
                if let Some(last) = log.batch_number.filter(|last| last + 1 != batch.number) {
                    log.damage = Some(format!("the log lacks batch {}", last + 1));
                    break 'files;
                }
                log.replay(batch, checkpoint.index);
            }
            // Only the very last write can have been unsynced.
            let is_torn = || {
                Some(number) == numbers.last() && !segment.may_go_on_after(end, log.batch_number)
            };
            if !segment.ends_at(end) {
                let flaw = if is_torn() { &mut log.torn_end } else { &mut log.damage };
                *flaw = Some(format!("{} has no valid batch at byte {end}", segment.name));
                break;
            }
        }
        if log.base.index > checkpoint.index {
            return Err(StorageError::Damaged(format!(
                "the log begins after {:?}, the checkpoint ends at {checkpoint:?}",
                log.base
            )));
        }
        if log.batch_number.is_none() && checkpoint.index > 0 {
            log.damage.get_or_insert("there is a checkpoint but no log".into());
            (log.lineage, log.blank) = (Lineage::UNRECORDED, false);
        }
        if log.position(checkpoint.index) != Some(checkpoint) {
            log.restart_after(checkpoint);
            log.promised = log.promised.max(checkpoint.epoch);
        }
        Ok(log)
    }

    pub(crate) fn position(&self, index: u64) -> Option<Position> {
        let start = self.starts.iter().rfind(|start| start.0 <= index);
        let epoch = start.map_or(self.base.epoch, |(_, chain)| chain.epoch);
        (self.base.index..=self.last.index).contains(&index).then_some(Position { epoch, index })
    }

    fn replay(&mut self, batch: Batch<Vec<Entry>>, checkpoint: u64) {
        let Batch { number, promised, lineage, blank, after, entries, .. } = batch;
        self.batch_number = Some(number);
        (self.promised, self.lineage, self.blank) = (promised, lineage, blank);
        if self.position(after.index) == Some(after) {
            self.unapplied.truncate(after.index.saturating_sub(checkpoint) as usize);
            self.starts.retain(|start| start.0 <= after.index);
            self.last = after;
        } else {
            self.restart_after(after);
        }
        for entry in entries {
            self.last = entry.position_after(self.last);
            if let Entry::Start(chain) = &entry {
                self.starts.push((self.last.index, chain.clone()));
            }
            if self.last.index > checkpoint {
                self.unapplied.push(entry);
            }
        }
    }

    /// A snapshot has made every entry so far void.
    fn restart_after(&mut self, snapshot: Position) {
        (self.base, self.last) = (snapshot, snapshot);
        self.starts.clear();
        self.unapplied.clear();
    }
}
