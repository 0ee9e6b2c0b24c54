//! Making a backup that is known to be complete.
//!
//! A disk cannot vouch for itself: it may be old, or have lost the end of its log, or belong to a
//! node that had been dropped. So a backup first asks the cluster for a read that a round confirms.
//! The index of that read covers every write that was acknowledged before the backup began. It then
//! copies the stopped node's files, and fetches what the copy lacks until that index is committed
//! in it.

use crate::chain::all_nodes;
use crate::io::{Io, Outbox, Timer};
use crate::job::JobOutput;
use crate::protocol::{Protocol, TICK};
use crate::storage::{self, Store};
use crate::streams::Streams;
use crate::{BackupError, BootId, Config, Member, Message, NODES, Position, ReadId, ReadMode};
use alloc::boxed::Box;
use alloc::sync::Arc;
use alloc::vec::Vec;
use reprise_host::{Disk, Event, Host, Node, NodeId, Span};

/// After this many ticks without progress, another node is asked.
const SOURCE_TICKS: u64 = 6;

/// A backup in the making. Its host's disk is the backup's folder.
pub struct Backup {
    /// The stopped node's directory, which is only read.
    data: Arc<dyn Disk>,
    folder: Arc<dyn Disk>,
    config: Config,
    outbox: Outbox,
    read: ReadId,
    /// Ticks since the last progress. A clock would count the time that copying the files takes.
    idle_ticks: u64,
    idle_ticks_max: u64,
    /// `None` until the read has been answered.
    copy: Option<Box<Copier>>,
    /// The committed position that the copy has reached, or why it cannot.
    outcome: Option<Result<Position, BackupError>>,
}

struct Copier {
    protocol: Protocol,
    /// The index of the read.
    target: u64,
    source: NodeId,
    /// The end of the checkpoint in the node's own files.
    own_checkpoint: u64,
    /// Whether a node has shown that this checkpoint is of its history.
    is_matched: bool,
    progress: u64,
}

impl Backup {
    /// It gives up once it has made no progress for as long as `patience`.
    pub fn begin(
        host: &mut dyn Host,
        data: Arc<dyn Disk>,
        config: Config,
        patience: Span,
    ) -> Result<Backup, BackupError> {
        let folder = host.disk();
        storage::ensure_empty(&*folder)?;
        let mut outbox = Outbox::default();
        outbox.streams = Streams::of_backup();
        let read = ReadId { boot: BootId(host.random()), number: 0 };
        Io { host, me: config.node, outbox: &mut outbox }.set_timer(Timer::Tick, Span::ZERO);
        Ok(Backup {
            data,
            folder,
            config,
            outbox,
            read,
            idle_ticks: 0,
            idle_ticks_max: patience.as_micros() / TICK.as_micros() + 1,
            copy: None,
            outcome: None,
        })
    }

    /// Whether it needs no more events.
    pub fn is_over(&self) -> bool {
        self.outcome.is_some()
    }

    /// Checks the copy and writes its manifest, or leaves the folder empty. Gives the position at
    /// which the copy's log ends. Call it once the backup is over, and its jobs have ended.
    pub fn finish(self) -> Result<Position, BackupError> {
        let Backup { folder, config, copy, outcome, .. } = self;
        drop(copy);
        let confirmed = outcome.expect("it is over").map(Some);
        storage::finish_backup(folder, &config, confirmed)
    }

    fn try_handle(&mut self, host: &mut dyn Host, event: Event<'_>) -> Result<(), BackupError> {
        let streams = &mut self.outbox.streams;
        match event {
            Event::Timer(_) => self.tick(host)?,
            Event::Received { conn, bytes } => {
                let Some(from) = streams.party(conn) else { return Ok(()) };
                for bytes in streams.received(from, bytes) {
                    self.receive(host, from, &bytes)?;
                }
            }
            Event::Closed(conn) => {
                streams.party(conn).into_iter().for_each(|it| streams.closed(it))
            }
            _ => {}
        }
        let Some(copy) = &mut self.copy else { return Ok(()) };
        let io = &mut Io { host, me: self.config.node, outbox: &mut self.outbox };
        match event {
            Event::Synced { result, .. } => result.map(|()| copy.protocol.log_synced(io))?,
            Event::JobDone(output) => copy.protocol.job_done(io, JobOutput::unbox(output))?,
            _ => {}
        }
        let source = copy.reached().is_none().then_some(copy.source);
        copy.protocol.advance_copy(io, source)?;
        let log = &copy.protocol.store().log;
        self.outcome = copy.reached().filter(|_| log.is_settled()).map(Ok);
        Ok(())
    }

