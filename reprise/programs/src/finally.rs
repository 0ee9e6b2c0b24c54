//! The `[[finally]]` commands, which run one after another once the calm is over. Each gets the
//! history in a file, and its exit status is a verdict. See journal/final-commands.md.

use crate::loaded::loaded;
use reprise::history::{Call, History, Verb};
use reprise::{FileTree, NodeId, PathError, Span, Violation};
use serde_json::json;
use std::collections::BTreeSet;
use std::fmt::Write;

pub const FINAL_CHECK: (&str, &str) = ("final_check", "Every final command exits with status 0.");
/// The environment variable that names the history's file, and that file.
pub const HISTORY: (&str, &str) = ("REPRISE_HISTORY", "/history.jsonl");
/// Checks cannot wake a machine, so a command's machine looks this often whether it is its turn.
pub const POLL_EVERY: Span = Span::millis(100);

/// The last phase of a run, in which the clients have been stopped.
pub struct FinalPhase {
    pub began: Span,
    /// One JSON object for each call, on a line of its own.
    history: String,
}

impl FinalPhase {
    pub fn new(began: Span, history: &History) -> FinalPhase {
        let mut text = String::new();
        for (id, call) in history.calls().iter().enumerate() {
            let outcome = match (call.succeeded(), call.failed()) {
                (true, _) => "ok",
                (_, true) => "fail",
                _ => "unknown",
            };
            let line = json!({
                "machine": history.client(id),
                "session": call.session(),
                "call": history.request(id),
                "outcome": outcome,
                "values": history.reply(id),
                "began": call.began_at().as_micros(),
                "ended": call.ended_at().map(Span::as_micros),
            });
            writeln!(text, "{line}").expect("a string takes any text");
        }
        FinalPhase { began, history: text }
    }

    pub fn write_history(&self, files: &dyn FileTree) -> Result<(), PathError> {
        Ok(files.create(HISTORY.1)?.write(0, self.history.as_bytes())?)
    }
}

pub fn commands() -> impl Iterator<Item = NodeId> {
    (0..loaded().description.machines.len() as u8).map(NodeId).filter(|&it| is_command(it))
}

pub fn is_command(machine: NodeId) -> bool {
    loaded().description.machines[machine.index()].is_final
}

/// The first command that has yet to exit.
pub fn next_command(finished: &BTreeSet<NodeId>) -> Option<NodeId> {
    commands().find(|it| !finished.contains(it))
}

/// How much longer to wait for commands that have had this long, if at all.
pub fn more_time(waited: Span) -> Option<Span> {
    let left = loaded().description.finish_within.saturating_sub(waited);
    (left > Span::ZERO).then(|| waited.max(POLL_EVERY).min(left))
}

/// A user's checker would pass a history that has nothing for it.
pub fn check_had_calls(history: &History) -> Result<(), Violation> {
    let is_own = |call: &Call| matches!(call.verb, Verb::Own(_)) && call.succeeded();
    if history.promises().own_verbs.is_empty() || history.calls().iter().any(is_own) {
        return Ok(());
    }
    let summary = "No call with one of `own_verbs` succeeded, so the final commands have nothing to \
                   check. Have a program print and flush such calls, or remove that line.";
    Err(Violation::new(Violation::UNSUPPORTED, "own_verbs not checked", summary))
}

pub fn unfinished(command: NodeId) -> Violation {
    let summary = format!(
        "The final command on {command} gave no verdict in {}. If it needs longer, raise \
         `finish_within`.",
        loaded().description.finish_within
    );
    let violation = Violation::new(Violation::UNSUPPORTED, "final command unfinished", summary);
    Violation { nodes: vec![command], ..violation }
}
