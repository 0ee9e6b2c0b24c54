//! One client. Its commands take effect in order, so it has one run of them in flight at a time.

use super::access::{Denied, Login, Secrets};
use super::lanes::{Path, Run};
use super::request::{Local, Request, interpret};
use super::resp::{self, Dialect, REQUEST_BYTES_MAX, Writer};
use crate::io::Io;
use crate::protocol::Protocol;
use crate::{ReadMode, Reply, Settings, codec};
use alloc::vec::Vec;
use reprise_host::{ConnId, Span, buggify, sometimes};

const NO_TRANSACTIONS: &str = "ERR chainkv has no transactions, so nothing from MULTI to EXEC \
    takes effect; use MSET, TRANSFER or a plain pipeline";

/// Before it has logged in, a client may send so many commands, and leave so much unfinished.
const STRANGER_COMMANDS_MAX: u64 = 16;
const STRANGER_BYTES_MAX: usize = 4 << 10;

pub(super) struct Connection {
    id: ConnId,
    input: Vec<u8>,
    /// How much of `input` has been dealt with.
    consumed: usize,
    commands_taken: u64,
    /// It has yet to give the password.
    is_stranger: bool,
    read_mode: ReadMode,
    pub(super) dialect: Dialect,
    /// Whether a run is in flight.
    pub(super) waiting: bool,
    reading: bool,
    /// Clients send a whole transaction before they see that `MULTI` was refused.
    in_refused_transaction: bool,
    /// Set once the connection should be closed.
    pub(super) finished: bool,
}

impl Connection {
    pub(super) fn new(id: ConnId, secrets: &Secrets) -> Connection {
        Connection {
            id,
            input: Vec::new(),
            consumed: 0,
            commands_taken: 0,
            is_stranger: secrets.password.is_some(),
            read_mode: ReadMode::Auto,
            dialect: Dialect::Resp2,
            waiting: false,
            reading: true,
            in_refused_transaction: false,
            finished: false,
        }
    }

    pub(super) fn receive(&mut self, bytes: &[u8]) {
        if self.consumed >= self.input.len() / 2 {
            self.input.drain(..self.consumed);
            self.consumed = 0;
        }
        self.input.extend_from_slice(bytes);
    }

    /// Stops reading from a client that is a whole request's worth ahead of its replies.
    pub(super) fn push_back(&mut self, io: &mut Io<'_>) {
        let backlog = self.input.len() - self.consumed;
        let is_far_ahead =
            backlog >= REQUEST_BYTES_MAX || (backlog > 0 && buggify!(io.host, "client.push_back"));
        let reading = !(self.waiting && is_far_ahead);
        if reading != self.reading {
            self.reading = reading;
            io.host.set_reading(self.id, reading);
        }
    }

