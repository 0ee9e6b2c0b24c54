//! Reading the state for a peer, in chunks, while checkpoints go on changing it.
//!
//! While a view is held its files stay, and under load the space in use would soon double. So
//! each chunk is read from the latest checkpoint. Before it goes on to new keys, it repeats the
//! keys already sent that the log has written to since. The sender thus needs no memory of the
//! transfer: the [`Cursor`] and the log are enough, and any replica has both.

use super::log::Log;
use super::segments::{LogRange, ReadError};
use super::summary::{Owner, Summary};
use super::{Store, replies};
use crate::codec::layout;
use crate::engine::{Change, StorageError, View};
use crate::{Command, Entry, Position, RequestId, Settings, codec};
use alloc::collections::BTreeSet;
use alloc::sync::Arc;
use alloc::vec::Vec;
use bytes::Bytes;
use reprise_host::{Disk, Host, buggify, sometimes};

/// However small checkpoints are, a job may write this much of a snapshot. Less would make a
/// rebuild crawl.
const WRITE_BYTES_MIN: u64 = 2 << 10;
/// One chunk looks through up to this many times its size of log, which mostly names keys that have
/// not been sent yet, or names one key many times.
const LOG_BYTES_PER_BYTE: u64 = 4;

/// How far a snapshot has got. The receiver holds exactly the keys before `next_key`. Each value is
/// from some checkpoint no later than `newest`, and reflects every entry up to `log_index`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cursor {
    /// `None` once every key has been sent.
    pub next_key: Option<Bytes>,
    /// The last entry whose keys have been sent again.
    pub log_index: u64,
    /// How many of the next entry's keys have been too.
    pub keys_done: usize,
    /// The checkpoint that the last chunk was read from.
    pub newest: Position,
    /// The size of all chunks so far.
    pub bytes: u64,
}

layout!(struct Cursor { next_key, log_index, keys_done, newest, bytes });

impl Default for Cursor {
    fn default() -> Cursor {
        let (next_key, newest) = (Some(Bytes::new()), Position::default());
        Cursor { next_key, log_index: 0, keys_done: 0, newest, bytes: 0 }
    }
}

impl Cursor {
    pub(crate) fn has_begun(&self) -> bool {
        self.next_key.as_ref().is_none_or(|key| !key.is_empty())
    }

    /// Whether the receiver holds exactly the checkpoint `newest`.
    pub(crate) fn is_complete(&self) -> bool {
        self.next_key.is_none() && self.log_index == self.newest.index
    }
}

/// Part of a snapshot. A key may come again in a later chunk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunk {
    /// Whether the snapshot starts from nothing here, so that earlier chunks are void.
    pub is_first: bool,
    /// Keys to set or delete.
    pub changes: Vec<Change>,
    /// Where these leave the receiver.
    pub next: Cursor,
    /// The encoded position, sessions and chain, if the snapshot is then complete.
    pub summary: Option<Bytes>,
    /// The size of the sender's file, for showing progress.
    pub total_bytes: u64,
    /// The size of the changes that repeat keys.
    pub repeated_bytes: u64,
    /// The weight of the log that was searched for those keys.
    pub log_bytes: u64,
}

layout!(struct Chunk { is_first, changes, next, summary, total_bytes, repeated_bytes, log_bytes });

impl Chunk {
    /// Whether it holds as much as one checkpoint should.
    pub(crate) fn is_full(&self, settings: &Settings) -> bool {
        self.changes.len() as u64 >= settings.checkpoint_keys
            || self.changes.iter().map(weight).sum::<u64>()
                >= settings.checkpoint_bytes.max(WRITE_BYTES_MIN)
    }

    /// Adds the chunk that follows.
    pub(crate) fn extend(&mut self, next: Chunk) {
        assert!(self.summary.is_none() && !next.is_first, "chunks come in order");
        self.changes.extend(next.changes);
        (self.next, self.summary) = (next.next, next.summary);
    }
}

fn weight((key, value): &Change) -> u64 {
    (key.len() + value.as_ref().map_or(0, Bytes::len)) as u64
}

/// One chunk, to be read by an IO task.
pub(crate) struct Outgoing {
    view: Arc<dyn View>,
    owner: Owner,
    cursor: Cursor,
    /// The entries after the cursor's, if the view is newer than that.
    log: Option<LogRange>,
    limit: u64,
    log_bytes: u64,
}

impl Store {
    /// Whether the log can bring a peer that has reached this cursor up to date.
    pub(crate) fn can_resume(&self, cursor: &Cursor) -> bool {
        let log: &Log = &self.log;
        log.base().index <= cursor.log_index && log.contains(cursor.newest)
    }

