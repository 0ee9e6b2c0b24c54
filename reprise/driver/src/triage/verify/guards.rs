//! Finds the *guards* in Rust source: the assertions, panics and branches, each with what it tests.

use crate::runner::enclosing_function;
use proc_macro2::{Delimiter, TokenStream, TokenTree};
use std::collections::BTreeSet;

const KEYWORDS: [&str; 8] = ["as", "false", "let", "mut", "ref", "self", "true", "_"];
const LOGGING: [&str; 9] =
    ["dbg", "debug", "eprintln", "error", "info", "log", "println", "trace", "warn"];

#[derive(Clone)]
pub(super) struct Token {
    /// A pair of brackets comes before its contents. It is `{` for braces, and `(` for any others.
    pub text: String,
    pub line: u32,
    pub depth: usize,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    Assertion,
    Panic,
    Branch,
}

pub(super) struct Guard<'a> {
    pub kind: Kind,
    /// Its macro or keyword.
    pub name: &'a Token,
    /// What it tests, or a panic's message.
    pub condition: Vec<&'a str>,
    /// The literal that names an `always!`.
    pub label: Option<&'a str>,
    /// A branch's blocks.
    pub body: &'a [Token],
}

/// This does not recurse, since a farm's user could overflow a worker's stack.
pub(super) fn tokens_of(source: &str) -> Vec<Token> {
    proc_macro2::extra::invalidate_current_thread_spans();
    let mut open = vec![source.parse::<TokenStream>().unwrap_or_default().into_iter()];
    let mut tokens = Vec::new();
    while let Some(innermost) = open.last_mut() {
        let Some(token) = innermost.next() else {
            open.pop();
            continue;
        };
        let (line, depth) = (token.span().start().line as u32, open.len());
        let text = match token {
            TokenTree::Group(group) => {
                open.push(group.stream().into_iter());
                (if group.delimiter() == Delimiter::Brace { "{" } else { "(" }).into()
            }
            token => token.to_string(),
        };
        tokens.push(Token { text, line, depth });
    }
    tokens
}

/// The tokens of the function with this name, or with none, of the whole file.
pub(super) fn tokens_in(source: &str, function: Option<&str>) -> Vec<Token> {
    let mut tokens = tokens_of(source);
    let is_in_it = |token: &Token| enclosing_function(source, token.line).as_deref() == function;
    if let Some(name) = function.and_then(|it| it.rsplit("::").next()) {
        let begins = |it: &[Token]| it[0].text == "fn" && it[1].text == name && is_in_it(&it[0]);
        let Some(start) = tokens.windows(2).position(begins) else { return Vec::new() };
        tokens.drain(..start);
        let end = tokens.iter().position(|it| it.depth <= tokens[0].depth && !is_in_it(it));
        tokens.truncate(end.unwrap_or(tokens.len()));
    }
    tokens
}

pub(super) fn guards(tokens: &[Token]) -> Vec<Guard<'_>> {
    (0..tokens.len()).filter_map(|place| guard_at(tokens, place)).collect()
}

fn guard_at(tokens: &[Token], place: usize) -> Option<Guard<'_>> {
    let (earlier, [name, rest @ ..]) = tokens.split_at(place) else { return None };
    let is_beside = |it: &Token, text: &str| it.depth == name.depth && it.text == text;
    if let [bang, _brackets, rest @ ..] = rest
        && bang.text == "!"
        && !matches!(&*name.text, "if" | "match" | "while")
    {
        let arguments = until(rest, |it| it.depth <= name.depth);
        let mut each =
            arguments.split(|it| it.depth == name.depth + 1 && it.text == ",").map(words);
        let mut compared = |by| Some([each.next()?, vec![by, "="], each.next()?].concat());
        let (kind, condition) = match name.text.trim_start_matches("debug_") {
            "assert_eq" => (Kind::Assertion, compared("=")?),
            "assert_ne" => (Kind::Assertion, compared("!")?),
            "assert" => (Kind::Assertion, each.next()?),
            "always" => (Kind::Assertion, each.nth(1)?),
            "ensure" => (Kind::Branch, each.next()?),
            "panic" | "unreachable" => (Kind::Panic, each.next()?),
            _ => return None,
        };
        let label = each.next().filter(|_| name.text == "always").and_then(|mut last| last.pop());
        return Some(Guard { kind, name, condition, label, body: &[] });
    }
    let statement = || {
        let ends = |it: &Token| it.depth < name.depth || is_beside(it, ";") || is_beside(it, "{");
        let start = earlier.iter().rposition(ends).map_or(0, |it| it + 1);
        &earlier[start + until(&earlier[start..], |it| it.depth == name.depth).len()..]
    };
    let (condition, blocks) = match &*name.text {
        "if" | "match" | "while" => {
            rest.split_at(until(rest, |it| it.depth < name.depth || is_beside(it, "{")).len())
        }
        "else" if statement().first()?.text == "let" => (statement(), rest),
        "?" => (statement(), &[][..]),
        _ => return None,
    };
    let body =
        until(blocks, |it| it.depth <= name.depth && !is_beside(it, "{") && !is_beside(it, "else"));
    Some(Guard { kind: Kind::Branch, name, condition: words(condition), label: None, body })
}

fn until(tokens: &[Token], ends: impl Fn(&Token) -> bool) -> &[Token] {
    &tokens[..tokens.iter().position(ends).unwrap_or(tokens.len())]
}

fn words(tokens: &[Token]) -> Vec<&str> {
    tokens.iter().map(|it| &*it.text).filter(|it| *it != ",").collect()
}

/// The words of some code, without its punctuation and what it logs.
pub(super) fn actions(mut tokens: &[Token]) -> Vec<&str> {
    let mut words = Vec::new();
    while let [first, rest @ ..] = tokens {
        tokens = rest;
        let call = until(rest, |it| it.depth <= first.depth && !["!", "("].contains(&&*it.text));
        if LOGGING.contains(&&*first.text) && !call.is_empty() && words.last() != Some(&".") {
            tokens = &rest[call.len()..];
            while words.ends_with(&[":", ":"]) {
                words.truncate(words.len().saturating_sub(3));
            }
        } else if !["{", "(", ",", ";"].contains(&&*first.text) {
            words.push(&*first.text);
        }
    }
    words
}

/// The variables and fields that a condition reads, or if there are none, the functions that it calls.
pub(super) fn operands<'a>(mut condition: &[&'a str]) -> BTreeSet<&'a str> {
    if let ["let", pattern @ ..] = condition {
        condition = pattern.splitn(2, |it| *it == "=").last().unwrap_or_default();
    }
    let is_name = |word: &str| {
        word.starts_with(|it: char| it.is_lowercase() || it == '_') && !KEYWORDS.contains(&word)
    };
    let names = (0..condition.len()).filter(|&place| is_name(condition[place]));
    let (called, read): (Vec<_>, Vec<_>) =
        names.partition(|place| matches!(condition[place + 1..], ["(", ..] | ["!", "(", ..]));
    (if read.is_empty() { called } else { read }).into_iter().map(|it| condition[it]).collect()
}

/// The words of a condition, and of the statements in its function that define those.
pub(super) fn with_definitions<'a>(
    condition: &[&'a str],
    function: &'a [Token],
) -> BTreeSet<&'a str> {
    let mut all = BTreeSet::from_iter(condition.iter().copied());
    for place in (0..function.len()).rev() {
        if let [keyword, name, rest @ ..] = &function[place..]
            && keyword.text == "let"
            && all.contains(&*name.text)
        {
            all.extend(words(until(rest, |it| it.depth <= keyword.depth && it.text == ";")));
        }
    }
    all
}
