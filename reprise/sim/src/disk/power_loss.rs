//! What becomes of unsynced changes when the power fails.

use super::FileSystem;
use super::image::Image;
use super::inode::{Change, Inode};
use crate::Dice;
use reprise_plan::Fate;

pub(super) const SECTOR: usize = 512;
pub(super) const HEADER_SECTORS: usize = 32;

/// The fates of a run of changes. Tidy outcomes are drawn on purpose, since independent draws
/// would almost never give them.
fn fates(count: usize, dice: &mut Dice) -> Vec<Fate> {
    let (style, cut) = (dice.below(10), dice.below(count as u64) as usize);
    let fate = |index: usize| match style {
        0 => Fate::Kept,
        1 | 2 => Fate::Dropped,
        3..=5 if index == cut => Fate::Torn,
        3 if index > cut => Fate::Dropped,
        3..=5 => Fate::Kept,
        _ => [Fate::Kept, Fate::Dropped, Fate::Torn][dice.below(3) as usize],
    };
    (0..count).map(fate).collect()
}

impl FileSystem {
    /// Drops, reorders and tears unsynced changes, and empties the cache. Returns how many changes
    /// did not survive whole. `chosen` is a [`CrashPoint::unsynced`](reprise_plan::CrashPoint).
    pub fn lose_power(&mut self, chosen: &[Fate], dice: &mut Dice) -> usize {
        let mut rest = chosen.iter().chain(chosen.last().into_iter().cycle()).copied();
        let mut fates = |count, dice: &mut Dice| match chosen {
            [] => fates(count, dice),
            _ => rest.by_ref().take(count).collect(),
        };
        let (mut harmed, mut scar) = (0, 0);
        for (change, fate) in self.unsynced.iter().zip(fates(self.unsynced.len(), dice)) {
            match fate {
                Fate::Kept => drop(self.durable_names.apply(change)),
                Fate::Dropped | Fate::Torn => harmed += 1,
            }
        }
        self.unsynced.clear();
        self.durable_names.prune();
        self.names = self.durable_names.clone();
        self.free_orphans();

        for inode in self.inodes.iter_mut().flatten() {
            let (mut device, changes) = inode.unwind();
            let durable_len = device.len();
            for (change, fate) in changes.iter().zip(fates(changes.len(), dice)) {
                harmed += usize::from(fate != Fate::Kept);
                if let (Change::Write { offset, .. }, Fate::Dropped | Fate::Torn) = (change, fate) {
                    scar = scar.max(scar_of(*offset, durable_len, fate));
                }
                match (change, fate) {
                    (_, Fate::Kept) => change.apply(&mut device),
                    (Change::Write { offset, bytes }, Fate::Torn) => {
                        tear(&mut device, *offset, bytes, dice);
                    }
                    _ => {}
                }
            }
            // The data may have reached the device without the new length.
            if device.len() > durable_len && chosen.is_empty() && dice.percent(10) {
                device.resize(dice.between(durable_len as u64, device.len() as u64) as usize);
            }
            let (kind, links) = (inode.kind, inode.links);
            **inode = Inode::holding(device);
            (inode.kind, inode.links) = (kind, links);
        }
        self.generation += 1;
        if harmed > 0 {
            self.scar = scar << 2 | harmed.min(3) as u32;
        }
        harmed
    }
}

/// Ranks a harmed write. Files keep their headers at the start, so places there are told apart.
fn scar_of(offset: usize, durable_len: usize, fate: Fate) -> u32 {
    let place = match offset {
        _ if offset >= durable_len => 0,
        _ if offset.is_multiple_of(SECTOR) => 1 + HEADER_SECTORS.saturating_sub(offset / SECTOR),
        _ => 1,
    };
    (place as u32) << 1 | u32::from(fate == Fate::Torn)
}

/// Makes part of a write. Nothing outside its range is touched.
fn tear(device: &mut Image, offset: usize, bytes: &[u8], dice: &mut Dice) {
    // The length may have reached the device without the data.
    if dice.percent(50) {
        device.resize(device.len().max(offset + bytes.len()));
    }
    if dice.percent(30) {
        return device.write(offset, &bytes[..dice.below(bytes.len() as u64) as usize]);
    }
    let mut start = 0;
    while start < bytes.len() {
        let end = (start + SECTOR - (offset + start) % SECTOR).min(bytes.len());
        let split = dice.between(start as u64, end as u64 - 1) as usize;
        match dice.below(8) {
            0..=2 => device.write(offset + start, &bytes[start..end]),
            3 | 4 => {}
            5 => device.write(offset + start, &bytes[start..split]),
            6 => device.write(offset + split, &bytes[split..end]),
            _ => {
                let mut sector = bytes[start..end].to_vec();
                sector[split - start..].fill_with(|| dice.roll() as u8);
                device.write(offset + start, &sector);
            }
        }
        start = end;
    }
}
