//! Tells a database that a copy of it uses the same store, as when a backup has been restored.
//!
//! Each database keeps leaving *stamps* in the store, and remembers its own. Any other is a copy's, which
//! may need each chunk that is older than the stamp, and knows of none of this database's that is younger.
//! A stamp's name also depends on where the database is kept. So a copy does not inherit the original's,
//! and spares its chunks even if it never runs again. See journal/copies-of-a-database.md.

use crate::api::digest;
use crate::database::sql::values;
use crate::database::store::Store;
use crate::database::{Database, Error, read};

const FOLDER: &str = "stamps";
/// A coordinator leaves one this often, and after each new campaign.
const EVERY: i64 = 60_000;
/// A chunk is written only if no stamp is due, so no later than this after one.
const COVERS: i64 = 2 * EVERY;
/// A listing may miss both the stamp that is being added and the one that is being deleted.
const KEPT_IN_STORE: usize = 16;
/// A frozen coordinator may write its stamp this late without that passing for a copy's.
const REMEMBERED: i64 = 24 * 3_600_000;

/// The farm's time, and a random number.
type Stamp = (i64, i64);

/// Those in the store, each kind in order.
#[derive(Default)]
struct Stamps {
    own: Vec<Stamp>,
    /// Left before this database was copied from another, or before what looks the same: a restart of its
    /// server, or an upgrade from a version that named no home.
    inherited: Vec<Stamp>,
    /// Left by another after the two had parted.
    unknown: Vec<Stamp>,
}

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
        let home = self.home(store)?;
        let stamp = self.transaction_on(&[], |tx| {
            let nonce = fastrand::i64(0..);
            tx.sql.change("INSERT INTO stamps VALUES ($1, $2)", values![tx.now, nonce]);
            Ok((tx.now, nonce ^ home))
        })?;
        store.put(&name(stamp), Vec::new())?;
        *stamped() = period;

        let Stamps { own, inherited, .. } = self.stamps(store)?;
        // These stay in the store, and without their rows would pass for a copy's that has gone on.
        let kept = Vec::from_iter(inherited.iter().map(|&(at, _)| at));
        for &stamp in &own[..own.len().saturating_sub(KEPT_IN_STORE)] {
            store.delete(&name(stamp))?;
            let forget = "DELETE FROM stamps WHERE NOT (at = ANY($1)) AND at < $2";
            self.pool
                .ask(|sql| sql.rows::<i64>(forget, values![kept.clone(), stamp.0 - REMEMBERED]))?;
        }
        Ok(())
    }

    /// A copy of the database may need the chunks that were written up to this time, if there is one.
    pub(super) fn shared_until(&self, store: &Store) -> Result<Option<i64>, Error> {
        let Stamps { inherited, unknown, .. } = self.stamps(store)?;
        Ok(inherited.last().max(unknown.last()).map(|(at, _)| at + COVERS))
    }

    /// A copy of the database has gone on until this time, if one has.
    pub(super) fn outlived_until(&self, store: &Store) -> Result<Option<i64>, Error> {
        Ok(self.stamps(store)?.unknown.last().map(|&(at, _)| at))
    }

    fn stamps(&self, store: &Store) -> Result<Stamps, Error> {
        // A stamp's row comes before it, so the store is read first.
        let mut all = Vec::from_iter(store.list(FOLDER)?.iter().filter_map(|it| parse(it)));
        all.sort_unstable();
        let times = Vec::from_iter(all.iter().map(|&(at, _)| at));
        let query = "SELECT at, nonce FROM stamps WHERE at = ANY($1)";
        let rows: Vec<Stamp> = self.pool.ask(|sql| sql.rows(query, values![times]))?;
        let (home, mut stamps) = (self.home(store)?, Stamps::default());
        for (at, nonce) in all {
            if rows.contains(&(at, nonce ^ home)) {
                stamps.own.push((at, nonce));
            } else if rows.iter().any(|row| row.0 == at) {
                stamps.inherited.push((at, nonce));
            } else {
                stamps.unknown.push((at, nonce));
            }
        }
        Ok(stamps)
    }

    fn home(&self, store: &Store) -> Result<i64, Error> {
        Ok(digest(self.pool.home(&store.path)?.as_bytes()) & i64::MAX)
    }
}
