//! The connections on which this node sends.

use super::{Addresses, Hello, QUEUE_BYTES, SLICE_FLAG};
use crate::os::socket::{Source, Stream, new_socket};
use crate::os::tls::HEADROOM;
use crate::os::{Setup, Tls};
use crate::{Instant, MESSAGE_BYTES_MAX, NodeId, Span};
use bytes::{Buf, BytesMut};
use mio::Registry;
use mio::net::TcpStream;
use rustix::io::Errno;
use socket2::SockRef;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

/// The least time between two attempts to connect.
const RETRY: Span = Span::millis(50);
/// These two cut short TCP's growing pauses, which would outlast a partition by many seconds.
const CONNECT_TIMEOUT: Span = Span::secs(1);
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(2);
/// The peer may lose power while a handshake waits for it, and TCP would never say so.
const HANDSHAKE_TIMEOUT: Span = Span::secs(3);
/// The length of the first slice of each flush, and also the most that the kernel may hold back unsent.
/// An expedited message waits for both.
const SLICE_BYTES_MIN: usize = 4 << 10;
/// Slices grow up to this while the kernel takes them, which saves system calls on a fast link.
const SLICE_BYTES_MAX: usize = 32 << 10;

/// One link to each node.
pub struct Outbound(Vec<Link>);

struct Link {
    addresses: Addresses,
    tls: Option<Tls>,
    hello: Hello,
    stream: Option<Stream>,
    /// When the last attempt to connect began, and to which address.
    tried_at: Option<Instant>,
    address: Option<SocketAddr>,
    established: bool,
    /// Empty, or a hello and whole messages and slices, less what `stream` has taken.
    output: BytesMut,
    /// Messages that wait to be sliced. While there are any, `output` is not empty.
    waiting: BytesMut,
    /// Whether the last flush left some of those.
    is_full: bool,
}

impl Outbound {
    pub fn new(setup: &Setup) -> Outbound {
        let link = |to| Link {
            addresses: setup.peers.clone(),
            tls: setup.tls.clone(),
            hello: Hello {
                cluster: setup.cluster,
                from: setup.node,
                to: NodeId(to),
                is_stream: false,
            },
            stream: None,
            tried_at: None,
            address: None,
            established: false,
            output: BytesMut::new(),
            waiting: BytesMut::new(),
            is_full: false,
        };
        Outbound((0..setup.peers.count() as u8).map(link).collect())
    }

    /// Queues a message, or drops it if it is too long or the queue is full.
    pub fn send(&mut self, to: NodeId, message: &[u8], is_expedited: bool) {
        let link = &mut self.0[to.index()];
        assert!(to != link.hello.from, "a node must not send to itself");
        if message.len() > MESSAGE_BYTES_MAX {
            return;
        }
        if link.stream.is_none() && link.output.is_empty() {
            link.output.extend_from_slice(&link.hello.encode());
        }
        let fits = link.waiting.is_empty() && link.output.len() + message.len() <= SLICE_BYTES_MAX;
        let queue = if is_expedited || fits { &mut link.output } else { &mut link.waiting };
        if queue.len() + message.len() <= QUEUE_BYTES {
            queue.extend_from_slice(&(message.len() as u32).to_le_bytes());
            queue.extend_from_slice(message);
        }
        link.refill(SLICE_BYTES_MIN);
    }

    pub fn backlog(&self, to: NodeId) -> usize {
        let link = &self.0[to.index()];
        if link.is_full { link.waiting.len() } else { 0 }
    }

    /// Begins a connection of its own to a peer, and gives the hello that must be sent first. A tool
    /// may connect to the very node that it speaks for.
    pub fn open_stream(
        &self,
        to: NodeId,
        registry: &Registry,
        source: Source,
    ) -> io::Result<(Stream, Vec<u8>)> {
        let link = &self.0[to.index()];
        let stream = link.connect(link.addresses.get(to), registry, source)?;
        // A stream must outlast a partition, so it keeps the kernel's own timeout.
        SockRef::from(&stream.socket).set_tcp_user_timeout(None)?;
        Ok((stream, Hello { is_stream: true, ..link.hello }.encode()))
    }

    pub fn note(&mut self, to: u64, event: &mio::event::Event) {
        let link = &mut self.0[to as usize];
        let Some(stream) = &mut link.stream else { return };
        stream.note(event);
        link.established |= stream.writable;
        // Peers say nothing here beyond their part of a handshake, so any input is the end.
        while stream.readable {
            if stream.read(&mut [0; 2 * HEADROOM]) != Some(0) {
                return link.reset();
            }
        }
    }

    pub fn flush(&mut self, registry: &Registry, now: Instant) {
        for link in self.0.iter_mut().filter(|link| !link.output.is_empty()) {
            if link.flush(registry, now).is_err() {
                link.reset();
            }
        }
    }
}

