//! The one binary encoding, used on the wire and on disk.
//!
//! The bytes are those of [postcard](https://postcard.jamesmunns.com/wire-format): fields in order,
//! integers as varints, and a count before a list or a tag before a variant. They are not made
//! through serde, because that was the largest cost of a replica.

mod primitives;

use alloc::vec::Vec;

/// A value that can be written.
pub trait Encode: Sized {
    /// Appends it to `buffer`.
    fn put(&self, buffer: &mut Vec<u8>);

    /// Lets bytes be copied all at once.
    fn put_all(items: &[Self], buffer: &mut Vec<u8>) {
        items.iter().for_each(|item| item.put(buffer));
    }
}

/// A value that can be read, and that may borrow from its bytes.
pub trait Decode<'a>: Sized {
    /// Reads one from the front of `bytes`, and moves past it.
    fn take(bytes: &mut &'a [u8]) -> Option<Self>;

    /// Lets bytes be copied all at once.
    fn take_all(count: usize, bytes: &mut &'a [u8]) -> Option<Vec<Self>> {
        // The count is not to be trusted with memory.
        let mut items = Vec::with_capacity(count.min(256));
        for _ in 0..count {
            items.push(Self::take(bytes)?);
        }
        Some(items)
    }
}

/// Appends `value` to `buffer`.
#[inline]
pub fn encode(value: &impl Encode, buffer: &mut Vec<u8>) {
    value.put(buffer);
}

/// Reads one value that fills `bytes` exactly.
#[inline]
pub fn decode<'a, T: Decode<'a>>(mut bytes: &'a [u8]) -> Option<T> {
    let value = take(&mut bytes);
    if bytes.is_empty() { value } else { None }
}

/// Reads one value from the front of `bytes`, and moves past it.
#[inline]
pub fn take<'a, T: Decode<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    T::take(bytes)
}

/// Encodes a type as the listed fields, in that order, or as a tag and that variant's fields. It
/// does not compile if one is left out. A struct may add a condition for decoding. Call a borrowed
/// type's lifetime `'a`.
#[macro_export]
macro_rules! layout {
    (struct $type:ty { $($field:tt),+ $(,)? } $(if $is_valid:expr)?) => {
        impl<'a> $crate::codec::Encode for $type {
            #[inline]
            fn put(&self, buffer: &mut alloc::vec::Vec<u8>) {
                $(self.$field.put(buffer);)+
            }
        }

        impl<'a> $crate::codec::Decode<'a> for $type {
            #[inline]
            fn take(bytes: &mut &'a [u8]) -> Option<Self> {
                Some(Self { $($field: $crate::codec::take(bytes)?),+ })$(.filter($is_valid))?
            }
        }
    };
    (enum $type:ty {
        $($tag:literal: $variant:ident $(($only:ident))? $({ $($field:ident),+ })?),+ $(,)?
    }) => {
        impl<'a> $crate::codec::Encode for $type {
            #[inline]
            fn put(&self, buffer: &mut alloc::vec::Vec<u8>) {
                match self {
                    $(Self::$variant $(($only))? $({ $($field),+ })? => {
                        buffer.push($tag);
                        $($only.put(buffer);)?
                        $($($field.put(buffer);)+)?
                    })+
                }
            }
        }

        impl<'a> $crate::codec::Decode<'a> for $type {
            #[inline]
            fn take(bytes: &mut &'a [u8]) -> Option<Self> {
                match $crate::codec::take::<u8>(bytes)? {
                    $($tag => {
                        $(let $only = $crate::codec::take(bytes)?;)?
                        $($(let $field = $crate::codec::take(bytes)?;)+)?
                        Some(Self::$variant $(($only))? $({ $($field),+ })?)
                    })+
                    _ => None,
                }
            }
        }
    };
}

pub use crate::layout;
