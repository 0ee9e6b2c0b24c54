//! What a story adds to a plan besides faults: its own requests, and disks that it has made.

use crate::{Span, Target};
use bstr::{ByteSlice, ByteVec};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fmt;

/// The part of a plan that only a story writes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Script {
    /// The story is the only client and the only judge. The system's own clients and checks do not
    /// run, no damage is withheld, and any setting may differ from node to node.
    pub alone: bool,
    /// What the story sends.
    pub requests: Vec<ScriptedRequest>,
    /// Disks by name, which `load_disk` can give to any node.
    pub images: BTreeMap<String, Files>,
}

/// The files of a node's directory, by name.
pub type Files = BTreeMap<String, Bytes>;

/// Bytes that a client sends, on a new connection each time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScriptedRequest {
    /// What is sent.
    pub send: Bytes,
    /// When, and to whom. Of several nodes, the first gets it.
    pub when: Vec<(Span, Target)>,
}

/// Any bytes. They are written as text, with escapes such as `\r` and `\xFF`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Bytes(pub Vec<u8>);

impl fmt::Display for Bytes {
    fn fmt(&self, to: &mut fmt::Formatter<'_>) -> fmt::Result {
        to.write_str(&self.0.escape_bytes().collect::<String>())
    }
}

impl std::str::FromStr for Bytes {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Bytes, Infallible> {
        Ok(Bytes(Vec::unescape_bytes(text)))
    }
}

crate::serde_as_text!(Bytes);

/// How a story's run goes on from a [`Scene`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cue {
    /// More of the script's requests, without their times.
    pub texts: Vec<Bytes>,
    /// More times for them, each with the request's place in the script.
    pub sends: Vec<(usize, Span, Target)>,
    /// The run halts once all has happened that is due by this time.
    pub until: Span,
    /// From this time on, it also halts when this much has changed.
    pub watch: Option<(Span, Watch)>,
    /// Whether the next scene has the machines' statuses.
    pub wants_statuses: bool,
    /// Whether it has the traffic.
    pub wants_traffic: bool,
    /// Whose first node it names.
    #[serde(default)]
    pub wants_node: Option<Target>,
    /// Whose synced files it has.
    pub wants_files: Option<Target>,
}

/// What halts a run early.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Watch {
    /// More of a reply.
    Replies,
    /// That, or a change in any machine's status.
    Everything,
    /// That the cue's `wants_node` names some node.
    Node,
}

/// What a story sees when its run halts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Scene {
    /// The run has only just begun, or begun again, and knows nothing of earlier cues.
    pub is_first: bool,
    /// The time.
    pub now: Span,
    /// The status of each node, and then of each machine that a spare has replaced. One with no
    /// process has none.
    pub statuses: Option<Vec<Option<String>>>,
    /// What has arrived since the last scene.
    pub replies: Vec<ReplyPart>,
    /// The processes that have exited since then, by their place in `statuses`.
    pub exits: Vec<usize>,
    /// If the cue asked: the bytes of messages that have met a fault so far, by receiver and kind.
    pub traffic: Vec<(u8, String, u64)>,
    /// The node that the cue asked for, if there is one.
    #[serde(default)]
    pub node: Option<crate::NodeId>,
    /// The files that the cue asked for.
    pub files: Files,
}

/// The next bytes on one of a story's connections.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplyPart {
    /// The connection's number, in order of opening.
    pub connection: usize,
    /// When they arrived.
    pub at: Span,
    /// The bytes.
    pub bytes: Bytes,
}

#[test]
fn any_bytes_survive_as_text() {
    let bytes = Bytes((0..=255).chain(*b"\\x41\\\xc3\xa9").collect());
    let json = serde_json::to_string(&bytes).unwrap();
    assert_eq!(serde_json::from_str::<Bytes>(&json).unwrap(), bytes);
}
