//! Where the store is, and how it moves.
//!
//! Each move leaves a new mark in the new place, and only a place that has the latest mark is the store.
//! So the former place is retired, while other paths to the new one, and later copies of it, are good.

use crate::database::sql::{Sql, values};
use crate::database::store::{Store, unusable};
use crate::database::{Database, Error, location, store_copy};
use std::sync::Arc;

/// How often a copy is checked, if the farm changes meanwhile.
const ATTEMPTS: usize = 3;

/// A row of the table `store`.
#[derive(Clone, PartialEq)]
pub(super) struct Place {
    number: i64,
    pub folder: String,
    pub location: String,
}

/// A coordinator's way to the store.
#[derive(Default)]
pub(super) struct Access {
    /// The location that it was given. Another coordinator may have the same store under another path.
    named: Option<String>,
    open: Option<(Place, Arc<Store>)>,
}

impl Place {
    fn read(sql: &mut Sql) -> Result<Option<Place>, Error> {
        let query = "SELECT id, folder, location FROM store ORDER BY id DESC LIMIT 1";
        let row = sql.maybe(query, values![])?;
        Ok(row.map(|(number, folder, location)| Place { number, folder, location }))
    }

    /// Fails unless the store is still where it was, and keeps it there until the transaction ends.
    pub fn hold(sql: &mut Sql, was: Option<&Place>) -> Result<(), Error> {
        sql.change("SELECT id FROM store WHERE id = 1 /* not in SQLite */ FOR SHARE", values![]);
        match Place::read(sql)?.as_ref() == was {
            true => Ok(()),
            false => Err(Error::Unavailable("its store has just moved".into())),
        }
    }

    fn record(&self, sql: &mut Sql) {
        let insert = "INSERT INTO store VALUES ($1, $2, $3) ON CONFLICT DO NOTHING";
        sql.change(insert, values![self.number, &*self.folder, &*self.location]);
    }

    /// The name of its mark. A move that was never recorded may have left one of the same number.
    pub fn mark(&self) -> String {
        match self.number {
            1 => "mark".into(),
            it => format!("mark-{it}-{}", &blake3::hash(self.location.as_bytes()).to_hex()[..8]),
        }
    }
}

impl Database {
    /// Keeps chunks in this folder, or under this `s3://` URL, from now on. If the farm has had a
    /// store, this must be that one or a copy of it.
    pub fn use_store(&self, location: &str) -> Result<(), Error> {
        let location = if location.contains("://") {
            location.trim_end_matches('/').into()
        } else if location::is_path(location) {
            std::path::absolute(location).map_err(unusable(location))?.display().to_string()
        } else {
            let advice =
                "name s3://BUCKET/PATH, or put ./ before a folder that looks like an address";
            return Err(unusable(location)(advice));
        };
        for attempt in 0.. {
            match self.place()? {
                Some(place) if place.location == location => break,
                _ if attempt == ATTEMPTS => {
                    let why = "the farm changes while it is checked; stop the other coordinators";
                    return Err(unusable(&location)(why));
                }
                Some(place) => self.try_move(&place, &location)?,
                None => self.make_store(&location)?,
            }
        }
        self.store.lock().expect("nothing panics over it").named = Some(location);
        // Results are recorded without it, so only bad settings keep a coordinator from starting.
        match self.store() {
            Err(Error::Unavailable(why)) => tracing::warn!(why, "starting without the store"),
            opened => drop(opened?),
        }
        Ok(())
    }

    fn make_store(&self, location: &str) -> Result<(), Error> {
        if !location.contains("://") {
            std::fs::create_dir_all(location).map_err(unusable(location))?;
        }
        let folder = format!("farm-{:016x}", fastrand::u64(..));
        let place = Place { number: 1, folder, location: location.into() };
        Store::open(location, &place, self.network)?.put(&place.mark(), Vec::new())?;
        self.transaction(|tx| {
            place.record(tx.sql);
            Ok(())
        })
    }

    /// Records a copy as the store, unless the store moves or gains a build while that is checked.
    fn try_move(&self, from: &Place, location: &str) -> Result<(), Error> {
        let copy = Store::open(location, from, self.network)?;
        let original = Store::open(&from.location, from, self.network).ok();
        let original = original.filter(|it| it.check().is_ok());
        if !copy.has_mark()? {
            let (Place { location: known, folder, .. }, mark) = (from, from.mark());
            let mut why = format!(
                "its builds are in {known}, and {location} is another store or a former one, since \
                 it lacks {folder}/{mark}; name {known}, or copy the folder {folder} from there first"
            );
            if original.is_none() {
                why += &format!(
                    " or, if that is lost for good, make the empty file {}/{mark}",
                    copy.path
                );
            }
            return Err(Error::Setup(why));
        }
        let checked = self.pool.ask(store_copy::fingerprint)?;
        self.check_copy(&copy, original.as_ref(), &from.location)?;
        let to = Place { number: from.number + 1, location: location.into(), ..from.clone() };
        copy.put(&to.mark(), Vec::new())?;
        self.transaction(|tx| {
            let lock = "SELECT id FROM store WHERE id = 1 /* not in SQLite */ FOR UPDATE";
            tx.sql.change(lock, values![]);
            if store_copy::fingerprint(tx.sql)? == checked {
                to.record(tx.sql);
            }
            Ok(())
        })
    }

    /// Where the store is now, if the farm has one.
    pub(super) fn place(&self) -> Result<Option<Place>, Error> {
        self.pool.ask(Place::read)
    }

    /// The farm's store, if it has one. Another coordinator may have made or moved it just now.
    pub(super) fn store(&self) -> Result<Option<Arc<Store>>, Error> {
        let Some(place) = self.place()? else { return Ok(None) };
        let access = || self.store.lock().expect("nothing panics over it");
        let named = match &*access() {
            Access { open: Some((at, store)), .. } if *at == place => {
                return Ok(Some(Arc::clone(store)));
            }
            Access { named, .. } => named.clone().filter(|it| *it != place.location),
        };
        let open = |location: &str| Store::open(location, &place, self.network);
        let checked = |location: &str| open(location).and_then(|it| it.check().map(|()| it));
        let store = Arc::new(match named {
            Some(named) => checked(&named).or_else(|_| checked(&place.location))?,
            None => open(&place.location)?,
        });
        access().open = Some((place, Arc::clone(&store)));
        Ok(Some(store))
    }
}
