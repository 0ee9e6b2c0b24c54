//! A thin layer over two databases, so that each statement is written once.
//!
//! Statements are in PostgreSQL's dialect, with `NOW_MS` for its clock. Changes are queued, and
//! travel with the next query or the commit, so a transaction costs a few round trips however
//! many rows it writes. A query whose answer can wait travels the same way.

mod by_key;
mod postgres;
mod sqlite;
mod value;

pub(crate) use value::{Columns, Json, Packed, Row, Value, values};

use crate::database::{Error, Trust, location};
use std::cell::Cell;
use std::marker::PhantomData;
use std::rc::Rc;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// Three coordinators fit in the hundred that PostgreSQL allows by default.
const CONNECTIONS_MAX: usize = 30;
const PATIENCE: Duration = Duration::from_secs(5);
const COMMIT: &str = "COMMIT";
const ROLLBACK: &str = "ROLLBACK";

pub(crate) struct Statement {
    text: &'static str,
    /// How many rows `ROWS` in the text stands for. They share the values equally.
    rows: usize,
    values: Vec<Value>,
}

impl Statement {
    /// What tells it from other prepared statements.
    fn shape(&self) -> (&'static str, usize) {
        (self.text, self.rows)
    }

    fn expanded(&self) -> String {
        let width = self.values.len() / self.rows;
        let row = |row: usize| {
            let places: Vec<_> = (1..=width).map(|it| format!("${}", row * width + it)).collect();
            format!("({})", places.join(", "))
        };
        self.text.replace("ROWS", &(0..self.rows).map(row).collect::<Vec<_>>().join(", "))
    }
}

/// One connection. Dropping it rolls back whatever it had begun.
trait Connection: Send {
    /// Runs statements in order, and gives the rows of each.
    fn run(&mut self, statements: &[Statement]) -> Result<Vec<Vec<Row>>, Error>;

    /// Runs several statements that have no parameters.
    fn script(&mut self, text: &str) -> Result<(), Error>;

    /// The same, for statements that may take as long as their tables are large.
    fn long_script(&mut self, text: &str) -> Result<(), Error> {
        self.script(text)
    }

    /// Moves every commit into the database's own file, where it has one.
    fn checkpoint(&mut self) -> Result<(), Error> {
        Ok(())
    }
}

/// What differs between the databases, beyond the wording of statements.
trait Backend: Send + Sync {
    fn connect(&self) -> Result<Box<dyn Connection>, Error>;

    /// As [`Pool::home`].
    fn home(&self, sql: &mut Sql, store: &str) -> Result<String, Error>;

    fn dialect(&self) -> &'static Dialect;
}

struct Dialect {
    /// Begins a transaction that sees one moment throughout.
    begin_reading: &'static str,
    begin_writing: &'static str,
    /// Keeps others from making the tables at the same time.
    lock_schema: &'static str,
    count_farm_tables: &'static str,
    /// Frees the space of rows that were replaced, in the tables where that happens all the time.
    vacuum: &'static str,
    /// Whether write transactions can run side by side.
    has_row_locks: bool,
}

pub(crate) struct Pool {
    backend: Box<dyn Backend>,
    idle: Mutex<Vec<Box<dyn Connection>>>,
    /// How many connections are in use.
    busy: Mutex<usize>,
    freed: Condvar,
    /// SQLite runs one writer at a time anyway. This keeps a process's other threads from polling it.
    /// It holds whether the pool has been closed.
    writing: Mutex<bool>,
}

/// A transaction.
pub(crate) struct Sql {
    connection: Box<dyn Connection>,
    queued: Vec<Statement>,
    /// Where to put the rows of the queries among those, by their places.
    awaited: Vec<(usize, Slot)>,
}

