//! The loop: wait, hand the node all that is ready, and send what it said.

use crate::clients::Clients;
use crate::clock::{self, Timers};
use crate::host::RealHost;
use crate::log::Log;
use crate::peers::{Inbound, Outbound};
use crate::socket::Source;
use crate::workers::Workers;
use crate::{Directory, HostError, Setup};
use mio::{Events, Poll, Waker};
use reprise_host::{ConnId, Event, Host, Instant, Level, Node, Span};
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

/// The longest wait. It paces reconnection, and bounds how late a timer is after a suspension.
const WAIT_MAX: Span = Span::millis(50);
const SWEEP_GAP: Span = Span::secs(1);
/// The most that is read in one turn from a peer, and from a client.
const PEER_READ_BYTES: usize = 1 << 20;
const CLIENT_READ_BYTES: usize = 64 << 10;

/// Runs the node that `boot` makes, until it ends the process with [`Host::exit`].
///
/// Nothing needs doing at shutdown, since a node must survive being killed.
pub fn run<N: Node>(
    setup: &Setup,
    boot: impl FnOnce(&mut dyn Host) -> Option<N>,
) -> Result<Infallible, HostError> {
    let disk = Arc::new(Directory::lock(&setup.directory)?);
    let (poll, log) = (Poll::new()?, Log(setup.node));
    let inbound = Inbound::listen(setup, poll.registry())?;
    let mut host = RealHost {
        log,
        disk,
        registry: poll.registry().try_clone()?,
        timers: Timers::default(),
        outbound: Outbound::new(setup),
        clients: Clients::listen(setup.listen, poll.registry(), log)?,
        workers: Workers::new(Waker::new(poll.registry(), Source::Workers.into())?),
    };
    let (clients, peers) = (setup.listen, setup.peers[setup.node.index()]);
    log.line(Level::Info, format_args!("listening for clients on {clients}, peers on {peers}"));
    let node = boot(&mut host).expect("a node that cannot boot exits");
    let mut event_loop = EventLoop {
        node,
        host,
        inbound,
        poll,
        events: Events::with_capacity(1024),
        buffer: vec![0; PEER_READ_BYTES],
        swept_at: clock::now(),
    };
    loop {
        event_loop.host.flush();
        event_loop.wait()?;
        event_loop.dispatch();
    }
}

struct EventLoop<N> {
    node: N,
    host: RealHost,
    inbound: Inbound,
    poll: Poll,
    events: Events,
    buffer: Vec<u8>,
    swept_at: Instant,
}

impl<N: Node> EventLoop<N> {
    fn wait(&mut self) -> io::Result<()> {
        let EventLoop { host, inbound, poll, events, .. } = self;
        let until_timer = host.timers.earliest().map_or(WAIT_MAX, |due| due.since(clock::now()));
        let busy = host.clients.is_busy() || inbound.is_busy();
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
        Ok(())
    }

    fn dispatch(&mut self) {
        let EventLoop { node, host, inbound, poll, buffer, swept_at, .. } = self;
        let began = clock::now();
        while let Some(answer) = host.workers.next_answer() {
            node.handle(host, answer);
        }
        inbound.receive(poll.registry(), began, buffer, |from, bytes| {
            node.handle(host, Event::Message { from, bytes });
        });
        while let Some(conn) = host.clients.next_broken() {
            node.handle(host, Event::Closed(conn));
        }
        for conn in host.clients.take_readable() {
            if let Some(event) = host.clients.read(conn, &mut buffer[..CLIENT_READ_BYTES]) {
                node.handle(host, event);
            }
        }
        while let Some(conn) = host.clients.accept(poll.registry()) {
            node.handle(host, Event::Opened(conn));
        }
        // Timers set in this turn wait for the next, so that they cannot starve the sockets.
        while let Some(timer) = host.timers.take_due_before(began) {
            node.handle(host, Event::Timer(timer));
        }
        if began.since(*swept_at) >= SWEEP_GAP {
            *swept_at = began;
            host.clients.sweep(began);
        }
    }
}
