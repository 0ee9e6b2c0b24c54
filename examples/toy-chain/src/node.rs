//! One link of the chain.

use crate::message::{Kind, Message, SIZE, Streams};
use reprise::{ConnId, Event, File, Host, Node, NodeId, Span, TimerId};
use std::collections::BTreeMap;
use std::sync::Arc;

pub const NODES: u8 = 5;
pub const HEAD: NodeId = NodeId(0);
pub const TAIL: NodeId = NodeId(NODES - 1);

const BEAT: Span = Span::millis(250);
const BEATS: u32 = 2_400;
/// The log wraps around after this many writes, so that it does not grow.
const LOG_SLOTS: u64 = 1_024;

pub struct Link {
    id: NodeId,
    values: BTreeMap<u64, u64>,
    log: Arc<dyn File>,
    logged: u64,
    /// Writes that wait for a sync, with its token. There are seldom more than two.
    syncing: Vec<(u64, Message)>,
    beats: u32,
    streams: Streams,
}

impl Link {
    pub fn boot(id: NodeId, host: &mut dyn Host) -> Link {
        host.set_timer(TimerId(0), BEAT * u64::from(id.0 + 1) / u64::from(NODES));
        Link {
            id,
            values: BTreeMap::new(),
            log: host.disk().create("log").expect("the disk has no faults"),
            logged: 0,
            syncing: Vec::new(),
            beats: 0,
            streams: Streams::default(),
        }
    }

    fn beat(&mut self, host: &mut dyn Host) {
        for other in (0..NODES).map(NodeId).filter(|&other| other != self.id) {
            host.send(other, &Message::bare(Kind::Ping).encode());
        }
        self.beats += 1;
        if self.beats < BEATS {
            host.set_timer(TimerId(0), BEAT);
        }
    }

    fn serve(&mut self, host: &mut dyn Host, request: Message) {
        if request.kind == Kind::Read {
            let value = self.values.get(&request.key).copied().unwrap_or(0);
            return reply(host, Message { value, ..request });
        }
        let offset = self.logged % LOG_SLOTS * SIZE as u64;
        self.log.write(offset, &request.encode()).expect("the disk has no faults");
        host.sync(&self.log, self.logged);
        self.syncing.push((self.logged, request));
        self.logged += 1;
    }

    fn pass_on(&mut self, host: &mut dyn Host, write: Message) {
        self.values.insert(write.key, write.value);
        if self.id == TAIL {
            reply(host, write);
            self.acknowledge(host, write);
        } else {
            host.send(NodeId(self.id.0 + 1), &write.encode());
        }
    }

    fn acknowledge(&self, host: &mut dyn Host, write: Message) {
        if self.id != HEAD {
            host.send(NodeId(self.id.0 - 1), &Message { kind: Kind::Ack, ..write }.encode());
        }
    }
}

fn reply(host: &mut dyn Host, request: Message) {
    host.write(ConnId(request.reply_to), &Message { kind: Kind::Reply, ..request }.encode());
}

impl Node for Link {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        match event {
            Event::Timer(_) => self.beat(host),
            Event::Received { conn, bytes } => {
                let mut streams = std::mem::take(&mut self.streams);
                streams.feed(conn, bytes, |request| self.serve(host, request));
                self.streams = streams;
            }
            Event::Message { from, bytes } => match Message::decode(bytes) {
                write @ Message { kind: Kind::Write, .. } => self.serve(host, write),
                ack @ Message { kind: Kind::Ack, .. } => self.acknowledge(host, ack),
                Message { kind: Kind::Ping, .. } => {
                    host.send(from, &Message::bare(Kind::Pong).encode());
                }
                _ => {}
            },
            Event::Synced { token, .. } => {
                let place = self.syncing.iter().position(|&(waiting, _)| waiting == token);
                let (_, write) = self.syncing.swap_remove(place.expect("one answer for a sync"));
                self.pass_on(host, write);
            }
            Event::Opened(_) | Event::Closed(_) | Event::JobDone(_) => {}
        }
    }
}
