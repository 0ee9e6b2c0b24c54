//! The answer to a query that has only been queued.

use super::{Columns, Row};
use crate::database::Error;
use std::cell::Cell;
use std::marker::PhantomData;
use std::rc::Rc;

pub(super) type Slot = Rc<Cell<Option<Vec<Row>>>>;

pub(crate) struct Later<T> {
    query: &'static str,
    slot: Slot,
    columns: PhantomData<T>,
}

impl<T: Columns> Later<T> {
    pub(super) fn new(query: &'static str) -> (Later<T>, Slot) {
        let slot = Slot::default();
        (Later { query, slot: Rc::clone(&slot), columns: PhantomData }, slot)
    }

    pub fn rows(self) -> Result<Vec<T>, Error> {
        self.slot.take().expect("the query has been sent").into_iter().map(T::read_row).collect()
    }

    pub fn one(self) -> Result<T, Error> {
        let query = self.query;
        self.rows()?.pop().ok_or_else(|| Error::Inconsistent(format!("no row for {query}")))
    }
}
