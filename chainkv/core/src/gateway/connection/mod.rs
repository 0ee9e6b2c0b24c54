//! One client. Its commands take effect in order, so it has one batch of them in flight at a time.

mod ending;
mod intake;
mod local;
mod probe;
mod unread;

pub(super) use ending::{Eviction, Step};
pub(super) use intake::Room;

use super::access::{Denied, Rights};
use super::buffers;
use super::cursors::Cursors;
use super::lanes::{Batch, Path};
use super::metrics;
use super::metrics::Metrics;
use super::request::{BadRequest, Local, Request, interpret};
use super::resp::{self, Dialect, Malformed, Writer};
use super::stop::Stop;
use super::transaction::{BadTransaction, Transaction};
use crate::io::Io;
use crate::protocol::Protocol;
use crate::{Command, ReadMode, Reply, Secrets, Settings};
use alloc::vec::Vec;
use ending::Ending;
use intake::{Pressure, Stall};
use probe::Probe;
use reprise_host::{ConnId, Instant, Span, buggify, sometimes};
use unread::Clog;

/// Before it has logged in, a client may send this many commands, and this many bytes.
const ANONYMOUS_COMMANDS_MAX: u64 = 16;
const ANONYMOUS_BYTES_MAX: usize = 4 << 10;

/// A connection's turn ends once the commands that need no chain, and their replies, come to this
/// much. Otherwise a long pipeline of them would hold up the event loop.
const TURN_BYTES: usize = 32 << 10;

/// This many of the longest values come to half a megabyte, which keeps an entry's replies under
/// one.
const LOGGED_READ_KEYS_MAX: usize = 8;

/// The rest of the node, as far as a connection needs it.
pub(super) struct Context<'a> {
    pub(super) protocol: &'a mut Protocol,
    pub(super) settings: &'a Settings,
    pub(super) secrets: &'a Secrets,
    pub(super) metrics: &'a mut Metrics,
    pub(super) cursors: &'a mut Cursors,
    pub(super) stop: &'a mut Option<Stop>,
    /// Whether a write of this connection has got `UNKNOWN`, and may yet take effect.
    pub(super) is_in_doubt: bool,
}

pub(super) struct Connection {
    id: ConnId,
    input: Vec<u8>,
    /// How much of `input` has been dealt with.
    consumed: usize,
    bytes_received: usize,
    commands_taken: u64,
    rights: Rights,
    read_mode: ReadMode,
    pub(super) dialect: Dialect,
    /// The batch in flight.
    pub(super) waiting: Option<Waiting>,
    /// What is left of that batch, while it waits for the client to read the first part's replies.
    pub(super) paused: Option<Batch>,
    probe: Option<Probe>,
    reading: bool,
    pressure: Option<Pressure>,
    stall: Stall,
    clog: Option<Clog>,
    /// Its next commands wait until it is quiet.
    is_held: bool,
    /// Its next commands wait for another turn.
    pub(super) is_deferred: bool,
    /// Whether its last reply was long.
    pub(super) heard_long_answer: bool,
    transaction: Option<Transaction>,
    /// Since when the node has been waiting for its login, or for the rest of a request.
    idle_since: Option<Instant>,
    ending: Option<Ending>,
    /// Set once the connection should be closed without waiting for more.
    pub(super) finished: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Waiting {
    bytes: usize,
    pub(super) unanswered: u32,
    pub(super) deadline: Instant,
    /// Whether it is a transaction whose reply must begin with that of its `ID` command.
    pub(super) is_id_queued: bool,
}

impl Connection {
    pub(super) fn new(id: ConnId, secrets: &Secrets) -> Connection {
        Connection {
            id,
            input: Vec::new(),
            consumed: 0,
            bytes_received: 0,
            commands_taken: 0,
            rights: secrets.initial_rights(),
            read_mode: ReadMode::Auto,
            dialect: Dialect::Resp2,
            waiting: None,
            paused: None,
            probe: None,
            reading: true,
            pressure: None,
            stall: Stall::default(),
            clog: None,
            is_held: false,
            is_deferred: false,
            heard_long_answer: false,
            transaction: None,
            idle_since: None,
            ending: None,
            finished: false,
        }
    }

