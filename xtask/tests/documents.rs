//! The manual's links lead somewhere, its known issues match their tests, and it tells of the product and
//! not of its history.

use regex::Regex;
use std::path::{Path, PathBuf};
use std::process::Command;

const KNOWN_ISSUES: &str = "docs/known-issues.md";

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("..")
}

fn git(arguments: &[&str]) -> String {
    let output = Command::new("git").args(arguments).current_dir(root()).output().unwrap();
    String::from_utf8(output.stdout).unwrap()
}

fn read(name: &str) -> String {
    std::fs::read_to_string(root().join(name)).unwrap()
}

/// Each page, with its text. The journal is history, and so are the notes on old formats' fixtures.
fn pages() -> Vec<(PathBuf, String)> {
    let names = git(&["ls-files", "*.md", ":!journal", ":!*/tests/*", ":!tests", ":!*/template/*"]);
    assert!(names.contains("docs/results.md"), "git lists no pages");
    names.lines().map(|name| (root().join(name), read(name))).collect()
}

/// The anchor that a forge gives a heading.
fn anchor(heading: &str) -> String {
    let kept = heading.trim_start_matches('#').trim().chars();
    let kept = kept.filter(|it| it.is_alphanumeric() || " -_".contains(*it));
    String::from_iter(kept).to_lowercase().replace(' ', "-")
}

#[test]
fn every_link_leads_to_a_file_and_a_heading() {
    let link = Regex::new(r"\]\(([^)#:\s]*)(?:#([^)]*))?\)").unwrap();
    let mut broken = Vec::new();
    for (page, text) in pages() {
        for found in link.captures_iter(&text) {
            let target =
                if found[1].is_empty() { page.clone() } else { page.with_file_name(&found[1]) };
            let has_heading = |wanted: regex::Match<'_>| {
                let text = std::fs::read_to_string(&target).unwrap_or_default();
                text.lines().any(|line| line.starts_with('#') && anchor(line) == wanted.as_str())
            };
            if !target.exists() || !found.get(2).is_none_or(has_heading) {
                broken.push(format!("{}: {}", page.display(), &found[0]));
            }
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn no_page_cites_a_commit_or_a_bugs_id() {
    let commit = Regex::new(r"[ `(]([0-9a-f]{7,8})[ `).,']").unwrap();
    let bug =
        Regex::new(r"\b(review|audit|tester|executables|operator|protocol|STORE|SIM|FARM)-\d+\b");
    let (bug, mut cited) = (bug.unwrap(), Vec::new());
    for (page, text) in pages() {
        let commits = commit.captures_iter(&text).map(|it| it.extract::<1>().1[0]);
        let is_hash =
            |word: &&str| word.contains(char::is_alphabetic) && word.contains(char::is_numeric);
        let found = commits.filter(is_hash).chain(bug.find_iter(&text).map(|it| it.as_str()));
        cited.extend(found.map(|it| format!("{}: {it}", page.display())));
    }
    assert!(cited.is_empty(), "{cited:#?}");
}

/// A fix renames or removes its test, and must then take its entry off the page too.
#[test]
fn each_known_issue_names_tests_that_exist() {
    let page = read(KNOWN_ISSUES);
    let citation = Regex::new(r"(?:`(\w+)` in )?`((?:chainkv|reprise|journal)/[^`]+)`").unwrap();
    let citations = Vec::from_iter(citation.captures_iter(&page));
    assert!(!citations.is_empty(), "the page cites no test");

    let mut missing = Vec::new();
    for found in citations {
        let path = &found[2];
        let has_test =
            |test: regex::Match<'_>| read(path).contains(&format!("fn {}(", test.as_str()));
        if !root().join(path).exists() || !found.get(1).is_none_or(has_test) {
            missing.push(found[0].to_owned());
        }
    }
    assert!(missing.is_empty(), "{KNOWN_ISSUES} cites tests that are gone: {missing:#?}");
}

#[test]
fn each_test_of_a_known_issue_is_on_the_page() {
    let page = read(KNOWN_ISSUES);
    let functions = git(&["grep", "-hoE", "fn known_issue_[a-z0-9_]+", "--", "*.rs"]);
    assert!(!functions.is_empty(), "git finds no such test");

    let tests = functions.lines().map(|line| line.trim_start_matches("fn "));
    let unlisted = Vec::from_iter(tests.filter(|test| !page.contains(&format!("`{test}`"))));
    assert!(unlisted.is_empty(), "{KNOWN_ISSUES} lacks these: {unlisted:#?}");
}
