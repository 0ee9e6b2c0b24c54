//! The connections on which this node receives.

use super::{Hello, QUEUE_BYTES, Rejection, SLICE_FLAG};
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
    /// The beginning of a message that comes in slices.
    sliced: BytesMut,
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
            let is_from_known_host = address.is_ok_and(|it| self.setup.peers.has_host(it.ip()));
            self.links.insert(self.next, Link::new(stream, now, is_from_known_host));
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
    fn new(stream: Stream, accepted_at: Instant, is_from_known_host: bool) -> Link {
        let (input, sliced) = Default::default();
        Link {
            stream,
            accepted_at,
            is_from_known_host,
            from: None,
            input,
            sliced,
            is_stream: false,
        }
    }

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
            if to != setup.node || (from == to && !is_stream) || from.index() >= setup.peers.count()
            {
                return Err(Rejection::Address(from, to));
            }
            let mut tls = setup.tls.iter().zip(&self.stream.tls);
            if tls.any(|(tls, session)| !tls.is_from(session, from)) {
                return Err(Rejection::Impostor(from));
            }
            (self.from, self.is_stream) = (Some(from), is_stream);
        }
        let Some(from) = self.from.filter(|_| !self.is_stream) else { return Ok(()) };
        take_frames(&mut self.input, |bytes, is_slice| {
            if !is_slice {
                deliver(from, bytes);
                return Ok(());
            }
            self.sliced.extend_from_slice(bytes);
            take_frames(&mut self.sliced, |message, _| {
                deliver(from, message);
                Ok(())
            })
        })
    }
}

/// Hands over each whole message or slice at the front of `input`, and says whether it is a slice.
fn take_frames(
    input: &mut BytesMut,
    mut take: impl FnMut(&[u8], bool) -> Result<(), Rejection>,
) -> Result<(), Rejection> {
    while let Some((header, rest)) = input.split_first_chunk() {
        let header = u32::from_le_bytes(*header);
        let length = (header & !SLICE_FLAG) as usize;
        if length > QUEUE_BYTES {
            return Err(Rejection::Oversized(header as usize));
        }
        let Some(bytes) = rest.get(..length) else { break };
        take(bytes, header & SLICE_FLAG != 0)?;
        input.advance(size_of::<u32>() + length);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::os::Addresses;
    use crate::os::peers::Outbound;
    use mio::net::TcpStream;
    use mio::{Events, Poll};
    use std::time::Duration;

    #[test]
    fn an_expedited_message_overtakes_a_backlog_which_arrives_whole_and_in_order() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let setup = |node| Setup {
            node: NodeId(node),
            cluster: 1,
            peers: Addresses::new([Some(address); 2]),
            peer_listen: address,
            listen: address,
            directory: "".into(),
            tls: None,
        };
        let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(8));
        let (mut outbound, to) = (Outbound::new(&setup(0)), NodeId(1));
        let ordinary: Vec<_> = (0..40).map(|it| vec![it; [1 << 20, 9][it as usize % 2]]).collect();
        ordinary.iter().for_each(|message| outbound.send(to, message, false));
        outbound.flush(poll.registry(), clock::now());
        let (socket, _) = listener.accept().unwrap();
        socket.set_nonblocking(true).unwrap();
        let stream = Stream::new(TcpStream::from_std(socket), poll.registry(), Source::Inbound(0));
        let mut link = Link::new(stream.unwrap(), clock::now(), true);
        let mut turn = |outbound: &mut Outbound| {
            poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
            for event in &events {
                if let Source::Outbound(node) = event.token().into() {
                    outbound.note(node, event);
                }
            }
            outbound.flush(poll.registry(), clock::now());
        };
        turn(&mut outbound);
        assert!(outbound.backlog(to) > 10 << 20);

        outbound.send(to, b"expedited", true);
        let (mut received, mut buffer) = (Vec::new(), vec![0; 1 << 20]);
        while received.len() <= ordinary.len() {
            turn(&mut outbound);
            let mut deliver = |_, message: &[u8]| received.push(message.to_vec());
            assert!(link.receive(&setup(1), &mut buffer, &mut deliver).unwrap());
        }
        let place = received.iter().position(|it| it == b"expedited").unwrap();
        assert!(place < 20, "it came after {place} others");
        received.remove(place);
        assert!(received == ordinary && outbound.backlog(to) == 0);
    }
}
