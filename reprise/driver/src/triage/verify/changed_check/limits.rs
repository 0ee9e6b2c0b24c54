//! Finds the fields that hold a limit, such as `max_age` in `Config { max_age: Span::secs(5) }`.
//!
//! Such a field is given a constant where its struct is made, and nothing assigns to it later. Any other
//! field holds state, or is computed once and may be either. Types are not known, so all fields with one name count as one.

use super::Reach;
use crate::triage::verify::definitions::Definition;
use crate::triage::verify::guards::Token;
use std::collections::BTreeSet;

/// One place that gives a field its value.
pub(super) struct Limit<'a> {
    pub field: &'a str,
    pub value: Vec<&'a str>,
    pub within: &'a Definition,
}

pub(super) fn limits(all: &[Definition], reach: Reach) -> Vec<Limit<'_>> {
    let assigned = BTreeSet::from_iter(all.iter().flat_map(assigned_fields));
    let mut limits = Vec::from_iter(all.iter().flat_map(given_fields));
    limits.retain(|limit| reach == Reach::Inputs || is_constant(&limit.value));
    limits.retain(|limit| !assigned.contains(limit.field));
    limits
}

fn given_fields(within: &Definition) -> impl Iterator<Item = Limit<'_>> {
    (0..within.tokens.len()).filter_map(move |place| {
        let [before, field, colon, rest @ ..] = &within.tokens[place..] else { return None };
        if !matches!(&*before.text, "{" | ",") || colon.text != ":" {
            return None;
        }
        let is_in_value = |token: &&Token| {
            token.depth > field.depth || (token.depth == field.depth && token.text != ",")
        };
        let value = Vec::from_iter(rest.iter().take_while(is_in_value).map(|token| &*token.text));
        Some(Limit { field: &field.text, value, within })
    })
}

/// Whether an expression has a number or a constant, and no variable.
fn is_constant(words: &[&str]) -> bool {
    let is_quantity = |word: &&str| {
        let is_number = word.starts_with(|first: char| first.is_ascii_digit()) && *word != "0";
        let is_shouted = word.starts_with(char::is_uppercase) && !word.contains(char::is_lowercase);
        // One capital letter is a type's parameter.
        is_number || (is_shouted && word.len() > 1)
    };
    let is_variable = |place: usize| {
        let is_path =
            matches!(words[place + 1..], [":" | "(", ..]) || words[..place].ends_with(&[":"]);
        words[place].starts_with(char::is_lowercase) && !is_path
    };
    words.first() != Some(&":")
        && words.iter().any(is_quantity)
        && !(0..words.len()).any(is_variable)
}

fn assigned_fields(within: &Definition) -> impl Iterator<Item = &str> {
    within.tokens.windows(4).filter_map(|tokens| {
        match [0, 1, 2, 3].map(|place| &*tokens[place].text) {
            [".", field, "=", next] if !matches!(next, "=" | ">") => Some(field),
            [".", field, "+" | "-" | "*" | "/" | "|" | "&" | "^", "="] => Some(field),
            _ => None,
        }
    })
}
