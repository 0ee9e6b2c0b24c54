//! Lines that are meant for the history but do not start as its lines must, as when a logger puts
//! the time first. No check would see them, so a run that has one is no pass.
//!
//! A program may log copies of its proper lines. The same words come again and again, so a line is a
//! copy only if it also has the place of one among the lines of its machine and ID.

use crate::loaded::loaded;
use crate::unused::UnusedInput;
use reprise::{NodeId, Violation};
use std::collections::BTreeMap;

/// A shell's trace and a traceback quote the code that prints a line.
const PRINTERS: [&str; 6] = ["echo", "print", "printf", "println", "eprintln", "fprintf"];

#[derive(Default)]
pub struct StrayLines(BTreeMap<NodeId, Machine>);

#[derive(Default)]
struct Machine {
    /// By ID, since its last start.
    sessions: BTreeMap<String, Session>,
    earlier: Vec<Session>,
    has_printed: bool,
    has_filed: bool,
}

#[derive(Default)]
struct Session {
    recorded: Vec<String>,
    stray: Vec<Stray>,
}

struct Stray {
    line: String,
    /// What it would have added to the history, and after how many of the session's proper lines.
    entry: String,
    place: usize,
}

/// Leaves out the end of any string that a logger has put the entry in.
fn unquoted(entry: &str) -> &str {
    entry.split(['"', '\'', '\\', '\x1b']).next().unwrap_or_default().trim()
}

/// What a line would add to the history, if it began as it should.
fn entry_in(line: &str) -> Option<&str> {
    let (before, entry) = line.split_once("history:")?;
    let is_code = before.split(|it: char| !it.is_alphabetic()).any(|it| PRINTERS.contains(&it));
    let entry = unquoted(entry);
    let verb = entry.split_whitespace().nth(1)?;
    (!is_code && loaded().description.promises.knows_verb(verb)).then_some(entry)
}

impl Session {
    /// Each stray line, and whether it is a copy: beside its original, or in a log of all that lags.
    fn judged(&self) -> impl Iterator<Item = (&Stray, bool)> {
        self.stray.iter().enumerate().map(|(number, stray)| {
            let places = [stray.place.saturating_sub(1), stray.place, number];
            (stray, places.iter().any(|&it| self.recorded.get(it) == Some(&stray.entry)))
        })
    }

    /// A machine that logs copies may have been stopped between its last one and the original.
    fn missed(&self, logs_copies: bool) -> Option<&Stray> {
        let is_last = self.stray.last().is_some_and(|it| it.place == self.recorded.len());
        let settled = self.stray.len() - usize::from(logs_copies && is_last);
        self.judged().take(settled).find(|(_, is_copy)| !is_copy).map(|(stray, _)| stray)
    }
}

impl StrayLines {
    fn session(&mut self, machine: NodeId, entry: &str) -> &mut Session {
        let id = entry.split_whitespace().next().unwrap_or_default();
        self.0.entry(machine).or_default().sessions.entry(id.into()).or_default()
    }

    pub fn booting(&mut self, machine: NodeId) {
        let Machine { sessions, earlier, .. } = self.0.entry(machine).or_default();
        earlier.extend(std::mem::take(sessions).into_values().filter(|it| !it.stray.is_empty()));
    }

    pub fn read_entry(&mut self, machine: NodeId, entry: &str) {
        let entry = unquoted(entry);
        self.0.entry(machine).or_default().has_printed = true;
        self.session(machine, entry).recorded.push(entry.into());
    }

    pub fn read_log(&mut self, machine: NodeId, line: &str) {
        if let Some(entry) = entry_in(line) {
            let Session { recorded, stray } = self.session(machine, entry);
            stray.push(Stray { line: line.into(), entry: entry.into(), place: recorded.len() });
        }
    }

    /// Notes a line of a log's file. No history is read from there.
    pub fn read_filed(&mut self, machine: NodeId, line: &str) {
        if entry_in(line).is_some() {
            self.0.entry(machine).or_default().has_filed = true;
        }
    }

    /// A machine that also prints a history may be filing a copy, or keeping notes for its next start.
    pub fn unused(&self) -> impl Iterator<Item = UnusedInput> {
        let only_filing = self.0.iter().filter(|(_, it)| it.has_filed && !it.has_printed);
        only_filing.map(|(machine, _)| {
            let reason = "it goes to a file; print it to standard output";
            UnusedInput::new(format!("history of {machine}"), reason)
        })
    }

    pub fn check(&self) -> Result<(), Violation> {
        for (machine, Machine { sessions, earlier, .. }) in &self.0 {
            let mut all = earlier.iter().chain(sessions.values());
            let logs_copies = all.clone().flat_map(Session::judged).any(|(_, is_copy)| is_copy);
            let Some(Stray { line, .. }) = all.find_map(|it| it.missed(logs_copies)) else {
                continue;
            };
            let summary = format!(
                "{machine} printed `{line}`, which no check would see. Start the line with \
                 `history: `, with nothing before it and a space after the colon."
            );
            return Err(Violation::new(Violation::UNSUPPORTED, "malformed history", summary));
        }
        Ok(())
    }
}
