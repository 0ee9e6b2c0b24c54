//! One `chainkv serve`: its process and its files.

use crate::store::record::Reply;
use crate::support::memory::MemoryLimit;
use crate::support::process::{Process, Signal};
use crate::support::redis::{Connection, words};
use anyhow::{Context, Result};
use fastrand::Rng;
use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::time::Duration;

pub struct Node {
    /// It comes first so that it has ended by the time that `memory` is dropped.
    process: Option<Process>,
    pub address: SocketAddr,
    /// How it ended, each time that it did so by itself.
    pub exits: Vec<ExitStatus>,
    /// What its next processes are confined to.
    pub memory: Option<MemoryLimit>,
    program: PathBuf,
    /// The data directory. Its configuration, log and backup lie beside it.
    pub data: PathBuf,
}

impl Node {
    pub fn new(program: &Path, data: PathBuf, address: SocketAddr, config: &str) -> Result<Node> {
        fs::write(data.with_extension("toml"), config)?;
        let (exits, program) = (Vec::new(), program.into());
        Ok(Node { process: None, address, exits, memory: None, program, data })
    }

    /// Starts it, unless it is running.
    pub fn start(&mut self) -> Result<()> {
        if self.process.is_none() {
            let mut serve = Command::new(&self.program);
            serve.arg("serve").arg(self.data.with_extension("toml"));
            // So that no node outlives an audit that is itself killed.
            serve.arg(format!("--parent={}", std::process::id()));
            let cannot = || format!("cannot run {}", self.program.display());
            let process = Process::start(&mut serve, &self.data).with_context(cannot)?;
            self.memory.iter().try_for_each(|limit| limit.confine(process.pid))?;
            self.process = Some(process);
        }
        Ok(())
    }

    /// Restarts it if it has ended by itself.
    pub fn tend(&mut self) -> Result<()> {
        if let Some(exit) = self.process.as_ref().and_then(Process::exit) {
            self.exits.push(exit);
            self.process = None;
            self.start()?;
        }
        Ok(())
    }

    pub fn pid(&self) -> Option<u32> {
        self.process.as_ref().map(|process| process.pid)
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        self.process.iter().for_each(|process| process.signal(signal));
        Ok(())
    }

    /// Returns once the process is gone.
    pub fn kill(&mut self) -> Result<()> {
        use std::os::unix::process::ExitStatusExt;
        let exit = self.process.take().map(|process| process.kill());
        self.exits.extend(exit.filter(|exit| exit.signal() != Some(Signal::KILL.as_raw())));
        Ok(())
    }

    /// Returns once every thread has stopped.
    pub fn pause(&self) -> Result<()> {
        Ok(self.process.iter().try_for_each(Process::pause)?)
    }

    /// The fields of `CHAINKV STATUS`, if it answers.
    pub fn status(&self) -> Option<BTreeMap<String, String>> {
        let mut connection = Connection::open(self.address, Duration::from_secs(5)).ok()?;
        connection.send(&[words("CHAINKV STATUS")]).ok()?;
        let Reply::Bulk(Some(text)) = connection.receive().ok()? else { return None };
        let fields = text.lines().filter_map(|line| line.split_once(':'));
        Some(fields.map(|(name, value)| (name.into(), value.into())).collect())
    }

    /// All that its processes have logged.
    pub fn log(&self) -> Result<String> {
        Ok(String::from_utf8_lossy(&fs::read(self.log_path())?).into())
    }

    fn log_path(&self) -> PathBuf {
        self.data.with_extension("log")
    }

    /// Copies the directory as it is at one instant, as a volume snapshot would.
    pub fn back_up(&self) -> Result<()> {
        self.pause()?;
        replace_directory(&self.data.with_extension("old"), &self.data)?;
        self.signal(Signal::CONT)
    }

    pub fn roll_back(&self) -> Result<()> {
        replace_directory(&self.data, &self.data.with_extension("old"))
    }

    pub fn wipe(&self) -> Result<()> {
        Ok(fs::remove_dir_all(&self.data)?)
    }

    /// Flips a bit in the log, or some in the manifest or a table.
    pub fn rot(&self, rng: &mut Rng) -> Result<()> {
        let (prefix, flips) = [("log.", 1), ("state", 64), ("table.", 64)][rng.usize(..3)];
        let mut files = Vec::new();
        for entry in fs::read_dir(&self.data)? {
            let entry = entry?;
            let is_wanted = entry.file_name().to_string_lossy().starts_with(prefix);
            files.extend((is_wanted && entry.metadata()?.len() > 0).then(|| entry.path()));
        }
        files.sort();
        // A node that has just set its files aside has none to damage.
        let Some(path) = rng.choice(files) else { return Ok(()) };
        let mut bytes = fs::read(&path)?;
        for _ in 0..flips {
            let place = rng.usize(..bytes.len());
            bytes[place] ^= 1 << rng.u8(..8);
        }
        Ok(fs::write(path, bytes)?)
    }
}

fn replace_directory(path: &Path, with: &Path) -> Result<()> {
    if path.exists() {
        fs::remove_dir_all(path)?;
    }
    fs::create_dir(path)?;
    for entry in fs::read_dir(with)? {
        let entry = entry?;
        fs::copy(entry.path(), path.join(entry.file_name()))?;
    }
    Ok(())
}
