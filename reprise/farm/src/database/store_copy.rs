//! Checks that a copy of the store has the farm's chunks, before the farm moves there.

use crate::api::chunk::CHUNKS_AT_ONCE;
use crate::database::chunks::Stored;
use crate::database::sql::{Sql, values};
use crate::database::store::Store;
use crate::database::{Database, Error};
use crate::side_by_side::side_by_side;

/// Changes with the chunks that the store must have.
pub(super) fn fingerprint(sql: &mut Sql) -> Result<(i64, i64, i64), Error> {
    let query = "SELECT count(*), CAST(coalesce(sum(chunk % 1000000007), 0) AS BIGINT),
                     (SELECT count(*) FROM chunks WHERE length(data) > 0) FROM parts";
    sql.one(query, values![])
}

impl Database {
    /// Refuses a copy that lacks a part of a build or a corpus, unless the store at `known` lacks it too.
    pub(super) fn check_copy(
        &self,
        copy: &Store,
        original: Option<&Store>,
        known: &str,
    ) -> Result<(), Error> {
        let query = "SELECT id, hash, bytes, written FROM chunks
                     WHERE id >= $1 AND length(data) = 0
                         AND EXISTS (SELECT 1 FROM parts WHERE chunk = chunks.id AND chunk >= $1)
                     ORDER BY id LIMIT $2";
        let (outlived_until, mut lacking) = (self.outlived_until(copy)?, Vec::new());
        let mut next = Some(i64::MIN);
        while let Some(from) = next {
            let rows: Vec<(i64, String, u64, i64)> =
                self.pool.ask(|sql| sql.rows(query, values![from, 4 * CHUNKS_AT_ONCE]))?;
            next = rows.last().and_then(|row| row.0.checked_add(1));
            let checked = side_by_side(rows, |(id, hash, bytes, written)| {
                let name = Stored::read((id, hash, bytes, 0))?.name();
                let has = |store: &Store| store.size(&name).map(|size| size == Some(bytes));
                let lacks = !has(copy)?
                    && match original {
                        Some(original) => has(original)?,
                        // If this database is a backup, the farm went on collecting chunks after it.
                        None => outlived_until < Some(written) || self.is_of_a_finding(id)?,
                    };
                Ok::<_, Error>(lacks.then_some(id))
            })?;
            lacking.extend(checked.into_iter().flatten());
        }
        original.iter().try_for_each(|it| it.check())?;
        // It names these very chunks, so it excuses no later loss.
        let waiver = format!("lost-{:016x}", lacking.iter().fold(0, |all, id| all ^ id));
        if lacking.is_empty() || (original.is_none() && copy.size(&waiver)?.is_some()) {
            return Ok(());
        }
        let (path, count) = (&copy.path, lacking.len());
        let mut why = format!(
            "its builds are in {known}, and {path} lacks {count} of their files; copy them there first"
        );
        if original.is_none() {
            why += &format!(" or, if they are lost for good, make the empty file {path}/{waiver}");
        }
        Err(Error::Setup(why))
    }

    fn is_of_a_finding(&self, chunk: i64) -> Result<bool, Error> {
        let query = "SELECT campaign FROM parts JOIN campaigns ON build = object
                     JOIN findings ON campaign = campaigns.id
                     WHERE chunk = $1 AND campaigns.system <> '' LIMIT 1";
        Ok(self.pool.ask(|sql| sql.maybe::<i64>(query, values![chunk]))?.is_some())
    }
}
