//! Work that is done off the event loop, and what it hands back.

use crate::engine::{Engine, FailedRead, Merged, StorageError};
use crate::storage::{
    Found, Incoming, Loan, Log, PartId, PartialFile, ReadError, Scrubbed, Share, Suffix,
};
use crate::{Message, ReadId};
use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::any::Any;
use reprise_host::{DiskError, File, Host, JobHost, NodeId};

/// The result of a background job or an IO task.
#[expect(clippy::large_enum_variant, reason = "each output is boxed once, and never stored")]
pub(crate) enum JobOutput {
    /// The log's next file exists durably.
    SegmentCreated(Result<Arc<dyn File>, DiskError>),
    /// The part of the log that the boot left unread.
    OlderLogRead(Result<Box<Log>, StorageError>),
    /// Trimmed log files are gone.
    FilesRemoved(Result<(), DiskError>),
    /// So is the mark of a restored directory.
    RestoreForgotten(Result<(), DiskError>),
    /// That mark is durable.
    MarkedRestored(Result<(), DiskError>),
    /// The seat is durable, as it was when the write began.
    SeatWritten(Result<(), DiskError>),
    /// The room on the disk.
    FreeSpace(Option<u64>),
    /// Reads that were made only to be timed have ended.
    DiskProbed,
    /// So has such a job.
    JobProbed,
    Scrubbed(Result<Scrubbed, ReadError>),
    /// Those of the reads that had failed which no longer do.
    Reread(Vec<FailedRead>),
    Checkpointed(Result<(), StorageError>, Box<dyn Engine>),
    /// A merge has written its files, and then the engine has taken them into use.
    Merged(Result<Merged, StorageError>),
    MergeCommitted(Result<(), StorageError>, Box<dyn Engine>),
    /// Tables that nothing needs any more are gone.
    ViewReleased(Result<(), DiskError>),
    /// Keys for the next entries to be applied.
    WritesLookedUp(Found),
    /// Keys for a read at the tail.
    ReadLookedUp(ReadId, Found),
    /// Keys for a request that this node is about to submit.
    ReadOnce(u64, Result<Share, StorageError>),
    /// The encoded reply to a `SCAN`.
    Scanned(ReadId, Result<Vec<u8>, StorageError>),
    /// What a part adds to the number of keys.
    PartCounted(PartId, Result<i64, StorageError>),
    /// Part of the log, or of a snapshot, for a peer that is catching up.
    LogRead(NodeId, Result<Vec<Message>, ReadError>),
    ChunkRead(NodeId, Result<Message, StorageError>),
    /// The snapshot that it may fetch.
    LoanMade(NodeId, Result<Loan, StorageError>),
    /// A chunk has been added to a table that is being received.
    ChunkWritten(Result<PartialFile, DiskError>),
    /// The snapshot that is being received has been listed, completed or removed.
    SnapshotWritten(Result<Incoming, StorageError>),
    /// It holds an empty state, which is to replace an outdated one.
    EmptyStateMade(Result<Incoming, StorageError>),
    /// It has taken the place of this node's state.
    SnapshotAdopted(Result<Box<dyn Engine>, StorageError>),
    /// The writes among these entries are in a file of their own.
    WritesSaved {
        saved: Result<Suffix, DiskError>,
        is_unexpected: bool,
    },
    /// Whether an operator has removed the mark of an unexpected loss.
    LossSeen(bool),
}

impl JobOutput {
    pub(crate) fn unbox(output: Box<dyn Any + Send>) -> JobOutput {
        *output.downcast().expect("every job is started by this module")
    }

    /// Whether the job had been counted by
    /// [`Store::acquire_view`](crate::storage::Store::acquire_view).
    pub(crate) fn held_view(&self) -> bool {
        matches!(
            self,
            Self::ViewReleased(_)
                | Self::Scanned(..)
                | Self::PartCounted(..)
                | Self::ChunkRead(..)
                | Self::LoanMade(..)
                | Self::OlderLogRead(_)
                | Self::Scrubbed(_)
        )
    }
}

/// Starts a background job, which may take long and use much processor time.
pub(crate) fn spawn(
    host: &mut dyn Host,
    work: impl FnOnce(&mut dyn JobHost) -> JobOutput + Send + 'static,
) {
    host.spawn(Box::new(move |host| Box::new(work(host))));
}

/// Starts an IO task, which mostly waits for the disk.
pub(crate) fn spawn_io(
    host: &mut dyn Host,
    work: impl FnOnce(&mut dyn JobHost) -> JobOutput + Send + 'static,
) {
    host.spawn_io(Box::new(move |host| Box::new(work(host))));
}
