//! Reading a request's keys once for all replicas.
//!
//! Before its gateway submits a request, a member looks the keys up in its own state, side by side. It adds
//! what it found to the request, as a [`Command::LookedUp`]. So each cold key is read from one disk in five,
//! and a request that waits for a disk holds up no other.
//!
//! Every replica still executes the commands, and gets the same result whether or not it uses those values.
//! They show the committed state at one index of one series, which has only one history. A replica of that
//! series uses a value only if its memory holds every change since that index, and none is to that key.
//! Whatever it cannot use, it looks up itself.

use super::Store;
use crate::codec::{self, layout};
use crate::command::expiring_ids;
use crate::engine::{StorageError, View};
use crate::job::{self, JobOutput};
use crate::{Command, Entry, Epoch, LineageId};
use alloc::vec::Vec;
use bytes::Bytes;
use reprise_host::{Host, sometimes};

/// The most that is passed on of one value, and of all of a request's. Each byte then goes through five logs.
pub(super) const VALUE_BYTES_MAX: usize = 1 << 10;
const REQUEST_BYTES_MAX: usize = 128 << 10;
/// A request's cold keys are shared among up to this many IO tasks.
const TASKS_MAX: usize = 16;
/// Each IO task is a thread, so their number must be bounded even if the disk hangs.
const UNDER_WAY_MAX: usize = 128;

/// The state that a request's values were found in.
struct Source {
    lineage: LineageId,
    series: Epoch,
    index: u64,
    /// It decides which keys an ID has, and so which key each value belongs to.
    has_old_ids: bool,
}

layout!(struct Source { lineage, series, index, has_old_ids });

/// What is passed on for one key.
enum Value<Front = Bytes> {
    /// Nothing, since the value is long, was not found in time, or is in every replica's memory.
    Withheld,
    Missing,
    /// As much as its command reads, and one more byte if there is one.
    Present(Front),
}

