//! The messages between replicas. Each is sent as a version, the encoded message, the sender's
//! lineage and a checksum.

use crate::chain::NodeSet;
use crate::codec::{Encode, layout};
use crate::engine::{FileId, FileInfo};
use crate::{
    BootId, Chain, Entry, Epoch, History, Lineage, LineageId, Member, NODES, Position, Processes,
    RequestId, Route, Seat, codec,
};
use alloc::boxed::Box;
use alloc::vec::Vec;
use core::fmt;
use reprise_host::{NodeId, WallTime};
use xxhash_rust::xxh3::xxh3_64;

/// Nodes ignore messages of any other version.
pub const WIRE_VERSION: u8 = 12;

/// One message. Any may be lost, late or repeated, so each is either resent or safe to forget.
///
/// Messages within an epoch name no boot IDs: only a process that confirmed the epoch under its
/// own ID takes part in it, and it knows that from memory alone.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Message {
    /// Sent periodically to every node. It guides decisions about liveness. If the sender hears under
    /// three voters, it adds all else that it judges a quorum by, so that all nodes judge alike.
    /// `sent` counts the messages that have left it for each peer, so that those can tell what was lost.
    Heartbeat {
        status: Status,
        seat: Option<Seat>,
        processes: Option<Box<Processes>>,
        sent: [Counts; NODES],
    },

    /// Gateway to head: please append this. The gateway will wait this much longer for the answer.
    /// It is urgent if it is a registration, or a client whose commands keep timing out depends on it.
    Submit { entry: Entry, time_left_ms: u32, is_urgent: bool },
    /// Down the chain: these entries follow `after`. One of the default epoch, which no chain has, only
    /// tries whether a link carries entries.
    Append { epoch: Epoch, after: Position, entries: Vec<Entry> },
    /// Down the chain: the sender and every member before it have synced everything up to `index`.
    Synced { epoch: Epoch, index: u64 },
    /// Up the chain: everything up to `index` is committed.
    Ack { epoch: Epoch, index: u64 },
    /// Tail to gateway: the process `boot` has this session.
    Registered { boot: BootId, session: u64 },
    /// Tail to gateway: the request's encoded replies, or `None` if its session is gone.
    Written { request: RequestId, replies: Option<Vec<u8>> },

    /// Gateway to tail: please evaluate these encoded commands.
    Read { read: ReadId, mode: ReadMode, commands: Vec<u8> },
    /// Tail to gateway: their encoded replies, from the state after entry `index`.
    ReadDone { read: ReadId, index: u64, leased: bool, replies: Vec<u8> },
    /// Tail to gateway: the read asked for the lease, and there is none.
    ReadRefused { read: ReadId, why: Refusal },
    /// Tail to members: are you still in this epoch? Only a tail that `reads_alone` answers any read by
    /// its lease, with no round of its own.
    Renew { epoch: Epoch, round: u64, reads_alone: bool },
    /// Member to tail: yes, and this is my wall clock's reading.
    Renewed { epoch: Epoch, round: u64, wall: WallTime },

    /// Proposer to everyone: promise never to take part in an earlier epoch again.
    Seal { epoch: Epoch },
    /// The answer, once that promise and its signature in `seat` are durable. The sender has answered no
    /// renewal of a tail that reads alone, in any epoch, for `unrenewed_ms`.
    Sealed { status: Status, seat: Seat, processes: Box<Processes>, unrenewed_ms: u32 },
    /// Proposer to its quorum: are you still sealed? If in `chain`, first hold exactly `log`.
    /// `processes` is what the whole quorum knew. `child` is the lineage that the chain will begin, if any.
    Confirm {
        chain: Chain,
        quorum: Vec<Member>,
        log: Position,
        processes: Processes,
        child: Option<LineageId>,
    },
    /// The answer.
    Confirmed { epoch: Epoch },

    /// Asks for what follows `last` or, if the peer's log lacks that, what follows `matched`.
    /// Further chunks may follow the first, up to `extra_bytes`.
    Fetch { last: Position, matched: u64, extra_bytes: u64 },
    /// Part of a log that has this `last_position`, and is committed up to `committed`. Its `history`
    /// is left empty if it holds the request's `last`.
    Fetched {
        after: Position,
        entries: Vec<Entry>,
        last_position: Position,
        committed: u64,
        history: History,
    },
    /// That part of the log is trimmed, but the state after `snapshot`, or a later one, can be had.
    SnapshotOffer { snapshot: Position },
    /// Asks for part of a file, of a snapshot that has at least the entries up to `reach`. With
    /// `verify`, the lender should first check that whole file.
    SnapshotFetch { reach: u64, file: FileId, offset: u64, length: u64, verify: bool },
    /// The answer.
    SnapshotChunk { file: FileId, offset: u64, bytes: Vec<u8> },
    /// The answer if the snapshot on loan has no such file. This one lists those that it has.
    SnapshotLent { catalog: FileInfo },
    /// To everyone: please keep the log after this index, at which my snapshot ends.
    SnapshotKeep { after: u64 },

    /// Tries how fast a link is. The last message of each try has a number, and is answered.
    Probe { number: Option<u64>, padding: Vec<u8> },
    /// The answer.
    Probed { number: u64 },

    /// A client is waiting: are you there? Each node has `missed` so many of the sender's heats in a row.
    Ping { boot: BootId, number: u64, missed: [u8; NODES] },
    /// The answer.
    Pong { boot: BootId, number: u64, missed: [u8; NODES] },
}

