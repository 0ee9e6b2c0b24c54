//! The event loop: waits for sockets and timers, calls the node's handler, and sends its output.

use crate::os::clock;
use crate::os::host::RealHost;
use crate::os::peers::Inbound;
use crate::os::socket::{Listener, Source};
use crate::os::tls::HEADROOM;
use crate::os::{Directory, HostError, SeatFile, Setup};
use crate::{ConnId, Event, Host, Instant, Level, Node, Span};
use mio::{Events, Poll};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

/// The longest wait. It paces reconnection, and bounds how late a timer is after a suspension.
const WAIT_MAX: Span = Span::millis(50);
const SWEEP_GAP: Span = Span::secs(1);
/// The most that is read in one turn from a peer, and from a client.
const PEER_READ_BYTES: usize = 1 << 20;
const CLIENT_READ_BYTES: usize = 16 << 10;
/// The most time spent on clients in one turn of the loop, so that heavy load cannot delay
/// heartbeats.
const CLIENTS_SHARE: Span = Span::millis(10);
const ACCEPTS_MAX: usize = 64;

/// Runs the node that `boot` makes, until it ends the process with [`Host::exit`].
///
/// Nothing needs doing at shutdown, since a node must survive being killed. The node's
/// [seat](Host::read_seat) is kept with its data, so the loss of that looks like a new machine.
pub fn run<N: Node>(
    setup: &Setup,
    boot: impl FnOnce(&mut dyn Host) -> Option<N>,
) -> Result<Infallible, HostError> {
    run_with_seat(setup, SeatFile::inside(&setup.directory), boot)
}

/// The same, with the seat in a place of your choice.
pub fn run_with_seat<N: Node>(
    setup: &Setup,
    seat: SeatFile,
    boot: impl FnOnce(&mut dyn Host) -> Option<N>,
) -> Result<Infallible, HostError> {
    let disk = Arc::new(Directory::lock(&setup.directory)?);
    let poll = Poll::new()?;
    let (clients, peers) = (setup.listen, setup.peer_listen);
    let for_peers = Listener::bind(peers, poll.registry(), Source::PeerListener)?;
    let for_clients = Listener::bind(clients, poll.registry(), Source::ClientListener)?;
    let mut host = RealHost::new(setup, disk, seat, for_clients, poll.registry())?;
    host.log
        .line(Level::Info, format_args!("listening for clients on {clients}, peers on {peers}"));
    let node = boot(&mut host).expect("a node that cannot boot exits");
    let mut event_loop = EventLoop::new(node, host, Inbound::new(for_peers, setup), poll);
    loop {
        event_loop.turn()?;
    }
}

/// Runs handlers that act for a node without being it: they can [connect](Host::connect) to its
/// peers, but nothing listens and nothing is logged. Gives them back once they are over and all
/// their jobs have ended, or gives the error of `begin`.
pub fn run_tool<N: Node, E>(
    setup: &Setup,
    begin: impl FnOnce(&mut dyn Host) -> Result<N, E>,
    is_over: impl Fn(&N) -> bool,
) -> Result<Result<N, E>, HostError> {
    let (disk, poll) = (Arc::new(Directory::lock(&setup.directory)?), Poll::new()?);
    let seat = SeatFile::inside(&setup.directory);
    let mut host = RealHost::new(setup, disk, seat, Listener::NONE, poll.registry())?;
    host.is_quiet = true;
    let node = match begin(&mut host) {
        Ok(node) => node,
        Err(error) => return Ok(Err(error)),
    };
    let mut event_loop = EventLoop::new(node, host, Inbound::new(Listener::NONE, setup), poll);
    while !is_over(&event_loop.node) {
        event_loop.turn()?;
    }
    event_loop.host.workers.drain();
    Ok(Ok(event_loop.node))
}

struct EventLoop<N> {
    node: N,
    host: RealHost,
    inbound: Inbound,
    poll: Poll,
    events: Events,
    buffer: Vec<u8>,
    swept_at: Instant,
    more_to_accept: bool,
}

impl<N: Node> EventLoop<N> {
    fn new(node: N, host: RealHost, inbound: Inbound, poll: Poll) -> EventLoop<N> {
        EventLoop {
            node,
            host,
            inbound,
            poll,
            events: Events::with_capacity(1024),
            buffer: vec![0; HEADROOM + PEER_READ_BYTES],
            swept_at: clock::now(),
            more_to_accept: false,
        }
    }

    fn turn(&mut self) -> io::Result<()> {
        self.host.flush();
        self.wait()?;
        self.dispatch();
        Ok(())
    }

    fn wait(&mut self) -> io::Result<()> {
        let EventLoop { host, inbound, poll, events, more_to_accept, .. } = self;
        let began = clock::now();
        let until_timer = host.timers.earliest().map_or(WAIT_MAX, |due| due.since(began));
        let busy = host.clients.is_busy() || inbound.is_busy() || *more_to_accept;
        let timeout = if busy { Span::ZERO } else { until_timer.min(WAIT_MAX) };
        match poll.poll(events, Some(Duration::from_micros(timeout.as_micros()))) {
            // As after a stop signal. Look again, so that waiting messages come before timeouts.
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return self.wait(),
            result => result?,
        }
        for event in &*events {
            match Source::from(event.token()) {
                Source::Workers => {}
                Source::ClientListener => host.clients.listener.ready = true,
                Source::PeerListener => inbound.listener.ready = true,
                Source::Client(conn) => host.clients.note(ConnId(conn), event),
                Source::Inbound(link) => inbound.note(link, event),
                Source::Outbound(node) => host.outbound.note(node, event),
            }
        }
        host.clients.polled(began, events.iter().count() < events.capacity());
        Ok(())
    }

    fn dispatch(&mut self) {
        let EventLoop { node, host, inbound, poll, buffer, swept_at, more_to_accept, .. } = self;
        let began = clock::now();
        while let Some(answer) = host.workers.next_answer() {
            node.handle(host, answer);
        }
        let streams = inbound.receive(poll.registry(), began, buffer, |from, bytes| {
            node.handle(host, Event::Message { from, bytes });
        });
        for stream in streams {
            if let Some(conn) = host.clients.adopt(stream, poll.registry()) {
                node.handle(host, Event::Opened(conn));
            }
        }
        while let Some(conn) = host.clients.next_broken() {
            node.handle(host, Event::Closed(conn));
        }
        let share_ends = clock::now() + CLIENTS_SHARE;
        host.clients.begin_round();
        while let Some(conn) = host.clients.next_in_round() {
            if host.clients.take_drained(conn) {
                node.drained(host, conn);
            }
            let buffer = &mut buffer[..HEADROOM + CLIENT_READ_BYTES];
            if let Some(event) = host.clients.read(conn, buffer) {
                node.handle(host, event);
            }
            if clock::now() >= share_ends {
                break;
            }
        }
        *more_to_accept = (0..ACCEPTS_MAX).all(|_| {
            let accepted = host.clients.accept(poll.registry());
            accepted.map(|conn| node.handle(host, Event::Opened(conn))).is_some()
        });
        let was_accepting = host.clients.is_accepting;
        // Timers set in this turn wait for the next, so that they cannot starve the sockets.
        while let Some(timer) = host.timers.take_due_before(began) {
            node.handle(host, Event::Timer(timer));
        }
        *more_to_accept |= host.clients.is_accepting && !was_accepting;
        if began.since(*swept_at) >= SWEEP_GAP {
            *swept_at = began;
            host.clients.sweep(began);
        }
    }
}
