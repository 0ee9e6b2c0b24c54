//! The commands that a node answers without the chain.

use super::{Connection, Context};
use crate::Reply;
use crate::gateway::access::{Denied, Login, Rights};
use crate::gateway::request::{COMMAND_NAMES, Local};
use crate::gateway::resp::{Dialect, Writer};
use crate::gateway::stop::Stop;
use crate::gateway::transaction::{BadTransaction, Transaction};
use crate::io::Io;

impl Connection {
    pub(super) fn answer(
        &mut self,
        io: &mut Io<'_>,
        context: &mut Context<'_>,
        local: Local<'_>,
        writer: &mut Writer<'_>,
    ) {
        match local {
            Local::Ping => writer.status("PONG"),
            Local::Echo(text) => writer.bulk(text),
            Local::Auth(login) => match self.log_in(context, Some(login)) {
                Ok(()) => writer.reply(Reply::Ok),
                Err(denied) => writer.error(denied),
            },
            Local::Hello { version: Some(..2 | 4..), .. } => {
                writer.error("NOPROTO the protocol version must be 2 or 3")
            }
            Local::Hello { version, login } => match self.log_in(context, login) {
                Ok(()) => self.greet(version, writer),
                Err(denied) => writer.error(denied),
            },
            Local::ReadMode(mode) => {
                self.read_mode = mode;
                writer.reply(Reply::Ok);
            }
            Local::Status => writer.bulk(context.protocol.describe().as_bytes()),
            Local::Replication => {
                writer.bulk(b"# Replication\r\nrole:master\r\nconnected_slaves:0\r\n")
            }
            Local::CommandCount => {
                writer.reply(Reply::Integer(COMMAND_NAMES.split(' ').count() as i64))
            }
            Local::CommandList => {
                writer.reply(Reply::Array(COMMAND_NAMES.split(' ').count() as u32));
                COMMAND_NAMES.split(' ').for_each(|name| writer.bulk(name.as_bytes()));
            }
            Local::Recover(_) | Local::Keep(..) | Local::Restart
                if self.rights < Rights::Operator =>
            {
                context.metrics.denials += 1;
                writer.error(Denied::NotOperator)
            }
            Local::Recover(boots) => match context.protocol.force(io, boots) {
                Ok(()) => writer.reply(Reply::Ok),
                Err(error) => writer.error(format_args!("ERR {error}")),
            },
            Local::Keep(lineage, boot) => match context.protocol.keep(io, lineage, boot) {
                Ok(()) => writer.reply(Reply::Ok),
                Err(error) => writer.error(format_args!("ERR {error}")),
            },
            Local::Restart => {
                context.stop.get_or_insert_with(|| Stop::begin(io, context.protocol, true));
                writer.reply(Reply::Ok);
            }
            Local::Quit => {
                self.finished = true;
                writer.reply(Reply::Ok);
            }
            Local::NoOp => writer.reply(Reply::Ok),
            Local::Introspection => writer.map(0),
            Local::RedisSetting(pair) => {
                writer.map(1);
                pair.iter().for_each(|text| writer.bulk(text.as_bytes()));
            }
            Local::Multi(id) => {
                let transaction = self.transaction.insert(Transaction::default());
                match id.map_or(Ok(()), |id| transaction.set_id(id)) {
                    Ok(()) => writer.reply(Reply::Ok),
                    Err(error) => transaction.abort(error, writer),
                }
            }
            Local::Id(_) => writer.error(BadTransaction::MisplacedId),
            Local::Exec | Local::Discard => writer.error(BadTransaction::NotBegun),
        }
    }

    /// Succeeds if the client is known afterwards. A wrong password does not undo a right one.
    fn log_in(
        &mut self,
        context: &mut Context<'_>,
        login: Option<Login<'_>>,
    ) -> Result<(), Denied> {
        let Some(login) = login else {
            return if self.is_anonymous() { Err(Denied::Anonymous) } else { Ok(()) };
        };
        self.rights = context.secrets.check(login).inspect_err(|_| context.metrics.denials += 1)?;
        Ok(())
    }

    /// Clients expect every field that Redis has. To them, each node is a whole writable server.
    fn greet(&mut self, version: Option<i64>, writer: &mut Writer<'_>) {
        if let Some(version) = version {
            self.dialect = if version == 3 { Dialect::Resp3 } else { Dialect::Resp2 };
        }
        writer.dialect = self.dialect;
        let text = |text: &'static str| Reply::Value(text.as_bytes());
        let fields = [
            ("server", text("chainkv")),
            ("version", text(env!("CARGO_PKG_VERSION"))),
            ("proto", Reply::Integer(if self.dialect == Dialect::Resp3 { 3 } else { 2 })),
            ("id", Reply::Integer(self.id.0 as i64)),
            ("mode", text("standalone")),
            ("role", text("master")),
            ("modules", Reply::Array(0)),
        ];
        writer.map(fields.len() as i64);
        for (name, value) in fields {
            writer.bulk(name.as_bytes());
            writer.reply(value);
        }
    }
}