layout!(enum Message {
    0: Heartbeat { status, seat, processes, sent },
    1: Submit { entry, time_left_ms, is_urgent },
    2: Append { epoch, after, entries },
    3: Ack { epoch, index },
    4: Registered { boot, session },
    5: Written { request, replies },
    6: Read { read, mode, commands },
    7: ReadDone { read, index, leased, replies },
    8: ReadRefused { read, why },
    9: Renew { epoch, round, reads_alone },
    10: Renewed { epoch, round, wall },
    11: Seal { epoch },
    12: Sealed { status, seat, processes, unrenewed_ms },
    13: Confirm { chain, quorum, log, processes, child },
    14: Confirmed { epoch },
    15: Fetch { last, matched, extra_bytes },
    16: Fetched { after, entries, last_position, committed, history },
    17: SnapshotOffer { snapshot },
    18: SnapshotFetch { reach, file, offset, length, verify },
    19: SnapshotChunk { file, offset, bytes },
    20: SnapshotKeep { after },
    21: Synced { epoch, index },
    22: Probe { number, padding },
    23: Probed { number },
    24: SnapshotLent { catalog },
    25: Ping { boot, number, missed },
    26: Pong { boot, number, missed },
});

/// What a process says about itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// Which process.
    pub boot: BootId,
    /// The history that its epochs and positions belong to.
    pub lineage: Lineage,
    /// The epoch below which it takes part in nothing.
    pub promised: Epoch,
    /// Its log's last durable position.
    pub last_position: Position,
    /// The epoch of the last START that it has synced and that names this process's boot ID. It
    /// cannot have forgotten anything since, and so is a voter.
    pub voted_in: Option<Epoch>,
    /// The first epoch of that START's [series](crate::History).
    pub voted_series: Epoch,
    /// Its disk is new, was found damaged or gave its data up, and has been in no chain since.
    pub blank: bool,
    /// An operator has picked its data, as a backup or as one side of a split, and must also order
    /// the chain that goes on from it.
    pub restored: bool,
    /// It holds something that came from clients, or part of a snapshot.
    pub has_data: bool,
    /// It has an operator's order to recover.
    pub forcing: bool,
    /// The newest serving chain that it knows of.
    pub route: Option<Route>,
    /// The peers that it has heard from lately.
    pub hears: NodeSet,
    /// Those of them that it has heard within `silence_ms`. Load on a thin network excuses the rest.
    pub hears_on_time: NodeSet,
    /// It is in a chain, and sees nothing wrong with it.
    pub healthy: bool,
    /// It is forming a chain.
    pub proposing: bool,
    /// It is outside the chain, but keeps up with the log and is not slow.
    pub caught_up: bool,
    /// It takes no entries until it has applied more of those that it has.
    pub congested: bool,
    /// It has found damage, which it has yet to mend.
    pub damaged: bool,
    /// Why no chain should have it, if it is far slower than most.
    pub slow: Option<Slowness>,
    /// Its chain's entries or renewals have lately stood still.
    pub is_late: bool,
    /// They have stood still for so long that a node which may be the cause should leave.
    pub has_stopped: bool,
    /// It has late work or doubts itself, so all nodes should time their probes.
    pub calls_race: bool,
    /// What it measures of itself, for its peers to compare theirs with.
    pub delays: Delays,
    /// The peers to which it has lately sent more than the link could take at once.
    pub busy_links: NodeSet,
    /// What its links carry.
    pub rates: Rates,
    /// The bytes a second at which it copies, if it is behind or has only just caught up.
    pub copy_rate: u64,
    /// It is the head, and slows writes down for such a node.
    pub slows_writes: bool,
    /// For timing round trips, in wrapping milliseconds. The sender's own entry is its clock. Each
    /// peer's entry echoes that peer's last clock reading, plus the time since it arrived.
    pub clocks: [u16; NODES],
}

layout!(struct Status {
    boot, lineage, promised, last_position, voted_in, voted_series,
    blank, restored, has_data, forcing, route,
    hears, hears_on_time, healthy, proposing, caught_up, congested, slow,
    is_late, has_stopped, calls_race, delays, busy_links, rates, copy_rate, slows_writes, damaged, clocks,
});

