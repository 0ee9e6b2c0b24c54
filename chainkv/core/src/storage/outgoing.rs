//! Lending a checkpoint's files to a peer or a backup.
//!
//! A loan holds a view, so merges remove none of its files. It lives only in memory: a borrower that
//! is lent a later checkpoint instead keeps the files that the two have in common.
//!
//! A copy would take all of a disk, so its chunks wait while this node's clients do. It has a floor all
//! the same, which rises with the load.

use super::Store;
use super::summary::{Owner, Summary};
use crate::codec::layout;
use crate::constants::CHUNKS_MAX;
use crate::engine::{FileId, FileInfo, View};
use crate::job::{self, JobOutput};
use crate::message::is_node;
use crate::streams::PARTIES;
use crate::{Lineage, Message, Position, codec};
use alloc::collections::VecDeque;
use alloc::sync::Arc;
use alloc::vec::Vec;
use reprise_host::{Host, NodeId, buggify, sometimes};

/// A loan ends after ten minutes without a request.
const IDLE_TICKS_MAX: u64 = 2_400;
/// The greatest `chunk_bytes`.
const CHUNK_BYTES_MAX: u64 = 8 << 20;
/// However long clients wait, this much is lent in each tick, so that a copy ends under any load.
const TICK_BYTES_MIN: u64 = 8 << 20;
/// So is this much for each byte of log. The head keeps writes to half of a rebuild's rate, so
/// otherwise the two would slow each other down.
const BYTES_FOR_LOGGED_BYTE: u64 = 4;
/// And this much for each byte of new tables. A loan keeps the files that those replace, and ends if they
/// take too much room. The next loan has other files, so a copy that merges outran would never end.
const BYTES_FOR_MERGED_BYTE: u64 = 2;

/// All of a snapshot but its tables.
pub(crate) struct Catalog {
    pub(crate) summary: Summary,
    pub(crate) lineage: Lineage,
    /// In the order of their IDs.
    pub(crate) tables: Vec<FileInfo>,
    pub(super) manifest: Vec<u8>,
}

layout!(struct Catalog { summary, lineage, tables, manifest });

pub(crate) struct Loan {
    view: Arc<dyn View>,
    position: Position,
    tables: Vec<FileInfo>,
    /// It is fetched like a file, since it may be too long for one message.
    catalog: (FileInfo, Vec<u8>),
    idle_ticks: u64,
    /// It ends if the disk has less room than this, which is half of the most that it has had.
    room_min: u64,
}

/// A chunk that has been asked for.
struct Request {
    to: NodeId,
    view: Arc<dyn View>,
    table: FileInfo,
    offset: u64,
    length: u64,
    verify: bool,
}

#[derive(Default)]
pub(super) struct Loans {
    pub(super) open: [Option<Loan>; PARTIES],
    /// The IO tasks that are working for each borrower, or waiting to.
    tasks: [usize; PARTIES],
    waiting: VecDeque<Request>,
    /// What has been lent, and applied of the log, in this tick.
    lent_bytes: u64,
    pub(super) logged_bytes: u64,
    /// What the engine had written when the tick began.
    written_before: u64,
}

impl Store {
    /// Gives the answer to a [`Message::SnapshotFetch`], unless an IO task must make it.
    pub(crate) fn lend(
        &mut self,
        host: &mut dyn Host,
        (to, reach): (NodeId, u64),
        (file, offset, length): (FileId, u64, u64),
        verify: bool,
    ) -> Option<Message> {
        self.end_loan(host, to, |position| position.index < reach);
        let Some(loan) = &mut self.loans.open[to.index()] else {
            self.begin_loan(host, to, reach);
            return None;
        };
        loan.idle_ticks = 0;
        let ((catalog, text), end) = (&loan.catalog, offset.checked_add(length)?);
        if file == catalog.id {
            let bytes = text.get(offset as usize..end as usize)?.into();
            return Some(Message::SnapshotChunk { file, offset, bytes });
        }
        let Ok(place) = loan.tables.binary_search_by_key(&file, |it| it.id) else {
            return Some(Message::SnapshotLent { catalog: *catalog });
        };
        let (table, tasks) = (loan.tables[place], &mut self.loans.tasks[to.index()]);
        let is_same = |it: &Request| (it.to, it.table, it.offset) == (to, table, offset);
        let is_repeat = self.loans.waiting.iter().any(is_same);
        if end <= table.bytes && length <= CHUNK_BYTES_MAX && *tasks < CHUNKS_MAX && !is_repeat {
            let view = loan.view.clone();
            (*tasks, self.viewers) = (*tasks + 1, self.viewers + 1);
            self.loans.waiting.push_back(Request { to, view, table, offset, length, verify });
            self.read_chunks(host, |_| true);
        }
        None
    }

