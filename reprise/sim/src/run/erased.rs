//! A [`System`] behind trait objects, so that the event loop is not generic. It is split into the
//! checks and the processes, because checks observe a node while its handler runs.

use crate::afterlife;
use crate::{ClientEvent, Clients, Damage, Errand, Inspector, Observation, Survival, System, Tool};
use reprise_host::{Host, Node, NodeId, Span};
use reprise_plan::Violation;

/// The clients and the checks.
pub(crate) trait Checks {
    fn drive(&mut self, clients: &mut dyn Clients, event: ClientEvent<'_>)
    -> Result<(), Violation>;
    fn observe(&mut self, world: &dyn Inspector, seen: Observation<'_>) -> Result<(), Violation>;
    fn observe_replaced(
        &mut self,
        world: &dyn Inspector,
        seen: Observation<'_>,
    ) -> Result<(), Violation>;
    fn observe_tool(
        &mut self,
        world: &dyn Inspector,
        seen: Observation<'_>,
    ) -> Result<(), Violation>;
    fn operate(&mut self, clients: &mut dyn Clients, errand: &Errand<'_>);
    fn survives(&self, world: &dyn Inspector, damage: &[Damage]) -> Survival;
    fn is_ready(&self) -> bool;
    fn last_progress(&self) -> Option<Span>;
    fn awaits_recovery(&self, _: &dyn Inspector) -> bool {
        false
    }
    fn awaits_stop(&self, _: &dyn Inspector, _: NodeId) -> bool {
        false
    }
    fn lengthen_calm(&mut self, world: &dyn Inspector) -> Option<Span>;
    fn finish(&mut self, world: &dyn Inspector) -> Result<(), Violation>;
}

impl<S: System> Checks for S {
    fn drive(
        &mut self,
        clients: &mut dyn Clients,
        event: ClientEvent<'_>,
    ) -> Result<(), Violation> {
        System::drive(self, clients, event)
    }

    fn observe(&mut self, world: &dyn Inspector, seen: Observation<'_>) -> Result<(), Violation> {
        System::observe(self, world, seen)
    }

    fn observe_replaced(
        &mut self,
        world: &dyn Inspector,
        seen: Observation<'_>,
    ) -> Result<(), Violation> {
        System::observe_replaced(self, world, seen)
    }

    fn observe_tool(
        &mut self,
        world: &dyn Inspector,
        seen: Observation<'_>,
    ) -> Result<(), Violation> {
        System::observe_tool(self, world, seen)
    }

    fn operate(&mut self, clients: &mut dyn Clients, errand: &Errand<'_>) {
        System::operate(self, clients, errand);
    }

    fn survives(&self, world: &dyn Inspector, damage: &[Damage]) -> Survival {
        self.survives_now(world, damage)
    }

    fn is_ready(&self) -> bool {
        System::is_ready(self)
    }

    fn lengthen_calm(&mut self, world: &dyn Inspector) -> Option<Span> {
        System::lengthen_calm(self, world)
    }

    fn awaits_recovery(&self, world: &dyn Inspector) -> bool {
        System::awaits_recovery(self, world)
    }

    fn awaits_stop(&self, world: &dyn Inspector, node: NodeId) -> bool {
        System::awaits_stop(self, world, node)
    }

    fn last_progress(&self) -> Option<Span> {
        System::last_progress(self)
    }

    fn finish(&mut self, world: &dyn Inspector) -> Result<(), Violation> {
        System::finish(self, world)
    }
}

/// The nodes' processes.
pub(super) trait Processes {
    fn swap(&mut self, one: NodeId, other: NodeId);
    /// Returns whether a process started as `node`.
    fn boot(&mut self, machine: NodeId, node: NodeId, host: &mut dyn Host) -> bool;
    fn running(&mut self, node: NodeId) -> &mut dyn Node;
    fn start_tool(&mut self, machine: NodeId, errand: &Errand<'_>, host: &mut dyn Host);
    /// Whether the tool that is running has.
    fn has_succeeded(&self) -> bool;
    fn kill(&mut self, node: NodeId);
    fn is_never_frozen(&self, node: NodeId) -> bool;
    fn has_role(&self, node: NodeId, role: &str) -> bool;
    /// A bit for each of the first 32 of `roles` that the node has.
    fn roles(&self, node: NodeId, roles: &[&str]) -> u32;
    fn describe(&self, node: NodeId) -> Option<String>;
    fn status(&self, node: NodeId) -> Option<String>;
    /// Its log position and the hash of its state, unless it is still at the `known` position.
    fn replica(&self, node: NodeId, known: Option<u64>) -> Option<(u64, u64)>;
}

type Tools = Box<dyn Fn(&Errand<'_>, &mut dyn Host) -> Box<dyn Tool>>;

pub(super) struct ProcessTable<S: System, B> {
    booter: B,
    tools: Tools,
    /// The one that is running, and its machine.
    tool: Option<(NodeId, Box<dyn Tool>)>,
    processes: Vec<Option<S::Node>>,
}

impl<S: System, B> ProcessTable<S, B> {
    pub fn new(booter: B, tools: Tools, nodes: u8) -> Self {
        ProcessTable { booter, tools, tool: None, processes: (0..nodes).map(|_| None).collect() }
    }
}

impl<S: System, B> Drop for ProcessTable<S, B> {
    fn drop(&mut self) {
        afterlife::bury(self.tool.take());
        self.processes.drain(..).for_each(afterlife::bury);
    }
}

impl<S: System, B: Fn(NodeId, &mut dyn Host) -> Option<S::Node>> Processes for ProcessTable<S, B> {
    fn swap(&mut self, one: NodeId, other: NodeId) {
        self.processes.swap(one.index(), other.index());
    }

    fn boot(&mut self, machine: NodeId, node: NodeId, host: &mut dyn Host) -> bool {
        self.processes[machine.index()] = (self.booter)(node, host);
        self.processes[machine.index()].is_some()
    }

    fn running(&mut self, node: NodeId) -> &mut dyn Node {
        match &mut self.tool {
            Some((machine, tool)) if *machine == node => &mut **tool,
            _ => self.processes[node.index()].as_mut().expect("only live nodes get events"),
        }
    }

    fn start_tool(&mut self, machine: NodeId, errand: &Errand<'_>, host: &mut dyn Host) {
        self.tool = Some((machine, (self.tools)(errand, host)));
    }

    fn has_succeeded(&self) -> bool {
        self.tool.as_ref().is_some_and(|(_, tool)| tool.has_succeeded())
    }

    fn kill(&mut self, node: NodeId) {
        afterlife::bury(self.processes[node.index()].take());
        afterlife::bury(self.tool.take_if(|(machine, _)| *machine == node));
    }

    fn is_never_frozen(&self, node: NodeId) -> bool {
        self.processes[node.index()].as_ref().is_some_and(S::is_never_frozen)
    }

    fn has_role(&self, node: NodeId, role: &str) -> bool {
        self.processes[node.index()].as_ref().is_some_and(|process| S::has_role(process, role))
    }

    fn roles(&self, node: NodeId, roles: &[&str]) -> u32 {
        let Some(process) = &self.processes[node.index()] else { return 0 };
        let roles = roles.iter().zip(0..u32::BITS);
        roles.fold(0, |held, (role, bit)| held | u32::from(S::has_role(process, role)) << bit)
    }

    fn replica(&self, node: NodeId, known: Option<u64>) -> Option<(u64, u64)> {
        let process = self.processes[node.index()].as_ref()?;
        let position = S::log_position(process).filter(|&it| Some(it) != known)?;
        Some((position, S::state_hash(process)))
    }

    fn describe(&self, node: NodeId) -> Option<String> {
        self.processes[node.index()].as_ref().map(S::describe_node)
    }

    fn status(&self, node: NodeId) -> Option<String> {
        self.processes[node.index()].as_ref().map(S::status)
    }
}
