//! The constants that several layers share.

use reprise_host::Span;

/// The number of replicas.
pub const NODES: usize = 5;

/// The time between ticks, at which a node renews its lease, resends, and checks its timeouts.
pub(crate) const TICK: Span = Span::millis(250);

/// The longest that a node waits before it asks for a chunk again.
pub(crate) const REPEAT_WAIT_MAX: Span = Span::secs(2);

/// The most chunks that are on their way or being written. Each may take a thread at either end.
pub(crate) const CHUNKS_MAX: usize = 16;

/// Keys that begin with this are the store's own. No UTF-8 text does.
pub(crate) const RESERVED_PREFIX: &[u8] = b"\xffchainkv:";
