//! Reading the engine without waiting for the disk. Before commands are carried out, an IO task
//! looks up those of their keys that are not in memory, and the table keeps what it found.
//!
//! Most entries need none, since they carry their values; see `read_once.rs`.
//!
//! A lookup keeps only as much of each value as its command needs, and stops keeping long ones once
//! it has a few megabytes, or stops altogether after a given number of pages. A read is then answered in part. An entry is applied as a whole, so it
//! gets further rounds, until a trial run finds all that it needs in memory.

use super::key::Key;
use super::trial::Trial;
use super::values::Values;
use super::{Store, replies};
use crate::command::{self, VALUES_BYTES_MAX, WHOLE, expiring_ids};
use crate::engine::{StorageError, View};
use crate::job::{self, JobOutput};
use crate::{Command, Entry, Position, codec};
use alloc::vec::Vec;
use bytes::Bytes;
use reprise_host::{Host, buggify, sometimes};

/// A lookup keeps this much of any value, in case another command wants it.
const SHORT_BYTES: usize = 256;
/// It passes over keys of which more is needed, once it holds this much of such values.
const LONG_BYTES_MAX: usize = 2 << 20;
/// A value takes one more read of the disk for each this many bytes.
const PAGE_BYTES: usize = 4 << 10;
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
    /// How many of them are for the next entry to be applied.
    pub(super) for_writes: usize,
    /// How many more there are for requests that have yet to be submitted; see `read_once.rs`.
    pub(super) for_gateway: usize,
    /// The index that had been applied when the last round of those began.
    pub(super) last_round: Option<u64>,
    /// Ticks since one ended, or since there was none.
    pub(super) ticks_waited: u64,
    /// The index that had been applied when a lookup for entries last met damage.
    failed_at: Option<u64>,
    /// Whether that was since the last tick, so that it is too soon to try again.
    is_resting: bool,
}

/// The output of a lookup.
pub(crate) struct Found {
    /// The checkpoint that was read.
    of: Position,
    values: Result<Values, StorageError>,
    /// About how many pages that took.
    pub(crate) pages: usize,
}

/// What checkpoints have saved of a read's keys while it was being looked up. Without that, a lookup that
/// takes longer than a checkpoint would be out of date every time.
pub(crate) struct SavedSince {
    /// The last checkpoint that it covers.
    to: Position,
    values: Values,
}

impl Found {
    pub(crate) fn with(mut self, since: SavedSince) -> Found {
        if let Ok(found) = &mut self.values {
            found.replace(since.values);
        }
        Found { of: since.to, ..self }
    }
}

/// A key to look up.
pub(crate) struct Wanted {
    key: Key,
    /// How much of its value is needed.
    bytes: usize,
    /// Whether it belongs to a read's first command, which must be answered.
    is_required: bool,
}

impl Wanted {
    fn new((key, bytes): (Key, usize)) -> Wanted {
        Wanted { key, bytes, is_required: false }
    }
}

impl Store {
    /// Whether these encoded commands need a key that is not in memory.
    pub(crate) fn lacks(&self, commands: &[u8]) -> bool {
        let is_lacking = |key: &[u8], bytes| self.table.in_memory(key, bytes).is_none();
        let has_old_ids = self.may_have_old_ids();
        Command::decode_all(commands).any(|command| command.any_key_read(has_old_ids, is_lacking))
    }

    /// Whether an earlier format may have recorded IDs, among which each new one must be looked up.
    pub(super) fn may_have_old_ids(&self) -> bool {
        self.table.in_memory(expiring_ids::COUNT_KEY, WHOLE) != Some(None)
    }

    pub(crate) fn can_look_up(&self) -> bool {
        self.lookups.under_way < UNDER_WAY_MAX
    }