impl Link {
    fn flush(&mut self, registry: &Registry, now: Instant) -> io::Result<()> {
        let waited = |limit| self.tried_at.is_none_or(|tried_at| now.since(tried_at) >= limit);
        let address = self.addresses.get(self.hello.to);
        match &mut self.stream {
            // The kernel of a peer that hangs goes on taking what is meant for its replacement.
            Some(_) if address != self.address => return Err(io::ErrorKind::NotConnected.into()),
            Some(stream) if stream.is_handshaking() && waited(HANDSHAKE_TIMEOUT) => {
                return Err(io::ErrorKind::TimedOut.into());
            }
            Some(_) if self.established => self.transmit()?,
            Some(_) if waited(CONNECT_TIMEOUT) => return Err(io::ErrorKind::TimedOut.into()),
            None if waited(RETRY) => {
                (self.tried_at, self.address) = (Some(now), address);
                let source = Source::Outbound(self.hello.to.0.into());
                let stream = self.connect(address, registry, source)?;
                keep_queues_short(SockRef::from(&stream.socket));
                self.stream = Some(Stream { separates_writes: true, ..stream });
            }
            _ => {}
        }
        Ok(())
    }

    fn transmit(&mut self) -> io::Result<()> {
        let mut taken = 0;
        loop {
            taken += self.output.len();
            self.stream.as_mut().expect("it is established").send(&mut self.output)?;
            if !self.refill((taken / 3).clamp(SLICE_BYTES_MIN, SLICE_BYTES_MAX)) {
                self.is_full = !self.waiting.is_empty();
                return Ok(());
            }
        }
    }

    /// Moves a slice to `output` if that is empty, and returns whether it did.
    fn refill(&mut self, slice_bytes: usize) -> bool {
        let length = self.waiting.len().min(slice_bytes);
        if length == 0 || !self.output.is_empty() {
            return false;
        }
        self.output.extend_from_slice(&(length as u32 | SLICE_FLAG).to_le_bytes());
        self.output.extend_from_slice(&self.waiting[..length]);
        self.waiting.advance(length);
        if self.waiting.is_empty() {
            self.waiting = BytesMut::new();
        }
        true
    }

    fn connect(
        &self,
        address: Option<SocketAddr>,
        registry: &Registry,
        source: Source,
    ) -> io::Result<Stream> {
        let address = address.ok_or(io::ErrorKind::NotFound)?;
        let socket = new_socket(address)?;
        socket.set_nonblocking(true)?;
        socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
        match socket.connect(&address.into()) {
            Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => Err(error),
            _ => {
                let mut stream = Stream::new(TcpStream::from_std(socket.into()), registry, source)?;
                stream.tls = self.tls.as_ref().map(|tls| tls.for_outbound(self.hello.to));
                Ok(stream)
            }
        }
    }

    /// The queue goes too, since it may begin in the middle of a message.
    fn reset(&mut self) {
        (self.stream, self.established, self.output) = (None, false, BytesMut::new());
        (self.waiting, self.is_full) = (BytesMut::new(), false);
    }
}

/// If any of this fails, expedited messages merely wait longer on a full link.
fn keep_queues_short(socket: SockRef<'_>) {
    let _ = socket.set_tcp_notsent_lowat(SLICE_BYTES_MIN as u32);
    // On a narrow link few packets are in flight, so most losses end in a timeout, and those double.
    let _ = socket.set_tcp_thin_linear_timeouts(true);
    // BBR does not slow down for losses, so several senders that fill one short queue lose so much
    // that they seem dead. Reno is the one that every process may choose.
    if socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
        let _ = socket.set_tcp_congestion(b"reno");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_backs_off_when_packets_are_lost() {
        let socket = new_socket(([127, 0, 0, 1], 0).into()).unwrap();
        let _ = socket.set_tcp_congestion(b"bbr");
        keep_queues_short(SockRef::from(&socket));
        assert!(!socket.tcp_congestion().unwrap().starts_with(b"bbr"));
    }

    #[test]
    fn the_kernel_holds_little_ahead_of_an_expedited_message() {
        let socket = new_socket(([127, 0, 0, 1], 0).into()).unwrap();
        keep_queues_short(SockRef::from(&socket));
        // A twentieth of a second at 1 Mbit/s.
        assert!(socket.tcp_notsent_lowat().unwrap() <= 6_250);
    }

    /// The limit alone is not enough: the kernel would add each write to its last unsent one.
    #[test]
    fn the_kernel_keeps_to_that_limit_when_a_peer_stops_reading() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, peer) = (listener.local_addr().unwrap(), NodeId(1));
        let mut outbound = Outbound::new(&Setup {
            node: NodeId(0),
            cluster: 1,
            peers: Addresses::new([None, Some(address)]),
            peer_listen: address,
            listen: address,
            directory: Default::default(),
            tls: None,
        });
        let (poll, now) = (mio::Poll::new().unwrap(), Instant(Span::ZERO));
        outbound.send(peer, &[], true);
        outbound.flush(poll.registry(), now);
        let (receiver, _) = listener.accept().unwrap();
        let stream = outbound.0[1].stream.as_mut().unwrap();
        SockRef::from(&stream.socket).set_tcp_user_timeout(None).unwrap();
        let (mut taken, mut held) = (0, 0);
        // What is merely on its way counts as held too, so a busy machine may need several tries.
        for _ in 0..2_000 {
            stream.writable = true;
            while stream.writable {
                let mut output = BytesMut::zeroed(3_000);
                stream.send(&mut output).unwrap();
                taken += 3_000 - output.len();
            }
            held = taken - rustix::io::ioctl_fionread(&receiver).unwrap() as usize;
            if held <= 3 * SLICE_BYTES_MIN {
                return;
            }
            std::thread::sleep(Duration::from_millis(10));
        }
        panic!("it holds {held} bytes");
    }
}
