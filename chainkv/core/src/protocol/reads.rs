//! Reads at the tail. The tail's state holds every acknowledged write, as long as no later chain
//! has started. A renewal round that began after the read arrived proves that. A valid lease does
//! too, but only on a machine that is never frozen: no clock of its own would show such a pause.

use super::Protocol;
use super::dear_reads::Queues;
use super::lease::ClockReading;
use super::replication::{Membership, within};
use super::timeouts::TICK;
use crate::command::KEYS_MAX;
use crate::engine::StorageError;
use crate::io::{Io, info};
use crate::job::JobOutput;
use crate::storage::{Found, SavedSince};
use crate::{CheckEvent, Epoch, Message, ReadId, ReadMode, Refusal};
use alloc::collections::VecDeque;
use alloc::vec::Vec;

use core::mem;
use reprise_host::{Instant, NodeId, Span, WallTime, buggify, emit, sometimes};

/// Beyond this many, waiting reads are dropped for their gateways to retry.
pub(super) const WAITING_MAX: usize = 1_024;

/// A lookup should take at most this fraction of `request_timeout_ms`. One that outlasted its
/// client would be wasted, and so would every retry. So on a slow disk a long request is answered
/// in parts.
const LOOKUPS_PER_TIMEOUT: u64 = 8;

/// Until a lookup has shown how fast the disk is, one may read this many pages. With the most, it is
/// the length of an answer that sets the limit.
const FIRST_PAGES: usize = 64;
const PAGES_MAX: usize = 2 * KEYS_MAX;

/// The state of reads that is kept across chain changes, because lookups may still be running.
pub(super) struct Reads {
    lookups: Vec<Lookup>,
    /// How many pages a lookup may read, going by how long the latest took. A key counts as one, and
    /// a long value as several.
    lookup_pages: usize,
}

impl Default for Reads {
    fn default() -> Reads {
        Reads { lookups: Vec::new(), lookup_pages: FIRST_PAGES }
    }
}

struct Lookup {
    cold: ColdRead,
    /// The most pages that it may read, halved at each tick at which it was overdue.
    pages: usize,
    began: Instant,
    since: SavedSince,
}

#[derive(Clone)]
pub(super) struct Read {
    pub(super) from: NodeId,
    pub(super) id: ReadId,
    pub(super) commands: Vec<u8>,
    /// Whether its last commands were cut off, for its gateway to send again.
    pub(super) is_cut: bool,
    /// Whether it waits for a round that must grant the lease too.
    needs_lease: bool,
}

impl Read {
    pub(super) fn new(from: NodeId, id: ReadId, commands: Vec<u8>) -> Read {
        Read { from, id, commands, is_cut: false, needs_lease: false }
    }
}

/// A read that needs keys from the disk.
struct ColdRead {
    read: Read,
    then: Then,
    /// The tick at which it began to wait.
    tick: u64,
}

enum Then {
    /// The read has not been authorised yet, and starts over as if it had just arrived.
    Begin(ReadMode),
    /// A renewal round of this epoch has authorised the read. The state can only have become newer
    /// since.
    Answer(Epoch),
}

/// What shows that no later chain had started when a read arrived.
#[derive(Clone, Copy, PartialEq)]
enum Proof {
    Lease,
    Round,
}

#[derive(Default)]
pub(super) struct WaitingReads {
    /// Those that arrived before the present round began.
    this_round: Vec<Read>,
    next_round: Vec<Read>,
    /// Those that wait for their turn at the disk.
    cold: VecDeque<ColdRead>,
    /// Those that came before the chain's first round had ended, and could not be served yet.
    for_first_round: Vec<(Read, ReadMode)>,
    pub(super) dear: Queues,
    /// Ticks since the chain's START was applied.
    ticks: u64,
}

impl WaitingReads {
    fn add(&mut self, read: Read) {
        let is_retry = self.this_round.iter().chain(&self.next_round).any(|it| it.id == read.id);
        if !is_retry && self.this_round.len() + self.next_round.len() < WAITING_MAX {
            self.next_round.push(read);
        }
    }

    /// Answers false if there is no room, or for a retry once the round is overdue.
    fn add_for_first_round(&mut self, read: Read, mode: ReadMode) -> bool {
        let waiting = &mut self.for_first_round;
        let is_retry = waiting.iter().any(|it| it.0.id == read.id);
        let fits = !is_retry && waiting.len() < WAITING_MAX;
        waiting.extend(fits.then_some((read, mode)));
        fits || (is_retry && self.ticks < 2)
    }
}

