//! Executing commands on what is in memory, to learn what else they need. Nothing is changed.

use super::key::Key;
use super::table::Table;
use crate::command::Keyspace;
use crate::engine::StorageError;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::cell::RefCell;

/// Takes a key that is not in memory for a missing one, and notes it.
pub(super) struct Trial<'a> {
    table: &'a Table,
    written: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    /// In order, each with how much of its value was wanted.
    pub(super) missed: RefCell<Vec<(Key, usize)>>,
}

impl Trial<'_> {
    pub(super) fn of(table: &Table) -> Trial<'_> {
        Trial { table, written: BTreeMap::new(), missed: RefCell::default() }
    }
}

impl Keyspace for Trial<'_> {
    fn get<T>(
        &self,
        key: &[u8],
        bytes: usize,
        look: impl FnOnce(Option<&[u8]>) -> T,
    ) -> Result<T, StorageError> {
        let written = self.written.get(key).map(Option::as_deref);
        Ok(look(written.or_else(|| self.table.in_memory(key, bytes)).unwrap_or_else(|| {
            self.missed.borrow_mut().push((Key::new(key).into_owned(), bytes));
            None
        })))
    }

    fn put(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.written.insert(key.into(), value.map(Vec::from));
    }

    fn has_missed(&self) -> bool {
        !self.missed.borrow().is_empty()
    }
}
