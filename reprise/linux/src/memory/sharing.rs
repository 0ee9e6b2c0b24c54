//! Anonymous memory that a process shares with those that it has forked.
//!
//! Only one process runs at a time, so each such page exists once, as an ordinary private page, and
//! is moved to whichever process is put in place. The others have zeros there while they are parked.
//! Relatives have it at the same address.

use super::AddressSpace;
use super::arena::{LENT, SpaceId};
use super::ranges::Ranges;
use crate::sys::pages::{self, Access};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

/// The pages that one `fork` made shared, as each address space sees them.
pub(super) type Segment = Rc<RefCell<BTreeMap<SpaceId, View>>>;

pub(super) struct View {
    mapped: Ranges,
    /// Those of its pages whose contents it has. Exactly one view holds each mapped page.
    held: Ranges,
}

/// Moves pages, and leaves zeros behind, since an address space must have no real holes.
fn hand_over(from: u64, to: u64, length: u64) {
    pages::relocate(from..from + length, to);
    pages::map(from..from + length, Access::All, None);
}

impl AddressSpace {
    /// The pages that a child is to share. Code is left out, since one process could change it
    /// after it had been searched for another. So are the addresses outside the slot.
    pub(super) fn pages_to_share(&self) -> Ranges {
        self.marks.shared.without(&self.marks.runnable).without(&Ranges::from_iter([LENT]))
    }

    pub fn can_share_all(&self) -> bool {
        self.marks.shared.without(&self.pages_to_share()).is_empty()
    }

    /// Gives a new child its views, and returns its segments.
    pub(super) fn share_with(&mut self, child: SpaceId) -> Vec<Segment> {
        let unshared = |rest: Ranges, it: &Segment| rest.without(&it.borrow()[&self.id].mapped);
        let fresh = self.segments.iter().fold(self.pages_to_share(), unshared);
        if !fresh.is_empty() {
            let view = View { mapped: fresh.clone(), held: fresh };
            self.segments.push(Rc::new(RefCell::new([(self.id, view)].into())));
        }
        for segment in &self.segments {
            let mapped = segment.borrow()[&self.id].mapped.clone();
            segment.borrow_mut().insert(child, View { mapped, held: Ranges::default() });
        }
        self.segments.clone()
    }

    /// Takes the shared pages from the relatives that hold them, now that those are parked.
    pub(super) fn fetch_shared_pages(&self) {
        for segment in &self.segments {
            let mut views = segment.borrow_mut();
            let View { mapped, .. } = views.remove(&self.id).expect("it has a view");
            for (&other, view) in views.iter_mut() {
                for part in view.held.take(&mapped) {
                    let parked = self.arena.parked_address(other, part.start);
                    hand_over(parked, part.start, part.end - part.start);
                    self.restore_protection(part);
                }
            }
            views.insert(self.id, View { held: mapped.clone(), mapped });
        }
    }

    /// Leaves the shared pages of a range to the relatives that still map them, and gets zeros.
    pub(super) fn stop_sharing(&mut self, range: &Range<u64>) {
        for segment in &self.segments {
            if !segment.borrow()[&self.id].mapped.overlaps(range) {
                continue;
            }
            self.activate();
            let mut views = segment.borrow_mut();
            let View { mut mapped, mut held } = views.remove(&self.id).expect("it has a view");
            let given_up = mapped.take(&Ranges::from_iter([range.clone()]));
            held = held.without(&mapped);
            for (&other, view) in views.iter_mut() {
                for part in held.take(&view.mapped) {
                    pages::relocate(part.clone(), self.arena.parked_address(other, part.start));
                    view.held.set(part, true);
                }
            }
            for part in given_up {
                pages::map(part.clone(), Access::All, None);
                self.restore_protection(part);
            }
            views.insert(self.id, View { held: mapped.clone(), mapped });
        }
        for unused in self.segments.extract_if(.., |it| it.borrow()[&self.id].mapped.is_empty()) {
            unused.borrow_mut().remove(&self.id);
        }
    }

    fn restore_protection(&self, range: Range<u64>) {
        pages::protect(range.clone(), Access::All);
        self.protected_pages(range).for_each(|(part, access)| pages::protect(part, access));
    }

    /// Whether a `fork` has shared some of these pages.
    pub fn has_shared(&self, range: &Range<u64>) -> bool {
        self.segments.iter().any(|it| it.borrow()[&self.id].mapped.overlaps(range))
    }

    /// Whether two address spaces have the very same page at an address.
    pub fn shares_page_with(&self, other: &AddressSpace, address: u64) -> bool {
        self.segments.iter().any(|segment| {
            let maps = |id| segment.borrow().get(id).is_some_and(|it| it.mapped.contains(address));
            maps(&self.id) && maps(&other.id)
        })
    }
}
