//! Reassembles whole frames from the bytes of connections.

use crate::ConnId;
use crate::wire::frame::{decode_next, size};
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use serde::de::DeserializeOwned;

/// Stops a hostile client from making a node buffer gigabytes.
const FRAME_BYTES_MAX: usize = 16 << 20;

/// Holds the start of each connection's next frame.
#[derive(Debug, Default)]
pub struct Inbox(BTreeMap<ConnId, Vec<u8>>);

/// A connection carried something other than frames of the expected type, and is best closed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the stream is not frames of the expected type, each of at most 16 MiB")]
pub struct Garbled;

impl Inbox {
    /// Takes a connection's next bytes, and gives the values that they complete.
    pub fn feed<T: DeserializeOwned>(
        &mut self,
        conn: ConnId,
        bytes: &[u8],
    ) -> Result<Vec<T>, Garbled> {
        let mut stream = self.0.remove(&conn).unwrap_or_default();
        stream.extend_from_slice(bytes);
        let mut rest = &stream[..];
        let values = core::iter::from_fn(|| decode_next(&mut rest)).collect();
        if size(rest).is_some_and(|size| size <= rest.len() || size > FRAME_BYTES_MAX) {
            return Err(Garbled);
        }
        if !rest.is_empty() {
            stream.drain(..stream.len() - rest.len());
            self.0.insert(conn, stream);
        }
        Ok(values)
    }

    /// Drops what a closed connection left unfinished.
    pub fn forget(&mut self, conn: ConnId) {
        self.0.remove(&conn);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::encode;

    #[test]
    fn a_stream_may_be_split_anywhere() {
        let stream = [encode(&1u64), encode(&u64::MAX)].concat();
        for place in 0..stream.len() {
            let (mut inbox, parts) = (Inbox::default(), <[_; 2]>::from(stream.split_at(place)));
            let values = parts.map(|part| inbox.feed::<u64>(ConnId(0), part).unwrap());
            assert_eq!(values.concat(), [1, u64::MAX]);
        }
    }

    #[test]
    fn another_protocol_is_refused() {
        assert_eq!(Inbox::default().feed::<u64>(ConnId(0), b"GET / HTTP/1.1"), Err(Garbled));
        assert_eq!(Inbox::default().feed::<u64>(ConnId(0), &[0; 12]), Err(Garbled));
    }
}
