//! Node N hands out the tickets N, N + 3, N + 6 and so on, and reserves them on disk in blocks.

use crate::mistakes::Mistake;
use reprise::{
    DiskError, Event, Host, Inbox, Level, Node, NodeId, Span, TimerId, decode, encode, sometimes,
};

pub const NODES: u8 = 3;
const BLOCK: u64 = 8;

pub struct Counter {
    me: NodeId,
    pub next: u64,
    reserved: u64,
    boots: u64,
    pub mistake: Mistake,
    inbox: Inbox,
}

impl Counter {
    pub fn boot(me: NodeId, mut mistake: Mistake, host: &mut dyn Host) -> Counter {
        let next = load(host, "reserved");
        let boots = load(host, "boots") + 1;
        save(host, "boots", boots);
        // Mistakes wait for a restart, so that a plan needs exactly one fault.
        mistake.name = mistake.name.filter(|_| boots > 1);
        host.send(NodeId((me.0 + 1) % NODES), &encode(&mistake.at("in_boot", 0)));
        sometimes!(host, next > 0, "boot.recovered");
        sometimes!(host, boots > 1_000_000, "boot.never");
        host.set_timer(TimerId(0), Span::millis(500));
        Counter { me, next, reserved: next, boots, mistake, inbox: Inbox::default() }
    }

    fn take(&mut self, host: &mut dyn Host) -> u64 {
        if self.next == self.reserved {
            self.reserved += BLOCK;
            save(host, "reserved", self.reserved);
        }
        self.next += 1;
        (self.next - 1) * u64::from(NODES) + u64::from(self.me.0)
    }
}

impl Node for Counter {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        match event {
            Event::Received { conn, bytes } => {
                for _ in self.inbox.feed::<u8>(conn, bytes).unwrap_or_default() {
                    let ticket = self.take(host);
                    host.write(conn, &encode(&ticket));
                }
            }
            Event::Timer(timer) => {
                let is_stuck = self.mistake.name == Some("standstill");
                host.set_timer(timer, Span::millis(if is_stuck { 0 } else { 500 }));
                let gossip = self.mistake.at("in_timer", host.random());
                host.send(NodeId((self.me.0 + 1) % NODES), &encode(&gossip));
                host.log(Level::Info, format_args!("{}", self.mistake.at("in_log", 0)));
            }
            Event::Message { bytes, .. } => {
                sometimes!(host, decode::<u64>(bytes).is_none(), "gossip.damaged");
            }
            Event::Closed(conn) => self.inbox.forget(conn),
            _ => {}
        }
    }
}

impl Drop for Counter {
    fn drop(&mut self) {
        self.mistake.at("in_drop", 0);
    }
}

fn load(host: &mut dyn Host, name: &str) -> u64 {
    let mut bytes = [0; 8];
    match host.disk().open(name).and_then(|file| file.read(0, &mut bytes)) {
        Ok(()) | Err(DiskError::NotFound) => {}
        Err(error) => host.exit(format_args!("cannot load: {error}")),
    }
    u64::from_le_bytes(bytes)
}

fn save(host: &mut dyn Host, name: &str, number: u64) {
    let disk = host.disk();
    let saved = disk.create("new").and_then(|file| {
        file.write(0, &number.to_le_bytes())?;
        file.sync()?;
        disk.rename("new", name)?;
        disk.sync()
    });
    if let Err(error) = saved {
        host.exit(format_args!("cannot save: {error}"));
    }
}
