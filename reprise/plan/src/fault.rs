//! Faults: what goes wrong, when, to whom and for how long.

use crate::{NodeId, Span};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// One entry of a plan's schedule.
///
/// ```json
/// { "at": "12s", "on": { "probe": "log.segment_created" }, "lasts": "3s",
///   "target": "prober", "do": "power_loss" }
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// When it fires or, if it has a trigger, when it starts to wait for that.
    pub at: Span,
    /// The condition that it waits for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub on: Option<Trigger>,
    /// How long it lasts once it has fired. For a fault that ends the process, the time until
    /// the restart.
    #[serde(default)]
    pub lasts: Span,
    /// The nodes that it affects, resolved at the moment when it fires.
    pub target: Target,
    /// What it does.
    #[serde(rename = "do")]
    pub action: Action,
    /// Varies this fault's own draws, such as which sectors tear or which messages are lost.
    #[serde(default, skip_serializing_if = "is_default")]
    pub salt: u32,
    /// Places a timed kill or pause exactly, or names the call that a `sync_failure`,
    /// `read_error` or `write_error` fails. Other faults ignore it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub crash_point: Option<CrashPoint>,
    /// Unsynced changes that always survive this `power_loss`, by their index from zero in the list
    /// that `explain` prints.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub keeps: Vec<u32>,
}

impl Fault {
    /// A fault that fires at a fixed time, with no trigger and no crash point.
    pub fn timed(at: Span, lasts: Span, target: Target, action: Action) -> Fault {
        Fault { at, on: None, lasts, target, action, salt: 0, crash_point: None, keeps: Vec::new() }
    }

    /// The kinds of message [on a stream](is_stream_kind) that it waits for or picks.
    pub fn stream_kinds(&self) -> impl Iterator<Item = &String> {
        let picked = self.action.pick().and_then(|pick| pick.kind.as_ref());
        let awaited = self.on.as_ref().and_then(Trigger::message);
        picked.into_iter().chain(awaited).filter(|kind| is_stream_kind(kind))
    }
}

/// Where in its disk calls a process dies, and what becomes of the changes that it had not synced.
///
/// ```json
/// "crash_point": { "before": "sync the directory", "unsynced": ["kept", "dropped"] }
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CrashPoint {
    /// The fault waits for this sync, creation, rename or removal, and fires just before it. The
    /// call is spelled as in a trace, with `#` for each number, or is [`CrashPoint::ANY_CALL`].
    /// Without one, the fault fires at once. An I/O error may name any call that it can fail.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub before: Option<String>,
    /// How many such calls it lets pass first.
    #[serde(default, skip_serializing_if = "is_default")]
    pub skip: u32,
    /// What a power loss does to each unsynced change: first those of names, and then each file's,
    /// oldest first. The last entry holds for all further changes. With none, luck decides.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unsynced: Vec<Fate>,
}

impl CrashPoint {
    /// Matches every sync, creation, rename and removal or, for an I/O error, all that it can fail.
    pub const ANY_CALL: &str = "*";

    /// The same, but only from the start of the next operator's tool that runs on the target.
    pub const ANY_CALL_OF_TOOL: &str = "* of a tool";

    /// The point before whichever call follows the next `skip`.
    pub fn after_calls(skip: u32) -> CrashPoint {
        CrashPoint { before: Some(CrashPoint::ANY_CALL.into()), skip, unsynced: Vec::new() }
    }
}

/// What a power loss does to one unsynced change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    /// All of it reaches the device.
    Kept,
    /// None of it does.
    Dropped,
    /// Part of a write does. Any other change is dropped.
    Torn,
}

/// A moment inside the system's code, given by a probe, a role, a message or a [`Happening`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Trigger {
    /// The probe whose first hit, on any node, sets the fault off.
    #[serde(default, skip_serializing_if = "is_default")]
    pub probe: String,
    /// The fault fires when a node gains this role, and that node is its `prober`. Of the faults
    /// that wait for one role, each gain sets off only those with the earliest `at`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub role: Option<String>,
    /// The fault fires just after a node has sent this kind of message, and that node is its
    /// `prober`. Faults wait their turn as they do for a role.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sent: Option<String>,
    /// Likewise, but the receiver is the `prober`, and a fault on links catches the message itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub incoming: Option<String>,
    /// The fault fires just after this has happened on a node, and that node is its `prober`. Faults
    /// wait their turn as they do for a role.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after: Option<Happening>,
    /// Fire only once the node that hit the probe has made this many more host or disk calls.
    #[serde(default, skip_serializing_if = "is_default")]
    pub after_calls: u32,
    /// Then wait this much longer.
    #[serde(default, skip_serializing_if = "is_default")]
    pub delay: Span,
}

