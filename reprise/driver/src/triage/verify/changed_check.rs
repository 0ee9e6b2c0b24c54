//! Tells whether an edit has changed the source of the check that a bug breaks. A looser limit passes
//! every run just as a fix does, so no run can tell the two apart.
//!
//! A check is an assertion's condition, or a function of the system's own that reports the violation. Its
//! source includes every function, constant and macro that it names, and all that those name in turn.
//! It also includes the `limits` that it reads. Other fields are not followed, since they hold the state that
//! a fix is meant to change. Nor are the functions of another crate, since that is how a check reads the system
//! that it tests. A limit may still come that way, or be computed or passed on, so `same_conduct` looks that
//! far when runs show no other change. See journal/changed-checks.md.

mod limits;

use super::definitions::{Definition, definitions};
use super::deleted_check::{Sources, place_of_panic};
use super::guards::{Kind, Token, guards};
use limits::{Limit, limits};
use reprise_plan::{Failure, FailureKind, Violation};
use std::collections::{BTreeMap, BTreeSet};

/// A receiver's type is not known, and a method with one of these names is far likelier the standard
/// library's than the system's.
const STANDARD_METHODS: &str = "all any as_ref as_slice as_str clone cmp contains contains_key count \
    eq find first fmt get hash is_empty iter keys last len max min range to_string values";

/// What differs in the check that reported `failure`, such as "`MAX_AGE` in src/lease.rs".
pub fn changed_check(failure: &Failure, old: &Sources, new: &Sources) -> Option<String> {
    if old == new {
        return None;
    }
    first_difference(failure, &definitions(old), &definitions(new), Reach::Check)
}

/// What differs in anything that the check may take a limit from. A fix may well be there too.
pub(super) fn changed_input(failure: &Failure, old: &Sources, new: &Sources) -> Option<String> {
    if old == new {
        return None;
    }
    first_difference(failure, &definitions(old), &definitions(new), Reach::Inputs)
}

#[derive(Clone, Copy, PartialEq)]
enum Reach {
    Check,
    /// Also the functions of other crates, fields that are computed once, and the arguments of callers.
    Inputs,
}

/// Those of these properties and assertions whose checks differ, each with what differs.
pub fn changed_checks<'a>(
    names: impl IntoIterator<Item = &'a String>,
    old: &Sources,
    new: &Sources,
) -> BTreeMap<String, String> {
    if old == new {
        return BTreeMap::new();
    }
    let (before, after) = (definitions(old), definitions(new));
    let changed = |name: &String| {
        let failure = Failure::from(Violation::new(name, name, ""));
        Some((name.clone(), first_difference(&failure, &before, &after, Reach::Check)?))
    };
    names.into_iter().filter_map(changed).collect()
}

fn first_difference(
    failure: &Failure,
    before: &[Definition],
    after: &[Definition],
    reach: Reach,
) -> Option<String> {
    let mut due = assertions(failure, before);
    if due.is_empty() && failure.kind == FailureKind::Violation {
        due = reporting_functions(failure, before);
    }
    let (mut unread_limits, new_limits) = (limits(before, reach), limits(after, reach));
    let (mut seen, mut called) = (BTreeSet::new(), BTreeSet::new());
    while let Some(part) = due.pop() {
        let Definition { owner, name, file, .. } = part.within;
        let is_kept = |other: &Definition| {
            (&other.owner, &other.name) == (owner, name) && part.is_kept_in(other)
        };
        if part.extent != Extent::Expression && !after.iter().any(is_kept) {
            return Some(format!("`{name}` in {file}"));
        }
        for Limit { field, value, within } in
            unread_limits.extract_if(.., |limit| part.reads(limit.field))
        {
            if !new_limits.iter().any(|new| new.field == field && new.value == value) {
                return Some(format!("`{field}` in {}", within.file));
            }
            due.push(Part { within, words: value, extent: Extent::Expression });
        }
        for (index, definition) in before.iter().enumerate() {
            let is_foreign =
                definition.is_function() && definition.crate_folder() != part.within.crate_folder();
            if (reach == Reach::Inputs || !is_foreign)
                && part.names(definition)
                && seen.insert(index)
            {
                due.push(Part::whole(definition));
            }
        }
        if reach == Reach::Inputs && part.reads_a_parameter() && called.insert((file, owner, name))
        {
            due.extend(before.iter().flat_map(|caller| calls_of(name, caller)));
        }
    }
    None
}

/// Some source of a check.
struct Part<'a> {
    within: &'a Definition,
    words: Vec<&'a str>,
    extent: Extent,
}

