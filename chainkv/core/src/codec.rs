//! The one binary encoding, postcard, used on the wire and on disk.

use alloc::vec::Vec;
use serde::{Deserialize, Serialize};

/// Appends `value` to `buffer`.
pub(crate) fn encode(value: &(impl Serialize + ?Sized), buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(buffer)).expect("a vector has room");
}

/// Reads one value that fills `bytes` exactly.
pub(crate) fn decode<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> Option<T> {
    take(&mut bytes).filter(|_| bytes.is_empty())
}

/// Reads one value from the front of `bytes`, and moves past it.
pub(crate) fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(value)
}

/// Lets postcard write into a buffer that is used again and again.
struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        // Most fields are one-byte varints, for which a call to `memcpy` is the main cost.
        match bytes {
            [byte] => self.0.push(*byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
