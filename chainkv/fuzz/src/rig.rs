//! Five replicas in one thread, where time passes only when asked to.

use crate::disk::{Memory, READS};
use chainkv_core::engine::StorageError;
use chainkv_core::{Config, LineageId, Message, NODES, Replica, Secrets, Settings};
use reprise_host::{
    ConnId, CutOff, Disk, DiskError, Event, File, FlowControl, Host, Instant, Instruments, Job,
    JobHost, Level, Node, NodeId, Span, TimerId, WallTime,
};
use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::sync::Arc;

/// Every rig's password.
pub const PASSWORD: &str = "open-sesame";
/// And its token for metrics.
pub const TOKEN: &str = "only-looking";

/// A seat is kept with the data, so that a copy of a disk stands for the same machine.
pub const SEAT: &str = "seat";

/// A serving cluster. Clients connect to node 0.
pub struct Rig {
    replicas: Vec<Replica>,
    pub(crate) world: World,
}

#[derive(Default)]
pub(crate) struct World {
    /// The node whose handler is running.
    node: usize,
    now: Span,
    clocks_ahead: [Span; NODES],
    draws: u64,
    settings: Settings,
    pub(crate) disks: [Arc<Memory>; NODES],
    timers: BTreeMap<(usize, u8), Span>,
    pending: VecDeque<(usize, Pending)>,
    clients: Vec<Client>,
    is_cut_off: [bool; NODES],
    /// That of the last message.
    lineage: LineageId,
    is_short_of_unsent_room: bool,
    longest_message: usize,
    /// How long a process stays down after an exit. Without it, an exit is a panic.
    restart_after: Option<Span>,
    restarts_at: [Option<Span>; NODES],
    /// One message of each kind that has been sent.
    pub(crate) samples: BTreeMap<u8, Vec<u8>>,
}

enum Pending {
    Message(NodeId, Vec<u8>),
    Answer(Event<'static>),
}

#[derive(Default)]
struct Client {
    node: usize,
    peer: Option<NodeId>,
    output: Vec<u8>,
    received_at: Span,
    waits_since: Option<Span>,
    cut_off_for: Option<CutOff>,
    is_watched: bool,
    is_paused: bool,
    is_closed: bool,
}

/// The configuration of one of a rig's nodes.
pub fn config(node: usize, settings: Settings) -> Config {
    let [password, metrics_token] = [PASSWORD, TOKEN].map(|text| vec![text.as_bytes().into()]);
    let (node, secrets) = (
        NodeId(node as u8),
        Secrets { operator_password: password.clone(), password, metrics_token },
    );
    let cluster = xxhash_rust::xxh3::xxh3_64(b"orders");
    Config {
        node,
        cluster,
        settings,
        never_frozen: true,
        secrets,
        open_engine: chainkv_engine::open,
    }
}

impl Rig {
    /// Boots the nodes on these disks. No time passes.
    pub fn boot(disks: [Arc<Memory>; NODES], settings: Settings) -> Result<Rig, StorageError> {
        // Processes that follow others must not draw the same boot IDs.
        let files = disks.iter().flat_map(|disk| disk.files().into_values());
        let draws = files.map(|bytes| xxhash_rust::xxh3::xxh3_64(&bytes) >> 32).sum();
        let mut world = World { disks, draws, settings, ..World::default() };
        let boot = |node| {
            world.node = node;
            Replica::try_boot(&mut world, config(node, settings))
        };
        Ok(Rig { replicas: (0..NODES).map(boot).collect::<Result<_, _>>()?, world })
    }

    /// From now on, starts each process that exits again after this long.
    pub fn supervise(&mut self, restart_after: Span) {
        self.world.restart_after = Some(restart_after);
    }

    /// Replaces a node's process with one on this disk.
    pub fn restart(&mut self, node: usize, disk: Arc<Memory>) {
        let world = &mut self.world;
        (world.node, world.disks[node], world.restarts_at[node]) = (node, disk, None);
        world.end_process();
        let config = config(node, world.settings);
        self.replicas[node] = Replica::boot(world, config).expect("it boots");
    }

    /// How often handlers, and not jobs, have read a disk since this was last asked.
    pub fn take_handler_reads(&mut self) -> u64 {
        READS.take()
    }

