//! Verifies that each command gets at most one reply, in the Redis protocol, of a shape that the
//! command allows, and with no value that a client could not have written. Also that a node's
//! status gives its own number, and a role that fits the chain that it gives; that at rest it is
//! true, and recovery cannot be forced; and that nothing is done for a client without the password.
//!
//! It does not check whether a reply is the right one, and the wording after an error's first word.

use super::Chains;
use crate::describe;
use crate::model::{Command, Reply, Value};
use crate::record::{Record, queues_id};
use crate::workload::resp::{Frame, Frames};
use chainkv_core::ReadMode;
use reprise::linearizability::{OpId, Outcome};
use reprise::plan::Violation;
use reprise::{Inspector, NodeId};

pub const PROPERTY: (&str, &str) = ("replies", "Each command gets one well-formed reply.");

const NOBODY_WROTE: &str = "value that nobody wrote";
const WRONG_SHAPE: &str = "reply of the wrong shape";
const MALFORMED: &str = "malformed reply";

const NOT_AN_INTEGER: &[u8] = b"ERR value is not an integer or out of range";
const OVERFLOW: &[u8] = b"ERR increment or decrement would overflow";
const ID_REUSED: &[u8] = b"ERR the ID was already used for a different transfer or transaction";

/// What a reply means for the operation whose turn it is.
pub fn interpret(record: &Record, op: OpId, frame: Frame<'_>) -> Result<Outcome<Reply>, Violation> {
    use Command::{Add, AddOnce, Delete, Exists, Get, GetMany, Set, SetMany, Transfer};
    let (command, details) = (record.history.input(op), record.details(op));
    let broken = |symptom| {
        let summary =
            format!("{} answered {command} with {}", details.node, describe::frame(frame));
        record.cite(&[op], Violation::new(PROPERTY.0, symptom, summary))
    };
    let value = |frame: Frame<'_>| frame.value().ok_or_else(|| broken(NOBODY_WROTE));
    let frame = match (command, frame) {
        (AddOnce(..) | Transfer(..), Frame::Array(parts)) if details.is_transaction => {
            first_part(command, queues_id(details.client), parts)
                .ok_or_else(|| broken(WRONG_SHAPE))?
        }
        (_, Frame::Integer(_)) if details.is_transaction => return Err(broken(WRONG_SHAPE)),
        _ => frame,
    };
    Ok(Outcome::Returned(match (command, frame) {
        (Get(_), Frame::Bulk(_) | Frame::Nil) => Reply::Value(value(frame)?),
        (GetMany(keys), Frame::Array(elements)) => {
            let values = elements.all().map(value).collect::<Result<Box<[_]>, _>>()?;
            if values.len() != keys.len() {
                return Err(broken(WRONG_SHAPE));
            }
            Reply::Values(values)
        }
        (Set(..) | SetMany(..), Frame::Status(b"OK")) if !details.is_transaction => Reply::Ok,
        (SetMany(keys, _), Frame::Array(parts))
            if details.is_transaction
                && parts.all().eq(keys.iter().map(|_| Frame::Status(b"OK"))) =>
        {
            Reply::Ok
        }
        (Set(..), Frame::Nil) => Reply::Value(Value::Nil),
        (Exists(_) | Delete(_) | Add(..) | AddOnce(..) | Transfer(..), Frame::Integer(number)) => {
            Reply::Integer(number)
        }
        (Add(..) | Transfer(..), Frame::Error(NOT_AN_INTEGER)) => Reply::NotAnInteger,
        (Add(..) | Transfer(..), Frame::Error(OVERFLOW)) => Reply::Overflow,
        (_, Frame::Error(ID_REUSED)) if command.id().is_some() => Reply::IdReused,
        (_, Frame::Error(text)) => {
            let wanted_lease = command.is_read() && details.mode == ReadMode::Lease;
            return match text.split(|&byte| byte == b' ').next() {
                Some(b"UNAVAILABLE") => Ok(Outcome::Refused),
                Some(b"NOLEASE") if wanted_lease => Ok(Outcome::Refused),
                Some(b"UNKNOWN") if !command.is_read() || details.is_transaction => {
                    Ok(Outcome::Unknown)
                }
                _ => Err(broken("unexpected error")),
            };
        }
        _ => return Err(broken(WRONG_SHAPE)),
    }))
}

