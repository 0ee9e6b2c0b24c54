//! `SCAN`, which reads a range of keys one page at a time.
//!
//! The handler captures the state at one instant: the checkpoint's view, and the changes since. A
//! job then merges those, so that a long page neither holds up the event loop nor sees later
//! writes.

use super::Store;
use super::changes::Changes;
use crate::engine::{RESERVED_KEYS, StorageError, View};
use crate::{Command, Reply, codec};
use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

/// A page ends early once its keys are this long together.
const PAGE_BYTES: usize = 2 << 20;

/// So it does once it has passed over this much of the tables, whether live, replaced or deleted. It may
/// then have no keys at all.
const WALKED_BYTES_MAX: u64 = 4 << 20;

/// The first keys of a range in order, each with whether it exists. A deleted key hides an older entry.
#[derive(Default)]
struct Page {
    keys: Vec<(Vec<u8>, bool)>,
    bytes: usize,
    /// Whether the range may go on after them.
    is_full: bool,
}

impl Page {
    /// Says whether a page of `count` keys has room for another.
    fn add(&mut self, key: &[u8], exists: bool, count: usize) -> bool {
        self.keys.push((key.into(), exists));
        self.bytes += key.len();
        self.is_full |= self.keys.len() >= count || self.bytes >= PAGE_BYTES;
        !self.is_full
    }

    fn of(changes: &Changes, from: &[u8], count: usize) -> Page {
        let mut page = Page::default();
        changes.walk(from, |key, exists| page.add(key, exists, count));
        page
    }

    /// The last key that it covers, unless it covers all.
    fn end(&self) -> Option<&[u8]> {
        self.keys.last().filter(|_| self.is_full).map(|(key, _)| &key[..])
    }

    /// Lays pages over each other, the oldest first, for as far as all of them were read.
    fn merge(layers: &[Page], count: usize) -> Page {
        let end = layers.iter().filter_map(Page::end).min();
        let all = layers.iter().flat_map(|layer| &layer.keys).map(|(key, it)| (&key[..], *it));
        let mut page = Page::default();
        for (key, exists) in BTreeMap::from_iter(all) {
            page.is_full = Some(key) == end;
            if !page.add(key, exists, count) {
                break;
            }
        }
        page
    }
}

/// One page that is waiting to be read.
pub(crate) struct Scan {
    command: Vec<u8>,
    view: Arc<dyn View>,
    /// The changes that a checkpoint is writing, and the first of those made since.
    frozen: Option<Arc<Changes>>,
    recent: Page,
}

impl Store {
    /// Captures the applied state for an encoded scan. That holds a view.
    pub(crate) fn scan(&mut self, command: &[u8]) -> Scan {
        let (from, count, _) = decode(command);
        let view = self.acquire_view();
        let (recent, frozen) = self.table.unsaved();
        let recent = Page::of(recent, from, count);
        Scan { command: command.into(), view, frozen: frozen.cloned(), recent }
    }
}

impl Scan {
    /// The encoded reply. This reads the disk.
    pub(crate) fn read(self) -> Result<Vec<u8>, StorageError> {
        let (from, count, pattern) = decode(&self.command);
        let mut saved = Page::default();
        self.view.walk(from, &mut |key, value, walked| {
            saved.is_full = walked >= WALKED_BYTES_MAX;
            saved.add(key, value.is_some(), count)
        })?;
        let frozen = self.frozen.map(|frozen| Page::of(&frozen, from, count)).unwrap_or_default();
        let page = Page::merge(&[saved, frozen, self.recent], count);
        let next = page.end().map(successor);
        let visible = page.keys.iter().filter(|(key, exists)| *exists && !is_reserved(key));
        let keys: Vec<_> =
            visible.map(|(key, _)| &key[..]).filter(|key| matches(pattern, key)).collect();
        let (cursor, length) = (Reply::Cursor(next.as_deref()), Reply::Array(keys.len() as u32));
        let parts = [Reply::Array(2), cursor, length];
        let mut replies = Vec::new();
        for reply in parts.into_iter().chain(keys.into_iter().map(Reply::Value)) {
            codec::encode(&reply, &mut replies);
        }
        Ok(replies)
    }
}

/// Where the page begins, how many keys it covers, and which of them are wanted.
fn decode(bytes: &[u8]) -> (&[u8], usize, &[u8]) {
    match Command::decode_all(bytes).next() {
        Some(Command::Scan { from, count, pattern }) => (from, count.max(1) as usize, pattern),
        _ => unreachable!("it is a scan"),
    }
}

fn is_reserved(key: &[u8]) -> bool {
    RESERVED_KEYS.contains(&key)
}

/// The least key after `key` that a client could use.
fn successor(key: &[u8]) -> Vec<u8> {
    if is_reserved(key) { RESERVED_KEYS.end.into() } else { [key, &[0]].concat() }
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
            [low, b'-', high, rest @ ..] if *high != b']' => (low.min(high), low.max(high), rest),
            [only, rest @ ..] => (only, only, rest),
        };
        (is_listed, class) = (is_listed || (*low..=*high).contains(&byte), rest);
    }
}

#[test]
fn patterns_mean_what_they_do_in_redis() {
    let is_match = |pattern: &&str| matches(pattern.as_bytes(), b"user:42*");
    assert!(["*", "user:*", "*:?2*", "u*r*2\\*", "user:[0-5][^3]?", "[z-a]*"].iter().all(is_match));
    assert!(!["", "user", "*2", "user:[^4]*", "user:42\\*?", "[a-t]*"].iter().any(is_match));
}
