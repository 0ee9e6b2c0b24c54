//! Injects a bug into the real store, by intercepting its events and its host calls.

use chainkv_core::{CheckEvent, Message, Replica};
use chainkv_sim::ChainKv;
use reprise::plan::{PlanError, Violation};
use reprise::{
    ClientEvent, Clients, ConnId, CutOff, Damage, Disk, Errand, Event, File, FlowControl, Host,
    Inspector, Instant, Instruments, Job, Level, Node, NodeId, Observation, Setup, Site, Span,
    Spec, Step, Survival, System, TimerId, Tool, WallTime,
};
use std::any::Any;
use std::collections::BTreeMap;
use std::fmt;
use std::marker::PhantomData;
use std::sync::Arc;

/// Messages for a node to handle, each with its sender.
pub type Inbox = Vec<(NodeId, Message)>;

/// One process's misbehaviour. By default there is none.
pub trait InjectedBug: Default + 'static {
    /// Settings that the store goes by in place of the plan's.
    const SETTINGS: &[(&str, u64)] = &[];
    /// Whether the store is told of the output that its host has yet to send.
    const SEES_UNSENT: bool = true;

    fn before_boot(&mut self, _me: NodeId, _disk: &dyn Disk) {}

    /// Changes a directory that is about to be booted from.
    fn edit_disk(_me: NodeId, _disk: Arc<dyn Disk>) {}

    /// The messages to handle in place of one that arrived.
    fn receive(&mut self, _host: &mut dyn Host, from: NodeId, message: Message) -> Inbox {
        vec![(from, message)]
    }

    fn send(&mut self, message: Message) -> Option<Message> {
        Some(message)
    }

    /// How many times to send a message.
    fn copies(&mut self, _message: &Message) -> usize {
        1
    }

    fn reply(&mut self, _bytes: &mut Vec<u8>) {}

    /// What the store is told, when this much output waits for a client.
    fn unsent(&mut self, bytes: usize) -> usize {
        if Self::SEES_UNSENT { bytes } else { 0 }
    }

    /// Stops or resumes a client's input.
    fn set_reading(&mut self, host: &mut dyn Host, conn: ConnId, reading: bool) {
        host.set_reading(conn, reading);
    }

    fn emit(&mut self, event: CheckEvent) -> Option<CheckEvent> {
        Some(event)
    }

    /// The file to sync in place of the one asked for.
    fn sync(&mut self, _disk: &dyn Disk, file: &Arc<dyn File>) -> Arc<dyn File> {
        file.clone()
    }

    /// The speeds of the monotonic clock, with its timers, and of the wall clock.
    fn clock_percents(&self) -> (u64, i64) {
        (100, 100)
    }

    /// Changes what is promised during faults.
    fn edit_service(service: reprise::Service) -> reprise::Service {
        service
    }

    /// Looks at a run that reached its end, with the final checks' verdict.
    fn inspect(_system: &ChainKv, _verdict: &Result<(), Violation>) {}
}

/// chainkv with a bug.
pub struct WithBug<S>(ChainKv, PhantomData<S>);

pub struct BuggyNode<S> {
    replica: Replica,
    bug: S,
}

impl<S: InjectedBug> System for WithBug<S> {
    type Node = BuggyNode<S>;

    fn spec() -> Spec {
        ChainKv::spec()
    }

    fn new(setup: &Setup<'_>) -> Result<Self, PlanError> {
        let mut system = ChainKv::new(setup)?;
        system.wrong_settings = S::SETTINGS;
        Ok(WithBug(system, PhantomData))
    }

