//! Extra detail that a trace adds for `explain`: which of the keys and values being followed appear
//! in some bytes, and the call stack that led to an effect.

use crate::{LogSource, StackSource};
use memchr::memmem::Finder;
use reprise_plan::{Effect, Note};
use std::rc::Rc;

/// A text shorter than this turns up in checksums by chance, so it counts only where it is
/// delimited.
const UNDELIMITED_MIN: usize = 5;
/// A smaller number has too few bytes to be recognised in binary.
const BINARY_MIN: u64 = 1 << 24;

/// What a traced event needs in order to add notes.
#[derive(Clone)]
pub(crate) struct Annotator {
    pub log_source: LogSource,
    pub followed: Rc<[Followed]>,
    /// Present if this event's effects come with stacks.
    pub stack_source: Option<StackSource>,
}

impl Annotator {
    pub fn carries(&self, bytes: &[u8]) -> Option<Effect> {
        let texts = (0..self.followed.len()).filter(|&index| self.followed[index].is_in(bytes));
        let texts: Vec<usize> = texts.collect();
        (!texts.is_empty()).then_some(Effect::Note(Note::Carries(texts)))
    }

    pub fn stack(&self) -> Option<Effect> {
        self.stack_source.map(|walk| Effect::Note(Note::Stack(walk())))
    }
}

/// A text, and the ways in which a system might encode it.
pub(crate) struct Followed {
    text: Finder<'static>,
    /// For a large number: little-endian, big-endian and LEB128.
    binary: Vec<Finder<'static>>,
}

impl Followed {
    pub fn new(text: &str) -> Followed {
        let number = text.parse::<u64>().ok().filter(|&number| number >= BINARY_MIN);
        let encodings = number.into_iter().flat_map(|number| {
            let bits = u64::BITS - number.leading_zeros();
            let little = number.to_le_bytes()[..bits.div_ceil(8) as usize].to_vec();
            let big = little.iter().rev().copied().collect();
            let more = |shift: u32| if shift + 7 < bits { 0x80 } else { 0 };
            let groups =
                (0..bits).step_by(7).map(|shift| (number >> shift) as u8 & 0x7f | more(shift));
            [little, big, groups.collect()]
        });
        let finder = |bytes: &[u8]| Finder::new(bytes).into_owned();
        Followed {
            text: finder(text.as_bytes()),
            binary: encodings.map(|it| finder(&it)).collect(),
        }
    }

    pub fn is_in(&self, bytes: &[u8]) -> bool {
        let length = self.text.needle().len();
        let is_whole = |start: usize| {
            let before = bytes[..start].last().copied().unwrap_or(0);
            // A length in front of it says where it ends, whatever follows.
            usize::from(before) == length
                || (length >= UNDELIMITED_MIN || b"\0\n \"".contains(&before))
                    && !bytes.get(start + length).is_some_and(u8::is_ascii_digit)
        };
        length > 0 && self.text.find_iter(bytes).any(is_whole)
            || self.binary.iter().any(|finder| finder.find(bytes).is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::Followed;

    #[test]
    fn a_short_key_is_found_only_where_it_is_delimited() {
        let key = Followed::new("k1");
        assert!(key.is_in(b"$2\r\nk1\r\n") && key.is_in(b"\x02k17"));
        assert!(!key.is_in(b"\x03k17") && !key.is_in(b"\x9ak1\x00") && !key.is_in(b"GET k17"));
    }

    #[test]
    fn a_large_number_is_found_in_its_usual_encodings() {
        let number = Followed::new("900000007");
        assert!(number.is_in(&900_000_007u64.to_le_bytes()));
        assert!(number.is_in(&900_000_007u32.to_be_bytes()));
        assert!(number.is_in(&[0x87, 0xd2, 0x93, 0xad, 0x03]));
        assert!(!number.is_in(&900_000_008u32.to_le_bytes()));
    }
}
