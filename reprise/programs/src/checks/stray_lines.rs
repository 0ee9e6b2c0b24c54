//! Lines that are meant for the history but do not start as its lines must, as when a logger puts
//! the time first. No check would see them, so the trial run refuses them.

use crate::loaded::loaded;
use reprise::{NodeId, Violation};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct StrayLines {
    /// Each with its machine, and what it would have added to the history.
    stray: Vec<(NodeId, String, String)>,
    /// What the proper lines have added. A program may log a copy of those.
    recorded: BTreeSet<String>,
}

/// Leaves out the end of any string that a logger has put the entry in.
fn unquoted(entry: &str) -> String {
    entry.split(['"', '\'', '\\', '\x1b']).next().unwrap_or_default().trim().into()
}

impl StrayLines {
    pub fn read_entry(&mut self, entry: &str) {
        self.recorded.insert(unquoted(entry));
    }

    pub fn read_log(&mut self, machine: NodeId, line: &str) {
        let Some((before, entry)) = line.split_once("history:") else { return };
        // A shell's trace and a traceback quote the code that prints a line.
        let is_code = ["echo", "print"].iter().any(|it| before.contains(it));
        let (entry, promises) = (unquoted(entry), &loaded().description.promises);
        if !is_code && entry.split_whitespace().nth(1).is_some_and(|it| promises.knows_verb(it)) {
            self.stray.push((machine, line.into(), entry));
        }
    }

    pub fn check(&self) -> Result<(), Violation> {
        let missed = self.stray.iter().find(|(.., entry)| !self.recorded.contains(entry));
        let Some((machine, line, _)) = missed else { return Ok(()) };
        let summary = format!(
            "{machine} printed `{line}`, which no check would see. Start the line with `history: `, \
             with nothing before it and a space after the colon."
        );
        Err(Violation::new(Violation::UNSUPPORTED, "malformed history", summary))
    }
}
