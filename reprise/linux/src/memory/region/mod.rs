//! Writable addresses that several address spaces may need at once.
//!
//! Those are a region's *members*: a process and its forked relatives, or the processes whose
//! program has its static data at one fixed address. A lone member simply has the real pages. Among
//! several, each page is one of three kinds:
//!
//! - **Common.** All members have the same bytes, which stay in place. The page is read-only, unless
//!   they all really share it, so that the first store to it faults and splits it.
//! - **Split and closed.** Each member's version is in a frame, and any access faults and opens it.
//! - **Split and open.** The *occupant*, the member that ran last, has its version in place. When
//!   another member runs, the versions are exchanged by copying, with no call to the kernel.
//!
//! Programs see none of this, and those faults are no exits. So what is open may depend on anything,
//! such as tracing, without changing a run. `journal/taking-turns.md` has the other designs.

mod contents;
mod frames;
mod protections;
#[cfg(test)]
mod tests;
mod turns;

use crate::slab::Slab;
use crate::sys::PAGE;
use crate::sys::pages::{self, Access};
use frames::{Frame, Frames};
use protections::{Protections, overlap};
use rangemap::RangeMap;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use turns::SplitPage;

pub type Member = usize;

/// With more split pages than this in a range, its common pages are shut too, until they are used.
/// Otherwise the kernel would need a mapping for each gap.
const SCATTERED_PAGES_MAX: usize = 64;

/// How a member has a page.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Right {
    access: Access,
    /// Members with the same number see each other's stores. It is zero for private pages.
    segment: u64,
}

impl Right {
    const NONE: Right = Right { access: Access::None, segment: 0 };
}

#[derive(Clone, Default)]
struct Rights(RangeMap<u64, Right>);

impl Rights {
    /// The right at an address, and where it ends.
    fn at(&self, address: u64) -> (Right, u64) {
        match self.0.overlapping(address..u64::MAX).next() {
            Some((range, &right)) if range.start <= address => (right, range.end),
            later => (Right::NONE, later.map_or(u64::MAX, |it| it.0.start)),
        }
    }

    /// Says whether anything has changed.
    fn change(&mut self, mut range: Range<u64>, change: impl Fn(Right) -> Right) -> bool {
        let mut has_changed = false;
        while !range.is_empty() {
            let (old, end) = self.at(range.start);
            if change(old) != old {
                self.0.insert(range.start..end.min(range.end), change(old));
                has_changed = true;
            }
            range.start = end;
        }
        has_changed
    }
}

pub struct Region {
    /// It covers exactly the region's addresses.
    pub real: Protections,
    members: Slab<Rights>,
    count: usize,
    occupant: Option<Member>,
    split: BTreeMap<u64, SplitPage>,
    /// The split pages that are exchanged at each turn.
    open: BTreeSet<u64>,
    frames: Frames,
    turns: u64,
    segments: u64,
    last_opened: Range<u64>,
}

