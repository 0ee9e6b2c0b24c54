//! The trait that a system under test implements.

use crate::{
    ClientEvent, Clients, Damage, Errand, Inspector, Machines, Observation, OsCalls, Tool,
};
use reprise_host::{Host, Node, NodeId, TimerId};
use reprise_plan::{PlanError, Setting, Violation, Workload};
use std::collections::BTreeMap;

/// A system under test: its nodes, the clients that drive them, and its checks. A new value is made
/// for each run.
pub trait System: Sized {
    /// One process.
    type Node: Node;

    /// What happens when its code, or a dependency's, asks the real world for entropy or the time.
    const OS_CALLS: OsCalls = OsCalls::Forbidden;

    /// Roles, kinds of message, probes, buggify sites and settings that have been renamed, each as
    /// `(old, new)`. Plans and profiles may go on using the old names.
    const RENAMED: &'static [(&'static str, &'static str)] = &[];

    /// Variants of the reference profile that are kept in files of their own, each as its name and
    /// its TOML. They mean the same as `[variants.NAME]` tables in that profile.
    const VARIANTS: &'static [(&'static str, &'static str)] = &[];

    /// The names that plans and profiles may use.
    fn spec() -> Spec;

    /// How the machines are set up, if its nodes use [`Host::machine`].
    fn machines() -> Machines {
        Machines::default()
    }

    /// Prepares a run.
    fn new(setup: &Setup<'_>) -> Result<Self, PlanError>;

    /// Returns a function that starts a node's process, and is called at every boot. The function
    /// returns `None` if the process called [`Host::exit`] while booting.
    fn booter(&self) -> impl Fn(NodeId, &mut dyn Host) -> Option<Self::Node> + 'static;

    /// The bugs that the system is known to have. Hunts list them apart, and pass if they find no
    /// other.
    fn known_bugs() -> Vec<reprise_plan::DeclaredBug> {
        Vec::new()
    }

    /// What operators may do to the system.
    fn runbook() -> &'static [crate::Step] {
        &[]
    }

