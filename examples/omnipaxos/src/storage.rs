//! OmniPaxos's storage: its state in memory, and a journal file from which that can be rebuilt.
//!
//! OmniPaxos changes only the memory. The node calls [`Journal::commit`] before it sends anything,
//! which writes those changes as one checksummed record, so a power loss keeps all or none.

use omnipaxos::ballot_leader_election::Ballot;
use omnipaxos::storage::{Entry, NoSnapshot, StopSign, Storage, StorageOp, StorageResult};
use reprise::registers::Request;
use reprise::{Disk, DiskError, File, decode_next, encode};
use serde::{Deserialize, Serialize};
use std::cell::{Ref, RefCell};
use std::rc::Rc;
use std::sync::Arc;

const FILE_NAME: &str = "journal";

/// An entry of the replicated log.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Command(pub Request);

impl Entry for Command {
    type Snapshot = NoSnapshot;
}

#[derive(Serialize, Deserialize)]
enum Change {
    Boot,
    Promise(Ballot),
    Accept(Ballot),
    Decide(usize),
    /// Keeps the first `keep` entries of the log, and appends `entries`.
    Splice {
        keep: usize,
        entries: Vec<Command>,
    },
}

/// All that a replica must remember.
#[derive(Default)]
pub struct State {
    pub boots: u32,
    pub promised: Option<Ballot>,
    pub accepted: Option<Ballot>,
    pub decided: usize,
    pub log: Vec<Command>,
    uncommitted: Vec<Change>,
}

impl State {
    fn apply(&mut self, change: &Change) {
        match change {
            Change::Boot => self.boots += 1,
            Change::Promise(ballot) => self.promised = Some(*ballot),
            Change::Accept(ballot) => self.accepted = Some(*ballot),
            Change::Decide(index) => self.decided = *index,
            Change::Splice { keep, entries } => {
                self.log.truncate(*keep);
                self.log.extend(entries);
            }
        }
    }
}

/// The handle through which OmniPaxos reads and changes the state.
#[derive(Clone, Default)]
pub struct Memory(Rc<RefCell<State>>);

/// The file, and the state that it makes durable.
pub struct Journal {
    file: Arc<dyn File>,
    length: u64,
    pub memory: Memory,
}

impl Journal {
    /// Replays the file, and durably counts one more boot.
    pub fn open(disk: &dyn Disk) -> Result<Journal, DiskError> {
        let file = match disk.open(FILE_NAME) {
            Err(DiskError::NotFound) => disk.create(FILE_NAME)?,
            opened => opened?,
        };
        disk.sync()?;
        // After a failed sync, the page cache may hold records that the disk does not.
        file.sync()?;
        file.drop_cache()?;
        let mut bytes = vec![0; file.size()? as usize];
        file.read(0, &mut bytes)?;

        let (mut state, mut unread) = (State::default(), &bytes[..]);
        while let Some(record) = decode_next::<Vec<Change>>(&mut unread) {
            record.iter().for_each(|change| state.apply(change));
        }
        let length = (bytes.len() - unread.len()) as u64;
        file.resize(length)?;

        let mut journal = Journal { file, length, memory: Memory(Rc::new(state.into())) };
        journal.memory.change(Change::Boot);
        journal.commit()?;
        Ok(journal)
    }

    /// Writes and syncs every change since the last call.
    pub fn commit(&mut self) -> Result<(), DiskError> {
        let changes = std::mem::take(&mut self.memory.0.borrow_mut().uncommitted);
        if changes.is_empty() {
            return Ok(());
        }
        let record = encode(&changes);
        self.file.write(self.length, &record)?;
        self.length += record.len() as u64;
        self.file.sync()
    }
}

impl Memory {
    pub fn state(&self) -> Ref<'_, State> {
        self.0.borrow()
    }

    fn change(&self, change: Change) {
        let mut state = self.0.borrow_mut();
        state.apply(&change);
        state.uncommitted.push(change);
    }
}

fn unused(feature: &str) -> StorageResult<()> {
    Err(format!("this store does not use {feature}").into())
}

impl Storage<Command> for Memory {
    fn write_atomically(&mut self, operations: Vec<StorageOp<Command>>) -> StorageResult<()> {
        operations.into_iter().try_for_each(|operation| match operation {
            StorageOp::AppendEntry(entry) => self.append_entry(entry),
            StorageOp::AppendEntries(entries) => self.append_entries(entries),
            StorageOp::AppendOnPrefix(keep, entries) => self.append_on_prefix(keep, entries),
            StorageOp::SetPromise(ballot) => self.set_promise(ballot),
            StorageOp::SetDecidedIndex(index) => self.set_decided_idx(index),
            StorageOp::SetAcceptedRound(ballot) => self.set_accepted_round(ballot),
            StorageOp::SetCompactedIdx(index) => self.set_compacted_idx(index),
            StorageOp::Trim(index) => self.trim(index),
            StorageOp::SetStopsign(sign) => self.set_stopsign(sign),
            StorageOp::SetSnapshot(snapshot) => self.set_snapshot(snapshot),
        })
    }

    fn append_entry(&mut self, entry: Command) -> StorageResult<()> {
        self.append_entries(vec![entry])
    }

    fn append_entries(&mut self, entries: Vec<Command>) -> StorageResult<()> {
        self.append_on_prefix(self.get_log_len()?, entries)
    }

    fn append_on_prefix(&mut self, keep: usize, entries: Vec<Command>) -> StorageResult<()> {
        self.change(Change::Splice { keep, entries });
        Ok(())
    }

    fn get_entries(&self, from: usize, until: usize) -> StorageResult<Vec<Command>> {
        Ok(self.state().log.get(from..until).unwrap_or_default().into())
    }

    fn get_suffix(&self, from: usize) -> StorageResult<Vec<Command>> {
        self.get_entries(from, self.get_log_len()?)
    }

    fn get_log_len(&self) -> StorageResult<usize> {
        Ok(self.state().log.len())
    }

    fn set_promise(&mut self, ballot: Ballot) -> StorageResult<()> {
        self.change(Change::Promise(ballot));
        Ok(())
    }

    fn get_promise(&self) -> StorageResult<Option<Ballot>> {
        Ok(self.state().promised)
    }

    fn set_accepted_round(&mut self, ballot: Ballot) -> StorageResult<()> {
        self.change(Change::Accept(ballot));
        Ok(())
    }

    fn get_accepted_round(&self) -> StorageResult<Option<Ballot>> {
        Ok(self.state().accepted)
    }

    fn set_decided_idx(&mut self, index: usize) -> StorageResult<()> {
        self.change(Change::Decide(index));
        Ok(())
    }

    fn get_decided_idx(&self) -> StorageResult<usize> {
        Ok(self.state().decided)
    }

    fn set_stopsign(&mut self, sign: Option<StopSign>) -> StorageResult<()> {
        sign.map_or(Ok(()), |_| unused("reconfiguration"))
    }

    fn get_stopsign(&self) -> StorageResult<Option<StopSign>> {
        Ok(None)
    }

    fn trim(&mut self, _: usize) -> StorageResult<()> {
        unused("compaction")
    }

    fn set_compacted_idx(&mut self, _: usize) -> StorageResult<()> {
        unused("compaction")
    }

    fn get_compacted_idx(&self) -> StorageResult<usize> {
        Ok(0)
    }

    fn set_snapshot(&mut self, _: Option<NoSnapshot>) -> StorageResult<()> {
        unused("snapshots")
    }

    fn get_snapshot(&self) -> StorageResult<Option<NoSnapshot>> {
        Ok(None)
    }
}
