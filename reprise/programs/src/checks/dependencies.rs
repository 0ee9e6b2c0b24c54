//! Crashes inside the dependencies that a description puts aside.
//!
//! All those of one dependency get one symptom, which the profile ignores. So a hunt counts them and
//! keeps a plan that replays one, as for any ignored symptom, and its search goes on.

use super::exits::NODE_EXIT;
use super::liveness::LIVENESS;
use crate::loaded::loaded;
use reprise::Violation;

/// The ways of failing that have a place.
pub const PROPERTIES: [&str; 2] = [Violation::PROGRAM_CRASH, Violation::PROGRAM_PANIC];

pub fn symptom(dependency: &str) -> String {
    format!("inside {dependency}")
}

#[derive(Default)]
pub struct Dependencies {
    first_crash: Option<Violation>,
}

impl Dependencies {
    pub fn have_crashed(&self) -> bool {
        self.first_crash.is_some()
    }

    /// Gives a crash its dependency's symptom, if it has happened in one. That crash then stands for
    /// the run's exits and stalls too, since it may recur at every start. Wrong answers still count.
    pub fn put_aside(&mut self, mut violation: Violation) -> Violation {
        let (names, places) = (&loaded().description.ignore_crashes_in, places(&violation));
        let may_follow =
            [LIVENESS.0, NODE_EXIT.0, Violation::FAILED_START].contains(&&*violation.property);
        if let Some(name) = names.iter().find(|name| places.iter().any(|place| is_in(name, place)))
        {
            violation.symptom = symptom(name);
            self.first_crash.get_or_insert_with(|| violation.clone());
        }
        self.first_crash.clone().filter(|_| may_follow).unwrap_or(violation)
    }
}

/// The function and the source file in which a crash happened, as far as they are known. Its callers do
/// not count, since a dependency may call the program's own code.
fn places(violation: &Violation) -> Vec<&str> {
    let Violation { property, symptom, evidence, .. } = violation;
    let lines = evidence.iter().map(|line| line.trim());
    if property == Violation::PROGRAM_CRASH {
        let function = symptom.split_once(" in ").map(|(_, function)| function);
        let source =
            lines.clone().find_map(|line| line.strip_prefix(function?)?.strip_prefix(" at "));
        function.into_iter().chain(source).collect()
    } else if property != Violation::PROGRAM_PANIC {
        Vec::new()
    } else if let Some(start) = lines.clone().position(|line| line.starts_with("goroutine ")) {
        // Each of Go's frames has a line for its function, and one for its file.
        let is_runtime = |line: &&str| line.starts_with("runtime.") || line.starts_with("panic(");
        lines.skip(start + 1).step_by(2).filter(|line| !is_runtime(line)).take(1).collect()
    } else {
        let place = symptom.strip_prefix("at ").or_else(|| Some(symptom.split_once(" at ")?.1));
        place.into_iter().collect()
    }
}

/// A name with a dot or a slash is a part of a path or of a package's name. Any other is a Rust crate's.
fn is_in(name: &str, place: &str) -> bool {
    if name.contains(['.', '/']) {
        return place.contains(name);
    }
    let is_its_folder = |folder: &str| {
        let version = folder.strip_prefix(name).and_then(|rest| rest.strip_prefix('-'));
        version.is_some_and(|version| version.starts_with(|first: char| first.is_ascii_digit()))
    };
    let module = format!("{}::", name.replace('-', "_"));
    // The program may implement a trait of its own for a dependency's type.
    let is_usual_trait =
        |name: &str| ["core::", "std::", &module].iter().any(|start| name.starts_with(start));
    let is_its_function = place.trim_start_matches(['<', '&']).starts_with(&module)
        && place.split_once(" as ").is_none_or(|(_, name)| is_usual_trait(name));
    is_its_function || place.split('/').any(is_its_folder)
}

#[test]
fn only_the_place_of_a_crash_decides_whose_it_is() {
    let is_inside = |name, property, symptom, evidence: &str| {
        let evidence = evidence.lines().map(String::from).collect();
        let crash = Violation { evidence, ..Violation::new(property, symptom, "") };
        places(&crash).iter().any(|place| is_in(name, place))
    };
    let [crash, panic] = PROPERTIES;
    assert!(is_inside("redb", panic, "at redb-2.6.0/src/tree.rs:7", ""));
    assert!(!is_inside(
        "redb",
        panic,
        "at src/redb/mod.rs:7",
        "    redb::open at redb-2.6.0/src/db.rs:1"
    ));
    assert!(!is_inside("redb", panic, "at redb-derive-1.0.0/src/lib.rs:7", ""));
    assert!(is_inside("raft-engine", crash, "SIGSEGV in <raft_engine::Log>::read", ""));
    assert!(!is_inside("redb", crash, "SIGSEGV in ledger::redb::open", ""));
    assert!(!is_inside("redb", crash, "SIGSEGV in <redb::Table as ledger::Store>::get", ""));
    assert!(is_inside(
        "vendor/zip/",
        crash,
        "SIGBUS in inflate",
        "    inflate at vendor/zip/a.c:3"
    ));
    assert!(!is_inside(
        "vendor/zip/",
        crash,
        "SIGBUS in put",
        "    put at a.c:3\n    inflate at vendor/zip/a.c:3"
    ));
    let go = "goroutine 1 [running]:\npanic({0x1})\n\tpanic.go:7\nx.io/bolt.Open()\n\tdb.go:1\ny.io/app.Run()";
    assert!(
        is_inside("x.io/bolt", panic, "bad page", go)
            && !is_inside("y.io/app", panic, "bad page", go)
    );
}
