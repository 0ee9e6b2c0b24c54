//! Any number of machines in one thread, with a network that a test can cut between two events.

use chainkv_core::{Config, LineageId, Message, NODES, Replica, Role, Secrets, Settings};
use chainkv_fuzz::{Memory, READS, config};
use reprise_host::{
    ConnId, Disk, Event, File, Host, Instant, Instruments, Job, JobHost, Level, Node, NodeId, Span,
    TimerId, WallTime,
};
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

pub const ALL: [usize; NODES] = [0, 1, 2, 3, 4];
const PATIENCE: Span = Span::secs(30);

/// Machines 0 to 4 are those nodes' first, and [`Lab::add_machine`] makes more.
pub struct Lab {
    /// What each process is told from now on, as it starts.
    pub never_frozen: bool,
    pub settings: Settings,
    /// How much each read of a disk delays a job.
    pub read_time: Span,
    replicas: Vec<Option<Replica>>,
    world: World,
}

type Filter = Box<dyn Fn(usize, usize, &str) -> bool>;

struct World {
    machines: Vec<Machine>,
    /// The machine whose handler is running.
    current: usize,
    now: Span,
    random: fastrand::Rng,
    /// The most microseconds that a message or a sync takes.
    delay_max: u64,
    /// By time, and then in order of creation.
    due: BTreeMap<(Span, u64), (usize, Due)>,
    created: u64,
    /// A message goes to the first running machine on its sender's side that has the number.
    sides: Vec<Vec<usize>>,
    loses: Filter,
    /// By sending and receiving machine, for the links that have a limit.
    links: BTreeMap<(usize, usize), Link>,
    lag: Box<dyn Fn(usize, usize) -> Span>,
    /// That of the last message.
    lineage: LineageId,
    replies: Vec<Vec<u8>>,
    exits: Vec<usize>,
    has_exited: bool,
}

#[derive(Default)]
struct Machine {
    node: u8,
    disk: Arc<Memory>,
    is_running: bool,
    read_lag: Span,
    timers: BTreeMap<u8, (Span, u64)>,
    /// What has fallen due, while it is paused.
    held: Option<Vec<Due>>,
}

struct Link {
    bytes_a_second: u64,
    /// When all that it was given will have left.
    free_at: Span,
    carried: u64,
}

enum Due {
    Message(NodeId, Vec<u8>),
    Request(ConnId, String),
    Write { file: Arc<dyn File>, offset: u64, bytes: Vec<u8>, token: u64 },
    Job(Job),
    IoTask(Job),
    Other(Event<'static>),
}

impl Lab {
    /// Five blank nodes in one network.
    pub fn new(seed: u64) -> Lab {
        let world = World {
            machines: Vec::new(),
            current: 0,
            now: Span::ZERO,
            random: fastrand::Rng::with_seed(seed),
            delay_max: 1_000,
            due: BTreeMap::new(),
            created: 0,
            sides: vec![ALL.into()],
            loses: Box::new(|_, _, _| false),
            links: BTreeMap::new(),
            lag: Box::new(|_, _| Span::ZERO),
            lineage: LineageId::default(),
            replies: Vec::new(),
            exits: Vec::new(),
            has_exited: false,
        };
        // Small sizes, so that logs are trimmed and copies take many steps.
        let settings = Settings {
            checkpoint_bytes: 2 << 10,
            segment_bytes: 2 << 10,
            log_retain_bytes: 2 << 10,
            chunk_bytes: 256,
            ..Settings::default()
        };
        let mut lab = Lab {
            never_frozen: false,
            settings,
            read_time: Span::ZERO,
            replicas: Vec::new(),
            world,
        };
        ALL.into_iter().for_each(|node| _ = lab.add_machine(node));
        lab.start(&ALL);
        lab
    }

    /// Five nodes in one chain.
    pub fn founded(seed: u64) -> Lab {
        let mut lab = Lab::new(seed);
        lab.recover(&ALL);
        lab
    }

    pub fn add_machine(&mut self, node: usize) -> usize {
        self.world.machines.push(Machine { node: node as u8, ..Machine::default() });
        self.replicas.push(None);
        self.replicas.len() - 1
    }

