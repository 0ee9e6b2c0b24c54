//! Writes what a directory of an earlier format held into one of the present format.

use super::segment_format::{SegmentFormat, segment_name};
use super::summary::{Owner, Summary};
use super::{Batch, Catalog, directory, version};
use crate::command::{RESERVED_PREFIX, expiring_ids};
use crate::engine::{FileId, Keys, StorageError};
use crate::{Command, Config, Entry, Epoch, Lineage, Position};
use alloc::collections::BTreeSet;
use alloc::format;
use alloc::sync::Arc;
use alloc::vec::Vec;
use bytes::Bytes;
use reprise_host::{Disk, DiskError};

/// All that a replica stores, in no particular format.
pub struct Contents<'a> {
    /// The keys of its checkpoint.
    pub keys: &'a dyn Keys,
    /// The rest of its checkpoint.
    pub summary: &'a Summary,
    /// The entries after the checkpoint, committed or not.
    pub entries: &'a [Entry],
    /// Its promise.
    pub promised: Epoch,
    /// The history that its positions belong to.
    pub lineage: Lineage,
    /// Whether its disk is blank.
    pub blank: bool,
}

impl Contents<'_> {
    /// Where the log ends.
    pub fn last_position(&self) -> Position {
        Entry::end_of(self.entries, self.summary.applied)
    }

    /// Fails, and names the remedy, if only an operator can say which history this is.
    pub fn check_history_is_recorded(&self) -> Result<(), StorageError> {
        version::check_history_is_recorded(&self.lineage, self.last_position(), self.blank)
    }

    /// Fills a directory that has no data. The caller must keep nodes off it until this has returned.
    pub(super) fn write(
        &self,
        disk: &Arc<dyn Disk>,
        config: &Config,
        random: &mut dyn FnMut() -> u64,
    ) -> Result<(), StorageError> {
        import_checkpoint(self.keys, self.summary, disk, config, random())?;
        Ok(self.write_log(&**disk, config, random)?)
    }

    /// One batch to a segment. The first is written even if it is empty, for the promise and the lineage.
    fn write_log(
        &self,
        disk: &dyn Disk,
        config: &Config,
        random: &mut dyn FnMut() -> u64,
    ) -> Result<(), DiskError> {
        let Contents { promised, lineage, blank, entries: mut rest, .. } = *self;
        let (mut after, mut frame) = (self.summary.applied, Vec::new());
        for number in 1.. {
            let entries;
            (entries, rest) =
                rest.split_at(Entry::count_within(rest, config.settings.segment_bytes));
            let format = SegmentFormat::keyed(number, [random(), random()]);
            let offset = format.first_offset() as u64;
            Batch { number, promised, lineage, blank, after, entries }
                .encode(&format, offset, &mut frame);
            let file = disk.create(&segment_name(number))?;
            file.write(0, &format.header())?;
            file.write(offset, &frame)?;
            file.sync()?;
            after = Entry::end_of(entries, after);
            if rest.is_empty() {
                break;
            }
        }
        disk.sync()
    }

    /// For contents of format 1, whose first programs let clients store keys that are now the store's
    /// own. Those would be out of reach, or be taken for records of transfers.
    pub fn check_reserved_keys(&self) -> Result<(), StorageError> {
        let mut clients_keys = expiring_ids::other_reserved_keys(self.keys)?;
        let logged = self.entries.iter().map(Entry::commands);
        for command in logged.flat_map(Command::decode_all).filter(Command::names_reserved_key) {
            command.for_each_key_written(|key| match command {
                Command::Delete(_) => drop(BTreeSet::remove(&mut clients_keys, key)),
                _ => clients_keys.extend(key.starts_with(RESERVED_PREFIX).then(|| key.to_vec())),
            });
        }
        let Some(first) = clients_keys.first() else { return Ok(()) };
        Err(StorageError::Foreign(format!(
            "a client stored the key \"{}\", and keys that begin with \"{}\" are now reserved; nothing \
             was changed, so move and delete those keys with the program that stored them. If a later \
             program has run here since, first follow \"Converting format 1\" in \
             docs/chainkv/operating.md, or the earlier one would undo transfers with an ID",
            first.escape_ascii(),
            RESERVED_PREFIX.escape_ascii(),
        )))
    }
}

impl Catalog {
    /// Makes a replica's directory of one that holds only these tables.
    pub(crate) fn write_directory(
        &self,
        disk: &Arc<dyn Disk>,
        config: &Config,
        random: &mut dyn FnMut() -> u64,
    ) -> Result<(), StorageError> {
        let mut engine = self.open(disk, config, random())?;
        directory::adopt_incoming(&**disk, &mut *engine)?;
        let (keys, summary, lineage) = (&*engine.view(), &self.summary, self.lineage);
        let promised = summary.applied.epoch;
        let contents = Contents { keys, summary, entries: &[], promised, lineage, blank: false };
        Ok(contents.write_log(&**disk, config, random)?)
    }
}

/// Gives a directory that has no checkpoint of the present format this one, in one atomic step at
/// the end. It may be repeated, wherever it was interrupted.
pub fn import_checkpoint(
    keys: &dyn Keys,
    summary: &Summary,
    disk: &Arc<dyn Disk>,
    config: &Config,
    random: u64,
) -> Result<(), StorageError> {
    let mut engine = directory::create_imported(disk, config, random)?;
    directory::remove_tables(&**disk, directory::strays(&**disk, &*engine.view())?)?;
    let (summary, settings) = (summary.encode(Owner::of(config)), &config.settings);
    let mut save = |changes| engine.checkpoint(changes, &summary).and_then(|()| engine.merge_all());
    let (mut changes, mut bytes, mut saved) = (Vec::new(), 0, Ok(()));
    let scanned = keys.scan(&[], &mut |key, value| {
        changes.push((Bytes::copy_from_slice(key), Some(Bytes::copy_from_slice(value))));
        bytes += (key.len() + value.len()) as u64;
        if bytes >= settings.checkpoint_bytes || changes.len() as u64 >= settings.checkpoint_keys {
            (bytes, saved) = (0, save(core::mem::take(&mut changes)));
        }
        saved.is_ok()
    });
    if let Err(error) = scanned.and(saved).and_then(|()| save(changes)) {
        // This only frees the space, which the next try would do too.
        let is_new = |name: &str| directory::is_incoming(name) || FileId::from_name(name).is_some();
        _ = directory::remove_where(&**disk, is_new);
        return Err(error);
    }
    directory::adopt_incoming(&**disk, &mut *engine)
}
