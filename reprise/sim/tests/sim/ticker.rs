//! A toy that uses a little of everything, and says what it sees.

use crate::lab::{NODES, Toy, ms};
use crate::say;
use reprise::{ClientEvent, Clients};
use reprise_host::{Event, File, Host, Node, NodeId, TimerId, buggify, sometimes};
use std::sync::Arc;

/// Every 20 ms it reads its clocks, sends its count of ticks to its peers, appends that to a file
/// and syncs in the background. Every 25 ticks a job replaces another file. It echoes its clients.
pub struct Ticker {
    node: NodeId,
    ticks: u64,
    log: Arc<dyn File>,
}

impl Toy for Ticker {
    fn boot(node: NodeId, host: &mut dyn Host) -> Option<Ticker> {
        let disk = host.disk();
        let log = disk.open_or_create("log").ok()?;
        disk.sync().ok()?;
        let mut bytes = vec![0; log.size().ok()? as usize];
        log.read(0, &mut bytes).ok()?;
        say!(host, "booted {}", bytes.len());
        say!(host, "found spoilt {}", bytes.iter().filter(|&&byte| byte != b'x').count());
        host.set_timer(TimerId(0), ms(20));
        Some(Ticker { node, ticks: 0, log })
    }

    fn drive(clients: &mut dyn Clients, event: ClientEvent<'_>) {
        match event {
            ClientEvent::Arrival(mut arrival) => {
                clients.log(format_args!(
                    "arrival {} {}",
                    arrival.operation,
                    arrival.rng.next_u64()
                ));
                let conn = clients.connect(arrival.client, NodeId(arrival.rng.below(3) as u8));
                clients.write(conn, b"hello");
            }
            ClientEvent::Received { conn, .. } => clients.close(conn),
            _ => {}
        }
    }

    fn leads(&self) -> bool {
        self.node == NodeId(2)
    }
}

impl Node for Ticker {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        match event {
            Event::Timer(_) => self.tick(host),
            Event::Message { from, bytes } => say!(host, "heard {from} {}", bytes.escape_ascii()),
            Event::Synced { result: Ok(()), token } => say!(host, "synced {token}"),
            Event::Synced { .. } => host.exit(format_args!("a sync failed")),
            Event::JobDone(_) => say!(host, "job done"),
            Event::Received { conn, bytes } => host.write(conn, bytes),
            Event::Opened(_) | Event::Closed(_) => {}
        }
    }
}

impl Ticker {
    fn tick(&mut self, host: &mut dyn Host) {
        self.ticks += 1;
        say!(host, "tick {}", self.ticks);
        sometimes!(host, "ticker.tick");
        let (now, wall, random) = (host.now(), host.wall_time(), host.random());
        say!(host, "monotonic {}", now.0.as_micros());
        say!(host, "wall {}", wall.0);
        say!(host, "random {random}");
        if buggify!(host, "ticker.hiccup") {
            say!(host, "hiccup {}", self.ticks);
        }
        if let Some(machine) = host.machine()
            && machine.points_until_preemption() <= 1_000
        {
            machine.preempt(true, &|| "the ticker".into());
        }
        if let Some(machine) = host.machine()
            && let Some(stall) = machine.access_stall()
        {
            machine.stall_at(stall.fault, "tick+0x0".into(), stall.key, &|| "the ticker".into());
        }
        if let Some(machine) = host.machine()
            && let Some(&fault) = machine.awaited_sites().first()
        {
            machine.reach_awaited_site(fault, &|| "the ticker".into());
        }
        for peer in (0..NODES).map(NodeId).filter(|&peer| peer != self.node) {
            host.send(peer, self.ticks.to_string().as_bytes());
        }

        let Ok(end) = self.log.size() else { return host.exit(format_args!("the disk failed")) };
        match self.log.write(end, &[b'x'; 100]) {
            Ok(()) => host.sync(&self.log, end + 100),
            Err(error) => say!(host, "write failed: {error}"),
        }
        if self.ticks.is_multiple_of(25) {
            host.spawn(Box::new(|host| {
                let disk = host.disk();
                let replace = |file: Arc<dyn File>| {
                    file.write(0, &[b'x'; 5000])?;
                    file.sync()?;
                    disk.rename("new", "checkpoint")?;
                    disk.sync()
                };
                Box::new(disk.create("new").and_then(replace))
            }));
        }
        host.set_timer(TimerId(0), ms(20));
    }
}
