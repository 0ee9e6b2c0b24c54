//! PostgreSQL, through whichever of its hosts is the primary.
//!
//! The asynchronous driver is used from blocking code, because only that way can every wait have a
//! limit. A primary that has lost its standby answers pings, but never finishes a commit.

mod attached;
mod hosts;
mod keepalive;
mod options;
mod primary;
mod servers;
mod settings;
mod standing;
mod tls;
mod verifier;

use super::{Backend, COMMIT, Connection, Dialect, ROLLBACK, Row, Sql, Statement, Value, values};
use crate::database::{Error, Trust};
use bytes::BytesMut;
use futures_util::FutureExt;
use futures_util::future::maybe_done;
use hosts::Hosts;
use keepalive::Keepalive;
use primary::{Primary, Search};
use servers::Servers;
use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::runtime::Runtime;
use tokio_postgres::Client;
use tokio_postgres::types::{IsNull, ToSql, Type, to_sql_checked};

/// The longest wait for a connection, or for one statement.
const TIMEOUT: Duration = Duration::from_secs(5);
const LONG_TIMEOUT: Duration = Duration::from_secs(3600);

const BEGIN_READING: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
const BEGIN_WRITING: &str = "BEGIN ISOLATION LEVEL READ COMMITTED";

pub(super) struct Postgres {
    servers: Arc<Servers>,
    search: Search,
    /// `None` if the URL has only one.
    hosts: Option<Arc<Hosts>>,
    trust: Trust,
}

struct Open {
    session: Arc<Session>,
    prepared: HashMap<(&'static str, usize), tokio_postgres::Statement>,
    /// Whether the server has given up waiting for its standby. It reports that as a success.
    unreplicated: Arc<AtomicBool>,
    /// [`settings::WRITING`], with its parameters.
    settings: Arc<Statement>,
    in_transaction: bool,
    /// Whether the latest transaction is one that writes.
    is_writing: bool,
    keepalive: Keepalive,
    hosts: Option<Arc<Hosts>>,
    /// That of the server which it leads to.
    timeline: u32,
    trust: Trust,
}

struct Session {
    /// Runs only while a call waits on it.
    runtime: Option<Runtime>,
    client: Client,
}

impl Session {
    fn block_on<T>(&self, call: impl Future<Output = T>) -> T {
        self.runtime.as_ref().expect("it is open").block_on(call)
    }

    fn script(&self, text: &str) -> Result<(), Error> {
        self.block_on(in_time(self.client.batch_execute(text)))
    }
}

impl Postgres {
    pub fn new(url: &str, trust: Trust) -> Result<Postgres, Error> {
        let servers = Servers::new(url, |name| std::env::var(name).ok(), trust.network)?;
        let servers = Arc::new(servers);
        let hosts = servers.are_several().then(|| Arc::new(Hosts::watch(&servers)));
        Ok(Postgres { servers, search: Search::default(), hosts, trust })
    }
}

impl Backend for Postgres {
    fn connect(&self) -> Result<Box<dyn Connection>, Error> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime.map_err(|error| Error::Unavailable(error.to_string()))?;
        let latest = self.hosts.as_ref().map_or(0, |it| it.timeline());
        let Primary { host, timeline, client, warned: unreplicated, .. } =
            runtime.block_on(self.search.find(&self.servers, latest))?;
        self.hosts.iter().for_each(|it| it.saw(host, timeline));
        let session = Arc::new(Session { runtime: Some(runtime), client });
        session.script(settings::SESSION)?;
        let pinged = Arc::downgrade(&session);
        // If a ping fails, so does the transaction's next statement.
        let keepalive = Keepalive::start(move || drop(pinged.upgrade().map(|it| it.script(""))));
        let values = values![self.trust.durability, self.servers.are_several()];
        let settings = Arc::new(Statement { text: settings::WRITING, rows: 1, values });
        let (prepared, in_transaction, is_writing) = Default::default();
        Ok(Box::new(Open {
            session,
            prepared,
            unreplicated,
            settings,
            in_transaction,
            is_writing,
            keepalive,
            hosts: self.hosts.clone(),
            timeline,
            trust: self.trust,
        }))
    }