impl Status {
    /// Whether damage may keep the node from applying its entries, and so from ever taking more.
    pub(crate) fn cannot_copy(&self) -> bool {
        self.damaged && self.congested
    }

    /// Whether it is in a sound chain whose START has committed.
    pub(crate) fn is_serving(&self) -> bool {
        self.healthy && self.route.is_some_and(|it| it.epoch == self.promised)
    }
}

/// How long things take on one node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Delays {
    /// Its latest syncs of the log, or the one under way.
    pub sync_ms: u32,
    /// During a race, its latest read that bypassed the cache.
    pub read_us: u32,
    /// How many lookups that read may have waited behind.
    pub lookups: u32,
    /// During a race, its latest empty job. If writes wait for a checkpoint that has no room, that one's age.
    pub job_ms: u32,
    /// During a race, its cheapest recent event.
    pub event_us: u32,
    /// How late its last two ticks both were.
    pub tick_ms: u32,
    /// Its second longest round trip to a peer. The longest may be that peer's fault.
    pub round_trip_ms: u32,
    /// Its recent round trips to each peer, less what load may account for.
    pub links_ms: [u32; NODES],
    /// How often each peer's messages have lately been lost, apart from gateways' requests and their answers.
    pub losses: [u8; NODES],
    /// How often requests and answers have been lost.
    pub lost_requests: [u8; NODES],
}

layout!(struct Delays { sync_ms, read_us, lookups, job_ms, event_us, tick_ms, round_trip_ms, links_ms, losses, lost_requests });

/// What the links from one node to each peer carry, in bytes a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rates {
    /// In the last second, apart from padding.
    pub carried: [u32; NODES],
    /// The peers whose links were full for all that time.
    pub full: NodeSet,
    /// The most that each has lately carried, or that a probe has shown it to carry.
    pub proven: [u32; NODES],
    /// The rate at which a link between it and another member is full, or zero. All nodes then probe.
    pub limit: u32,
}

layout!(struct Rates { carried, full, proven, limit });

/// What is slow about a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Slowness {
    /// Its syncs, or its reads.
    #[error("disk")]
    Disk,
    /// Its round trips, its bandwidth, or the messages that it loses.
    #[error("link")]
    Link,
    /// Its background jobs, on which checkpoints depend.
    #[error("checkpoint")]
    Checkpoint,
    /// Even its cheapest events, or its timers.
    #[error("processor")]
    Processor,
    /// The node is not slow, but is about to make a planned stop, and must be left out of the chain
    /// too.
    #[error("stopping")]
    Stopping,
}

layout!(enum Slowness { 0: Disk, 1: Link, 2: Checkpoint, 3: Stopping, 4: Processor });

/// Names one read request, across retries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReadId {
    /// The gateway's process, so that its successor does not take a stale answer.
    pub boot: BootId,
    /// Counts that process's reads.
    pub number: u64,
}

layout!(struct ReadId { boot, number });

/// How a read proves that it is fresh.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadMode {
    /// Clock-free, unless the tail has a lease and its machine is never frozen.
    Auto,
    /// By the lease, or not at all. On a machine that may be frozen, by a renewal round as well.
    Lease,
    /// By a renewal round that began after it arrived.
    ClockFree,
}

layout!(enum ReadMode { 0: Auto, 1: Lease, 2: ClockFree });

/// Why the tail has no lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// No round has completed in this epoch.
    #[error("the chain has not granted a lease yet")]
    NotYet,
    /// No round has completed lately.
    #[error("the lease has expired")]
    Expired,
    /// The last round could not place every clock within the bound.
    #[error("the clock skew bound could not be confirmed")]
    Skew,
    /// The tail's wall clock stepped, or its monotonic clock stopped.
    #[error("the tail's wall and monotonic clocks disagree")]
    ClocksDisagree,
}

layout!(enum Refusal { 0: NotYet, 1: Expired, 2: Skew, 3: ClocksDisagree });

/// Messages are counted in four kinds, since the loss of each means something else.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Traffic {
    Heartbeats,
    /// Dummy entries and copies of the log, which any link may carry, whatever part its ends play.
    Probes,
    /// What members and proposers exchange.
    Chain,
    /// Gateways' requests, and their answers.
    Requests,
}

impl Traffic {
    pub(crate) const KINDS: usize = 4;
}

/// How many messages of each kind a link has been given. The numbers wrap.
pub type Counts = [u16; Traffic::KINDS];

/// What a message and its repeats have in common.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Subject {
    Write(RequestId),
    Read(ReadId),
    /// The log after this position.
    Log(Position),
    /// A snapshot's file, from this offset.
    Snapshot(FileId, u64),
}