#[derive(PartialEq)]
enum Extent {
    /// An assertion's own condition or a limit's value, which other rules compare. A condition may be renamed
    /// or made stricter.
    Expression,
    /// A call, or a `let` that serves only an assertion or a call.
    Statement,
    Whole,
}

impl<'a> Part<'a> {
    fn whole(within: &'a Definition) -> Part<'a> {
        Part { within, words: code(&within.tokens), extent: Extent::Whole }
    }

    fn is_kept_in(&self, other: &Definition) -> bool {
        let words = code(&other.tokens);
        match self.extent {
            Extent::Whole => words == self.words,
            _ => words.windows(self.words.len()).any(|window| window == self.words),
        }
    }

    fn reads(&self, field: &str) -> bool {
        self.words.windows(2).any(|pair| pair == [".", field])
    }

    fn reads_a_parameter(&self) -> bool {
        let header = self.within.tokens.iter().take_while(|token| token.text != "{");
        let header = Vec::from_iter(header.map(|token| &*token.text));
        let is_read = |pair: &[&str]| pair[1] == ":" && self.words.contains(&pair[0]);
        self.within.is_function() && header.windows(2).any(is_read)
    }

    fn names(&self, other: &Definition) -> bool {
        let places = (0..self.words.len()).filter(|&place| self.words[place] == other.name);
        let owner = other.owner.as_deref();
        let is_own = owner.is_some() && other.owner == self.within.owner;
        let names_it = |place: usize| {
            let is_called =
                matches!(self.words[place + 1..], ["(" | "!", ..] | [":", ":", "<", ..]);
            match self.words[..place] {
                [.., "self", "."] => is_called && is_own,
                [.., before, "."] if before != "." => {
                    let is_standard = STANDARD_METHODS.split(' ').any(|name| name == other.name);
                    is_called && other.only_reads_self() && !is_standard
                }
                [.., "Self", ":", ":"] => is_own,
                [.., path, ":", ":"] if path.starts_with(char::is_uppercase) => owner == Some(path),
                [.., module, ":", ":"] if other.is_in_module(module) => owner.is_none(),
                [.., "fn" | "const" | "static"] => false,
                _ => {
                    let is_visible = other.is_public || other.file == self.within.file;
                    owner.is_none() && is_visible && (is_called || !other.is_function())
                }
            }
        };
        places.into_iter().any(names_it)
    }
}

/// Each call of a function of this name, with its arguments and the variables that serve only those.
fn calls_of<'a>(name: &str, within: &'a Definition) -> Vec<Part<'a>> {
    let mut parts = Vec::new();
    // The first two tokens are the caller's own keyword and name.
    for place in 2..within.tokens.len() {
        if let [called, brackets, rest @ ..] = &within.tokens[place..]
            && (&*called.text, &*brackets.text) == (name, "(")
        {
            let arguments = rest.iter().take_while(|token| token.depth > called.depth).count();
            let mut call =
                with_its_variables(within, code(&within.tokens[place..][..2 + arguments]));
            call[0].extent = Extent::Statement;
            parts.append(&mut call);
        }
    }
    parts
}

/// The words of some code, without what a formatter may change or only a person reads.
fn code(tokens: &[Token]) -> Vec<&str> {
    let is_prose = |word: &str| word.starts_with('"') && word.contains(' ');
    let words = tokens.iter().map(|token| &*token.text);
    words.filter(|word| *word != "," && !is_prose(word)).collect()
}

/// The conditions of the assertion that failed, and the statements that serve only those.
fn assertions<'a>(failure: &Failure, all: &'a [Definition]) -> Vec<Part<'a>> {
    let name = format!("{:?}", failure.property);
    let panic = place_of_panic(failure);
    let mut parts = Vec::new();
    for within in all {
        for guard in guards(&within.tokens) {
            let is_here = |token: &Token| panic == Some((&within.file, token.line));
            let is_panic = |token: &Token| is_here(token) && token.text == "panic";
            let has_failed = match guard.kind {
                Kind::Assertion => is_here(guard.name) || guard.label == Some(&name),
                // Its block begins with the panic.
                Kind::Branch => guard.name.text == "if" && guard.body.get(1).is_some_and(is_panic),
                Kind::Panic => false,
            };
            if has_failed {
                parts.extend(with_its_variables(within, guard.condition));
            }
        }
    }
    parts
}

