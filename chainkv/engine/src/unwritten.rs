//! A write buffer for the pages of a large checkpoint.
//!
//! redb writes its pages in no useful order, under locks that readers need, and on any thread,
//! including the event loop's. They are buffered here, and the checkpoint's job writes them later,
//! in order.

use crate::layout::{PAGE_BYTES, page_offset};
use crate::pages::lock;
use reprise_host::{DiskError, File};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

#[derive(Default)]
pub struct Unwritten(Mutex<BTreeMap<u64, Arc<[u8]>>>);

impl Unwritten {
    pub fn bytes(&self) -> usize {
        lock(&self.0).len() * PAGE_BYTES
    }

    pub fn get(&self, page: u64) -> Option<Arc<[u8]>> {
        lock(&self.0).get(&page).cloned()
    }

    pub fn put(&self, page: u64, bytes: &[u8]) {
        lock(&self.0).insert(page, bytes.into());
    }

    /// Writes the first pages, up to this many bytes. They stay readable here until the file has
    /// them.
    pub fn write_some(&self, file: &dyn File, limit: usize) -> Result<(), DiskError> {
        let first = |all: &BTreeMap<u64, Arc<[u8]>>| -> Vec<_> {
            all.iter().take(limit / PAGE_BYTES).map(|(&page, it)| (page, it.clone())).collect()
        };
        let pages = first(&lock(&self.0));
        // The kernel merges neighbours. Given a long write, it would cache them as one from then
        // on.
        for (page, bytes) in &pages {
            file.write(page_offset(*page), bytes)?;
        }
        let mut all = lock(&self.0);
        for (page, written) in &pages {
            if Arc::ptr_eq(&all[page], written) {
                all.remove(page);
            }
        }
        Ok(())
    }
}