impl Protocol {
    /// The membership, if this node is a tail that has applied all that earlier epochs committed.
    fn serving_tail(&mut self) -> Option<&mut Membership> {
        let applied = self.store.applied().index;
        let serves =
            |member: &Membership| member.downstream.is_none() && member.has_started_by(applied);
        self.membership.as_mut().filter(|member| serves(member))
    }

    pub(super) fn on_read(
        &mut self,
        io: &mut Io<'_>,
        read: Read,
        mode: ReadMode,
    ) -> Result<(), StorageError> {
        match self.may_read_locally(mode) {
            true => self.resume_read(io, read, Then::Begin(mode)),
            false => self.begin_read(io, read, mode),
        }
    }

    pub(crate) fn is_never_frozen(&self) -> bool {
        self.store.config.never_frozen
    }

    /// Whether a lease alone is enough for such a read.
    fn may_read_locally(&self, mode: ReadMode) -> bool {
        self.is_never_frozen() && mode != ReadMode::ClockFree
    }

    /// Goes on with a read once its keys are in memory.
    fn resume_read(&mut self, io: &mut Io<'_>, read: Read, then: Then) -> Result<(), StorageError> {
        if self.serving_tail().is_none() || !self.store.lacks(&read.commands) {
            return self.go_on(io, read, then);
        }
        sometimes!(io.host, !self.store.can_look_up(), "read.waits_for_disk");
        let is_under_way = self.reads.lookups.iter().any(|it| it.cold.read.id == read.id);
        let tick = self.ticks;
        let cold = &mut self.serving_tail().expect("checked above").reads.cold;
        if !is_under_way && cold.len() < WAITING_MAX && cold.iter().all(|it| it.read.id != read.id)
        {
            cold.push_back(ColdRead { read, then, tick });
        }
        Ok(())
    }

    pub(super) fn look_up_reads(&mut self, io: &mut Io<'_>) {
        while let Some(tail) = &mut self.membership
            && let Some(mut cold) = tail.reads.cold.pop_front_if(|_| self.store.can_look_up())
        {
            let (mut keys, commands) = (Vec::new(), &mut cold.read.commands);
            let listed = self.store.list_keys(commands, self.reads.lookup_pages, &mut keys);
            sometimes!(io.host, listed < commands.len(), "read.cut_for_slow_disk");
            cold.read.is_cut |= listed < commands.len();
            commands.truncate(listed);
            let id = cold.read.id;
            let pages = self.reads.lookup_pages;
            let since = self.store.nothing_saved_yet();
            self.reads.lookups.push(Lookup { cold, pages, began: io.host.now(), since });
            self.store
                .look_up(io.host, keys, pages, move |found| JobOutput::ReadLookedUp(id, found));
        }
    }

    /// To be called just before a checkpoint ends.
    pub(super) fn keep_lookups_current(&mut self) {
        for Lookup { cold, since, .. } in &mut self.reads.lookups {
            self.store.note_saved(&cold.read.commands, since);
        }
    }

    pub(super) fn read_looked_up(
        &mut self,
        io: &mut Io<'_>,
        id: ReadId,
        found: Found,
    ) -> Result<(), StorageError> {
        let (allowed, pages) = (self.lookup_time(), found.pages);
        let Reads { lookups, lookup_pages, .. } = &mut self.reads;
        let place = lookups.iter().position(|it| it.cold.read.id == id).expect("it was started");
        let Lookup { cold: ColdRead { read, then, .. }, began, since, .. } =
            lookups.swap_remove(place);
        let took = io.host.now().since(began);
        let would_fit = (pages as u64 * allowed.as_micros() / took.as_micros().max(1)) as usize;
        if took > allowed {
            *lookup_pages = would_fit.min(*lookup_pages);
        } else {
            *lookup_pages = would_fit.min(2 * pages).max(*lookup_pages).min(PAGES_MAX);
        }
        let learned = self.store.learn(io.host, found.with(since));
        match self.unless_unanswerable(io, learned)? {
            Some(true) => self.go_on(io, read, then),
            Some(false) => {
                self.reads.lookup_pages = self.reads.lookup_pages.min(pages / 2);
                self.resume_read(io, read, then)
            }
            None => Ok(()),
        }
    }

