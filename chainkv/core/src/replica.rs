//! One node's process, which passes each event to the layer that handles it.

use crate::engine::StorageError;
use crate::gateway::Gateway;
use crate::io::{Io, Outbox, Timer, warning};
use crate::job::JobOutput;
use crate::message::is_node;
use crate::protocol::{Protocol, TICK};
use crate::storage::{self, SeatFile, Store};
use crate::{BootId, CheckEvent, Config, Member, Message, Role};
use alloc::string::String;
use reprise_host::{ConnId, DiskError, Event, Host, Node, NodeId, buggify, emit, sometimes};

/// A chainkv node.
pub struct Replica {
    gateway: Gateway,
    protocol: Protocol,
    outbox: Outbox,
}

impl Replica {
    /// Recovers from the host's disk. If that cannot be done, exits and returns `None`.
    pub fn boot(host: &mut dyn Host, config: Config) -> Option<Replica> {
        Replica::try_boot(host, config).map_err(|error| Replica::stop(host, &error)).ok()
    }

    /// The same, but leaves an error to the caller, who should end with [`Replica::stop`].
    pub fn try_boot(host: &mut dyn Host, config: Config) -> Result<Replica, StorageError> {
        assert!(is_node(config.node), "there is no node {}", config.node);
        let me = Member { node: config.node, boot: BootId(host.random()) };
        let store = Store::open(host, &config)?;
        let seat = SeatFile::open(host)?;
        emit!(host, CheckEvent::Booted(me.boot));

        let mut outbox = Outbox::default();
        let mut io = Io { host, me: me.node, outbox: &mut outbox };
        let protocol = Protocol::new(&mut io, me, config.settings, store, seat);
        // A random phase keeps nodes that boot together from acting together.
        let phase = io.jitter(TICK);
        io.set_timer(Timer::Tick, phase);
        Ok(Replica { gateway: Gateway::new(me, &config), protocol, outbox })
    }

    /// Whether the node plays this part, as far as it knows.
    pub fn has_role(&self, role: Role) -> bool {
        self.protocol.has_role(role)
    }

    /// Whether it was told that its machine is never frozen, and relies on that.
    pub fn is_never_frozen(&self) -> bool {
        self.protocol.is_never_frozen()
    }

    /// The node's state as `name:value` lines, as `CHAINKV STATUS` gives it.
    pub fn status(&self) -> String {
        self.protocol.describe()
    }

    /// Begins a planned stop: the node hands its place in the chain over, and answers its clients.
    pub fn begin_stop(&mut self, host: &mut dyn Host) {
        let Replica { gateway, protocol, outbox } = self;
        gateway.begin_stop(&mut Io { host, me: protocol.me.node, outbox }, protocol);
    }

    /// Whether that is done, so that the process should end.
    pub fn has_stopped(&self) -> bool {
        self.gateway.has_stopped()
    }

    /// Ends the process for a storage error. After a failed write or sync, what memory believes about
    /// the disk cannot be trusted, and the chain is better off without this node until it recovers.
    pub fn stop(host: &mut dyn Host, error: &StorageError) {
        if let StorageError::Damaged(_) = error {
            sometimes!(host, "storage.damage_found_while_running");
            emit!(host, CheckEvent::DamageFound);
            if let Err(error) = storage::mark_damaged(&*host.disk()) {
                warning!(
                    host,
                    "the damage could not be recorded, and will be found again: {error}"
                );
            }
        }
        if let StorageError::Superseded(_) = error {
            match storage::mark_superseded(&*host.disk()) {
                Ok(()) => {
                    warning!(host, "restart this node; it will set its data aside and rejoin")
                }
                Err(error) => warning!(host, "the data could not be marked as superseded: {error}"),
            }
        }
        let is_full = *error == StorageError::Disk(DiskError::Full);
        let advice = if is_full { "; make room, and the node will rejoin by itself" } else { "" };
        host.exit(format_args!("{error}{advice}"));
    }