    /// The chunk after a cursor that [`Store::can_resume`], or else the first. The task that reads
    /// it holds a view.
    pub(crate) fn outgoing(&mut self, host: &mut dyn Host, after: Option<Cursor>) -> Outgoing {
        let (newest, chunk_bytes) = (self.checkpoint, self.config.settings.chunk_bytes);
        let cursor = after.unwrap_or(Cursor { log_index: newest.index, ..Cursor::default() });
        assert!(cursor.log_index <= newest.index && cursor.newest.index <= newest.index);
        let short = buggify!(host, "snapshot.short_chunk");
        let limit = chunk_bytes.min(if short { 2_048 } else { u64::MAX });
        let reads_log = cursor.log_index < newest.index
            && !(cursor.next_key.is_some() && buggify!(host, "snapshot.stays"));
        sometimes!(host, reads_log, "snapshot.moves_on");
        let log = reads_log.then(|| self.log.range(cursor.log_index, LOG_BYTES_PER_BYTE * limit));
        let (view, owner) = (self.acquire_view(), Owner::of(&self.config));
        Outgoing { view, owner, cursor: Cursor { newest, ..cursor }, log, limit, log_bytes: 0 }
    }
}

impl Outgoing {
    pub(crate) fn log_index(&self) -> u64 {
        self.cursor.log_index
    }

    /// About `limit` bytes. The log comes first, since a copy that cannot keep up with it never
    /// ends.
    pub(crate) fn read(mut self, disk: &dyn Disk) -> Result<Chunk, ReadError> {
        let (is_first, mut changes, mut size) = (!self.cursor.has_begun(), Vec::new(), 0);
        let (log, summary) = (self.log.take(), Summary::decode(self.view.summary(), self.owner)?);
        let is_up_to_date = match log {
            Some(log) => {
                self.repeat_written_keys(&log.read(disk)?, &summary, &mut changes, &mut size)?
            }
            None => true,
        };
        let Outgoing { view, mut cursor, limit, log_bytes, .. } = self;
        let repeated_bytes = size;
        if let Some(first) = cursor.next_key.take_if(|_| is_up_to_date && size < limit) {
            view.scan(&first, &mut |key, value| {
                assert!(key >= &first[..], "a scan goes forwards");
                let change = (Bytes::copy_from_slice(key), Some(Bytes::copy_from_slice(value)));
                size += weight(&change);
                changes.push(change);
                cursor.next_key = (size >= limit).then(|| [key, &[0]].concat().into());
                size < limit
            })?;
        }
        assert!(size - changes.last().map_or(0, weight) < limit, "a chunk is cut off at its limit");
        cursor.bytes += size;
        let summary = cursor.is_complete().then(|| {
            let mut bytes = Vec::new();
            codec::encode(&summary, &mut bytes);
            bytes.into()
        });
        let total_bytes = view.file_bytes();
        Ok(Chunk {
            is_first,
            changes,
            next: cursor,
            summary,
            total_bytes,
            repeated_bytes,
            log_bytes,
        })
    }

    /// Adds the present values of the keys that the peer holds and that these entries may have
    /// written. Returns whether that reached the view's checkpoint.
    fn repeat_written_keys(
        &mut self,
        entries: &[Entry],
        summary: &Summary,
        changes: &mut Vec<Change>,
        size: &mut u64,
    ) -> Result<bool, StorageError> {
        let (cursor, mut repeated) = (&mut self.cursor, BTreeSet::new());
        for entry in entries.iter().take((cursor.newest.index - cursor.log_index) as usize) {
            let mut keys = Vec::new();
            for command in Command::decode_all(entry.commands()) {
                command.for_each_key_written(|key| keys.push(Bytes::copy_from_slice(key)));
            }
            // A later request on its lane will have the replies sent again. This key comes last, so
            // that leaving it out does not change what `keys_done` counts.
            let is_last = |request: &RequestId| {
                summary.used_lane(*request).is_none_or(|lane| lane.sequence <= request.sequence)
            };
            keys.extend(entry.request().filter(is_last).map(|it| replies::key(it).into()));
            let share = entry.weight().div_ceil(keys.len().max(1) as u64);
            for key in keys.drain(..).skip(cursor.keys_done) {
                if *size >= self.limit {
                    return Ok(false);
                }
                cursor.keys_done += 1;
                self.log_bytes += share;
                let is_held = cursor.next_key.as_ref().is_none_or(|next| key < *next);
                if is_held && repeated.insert(key.clone()) {
                    let value = self.view.get(&key)?;
                    changes.push((key, value));
                    *size += changes.last().map_or(0, weight);
                }
            }
            (cursor.log_index, cursor.keys_done) = (cursor.log_index + 1, 0);
        }
        Ok(cursor.log_index == cursor.newest.index)
    }
}