    fn lookup_time(&self) -> Span {
        Span::millis(self.settings.request_timeout_ms) / LOOKUPS_PER_TIMEOUT
    }

    /// A lookup may go on long after its client has given up, and the retries must not wait for it
    /// to learn that they are too large.
    fn shrink_lookups(&mut self, io: &mut Io<'_>) {
        let allowed = self.lookup_time();
        for lookup in &mut self.reads.lookups {
            if lookup.pages > 1 && io.host.now().since(lookup.began) > allowed {
                sometimes!(io.host, "read.lookup_overdue");
                lookup.pages /= 2;
                self.reads.lookup_pages = self.reads.lookup_pages.min(lookup.pages);
            }
        }
    }

    fn go_on(&mut self, io: &mut Io<'_>, read: Read, then: Then) -> Result<(), StorageError> {
        match then {
            Then::Begin(mode) => return self.begin_read(io, read, mode),
            // In a later chain, this node may have applied what its tail has not.
            Then::Answer(epoch) if within(&mut self.membership, epoch).is_none() => {}
            Then::Answer(_) => {
                let replies = self.store.read(io.host, &read.commands)?;
                self.answer_read(io, &read, replies, Proof::Round);
            }
        }
        Ok(())
    }

    fn begin_read(
        &mut self,
        io: &mut Io<'_>,
        mut read: Read,
        mode: ReadMode,
    ) -> Result<(), StorageError> {
        if self.serving_tail().is_none() {
            // Gateways learn of a chain once its START commits, which is before the tail applies it.
            let tail = self.membership.as_mut().filter(|member| member.downstream.is_none());
            let is_kept = tail.is_some_and(|tail| tail.reads.add_for_first_round(read, mode));
            sometimes!(io.host, !is_kept, "read.sent_to_wrong_node");
            return Ok(());
        }
        emit!(io.host, CheckEvent::ReadArrived(read.id));
        let skip_lease = mode == ReadMode::Auto && buggify!(io.host, "read.skip_lease");
        let is_local = self.may_read_locally(mode) && !skip_lease;
        if is_local || mode == ReadMode::Lease {
            // Read the values before checking the lease, so that a pause after the check is harmless.
            let replies = is_local.then(|| self.store.read(io.host, &read.commands)).transpose()?;
            match (self.check_lease(io), replies) {
                (Ok(()), Some(replies)) => {
                    self.answer_read(io, &read, replies, Proof::Lease);
                    return Ok(());
                }
                (Ok(()), None) => read.needs_lease = true,
                (Err(why), _) if mode == ReadMode::Lease => {
                    // A chain change alone should fail no read, so only a late retry is refused.
                    let (from, id) = (read.from, read.id);
                    let waiting = &mut self.serving_tail().expect("checked above").reads;
                    if why != Refusal::NotYet || !waiting.add_for_first_round(read, mode) {
                        io.send(from, Message::ReadRefused { read: id, why });
                    }
                    return Ok(());
                }
                (Err(_), _) => sometimes!(io.host, "read.falls_back"),
            }
        }
        let tail = self.serving_tail().expect("checked above");
        tail.reads.add(read);
        if tail.lease.open_round().is_some() {
            sometimes!(io.host, "read.waits_for_next_round");
        } else {
            self.renew(io);
        }
        Ok(())
    }

    fn check_lease(&mut self, io: &mut Io<'_>) -> Result<(), Refusal> {
        let lease = &mut self.serving_tail().expect("only the tail reads").lease;
        let was_held = lease.refusal().is_none();
        let verdict = lease.check(ClockReading::now(io.host));
        if let (Err(why), true) = (verdict, was_held) {
            sometimes!(io.host, why == Refusal::Expired, "lease.expired");
            sometimes!(io.host, why == Refusal::ClocksDisagree, "lease.clocks_disagree");
            info!(io.host, "lost the lease: {why}");
        }
        verdict
    }

    fn answer_read(&mut self, io: &mut Io<'_>, read: &Read, replies: Vec<u8>, proof: Proof) {
        let after_round = proof == Proof::Round;
        let leased = !after_round || read.needs_lease;
        emit!(io.host, CheckEvent::ReadServed { read: read.id, leased, after_round });
        self.serve(io, read, leased, replies);
    }