    fn booter(&self) -> impl Fn(NodeId, &mut dyn Host) -> Option<BuggyNode<S>> + 'static {
        let boot = self.0.booter();
        move |node, host| {
            let mut bug = S::default();
            bug.before_boot(node, &*host.disk());
            S::edit_disk(node, host.disk());
            let replica = boot(node, &mut InterceptingHost { host, bug: &mut bug })?;
            Some(BuggyNode { replica, bug })
        }
    }

    fn drive(
        &mut self,
        clients: &mut dyn Clients,
        event: ClientEvent<'_>,
    ) -> Result<(), Violation> {
        self.0.drive(clients, event)
    }

    fn observe(&mut self, world: &dyn Inspector, seen: Observation<'_>) -> Result<(), Violation> {
        self.0.observe(world, seen)
    }

    fn observe_replaced(
        &mut self,
        world: &dyn Inspector,
        seen: Observation<'_>,
    ) -> Result<(), Violation> {
        self.0.observe_replaced(world, seen)
    }

    fn observe_tool(
        &mut self,
        world: &dyn Inspector,
        seen: Observation<'_>,
    ) -> Result<(), Violation> {
        self.0.observe_tool(world, seen)
    }

    fn runbook() -> &'static [Step] {
        ChainKv::runbook()
    }

    fn tools(&self) -> impl Fn(&Errand<'_>, &mut dyn Host) -> Box<dyn Tool> + 'static {
        self.0.tools()
    }

    fn operate(&mut self, clients: &mut dyn Clients, errand: &Errand<'_>) {
        self.0.operate(clients, errand);
    }

    fn last_progress(&self) -> Option<Span> {
        self.0.last_progress()
    }

    fn finish(&mut self, world: &dyn Inspector) -> Result<(), Violation> {
        let verdict = self.0.finish(world);
        S::inspect(&self.0, &verdict);
        verdict
    }

    fn service(&self) -> Option<reprise::Service> {
        self.0.service().map(S::edit_service)
    }

    fn survives_now(&self, world: &dyn Inspector, damage: &[Damage]) -> Survival {
        self.0.survives_now(world, damage)
    }

    fn stats(&self, stats: &mut BTreeMap<String, u64>) {
        self.0.stats(stats);
    }

    fn is_never_frozen(node: &BuggyNode<S>) -> bool {
        ChainKv::is_never_frozen(&node.replica)
    }

    fn has_role(node: &BuggyNode<S>, role: &str) -> bool {
        ChainKv::has_role(&node.replica, role)
    }

    fn message_kind(bytes: &[u8]) -> Option<usize> {
        ChainKv::message_kind(bytes)
    }
}

impl<S: InjectedBug> Node for BuggyNode<S> {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        let BuggyNode { replica, bug } = self;
        if let Event::Message { from, bytes } = event
            && let Some(message) = Message::decode(bytes)
        {
            for (from, message) in bug.receive(host, from, message) {
                let event = Event::Message { from, bytes: &encoded_like(bytes, &message) };
                replica.handle(&mut InterceptingHost { host, bug }, event);
            }
        } else if !matches!(&event, Event::JobDone(output) if output.is::<()>()) {
            // That would be the output of a job of the injected bug's own.
            replica.handle(&mut InterceptingHost { host, bug }, event);
        }
    }

    fn terminate(&mut self, host: &mut dyn Host) {
        self.replica.terminate(&mut InterceptingHost { host, bug: &mut self.bug });
    }

    fn drained(&mut self, host: &mut dyn Host, conn: ConnId) {
        self.replica.drained(&mut InterceptingHost { host, bug: &mut self.bug }, conn);
    }
}

/// For the checks' eyes: it is of no chain's lineage, so a replica would drop it.
pub fn encoded(message: &Message) -> Vec<u8> {
    encoded_like(&[], message)
}

/// In the lineage of `original`.
fn encoded_like(original: &[u8], message: &Message) -> Vec<u8> {
    let mut bytes = Vec::new();
    message.encode(Message::lineage(original).unwrap_or_default(), &mut bytes);
    bytes
}

struct InterceptingHost<'a, S> {
    host: &'a mut dyn Host,
    bug: &'a mut S,
}

impl<S: InjectedBug> InterceptingHost<'_, S> {
    /// What the bug sends when the node sends this message.
    fn in_place_of(&mut self, bytes: &[u8]) -> Vec<Vec<u8>> {
        let message = self.bug.send(Message::decode(bytes).unwrap());
        message.map_or(Vec::new(), |it| vec![encoded_like(bytes, &it); self.bug.copies(&it)])
    }
}

