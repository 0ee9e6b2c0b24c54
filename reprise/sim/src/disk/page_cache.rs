//! Which pages the operating system holds in memory, and so which reads must wait for the device.
//!
//! It decides only how long a read takes, never what it finds. Each page has one slot that it can
//! be in, which evicts much as a real cache does and needs no bookkeeping.

use super::filesystem::Ino;
use super::image::PAGE;
use crate::luck::mix;
use std::ops::Range;

#[derive(Default)]
pub(crate) struct PageCache {
    /// A file and a page of it. With no slots at all, everything is in memory.
    slots: Vec<Option<(Ino, u64)>>,
}

impl PageCache {
    /// Makes room for this many bytes, or with `None` for everything.
    pub fn resize(&mut self, bytes: Option<u64>) {
        self.slots.resize(bytes.map_or(0, |bytes| (bytes as usize).div_ceil(PAGE)), None);
    }

    /// Brings these bytes of a file in, and returns whether they were there already.
    #[inline]
    pub(super) fn touch(&mut self, ino: Ino, bytes: Range<u64>) -> bool {
        if self.slots.is_empty() || bytes.is_empty() {
            return true;
        }
        let mut were_cached = true;
        for page in bytes.start / PAGE as u64..bytes.end.div_ceil(PAGE as u64) {
            let slot = mix(ino as u64, page) % self.slots.len() as u64;
            were_cached &= self.slots[slot as usize].replace((ino, page)) == Some((ino, page));
        }
        were_cached
    }

    pub(super) fn forget_file(&mut self, ino: Ino) {
        self.slots.iter_mut().for_each(|slot| _ = slot.take_if(|(file, _)| *file == ino));
    }

    pub fn forget_all(&mut self) {
        self.slots.fill(None);
    }
}
