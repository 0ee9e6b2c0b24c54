//! Reads that the tail cannot all serve at once: pages of `SCAN`, counts, and those with long answers.
//! Once authorised, they wait in the order of their arrival, each only behind its own kind.
//!
//! The queue ends with the membership, so a read is served in the epoch that authorised it, from a state
//! that can only have become newer. Its answer may then be sent however late, whatever the chain does.

use super::Protocol;
use super::reads::{Read, WAITING_MAX};
use crate::command::{self, LONG_BYTES};
use crate::engine::StorageError;
use crate::io::Io;
use crate::job::{self, JobOutput};
use crate::storage::{Counted, PartId};
use crate::{Command, Message, ReadId, Reply, codec};
use alloc::collections::VecDeque;
use alloc::vec::Vec;
use core::mem;
use reprise_host::{NodeId, sometimes};

/// Long answers wait for the next tick once they have reached this size. Gateways pace themselves, but
/// only after the first such answer, and know nothing of each other.
const LONG_BYTES_MAX: usize = 64 << 20;

/// So many pages are read at once.
const SCANS_MAX: usize = 8;

/// Those that wait for their turn.
#[derive(Default)]
pub(super) struct Queues {
    scans: VecDeque<Authorised>,
    counts: VecDeque<Authorised>,
    long: VecDeque<Authorised>,
}

struct Authorised {
    read: Read,
    leased: bool,
    /// The tick at which it began to wait.
    tick: u64,
}

/// Those that are being served. Their jobs outlast a chain change.
#[derive(Default)]
pub(super) struct DearReads {
    /// The size of the long answers since the last tick.
    long_bytes: usize,
    scans: Vec<Served>,
    /// One count answers them all. A read that comes later waits for the next, which has later writes.
    counts: Vec<Served>,
}

/// All of an answer but its replies.
struct Served {
    to: NodeId,
    id: ReadId,
    /// The last entry that it shows.
    index: u64,
    leased: bool,
}

impl Served {
    fn send(self, io: &mut Io<'_>, replies: Vec<u8>) {
        let Served { to, id, index, leased } = self;
        io.send(to, Message::ReadDone { read: id, index, leased, replies });
    }
}

impl DearReads {
    pub(super) fn has_job(&self) -> bool {
        !self.scans.is_empty() || !self.counts.is_empty()
    }
}

impl Protocol {
    /// Answers an authorised read with `replies`, or queues it if it is dear.
    pub(super) fn serve(
        &mut self,
        io: &mut Io<'_>,
        read: &Read,
        leased: bool,
        mut replies: Vec<u8>,
    ) {
        let long_bytes = if replies.len() >= LONG_BYTES { replies.len() } else { 0 };
        let DearReads { long_bytes: spent, scans, counts } = &mut self.dear_reads;
        let queues = &mut self.membership.as_mut().expect("only the tail reads").reads.dear;
        let queue = match Command::decode_all(&read.commands).next() {
            Some(Command::Scan { .. }) => &mut queues.scans,
            Some(Command::Count) => &mut queues.counts,
            _ if long_bytes > 0 && *spent >= LONG_BYTES_MAX => &mut queues.long,
            _ => {
                *spent += long_bytes;
                if read.is_cut && Reply::take_partial(&mut &replies[..]).is_none() {
                    let answered = Command::decode_all(&read.commands).count();
                    replies = command::partial(answered as u32, &replies);
                }
                return self.served(read, leased).send(io, replies);
            }
        };
        let is_retry = queue.iter().any(|it| it.read.id == read.id)
            || scans.iter().chain(&*counts).any(|it| it.id == read.id);
        if !is_retry && queue.len() < WAITING_MAX {
            queue.push_back(Authorised { read: read.clone(), leased, tick: self.ticks });
        }
        self.begin_range_reads(io);
    }

    fn served(&self, read: &Read, leased: bool) -> Served {
        Served { to: read.from, id: read.id, index: self.store.applied().index, leased }
    }

    fn queues(&mut self) -> Option<&mut Queues> {
        self.membership.as_mut().map(|member| &mut member.reads.dear)
    }

    /// Serves those whose turn has come.
    pub(super) fn advance_dear_reads(&mut self, io: &mut Io<'_>) -> Result<(), StorageError> {
        self.begin_range_reads(io);
        while self.dear_reads.long_bytes < LONG_BYTES_MAX
            && let Some(next) = self.queues().and_then(|it| it.long.pop_front())
        {
            let replies = self.store.read(io.host, &next.read.commands)?;
            self.serve(io, &next.read, next.leased, replies);
        }
        Ok(())
    }

    fn begin_range_reads(&mut self, io: &mut Io<'_>) {
        while self.dear_reads.scans.len() < SCANS_MAX
            && let Some(next) = self.queues().and_then(|it| it.scans.pop_front())
        {
            sometimes!(io.host, "read.scans");
            let (id, scan) = (next.read.id, self.store.scan(&next.read.commands));
            self.dear_reads.scans.push(self.served(&next.read, next.leased));
            job::spawn(io.host, move |_| JobOutput::Scanned(id, scan.read()));
        }
        if self.dear_reads.counts.is_empty()
            && let Some(queues) = self.queues().filter(|it| !it.counts.is_empty())
        {
            let waiting = mem::take(&mut queues.counts);
            self.dear_reads.counts =
                waiting.iter().map(|it| self.served(&it.read, it.leased)).collect();
            self.store.begin_count(io.host);
        }
    }

    pub(super) fn scanned(
        &mut self,
        io: &mut Io<'_>,
        id: ReadId,
        page: Result<Vec<u8>, StorageError>,
    ) -> Result<(), StorageError> {
        let scans = &mut self.dear_reads.scans;
        let served =
            scans.swap_remove(scans.iter().position(|it| it.id == id).expect("it was begun"));
        if let Some(replies) = self.unless_unanswerable(io, page)? {
            served.send(io, replies);
        }
        Ok(())
    }

    pub(super) fn part_counted(
        &mut self,
        io: &mut Io<'_>,
        part: PartId,
        keys: Result<i64, StorageError>,
    ) -> Result<(), StorageError> {
        let keys = match self.dear_reads.counts.is_empty() {
            true => self.unless_damaged(io, keys)?,
            false => self.unless_unanswerable(io, keys)?,
        };
        match self.store.part_counted(part, keys) {
            Counted::NotYet => {}
            Counted::Failed => self.dear_reads.counts.clear(),
            Counted::Keys(keys) => {
                let mut replies = Vec::new();
                codec::encode(&Reply::Integer(keys), &mut replies);
                self.dear_reads.counts.drain(..).for_each(|it| it.send(io, replies.clone()));
            }
        }
        Ok(())
    }

    /// Drops those that began to wait before the tick `oldest`.
    pub(super) fn tick_dear_reads(&mut self, oldest: u64) {
        self.dear_reads.long_bytes = 0;
        if let Some(Queues { scans, counts, long }) = self.queues() {
            [scans, counts, long]
                .into_iter()
                .for_each(|queue| queue.retain(|it| it.tick >= oldest));
        }
    }
}
