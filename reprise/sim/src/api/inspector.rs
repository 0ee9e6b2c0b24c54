//! What checks can see of the simulated world: true time, injected faults and synced bytes.
//! Inspecting never changes a run.

use crate::Survival;
use reprise_host::{Disk, NodeId, Span};
use reprise_plan::{Action, Violation};
use std::any::Any;
use std::sync::Arc;

/// What checks can look at.
pub trait Inspector {
    /// True time. Inside a handler that has waited for a pause or a sync, this is the time after
    /// the wait, which other nodes have not reached yet. So a later observation may have an earlier
    /// time. It stands still until the system [is ready](crate::System::is_ready).
    fn now(&self) -> Span;

    /// The time since the first boot, which runs before the system is ready too.
    fn since_boot(&self) -> Span {
        self.now()
    }

    /// The number of the event being handled, for [`Violation::events`](reprise_plan::Violation).
    fn event_number(&self) -> u64;

    /// Turns a check's violation into `Ok` if the plan does not report it (`--properties`,
    /// `--ignore`). Write `world.reported(check())?` where later checks are sound without this
    /// one, so that an unreported violation does not hide them.
    fn reported(&self, checked: Result<(), Violation>) -> Result<(), Violation> {
        checked
    }

    /// Whether the plan reports this property. If not, a costly check of it need not be made.
    fn reports(&self, _property: &str) -> bool {
        true
    }

    /// Says that this run checks a property, or one of its limits, as `property: term`. `verify` accepts
    /// no fix of that property from a build that has stopped saying so.
    fn note_check(&self, _name: &str) {}

    /// Says that a check has let something pass, and why. A hunt counts the runs for each reason, and
    /// keeps the cheapest, so that an excuse which hides a bug can be seen. Put no numbers in it.
    fn note_excuse(&self, _reason: &str) {}

    /// Whether a search is making this run. It steers by violations that the plan does not report,
    /// so a check for damage that clients have yet to see is then worth making.
    fn is_searched(&self) -> bool {
        false
    }

    /// Reports how far the run is from breaking a rule, as [`margin!`](reprise_host::margin) does.
    fn margin(&self, _name: &'static str, _value: u64) {}

    /// The smallest difference between two nodes' wall clock errors, taking each clock at any
    /// moment from `since` until now.
    fn least_skew(&self, a: NodeId, b: NodeId, since: Span) -> Span;

    /// How long a node's monotonic clock has stood still, in all, since the run began.
    fn suspended_for(&self, node: NodeId) -> Span;

    /// How many jobs a node has started, in all, since the run began.
    fn jobs_spawned(&self, node: NodeId) -> u32;

    /// What a node's present process has asked of its disk.
    fn disk_work(&self, node: NodeId) -> DiskWork;

    /// How many handles to files a node's process holds.
    fn open_files(&self, node: NodeId) -> usize;

    /// The faults that have struck so far, for checks that excuse what a fault can explain.
    fn fired_faults(&self) -> Vec<FiredFault<'_>>;

    /// The number under which a replaced machine's clocks and disk can be inspected. It is that of the
    /// machine which is being [observed](crate::System::observe_replaced), or has just been replaced.
    fn old_machine(&self) -> NodeId;

    /// All damage injected so far, in order of time.
    fn damage(&self) -> &[Damage];

    /// The losses that operators' steps have been allowed so far, in order of time.
    fn allowed_losses(&self) -> &[crate::AllowedLoss];

    /// The steps of the runbook that have begun, in order. Only the last can be under way.
    fn begun_steps(&self) -> &[crate::BegunStep];

    /// What the system claims to survive after that damage.
    fn survival(&self) -> Survival;

    /// The sorted names that a node's directory would hold if every unsynced change were lost.
    fn durable_files(&self, node: NodeId) -> Vec<String> {
        self.durable_files_from(node, "")
    }

    /// Those of them that do not sort before `first`, for following a log of very many files.
    fn durable_files_from(&self, node: NodeId, first: &str) -> Vec<String>;

    /// Appends to `into` the synced bytes of such a file, from `offset` to its synced length.
    fn read_durable(&self, node: NodeId, name: &str, offset: u64, into: &mut Vec<u8>);

    /// A number that changes whenever a node's durable state does, except when a file merely grows.
    /// While it is unchanged, a check that follows a log need only read on from where it stopped.
    fn durable_generation(&self, node: NodeId) -> u64;

    /// A number that changes whenever anything on a node's disk may have. It costs almost nothing,
    /// so ask it before the other questions. Tracing changes it too, so no verdict may rest on it.
    fn disk_version(&self, node: NodeId) -> u64;

    /// A private, faultless copy of a node's disk with every unsynced change lost.
    fn durable_copy(&self, node: NodeId) -> Arc<dyn Disk>;
}

/// Something that a node did, or that happened to it.
#[derive(Debug)]
pub enum Observation<'a> {
    /// A process is about to start.
    Booting(NodeId),
    /// A process ended. The disk already shows what a power loss did.
    Down {
        /// Whose.
        node: NodeId,
        /// Whether a fault killed it. If not, it exited on purpose.
        crashed: bool,
    },
    /// A fault damaged synced data.
    Damaged(Damage),
    /// A node sent a message, whatever then becomes of it.
    Sent {
        /// The sender.
        from: NodeId,
        /// The receiver.
        to: NodeId,
        /// The message.
        bytes: &'a [u8],
    },
    /// A node is about to handle a message.
    Delivered {
        /// The sender.
        from: NodeId,
        /// The receiver.
        to: NodeId,
        /// The message, perhaps corrupted.
        bytes: &'a [u8],
    },
    /// A node called `emit!`. A buggy node may emit false events, so checks should verify them.
    Emitted {
        /// Who.
        node: NodeId,
        /// What.
        event: &'a dyn Any,
    },
}

