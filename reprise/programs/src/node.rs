//! A machine's process, as a node of the simulator.

use crate::checks::exits::is_client;
use crate::checks::recovery::{self, Requests};
use crate::checks::stops::{self, Stops};
use crate::checks::threads;
use crate::composer::{self, Composer};
use crate::description::Machine;
use crate::finally::{self, FinalPhase};
use crate::loaded::loaded;
use crate::pack::fill_placeholders;
use crate::roles::{self, Roles};
use crate::runbook::{self, Guest};
use reprise::{Errand, Finished, Tool};
use reprise_host::{Event, Host, Node, NodeId, Site, SocketId, Span, TimerId};
use reprise_linux::{Command, Process, Spawn, Stream, User};
use reprise_plan::Visit;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};

/// The tag of a role's status command.
pub const STATUS: u32 = u32::MAX;
/// Each role has a timer for that command, from this one on. The process itself has timer 0.
const STATUS_TIMERS: u8 = 8;
/// The tag of the user's own command.
pub const VISIT: u32 = u32::MAX - 1;
/// The tag of the machine's `ready_check`.
pub const READY_CHECK: u32 = u32::MAX - 2;
/// The tag of a [`Guest`].
pub const GUEST: u32 = u32::MAX - 3;
/// Checks cannot wake a machine, so one looks by this timer whether they have asked something of it.
const REQUEST_TIMER: TimerId = TimerId(2);
const STOP_TIMER: TimerId = TimerId(3);
const REQUESTS_EVERY: Span = Span::millis(250);
const COMPOSER_TIMER: TimerId = TimerId(1);
/// The composer takes choices as if it were this thread.
const COMPOSER_THREAD: u32 = u32::MAX;
const STATUS_RETRY: Span = Span::millis(20);

/// The setting that lets the threads of client programs run late after a wait.
pub const CLIENT_LATENESS: &str = "client_lateness_us";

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
    /// The final phase comes no sooner than this after the boot.
    pub planned_length: Span,
    /// How late the threads of clients may be. It is zero until the system is ready, and in the calm.
    pub client_lateness: Span,
    pub final_phase: Option<FinalPhase>,
    /// Whether the operator's latest tool has exited with success.
    pub tool_has_succeeded: bool,
    /// Whether the checks have yet to hear of that tool.
    pub is_tool_new: bool,
    pub guest: Option<Guest>,
    /// The machines that have yet to get ready.
    pub unready: BTreeSet<NodeId>,
    /// Those whose `ready_check` is running, or has succeeded.
    pub checking: BTreeSet<NodeId>,
    pub requests: Requests,
    pub roles: Roles,
    pub stops: Stops,
    pub composer: Composer,
    /// The words of the user's own command.
    pub visit: Vec<String>,
    /// The machine on which that is running.
    pub visited: Option<NodeId>,
    /// The variables that the plan adds to the environment of every machine's program.
    pub environment: BTreeMap<String, String>,
    /// Each machine's process while it lives, for a finding to describe.
    pub processes: BTreeMap<NodeId, Weak<RefCell<Process>>>,
}

impl Pending {
    /// Whether a program is being run again, only to show that the system serves. It was not written
    /// for that, so nothing else that happens from now on is judged.
    pub fn is_in_encore(&self) -> bool {
        self.composer.is_in_encore() || !self.requests.restarted.is_empty()
    }

    pub fn living(&self) -> impl Iterator<Item = (NodeId, Rc<RefCell<Process>>)> {
        self.processes.iter().filter_map(|(&on, it)| Some((on, it.upgrade()?)))
    }
}

pub struct ProgramNode {
    node: NodeId,
    /// `None` once a client program has finished.
    process: Option<Rc<RefCell<Process>>>,
    /// A final command that waits for its turn.
    waiting: Option<Command>,
    /// Whether it waits for other machines to get ready.
    is_held_back: bool,
    settings: BTreeMap<String, u64>,
    pending: Rc<RefCell<Pending>>,
}