    pub fn start(&mut self, machines: &[usize]) {
        for &machine in machines {
            self.kill(&[machine]);
            let config = Config {
                never_frozen: self.never_frozen,
                secrets: Secrets::default(),
                ..config(self.world.machines[machine].node.into(), self.settings)
            };
            self.world.current = machine;
            self.world.machines[machine].is_running = true;
            self.replicas[machine] = Some(Replica::boot(&mut self.world, config).unwrap());
        }
    }

    /// As in a power cut, a batch whose sync has not ended is lost.
    pub fn kill(&mut self, machines: &[usize]) {
        self.world.due.retain(|_, (machine, _)| !machines.contains(machine));
        for &machine in machines {
            self.replicas[machine] = None;
            let machine = &mut self.world.machines[machine];
            (machine.is_running, machine.held) = (false, None);
        }
    }

    pub fn wipe(&mut self, machines: &[usize]) {
        machines.iter().for_each(|&machine| self.put_disk(machine, &Memory::default()));
    }

    pub fn disk(&self, machine: usize) -> Arc<Memory> {
        Memory::of(self.world.machines[machine].disk.files())
    }

    pub fn put_disk(&mut self, machine: usize, disk: &Memory) {
        self.kill(&[machine]);
        self.world.machines[machine].disk = Memory::of(disk.files());
    }

    /// Leaves room on a machine's disk for this percentage of what it holds.
    pub fn leave_room(&mut self, machine: usize, percent: usize) {
        let disk = &self.world.machines[machine].disk;
        disk.leave_room(
            (disk.files().values().map(Vec::len).sum::<usize>() * percent / 100) as u64,
        );
    }

    pub fn leave_bytes(&mut self, machine: usize, bytes: u64) {
        self.world.machines[machine].disk.leave_room(bytes);
    }

    pub fn pause(&mut self, machines: &[usize]) {
        machines.iter().for_each(|&it| _ = self.world.machines[it].held.get_or_insert_default());
    }

    pub fn resume(&mut self, machines: &[usize]) {
        for &machine in machines {
            for due in self.world.machines[machine].held.take().into_iter().flatten() {
                self.world.schedule(Span::ZERO, machine, due);
            }
        }
    }

    pub fn split(&mut self, sides: &[&[usize]]) {
        self.world.sides = sides.iter().map(|side| side.to_vec()).collect();
    }

    /// Loses each message for which `loses(from, to, kind)` holds.
    pub fn lose(&mut self, loses: impl Fn(usize, usize, &str) -> bool + 'static) {
        self.world.loses = Box::new(loses);
    }

    /// Delivers a message that its sender never made.
    pub fn forge(&mut self, from: usize, to: usize, message: &Message) {
        let mut bytes = Vec::new();
        message.encode(self.world.lineage, &mut bytes);
        self.world.soon(to, Due::Message(NodeId(self.world.machines[from].node), bytes));
    }

    /// Limits each link that leads to one of these machines.
    pub fn narrow(&mut self, machines: &[usize], bytes_a_second: u64) {
        self.narrow_links(|_, to| machines.contains(&to), bytes_a_second);
    }

    /// Limits each link for which `is_limited(from, to)` holds.
    pub fn narrow_links(&mut self, is_limited: impl Fn(usize, usize) -> bool, bytes_a_second: u64) {
        let links = ALL.into_iter().flat_map(|from| ALL.map(|to| (from, to)));
        for link in links.filter(|&(from, to)| is_limited(from, to)) {
            self.world.links.insert(link, Link { bytes_a_second, free_at: Span::ZERO, carried: 0 });
        }
    }

    /// The bytes that were sent to a machine since its links were limited, apart from expedited ones.
    pub fn sent_to(&self, machine: usize) -> u64 {
        let links = self.world.links.iter().filter(|((_, to), _)| *to == machine);
        links.map(|(_, link)| link.carried).sum()
    }

    /// Holds each message for `lag(from, to)`.
    pub fn delay(&mut self, lag: impl Fn(usize, usize) -> Span + 'static) {
        self.world.lag = Box::new(lag);
    }

    /// Delays each of a machine's IO tasks, unless it creates or removes a file.
    pub fn slow_reads(&mut self, machine: usize, by: Span) {
        self.world.machines[machine].read_lag = by;
    }

    pub fn slow_down(&mut self, delay_max: Span) {
        self.world.delay_max = delay_max.as_micros();
    }

