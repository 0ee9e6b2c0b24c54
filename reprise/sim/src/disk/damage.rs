//! Damage to synced data: bit rot and misdirected writes.

use super::FileSystem;
use super::filesystem::Ino;
use super::image::PAGE;
use crate::Rng;
use std::rc::Rc;

/// A write that is to be found in the wrong place.
pub(crate) struct StrayWrite {
    pub(super) ino: Ino,
    pub(super) offset: usize,
    pub(super) old: Vec<u8>,
    pub(super) new: Vec<u8>,
}

/// A durable byte.
struct BytePosition {
    name: Rc<str>,
    ino: Ino,
    offset: usize,
    byte: u8,
}

impl FileSystem {
    /// Picks a byte that is likely to matter: any file with data is as likely as another, zeros
    /// are passed over, and a file's first and last pages, where headers and fresh records live,
    /// get more than their share.
    fn pick_byte(&mut self, rng: &mut Rng) -> Option<BytePosition> {
        let mut files = self.durable_names.entries();
        rng.shuffle(&mut files);
        files.into_iter().find_map(|(name, ino)| {
            let (device, _) = self.inode(ino).unwind();
            let pages = device.used_pages();
            let page = *match rng.below(8) {
                0 => pages.first(),
                1 | 2 => pages.last(),
                _ => rng.pick(&pages),
            }?;
            let bytes = device.to_vec(page * PAGE..(page + 1) * PAGE);
            let used: Vec<usize> = (0..PAGE).filter(|&index| bytes[index] != 0).collect();
            let index = *rng.pick(&used)?;
            let name = self.names.path_of(&name).into();
            Some(BytePosition { name, ino, offset: page * PAGE + index, byte: bytes[index] })
        })
    }

    /// Flips a durable bit, if there is any data, and says which.
    pub fn rot(&mut self, rng: &mut Rng) -> Option<String> {
        let BytePosition { name, ino, offset, byte } = self.pick_byte(rng)?;
        self.inode(ino).corrupt_bytes(offset, &[byte ^ (1 << rng.below(8))]);
        self.generation += 1;
        Some(format!("a bit flipped in {name} at byte {offset}"))
    }

    /// Takes a write back from where it belongs and puts it over other data, keeping its alignment.
    pub fn misdirect(&mut self, write: &StrayWrite, rng: &mut Rng) -> Option<String> {
        let BytePosition { name, ino, offset, .. } = self.pick_byte(rng)?;
        self.inodes.get_mut(write.ino)?.as_mut()?.corrupt_bytes(write.offset, &write.old);
        let alignment = if write.new.len() >= PAGE { PAGE } else { 512 };
        let offset = offset - offset % alignment + write.offset % alignment;
        self.inode(ino).corrupt_bytes(offset, &write.new);
        self.generation += 1;
        let (len, meant) = (write.new.len(), write.offset);
        Some(format!("{len} bytes meant for offset {meant} landed in {name} at {offset}"))
    }
}