    /// Whether it has yet to give a password.
    pub(super) fn is_anonymous(&self) -> bool {
        self.rights == Rights::None
    }

    fn backlog(&self) -> usize {
        self.input.len() - self.consumed
    }

    /// The part of `client_bytes` that an eviction would free.
    pub(super) fn input_bytes(&self) -> usize {
        let is_charged = self.backlog() > 0 && !self.is_anonymous();
        let input = if is_charged { self.input.capacity() } else { 0 };
        input + self.transaction.as_ref().map_or(0, Transaction::bytes)
    }

    pub(super) fn held_bytes(&self) -> u64 {
        (self.input_bytes() + self.waiting.map_or(0, |batch| batch.bytes)) as u64
    }

    /// Whether it has whole commands that have yet to be answered.
    pub(super) fn is_held_up(&self) -> bool {
        self.waiting.is_some() || self.is_clogged() || self.is_deferred || self.is_held
    }

    /// Whether its next commands wait until it has read more of its replies.
    pub(super) fn is_clogged(&self) -> bool {
        self.clog.is_some()
    }

    /// Whether it has to be served when some of its output drains.
    pub(super) fn awaits_drain(&self) -> bool {
        self.is_clogged() || self.ending.is_some()
    }

    /// Whether it has to be served at this tick, because time alone may have changed something.
    pub(super) fn is_due(&self, now: Instant) -> bool {
        self.clog.map_or(self.ending.is_some(), |clog| clog.is_due(now))
    }

    pub(super) fn check_clogged(&mut self, io: &mut Io<'_>, settings: &Settings, unsent: usize) {
        // All output must be delivered before a stop ends, so less may pile up. But the last
        // refusals cannot wait.
        let is_stopping = self.ending.is_some_and(|ending| ending.why == Eviction::Stop);
        let can_wait = match self.ending {
            Some(ending) if ending.refusals > 0 => ending.step == Step::Refuse && !is_stopping,
            _ => self.backlog() > 0,
        };
        self.clog = match can_wait || self.waiting.is_some() {
            true => Clog::check(self.clog, io, settings, unsent, !is_stopping),
            false => None,
        };
        // Its answer and its deadline would be old by the time that the client had read.
        self.probe.take_if(|_| self.clog.is_some() && self.waiting.is_none());
    }

    /// Gives the paused batch, once the client has read enough. Its timeout begins again.
    pub(super) fn unpause(&mut self, io: &mut Io<'_>, settings: &Settings) -> Option<Batch> {
        if self.paused.is_none() || self.is_clogged() {
            return None;
        }
        let deadline = io.host.now() + Span::millis(settings.request_timeout_ms);
        self.waiting.as_mut().expect("a paused batch is unanswered").deadline = deadline;
        self.paused.take().map(|batch| Batch { deadline, ..batch })
    }

    /// Gives the client its time again, because the node itself has stood still.
    pub(super) fn restart_timeouts(&mut self, now: Instant) {
        self.idle_since = None;
        self.clog.iter_mut().for_each(|clog| clog.restart(now));
        self.ending.iter_mut().for_each(|ending| ending.caught_up_at = None);
    }

    /// To be asked at each tick.
    pub(super) fn idle_for(&mut self, now: Instant) -> Span {
        let owes = self.is_anonymous() || (!self.is_held_up() && self.backlog() > 0);
        self.idle_since = owes.then(|| self.idle_since.unwrap_or(now));
        self.idle_since.map_or(Span::ZERO, |since| now.since(since))
    }

