//! Matching the chain's answers to requests, and writing each client its replies or errors.

use super::lanes::{InFlight, Path, Source};
use super::metrics::Outcome;
use super::resp::Writer;
use super::{Gateway, enqueue};
use crate::command::LONG_BYTES;
use crate::io::Io;
use crate::protocol::Protocol;
use crate::{BootId, CheckEvent, Command, Message, ReadId, Refusal, Reply, RequestId};
use alloc::vec::Vec;
use reprise_host::{Instant, Span, emit, sometimes};

/// Why a command has no reply of its own.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(super) enum Failure {
    #[error("UNAVAILABLE no chain answered in time; the command had no effect")]
    Unavailable,
    #[error("UNKNOWN the write was sent but not confirmed; it may or may not take effect")]
    Unknown,
    #[error("NOLEASE {0}")]
    NoLease(Refusal),
}

impl Failure {
    pub(super) fn outcome(self) -> Outcome {
        match self {
            Failure::Unavailable => Outcome::Unavailable,
            Failure::Unknown => Outcome::Unknown,
            Failure::NoLease(_) => Outcome::NoLease,
        }
    }
}

impl Gateway {
    pub(crate) fn registered(&mut self, io: &mut Io<'_>, boot: BootId, session: u64) {
        if boot == self.me.boot && self.session.is_none() {
            sometimes!(io.host, "session.registered");
            self.session = Some(session);
        }
    }

    pub(crate) fn written(
        &mut self,
        io: &mut Io<'_>,
        protocol: &mut Protocol,
        id: RequestId,
        replies: Option<Vec<u8>>,
    ) {
        // An earlier process of this node numbered its own requests, and their answers may still arrive.
        if self.session == Some(id.session) {
            for batch in self.abandoned.settle(id, replies.is_none()) {
                enqueue(&mut self.paths, &self.connections[&batch.source.conn], batch);
            }
        }
        let is_it = |in_flight: &InFlight| in_flight.write() == Some(id);
        let Some(mut in_flight) =
            self.paths[Path::Write.index()].take_answered(io.host.now(), is_it)
        else {
            sometimes!(io.host, "gateway.stray_reply");
            return;
        };
        self.window.got_through(in_flight.commands().len() as u64);
        match replies.as_deref() {
            Some(mut replies) => {
                if let Some(executed) = Reply::take_partial(&mut replies) {
                    sometimes!(io.host, "write.executed_in_part");
                    self.requeue_after(executed, Path::Write, &mut in_flight);
                }
                self.count(io, &in_flight.sources, Outcome::Written, Outcome::LoggedRead);
                self.answer(io, protocol, &in_flight.sources, replies);
            }
            None => {
                // A late registration by an earlier process on this machine has replaced ours.
                // An earlier try of the request may have been executed before that.
                sometimes!(io.host, "session.lost");
                self.session.take_if(|session| *session == id.session);
                self.fail(io, protocol, &in_flight.sources, in_flight.commands(), Failure::Unknown);
            }
        }
    }

    pub(crate) fn read_done(
        &mut self,
        io: &mut Io<'_>,
        protocol: &mut Protocol,
        read: ReadId,
        (index, leased): (u64, bool),
        mut replies: &[u8],
    ) {
        let Some((path, mut in_flight)) = self.land_read(io.host.now(), read) else { return };
        self.throttle.answered(replies.len());
        if let Some(answered) = Reply::take_partial(&mut replies) {
            sometimes!(io.host, "read.answered_in_part");
            self.requeue_after(answered, path, &mut in_flight);
        }
        for &Source { conn, first_command, count, .. } in &in_flight.sources {
            emit!(
                io.host,
                CheckEvent::ReadAnswered {
                    conn,
                    first_command,
                    count,
                    index,
                    leased,
                    lineage: io.outbox.lineage
                }
            );
        }
        let outcome = if leased { Outcome::LeaseRead } else { Outcome::ClockFreeRead };
        self.count(io, &in_flight.sources, outcome, outcome);
        self.answer(io, protocol, &in_flight.sources, replies);
    }

    pub(crate) fn read_refused(
        &mut self,
        io: &mut Io<'_>,
        protocol: &mut Protocol,
        read: ReadId,
        why: Refusal,
    ) {
        if let Some((_, in_flight)) = self.land_read(io.host.now(), read) {
            sometimes!(io.host, "read.refused");
            self.fail(
                io,
                protocol,
                &in_flight.sources,
                in_flight.commands(),
                Failure::NoLease(why),
            );
        }
    }