    /// Returns a function that starts the tool of a [`Stage::OnNode`](crate::Stage::OnNode) or a
    /// [`Stage::Beside`](crate::Stage::Beside).
    fn tools(&self) -> impl Fn(&Errand<'_>, &mut dyn Host) -> Box<dyn Tool> + 'static {
        |errand, _| {
            panic!("the runbook names the tool `{}`; implement `System::tools`", errand.name)
        }
    }

    /// Begins a [`Stage::Ask`](crate::Stage::Ask). It lasts until [`Clients::end_errand`] is called,
    /// here or in [`System::drive`].
    fn operate(&mut self, _clients: &mut dyn Clients, errand: &Errand<'_>) {
        panic!("the runbook asks for `{}`; implement `System::operate`", errand.name)
    }

    /// Handles an event for the clients. The run goes on past a violation that the plan does not
    /// report, so leave the clients able to handle the next event.
    fn drive(&mut self, clients: &mut dyn Clients, event: ClientEvent<'_>)
    -> Result<(), Violation>;

    /// Watches the nodes, at the moment when something happens. The run goes on past a violation
    /// that the plan does not report.
    fn observe(&mut self, _world: &dyn Inspector, _seen: Observation<'_>) -> Result<(), Violation> {
        Ok(())
    }

    /// The same for a process on a machine that a spare has replaced. It goes by its node's number,
    /// but all that `world` says of that node is about the spare: see [`Inspector::old_machine`].
    fn observe_replaced(
        &mut self,
        _world: &dyn Inspector,
        _seen: Observation<'_>,
    ) -> Result<(), Violation> {
        Ok(())
    }

    /// The same for an operator's tool. It goes by the number of the step's target.
    fn observe_tool(
        &mut self,
        _world: &dyn Inspector,
        _seen: Observation<'_>,
    ) -> Result<(), Violation> {
        Ok(())
    }

    /// Whether the system has been set up, asked after each event until it has. Until then there
    /// are no faults and no arrivals, and the plan's clock stands still, so that its times count
    /// from readiness. A system that may never get ready must set a timer, and fail when it fires.
    fn is_ready(&self) -> bool {
        true
    }

    /// When the system last moved closer to recovery, if it has yet to recover. The deadline is
    /// postponed until half of the calm has passed with no progress, so that a long, steady copy
    /// passes and a livelock fails. Count only what cannot repeat, such as a new high-water mark.
    fn last_progress(&self) -> Option<reprise_host::Span> {
        None
    }

    /// Asked whenever the calm has been lengthened: whether the system may rightly be waiting for the last
    /// step that was allowed to lose data. The operator then repeats that, once.
    #[doc(hidden)]
    fn awaits_recovery(&self, _world: &dyn Inspector) -> bool {
        false
    }

    /// Asked while a node has outlasted [`Machines::kill_after`]: whether SIGKILL is put off. It must stop
    /// asking in the end.
    #[doc(hidden)]
    fn awaits_stop(&self, _world: &dyn Inspector, _node: NodeId) -> bool {
        false
    }

    /// Asked each time that the liveness deadline comes: by how much to lengthen the calm, for a
    /// system that may only be slow and has no measure of its progress. It must stop asking in the
    /// end. The plan's load does not go on meanwhile.
    #[doc(hidden)]
    fn lengthen_calm(&mut self, _world: &dyn Inspector) -> Option<reprise_host::Span> {
        None
    }

    /// Makes the final checks, at the liveness deadline. If there are several, pass each through
    /// [`Inspector::reported`].
    fn finish(&mut self, world: &dyn Inspector) -> Result<(), Violation>;

    /// What the system promises while a few nodes are faulty, and what its clients got. It is asked
    /// once a run has passed its other checks. List [`AVAILABILITY`](crate::AVAILABILITY) in the spec.
    fn service(&self) -> Option<crate::Service> {
        None
    }

    /// The fault budget: what the system claims to survive, given this damage in order of time. The
    /// simulator asks before it does the last item, and skips that fault if the answer is
    /// [`Survival::Nothing`]. Only injected damage is listed, so a bug cannot use up the budget.
    fn survives(_damage: &[Damage]) -> Survival {
        Survival::Nothing
    }

    /// The same, for a claim that depends on the run so far, such as "one replica is intact at every
    /// instant". A bug can shrink such a claim, so never answer less than [`System::survives`].
    fn survives_now(&self, _world: &dyn Inspector, damage: &[Damage]) -> Survival {
        Self::survives(damage)
    }

    /// Adds counts of the work done. Called after a violation too.
    fn stats(&self, _stats: &mut BTreeMap<String, u64>) {}

    /// The ways in which the system's own emulation has differed from a real machine.
    #[doc(hidden)]
    fn departures(&self) -> Vec<reprise_plan::Departure> {
        Vec::new()
    }

    /// The probes that were reached, but that no host could count before the run ended.
    #[doc(hidden)]
    fn uncounted_probes(&self) -> Vec<&'static str> {
        Vec::new()
    }

    /// Whether a node has one of [`Spec::roles`] at present.
    fn has_role(_node: &Self::Node, _role: &str) -> bool {
        false
    }

    /// How far a node has applied the replicated log, for the check of
    /// [`EQUAL_STATE`](crate::replicas::EQUAL_STATE). It is asked after every handler.
    fn log_position(_node: &Self::Node) -> Option<u64> {
        None
    }

    /// A hash of the state that the log has given it, such as
    /// [`hash_items`](crate::replicas::hash_items) makes. It is asked when the position has changed.
    fn state_hash(_node: &Self::Node) -> u64 {
        panic!("the system has a `log_position`; implement `System::state_hash` too")
    }

    /// Whether a process that has just booted relies on its machine never being frozen with all its
    /// clocks. The fault `freeze` then only suspends it.
    fn is_never_frozen(_node: &Self::Node) -> bool {
        false
    }

    /// A message's index in [`Spec::message_kinds`]. It must be cheap, and accept any bytes.
    fn message_kind(_bytes: &[u8]) -> Option<usize> {
        None
    }

    /// A message in words, for traces. It must accept any bytes.
    fn describe_message(bytes: &[u8]) -> String {
        bytes.escape_ascii().to_string()
    }

    /// Bytes on a client's connection in words, for traces.
    fn describe_stream(bytes: &[u8]) -> String {
        bytes.escape_ascii().to_string()
    }

    /// A timer's name, for traces.
    fn timer_name(_timer: TimerId) -> &'static str {
        "timer"
    }

    /// A node's state in a few short `name: value` lines, for traces. A guided search compares the
    /// numbers in them from node to node.
    fn describe_node(_node: &Self::Node) -> String {
        String::new()
    }

    /// All that a story may wait for of a node, as `name: value` lines.
    fn status(node: &Self::Node) -> String {
        Self::describe_node(node)
    }

    /// For the runtime behind `--system`, whose own code is not what is tested.
    #[doc(hidden)]
    fn guests() -> Option<&'static dyn crate::Guests> {
        None
    }
}

/// The fixed facts about a system.
#[derive(Clone, Debug, Default)]
pub struct Spec {
    /// Its name.
    pub name: &'static str,
    /// The number of nodes, at most 32.
    pub nodes: u8,
    /// The roles at which faults can be aimed.
    pub roles: &'static [&'static str],
    /// The kinds of message between nodes.
    pub message_kinds: &'static [&'static str],
    /// The kinds of client operation.
    pub operations: &'static [&'static str],
    /// Each property's name, with what it promises in one sentence.
    pub properties: &'static [(&'static str, &'static str)],
    /// Its settings. The profile says how seeds vary them.
    pub settings: Vec<Setting>,
    /// The `reference` profile, as TOML.
    pub reference_profile: &'static str,
}

/// The parts of a plan that a system needs.
#[derive(Debug)]
pub struct Setup<'a> {
    /// Every setting, with defaults filled in and limits checked.
    pub settings: &'a BTreeMap<String, u64>,
    /// The load that will arrive.
    pub workload: &'a Workload,
    /// When faults stop.
    pub calm_at: reprise_host::Span,
    /// When [`System::finish`] is called, unless [`System::last_progress`] postpones that.
    pub ends_at: reprise_host::Span,
}

/// What a system claims after some damage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Survival {
    /// It stays correct, and recovers once faults stop.
    Everything,
    /// It stays correct, but may stop serving.
    SafetyOnly,
    /// No claim. The simulator withholds the fault.
    Nothing,
}