    /// A dump keeps none of this. A copy of the files runs in another server, which started at another time.
    fn home(&self, sql: &mut Sql, _: &str) -> Result<String, Error> {
        let query = "SELECT concat_ws(' ', oid, CAST(to_regclass('farm') AS OID),
                         extract(epoch FROM pg_postmaster_start_time()))
                     FROM pg_database WHERE datname = current_database()";
        sql.one(query, values![])
    }

    fn dialect(&self) -> &'static Dialect {
        &Dialect {
            begin_reading: BEGIN_READING,
            begin_writing: BEGIN_WRITING,
            lock_schema: "SELECT 1 FROM pg_advisory_xact_lock(7700)",
            // Anywhere on the search path, or a schema that is added to its front would get a new farm.
            count_farm_tables: "SELECT count(*) FROM pg_tables
                                WHERE tablename = 'farm' AND schemaname = ANY(current_schemas(false))",
            vacuum: "VACUUM (SKIP_LOCKED, TRUNCATE false)
                     farm, ledger, progress, marks, workers, leases, jobs, checked, tallies, findings,
                     corpus_news, tracker, untracked, tracked_findings, named_failures",
            has_row_locks: true,
        }
    }
}

impl Open {
    fn pipeline(&mut self, statements: &[&Statement]) -> Result<Vec<Vec<Row>>, Error> {
        let Open { session, prepared, unreplicated, .. } = self;
        let client = &session.client;
        unreplicated.store(false, Ordering::Relaxed);
        let answers = session.block_on(async {
            for it in statements {
                if let Entry::Vacant(vacant) = prepared.entry(it.shape()) {
                    let now = "CAST(extract(epoch FROM clock_timestamp()) * 1000 AS BIGINT)";
                    let each = "unnest(CAST($1 AS BIGINT[])) AS value";
                    let text = it.expanded().replace("NOW_MS", now).replace("EACH($1)", each);
                    vacant.insert(in_time(client.prepare(&text)).await?);
                }
            }
            let mut calls = Vec::new();
            for statement @ Statement { values, .. } in statements {
                let values: Vec<_> = values.iter().map(|it| it as &(dyn ToSql + Sync)).collect();
                let statement = &prepared[&statement.shape()];
                let call = async move { client.query(statement, &values).await };
                let mut call = Box::pin(maybe_done(call));
                // The first poll sends it, so all are sent, in order, before any is waited for.
                call.as_mut().now_or_never();
                calls.push(call);
            }
            let mut answers = Vec::new();
            for mut call in calls {
                let answer = async {
                    call.as_mut().await;
                    call.as_mut().take_output().expect("it is done")
                };
                answers.push(in_time(answer).await?);
            }
            Ok::<_, Error>(answers)
        })?;
        if unreplicated.load(Ordering::Relaxed) {
            return Err(Error::Unavailable("a commit may not have reached the standby".into()));
        }
        let read = |row: &tokio_postgres::Row| (0..row.len()).map(|it| column(row, it)).collect();
        answers.iter().map(|rows| rows.iter().map(read).collect()).collect()
    }
}

