//! What clients' and peers' sockets have in common.

use crate::{HostError, once_released};
use bytes::{Buf, BytesMut};
use mio::event::Event;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};
use socket2::{Domain, Socket, Type};
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::time::Duration;

const BACKLOG: i32 = 4096;

/// A drained buffer that grew beyond this gives its memory back.
const IDLE_BUFFER_BYTES: usize = 64 << 10;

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
    socket: TcpListener,
    pub ready: bool,
}

impl Listener {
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
            Ok(Listener { socket, ready: true })
        };
        once_released(ErrorKind::AddrInUse, bind).map_err(|error| HostError::Listen(address, error))
    }

    /// After an error, such as a lack of file descriptors, the next turn tries again.
    pub fn accept(&mut self, registry: &Registry, source: Source) -> Option<Stream> {
        if !self.ready {
            return None;
        }
        let accepted = self.socket.accept();
        self.ready = !matches!(&accepted, Err(error) if error.kind() == ErrorKind::WouldBlock);
        Stream::new(accepted.ok()?.0, registry, source).ok()
    }
}

/// A connection that remembers its readiness, which the kernel reports only as it changes.
pub struct Stream {
    pub socket: TcpStream,
    pub readable: bool,
    pub writable: bool,
    /// The end of input is waiting, so a short read does not mean that there is no more to learn.
    pub ending: bool,
}

impl Stream {
    pub fn new(mut socket: TcpStream, registry: &Registry, source: Source) -> io::Result<Stream> {
        socket.set_nodelay(true)?;
        registry.register(&mut socket, source.into(), Interest::READABLE | Interest::WRITABLE)?;
        Ok(Stream { socket, readable: false, writable: false, ending: false })
    }

    pub fn note(&mut self, event: &Event) {
        self.ending |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.ending;
        self.writable |= event.is_writable() || event.is_error();
    }

    /// Reads once. Answers with the length, perhaps zero, or `None` once input has ended.
    pub fn read(&mut self, buffer: &mut [u8]) -> Option<usize> {
        let length = match self.socket.read(buffer) {
            Ok(length @ 1..) => length,
            Err(error) if error.kind() == ErrorKind::Interrupted => return Some(0),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            _ => return None,
        };
        self.readable = length == buffer.len() || (self.ending && length > 0);
        Some(length)
    }

    /// Sends as much of `output` as the kernel takes.
    pub fn send(&mut self, output: &mut BytesMut) -> io::Result<()> {
        while self.writable && !output.is_empty() {
            match self.socket.write(output) {
                Ok(length) => output.advance(length),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
                Err(error) => return Err(error),
            }
        }
        if output.is_empty() && output.try_reclaim(IDLE_BUFFER_BYTES + 1) {
            *output = BytesMut::new();
        }
        Ok(())
    }
}