    /// Answers local commands into `output`, up to the next batch of commands that take one path.
    pub(super) fn next_batch(
        &mut self,
        io: &mut Io<'_>,
        context: &mut Context<'_>,
        output: &mut Vec<u8>,
    ) -> Option<Batch> {
        if self.has_reached(Step::Refuse) {
            self.refuse(output, context.metrics);
            return None;
        } else if self.is_held {
            return None;
        }
        let (input, settings) = (core::mem::take(&mut self.input), context.settings);
        let (mut batch, mut words): (Option<Batch>, _) = (None, resp::Words::new());
        let mut executed: Option<Transaction> = None;
        let turn_ends = self.consumed + output.len() + TURN_BYTES;
        let (mut batched_bytes, mut is_too_large) = (0, false);
        while !self.finished && executed.is_none() && self.consumed < input.len() {
            if self.is_at_boundary(input.len() - self.consumed) {
                break;
            } else if self.consumed + output.len() >= turn_ends + batched_bytes {
                self.is_deferred = batch.is_none();
                break;
            }
            let (mut writer, rest) =
                (Writer { output, dialect: self.dialect }, &input[self.consumed..]);
            let size = match resp::parse(rest, &mut words) {
                Ok(Some(size)) => size,
                Err(malformed) if batch.is_none() => {
                    is_too_large = malformed == Malformed::TooLarge;
                    self.finished = !is_too_large;
                    writer.error(malformed);
                    break;
                }
                Ok(None) | Err(_) => {
                    sometimes!(io.host, "client.partial_command");
                    break;
                }
            };
            if self.commands_taken == 0 && metrics::is_http(&words) {
                let response = metrics::respond(rest, context);
                self.finished = response.map(|response| output.extend(response)).is_some();
                break;
            }
            let Some((name, arguments)) = words.split_first() else {
                self.consumed += size;
                continue;
            };
            let ranges = Path::Range(self.read_mode);
            let has_id = self.transaction.as_ref().is_some_and(Transaction::has_id);
            let request = interpret(name, arguments, has_id);
            if let (Ok(Request::Local(local)), None) = (&request, &batch)
                && let Some(probe) = self.begin_probe(io, context, local)
            {
                batch = Some(probe);
                break;
            }
            let probe = self.probe.take();
            match request {
                _ if let Some(Probe { failure: Some(failure), .. }) = probe => {
                    context.metrics.commands[failure.outcome() as usize] += 1;
                    self.transaction = None;
                    writer.error(failure);
                }
                request
                    if self.is_anonymous()
                        && !request.as_ref().is_ok_and(Request::is_open_to_all) =>
                {
                    writer.error(Denied::Anonymous)
                }
                Ok(Request::Local(Local::Exec)) if batch.is_none() => {
                    batch = self.execute(io, settings, &mut writer);
                    if let (Some(batch), Some(probe)) = (&mut batch, probe) {
                        batch.deadline = probe.deadline;
                    }
                    executed = self.transaction.take().filter(|_| batch.is_some());
                }
                Ok(request) if self.transaction.is_some() => self.queue(request, &mut writer),
                Ok(Request::Data(command)) => {
                    let path = self.path_for(&command, batch.as_ref());
                    let keys = command.key_count();
                    if let Some(batch) = &mut batch {
                        let shares_path = batch.path == path
                            || (path == Path::Write && self.may_log_reads(batch.load.keys));
                        let fits = shares_path && batch.load.has_room(keys, size, settings);
                        if !fits || buggify!(io.host, "client.short_run") {
                            break;
                        }
                        batch.path = path;
                    }
                    let batch = batch.get_or_insert_with(|| self.begin_batch(io, settings, path));
                    batch.load.commands.reserve(size);
                    batch.add(&command);
                    batched_bytes += size;
                }
                // Its answer has to wait for those of the batch.
                _ if batch.is_some() => break,
                Ok(Request::Scan { cursor, count, pattern }) => {
                    match context.cursors.resume(cursor) {
                        Some(from) => {
                            let scan = Command::Scan { from: &from, count, pattern };
                            batch.insert(self.begin_batch(io, settings, ranges)).add(&scan);
                        }
                        None => writer.error(BadRequest::Cursor),
                    }
                }
                Ok(Request::Count) => {
                    batch.insert(self.begin_batch(io, settings, ranges)).add(&Command::Count);
                }
                Ok(Request::Local(local)) => self.answer(io, context, local, &mut writer),
                Err(error) => match &mut self.transaction {
                    Some(transaction) => transaction.abort(error.into(), &mut writer),
                    None => writer.error(error),
                },
            }
            self.consumed += size;
            self.commands_taken += 1;
            self.finished |= self.is_anonymous() && self.commands_taken >= ANONYMOUS_COMMANDS_MAX;
            self.idle_since.take_if(|_| self.rights != Rights::None);
        }
        drop(words);
        if self.is_anonymous() && !self.finished && self.bytes_received > ANONYMOUS_BYTES_MAX {
            Writer { output, dialect: self.dialect }.error(Denied::Anonymous);
            self.finished = true;
        }
        if self.consumed < input.len() || input.capacity() <= buffers::SMALL_BYTES {
            self.input = input;
            self.fit_input(0);
        } else {
            self.consumed = 0;
        }
        if let Some(batch) = &mut batch {
            buffers::trim(&mut batch.load.commands);
            self.stall.note(&batch.load.commands);
        }
        if is_too_large {
            self.end_behind_large_request(io.host.now());
            self.refuse(output, context.metrics);
        }
        self.waiting = batch.as_ref().map(|&Batch { ref load, deadline, source, .. }| Waiting {
            bytes: load.commands.capacity(),
            unanswered: source.count,
            deadline,
            is_id_queued: executed.is_some_and(|transaction| transaction.is_id_queued),
        });
        batch
    }