    fn land_read(&mut self, now: Instant, id: ReadId) -> Option<(Path, InFlight)> {
        let is_it = |in_flight: &InFlight| matches!(in_flight.message, Message::Read { read, .. } if read == id);
        Path::ALL
            .into_iter()
            .find_map(|path| Some((path, self.paths[path.index()].take_answered(now, is_it)?)))
    }

    /// Distributes a request's replies to the connections whose commands it carried.
    fn answer(
        &mut self,
        io: &mut Io<'_>,
        protocol: &mut Protocol,
        sources: &[Source],
        mut replies: &[u8],
    ) {
        // Only a scan's reply has a cursor, as its second part, and a scan is alone in its request.
        let cursor = match Reply::decode_all(replies).nth(1) {
            Some(Reply::Cursor(Some(from))) if self.connections.contains_key(&sources[0].conn) => {
                self.cursors.issue(sources[0].conn, from, io.host.random())
            }
            _ => 0,
        };
        for source in sources {
            let all = replies;
            for _ in 0..source.count {
                Reply::take_whole(&mut replies).expect("every command has a reply");
            }
            let own = Reply::decode_all(&all[..all.len() - replies.len()]);
            self.finish(io, protocol, source, |writer, mut is_id_queued| {
                own.for_each(|part| match part {
                    Reply::Array(parts) if core::mem::take(&mut is_id_queued) => {
                        writer.reply(Reply::Array(parts + 1));
                        writer.reply(Reply::Ok);
                    }
                    Reply::Cursor(_) => writer.bulk(itoa::Buffer::new().format(cursor).as_bytes()),
                    part => writer.reply(part),
                })
            });
        }
    }

    /// Answers `commands`, which came from `sources`, with an error each.
    pub(super) fn fail(
        &mut self,
        io: &mut Io<'_>,
        protocol: &mut Protocol,
        sources: &[Source],
        commands: &[u8],
        why: Failure,
    ) {
        // A read has no effect, so its outcome is never in doubt.
        let for_reads = if let Failure::Unknown = why { Failure::Unavailable } else { why };
        self.count(io, sources, why.outcome(), for_reads.outcome());
        let mut failures =
            Command::decode_all(commands).map(|it| if it.is_read() { for_reads } else { why });
        for source in sources {
            if let Some(connection) = self.connections.get_mut(&source.conn) {
                connection.fail_probe(for_reads);
            }
            let own: Vec<Failure> = failures.by_ref().take(source.count as usize).collect();
            self.finish(io, protocol, source, |writer, _| {
                own.iter().for_each(|it| writer.error(it))
            });
        }
    }

    fn count(
        &mut self,
        io: &mut Io<'_>,
        sources: &[Source],
        of_writes: Outcome,
        of_reads: Outcome,
    ) {
        for source in sources {
            self.metrics.commands[of_writes as usize] += u64::from(source.writes);
            self.metrics.commands[of_reads as usize] += u64::from(source.reads);
        }
        let latencies = self.metrics.latencies.as_mut();
        let Some([writes, reads]) = latencies.filter(|_| of_reads.is_success()) else { return };
        let deadline_from_now = io.host.now() + Span::millis(self.settings.request_timeout_ms);
        for source in sources {
            if let Some(batch) = self.connections.get(&source.conn).and_then(|it| it.waiting) {
                let took = deadline_from_now.since(batch.deadline);
                writes.add(took, source.writes.into());
                reads.add(took, source.reads.into());
            }
        }
    }

    /// Answers these commands with what `write` writes, which is told if an `ID` was queued.
    fn finish(
        &mut self,
        io: &mut Io<'_>,
        protocol: &mut Protocol,
        source: &Source,
        write: impl FnOnce(&mut Writer<'_>, bool),
    ) {
        let mut has_rest = false;
        self.serve(io, protocol, source.conn, |_, connection, output| {
            let batch = connection.waiting.as_mut().expect("a command is answered once");
            write(&mut Writer { output, dialect: connection.dialect }, batch.is_id_queued);
            batch.unanswered -= source.count;
            has_rest = connection.waiting.take_if(|batch| batch.unanswered == 0).is_none();
            connection.heard_long_answer = output.len() >= LONG_BYTES;
        });
        // The rest of a batch that was answered in part waits for its client to read, as a new one would.
        if has_rest
            && let Some(connection) = self.connections.get_mut(&source.conn)
            && connection.is_clogged()
        {
            connection.paused = self.paths.iter_mut().find_map(|it| it.take_queued(source.conn));
        }
    }
}
