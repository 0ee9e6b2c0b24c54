//! A machine's [seat](reprise_host::Host::read_seat).
//!
//! It is on a device of its own, whose syncs take the usual time. No fault of the data's disk touches
//! it, and it stays with the old machine when a spare takes over.

use super::Context;
use crate::Rng;
use crate::digest::hash_bytes;
use crate::luck::{Draws, Purpose, mix};

#[derive(Default)]
pub(crate) struct Seat {
    durable: Vec<u8>,
    /// The process's last write, and the time from which a crash keeps it.
    last_write: Option<(Vec<u8>, u64)>,
    draws: Draws,
}

impl Seat {
    /// The process has died, or begins another write.
    pub fn end_write(&mut self, now: u64) {
        if let Some((bytes, _)) = self.last_write.take().filter(|&(_, lands_at)| lands_at <= now) {
            self.durable = bytes;
        }
    }
}

impl Context<'_, '_> {
    pub(super) fn seat_bytes(&mut self) -> Vec<u8> {
        let is_alive = self.step();
        let seat = &self.world.machines[self.node.index()].seat;
        let bytes = seat.last_write.as_ref().map_or(&seat.durable, |(bytes, _)| bytes).clone();
        if is_alive {
            let describe = || format!("read the seat: {} bytes", bytes.len());
            self.world.recorder.call(b'S', hash_bytes(&bytes), describe);
        }
        bytes
    }

    /// The job waits for a sync, at some moment of which the bytes become durable.
    pub(super) fn replace_seat(&mut self, bytes: &[u8]) {
        if !self.step() {
            return;
        }
        let world = &mut *self.world;
        let describe = || format!("write the seat: {} bytes", bytes.len());
        world.recorder.call(b'S', !hash_bytes(bytes), describe);
        let key = mix(world.key(Purpose::Sync, self.node.0.into()), u64::from(b'S'));
        let machine = &mut world.machines[self.node.index()];
        let began = machine.mount.now();
        let mut rng = Rng::new(machine.seat.draws.next(key, began));
        let duration = world.sim_settings.sync.draw(rng.next_u64());
        machine.seat.end_write(began);
        machine.seat.last_write = Some((bytes.into(), began + rng.below(duration.max(1))));
        machine.mount.set_now(began + duration);
    }
}
