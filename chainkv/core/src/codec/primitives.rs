//! Numbers, lists and the other types from which layouts are made.

use super::{Decode, Encode, layout, take};
use crate::NODES;
use alloc::boxed::Box;
use alloc::vec::Vec;
use bytes::Bytes;
use reprise_host::{NodeId, WallTime};

// Node numbers index tables, so one that is out of range does not decode.
layout!(struct NodeId { 0 } if |node| node.index() < NODES);
layout!(struct WallTime { 0 });

impl Encode for u8 {
    #[inline]
    fn put(&self, buffer: &mut Vec<u8>) {
        buffer.push(*self);
    }

    #[inline]
    fn put_all(bytes: &[u8], buffer: &mut Vec<u8>) {
        buffer.extend_from_slice(bytes);
    }
}

impl Decode<'_> for u8 {
    #[inline]
    fn take(bytes: &mut &[u8]) -> Option<u8> {
        bytes.split_off_first().copied()
    }

    #[inline]
    fn take_all(count: usize, bytes: &mut &[u8]) -> Option<Vec<u8>> {
        bytes.split_off(..count).map(Vec::from)
    }
}

/// Seven bits to a byte, the lowest first. The eighth says that more follow.
impl Encode for u64 {
    #[inline]
    fn put(&self, buffer: &mut Vec<u8>) {
        let mut rest = *self;
        while rest >= 0x80 {
            buffer.push(rest as u8 | 0x80);
            rest >>= 7;
        }
        buffer.push(rest as u8);
    }
}

impl Decode<'_> for u64 {
    #[inline]
    fn take(bytes: &mut &[u8]) -> Option<u64> {
        if let Some((&byte @ ..0x80, rest)) = bytes.split_first() {
            *bytes = rest;
            return Some(byte.into());
        }
        if let Some((&[low, high @ ..0x80], rest)) = bytes.split_first_chunk() {
            *bytes = rest;
            return Some(u64::from(high) << 7 | u64::from(low & 0x7f));
        }
        let (mut number, mut shift) = (0, 0);
        loop {
            let byte = take::<u8>(bytes).filter(|&byte| shift < 63 || byte <= 1)?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(number);
            }
            shift += 7;
        }
    }
}

/// Encodes a type as another, given the conversions there and back.
macro_rules! encode_as {
    ($type:ty, $other:ty, |$from:ident| $there:expr, |$to:ident| $back:expr) => {
        impl Encode for $type {
            #[inline]
            fn put(&self, buffer: &mut Vec<u8>) {
                let $from = self;
                <$other>::put(&$there, buffer);
            }
        }

        impl Decode<'_> for $type {
            #[inline]
            fn take(bytes: &mut &[u8]) -> Option<$type> {
                take(bytes).and_then(|$to: $other| $back)
            }
        }
    };
}

encode_as!(bool, u8, |flag| u8::from(*flag), |byte| (byte <= 1).then_some(byte == 1));
encode_as!(u16, [u8; 2], |number| number.to_le_bytes(), |bytes| Some(u16::from_le_bytes(bytes)));
encode_as!(u32, u64, |number| u64::from(*number), |wide| wide.try_into().ok());
encode_as!(usize, u64, |number| *number as u64, |wide| wide.try_into().ok());
encode_as!(Bytes, &[u8], |shared| &shared[..], |slice| Some(Bytes::copy_from_slice(slice)));
// The sign goes in the lowest bit, so that small negative numbers are short too.
encode_as!(i64, u64, |number| (number << 1 ^ number >> 63) as u64, |zigzag| {
    Some((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
});

impl<T: Encode> Encode for &T {
    #[inline]
    fn put(&self, buffer: &mut Vec<u8>) {
        T::put(self, buffer);
    }
}

impl<T: Encode> Encode for &[T] {
    #[inline]
    fn put(&self, buffer: &mut Vec<u8>) {
        self.len().put(buffer);
        T::put_all(self, buffer);
    }
}

impl<'a> Decode<'a> for &'a [u8] {
    #[inline]
    fn take(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
        let length: usize = take(bytes)?;
        bytes.split_off(..length)
    }
}

impl<T: Encode> Encode for Vec<T> {
    #[inline]
    fn put(&self, buffer: &mut Vec<u8>) {
        self.as_slice().put(buffer);
    }
}

impl<'a, T: Decode<'a>> Decode<'a> for Vec<T> {
    #[inline]
    fn take(bytes: &mut &'a [u8]) -> Option<Vec<T>> {
        T::take_all(take(bytes)?, bytes)
    }
}

