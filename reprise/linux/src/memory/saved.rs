//! Saving all that a program has stored, and putting it back.

use super::{AddressSpace, Ranges};
use crate::sys::PAGE;
use crate::sys::pages::Access;
use std::collections::BTreeMap;

type Page = [u8; PAGE as usize];

pub(crate) struct SavedMemory {
    pages: BTreeMap<u64, Box<Page>>,
    searched: Ranges,
    doubtful: Ranges,
}

impl AddressSpace {
    fn pages_with_data(&self) -> Vec<u64> {
        let statics = self
            .modules
            .iter()
            .map(|it| it.base + it.executable.writable.start..it.base + it.executable.writable.end);
        let ranges = statics.chain(self.used()).filter(|it| !it.is_empty());
        let filled = ranges
            .flat_map(|it| self.in_region(it.start, |region, member| region.filled(member, it)));
        filled.flat_map(|it| it.step_by(PAGE as usize)).collect()
    }

    pub fn save(&self) -> SavedMemory {
        let read = |page| {
            let mut bytes = Box::new([0; PAGE as usize]);
            self.in_region(page, |region, member| region.read_versions(member, page, &mut *bytes));
            (page, bytes)
        };
        let pages = self.pages_with_data().into_iter().map(read).collect();
        SavedMemory { pages, searched: self.searched.clone(), doubtful: self.doubtful.clone() }
    }

    pub fn restore(&mut self, saved: &SavedMemory) {
        let cleared = self.pages_with_data().into_iter().filter(|it| !saved.pages.contains_key(it));
        let cleared = cleared.map(|it| (it, &[0; PAGE as usize]));
        for (page, bytes) in saved.pages.iter().map(|it| (*it.0, &**it.1)).chain(cleared) {
            let is_plain = self.access_at(page) == Access::All;
            let holds = self.in_region(page, |it, member| {
                (!is_plain || it.count() > 1) && it.holds(member, page, bytes)
            });
            if !holds {
                self.overwrite(page, bytes);
            }
        }
        for page in saved.searched.iter().flat_map(|it| it.step_by(PAGE as usize)) {
            self.guard_code(page, saved.doubtful.contains(page));
        }
    }
}
