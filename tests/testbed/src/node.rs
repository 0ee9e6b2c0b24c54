//! A node of the dispenser.

use crate::bugs::Bugs;
use crate::defects::{Defects, RUNAWAY};
use crate::message::{self, Message};
use reprise::{
    ConnId, DiskError, Event, File, Host, Level, Node, NodeId, Span, TimerId, always, buggify,
    sometimes,
};
use std::collections::VecDeque;
use std::sync::Arc;

pub const NODES: u8 = 3;
pub const LEADER: NodeId = NodeId(0);
/// A client's whole request is one of these bytes. The answer is a ticket, in four bytes.
pub const TAKE: u8 = b't';
pub const PEEK: u8 = b'p';

const RESEND: TimerId = TimerId(0);
const RESEND_AFTER: Span = Span::millis(200);

pub struct Dispenser {
    pub id: NodeId,
    bugs: Bugs,
    defects: Defects,
    file: Arc<dyn File>,
    file_end: u64,
    /// Whether it found tickets on its disk.
    restarted: bool,
    /// The highest ticket written here.
    written: u32,
    /// The highest ticket that each node is known to have synced.
    saved: [u32; NODES as usize],
    /// The highest ticket that the leader has sent to the followers.
    copied: u32,
    waiting: VecDeque<(u32, ConnId)>,
}

impl Dispenser {
    pub fn boot(id: NodeId, host: &mut dyn Host, bugs: Bugs, defects: Defects) -> Option<Self> {
        let (file, bytes) = or_exit(Dispenser::open(host, bugs), host)?;
        let records = bytes.chunks(message::BYTES).map(Message::decode);
        sometimes!(host, records.clone().any(|record| record.is_none()), "boot.torn_record");
        let written = records.flatten().map(Message::ticket).max().unwrap_or(0);
        sometimes!(host, written > 0, "boot.recovered");
        host.log(Level::Info, format_args!("starts from ticket {written}"));

        let mut saved = [0; NODES as usize];
        saved[id.index()] = written;
        let file_end = bytes.len().next_multiple_of(message::BYTES) as u64;
        let (restarted, copied, waiting) = (written > 0, 0, VecDeque::new());
        Some(Self { id, bugs, defects, file, file_end, restarted, written, saved, copied, waiting })
    }

    /// Returns only bytes that are durable.
    fn open(host: &mut dyn Host, bugs: Bugs) -> Result<(Arc<dyn File>, Vec<u8>), DiskError> {
        let disk = host.disk();
        let file = match disk.open("tickets") {
            Err(DiskError::NotFound) => disk.create("tickets"),
            opened => opened,
        }?;
        file.sync()?;
        file.drop_cache()?;
        if !bugs.unsynced_directory {
            disk.sync()?;
        }
        let mut bytes = vec![0; file.size()? as usize];
        file.read(0, &mut bytes)?;
        Ok((file, bytes))
    }

    pub fn describe(&self) -> String {
        let Dispenser { written, saved, waiting, .. } = self;
        format!("written: {written}\nsaved: {saved:?}\nwaiting: {}", waiting.len())
    }

    fn save(&mut self, host: &mut dyn Host, ticket: u32) {
        self.written = ticket;
        or_exit(self.file.write(self.file_end, &Message::Saved(ticket).encode()), host);
        self.file_end += message::BYTES as u64;
        host.sync(&self.file, ticket.into());
    }

    fn on_request(&mut self, host: &mut dyn Host, conn: ConnId, request: u8) {
        if request == PEEK {
            return host.write(conn, &self.written.to_le_bytes());
        }
        always!(host, self.id == LEADER, "only_the_leader_dispenses");
        self.save(host, self.written + 1);
        self.waiting.push_back((self.written, conn));
        self.advance(host);
    }

    fn on_copy(&mut self, host: &mut dyn Host, ticket: u32) {
        self.defects.strike(host, ticket, self.restarted);
        if ticket > self.written {
            return self.save(host, ticket);
        }
        sometimes!(host, ticket < self.written, "follower.late_copy");
        if self.bugs.late_copy {
            self.written = ticket;
        }
        self.report(host);
    }

    fn report(&self, host: &mut dyn Host) {
        let saved = Message::Saved(self.saved[self.id.index()]).encode();
        host.send(LEADER, &saved);
        if buggify!(host, "follower.reports_twice") {
            host.send(LEADER, &saved);
        }
    }

    /// Hands out what is safe, and starts the next round of copies once the last is done.
    fn advance(&mut self, host: &mut dyn Host) {
        let lowest = |nodes: &[u32]| nodes.iter().copied().min().unwrap_or(0);
        let on_followers = lowest(&self.saved[1..]);
        let safe = if self.bugs.early_reply { on_followers } else { lowest(&self.saved) };
        while let Some((ticket, conn)) = self.waiting.pop_front_if(|(ticket, _)| *ticket <= safe) {
            host.write(conn, &ticket.to_le_bytes());
            sometimes!(host, "leader.handed_out");
        }
        if on_followers >= self.copied && self.written > self.copied {
            sometimes!(host, self.written > self.copied + 1, "leader.batched");
            self.copy(host);
        }
    }

    fn copy(&mut self, host: &mut dyn Host) {
        self.copied = self.written;
        for follower in (1..NODES).map(NodeId) {
            host.send(follower, &Message::Copy(self.copied).encode());
        }
        if !self.bugs.no_resend {
            let hasty = buggify!(host, "leader.resends_early");
            host.set_timer(RESEND, if hasty { Span::millis(2) } else { RESEND_AFTER });
        }
    }

    fn raise_saved(&mut self, host: &mut dyn Host, node: NodeId, ticket: u32) {
        self.saved[node.index()] = self.saved[node.index()].max(ticket);
        if self.id == LEADER { self.advance(host) } else { self.report(host) }
    }
}

impl Node for Dispenser {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        match event {
            Event::Received { conn, bytes } => {
                bytes.iter().for_each(|&request| self.on_request(host, conn, request));
            }
            Event::Message { from, bytes } => match Message::decode(bytes) {
                Some(Message::Copy(ticket)) => self.on_copy(host, ticket),
                Some(Message::Saved(ticket)) => self.raise_saved(host, from, ticket),
                None => sometimes!(host, "message.corrupt"),
            },
            Event::Synced { token, result } => {
                if or_exit(result, host).is_some() {
                    self.raise_saved(host, self.id, token as u32);
                }
            }
            Event::Timer(RUNAWAY) => self.defects.on_runaway(host),
            Event::Timer(_) if self.saved[1..].iter().any(|&saved| saved < self.copied) => {
                sometimes!(host, "leader.resent");
                self.copy(host);
            }
            Event::Timer(_) | Event::Opened(_) | Event::Closed(_) | Event::JobDone(_) => {}
        }
    }
}

fn or_exit<T>(result: Result<T, DiskError>, host: &mut dyn Host) -> Option<T> {
    result.inspect_err(|error| host.exit(format_args!("{error}"))).ok()
}
