//! What clients' and peers' sockets have in common.

use crate::os::tls::{HEADROOM, Session};
use crate::os::{HostError, once_released};
use bytes::{Buf, BytesMut};
use mio::event::Event;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};
use nix::libc;
use socket2::{Domain, SockRef, Socket, Type};
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::{Shutdown, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::Duration;

const BACKLOG: i32 = 4096;
const MSG_EOR: i32 = 0x80;
const MSG_NOSIGNAL: i32 = 0x4000;

/// A drained buffer that grew beyond this gives its memory back.
const IDLE_BUFFER_BYTES: usize = 16 << 10;

/// What a readiness event is about.
#[derive(Clone, Copy)]
pub enum Source {
    Workers,
    ClientListener,
    PeerListener,
    Client(u64),
    Inbound(u64),
    Outbound(u64),
}

impl From<Source> for Token {
    fn from(source: Source) -> Token {
        let (kind, number) = match source {
            Source::Workers => (0, 0),
            Source::ClientListener => (1, 0),
            Source::PeerListener => (2, 0),
            Source::Client(number) => (3, number),
            Source::Inbound(number) => (4, number),
            Source::Outbound(number) => (5, number),
        };
        Token((number << 3 | kind) as usize)
    }
}

impl From<Token> for Source {
    fn from(Token(token): Token) -> Source {
        let number = token as u64 >> 3;
        match token & 7 {
            0 => Source::Workers,
            1 => Source::ClientListener,
            2 => Source::PeerListener,
            3 => Source::Client(number),
            4 => Source::Inbound(number),
            _ => Source::Outbound(number),
        }
    }
}

/// Outgoing sockets reuse addresses too. Otherwise one that happened to be given the port of a
/// node that is down would keep that node from restarting.
pub fn new_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    Ok(socket)
}

/// A blocking connection, for tools that run beside nodes. Every call on it has this timeout.
pub fn connect(address: SocketAddr, timeout: Duration) -> io::Result<std::net::TcpStream> {
    let socket = new_socket(address)?;
    socket.connect_timeout(&address.into(), timeout)?;
    socket.set_tcp_nodelay(true)?;
    socket.set_read_timeout(Some(timeout))?;
    socket.set_write_timeout(Some(timeout))?;
    Ok(socket.into())
}

/// A listening socket that remembers whether connections may be waiting.
pub struct Listener {
    socket: Option<TcpListener>,
    pub ready: bool,
}

impl Listener {
    /// One that nobody can reach.
    pub const NONE: Listener = Listener { socket: None, ready: false };

    pub fn bind(
        address: SocketAddr,
        registry: &Registry,
        source: Source,
    ) -> Result<Self, HostError> {
        let bind = || {
            let socket = new_socket(address)?;
            socket.set_nonblocking(true)?;
            socket.bind(&address.into())?;
            socket.listen(BACKLOG)?;
            let mut socket = TcpListener::from_std(socket.into());
            registry.register(&mut socket, source.into(), Interest::READABLE)?;
            Ok(Listener { socket: Some(socket), ready: true })
        };
        once_released(ErrorKind::AddrInUse, bind).map_err(|error| HostError::Listen(address, error))
    }

    /// After an error, such as a lack of file descriptors, the next turn tries again.
    pub fn accept(&mut self, registry: &Registry, source: Source) -> Option<Stream> {
        let accepted = self.socket.as_ref().filter(|_| self.ready)?.accept();
        self.ready = !matches!(&accepted, Err(error) if error.kind() == ErrorKind::WouldBlock);
        Stream::new(accepted.ok()?.0, registry, source).ok()
    }
}

/// A connection that remembers its readiness, which the kernel reports only as it changes.
pub struct Stream {
    pub socket: TcpStream,
    pub tls: Option<Session>,
    pub readable: bool,
    pub writable: bool,
    /// The end of input is waiting, so a short read does not mean that there is no more to learn.
    pub ending: bool,
    /// Whether the kernel must keep each write apart. Otherwise it adds to the last one that is unsent,
    /// up to 64 KiB, whatever its limit on unsent bytes is.
    pub separates_writes: bool,
}

