//! The keys that clients use.

use super::{Value, parse_integer, push_integer};
use std::fmt;
use std::ops::Deref;

/// Multi-key operations stay within a group of this many neighbours. That keeps the parts of a
/// history small, and lets one read audit a whole group of accounts.
pub const GROUP: u32 = 4;

/// A family of keys that are used in one way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Space {
    /// Overwritten with unique values.
    Register,
    /// Incremented.
    Counter,
    /// Holds money.
    Account,
    /// Written only to prove that the store is alive.
    Canary,
    /// Not a key of the store: the model's memory of one ID.
    TransferId,
}

const SPACES: [(Space, u8); 5] = [
    (Space::Register, b'r'),
    (Space::Counter, b'c'),
    (Space::Account, b'a'),
    (Space::Canary, b'k'),
    (Space::TransferId, b't'),
];

/// A key, spelled as its space's letter and its index, like `r12`. The numbers are dense.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key(pub u32);

impl Key {
    /// The key with this index in a space.
    pub fn new(space: Space, index: u32) -> Key {
        Key(index * SPACES.len() as u32 + space as u32)
    }

    /// Reads what [`Key::encode`] wrote.
    pub fn parse(bytes: &[u8]) -> Option<Key> {
        let (letter, digits) = bytes.split_first()?;
        let &(space, _) = SPACES.iter().find(|(_, own)| own == letter)?;
        let index = u32::try_from(parse_integer(digits)?).ok().filter(|&index| index < 1 << 24)?;
        Some(Key::new(space, index))
    }

    /// Its family.
    pub fn space(self) -> Space {
        SPACES[self.0 as usize % SPACES.len()].0
    }

    /// Its place in that family.
    pub fn index(self) -> u32 {
        self.0 / SPACES.len() as u32
    }

    /// The key this many places on, going round within its group.
    pub fn neighbour(self, steps: u32) -> Key {
        Key::new(self.space(), self.index() / GROUP * GROUP + (self.index() + steps) % GROUP)
    }

    /// Its whole group, in order.
    pub fn group(self) -> Keys {
        let first = Key::new(self.space(), self.index() / GROUP * GROUP);
        (0..GROUP).map(|steps| first.neighbour(steps)).collect()
    }

    /// The length of its name.
    pub fn encoded_length(self) -> usize {
        1 + Value::Integer(self.index().into()).encoded_length()
    }

    /// Appends its name.
    pub fn encode(self, into: &mut Vec<u8>) {
        into.push(SPACES[self.space() as usize].1);
        push_integer(self.index().into(), into);
    }
}

impl Key {
    /// A number that orders keys as their names do, and is far cheaper to make than a name.
    pub fn rank_by_name(&self) -> u64 {
        let digits = self.index().checked_ilog10().unwrap_or(0) + 1;
        let left_aligned = u64::from(self.index()) * 10_u64.pow(10 - digits);
        u64::from(SPACES[self.space() as usize].1) << 48 | left_aligned << 4 | u64::from(digits)
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", SPACES[self.space() as usize].1 as char, self.index())
    }
}

/// Up to [`GROUP`] keys, perhaps with repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Keys {
    keys: [Key; GROUP as usize],
    count: u8,
}

impl Keys {
    /// Each key once, with the last place at which it appears.
    pub fn distinct(&self) -> impl Iterator<Item = (usize, Key)> {
        self.iter().copied().enumerate().filter(|(at, key)| !self[at + 1..].contains(key))
    }
}

impl FromIterator<Key> for Keys {
    fn from_iter<I: IntoIterator<Item = Key>>(keys: I) -> Keys {
        let mut all = Keys { keys: [Key(0); GROUP as usize], count: 0 };
        for key in keys {
            all.keys[usize::from(all.count)] = key;
            all.count += 1;
        }
        all
    }
}

impl Deref for Keys {
    type Target = [Key];

    fn deref(&self) -> &[Key] {
        &self.keys[..self.count.into()]
    }
}

#[test]
fn ranks_order_keys_as_their_names_do() {
    let mut keys = Vec::from_iter((0..5_000).chain(3_999_990..4_000_010).map(Key));
    keys.sort_by_key(Key::rank_by_name);
    assert!(keys.iter().map(Key::to_string).is_sorted_by(|name, next| name < next));
}
