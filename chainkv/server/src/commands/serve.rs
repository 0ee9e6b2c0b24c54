//! `chainkv serve`.

use crate::EXIT_UNABLE;
use crate::config::NodeFile;
use anyhow::{Result, ensure};
use chainkv_core::engine::StorageError;
use chainkv_core::{Config, Replica, is_half_restored};
use reprise_host::os::{Log, SeatFile, Setup};
use reprise_host::{ConnId, DiskError, Event, Host, Level, Node, NodeId};
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};
use signal_hook::consts::SIGTERM;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

/// How often the list of peers is read and looked up again.
const PEERS_GAP: Duration = Duration::from_secs(2);

/// Run one node
///
/// It logs to standard error. On SIGTERM it hands over to the other nodes, and exits with status 0
/// within ten seconds. Any other signal stops it at once, which is safe too. Exit status 1 asks for
/// a restart, and 2 means that it cannot start. A new cluster waits for `chainkv recover`.
#[derive(clap::Args)]
pub struct Arguments {
    /// Its configuration, in TOML
    file: PathBuf,
    /// End when this process, which must be the parent, does
    #[arg(long, hide = true)]
    parent: Option<i32>,
}

pub fn run(arguments: &Arguments) -> Result<ExitCode> {
    if let Some(parent) = arguments.parent {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        ensure!(Pid::as_raw(getppid()) == parent, "the supervisor has already ended");
    }
    let (setup, mut config) = NodeFile::load(&arguments.file)?;
    let log = Log(setup.node);
    let clients_max = reprise_host::os::clients_max() as u64;
    if clients_max < config.settings.connections_max {
        config.settings.connections_max = clients_max;
        log.warn(format_args!("the limit on open files lowers `connections_max` to {clients_max}"));
    }
    std::panic::set_hook(Box::new(move |panic| {
        let backtrace = std::backtrace::Backtrace::force_capture().to_string();
        log.record(Level::Warn, format_args!("{panic}"), &[("backtrace", &backtrace)]);
        Log::flush();
    }));
    crate::allocator::purge_in_background();
    let (file, shared) = (arguments.file.clone(), setup.clone());
    std::thread::spawn(move || follow_peers(&file, &shared));
    let [is_booting, is_terminated] = [true, false].map(|flag| Arc::new(AtomicBool::new(flag)));
    // A boot has nothing to hand over, may be cut short anywhere, and takes hours if it upgrades.
    signal_hook::flag::register_conditional_shutdown(SIGTERM, 0, is_booting.clone())?;
    signal_hook::flag::register_conditional_default(SIGTERM, is_terminated.clone())?;
    signal_hook::flag::register(SIGTERM, is_terminated.clone())?;
    let seat = crate::seat::locate(&arguments.file, &setup);
    let Err(error) = reprise_host::os::run_with_seat(&setup, seat.clone(), |host| {
        match boot(host, &arguments.file, &setup, &seat, config) {
            Ok(replica) => {
                is_booting.store(false, Ordering::SeqCst);
                Some(Server { replica, is_terminated })
            }
            // A restart would not help, so the usual exit status would mislead.
            Err(StorageError::Foreign(why)) => {
                log.warn(format_args!("exiting: {why}"));
                Log::flush();
                std::process::exit(EXIT_UNABLE.into())
            }
            Err(error) => {
                Replica::stop(host, &error);
                None
            }
        }
    });
    Log::flush();
    Err(error.into())
}

fn boot(
    host: &mut dyn Host,
    file: &Path,
    setup: &Setup,
    seat: &SeatFile,
    config: Config,
) -> Result<Replica, StorageError> {
    if is_half_restored(&*host.disk())? {
        let why = "a restore into the data directory was interrupted; run `chainkv restore` again";
        return Err(StorageError::Foreign(why.into()));
    }
    if super::moving::is_moving(&*host.disk())? {
        let why =
            "the data directory is being moved; run `chainkv move in` for exactly one copy of it";
        return Err(StorageError::Foreign(why.into()));
    }
    let report = |what: &str| Log(config.node).warn(format_args!("{what}"));
    chainkv_old_formats::upgrade(&host.disk(), &config, &mut || host.random(), &report)?;
    crate::seat::upgrade(seat, file, setup, &*host.disk())
        .map_err(|error| DiskError::Io(format!("{error:#}")))?;
    host.raise_unsent_max(config.settings.client_bytes as usize);
    Replica::try_boot(host, config)
}

/// A replica that makes a planned stop on SIGTERM.
struct Server {
    replica: Replica,
    is_terminated: Arc<AtomicBool>,
}

impl Node for Server {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        if self.is_terminated.load(Ordering::Relaxed) {
            self.replica.begin_stop(host);
        }
        self.replica.handle(host, event);
        if self.replica.has_stopped() {
            host.log(Level::Info, format_args!("exiting: stopped by SIGTERM"));
            Log::flush();
            std::process::exit(0);
        }
    }

    fn drained(&mut self, host: &mut dyn Host, conn: ConnId) {
        self.replica.drained(host, conn);
    }
}

/// Notices a peer's new address, in the file or behind a name. A restart would do as well, but
/// would take a second node away from a cluster that has just lost one.
fn follow_peers(file: &Path, setup: &Setup) -> ! {
    let (log, mut warned) = (Log(setup.node), false);
    loop {
        std::thread::sleep(PEERS_GAP);
        let peers = NodeFile::read(file).and_then(|file| file.locate_peers(setup.tls.is_some()));
        if let (Err(error), false) = (&peers, warned) {
            log.warn(format_args!("keeping the old peers; {}: {error:#}", file.display()));
        }
        warned = peers.is_err();
        for (node, address) in (0..).map(NodeId).zip(peers.unwrap_or_default()) {
            if let Some(address) = address.filter(|&address| setup.peers.set(node, address)) {
                log.line(Level::Info, format_args!("{node} is now at {address}"));
            }
        }
    }
}
