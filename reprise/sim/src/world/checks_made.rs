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

    /// Each site that has held adds an entry, so that none stands in for another with its name.
    pub fn names(&self) -> BTreeSet<String> {
        let mut names = self.others.take();
        let held = self.table.iter().zip(&self.has_held).filter(|(_, has_held)| **has_held);
        for (Assertion { name, condition, .. }, _) in held {
            names.insert(name.to_string());
            let (mut term, mut places) = (format!("{name}: {condition}"), 1);
            while !names.insert(term) {
                places += 1;
                term = format!("{name}: {condition} (in {places} places)");
            }
        }
        names
    }
}