    /// The size of the longest message so far.
    pub fn longest_message(&self) -> usize {
        self.world.longest_message
    }

    /// A node's status.
    pub fn status(&self, node: usize) -> String {
        self.replicas[node].status()
    }

    /// The nodes' disks.
    pub fn disks(&self) -> [Arc<Memory>; NODES] {
        self.world.disks.clone()
    }

    /// Boots the nodes and forms their first chain.
    pub fn serving(settings: Settings) -> Rig {
        let mut rig = Rig::boot(Default::default(), settings).expect("blank disks boot");
        rig.wait(Span::secs(2));
        let statuses: String = rig.replicas.iter().map(Replica::status).collect();
        let ids: Vec<_> = statuses.lines().filter_map(|it| it.strip_prefix("boot_id:")).collect();
        let operator = rig.log_in();
        assert_eq!(rig.ask(operator, &format!("AUTH operator {PASSWORD}\n")), "+OK\r\n");
        assert_eq!(rig.ask(operator, &format!("CHAINKV RECOVER {}\n", ids.join(" "))), "+OK\r\n");
        rig.wait(Span::secs(5));
        assert_eq!(rig.ask(operator, "SET founded 1\n"), "+OK\r\n");
        rig.leave(operator);
        rig
    }

    /// A connection that has said nothing yet.
    pub fn connect(&mut self) -> ConnId {
        self.connect_as(None)
    }

    /// The same for a backup, if it names a node.
    pub fn connect_as(&mut self, peer: Option<NodeId>) -> ConnId {
        self.connect_to(0, peer)
    }

    /// The same to any node.
    pub fn connect_to(&mut self, node: usize, peer: Option<NodeId>) -> ConnId {
        let conn = ConnId(self.world.clients.len() as u64);
        self.world.clients.push(Client { node, peer, ..Client::default() });
        self.handle(node, Event::Opened(conn));
        conn
    }

    /// A connection that has given the password.
    pub fn log_in(&mut self) -> ConnId {
        let conn = self.connect();
        assert_eq!(self.ask(conn, &format!("AUTH {PASSWORD}\n")), "+OK\r\n");
        conn
    }

    /// Returns whether the node took the bytes, which it does unless it has paused or closed.
    pub fn send(&mut self, conn: ConnId, bytes: &[u8]) -> bool {
        let (now, client) = (self.world.now, self.world.client(conn));
        let (node, is_read) = (client.node, !client.is_paused && !client.is_closed);
        if is_read {
            (client.received_at, client.waits_since) = (now, None);
            self.handle(node, Event::Received { conn, bytes });
        }
        is_read
    }

    /// The same, but the node gets to the bytes only after it has attended to other things for so long.
    pub fn send_unnoticed(&mut self, conn: ConnId, bytes: &[u8], span: Span) -> bool {
        self.world.client(conn).waits_since = Some(self.world.now);
        self.wait(span);
        self.send(conn, bytes)
    }

    /// Takes what the node has written.
    pub fn hear(&mut self, conn: ConnId) -> Vec<u8> {
        let client = self.world.client(conn);
        let output = std::mem::take(&mut client.output);
        if std::mem::take(&mut client.is_watched) && !client.is_closed {
            self.world.node = client.node;
            self.replicas[self.world.node].drained(&mut self.world, conn);
            self.deliver_pending();
        }
        output
    }

    /// Sends, and hears whatever comes at once.
    pub fn ask(&mut self, conn: ConnId, text: &str) -> String {
        if !text.is_empty() {
            self.send(conn, text.as_bytes());
        }
        self.wait(Span::ZERO);
        String::from_utf8_lossy(&self.hear(conn)).into()
    }

    /// Whether either side has ended the connection.
    pub fn is_closed(&mut self, conn: ConnId) -> bool {
        self.world.client(conn).is_closed
    }

    /// Ends it from the client's side.
    pub fn leave(&mut self, conn: ConnId) {
        if !std::mem::replace(&mut self.world.client(conn).is_closed, true) {
            let node = self.world.client(conn).node;
            self.handle(node, Event::Closed(conn));
        }
    }

    /// Ends it as the host does.
    pub fn cut_off_client(&mut self, conn: ConnId, why: CutOff) {
        self.world.client(conn).cut_off_for = Some(why);
        self.leave(conn);
    }

