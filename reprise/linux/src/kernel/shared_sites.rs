//! Learns through which instructions threads communicate: one stores a word, and another loads it.
//!
//! Memory that is only handed back to an allocator is stored to before it is loaded, so it does not
//! count. Nor do constants. Any store to a mapped file does, since a process that is started after a
//! crash may load it.

use super::GuestProcess;
use crate::sys::switch::Access;
use std::collections::BTreeSet;
use std::ops::Range;

/// The latest store is remembered for so many words. A word that is forgotten only delays learning.
const WORD_BITS: u32 = 15;
const RECENT_SITES: usize = 1 << 12;
const ODD: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Clone, Copy, Default)]
struct Store {
    /// More bits of the word's hash.
    tag: u32,
    thread: u32,
    site: u64,
}

pub(super) struct SharedSites {
    /// In the order in which they were found.
    pub found: Vec<u64>,
    known: BTreeSet<u64>,
    /// Some of those, which are quicker to look up.
    recent: Vec<u64>,
    stores: Vec<Store>,
    /// The accesses that stopped threads are about to make, by the number of each word.
    awaited: Vec<(u64, u32, Access)>,
    /// What the search has yet to hear of: each new site, and each that another thread has contested.
    pub news: Vec<(u64, bool)>,
}

/// Gives a word the same number in each process that shares it, and another in any other process.
pub(super) struct Numbering {
    private: u64,
    /// Each range of addresses, with what is added to them, and whether they are a file's.
    shared: Vec<(Range<u64>, u64, bool)>,
}

impl Numbering {
    pub fn of(process: &GuestProcess) -> Numbering {
        let files = process.shared_files().map(|(range, inode, offset)| {
            let shift = ((inode + 1) << 48).wrapping_add(offset).wrapping_sub(range.start);
            (range, shift, true)
        });
        let anonymous = process.memory.marks.shared.iter().map(|range| (range, 0, false));
        let private = !u64::from(process.pid) << 48;
        Numbering { private, shared: files.chain(anonymous).collect() }
    }

    /// Also says whether the word is in a file.
    #[inline]
    fn word_at(&self, address: u64) -> (u64, bool) {
        let shared = self.shared.iter().find(|it| it.0.contains(&address));
        let (shift, is_in_file) = shared.map_or((self.private, false), |it| (it.1, it.2));
        (address.wrapping_add(shift) / 8, is_in_file)
    }
}

impl SharedSites {
    pub fn new() -> SharedSites {
        SharedSites {
            found: Vec::new(),
            known: BTreeSet::new(),
            recent: vec![0; RECENT_SITES],
            stores: vec![Store::default(); 1 << WORD_BITS],
            awaited: Vec::new(),
            news: Vec::new(),
        }
    }

    #[inline]
    pub fn learn(&mut self, access: Access, thread: u32, numbering: &Numbering) {
        let (word, is_in_file) = numbering.word_at(access.address);
        if self.awaited.iter().any(|it| it.0 == word) {
            self.meet(word, access, thread);
        }
        let hash = word.wrapping_mul(ODD);
        let (place, tag) = ((hash >> (64 - WORD_BITS)) as usize, (hash >> 16) as u32 | 1);
        let latest = self.stores[place];
        if access.reads && latest.tag == tag && latest.thread != thread {
            self.add(latest.site);
            self.add(access.site);
        }
        if access.writes {
            self.stores[place] = Store { tag, thread, site: access.site };
            if is_in_file {
                self.add(access.site);
            }
        }
    }

    /// Notes that a thread has been stopped just before an access.
    pub fn await_access(&mut self, access: Access, thread: u32, numbering: &Numbering) {
        self.awaited.retain(|it| it.1 != thread);
        self.awaited.push((numbering.word_at(access.address).0, thread, access));
    }

    #[cold]
    fn meet(&mut self, word: u64, access: Access, thread: u32) {
        self.awaited.retain(|&(awaited_word, stopped, awaited)| {
            let is_contested =
                awaited_word == word && stopped != thread && (awaited.writes || access.writes);
            self.news.extend(is_contested.then_some((awaited.site, true)));
            !is_contested && stopped != thread
        });
    }

    #[inline]
    pub fn add(&mut self, site: u64) {
        let recent = &mut self.recent[site as usize % RECENT_SITES];
        if std::mem::replace(recent, site) != site && self.known.insert(site) {
            self.found.push(site);
            self.news.push((site, false));
        }
    }
}
