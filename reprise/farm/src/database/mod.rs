//! A farm's work queue and results, on PostgreSQL or SQLite. Every decision about leases, shares
//! and jobs is made here, in the same code for both.
//!
//! A write transaction locks some campaigns, or the farm itself, reads them, decides in memory and
//! writes back what changed. Results are recorded under their own campaign's lock. What a free core
//! does next is chosen under no lock, from a snapshot, and checked under that of the chosen campaign.
//! Transactions stay few because one [`Database::exchange`] serves any number of workers. Readers
//! never wait for a lock.
//!
//! Nothing here knows of HTTP, or runs a build. Every call blocks, for a bounded time.

mod builds;
mod chunks;
mod commit_builds;
mod compaction;
mod corpora;
mod error;
mod exchange;
mod grouper;
mod lines;
mod location;
mod marks;
mod quota;
mod read;
mod schedule;
mod sql;
mod stamps;
mod state;
mod store;
mod store_copy;
mod store_place;
mod tokens;
mod tracking;
mod transaction;
mod upgrade;

pub use corpora::Corpora;
pub use error::Error;
pub use grouper::Grouper;
pub use tokens::Tokens;
pub use tracking::Announcement;
pub use transaction::TransactionStats;

use sql::{Json, Pool, values};
use state::Farm;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// Raise this with any change to the schema, or to the JSON that is stored in it, and extend
/// `upgrade`.
const LAYOUT: i64 = 12;

/// An open database. Clones share its connections, which are made again whenever they break.
#[derive(Clone)]
pub struct Database {
    pool: Arc<Pool>,
    store: Arc<Mutex<store_place::Access>>,
    network: crate::api::Network,
    settings: Settings,
    transaction_stats: Arc<Mutex<TransactionStats>>,
}

impl Database {
    /// Opens a PostgreSQL URL or connection string, which may list several hosts, or the SQLite file at
    /// this path. An empty database is given its tables, and one of an earlier layout is upgraded.
    pub fn open(location: &str) -> Result<Database, Error> {
        Database::open_with(location, Trust::default())
    }

    /// The same, where the operator vouches for something that the farm would refuse.
    pub fn open_with(location: &str, trust: Trust) -> Result<Database, Error> {
        let pool = Pool::new(location, trust)?;
        pool.set_up(include_str!("schema.sql"), |sql, is_new| {
            if is_new {
                let row = values![LAYOUT, Json(Farm::default())];
                sql.change("INSERT INTO farm VALUES ($1, 0, $2)", row);
            }
            let layout: i64 = sql.one("SELECT layout FROM farm", values![])?;
            if layout == LAYOUT || upgrade::from_layout(sql, layout)? {
                return Ok(());
            }
            Err(Error::Setup(format!(
                "another version of reprise made it (its layout is {layout}, and this version's is \
                 {LAYOUT}), and it has been left unchanged. To keep its results, serve it with that \
                 version and copy each campaign with `reprise report CAMPAIGN --farm URL`. To run \
                 this version, name an empty database with --database, or give `farm up` another \
                 --state"
            )))
        })?;
        let (store, settings, transaction_stats) = Default::default();
        Ok(Database {
            pool: Arc::new(pool),
            store,
            network: trust.network,
            settings,
            transaction_stats,
        })
    }

    /// Makes a SQLite file whole without its write-ahead log, so that it can be copied. No clone
    /// writes to it afterwards. PostgreSQL needs nothing.
    pub fn close(&self) -> Result<(), Error> {
        self.pool.close()
    }

    /// Makes one round trip. It is for tests.
    #[cfg(feature = "fixtures")]
    pub fn ping(&self) -> Result<(), Error> {
        self.pool.ask(|sql| sql.one::<i64>("SELECT 1", values![])).map(drop)
    }

    /// Replaces the default settings. All of a farm's coordinators should have the same.
    pub fn with_settings(self, settings: Settings) -> Database {
        Database { settings, ..self }
    }
}

/// What the operator vouches for, about a PostgreSQL server.
#[derive(Clone, Copy, Debug, Default)]
pub struct Trust {
    /// The network that leads to it.
    pub network: crate::api::Network,
    /// That it loses no commit, whatever its settings say. This is off because `fsync = off` or an
    /// asynchronous standby does lose them on ordinary disks. Turn it on where the storage makes up
    /// for such a setting, as ZFS does for `full_page_writes = off`, which then saves writes to the
    /// log. See journal/trusting-postgresql.md.
    pub durability: bool,
}

/// How a farm behaves.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// How long a worker may be silent before its leases are issued again.
    pub lease_life: Duration,
    /// How long a build is kept after its last use, unless a finding needs it.
    pub keep_builds: Duration,
    /// The compressed bytes of lately used builds that one user may have.
    pub build_quota: u64,
    /// The time between canaries, if there are to be any.
    pub canary_every: Option<Duration>,
    /// For how long hunts recheck a finding that has shown only on other branches, which are not
    /// followed. A limit saves each hunt some core-seconds for each older one. There is none by default,
    /// because such a branch may have been squashed into the hunted one. Set it once CI's hunts have
    /// hundreds of findings of old pull requests. See journal/following-branches.md.
    pub branch_life: Option<Duration>,
}

impl Settings {
    /// If only its time of renewal has changed, a lease or worker is written no more often than this.
    fn renewal(&self) -> i64 {
        state::millis(self.lease_life) / 5
    }
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            // Long enough to give up on one silent coordinator and reach another, twice over.
            lease_life: Duration::from_secs(20),
            keep_builds: Duration::from_secs(7 * 24 * 3600),
            build_quota: 8 << 30,
            canary_every: Some(Duration::from_secs(600)),
            branch_life: None,
        }
    }
}
