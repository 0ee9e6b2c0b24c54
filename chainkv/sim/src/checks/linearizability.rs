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
    Contradiction, DEFAULT_BUDGET, History, OpId, Symptom, Verdict, all_contradictions,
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
    let first = match reprise::linearizability::check(history, DEFAULT_BUDGET) {
        Verdict::Linearizable => return Ok(()),
        Verdict::Violated(found) => proved(&found),
        Verdict::Undecided(found) => match ledger::refute(history) {
            Some(proof) => refuted(record, &found, proof),
            None => return Err(undecided(record, history, &found)),
        },
    };
    world.reported(Err(first))?;
    if !world.reports(PROPERTY.0) {
        return Ok(());
    }
    all_contradictions(history, DEFAULT_BUDGET)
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
    let hint = |op: &OpId| record.details(*op).hint;
    let latest = found.operations.iter().filter_map(hint).map(Hint::index).max();
    match (found.symptom, hint(&found.culprit)) {
        (Symptom::StaleRead, Some(Hint::Read { index, leased })) if Some(index) < latest => {
            format!("stale read, {}", if leased { "by lease" } else { "clock-free" })
        }
        (Symptom::StaleRead, Some(Hint::Written { .. })) => Symptom::LostWrite.to_string(),
        (symptom, _) => symptom.to_string(),
    }
}
