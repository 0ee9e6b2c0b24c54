//! Commands on their way to the chain. A gateway has a fixed number of *lanes*, each of which
//! carries one request at a time. Commands that find every lane busy queue up and leave together in
//! one request, so batches grow with the load. One more lane is kept for a client that has been left out.

use super::resp::REQUEST_BYTES_MAX;
use super::turns::Turns;
use crate::deadlines::next_to_serve;
use crate::protocol::TICK;
use crate::{Command, Message, ReadMode, RequestId, Settings, codec};
use alloc::collections::VecDeque;
use alloc::vec::Vec;
use reprise_host::{ConnId, Instant, Span};

/// Batches are merged into a request only up to this. Each member must receive all of a request
/// before it can pass it on, which on a narrow link takes long.
const MERGED_BYTES_MAX: usize = 256 << 10;

/// How commands are served: through the log, or by the tail in one of the read modes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Path {
    Write,
    Read(ReadMode),
    /// `SCAN` and `DBSIZE` may wait long at the tail, so they do not take the lanes of other reads.
    Range(ReadMode),
}

impl Path {
    pub(super) const ALL: [Path; 7] = [
        Path::Write,
        Path::Read(ReadMode::Auto),
        Path::Read(ReadMode::Lease),
        Path::Read(ReadMode::ClockFree),
        Path::Range(ReadMode::Auto),
        Path::Range(ReadMode::Lease),
        Path::Range(ReadMode::ClockFree),
    ];

    pub(super) fn index(self) -> usize {
        match self {
            Path::Write => 0,
            Path::Read(mode) => 1 + mode as usize,
            Path::Range(mode) => 4 + mode as usize,
        }
    }
}

/// Encoded commands.
#[derive(Default)]
pub(super) struct Load {
    pub(super) commands: Vec<u8>,
    pub(super) keys: usize,
}

impl Load {
    pub(super) fn has_room(&self, keys: usize, bytes: usize, settings: &Settings) -> bool {
        (self.keys + keys) as u64 <= settings.request_keys
            && self.commands.len() + bytes <= REQUEST_BYTES_MAX
    }
}

/// Which commands of which connection.
#[derive(Clone, Copy)]
pub(super) struct Source {
    pub(super) conn: ConnId,
    pub(super) first_command: u64,
    pub(super) count: u32,
    /// How many of them are reads outside a transaction.
    pub(super) reads: u32,
    /// How many others the client sent, with each part of a transaction.
    pub(super) writes: u32,
}

/// Consecutive commands of one connection, all on one path. Reads beside a write take the
/// write's path through the log, which keeps their order without a round trip for each.
pub(super) struct Batch {
    pub(super) source: Source,
    pub(super) path: Path,
    pub(super) load: Load,
    pub(super) deadline: Instant,
}

impl Batch {
    pub(super) fn new(conn: ConnId, first_command: u64, path: Path, deadline: Instant) -> Batch {
        Batch {
            source: Source { conn, first_command, count: 0, reads: 0, writes: 0 },
            path,
            load: Load::default(),
            deadline,
        }
    }

    pub(super) fn add(&mut self, command: &Command<'_>) {
        codec::encode(command, &mut self.load.commands);
        self.load.keys += command.key_count();
        self.source.count += 1;
        match command {
            Command::Transaction { commands, .. } => {
                self.source.writes += Command::parts(commands).count() as u32;
            }
            _ if command.is_read() => self.source.reads += 1,
            _ => self.source.writes += 1,
        }
    }
}

/// A request that has been sent. Its commands are resent unchanged until it is answered or times out.
pub(super) struct InFlight {
    pub(super) message: Message,
    pub(super) sources: Vec<Source>,
    pub(super) deadline: Instant,
    pub(super) first_sent_at: Instant,
    pub(super) sent_at: Instant,
}

impl InFlight {
    /// Notes that it is being sent again, with less time left.
    pub(super) fn resent(&mut self, now: Instant) {
        self.sent_at = now;
        if let Message::Submit { time_left_ms: left, .. } = &mut self.message {
            *left = time_left_ms(self.deadline, now);
        }
    }

    /// Its ID, if it goes through the log.
    pub(super) fn write(&self) -> Option<RequestId> {
        if let Message::Submit { entry, .. } = &self.message { entry.request() } else { None }
    }

    /// Its encoded commands.
    pub(super) fn commands(&self) -> &[u8] {
        match &self.message {
            Message::Submit { entry, .. } => entry.commands(),
            Message::Read { commands, .. } => commands,
            _ => unreachable!("a gateway sends no other request"),
        }
    }
}

/// As the head is told it. Timeouts are at most a minute, so it fits.
pub(super) fn time_left_ms(deadline: Instant, now: Instant) -> u32 {
    (deadline.since(now).as_micros() / 1_000) as u32
}

/// One path's traffic.
pub(super) struct Lanes {
    /// Not always in the order of their deadlines, since some batches join at the front.
    pub(super) queue: VecDeque<Batch>,
    /// Reads that are likely to have long answers. They take turns at joining the queue.
    pub(super) long_reads: VecDeque<Batch>,
    pub(super) is_turn_of_long_reads: bool,
    /// By lane, up to the last that is busy. Most are idle, and so are never looked through.
    pub(super) in_flight: Vec<Option<InFlight>>,
    pub(super) turns: Turns,
    count: usize,
    /// How long the last request took to be answered. Each timeout doubles it.
    last_took: Span,
}