/// An array's length is known, and so is not written.
impl<T: Encode, const N: usize> Encode for [T; N] {
    #[inline]
    fn put(&self, buffer: &mut Vec<u8>) {
        T::put_all(self, buffer);
    }
}

impl<'a, T: Decode<'a> + Default, const N: usize> Decode<'a> for [T; N] {
    #[inline]
    fn take(bytes: &mut &'a [u8]) -> Option<[T; N]> {
        let mut items: [T; N] = core::array::from_fn(|_| T::default());
        for item in &mut items {
            *item = take(bytes)?;
        }
        Some(items)
    }
}

impl<T: Encode> Encode for Box<T> {
    fn put(&self, buffer: &mut Vec<u8>) {
        T::put(self, buffer);
    }
}

impl<'a, T: Decode<'a>> Decode<'a> for Box<T> {
    fn take(bytes: &mut &'a [u8]) -> Option<Box<T>> {
        take(bytes).map(Box::new)
    }
}

impl<T: Encode> Encode for Option<T> {
    #[inline]
    fn put(&self, buffer: &mut Vec<u8>) {
        self.is_some().put(buffer);
        if let Some(value) = self {
            value.put(buffer);
        }
    }
}

impl<'a, T: Decode<'a>> Decode<'a> for Option<T> {
    #[inline]
    fn take(bytes: &mut &'a [u8]) -> Option<Option<T>> {
        if take(bytes)? { take(bytes).map(Some) } else { Some(None) }
    }
}

impl<A: Encode, B: Encode> Encode for (A, B) {
    #[inline]
    fn put(&self, buffer: &mut Vec<u8>) {
        self.0.put(buffer);
        self.1.put(buffer);
    }
}

impl<'a, A: Decode<'a>, B: Decode<'a>> Decode<'a> for (A, B) {
    #[inline]
    fn take(bytes: &mut &'a [u8]) -> Option<(A, B)> {
        Some((take(bytes)?, take(bytes)?))
    }
}

#[cfg(test)]
mod tests {
    use crate::codec::{Decode, Encode, decode, encode};
    use alloc::vec::Vec;
    use core::fmt::Debug;

    fn is_encoded_as<'a, T: Encode + Decode<'a> + Debug + PartialEq>(value: T, bytes: &'a [u8]) {
        let mut buffer = Vec::new();
        encode(&value, &mut buffer);
        assert_eq!(buffer, bytes);
        assert_eq!(decode(bytes), Some(value));
        assert!((0..bytes.len()).all(|cut| decode::<T>(&bytes[..cut]).is_none()));
    }

    #[test]
    fn values_have_the_bytes_that_postcard_specifies() {
        is_encoded_as(127_u64, b"\x7f");
        is_encoded_as(16_384_u64, b"\x80\x80\x01");
        is_encoded_as(u64::MAX, b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01");
        is_encoded_as(-65_i64, b"\x81\x01");
        is_encoded_as(i64::MIN, b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01");
        is_encoded_as(i64::MAX, b"\xfe\xff\xff\xff\xff\xff\xff\xff\xff\x01");
        is_encoded_as((true, [None, Some(Vec::from(*b"ab"))]), b"\x01\x00\x01\x02ab");
    }

    #[test]
    fn what_does_not_fit_its_type_is_refused() {
        assert_eq!(decode::<u64>(b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x02"), None);
        assert_eq!(decode::<u64>(&[0x80; 11]), None);
        assert_eq!(decode::<u32>(b"\x80\x80\x80\x80\x10"), None);
        assert_eq!(decode::<bool>(b"\x02"), None);
        assert_eq!(decode::<u8>(b"\x00\x00"), None);
        assert_eq!(decode::<Vec<u64>>(b"\xff\xff\xff\xff\xff\xff\xff\xff\x7f"), None);
    }
}
