//! A machine's process, as a node of the simulator.

use crate::description::Machine;
use crate::loaded::loaded;
use crate::runbook;
use reprise::{Errand, Finished, Tool};
use reprise_host::{Event, Host, Node, NodeId, Site, SocketId};
use reprise_linux::{Command, Process};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

/// What the checks leave for the nodes to act on, since only a node has a host.
#[derive(Default)]
pub struct Pending {
    /// Probes that each machine has hit, by writing an SDK assertion.
    pub probes: BTreeMap<NodeId, Vec<&'static Site>>,
    /// Whether the running process has ended. Its host then counts nothing more, so its last probes
    /// wait for its machine's next boot.
    pub has_ended: bool,
    /// Client programs that have exited with success, and are not started again.
    pub finished: BTreeSet<NodeId>,
    /// Whether the operator's latest tool has exited with success.
    pub tool_has_succeeded: bool,
}

pub struct ProgramNode {
    node: NodeId,
    /// `None` once a client program has finished.
    process: Option<Process>,
    pending: Rc<RefCell<Pending>>,
}

impl ProgramNode {
    pub fn boot(
        node: NodeId,
        host: &mut dyn Host,
        settings: &BTreeMap<String, u64>,
        pending: Rc<RefCell<Pending>>,
    ) -> ProgramNode {
        let mut booted = ProgramNode { node, process: None, pending };
        booted.hit_probes(host);
        if booted.pending.borrow().finished.contains(&node) {
            return booted;
        }
        let machine = &loaded().description.machines[node.index()];
        let command = command(machine, node, host, settings);
        booted.process = Some(Process::boot(&loaded().image, node, &command, host));
        booted.hit_probes(host);
        booted
    }

    pub fn start_tool(
        errand: &Errand<'_>,
        host: &mut dyn Host,
        settings: &BTreeMap<String, u64>,
        pending: Rc<RefCell<Pending>>,
    ) -> Box<dyn Tool> {
        let own = host.machine().expect("the simulator offers machines").files();
        if let Some((_, saved)) = &errand.saved
            && let Err(error) = runbook::bring_saved(&**saved, &*own)
        {
            host.exit(format_args!("the saved files could not be copied: {error}"));
            return Box::new(Finished(false));
        }
        pending.borrow_mut().tool_has_succeeded = false;
        let (node, on) = (errand.node, errand.machine);
        let command = command(&loaded().commands[errand.name][node.index()], on, host, settings);
        let process = Some(Process::boot(&loaded().image, on, &command, host));
        Box::new(ProgramNode { node, process, pending })
    }

    pub fn describe(&self) -> String {
        self.process.as_ref().map(Process::describe).unwrap_or_default()
    }

    fn hit_probes(&mut self, host: &mut dyn Host) {
        if std::mem::take(&mut self.pending.borrow_mut().has_ended) {
            return;
        }
        let probes = self.pending.borrow_mut().probes.remove(&self.node);
        probes.into_iter().flatten().for_each(|site| host.probe(site));
    }
}

fn command(
    machine: &Machine,
    node: NodeId,
    host: &mut dyn Host,
    settings: &BTreeMap<String, u64>,
) -> Command {
    let installed = host.machine().expect("the simulator offers machines");
    let (version, mut settings) = (installed.version(), settings.clone());
    settings.extend(loaded().node_settings.iter().map(|&it| (it.into(), installed.setting(it))));
    let fill = |text: &String| reprise::fill_in_settings(text, &settings);
    Command {
        program: machine.programs[usize::from(version)].clone(),
        arguments: machine.arguments.iter().map(fill).collect(),
        environment: machine
            .environment
            .iter()
            .map(|(name, it)| (name.clone(), fill(it)))
            .collect(),
        directory: machine.directory.clone(),
        hostname: node.to_string(),
    }
}

impl Tool for ProgramNode {
    fn has_succeeded(&self) -> bool {
        self.pending.borrow().tool_has_succeeded
    }
}

impl Node for ProgramNode {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        if let Some(process) = &mut self.process {
            process.handle(host, event);
            self.hit_probes(host);
        }
    }

    fn terminate(&mut self, host: &mut dyn Host) {
        if let Some(process) = &mut self.process {
            process.terminate(host);
            self.hit_probes(host);
        }
    }

    fn socket_ready(&mut self, host: &mut dyn Host, socket: SocketId) {
        if let Some(process) = &mut self.process {
            process.socket_ready(host, socket);
            self.hit_probes(host);
        }
    }
}
