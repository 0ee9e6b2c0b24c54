//! A proof from the nodes' logs that a refused write took effect.
//!
//! Among dozens of increments of unknown outcome, some add up to nearly any amount, so replies alone
//! may never settle this. The store says which entries it executed, and their synced bytes must hold
//! a command more often than clients had sent it without being refused.

use super::durability::{Context, Durability};
use super::linearizability::PROPERTY;
use crate::model::{KeyValue, Value};
use crate::record::{Hint, Record};
use reprise::linearizability::{Cells, Model, OpId, Outcome, Symptom};
use reprise::plan::Violation;
use std::collections::BTreeSet;

pub fn check(durability: &mut Durability, context: &Context<'_>) -> Result<(), Violation> {
    let (record, history) = (context.record, &context.record.history);
    let is_refused = |op| *history.outcome(op) == Outcome::Refused;
    let effects = record.effects();
    for op in changes(record).filter(|&op| is_refused(op)) {
        let Some(index) = durability.executed_at(context, op) else { continue };
        let logged = record.logged(op);
        let executed = |op: OpId| effects[op.0 as usize].iter().map(|effect| effect.at).max();
        let (mut places, mut sent) = (BTreeSet::new(), 0);
        for other in history.ids().filter(|&it| Some(record.details(it).called.at) <= executed(op))
        {
            let (command, details) = (history.input(other), record.details(other));
            if !is_refused(other) {
                sent += match details.is_transaction {
                    true => command.parts().iter().filter(|&&part| part == logged).count(),
                    false => usize::from(*command == logged),
                };
            }
            if record.logged(other) == logged
                && executed(other) <= executed(op)
                && durability.executed_at(context, other).is_some()
            {
                places.extend(details.hint.map(Hint::order));
            }
        }
        if places.len() > sent {
            let command = history.input(op);
            let summary =
                format!("{command} was refused, but was committed and executed as #{index}");
            let symptom = Symptom::RefusedWriteApplied.to_string();
            let at = record.details(op).ended.map(|ended| ended.at);
            let broken = Violation { at, ..Violation::new(PROPERTY.0, &symptom, summary) };
            return Err(record.cite(&[op], broken));
        }
    }
    Ok(())
}

/// The operations that change a value, in the order in which the store says that it executed them.
fn changes(record: &Record) -> impl Iterator<Item = OpId> {
    let hinted = record.history.ids().filter_map(|op| Some((record.details(op).hint?.order(), op)));
    let mut order = Vec::from_iter(hinted);
    order.sort_unstable();
    let mut cells = Cells::new(Value::Nil);
    order.into_iter().map(|(_, op)| op).filter(move |&op| {
        let (command, mut before) = (record.history.input(op), Vec::new());
        KeyValue.accesses(command, None, &mut |it| before.push((it.key, *cells.get(it.key))));
        KeyValue.apply(&mut cells, command);
        before.iter().any(|(key, old)| cells.get(*key) != old)
    })
}