    /// The machines whose processes have exited. Each was started again at once.
    pub fn exits(&self) -> &[usize] {
        &self.world.exits
    }

    /// A field of a machine's status, or nothing if it is down.
    pub fn field(&self, machine: usize, name: &str) -> String {
        let status = self.replicas[machine].as_ref().map(Replica::status).unwrap_or_default();
        let value = status.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
        value.unwrap_or_default().into()
    }

    /// Whether exactly these machines are in a serving chain.
    pub fn is_chain(&self, machines: &[usize]) -> bool {
        machines.iter().all(|&it| {
            self.field(it, "chain").split('>').count() == machines.len()
                && self.field(it, "promised") == self.field(machines[0], "promised")
                && self.field(it, "last_position").starts_with(&self.field(it, "promised"))
                && self.field(it, "committed_index") == self.field(it, "last_index")
                && self.field(it, "serving") == "1"
        })
    }

    pub fn is_proposing(&self, machine: usize) -> bool {
        self.replicas[machine].as_ref().is_some_and(|it| it.has_role(Role::Proposer))
    }

    /// The chain that has all five, head first.
    pub fn order_of_chain(&self) -> [usize; NODES] {
        let chain = self.field(0, "chain");
        let nodes: Vec<_> = chain.split('>').map(|node| node[1..2].parse().unwrap()).collect();
        nodes.try_into().expect("all five are members")
    }

    /// Sends a write through `machine` every 100 ms, for this long. Gives the longest time in which
    /// none was acknowledged.
    pub fn longest_stop(&mut self, machine: usize, span: Span) -> Span {
        let (end, mut waiting) = (self.now() + span, Vec::new());
        let (mut acknowledged_at, mut longest) = (self.now(), Span::ZERO);
        while self.now() < end {
            waiting.push(self.send(machine, "SET key value"));
            for _ in 0..4 {
                self.wait(Span::millis(25));
                longest = longest.max(self.now().saturating_sub(acknowledged_at));
                for conn in waiting.extract_if(.., |conn| self.reply(*conn).is_some()) {
                    if self.reply(conn).unwrap() == "+OK" {
                        acknowledged_at = self.now();
                    }
                }
            }
        }
        longest
    }

    #[track_caller]
    pub fn await_chain(&mut self, machines: &[usize]) {
        for _ in 0..PATIENCE.as_micros() / 100_000 {
            if self.is_chain(machines) {
                return;
            }
            self.wait(Span::millis(100));
        }
        panic!("no chain of {machines:?} formed");
    }

    /// Sends a command on a new connection.
    pub fn send(&mut self, machine: usize, command: &str) -> ConnId {
        let conn = ConnId(self.world.replies.len() as u64);
        self.world.replies.push(Vec::new());
        self.world.schedule(Span::ZERO, machine, Due::Other(Event::Opened(conn)));
        self.world.schedule(Span::ZERO, machine, Due::Request(conn, format!("{command}\r\n")));
        conn
    }

    /// The last line of its reply, if that has come.
    pub fn reply(&self, conn: ConnId) -> Option<String> {
        let text = String::from_utf8_lossy(&self.world.replies[conn.0 as usize]);
        text.lines().last().map(String::from)
    }

    #[track_caller]
    pub fn ask(&mut self, machine: usize, command: &str) -> String {
        let conn = self.send(machine, command);
        self.until(|lab| lab.reply(conn).is_some());
        self.reply(conn).unwrap()
    }

    /// The reply to one of a few tries, unless all fail.
    pub fn persist(&mut self, machine: usize, command: &str) -> Option<String> {
        (0..4).map(|_| self.ask(machine, command)).find(|reply| !reply.starts_with('-'))
    }

    #[track_caller]
    pub fn set(&mut self, machine: usize, key: &str, value: &str) {
        assert_eq!(self.persist(machine, &format!("SET {key} {value}")).as_deref(), Some("+OK"));
    }

    #[track_caller]
    pub fn get(&mut self, machine: usize, key: &str) -> String {
        self.persist(machine, &format!("GET {key}")).expect("the cluster does not serve")
    }

    /// The command that forces recovery with these machines' processes.
    pub fn order(&self, machines: &[usize]) -> String {
        let ids: Vec<_> = machines.iter().map(|&it| self.field(it, "boot_id")).collect();
        format!("CHAINKV RECOVER {}", ids.join(" "))
    }

