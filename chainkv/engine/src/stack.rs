//! The two stacks of levels. IDs have one, and all other keys the other.
//!
//! IDs are never replaced, and soon outweigh the rest. In one stack they would set every level's size,
//! so that the other keys lay in the upper levels, where a lookup needs filters in the cache. And a
//! merge of those keys would rewrite the IDs between them. Only the fresh runs hold both.

use crate::Result;
use crate::block::entry_bytes;
use crate::cursor::walk;
use crate::run::bytes_of;
use crate::table::Table;
use chainkv_core::engine::ID_KEYS;
use std::sync::Arc;

/// It also indexes [`Version::levels`](crate::version::Version::levels).
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stack {
    Ids,
    Data,
}

/// Bounds on the keys that some tables hold for one stack, and about how much room they take.
pub struct Extent {
    pub first: Vec<u8>,
    pub last: Vec<u8>,
    pub bytes: u64,
}

impl Extent {
    pub fn of(tables: &[Arc<Table>]) -> Extent {
        let first = tables.iter().map(|table| &table.info.first).min().expect("there is a table");
        let last = tables.iter().map(|table| &table.info.last).max().expect("there is a table");
        Extent { first: first.clone(), last: last.clone(), bytes: bytes_of(tables) }
    }
}

impl Stack {
    pub const ALL: [Stack; 2] = [Stack::Ids, Stack::Data];

    pub fn of(key: &[u8]) -> Stack {
        if ID_KEYS.contains(&key) { Stack::Ids } else { Stack::Data }
    }

    /// No key of the stack comes before this one.
    pub fn first_key(self) -> &'static [u8] {
        match self {
            Stack::Ids => ID_KEYS.start,
            Stack::Data => b"",
        }
    }

    /// What fresh tables hold for each stack, if anything. It reads their IDs to find out.
    pub fn divide(tables: &[Arc<Table>]) -> Result<[Option<Extent>; 2]> {
        let (mut ids, mut data) = (None::<Extent>, Extent::of(tables));
        let may_have_ids =
            tables.chunks(1).filter(|table| table[0].info.counts.may_have_reserved());
        walk(may_have_ids, ID_KEYS.start, |entry @ (key, _), _| {
            let is_id = Stack::of(key) == Stack::Ids;
            if is_id {
                let first = || Extent { first: key.into(), last: Vec::new(), bytes: 0 };
                let ids = ids.get_or_insert_with(first);
                key.clone_into(&mut ids.last);
                ids.bytes += entry_bytes(entry);
            }
            Ok(is_id)
        })?;
        data.bytes -= ids.as_ref().map_or(0, |ids| ids.bytes);
        let has_data = [&data.first, &data.last].iter().any(|key| Stack::of(key) == Stack::Data);
        Ok([ids, has_data.then_some(data)])
    }
}
