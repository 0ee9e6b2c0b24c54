//! Raft's storage: a copy in memory, and one file of records from which that can be made again.

use crate::node::NODES;
use raft::prelude::{ConfState, Entry, HardState, RaftState, Snapshot};
use raft::{GetEntriesContext, Storage, StorageError};
use reprise::{Disk, DiskError, File, decode_next, encode};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// An entry, or a snapshot of the state up to and including one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Item {
    pub index: u64,
    pub term: u64,
    pub data: Vec<u8>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Hard {
    term: u64,
    vote: u64,
    commit: u64,
}

/// One write, which a power loss keeps or loses whole. Only a file's first has a snapshot.
#[derive(Serialize, Deserialize)]
struct Record {
    snapshot: Option<Item>,
    /// These replace whatever had their indexes or later ones.
    entries: Vec<Item>,
    hard: Hard,
}

pub struct Log {
    pub file: Arc<dyn File>,
    size: u64,
    pub snapshot: Item,
    /// Those after the snapshot.
    entries: Vec<Item>,
    hard: Hard,
}

impl Log {
    pub fn open(disk: &dyn Disk) -> Result<Log, DiskError> {
        let file = match disk.open("log") {
            Err(DiskError::NotFound) => disk.create("log")?,
            file => file?,
        };
        // The last process may have left writes unsynced, or cached writes that the disk lost.
        file.sync()?;
        file.drop_cache()?;
        disk.sync()?;
        let mut bytes = vec![0; file.size()? as usize];
        file.read(0, &mut bytes)?;

        let (snapshot, entries, hard) = Default::default();
        let (mut log, mut rest) = (Log { file, size: 0, snapshot, entries, hard }, &bytes[..]);
        while let Some(record) = decode_next(&mut rest) {
            log.take_in(record);
        }
        // Whole records may lie beyond a torn one, and must never be read after those that follow.
        log.size = (bytes.len() - rest.len()) as u64;
        log.file.resize(log.size)?;
        log.file.sync()?;
        Ok(log)
    }

    /// Writes, but does not sync.
    pub fn append(&mut self, entries: &[Entry], state: HardState) -> Result<(), DiskError> {
        let item = |it: &Entry| Item { index: it.index, term: it.term, data: it.data.to_vec() };
        let hard = Hard { term: state.term, vote: state.vote, commit: state.commit };
        let record = Record { snapshot: None, entries: entries.iter().map(item).collect(), hard };
        let bytes = encode(&record);
        self.file.write(self.size, &bytes)?;
        self.size += bytes.len() as u64;
        self.take_in(record);
        Ok(())
    }

    /// Begins a new file with a snapshot, and whatever entries carry on from it. Waits for the
    /// disk.
    pub fn restart_from(&mut self, disk: &dyn Disk, snapshot: Item) -> Result<(), DiskError> {
        let carries_on = self.term(snapshot.index) == Ok(snapshot.term);
        let later = self.entries.iter().filter(|entry| carries_on && entry.index > snapshot.index);
        let mut hard = Hard { commit: self.hard.commit.max(snapshot.index), ..self.hard };
        if snapshot.term > hard.term {
            (hard.term, hard.vote) = (snapshot.term, raft::INVALID_ID);
        }
        let record = Record { entries: later.cloned().collect(), snapshot: Some(snapshot), hard };

        let (file, bytes) = (disk.create("log.new")?, encode(&record));
        file.write(0, &bytes)?;
        file.sync()?;
        disk.rename("log.new", "log")?;
        disk.sync()?;
        (self.file, self.size) = (file, bytes.len() as u64);
        self.take_in(record);
        Ok(())
    }

    fn take_in(&mut self, Record { snapshot, entries, hard }: Record) {
        if let Some(snapshot) = snapshot {
            (self.snapshot, self.entries) = (snapshot, Vec::new());
        }
        if let Some(first) = entries.first() {
            self.entries.truncate((first.index - self.snapshot.index - 1) as usize);
        }
        self.entries.extend(entries);
        self.hard = hard;
    }

    fn entry(&self, index: u64) -> Result<&Item, StorageError> {
        let place = index.checked_sub(self.snapshot.index + 1).ok_or(StorageError::Compacted)?;
        self.entries.get(place as usize).ok_or(StorageError::Unavailable)
    }
}

fn members() -> ConfState {
    ConfState { voters: (1..=NODES.into()).collect(), ..ConfState::default() }
}

impl Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let Hard { term, vote, commit } = self.hard;
        Ok(RaftState::new(HardState { term, vote, commit, ..HardState::default() }, members()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        bytes_max: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let entry = |index| {
            let Item { index, term, data } = self.entry(index)?.clone();
            Ok(Entry { index, term, data: data.into(), ..Entry::default() })
        };
        let mut entries = (low..high).map(entry).collect::<raft::Result<_>>()?;
        raft::util::limit_size(&mut entries, bytes_max.into());
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(if index == self.snapshot.index { self.snapshot.term } else { self.entry(index)?.term })
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.snapshot.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.snapshot.index + self.entries.len() as u64)
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        let mut snapshot =
            Snapshot { data: self.snapshot.data.clone().into(), ..Snapshot::default() };
        let about = snapshot.mut_metadata();
        (about.index, about.term) = (self.snapshot.index, self.snapshot.term);
        about.set_conf_state(members());
        Ok(snapshot)
    }
}