    /// Starts an IO task for each chunk that need not wait.
    pub(crate) fn read_chunks(
        &mut self,
        host: &mut dyn Host,
        are_clients_waiting: impl Fn(&mut dyn Host) -> bool,
    ) {
        let Loans { waiting, lent_bytes, logged_bytes, written_before, .. } = &mut self.loans;
        if waiting.is_empty() {
            return;
        }
        // An installed snapshot's engine counts from zero.
        let merged_bytes = self.table.view().written_bytes().saturating_sub(*written_before);
        let least = TICK_BYTES_MIN
            + BYTES_FOR_LOGGED_BYTE * *logged_bytes
            + BYTES_FOR_MERGED_BYTE * merged_bytes;
        while let Some(Request { to, view, table, offset, length, verify }) =
            waiting.pop_front_if(|_| *lent_bytes < least || !are_clients_waiting(host))
        {
            *lent_bytes += length;
            job::spawn_io(host, move |host| {
                let (disk, file) = (host.disk(), table.id);
                let checked = if verify { table.verify(&*disk) } else { Ok(()) };
                let bytes = checked.and_then(|()| file.read(&*disk, offset, length));
                // The loan may have ended meanwhile.
                let bytes = bytes.and_then(|bytes| Ok(view.release().map(|()| bytes)?));
                let chunk = bytes.map(|bytes| Message::SnapshotChunk { file, offset, bytes });
                JobOutput::ChunkRead(to, chunk)
            });
        }
    }

    fn begin_loan(&mut self, host: &mut dyn Host, to: NodeId, reach: u64) {
        if self.applied().index < reach || self.loans.tasks[to.index()] > 0 {
            return;
        } else if self.checkpoint.index < reach {
            sometimes!(host, "snapshot.waits_for_checkpoint");
            // One that does not fit is tried for ever, and a backup can go on to another lender.
            if is_node(to) || self.has_room_for_checkpoint() {
                self.begin_checkpoint(host);
            }
            return;
        }
        self.loans.tasks[to.index()] += 1;
        let (view, owner) = (self.acquire_view(), Owner::of(&self.config));
        let (id, lineage) = (FileId { origin: host.random(), number: 0 }, *self.log.lineage());
        job::spawn_io(host, move |_| {
            let loan = Summary::decode(view.summary(), owner).map(|summary| {
                let ((mut tables, manifest), mut text) = (view.export(), Vec::new());
                tables.sort_by_key(|it| it.id);
                let position = summary.applied;
                let catalog = Catalog { summary, lineage, tables, manifest };
                codec::encode(&catalog, &mut text);
                // It touches no disk, and messages have checksums of their own.
                let info = FileInfo { id, bytes: text.len() as u64, checksum: 0 };
                Loan {
                    view,
                    position,
                    tables: catalog.tables,
                    catalog: (info, text),
                    idle_ticks: 0,
                    room_min: 0,
                }
            });
            JobOutput::LoanMade(to, loan)
        });
    }

    /// Gives the snapshot's index, and the message that tells the borrower.
    pub(crate) fn loan_made(&mut self, to: NodeId, loan: Loan) -> (u64, Message) {
        self.chunk_read(to);
        let loan = self.loans.open[to.index()].insert(loan);
        (loan.position.index, Message::SnapshotLent { catalog: loan.catalog.0 })
    }

    pub(crate) fn chunk_read(&mut self, to: NodeId) {
        self.loans.tasks[to.index()] -= 1;
    }

    pub(crate) fn end_loan(
        &mut self,
        host: &mut dyn Host,
        to: NodeId,
        is_over: impl FnOnce(Position) -> bool,
    ) {
        if let Some(loan) = self.loans.open[to.index()].take_if(|loan| is_over(loan.position)) {
            self.release(host, loan.view, ());
        }
    }

    /// Free space is measured only once a second, and in that time loans may keep enough replaced tables to
    /// fill the disk. So they end as soon as a write finds it full. Returns whether there were any.
    pub(crate) fn end_outdated_loans(&mut self, host: &mut dyn Host) -> bool {
        let checkpoint = self.checkpoint;
        let had_any = self.loans.open.iter().flatten().any(|loan| loan.position < checkpoint);
        for to in (0..PARTIES as u8).map(NodeId) {
            self.end_loan(host, to, |lent| lent < checkpoint);
        }
        had_any
    }

    pub(crate) fn tick_loans(&mut self, host: &mut dyn Host) {
        (self.loans.lent_bytes, self.loans.logged_bytes) = (0, 0);
        self.loans.written_before = self.table.view().written_bytes();
        for to in (0..PARTIES as u8).map(NodeId) {
            let Some(loan) = &mut self.loans.open[to.index()] else { continue };
            loan.idle_ticks += 1;
            loan.room_min = loan.room_min.max(self.free_space.bytes.unwrap_or(0) / 2);
            let lacks_room = self.free_space.bytes.is_some_and(|room| room < loan.room_min);
            if lacks_room || loan.idle_ticks > IDLE_TICKS_MAX || buggify!(host, "snapshot.end_loan")
            {
                sometimes!(host, "snapshot.loan_ended");
                self.end_loan(host, to, |_| true);
            }
        }
    }
}