    fn tick(&mut self, host: &mut dyn Host) -> Result<(), BackupError> {
        let me = self.config.node;
        let io = &mut Io { host, me, outbox: &mut self.outbox };
        io.set_timer(Timer::Tick, TICK);
        for node in all_nodes().filter(|&node| node != me) {
            if !io.outbox.streams.is_open(node)
                && let Some(conn) = io.host.connect(node)
            {
                io.outbox.streams.opened(io.host, node, conn);
                // What the copy lacks should still be in the logs once the files are copied.
                io.send(node, Message::SnapshotKeep { after: 0 });
            }
        }
        self.idle_ticks += 1;
        let has_given_up = self.idle_ticks > self.idle_ticks_max;
        let Some(copy) = &mut self.copy else {
            let (read, mode) = (self.read, ReadMode::ClockFree);
            io.send_to_peers(all_nodes(), &Message::Read { read, mode, commands: Vec::new() });
            return if has_given_up { Err(BackupError::NoChain) } else { Ok(()) };
        };
        let progress = copy.protocol.copy_progress();
        let awaits_disk = copy.protocol.store().log.is_syncing();
        if core::mem::replace(&mut copy.progress, progress) != progress || awaits_disk {
            self.idle_ticks = 0;
        } else if has_given_up {
            let found = copy.protocol.store().log.last();
            return Err(BackupError::Incomplete { found, needed: copy.target });
        } else if self.idle_ticks.is_multiple_of(SOURCE_TICKS) {
            let mut following =
                (1..NODES as u8).map(|it| NodeId((copy.source.0 + it) % NODES as u8));
            copy.source = following.find(|&it| it != me).expect("there are five");
        }
        copy.protocol.tick_copy(io);
        Ok(())
    }

    fn receive(
        &mut self,
        host: &mut dyn Host,
        from: NodeId,
        bytes: &[u8],
    ) -> Result<(), BackupError> {
        let io = &mut Io { host, me: self.config.node, outbox: &mut self.outbox };
        match (&mut self.copy, Message::decode(bytes)) {
            (None, Some(Message::ReadDone { read, index, .. })) if read == self.read => {
                storage::copy_files(&*self.data, self.folder.clone(), &self.config)?;
                let store = Store::open(io.host, &self.config)?;
                if Message::lineage(bytes) != Some(store.log.lineage().id) {
                    return Err(BackupError::OtherLineage);
                }
                let me = Member { node: io.me, boot: read.boot };
                self.copy = Some(Box::new(Copier {
                    target: index,
                    source: from,
                    own_checkpoint: store.checkpoint().index,
                    is_matched: false,
                    progress: 0,
                    protocol: Protocol::new(io, me, self.config.settings, store),
                }));
                self.idle_ticks = 0;
                io.set_timer(Timer::Tick, Span::ZERO);
            }
            (Some(copy), Some(message))
                if Message::lineage(bytes) == Some(copy.protocol.lineage().id) =>
            {
                copy.is_matched |= copy.protocol.receive_for_copy(io, from, message)?;
            }
            _ => {}
        }
        Ok(())
    }
}

impl Copier {
    /// The last committed position, once that covers the read.
    fn reached(&self) -> Option<Position> {
        let store = self.protocol.store();
        // Only a matching log or a snapshot commits more than the files themselves claim.
        let is_confirmed = self.is_matched || store.committed() > self.own_checkpoint;
        store.log.position(store.committed()).filter(|it| is_confirmed && it.index >= self.target)
    }
}

impl Node for Backup {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        if !self.is_over()
            && let Err(error) = self.try_handle(host, event)
        {
            self.outcome = Some(Err(error));
        }
    }
}
