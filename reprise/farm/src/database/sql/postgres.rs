//! PostgreSQL, through whichever of its hosts is the primary.
//!
//! The asynchronous driver is used from blocking code, because only that way can every wait have a
//! limit. A primary that has lost its standby answers pings, but never finishes a commit.

use super::{Backend, Connection, Dialect, Row, Statement, Value};
use crate::database::Error;
use bytes::BytesMut;
use futures_util::FutureExt;
use futures_util::future::{maybe_done, select_ok};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Poll, ready};
use std::time::Duration;
use tokio::runtime::Runtime;
use tokio_postgres::config::{Host, SslMode, TargetSessionAttrs};
use tokio_postgres::error::SqlState;
use tokio_postgres::types::{IsNull, ToSql, Type, to_sql_checked};
use tokio_postgres::{AsyncMessage, Client, Config};
use tokio_postgres_rustls::MakeRustlsConnect;

/// The longest wait for a connection, or for one statement.
const TIMEOUT: Duration = Duration::from_secs(5);
const LONG_TIMEOUT: Duration = Duration::from_secs(3600);

/// A coordinator that freezes or loses power while it holds the lock blocks the others for three
/// seconds. Tables can grow a thousandfold within a minute, so no query plan may assume that one is
/// small.
const SESSION: &str = "SET idle_in_transaction_session_timeout = '3s'; SET lock_timeout = '5s';
    SET tcp_keepalives_idle = 3; SET tcp_keepalives_interval = 1; SET tcp_keepalives_count = 3;
    SET tcp_user_timeout = 6000; SET synchronous_commit = on;
    SET enable_seqscan = off; SET jit = off";

pub(super) struct Postgres {
    hosts: Vec<Config>,
    tls: MakeRustlsConnect,
}

struct Open {
    /// Runs only while a call waits on it.
    runtime: Option<Runtime>,
    client: Client,
    prepared: HashMap<(&'static str, usize), tokio_postgres::Statement>,
    /// Whether the server has given up waiting for its standby. It reports that as a success.
    unreplicated: Arc<AtomicBool>,
}

impl Postgres {
    /// With `$PGSSLROOTCERT`, connections use TLS and trust the certificates in that file.
    pub fn new(url: &str) -> Result<Postgres, Error> {
        let config: Config = url.parse().map_err(|error| Error::Setup(describe(&error)))?;
        let mut roots = rustls::RootCertStore::empty();
        if let Some(path) = std::env::var_os("PGSSLROOTCERT") {
            let certificates = CertificateDer::pem_file_iter(path)
                .map_err(|error| Error::Setup(format!("PGSSLROOTCERT: {error}")))?;
            if roots.add_parsable_certificates(certificates.flatten()).0 == 0 {
                return Err(Error::Setup("PGSSLROOTCERT's file holds no certificate".into()));
            }
        } else if config.get_ssl_mode() == SslMode::Require {
            return Err(Error::Setup("for TLS, set PGSSLROOTCERT to the authority's file".into()));
        }
        let mode = if roots.is_empty() { SslMode::Disable } else { SslMode::Require };
        let hosts: Vec<_> =
            (0..config.get_hosts().len()).map(|it| host(&config, it, mode)).collect();
        if hosts.is_empty() {
            return Err(Error::Setup("the URL names no host".into()));
        }
        let tls = rustls::ClientConfig::builder_with_provider(crate::api::cryptography())
            .with_safe_default_protocol_versions()
            .expect("the provider has them")
            .with_root_certificates(roots);
        Ok(Postgres { hosts, tls: MakeRustlsConnect::new(tls.with_no_client_auth()) })
    }
}

/// The configuration for one of a URL's hosts alone.
fn host(all: &Config, index: usize, mode: SslMode) -> Config {
    let mut one = Config::new();
    match &all.get_hosts()[index] {
        Host::Tcp(name) => one.host(name),
        Host::Unix(path) => one.host_path(path),
    };
    let ports = all.get_ports();
    one.port(*ports.get(index).or(ports.first()).unwrap_or(&5432));
    all.get_user().map(|user| one.user(user));
    let password = all.get_password().map(Vec::from);
    password.or_else(|| Some(std::env::var("PGPASSWORD").ok()?.into())).map(|it| one.password(it));
    all.get_dbname().map(|name| one.dbname(name));
    all.get_options().map(|options| one.options(options));
    one.application_name("reprise-farm").ssl_mode(mode);
    one.target_session_attrs(TargetSessionAttrs::ReadWrite);
    one
}

impl Backend for Postgres {
    fn connect(&self) -> Result<Box<dyn Connection>, Error> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime.map_err(|error| Error::Unavailable(error.to_string()))?;
        // All hosts are asked at once, so that a dead one costs no time.
        let attempts = self.hosts.iter().map(|host| Box::pin(host.connect(self.tls.clone())));
        let ((client, mut connection), _) = runtime.block_on(in_time(select_ok(attempts)))?;
        let unreplicated = Arc::new(AtomicBool::new(false));
        let warned = Arc::clone(&unreplicated);
        runtime.spawn(poll_fn(move |context| {
            while let Some(Ok(message)) = ready!(connection.poll_message(context)) {
                // Nothing else makes a commit warn, and the wording depends on the locale.
                let is_warning =
                    matches!(message, AsyncMessage::Notice(it) if *it.code() == SqlState::WARNING);
                warned.fetch_or(is_warning, Ordering::Relaxed);
            }
            Poll::Ready(())
        }));
        let mut open =
            Open { runtime: Some(runtime), client, prepared: HashMap::new(), unreplicated };
        open.script(SESSION)?;
        Ok(Box::new(open))
    }

