//! Splitting, opening, exchanging and closing pages, as members take turns.

use super::frames::{Frame, Frames};
use super::{Member, Region, Right};
use crate::sys::PAGE;
use crate::sys::pages::{self, Access};
use std::collections::BTreeMap;
use std::ops::Range;

/// Nothing tells whether an open page is still used, so it is closed after some exchanges, its
/// *lease*. Closing and opening it cost about as much as the shortest lease. A page that is wanted
/// again that soon gets a longer one.
const LEASE_MIN: u32 = 32;
const LEASE_MAX: u32 = 8192;
/// An open page takes twice the memory.
const OPEN_PAGES_MAX: usize = 16_384;
/// Faults that step through memory open more and more pages at once.
const OPENED_BYTES_MAX: u64 = 64 * PAGE;

pub(super) struct SplitPage {
    /// By member. A private version may share its frame until it is changed.
    versions: Vec<Frame>,
    /// That of the occupant, if its version is in place. Its frame is then out of date.
    pub right: Right,
    lease: u32,
    lease_left: u32,
    closed_at_turn: Option<u64>,
}

impl SplitPage {
    pub fn version(&self, member: Member) -> Frame {
        self.versions.get(member).copied().unwrap_or_default()
    }

    pub fn set_version(&mut self, member: Member, frame: Frame, frames: &mut Frames) {
        self.versions.resize(self.versions.len().max(member + 1), Frame::ZEROS);
        frames.release(std::mem::replace(&mut self.versions[member], frame));
    }

    /// Gives a member's private version a frame to itself.
    pub fn make_own(&mut self, member: Member, frames: &mut Frames) {
        if !frames.has_one_user(self.version(member)) {
            let own = frames.take();
            pages::copy(frames.address(self.version(member)), frames.address(own));
            self.set_version(member, own, frames);
        }
    }

    /// Brings the frame of the version that is in place up to date.
    fn save(&mut self, page: u64, occupant: Option<Member>, frames: &mut Frames) {
        let Some(member) = occupant.filter(|_| self.right.access.allows_stores()) else { return };
        if self.right.segment == 0 && !frames.has_one_user(self.version(member)) {
            self.set_version(member, frames.take(), frames);
        }
        pages::copy(page, frames.address(self.version(member)));
    }
}

impl Region {
    /// Splits a common page, which must be readable. The caller must then change its protection.
    pub(super) fn split_page(&mut self, page: u64) {
        let mut it = SplitPage {
            versions: Vec::new(),
            right: Right::NONE,
            lease: LEASE_MIN,
            lease_left: 0,
            closed_at_turn: None,
        };
        let frames = &mut self.frames;
        let mut by_segment = BTreeMap::from_iter(pages::is_zero(page).then_some((0, Frame::ZEROS)));
        for (member, rights) in self.members.iter() {
            let segment = rights.at(page).0.segment;
            let frame = by_segment.get(&segment).map(|&it| frames.share(it)).unwrap_or_else(|| {
                let frame = frames.take();
                pages::copy(page, frames.address(frame));
                by_segment.insert(segment, frame);
                frame
            });
            it.set_version(member, frame, frames);
        }
        self.split.insert(page, it);
    }

    pub(super) fn save_open_pages(&mut self) {
        for page in &self.open {
            let it = self.split.get_mut(page).expect("an open page is split");
            it.save(*page, self.occupant, &mut self.frames);
        }
    }

    pub(super) fn close(&mut self, range: Range<u64>) {
        let mut changes = Vec::new();
        for page in self.open.extract_if(range, |_| true) {
            let it = self.split.get_mut(&page).expect("an open page is split");
            it.save(page, self.occupant, &mut self.frames);
            it.right = Right::NONE;
            changes.push((page..page + PAGE, Access::None));
        }
        self.real.set_all(changes);
    }

    /// Makes a member the occupant, so that it can run.
    #[inline]
    pub fn enter(&mut self, member: Member) {
        if self.is_contested() && self.occupant != Some(member) {
            self.exchange(member);
        }
        if crate::sys::debugger::is_attached() {
            self.open_all(member);
        }
    }

