//! The *floor*: the workload on a bare event loop that hashes each event. It has no faults, disk
//! contents or checks, so it is a lower bound on what any simulator can cost.

use toy_chain_peers::{Actions, LATENCY, Message, PARTIES, Packet, Party, Rng, assert_complete};

enum Event {
    Tick,
    Packet(Packet),
    Synced(Message),
}

struct World {
    now: u64,
    /// The party that is running.
    running: usize,
    /// The soonest is last. With about twenty events pending, this is quicker than a heap.
    pending: Vec<(u64, usize, Event)>,
    network: Rng,
}

impl World {
    fn schedule(&mut self, at: u64, party: usize, event: Event) {
        let later = self.pending.iter().rposition(|&(other, ..)| other > at);
        self.pending.insert(later.map_or(0, |place| place + 1), (at, party, event));
    }

    fn schedule_tick(&mut self, party: &mut Party) {
        if let Some(at) = party.next_tick() {
            self.schedule(at, self.running, Event::Tick);
        }
    }
}

impl Actions for World {
    fn send(&mut self, to: usize, packet: Packet) {
        let at = self.now + self.network.within(LATENCY);
        self.schedule(at, to, Event::Packet(packet));
    }

    fn sync(&mut self, delay: u64, write: Message) {
        self.schedule(self.now + delay, self.running, Event::Synced(write));
    }
}

fn absorb(hash: u64, word: u64) -> u64 {
    (hash.rotate_left(26) ^ word).wrapping_mul(0xd6e8_feb8_6659_fd93)
}

fn main() {
    let mut world = World { now: 0, running: 0, pending: Vec::new(), network: Rng(1) };
    let mut parties: [Party; PARTIES] = std::array::from_fn(Party::new);
    for (id, party) in parties.iter_mut().enumerate() {
        world.running = id;
        world.schedule_tick(party);
    }
    let mut hash = 0;
    while let Some((at, id, event)) = world.pending.pop() {
        (world.now, world.running) = (at, id);
        hash = absorb(hash, at << 8 | id as u64);
        let party = &mut parties[id];
        match event {
            Event::Tick => {
                party.tick(&mut world);
                world.schedule_tick(party);
            }
            Event::Packet(packet) => {
                hash = packet.map(u64::from_le_bytes).into_iter().fold(hash, absorb);
                party.receive(&packet, &mut world);
            }
            Event::Synced(write) => party.synced(write, &mut world),
        }
    }
    assert_complete();
    println!("trace hash {hash:016x}");
}
