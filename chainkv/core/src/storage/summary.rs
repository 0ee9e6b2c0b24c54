//! What a checkpoint holds besides keys.

use super::directory::STATE;
use super::{format_4, version};
use crate::codec::layout;
use crate::engine::StorageError;
use crate::{
    BootId, Chain, Config, Entry, History, Mark, Member, NODES, Position, RequestId, codec,
};
use alloc::format;
use alloc::vec::Vec;
use reprise_host::NodeId;

/// The format in which the layout of checkpoints last changed.
const VERSION: u32 = 5;

/// The replicated state other than keys. It is the same on every replica at the same position, but for
/// what it records of earlier formats' entries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// The last entry applied.
    pub applied: Position,
    /// The last START applied.
    pub chain: Option<Chain>,
    /// One for each machine's gateway, so the table never needs evicting by size.
    pub sessions: [Option<Session>; NODES],
    /// The series that the applied entries belong to.
    pub history: History,
    /// The last request applied.
    pub last_write: Option<Mark>,
}

layout!(struct Summary { applied, chain, sessions, history, last_write });

/// What is remembered of one gateway's requests.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Session {
    /// The index of the entry that registered it.
    pub id: u64,
    /// The gateway's process.
    pub boot: BootId,
    /// By their numbers.
    pub lanes: Vec<Lane>,
}

layout!(struct Session { id, boot, lanes });

/// The last request executed on a lane, kept to answer its retries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lane {
    /// The request's number.
    pub sequence: u64,
    /// Empty if they are long.
    pub replies: Vec<u8>,
    /// Whether they are kept under a key instead; see `replies.rs`.
    pub has_long_replies: bool,
}

layout!(struct Lane { sequence, replies, has_long_replies });

/// Whose data a directory holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Owner {
    cluster: u64,
    node: NodeId,
}

layout!(struct Owner { cluster, node });

impl Owner {
    pub(super) fn of(config: &Config) -> Owner {
        Owner { cluster: config.cluster, node: config.node }
    }
}

impl Summary {
    /// For a checkpoint of a format before 5. Nothing is known of its STARTs, so it proves only what it
    /// holds of its last epoch, and its last entry may be a write.
    pub fn without_history(
        applied: Position,
        chain: Option<Chain>,
        sessions: [Option<Session>; NODES],
    ) -> Summary {
        let mut summary = Summary { applied, chain, sessions, ..Summary::default() };
        if applied.index > 0 {
            let last = summary.history.begin(applied);
            summary.last_write = summary.has_sessions().then_some(last);
        }
        summary
    }

    /// Moves on to the next entry.
    pub(super) fn advance(&mut self, entry: &Entry) {
        let mark = self.history.extend(self.applied, entry);
        if entry.request().is_some() {
            self.last_write = Some(mark);
        }
        self.applied = entry.position_after(self.applied);
    }

    /// The session of `gateway`, made now if it has none. Its ID is the entry's index.
    pub(super) fn register(&mut self, gateway: Member) -> u64 {
        match &mut self.sessions[gateway.node.index()] {
            Some(session) if session.boot == gateway.boot => session.id,
            slot => {
                let id = self.applied.index;
                slot.insert(Session { id, boot: gateway.boot, lanes: Vec::new() }).id
            }
        }
    }

    pub(super) fn has_sessions(&self) -> bool {
        self.sessions.iter().any(Option::is_some)
    }

    /// The lane that `request` travels on, unless its session has been replaced.
    pub(super) fn lane(&mut self, request: RequestId) -> Option<&mut Lane> {
        let session = self.sessions[request.node.index()].as_mut()?;
        if session.id != request.session {
            return None;
        }
        let lane = usize::from(request.lane);
        if session.lanes.len() <= lane {
            session.lanes.resize_with(lane + 1, Lane::default);
        }
        Some(&mut session.lanes[lane])
    }

    /// The same, if the lane has had a request.
    pub(super) fn used_lane(&self, request: RequestId) -> Option<&Lane> {
        let session = self.sessions[request.node.index()].as_ref()?;
        session.lanes.get(usize::from(request.lane)).filter(|_| session.id == request.session)
    }

    /// The bytes that the engine keeps.
    pub(super) fn encode(&self, owner: Owner) -> Vec<u8> {
        let mut bytes = Vec::new();
        codec::encode(&VERSION, &mut bytes);
        codec::encode(&owner, &mut bytes);
        codec::encode(self, &mut bytes);
        bytes
    }

    pub(super) fn decode(mut bytes: &[u8], expected: Owner) -> Result<Summary, StorageError> {
        // Every format puts its version first.
        let decode = match codec::take(&mut bytes) {
            None | Some(0) => return Err(unreadable()),
            Some(VERSION) => codec::decode,
            Some(format_4::SUMMARY_VERSION) => format_4::summary,
            Some(other) => return Err(version::unknown(STATE, other)),
        };
        let owner: Owner = codec::take(&mut bytes).ok_or_else(unreadable)?;
        if owner != expected {
            let name = |Owner { cluster, node }| format!("node {node} of cluster {cluster:#x}");
            return Err(StorageError::Foreign(format!(
                "the data directory belongs to {}, but this is {}; check the configuration",
                name(owner),
                name(expected),
            )));
        }
        // The engine has verified these bytes, so they are not damaged.
        decode(bytes).ok_or_else(|| version::unreadable("the checkpoint has an unknown layout"))
    }
}

fn unreadable() -> StorageError {
    StorageError::Damaged("the checkpoint has no summary".into())
}
