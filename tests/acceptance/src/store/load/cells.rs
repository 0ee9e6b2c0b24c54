//! Shares out the groups of keys that are checked for linearizability.
//!
//! That search is exponential in the operations that overlap on one group, and a write in doubt
//! overlaps all that follow. So a group admits only a few at once, and once it has gathered some
//! doubt it is retired: it is still read, and a fresh one takes its writes.

use crate::store::record::Operation;
use fastrand::Rng;

const LIVE_GROUPS: usize = 6;
const OVERLAP_MAX: u32 = 9;
const DOUBTS_MAX: u32 = 3;
const OPERATIONS_MAX: u32 = 3_000;

pub struct Cells {
    groups: Vec<Group>,
    live: [usize; LIVE_GROUPS],
}

#[derive(Clone, Default)]
struct Group {
    overlap: u32,
    doubts: u32,
    operations: u32,
    /// The last value written to `a`, so that a compare-and-set has a fair chance.
    latest: u64,
}

impl Cells {
    pub fn new() -> Cells {
        Cells { groups: vec![Group::default(); LIVE_GROUPS], live: std::array::from_fn(|nth| nth) }
    }

    /// A read, if the group that is drawn has room.
    pub fn read(&mut self, rng: &mut Rng) -> Option<String> {
        let live = self.live[rng.usize(..LIVE_GROUPS)];
        let number = if rng.u8(..8) == 0 { rng.usize(..self.groups.len()) } else { live };
        let [a, b, x, y] = self.enter(number)?;
        Some(match rng.u8(..4) {
            0 | 1 => format!("GET {a}"),
            2 => format!("GET {x}"),
            _ => format!("MGET {a} {b} {x} {y}"),
        })
    }

    /// A write, likewise. Keys `a` and `b` hold values that never repeat, `x` and `y` numbers.
    pub fn write(&mut self, rng: &mut Rng) -> Option<String> {
        let number = self.live[rng.usize(..LIVE_GROUPS)];
        let [a, b, x, y] = self.enter(number)?;
        let (value, amount) = (rng.u64(..), rng.u32(1..1000));
        let (kind, old) = (rng.u8(..14), self.groups[number].latest);
        if kind <= 5 || kind >= 12 {
            self.groups[number].latest = value;
        }
        Some(match kind {
            0 | 1 => format!("SET {a} {value:x}"),
            2 | 3 => format!("MSET {a} {value:x} {b} {value:x}"),
            4 | 5 => format!("SET {a} {value:x} IFEQ {old:x}"),
            6 => format!("SET {b} {value:x} {}", if rng.bool() { "NX" } else { "XX" }),
            7 => format!("DEL {b}"),
            8 => format!("INCRBY {x} {amount}"),
            9 => format!("INCR {y}"),
            10 => format!("TRANSFER {x} {y} {} ID {value:x}", amount * 2),
            11 => format!("TRANSFER {y} {x} {amount} ID {value:x}"),
            // One that only writes may share a log entry with other clients. One that reads may not.
            12 => format!("MULTI SET {a} {value:x} ; INCR {y} ; SET {b} {value:x}"),
            _ => format!("MULTI GET {a} ; SET {a} {value:x} ; INCRBY {x} {amount} ; GET {x}"),
        })
    }

    fn enter(&mut self, number: usize) -> Option<[String; 4]> {
        let group = self.groups.get_mut(number).filter(|group| group.overlap < OVERLAP_MAX)?;
        group.overlap += 1;
        group.operations += 1;
        Some(keys(&format!("cell:{number}")))
    }

    pub fn leave(&mut self, operation: &Operation) {
        let number: usize = operation.group()["cell:".len()..].parse().expect("it is a cell's");
        let group = &mut self.groups[number];
        if operation.is_in_doubt() {
            group.doubts += 1;
        } else {
            group.overlap -= 1;
        }
        let is_spent = group.doubts >= DOUBTS_MAX || group.operations >= OPERATIONS_MAX;
        if let Some(live) = self.live.iter_mut().find(|live| is_spent && **live == number) {
            *live = self.groups.len();
            self.groups.push(Group::default());
        }
    }
}

pub fn keys(group: &str) -> [String; 4] {
    ["a", "b", "x", "y"].map(|name| format!("{group}:{name}"))
}
