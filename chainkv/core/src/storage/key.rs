//! A key as the table holds it. Most are short, and those are compared as one number, with no
//! allocation to follow and no call to make.

use alloc::sync::Arc;
use core::hash::{Hash, Hasher};
use core::ops::Deref;
use hashbrown::Equivalent;

const SHORT_BYTES: usize = 15;

/// A short key, then zeros, and its length in the last byte.
#[derive(Clone, PartialEq, Eq)]
#[repr(align(8))]
pub(crate) struct Packed([u8; SHORT_BYTES + 1]);

/// Owns a long key's bytes, unless it is only being looked up.
#[derive(Clone, PartialEq, Eq)]
pub(crate) enum Key<Long = Arc<[u8]>> {
    Short(Packed),
    Long(Long),
}

impl<'a> Key<&'a [u8]> {
    #[inline(always)]
    pub(super) fn new(key: &'a [u8]) -> Self {
        // Pieces of a fixed size may overlap, since they agree where they do.
        let length = key.len();
        let byte = |at: usize| u64::from(key[at]) << (8 * at);
        let four = |at: usize| u64::from(u32::from_le_bytes(piece(key, at))) << (8 * at);
        let eight = |at: usize| u128::from(u64::from_le_bytes(piece(key, at))) << (8 * at);
        let bytes = match length {
            0 => 0,
            1..4 => u128::from(byte(0) | byte(length / 2) | byte(length - 1)),
            4..8 => u128::from(four(0) | four(length - 4)),
            8..=SHORT_BYTES => eight(0) | eight(length - 8),
            _ => return Key::Long(key),
        };
        Key::Short(Packed((bytes | (length as u128) << (8 * SHORT_BYTES)).to_le_bytes()))
    }

    pub(super) fn into_owned(self) -> Key {
        match self {
            Key::Short(packed) => Key::Short(packed),
            Key::Long(key) => Key::Long(key.into()),
        }
    }
}

#[inline]
fn piece<const N: usize>(key: &[u8], at: usize) -> [u8; N] {
    *key[at..].first_chunk().expect("it lies within the key")
}

impl<Long: AsRef<[u8]>> Hash for Key<Long> {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        match self {
            Key::Short(packed) => hasher.write_u128(u128::from_le_bytes(packed.0)),
            Key::Long(key) => key.as_ref().hash(hasher),
        }
    }
}

impl Equivalent<Key> for Key<&[u8]> {
    #[inline]
    fn equivalent(&self, held: &Key) -> bool {
        match (self, held) {
            (Key::Short(one), Key::Short(other)) => {
                u128::from_le_bytes(one.0) == u128::from_le_bytes(other.0)
            }
            (Key::Long(one), Key::Long(other)) => **one == **other,
            _ => false,
        }
    }
}

impl Deref for Key {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Key::Short(Packed(packed)) => &packed[..packed[SHORT_BYTES].into()],
            Key::Long(key) => key,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_of_any_length_keeps_its_bytes_and_equals_no_other() {
        for text in [b"abcdefghijklmnopqrst", &[0; 20], &[u8::MAX; 20]] {
            for length in 0..text.len() {
                let held = Key::new(&text[..length]).into_owned();
                assert_eq!(*held, text[..length]);
                for other in 0..text.len() {
                    assert_eq!(Key::new(&text[..other]).equivalent(&held), other == length);
                }
            }
        }
    }
}
