//! Copying the data to `superseded.*`, so that a running node may go on to replace it.
//!
//! A label is created first, and renamed last to say where the log ended. So a boot can remove a part of
//! a duplicate, and no later process makes a second of the same log.

use super::Store;
use super::backup::checksum;
use super::directory::{self, SUPERSEDED_DATA};
use crate::Position;
use crate::engine::Engine;
use crate::io::warning;
use crate::job::{self, JobOutput};
use alloc::boxed::Box;
use alloc::format;
use alloc::string::String;
use reprise_host::{Disk, DiskError, Host, sometimes};

const UNFINISHED: &str = "unfinished";

impl Store {
    /// Whether the present log, and the state that it follows, have a durable duplicate.
    pub(crate) fn has_duplicate(&self) -> bool {
        self.duplicated == Some(self.log.last())
    }

    /// Starts an IO task that answers with [`JobOutput::Duplicated`], unless the files are changing.
    /// It takes the engine, so that no checkpoint or merge changes them meanwhile.
    pub(crate) fn begin_duplicate(&mut self, host: &mut dyn Host) {
        if !self.log.is_settled() || self.log.unread.is_some() || self.table.checkpoints.has_job() {
            return;
        }
        warning!(
            host,
            "copying the data to `superseded.*`, as a recovery may lack some of its writes"
        );
        let (engine, last, bytes) =
            (self.table.checkpoints.lend(host), self.log.last(), self.state_bytes());
        job::spawn_io(host, move |host| {
            sometimes!(host, "duplicate.begun");
            JobOutput::Duplicated(duplicate(&*host.disk(), last, bytes).map(|()| last), engine)
        });
    }

    pub(crate) fn duplicated(&mut self, last: Position, engine: Box<dyn Engine>) {
        self.table.checkpoints.give_back(engine);
        self.duplicated = Some(last);
    }
}

fn duplicate(disk: &dyn Disk, last: Position, bytes: u64) -> Result<(), DiskError> {
    let (names, Position { epoch, index }) = (disk.list()?, last);
    let label = format!("to-e{}.{:016x}-{index}", epoch.counter, epoch.proposer.0);
    if labelled(&names, &label).is_some() {
        return Ok(());
    } else if disk.free_bytes().is_some_and(|room| room < bytes) {
        return Err(DiskError::Full);
    }
    let number = directory::next_number(names.iter(), SUPERSEDED_DATA);
    let in_set = |name: &str| format!("{SUPERSEDED_DATA}{number}.{name}");
    disk.create(&in_set(UNFINISHED))?;
    disk.sync()?;
    for name in names.iter().filter(|name| directory::holds_data(name)) {
        match disk.open(name) {
            // It had been trimmed or merged away, and was being removed.
            Err(DiskError::NotFound) => {}
            file => _ = checksum(&*file?, Some(&*disk.create(&in_set(name))?))?,
        }
    }
    disk.sync()?;
    disk.rename(&in_set(UNFINISHED), &in_set(&label))?;
    disk.sync()
}

/// The prefix of the set that has this label.
fn labelled<'a>(names: &'a [String], label: &str) -> Option<&'a str> {
    let number =
        |prefix: &str| prefix.strip_prefix(SUPERSEDED_DATA)?.strip_suffix('.')?.parse::<u32>().ok();
    names.iter().filter_map(|name| name.strip_suffix(label)).find(|prefix| number(prefix).is_some())
}

/// Removes a duplicate that an earlier process did not finish. Its original is still whole.
pub(super) fn remove_unfinished(disk: &dyn Disk, names: &[String]) -> Result<(), DiskError> {
    let Some(prefix) = labelled(names, UNFINISHED) else { return Ok(()) };
    directory::remove_where(disk, |name| {
        name.strip_prefix(prefix).is_some_and(directory::holds_data)
    })?;
    disk.sync()?;
    disk.remove(&format!("{prefix}{UNFINISHED}"))?;
    disk.sync()
}
