//! A coordinator or worker process that `farm up` starts, restarts and stops.

use crate::show::note;
use anyhow::{Context as _, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use reprise_farm::api::Network;
use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

/// A process that dies is restarted, but no sooner than this after its last start.
const RESTART_GAP: Duration = Duration::from_secs(2);
/// A process that has not stopped by then is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(9);

/// The hidden option that makes a coordinator or worker exit when `farm up` does.
#[derive(clap::Args)]
pub struct ParentLink {
    #[arg(long, hide = true)]
    part_of: Option<i32>,
}

impl ParentLink {
    /// If `farm up` started this process, has it sent SIGTERM when `farm up` dies.
    pub fn exit_with_parent(&self) -> Result<()> {
        if let Some(parent) = self.part_of {
            nix::sys::prctl::set_pdeathsig(Signal::SIGTERM)?;
            ensure!(nix::unistd::getppid().as_raw() == parent, "`farm up` has gone");
        }
        Ok(())
    }
}

pub struct Service {
    pub name: String,
    pub child: Child,
    command: Command,
    pub log: PathBuf,
    started: Instant,
}

impl Service {
    /// The start of a service's command line: `reprise farm VERB`.
    pub fn command(verb: &str, network: Network) -> Command {
        // This very program, even if a compilation has replaced its file.
        let mut command = Command::new("/proc/self/exe");
        command.arg0(std::env::args_os().next().unwrap_or_default());
        command.args(["farm", verb, "--part-of", &std::process::id().to_string()]);
        command.args((network == Network::Encrypted).then_some("--encrypted-network"));
        // It has its own process group, so that Ctrl-C does not reach it, and `farm up` decides the
        // order.
        command.stdin(Stdio::null()).stdout(Stdio::null()).process_group(0);
        command
    }

    /// Starts `command`, with its log in `folder`.
    pub fn start(name: String, mut command: Command, folder: &Path) -> Result<Service> {
        let log = folder.join(format!("{}.log", name.replace(' ', "-")));
        command.stderr(append_to(&log)?);
        let child = command.spawn().with_context(|| format!("cannot start the {name}"))?;
        Ok(Service { name, child, command, log, started: Instant::now() })
    }

    /// Replaces the command for its later starts.
    pub fn restart_with(&mut self, mut command: Command) -> Result<()> {
        command.stderr(append_to(&self.log)?);
        self.command = command;
        Ok(())
    }

    pub fn has_ended(&mut self) -> bool {
        !matches!(self.child.try_wait(), Ok(None))
    }

    /// Starts it again if it has died.
    pub fn restart_if_dead(&mut self) {
        let Ok(Some(status)) = self.child.try_wait() else { return };
        if self.started.elapsed() < RESTART_GAP {
            return;
        }
        self.started = Instant::now();
        let outcome = self.command.spawn().map(|child| self.child = child);
        let now = outcome.map_or_else(
            |error| format!("cannot be started: {error}"),
            |()| format!("is now process {}", self.child.id()),
        );
        note(format_args!(
            "note: {} ended with {status}, and {now}; see {}",
            self.name,
            self.log.display()
        ));
    }
}

fn append_to(log: &Path) -> Result<File> {
    let file = File::options().create(true).append(true).open(log);
    file.with_context(|| format!("cannot write {}", log.display()))
}

/// Stops these services together.
pub fn stop(services: &mut [Service]) {
    for service in services.iter_mut() {
        if !service.has_ended() {
            // A stopped process needs SIGCONT before it can act on SIGTERM.
            for signal in [Signal::SIGTERM, Signal::SIGCONT] {
                let _ = kill(Pid::from_raw(service.child.id().cast_signed()), signal);
            }
        }
    }
    let began = Instant::now();
    while !services.iter_mut().all(Service::has_ended) && began.elapsed() < STOP_TIMEOUT {
        std::thread::sleep(Duration::from_millis(20));
    }
    for service in services {
        let _ = service.child.kill().and_then(|()| service.child.wait());
    }
}