fn with_its_variables<'a>(within: &'a Definition, condition: Vec<&'a str>) -> Vec<Part<'a>> {
    let mut parts = vec![Part { within, words: condition, extent: Extent::Expression }];
    let tokens = &within.tokens;
    for (start, pair) in tokens.windows(2).enumerate().rev() {
        let variable = &*pair[1].text;
        let in_function = tokens.iter().filter(|token| token.text == variable).count();
        let in_check = parts.iter().flat_map(|part| &part.words).filter(|word| **word == variable);
        let in_check = in_check.count();
        if pair[0].text == "let" && in_check > 0 && in_function == in_check + 1 {
            let is_end = |token: &Token| token.depth <= pair[0].depth && token.text == ";";
            let length = tokens[start..].iter().position(is_end).map_or(2, |end| end + 1);
            let words = code(&tokens[start..start + length]);
            parts.push(Part { within, words, extent: Extent::Statement });
        }
    }
    parts
}

/// The functions that make a violation and name its symptom. A symptom may be put together from pieces,
/// and then all those that name its property are taken.
fn reporting_functions<'a>(failure: &Failure, all: &'a [Definition]) -> Vec<Part<'a>> {
    let naming = |text: &String| {
        let literal = format!("{text:?}");
        let spells = |definition: &Definition| definition.has(&literal);
        let constants = Vec::from_iter(all.iter().filter(|one| !one.is_function() && spells(one)));
        let reporting = all.iter().filter(|one| one.is_function() && one.has("Violation"));
        let names_it = |function: &Part<'_>| {
            spells(function.within) || constants.iter().any(|constant| function.names(constant))
        };
        Vec::from_iter(reporting.map(Part::whole).filter(names_it))
    };
    Some(naming(&failure.symptom))
        .filter(|functions| !functions.is_empty())
        .unwrap_or_else(|| naming(&failure.property))
}

#[cfg(test)]
mod tests {
    use super::{Sources, changed_check, changed_input};
    use reprise_plan::{Failure, FailureKind, Violation};

    const NODE: &str = r#"
        const MAX_AGE: u64 = 5;
        const RETRY: u64 = 7;
        fn within(age: u64) -> bool { age <= MAX_AGE }
        impl Lease {
            pub fn is_fresh(&self, now: u64) -> bool { within(now - self.since) }
            pub fn get(&self) -> u64 { self.since + 1 }
            pub fn renew(&mut self) { self.since += RETRY }
        }
        impl Node {
            fn read(&mut self, now: u64) {
                let slack = 2;
                let next = self.last + 3;
                always!(host, self.lease.is_fresh(now) && next > slack, "fresh_lease");
                assert!(self.is_sorted());
                if self.is_overfull() {
                    panic!("too much");
                }
                self.send(next);
            }
            fn is_sorted(&self) -> bool { self.a < self.b }
            fn is_overfull(&self) -> bool { self.a > 64 || self.turn > self.room + self.spare.0 }
            fn new(size: u64) -> Node {
                Node { room: 100, spare: Size::of(SPARE), turn: 1, a: size + 21, retry: 40 }
            }
            fn tick(&mut self) { self.turn += 1 }
        }
        const SPARE: u64 = 33;
        impl Node {
            fn judge(&self, limit: u64) { always!(host, self.turn < limit + self.a, "small"); }
            fn pass_on(&self, more: u64) { let most = 55; self.judge(most + more) }
            fn start(&self) { self.wake(1); self.pass_on(66) }
        }"#;
    const SYSTEM: &str = r#"
        const PROPERTY: (&str, &str) = ("reads", "Reads are fresh.");
        fn deadline() -> u64 { 30 }
        fn check_reads(lease: &Lease, ages: &Ages) -> Result<(), Violation> {
            if ages.get(0) <= deadline() { return Ok(()) }
            Err(Violation::new(PROPERTY.0, "stale read", "It is too old."))
        }
        fn check_order(count: u64) -> Result<(), Violation> {
            if count < 9 && pages_in(count) < PAGES { return Ok(()) }
            Err(Violation::new(PROPERTY.0, &format!("reordered {count}"), ""))
        }
        #[cfg(test)]
        mod tests {
            fn sample() -> Violation { Violation::new("reads", "stale read", 11) }
        }"#;

    const STORE: &str =
        "pub const PAGES: u64 = 12; pub fn pages_in(size: u64) -> u64 { size / 512 }";

    fn edit(from: &str, to: &str) -> [Sources; 2] {
        let files = [("node.rs", NODE), ("system.rs", SYSTEM), ("store/src/lib.rs", STORE)];
        let old = files.map(|(name, text)| (name.into(), text.to_string())).into();
        let new = files.map(|(name, text)| (name.into(), text.replace(from, to))).into();
        assert_ne!(old, new, "{from}");
        [old, new]
    }