impl<S: InjectedBug> Host for InterceptingHost<'_, S> {
    fn now(&mut self) -> Instant {
        Instant(self.host.now().0 * self.bug.clock_percents().0 / 100)
    }

    fn wall_time(&mut self) -> WallTime {
        WallTime(self.host.wall_time().0 * self.bug.clock_percents().1 / 100)
    }

    fn random(&mut self) -> u64 {
        self.host.random()
    }

    fn set_timer(&mut self, timer: TimerId, after: Span) {
        self.host.set_timer(timer, after * 100 / self.bug.clock_percents().0);
    }

    fn send(&mut self, to: NodeId, bytes: &[u8]) {
        self.in_place_of(bytes).iter().for_each(|bytes| self.host.send(to, bytes));
    }

    fn read_seat(&mut self) -> Result<Vec<u8>, reprise::DiskError> {
        self.host.read_seat()
    }

    fn write(&mut self, conn: ConnId, bytes: &[u8]) {
        let mut bytes = bytes.to_vec();
        self.bug.reply(&mut bytes);
        if !bytes.is_empty() {
            self.host.write(conn, &bytes);
        }
    }

    fn close(&mut self, conn: ConnId) {
        self.host.close(conn);
    }

    fn disk(&mut self) -> Arc<dyn Disk> {
        self.host.disk()
    }

    fn sync(&mut self, file: &Arc<dyn File>, token: u64) {
        self.host.sync(file, token);
    }

    fn write_and_sync(&mut self, file: &Arc<dyn File>, offset: u64, bytes: &[u8], token: u64) {
        let synced = self.bug.sync(&*self.host.disk(), file);
        if Arc::ptr_eq(&synced, file) {
            return self.host.write_and_sync(file, offset, bytes, token);
        }
        file.write(offset, bytes).unwrap();
        self.host.sync(&synced, token);
    }

    fn spawn_io(&mut self, job: Job) {
        self.host.spawn_io(job);
    }

    fn spawn(&mut self, job: Job) {
        self.host.spawn(job);
    }

    fn exit(&mut self, reason: fmt::Arguments<'_>) {
        self.host.exit(reason);
    }

    fn connect(&mut self, to: NodeId) -> Option<ConnId> {
        self.host.connect(to)
    }

    fn peer(&mut self, conn: ConnId) -> Option<NodeId> {
        self.host.peer(conn)
    }

    fn machine(&mut self) -> Option<&mut dyn reprise::Machine> {
        self.host.machine()
    }
}

impl<S: InjectedBug> FlowControl for InterceptingHost<'_, S> {
    fn send_expedited(&mut self, to: NodeId, bytes: &[u8]) {
        self.in_place_of(bytes).iter().for_each(|bytes| self.host.send_expedited(to, bytes));
    }

    fn set_reading(&mut self, conn: ConnId, reading: bool) {
        self.bug.set_reading(self.host, conn, reading);
    }

    fn backlog(&mut self, to: NodeId) -> usize {
        self.host.backlog(to)
    }

    fn unsent(&mut self, conn: ConnId) -> usize {
        self.bug.unsent(self.host.unsent(conn))
    }

    fn watch_unsent(&mut self, conn: ConnId, bytes: usize) {
        // A store that is told of more output than there is would be woken for ever.
        let unsent = self.host.unsent(conn);
        self.host.watch_unsent(conn, bytes.min(unsent.saturating_sub(1)));
    }

    fn raise_unsent_max(&mut self, bytes: usize) {
        self.host.raise_unsent_max(bytes);
    }

    fn is_short_of_unsent_room(&mut self) -> bool {
        self.host.is_short_of_unsent_room()
    }

    fn set_answering(&mut self, conn: ConnId, answering: bool) {
        self.host.set_answering(conn, answering);
    }

    fn set_accepting(&mut self, accepting: bool) {
        self.host.set_accepting(accepting);
    }

    fn is_silent(&mut self, conn: ConnId) -> bool {
        self.host.is_silent(conn)
    }

    fn silent_for(&mut self, conn: ConnId) -> Span {
        self.host.silent_for(conn)
    }

    fn why_cut_off(&mut self, conn: ConnId) -> Option<CutOff> {
        self.host.why_cut_off(conn)
    }

    fn is_delivering(&mut self) -> bool {
        S::SEES_UNSENT && self.host.is_delivering()
    }
}

impl<S: InjectedBug> Instruments for InterceptingHost<'_, S> {
    fn log(&mut self, level: Level, message: fmt::Arguments<'_>) {
        self.host.log(level, message);
    }

    fn probe(&mut self, site: &'static Site) {
        self.host.probe(site);
    }

    fn buggify(&mut self, site: &'static Site) -> bool {
        self.host.buggify(site)
    }

    fn emit(&mut self, event: &dyn Any) {
        if let Some(event) = self.bug.emit(event.downcast_ref::<CheckEvent>().unwrap().clone()) {
            self.host.emit(&event);
        }
    }
}
