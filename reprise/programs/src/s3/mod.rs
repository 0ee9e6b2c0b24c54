//! A ready-made S3 service. See journal/ready-made-s3.md.
//!
//! Its machine is a node that runs no program. So faults delay, cut off and kill it as they do any
//! other, which is all that a real S3 does to its callers. Its objects are the run's, and none is lost.

mod listing;
mod request;
mod response;
mod store;
#[cfg(test)]
mod tests;

pub use store::Store;

use reprise_host::{Host, Machine, SocketError, SocketId, Span};
use reprise_linux::{Report, Stack};
use request::{Parsed, Request};
use response::Response;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

/// What its machine has in place of a program.
pub const PROGRAM: &str = "/usr/lib/reprise/s3";
/// After a restart it answers 503 for so long.
const OVERLOADED_FOR: Span = Span::millis(300);

/// The `[s3]` table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Service {
    /// Those that exist from the start.
    pub buckets: Vec<String>,
    pub hostname: String,
    pub port: u16,
    pub faults: bool,
}

impl Default for Service {
    fn default() -> Service {
        Service { buckets: Vec::new(), hostname: "s3".into(), port: 9000, faults: true }
    }
}

impl Service {
    /// Those by which the usual libraries find it.
    pub fn variables(&self) -> [(&'static str, String); 6] {
        [
            ("AWS_ENDPOINT_URL", format!("http://{}:{}", self.hostname, self.port)),
            ("AWS_ACCESS_KEY_ID", "reprise".into()),
            ("AWS_SECRET_ACCESS_KEY", "reprise".into()),
            ("AWS_REGION", "us-east-1".into()),
            ("AWS_DEFAULT_REGION", "us-east-1".into()),
            ("AWS_ALLOW_HTTP", "true".into()),
        ]
    }
}

/// One life of the service's machine.
pub struct Server {
    service: &'static Service,
    listener: SocketId,
    connections: BTreeMap<SocketId, Connection>,
    /// By the machine's monotonic clock.
    overloaded_until: Span,
}

#[derive(Default)]
struct Connection {
    input: Vec<u8>,
    /// The request is not whole before the input is this long.
    needed: usize,
    has_said_continue: bool,
    output: Vec<u8>,
    sent: usize,
    is_ending: bool,
}

fn machine(host: &mut dyn Host) -> &mut dyn Machine {
    host.machine().expect("the simulator offers machines")
}

impl Server {
    pub fn start(service: &'static Service, is_restart: bool, host: &mut dyn Host) -> Server {
        let listener = machine(host).listen(service.port).expect("nothing else runs here");
        let overloaded_until = if is_restart { host.now().0 + OVERLOADED_FOR } else { Span::ZERO };
        Server { service, listener, connections: BTreeMap::new(), overloaded_until }
    }

    pub fn socket_ready(
        &mut self,
        host: &mut dyn Host,
        socket: SocketId,
        store: &std::cell::RefCell<Store>,
    ) {
        if socket == self.listener {
            while let Ok(accepted) = machine(host).accept(socket) {
                self.connections.insert(accepted, Connection::default());
                self.socket_ready(host, accepted, store);
            }
        }
        let Some(mut connection) = self.connections.remove(&socket) else { return };
        let is_open = connection.receive(machine(host), socket);
        while !connection.is_ending
            && let Some(request) = connection.next_request()
        {
            let response = self.answer(&request, &mut store.borrow_mut(), host);
            if let Some(call) = response.unsupported() {
                host.emit(&Report::Unsupported { call, stack: Stack::default(), then: None });
            }
            connection.is_ending = request.closes;
            response.write(request.method == "HEAD", &mut connection.output);
        }
        connection.is_ending |= !is_open;
        if connection.send(machine(host), socket) || !connection.is_ending {
            self.connections.insert(socket, connection);
        } else {
            machine(host).close_socket(socket);
        }
    }

    fn answer(&self, request: &Request, store: &mut Store, host: &mut dyn Host) -> Response {
        if host.now().0 < self.overloaded_until {
            return Response::error(503, "SlowDown");
        }
        let now = SystemTime::UNIX_EPOCH + Duration::from_micros(host.wall_time().0.max(0) as u64);
        store.answer(request, &self.service.hostname, now)
    }
}

impl Connection {
    /// Says whether more may come.
    fn receive(&mut self, machine: &mut dyn Machine, socket: SocketId) -> bool {
        loop {
            let start = self.input.len();
            self.input.resize(start + machine.socket_state(socket).unread.max(1), 0);
            let result = machine.receive(socket, &mut self.input[start..], false);
            self.input.truncate(start + result.unwrap_or(0));
            if !matches!(result, Ok(1..)) {
                return result == Err(SocketError::WouldBlock);
            }
        }
    }

    fn next_request(&mut self) -> Option<Request> {
        (self.input.len() >= self.needed).then_some(())?;
        match Request::parse(&self.input) {
            Parsed::Whole(request, length) => {
                self.input.drain(..length);
                (self.needed, self.has_said_continue) = (0, false);
                return Some(request);
            }
            Parsed::Partial { needed, awaits_continue } => {
                self.needed = needed;
                if awaits_continue && !std::mem::replace(&mut self.has_said_continue, true) {
                    self.output.extend(b"HTTP/1.1 100 Continue\r\n\r\n");
                }
            }
            Parsed::Malformed => {
                Response::error(400, "BadRequest").write(false, &mut self.output);
                self.is_ending = true;
            }
        }
        None
    }

    /// Says whether some output still waits for room.
    fn send(&mut self, machine: &mut dyn Machine, socket: SocketId) -> bool {
        while self.sent < self.output.len() {
            match machine.send(socket, &self.output[self.sent..]) {
                Ok(count) => self.sent += count,
                Err(error) => return error == SocketError::WouldBlock,
            }
        }
        (self.output, self.sent) = (Vec::new(), 0);
        false
    }
}
