//! Two machines that are both one node.
//!
//! The spare takes over the node's number, so that faults, roles and checks mean it from then on with
//! no more ado. The old machine moves to a number of its own, after all others, with its events and
//! its connections. Only what crosses the network is translated: [`World::identity`] says whom a
//! machine speaks for, and [`World::route`] which machine a sender reaches.

use super::machine::Machine;
use super::{Due, Input, NodeSet, Power, World};
use crate::run::Checks;
use crate::{Inspector, Observation};
use reprise_host::{NodeId, Party};
use reprise_plan::{Action, Violation};

/// A machine that a spare has replaced.
#[derive(Clone, Copy)]
pub(super) struct Replaced {
    machine: NodeId,
    node: NodeId,
    fault: usize,
}

impl World<'_> {
    #[inline]
    pub fn is_replaced(&self, machine: NodeId) -> bool {
        (usize::from(self.first_replaced)..self.machines.len()).contains(&machine.index())
    }

    /// The node that a machine takes itself for.
    #[inline]
    pub fn identity(&self, machine: NodeId) -> NodeId {
        let replaced = self.replaced.iter().find(|it| it.machine == machine).map(|it| it.node);
        replaced.or(self.operator.speaks_for(machine)).unwrap_or(machine)
    }

    /// The machine that `from` reaches when it addresses a node.
    #[inline]
    pub(super) fn route(&self, from: Party, to: NodeId) -> NodeId {
        let old = self.replaced.iter().rfind(|it| it.node == to && self.is_stale(from, it));
        old.map_or(to, |it| it.machine)
    }

    #[cold]
    fn is_stale(&self, party: Party, replaced: &Replaced) -> bool {
        let state = &self.faults[replaced.fault];
        let is_asleep = matches!(state.fault.action, Action::Spare { hangs_for, stale_on_waking: true, .. }
            if self.now < state.from + hangs_for.as_micros());
        state.active
            && match party {
                Party::Node(machine) if machine == replaced.machine => true,
                _ if is_asleep => false,
                Party::Node(machine) if self.servers().contains(machine) => {
                    state.far_side.contains(machine)
                        || self.plan.script.is_some() && self.reaches_only(machine, replaced)
                }
                client => {
                    matches!(state.fault.action, Action::Spare { stale_clients: true, .. })
                        && state.rng_for(client.address().to_bits().into()).percent(50)
                }
            }
    }

    /// Whether a peer can reach an old machine and not its spare. A story thus moves a node's
    /// address with its partitions.
    fn reaches_only(&self, peer: NodeId, old: &Replaced) -> bool {
        let cuts =
            |&fault: &usize| matches!(self.faults[fault].fault.action, Action::Partition { .. });
        let reaches = |to: NodeId| {
            self.machines[to.index()].has_process()
                && !self.faults_on_link(peer, to).iter().any(cuts)
        };
        reaches(old.machine) && !reaches(old.node)
    }

    pub fn ever_replaced(&self) -> impl Iterator<Item = NodeId> {
        self.replaced.iter().map(|it| it.machine)
    }

    /// The machines of the nodes, and those that spares have replaced or may yet.
    pub fn servers(&self) -> NodeSet {
        self.nodes().chain(self.machine_ids().skip(self.first_replaced.into())).collect()
    }

    pub(super) fn nodes_among(&self, machines: NodeSet) -> NodeSet {
        self.nodes().filter(|&node| machines.contains(node)).collect()
    }

    /// The replaced machines that are still on.
    pub(super) fn all_replaced(&self) -> NodeSet {
        self.replaced
            .iter()
            .filter(|it| self.faults[it.fault].active)
            .map(|it| it.machine)
            .collect()
    }

    pub fn replaced_by(&self, fault: usize) -> NodeSet {
        self.replaced.iter().filter(|it| it.fault == fault).map(|it| it.machine).collect()
    }

    /// Shows the checks what happened on a machine. `seen` is given its node.
    #[inline]
    pub fn show<'o>(
        &self,
        checks: &mut dyn Checks,
        machine: NodeId,
        seen: impl FnOnce(NodeId) -> Observation<'o>,
    ) -> Result<(), Violation> {
        self.reported(match self.machines[machine.index()].tool_for {
            Some(node) => checks.observe_tool(self, seen(node)),
            None if self.is_replaced(machine) => {
                self.old_machine.set(machine);
                checks.observe_replaced(self, seen(self.identity(machine)))
            }
            None => checks.observe(self, seen(machine)),
        })
    }

    /// No number is used twice, since events for its last machine may be pending.
    pub fn number_for_replaced(&self) -> Option<NodeId> {
        self.machine_ids().nth(usize::from(self.first_replaced) + self.replaced.len())
    }

    /// How many machines stood for a machine's node before it did.
    pub fn predecessors(&self, machine: NodeId) -> usize {
        let node =
            self.replaced.iter().find(|it| it.machine == machine).map_or(machine, |it| it.node);
        let earlier = self.replaced.iter().take_while(|it| it.machine != machine);
        earlier.filter(|it| it.node == node).count()
    }

    /// Moves a node's machine to the number `old` and hangs it. The spare is left to be booted.
    pub fn replace(&mut self, node: NodeId, old: NodeId, fault: usize) {
        let Action::Spare { hangs_for, .. } = self.faults[fault].fault.action else {
            unreachable!("only a spare replaces a machine")
        };
        let (now, disk) = (self.now, self.initial_disk(node));
        self.replaced.push(Replaced { machine: old, node, fault });
        self.old_machine.set(old);
        self.cancel_countdowns(node);
        self.forget_backlogs(node);
        self.machines.swap(node.index(), old.index());
        let [spare, hung] =
            self.machines.get_disjoint_mut([node.index(), old.index()]).expect("they differ");
        spare.mount.drive().files = hung.mount.drive().files.successor(disk);
        spare.take_over_from(hung, now);

        self.queue.pending().for_each(|due| due.readdress(node, old));
        self.move_connections(node, old);
        self.move_sockets(node, old);
        self.predict_kills();
        // Clock faults stay with the node, and would never end for the old machine.
        self.adjust_clocks(old);

        let (wakes_at, hung) = (now + hangs_for.as_micros(), self.machine(old));
        if hung.power == Power::Running {
            hung.was_paused = true;
            self.block(old, wakes_at);
        } else {
            hung.restart_at = hung.restart_at.max(wakes_at);
            let at = hung.restart_at;
            self.schedule(at, Due::Boot(old));
        }
    }
}

