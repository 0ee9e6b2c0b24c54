//! Keeps a local cluster's processes running.

use crate::EXIT_UNABLE;
use anyhow::{Context, Result, bail};
use std::fs::File;
use std::io::{Read, Seek, SeekFrom, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

/// The pause before a restart doubles with each early exit, between these limits.
const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(5);
/// An exit is early if it comes within this time of the start.
const EARLY: Duration = Duration::from_secs(10);
/// This many early exits in a row show that a node cannot start.
const EARLY_EXITS_MAX: u32 = 4;

/// Tells the user. A closed standard error must not bring the cluster down.
pub fn note(message: impl std::fmt::Display) {
    let _ = writeln!(std::io::stderr(), "{message}");
}

/// One node's process. It ends when this is dropped, and when the calling thread does.
pub struct Supervised {
    node: usize,
    /// The log and the process ID are kept beside it.
    config: PathBuf,
    child: Option<Child>,
    /// When it started, or is next to.
    start_at: Instant,
    early_exits: u32,
}

impl Supervised {
    pub fn start(node: usize, config: PathBuf) -> Result<Supervised> {
        let mut process =
            Supervised { node, config, child: None, start_at: Instant::now(), early_exits: 0 };
        process.spawn()?;
        Ok(process)
    }

    pub fn pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// Restarts the node if it has ended. With `may_give_up`, a hopeless node is an error instead.
    pub fn restart_if_ended(&mut self, may_give_up: bool) -> Result<()> {
        let Some(child) = &mut self.child else {
            if Instant::now() >= self.start_at
                && let Err(error) = self.spawn()
            {
                note(format_args!("{error:#}"));
                self.start_at = Instant::now() + PAUSE_MAX;
            }
            return Ok(());
        };
        let Some(status) = child.try_wait()? else { return Ok(()) };
        self.child = None;
        let exited = status.code().is_some();
        let early = exited && self.start_at.elapsed() < EARLY;
        self.early_exits = if early { self.early_exits + 1 } else { 0 };
        let log = self.config.with_extension("log");
        let mut news = format!("node {} ended ({status})", self.node);
        if exited {
            news += &format!("\n  {} ends with: {}", log.display(), last_line(&log));
        }
        let unable = status.code() == Some(EXIT_UNABLE.into());
        if may_give_up && (unable || self.early_exits >= EARLY_EXITS_MAX) {
            bail!(news);
        }
        note(news);
        let pause = PAUSE_MIN * 2u32.saturating_pow(self.early_exits);
        self.start_at = Instant::now() + pause.min(PAUSE_MAX);
        Ok(())
    }

    fn spawn(&mut self) -> Result<()> {
        let spawn = || {
            let log = self.config.with_extension("log");
            // This path names the running program even after an upgrade has replaced its file,
            // but would give the process the name `exe`.
            let program = std::env::current_exe().ok().filter(|path| path.exists());
            Command::new(program.unwrap_or_else(|| "/proc/self/exe".into()))
                .arg0("chainkv")
                .arg("serve")
                .arg(format!("--parent={}", std::process::id()))
                .arg(&self.config)
                .stdin(Stdio::null())
                .stdout(Stdio::null())
                .stderr(File::options().create(true).append(true).open(log)?)
                .spawn()
        };
        let child = spawn().with_context(|| format!("cannot start node {}", self.node))?;
        // The file is only a convenience, which a full disk may deny.
        let _ = std::fs::write(self.config.with_extension("pid"), format!("{}\n", child.id()));
        (self.child, self.start_at) = (Some(child), Instant::now());
        Ok(())
    }
}

impl Drop for Supervised {
    /// All five end together, so none could hand over to another.
    fn drop(&mut self) {
        if let Some(child) = &mut self.child {
            let _ = child.kill().and_then(|()| child.wait());
        }
        let _ = std::fs::remove_file(self.config.with_extension("pid"));
    }
}

fn last_line(log: &Path) -> String {
    let tail = File::open(log).and_then(|mut file| {
        file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(4096)))?;
        let mut tail = Vec::new();
        file.read_to_end(&mut tail).map(|_| tail)
    });
    String::from_utf8_lossy(&tail.unwrap_or_default()).lines().last().unwrap_or("nothing").into()
}
