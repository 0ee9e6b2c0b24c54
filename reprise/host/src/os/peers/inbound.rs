//! The connections on which this node receives.

use super::{Hello, QUEUE_BYTES, Rejection};
use crate::os::descriptors::Descriptors;
use crate::os::log::Log;
use crate::os::socket::{Listener, Source, Stream};
use crate::os::{Setup, Tls, clock};
use crate::{Instant, NodeId, Span};
use bytes::{Buf, BytesMut};
use mio::Registry;
use std::collections::BTreeMap;
use std::iter::repeat_n;

/// The most time spent in one turn on connections that have not said hello.
const UNIDENTIFIED_SHARE: Span = Span::millis(2);
/// How long such a connection is safe from being displaced by a newer one.
const GRACE: Span = Span::millis(50);
/// The least time between two warnings about rejected connections, which may be retried at once.
const WARNING_GAP: Span = Span::secs(10);

pub struct Inbound {
    pub listener: Listener,
    setup: Setup,
    /// In order of arrival.
    links: BTreeMap<u64, Link>,
    unidentified_max: usize,
    next: u64,
    warned_at: Option<Instant>,
}

struct Link {
    stream: Stream,
    accepted_at: Instant,
    /// Whether it comes from the address of some peer, which proves nothing.
    is_from_known_host: bool,
    from: Option<NodeId>,
    /// The beginning of a hello or a message.
    input: BytesMut,
    is_stream: bool,
}

/// A connection that a peer has opened with `Host::connect`.
pub struct PeerStream {
    pub stream: Stream,
    pub from: NodeId,
    /// What arrived along with the hello.
    pub input: BytesMut,
}

impl Inbound {
    pub fn new(listener: Listener, setup: &Setup) -> Inbound {
        Inbound {
            listener,
            setup: setup.clone(),
            links: BTreeMap::new(),
            unidentified_max: Descriptors::share_out().unidentified_peers,
            next: 0,
            warned_at: None,
        }
    }

    pub fn note(&mut self, link: u64, event: &mio::event::Event) {
        if let Some(link) = self.links.get_mut(&link) {
            link.stream.note(event);
        }
    }

    /// Whether there is input that no readiness event will announce.
    pub fn is_busy(&self) -> bool {
        self.links.values().any(|link| link.stream.readable)
    }

    /// Accepts connections, reads once from each, and hands over every whole message. Gives up the
    /// connections that turn out to be streams.
    pub fn receive(
        &mut self,
        registry: &Registry,
        now: Instant,
        buffer: &mut [u8],
        mut deliver: impl FnMut(NodeId, &[u8]),
    ) -> Vec<PeerStream> {
        let (mut greeted, mut spent) = (false, Span::ZERO);
        self.links.retain(|_, link| {
            if !link.stream.readable || (link.from.is_none() && spent >= UNIDENTIFIED_SHARE) {
                return true;
            }
            let began = link.from.is_none().then(clock::now);
            let outcome = link.receive(&self.setup, buffer, &mut deliver);
            if let Some(began) = began {
                greeted |= link.from.is_some();
                spent += clock::now().since(began);
            }
            let rejection = match outcome {
                Ok(is_open) => return is_open,
                Err(rejection) => rejection,
            };
            if self.warned_at.is_none_or(|at| now.since(at) > WARNING_GAP) {
                self.warned_at = Some(now);
                let address = link.stream.socket.peer_addr().map(|address| address.to_string());
                let address = address.unwrap_or_else(|_| "a connection".into());
                Log(self.setup.node).warn(format_args!("turned away {address}: {rejection}"));
            }
            false
        });
        let streams = self.links.extract_if(.., |_, link| link.is_stream);
        let streams = streams
            .filter_map(|(_, Link { stream, from, input, .. })| {
                Some(PeerStream { stream, from: from?, input })
            })
            .collect();
        if greeted {
            self.drop_superseded();
        }
        // Newcomers wait until those before them have been heard.
        if self.listener.ready && spent < UNIDENTIFIED_SHARE {
            self.accept(registry, now);
        }
        streams
    }

