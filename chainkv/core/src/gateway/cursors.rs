//! The cursors of `SCAN`.
//!
//! A scan goes on from a key, but Redis clients expect its cursor to be a 64-bit number. So the
//! gateway remembers the key for each number that it has handed out.
//!
//! An open connection always keeps its latest cursors, whatever others do. The rest are kept while
//! there is room, since a client may ask for each page on a new connection.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;
use reprise_host::ConnId;

/// What a cursor weighs beyond its key.
const CURSOR_WEIGHT: usize = 192;
/// The weight that a connection keeps, which is some twenty short cursors. It keeps one at least.
const OWN_WEIGHT_MAX: usize = 4 << 10;
/// The others are forgotten only beyond both this weight and this number.
const SPARE_WEIGHT_MAX: usize = 8 << 20;
const SPARES_MIN: usize = 1_024;

#[derive(Default)]
pub(super) struct Cursors {
    by_number: BTreeMap<u64, Cursor>,
    /// Each open connection's latest, oldest first.
    own: BTreeMap<ConnId, VecDeque<u64>>,
    /// The others, in the order in which they are forgotten.
    spare: BTreeMap<Rank, u64>,
    spare_weight: usize,
    issued: u64,
}

struct Cursor {
    from: Vec<u8>,
    rank: Rank,
}

/// Those that have been used come first, since only a retry needs them again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_unused: bool,
    serial: u64,
}

impl Cursors {
    /// The key at which a cursor goes on. Cursor 0 begins a scan.
    pub(super) fn resume(&mut self, number: u64) -> Option<Vec<u8>> {
        if number == 0 {
            return Some(Vec::new());
        }
        let cursor = self.by_number.get_mut(&number)?;
        let is_spare = self.spare.remove(&cursor.rank).is_some();
        cursor.rank.is_unused = false;
        self.spare.extend(is_spare.then_some((cursor.rank, number)));
        Some(cursor.from.clone())
    }

    /// A new cursor for an open connection. Its number is random, so that no other node or process
    /// mistakes it for its own.
    pub(super) fn issue(&mut self, conn: ConnId, from: &[u8], random: u64) -> u64 {
        // Clients written in JavaScript lose any bits beyond 53.
        let mut number = random >> 11 | 1;
        while self.by_number.contains_key(&number) {
            number += 2;
        }
        self.issued += 1;
        let rank = Rank { is_unused: true, serial: self.issued };
        self.by_number.insert(number, Cursor { from: from.into(), rank });

        let mut own = self.own.remove(&conn).unwrap_or_default();
        own.push_back(number);
        while own.len() > 1 && own.iter().map(|&it| self.weight(it)).sum::<usize>() > OWN_WEIGHT_MAX
        {
            own.pop_front().into_iter().for_each(|oldest| self.release(oldest));
        }
        self.own.insert(conn, own);
        number
    }

    pub(super) fn closed(&mut self, conn: ConnId) {
        self.own.remove(&conn).into_iter().flatten().for_each(|number| self.release(number));
    }

    fn release(&mut self, number: u64) {
        self.spare.insert(self.by_number[&number].rank, number);
        self.spare_weight += self.weight(number);
        while self.spare_weight > SPARE_WEIGHT_MAX && self.spare.len() > SPARES_MIN {
            let (_, forgotten) = self.spare.pop_first().expect("there are many");
            self.spare_weight -= self.weight(forgotten);
            self.by_number.remove(&forgotten);
        }
    }

    fn weight(&self, number: u64) -> usize {
        CURSOR_WEIGHT + self.by_number[&number].from.len()
    }
}

#[test]
fn a_flood_of_scans_takes_bounded_memory_and_no_open_connections_cursor() {
    let mut cursors = Cursors::default();
    let (open, closed) = (cursors.issue(ConnId(0), b"a", 0), cursors.issue(ConnId(1), b"b", 0));
    cursors.closed(ConnId(1));
    for page in 1..200_000_u64 {
        let number = cursors.issue(ConnId(2), b"one long scan", page << 12);
        cursors.resume(number).unwrap();
    }
    assert_eq!(cursors.resume(closed).as_deref(), Some(&b"b"[..]));
    for conn in 3..200_000 {
        cursors.issue(ConnId(conn), b"abandoned", conn << 32);
        cursors.closed(ConnId(conn));
    }
    assert_eq!(cursors.resume(open).as_deref(), Some(&b"a"[..]));
    assert!(cursors.by_number.len() * CURSOR_WEIGHT < SPARE_WEIGHT_MAX);
}