impl Lanes {
    pub(super) fn new(count: u64) -> Lanes {
        Lanes {
            queue: VecDeque::new(),
            long_reads: VecDeque::new(),
            is_turn_of_long_reads: false,
            in_flight: Vec::new(),
            turns: Turns::default(),
            count: count as usize,
            last_took: Span::ZERO,
        }
    }

    /// How long a long request goes unanswered before it is repeated, if a short one waits `retry`.
    /// Under load, needless repeats would take the head's link from other requests.
    pub(super) fn long_retry(&self, retry: Span) -> Span {
        (self.last_took * 2).clamp(retry, retry * 6)
    }

    pub(super) fn has_queued(&self) -> bool {
        !self.queue.is_empty() || !self.long_reads.is_empty()
    }

    /// Takes out a queued batch whose time is up.
    pub(super) fn pop_late(&mut self, now: Instant) -> Option<Batch> {
        [&mut self.queue, &mut self.long_reads].into_iter().find_map(|batches| {
            batches.remove(batches.iter().position(|batch| batch.deadline <= now)?)
        })
    }

    /// Takes out a connection's batch, if that is queued here.
    pub(super) fn take_queued(&mut self, conn: ConnId) -> Option<Batch> {
        [&mut self.queue, &mut self.long_reads].into_iter().find_map(|batches| {
            batches.remove(batches.iter().position(|batch| batch.source.conn == conn)?)
        })
    }

    /// A free lane, if there is one and something is queued for it.
    pub(super) fn ready_lane(&self) -> Option<usize> {
        if !self.has_queued() {
            return None;
        }
        let lane = self.in_flight.iter().take_while(|in_flight| in_flight.is_some()).count();
        (lane < self.count).then_some(lane)
    }

    pub(super) fn spare(&self) -> usize {
        self.count
    }

    /// Whether the first queued batch may leave on the spare lane.
    pub(super) fn is_spare_ready(&self) -> bool {
        self.queue.front().is_some_and(|batch| self.turns.is_turn_of(batch.source.conn))
            && self.is_idle(self.spare())
    }

    pub(super) fn is_idle(&self, lane: usize) -> bool {
        self.in_flight.get(lane).is_none_or(Option::is_none)
    }

    /// Occupies an idle lane.
    pub(super) fn occupy(&mut self, lane: usize, in_flight: InFlight) {
        if self.in_flight.len() <= lane {
            self.in_flight.resize_with(lane + 1, || None);
        }
        self.in_flight[lane] = Some(in_flight);
    }

    /// Moves batches that have too little time left behind the first that has enough, or else behind
    /// the newest.
    pub(super) fn pass_over_late(&mut self, now: Instant, settings: &Settings) {
        let needed = self.last_took * 3 / 2;
        let deadlines = self.queue.iter().map(|batch| batch.deadline).enumerate();
        self.queue.rotate_left(next_to_serve(deadlines, now, needed, settings).unwrap_or(0));
    }

    /// Frees the lane of a request that has been answered.
    pub(super) fn take_answered(
        &mut self,
        now: Instant,
        is_it: impl Fn(&InFlight) -> bool,
    ) -> Option<InFlight> {
        let in_flight = self.take_in_flight(now, is_it)?;
        in_flight.sources.iter().for_each(|source| self.turns.forget(source.conn));
        Some(in_flight)
    }

    /// Frees the lane of the first request that `is_it` picks.
    pub(super) fn take_in_flight(
        &mut self,
        now: Instant,
        is_it: impl Fn(&InFlight) -> bool,
    ) -> Option<InFlight> {
        let lane = self.in_flight.iter().position(|lane| lane.as_ref().is_some_and(&is_it))?;
        let in_flight = self.in_flight[lane].take()?;
        self.last_took = match in_flight.deadline > now {
            true => now.since(in_flight.first_sent_at),
            false => (self.last_took * 2).clamp(TICK, Span::secs(60)),
        };
        let busy = self.in_flight.iter().rposition(Option::is_some).map_or(0, |last| last + 1);
        self.in_flight.truncate(busy);
        Some(in_flight)
    }
}

/// A request's commands, their sources, and its deadline.
pub(super) type Gathered = (Vec<u8>, Vec<Source>, Instant);

/// Takes as many queued batches as fit in one request, or with `alone` just one. The deadline is the
/// latest of theirs, which is within a tick of each.
pub(super) fn gather(queue: &mut VecDeque<Batch>, settings: &Settings, alone: bool) -> Gathered {
    let Batch { source, mut load, mut deadline, .. } = queue.pop_front().expect("one is queued");
    let (mut sources, mut earliest) = (alloc::vec![source], deadline);
    while let Some(batch) = queue.pop_front_if(|next| {
        !alone
            && deadline.max(next.deadline) <= earliest.min(next.deadline) + TICK
            && load.commands.len() + next.load.commands.len() <= MERGED_BYTES_MAX
            && load.has_room(next.load.keys, next.load.commands.len(), settings)
    }) {
        load.commands.extend_from_slice(&batch.load.commands);
        load.keys += batch.load.keys;
        sources.push(batch.source);
        (earliest, deadline) = (earliest.min(batch.deadline), deadline.max(batch.deadline));
    }
    (load.commands, sources, deadline)
}