impl ProgramNode {
    pub fn boot(
        node: NodeId,
        host: &mut dyn Host,
        settings: &BTreeMap<String, u64>,
        pending: Rc<RefCell<Pending>>,
    ) -> ProgramNode {
        let mut booted = ProgramNode {
            node,
            process: None,
            waiting: None,
            is_held_back: false,
            settings: settings.clone(),
            pending,
        };
        booted.hit_probes(host);
        if recovery::may_be_restarted(node) {
            host.set_timer(REQUEST_TIMER, REQUESTS_EVERY);
        }
        if booted.pending.borrow().finished.contains(&node) || booted.must_stop() {
            return booted;
        }
        let machine = &loaded().description.machines[node.index()];
        if machine.after.iter().any(|it| booted.pending.borrow().unready.contains(it)) {
            host.set_timer(TimerId(0), finally::POLL_EVERY);
            return ProgramNode { is_held_back: true, ..booted };
        }
        let disk = host.machine().expect("the simulator offers machines").files();
        if let Err(error) = crate::tmpfs::empty_all(machine, &*disk) {
            host.exit(format_args!("its tmpfs could not be emptied: {error}"));
            return booted;
        }
        let mut command = command(machine, node, host, settings);
        command.environment.extend(booted.pending.borrow().environment.clone());
        if machine.is_final {
            host.set_timer(TimerId(0), booted.pending.borrow().planned_length);
            booted.waiting = Some(command);
            return booted;
        }
        for (place, role) in roles::all().filter(|it| it.1.status.is_some() && !is_client(node)) {
            host.set_timer(TimerId(STATUS_TIMERS + place as u8), role.every);
        }
        if composer::has_commands(node) {
            host.set_timer(COMPOSER_TIMER, Span::ZERO);
        }
        if !machine.ready_check.is_empty() {
            booted.pending.borrow_mut().checking.remove(&node);
            host.set_timer(REQUEST_TIMER, REQUESTS_EVERY);
        }
        booted.start(host, &command);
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
        pending.borrow_mut().is_tool_new = true;
        let (node, on) = (errand.node, errand.machine);
        let command = command(&loaded().commands[errand.name][node.index()], on, host, settings);
        let process = Some(Rc::new(Process::boot(&loaded().image, on, &command, host).into()));
        Box::new(ProgramNode {
            node,
            process,
            waiting: None,
            is_held_back: false,
            settings: settings.clone(),
            pending,
        })
    }

    pub fn describe(&self) -> String {
        self.process.as_ref().map(|it| it.borrow().describe()).unwrap_or_default()
    }

    pub fn has_role(&self, role: &str) -> bool {
        self.pending.borrow().roles.has(self.node, role)
    }

    fn run_status(&mut self, host: &mut dyn Host, timer: TimerId) {
        let (place, node) = (usize::from(timer.0 - STATUS_TIMERS), self.node);
        if !self.pending.borrow_mut().roles.begin_status(node, place) {
            return host.set_timer(timer, STATUS_RETRY);
        }
        let role = &loaded().description.roles[place];
        host.set_timer(timer, role.every);
        let status = role.status.as_ref().expect("only such a role has a timer");
        let words = Vec::from_iter(status.iter().map(|it| fill_placeholders(it, node, &[])));
        let spawn = Spawn { tag: STATUS, output: Some(Stream::Captured) };
        self.run_beside(host, &words[0], &words[1..], spawn);
    }

    fn follow_requests(&mut self, host: &mut dyn Host) {
        host.set_timer(REQUEST_TIMER, REQUESTS_EVERY);
        let mut pending = self.pending.borrow_mut();
        if pending.requests.to_restart.remove(&self.node) {
            drop(pending);
            return host.exit(format_args!("started again, to show that the system serves"));
        }
        let has_check = !loaded().description.machines[self.node.index()].ready_check.is_empty();
        let is_wanted =
            pending.unready.contains(&self.node) || pending.requests.to_check.contains(&self.node);
        if has_check && is_wanted && pending.checking.insert(self.node) {
            drop(pending);
            let words = &loaded().description.machines[self.node.index()].ready_check;
            // Its errors are expected, so they stay out of the log that the checks read.
            let spawn = Spawn { tag: READY_CHECK, output: Some(Stream::Captured) };
            self.run_beside(host, &words[0], &words[1..], spawn);
        }
    }

    fn run_test_commands(&mut self, host: &mut dyn Host) {
        let machine = host.machine().expect("the simulator offers machines");
        let choose = || machine.choose(COMPOSER_THREAD);
        let orders = self.pending.borrow_mut().composer.orders(self.node, choose);
        host.set_timer(COMPOSER_TIMER, orders.ask_again_after);
        for place in orders.kill {
            self.with_process(host, |process, host| process.kill(place as u32, host));
        }
        for place in orders.start {
            let spawn = Spawn { tag: place as u32, output: None };
            self.run_beside(host, &composer::command(place).path, &[], spawn);
        }
    }

    fn look_at_stop(&mut self, host: &mut dyn Host) {
        let Some(process) = &self.process else { return };
        host.set_timer(STOP_TIMER, stops::look_every());
        let mut pending = self.pending.borrow_mut();
        // The operator's tools, and machines that a spare has replaced, go by a node's name too.
        let is_the_node =
            pending.processes.get(&self.node).map(Weak::as_ptr) == Some(Rc::as_ptr(process));
        let closes_clients = is_the_node
            && process.borrow().is_stopping()
            && pending.stops.look(self.node, || threads::describe(self.node, &process.borrow()));
        drop(pending);
        if closes_clients {
            self.with_process(host, |process, host| process.close_clients(host));
        }
    }

    fn run_visit(&mut self, host: &mut dyn Host) {
        let words = self.pending.borrow().visit.clone();
        self.pending.borrow_mut().visited = Some(self.node);
        let spawn = Spawn { tag: VISIT, output: Some(Stream::Visitor) };
        self.run_beside(host, &words[0], &words[1..], spawn);
    }

