//! SQLite, for a farm with one coordinator.

use super::{Backend, Connection, Dialect, Row, Sql, Statement, Value};
use crate::database::Error;
use rusqlite::ErrorCode;
use rusqlite::types::ValueRef;
use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

pub(super) struct Sqlite(PathBuf);

struct Open {
    database: rusqlite::Connection,
    translations: HashMap<(&'static str, usize), String>,
}

impl Sqlite {
    pub fn new(path: &str) -> Result<Sqlite, Error> {
        let unusable = |error: &dyn std::fmt::Display| Error::Setup(format!("{path}: {error}"));
        // SQLite does not wait for its turn to change a new database's journal mode.
        let _opening = File::create(format!("{path}.lock"))
            .and_then(|file| file.lock().map(|()| file))
            .map_err(|error| unusable(&error))?;
        let sqlite = Sqlite(path.into());
        let journalled = sqlite.connect().and_then(|mut it| it.script("PRAGMA journal_mode = WAL"));
        journalled.map(|()| sqlite).map_err(|error| unusable(&error))
    }
}

impl Backend for Sqlite {
    fn connect(&self) -> Result<Box<dyn Connection>, Error> {
        let database = rusqlite::Connection::open(&self.0)?;
        database.busy_timeout(Duration::from_secs(5))?;
        database.set_prepared_statement_cache_capacity(128);
        database.execute_batch("PRAGMA synchronous = FULL; PRAGMA journal_size_limit = 1048576")?;
        database.execute_batch("PRAGMA wal_autocheckpoint = 250")?;
        Ok(Box::new(Open { database, translations: HashMap::new() }))
    }

    /// An image of the disk keeps a file's inode and birth. It is then mounted at another path, or on
    /// another boot. A store that is on the same disk goes with it, so a reboot need not count there.
    fn home(&self, _: &mut Sql, store: &str) -> Result<String, Error> {
        let away = |error: std::io::Error| Error::Unavailable(error.to_string());
        let (file, path) = (self.0.metadata().map_err(away)?, self.0.canonicalize().map_err(away)?);
        let made = file.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        let boot = match std::fs::metadata(store).is_ok_and(|it| it.dev() == file.dev()) {
            true => String::new(),
            false => std::fs::read_to_string(BOOT_ID).unwrap_or_default(),
        };
        let made = made.unwrap_or_default().as_nanos();
        Ok(format!("{} {made} {} {boot}", file.ino(), path.display()))
    }

    fn dialect(&self) -> &'static Dialect {
        &Dialect {
            begin_reading: "BEGIN",
            begin_writing: "BEGIN IMMEDIATE",
            lock_schema: "SELECT 1",
            count_farm_tables: "SELECT count(*) FROM sqlite_schema WHERE name = 'farm'",
            vacuum: "",
            has_row_locks: false,
        }
    }
}

fn translate(text: &str) -> String {
    text.replace("= ANY($1)", "IN (SELECT value FROM json_each($1))")
        .replace("EACH($1)", "json_each($1)")
        .replace('$', "?")
        .replace("NOW_MS", "CAST(unixepoch('subsec') * 1000 AS INTEGER)")
        .replace("/* not in SQLite */", "--")
        .replace("/* clustered */", "WITHOUT ROWID")
        .replace("BIGINT PRIMARY KEY", "INTEGER PRIMARY KEY")
}

impl Connection for Open {
    fn run(&mut self, statements: &[Statement]) -> Result<Vec<Vec<Row>>, Error> {
        let mut answers = Vec::new();
        for it in statements {
            let text =
                self.translations.entry(it.shape()).or_insert_with(|| translate(&it.expanded()));
            let mut statement = self.database.prepare_cached(text)?;
            for (place, value) in (1usize..).zip(&it.values) {
                match value {
                    Value::Int(number) => statement.raw_bind_parameter(place, number),
                    Value::Text(text) => statement.raw_bind_parameter(place, text),
                    Value::Bytes(bytes) => statement.raw_bind_parameter(place, bytes),
                    Value::Ints(list) => statement.raw_bind_parameter(place, format!("{list:?}")),
                }?;
            }
            let columns = statement.column_count();
            let read = |row: &rusqlite::Row<'_>| (0..columns).map(|it| column(row, it)).collect();
            answers.push(statement.raw_query().mapped(read).collect::<Result<_, _>>()?);
        }
        Ok(answers)
    }

    fn script(&mut self, text: &str) -> Result<(), Error> {
        Ok(self.database.execute_batch(&translate(text))?)
    }

    fn checkpoint(&mut self) -> Result<(), Error> {
        let (is_blocked, logged, moved): (bool, i64, i64) =
            self.database.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.try_into())?;
        if is_blocked && (logged < 0 || moved < logged) {
            return Err(Error::Unavailable(
                "it is still in use, so a backup needs the -wal file beside it too".into(),
            ));
        }
        Ok(())
    }
}

fn column(row: &rusqlite::Row<'_>, index: usize) -> rusqlite::Result<Value> {
    match row.get_ref(index)? {
        ValueRef::Text(_) => row.get(index).map(Value::Text),
        ValueRef::Blob(bytes) => Ok(Value::Bytes(bytes.into())),
        _ => row.get(index).map(Value::Int),
    }
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Error {
        match error.sqlite_error_code() {
            Some(ErrorCode::ConstraintViolation) | None => Error::Inconsistent(error.to_string()),
            Some(_) => Error::Unavailable(error.to_string()),
        }
    }
}
