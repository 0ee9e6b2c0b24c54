//! Tells a database that a copy of it uses the same store, as when a backup has been restored.
//!
//! Each database keeps leaving *stamps* in the store, and remembers its own. One that it does not know
//! was left by a copy, after the two had parted. So that copy may need any chunk that is older than the
//! stamp, and knows of none of this database's that is younger. See journal/copies-of-a-database.md.

use crate::database::sql::values;
use crate::database::store::Store;
use crate::database::{Database, Error, read};

const FOLDER: &str = "stamps";
/// A coordinator leaves one this often, and after each new campaign.
const EVERY: i64 = 60_000;
/// A listing may miss both the stamp that is being added and the one that is being deleted.
const KEPT_IN_STORE: usize = 16;
/// A frozen coordinator may write its stamp this late without that passing for a copy's.
const REMEMBERED: i64 = 24 * 3_600_000;

/// The farm's time, and a random number.
type Stamp = (i64, i64);

fn name((at, nonce): Stamp) -> String {
    format!("{FOLDER}/{at}-{nonce}")
}

fn parse(file: &str) -> Option<Stamp> {
    let (at, nonce) = file.split_once('-')?;
    at.parse().ok().zip(nonce.parse().ok())
}

impl Database {
    /// Leaves a stamp if one is due, and deletes this database's oldest.
    pub(super) fn stamp(&self, store: &Store) -> Result<(), Error> {
        let (farm, now) = self.pool.read(read::farm)?;
        let period = (farm.campaigns, now / EVERY);
        let stamped = || store.stamped.lock().expect("nothing panics over it");
        if *stamped() == period {
            return Ok(());
        }
        store.check()?;
        let stamp = self.transaction_on(&[], |tx| {
            let nonce = fastrand::i64(0..);
            tx.sql.change("INSERT INTO stamps VALUES ($1, $2)", values![tx.now, nonce]);
            Ok((tx.now, nonce))
        })?;
        store.put(&name(stamp), Vec::new())?;
        *stamped() = period;

        let (own, _) = self.stamps(store)?;
        for &stamp in &own[..own.len().saturating_sub(KEPT_IN_STORE)] {
            store.delete(&name(stamp))?;
            let forget = "DELETE FROM stamps WHERE at < $1";
            self.pool.ask(|sql| sql.rows::<i64>(forget, values![stamp.0 - REMEMBERED]))?;
        }
        Ok(())
    }

    /// A copy of the database may need the chunks that were written up to this time, if there is one.
    pub(super) fn shared_until(&self, store: &Store) -> Result<Option<i64>, Error> {
        Ok(self.stamps(store)?.1.last().map(|&(at, _)| at))
    }

    /// Those in the store that are its own, and the others, both in order.
    fn stamps(&self, store: &Store) -> Result<(Vec<Stamp>, Vec<Stamp>), Error> {
        // A stamp's row comes before it, so the store is read first.
        let mut all = Vec::from_iter(store.list(FOLDER)?.iter().filter_map(|it| parse(it)));
        all.sort_unstable();
        let times = Vec::from_iter(all.iter().map(|&(at, _)| at));
        let query = "SELECT at, nonce FROM stamps WHERE at = ANY($1)";
        let own: Vec<Stamp> = self.pool.ask(|sql| sql.rows(query, values![times]))?;
        Ok(all.into_iter().partition(|it| own.contains(it)))
    }
}
