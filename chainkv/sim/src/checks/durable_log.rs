//! Follows what each node's log would hold if every unsynced byte were lost. A cursor reads only
//! what is new, which makes it cheap enough to look at every acknowledgement.

use super::seen_requests::SeenRequests;
use crate::model::{Command, Condition, GROUP, Key, Keys, TransferId, Value, parse_integer};
use chainkv_core::{self as core, Batch, Entry, NODES, SegmentFormat, segment_number};
use reprise::{Inspector, NodeId};
use std::collections::VecDeque;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

/// Tells one entry, at one index, from every other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fingerprint(u64);

impl Fingerprint {
    /// `None` for entries that hold no commands.
    pub fn of(index: u64, entry: &Entry<impl AsRef<[u8]>>) -> Option<Fingerprint> {
        let Entry::Request { request, commands } = entry else { return None };
        // Not as the hash's seed: for short input, a change of seed can cancel a change of bytes.
        let words = [xxh3_64(commands.as_ref()), index, request.session, request.sequence];
        Some(Fingerprint(xxh3_64(words.map(u64::to_le_bytes).as_flattened())))
    }
}

#[derive(Default)]
pub struct DurableLogs {
    logs: [Log; NODES],
    seen: SeenRequests,
    buffer: Vec<u8>,
}

#[derive(Default)]
struct Log {
    version: Option<u64>,
    generation: Option<u64>,
    /// The files that have been read, oldest first. The cursor is in the last.
    segments: VecDeque<Segment>,
    /// The files after those, newest first.
    unread: Vec<Segment>,
    /// By index. Those of removed files are kept, but the files do not reach back to them.
    entries: Vec<Option<Fingerprint>>,
    /// The lowest index that has been replaced or removed since this was last taken.
    rewritten_from: Option<u64>,
    /// The size of the commands in its fullest batch, before that batch's last entry.
    fullest_batch: u64,
}

struct Segment {
    number: u64,
    name: String,
    /// `None` until its header is durable.
    format: Option<SegmentFormat>,
    /// The lowest index that one of its batches follows.
    after: u64,
    last_batch: u64,
    end: u64,
}

impl DurableLogs {
    /// The request at an index of a node's log, as of the last [`DurableLogs::follow`].
    pub fn entry(&self, node: NodeId, index: u64) -> Option<Fingerprint> {
        self.ever_at(node, index).filter(|_| self.logs[node.index()].reaches_back_to(index))
    }

    /// The same, even if its file has since been removed.
    pub fn ever_at(&self, node: NodeId, index: u64) -> Option<Fingerprint> {
        self.logs[node.index()].entries.get(index as usize).copied().flatten()
    }

    pub fn last_index(&self, node: NodeId) -> u64 {
        self.logs[node.index()].entries.len().saturating_sub(1) as u64
    }

    /// The number of a node's newest log file, or 0.
    pub fn newest_file(&self, node: NodeId) -> u64 {
        let log = &self.logs[node.index()];
        log.unread.first().or(log.segments.back()).map_or(0, |segment| segment.number)
    }

    /// The sizes of a node's files that lie wholly before `index`, oldest first.
    pub fn sizes_before(&self, node: NodeId, index: u64) -> impl Iterator<Item = u64> {
        let segments = &self.logs[node.index()].segments;
        let needed = segments.iter().rposition(|segment| segment.after < index);
        segments.iter().take(needed.unwrap_or(0)).map(|segment| segment.end)
    }

    /// Where the last batch lies in each of a node's files, oldest first. Its end is the file's.
    pub fn files(&self, node: NodeId) -> impl DoubleEndedIterator<Item = Range<u64>> {
        self.logs[node.index()].segments.iter().map(|segment| segment.last_batch..segment.end)
    }

    /// The commands at an index of a node's log, with their size in bytes.
    pub fn request(&self, node: NodeId, index: u64) -> Option<(u64, &[Option<Command>])> {
        self.seen.sized(index, self.ever_at(node, index)?)
    }

    pub fn fullest_batch(&self, node: NodeId) -> u64 {
        self.logs[node.index()].fullest_batch
    }

    pub fn take_rewritten(&mut self, node: NodeId) -> Option<u64> {
        self.logs[node.index()].rewritten_from.take()
    }

    pub fn seen(&self) -> &SeenRequests {
        &self.seen
    }

    /// Forgets a node's log, so that it is read again from the start.
    pub fn forget(&mut self, node: NodeId) {
        self.logs[node.index()] = Log { rewritten_from: Some(0), ..Log::default() };
    }

    /// Reads whatever has become durable.
    pub fn follow(&mut self, world: &dyn Inspector, node: NodeId) {
        let version = world.disk_version(node);
        if self.logs[node.index()].version.replace(version) == Some(version) {
            return;
        }
        let generation = Some(world.durable_generation(node));
        if self.logs[node.index()].generation != generation {
            self.list_files(world, node);
            self.logs[node.index()].generation = generation;
        }
        self.read_on(world, node);
        if self.logs[node.index()].unread.is_empty() {
            return;
        }
        // A file is often listed before it has a batch. It becomes the cursor's only once it has.
        let mut empty = Vec::new();
        while let Some(next) = self.logs[node.index()].unread.pop() {
            self.logs[node.index()].segments.push_back(next);
            self.read_on(world, node);
            match self.logs[node.index()].segments.pop_back_if(|last| last.end == 0) {
                Some(last) => empty.insert(0, last),
                None => empty.clear(),
            }
        }
        self.logs[node.index()].unread = empty;
    }

