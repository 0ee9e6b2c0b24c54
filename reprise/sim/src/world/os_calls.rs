//! Supplies the entropy and clock readings for simulated OS calls.
//!
//! The values offered to a handler are hashed whether or not it uses them. Its use of them is
//! hashed only if it draws entropy for something other than a hash map. Otherwise a table that is
//! built on first use, or a log line that reads the clock only when traced, would make two runs
//! differ.

use super::World;
use crate::clock::{Dials, true_wall_time};
use crate::luck::{Draws, Purpose};
use crate::{EntropyUsed, OsShim};
use reprise_host::{NodeId, Span, WallTime};
use reprise_plan::Actor;

/// One for the world, one for each of 16 nodes, and the rest shared among clients and further nodes.
const PARTIES: usize = 64;
const FIRST_CLIENT: usize = 17;

pub(crate) struct SimulatedOs {
    os_shim: &'static dyn OsShim,
    draws: [Draws; PARTIES],
    /// The present party, and its count if this handler draws. Only then does that move on.
    pending: (usize, Draws),
}

impl SimulatedOs {
    pub fn new(os_shim: &'static dyn OsShim) -> Box<SimulatedOs> {
        let draws = [Draws::default(); PARTIES];
        Box::new(SimulatedOs { os_shim, draws, pending: (0, Draws::default()) })
    }

    pub fn take_entropy_used(&mut self) -> Option<EntropyUsed> {
        let drawn = Some(self.os_shim.take_entropy_used()).filter(|drawn| drawn.bytes > 0)?;
        self.draws[self.pending.0] = self.pending.1;
        Some(drawn)
    }
}

impl World<'_> {
    /// Prepares the answers for the event that has just begun.
    #[inline(never)]
    pub fn offer(&mut self, actor: Actor) {
        let (entity, party) = match actor {
            Actor::World => (0, 0),
            Actor::Node(node) => (1 + node.index(), 1 + node.index()),
            Actor::Client(client) => {
                let client = client as usize;
                (FIRST_CLIENT + client, FIRST_CLIENT + client % (PARTIES - FIRST_CLIENT))
            }
        };
        let key = self.key(Purpose::Entropy, entity as u64);
        let (monotonic, wall) = match actor {
            Actor::Node(node) => self.clocks(node, self.now),
            _ => (Span::micros(self.now), true_wall_time(self.now)),
        };
        let Some(os_calls) = &mut self.recorder.os_calls else { return };
        os_calls.pending = (party, os_calls.draws[party]);
        let entropy = os_calls.pending.1.next(key, self.now);
        os_calls.os_shim.set_entropy(entropy);
        os_calls.os_shim.set_clocks(monotonic, wall);
        for word in [entropy, monotonic.as_micros(), wall.0 as u64] {
            self.recorder.digest.add(word);
        }
    }

    /// Moves the clocks on, for a handler or job that may have waited.
    pub(super) fn offer_clocks(&self, node: NodeId) {
        if let Some(os_calls) = &self.recorder.os_calls {
            let machine = &self.machines[node.index()];
            let (monotonic, wall) = self.clocks(node, machine.local_time.max(machine.mount.now()));
            os_calls.os_shim.set_clocks(monotonic, wall);
        }
    }

    /// Reads a node's clocks, and lets its drive move them on while a disk call waits.
    fn clocks(&self, node: NodeId, at: u64) -> (Span, WallTime) {
        let machine = &self.machines[node.index()];
        let dials = Dials::of(&machine.monotonic, &machine.wall, at);
        let os_shim = self.recorder.os_calls.as_ref().map(|it| it.os_shim);
        machine.mount.inspect().instructions.clocks = os_shim.zip(Some(dials));
        dials.read(at)
    }
}
