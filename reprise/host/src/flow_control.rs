//! The calls with which a node copes with full links, and with clients that are slow or too many.

use crate::{ConnId, NodeId, Span};

/// How many [unsent](FlowControl::unsent) bytes all connections together may have, unless the node raises it.
pub const UNSENT_BYTES_MAX: usize = 128 << 20;

/// A client that takes none of its output for this long is cut off.
pub const UNREAD_TIMEOUT: Span = Span::secs(30);

/// A half-close looks like a close. A client whose input ends this soon after it has sent something
/// may be waiting for replies. One that ends later has given up, and its commands had better not run.
pub const HALF_CLOSE_WITHIN: Span = Span::millis(250);

/// Why a host has ended a client's connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CutOff {
    /// It took none of its output for [`UNREAD_TIMEOUT`].
    Slow,
    /// It had the most [unsent](FlowControl::unsent) bytes when the room for them ran out.
    Overload,
}

/// The part of a [`Host`](crate::Host) that a server needs only under overload. A first system can
/// do without it. Call these methods on the host like any other.
pub trait FlowControl {
    /// Like [`Host::send`](crate::Host::send), but the message overtakes the [backlog](FlowControl::backlog). It is for short
    /// messages that must be on time when the link is full, such as heartbeats.
    fn send_expedited(&mut self, to: NodeId, bytes: &[u8]);

    /// About how many bytes from [`Host::send`](crate::Host::send) are waiting because the link to this peer is full.
    fn backlog(&mut self, to: NodeId) -> usize;

    /// How many written bytes are still queued on a connection. The answer for a closed connection
    /// is unspecified.
    fn unsent(&mut self, conn: ConnId) -> usize;

    /// Asks for one call of [`Node::drained`](crate::Node::drained), once at most this many bytes
    /// are [unsent](FlowControl::unsent), even if that is so already. This replaces any earlier request for
    /// the connection, and lapses when that is closed.
    fn watch_unsent(&mut self, conn: ConnId, bytes: usize);

    /// Lets all connections together have this many [unsent](FlowControl::unsent) bytes, if that is over
    /// 128 MiB. Beyond the limit, the one that has most is cut off.
    fn raise_unsent_max(&mut self, bytes: usize);

    /// Whether over half of that limit is used, so that the node should write less to clients that
    /// are behind.
    fn is_short_of_unsent_room(&mut self) -> bool;

    /// Says whether a client is owed replies. If it half-closes straight after sending, it is not
    /// reported as [closed](crate::Event::Closed) while it is.
    fn set_answering(&mut self, conn: ConnId, answering: bool);

    /// Stops or resumes the flow of [`Event::Received`](crate::Event::Received), to push back on
    /// a client that sends faster than it can be served.
    fn set_reading(&mut self, conn: ConnId, reading: bool);

    /// Stops or resumes the flow of new clients, who wait meanwhile.
    fn set_accepting(&mut self, accepting: bool);

    /// Whether a client has sent nothing yet, not even the start of a TLS handshake.
    fn is_silent(&mut self, conn: ConnId) -> bool;

    /// How long a client is known to have sent nothing, since the node was last given its input or
    /// let that in again. Unlike a difference of clock readings, it does not grow while input waits
    /// for a node that is paused or busy.
    fn silent_for(&mut self, conn: ConnId) -> Span;

    /// While [`Event::Closed`](crate::Event::Closed) is handled, says why if that is the host's doing.
    fn why_cut_off(&mut self, conn: ConnId) -> Option<CutOff>;

    /// Whether a closed connection could lose bytes if the process ended now.
    fn is_delivering(&mut self) -> bool;
}