    /// Something other than growth happened. Usually it was to another file, or a trim.
    fn list_files(&mut self, world: &dyn Inspector, node: NodeId) {
        let DurableLogs { logs, buffer, .. } = self;
        let log = &mut logs[node.index()];
        let mut still_stands = |segment: &Segment| {
            buffer.clear();
            world.read_durable(node, &segment.name, segment.last_batch, buffer);
            segment.format.is_some_and(|format| format.body(buffer, segment.last_batch).is_some())
        };
        if !log.segments.back().is_some_and(&mut still_stands) {
            log.segments.clear();
            log.rewritten_from = Some(0);
        }
        while log.segments.len() > 1 && !still_stands(&log.segments[0]) {
            log.segments.pop_front();
        }
        let cursor = log.segments.back();
        let names = world.durable_files_from(node, cursor.map_or("", |segment| &segment.name));
        let later = names.into_iter().rev().filter_map(|name| {
            let number = segment_number(&name)?;
            let unread =
                Segment { number, name, format: None, after: u64::MAX, last_batch: 0, end: 0 };
            cursor.is_none_or(|cursor| cursor.number < number).then_some(unread)
        });
        log.unread = later.collect();
    }

    fn read_on(&mut self, world: &dyn Inspector, node: NodeId) {
        let DurableLogs { logs, seen, buffer } = self;
        let Log { segments, entries, rewritten_from, fullest_batch, .. } = &mut logs[node.index()];
        let Some(segment) = segments.back_mut() else { return };
        buffer.clear();
        world.read_durable(node, &segment.name, segment.end, buffer);
        if segment.end == 0 {
            segment.format = SegmentFormat::from_header(buffer, segment.number).ok().flatten();
        }
        let Some(format) = segment.format else { return };
        let mut offset = segment.end.max(format.first_offset() as u64);
        let mut bytes = &buffer[(offset - segment.end) as usize..];
        while let Some((batch, size)) = Batch::decode(bytes, &format, offset) {
            let after = batch.after.index;
            bytes = &bytes[size..];
            segment.after = segment.after.min(after);
            (segment.last_batch, segment.end) = (offset, offset + size as u64);
            offset = segment.end;
            if after + 1 < entries.len() as u64 {
                *rewritten_from = Some(rewritten_from.unwrap_or(u64::MAX).min(after + 1));
            }
            entries.resize(after as usize + 1, None);
            let mut batch_bytes = 0;
            for (index, entry) in (after + 1..).zip(&batch.entries) {
                *fullest_batch = batch_bytes.max(*fullest_batch);
                let fingerprint = Fingerprint::of(index, entry);
                entries.push(fingerprint);
                if let (Some(request), Entry::Request { commands, .. }) = (fingerprint, entry) {
                    batch_bytes += commands.len() as u64;
                    let decoded = core::Command::decode_all(commands);
                    seen.add(
                        index,
                        request,
                        commands.len(),
                        decoded.map(|command| logged_command(&command)),
                    );
                }
            }
        }
    }
}

impl Log {
    /// Any file may be the one that reaches furthest back, since a batch can cut the log short.
    fn reaches_back_to(&self, index: u64) -> bool {
        self.segments.iter().any(|segment| segment.after < index)
    }
}

/// A command as the store encodes it, in the model's terms, if a client could have sent it. A
/// transaction goes by its first part.
pub fn logged_command(command: &core::Command<'_>) -> Option<Command> {
    fn keys<'a>(names: impl ExactSizeIterator<Item = &'a [u8]>) -> Option<Keys> {
        (names.len() <= GROUP as usize).then(|| names.map(Key::parse).collect())?
    }
    Some(match command {
        core::Command::Get(key) => Command::Get(Key::parse(key)?),
        core::Command::GetMany(names) => Command::GetMany(keys(names.iter().map(|n| &n[..]))?),
        core::Command::Exists(names) => Command::Exists(keys(names.iter().map(|n| &n[..]))?),
        core::Command::Delete(names) => Command::Delete(keys(names.iter().map(|n| &n[..]))?),
        core::Command::Set { key, value, only_if } => {
            let condition = match only_if {
                core::Condition::Always => Condition::Always,
                core::Condition::Present => Condition::Present,
                core::Condition::Missing => Condition::Holds(Value::Nil),
                core::Condition::Equals(old) => Condition::Holds(Value::parse(old)?),
            };
            Command::Set(Key::parse(key)?, Value::parse(value)?, condition)
        }
        core::Command::SetMany(pairs) => {
            let first = Value::parse(pairs.first()?.1)?;
            let mut values = pairs.iter().map(|(_, value)| Value::parse(value)).enumerate();
            values.all(|(nth, value)| value == Some(first.for_key(nth))).then_some(())?;
            Command::SetMany(keys(pairs.iter().map(|(name, _)| &name[..]))?, first)
        }
        core::Command::OldTransferOnce { .. }
        | core::Command::ExpiringTransfer { .. }
        | core::Command::ExpiringTransaction { .. }
        | core::Command::ReplyLimit(_)
        | core::Command::LookedUp(_)
        | core::Command::Scan { .. }
        | core::Command::Count => {
            return None;
        }
        core::Command::Increment { key, by } => Command::Add(Key::parse(key)?, *by),
        core::Command::Transfer { from, to, amount } => {
            Command::Transfer(Key::parse(from)?, Key::parse(to)?, *amount, None)
        }
        core::Command::TransferOnce { from, to, amount, id } => {
            let id = parse_integer(id)?.try_into().ok().map(TransferId);
            Command::Transfer(Key::parse(from)?, Key::parse(to)?, *amount, id)
        }
        core::Command::Transaction { commands, .. } => {
            logged_command(&core::Command::parts(commands).next()?)?
        }
    })
}
