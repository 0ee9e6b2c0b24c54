//! The sizes of buffers for commands. All of a buffer counts towards `client_bytes`, so many that
//! doubled at once could use that up, though no client was being read.

use alloc::vec::Vec;

/// A buffer of up to this size is not worth shrinking.
pub(super) const SMALL_BYTES: usize = 4 << 10;

/// The size of a buffer that holds this much, and may grow.
pub(super) fn with_slack(bytes: usize) -> usize {
    bytes + bytes / 8
}

/// Takes back most of a doubling.
pub(super) fn trim(buffer: &mut Vec<u8>) {
    buffer.shrink_to(with_slack(buffer.len()).max(SMALL_BYTES));
}