    /// Answers local commands into `output`, up to the next run of commands that take one path.
    pub(super) fn next_run(
        &mut self,
        io: &mut Io<'_>,
        protocol: &mut Protocol,
        settings: &Settings,
        secrets: &Secrets,
        output: &mut Vec<u8>,
    ) -> Option<Run> {
        let input = core::mem::take(&mut self.input);
        let (mut run, mut words): (Option<Run>, _) = (None, Vec::new());
        while !self.finished && self.consumed < input.len() {
            let mut writer = Writer { output, dialect: self.dialect };
            let size = match resp::parse(&input[self.consumed..], &mut words) {
                Ok(Some(size)) => size,
                Err(malformed) if run.is_none() => {
                    writer.error(malformed);
                    self.finished = true;
                    break;
                }
                Ok(None)
                    if self.is_stranger && input.len() - self.consumed > STRANGER_BYTES_MAX =>
                {
                    writer.error(Denied::Anonymous);
                    self.finished = true;
                    break;
                }
                Ok(None) | Err(_) => {
                    sometimes!(io.host, "client.partial_command");
                    break;
                }
            };
            let Some((name, arguments)) = words.split_first() else {
                self.consumed += size;
                continue;
            };
            match interpret(name, arguments) {
                request
                    if self.is_stranger
                        && !matches!(
                            request,
                            Ok(Request::Local(Local::Auth(_) | Local::Hello { .. } | Local::Quit))
                        ) =>
                {
                    writer.error(Denied::Anonymous)
                }
                Ok(Request::Data(_)) if self.in_refused_transaction => {
                    writer.error(NO_TRANSACTIONS)
                }
                Ok(Request::Data(command)) => {
                    let path =
                        if command.is_read() { Path::Read(self.read_mode) } else { Path::Write };
                    let keys = command.key_count();
                    if let Some(run) = &run {
                        let fits = run.path == path && run.load.has_room(keys, size, settings);
                        if !fits || buggify!(io.host, "client.short_run") {
                            break;
                        }
                    }
                    let run = run.get_or_insert_with(|| {
                        let deadline = io.host.now() + Span::millis(settings.request_timeout_ms);
                        Run::new(self.id, self.commands_taken, path, deadline)
                    });
                    run.load.commands.reserve(size);
                    codec::encode(&command, &mut run.load.commands);
                    run.load.keys += keys;
                    run.origin.count += 1;
                }
                // Its answer has to wait for those of the run.
                _ if run.is_some() => break,
                Ok(Request::Local(local)) => self.answer(io, protocol, secrets, local, &mut writer),
                Err(error) => writer.error(error),
            }
            self.consumed += size;
            self.commands_taken += 1;
            self.finished |= self.is_stranger && self.commands_taken >= STRANGER_COMMANDS_MAX;
        }
        self.input = input;
        self.waiting = run.is_some();
        run
    }

    /// Succeeds if the client is known afterwards. A wrong password does not undo a right one.
    fn log_in(&mut self, secrets: &Secrets, login: Option<Login<'_>>) -> Result<(), Denied> {
        match login {
            Some(login) => secrets.check(login).map(|()| self.is_stranger = false),
            None if self.is_stranger => Err(Denied::Anonymous),
            None => Ok(()),
        }
    }

    fn answer(
        &mut self,
        io: &mut Io<'_>,
        protocol: &mut Protocol,
        secrets: &Secrets,
        local: Local<'_>,
        writer: &mut Writer<'_>,
    ) {
        match local {
            Local::Ping => writer.status("PONG"),
            Local::Echo(text) => writer.bulk(text),
            Local::Auth(login) => match self.log_in(secrets, Some(login)) {
                Ok(()) => writer.reply(Reply::Ok),
                Err(denied) => writer.error(denied),
            },
            Local::Hello { version: Some(..2 | 4..), .. } => {
                writer.error("NOPROTO the protocol version must be 2 or 3")
            }
            Local::Hello { version, login } => match self.log_in(secrets, login) {
                Ok(()) => {
                    if let Some(version) = version {
                        self.dialect = if version == 3 { Dialect::Resp3 } else { Dialect::Resp2 };
                    }
                    writer.dialect = self.dialect;
                    greet(writer);
                }
                Err(denied) => writer.error(denied),
            },
            Local::ReadMode(mode) => {
                self.read_mode = mode;
                writer.reply(Reply::Ok);
            }
            Local::Status => writer.bulk(protocol.describe().as_bytes()),
            Local::Recover(boots) => match protocol.force(io, boots) {
                Ok(()) => writer.reply(Reply::Ok),
                Err(error) => writer.error(format_args!("ERR {error}")),
            },
            Local::Quit => {
                self.finished = true;
                writer.reply(Reply::Ok);
            }
            Local::Pleasantry => writer.reply(Reply::Ok),
            Local::Introspection => writer.map(0),
            Local::RedisSetting(pair) => {
                writer.map(1);
                pair.iter().for_each(|text| writer.bulk(text.as_bytes()));
            }
            Local::BeginTransaction | Local::EndTransaction => {
                self.in_refused_transaction = matches!(local, Local::BeginTransaction);
                writer.error(NO_TRANSACTIONS);
            }
        }
    }
}

fn greet(writer: &mut Writer<'_>) {
    writer.map(3);
    for text in ["server", "chainkv", "version", env!("CARGO_PKG_VERSION"), "proto"] {
        writer.bulk(text.as_bytes());
    }
    writer.reply(Reply::Integer(if writer.dialect == Dialect::Resp3 { 3 } else { 2 }));
}
