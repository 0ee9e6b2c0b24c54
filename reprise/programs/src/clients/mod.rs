//! The ready-made clients, which the search can steer. See journal/ready-made-clients.md.
//!
//! The kit's clients of registers choose and check the operations. Each file here has one protocol.

mod http;
mod mysql;
mod postgresql;
mod redis;
mod sql;

pub use http::HttpClients;
pub use redis::{RedisClients, describe as describe_redis};
pub use sql::SqlClients;

use crate::loaded::loaded;
use crate::pack::trial;
use reprise::Setup;
use reprise::registers::{OPERATIONS, Op, RegisterClients, Reply, Value};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The setting that has the clients read recent writes back through each restarted node.
pub const READ_BACK: &str = "read_after_restarts";

/// Stands for a reply that no client wrote, which the checker then cannot explain.
const GARBAGE: Value = Value::MAX;
/// An error quotes so many characters of a reply.
const QUOTED_MAX: usize = 300;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReadyMade {
    Redis(RedisClients),
    Http(Box<HttpClients>),
    Sql(SqlClients),
}

/// What the trial run has heard in answer to the user's templates.
#[derive(Clone, Debug, Default)]
pub struct Answers {
    /// For each template, its latest failure, unless it has ever worked.
    failures: BTreeMap<String, Option<String>>,
}

impl ReadyMade {
    /// The name of its table.
    pub fn name(&self) -> &'static str {
        match self {
            ReadyMade::Redis(_) => "redis",
            ReadyMade::Http(_) => "http",
            ReadyMade::Sql(_) => "sql",
        }
    }

    pub fn has_templates(&self) -> bool {
        !matches!(self, ReadyMade::Redis(_))
    }

    pub fn port(&self) -> u16 {
        match self {
            ReadyMade::Redis(redis) => redis.port,
            ReadyMade::Http(http) => http.port,
            ReadyMade::Sql(sql) => sql.port(),
        }
    }

    /// How many nodes they use, from the first, if not all.
    pub fn nodes(&self) -> Option<u8> {
        match self {
            ReadyMade::Redis(redis) => redis.nodes,
            ReadyMade::Http(http) => http.nodes,
            ReadyMade::Sql(sql) => sql.nodes,
        }
    }

    fn value_bytes(&self) -> usize {
        match self {
            ReadyMade::Redis(redis) => redis.value_bytes,
            ReadyMade::Http(http) => http.value_bytes,
            ReadyMade::Sql(sql) => sql.value_bytes,
        }
    }

    pub fn operations(&self) -> &'static [&'static str] {
        let swaps = match self {
            ReadyMade::Redis(redis) => redis.swap.is_some(),
            ReadyMade::Http(http) => http.swap.is_some(),
            ReadyMade::Sql(sql) => sql.swap.is_some(),
        };
        if swaps { OPERATIONS } else { &OPERATIONS[..2] }
    }

    /// Says what is wrong with the table, in a system of so many nodes.
    pub fn check(&self, nodes: usize) -> Result<(), String> {
        const VALUE_BYTES_MAX: usize = u16::MAX as usize;
        let problem = match self {
            _ if self.nodes().is_some_and(|count| !(1..=nodes).contains(&count.into())) => {
                Err(format!("nodes must be from 1 to {nodes}"))
            }
            _ if self.value_bytes() > VALUE_BYTES_MAX => {
                Err(format!("value_bytes can be {VALUE_BYTES_MAX} at most"))
            }
            ReadyMade::Redis(_) => Ok(()),
            ReadyMade::Http(http) => http.check(),
            ReadyMade::Sql(sql) => sql.check(),
        };
        problem.map_err(|problem| format!("{}.{problem}", self.name()))
    }

    pub fn start(&self, setup: &Setup<'_>) -> RegisterClients {
        let clients =
            RegisterClients::new(setup, self.nodes().unwrap_or(loaded().description.nodes));
        let clients =
            if setup.settings[READ_BACK] > 0 { clients.reading_after_restarts() } else { clients };
        match self {
            ReadyMade::Redis(_) => {
                clients.speaking(redis::encode, redis::parse).with_outputs(redis::output_of)
            }
            ReadyMade::Http(_) => {
                clients.speaking_in_sessions(Vec::new(), http::encode, http::parse)
            }
            ReadyMade::Sql(sql) => {
                clients.speaking_in_sessions(sql.login(), sql::encode, sql::parse)
            }
        }
    }
}

