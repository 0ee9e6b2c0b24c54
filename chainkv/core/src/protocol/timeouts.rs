//! Every time on which the protocol's liveness depends. An operator sets four more in
//! [`Settings`](crate::Settings): `silence_ms`, `stall_ms`, `slow_ms` and `request_timeout_ms`.
//!
//! Any value here is safe. The times that safety depends on are in `lease.rs`, with their argument.

pub(crate) use crate::constants::{REPEAT_WAIT_MAX, TICK};
use reprise_host::Span;

/// A heartbeat goes at the first tick that finds the last one this old, which is every other tick.
pub(super) const HEARTBEAT_AGE: Span = Span::millis(375);

/// With a `silence_ms` below this one goes at every tick, so that one late heartbeat does not make a node
/// seem dead.
pub(super) const SHORT_SILENCE: Span = Span::secs(1);

/// A node counts as slow once it has been so for `stall_ms`, and at least this long. That outlasts
/// a few unlucky syncs, and leaves time to drop the node within five seconds.
pub(super) const SLOW_FOR_MIN: Span = Span::secs(2);

/// A disk that has made a quick sync this recently may just have had a few long ones by chance. This
/// is short enough not to delay the verdict on one whose syncs have all become slow.
pub(super) const QUICK_SYNC_MEMORY: Span = Span::millis(1_500);

/// How long a node that was slow must be fast again before it may join a chain.
pub(super) const PROBATION: Span = Span::secs(2);

/// The probation doubles, up to this, for a member that is slow again within [`RELAPSE`]. So a
/// fault that comes and goes does not keep changing the chain.
pub(super) const PROBATION_MAX: Span = Span::secs(16);
pub(super) const RELAPSE: Span = Span::secs(60);

/// The same for a node that keeps crashing. It has no vote until it has rejoined, so this is shorter.
pub(super) const CRASH_PROBATION_MAX: Span = Span::secs(8);

/// During a race each node pings the others this often, unless the network is slow.
pub(super) const TRIAL_PERIOD: Span = Span::millis(125);

/// A link is timed by the pings of this time. It is well under [`SLOW_FOR_MIN`], so that one short break
/// drops nobody.
pub(super) const TRIAL_MEMORY: Span = Span::millis(1_250);

/// This much of a round trip is put down to queues while the cluster's own data fills the link.
pub(super) const QUEUEING: Span = Span::millis(250);

/// On a thin network that data also makes TCP lose packets, so messages may be up to this much later.
pub(super) const RETRANSMISSION: Span = Span::secs(4);

/// How often each link is probed while some link is full.
pub(super) const PROBE_PERIOD: Span = Span::secs(16);

/// How often a narrow link is, once another has proved wide.
pub(super) const PROBE_RETRY: Span = Span::secs(2);

/// How long a node reports the messages that it has missed.
pub(super) const LOSS_MEMORY: Span = Span::secs(4);

/// How long a chain counts as late after its work has stood still, and a race goes on after any late work.
pub(super) const LATENESS_MEMORY: Span = Span::secs(2);

/// A member that has lost messages does not wait for `stall_ms` once nothing has committed for this long.
pub(super) const STOP_MIN: Span = Span::secs(1);

/// By then both ends of a link know that entries are lost on it. A chain that has never committed
/// gets this long whatever `stall_ms` is, or each new chain could have the same link.
pub(super) const START_STALL_MIN: Span = Span::secs(2);

/// No excuse for a lack of service outlasts this, or `stall_ms` or `silence_ms` if longer.
pub(super) const OUTAGE_MIN: Span = Span::millis(2_500);

/// The longest random wait before proposing, which makes rival proposals rare.
pub(super) const BACKOFF: Span = Span::millis(200);

/// How long a quorum waits for nodes that seem alive, so that they are not left out of the chain.
/// It is lengthened by what their disks need.
pub(super) const GRACE: Span = Span::millis(150);

/// How long a proposal may go without progress. It is longer than the lease wait, and is lengthened
/// by what the disks need.
pub(super) const PROPOSAL_TIMEOUT: Span = Span::secs(2);

/// How long all are kept waiting by a node that they could do without: by a proposer that lacks its
/// quorum or its log, or by a node that has yet to confirm. It is lengthened by what the disks need.
pub(super) const PATIENCE: Span = Span::millis(500);

/// A chain serves for this long, from the first tick that finds it serving, before it is changed merely to grow.
pub(super) const SETTLING: Span = Span::millis(750);

/// How long an operator's order to recover stands if no chain comes of it.
pub(super) const FORCE_STANDS: Span = Span::secs(10);

/// Under load a non-member is always a little behind. It counts as caught up if it had all of a
/// peer's log this recently, apart from a few syncs.
pub(super) const CAUGHT_UP_FOR: Span = Span::secs(1);

/// A node that has been behind for this long tells the head how fast it copies.
pub(super) const COPY_RATE_PERIOD: Span = Span::secs(2);

/// That rate stands while the node applies a chunk, up to this long. One that is stuck must not slow
/// writes for ever.
pub(super) const COPY_RATE_HELD_MAX: Span = Span::secs(60);

/// A node that is catching up chooses its source afresh if that has not answered for this long.
pub(super) const SOURCE_TIMEOUT: Span = Span::secs(3);

/// One that has copied many of a node's tables waits longer for that node, up to this.
pub(super) const LENDER_WAIT_MAX: Span = Span::secs(600);
