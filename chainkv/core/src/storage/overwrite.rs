//! What may be overwritten by a peer's log or snapshot, and saving the writes that may not.
//!
//! [`Log`](super::Log) drops no entry unless [`Store::release_log`] has let it, so no path avoids this test.

use super::directory::SUPERSEDED_DATA;
use super::{Store, Summary, unseen_loss};
use crate::io::warning;
use crate::job::{self, JobOutput};
use crate::{Command, Entry, History, Position};
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;
use core::fmt::Write;
use reprise_host::{Disk, DiskError, Host, sometimes};

/// Where this node has writes that another history does not settle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Unsettled {
    /// Only in the log's entries after this index.
    Logged { after: u64 },
    /// In the state too.
    Applied,
}

/// The entries after an index, of the log that ends at `last`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Suffix {
    pub(super) after: u64,
    pub(super) last: Position,
}

impl Suffix {
    pub(super) fn contains(self, other: Suffix) -> bool {
        self.last == other.last && self.after <= other.after
    }
}

impl Store {
    pub(crate) fn applied_history(&self) -> &History {
        &self.summary.history
    }

    /// What this node's durable log proves to a peer.
    pub(crate) fn history(&self) -> History {
        let mut history = self.summary.history.clone();
        let mut last = self.applied();
        let durable = (self.log.durable_index() - last.index) as usize;
        for entry in self.log.unapplied_after(last.index).take(durable) {
            history.extend(last, entry);
            last = entry.position_after(last);
        }
        history
    }

    /// Lets the log drop all that follows the index `kept`, in favour of a log with the history `theirs`.
    /// Each write there must be settled by that, or have been saved. The other log's end is `confirmed` if
    /// it has committed, or a quorum has picked it.
    pub(crate) fn release_log(
        &mut self,
        kept: u64,
        theirs: &History,
        confirmed: Option<Position>,
    ) -> Result<(), Unsettled> {
        self.log.released = None;
        let last = self.log.last();
        let mut theirs = theirs.clone();
        theirs.complete_from(&self.history());
        // What an earlier lineage logged may have been committed only by the recovery.
        if let Some(end) = confirmed.filter(|&end| self.log.lineage().has_begun_by(end)) {
            theirs.confirm(end, last);
        }
        match self.unsettled(kept, &theirs) {
            Some(Unsettled::Logged { after })
                if self.saved.is_some_and(|saved| saved.contains(Suffix { after, last })) => {}
            Some(unsettled) => return Err(unsettled),
            None => {}
        }
        self.log.released = Some(Suffix { after: kept, last });
        Ok(())
    }

    /// The same for all of the log and the state, in favour of a snapshot.
    pub(crate) fn release_for(&mut self, snapshot: &Summary) -> Result<(), Unsettled> {
        self.release_log(0, &snapshot.history, Some(snapshot.applied))
    }

    fn unsettled(&self, kept: u64, theirs: &History) -> Option<Unsettled> {
        let mut last = self.applied();
        if kept < last.index && self.summary.last_write.is_some_and(|it| !theirs.settles(it)) {
            return Some(Unsettled::Applied);
        }
        let mut ours = self.summary.history.clone();
        for entry in self.log.unapplied_after(last.index) {
            let mark = ours.extend(last, entry);
            if last.index >= kept && entry.request().is_some() && !theirs.settles(mark) {
                return Some(Unsettled::Logged { after: last.index });
            }
            last = entry.position_after(last);
        }
        None
    }

    /// Has an IO task write the requests that follow the index `after` to a file, unless one is at work.
    /// It answers with [`JobOutput::WritesSaved`].
    pub(crate) fn save_writes(&mut self, host: &mut dyn Host, after: u64, is_unexpected: bool) {
        if core::mem::replace(&mut self.is_saving, true) {
            return;
        }
        let suffix = Suffix { after, last: self.log.last() };
        let entries: Vec<Entry> = self.log.unapplied_after(after).cloned().collect();
        // A later process that saves the same entries makes no second file.
        let Position { epoch, index } = suffix.last;
        let (first, counter, proposer) = (after + 1, epoch.counter, epoch.proposer.0);
        let name = format!("{SUPERSEDED_DATA}writes-{first}-{index}-e{counter}-{proposer:016x}");
        warning!(host, "keeping writes that the cluster's history may lack in `{name}`");
        job::spawn_io(host, move |host| {
            sometimes!(host, "copy.saves_writes");
            let disk = host.disk();
            let marked = if is_unexpected { unseen_loss::mark(&*disk) } else { Ok(()) };
            let saved = marked.and_then(|()| write(&*disk, &name, &as_text(first, &entries)));
            JobOutput::WritesSaved { saved: saved.map(|()| suffix), is_unexpected }
        });
    }

    pub(crate) fn writes_saved(&mut self, suffix: Suffix, is_unexpected: bool) {
        self.saved = Some(suffix);
        self.is_saving = false;
        if is_unexpected {
            self.unseen_loss.marked();
        }
    }
}

/// Each request under a heading. One that a gateway sent twice has the same name both times.
fn as_text(first_index: u64, entries: &[Entry]) -> String {
    let mut text = String::new();
    for (index, entry) in (first_index..).zip(entries) {
        let Entry::Request { request, commands } = entry else { continue };
        let (node, session, lane) = (request.node, request.session, request.lane);
        let name = format!("{node}.{session}.{lane}.{}", request.sequence);
        _ = writeln!(text, "# entry {index}, request {name}");
        Command::decode_all(commands).for_each(|command| _ = write!(text, "{command}"));
    }
    text
}

fn write(disk: &dyn Disk, name: &str, text: &str) -> Result<(), DiskError> {
    let file = disk.create(name)?;
    let written = file.write(0, text.as_bytes()).and_then(|()| file.sync());
    // A part of the text could be taken for all of it.
    written.inspect_err(|_| _ = disk.remove(name))?;
    disk.sync()
}