    /// One sample from node 0's metrics.
    pub fn metric(&mut self, name: &str) -> u64 {
        let conn = self.connect();
        let page =
            self.ask(conn, &format!("GET /metrics HTTP/1.1\nAuthorization: Bearer {TOKEN}\n\n"));
        let value = page.lines().find_map(|line| line.strip_prefix(&format!("chainkv_{name} ")));
        value.unwrap_or_else(|| panic!("no {name} in {page}")).parse().unwrap()
    }

    /// Begins a planned stop of node 0.
    pub fn begin_stop(&mut self) {
        self.world.node = 0;
        self.replicas[0].begin_stop(&mut self.world);
    }

    /// Whether its process should end.
    pub fn has_stopped(&self) -> bool {
        self.replicas[0].has_stopped()
    }

    /// Loses all messages between nodes, or no longer does.
    pub fn partition(&mut self, is_partitioned: bool) {
        self.world.is_cut_off = [is_partitioned; NODES];
    }

    /// Cuts one node off from the others.
    pub fn cut_off(&mut self, node: usize) {
        self.world.is_cut_off[node] = true;
    }

    /// Delivers a message that its sender never made.
    pub fn forge(&mut self, from: u8, to: usize, message: &Message) {
        let mut bytes = Vec::new();
        message.encode(self.world.lineage, &mut bytes);
        self.handle(to, Event::Message { from: NodeId(from), bytes: &bytes });
    }

    /// Has other clients' unread replies use up half of the room for output, or no longer.
    pub fn crowd_output(&mut self, is_crowded: bool) {
        self.world.is_short_of_unsent_room = is_crowded;
    }

    /// Sets how far a node's wall clock is ahead.
    pub fn set_clock_ahead(&mut self, node: usize, by: Span) {
        self.world.clocks_ahead[node] = by;
    }

    /// Lets time pass in which no node runs.
    pub fn pause(&mut self, span: Span) {
        let now = self.world.now + span;
        self.world.timers.values_mut().for_each(|due| *due = now.max(*due));
        self.world.now = now;
    }

    /// Lets time pass.
    pub fn wait(&mut self, span: Span) {
        let end = self.world.now + span;
        let next = |world: &World| world.timers.iter().map(|(&timer, &due)| (due, timer)).min();
        while let Some((due, (node, timer))) = next(&self.world).filter(|&(due, _)| due <= end) {
            self.world.timers.remove(&(node, timer));
            self.world.now = due;
            self.handle(node, Event::Timer(TimerId(timer)));
            for node in 0..NODES {
                if self.world.restarts_at[node].is_some_and(|at| at <= due) {
                    self.restart(node, self.world.disks[node].clone());
                }
            }
        }
        self.world.now = end;
    }

    /// Delivers an event, and all that follows from it.
    pub(crate) fn handle(&mut self, node: usize, event: Event<'_>) {
        self.world.node = node;
        self.replicas[node].handle(&mut self.world, event);
        self.deliver_pending();
    }

    fn deliver_pending(&mut self) {
        let Rig { replicas, world } = self;
        while let Some((node, pending)) = world.pending.pop_front() {
            world.node = node;
            match pending {
                _ if world.restarts_at[node].is_some() => {}
                Pending::Message(from, ref bytes) => {
                    replicas[node].handle(world, Event::Message { from, bytes })
                }
                Pending::Answer(event) => replicas[node].handle(world, event),
            }
        }
    }
}

impl World {
    fn end_process(&mut self) {
        let node = self.node;
        self.timers.retain(|timer, _| timer.0 != node);
        self.clients.iter_mut().filter(|it| it.node == node).for_each(|it| it.is_closed = true);
    }

    fn client(&mut self, conn: ConnId) -> &mut Client {
        &mut self.clients[conn.0 as usize]
    }
}

impl Host for World {
    fn now(&mut self) -> Instant {
        Instant(self.now)
    }

    fn wall_time(&mut self) -> WallTime {
        WallTime((self.now + self.clocks_ahead[self.node]).as_micros() as i64)
    }

    fn random(&mut self) -> u64 {
        self.draws += 1;
        xxhash_rust::xxh3::xxh3_64(&self.draws.to_le_bytes())
    }

