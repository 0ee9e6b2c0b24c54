//! The HTTP server through which a farm's users and workers reach its database.
//!
//! It checks tokens and sizes, and batches workers' exchanges into few transactions. All that it
//! holds is a copy of something in the database, so any number may run, and any may be killed. The
//! `database` module makes every decision about leases and shares. A coordinator never runs a
//! build.

mod allocator;
mod api_error;
mod app;
mod auth;
mod batcher;
mod body;
mod cached;
mod chunk_cache;
mod connections;
mod listener;
mod loans;
mod maintenance;
mod metrics;
mod own_thread;
mod routes;
mod webhook;

pub use crate::database::{Database, Error as DatabaseError, Settings, Tokens, Trust};

use crate::api::UNLESS_ENCRYPTED;
use app::App;
use maintenance::Maintenance;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;

/// Long enough for the database to fail over.
const STARTING_TIMEOUT: Duration = Duration::from_secs(45);
/// They only move bytes. With more, waking them costs more than their work.
const THREADS: usize = 2;

/// How a coordinator is to run.
#[derive(Clone)]
pub struct Config {
    /// A `postgres://` URL, or the path of a SQLite file.
    pub database: String,
    /// A folder or an `s3://` URL for builds and corpora. Without one they stay where they were last
    /// kept, which at first is the database.
    pub store: Option<String>,
    /// Where to listen. With port 0, the kernel chooses.
    pub listen: SocketAddr,
    /// Without this, it serves only on loopback or an encrypted network.
    pub tls: Option<Tls>,
    /// What the operator vouches for.
    pub trust: Trust,
    /// How the farm behaves.
    pub settings: Settings,
    /// Where the findings of followed branches are announced.
    pub webhook: Option<String>,
}

/// A coordinator's identity, in PEM files.
#[derive(Clone, Debug)]
pub struct Tls {
    /// Its certificate, and then any that vouch for it.
    pub certificate: PathBuf,
    /// Its private key.
    pub key: PathBuf,
}

impl Config {
    /// A coordinator of this database, on loopback's port 7700.
    pub fn new(database: &str) -> Config {
        let listen = (Ipv4Addr::LOCALHOST, 7700).into();
        let (store, tls, trust, settings, webhook) = Default::default();
        Config { database: database.into(), store, listen, tls, trust, settings, webhook }
    }
}

/// Why a coordinator could not start.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The database could not be opened.
    #[error(transparent)]
    Database(#[from] DatabaseError),
    /// The address could not be had.
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, std::io::Error),
    /// Tokens would cross the network in clear text.
    #[error(
        "tokens would come to {0} in clear text; run `farm serve` with --tls-certificate and --tls-key or, {UNLESS_ENCRYPTED}"
    )]
    ClearText(SocketAddr),
    /// The webhook's URL is no good.
    #[error("cannot use the webhook: {0}")]
    Webhook(String),
    /// The certificate or the key is no good.
    #[error("cannot use {0} for TLS: {1}")]
    Tls(PathBuf, String),
}

/// A running coordinator, with threads of its own. Dropping it stops it.
pub struct Coordinator {
    url: String,
    runtime: Runtime,
    maintenance: Maintenance,
    db: Database,
}

impl Coordinator {
    /// Opens the database and starts serving.
    pub fn start(config: Config) -> Result<Coordinator, Error> {
        // Each worker keeps a connection open, and the usual limit is 1,024.
        let _ = getrlimit(Resource::RLIMIT_NOFILE)
            .and_then(|(_, most)| setrlimit(Resource::RLIMIT_NOFILE, most, most));
        let tls = config.tls.as_ref().map(listener::acceptor).transpose()?;
        if tls.is_none() && !config.trust.network.may_listen_in_clear(config.listen.ip()) {
            return Err(Error::ClearText(config.listen));
        }
        let webhook =
            config.webhook.as_ref().map(|url| webhook::Webhook::new(url, config.trust.network));
        let webhook = webhook.transpose().map_err(Error::Webhook)?;
        let cannot_listen = |error| Error::Listen(config.listen, error);
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime =
            runtime.worker_threads(THREADS).enable_all().build().map_err(cannot_listen)?;
        let socket =
            runtime.block_on(async { listener::bind(config.listen) }).map_err(cannot_listen)?;
        let address = socket.local_addr().map_err(cannot_listen)?;
        let url = format!("{}://{address}", if tls.is_some() { "https" } else { "http" });

        let db = patiently(|| Database::open_with(&config.database, config.trust))?;
        let db = db.with_settings(config.settings);
        config.store.iter().try_for_each(|store| patiently(|| db.use_store(store)))?;
        patiently(|| db.sweep())?;
        if webhook.is_some() {
            patiently(|| db.expect_webhook())?;
        }
        let app = App::new(db.clone());
        let maintenance = Maintenance::start(&app, webhook);
        runtime.spawn(listener::serve(socket, tls, routes::router(app)));
        tracing::info!(url, "serving");
        Ok(Coordinator { url, runtime, maintenance, db })
    }

    /// Where it is serving.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Stops at once. Requests under way get no answer, and their senders repeat them elsewhere.
    /// It [closes](Database::close) the database.
    pub fn stop(self) -> Result<(), Error> {
        self.runtime.shutdown_background();
        drop(self.maintenance);
        Ok(self.db.close()?)
    }
}

/// Repeats a step of starting while the database is away.
fn patiently<T>(step: impl Fn() -> Result<T, DatabaseError>) -> Result<T, DatabaseError> {
    let start = Instant::now();
    loop {
        match step() {
            Err(DatabaseError::Unavailable(why)) if start.elapsed() < STARTING_TIMEOUT => {
                tracing::warn!(why, "waiting for the database");
                std::thread::sleep(Duration::from_secs(1));
            }
            done => return done,
        }
    }
}

/// Has a panic logged, and end only its thread. A coordinator catches each, so that it costs one
/// request or one campaign. Its cause may be in the database, and would end every coordinator.
pub fn log_panics() {
    std::panic::set_hook(Box::new(|panic| tracing::error!(%panic, "reprise itself has a bug")));
}

/// Sends this process's log to `output`, as one JSON object a line.
pub fn init_logging<W: std::io::Write + 'static>(output: fn() -> W) {
    let logger = tracing_subscriber::fmt().json().flatten_event(true).with_target(false);
    // It would report a full disk with `eprintln!`, which panics on that disk.
    let logger = logger.log_internal_errors(false);
    // It fails only if there is a logger already.
    let _ = logger.with_max_level(tracing::Level::INFO).with_writer(output).try_init();
}