    /// A debugger's reads do not fault.
    #[cold]
    fn open_all(&mut self, member: Member) {
        for page in Vec::from_iter(self.split.keys().copied()) {
            let right = self.members[member].at(page).0;
            if right.access != Access::None && !self.open.contains(&page) {
                self.open_pages(member, page..page + PAGE, right);
            }
        }
    }

    fn exchange(&mut self, member: Member) {
        let earlier = self.occupant.replace(member);
        self.turns += 1;
        let (mut unwritable, mut changes) = (Vec::new(), Vec::new());
        let (mut right, mut right_ends) = (Right::NONE, 0);
        self.open.retain(|&page| {
            let it = self.split.get_mut(&page).expect("an open page is split");
            if page >= right_ends {
                (right, right_ends) = self.members[member].at(page);
            }
            let old = it.right;
            let may_have_diverged = old.segment == 0 && old.access.allows_stores();
            let is_same = earlier.is_some_and(|other| it.version(other) == it.version(member));
            if old == right && is_same && !may_have_diverged && right.access != Access::None {
                return true;
            }
            it.save(page, earlier, &mut self.frames);
            it.lease_left -= 1;
            (it.right, it.closed_at_turn) =
                if it.lease_left > 0 { (right, None) } else { (Right::NONE, Some(self.turns)) };
            let source = self.frames.address(it.version(member));
            let mut real = old.access;
            match it.right.access {
                Access::None => {}
                _ if old.access.allows_stores() => pages::copy(source, page),
                _ => {
                    unwritable.push((page, source));
                    real = Access::All;
                }
            }
            if it.right.access != real {
                changes.push((page..page + PAGE, it.right.access));
            }
            it.lease_left > 0
        });
        self.real.set_all(unwritable.iter().map(|it| (it.0..it.0 + PAGE, Access::All)).collect());
        unwritable.into_iter().for_each(|(page, source)| pages::copy(source, page));
        self.real.set_all(changes);
    }

    /// Handles a fault of the occupant. Says whether the instruction is worth another try.
    pub fn handle_fault(&mut self, address: u64) -> bool {
        let page = address / PAGE * PAGE;
        let (Some(member), Some(real)) = (self.occupant, self.real.at(page)) else { return false };
        let (right, right_ends) = self.members[member].at(page);
        if real == right.access {
            return false;
        }
        let (common, common_ends) = self.common_access(page);
        if real != common && !self.split.contains_key(&page) {
            self.settle(page..common_ends.min(page + OPENED_BYTES_MAX));
            return true;
        }
        if self.open.len() >= OPEN_PAGES_MAX {
            let open = rangemap::RangeSet::from_iter(self.open.iter().map(|&it| it..it + PAGE));
            self.close(0..u64::MAX);
            open.into_iter().for_each(pages::abandon);
        }
        let Range { start, end } = self.last_opened;
        let length = if end == page { (2 * (end - start)).min(OPENED_BYTES_MAX) } else { PAGE };
        self.last_opened = page..right_ends.min(page + length);
        self.open_pages(member, self.last_opened.clone(), right);
        true
    }

    fn open_pages(&mut self, member: Member, range: Range<u64>, right: Right) {
        self.real.set(range.clone(), Access::All);
        for page in range.clone().step_by(PAGE as usize) {
            if !self.open.insert(page) {
                continue;
            }
            match self.split.get(&page) {
                Some(it) => pages::copy(self.frames.address(it.version(member)), page),
                None => self.split_page(page),
            }
            let it = self.split.get_mut(&page).expect("it has just been split");
            let was_missed = it.closed_at_turn.is_some_and(|at| self.turns - at < LEASE_MIN.into());
            it.lease =
                if was_missed { it.lease * 4 } else { it.lease / 2 }.clamp(LEASE_MIN, LEASE_MAX);
            (it.right, it.lease_left) = (right, it.lease);
        }
        self.real.set(range, right.access);
    }
}