    fn set_timer(&mut self, timer: TimerId, after: Span) {
        self.timers.insert((self.node, timer.0), self.now + after);
    }

    fn send(&mut self, to: NodeId, bytes: &[u8]) {
        self.longest_message = self.longest_message.max(bytes.len());
        self.samples.entry(bytes[1]).or_insert_with(|| bytes.into());
        self.lineage = Message::lineage(bytes).expect("a replica made it");
        if !self.is_cut_off[self.node] && !self.is_cut_off[to.index()] {
            let message = Pending::Message(NodeId(self.node as u8), bytes.into());
            self.pending.push_back((to.index(), message));
        }
    }

    fn write(&mut self, conn: ConnId, bytes: &[u8]) {
        self.client(conn).output.extend(bytes);
    }

    fn close(&mut self, conn: ConnId) {
        self.client(conn).is_closed = true;
    }

    fn disk(&mut self) -> Arc<dyn Disk> {
        self.disks[self.node].clone()
    }

    fn read_seat(&mut self) -> Result<Vec<u8>, DiskError> {
        Ok(self.disks[self.node].files().remove(SEAT).unwrap_or_default())
    }

    fn sync(&mut self, _file: &Arc<dyn File>, token: u64) {
        let answer = Event::Synced { token, result: Ok(()) };
        self.pending.push_back((self.node, Pending::Answer(answer)));
    }

    fn write_and_sync(&mut self, file: &Arc<dyn File>, offset: u64, bytes: &[u8], token: u64) {
        file.write(offset, bytes).expect("a disk in memory does not fail");
        self.sync(file, token);
    }

    fn spawn(&mut self, job: Job) {
        let reads = READS.get();
        let answer = Event::JobDone(job(self));
        READS.set(reads);
        self.pending.push_back((self.node, Pending::Answer(answer)));
    }

    fn exit(&mut self, reason: fmt::Arguments<'_>) {
        let Some(down) = self.restart_after else { panic!("node {} exits: {reason}", self.node) };
        self.restarts_at[self.node] = Some(self.now + down);
        self.end_process();
    }

    fn connect(&mut self, _: NodeId) -> Option<ConnId> {
        None
    }

    fn peer(&mut self, conn: ConnId) -> Option<NodeId> {
        self.client(conn).peer
    }

    fn spawn_io(&mut self, job: Job) {
        self.spawn(job);
    }

    fn machine(&mut self) -> Option<&mut dyn reprise_host::Machine> {
        None
    }
}

impl FlowControl for World {
    fn unsent(&mut self, conn: ConnId) -> usize {
        self.client(conn).output.len()
    }

    fn watch_unsent(&mut self, conn: ConnId, _bytes: usize) {
        self.client(conn).is_watched = true;
    }

    fn is_short_of_unsent_room(&mut self) -> bool {
        self.is_short_of_unsent_room
    }

    fn set_reading(&mut self, conn: ConnId, reading: bool) {
        self.client(conn).is_paused = !reading;
    }

    fn send_expedited(&mut self, to: NodeId, bytes: &[u8]) {
        self.send(to, bytes);
    }

    fn backlog(&mut self, _: NodeId) -> usize {
        0
    }

    fn raise_unsent_max(&mut self, _: usize) {}

    fn set_answering(&mut self, _: ConnId, _: bool) {}

    fn set_accepting(&mut self, _: bool) {}

    fn is_silent(&mut self, _: ConnId) -> bool {
        false
    }

    fn silent_for(&mut self, conn: ConnId) -> Span {
        let (now, client) = (self.now, self.client(conn));
        client.waits_since.unwrap_or(now).saturating_sub(client.received_at)
    }

    fn why_cut_off(&mut self, conn: ConnId) -> Option<CutOff> {
        self.client(conn).cut_off_for
    }

    fn is_delivering(&mut self) -> bool {
        false
    }
}

impl JobHost for World {
    fn disk(&mut self) -> Arc<dyn Disk> {
        Host::disk(self)
    }

    fn write_seat(&mut self, bytes: &[u8]) -> Result<(), DiskError> {
        self.disks[self.node].put(SEAT, bytes.into());
        Ok(())
    }
}

impl Instruments for World {
    fn log(&mut self, _level: Level, _message: fmt::Arguments<'_>) {}
}