impl Machine {
    /// Takes the installation, and all that checks count or remember for the node as a whole.
    fn take_over_from(&mut self, old: &mut Machine, now: u64) {
        (self.power, self.life) = (Power::Off, old.life + 1);
        (self.version, self.settings) = (old.version, old.settings.clone());
        (self.jobs_spawned, self.io_tasks_started) = (old.jobs_spawned, old.io_tasks_started);
        (self.monotonic, self.wall, self.time_sync) =
            (old.monotonic.clone(), old.wall.clone(), old.time_sync.clone());
        std::mem::swap(&mut self.bay, &mut old.bay);
        self.bay.put(&self.mount);
        old.bay.put(&old.mount);
        // Otherwise two machines that boot within a millisecond would draw the same numbers.
        self.random_draws = old.random_draws;
        self.monotonic.resume(now);
        self.wall.resume(now);

        old.killed_at = None;
        let mut drive = old.mount.drive();
        drive.instructions = Default::default();
        self.mount.drive().device_faults.reports_points =
            std::mem::take(&mut drive.device_faults.reports_points);
    }
}

impl Due {
    /// Follows a machine to its new number, if it is for that machine and not for its node.
    fn readdress(&mut self, from: NodeId, to: NodeId) {
        match self {
            Due::Inbound(_, Input::Message { .. }) => {}
            Due::Inbound(node, _)
            | Due::Departure(node, _)
            | Due::Wake(node)
            | Due::SyncEnds { node, .. }
            | Due::Kill { node, fault: None }
                if *node == from =>
            {
                *node = to
            }
            _ => {}
        }
    }
}