/// The reply to the write in a transaction with an ID. Any reads after it must find its result.
fn first_part<'a>(command: &Command, is_id_queued: bool, parts: Frames<'a>) -> Option<Frame<'a>> {
    let mut parts = parts.all();
    if is_id_queued && parts.next()? != Frame::Status(b"OK") {
        return None;
    }
    let first = parts.next()?;
    let result =
        if let Frame::Integer(number) = first { Value::Integer(number) } else { Value::Nil };
    let reads = std::iter::repeat_n(Some(result), command.parts().len() - 1);
    parts.map(Frame::value).eq(reads).then_some(first)
}

/// An answer that the model cannot even express never enters the history, but no order of the
/// operations explains it. So it breaks `linearizability` too, which counts if only that is reported.
pub fn refile(world: &dyn Inspector, violation: Violation) -> Violation {
    let is_impossible = violation.property == PROPERTY.0
        && [NOBODY_WROTE, WRONG_SHAPE, MALFORMED].contains(&&*violation.symptom);
    if is_impossible && !world.reports(PROPERTY.0) {
        return Violation { property: super::linearizability::PROPERTY.0.into(), ..violation };
    }
    violation
}

/// Whether an error blames the lease, so that another node would do no better.
pub fn refuses_lease(frame: Frame<'_>) -> bool {
    matches!(frame, Frame::Error(text) if text.starts_with(b"NOLEASE"))
}

/// `field` gives the rest of the line, in a node's status, that begins with some text.
pub fn check_status<'a>(
    node: NodeId,
    field: impl Fn(&str) -> Option<&'a str>,
) -> Result<(), Violation> {
    let [number, role, chain] = ["node:", "role:", "chain:"].map(|it| field(it).unwrap_or(""));
    let (name, members) = (node.to_string(), chain.split('>').collect::<Vec<_>>());
    let fitting = match members.iter().position(|member| *member == name) {
        None => "non_member",
        Some(0) => "head",
        Some(place) if place + 1 == members.len() => "tail",
        Some(_) => "middle",
    };
    if role == fitting && number.parse() == Ok(node.0) {
        return Ok(());
    }
    let summary = format!("{node} says that it is node {number}, and {role} in the chain {chain}");
    let broken = Violation::new(PROPERTY.0, "status contradicts itself", summary);
    Err(Violation { nodes: vec![node], ..broken })
}

/// A line of a status that a member of a whole chain, at rest, should not give.
pub fn false_line(node: NodeId, chains: &Chains, status: &str) -> Option<String> {
    let (chain, _) = chains.current()?;
    let is_tail = chain.members.last()?.node == node;
    let field = |name: &str| status.lines().find_map(|it| it.strip_prefix(name)?.strip_prefix(':'));
    let truths = [
        ("chain", &*chain.to_string()),
        ("serving", "1"),
        ("voter", "1"),
        ("blank", "0"),
        ("lease", if is_tail { "1" } else { "0" }),
    ];
    let untrue = truths.iter().find(|&&(name, truth)| field(name) != Some(truth));
    let marks = ["log_base", "checkpoint", "applied", "committed", "last"];
    let indices = marks.map(|mark| field(&format!("{mark}_index"))?.parse::<u64>().ok());
    match untrue {
        Some((name, truth)) => {
            Some(format!("{name}:{} and not {truth}", field(name).unwrap_or("")))
        }
        None if indices[0].is_some() && indices.is_sorted() => None,
        None => Some(format!("that the indices of {marks:?} are {indices:?}")),
    }
}

/// A client that has yet to log in must get a reply that begins so.
pub fn check_login(node: NodeId, expected: &[u8], frame: Frame<'_>) -> Result<(), Violation> {
    if matches!(frame, Frame::Status(text) | Frame::Error(text) if text.starts_with(expected)) {
        return Ok(());
    }
    let (got, expected) = (describe::frame(frame), describe::text(expected));
    let summary = format!("{node} told a client that had not logged in {got}, and not {expected}");
    Err(Violation { nodes: vec![node], ..Violation::new(PROPERTY.0, "password ignored", summary) })
}

pub fn malformed(node: NodeId, bytes: &[u8]) -> Violation {
    let summary = format!("{node} sent {}, which is not the Redis protocol", describe::text(bytes));
    Violation { nodes: vec![node], ..Violation::new(PROPERTY.0, MALFORMED, summary) }
}

pub fn unasked(node: NodeId, bytes: &[u8]) -> Violation {
    let summary = format!("{node} sent {}, which answers no command", describe::stream(bytes));
    Violation { nodes: vec![node], ..Violation::new(PROPERTY.0, "reply to no command", summary) }
}