layout!(enum Value { 0: Withheld, 1: Missing, 2: Present(front) });
layout!(enum Value<&'a [u8]> { 0: Withheld, 1: Missing, 2: Present(front) });

impl Value {
    /// For a command that reads `bytes` bytes.
    fn of(value: Option<&[u8]>, bytes: usize) -> Value {
        match value.map(|value| &value[..value.len().min(bytes.saturating_add(1))]) {
            None => Value::Missing,
            Some(front) if front.len() > VALUE_BYTES_MAX => Value::Withheld,
            Some(front) => Value::Present(Bytes::copy_from_slice(front)),
        }
    }
}

/// One request's lookup.
pub(crate) struct Reading {
    source: Source,
    /// One for each key that the commands may read, in their order.
    values: Vec<Value>,
    tasks: usize,
}

/// A key that is in no cache, with its place in [`Reading::values`].
struct Cold {
    place: usize,
    key: Vec<u8>,
    bytes: usize,
}

/// What one IO task has found, by place.
pub(crate) struct Share(Vec<(usize, Value)>);

impl Reading {
    pub(crate) fn is_complete(&self) -> bool {
        self.tasks == 0
    }

    /// Takes what a task has found, which is nothing if it has met damage.
    pub(crate) fn add(&mut self, share: Option<Share>) {
        self.tasks -= 1;
        for (place, value) in share.into_iter().flat_map(|share| share.0) {
            self.values[place] = value;
        }
    }

    /// Adds what has been found to the commands that it was begun for.
    pub(crate) fn append_to(self, commands: &mut Vec<u8>) {
        if self.values.iter().any(|value| !matches!(value, Value::Withheld)) {
            let mut found = Vec::with_capacity(32 + 16 * self.values.len());
            codec::encode(&self.source, &mut found);
            for value in &self.values {
                // The rest count as withheld.
                if found.len() >= REQUEST_BYTES_MAX {
                    break;
                }
                codec::encode(value, &mut found);
            }
            codec::encode(&Command::LookedUp(&found), commands);
        }
    }
}

impl Store {
    /// Begins to look up the keys of a request. Each IO task answers with [`JobOutput::ReadOnce`] and this number.
    pub(crate) fn read_once(
        &mut self,
        host: &mut dyn Host,
        number: u64,
        commands: &[u8],
    ) -> Reading {
        let (table, view) = (&self.table, self.table.view());
        let count = expiring_ids::COUNT_KEY;
        let has_no_count =
            table.remembered(count).is_none() && matches!(view.get_cached(count), Some(None));
        let source = Source {
            lineage: self.log.lineage().id,
            series: self.summary.history.series(),
            index: self.applied().index,
            has_old_ids: !has_no_count,
        };
        let (mut values, mut cold) = (Vec::new(), Vec::new());
        for command in Command::decode_all(commands) {
            command.any_key_read(source.has_old_ids, |key, bytes| {
                let value = if table.has_changed_lately(key) {
                    Value::Withheld
                } else if has_no_count && key == count {
                    Value::Missing
                } else if let Some(value) = table.remembered(key) {
                    Value::of(value, bytes)
                } else if let Some(value) = view.get_cached(key) {
                    Value::of(value.as_deref(), bytes)
                } else {
                    cold.push(Cold { place: values.len(), key: key.into(), bytes });
                    Value::Withheld
                };
                values.push(value);
                false
            });
        }
        let mut tasks = 0;
        let share = cold.len().div_ceil(TASKS_MAX);
        while !cold.is_empty() && self.lookups.for_gateway < UNDER_WAY_MAX {
            let (view, keys) = (view.clone(), cold.split_off(cold.len().saturating_sub(share)));
            job::spawn_io(host, move |_| JobOutput::ReadOnce(number, find(&*view, keys)));
            self.lookups.for_gateway += 1;
            tasks += 1;
        }
        sometimes!(host, tasks > 1, "lookup.side_by_side");
        Reading { source, values, tasks }
    }

    /// To be called for each [`JobOutput::ReadOnce`].
    pub(crate) fn share_read(&mut self) {
        self.lookups.for_gateway -= 1;
        self.lookups.ticks_waited = 0;
    }

    /// The values that an entry carries, if they can be used here once the entries before it are applied.
    fn usable<'a>(&self, entry: &'a Entry) -> Option<(Source, &'a [u8])> {
        let Command::LookedUp(mut found) = Command::decode_all(entry.commands()).last()? else {
            return None;
        };
        let source: Source = codec::take(&mut found)?;
        let is_ours = (source.lineage, source.series)
            == (self.log.lineage().id, self.summary.history.series());
        let is_covered = self.remembers_after <= source.index;
        (is_ours && is_covered).then_some((source, found))
    }

    /// Whether a later entry is likely to need no lookup here.
    pub(super) fn carries_values(&self, entry: &Entry) -> bool {
        self.usable(entry).is_some()
    }

    /// Gives the table what memory and the next entry itself know of that entry's keys.
    pub(super) fn take_carried_values(&mut self, host: &mut dyn Host) {
        let applied = self.applied().index;
        let Some(entry) = self.log.unapplied_after(applied).next() else { return };
        let carried = self.usable(entry).filter(|(source, _)| source.index <= applied);
        sometimes!(host, carried.is_some(), "lookup.carried");
        let (has_old_ids, mut found) = match carried {
            Some((source, found)) => (source.has_old_ids, found),
            None => (self.may_have_old_ids(), &[][..]),
        };
        self.table.forget_given();
        for command in Command::decode_all(entry.commands()) {
            command.any_key_read(has_old_ids, |key, bytes| {
                let value = match codec::take(&mut found).unwrap_or(Value::Withheld) {
                    Value::<&[u8]>::Withheld => None,
                    Value::Missing => Some(None),
                    Value::Present(front) => Some(Some(front)),
                };
                self.table.give(key, bytes, value);
                false
            });
        }
    }
}

/// It stops at a value that is too long to pass on. Others are likely to be as long, and of those a replica
/// reads only as many as it can answer with.
fn find(view: &dyn View, keys: Vec<Cold>) -> Result<Share, StorageError> {
    let mut found = Vec::with_capacity(keys.len());
    for Cold { place, key, bytes } in keys {
        match Value::of(view.get(&key)?.as_deref(), bytes) {
            Value::Withheld => break,
            value => found.push((place, value)),
        }
    }
    Ok(Share(found))
}