/// Counts of a process's disk work, for checks that its handlers do not block on the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskWork {
    /// The calls that its boot and its handlers have made themselves, and so waited for.
    pub handler_calls: u32,
    /// The IO tasks that it has started.
    pub io_tasks: u32,
    /// Those IO tasks whose result has not been delivered yet.
    pub io_tasks_under_way: u32,
    /// The background syncs whose result has been delivered.
    pub syncs: u32,
    /// When it began the latest background sync, if no result has been delivered since.
    pub syncing_since: Option<Span>,
    /// When the last finished sync began, and when its result was delivered.
    pub last_sync: Option<(Span, Span)>,
}

impl DiskWork {
    /// Whether it waits for neither an IO task nor a sync.
    pub fn is_idle(&self) -> bool {
        self.io_tasks_under_way == 0 && self.syncing_since.is_none()
    }
}

/// A fault that has struck.
#[derive(Clone, Debug)]
pub struct FiredFault<'a> {
    /// What it does.
    pub action: &'a Action,
    /// Whom it struck.
    pub nodes: &'a [NodeId],
    /// For a network fault, the nodes at the other end of the links.
    pub far_side: Vec<NodeId>,
    /// When it struck.
    pub from: Span,
    /// When it ends. A crash or a pause that waits to land inside a handler ends that much later.
    pub until: Span,
    /// When it last made a difference, as by losing a message or by firing a site.
    pub last_effect: Option<Span>,
}

/// Injected harm to synced data. Losing unsynced data is not damage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Damage {
    /// Whose disk.
    pub node: NodeId,
    /// What harm.
    pub kind: DamageKind,
    /// When.
    pub at: Span,
}

/// The ways of harming synced data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DamageKind {
    /// The disk was emptied.
    Wipe,
    /// The disk went back to an older state.
    Rollback,
    /// A spare with an empty disk took over, while the old machine and its disk may still be in use.
    Spare,
    /// Bit rot or a misdirected write.
    Corruption,
}

impl DamageKind {
    pub(crate) fn name(self) -> &'static str {
        match self {
            DamageKind::Wipe => "wipe",
            DamageKind::Rollback => "rollback",
            DamageKind::Spare => "spare",
            DamageKind::Corruption => "corruption",
        }
    }
}
