//! Porcupine's search for one order of each group's operations that explains every reply. The
//! model is written from the commands' documentation.

use super::of;
use crate::store::record::{Family, Operation, Reply};
use std::collections::BTreeMap;
use std::marker::PhantomData;

pub fn check(record: &[Operation]) -> Result<(), String> {
    let mut groups = BTreeMap::<&str, Vec<&Operation>>::new();
    // A refused write is left out, so any trace of it is inexplicable.
    for operation in of(Family::Cell, record).filter(|it| it.answer().is_some() || it.is_in_doubt())
    {
        groups.entry(operation.group()).or_default().push(operation);
    }
    match groups.values().find(|group| !is_explicable(group, i64::MAX)) {
        Some(group) => Err(format!("no order explains why {}", first_inexplicable(group))),
        None => Ok(()),
    }
}

/// Whether the replies up to time `until` can be explained.
fn is_explicable(group: &[&Operation], until: i64) -> bool {
    let history = group.iter().filter(|it| it.sent <= until).filter_map(|operation| {
        let answer = operation.answer().filter(|_| operation.ended <= until);
        (answer.is_some() || !operation.is_read()).then(|| porcupine_rs::Operation::<Group> {
            client_id: None,
            call_time: operation.sent,
            return_time: answer.map_or(i64::MAX, |_| operation.ended),
            op: (operation.words.iter().map(String::as_str).collect(), answer),
            metadata: None,
        })
    });
    porcupine_rs::check_operations(&history.collect::<Vec<_>>())
}

fn first_inexplicable<'a>(group: &[&'a Operation]) -> &'a Operation {
    let mut answered: Vec<_> = group.iter().filter(|it| it.answer().is_some()).collect();
    answered.sort_by_key(|operation| operation.ended);
    answered[answered.partition_point(|operation| is_explicable(group, operation.ended))]
}

#[derive(Clone, Debug)]
struct Group<'a>(PhantomData<&'a ()>);

type Keys<'a> = BTreeMap<&'a str, String>;

impl<'a> porcupine_rs::Model for Group<'a> {
    type State = Keys<'a>;
    /// A command, and its reply unless it is in doubt.
    type Op = (Vec<&'a str>, Option<&'a Reply>);
    type Metadata = ();

    fn init() -> Keys<'a> {
        Keys::new()
    }

    fn step(keys: &Keys<'a>, (words, seen): &Self::Op) -> (bool, Keys<'a>) {
        let mut keys = keys.clone();
        let expected = execute(&mut keys, words);
        (seen.is_none_or(|seen| Some(seen) == expected.as_ref()), keys)
    }
}

/// `None` for what the clients never send.
fn execute<'a>(keys: &mut Keys<'a>, words: &[&'a str]) -> Option<Reply> {
    let get = |key: &str| Reply::Bulk(keys.get(key).cloned());
    Some(match *words {
        ["MULTI", ref body @ ..] => {
            let commands = body.split(|&word| word == ";");
            Reply::Array(commands.map(|command| execute(keys, command)).collect::<Option<_>>()?)
        }
        ["GET", key] => get(key),
        ["MGET", ref names @ ..] => Reply::Array(names.iter().map(|key| get(key)).collect()),
        ["SET", key, _, "NX"] if keys.contains_key(key) => Reply::Bulk(None),
        ["SET", key, _, "XX"] if !keys.contains_key(key) => Reply::Bulk(None),
        ["SET", key, _, "IFEQ", old] if keys.get(key).is_none_or(|it| it != old) => {
            Reply::Bulk(None)
        }
        ["SET", key, value, ..] => {
            keys.insert(key, value.into());
            Reply::Status("OK".into())
        }
        ["MSET", ref pairs @ ..] => {
            keys.extend(pairs.as_chunks().0.iter().map(|&[key, value]| (key, value.into())));
            Reply::Status("OK".into())
        }
        ["DEL", key] => Reply::Integer(keys.remove(key).is_some().into()),
        ["INCR", key] => Reply::Integer(add(keys, key, 1)?),
        ["INCRBY", key, amount] => Reply::Integer(add(keys, key, amount.parse().ok()?)?),
        // The clients never repeat an ID.
        ["TRANSFER", from, to, amount, "ID", _] => {
            let amount: i64 = amount.parse().ok()?;
            let has_funds = number(keys, from)? >= amount;
            if has_funds {
                add(keys, from, -amount)?;
                add(keys, to, amount)?;
            }
            Reply::Integer(has_funds.into())
        }
        _ => return None,
    })
}

fn number(keys: &Keys<'_>, key: &str) -> Option<i64> {
    keys.get(key).map_or(Some(0), |value| value.parse().ok())
}

fn add<'a>(keys: &mut Keys<'a>, key: &'a str, amount: i64) -> Option<i64> {
    let sum = number(keys, key)?.checked_add(amount)?;
    keys.insert(key, sum.to_string());
    Some(sum)
}
