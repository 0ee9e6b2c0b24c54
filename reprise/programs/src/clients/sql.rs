//! SQL statements that the user's templates give, in sessions that are used again.
//!
//! A session's login and first statements are sent at once, so the server must ask for no password.

use super::{
    GARBAGE, ReadyMade, check_placeholders, fill, mysql, note_answer, note_reply, postgresql,
    value_of,
};
use reprise::registers::{Heard, Op, Parsed, Reply, Request};
use serde::{Deserialize, Serialize};

/// The `[sql]` table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SqlClients {
    protocol: Protocol,
    port: Option<u16>,
    pub nodes: Option<u8>,
    #[serde(default)]
    pub value_bytes: usize,
    user: String,
    database: Option<String>,
    /// Statements with which each session begins. They may fail, as on a replica.
    #[serde(default)]
    on_connect: Vec<String>,
    read: String,
    write: String,
    pub swap: Option<String>,
    /// The SQLSTATEs of the errors that mean that a template had no effect.
    #[serde(default = "usual_refusals")]
    refusals: Vec<String>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Protocol {
    Postgresql,
    Mysql,
}

/// A failure to serialise, a deadlock, and a server that only reads.
fn usual_refusals() -> Vec<String> {
    ["40001", "40P01", "25006"].map(String::from).into()
}

/// A server's whole answer to a login or to a query.
#[derive(Debug, Default, PartialEq)]
pub struct Answer {
    /// The first column of each row. A null is empty.
    pub rows: Vec<Vec<u8>>,
    pub has_changed_rows: bool,
    pub error: Option<ServerError>,
    /// Whether the session is known to be outside a transaction, and to await a query.
    pub is_idle: bool,
}

#[derive(Debug, Default, PartialEq)]
pub struct ServerError {
    pub state: String,
    pub message: String,
}

impl Answer {
    /// Stands for bytes after which the session cannot go on.
    pub fn unusable(message: &str) -> Answer {
        let error = ServerError { state: String::new(), message: message.into() };
        Answer { error: Some(error), ..Answer::default() }
    }

    fn describe(&self) -> String {
        match &self.error {
            Some(ServerError { state, message }) => format!("{state} {message}").trim().into(),
            None if !self.is_idle => "a transaction that is still open".into(),
            None => {
                let rows = Vec::from_iter(self.rows.iter().map(|row| String::from_utf8_lossy(row)));
                format!("the rows [{}], and no change", rows.join(", "))
            }
        }
    }
}

impl SqlClients {
    pub fn port(&self) -> u16 {
        self.port.unwrap_or(match self.protocol {
            Protocol::Postgresql => 5432,
            Protocol::Mysql => 3306,
        })
    }

    pub fn check(&self) -> Result<(), String> {
        let texts = [&self.user, &self.read, &self.write].into_iter().chain(&self.on_connect);
        if texts.chain(&self.database).chain(&self.swap).any(|text| text.contains('\0')) {
            return Err("* cannot contain a zero byte".into());
        }
        let write = self.write.trim_start().to_lowercase();
        if write.starts_with("update ") && !write.contains("insert ") {
            return Err(
                "write must also insert a row that is missing, or it would seem to be lost".into(),
            );
        }
        check_placeholders([Some(self.read.clone()), Some(self.write.clone()), self.swap.clone()])
    }

    pub fn login(&self) -> Vec<u8> {
        let mut bytes = match self.protocol {
            Protocol::Postgresql => postgresql::login(&self.user, self.database.as_deref()),
            Protocol::Mysql => mysql::login(&self.user, self.database.as_deref()),
        };
        bytes.extend(self.on_connect.iter().flat_map(|statement| self.query(statement)));
        bytes
    }

    fn query(&self, text: &str) -> Vec<u8> {
        match self.protocol {
            Protocol::Postgresql => postgresql::query(text),
            Protocol::Mysql => mysql::query(text),
        }
    }

    /// `None` until all of it has come.
    fn take_answer(&self, bytes: &mut &[u8], is_login: bool) -> Option<Answer> {
        match self.protocol {
            Protocol::Postgresql => postgresql::take_answer(bytes),
            Protocol::Mysql if is_login => mysql::take_login(bytes),
            Protocol::Mysql => mysql::take_answer(bytes),
        }
    }

    fn read_reply(
        &self,
        op: Op,
        Heard { mut bytes, follows_login, .. }: Heard<'_>,
    ) -> Option<Parsed<Reply>> {
        let refused = Reply::Refused { leader: None };
        if follows_login {
            let login = self.take_answer(&mut bytes, true)?;
            note_answer("user", login.error.is_none(), || login.describe());
            if login.error.is_some() {
                return Some(Parsed::Last(Some(refused)));
            }
            for (place, _) in self.on_connect.iter().enumerate() {
                let answer = self.take_answer(&mut bytes, false)?;
                let has_worked = answer.error.is_none() && answer.is_idle;
                note_answer(&format!("on_connect[{place}]"), has_worked, || answer.describe());
            }
        }
        let answer = self.take_answer(&mut bytes, false)?;
        let reply = match (&answer.error, op, &answer.rows[..]) {
            (Some(error), ..) => self.refusals.contains(&error.state).then_some(refused),
            _ if !answer.is_idle => None,
            (None, Op::Write { .. }, _) => Some(Reply::Done(0)),
            (None, Op::Swap { expected, .. }, _) if answer.has_changed_rows => {
                Some(Reply::Done(expected))
            }
            (None, Op::Swap { .. }, _) => Some(refused),
            (None, Op::Read { .. }, []) => Some(Reply::Done(0)),
            (None, Op::Read { .. }, [row]) => {
                Some(Reply::Done(if row.is_empty() { 0 } else { value_of(row) }))
            }
            (None, Op::Read { .. }, _) => Some(Reply::Done(GARBAGE)),
        };
        note_reply(op, reply, || answer.describe());
        // A new session repeats the first statements, which may be what an error calls for.
        let is_ready = answer.is_idle && answer.error.is_none() && bytes.is_empty();
        Some(if is_ready { Parsed::Ready(reply) } else { Parsed::Last(reply) })
    }
}

fn options() -> &'static SqlClients {
    let ReadyMade::Sql(options) = super::described() else { unreachable!("they speak SQL") };
    options
}

pub fn encode(Request { op, .. }: &Request) -> Vec<u8> {
    let template = match op {
        Op::Read { .. } => &options().read,
        Op::Write { .. } => &options().write,
        Op::Swap { .. } => options().swap.as_ref().expect("only then are there swaps"),
    };
    options().query(&fill(template, *op, std::convert::identity))
}

pub fn parse(op: Op, heard: Heard<'_>) -> Parsed<Reply> {
    options().read_reply(op, heard).unwrap_or(Parsed::Incomplete)
}
