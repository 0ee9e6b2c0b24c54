//! Queries whose cost does not depend on PostgreSQL's statistics.
//!
//! A campaign that is newer than those is taken to have one row in each table, though it may have a
//! million. Any index that begins with the campaign then seems as good as the right one, and filtering
//! its rows seems cheaper than looking up a list. So a query of such a table:
//!
//! - takes a list as `FROM EACH($1)`, and looks up each `value` in a scalar subquery;
//! - names its index, if there are two, by an `ORDER BY` that only that one gives;
//! - compares that column with `BETWEEN`, since an equality would cancel the order.

use super::{Columns, Later, Sql, Value, values};
use crate::database::Error;

impl Sql {
    /// As [`Sql::later`], but the index must be one that gives the query's order. It needs a transaction.
    pub fn later_by_key<T: Columns>(&mut self, text: &'static str, values: Vec<Value>) -> Later<T> {
        self.change(
            "SELECT 1 /* not in SQLite */, set_config('enable_sort', 'off', true)",
            values![],
        );
        let later = self.later(text, values);
        self.change(
            "SELECT 1 /* not in SQLite */, set_config('enable_sort', 'on', true)",
            values![],
        );
        later
    }

    /// The same for [`Sql::rows`].
    pub fn rows_by_key<T: Columns>(
        &mut self,
        text: &'static str,
        values: Vec<Value>,
    ) -> Result<Vec<T>, Error> {
        let later = self.later_by_key(text, values);
        self.flush()?;
        later.rows()
    }
}
