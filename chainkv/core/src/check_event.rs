//! The events that a replica emits for the simulator's checks.

use crate::{BootId, Chain, Epoch, Lineage, LineageId, Member, Position, ReadId, RequestId};
use alloc::boxed::Box;
use alloc::vec::Vec;
use reprise_host::{ConnId, NodeId};

/// What a replica says that it did. Checks use these only as hints of where to look, and verify
/// what they find.
///
/// A connection's commands are numbered from zero, counting those that are answered locally.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "each variant's comment covers its fields")]
pub enum CheckEvent {
    /// The process finished recovery under this ID.
    Booted(BootId),
    /// It began a planned stop, as an operator asked.
    Stopping,
    /// It found its disk damaged.
    DamageFound,
    /// It has asked to be left out of the chain, since it cannot set damaged data aside before.
    LeavesToMend,
    /// It is about to set its data aside, to follow another lineage.
    Superseded,
    /// It is about to delete its data, to make room for a snapshot.
    Outdated,
    /// At this tick, it is waiting for room on its disk.
    LacksRoom,
    /// `count` of a connection's commands were put in `request`, from its `offset`th command on.
    Submitted { conn: ConnId, first_command: u64, count: u32, request: RequestId, offset: u32 },
    /// It executed this many of `request`'s commands, for the first time, as the log's entry
    /// `index`.
    Applied {
        request: RequestId,
        index: u64,
        executed: u32,
        reply_hash: u64,
        epoch: Epoch,
        lineage: LineageId,
    },
    /// As the tail, it received a read, perhaps from its own gateway.
    ReadArrived(ReadId),
    /// As the tail, it is about to answer a read: under the lease, after a renewal round, or both.
    ReadServed { read: ReadId, leased: bool, after_round: bool },
    /// It is about to give a client reads of the state after the log's entry `index`.
    ReadAnswered {
        conn: ConnId,
        first_command: u64,
        count: u32,
        index: u64,
        leased: bool,
        lineage: LineageId,
    },
    /// As the tail, it took a lease from this renewal round.
    LeaseGranted { round: u64 },
    /// It accepted an operator's order to recover, which named these processes in this order.
    Ordered(Vec<BootId>),
    /// As a proposer, it asked `quorum` to confirm this chain, which is to serve in `lineage`.
    ConfirmSent { chain: Chain, quorum: Vec<Member>, lineage: LineageId },
    /// As a proposer with a sealed quorum, it picked the chain of this epoch, whose START follows `log`.
    ChainPicked { epoch: Epoch, lineage: LineageId, log: Position },
    /// As the head, it began a lineage, with the chain that it is about to start.
    LineageBegun(Box<Lineage>),
    /// It entered a lineage that another node had begun.
    LineageFollowed,
    /// As the head, it created the START of this chain.
    ChainStarted(Chain),
    /// As a member, it learned that the START of this epoch has committed.
    StartCommitted(Epoch),
    /// A checkpoint of the log up to `index` is durable.
    Checkpointed { index: u64 },
    /// It removed checkpointed log files.
    LogTrimmed { free_bytes: Option<u64> },
    /// This much of a peer's snapshot is durable.
    SnapshotSaved { lender: NodeId, bytes: u64 },
    /// It no longer needs that snapshot.
    SnapshotDiscarded,
    /// It is giving up a log that ends at `last`, for a part of that or a snapshot, which ends at `kept`.
    LogReplaced { lineage: LineageId, last: Position, kept: Position },
    /// It replaced its state with a peer's snapshot.
    SnapshotInstalled,
    /// It copied entries until it had all of a peer's log.
    CaughtUp,
}
