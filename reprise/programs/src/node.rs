//! A machine's process, as a node of the simulator.

use crate::checks::exits::is_client;
use crate::checks::recovery::{self, Requests};
use crate::checks::stops::{self, Stops};
use crate::checks::threads;
use crate::composer::{self, Composer};
use crate::description::Machine;
use crate::finally::{self, FinalPhase};
use crate::folders;
use crate::lifecycle::{Lifecycles, NEW_ADDRESSES, Order};
use crate::loaded::loaded;
use crate::pack::fill_placeholders;
use crate::roles::{self, Roles};
use crate::runbook::{self, Guest};
use crate::s3;
use reprise::{Errand, Finished, Tool};
use reprise_host::{Event, Host, Node, NodeId, Site, SocketId, Span, TimerId};
use reprise_linux::{Cluster, Command, Process, Spawn, Stream, User};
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
/// The tags of the commands that run after its program has started, and before that is stopped.
pub const AFTER_START: u32 = u32::MAX - 4;
pub const BEFORE_STOP: u32 = u32::MAX - 5;
const LIFECYCLE_TIMER: TimerId = TimerId(4);
const LIFECYCLE_EVERY: Span = Span::millis(10);
/// A machine behind a balancer runs its `ready_check` by this timer all along.
const SERVICE_TIMER: TimerId = TimerId(5);
const SERVICE_EVERY: Span = Span::secs(1);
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
    pub cluster: Rc<Cluster>,
    pub lifecycles: Lifecycles,
    pub objects: Rc<RefCell<s3::Store>>,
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
    /// What the machine of the ready-made S3 has in its place.
    s3: Option<s3::Server>,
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
            s3: None,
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
        if let Some(service) = &loaded().description.s3
            && machine.programs[0] == s3::PROGRAM
        {
            let is_restart = booted.pending.borrow_mut().lifecycles.power_on(node);
            return ProgramNode {
                s3: Some(s3::Server::start(service, is_restart, host)),
                ..booted
            };
        }
        if machine.after.iter().any(|it| booted.pending.borrow().unready.contains(it)) {
            host.set_timer(TimerId(0), finally::POLL_EVERY);
            return ProgramNode { is_held_back: true, ..booted };
        }
        if let Err(error) = booted.ready_machine(host) {
            host.exit(format_args!("its tmpfs could not be emptied: {error}"));
            return booted;
        }
        let preparation = booted.pending.borrow().lifecycles.preparation(node);
        let mut command = booted.command(preparation.unwrap_or(machine), node, host);
        command.environment.extend(booted.pending.borrow().environment.clone());
        if preparation.is_some() {
            booted.start(host, &command);
            return booted;
        }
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
        if has_standing_check(node) {
            host.set_timer(SERVICE_TIMER, SERVICE_EVERY);
        } else {
            booted.pending.borrow().cluster.set_in_service(node, true);
        }
        if !machine.after_start.is_empty() {
            host.set_timer(LIFECYCLE_TIMER, Span::ZERO);
        }
        booted.start(host, &command);
        booted
    }

    /// Does what comes before each process: a new address, and empty directories.
    fn ready_machine(&mut self, host: &mut dyn Host) -> Result<(), reprise::PathError> {
        let described = &loaded().description.machines[self.node.index()];
        let machine = host.machine().expect("the simulator offers machines");
        let Pending { cluster, lifecycles, .. } = &mut *self.pending.borrow_mut();
        let is_new = machine.volatile_state().is_none();
        let has_moved = is_new && lifecycles.power_on(self.node) && described.changes_address;
        if has_moved && self.settings[NEW_ADDRESSES] > 0 {
            cluster.give_new_address(self.node);
        }
        cluster.set_in_service(self.node, false);
        lifecycles.start(self.node);
        crate::tmpfs::empty_all(described, &*machine.files(), is_new)
    }

    fn follow_lifecycle(&mut self, host: &mut dyn Host) {
        let order = self.pending.borrow_mut().lifecycles.next_order(self.node);
        match order {
            Order::Nothing => return,
            Order::Wait => {}
            Order::Run(step) => {
                let is_stopping = self.pending.borrow().lifecycles.is_stopping(self.node);
                let tag = if is_stopping { BEFORE_STOP } else { AFTER_START };
                let (command, spawn) =
                    (self.command(step, self.node, host), Spawn { tag, output: None });
                self.with_process(host, |process, host| process.spawn(&command, spawn, host));
            }
            Order::Stop => return self.ask_to_stop(host),
            Order::GiveUp => {
                return host.exit(format_args!("a command that follows its start failed"));
            }
        }
        host.set_timer(LIFECYCLE_TIMER, LIFECYCLE_EVERY);
    }

    fn ask_to_stop(&mut self, host: &mut dyn Host) {
        let signal = loaded().description.machines[self.node.index()].stop_signal;
        // A supervisor asks once, and then waits.
        if self.process.as_ref().is_some_and(|process| !process.borrow().is_stopping()) {
            self.with_process(host, |process, host| process.ask_to_stop(signal, host));
            self.look_at_stop(host);
        }
    }

    /// The operator's tools, and machines that a spare has replaced, go by a node's name too.
    fn is_the_node(&self) -> bool {
        let known = self.pending.borrow().processes.get(&self.node).map(Weak::as_ptr);
        known.is_some() && known == self.process.as_ref().map(Rc::as_ptr)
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
        let mut tool = ProgramNode {
            node: errand.node,
            process: None,
            s3: None,
            waiting: None,
            is_held_back: false,
            settings: settings.clone(),
            pending,
        };
        let (described, on) =
            (&loaded().commands[errand.name][errand.node.index()], errand.machine);
        let mut command = tool.command(described, on, host);
        // On a node, it finds the folders that the node's own program has.
        if let Some(node) = loaded().description.machines.get(on.index()) {
            command.mounts = folders::mounts(node, on, settings[folders::KEEPER]);
        }
        tool.process = Some(Rc::new(Process::boot(&loaded().image, on, &command, host).into()));
        Box::new(tool)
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
        let address = Some(self.pending.borrow().cluster.address_of(node));
        let words =
            Vec::from_iter(status.iter().map(|text| fill_placeholders(text, node, address, &[])));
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
        let is_wanted =
            pending.unready.contains(&self.node) || pending.requests.to_check.contains(&self.node);
        drop(pending);
        if is_wanted {
            self.run_ready_check(host);
        }
    }

    fn run_ready_check(&mut self, host: &mut dyn Host) {
        let words = &loaded().description.machines[self.node.index()].ready_check;
        if !words.is_empty() && self.pending.borrow_mut().checking.insert(self.node) {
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
        let is_the_node = self.is_the_node();
        let mut pending = self.pending.borrow_mut();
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
        let command = self.command(tool, self.node, host);
        let spawn = Spawn { tag: GUEST, output: None };
        self.with_process(host, |process, host| process.spawn(&command, spawn, host));
    }

    /// Runs a program with the user, directory and environment of the machine's own.
    fn run_beside(&mut self, host: &mut dyn Host, program: &str, words: &[String], spawn: Spawn) {
        let machine = &loaded().description.machines[self.node.index()];
        let own = self.command(machine, self.node, host);
        let arguments = words.iter().map(|word| self.with_address(word, machine)).collect();
        let command = Command { program: program.into(), arguments, ..own };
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

    /// Fills in `{address}`, which a machine that changes its address leaves until it runs.
    fn with_address(&self, text: &str, described: &Machine) -> String {
        if !described.changes_address {
            return text.into();
        }
        text.replace("{address}", &self.pending.borrow().cluster.address_of(self.node).to_string())
    }

    fn command(&self, described: &Machine, on: NodeId, host: &mut dyn Host) -> Command {
        let installed = host.machine().expect("the simulator offers machines");
        let (version, mut settings) = (installed.version(), self.settings.clone());
        settings.extend(
            loaded().node_settings.iter().map(|&name| (name.into(), installed.setting(name))),
        );
        let fill = |text: &String| {
            self.with_address(&reprise::fill_in_settings(text, &settings), described)
        };
        let environment = described.environment.iter();
        Command {
            program: described.programs[usize::from(version)].clone(),
            arguments: described.arguments.iter().map(fill).collect(),
            environment: environment.map(|(name, value)| (name.clone(), fill(value))).collect(),
            directory: described.directory.clone(),
            hostname: (loaded().description.machines.get(on.index()))
                .map_or(on.to_string(), |machine| machine.hostname.clone()),
            root: described.root,
            user: User { id: described.user[0], group: described.user[1] },
            mounts: folders::mounts(described, on, settings[folders::KEEPER]),
            cluster: self.pending.borrow().cluster.clone(),
        }
    }
}

/// Whether a machine's `ready_check` decides, all along, if a balancer leads to it.
pub fn has_standing_check(machine: NodeId) -> bool {
    let description = &loaded().description;
    let ports = description.network.balancers.iter().flat_map(|balancer| balancer.ports.values());
    ports.flatten().any(|&(behind, _)| behind == machine)
        && !description.machines[machine.index()].ready_check.is_empty()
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
            None if matches!(event, Event::Timer(LIFECYCLE_TIMER)) => self.follow_lifecycle(host),
            None if matches!(event, Event::Timer(SERVICE_TIMER)) => {
                host.set_timer(SERVICE_TIMER, SERVICE_EVERY);
                self.run_ready_check(host)
            }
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
        if self.s3.is_some() {
            return host.exit(format_args!("terminated"));
        }
        let has_steps = !loaded().description.machines[self.node.index()].before_stop.is_empty();
        let is_program =
            self.is_the_node() && self.pending.borrow().lifecycles.preparation(self.node).is_none();
        if is_program {
            self.pending.borrow().cluster.set_in_service(self.node, false);
        }
        let is_new = is_program && self.pending.borrow_mut().lifecycles.stop(self.node);
        if !(is_program && has_steps) {
            self.ask_to_stop(host);
        } else if is_new {
            self.follow_lifecycle(host);
        }
    }

    fn socket_ready(&mut self, host: &mut dyn Host, socket: SocketId) {
        if let Some(server) = &mut self.s3 {
            let objects = self.pending.borrow().objects.clone();
            return server.socket_ready(host, socket, &objects);
        }
        self.with_process(host, |process, host| process.socket_ready(host, socket));
    }
}
