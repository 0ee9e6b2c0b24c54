//! Reading and writing a member's pages for the simulator. The member need not be the occupant.

use super::frames::Frame;
use super::{Member, Region, Right};
use crate::sys::PAGE;
use crate::sys::pages::{self, Access};
use rangemap::RangeSet;
use std::ops::Range;

/// Cuts some bytes at the edges of pages. Gives each part's address, and its place among the bytes.
fn by_page(address: u64, length: usize) -> impl Iterator<Item = (u64, Range<usize>)> {
    let end = address + length as u64;
    (address / PAGE * PAGE..end).step_by(PAGE as usize).map(move |page| {
        let start = page.max(address);
        (start, (start - address) as usize..(end.min(page + PAGE) - address) as usize)
    })
}

fn each_page(ranges: Vec<Range<u64>>) -> impl Iterator<Item = u64> {
    ranges.into_iter().flat_map(|it| it.step_by(PAGE as usize))
}

impl Region {
    /// Where a member's version of a page is, if the page is split.
    fn place_of_version(&self, member: Member, page: u64) -> Option<u64> {
        let it = self.split.get(&page)?;
        let has_it = |occupant| {
            occupant == member
                || it.right.segment != 0 && it.version(occupant) == it.version(member)
        };
        let is_in_place = it.right.access != Access::None && self.occupant.is_some_and(has_it);
        Some(if is_in_place { page } else { self.frames.address(it.version(member)) })
    }

    /// Does something while the real pages of a range allow at least some access.
    fn with_access<T>(&self, bytes: Range<u64>, access: Access, act: impl FnOnce() -> T) -> T {
        let range = bytes.start / PAGE * PAGE..bytes.end.next_multiple_of(PAGE);
        let is_lacking =
            |it: Access| it == Access::None || access.allows_stores() && !it.allows_stores();
        let lacking = Vec::from_iter(self.real.parts(range).filter(|it| is_lacking(it.1)));
        lacking.iter().for_each(|it| pages::protect(it.0.clone(), access));
        let result = act();
        lacking.into_iter().for_each(|(part, usual)| pages::protect(part, usual));
        result
    }

    /// The member must be allowed to read these bytes.
    #[inline]
    pub fn read(&self, member: Member, address: u64, buffer: &mut [u8]) {
        if self.is_contested() {
            self.read_versions(member, address, buffer);
        } else {
            pages::read(address, buffer);
        }
    }

    fn read_versions(&self, member: Member, address: u64, buffer: &mut [u8]) {
        for (at, part) in by_page(address, buffer.len()) {
            let part = &mut buffer[part];
            match self.place_of_version(member, at / PAGE * PAGE) {
                Some(place) => pages::read(place + at % PAGE, part),
                None => self.with_access(at..at + 1, Access::Read, || pages::read(at, part)),
            }
        }
    }

    /// Whether a page that the member may read has these bytes.
    pub fn holds(&self, member: Member, page: u64, bytes: &[u8; PAGE as usize]) -> bool {
        match self.place_of_version(member, page) {
            Some(place) => pages::holds(place, bytes),
            None => self.with_access(page..page + PAGE, Access::Read, || pages::holds(page, bytes)),
        }
    }

    /// `is_protected` says whether the member itself may be unable to store to some of the bytes.
    #[inline]
    pub fn write(&mut self, member: Member, address: u64, bytes: &[u8], is_protected: bool) {
        if self.is_contested() {
            self.write_versions(member, address, bytes);
        } else if is_protected {
            let range = address..address + bytes.len() as u64;
            self.with_access(range, Access::All, || pages::write(address, bytes));
        } else {
            pages::write(address, bytes);
        }
    }

