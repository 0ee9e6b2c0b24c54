//! Small lies, each told in a copy of a real record. A check that misses its lie proves nothing.

use crate::store::checks;
use crate::store::record::{Family, Operation, Reply};
use crate::store::traffic::{Access, Outcome, Tape, registers};
use std::collections::BTreeSet;

/// Changes a record, or gives `None` if it lacks the material.
type Forge = fn(&mut [Operation]) -> Option<()>;

/// Each lie, with the check that must catch it.
const ALL: [(&str, &str, Forge); 10] = [
    ("a stale read", "linearizability", stale_read),
    ("half of an MSET", "linearizability", |record| tear(record, "MSET")),
    ("half of a transaction", "linearizability", |record| tear(record, "MULTI")),
    ("a write in the middle of a transaction", "linearizability", invaded_transaction),
    ("a lost write", "durability", lost_write),
    ("a refused write that took effect", "durability", refused_write),
    ("an increment applied twice", "counting", repeated_increment),
    ("increments out of order", "counting", swapped_increments),
    ("money from nowhere", "conservation", minted_money),
    ("a read in doubt", "refusals", doubtful_read),
];

/// Changes the history of one key of a tape, which is in the order of sending.
type ForgeHistory = fn(&mut [Access]) -> Option<()>;

const ON_TAPE: [(&str, ForgeHistory); 3] = [
    ("a stale GET", stale_get),
    ("a SET that was lost by the end", lost_set),
    ("a refused SET that took effect", refused_set),
];

/// How many lies are told.
pub const COUNT: usize = ALL.len() + ON_TAPE.len();

/// The lies that went unnoticed, or could not be told.
pub fn unnoticed(record: &[Operation]) -> Vec<String> {
    let missed = |&(lie, name, forge): &(&str, &str, Forge)| {
        let mut forged = record.to_vec();
        let (_, check) = checks::ALL.iter().find(|(it, _)| *it == name).expect("it is a check");
        match forge(&mut forged) {
            None => Some(format!("forgery: the record has nothing from which to make {lie}")),
            Some(()) => check(&forged).is_ok().then(|| format!("forgery: {name} missed {lie}")),
        }
    };
    ALL.iter().filter_map(missed).collect()
}

/// The same for a tape that has been checked, and so sorted. Each lie is told on the hottest key,
/// and on the coldest that allows it, since those are judged in different ways.
pub fn unnoticed_on_tape(tape: &Tape) -> Vec<String> {
    let mut histories: Vec<_> = tape.accesses.chunk_by(|a, b| a.key == b.key).collect();
    histories.sort_by_key(|history| history.len());
    let missed = |&(lie, forge): &(&str, ForgeHistory)| {
        let mut forgeries = histories.iter().filter_map(|history| {
            let mut accesses = history.to_vec();
            forge(&mut accesses).map(|()| Tape { run: tape.run, accesses, ..Tape::default() })
        });
        let Some((coldest, hottest)) = forgeries.next().zip(forgeries.next_back()) else {
            return Some(format!("forgery: the tape has nothing from which to make {lie}"));
        };
        let passes = [coldest, hottest].iter_mut().any(|tape| registers::check(tape).is_ok());
        passes.then(|| format!("forgery: registers missed {lie}"))
    };
    ON_TAPE.iter().filter_map(missed).collect()
}

/// The place of the last GET or SET that was carried out, and had ended before `time`.
fn last_before(history: &[Access], is_write: bool, time: i64) -> Option<usize> {
    history
        .iter()
        .rposition(|it| it.is_write == is_write && it.outcome == Outcome::Done && it.ended < time)
}

fn stale_get(history: &mut [Access]) -> Option<()> {
    let read = last_before(history, false, history.last()?.sent)?;
    overwritten_before(history, read).map(|stamp| history[read].stamp = stamp)
}

fn lost_set(history: &mut [Access]) -> Option<()> {
    let read_back = history.len() - 1;
    overwritten_before(history, read_back).map(|stamp| history[read_back].stamp = stamp)
}

/// A value that was certainly gone before a read was sent.
fn overwritten_before(history: &[Access], read: usize) -> Option<u64> {
    let newer = last_before(history, true, history[read].sent)?;
    Some(history[last_before(history, true, history[newer].sent)?].stamp)
}

fn refused_set(history: &mut [Access]) -> Option<()> {
    let seen = history[last_before(history, false, i64::MAX)?].stamp;
    history.iter_mut().find(|it| it.is_write && it.stamp == seen)?.outcome = Outcome::Refused;
    Some(())
}

