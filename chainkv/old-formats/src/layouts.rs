//! The layouts of formats 1 and 2, in postcard's encoding, and what they become. Never change them.

use chainkv_core::{self as core, BootId, LineageId, NODES};
use reprise_host::NodeId;
use serde::{Deserialize, Serialize};

/// Reads a value that fills `bytes` exactly.
pub(crate) fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    rest.is_empty().then_some(value)
}

type Boot = [u8; 8];

fn boot_id(boot: Boot) -> BootId {
    BootId(u64::from_le_bytes(boot))
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Epoch(u64, Boot);

impl From<Epoch> for core::Epoch {
    fn from(Epoch(counter, proposer): Epoch) -> Self {
        Self { counter, proposer: boot_id(proposer) }
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Position(Epoch, u64);

impl From<Position> for core::Position {
    fn from(Position(epoch, index): Position) -> Self {
        Self { epoch: epoch.into(), index }
    }
}

#[derive(Serialize, Deserialize)]
struct Member(u8, Boot);

impl From<Member> for core::Member {
    fn from(Member(node, boot): Member) -> Self {
        Self { node: NodeId(node), boot: boot_id(boot) }
    }
}

#[derive(Serialize, Deserialize)]
struct Chain(Epoch, Vec<Member>);

impl From<Chain> for core::Chain {
    fn from(Chain(epoch, members): Chain) -> Self {
        let members = members.into_iter().map(Into::into).collect();
        Self { epoch: epoch.into(), members, by_voters: false }
    }
}

#[derive(Serialize, Deserialize)]
enum Entry<'a> {
    Start(Chain),
    Register(Member),
    Request { node: u8, session: u64, lane: u8, sequence: u64, commands: &'a [u8] },
}

impl From<Entry<'_>> for core::Entry {
    fn from(entry: Entry<'_>) -> Self {
        match entry {
            Entry::Start(chain) => Self::Start(chain.into()),
            Entry::Register(gateway) => Self::Register(gateway.into()),
            Entry::Request { node, session, lane, sequence, commands } => Self::Request {
                request: core::RequestId { node: NodeId(node), session, lane, sequence },
                commands: commands.into(),
            },
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Lineage {
    id: u64,
    epoch: Epoch,
    fork: Position,
    ancestors: [(u64, Position); 8],
}

impl From<Lineage> for core::Lineage {
    fn from(Lineage { id, epoch, fork, ancestors }: Lineage) -> Self {
        let ancestors =
            ancestors.map(|(id, kept)| core::Ancestor { id: LineageId(id), kept: kept.into() });
        Self { id: LineageId(id), epoch: epoch.into(), fork: fork.into(), ancestors }
    }
}

/// A batch of format 2. One of format 1 has `()` for its lineage.
#[derive(Serialize, Deserialize)]
pub(crate) struct Batch<'a, L = Lineage> {
    number: u64,
    promised: Epoch,
    lineage: L,
    blank: bool,
    after: Position,
    #[serde(borrow)]
    entries: Vec<Entry<'a>>,
}

impl<'a> Batch<'a> {
    pub(crate) fn of_format_1(body: &'a [u8]) -> Option<Batch<'a>> {
        let Batch { number, promised, lineage: (), blank, after, entries } = decode(body)?;
        let lineage = Lineage { id: core::Lineage::UNRECORDED.id.0, ..Lineage::default() };
        Some(Batch { number, promised, lineage, blank, after, entries })
    }
}

impl From<Batch<'_>> for core::Batch<Vec<core::Entry>> {
    fn from(Batch { number, promised, lineage, blank, after, entries }: Batch<'_>) -> Self {
        let (promised, lineage, after) = (promised.into(), lineage.into(), after.into());
        let entries = entries.into_iter().map(Into::into).collect();
        Self { number, promised, lineage, blank, after, entries }
    }
}

/// What comes before a summary.
#[derive(Deserialize)]
pub(crate) struct Owner {
    pub(crate) format: u32,
    pub(crate) cluster: u64,
    pub(crate) node: u8,
}

#[derive(Deserialize)]
pub(crate) struct Summary<Lane> {
    applied: Position,
    chain: Option<Chain>,
    sessions: [Option<Session<Lane>>; NODES],
}

#[derive(Deserialize)]
struct Session<Lane>(u64, Boot, Vec<Lane>);

impl<Lane: Into<core::Lane>> From<Summary<Lane>> for core::Summary {
    fn from(Summary { applied, chain, sessions }: Summary<Lane>) -> Self {
        let session = |Session::<Lane>(id, boot, lanes)| core::Session {
            id,
            boot: boot_id(boot),
            lanes: lanes.into_iter().map(Into::into).collect(),
        };
        let sessions = sessions.map(|it| it.map(session));
        Self::without_history(applied.into(), chain.map(Into::into), sessions)
    }
}

#[derive(Deserialize)]
pub(crate) struct Lane1 {
    sequence: u64,
    _replies: Vec<u8>,
}

/// The replies are dropped. They may be too long for a summary, and only a process of format 1
/// could ask for them again.
impl From<Lane1> for core::Lane {
    fn from(lane: Lane1) -> Self {
        Self { sequence: lane.sequence, ..Self::default() }
    }
}

#[derive(Deserialize)]
pub(crate) struct Lane2(u64, Vec<u8>, bool);

impl From<Lane2> for core::Lane {
    fn from(Lane2(sequence, replies, has_long_replies): Lane2) -> Self {
        Self { sequence, replies, has_long_replies }
    }
}
