//! Checks the `[[role]]` tables.

use super::PackError;
use super::file::SystemFile;
use crate::description::{Description, Trial};
use reprise_host::Span;

/// The simulator has a bit for each role.
const ROLES_MAX: usize = 32;
const QUOTED_LINES: usize = 10;

pub fn check(file: &SystemFile) -> Result<(), PackError> {
    let named = |name: &str| file.role.iter().filter(|role| role.name == name).count();
    let matches_anything =
        |it: &String| it.contains('\n') || it.split('|').any(|it| it.trim_matches('*').is_empty());
    for (place, role) in file.role.iter().enumerate() {
        let is_word = role.name.chars().all(|it| it.is_ascii_alphanumeric() || "_-".contains(it));
        let problem = if role.name.is_empty() || !is_word || named(&role.name) > 1 {
            "its name must be one word, and no other role's"
        } else if place == ROLES_MAX {
            "there can be 32 roles, so leave this one out"
        } else if role.prints.is_none() && role.status.is_none() {
            "give the text that a node `prints` when it has the role, or a `status` command"
        } else if role.prints.iter().chain(&role.loses).any(matches_anything) {
            "each alternative in `prints` and `loses` must have some text, within one line"
        } else if role.status.is_some() && role.loses.is_some() {
            "each answer of `status` decides afresh, so remove `loses`"
        } else if role.status.as_ref().is_some_and(Vec::is_empty) {
            "`status` is empty; give it a program and its arguments"
        } else if !(Span::millis(10)..=Span::secs(3600)).contains(&role.every) {
            "`every` must be from 10ms to an hour"
        } else {
            continue;
        };
        return Err(PackError::Invalid(format!("[[role]] `{}`: {problem}", role.name)));
    }
    let mut targets = file.operator.iter().filter_map(|it| Some((&it.name, it.target.as_ref()?)));
    targets.find(|(_, role)| named(role) == 0).map_or(Ok(()), |(step, role)| {
        Err(PackError::Invalid(format!(
            "[[operator]] `{step}`: its `target` is no role; add a [[role]] named `{role}`"
        )))
    })
}

/// Faults that are aimed at a role which no node gets would strike nothing, in silence. Some roles
/// come only with faults, but not all of them can.
pub fn check_trial(description: &Description, trial: &Trial) -> Result<(), PackError> {
    let Some(first) = description.roles.first().filter(|_| trial.roles.is_empty()) else {
        return Ok(());
    };
    let output = trial.last_status.get(&0).into_iter().flatten().take(QUOTED_LINES);
    let output: String = output.map(|line| format!("\n    `status` printed: {line}")).collect();
    Err(PackError::Invalid(format!(
        "[[role]] `{}`: no node had this or any other role in a run without faults; check its \
         `prints` or `status`{output}",
        first.name
    )))
}