    /// Reads join the writes beside them in the log, which spares a round trip. They do not if they asked
    /// for the lease alone, or if their answer may be long, since every replica keeps logged replies.
    fn may_log_reads(&self, keys: usize) -> bool {
        self.read_mode != ReadMode::Lease && !self.heard_long_answer && keys <= LOGGED_READ_KEYS_MAX
    }

    fn path_for(&self, command: &Command<'_>, batch: Option<&Batch>) -> Path {
        let follows_write = batch.is_some_and(|batch| batch.path == Path::Write);
        if command.is_read() && !(follows_write && self.may_log_reads(command.key_count())) {
            Path::Read(self.read_mode)
        } else {
            Path::Write
        }
    }

    fn begin_batch(&self, io: &mut Io<'_>, settings: &Settings, path: Path) -> Batch {
        let deadline = io.host.now() + Span::millis(settings.request_timeout_ms);
        Batch::new(self.id, self.commands_taken, path, deadline)
    }

    /// Takes a request that follows `MULTI`.
    fn queue(&mut self, request: Request<'_>, writer: &mut Writer<'_>) {
        let transaction = self.transaction.as_mut().expect("one has begun");
        let queued = match request {
            Request::Data(command) => transaction.queue(&command),
            Request::Local(Local::Id(id)) => {
                transaction.is_id_queued = true;
                transaction.set_id(id)
            }
            Request::Local(local @ (Local::Discard | Local::Quit)) => {
                (self.transaction, self.finished) = (None, matches!(local, Local::Quit));
                return writer.reply(Reply::Ok);
            }
            Request::Local(_) | Request::Scan { .. } | Request::Count => {
                Err(BadTransaction::NotAllowed)
            }
        };
        match queued {
            Ok(()) => writer.status("QUEUED"),
            Err(error) => transaction.abort(error, writer),
        }
    }

    fn execute(
        &self,
        io: &mut Io<'_>,
        settings: &Settings,
        writer: &mut Writer<'_>,
    ) -> Option<Batch> {
        let transaction = self.transaction.as_ref().ok_or(BadTransaction::NotBegun);
        match transaction.and_then(|it| it.end(self.begin_batch(io, settings, Path::Write))) {
            Ok(Some(batch)) => return Some(batch),
            Ok(None) => writer.reply(Reply::Array(0)),
            Err(error) => writer.error(error),
        }
        None
    }
}