fn described() -> &'static ReadyMade {
    loaded().description.ready_made.as_ref().expect("only ready-made clients speak a protocol")
}

/// Zero, which a register holds at first, is a missing key.
fn text_of(value: Value) -> String {
    if value == 0 { String::new() } else { format!("{value:.<0$}", described().value_bytes()) }
}

/// The value that has exactly this text.
fn value_of(bytes: &[u8]) -> Value {
    let text = String::from_utf8_lossy(bytes);
    let value = text.trim_end_matches('.').parse().ok();
    value.filter(|&value| text_of(value) == text).unwrap_or(GARBAGE)
}

/// Puts an operation's key and values in a template, each as `encode` makes it.
fn fill(template: &str, op: Op, encode: impl Fn(String) -> String) -> String {
    let text = template.replace("{key}", &encode(op.key().to_string()));
    let (expected, value) = match op {
        Op::Read { .. } => return text,
        Op::Write { value, .. } => (0, value),
        Op::Swap { expected, value, .. } => (expected, value),
    };
    // A number is as valid in a query as any other value, and no key holds this one.
    let expected = if expected == 0 { "0".into() } else { text_of(expected) };
    text.replace("{expected}", &encode(expected)).replace("{value}", &encode(text_of(value)))
}

/// Checks that the templates of a read, a write and perhaps a swap have just their own placeholders.
fn check_placeholders(templates: [Option<String>; 3]) -> Result<(), String> {
    const PLACEHOLDERS: [&str; 3] = ["{key}", "{value}", "{expected}"];
    for (place, (name, template)) in OPERATIONS.iter().zip(templates).enumerate() {
        let Some(template) = template else { continue };
        let (needed, others) = PLACEHOLDERS.split_at(place + 1);
        if let Some(missing) = needed.iter().find(|word| !template.contains(**word)) {
            return Err(format!("{name} must contain {missing}"));
        } else if let Some(extra) = others.iter().find(|word| template.contains(**word)) {
            return Err(format!("{name} has no {extra}"));
        }
    }
    Ok(())
}

/// Tells a trial run whether a template has done what it is for, and what the server said.
fn note_answer(template: &str, has_worked: bool, said: impl FnOnce() -> String) {
    trial::note(|trial| {
        let failure = trial.answers.failures.entry(template.into()).or_insert(Some(String::new()));
        if failure.is_some() {
            *failure = (!has_worked).then(|| said().chars().take(QUOTED_MAX).collect());
        }
    });
}

/// The same for an operation. A read has worked only if it has found what some client wrote.
fn note_reply(op: Op, reply: Option<Reply>, said: impl FnOnce() -> String) {
    let (name, has_worked) = match (op, reply) {
        // No key holds that, so such a swap cannot succeed.
        (Op::Swap { expected: 0, .. }, _) => return,
        (Op::Swap { .. }, _) => {
            ("swap", matches!(reply, Some(Reply::Done(value)) if value != GARBAGE))
        }
        (Op::Write { .. }, _) => ("write", matches!(reply, Some(Reply::Done(_)))),
        (Op::Read { .. }, _) => {
            ("read", matches!(reply, Some(Reply::Done(value @ 1..)) if value != GARBAGE))
        }
    };
    note_answer(name, has_worked, said);
}

impl Answers {
    /// A template that never works without faults is wrong, and the server is not to blame for it.
    pub fn check(&self) -> Result<(), String> {
        // What is never written cannot be read or swapped.
        let failures = self.failures.iter().filter_map(|(name, said)| Some((name, said.as_ref()?)));
        let cause = failures.min_by_key(|(name, _)| {
            ["write", "read", "swap"].iter().position(|known| known == name)
        });
        let Some((template, said)) = cause else { return Ok(()) };
        let table = described().name();
        Err(format!(
            "`{template}` in [{table}] never worked in a run without faults. Its last answer was: {said:?}"
        ))
    }
}
