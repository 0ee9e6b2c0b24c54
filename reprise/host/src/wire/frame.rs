//! A frame is its payload's length in four bytes, the payload's checksum in eight, and the payload.

use alloc::vec::Vec;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const HEADER_BYTES: usize = 12;
/// Most frames fit, and so are never moved as they grow.
const USUAL_BYTES: usize = 96;

/// A value as one frame.
///
/// # Panics
///
/// If the value refuses to be serialised, or takes more than 4 GiB.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut frame = Vec::with_capacity(USUAL_BYTES);
    frame.resize(HEADER_BYTES, 0);
    let mut frame = postcard::to_extend(value, frame).expect("the value can be serialised");
    let (header, payload) = frame.split_at_mut(HEADER_BYTES);
    let length = u32::try_from(payload.len()).expect("a frame is under 4 GiB");
    header[..4].copy_from_slice(&length.to_le_bytes());
    header[4..].copy_from_slice(&xxh3_64(payload).to_le_bytes());
    frame
}

/// The value of exactly one intact frame.
pub fn decode<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> Option<T> {
    decode_next(&mut bytes).filter(|_| bytes.is_empty())
}

/// Takes one frame off the front of `bytes`, unless it is incomplete or damaged.
pub fn decode_next<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let (frame, rest) = bytes.split_at_checked(size(bytes)?)?;
    let (header, payload) = frame.split_at(HEADER_BYTES);
    (header[4..] == xxh3_64(payload).to_le_bytes()).then_some(())?;
    let value = postcard::from_bytes(payload).ok()?;
    *bytes = rest;
    Some(value)
}

/// How long the frame that begins with `bytes` says that it is.
pub(crate) fn size(bytes: &[u8]) -> Option<usize> {
    Some(HEADER_BYTES + u32::from_le_bytes(*bytes.first_chunk()?) as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_and_no_cut_goes_unnoticed() {
        let frame = encode(&(1u64, "two"));
        for place in 0..frame.len() {
            assert_eq!(decode::<(u64, &str)>(&frame[..place]), None);
            for bit in 0..8 {
                let mut damaged = frame.clone();
                damaged[place] ^= 1 << bit;
                assert_eq!(decode::<(u64, &str)>(&damaged), None);
            }
        }
    }

    #[test]
    fn a_log_is_read_up_to_a_gap_of_zeros() {
        let log = [encode(&()), [0; 40].into(), encode(&())].concat();
        let mut rest = &log[..];
        assert_eq!(decode_next(&mut rest), Some(()));
        assert_eq!(decode_next::<()>(&mut rest), None);
        assert_eq!(log.len() - rest.len(), HEADER_BYTES);
    }
}