    /// Gives the order to the first of the machines, once they have had time to hear each other.
    pub fn force(&mut self, machines: &[usize]) -> String {
        self.wait(Span::secs(3));
        self.ask(machines[0], &self.order(machines))
    }

    #[track_caller]
    pub fn recover(&mut self, machines: &[usize]) {
        assert_eq!(self.force(machines), "+OK");
        self.await_chain(machines);
    }

    /// Checks that no node serves, though all five have had time to, and that each says why.
    #[track_caller]
    pub fn assert_waits_for_an_order(&mut self) {
        self.wait(PATIENCE);
        assert_eq!(self.persist(0, "DBSIZE"), None, "it serves without an order");
        assert_eq!(ALL.map(|it| self.field(it, "quorum")), ["0"; NODES]);
        assert!(ALL.iter().all(|&it| self.field(it, "wait") != "none"));
        assert!(ALL.into_iter().filter(|&it| self.field(it, "blank") == "1").count() >= 3);
    }

    pub fn wait(&mut self, span: Span) {
        let end = self.world.now + span;
        while self.step(end) {}
        self.world.now = end;
    }

    /// Stops at the very event after which `holds` does.
    #[track_caller]
    pub fn until(&mut self, holds: impl Fn(&Lab) -> bool) {
        let end = self.world.now + PATIENCE;
        while !holds(self) {
            assert!(self.step(end), "gave up waiting");
        }
    }

    /// Handles the next event, if there is one by `end`.
    pub fn step(&mut self, end: Span) -> bool {
        let world = &mut self.world;
        let Some(next) = world.due.first_entry().filter(|it| it.key().0 <= end) else {
            return false;
        };
        let ((time, _), (machine, due)) = next.remove_entry();
        (world.now, world.current) = (time, machine);
        let Some(replica) = &mut self.replicas[machine] else { return true };
        if let Some(held) = &mut world.machines[machine].held {
            held.push(due);
            return true;
        }
        match due {
            Due::Message(from, ref bytes) => replica.handle(world, Event::Message { from, bytes }),
            Due::Request(conn, text) => {
                replica.handle(world, Event::Received { conn, bytes: text.as_bytes() })
            }
            Due::Write { file, offset, bytes, token } => {
                let result = file.write(offset, &bytes);
                replica.handle(world, Event::Synced { token, result });
            }
            Due::Job(job) => {
                let (before, output) = (READS.get(), job(world));
                let lag = Span::micros(self.read_time.as_micros() * (READS.get() - before));
                if lag > Span::ZERO {
                    world.schedule(lag, machine, Due::Job(Box::new(move |_| output)));
                } else {
                    replica.handle(world, Event::JobDone(output));
                }
            }
            Due::IoTask(job) => {
                let files = |world: &World| world.machines[machine].disk.list().unwrap().len();
                let (before, output) = (files(world), job(world));
                let lag = world.machines[machine].read_lag;
                if lag > Span::ZERO && files(world) == before {
                    world.schedule(lag, machine, Due::Job(Box::new(move |_| output)));
                } else {
                    replica.handle(world, Event::JobDone(output));
                }
            }
            Due::Other(event) => replica.handle(world, event),
        }
        if std::mem::take(&mut world.has_exited) {
            world.exits.push(machine);
            self.start(&[machine]);
        }
        true
    }

    pub fn now(&self) -> Span {
        self.world.now
    }
}

impl World {
    fn schedule(&mut self, after: Span, machine: usize, due: Due) -> (Span, u64) {
        self.created += 1;
        let key = (self.now + after, self.created);
        self.due.insert(key, (machine, due));
        key
    }

    fn soon(&mut self, machine: usize, due: Due) {
        let delay = Span::micros(self.random.u64(1..=self.delay_max));
        self.schedule(delay, machine, due);
    }