/// The operations of one kind that were carried out.
fn done<'a>(
    record: &'a mut [Operation],
    family: Family,
    verb: &'a str,
) -> impl DoubleEndedIterator<Item = &'a mut Operation> {
    let is_wanted = move |it: &Operation| it.family() == family && it.verb() == verb;
    record.iter_mut().filter(move |it| is_wanted(it) && it.answer().is_some())
}

/// A read gets a value that was overwritten before it was sent.
fn stale_read(record: &mut [Operation]) -> Option<()> {
    let writes: Vec<_> = done(record, Family::Cell, "MSET").map(|write| write.clone()).collect();
    done(record, Family::Cell, "GET").find_map(|read| {
        let last_before =
            |time| writes.iter().rfind(|it| it.key() == read.key() && it.ended < time);
        let overwritten = last_before(last_before(read.sent)?.sent)?;
        read.reply = Some(Reply::Bulk(Some(overwritten.words[2].clone())));
        Some(())
    })
}

/// A write that ends by setting `b` is made to carry another value than a read saw it leave there.
fn tear(record: &mut [Operation], verb: &str) -> Option<()> {
    let seen = done(record, Family::Cell, "MGET").filter_map(|read| {
        let [(_, a), (_, b)] = [read.values().next()?, read.values().nth(1)?];
        a.filter(|_| a == b).map(String::from)
    });
    let seen: BTreeSet<String> = seen.collect();
    let mut last_words = done(record, Family::Cell, verb).filter_map(|it| it.words.last_mut());
    *last_words.find(|value| seen.contains(*value))? = "another".into();
    Some(())
}

/// A transaction reads a number that it has just added to, and finds one more.
fn invaded_transaction(record: &mut [Operation]) -> Option<()> {
    done(record, Family::Cell, "MULTI").find_map(|transaction| {
        let Reply::Bulk(Some(number)) = parts(transaction)?.last_mut()? else { return None };
        add_one(number)
    })
}

fn lost_write(record: &mut [Operation]) -> Option<()> {
    let key = done(record, Family::Receipt, "SET").next_back()?.key().to_string();
    done(record, Family::Receipt, "MGET").find_map(|read| {
        let place = read.words[1..].iter().position(|word| *word == key)?;
        parts(read)?[place] = Reply::Bulk(None);
        Some(())
    })
}

fn refused_write(record: &mut [Operation]) -> Option<()> {
    done(record, Family::Receipt, "SET").next()?.reply = Some(Reply::Error("UNAVAILABLE".into()));
    Some(())
}

/// Every later reply agrees with the lie, as it would if the store had done this.
fn repeated_increment(record: &mut [Operation]) -> Option<()> {
    let key = certain_tally(record)?;
    for operation in record.iter_mut().filter(|operation| operation.key() == key) {
        match &mut operation.reply {
            Some(Reply::Integer(count)) => *count += 1,
            Some(Reply::Bulk(Some(count))) => add_one(count)?,
            _ => {}
        }
    }
    Some(())
}

fn swapped_increments(record: &mut [Operation]) -> Option<()> {
    let key = certain_tally(record)?;
    let mut increments = done(record, Family::Tally, "INCR").filter(|it| it.key() == key);
    std::mem::swap(&mut increments.next()?.reply, &mut increments.next()?.reply);
    Some(())
}

/// A tally whose first two increments were acknowledged, so that no doubt can excuse a lie.
fn certain_tally(record: &[Operation]) -> Option<String> {
    let increments = || record.iter().filter(|it| it.family() == Family::Tally && !it.is_read());
    let is_certain = |key: &&str| {
        let first_two = increments().filter(|it| it.key() == *key).take(2);
        first_two.filter_map(Operation::answer).count() == 2
    };
    increments().map(Operation::key).find(is_certain).map(String::from)
}

fn minted_money(record: &mut [Operation]) -> Option<()> {
    let read = done(record, Family::Account, "MGET").next_back()?;
    let Reply::Bulk(Some(balance)) = parts(read)?.first_mut()? else { return None };
    add_one(balance)
}

fn doubtful_read(record: &mut [Operation]) -> Option<()> {
    done(record, Family::Cell, "GET").next()?.reply = Some(Reply::Error("UNKNOWN".into()));
    Some(())
}

fn parts(read: &mut Operation) -> Option<&mut Vec<Reply>> {
    if let Some(Reply::Array(parts)) = &mut read.reply { Some(parts) } else { None }
}

fn add_one(number: &mut String) -> Option<()> {
    *number = (number.parse::<i64>().ok()? + 1).to_string();
    Some(())
}