    fn dialect(&self) -> &'static Dialect {
        &Dialect {
            begin_reading: "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY",
            begin_writing: "BEGIN ISOLATION LEVEL READ COMMITTED",
            lock_schema: "SELECT 1 FROM pg_advisory_xact_lock(7700)",
            count_farm_tables: "SELECT count(*) FROM pg_tables
                                WHERE tablename = 'farm' AND schemaname = current_schema()",
            vacuum: "VACUUM (SKIP_LOCKED, TRUNCATE false)
                     farm, progress, workers, leases, jobs, checked, tallies, findings",
        }
    }
}

impl Connection for Open {
    fn run(&mut self, statements: &[Statement]) -> Result<Vec<Vec<Row>>, Error> {
        let Open { runtime, client, prepared, unreplicated } = self;
        unreplicated.store(false, Ordering::Relaxed);
        let answers = runtime.as_ref().expect("it is open").block_on(async {
            for it in statements {
                if let Entry::Vacant(vacant) = prepared.entry(it.shape()) {
                    let now = "CAST(extract(epoch FROM clock_timestamp()) * 1000 AS BIGINT)";
                    vacant.insert(
                        in_time(client.prepare(&it.expanded().replace("NOW_MS", now))).await?,
                    );
                }
            }
            let mut calls = Vec::new();
            for statement @ Statement { values, .. } in statements {
                let values: Vec<_> = values.iter().map(|it| it as &(dyn ToSql + Sync)).collect();
                let (client, statement) = (&*client, &prepared[&statement.shape()]);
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

    fn script(&mut self, text: &str) -> Result<(), Error> {
        self.runtime
            .as_ref()
            .expect("it is open")
            .block_on(in_time(self.client.batch_execute(text)))
    }

    fn long_script(&mut self, text: &str) -> Result<(), Error> {
        let text = format!(
            "SET LOCAL enable_seqscan = on; SET LOCAL idle_in_transaction_session_timeout = '60s';
             {text}"
        );
        let call = async {
            let silent = |_| Error::Unavailable(format!("no answer in {LONG_TIMEOUT:?}"));
            let call = tokio::time::timeout(LONG_TIMEOUT, self.client.batch_execute(&text));
            Ok(call.await.map_err(silent)??)
        };
        self.runtime.as_ref().expect("it is open").block_on(call)
    }
}

impl Drop for Open {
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
