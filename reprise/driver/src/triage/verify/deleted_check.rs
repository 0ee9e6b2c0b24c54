//! Tells whether an edit has deleted or changed the assertion at which a run panicked, and does not handle
//! its case. That case cannot fail there any more, so no run says whether the bug is fixed.

use super::guards::{
    Guard, Kind, Token, actions, guards, operands, tokens_in, tokens_of, with_definitions,
};
use crate::runner::enclosing_function;
use reprise_plan::{Failure, FailureKind};
use std::collections::BTreeMap;

/// A build's source files, by name.
pub(super) type Sources = BTreeMap<String, String>;

/// The check of the `old` sources that failed, such as "the `assert!` at src/log.rs:7", if the `new` lack it.
pub fn deleted_check(failure: &Failure, old: &Sources, new: &Sources) -> Option<String> {
    let (file, line) = place_of_panic(failure)?;
    let (source, edited) = (old.get(file)?, new.get(file).map_or("", String::as_str));
    let function = enclosing_function(source, line);
    let [before, after] = &[source, edited].map(|it| tokens_in(it, function.as_deref()));
    let edit = Edit { before, after, old: guards(before), new: guards(after) };
    let check = edit.old.iter().find(|it| it.kind != Kind::Branch && it.name.line == line)?;

    // It may have moved, even to another file.
    let count = |of: &Sources, other: &Sources| -> usize {
        let changed = of.iter().filter(|&(file, text)| other.get(file) != Some(text));
        let count =
            |text| guards(&tokens_of(text)).iter().filter(|it| edit.keeps(check, it)).count();
        changed.map(|(_, text)| count(text)).sum()
    };
    let is_kept = count(new, old) >= count(old, new)
        || match check.kind {
            Kind::Panic => edit.replaces(check),
            _ => edit.handles(&check.condition),
        };
    (!is_kept).then(|| format!("the `{}!` at {file}:{line}", check.name.text))
}

pub(super) fn place_of_panic(failure: &Failure) -> Option<(&str, u32)> {
    let summary = Some(&failure.summary).filter(|_| failure.kind == FailureKind::Crash)?;
    let (file, line) = summary.strip_prefix("A panic at ")?.split_once(", ")?.0.rsplit_once(':')?;
    Some((file.trim_start_matches("./"), line.parse().ok()?))
}

/// The tokens and the guards of the function that panicked, before and after the edit.
struct Edit<'a> {
    before: &'a [Token],
    after: &'a [Token],
    old: Vec<Guard<'a>>,
    new: Vec<Guard<'a>>,
}

impl Edit<'_> {
    /// Whether `other` demands all that `check` did. Its variables may have been renamed.
    fn keeps(&self, check: &Guard<'_>, other: &Guard<'_>) -> bool {
        let has = |tokens: &[Token], word: &str| tokens.iter().any(|it| it.text == word);
        let is_renamed = |word: &str, kept: &[Token], lacking: &[Token]| {
            word.starts_with(char::is_lowercase)
                && kept.iter().filter(|it| it.text == word).count() > 1
                && !has(lacking, word)
        };
        let is_same = |(old, new): (&&str, &&str)| {
            old == new
                || (is_renamed(old, self.before, self.after)
                    && is_renamed(new, self.after, self.before))
        };
        let Some((start, more)) = other.condition.split_at_checked(check.condition.len()) else {
            return false;
        };
        other.kind == check.kind
            && (more.is_empty() || (more.starts_with(&["&", "&"]) && !more.contains(&"|")))
            && check.condition.iter().zip(start).all(is_same)
    }

    /// Whether a new branch tests all that a condition read, and does more than log.
    fn handles(&self, condition: &[&str]) -> bool {
        let count = |all: &[Guard<'_>], branch: &Guard<'_>| {
            all.iter()
                .filter(|it| it.kind == Kind::Branch && it.condition == branch.condition)
                .count()
        };
        self.new.iter().any(|it| {
            it.kind == Kind::Branch
                && count(&self.new, it) > count(&self.old, it)
                && (it.body.is_empty() || !actions(it.body).is_empty())
                && operands(condition).is_subset(&with_definitions(&it.condition, self.after))
        })
    }

    /// Whether the branch that led to a panic does something new, or another handles its case.
    fn replaces(&self, panic: &Guard<'_>) -> bool {
        let adds = |old: &[Token], new: &[Token]| {
            let mut old = actions(old).into_iter();
            !actions(new).into_iter().all(|word| old.any(|it| it == word))
        };
        let leads_there = |it: &&Guard<'_>| it.body.iter().any(|it| std::ptr::eq(it, panic.name));
        let Some(branch) = self.old.iter().rfind(leads_there) else {
            return adds(self.before, self.after);
        };
        let is_alike = |it: &&Guard<'_>| it.condition == branch.condition;
        let is_new =
            |new: &Guard<'_>| self.old.iter().filter(is_alike).all(|it| adds(it.body, new.body));
        self.new.iter().filter(is_alike).any(is_new) || self.handles(&branch.condition)
    }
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
        (3, &[(ASSERT, "if self.count < MAX { self.count += 1; }")], true),
        (3, &[(ASSERT, "if entry == 0 { return; } self.flush()?;")], true),
        (3, &[(ASSERT, "assert!(self.is_open());")], true),
        (3, &[(ASSERT, r#"if entry <= self.last { tracing::warn!("old"); }"#)], true),
        (3, &[("entry >", "entry >=")], true),
        (3, &[("self.last", "self.first")], true),
        (3, &[("self.last", "self.last || self.is_replaying")], true),
        (4, &[(PANIC, "{}"), ("match", "self.count += 1; match")], true),
        (4, &[(PANIC, r#"warn!("no file")"#)], true),
        (3, &[("sort", "sort_well")], false),
        (3, &[("entry", "index")], false),
        (3, &[("self.last", "self.last && entry < MAX")], false),
        (3, &[("assert!(", "reprise::always!(host, ")], false),
        (3, &[("assert!", "ensure!")], false),
        (3, &[(ASSERT, "let is_new = entry > self.last; if !is_new { return; }")], false),
        (3, &[(ASSERT, "let Some(gap) = entry.checked_sub(self.last) else { return };")], false),
        (4, &[(PANIC, "{}"), ("match", "if self.file.is_none() { self.open(); } match")], false),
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