impl Pool {
    pub fn new(location: &str, trust: Trust) -> Result<Pool, Error> {
        let backend: Box<dyn Backend> = if location::is_postgres(location) {
            Box::new(postgres::Postgres::new(location, trust)?)
        } else if location::is_path(location) {
            Box::new(sqlite::Sqlite::new(location)?)
        } else {
            // It is not quoted, since it may hold a password.
            return Err(Error::Setup(
                "name a postgres:// URL or a file's path; put ./ before a path that looks like an \
                 address"
                    .into(),
            ));
        };
        let (idle, busy, freed, writing) = Default::default();
        Ok(Pool { backend, idle, busy, freed, writing })
    }

    /// Names where the database is kept. That is the same for all coordinators, and differs for any copy
    /// that could reach this store.
    pub fn home(&self, store: &str) -> Result<String, Error> {
        self.ask(|sql| self.backend.home(sql, store))
    }

    /// Makes the tables unless they are there, and tells `then` whether it did.
    pub fn set_up<T>(
        &self,
        schema: &str,
        then: impl FnOnce(&mut Sql, bool) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let dialect = self.backend.dialect();
        self.write(|sql| {
            sql.change(dialect.lock_schema, values![]);
            let is_new = sql.one::<i64>(dialect.count_farm_tables, values![])? == 0;
            if is_new {
                // Each index is synced as it is made, which is slow on a busy disk.
                sql.connection.long_script(schema)?;
            }
            then(sql, is_new)
        })
    }

    pub fn read<T>(&self, work: impl FnOnce(&mut Sql) -> Result<T, Error>) -> Result<T, Error> {
        self.transact(self.backend.dialect().begin_reading, work)
    }

    /// For a single query, which needs no transaction, and so takes a single round trip.
    pub fn ask<T>(&self, query: impl FnOnce(&mut Sql) -> Result<T, Error>) -> Result<T, Error> {
        self.connected(|sql| match query(sql) {
            Err(Error::Unavailable(why)) => Err(Error::Unavailable(why)),
            answer => Ok(answer),
        })?
    }

    pub fn write<T>(&self, work: impl FnOnce(&mut Sql) -> Result<T, Error>) -> Result<T, Error> {
        let is_closed = self.turn_to_write();
        if is_closed.as_deref() == Some(&true) {
            return Err(Error::Unavailable("it has been closed".into()));
        }
        self.transact(self.backend.dialect().begin_writing, work)
    }

    /// Ends writing to a SQLite file, and leaves every commit in that file itself.
    pub fn close(&self) -> Result<(), Error> {
        let Some(mut is_closed) = self.turn_to_write() else { return Ok(()) };
        *is_closed = true;
        self.backend.connect()?.checkpoint()
    }

    fn turn_to_write(&self) -> Option<MutexGuard<'_, bool>> {
        (!self.has_row_locks()).then(|| self.writing.lock().unwrap_or_else(PoisonError::into_inner))
    }

    pub fn has_row_locks(&self) -> bool {
        self.backend.dialect().has_row_locks
    }

    pub fn vacuum(&self) -> Result<(), Error> {
        self.connected(|sql| sql.connection.script(self.backend.dialect().vacuum))
    }

    fn transact<T>(
        &self,
        begin: &'static str,
        work: impl FnOnce(&mut Sql) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.connected(|sql| {
            sql.change(begin, values![]);
            let result = work(sql);
            match result {
                Ok(_) => sql.change(COMMIT, values![]),
                Err(Error::Unavailable(why)) => return Err(Error::Unavailable(why)),
                Err(_) => sql.change(ROLLBACK, values![]),
            }
            sql.flush().map(|()| result)
        })?
    }

    fn connected<T>(&self, work: impl FnOnce(&mut Sql) -> Result<T, Error>) -> Result<T, Error> {
        let _place = self.take_place()?;
        let idle = || self.idle.lock().unwrap_or_else(PoisonError::into_inner);
        let connection = idle().pop();
        let connection = connection.map_or_else(|| self.backend.connect(), Ok)?;
        let mut sql = Sql { connection, queued: Vec::new(), awaited: Vec::new() };
        let result = work(&mut sql);
        match result {
            Ok(_) => idle().push(sql.connection),
            // The others lead to the same server, and each would cost a timeout to find out.
            Err(_) => idle().clear(),
        }
        result
    }

    fn take_place(&self) -> Result<Place<'_>, Error> {
        let busy = self.busy.lock().expect("nothing panics over it");
        let waited = self.freed.wait_timeout_while(busy, PATIENCE, |it| *it >= CONNECTIONS_MAX);
        let (mut busy, waited) = waited.expect("nothing panics over it");
        if waited.timed_out() {
            return Err(Error::Unavailable("all connections to it are in use".into()));
        }
        *busy += 1;
        Ok(Place(self))
    }
}

