//! Verifies that a node which waits for room needs that room. The most data that the model has held,
//! with the overhead that the manual gives, must be more than its disk holds.
//!
//! Tables count only through that data, so a leak inside them is no excuse. The log counts as it is,
//! since `log_size.rs` checks that.

use super::Chains;
use super::files::PROPERTY;
use crate::model::{Command, Key, KeyValue, Reply, Value};
use crate::record::{Hint, Record};
use chainkv_core::{NODES, Settings};
use reprise::linearizability::{Cells, Model};
use reprise::plan::Violation;
use reprise::{Inspector, NodeId, Span};

/// How the manual's names begin for the log, the manifest, and files that wait for an operator.
const KEPT_FILES: [&str; 4] = ["state", "log.", "aside.", "superseded."];
/// What a key takes beyond its name and its value.
const KEY_OVERHEAD: u64 = 8;
/// What an ID takes, with the longest that a client makes, and what each part of its reply adds.
const ID_BYTES: u64 = 42 + 10;
const REPLY_PART_BYTES: u64 = 12;
/// What a block adds to its table's index. That matters only for the tiny blocks of a simulation.
const BLOCK_OVERHEAD: u64 = 80;
const BLOCK_BYTES_MAX: u64 = 8 << 10;
/// A lane's last replies are stored with the data if they are longer.
const SHORT_REPLIES_BYTES: u64 = 1 << 10;
/// A node that lacks room says so at each tick.
const CLAIM_LASTS: Span = Span::secs(2);

/// For a run whose disks are of limited size.
pub struct Room {
    settings: Settings,
    disk_bytes: u64,
    /// When each node last said that it lacks room.
    claimed_at: [Option<Span>; NODES],
}

impl Room {
    pub fn new(settings: &Settings, disk_bytes: u64) -> Room {
        Room { settings: *settings, disk_bytes, claimed_at: [None; NODES] }
    }

    pub fn claimed(&mut self, node: NodeId, now: Span) {
        self.claimed_at[node.index()] = Some(now);
    }

    /// Whether the node says that it lacks room, and may.
    pub fn is_outgrown(
        &self,
        world: &dyn Inspector,
        record: &Record,
        chains: &Chains,
        node: NodeId,
    ) -> bool {
        self.claimed_at[node.index()].is_some_and(|at| world.now() < at + CLAIM_LASTS)
            && self.check_is_needed(world, record, chains, node).is_ok()
    }

    pub fn check_is_needed(
        &self,
        world: &dyn Inspector,
        record: &Record,
        chains: &Chains,
        node: NodeId,
    ) -> Result<(), Violation> {
        let Settings { checkpoint_bytes, table_bytes, level_ratio, .. } = self.settings;
        let data = self.most_data(record);
        let disk = world.durable_copy(node);
        let bytes_of = |starts: &[&str]| -> u64 {
            let names = disk.list().expect("a copy has no faults").into_iter();
            let names = names.filter(|name| starts.iter().any(|start| name.starts_with(start)));
            names.map(|name| disk.open(&name).and_then(|file| file.size()).expect("listed")).sum()
        };
        // A node whose merge has met damage goes on without merging.
        let unmerged = if chains.may_be_corrupt(node) { bytes_of(&["table."]) } else { 0 };
        let tables = unmerged.max(data + data / (level_ratio - 1).min(5));
        let merge = 2 * level_ratio * table_bytes;
        let needed = tables + 12 * checkpoint_bytes + merge + bytes_of(&KEPT_FILES);
        if needed > self.disk_bytes {
            return Ok(());
        }
        let summary = format!(
            "{node} waits for room on a disk of {} bytes, though the data has never taken over \
             {data}, for which the manual asks {needed}",
            self.disk_bytes
        );
        let broken = Violation::new(PROPERTY.0, "a disk is full though the data fits", summary);
        Err(Violation { nodes: vec![node], ..broken })
    }

    /// The most that the model's keys, IDs and stored replies would have taken in one run of tables.
    fn most_data(&self, record: &Record) -> u64 {
        let logged = record.history.ids().filter_map(|op| {
            let hint = record.details(op).hint.filter(|hint| hint.position().is_some())?;
            Some((hint, record.history.input(op)))
        });
        let mut logged: Vec<(Hint, &Command)> = logged.collect();
        logged.sort_by_key(|(hint, _)| hint.order());

        let mut cells = Cells::new(Value::Nil);
        let (mut data, mut most, mut long_replies) = (0, 0, Vec::new());
        for request in logged.chunk_by(|one, next| one.0.index() == next.0.index()) {
            let mut replies = 0;
            for (_, command) in request {
                let keys = command.keys();
                let bytes = |cells: &Cells<Value>| -> u64 {
                    keys.distinct().map(|(_, key)| self.key_bytes(key, *cells.get(key.0))).sum()
                };
                data -= bytes(&cells);
                data += self.new_id_bytes(&cells, command);
                replies += reply_bytes(&KeyValue.apply(&mut cells, command));
                data += bytes(&cells);
                most = most.max(data);
            }
            long_replies.extend(Some(replies).filter(|&bytes| bytes > SHORT_REPLIES_BYTES));
        }
        long_replies.sort_unstable();
        let stored = long_replies.iter().rev().take(NODES * self.settings.lanes as usize);
        most + stored.map(|&bytes| self.with_index(bytes)).sum::<u64>()
    }

    fn key_bytes(&self, key: Key, value: Value) -> u64 {
        let bytes = (key.encoded_length() + value.encoded_length()) as u64;
        if value == Value::Nil { 0 } else { self.with_index(KEY_OVERHEAD + bytes) }
    }

    fn new_id_bytes(&self, cells: &Cells<Value>, command: &Command) -> u64 {
        let is_new = match command.id() {
            Some((id, _)) => *cells.get(id.key().0) == Value::Nil,
            None => matches!(command, Command::Transfer(..)),
        };
        let bytes = || ID_BYTES + REPLY_PART_BYTES * command.parts().len() as u64;
        if is_new { self.with_index(bytes()) } else { 0 }
    }

    /// Adds an entry's share of its block's overhead.
    fn with_index(&self, bytes: u64) -> u64 {
        let block_bytes = (self.settings.table_bytes / 8).min(BLOCK_BYTES_MAX);
        bytes + BLOCK_OVERHEAD / (block_bytes / bytes).max(1)
    }
}

fn reply_bytes(reply: &Reply) -> u64 {
    let of_value = |value: &Value| REPLY_PART_BYTES + value.encoded_length() as u64;
    match reply {
        Reply::Value(value) => of_value(value),
        Reply::Values(values) => values.iter().map(of_value).sum(),
        _ => REPLY_PART_BYTES,
    }
}