impl Region {
    pub fn new(room_for_frames: Range<u64>) -> Region {
        Region {
            real: Protections::default(),
            members: Slab::default(),
            count: 0,
            occupant: None,
            split: BTreeMap::new(),
            open: BTreeSet::new(),
            frames: Frames::new(room_for_frames),
            turns: 0,
            segments: 0,
            last_opened: 0..0,
        }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn has_any_of(&self, range: Range<u64>) -> bool {
        self.real.parts(range).next().is_some()
    }

    #[inline]
    fn is_contested(&self) -> bool {
        self.count > 1
    }

    /// Adds a member, which must `reset` any pages that an earlier one has not left as zeros.
    pub fn join(&mut self) -> Member {
        let first = self.members.iter().next().map(|it| it.0);
        first.map(|it| self.fork(it, [])).unwrap_or_else(|| {
            self.count = 1;
            self.members.insert(Rights::default())
        })
    }

    /// Adds a copy of a member. The two really share the pages of some ranges.
    pub fn fork(&mut self, parent: Member, shared: impl IntoIterator<Item = Range<u64>>) -> Member {
        self.frames.prepare();
        self.segments += 1;
        let (new, mut changed) = (self.segments, Vec::new());
        for range in shared {
            let share = |it: Right| if it.segment == 0 { Right { segment: new, ..it } } else { it };
            if self.members[parent].change(range.clone(), share) {
                self.close(range.clone());
                for (&page, it) in self.split.range_mut(range.clone()) {
                    if self.members[parent].at(page).0.segment == new {
                        it.make_own(parent, &mut self.frames);
                    }
                }
                changed.push(range);
            }
        }
        self.save_open_pages();
        let child = self.members.insert(self.members[parent].clone());
        for it in self.split.values_mut() {
            let frame = self.frames.share(it.version(parent));
            it.set_version(child, frame, &mut self.frames);
        }
        self.count += 1;
        let changed = if self.count == 2 { self.real.ranges() } else { changed };
        changed.into_iter().for_each(|range| self.settle(range));
        child
    }

    pub fn leave(&mut self, member: Member) {
        if self.occupant == Some(member) {
            self.save_open_pages();
            self.occupant = None;
        }
        self.split
            .values_mut()
            .for_each(|it| it.set_version(member, Frame::ZEROS, &mut self.frames));
        self.members.remove(member);
        self.count -= 1;
        let last = self.members.iter().next().map(|it| it.0);
        if let Some(last) = last.filter(|_| self.count == 1) {
            self.hand_over_to(last);
        }
    }

    /// Gives the only member that is left the real pages.
    fn hand_over_to(&mut self, member: Member) {
        self.save_open_pages();
        let split = std::mem::take(&mut self.split);
        (self.open, self.occupant) = (BTreeSet::new(), None);
        self.real.ranges().into_iter().for_each(|range| self.settle(range));
        // Nearly all of its versions are now in pages that it may store to. The rest are opened a
        // mapping at a time, since each page that is opened alone may take two more.
        let shut = self.real.parts(0..u64::MAX).filter(|(range, access)| {
            !access.allows_stores() && split.range(range.clone()).next().is_some()
        });
        let shut = Vec::from_iter(shut);
        self.real.set_all(shut.iter().map(|it| (it.0.clone(), Access::All)).collect());
        let mut zeros = rangemap::RangeSet::new();
        for (page, it) in split {
            match it.version(member) {
                Frame::ZEROS => zeros.insert(page..page + PAGE),
                frame => pages::copy(self.frames.address(frame), page),
            }
            self.frames.release(it.version(member));
        }
        zeros.into_iter().for_each(pages::clear);
        self.real.set_all(shut);
    }

    pub fn protect(&mut self, member: Member, range: Range<u64>, access: Access) {
        if self.real.at(range.start).is_none() {
            // It is a file's code, which all members have alike.
            return pages::protect(range, access);
        }
        let access = access.real();
        if self.members[member].change(range.clone(), |it| Right { access, ..it }) {
            self.close(range.clone());
            self.settle(range);
        }
    }

    /// The parts of a range that a `fork` has made shared.
    pub fn shared_parts(&self, member: Member, range: &Range<u64>) -> Vec<Range<u64>> {
        let shared = self.members[member].0.overlapping(range).filter(|it| it.1.segment != 0);
        shared.map(|it| overlap(it.0, range)).filter(|it| !it.is_empty()).collect()
    }

    pub fn is_shared_by(&self, members: [Member; 2], address: u64) -> bool {
        let [one, other] = members.map(|it| self.members[it].at(address).0.segment);
        one != 0 && one == other
    }

    /// The access that a common page can have whoever runs, and how far that holds.
    fn common_access(&self, address: u64) -> (Access, u64) {
        let rights = self.members.iter().map(|it| it.1.at(address));
        let least = rights.reduce(|(one, end), (other, other_end)| {
            let access = match (one.access, other.access) {
                _ if one == other && one.segment != 0 => one.access,
                (Access::None, _) | (_, Access::None) => Access::None,
                (Access::Code, Access::Code) => Access::Code,
                _ => Access::Read,
            };
            (Right { access, ..one }, end.min(other_end))
        });
        least.map_or((Access::None, u64::MAX), |(right, end)| (right.access, end))
    }

    /// Gives the pages of a range the real protection that their kinds call for.
    fn settle(&mut self, range: Range<u64>) {
        let (mut changes, mut at) = (Vec::new(), range.start);
        while at < range.end {
            let (access, end) = self.common_access(at);
            let end = end.min(range.end);
            let split = self.split.range(at..end);
            let is_scattered = split.clone().nth(SCATTERED_PAGES_MAX).is_some();
            let common = if is_scattered { Access::None } else { access };
            for (&page, it) in split {
                changes.extend([(at..page, common), (page..page + PAGE, it.right.access)]);
                at = page + PAGE;
            }
            changes.push((at..end, common));
            at = end;
        }
        self.real.set_all(changes);
    }

    /// Shuts every page, so that the kernel needs few mappings. They open again as they are used.
    pub fn shut_all(&mut self) {
        if self.is_contested() {
            self.close(0..u64::MAX);
            self.real.ranges().into_iter().for_each(|range| self.real.set(range, Access::None));
        }
    }
}
