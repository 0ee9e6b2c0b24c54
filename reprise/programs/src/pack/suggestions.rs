//! Suggests a role and settings from what the nodes logged in the trial run, if the file has none.
//!
//! Both make a hunt find much more. They are only guesses from words, so a person must confirm them.

use crate::description::Description;
use reprise_host::NodeId;
use std::collections::BTreeSet;

/// So many of each machine's lines are kept.
const LINES_MAX: usize = 2_000;
const ROLE_NAMES: [&str; 4] = ["leader", "primary", "master", "coordinator"];
/// One of these comes at most two words before the role's name.
const GAINS: [&str; 6] = ["became", "become", "becoming", "entering", "now", "promoted"];
/// Parts of the names of settings that decide when rare work begins.
const THRESHOLDS: [&str; 7] =
    ["snap", "compact", "checkpoint", "segment", "threshold", "trailing", "memtable"];
/// A run of seconds seldom does so many things, or writes so many records.
const LARGE_FROM: u64 = 1_000;
const SETTINGS_MAX: usize = 4;

#[derive(Clone, Debug, Default)]
pub struct Log(Vec<Vec<String>>);

impl Log {
    pub fn add(&mut self, machine: NodeId, line: &str) {
        self.0.resize(self.0.len().max(machine.index() + 1), Vec::new());
        let lines = &mut self.0[machine.index()];
        lines.extend((lines.len() < LINES_MAX).then(|| line.into()));
    }

    pub fn suggestions(&self, description: &Description) -> Vec<String> {
        let logs = &self.0[..self.0.len().min(description.nodes.into())];
        let role = role_in(logs).filter(|_| description.roles.is_empty()).map(|(name, text)| {
            format!("only one node printed `{text}`. To aim faults at it, add a [[role]] with name = \"{name}\" and prints = \"{text}\"")
        });
        let large = large_settings_in(logs).join(", ");
        let settings = (description.settings.is_empty() && !large.is_empty()).then(|| {
            format!("the log has {large}. If a run is too short to reach those, vary them under [settings]")
        });
        role.into_iter().chain(settings).collect()
    }
}

/// A role's name, and the words with which just one of several nodes said that it gained it.
fn role_in(logs: &[Vec<String>]) -> Option<(&'static str, &str)> {
    let printers =
        |text: &str| logs.iter().filter(|log| log.iter().any(|line| line.contains(text))).count();
    let mut claims = logs.iter().flatten().filter_map(|line| claim_in(line));
    claims.find(|(_, text)| logs.len() > 1 && printers(text) == 1)
}

fn claim_in(line: &str) -> Option<(&'static str, &str)> {
    let lower = line.to_ascii_lowercase();
    ROLE_NAMES.into_iter().find_map(|name| {
        let role = lower.find(name)?;
        let start = GAINS.iter().filter_map(|verb| lower[..role].rfind(verb)).max()?;
        let text = &line[start..role + name.len()];
        let is_plain = text.chars().all(|letter| letter.is_ascii_alphabetic() || letter == ' ');
        (is_plain && text.split(' ').count() <= 3).then_some((name, text))
    })
}

/// Each name of a threshold that a large number follows, as `NAME = NUMBER`.
fn large_settings_in(logs: &[Vec<String>]) -> Vec<String> {
    let mut found = BTreeSet::new();
    for line in logs.iter().flatten() {
        let words =
            line.split(|letter: char| !letter.is_ascii_alphanumeric() && !"-_.".contains(letter));
        let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
        for pair in words.windows(2) {
            let is_threshold =
                THRESHOLDS.iter().any(|part| pair[0].to_ascii_lowercase().contains(part));
            if is_threshold && pair[1].parse().is_ok_and(|number: u64| number >= LARGE_FROM) {
                found.insert(format!("`{} = {}`", pair[0], pair[1]));
            }
        }
    }
    found.into_iter().take(SETTINGS_MAX).collect()
}

#[test]
fn a_role_is_what_one_node_alone_says_that_it_became() {
    let logs = |lines: [&str; 2]| {
        lines.map(|line| vec!["n7 is now the master of its disk".into(), line.into()])
    };
    assert_eq!(
        role_in(&logs(["8e9f became Leader at term 2", "elected leader 8e9f"])),
        Some(("leader", "became Leader"))
    );
    assert_eq!(role_in(&logs(["became a follower of leader 2", "ready"])), None);
}

#[test]
fn only_large_thresholds_are_suggested() {
    let log = [vec![r#"{"snapshot-count":100000,"port":2379} snapCount=12"#.to_owned()]];
    assert_eq!(large_settings_in(&log), ["`snapshot-count = 100000`"]);
}