    /// Adds the keys that these commands need of the engine. Those found earlier are among them,
    /// since they may be gone by the time the rest have come.
    /// Stops before a command that would bring them beyond `limit`, and gives its offset.
    pub(crate) fn list_keys(&self, commands: &[u8], limit: usize, keys: &mut Vec<Wanted>) -> usize {
        let (mut rest, has_old_ids) = (commands, self.may_have_old_ids());
        loop {
            let (offset, listed) = (commands.len() - rest.len(), keys.len());
            let Some(command) = codec::take::<Command<'_>>(&mut rest) else {
                return commands.len();
            };
            command.any_key_read(has_old_ids, |key, bytes| {
                if !self.table.has_changed(key) {
                    let key = Key::new(key).into_owned();
                    keys.push(Wanted { key, bytes, is_required: offset == 0 });
                }
                false
            });
            if listed > 0 && keys.len() > limit.max(listed) {
                keys.truncate(listed);
                return offset;
            }
        }
    }

    /// Starts an IO task, which answers with `output`. Pass what it found to [`Store::learn`].
    /// Once it has read `pages_max`, it looks up no key that is not required.
    pub(crate) fn look_up(
        &mut self,
        host: &mut dyn Host,
        keys: Vec<Wanted>,
        pages_max: usize,
        output: impl FnOnce(Found) -> JobOutput + Send + 'static,
    ) {
        let (of, view, values) =
            (self.checkpoint, self.table.view().clone(), self.table.no_values());
        let limit = if buggify!(host, "read.short_lookup") { 1 } else { LONG_BYTES_MAX };
        self.lookups.under_way += 1;
        job::spawn_io(host, move |_| {
            let mut pages = 0;
            let values = find(&*view, keys, values, limit, (&mut pages, pages_max));
            output(Found { of, values, pages })
        });
    }

    pub(crate) fn nothing_saved_yet(&self) -> SavedSince {
        SavedSince { to: self.checkpoint, values: self.table.no_values() }
    }

    /// Adds what the checkpoint that is about to end has saved for these commands. If that is more than
    /// one answer could hold, `since` falls behind for good.
    pub(crate) fn note_saved(&self, commands: &[u8], since: &mut SavedSince) {
        let Some(saved) = self.table.unsaved().1.filter(|_| since.to == self.checkpoint) else {
            return;
        };
        let mut overflows = |key: &[u8], _| {
            if let Some(value) = saved.get(key) {
                since.values.insert(
                    Key::new(key).into_owned(),
                    value.map(Bytes::copy_from_slice),
                    WHOLE,
                );
            }
            since.values.weight > 2 * VALUES_BYTES_MAX
        };
        if !Command::decode_all(commands).any(|command| command.any_key_read(true, &mut overflows))
        {
            since.to = self.next_checkpoint;
        }
    }

    /// Returns false if a checkpoint has ended meanwhile, so that the keys must be looked up again.
    pub(crate) fn learn(
        &mut self,
        host: &mut dyn Host,
        found: Found,
    ) -> Result<bool, StorageError> {
        let Some(values) = self.end_lookup(host, found)? else { return Ok(false) };
        self.table.learn(values, self.cache_limit());
        Ok(true)
    }

    fn end_lookup(
        &mut self,
        host: &mut dyn Host,
        found: Found,
    ) -> Result<Option<Values>, StorageError> {
        let lookups = &mut self.lookups;
        (lookups.under_way, lookups.ticks_waited) = (lookups.under_way - 1, 0);
        let is_outdated = found.of != self.checkpoint;
        sometimes!(host, is_outdated, "lookup.outdated");
        Ok(Some(found.values?).filter(|_| !is_outdated))
    }

    fn cache_limit(&self) -> usize {
        (self.config.settings.cache_bytes / CACHE_DIVISOR) as usize
    }

    /// Whether the next entry has its keys in memory. If not, a lookup for it is under way.
    pub(super) fn look_up_next(&mut self, host: &mut dyn Host) -> bool {
        if self.lookups.for_writes > 0 || self.lookups.is_resting {
            return false;
        }
        self.take_carried_values(host);
        let (applied, mut keys) = (Some(self.applied().index), self.wanted_by_next());
        if keys.is_empty() {
            return true;
        }
        let is_further = core::mem::replace(&mut self.lookups.last_round, applied) == applied;
        sometimes!(host, is_further, "lookup.further_round");
        if !is_further {
            self.table.release(self.cache_limit());
        }
        keys.iter_mut().for_each(|wanted| wanted.is_required = false);
        let share = keys.len().div_ceil(WRITE_TASKS).max(TASK_KEYS_MIN);
        while !keys.is_empty() {
            sometimes!(host, self.lookups.for_writes > 0, "lookup.shared_out");
            self.lookups.for_writes += 1;
            self.look_up(
                host,
                keys.split_off(keys.len().saturating_sub(share)),
                usize::MAX,
                JobOutput::WritesLookedUp,
            );
        }
        false
    }

    /// The keys for another round of lookups, if the next entry needs one.
    fn wanted_by_next(&self) -> Vec<Wanted> {
        let (applied, mut keys) = (self.applied().index, Vec::new());
        let mut entries = self.log.unapplied_after(applied);
        let Some(Entry::Request { request, commands }) = entries.next() else { return keys };
        // A retry is not executed, but answered again.
        if let Some(lane) = self.summary.used_lane(*request)
            && lane.sequence == request.sequence
        {
            let key = lane.has_long_replies.then(|| replies::key(*request));
            let key = key.filter(|key| self.table.in_memory(key, WHOLE).is_none());
            keys.extend(key.map(|key| Wanted::new((Key::new(&key).into_owned(), WHOLE))));
            return keys;
        }
        if !self.lacks(commands) {
            return keys;
        }
        if self.lookups.last_round == Some(applied) {
            let mut trial = Trial::of(&self.table);
            command::write(&mut trial, commands, &mut Vec::new()).expect("it reads only memory");
            return trial.missed.into_inner().into_iter().map(Wanted::new).collect();
        }
        // Entries that have yet to commit are looked up too, which hides the wait behind their
        // syncs.
        self.list_keys(commands, usize::MAX, &mut keys);
        while let Some(later) = entries.next().filter(|_| keys.len() < WRITE_KEYS) {
            if !self.carries_values(later) {
                self.list_keys(later.commands(), usize::MAX, &mut keys);
            }
        }
        keys.retain(|wanted| !self.table.is_given(&wanted.key, wanted.bytes));
        keys
    }

    pub(crate) fn writes_looked_up(
        &mut self,
        host: &mut dyn Host,
        found: Found,
    ) -> Result<(), StorageError> {
        self.lookups.for_writes -= 1;
        if found.values.is_err() {
            (self.lookups.failed_at, self.lookups.is_resting) = (Some(self.applied().index), true);
        }
        if let Some(values) = self.end_lookup(host, found)? {
            self.table.hold(values);
        }
        Ok(())
    }

    /// Whether damage holds up the next entry. To skip it, or to fail it, would make replicas differ.
    pub(crate) fn cannot_apply(&self) -> bool {
        self.lookups.failed_at == Some(self.applied().index)
    }

    /// How many lookups are waiting for the disk.
    pub(crate) fn lookups_under_way(&self) -> usize {
        self.lookups.under_way + self.lookups.for_gateway
    }

    /// Whether any lookup holds a view of the engine.
    pub(super) fn is_looking_up(&self) -> bool {
        self.lookups_under_way() > 0
    }

    /// To be called at each tick. Returns whether lookups have stood still since the last.
    pub(crate) fn tick_lookups(&mut self) -> bool {
        self.lookups.is_resting = false;
        self.lookups.ticks_waited += u64::from(self.is_looking_up());
        self.lookups.ticks_waited > 1
    }
}

fn find(
    view: &dyn View,
    keys: Vec<Wanted>,
    mut values: Values,
    limit: usize,
    (pages, pages_max): (&mut usize, usize),
) -> Result<Values, StorageError> {
    let mut long_bytes = 0;
    for Wanted { key, bytes, is_required } in keys {
        if *pages >= pages_max && !is_required {
            break;
        }
        // A command that reads more than it may is refused without a look at its other keys.
        let has_room = long_bytes < if is_required { VALUES_BYTES_MAX } else { limit };
        if (bytes <= SHORT_BYTES || has_room) && values.get(&Key::new(&key), bytes).is_none() {
            let value = view.get(&key)?;
            *pages += 1 + value.as_ref().map_or(0, |value| value.len() / PAGE_BYTES);
            let kept = values.insert(key, value, bytes.max(SHORT_BYTES));
            long_bytes += if bytes > SHORT_BYTES { kept } else { 0 };
        }
    }
    Ok(values)
}
