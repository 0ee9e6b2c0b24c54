//! `SCAN` and `DBSIZE`, which read a range of keys one page at a time.
//!
//! The handler captures the state at one instant: the checkpoint's view, and the changes since. A
//! job then merges those, so that a long page neither holds up the event loop nor sees later
//! writes.

use super::Store;
use super::table::Changes;
use crate::command::RESERVED_PREFIX;
use crate::engine::{StorageError, View};
use crate::{Command, Reply, codec};
use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

/// A page ends early once its keys are this long together.
const PAGE_BYTES: usize = 2 << 20;

/// Keys in order, each with whether it exists. A deleted key hides an older entry.
type Page = BTreeMap<Vec<u8>, bool>;

/// One page that is waiting to be read.
pub(crate) struct Scan {
    command: Vec<u8>,
    view: Arc<dyn View>,
    /// The changes that a checkpoint is writing, and the first of those made since.
    frozen: Option<Arc<Changes>>,
    recent: Page,
}

impl Store {
    /// Captures the applied state for an encoded scan. That holds a view, so read it with
    /// [`Store::spawn_viewer`].
    pub(crate) fn scan(&mut self, command: &[u8]) -> Scan {
        let (_, from, count) = decode(command);
        let view = self.acquire_view();
        let (recent, frozen) = self.table.unsaved();
        let (view, recent) = (view, first_changes(recent, from, count));
        Scan { command: command.into(), view, frozen: frozen.cloned(), recent }
    }
}

impl Scan {
    /// The encoded reply. This reads the disk.
    pub(crate) fn read(self) -> Result<Vec<u8>, StorageError> {
        let (command, from, count) = decode(&self.command);
        let (mut saved, mut bytes) = (Vec::new(), 0);
        self.view.scan(from, &mut |key, _| {
            saved.push((key.to_vec(), true));
            bytes += key.len();
            saved.len() < count && bytes < PAGE_BYTES
        })?;
        // The view was read only so far, so later changes belong to a later page.
        let count = if bytes < PAGE_BYTES { count } else { saved.len() };
        let mut page = Page::from_iter(saved);
        page.extend(self.frozen.iter().flat_map(|frozen| first_changes(frozen, from, count)));
        page.extend(self.recent);

        let mut bytes = 0;
        let fits = |(key, _): &(&Vec<u8>, &bool)| {
            let before = bytes;
            bytes += key.len();
            before < PAGE_BYTES
        };
        let taken: Vec<_> = page.iter().take(count).take_while(fits).collect();
        let is_last = taken.len() == page.len() && taken.len() < count;
        let next = taken.last().filter(|_| !is_last).map(|(key, _)| successor(key));
        let visible = taken.iter().filter(|(key, exists)| **exists && !is_reserved(key));
        let keys = visible.map(|(key, _)| &key[..]);

        let mut replies = Vec::new();
        let mut put = |reply: Reply<'_>| codec::encode(&reply, &mut replies);
        match (command, next.as_deref()) {
            (Command::Count { so_far, .. }, Some(next)) => {
                put(Reply::Counted { next, so_far: so_far + keys.count() as u64 })
            }
            (Command::Count { so_far, .. }, None) => {
                put(Reply::Integer(so_far as i64 + keys.count() as i64))
            }
            (Command::Scan { pattern, .. }, next) => {
                let keys: Vec<_> = keys.filter(|key| matches(pattern, key)).collect();
                let parts = [Reply::Array(2), Reply::Cursor(next), Reply::Array(keys.len() as u32)];
                parts.into_iter().chain(keys.into_iter().map(Reply::Value)).for_each(put);
            }
            _ => unreachable!("it is a scan"),
        }
        Ok(replies)
    }
}

fn decode(bytes: &[u8]) -> (Command<'_>, &[u8], usize) {
    match Command::decode_all(bytes).next() {
        Some(scan @ (Command::Scan { from, count, .. } | Command::Count { from, count, .. })) => {
            (scan, from, count.max(1) as usize)
        }
        _ => unreachable!("it is a scan"),
    }
}

/// The first `count` changed keys, starting at `from`.
fn first_changes(changes: &Changes, from: &[u8], count: usize) -> Page {
    let changes = changes.iter().map(|(key, value)| (&**key, value.is_some()));
    let mut later: Vec<_> = changes.filter(|&(key, _)| key >= from).collect();
    if later.len() > count {
        later.select_nth_unstable(count);
    }
    later.into_iter().take(count).map(|(key, exists)| (key.into(), exists)).collect()
}

fn is_reserved(key: &[u8]) -> bool {
    key.starts_with(RESERVED_PREFIX)
}

/// The least key after `key` that a client could use.
fn successor(key: &[u8]) -> Vec<u8> {
    match RESERVED_PREFIX.split_last() {
        Some((last, rest)) if is_reserved(key) => [rest, &[last + 1]].concat(),
        _ => [key, &[0]].concat(),
    }
}

/// Redis's glob: `*`, `?`, `[a-z]`, `[^a]`, and `\` before a byte that is to stand for itself.
fn matches<'a>(mut pattern: &'a [u8], mut key: &'a [u8]) -> bool {
    // What follows the latest star, and the part of the key that the star has not taken.
    let mut star: Option<(&[u8], &[u8])> = None;
    while let Some((&byte, rest)) = key.split_first() {
        if let [b'*', after @ ..] = pattern {
            (star, pattern) = (Some((after, key)), after);
        } else if let Some(after) = match_byte(pattern, byte) {
            (pattern, key) = (after, rest);
        } else if let Some((after, [_, untaken @ ..])) = star {
            (star, pattern, key) = (Some((after, untaken)), after, untaken);
        } else {
            return false;
        }
    }
    pattern.iter().all(|&byte| byte == b'*')
}

/// The rest of the pattern, if its first item matches `byte`.
fn match_byte(pattern: &[u8], byte: u8) -> Option<&[u8]> {
    let (is_negated, mut class) = match pattern {
        [b'?', rest @ ..] => return Some(rest),
        [b'[', b'^', class @ ..] => (true, class),
        [b'[', class @ ..] => (false, class),
        [b'\\', only, rest @ ..] | [only, rest @ ..] => return (*only == byte).then_some(rest),
        [] => return None,
    };
    let mut is_listed = false;
    loop {
        let (low, high, rest) = match class {
            [b']', rest @ ..] | rest @ [] => return (is_listed != is_negated).then_some(rest),
            [b'\\', only, rest @ ..] => (only, only, rest),
            [low, b'-', high, rest @ ..] if *high != b']' => (low, high, rest),
            [only, rest @ ..] => (only, only, rest),
        };
        (is_listed, class) = (is_listed || (*low..=*high).contains(&byte), rest);
    }
}

#[test]
fn patterns_mean_what_they_do_in_redis() {
    let is_match = |pattern: &&str| matches(pattern.as_bytes(), b"user:42*");
    assert!(["*", "user:*", "*:?2*", "u*r*2\\*", "user:[0-5][^3]?"].iter().all(is_match));
    assert!(!["", "user", "*2", "user:[^4]*", "user:42\\*?", "[a-t]*"].iter().any(is_match));
}
