//! `SCAN`, which reads a range of keys one page at a time.
//!
//! The handler captures the state at one instant: the checkpoint's view, and the changes since. A
//! job then merges those, so that a long page neither holds up the event loop nor sees later
//! writes.

use super::Store;
use super::table::Changes;
use crate::engine::{RESERVED_KEYS, StorageError, View};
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
    recent: Vec<(Vec<u8>, bool)>,
}

impl Store {
    /// Captures the applied state for an encoded scan. That holds a view.
    pub(crate) fn scan(&mut self, command: &[u8]) -> Scan {
        let (from, count, _) = decode(command);
        let view = self.acquire_view();
        let (recent, frozen) = self.table.unsaved();
        let recent =
            first_changes(recent, from, count).map(|(key, exists)| (key.into(), exists)).collect();
        Scan { command: command.into(), view, frozen: frozen.cloned(), recent }
    }
}

impl Scan {
    /// The encoded reply. This reads the disk.
    pub(crate) fn read(self) -> Result<Vec<u8>, StorageError> {
        let (from, count, pattern) = decode(&self.command);
        let (mut saved, mut bytes) = (Vec::new(), 0);
        self.view.scan(from, &mut |key, _| {
            saved.push((key.to_vec(), true));
            bytes += key.len();
            saved.len() < count && bytes < PAGE_BYTES
        })?;
        // The view was read only so far, so later changes belong to a later page.
        let count = if bytes < PAGE_BYTES { count } else { saved.len() };
        let mut page = Page::from_iter(saved);
        let frozen = self.frozen.iter().flat_map(|frozen| first_changes(frozen, from, count));
        page.extend(frozen.map(|(key, exists)| (key.into(), exists)).chain(self.recent));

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

/// The first `count` changed keys, starting at `from`, in no order.
fn first_changes<'a>(
    changes: &'a Changes,
    from: &[u8],
    count: usize,
) -> impl Iterator<Item = (&'a [u8], bool)> + use<'a> {
    let changes = changes.iter().map(|(key, value)| (&**key, value.is_some()));
    let mut later: Vec<_> = changes.filter(|&(key, _)| key >= from).collect();
    if later.len() > count {
        later.select_nth_unstable(count);
    }
    later.into_iter().take(count)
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
