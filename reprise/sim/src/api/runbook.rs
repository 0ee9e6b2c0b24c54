//! What operators do to a system: backups, restores, planned stops and the like.

use reprise_host::{Disk, FileTree, Node, NodeId, Span, TimerId};
use std::sync::Arc;

/// One procedure of a [runbook](crate::System::runbook). A plan names it in an `operator` fault.
///
/// There is one operator, so steps take turns. Faults go on meanwhile. A step that fails or runs out
/// of time stops where it is, and the nodes that it had stopped start again.
#[derive(Clone, Copy, Debug, Default)]
pub struct Step {
    /// Its name, in one word.
    pub name: &'static str,
    /// What the operator does, in order.
    pub stages: &'static [Stage],
    /// The step whose files it gets, as a restore gets a backup's. It is left out until that one has
    /// succeeded, and may lose what was written since that one began. Other steps may lose nothing,
    /// unless they [accept a loss](Stage::AcceptLoss).
    pub goes_back_to: Option<&'static str>,
    /// After a failure or an interruption the operator begins it again, even once faults have
    /// stopped. Set this for a step that cannot be left half done.
    pub must_finish: bool,
}

/// One thing that an operator does. The next begins when it has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Sends SIGTERM, waits until the processes have ended, and keeps them from restarting.
    Stop(Whom),
    /// The same with SIGKILL.
    Kill(Whom),
    /// Kills the processes likewise, and empties their disks. Unless the step goes back to another,
    /// this counts against the fault budget as a wipe does.
    EmptyDisk(Whom),
    /// Lets stopped nodes start again.
    Start(Whom),
    /// Aims the rest of the step where the step that it goes back to was aimed, for a backup that fits
    /// only the node from which it was taken.
    SameTarget,
    /// Copies the target's disk to the operator's machine, for a backup that is made on the node.
    FetchDisk,
    /// The point of no return, as when the operator agrees to force a recovery. From here to its end the
    /// step may lose any write, and it is never given up: after a failure it goes on from here again.
    AcceptLoss,
    /// Lets time pass.
    Wait(Span),
    /// Kills the target's process likewise, and runs the [tool](crate::System::tools) with this name
    /// in its place, on its disk and under its faults.
    OnNode(&'static str),
    /// The same, but if a fault kills the tool, it is run again on whatever it left.
    Repeatable(&'static str),
    /// The same as that, but the target's process runs on beside the tool, and is only kept from
    /// restarting. A machine has one simulated process, so while that lives it must run the tool itself:
    /// [`System::operate`](crate::System::operate) gets the errand, and then the node [`Errand::TIMER`].
    Alongside(&'static str),
    /// Runs a tool on the operator's own machine, which no fault strikes. Its disk is empty when the
    /// step begins, and is kept if the step succeeds.
    Beside(&'static str),
    /// Has [`System::operate`](crate::System::operate) do this through the simulated clients, such
    /// as sending a command or waiting for a status.
    Ask(&'static str),
}

/// The nodes that a stage concerns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Whom {
    /// The node at which the step is aimed.
    Target,
    /// Every other node.
    Others,
    /// Every node.
    All,
}

/// What a stage asks of the system.
pub struct Errand<'a> {
    /// The name in the stage.
    pub name: &'static str,
    /// The node at which the step is aimed.
    pub node: NodeId,
    /// Where it runs: on that node, or on the operator's machine, which is numbered after the clients'.
    pub machine: NodeId,
    /// What follows the step's name in the plan.
    pub arguments: &'a str,
    /// For [`Clients::end_errand`](crate::Clients::end_errand).
    pub id: u64,
    /// A private, faultless copy of what the step that this one goes back to left on the operator's
    /// machine, as one directory and as a tree.
    pub saved: Option<(Arc<dyn Disk>, Arc<dyn FileTree>)>,
}

impl Errand<'_> {
    /// The timer by which a node is told to start the tool of a [`Stage::Alongside`].
    pub const TIMER: TimerId = TimerId(u8::MAX - 1);
}

/// An operator's program. It ends by calling [`Host::exit`](reprise_host::Host::exit). It can connect
/// to nodes, which take it for the step's target, but it gets no messages and no clients.
pub trait Tool: Node {
    /// Asked once it has exited.
    fn has_succeeded(&self) -> bool;
}

/// A tool that did all its work as it started, and exited.
pub struct Finished(
    /// Whether it succeeded.
    pub bool,
);

impl Node for Finished {
    fn handle(&mut self, _: &mut dyn reprise_host::Host, _: reprise_host::Event<'_>) {}
}

impl Tool for Finished {
    fn has_succeeded(&self) -> bool {
        self.0
    }
}

/// A step's leave to take the system's state back, once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AllowedLoss {
    /// All that was acknowledged before this must survive.
    pub since: Span,
    /// When the step began.
    pub from: Span,
    /// When it ended, if it has. All that is acknowledged later must last.
    pub until: Option<Span>,
}

/// A step that the operator has begun, and what has become of it.
#[derive(Clone, Copy, Debug)]
pub struct BegunStep {
    /// The step's name.
    pub name: &'static str,
    /// Its target.
    pub node: NodeId,
    /// Whether it has been begun again, since it must finish.
    pub is_repeated: bool,
    /// Whether it has come to the end of its last stage.
    pub has_succeeded: bool,
    /// When it succeeded or was given up.
    pub ended: Option<Span>,
}
