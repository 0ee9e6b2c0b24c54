//! Reading the engine without waiting for the disk. Before commands are carried out, an IO task
//! looks up those of their keys that are not in memory, and the table keeps what it found.
//!
//! That changes no result. If a key is missing from memory all the same, the table reads the
//! engine.

use super::Store;
use super::key::Key;
use super::table::Values;
use crate::engine::{StorageError, View};
use crate::job::{self, JobOutput};
use crate::{Command, Entry, Position, codec};
use alloc::vec::Vec;
use reprise_host::{Host, buggify, sometimes};

/// A lookup ends once it holds this much. A request that needs more reads the rest in its handler.
const WEIGHT_MAX: usize = 2 << 20;
/// What a key in memory weighs beyond its bytes.
const KEY_WEIGHT: usize = 96;
/// What has been found is kept, up to this fraction of `cache_bytes`.
const CACHE_DIVISOR: u64 = 32;
/// Each IO task is a thread, so their number must be bounded even if the disk hangs.
const UNDER_WAY_MAX: usize = 32;
/// One round of lookups serves as many entries as bring it to this many keys.
const WRITE_KEYS: usize = 1_024;
/// A round's keys are shared among up to this many IO tasks, which wait for the disk side by side.
const WRITE_TASKS: usize = 24;
/// A task is not worth starting for fewer keys.
const TASK_KEYS_MIN: usize = 16;

#[derive(Default)]
pub(super) struct Lookups {
    under_way: usize,
    /// How many of them are for the next entry to be applied, and what those that ended have found.
    pub(super) for_writes: usize,
    found_for_writes: Option<Found>,
    /// Whether that entry has just had its lookup.
    pub(super) next_is_looked_up: bool,
    /// Ticks since one ended, or since there was none.
    ticks_waited: u64,
}

/// The output of a lookup.
pub(crate) struct Found {
    /// The checkpoint that was read.
    of: Position,
    values: Result<(Values, usize), StorageError>,
}

impl Found {
    /// Both parts of one round, which read the same checkpoint.
    fn merge(self, other: Found) -> Found {
        let values = self.values.and_then(|(mut values, weight)| {
            let (more, more_weight) = other.values?;
            values.extend(more);
            Ok((values, weight + more_weight))
        });
        Found { of: self.of, values }
    }
}

impl Store {
    /// Whether these encoded commands need a key that is not in memory.
    pub(crate) fn lacks(&self, commands: &[u8]) -> bool {
        Command::decode_all(commands).any(|it| it.any_key_read(|key| !self.table.knows(key)))
    }

    pub(crate) fn can_look_up(&self) -> bool {
        self.lookups.under_way < UNDER_WAY_MAX
    }

