//! A farm's queue and record, on PostgreSQL or SQLite. Every decision about leases, shares and jobs
//! is made here, once, for both.
//!
//! Writers take turns. Each turn is one transaction that locks the `farm` row, reads what is open,
//! decides, and writes back what changed, so there are no races to reason about. Turns stay few
//! because one [`Record::exchange`] serves any number of workers. Readers never wait for a turn.
//!
//! Nothing here knows of HTTP, or runs a build. Every call blocks, and for a bounded time.

mod builds;
mod corpora;
mod error;
mod grouper;
mod quota;
mod read;
mod settings;
mod sql;
mod state;
mod tokens;
mod turn;
mod upkeep;

pub use corpora::Corpora;
pub use error::Error;
pub use grouper::Grouper;
pub use settings::Settings;
pub use tokens::Tokens;
pub use turn::TurnsTaken;

use sql::{Database, Json, values};
use state::Farm;
use std::sync::{Arc, Mutex};

/// Raise this with any change to the schema, or to the JSON that is stored in it.
const LAYOUT: i64 = 7;

/// An open database. Clones share its connections, which are made again whenever they break.
#[derive(Clone)]
pub struct Record {
    database: Arc<Database>,
    settings: Settings,
    turns_taken: Arc<Mutex<TurnsTaken>>,
}

impl Record {
    /// Opens a `postgres://` URL, which may list several hosts, or else the SQLite file at this
    /// path. An empty database is given its tables.
    pub fn open(location: &str) -> Result<Record, Error> {
        let database = Database::new(location)?;
        let layout: i64 = database.set_up(include_str!("schema.sql"), |sql, is_new| {
            if is_new {
                let row = values![LAYOUT, Json(Farm::default())];
                sql.change("INSERT INTO farm VALUES ($1, 0, $2)", row);
            }
            sql.one("SELECT layout FROM farm", values![])
        })?;
        if layout != LAYOUT {
            return Err(Error::Setup(format!(
                "another version of reprise made it (its layout is {layout}, and this version's is \
                 {LAYOUT}), and it has been left unchanged. To keep its results, serve it with that \
                 version and copy each campaign with `reprise report CAMPAIGN --farm URL`. To run \
                 this version, name an empty database with --database, or give `farm up` another \
                 --state"
            )));
        }
        let (settings, turns_taken) = Default::default();
        Ok(Record { database: Arc::new(database), settings, turns_taken })
    }

    /// Replaces the default settings. All of a farm's coordinators should have the same.
    pub fn with_settings(self, settings: Settings) -> Record {
        Record { settings, ..self }
    }
}
