//! Learns through which instructions threads communicate: one stores a word, and another loads it.
//!
//! Constants do not count. Any store to a mapped file does, since a process that is started after a
//! crash may load it.
//!
//! Threads that each store to a word before they load it communicate only when they race. In static
//! data their sites count too. Elsewhere, memory that an allocator has handed from one thread to
//! another looks the same, so those sites are only *suspects*.

use super::GuestProcess;
use crate::memory::AddressSpace;
use crate::sys::switch::Access;
use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};

/// The latest store is remembered for so many words. A word that is forgotten only delays learning.
const WORD_BITS: u32 = 15;
const RECENT_SITES: usize = 1 << 12;
const ODD: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Clone, Copy, Default)]
struct Store {
    /// More bits of the word's hash.
    tag: u32,
    writers: Writers,
    thread: u32,
    site: u64,
}

/// Which threads have stored to a word.
#[derive(Clone, Copy, Default)]
enum Writers {
    #[default]
    One,
    Several,
    SeveralInStaticData,
}

pub(super) struct Sites {
    /// In the order in which they were found.
    pub all: Vec<u64>,
    known: BTreeSet<u64>,
    /// Some of those, which are quicker to look up.
    recent: Vec<u64>,
}

impl Sites {
    fn new() -> Sites {
        Sites { all: Vec::new(), known: BTreeSet::new(), recent: vec![0; RECENT_SITES] }
    }

    /// Says whether it is new.
    #[inline]
    fn insert(&mut self, site: u64) -> bool {
        let recent = &mut self.recent[site as usize % RECENT_SITES];
        let is_new = std::mem::replace(recent, site) != site && self.known.insert(site);
        self.all.extend(is_new.then_some(site));
        is_new
    }
}

pub(super) struct SharedSites {
    pub found: Sites,
    pub suspects: Sites,
    stores: Vec<Store>,
    /// The accesses that stopped threads are about to make, each after the numbers of its words.
    awaited: Vec<(RangeInclusive<u64>, u32, Access)>,
    /// What the search has yet to hear of: each new site, and each that another thread has contested.
    pub news: Vec<(u64, bool)>,
}

/// Gives a word the same number in each process that shares it, and another in any other process.
pub(super) struct Numbering<'a> {
    memory: &'a AddressSpace,
    private: u64,
    /// Each range of addresses, with what is added to them, and whether they are a file's.
    shared: Vec<(Range<u64>, u64, bool)>,
}

impl Numbering<'_> {
    pub fn of(process: &GuestProcess) -> Numbering<'_> {
        let files = process.shared_files().map(|(range, inode, offset)| {
            let shift = ((inode + 1) << 48).wrapping_add(offset).wrapping_sub(range.start);
            (range, shift, true)
        });
        let anonymous = process.memory.marks.shared.iter().map(|range| (range, 0, false));
        let private = !u64::from(process.pid) << 48;
        Numbering { memory: &process.memory, private, shared: files.chain(anonymous).collect() }
    }

    /// Also says whether the words are in a file.
    #[inline]
    fn words_of(&self, Access { address, width, .. }: Access) -> (RangeInclusive<u64>, bool) {
        let shared = self.shared.iter().find(|it| it.0.contains(&address));
        let (shift, is_in_file) = shared.map_or((self.private, false), |it| (it.1, it.2));
        let first = address.wrapping_add(shift);
        (first / 8..=first.saturating_add(u64::from(width) - 1) / 8, is_in_file)
    }
}

impl SharedSites {
    pub fn new() -> SharedSites {
        SharedSites {
            found: Sites::new(),
            suspects: Sites::new(),
            stores: vec![Store::default(); 1 << WORD_BITS],
            awaited: Vec::new(),
            news: Vec::new(),
        }
    }

    #[inline]
    pub fn learn(&mut self, access: Access, thread: u32, numbering: &Numbering) {
        let (words, is_in_file) = numbering.words_of(access);
        for word in words {
            self.learn_word(word, access, thread, numbering.memory);
        }
        if access.writes && is_in_file {
            self.add(access.site);
        }
    }

    #[inline]
    fn learn_word(&mut self, word: u64, access: Access, thread: u32, memory: &AddressSpace) {
        if self.awaited.iter().any(|it| it.0.contains(&word)) {
            self.meet(word, access, thread);
        }
        let hash = word.wrapping_mul(ODD);
        let (place, tag) = ((hash >> (64 - WORD_BITS)) as usize, (hash >> 16) as u32 | 1);
        let (latest, mut writers) = (self.stores[place], Writers::One);
        if latest.tag == tag {
            writers = latest.writers;
            if latest.thread != thread && access.reads {
                self.add(latest.site);
                self.add(access.site);
            } else if latest.thread != thread {
                let is_static = memory.module_at(access.address).is_some();
                writers = if is_static { Writers::SeveralInStaticData } else { Writers::Several };
                self.note_use(latest.site, writers);
            }
            self.note_use(access.site, writers);
        }
        if access.writes {
            self.stores[place] = Store { tag, writers, thread, site: access.site };
        }
    }

    #[inline]
    fn note_use(&mut self, site: u64, writers: Writers) {
        match writers {
            Writers::One => {}
            Writers::Several => _ = self.suspects.insert(site),
            Writers::SeveralInStaticData => self.add(site),
        }
    }

    /// Notes that a thread has been stopped just before an access.
    pub fn await_access(&mut self, access: Access, thread: u32, numbering: &Numbering) {
        self.awaited.retain(|it| it.1 != thread);
        self.awaited.push((numbering.words_of(access).0, thread, access));
    }

    #[cold]
    fn meet(&mut self, word: u64, access: Access, thread: u32) {
        let mut contested = Vec::new();
        self.awaited.retain(|(words, stopped, awaited)| {
            let is_contested =
                words.contains(&word) && *stopped != thread && (awaited.writes || access.writes);
            contested.extend(is_contested.then_some(awaited.site));
            !is_contested && *stopped != thread
        });
        for site in contested {
            self.add(site);
            self.news.push((site, true));
        }
    }

    #[inline]
    pub fn add(&mut self, site: u64) {
        if self.found.insert(site) {
            self.news.push((site, false));
        }
    }
}
