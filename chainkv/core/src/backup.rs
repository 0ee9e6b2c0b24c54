//! Making a backup of a running cluster that is known to be complete.
//!
//! No node can vouch for itself: it may have been dropped from the chain without knowing it. So a
//! backup first asks the cluster for a read that a round confirms. The index of that read covers every
//! write that was acknowledged before the backup began. It then copies a snapshot that reaches that
//! index, as a rebuild does.

use crate::chain::all_nodes;
use crate::download::Download;
use crate::engine::StorageError;
use crate::io::{Io, Outbox, Timer};
use crate::job::JobOutput;
use crate::protocol::TICK;
use crate::storage::{self, Catalog};
use crate::streams::{Streams, backup_of};
use crate::{BackupError, BootId, Config, LineageId, Message, NODES, Position, ReadId, ReadMode};
use alloc::sync::Arc;
use alloc::vec::Vec;
use reprise_host::{Disk, Event, Host, Node, NodeId, Span};

/// Each lender gets two turns. Damaged ones send all their tables but one, which looks like progress.
const SILENT_LENDERS_MAX: usize = 2 * NODES;

/// A backup in the making. Its host's disk is the backup's folder.
pub struct Backup {
    folder: Arc<dyn Disk>,
    config: Config,
    /// For the names and keys of the files that it makes itself.
    random: Vec<u64>,
    outbox: Outbox,
    read: ReadId,
    /// The answer to that.
    target: Option<(LineageId, u64)>,
    lender: NodeId,
    /// The node whose tables an interrupted run has left in the folder.
    noted_lender: Option<NodeId>,
    /// How many it has left because they fell silent.
    silent_lenders: usize,
    download: Download,
    catalog: Option<Catalog>,
    /// Ticks since the last progress.
    idle_ticks: u64,
    idle_ticks_max: u64,
    failure: Option<BackupError>,
}

impl Backup {
    /// The folder may hold tables, of an earlier backup or an interrupted one, and nothing else. It
    /// gives up if no chain answers within `patience`, or each node in turn is silent for a third of that.
    pub fn begin(
        host: &mut dyn Host,
        config: Config,
        patience: Span,
    ) -> Result<Backup, BackupError> {
        let (folder, mut outbox) = (host.disk(), Outbox::default());
        storage::begin_backup(&*folder)?;
        let noted_lender = storage::lender_of(&*folder)?;
        outbox.streams = Streams::of_backup();
        let me = backup_of(config.node);
        Io { host, me, outbox: &mut outbox }.set_timer(Timer::Tick, Span::ZERO);
        Ok(Backup {
            folder,
            lender: noted_lender.unwrap_or(next_lender(config.node)),
            noted_lender,
            silent_lenders: 0,
            config,
            random: (0..3).map(|_| host.random()).collect(),
            outbox,
            read: ReadId { boot: BootId(host.random()), number: 0 },
            target: None,
            download: Download::default(),
            catalog: None,
            idle_ticks: 0,
            idle_ticks_max: patience.as_micros() / TICK.as_micros() + 1,
            failure: None,
        })
    }

    /// Begins with the node that an earlier backup came from, since no other has the same tables.
    pub fn prefer_lender_of(&mut self, earlier: &dyn Disk) -> Result<(), BackupError> {
        self.lender = self.noted_lender.or(storage::lender_of(earlier)?).unwrap_or(self.lender);
        Ok(())
    }

    /// The lineage of the chain that has said what the copy must hold, once one has.
    pub fn lineage(&self) -> Option<LineageId> {
        self.target.map(|(lineage, _)| lineage)
    }

    /// Whether it needs no more events.
    pub fn is_over(&self) -> bool {
        self.failure.is_some() || self.download.is_complete()
    }

    /// Checks the copy and writes its manifest. Gives the position that it reflects. Call it once the
    /// backup is over, and its jobs have ended.
    pub fn finish(mut self) -> Result<Position, BackupError> {
        self.failure.map_or(Ok(()), Err)?;
        let mut random = || self.random.pop().expect("it makes a manifest and one log file");
        let catalog = self.catalog.expect("it is over");
        let written = catalog.write_directory(&self.folder, &self.config, &mut random);
        if let Err(error @ StorageError::Disk(_)) = written {
            return Err(error.into());
        }
        let copied = written.map(|()| Some(self.lender)).map_err(Into::into);
        storage::finish_backup(self.folder, &self.config, copied)
    }

