//! The meaning of each command.

use super::{Command, Condition, Key, Reply, Value};
use reprise::linearizability::{Access, Cells, Leaves, Model};

/// An ID's cell holds four times the amount, plus the place of its first reply in this list.
const TRANSFER_REPLIES: [Reply; 4] =
    [Reply::Integer(0), Reply::Integer(1), Reply::NotAnInteger, Reply::Overflow];

/// A transaction's ID's cell holds this many times its first reply, plus the amount modulo this.
/// Clients keep their amounts closer together, and their counters far from overflow.
const AMOUNTS: i64 = 1 << 12;

/// A single machine that carries out one command at a time.
#[derive(Clone, Copy, Debug)]
pub struct KeyValue;

impl Model for KeyValue {
    type Input = Command;
    type Output = Reply;
    type Value = Value;

    fn initial(&self) -> Value {
        Value::Nil
    }

    fn apply(&self, cells: &mut Cells<Value>, command: &Command) -> Reply {
        let get = |key: &Key| *cells.get(key.0);
        match *command {
            Command::Get(key) => Reply::Value(get(&key)),
            Command::GetMany(keys) => Reply::Values(keys.iter().map(get).collect()),
            Command::Exists(keys) => {
                Reply::Integer(keys.iter().filter(|key| get(key) != Value::Nil).count() as i64)
            }
            Command::Set(key, value, condition) => {
                let allowed = match condition {
                    Condition::Always => true,
                    Condition::Present => get(&key) != Value::Nil,
                    Condition::Holds(old) => get(&key) == old,
                };
                if !allowed {
                    return Reply::Value(Value::Nil);
                }
                cells.set(key.0, value);
                Reply::Ok
            }
            Command::SetMany(keys, value) => {
                keys.distinct().for_each(|(nth, key)| cells.set(key.0, value.for_key(nth)));
                Reply::Ok
            }
            Command::Delete(keys) => {
                let present = keys.distinct().filter(|(_, key)| get(key) != Value::Nil).count();
                keys.iter().for_each(|key| cells.set(key.0, Value::Nil));
                Reply::Integer(present as i64)
            }
            Command::Add(key, amount) => {
                let Some(old) = get(&key).number() else { return Reply::NotAnInteger };
                let Some(new) = old.checked_add(amount) else { return Reply::Overflow };
                cells.set(key.0, Value::Integer(new));
                Reply::Integer(new)
            }
            Command::AddOnce(key, amount, id) => match get(&id.key()) {
                Value::Integer(first) if (first - amount) % AMOUNTS == 0 => {
                    Reply::Integer(first.div_euclid(AMOUNTS))
                }
                Value::Nil => {
                    let new = get(&key).number().expect("a counter holds a number") + amount;
                    cells.set(key.0, Value::Integer(new));
                    cells.set(
                        id.key().0,
                        Value::Integer(new * AMOUNTS + amount.rem_euclid(AMOUNTS)),
                    );
                    Reply::Integer(new)
                }
                _ => Reply::IdReused,
            },
            Command::Transfer(from, to, amount, None) => transfer(cells, from, to, amount),
            Command::Transfer(from, to, amount, Some(id)) => match get(&id.key()) {
                Value::Integer(first) if first / 4 == amount => {
                    TRANSFER_REPLIES[first as usize % 4].clone()
                }
                Value::Nil => {
                    let reply = transfer(cells, from, to, amount);
                    let kind = TRANSFER_REPLIES.iter().position(|known| *known == reply);
                    let kind = kind.expect("a transfer has no other reply") as i64;
                    cells.set(id.key().0, Value::Integer(amount * 4 + kind));
                    reply
                }
                _ => Reply::IdReused,
            },
        }
    }

    fn accesses(
        &self,
        command: &Command,
        reply: Option<&Reply>,
        visit: &mut dyn FnMut(Access<Value>),
    ) {
        for (nth, key) in command.keys().distinct() {
            visit(Access {
                key: key.0,
                finds: reply.and_then(|reply| finds(command, reply, nth)),
                leaves: leaves(command, reply, nth),
            });
        }
        if let Some((id, _)) = command.id() {
            visit(Access { key: id.key().0, finds: None, leaves: Leaves::Anything });
        }
    }
}

fn transfer(cells: &mut Cells<Value>, from: Key, to: Key, amount: i64) -> Reply {
    let (Some(funds), Some(held)) = (cells.get(from.0).number(), cells.get(to.0).number()) else {
        return Reply::NotAnInteger;
    };
    if funds < amount {
        return Reply::Integer(0);
    }
    if from != to {
        let Some(total) = held.checked_add(amount) else { return Reply::Overflow };
        cells.set(from.0, Value::Integer(funds - amount));
        cells.set(to.0, Value::Integer(total));
    }
    Reply::Integer(1)
}

/// What the command's `nth` key must have held.
fn finds(command: &Command, reply: &Reply, nth: usize) -> Option<Value> {
    match (command, reply) {
        (Command::Get(_), Reply::Value(value)) => Some(*value),
        (Command::GetMany(_), Reply::Values(values)) => values.get(nth).copied(),
        (Command::Exists(_) | Command::Delete(_), Reply::Integer(0)) => Some(Value::Nil),
        (Command::Set(_, _, Condition::Holds(old)), Reply::Ok) => Some(*old),
        (Command::Set(_, _, Condition::Present), Reply::Value(_)) => Some(Value::Nil),
        // Zero may have been nil.
        (Command::Add(_, amount), Reply::Integer(new)) => {
            new.checked_sub(*amount).filter(|&old| old != 0).map(Value::Integer)
        }
        _ => None,
    }
}

/// What the command leaves in its `nth` key. Every write must be listed, since the last arm says
/// that nothing changed.
fn leaves(command: &Command, reply: Option<&Reply>, nth: usize) -> Leaves<Value> {
    match (command, reply) {
        (Command::Set(_, value, _) | Command::SetMany(_, value), None | Some(Reply::Ok)) => {
            Leaves::Value(value.for_key(nth))
        }
        (Command::Delete(_), None | Some(Reply::Integer(1..))) => Leaves::Value(Value::Nil),
        (Command::Add(..), Some(Reply::Integer(new))) => Leaves::Value(Value::Integer(*new)),
        (Command::Add(..), None)
        | (Command::AddOnce(..), None | Some(Reply::Integer(_)))
        | (Command::Transfer(..), None | Some(Reply::Integer(1))) => Leaves::Anything,
        _ => Leaves::Unchanged,
    }
}
