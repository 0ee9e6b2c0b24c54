//! The state directory: one SQLite database, and a folder of readable files for each campaign.
//!
//! Nothing in it names a path, so it can be moved or copied. Any number of processes may use it
//! at once.

mod campaigns;
mod column;
mod findings;
mod fixes;
mod gaps;
mod holder;
mod import;
mod rechecks;
mod results;
mod rounds;
mod turns;
mod upgrade;

pub use import::{Import, Origin};
pub use turns::between_saves;

use crate::{CampaignId, Error};
use rusqlite::{Connection, ErrorCode, Params, Row, Transaction, TransactionBehavior};
use std::fs::{self, File, TryLockError};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;
use turns::{TIMEOUT, Turn, wait_for_turn};

/// Raise this with any change to the schema, or to the JSON that is stored in it.
const LAYOUT: u32 = 6;

/// An open state directory.
#[derive(Debug)]
pub struct State {
    directory: PathBuf,
    database: Connection,
    interrupted: Arc<AtomicBool>,
}

impl State {
    /// Opens a state directory, making it if need be.
    pub fn open(directory: &Path) -> Result<State, Error> {
        let directory = fs::create_dir_all(directory)
            .and_then(|()| directory.canonicalize())
            .map_err(|error| Error::File(directory.into(), error))?;

        // SQLite does not wait for its turn to change a new database's journal mode.
        let lock = directory.join("results.lock");
        let file = File::options().create(true).append(true).open(&lock);
        let file = file.map_err(|error| Error::File(lock.clone(), error))?;
        let interrupted = Arc::<AtomicBool>::default();
        let mut file = Some(file);
        let _opening = wait_for_turn(&lock, &interrupted, || {
            match file.as_ref().expect("it is taken last").try_lock() {
                Ok(()) => Ok(file.take()),
                Err(TryLockError::WouldBlock) => Ok(None),
                Err(TryLockError::Error(error)) => Err(Error::File(lock.clone(), error)),
            }
        })?;

        let path = directory.join("results.sqlite");
        let database = Connection::open(&path)?;
        database.busy_timeout(TIMEOUT)?;
        database.execute_batch("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL")?;
        let state = State { directory, database, interrupted };
        let (plans, findings) = (include_str!("plans.sql"), include_str!("upgrade_findings.sql"));
        let layout = state.database.pragma_query_value(None, "user_version", |row| row.get(0))?;
        let scripts = match layout {
            LAYOUT => return Ok(state),
            0 => vec![include_str!("schema.sql"), plans],
            1 => vec![plans, findings],
            2 => vec![findings],
            3..=5 => vec![],
            other => return Err(Error::Layout(path, other)),
        };
        // It has its turn already.
        let transaction =
            Transaction::new_unchecked(&state.database, TransactionBehavior::Immediate)?;
        scripts.into_iter().try_for_each(|script| transaction.execute_batch(script))?;
        if layout < 4 {
            transaction.execute_batch(include_str!("fixes.sql"))?;
        }
        // The tables come first, since the later steps use the ordinary code.
        if layout < 5 {
            transaction.execute_batch(include_str!("to_5.sql"))?;
            if layout < 4 {
                state.upgrade_to_layout_4()?;
            }
            state.upgrade_fixes_to_layout_5()?;
        }
        transaction.execute_batch(include_str!("to_6.sql"))?;
        transaction.pragma_update(None, "user_version", LAYOUT)?;
        transaction.commit()?;
        Ok(state)
    }

    /// Its absolute path.
    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// Makes all that `reading` reads belong to one moment, even while a hunt goes on.
    pub(crate) fn snapshot<T>(
        &self,
        reading: impl FnOnce() -> Result<T, Error>,
    ) -> Result<T, Error> {
        let _transaction = self.database.unchecked_transaction()?;
        reading()
    }

    /// From now on it soon gives up waiting for another process, once this flag is set.
    pub fn heed(&mut self, interrupted: Arc<AtomicBool>) {
        self.interrupted = interrupted;
    }

    /// Takes the write lock at the start, since SQLite cannot wait for it later.
    fn write(&self) -> Result<Turn<Transaction<'_>>, Error> {
        // That is the file which SQLite locks.
        wait_for_turn(&self.directory.join("results.sqlite-shm"), &self.interrupted, || {
            self.database.busy_timeout(Duration::ZERO)?;
            let begun = Transaction::new_unchecked(&self.database, TransactionBehavior::Immediate);
            self.database.busy_timeout(TIMEOUT)?;
            match begun {
                Err(error) if error.sqlite_error_code() == Some(ErrorCode::DatabaseBusy) => {
                    Ok(None)
                }
                begun => Ok(Some(begun?)),
            }
        })
    }

    fn rows<T, Rows: FromIterator<T>>(
        &self,
        query: &str,
        parameters: impl Params,
        read: impl FnMut(&Row<'_>) -> rusqlite::Result<T>,
    ) -> Result<Rows, Error> {
        let mut statement = self.database.prepare_cached(query)?;
        Ok(statement.query_map(parameters, read)?.collect::<Result<_, _>>()?)
    }

    /// Where a campaign's files are kept.
    pub fn folder(&self, campaign: CampaignId) -> PathBuf {
        self.directory.join("campaigns").join(campaign.to_string())
    }
}

/// Writes a file so that a reader sees all of its old text or all of its new.
fn replace_file(path: &Path, text: &str) -> Result<(), Error> {
    let (draft, folder) = (path.with_extension("draft"), path.parent().expect("it is absolute"));
    let replace = || {
        fs::create_dir_all(folder)?;
        let mut file = File::create(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, path)
    };
    replace().map_err(|error| Error::File(path.into(), error))
}