/// Something that a fault can wait for in any system, since it needs no name from the system's code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Happening {
    /// The node sends bytes to a client over TCP.
    Answer,
    /// A `site_stall` stops one of the node's threads.
    SiteStall,
}

impl Trigger {
    /// The kind of message that it waits for, if any.
    pub fn message(&self) -> Option<&String> {
        self.sent.as_ref().or(self.incoming.as_ref())
    }
}

/// The nodes that a fault affects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    /// Every node.
    All,
    /// These nodes.
    Nodes(Vec<NodeId>),
    /// One node that has this role, as the system names it. If none has, nothing happens.
    Role(String),
    /// The node that set off the trigger.
    Prober,
    /// Every node that any of these names.
    AnyOf(Vec<Target>),
    /// Every node that this does not name.
    AllBut(Box<Target>),
    /// The old machines of nodes that a `spare` has replaced. Only faults on links strike them.
    Replaced,
    /// One of those, counting from zero in order of replacement. Kills and pauses strike it too.
    OldMachine(u8),
}

/// A probability, in parts per million.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Chance(pub u32);

impl Chance {
    /// Every time.
    pub const CERTAIN: Chance = Chance(1_000_000);
}

/// Selects which of the messages that a target sends are affected.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pick {
    /// The chance for each message.
    pub per_million: Chance,
    /// Only messages to these nodes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub to: Option<Target>,
    /// Only messages of this kind, as the system names it or as it shows [on a stream](is_stream_kind).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kind: Option<String>,
    /// Only messages of more bytes than this, as on a path with a wrong MTU.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub longer_than: Option<u32>,
}

impl Pick {
    /// Every message.
    pub const ALL: Pick =
        Pick { per_million: Chance::CERTAIN, to: None, kind: None, longer_than: None };

    /// Whether a message of this length may be picked.
    pub fn covers_length(&self, bytes: usize) -> bool {
        self.longer_than.is_none_or(|limit| bytes > limit as usize)
    }
}

/// Whether a kind of message is one that the simulator tells from the bytes of a TCP connection between
/// nodes. It has the listener's port, `>` for bytes to the listener or `<` for bytes from it, and perhaps
/// their first words or their type, as in `7000> POST /vote HTTP/` and `2380< type 8`.
pub fn is_stream_kind(kind: &str) -> bool {
    kind.split_once(['<', '>']).is_some_and(|(port, _)| port.parse::<u16>().is_ok())
}

/// A limit on the bandwidth between nodes. What exceeds it waits in a queue.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Throttle {
    /// The limit.
    pub bytes_per_second: u64,
    /// Only the links to these nodes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub to: Option<Target>,
    /// The limit is on the target's network card: all that it sends shares one queue, and all that
    /// it receives another. Otherwise each link from the target has the limit to itself.
    #[serde(default, skip_serializing_if = "is_default")]
    pub whole_machine: bool,
    /// A message that finds this much waiting on its link is lost. TCP only waits. By default it is
    /// the 64 MiB that the real host queues.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub queue_bytes: Option<u32>,
}