    fn run_guest(&mut self, host: &mut dyn Host) {
        let mut pending = self.pending.borrow_mut();
        let Some(guest) = pending.guest.as_mut().filter(|it| it.node == self.node) else { return };
        let own = host.machine().expect("the simulator offers machines").files();
        if guest.saved.as_ref().is_some_and(|it| runbook::bring_saved(&**it, &*own).is_err()) {
            guest.has_succeeded = Some(false);
            return;
        }
        let tool = &loaded().commands[guest.name][self.node.index()];
        drop(pending);
        let command = command(tool, self.node, host, &self.settings);
        let spawn = Spawn { tag: GUEST, output: None };
        self.with_process(host, |process, host| process.spawn(&command, spawn, host));
    }

    /// Runs a program with the user, directory and environment of the machine's own.
    fn run_beside(&mut self, host: &mut dyn Host, program: &str, words: &[String], spawn: Spawn) {
        let machine = &loaded().description.machines[self.node.index()];
        let own = command(machine, self.node, host, &self.settings);
        let command = Command { program: program.into(), arguments: words.into(), ..own };
        self.with_process(host, |process, host| process.spawn(&command, spawn, host));
    }

    /// Clients stop for the final commands, so that those see a system at rest.
    fn must_stop(&self) -> bool {
        let pending = self.pending.borrow();
        pending.final_phase.is_some()
            && !pending.requests.restarted.contains(&self.node)
            && is_client(self.node)
            && !finally::is_command(self.node)
    }

    fn with_process(&mut self, host: &mut dyn Host, act: impl FnOnce(&mut Process, &mut dyn Host)) {
        let must_stop = self.must_stop();
        let Some(process) = &self.process else { return };
        if must_stop {
            return host.exit(format_args!("stopped for the final commands"));
        }
        if is_client(self.node) {
            process.borrow_mut().set_lateness(self.pending.borrow().client_lateness);
        }
        act(&mut process.borrow_mut(), host);
        self.hit_probes(host);
    }

    fn start_in_turn(&mut self, host: &mut dyn Host, command: Command) {
        let pending = self.pending.borrow();
        let is_next = finally::next_command(&pending.finished) == Some(self.node);
        let Some(phase) = pending.final_phase.as_ref().filter(|_| is_next) else {
            self.waiting = Some(command);
            return host.set_timer(TimerId(0), finally::POLL_EVERY);
        };
        let files = host.machine().expect("the simulator offers machines").files();
        phase.write_history(&*files).expect("no fault strikes this machine");
        drop(pending);
        self.start(host, &command);
    }

    fn start(&mut self, host: &mut dyn Host, command: &Command) {
        let process = Rc::new(Process::boot(&loaded().image, self.node, command, host).into());
        self.pending.borrow_mut().processes.insert(self.node, Rc::downgrade(&process));
        self.process = Some(process);
        self.hit_probes(host);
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
        hostname: (loaded().description.machines.get(node.index()))
            .map_or(node.to_string(), |it| it.hostname.clone()),
        root: machine.root,
        user: User { id: machine.user[0], group: machine.user[1] },
    }
}

impl Tool for ProgramNode {
    fn has_succeeded(&self) -> bool {
        self.pending.borrow().tool_has_succeeded
    }
}

impl Node for ProgramNode {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        match self.waiting.take() {
            Some(command) => self.start_in_turn(host, command),
            None if self.is_held_back => {
                *self = ProgramNode::boot(self.node, host, &self.settings, self.pending.clone())
            }
            None if matches!(event, Event::Timer(REQUEST_TIMER)) => self.follow_requests(host),
            None if matches!(event, Event::Timer(STOP_TIMER)) => self.look_at_stop(host),
            None if matches!(event, Event::Timer(COMPOSER_TIMER)) => self.run_test_commands(host),
            None if matches!(event, Event::Timer(Errand::TIMER)) => self.run_guest(host),
            None if matches!(event, Event::Timer(Visit::TIMER)) => self.run_visit(host),
            None if let Event::Timer(timer @ TimerId(STATUS_TIMERS..)) = event => {
                self.run_status(host, timer)
            }
            None => self.with_process(host, |process, host| process.handle(host, event)),
        }
    }

    fn terminate(&mut self, host: &mut dyn Host) {
        let signal = loaded().description.machines[self.node.index()].stop_signal;
        // A supervisor asks once, and then waits.
        if self.process.as_ref().is_some_and(|process| !process.borrow().is_stopping()) {
            self.with_process(host, |process, host| process.ask_to_stop(signal, host));
            self.look_at_stop(host);
        }
    }

    fn socket_ready(&mut self, host: &mut dyn Host, socket: SocketId) {
        self.with_process(host, |process, host| process.socket_ready(host, socket));
    }
}