    fn try_handle(&mut self, io: &mut Io<'_>, event: Event<'_>) -> Result<(), BackupError> {
        match event {
            Event::Timer(_) => self.tick(io)?,
            Event::Received { conn, bytes } => {
                let Some(from) = io.outbox.streams.party(conn) else { return Ok(()) };
                for bytes in io.outbox.streams.received(from, bytes) {
                    self.receive(io, from, &bytes);
                }
            }
            Event::Closed(conn) => {
                let Some(node) = io.outbox.streams.party(conn) else { return Ok(()) };
                io.outbox.streams.closed(node);
                if node == self.lender && self.catalog.is_none() {
                    self.lender = next_lender(node);
                }
            }
            Event::JobDone(output) => {
                let JobOutput::ChunkWritten(table) = JobOutput::unbox(output) else {
                    unreachable!("it starts no other job")
                };
                self.download.written(io, table)?;
            }
            _ => {}
        }
        let Some((_, index)) = self.target else { return Ok(()) };
        let (from, chunk_bytes) = ((self.lender, index), self.config.settings.chunk_bytes);
        self.download.advance(io, from, chunk_bytes);
        if let Some(catalog) = self.download.take_catalog() {
            self.download.fetch(storage::keep_only(&*self.folder, &catalog.tables)?);
            if self.noted_lender.replace(self.lender) != Some(self.lender) {
                storage::note_lender(&*self.folder, self.lender)?;
            }
            self.download.advance(io, from, chunk_bytes);
            self.catalog = Some(catalog);
        }
        Ok(())
    }

    fn tick(&mut self, io: &mut Io<'_>) -> Result<(), BackupError> {
        io.set_timer(Timer::Tick, TICK);
        for node in all_nodes() {
            if !io.outbox.streams.is_open(node)
                && let Some(conn) = io.host.connect(node)
            {
                io.outbox.streams.opened(io.host, node, conn);
            }
        }
        self.idle_ticks = if self.download.is_writing() { 0 } else { self.idle_ticks + 1 };
        if self.target.is_none() {
            let has_given_up = self.idle_ticks > self.idle_ticks_max;
            let (read, mode) = (self.read, ReadMode::ClockFree);
            io.send_to_peers(all_nodes(), &Message::Read { read, mode, commands: Vec::new() });
            return if has_given_up { Err(BackupError::NoChain) } else { Ok(()) };
        }
        // At most two nodes are out of a chain that serves, but its members may lack the room to lend.
        let turn = self.idle_ticks_max.div_ceil(3);
        if self.idle_ticks > 0 && self.idle_ticks.is_multiple_of(turn) {
            self.lender = next_lender(self.lender);
            self.silent_lenders += 1;
        }
        let has_given_up =
            self.idle_ticks >= turn * NODES as u64 || self.silent_lenders == SILENT_LENDERS_MAX;
        if has_given_up { Err(BackupError::Incomplete) } else { Ok(()) }
    }

    fn receive(&mut self, io: &mut Io<'_>, from: NodeId, bytes: &[u8]) {
        let Some((message, lineage)) = Message::decode(bytes).zip(Message::lineage(bytes)) else {
            return;
        };
        match (self.target, message) {
            (None, Message::ReadDone { read, index, .. }) if read == self.read => {
                (self.target, self.idle_ticks) = (Some((lineage, index)), 0);
            }
            // An index of another lineage would prove nothing.
            (Some((serving, _)), message) if lineage == serving => {
                self.idle_ticks =
                    self.download.receive(io, from, message).map_or(self.idle_ticks, |_| 0);
            }
            _ => {}
        }
    }
}

fn next_lender(after: NodeId) -> NodeId {
    NodeId((after.0 + 1) % NODES as u8)
}

impl Node for Backup {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        if !self.is_over() {
            let (me, mut outbox) = (backup_of(self.config.node), core::mem::take(&mut self.outbox));
            self.failure = self.try_handle(&mut Io { host, me, outbox: &mut outbox }, event).err();
            self.outbox = outbox;
        }
    }
}
