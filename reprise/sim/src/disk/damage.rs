//! Harm to synced data.

use super::FileSystem;
use super::filesystem::Ino;
use super::image::PAGE;
use crate::Dice;
use std::rc::Rc;

/// A write that is to be found in the wrong place.
pub(crate) struct StrayWrite {
    pub(super) ino: Ino,
    pub(super) offset: usize,
    pub(super) old: Vec<u8>,
    pub(super) new: Vec<u8>,
}

/// A durable byte.
struct Spot {
    name: Rc<str>,
    ino: Ino,
    offset: usize,
    byte: u8,
}

impl FileSystem {
    /// Picks a byte that is likely to matter: any file with data is as likely as another, zeros
    /// are passed over, and a file's first and last pages, where headers and fresh records live,
    /// get more than their share.
    fn pick_spot(&mut self, dice: &mut Dice) -> Option<Spot> {
        let mut files = self.durable_names.entries();
        dice.shuffle(&mut files);
        files.into_iter().find_map(|(name, ino)| {
            let (device, _) = self.inode(ino).unwind();
            let pages = device.used_pages();
            let page = *match dice.below(8) {
                0 => pages.first(),
                1 | 2 => pages.last(),
                _ => dice.pick(&pages),
            }?;
            let bytes = device.to_vec(page * PAGE..(page + 1) * PAGE);
            let used: Vec<usize> = (0..PAGE).filter(|&index| bytes[index] != 0).collect();
            let index = *dice.pick(&used)?;
            let name = self.names.path_of(&name).into();
            Some(Spot { name, ino, offset: page * PAGE + index, byte: bytes[index] })
        })
    }

    /// Flips a durable bit, if there is any data, and says which.
    pub fn rot(&mut self, dice: &mut Dice) -> Option<String> {
        let Spot { name, ino, offset, byte } = self.pick_spot(dice)?;
        self.inode(ino).deface(offset, &[byte ^ (1 << dice.below(8))]);
        self.generation += 1;
        Some(format!("a bit flipped in {name} at byte {offset}"))
    }

    /// Takes a write back from where it belongs and puts it over other data, keeping its alignment.
    pub fn misdirect(&mut self, write: &StrayWrite, dice: &mut Dice) -> Option<String> {
        let Spot { name, ino, offset, .. } = self.pick_spot(dice)?;
        self.inodes.get_mut(write.ino)?.as_mut()?.deface(write.offset, &write.old);
        let alignment = if write.new.len() >= PAGE { PAGE } else { 512 };
        let offset = offset - offset % alignment + write.offset % alignment;
        self.inode(ino).deface(offset, &write.new);
        self.generation += 1;
        let (len, meant) = (write.new.len(), write.offset);
        Some(format!("{len} bytes meant for offset {meant} landed in {name} at {offset}"))
    }
}