    fn accept(&mut self, registry: &Registry, now: Instant) {
        let unidentified = self.links.iter().filter(|(_, link)| link.from.is_none());
        let room = self.unidentified_max.saturating_sub(unidentified.clone().count());
        // The oldest make way, and those from unknown hosts before any that may be a peer.
        let mut displaceable: Vec<_> = unidentified
            .map(|(&number, link)| (link.is_from_known_host, number, now.since(link.accepted_at)))
            .collect();
        displaceable.sort_unstable();
        let displaceable = displaceable.into_iter().take_while(|&(.., age)| age >= GRACE);
        let places = repeat_n(None, room).chain(displaceable.map(|(_, number, _)| Some(number)));
        for occupant in places {
            let source = Source::Inbound(self.next);
            let Some(mut stream) = self.listener.accept(registry, source) else { return };
            if let Some(number) = occupant {
                self.links.remove(&number);
            }
            stream.tls = self.setup.tls.as_ref().map(Tls::for_inbound);
            let address = stream.socket.peer_addr();
            let link = Link {
                stream,
                accepted_at: now,
                is_from_known_host: address.is_ok_and(|it| self.setup.peers.has_host(it.ip())),
                from: None,
                input: BytesMut::new(),
                is_stream: false,
            };
            self.links.insert(self.next, link);
            self.next += 1;
        }
    }

    /// A peer sends only on its newest connection. The end of an older one may never be reported.
    fn drop_superseded(&mut self) {
        let identified = self.links.iter().filter_map(|(&number, link)| Some((link.from?, number)));
        let newest: BTreeMap<NodeId, u64> = identified.collect();
        self.links.retain(|number, link| link.from.is_none_or(|from| newest[&from] == *number));
    }
}

impl Link {
    /// Reads once, and returns whether the connection is still open.
    fn receive(
        &mut self,
        setup: &Setup,
        buffer: &mut [u8],
        deliver: &mut impl FnMut(NodeId, &[u8]),
    ) -> Result<bool, Rejection> {
        let Some(length) = self.stream.read(buffer) else { return Ok(false) };
        self.input.extend_from_slice(&buffer[..length]);
        self.parse(setup, deliver)?;
        let failure = self.stream.tls.as_mut().and_then(|tls| tls.failure.take());
        failure.map_or(Ok(true), |failure| Err(Rejection::Tls(failure)))
    }

    fn parse(
        &mut self,
        setup: &Setup,
        deliver: &mut impl FnMut(NodeId, &[u8]),
    ) -> Result<(), Rejection> {
        if self.from.is_none() && self.input.len() >= Hello::BYTES {
            let Hello { cluster, from, to, is_stream } =
                Hello::decode(&self.input.split_to(Hello::BYTES))?;
            if cluster != setup.cluster {
                return Err(Rejection::Cluster);
            }
            if to != setup.node || from == to || from.index() >= setup.peers.count() {
                return Err(Rejection::Address(from, to));
            }
            let mut tls = setup.tls.iter().zip(&self.stream.tls);
            if tls.any(|(tls, session)| !tls.is_from(session, from)) {
                return Err(Rejection::Impostor(from));
            }
            (self.from, self.is_stream) = (Some(from), is_stream);
        }
        let Some(from) = self.from.filter(|_| !self.is_stream) else { return Ok(()) };
        while let Some((length, rest)) = self.input.split_first_chunk() {
            let length = u32::from_le_bytes(*length) as usize;
            if length > QUEUE_BYTES {
                return Err(Rejection::Oversized(length));
            }
            let Some(message) = rest.get(..length) else { break };
            deliver(from, message);
            self.input.advance(size_of::<u32>() + length);
        }
        Ok(())
    }
}