/// What a fault does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    /// The process is killed. The page cache survives.
    Crash,
    /// The process is killed, and unsynced changes are dropped, reordered or torn.
    PowerLoss,
    /// The process stops running while its clocks run on.
    Pause,
    /// As a pause, but the monotonic clock stops too. The wall clock runs on.
    Suspend,
    /// As a pause, but both clocks stop too, as when a virtual machine is frozen. The wall clock is
    /// set right two seconds after the thaw.
    Freeze,

    /// The process is killed as by a crash, and restarts on the next version of its program, if
    /// there is one.
    Upgrade,
    /// Likewise, but on the version before.
    Downgrade,
    /// The process is killed as by a crash, and from then on starts with settings of its own.
    Reconfigure(BTreeMap<String, u64>),
    /// The target's machine hangs, and a spare with an empty disk starts as the same node. The old
    /// machine keeps its connections, may wake, and is switched off when the fault ends.
    Spare {
        /// How long the old machine hangs, while its clocks run on.
        hangs_for: Span,
        /// The peers that still take the old machine for the node. By default, none does.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        stale_peers: Option<Target>,
        /// Half of the clients do so too.
        #[serde(default, skip_serializing_if = "is_default")]
        stale_clients: bool,
        /// All reach the spare until the old machine wakes, and claims its address again.
        #[serde(default, skip_serializing_if = "is_default")]
        stale_on_waking: bool,
    },
    /// The process is asked to shut down, with SIGTERM. If it exits, its supervisor restarts it.
    Terminate,
    /// A thread of an executable lets another runnable thread go first. This can happen at any
    /// *preemption point*: a system call, an atomic exchange, or a turn of a spin loop.
    Preempt {
        /// The chance at each preemption point.
        per_million: Chance,
    },
    /// A thread of an executable stops at a preemption point, while its other threads run on.
    ThreadStall {
        /// The chance at each preemption point.
        per_million: Chance,
        /// The longest stop.
        by: Span,
    },
    /// Threads of an executable stop just before they use memory that they share, while the others
    /// run on. Busy instructions are chosen no more often than quiet ones.
    AccessStall {
        /// How many instructions are chosen each second. One that does not run then stops nothing.
        per_second: u32,
        /// The longest stop.
        by: Span,
        /// The instructions to choose from, each as `FUNCTION+0xOFFSET`. By default they are those
        /// through which threads have communicated while such a fault was in force.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        sites: Vec<String>,
    },
    /// On each target, the next thread to reach this site stops there for as long as the fault lasts,
    /// while the others run on. The fault waits for that across restarts. A site is an instruction, as
    /// `FUNCTION+0xOFFSET`, or an I/O call. [`StallSite`](crate::StallSite) has all the forms.
    SiteStall(String),
    /// The target is short of processor time, so that its events queue up.
    CpuSlow {
        /// How long each event takes, and each 16 KiB that it delivers.
        by: Span,
    },
    /// The target's process can open only a few more descriptors than it has. An executable gets
    /// `EMFILE`. A handler node's opens fail and its new clients wait, each counted apart.
    FewDescriptors {
        /// How many more.
        spare: u32,
    },

    /// Messages between the target and `from` are lost.
    Partition {
        /// The other side. By default, every other node.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        from: Option<Target>,
        /// Only what the target sends is lost.
        #[serde(default, skip_serializing_if = "is_default")]
        one_way: bool,
        /// The target's clients are cut off from it too.
        #[serde(default, skip_serializing_if = "is_default")]
        clients: bool,
    },
    /// Messages from the target are lost.
    Loss(Pick),
    /// Messages from the target arrive twice, the copy up to `lasts` later.
    Duplicate(Pick),
    /// Old messages from the target arrive again, when they are most easily taken for new ones:
    /// just ahead of the first few of their kind after any node has booted or gained a role.
    Echo {
        /// Which messages. The chance is for each of those occasions.
        pick: Pick,
        /// The greatest age of a copy.
        by: Span,
    },
    /// Messages from the target are held for up to `by`, so that later ones pass them.
    Reorder {
        /// Which messages.
        pick: Pick,
        /// The longest hold.
        by: Span,
        /// The shortest. If it is `by`, the link is merely slow.
        #[serde(default, skip_serializing_if = "is_default")]
        at_least: Span,
    },
    /// Messages from the target arrive with damaged bytes.
    Corrupt(Pick),
    /// Messages from the target are held until the fault ends, and then delivered in order.
    Clog(Pick),
    /// Each target is clogged both ways in turn, and they are released in another order.
    Swizzle,
    /// The target's connections, to peers and clients, break and lose what is in flight.
    BreakConnections,
    /// The target's links to other nodes carry only so many bytes a second.
    Throttle(Throttle),
    /// Some of the target's clients read slowly, so that its output to them backs up.
    ThrottleClients {
        /// What each of their connections takes.
        bytes_per_second: u64,
        /// The chance that a client is one of them.
        per_million: Chance,
    },

    /// The clients leave out operations, whatever the target. Steady load soon overwrites or repairs
    /// what a bug has left behind.
    Lull {
        /// The chance for each.
        per_million: Chance,
        /// The kind of operation that goes on. Reads after writes then do too.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        except: Option<String>,
    },

    /// The target's disk completes no sync, and no job runs.
    DiskStall,
    /// The target's disk works, but slowly.
    DiskSlow {
        /// How much longer each sync takes.
        by: Span,
    },
    /// The target's disk moves only so many bytes a second. Syncs wait for all that was written
    /// before them, and reads that miss the page cache wait in the same queue.
    ThrottleDisk {
        /// The limit.
        bytes_per_second: u64,
    },
    /// The target's page cache is of no use, and its disk is slow to read.
    ReadSlow {
        /// How much longer each read takes.
        by: Span,
    },
    /// None of the target's jobs starts, though its disk works: its background threads are starved.
    JobStall,
    /// The target's next sync fails, and its dirty pages are marked clean without being written.
    SyncFailure,
    /// The target's next read of a file fails. A later read of the same bytes succeeds. With a
    /// crash point it can fail any call that changes nothing, such as an open or a listing.
    ReadError,
    /// The target's next write to a file fails, and changes nothing. With a crash point it can fail
    /// any other change too, such as a resize or a rename.
    WriteError,
    /// Calls that would grow the target's disk fail.
    DiskFull,
    /// The target's disk has only a little room beyond what it holds when the fault strikes.
    DiskNearlyFull {
        /// That room, as a percentage of what it holds.
        room_percent: u32,
    },
    /// A bit flips in the target's durable data.
    BitRot,
    /// The target's next write lands in the wrong place.
    MisdirectedWrite,
    /// The target loses power, and returns with an empty disk.
    Wipe,
    /// The target loses power, and returns with the disk that it had some time before `at`.
    Rollback {
        /// How much older.
        by: Span,
    },
    /// What the target has synced is copied to the image with this name, for `load_disk`.
    SaveDisk(String),
    /// The target loses power, and returns with its disk from this image, if that has one.
    LoadDisk(String),

    /// The target's wall clock is off by this much. Time synchronisation keeps the sum of such
    /// offsets and drift within the skew bound of every other clock.
    ClockOffset {
        /// Microseconds ahead; negative for behind.
        micros: i64,
    },
    /// The target's clocks run fast or slow.
    ClockDrift {
        /// Parts per million fast; negative for slow.
        per_million: i32,
    },
    /// The target's wall clock steps with no regard for the skew bound, and later steps back.
    ClockBreak {
        /// Microseconds ahead; negative for behind.
        micros: i64,
    },

    /// An operator carries out the step of the system's runbook that the first word names, for the
    /// target. Any further words are the step's arguments. Steps take turns, and the fault's length
    /// is how long this one may take before it is interrupted.
    Operator(String),

    /// A `buggify!` site fires on the target.
    Buggify {
        /// The site's name.
        site: String,
        /// The chance each time that it is reached.
        per_million: Chance,
    },
}

