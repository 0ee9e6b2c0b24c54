//! A connection to one node, for which a broken connection is one more kind of error.

use super::*;
use acceptance::support::redis::{self, Connection};
use rustix::net::{RecvFlags, recv};
use std::io::{ErrorKind, Write};
use std::net::TcpStream;
use std::time::Duration;

pub const NO_REPLY: &str = "NOREPLY";
const TIMED_OUT: &str = "NOREPLY in time";

pub trait Meaning {
    /// The first word of an error.
    fn code(&self) -> Option<&str>;
    fn is_error(&self) -> bool {
        self.code().is_some()
    }
    fn is_ok(&self) -> bool;
    /// Whether the connection ended first.
    fn is_closed(&self) -> bool;
    fn text(&self) -> Option<&str>;
    /// A missing key counts as zero.
    fn number(&self) -> Option<i64>;
    /// Those of an array.
    fn parts(&self) -> &[Reply];
}

impl Meaning for Reply {
    fn code(&self) -> Option<&str> {
        if let Reply::Error(text) = self { text.split(' ').next() } else { None }
    }

    fn is_ok(&self) -> bool {
        matches!(self, Reply::Status(it) if it == "OK")
    }

    fn is_closed(&self) -> bool {
        matches!(self, Reply::Error(it) if it == NO_REPLY)
    }

    fn text(&self) -> Option<&str> {
        if let Reply::Bulk(text) = self { text.as_deref() } else { None }
    }

    fn number(&self) -> Option<i64> {
        match self {
            Reply::Integer(number) => Some(*number),
            Reply::Bulk(text) => text.as_deref().unwrap_or("0").parse().ok(),
            _ => None,
        }
    }

    fn parts(&self) -> &[Reply] {
        if let Reply::Array(parts) = self { parts } else { &[] }
    }
}

pub fn bulk(text: impl ToString) -> Reply {
    Reply::Bulk(Some(text.to_string()))
}

pub struct Client {
    pub id: u64,
    pub node: usize,
    pub stream: TcpStream,
    pub(super) mode: Option<Mode>,
    connection: Result<Connection, &'static str>,
}

impl Machine {
    #[track_caller]
    pub fn client(&self, timeout: f64) -> Client {
        Client::open(self, timeout).expect("the node accepts a client")
    }
}

impl Client {
    pub fn open(node: &Machine, timeout: f64) -> Option<Client> {
        let address = format!("{}:6379", host(node.number)).parse().unwrap();
        let stream = redis::connect(address, Duration::from_secs_f64(timeout)).ok()?;
        let connection = Ok(stream.try_clone().unwrap().into());
        Some(Client { id: serial(), node: node.number, stream, mode: None, connection })
    }

    /// For one that is owed no reply. An error may announce that the node is closing it.
    pub fn is_open(&self) -> bool {
        let mut first = [0];
        let peek = recv(&self.stream, &mut first, RecvFlags::PEEK | RecvFlags::DONTWAIT);
        let is_unasked = self.connection.is_ok() && !b"\0-".contains(&first[0]);
        assert!(!is_unasked, "n{} sent a reply to no command", self.node);
        self.connection.is_ok() && peek == Err(rustix::io::Errno::AGAIN)
    }

    /// Sends all these commands, and reads nothing meanwhile. No word may hold a space.
    pub fn send(&mut self, lines: &[impl AsRef<str>]) {
        let encode = |line: &str| redis::encode(&Vec::from_iter(line.split(' ')));
        // The node may have answered, and closed, before it had read all.
        let _ = self
            .stream
            .write_all(&Vec::from_iter(lines.iter().map(|it| encode(it.as_ref()))).concat());
    }

    pub fn receive(&mut self) -> Reply {
        let reply = self.connection.as_mut().map_err(|why| *why).and_then(|connection| {
            let why = |kind| if kind == ErrorKind::WouldBlock { TIMED_OUT } else { NO_REPLY };
            connection.receive().map_err(|error| why(error.kind()))
        });
        reply.unwrap_or_else(|why| {
            let _ = self.stream.shutdown(std::net::Shutdown::Both);
            self.connection = Err(why);
            Reply::Error(why.into())
        })
    }

    pub fn ask(&mut self, line: impl AsRef<str>) -> Reply {
        self.send(&[line]);
        self.receive()
    }

    /// Sends the bytes while `read` takes the replies, so that neither waits for the other.
    pub fn converse<T>(&mut self, bytes: &[u8], read: impl FnOnce(&mut Client) -> T) -> T {
        const FITS_ANY_BUFFER: usize = 16 << 10;
        std::thread::scope(|scope| {
            if bytes.len() <= FITS_ANY_BUFFER {
                let _ = self.stream.write_all(bytes);
            } else {
                let mut stream = self.stream.try_clone().unwrap();
                // A reader that gives up ends the sending too.
                stream.set_write_timeout(None).unwrap();
                scope.spawn(move || stream.write_all(bytes));
            }
            read(self)
        })
    }
}
