//! Verifies that one order of all operations, consistent with real time and with each connection's
//! order, explains every reply. A write that got `UNKNOWN` takes effect before its connection's next
//! command that succeeds, or never. One whose connection broke may do so at any later time. Refused
//! ones must not.
//!
//! It does not check how long operations take, and whether the store's hints were right.

use super::ledger::{self, Proof};
use crate::model::KeyValue;
use crate::record::{Hint, Record};
use reprise::Inspector;
use reprise::linearizability::{
    Contradiction, DEFAULT_BUDGET, History, OpId, Symptom, Verdict, contradictions_behind,
    hinted_output,
};
use reprise::plan::Violation;

pub const PROPERTY: (&str, &str) = (
    "linearizability",
    "Every operation takes effect at one instant between its call and its reply.",
);

/// `history` is the record's, or a branch of it. It goes past the violations that the plan ignores.
pub fn check(
    world: &dyn Inspector,
    record: &Record,
    history: &History<KeyValue>,
) -> Result<(), Violation> {
    let proved = |it: &_| violation(record, history, it, "no order of the operations explains");
    let (first, found) = match reprise::linearizability::check(history, DEFAULT_BUDGET) {
        Verdict::Linearizable => return Ok(()),
        Verdict::Violated(found) => (proved(&found), found),
        Verdict::Undecided(found) => match ledger::refute(history) {
            Some(proof) => (refuted(record, &found, proof), found),
            None => return Err(undecided(record, history, &found)),
        },
    };
    world.reported(Err(first))?;
    if !world.reports(PROPERTY.0) {
        return Ok(());
    }
    // A read of an old state explains no loss in the current one.
    let is_loss =
        |it: &Contradiction| it.symptom.misses_a_write() && old_read(record, it).is_none();
    contradictions_behind(history, &found, is_loss)
        .into_iter()
        .try_for_each(|other| world.reported(Err(proved(&other))))
}

/// The symptom is the one that a finished search would give, so that it outlasts shrinking.
fn refuted(
    record: &Record,
    found: &Contradiction,
    Proof { operations, reason }: Proof,
) -> Violation {
    let culprit = *operations.last().expect("a proof has a culprit");
    let command = record.history.input(culprit);
    let reply = record.reply(culprit).expect("only a reply can be wrong");
    let summary = format!("{command} gave {reply}, but {reason}");
    let at = record.details(culprit).ended.map(|ended| ended.at);
    let violation = Violation::new(PROPERTY.0, &symptom(record, found), summary);
    record.cite(&operations, Violation { at, ..violation })
}

/// Neither a pass nor a proof. Its own symptom keeps a shrinker from trading a proof for it.
fn undecided(record: &Record, history: &History<KeyValue>, found: &Contradiction) -> Violation {
    Violation {
        property: Violation::UNSUPPORTED.into(),
        symptom: "history too hard".into(),
        ..violation(
            record,
            history,
            found,
            "the search ran out before it found an order that explains",
        )
    }
}

fn violation(
    record: &Record,
    history: &History<KeyValue>,
    found: &Contradiction,
    verdict: &str,
) -> Violation {
    let (command, details) = (record.history.input(found.culprit), record.details(found.culprit));
    let reply = record.reply(found.culprit).expect("only a reply can be wrong");
    let symptom = symptom(record, found);
    let mut summary = format!("{verdict} why {command} gave {reply}");
    let expected = hinted_output(history, found.culprit);
    if expected != *reply {
        summary += &format!(" rather than {expected}");
    }
    let at = details.ended.map(|ended| ended.at);
    record
        .cite(&found.operations, Violation { at, ..Violation::new(PROPERTY.0, &symptom, summary) })
}

/// Who happened to notice a wrong state says nothing about its cause, so it is left out. How a read
/// was served matters only if the store admits that it read an old state.
fn symptom(record: &Record, found: &Contradiction) -> String {
    match (old_read(record, found), found.symptom, record.details(found.culprit).hint) {
        (Some(how), ..) => format!("stale read, {how}"),
        (_, Symptom::StaleRead, Some(Hint::Written { .. })) => Symptom::LostWrite.to_string(),
        (_, symptom, _) => symptom.to_string(),
    }
}

/// How a stale read was served, if the store admits that it read an old state.
fn old_read(record: &Record, found: &Contradiction) -> Option<&'static str> {
    let hint = |op: &OpId| record.details(*op).hint;
    let latest = found.operations.iter().filter_map(hint).map(Hint::index).max();
    let Hint::Read { index, leased } = hint(&found.culprit)? else { return None };
    (found.symptom == Symptom::StaleRead && Some(index) < latest).then_some(if leased {
        "by lease"
    } else {
        "clock-free"
    })
}