    fn transmit(&mut self, to: NodeId, bytes: &[u8], is_expedited: bool) {
        let (from, kind) = (self.current, Message::KINDS[Message::kind(bytes).unwrap()]);
        self.lineage = Message::lineage(bytes).unwrap();
        let mut side = self.sides.iter().filter(|side| side.contains(&from)).flatten().copied();
        let to = side.find(|&it| self.machines[it].node == to.0 && self.machines[it].is_running);
        let Some(to) = to.filter(|&to| !(self.loses)(from, to, kind)) else { return };
        let mut delay = Span::micros(self.random.u64(1..=self.delay_max)) + (self.lag)(from, to);
        if let Some(link) = self.links.get_mut(&(from, to)).filter(|_| !is_expedited) {
            let takes = Span::micros(bytes.len() as u64 * 1_000_000 / link.bytes_a_second);
            link.free_at = link.free_at.max(self.now) + takes;
            link.carried += bytes.len() as u64;
            delay += link.free_at.saturating_sub(self.now);
        }
        self.schedule(delay, to, Due::Message(NodeId(self.machines[from].node), bytes.into()));
    }
}

impl Host for World {
    fn now(&mut self) -> Instant {
        Instant(self.now)
    }

    fn wall_time(&mut self) -> WallTime {
        WallTime(self.now.as_micros() as i64)
    }

    fn random(&mut self) -> u64 {
        self.random.u64(..)
    }

    fn set_timer(&mut self, timer: TimerId, after: Span) {
        let key = self.schedule(after, self.current, Due::Other(Event::Timer(timer)));
        if let Some(replaced) = self.machines[self.current].timers.insert(timer.0, key) {
            self.due.remove(&replaced);
        }
    }

    fn send(&mut self, to: NodeId, bytes: &[u8]) {
        self.transmit(to, bytes, false);
    }

    fn send_expedited(&mut self, to: NodeId, bytes: &[u8]) {
        self.transmit(to, bytes, true);
    }

    fn backlog(&mut self, to: NodeId) -> usize {
        let Some(link) = self.links.get(&(self.current, to.index())) else { return 0 };
        let left = link.free_at.saturating_sub(self.now);
        (left.as_micros() * link.bytes_a_second / 1_000_000) as usize
    }

    fn write(&mut self, conn: ConnId, bytes: &[u8]) {
        self.replies[conn.0 as usize].extend(bytes);
    }

    fn unsent(&mut self, _conn: ConnId) -> usize {
        0
    }

    fn set_reading(&mut self, _conn: ConnId, _reading: bool) {}

    fn close(&mut self, _conn: ConnId) {}

    fn disk(&mut self) -> Arc<dyn Disk> {
        self.machines[self.current].disk.clone()
    }

    fn sync(&mut self, _file: &Arc<dyn File>, token: u64) {
        self.soon(self.current, Due::Other(Event::Synced { token, result: Ok(()) }));
    }

    fn write_and_sync(&mut self, file: &Arc<dyn File>, offset: u64, bytes: &[u8], token: u64) {
        let write = Due::Write { file: file.clone(), offset, bytes: bytes.into(), token };
        self.soon(self.current, write);
    }

    fn spawn(&mut self, job: Job) {
        self.soon(self.current, Due::Job(job));
    }

    fn spawn_io(&mut self, job: Job) {
        self.soon(self.current, Due::IoTask(job));
    }

    fn exit(&mut self, reason: fmt::Arguments<'_>) {
        self.log(Level::Warn, format_args!("exiting: {reason}"));
        self.has_exited = true;
    }

    fn connect(&mut self, _: NodeId) -> Option<ConnId> {
        None
    }

    fn peer(&mut self, _: ConnId) -> Option<NodeId> {
        None
    }

    fn watch_unsent(&mut self, _: ConnId, _: usize) {}

    fn raise_unsent_max(&mut self, _: usize) {}

    fn is_short_of_unsent_room(&mut self) -> bool {
        false
    }

    fn set_answering(&mut self, _: ConnId, _: bool) {}

    fn set_accepting(&mut self, _: bool) {}

    fn is_silent(&mut self, _: ConnId) -> bool {
        false
    }

    fn is_delivering(&mut self) -> bool {
        false
    }

    fn machine(&mut self) -> Option<&mut dyn reprise_host::Machine> {
        None
    }
}

impl JobHost for World {
    fn disk(&mut self) -> Arc<dyn Disk> {
        Host::disk(self)
    }
}

impl Instruments for World {
    fn log(&mut self, _level: Level, message: fmt::Arguments<'_>) {
        println!("{} machine {}: {message}", self.now, self.current);
    }
}