impl Message {
    /// The name of each variant, in order.
    pub const KINDS: [&str; 27] = [
        "heartbeat",
        "submit",
        "append",
        "ack",
        "registered",
        "written",
        "read",
        "read_done",
        "read_refused",
        "renew",
        "renewed",
        "seal",
        "sealed",
        "confirm",
        "confirmed",
        "fetch",
        "fetched",
        "snapshot_offer",
        "snapshot_fetch",
        "snapshot_chunk",
        "snapshot_keep",
        "synced",
        "link_probe",
        "link_probed",
        "snapshot_lent",
        "ping",
        "pong",
    ];

    /// An encoded message's index in [`Message::KINDS`], without decoding or checking it.
    pub fn kind(bytes: &[u8]) -> Option<usize> {
        bytes.get(1).map(|&tag| usize::from(tag)).filter(|&tag| tag < Message::KINDS.len())
    }

    /// Whether it overtakes the messages that carry data, so that load cannot pass for a failure.
    pub(crate) fn is_expedited(&self) -> bool {
        self.subject().is_none() && !matches!(self, Message::Append { .. } | Message::Probe { .. })
    }

    /// Pings are not counted, since each is timed.
    pub(crate) fn traffic(&self) -> Option<Traffic> {
        Some(match self {
            Message::Ping { .. } | Message::Pong { .. } => return None,
            Message::Append { epoch, .. } if *epoch == Epoch::default() => Traffic::Probes,
            Message::Fetched { .. } => Traffic::Probes,
            Message::Heartbeat { .. } => Traffic::Heartbeats,
            Message::Submit { .. }
            | Message::Registered { .. }
            | Message::Written { .. }
            | Message::Read { .. }
            | Message::ReadDone { .. }
            | Message::ReadRefused { .. } => Traffic::Requests,
            _ => Traffic::Chain,
        })
    }

    /// What it is about, if it is a request or an answer that carries data.
    pub(crate) fn subject(&self) -> Option<Subject> {
        match self {
            Message::Submit { entry, .. } => entry.request().map(Subject::Write),
            Message::Written { request, .. } => Some(Subject::Write(*request)),
            Message::Read { read, .. } | Message::ReadDone { read, .. } => {
                Some(Subject::Read(*read))
            }
            Message::Fetched { after, .. } => Some(Subject::Log(*after)),
            Message::SnapshotChunk { file, offset, .. } => Some(Subject::Snapshot(*file, *offset)),
            _ => None,
        }
    }

    /// Replaces `buffer`'s contents with the encoded message, from a node of this lineage.
    pub fn encode(&self, lineage: LineageId, buffer: &mut Vec<u8>) {
        frame(self, lineage, buffer);
    }

    /// Likewise for the [`Message::Append`] that has these fields.
    pub(crate) fn encode_append(
        epoch: Epoch,
        after: Position,
        entries: &[&Entry],
        lineage: LineageId,
        buffer: &mut Vec<u8>,
    ) {
        frame(&((2_u8, epoch), (after, entries)), lineage, buffer);
    }

    /// `None` if the bytes are damaged or of another version.
    pub fn decode(bytes: &[u8]) -> Option<Message> {
        let (checked, checksum) = bytes.split_last_chunk()?;
        if xxh3_64(checked) != u64::from_le_bytes(*checksum) {
            return None;
        }
        let (message, _) = checked.split_last_chunk::<{ size_of::<LineageId>() }>()?;
        codec::decode(message.strip_prefix(&[WIRE_VERSION])?)
    }

    /// The lineage of an encoded message's sender, without decoding or checking it.
    pub fn lineage(bytes: &[u8]) -> Option<LineageId> {
        let (checked, _) = bytes.split_last_chunk::<{ size_of::<u64>() }>()?;
        checked.last_chunk().map(|&id| LineageId(u64::from_le_bytes(id)))
    }
}

impl fmt::Display for ReadMode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(["auto", "lease", "clockfree"][*self as usize])
    }
}

fn frame(message: &impl Encode, lineage: LineageId, buffer: &mut Vec<u8>) {
    buffer.clear();
    buffer.push(WIRE_VERSION);
    codec::encode(message, buffer);
    buffer.extend_from_slice(&lineage.0.to_le_bytes());
    let checksum = xxh3_64(buffer);
    buffer.extend_from_slice(&checksum.to_le_bytes());
}

/// Whether a peer's number can index a table of nodes.
pub(crate) fn is_node(node: NodeId) -> bool {
    node.index() < NODES
}

#[test]
fn a_node_of_another_protocol_is_ignored() {
    let mut bytes = Vec::new();
    Message::Seal { epoch: Epoch::default() }.encode(LineageId::default(), &mut bytes);
    bytes.truncate(bytes.len() - size_of::<u64>());
    bytes[0] = WIRE_VERSION - 1;
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    assert!(Message::decode(&bytes).is_none());
}
