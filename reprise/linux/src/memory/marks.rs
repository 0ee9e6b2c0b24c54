//! What is known of some pages until they are unmapped.

use super::Ranges;
use std::ops::Range;

#[derive(Clone, Default)]
pub(crate) struct Marks {
    /// The program has asked for `PROT_EXEC`.
    pub runnable: Ranges,
    /// It has asked for `MADV_DONTFORK`.
    pub not_inherited: Ranges,
    /// Anonymous memory that a child is to share.
    pub shared: Ranges,
    /// The simulator had no room for them, and has thrown their contents away.
    pub dropped: Ranges,
    /// They hold an io_uring's queues, or its copies of requests' arguments.
    pub rings: Ranges,
    /// The program has reserved them, but they are not its own.
    pub overhang: Ranges,
    /// AddressSanitizer has mapped them, and they get pages when they are first touched.
    pub(super) on_demand: Ranges,
    /// The program has unmapped them from the heap, which lasts until that shrinks past them.
    pub(super) holes: Ranges,
}

impl Marks {
    fn all(&mut self) -> [&mut Ranges; 8] {
        [
            &mut self.runnable,
            &mut self.not_inherited,
            &mut self.shared,
            &mut self.dropped,
            &mut self.holes,
            &mut self.rings,
            &mut self.overhang,
            &mut self.on_demand,
        ]
    }

    pub(super) fn forget(&mut self, range: &Range<u64>) {
        self.all().into_iter().for_each(|it| it.set(range.clone(), false));
    }

    /// Gives a range the marks that an address has.
    pub fn copy(&mut self, from: u64, to: &Range<u64>) {
        self.all().into_iter().for_each(|it| it.set(to.clone(), it.contains(from)));
    }
}