/// Lists the actions that have a [`Pick`], once for both `pick` and `pick_mut`.
macro_rules! pick_in {
    ($action:expr) => {
        match $action {
            Action::Loss(pick)
            | Action::Duplicate(pick)
            | Action::Echo { pick, .. }
            | Action::Reorder { pick, .. }
            | Action::Corrupt(pick)
            | Action::Clog(pick) => Some(pick),
            _ => None,
        }
    };
}

impl Action {
    /// Holds each message for a random time of up to `by`.
    pub fn reorder(pick: Pick, by: Span) -> Action {
        Action::Reorder { pick, by, at_least: Span::ZERO }
    }

    /// The messages that it affects, if it is a fault on individual messages.
    pub fn pick(&self) -> Option<&Pick> {
        pick_in!(self)
    }

    /// The same, to be changed.
    pub fn pick_mut(&mut self) -> Option<&mut Pick> {
        pick_in!(self)
    }

    /// Its limit on bytes a second, if it has one.
    pub fn rate_mut(&mut self) -> Option<&mut u64> {
        match self {
            Action::Throttle(Throttle { bytes_per_second, .. })
            | Action::ThrottleClients { bytes_per_second, .. }
            | Action::ThrottleDisk { bytes_per_second } => Some(bytes_per_second),
            _ => None,
        }
    }

    /// The far end of the links that it affects, if it names one.
    pub fn far_side(&self) -> Option<&Target> {
        match self {
            Action::Partition { from, .. } | Action::Spare { stale_peers: from, .. } => {
                from.as_ref()
            }
            Action::Throttle(throttle) => throttle.to.as_ref(),
            _ => self.pick()?.to.as_ref(),
        }
    }

    /// The field that names the far end, if it has one.
    pub fn far_side_mut(&mut self) -> Option<&mut Option<Target>> {
        match self {
            Action::Partition { from, .. } | Action::Spare { stale_peers: from, .. } => Some(from),
            Action::Throttle(throttle) => Some(&mut throttle.to),
            _ => self.pick_mut().map(|pick| &mut pick.to),
        }
    }
}

pub(crate) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