    fn changed(failure: &Failure, from: &str, to: &str) -> Option<String> {
        let [old, new] = edit(from, to);
        changed_check(failure, &old, &new)
    }

    #[test]
    fn a_limit_that_is_passed_computed_or_foreign_is_an_input_and_state_is_not() {
        let reordered = Failure::from(Violation::new("reads", "reordered 9", ""));
        let small = Failure::from(Violation::new("small", "assertion failed", ""));
        for (failure, from, to, expected) in [
            (&reordered, "/ 512", "/ 4096", Some("`pages_in` in store/src/lib.rs")),
            (&small, "size + 21", "size + 210", Some("`a` in node.rs")),
            (&small, "most = 55", "most = 550", Some("`pass_on` in node.rs")),
            (&small, "pass_on(66)", "pass_on(660)", Some("`start` in node.rs")),
            (&small, "self.turn += 1", "self.turn += 2", None),
            (&small, "self.wake(1)", "self.wake(2)", None),
        ] {
            let [old, new] = edit(from, to);
            assert_eq!(changed_check(failure, &old, &new), None);
            assert_eq!(changed_input(failure, &old, &new).as_deref(), expected, "{from}");
        }
    }

    /// A field that the program assigns to is taken for state, which a true fix may change.
    #[test]
    #[should_panic(expected = "the looser limit went unnoticed")]
    fn known_issue_a_looser_limit_in_a_field_that_is_assigned_to_is_noticed() {
        let with_limit = |limit: u64| -> Sources {
            let text = format!(
                r#"impl Node {{
                    fn on_election(&mut self) {{ self.age_max = {limit}; }}
                    fn read(&self) {{ always!(host, self.age <= self.age_max, "fresh"); }}
                }}"#
            );
            [("node.rs".into(), text)].into()
        };
        let failure = Failure::from(Violation::new("fresh", "assertion failed", ""));
        let (old, new) = (with_limit(5), with_limit(500));
        let noticed = changed_check(&failure, &old, &new).or(changed_input(&failure, &old, &new));
        assert!(noticed.is_some(), "the looser limit went unnoticed");
    }

    #[test]
    fn a_looser_limit_within_a_check_is_noticed_and_a_fix_beside_it_is_not() {
        let violation = |property, symptom| Failure::from(Violation::new(property, symptom, ""));
        let panic = |line| Failure {
            kind: FailureKind::Crash,
            summary: format!("A panic at ./node.rs:{line}, in a timer: it broke"),
            ..violation("panic", "")
        };
        let always = violation("fresh_lease", "assertion failed");
        let stale = violation("reads", "stale read");
        let reordered = violation("reads", "reordered 9");
        for (failure, from, to, expected) in [
            (&always, "u64 = 5", "u64 = 50", Some("`MAX_AGE` in node.rs")),
            (&always, "age <= MAX_AGE", "age <= 2 * MAX_AGE", Some("`within` in node.rs")),
            (&always, "slack = 2", "slack = 0", Some("`read` in node.rs")),
            (&always, "self.last + 3", "self.last + 4", None),
            (&always, "u64 = 7", "u64 = 8", None),
            (&always, "self.send(next)", "self.sync(); self.send(next)", None),
            (&always, "self.a < self.b", "true", None),
            (&panic(15), "self.a < self.b", "true", Some("`is_sorted` in node.rs")),
            (&panic(15), "> 64", "> 640", None),
            (&panic(17), "> 64", "> 640", Some("`is_overfull` in node.rs")),
            (&panic(17), "room: 100", "room: 100 * 9", Some("`room` in node.rs")),
            (&panic(17), "= 33", "= 330", Some("`SPARE` in node.rs")),
            (&panic(17), "turn: 1", "turn: 2", None),
            (&panic(17), "size + 21", "size + 22", None),
            (&panic(17), "retry: 40", "retry: 400", None),
            (&stale, "{ 30 }", "{ 300 }", Some("`deadline` in system.rs")),
            (&stale, "<= deadline()", "<= deadline() + 1", Some("`check_reads` in system.rs")),
            (&stale, "It is too old.", "It is not the latest.", None),
            (&stale, "self.since + 1", "self.since", None),
            (&stale, "count < 9", "count < 90", None),
            (&stale, ", 11", ", 12", None),
            (&reordered, "= 12", "= 120", Some("`PAGES` in store/src/lib.rs")),
            (&reordered, "/ 512", "/ 4096", None),
            (&reordered, "count < 9", "count < 90", Some("`check_order` in system.rs")),
        ] {
            assert_eq!(changed(failure, from, to).as_deref(), expected, "{from}");
        }
    }
}