    /// Whether a client's read may be waiting long for the disk.
    pub(super) fn has_read_older_than(&self, long: Span, now: Instant) -> bool {
        self.dear_reads.has_job() || self.reads.lookups.iter().any(|it| now.since(it.began) >= long)
    }

    pub(super) fn tick_reads(&mut self, io: &mut Io<'_>) {
        self.shrink_lookups(io);
        self.serving_tail().into_iter().for_each(|tail| tail.reads.ticks += 1);
        // Reads that their gateways have given up would only delay the others.
        let ticks_max =
            Span::millis(self.settings.request_timeout_ms).as_micros() / TICK.as_micros();
        let oldest = self.ticks.saturating_sub(ticks_max);
        if let Some(tail) = &mut self.membership {
            tail.reads.cold.retain(|cold| cold.tick >= oldest);
        }
        self.tick_dear_reads(oldest);
        self.renew_lease(io);
    }

    pub(super) fn renew_lease(&mut self, io: &mut Io<'_>) {
        if self.serving_tail().is_some() && !buggify!(io.host, "lease.skip_renewal") {
            self.renew(io);
        }
    }

    /// Begins a round, or repeats the open one's requests. A round is never given up for a newer
    /// one, or none would finish on a link that is slower than a tick.
    fn renew(&mut self, io: &mut Io<'_>) {
        let Some(tail) = self.serving_tail() else { return };
        sometimes!(io.host, tail.lease.open_round().is_some(), "member.renewal_repeated");
        let (round, members) = tail.lease.open_round().unwrap_or_else(|| {
            tail.reads.this_round.append(&mut tail.reads.next_round);
            let others = tail.chain.nodes().filter(|&node| node != io.me).collect();
            (tail.lease.begin_round(ClockReading::now(io.host), others), others)
        });
        let epoch = tail.chain.epoch;
        let reads_alone = self.is_never_frozen();
        io.send_to_peers(members.iter(), &Message::Renew { epoch, round, reads_alone });
    }

    pub(super) fn on_renew(
        &mut self,
        io: &mut Io<'_>,
        from: NodeId,
        epoch: Epoch,
        round: u64,
        reads_alone: bool,
    ) {
        if within(&mut self.membership, epoch).is_none() {
            sometimes!(io.host, "member.renewal_from_another_epoch");
        } else if !buggify!(io.host, "member.ignore_probe") {
            // Any other tail answers a read only after a round of its own, so nobody need wait for its lease.
            if reads_alone {
                self.renewed_at = io.host.now();
            }
            let wall = io.host.wall_time();
            io.send(from, Message::Renewed { epoch, round, wall });
        }
    }

    pub(super) fn on_renewed(
        &mut self,
        io: &mut Io<'_>,
        from: NodeId,
        epoch: Epoch,
        round: u64,
        wall: WallTime,
    ) -> Result<(), StorageError> {
        let Some(tail) = within(&mut self.membership, epoch) else { return Ok(()) };
        let before = tail.lease.refusal();
        if !tail.lease.answered(from, round, wall, ClockReading::now(io.host)) {
            return Ok(());
        }
        match tail.lease.refusal() {
            None => {
                emit!(io.host, CheckEvent::LeaseGranted { round });
                if before.is_some() {
                    sometimes!(io.host, "lease.gained");
                    info!(io.host, "gained the lease of {epoch:?}");
                }
            }
            Some(why) if before != Some(why) => {
                sometimes!(io.host, why == Refusal::Skew, "lease.skew_not_confirmed");
                info!(io.host, "took no lease from round {round}: {why}");
            }
            Some(_) => {}
        }
        if let Some(why) = tail.lease.refusal() {
            for read in tail.reads.this_round.extract_if(.., |read| read.needs_lease) {
                sometimes!(io.host, "read.refused_after_round");
                io.send(read.from, Message::ReadRefused { read: read.id, why });
            }
        }
        let more_are_waiting = !tail.reads.next_round.is_empty();
        let for_first_round = mem::take(&mut tail.reads.for_first_round);
        for read in mem::take(&mut tail.reads.this_round) {
            self.resume_read(io, read, Then::Answer(epoch))?;
        }
        for (read, mode) in for_first_round {
            self.resume_read(io, read, Then::Begin(mode))?;
        }
        if more_are_waiting {
            self.renew(io);
        }
        Ok(())
    }
}
