//! Each campaign's line coverage. It has no bearing on a verdict.

use crate::api::{FarmId, Lines, Role, TokenInfo};
use crate::database::sql::{Packed, values};
use crate::database::{Database, Error, read};

impl Database {
    /// Keeps a campaign's line coverage, in place of any earlier.
    pub fn store_lines(&self, caller: &TokenInfo, id: FarmId, lines: &Lines) -> Result<(), Error> {
        lines.check().map_err(Error::Invalid)?;
        self.transaction_on(&[id], |tx| {
            let owner = read::progress(tx.sql, id)?.owner;
            if owner != caller.name && caller.role != Role::Admin {
                return Err(Error::Forbidden(format!("only {owner} or an admin may add to {id}")));
            }
            tx.sql.change(
                "INSERT INTO line_coverage VALUES ($1, $2) ON CONFLICT (campaign) DO UPDATE SET lines = $2",
                values![id, Packed(lines)],
            );
            Ok(())
        })
    }

    /// A campaign's line coverage, if its submitter has sent that.
    pub fn lines(&self, id: FarmId) -> Result<Option<Lines>, Error> {
        let query = "SELECT lines FROM line_coverage WHERE campaign = $1";
        Ok(self.pool.ask(|sql| sql.maybe(query, values![id]))?.map(|Packed(lines)| lines))
    }
}