    fn try_handle(&mut self, host: &mut dyn Host, event: Event<'_>) -> Result<(), StorageError> {
        let Replica { gateway, protocol, outbox } = self;
        let io = &mut Io { host, me: protocol.me.node, outbox };
        protocol.note_event(io);
        match event {
            Event::Message { from, bytes } => match Message::decode(bytes)
                .filter(|_| is_node(from))
                .inspect(|message| protocol.note_message(from, message))
            {
                // Its epochs and positions would be taken for ours.
                Some(message)
                    if Message::lineage(bytes) != Some(protocol.lineage().id)
                        && !matches!(message, Message::Heartbeat { .. }) =>
                {
                    sometimes!(io.host, "wire.other_lineage");
                }
                Some(message) => deliver(io, gateway, protocol, from, message)?,
                _ => {
                    sometimes!(io.host, "wire.damaged_message");
                    gateway.metrics.unreadable_messages += 1;
                }
            },
            Event::Opened(conn) => match io.host.peer(conn) {
                Some(node) => {
                    let backup = io.outbox.streams.number_for(node);
                    io.outbox.streams.opened(io.host, backup, conn);
                }
                None => gateway.opened(io, protocol, conn),
            },
            Event::Received { conn, bytes } => match io.outbox.streams.party(conn) {
                Some(backup) => {
                    let requests = io.outbox.streams.received(backup, bytes);
                    for request in requests.iter().filter_map(|bytes| Message::decode(bytes)) {
                        protocol.serve_backup(io, backup, request)?;
                    }
                }
                None => {
                    io.outbox.clients.received.got_through(bytes.len() as u64);
                    gateway.received(io, protocol, conn, bytes);
                }
            },
            Event::Closed(conn) => match io.outbox.streams.party(conn) {
                Some(backup) => {
                    io.outbox.streams.closed(backup);
                    protocol.backup_left(io, backup);
                }
                None => gateway.closed(io, conn),
            },
            Event::Timer(timer) => match Timer::ALL[usize::from(timer.0)] {
                Timer::Tick => {
                    let hurry = buggify!(io.host, "tick.early");
                    io.set_timer(Timer::Tick, if hurry { TICK / 4 } else { TICK });
                    let waited = gateway.longest_delay(io.host.now());
                    protocol.tick(io, waited);
                    protocol.mend(io)?;
                    protocol.check_manifest()?;
                    gateway.tick(io, protocol);
                }
                Timer::Proposer => protocol.proposer_timer(io),
                Timer::Resume => gateway.resume(io, protocol),
                Timer::Accept => gateway.pace_newcomers(io),
                Timer::Lookout => {
                    let waited = gateway.longest_wait(io.host.now());
                    protocol.lookout_timer(io, waited);
                }
                Timer::Stopwatch => protocol.time_events(io),
            },
            Event::Synced { result, .. } => {
                sometimes!(io.host, result.is_err(), "log.sync_failed");
                match result {
                    Ok(()) => protocol.log_synced(io),
                    Err(error) => protocol.on_log_error(io, error)?,
                }
            }
            Event::JobDone(output) => protocol.job_done(io, JobOutput::unbox(output))?,
        }
        advance(io, gateway, protocol)
    }

    fn stop_on_error(&mut self, host: &mut dyn Host, result: Result<(), StorageError>) {
        let Err(error) = result else { return };
        if error == StorageError::Disk(DiskError::Full) {
            self.protocol.make_room(host);
        }
        Replica::stop(host, &error);
    }
}

impl Node for Replica {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        let result = self.try_handle(host, event);
        self.stop_on_error(host, result);
    }

    fn terminate(&mut self, host: &mut dyn Host) {
        let Replica { gateway, protocol, outbox } = self;
        gateway.begin_restart(&mut Io { host, me: protocol.me.node, outbox }, protocol);
    }

    fn drained(&mut self, host: &mut dyn Host, conn: ConnId) {
        let Replica { gateway, protocol, outbox } = self;
        let io = &mut Io { host, me: protocol.me.node, outbox };
        gateway.drained(io, protocol, conn);
        let result = advance(io, gateway, protocol);
        self.stop_on_error(host, result);
    }
}

/// Does all that an event has made possible.
fn advance(
    io: &mut Io<'_>,
    gateway: &mut Gateway,
    protocol: &mut Protocol,
) -> Result<(), StorageError> {
    protocol.read_chunks(io, |now| gateway.are_clients_waiting(now));
    loop {
        protocol.advance(io)?;
        gateway.follow(io, protocol.route);
        gateway.unsent.drain(..).for_each(|submission| protocol.submit(io, submission));
        if gateway.take_has_sent() {
            protocol.await_answer(io);
        }
        let Some(message) = io.outbox.to_self.pop_front() else { return Ok(()) };
        deliver(io, gateway, protocol, io.me, message)?;
    }
}

fn deliver(
    io: &mut Io<'_>,
    gateway: &mut Gateway,
    protocol: &mut Protocol,
    from: NodeId,
    message: Message,
) -> Result<(), StorageError> {
    match message {
        Message::Registered { boot, session } => gateway.registered(io, boot, session),
        Message::Written { request, replies } => gateway.written(io, protocol, request, replies),
        Message::ReadDone { read, index, leased, replies } => {
            gateway.read_done(io, protocol, read, (index, leased), &replies);
        }
        Message::ReadRefused { read, why } => gateway.read_refused(io, protocol, read, why),
        message => protocol.receive(io, from, message)?,
    }
    Ok(())
}
