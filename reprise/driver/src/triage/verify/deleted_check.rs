//! Tells whether an edit has deleted the assertion at which a run panicked, and put nothing in its place.
//! Nothing can fail there any more, so no run says whether the bug is fixed.

use crate::runner::enclosing_function;
use proc_macro2::{TokenStream, TokenTree};
use reprise_plan::{Failure, FailureKind};
use std::collections::BTreeMap;

/// A build's source files, by name.
type Sources = BTreeMap<String, String>;

const ASSERTIONS: [&str; 6] =
    ["assert", "assert_eq", "assert_ne", "debug_assert", "debug_assert_eq", "debug_assert_ne"];
const PANICS: [&str; 2] = ["panic", "unreachable"];
/// What else a function can use to check a condition, or to handle it.
const HANDLERS: [&str; 11] = [
    "always", "break", "continue", "else", "expect", "if", "match", "return", "unwrap", "while",
    "?",
];

/// The check of the `old` sources that failed, such as "the `assert!` at src/log.rs:7", if the `new` lack it.
pub fn deleted_check(failure: &Failure, old: &Sources, new: &Sources) -> Option<String> {
    let (file, line) = place_of_panic(failure)?;
    let (source, edited) = (old.get(file)?, new.get(file).map_or("", String::as_str));
    let (tokens, function) = (tokens_of(source), enclosing_function(source, line));
    let (name, check) = checks(&tokens).find(|(name, _)| name.line == line)?;

    // It may have moved, even to another file.
    let count = |of: &Sources, other: &Sources| -> usize {
        let changed = of.iter().filter(|&(file, text)| other.get(file) != Some(text));
        changed.map(|(_, text)| checks(&tokens_of(text)).filter(|it| it.1 == check).count()).sum()
    };
    if count(new, old) >= count(old, new) {
        return None;
    }
    let [before, after] = [source, edited].map(|it| words_in(it, function.as_deref()));
    let is_replaced = if ASSERTIONS.contains(&&*name.text) {
        // Any other fix can keep the assertion.
        let guards = |words: &[String]| {
            let all = [&ASSERTIONS[..], &PANICS, &HANDLERS].concat();
            words.iter().filter(|it| all.contains(&it.as_str())).count()
        };
        guards(&after) >= guards(&before)
    } else {
        let mut before = before.iter();
        !after.iter().all(|word| before.any(|it| it == word))
    };
    (!is_replaced).then(|| format!("the `{}!` at {file}:{line}", name.text))
}

fn place_of_panic(failure: &Failure) -> Option<(&str, u32)> {
    let summary = Some(&failure.summary).filter(|_| failure.kind == FailureKind::Crash)?;
    let (file, line) = summary.strip_prefix("A panic at ")?.split_once(", ")?.0.rsplit_once(':')?;
    Some((file.trim_start_matches("./"), line.parse().ok()?))
}

struct Token {
    /// Empty for a pair of brackets, which comes before its contents.
    text: String,
    line: u32,
    depth: usize,
}

/// This does not recurse, since a farm's user could overflow a worker's stack.
fn tokens_of(source: &str) -> Vec<Token> {
    proc_macro2::extra::invalidate_current_thread_spans();
    let mut open = vec![source.parse::<TokenStream>().unwrap_or_default().into_iter()];
    let mut tokens = Vec::new();
    while let Some(innermost) = open.last_mut() {
        let Some(token) = innermost.next() else {
            open.pop();
            continue;
        };
        let (line, depth, mut text) = (token.span().start().line as u32, open.len(), String::new());
        match token {
            TokenTree::Group(group) => open.push(group.stream().into_iter()),
            token => text = token.to_string(),
        }
        tokens.push(Token { text, line, depth });
    }
    tokens
}

/// The name of each macro that checks something, with its arguments.
fn checks(tokens: &[Token]) -> impl Iterator<Item = (&Token, String)> {
    (0..tokens.len()).filter_map(|place| {
        let [name, bang, _brackets, rest @ ..] = &tokens[place..] else { return None };
        let is_check = ASSERTIONS.iter().chain(&PANICS).any(|it| *it == name.text);
        let arguments = rest.iter().take_while(|it| it.depth > name.depth).map(|it| &*it.text);
        (is_check && bang.text == "!").then(|| (name, arguments.filter(|it| *it != ",").collect()))
    })
}

/// The tokens of the function with this name, or with none, of the whole file.
fn words_in(source: &str, function: Option<&str>) -> Vec<String> {
    let tokens = tokens_of(source);
    let is_in_it = |token: &Token| enclosing_function(source, token.line).as_deref() == function;
    let mut own = &tokens[..];
    if let Some(name) = function.and_then(|it| it.rsplit("::").next()) {
        let begins = |it: &[Token]| it[0].text == "fn" && it[1].text == name && is_in_it(&it[0]);
        let Some(start) = tokens.windows(2).position(begins) else { return Vec::new() };
        own = &tokens[start..];
        let end = own.iter().position(|it| it.depth <= own[0].depth && !is_in_it(it));
        own = &own[..end.unwrap_or(own.len())];
    }
    let words = own.iter().filter(|it| !["", ",", ";"].contains(&&*it.text));
    words.map(|it| it.text.clone()).collect()
}

#[test]
fn a_check_is_deleted_unless_it_has_moved_or_its_case_is_handled() {
    const ASSERT: &str = r#"assert!(entry > self.last, "out of order");"#;
    const PANIC: &str = r#"unreachable!("no file")"#;
    let source = format!(
        "impl Log {{
            fn append(&mut self, entry: u64) {{
                {ASSERT}
                match self.file {{ Some(file) => file.write(entry), None => {PANIC} }}
            }}
            fn open() {{ sort(); }}
        }}"
    );
    for (line, edits, is_deleted) in [
        (3, &[(ASSERT, "")][..], true),
        (3, &[("assert!", "// assert!")], true),
        (3, &[(ASSERT, "log(entry);"), ("sort();", "if big { sort(); }")], true),
        (3, &[(ASSERT, ""), ("append", "push")], true),
        (4, &[(PANIC, "{}")], true),
        (3, &[("sort", "sort_well")], false),
        (3, &[("out of order", "too old")], false),
        (3, &[(ASSERT, "if entry <= self.last { return; }")], false),
        (3, &[(ASSERT, ""), ("sort();", ASSERT)], false),
        (3, &[(PANIC, "{}")], false),
        (4, &[(PANIC, "self.queue(entry)")], false),
    ] {
        let failure = serde_json::json!({
            "kind": "crash", "property": "panic", "symptom": "", "evidence": [], "nodes": [],
            "events": [], "summary": format!("A panic at ./log.rs:{line}, in a timer: it, broke"),
        });
        let edited = edits.iter().fold(source.clone(), |text, (from, to)| text.replace(from, to));
        let [old, new] = [source.clone(), edited].map(|it| [("log.rs".into(), it)].into());
        let deleted = deleted_check(&serde_json::from_value(failure).unwrap(), &old, &new);
        assert_eq!(deleted.is_some(), is_deleted, "{edits:?}");
    }
}