    /// Adds the keys that these commands need of the engine. Those found earlier are among them,
    /// since they may be gone by the time the rest have come.
    /// Stops before a command that would bring them beyond `limit`, and gives its offset.
    pub(crate) fn list_keys(&self, commands: &[u8], limit: usize, keys: &mut Vec<Key>) -> usize {
        let mut rest = commands;
        loop {
            let (offset, listed) = (commands.len() - rest.len(), keys.len());
            let Some(command) = codec::take::<Command<'_>>(&mut rest) else {
                return commands.len();
            };
            command.any_key_read(|key| {
                keys.extend((!self.table.has_changed(key)).then(|| Key::new(key).into_owned()));
                false
            });
            if listed > 0 && keys.len() > limit.max(listed) {
                keys.truncate(listed);
                return offset;
            }
        }
    }

    /// Starts an IO task, which answers with `output`. Pass what it found to [`Store::learn`].
    pub(crate) fn look_up(
        &mut self,
        host: &mut dyn Host,
        keys: Vec<Key>,
        output: impl FnOnce(Found) -> JobOutput + Send + 'static,
    ) {
        let (of, view, values) =
            (self.checkpoint, self.table.view().clone(), self.table.no_values());
        let limit = if buggify!(host, "read.short_lookup") { 1 } else { WEIGHT_MAX };
        self.lookups.under_way += 1;
        job::spawn_io(host, move |_| {
            output(Found { of, values: find(&*view, keys, values, limit) })
        });
    }

    /// Returns false if a checkpoint has ended meanwhile, so that the keys must be looked up again.
    pub(crate) fn learn(
        &mut self,
        host: &mut dyn Host,
        found: Found,
    ) -> Result<bool, StorageError> {
        let lookups = &mut self.lookups;
        (lookups.under_way, lookups.ticks_waited) = (lookups.under_way - 1, 0);
        lookups.next_is_looked_up = false;
        let (values, weight) = found.values?;
        if found.of != self.checkpoint {
            sometimes!(host, "lookup.outdated");
            return Ok(false);
        }
        let limit = self.config.settings.cache_bytes / CACHE_DIVISOR;
        self.table.learn(values, weight, limit as usize);
        Ok(true)
    }

    /// Whether the next entry has its keys in memory. If not, a lookup for it is under way.
    pub(super) fn look_up_next(&mut self, host: &mut dyn Host) -> bool {
        if self.lookups.for_writes > 0 {
            return false;
        }
        // Entries that have yet to commit are looked up too, which hides the wait behind their
        // syncs.
        let mut entries = self.log.unapplied_after(self.applied().index);
        let next = entries.next().map_or(&[][..], Entry::commands);
        if core::mem::take(&mut self.lookups.next_is_looked_up) || !self.lacks(next) {
            return true;
        }
        let mut keys = Vec::new();
        self.list_keys(next, usize::MAX, &mut keys);
        while let Some(later) = entries.next().filter(|_| keys.len() < WRITE_KEYS) {
            self.list_keys(later.commands(), usize::MAX, &mut keys);
        }
        drop(entries);
        let share = keys.len().div_ceil(WRITE_TASKS).max(TASK_KEYS_MIN);
        while !keys.is_empty() {
            sometimes!(host, self.lookups.for_writes > 0, "lookup.shared_out");
            self.lookups.for_writes += 1;
            self.look_up(
                host,
                keys.split_off(keys.len().saturating_sub(share)),
                JobOutput::WritesLookedUp,
            );
        }
        false
    }

    pub(crate) fn writes_looked_up(
        &mut self,
        host: &mut dyn Host,
        found: Found,
    ) -> Result<(), StorageError> {
        self.lookups.for_writes -= 1;
        // A round's results are cached together, so that one part cannot evict another.
        let found = match self.lookups.found_for_writes.take() {
            Some(earlier) => earlier.merge(found),
            None => found,
        };
        if self.lookups.for_writes > 0 {
            self.lookups.under_way -= 1;
            self.lookups.found_for_writes = Some(found);
        } else {
            self.lookups.next_is_looked_up = self.learn(host, found)?;
        }
        Ok(())
    }

    /// Tells one round of lookups for entries from the next, while one is under way.
    pub(crate) fn lookup_round(&self) -> Option<u64> {
        (self.lookups.for_writes > 0).then_some(self.applied().index)
    }

    /// Whether any lookup holds a view of the engine.
    pub(super) fn is_looking_up(&self) -> bool {
        self.lookups.under_way > 0
    }

    /// To be called at each tick. Returns whether lookups have stood still since the last.
    pub(crate) fn tick_lookups(&mut self) -> bool {
        self.lookups.ticks_waited += u64::from(self.is_looking_up());
        self.lookups.ticks_waited > 1
    }
}

fn find(
    view: &dyn View,
    keys: Vec<Key>,
    mut values: Values,
    limit: usize,
) -> Result<(Values, usize), StorageError> {
    let mut weight = 0;
    for key in keys {
        if weight < limit && !values.contains_key(&key) {
            let value = view.get(&key)?;
            weight += KEY_WEIGHT + key.len() + value.as_ref().map_or(0, |value| value.len());
            values.insert(key, value);
        }
    }
    Ok((values, weight))
}
