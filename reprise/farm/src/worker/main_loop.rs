//! Starting and stopping a worker.

use crate::api::{self as api, Client, Exchange, Key, REQUEST_BYTES_MAX};
use crate::sandbox::{CannotConfine, Patience, Sandbox};
use crate::worker::builds::Builds;
use crate::worker::core::Core;
use crate::worker::courier::Courier;
use crate::worker::home::Home;
use crate::worker::ledger::Ledger;
use crate::worker::spool::{Spool, Testament};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::thread;
use std::time::Duration;

/// How a worker is set up.
pub struct Config {
    /// The farm, with a worker's token.
    pub client: Client,
    /// Where it asks for builds first.
    pub mirror: Option<Client>,
    /// What people call this worker.
    pub name: String,
    /// Its machine. Results are confirmed on another.
    pub machine: String,
    /// How many leases it runs at once.
    pub cores: u32,
    /// Where it keeps its spool and its cache. Workers may share one.
    pub state: PathBuf,
    /// A program that calls [`assist_if_asked`](crate::worker::assist_if_asked), such as `/proc/self/exe`.
    pub program: PathBuf,
    /// The longest that one run may take.
    pub run_limit: Duration,
}

/// Why a worker cannot work.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// It will not run builds unconfined.
    #[error(transparent)]
    Sandbox(#[from] CannotConfine),
    /// Its name or size is not one that a farm takes.
    #[error("{0}")]
    Config(String),
    /// The farm does not take its token.
    #[error("{0}; a worker needs a token made with `reprise farm token create NAME --role worker`")]
    Token(#[from] api::Error),
}

/// Works until `stop` is set, through any outage. Then it gives its leases back, in at most eight
/// seconds. Its threads stay behind, idle, until the process ends.
pub fn work(config: Config, stop: &AtomicBool) -> Result<(), Error> {
    let Config { client, mirror, name, machine, cores, state, program, run_limit } = config;
    let (want, leaving, holding, builds, pieces) = Default::default();
    let identity = Exchange {
        key: Key::random(),
        name,
        machine,
        cores,
        want,
        leaving,
        holding,
        builds,
        pieces,
    };
    identity.check().map_err(Error::Config)?;
    Sandbox::new(&program, Patience::default())?;

    let home = Home::claim(&state);
    let (spool, left) = Spool::open(&home.path);
    let executor = (client.clone().with_patience(Duration::MAX), identity.clone());
    thread::spawn(move || left.iter().for_each(|file| execute(&executor.0, &executor.1, file)));

    let ledger = Arc::new(Ledger::default());
    let builds = Arc::new(Builds::new(client.clone(), mirror, &home.path));
    for _ in 0..cores {
        let (ledger, builds, program) = (Arc::clone(&ledger), Arc::clone(&builds), program.clone());
        thread::spawn(move || Core { ledger, builds, program, run_limit }.work());
    }
    tracing::info!(name = identity.name, cores, "working");
    let client = client.with_patience(Duration::ZERO);
    let worked = Courier::new(client, identity, Arc::clone(&ledger), builds, spool).run(stop);
    ledger.leases().clear();
    tracing::info!("stopped");
    Ok(worked?)
}

/// Delivers what an earlier life left in `file`, and then removes that.
fn execute(client: &Client, identity: &Exchange, file: &Path) {
    if let Some(Testament { key, pieces }) = Spool::read(file) {
        let mut holding: Vec<_> = pieces.iter().map(|piece| piece.lease).collect();
        holding.dedup();
        let is_small =
            std::fs::metadata(file).is_ok_and(|it| it.len() < REQUEST_BYTES_MAX as u64 / 2);
        for pieces in pieces.chunks(if is_small { api::PIECES_MAX } else { 1 }) {
            let (key, holding, pieces) = (key.clone(), holding.clone(), pieces.to_vec());
            match client.exchange(&Exchange {
                key,
                leaving: true,
                holding,
                pieces,
                ..identity.clone()
            }) {
                Ok(_) | Err(api::Error::Refused { status: 400 | 413 | 422, .. }) => {}
                // A later life may have a better token.
                Err(_) => return,
            }
        }
        let failures: usize = pieces.iter().map(|piece| piece.batch.failures.len()).sum();
        tracing::info!(leases = holding.len(), failures, "delivered an earlier life's spool");
    }
    let _ = std::fs::remove_file(file);
}
