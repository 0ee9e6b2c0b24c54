//! Which checks a run has made, so that `verify` can tell a fix from a check that is no longer made.

use reprise_host::private::{ASSERTIONS, Assertion};
use std::cell::RefCell;
use std::collections::BTreeSet;

pub(crate) struct ChecksMade {
    /// The linker's table, which costs a check each time that it is asked for.
    table: &'static [Assertion],
    has_held: Vec<bool>,
    others: RefCell<BTreeSet<String>>,
}

impl ChecksMade {
    pub fn new() -> ChecksMade {
        let has_held = vec![false; ASSERTIONS.len()];
        ChecksMade { table: &ASSERTIONS, has_held, others: RefCell::default() }
    }

    #[inline]
    pub fn add_assertion(&mut self, assertion: &'static Assertion) {
        self.has_held[self.table.element_offset(assertion).expect("it is listed")] = true;
    }

    pub fn add(&self, name: &str) {
        self.others.borrow_mut().insert(name.into());
    }

    pub fn names(&self) -> BTreeSet<String> {
        let held = self.table.iter().zip(&self.has_held).filter(|(_, has_held)| **has_held);
        held.map(|(it, _)| it.name.into()).chain(self.others.take()).collect()
    }
}