impl Stream {
    pub fn new(mut socket: TcpStream, registry: &Registry, source: Source) -> io::Result<Stream> {
        socket.set_nodelay(true)?;
        registry.register(&mut socket, source.into(), Interest::READABLE | Interest::WRITABLE)?;
        Ok(Stream {
            socket,
            tls: None,
            readable: false,
            writable: false,
            ending: false,
            separates_writes: false,
        })
    }

    pub fn note(&mut self, event: &Event) {
        self.ending |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.ending;
        self.writable |= event.is_writable() || event.is_error();
        self.continue_handshake();
    }

    pub fn is_handshaking(&self) -> bool {
        self.tls.as_ref().is_some_and(Session::is_handshaking)
    }

    /// An error here shows again at the next read or send.
    fn continue_handshake(&mut self) {
        if let Some(tls) = self.tls.as_mut().filter(|_| self.writable) {
            let _ = tls.flush(&mut self.socket);
        }
    }

    /// Reads once, at most as much as `buffer` has beyond [`HEADROOM`]. Answers with the length of
    /// what is now at its front, perhaps zero, or `None` once input has ended.
    pub fn read(&mut self, buffer: &mut [u8]) -> Option<usize> {
        let room = buffer.len() - HEADROOM;
        let start = match &self.tls {
            Some(tls) if tls.ended => return None,
            Some(_) => HEADROOM,
            None => 0,
        };
        let length = match self.socket.read(&mut buffer[start..start + room]) {
            Ok(length @ 1..) => length,
            Err(error) if error.kind() == ErrorKind::Interrupted => return Some(0),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            _ => return None,
        };
        self.readable = length == room || (self.ending && length > 0);
        let Some(tls) = &mut self.tls else { return Some(length) };
        let length = tls.open(&mut buffer[..start + length]);
        self.readable |= tls.ended;
        self.continue_handshake();
        Some(length)
    }

    /// Sends as much of `output` as the kernel takes.
    pub fn send(&mut self, output: &mut BytesMut) -> io::Result<()> {
        while self.writable && !output.is_empty() && !self.is_handshaking() {
            let flags = if self.separates_writes { MSG_NOSIGNAL | MSG_EOR } else { MSG_NOSIGNAL };
            let mut socket = Flagged(SockRef::from(&self.socket), flags);
            let sent = match &mut self.tls {
                Some(tls) => tls.send(&mut socket, output),
                None => socket.write(output).map(|length| output.advance(length)),
            };
            match sent {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
                sent => sent?,
            }
        }
        if output.is_empty() && output.try_reclaim(IDLE_BUFFER_BYTES + 1) {
            *output = BytesMut::new();
        }
        Ok(())
    }

    /// How many of the bytes that the kernel has taken have yet to reach the other machine. The end
    /// of the stream counts as one.
    #[expect(unsafe_code, reason = "no crate in use wraps this request")]
    pub fn unacknowledged(&self) -> usize {
        let mut bytes: libc::c_int = 0;
        // SAFETY: the socket is open, and the request writes one `int`, or nothing if it fails.
        unsafe { libc::ioctl(self.socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
        bytes as usize
    }

    /// Sends no more. Whatever is read from now on is only fit to be thrown away.
    pub fn shut_down(&mut self) {
        if let Some(tls) = self.tls.take() {
            tls.close(&mut self.socket);
        }
        // This fails only if the connection is gone, which the next read finds.
        let _ = self.socket.shutdown(Shutdown::Write);
    }
}

/// A socket whose writes have these flags.
struct Flagged<'a>(SockRef<'a>, i32);

impl Write for Flagged<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.send_with_flags(bytes, self.1)
    }

    fn write_vectored(&mut self, parts: &[IoSlice<'_>]) -> io::Result<usize> {
        self.0.send_vectored_with_flags(parts, self.1)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
