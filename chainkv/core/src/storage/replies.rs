//! Each lane's last replies, which answer its retries.
//!
//! Short ones are part of the summary. That is saved with every checkpoint, so long ones are kept
//! under a reserved key.

use super::summary::Lane;
use super::table::Table;
use crate::command::{Keyspace, RESERVED_PREFIX, WHOLE};
use crate::engine::StorageError;
use crate::{RequestId, codec};
use alloc::vec::Vec;

/// The longest replies in the summary. This is part of the disk's format.
const SHORT_BYTES: usize = 1 << 10;

/// Where the long replies of this request's lane are kept.
pub(super) fn key(request: RequestId) -> Vec<u8> {
    [RESERVED_PREFIX, b"replies", &[request.node.0, request.lane]].concat()
}

impl Lane {
    /// Takes the replies to `request` out of the lane if they are long. Gives the value for its key.
    pub(super) fn take_long_replies(&mut self, request: RequestId) -> Option<Vec<u8>> {
        self.has_long_replies = self.replies.len() > SHORT_BYTES;
        self.has_long_replies.then(|| {
            let mut value = Vec::new();
            codec::encode(&(request, core::mem::take(&mut self.replies)), &mut value);
            value
        })
    }

    /// Puts the replies that `request` has just left in the lane where they belong.
    pub(super) fn keep_replies(&mut self, request: RequestId, table: &mut Table) {
        let had_long_replies = self.has_long_replies;
        let value = self.take_long_replies(request);
        if had_long_replies || value.is_some() {
            table.put(&key(request), value.as_deref());
        }
    }

    /// The replies to `request`, which is the lane's last. Long ones are copied to `buffer`.
    pub(super) fn replies<'a>(
        &'a self,
        request: RequestId,
        table: &Table,
        buffer: &'a mut Vec<u8>,
    ) -> Result<Option<&'a [u8]>, StorageError> {
        if !self.has_long_replies {
            return Ok(Some(&self.replies));
        }
        table.get(&key(request), WHOLE, |value| {
            let (answered, replies): (RequestId, &[u8]) = codec::decode(value?)?;
            *buffer = replies.into();
            (answered == request).then_some(&buffer[..])
        })
    }
}
