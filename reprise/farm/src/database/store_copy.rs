//! Checks that a copy of the store has the farm's chunks, before the farm moves there.

use crate::api::chunk::CHUNKS_AT_ONCE;
use crate::database::chunks::Stored;
use crate::database::sql::values;
use crate::database::store::Store;
use crate::database::{Database, Error, stamps};
use crate::side_by_side::side_by_side;

impl Database {
    /// Refuses a copy that lacks a chunk, unless the store at `known` had lost it too. If that store is
    /// gone, a copy that was made after the chunk was written is taken to show such a loss.
    pub(super) fn check_copy(
        &self,
        copy: &Store,
        original: Option<&Store>,
        known: &str,
    ) -> Result<(), Error> {
        let query = "SELECT id, hash, bytes, written FROM chunks
                     WHERE id >= $1 AND expires = 0 AND length(data) = 0 ORDER BY id LIMIT $2";
        let (copied, mut lacking) = (stamps::last_use(copy)?, Vec::new());
        let mut next = Some(i64::MIN);
        while let Some(from) = next {
            let rows: Vec<(i64, String, u64, i64)> =
                self.pool.ask(|sql| sql.rows(query, values![from, 4 * CHUNKS_AT_ONCE]))?;
            next = rows.last().and_then(|row| row.0.checked_add(1));
            let checked = side_by_side(rows, |(id, hash, bytes, written)| {
                let name = Stored::read((id, hash, bytes, 0))?.name();
                let has = |store: &Store| store.size(&name).map(|size| size == Some(bytes));
                let lacks = !has(copy)? && original.map_or(Ok(copied < Some(written)), has)?;
                Ok::<_, Error>(lacks.then_some(written))
            })?;
            lacking.extend(checked.into_iter().flatten());
        }
        original.iter().try_for_each(|it| it.check())?;
        let Some(&latest) = lacking.iter().max() else { return Ok(()) };
        let (path, count) = (&copy.path, lacking.len());
        let mut why = format!(
            "its builds are in {known}, and {path} lacks {count} of their files; copy them there first"
        );
        if original.is_none() {
            let stamp = stamps::name((latest, 0));
            why += &format!(" or, if they are lost for good, make the empty file {path}/{stamp}");
        }
        Err(Error::Setup(why))
    }
}
