//! Verifies that transfers neither make nor destroy money, and never overdraw: in every read of a
//! whole group of accounts, and on the disks at the end. Unlike linearizability, this is not
//! weakened by transfers of unknown outcome.
//!
//! It does not check which account holds the money.

use super::agreement::Contents;
use crate::model::{Command, Key, Reply, Space, Value};
use crate::record::Record;
use crate::workload::FUNDS;
use reprise::NodeId;
use reprise::linearizability::OpId;
use reprise::plan::Violation;
use std::collections::BTreeMap;

pub const PROPERTY: (&str, &str) =
    ("money", "Transfers keep the total of each group of accounts, and overdraw none.");

pub fn check_audit(record: &Record, op: OpId) -> Result<(), Violation> {
    match (record.history.input(op), record.reply(op)) {
        (Command::GetMany(keys), Some(Reply::Values(balances)))
            if keys[0].space() == Space::Account =>
        {
            check_group(keys[0], balances, "in an audit")
                .map_err(|broken| record.cite(&[op], broken))
        }
        _ => Ok(()),
    }
}

pub fn check_contents(node: NodeId, contents: &Contents) -> Result<(), Violation> {
    let mut groups = BTreeMap::<Key, Vec<Value>>::new();
    for (key, value) in contents {
        if let Some(key) = Key::parse(key).filter(|key| key.space() == Space::Account) {
            let balance = Value::parse(value).unwrap_or(Value::text(0, 0));
            groups.entry(key.group()[0]).or_default().push(balance);
        }
    }
    let checked = groups.iter().try_for_each(|(&first, held)| check_group(first, held, "on disk"));
    checked.map_err(|broken| Violation { nodes: vec![node], ..broken })
}

/// A group holds nothing at all until its one deposit.
fn check_group(first: Key, balances: &[Value], place: &str) -> Result<(), Violation> {
    let amounts = || balances.iter().map(|balance| balance.number().map_or(-1, i128::from));
    let total: i128 = amounts().sum();
    let symptom = match total - i128::from(FUNDS) {
        _ if amounts().any(|amount| amount < 0) => "account overdrawn",
        _ if balances.iter().all(|&balance| balance == Value::Nil) => return Ok(()),
        0 => return Ok(()),
        1.. => "money created",
        ..0 => "money destroyed",
    };
    let balances = Reply::Values(balances.into());
    let summary = format!(
        "{place}, {first}'s group of accounts holds {balances}: {total} in all, of {FUNDS}"
    );
    Err(Violation::new(PROPERTY.0, symptom, summary))
}