impl Connection for Open {
    fn run(&mut self, statements: &[Statement]) -> Result<Vec<Vec<Row>>, Error> {
        self.hosts.iter().try_for_each(|it| it.check(self.timeline))?;
        for statement in statements {
            match statement.text {
                BEGIN_READING | BEGIN_WRITING => {
                    (self.in_transaction, self.is_writing) =
                        (true, statement.text == BEGIN_WRITING);
                }
                COMMIT | ROLLBACK => self.in_transaction = false,
                _ => {}
            }
        }
        let settings = Arc::clone(&self.settings);
        let mut statements = Vec::from_iter(statements);
        let begins_writing = statements.first().is_some_and(|it| it.text == BEGIN_WRITING);
        if begins_writing {
            statements.insert(1, &settings);
        }
        let place = if self.hosts.is_some() { hosts::PLACE } else { attached::PLACE };
        let [has_written, place] =
            [hosts::HAS_WRITTEN, place].map(|text| Statement { text, rows: 1, values: values![] });
        let commits = self.is_writing && statements.last().is_some_and(|it| it.text == COMMIT);
        let is_confirmed = commits && (self.hosts.is_some() || !self.trust.durability);
        if is_confirmed {
            statements.insert(statements.len() - 1, &has_written);
            statements.push(&place);
        }
        self.keepalive.set(true);
        let answers = self.pipeline(&statements);
        self.keepalive.set(self.in_transaction);
        let mut answers = answers?;
        if begins_writing && let Value::Text(risk) = &answers.remove(1)[0][0] {
            settings::judge(risk)?;
        }
        if is_confirmed {
            let place = match answers.pop().iter().flatten().flatten().next() {
                Some(&Value::Int(place)) if !self.trust.durability => Some(place),
                _ => None,
            };
            let has_written = !answers.remove(answers.len() - 2).is_empty();
            let Open { session, hosts, timeline, .. } = self;
            match (hosts, place) {
                (Some(hosts), _) if has_written => {
                    session.block_on(hosts.confirm(*timeline, place))?
                }
                (None, Some(place)) if has_written => {
                    session.block_on(attached::confirm(&session.client, place))?;
                }
                _ => {}
            }
        }
        Ok(answers)
    }

    fn script(&mut self, text: &str) -> Result<(), Error> {
        self.session.script(text)
    }

    fn long_script(&mut self, text: &str) -> Result<(), Error> {
        let text = format!(
            "SET LOCAL enable_seqscan = on; SET LOCAL idle_in_transaction_session_timeout = '60s';
             {text}"
        );
        let call = async {
            let silent = |_| Error::Unavailable(format!("no answer in {LONG_TIMEOUT:?}"));
            let call = tokio::time::timeout(LONG_TIMEOUT, self.session.client.batch_execute(&text));
            Ok(call.await.map_err(silent)??)
        };
        self.session.block_on(call)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        // An ordinary drop would wait for a name lookup, and may not happen within another runtime.
        self.runtime.take().expect("it is open").shutdown_background();
    }
}

async fn in_time<T>(
    call: impl Future<Output = Result<T, tokio_postgres::Error>>,
) -> Result<T, Error> {
    let silent = |_| Error::Unavailable(format!("no answer in {TIMEOUT:?}"));
    Ok(tokio::time::timeout(TIMEOUT, call).await.map_err(silent)??)
}

fn column(row: &tokio_postgres::Row, index: usize) -> Result<Value, Error> {
    Ok(match *row.columns()[index].type_() {
        Type::TEXT => Value::Text(row.try_get(index)?),
        Type::BYTEA => Value::Bytes(row.try_get(index)?),
        Type::INT2 => Value::Int(row.try_get::<_, i16>(index)?.into()),
        Type::INT4 => Value::Int(row.try_get::<_, i32>(index)?.into()),
        _ => Value::Int(row.try_get(index)?),
    })
}

impl ToSql for Value {
    fn to_sql(
        &self,
        kind: &Type,
        out: &mut BytesMut,
    ) -> Result<IsNull, Box<dyn std::error::Error + Sync + Send>> {
        match (self, kind) {
            (&Value::Int(number), &Type::INT2) => i16::try_from(number)?.to_sql(kind, out),
            (&Value::Int(number), &Type::INT4) => i32::try_from(number)?.to_sql(kind, out),
            (Value::Int(number), _) => number.to_sql_checked(kind, out),
            (Value::Text(text), _) => text.to_sql_checked(kind, out),
            (Value::Bytes(bytes), _) => bytes.to_sql_checked(kind, out),
            (Value::Ints(numbers), _) => numbers.to_sql_checked(kind, out),
        }
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    to_sql_checked!();
}

fn describe(error: &tokio_postgres::Error) -> String {
    std::error::Error::source(error).map_or_else(|| error.to_string(), ToString::to_string)
}

impl From<tokio_postgres::Error> for Error {
    fn from(error: tokio_postgres::Error) -> Error {
        // These failure types are bad data and broken constraints.
        match error.code().map(|state| &state.code()[..2]) {
            Some("22" | "23") => Error::Inconsistent(describe(&error)),
            _ => Error::Unavailable(describe(&error)),
        }
    }
}