    fn write_versions(&mut self, member: Member, address: u64, bytes: &[u8]) {
        let is_writable = |it: &Region, page| it.real.at(page).is_some_and(Access::allows_stores);
        let touched = by_page(address, bytes.len()).map(|it| it.0 / PAGE * PAGE);
        let common = touched.filter(|it| !self.split.contains_key(it) && !is_writable(self, *it));
        for run in RangeSet::from_iter(common.map(|it| it..it + PAGE)) {
            self.real.set(run.clone(), Access::Read);
            run.clone().step_by(PAGE as usize).for_each(|page| self.split_page(page));
            self.real.set(run, Access::None);
        }
        for (at, part) in by_page(address, bytes.len()) {
            let page = at / PAGE * PAGE;
            let mut place = self.place_of_version(member, page).unwrap_or(page);
            if place != page || !is_writable(self, page) {
                if place == page {
                    self.close(page..page + PAGE);
                }
                let it = self.split.get_mut(&page).expect("it has just been split");
                if self.members[member].at(page).0.segment == 0 {
                    it.make_own(member, &mut self.frames);
                }
                place = self.frames.address(it.version(member));
            }
            pages::write(place + at % PAGE, &bytes[part]);
        }
    }

    /// The runs of a member's readable pages that are not all zeros, in order.
    pub fn not_zero(&self, member: Member, range: Range<u64>) -> Vec<Range<u64>> {
        if !self.is_contested() || range.is_empty() {
            return pages::not_zero(range);
        }
        let in_place =
            self.with_access(range.clone(), Access::Read, || pages::not_zero(range.clone()));
        let mut found = RangeSet::from_iter(in_place);
        for (&page, _) in self.split.range(range) {
            if self.place_of_version(member, page).is_some_and(pages::is_zero) {
                found.remove(page..page + PAGE);
            } else {
                found.insert(page..page + PAGE);
            }
        }
        found.into_iter().collect()
    }

    /// At least the bytes of [`Region::not_zero`], for any member. It reads no page.
    pub fn bytes_held_at_most(&self, range: Range<u64>) -> u64 {
        pages::resident_bytes(range.clone()) + self.split.range(range).count() as u64 * PAGE
    }

    /// Gives a member private pages that hold some bytes, and then zeros. `clear` zeroes real pages.
    pub fn reset(
        &mut self,
        member: Member,
        range: Range<u64>,
        bytes: &[u8],
        access: Access,
        clear: fn(Range<u64>),
    ) {
        if range.is_empty() {
            return;
        }
        self.members[member].change(range.clone(), |_| Right { access: access.real(), segment: 0 });
        if self.is_contested() {
            self.reset_versions(member, range.clone(), bytes);
        } else {
            self.real.set(range.clone(), Access::All);
            let zeros = range.start + bytes.len() as u64 / PAGE * PAGE..range.end;
            Some(zeros).filter(|it| !it.is_empty()).into_iter().for_each(clear);
            pages::write(range.start, bytes);
        }
        self.settle(range);
    }

    fn reset_versions(&mut self, member: Member, range: Range<u64>, bytes: &[u8]) {
        let given = range.start..range.start + (bytes.len() as u64).next_multiple_of(PAGE);
        let wanted = |page: u64| {
            let (mut wanted, rest) = ([0; PAGE as usize], &bytes[(page - range.start) as usize..]);
            let length = rest.len().min(wanted.len());
            wanted[..length].copy_from_slice(&rest[..length]);
            wanted
        };
        let differs = |&page: &u64| !pages::holds(page, &wanted(page));
        self.close(range.clone());
        self.real.set(range.clone(), Access::Read);
        let differing = given.clone().step_by(PAGE as usize).filter(differs);
        for page in differing.chain(each_page(pages::not_zero(given.end..range.end))) {
            if !self.split.contains_key(&page) {
                self.split_page(page);
            }
        }
        for (&page, it) in self.split.range_mut(range.clone()) {
            let frame = if given.contains(&page) { self.frames.take() } else { Frame::ZEROS };
            if frame != Frame::ZEROS {
                pages::write(self.frames.address(frame), &wanted(page));
            }
            it.set_version(member, frame, &mut self.frames);
        }
    }
}
