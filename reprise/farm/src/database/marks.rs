//! The rows by which workers check that the database still has the failures that it acknowledged.
//!
//! A worker's marks are replaced by one that is committed after they have been read, and so stands for
//! them all. A mark that has been deleted only makes its worker send some failures again.

use crate::api::{ExchangeReply, Mark};
use crate::database::sql::{Later, Sql, values};
use crate::database::transaction::Transaction;
use std::collections::BTreeSet;

/// A mark is the farm's time, followed by so many random bits. Those keep a database that has gone back
/// from making the same mark again.
const RANDOM_BITS: u32 = 21;
const RENEW_AFTER: i64 = 600_000;
const KEEP: i64 = 3_600_000;

/// Asks which of these marks the database has.
pub(super) fn ask<'a>(sql: &mut Sql, marks: impl Iterator<Item = &'a Mark>) -> Option<Later<i64>> {
    let marks = Vec::from_iter(marks.map(|mark| mark.0));
    let query = "SELECT id FROM marks WHERE id = ANY($1)";
    (!marks.is_empty()).then(|| sql.later(query, values![marks]))
}

impl Transaction<'_> {
    /// The mark that is committed with this transaction.
    pub(super) fn mark(&mut self) -> Mark {
        *self.mark.get_or_insert_with(|| {
            let id = self.now << RANDOM_BITS | fastrand::i64(0..1 << RANDOM_BITS);
            self.sql.change("INSERT INTO marks VALUES ($1)", values![id]);
            Mark(id)
        })
    }

    /// Answers the marks that a worker has `shown`, given those which this transaction has `found`.
    pub(super) fn answer_marks(&mut self, shown: &[Mark], found: &BTreeSet<i64>) -> ExchangeReply {
        let forgotten = Vec::from_iter(shown.iter().copied().filter(|it| !found.contains(&it.0)));
        let is_old = |mark: &Mark| self.now - (mark.0 >> RANDOM_BITS) > RENEW_AFTER;
        let is_due = forgotten.is_empty() && (shown.len() > 1 || shown.iter().any(is_old));
        ExchangeReply { forgotten, mark: is_due.then(|| self.mark()), ..ExchangeReply::default() }
    }

    pub(super) fn delete_old_marks(&mut self) {
        let oldest = (self.now - KEEP) << RANDOM_BITS;
        self.sql.change("DELETE FROM marks WHERE id < $1", values![oldest]);
    }
}
