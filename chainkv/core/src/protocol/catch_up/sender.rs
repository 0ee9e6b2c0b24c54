//! The other side of catching up: serving the log to whoever asks. Each request
//! says all that its answer depends on, so a peer can change senders at any time.

use crate::constants::CHUNKS_MAX;
use crate::io::Io;
use crate::job::{self, JobOutput};
use crate::storage::Store;
use crate::{BootId, Entry, History, Message, NODES, Position, Status};
use alloc::vec::Vec;
use reprise_host::{NodeId, always, buggify, sometimes};

const COPYING_TICKS: u8 = 40;

#[derive(Default)]
pub(in crate::protocol) struct Sender {
    /// The peers for which an IO task is reading.
    reading_for: [bool; NODES],
    /// For each peer that is being rebuilt, the index after which it needs the log. This lasts
    /// while the peer is away, so that it can resume; `log_pin_bytes` bounds the cost.
    pins: [Option<u64>; NODES],
    /// That bound does not hold for a peer that is copying from this node, or its rebuild might never
    /// end. It counts as doing so for this many more ticks.
    copying_for: [u8; NODES],
    copiers: [Option<Copier>; NODES],
}

/// Of a peer's processes that have been heard lately, the one that is furthest behind.
#[derive(Clone, Copy)]
struct Copier {
    boot: BootId,
    last_position: Position,
    silent_ticks: u8,
}

impl Sender {
    /// The oldest index after which some peer needs the log, and the same for those that are copying.
    pub(in crate::protocol) fn pinned(&self) -> [Option<u64>; 2] {
        let copying = self.pins.iter().zip(self.copying_for).filter(|(_, ticks)| *ticks > 0);
        [self.pins.iter().flatten().copied().min(), copying.filter_map(|(pin, _)| *pin).min()]
    }

    pub(in crate::protocol) fn tick(&mut self) {
        self.copying_for = self.copying_for.map(|ticks| ticks.saturating_sub(1));
        for copier in &mut self.copiers {
            copier.iter_mut().for_each(|it| it.silent_ticks += 1);
            copier.take_if(|it| it.silent_ticks > COPYING_TICKS);
        }
    }

    /// Whether a status shows how far the peer's copy has come. A machine that was replaced may still
    /// be heard, and what it holds says nothing of what its replacement needs.
    pub(in crate::protocol) fn is_of_copier(&mut self, peer: NodeId, status: &Status) -> bool {
        let (Status { boot, last_position, .. }, copier) =
            (*status, &mut self.copiers[peer.index()]);
        let is_other = copier.is_some_and(|it| it.boot != boot && it.last_position < last_position);
        if !is_other {
            *copier = Some(Copier { boot, last_position, silent_ticks: 0 });
        }
        !is_other || self.copying_for[peer.index()] == 0
    }

    /// A peer is being served. Only a loan begins a copy.
    pub(in crate::protocol) fn serves(&mut self, peer: NodeId, is_loan: bool) {
        let ticks = self.copying_for.get_mut(peer.index()).filter(|it| is_loan || **it > 0);
        ticks.into_iter().for_each(|ticks| *ticks = COPYING_TICKS);
    }

    pub(in crate::protocol) fn on_keep(&mut self, store: &Store, from: NodeId, after: u64) {
        self.serves(from, false);
        self.pins[from.index()] = Some(after.max(store.log.base().index));
    }

    pub(in crate::protocol) fn on_status(&mut self, from: NodeId, status: &Status) {
        let pin = &mut self.pins[from.index()];
        // Once it has installed its snapshot it needs only what follows its own log, until it has
        // joined a chain.
        *pin = pin.filter(|_| !status.healthy).map(|it| it.max(status.last_position.index));
    }

    pub(in crate::protocol) fn on_fetch(
        &mut self,
        io: &mut Io<'_>,
        store: &mut Store,
        from: NodeId,
        (last, matched): (Position, u64),
        extra_bytes: u64,
    ) {
        self.serves(from, false);
        let log = &store.log;
        let last_position = log.last_position();
        let ours = log.position(last.index);
        sometimes!(io.host, ours.is_some_and(|ours| ours != last), "fetch.logs_diverge");
        let shared = if ours == Some(last) { last.index } else { matched };
        let Some(after) = log.position(shared.min(last_position.index)) else {
            if log.unread.is_none() {
                io.send(from, Message::SnapshotOffer { snapshot: store.checkpoint() });
            }
            return;
        };
        let committed = store.committed();
        let history = if ours == Some(last) { History::default() } else { store.history() };
        let part = move |after, entries| Message::Fetched {
            after,
            entries,
            last_position,
            committed,
            history: history.clone(),
        };
        if after == last_position {
            return io.send(from, part(after, Vec::new()));
        }
        // Whatever the files have lost is still in memory, as entries or as the state that they made.
        let is_lost = after.index < log.unsound_to;
        if is_lost && after.index < store.checkpoint().index {
            return io.send(from, Message::SnapshotOffer { snapshot: store.checkpoint() });
        } else if is_lost && after.index < store.applied().index {
            return store.begin_checkpoint(io.host);
        } else if is_lost {
            let entries = log.durable_in_memory(after.index, store.config.settings.chunk_bytes);
            return io.send(from, part(after, entries));
        }
        if !self.begin_reading(io, from) {
            return;
        }
        let short = buggify!(io.host, "fetch.short");
        let chunk_bytes = if short { 64 } else { store.config.settings.chunk_bytes };
        let chunks = (1 + extra_bytes / chunk_bytes).min(CHUNKS_MAX as u64);
        let range = log.range(after.index, chunks * chunk_bytes);
        job::spawn_io(io.host, move |host| {
            let answer = range.read(&*host.disk()).map(|mut rest| {
                let end = after.index + rest.len() as u64;
                always!(host, end <= last_position.index, "only_durable_entries_are_copied");
                let (mut after, mut messages) = (after, Vec::new());
                while !rest.is_empty() {
                    let entries =
                        Vec::from_iter(rest.drain(..Entry::count_within(&rest, chunk_bytes)));
                    let next = Entry::end_of(&entries, after);
                    messages.push(part(after, entries));
                    after = next;
                }
                messages
            });
            JobOutput::LogRead(from, answer)
        });
    }

    fn begin_reading(&mut self, io: &mut Io<'_>, peer: NodeId) -> bool {
        let is_busy = self.reading_for[peer.index()];
        sometimes!(io.host, is_busy, "fetch.already_under_way");
        self.reading_for[peer.index()] = true;
        !is_busy
    }

    /// The answer reflects the state at the time of the request, which to the peer is just a
    /// delayed message. There is none if the log was trimmed meanwhile, and the peer asks again.
    pub(in crate::protocol) fn read(
        &mut self,
        io: &mut Io<'_>,
        peer: NodeId,
        answer: Vec<Message>,
    ) {
        self.reading_for[peer.index()] = false;
        answer.into_iter().for_each(|message| io.send(peer, message));
    }
}