/// The right to use a connection.
struct Place<'a>(&'a Pool);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        *self.0.busy.lock().expect("nothing panics over it") -= 1;
        self.0.freed.notify_one();
    }
}

impl Sql {
    /// Queues a statement. If it fails, so does the next query or the commit.
    pub fn change(&mut self, text: &'static str, values: Vec<Value>) {
        self.queued.push(Statement { text, rows: 1, values });
    }

    /// Queues an insertion of many rows, for which the text has `ROWS`. They go in groups of a few
    /// sizes, so that there are few statements both to prepare and to send.
    pub fn insert(&mut self, text: &'static str, rows: Vec<Row>) {
        let mut rest = rows.into_iter();
        for rows in [64, 8, 1] {
            while rest.len() >= rows {
                let values = rest.by_ref().take(rows).flatten().collect();
                self.queued.push(Statement { text, rows, values });
            }
        }
    }

    /// Queues a query. Its rows are there once something else has been sent, if only the commit.
    pub fn later<T: Columns>(&mut self, text: &'static str, values: Vec<Value>) -> Later<T> {
        let (later, slot) = Later::new(text);
        self.awaited.push((self.queued.len(), slot));
        self.change(text, values);
        later
    }

    pub fn rows<T: Columns>(
        &mut self,
        text: &'static str,
        values: Vec<Value>,
    ) -> Result<Vec<T>, Error> {
        let later = self.later(text, values);
        self.flush()?;
        later.rows()
    }

    pub fn maybe<T: Columns>(
        &mut self,
        text: &'static str,
        values: Vec<Value>,
    ) -> Result<Option<T>, Error> {
        Ok(self.rows(text, values)?.pop())
    }

    pub fn one<T: Columns>(&mut self, text: &'static str, values: Vec<Value>) -> Result<T, Error> {
        let later = self.later(text, values);
        self.flush()?;
        later.one()
    }

    /// Runs statements that change the schema.
    pub fn long_script(&mut self, text: &str) -> Result<(), Error> {
        self.flush()?;
        self.connection.long_script(text)
    }

    /// Sends what is queued.
    pub fn flush(&mut self) -> Result<(), Error> {
        let awaited = std::mem::take(&mut self.awaited);
        let mut answers = self.connection.run(&std::mem::take(&mut self.queued))?;
        for (place, slot) in awaited {
            slot.set(Some(std::mem::take(&mut answers[place])));
        }
        Ok(())
    }
}

type Slot = Rc<Cell<Option<Vec<Row>>>>;

/// The answer to a query that has been queued, and is there once the queue has been sent.
pub(crate) struct Later<T> {
    query: &'static str,
    slot: Slot,
    columns: PhantomData<T>,
}

impl<T: Columns> Later<T> {
    fn new(query: &'static str) -> (Later<T>, Slot) {
        let slot = Slot::default();
        (Later { query, slot: Rc::clone(&slot), columns: PhantomData }, slot)
    }

    pub fn rows(self) -> Result<Vec<T>, Error> {
        self.slot.take().expect("the query has been sent").into_iter().map(T::read_row).collect()
    }

    pub fn one(self) -> Result<T, Error> {
        let query = self.query;
        self.rows()?.pop().ok_or_else(|| Error::Inconsistent(format!("no row for {query}")))
    }
}
