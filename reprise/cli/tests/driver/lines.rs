//! `hunt --lcov` says which lines of a system's handlers were reached.

use crate::workdir::{Workdir, number};

const DEFECTS: &str = include_str!("../../../../tests/testbed/src/defects.rs");

/// Whether the report has any line of this function of the testbed as reached.
fn is_reached(lcov: &str, function: &str) -> bool {
    let record =
        lcov.split("SF:").find(|it| it.starts_with("tests/testbed/src/defects.rs\n")).unwrap();
    let from_header =
        (1..).zip(DEFECTS.lines()).skip_while(|it| !it.1.starts_with(&format!("fn {function}(")));
    let counts = from_header.take_while(|it| it.1 != "}").filter_map(|(number, _)| {
        record.lines().find_map(|line| line.strip_prefix(&format!("DA:{number},")))
    });
    counts.max().expect("the function has code") == "1"
}

#[test]
fn a_handlers_lines_are_reached_only_by_a_hunt_that_runs_them() {
    let workdir = Workdir::new();
    let plain = workdir.json(0, "hunt --build CLEAN --seeds 0..3 -j2 --lcov plain.info");
    let lcov = workdir.read("plain.info");
    assert!(!is_reached(&lcov, "logging") && !lcov.contains("reprise/sim"));
    let reached = lcov.lines().filter(|line| line.starts_with("DA:") && line.ends_with(",1"));
    assert_eq!(number(&plain["lines"]["reached"]), reached.count() as u64);
    assert!(number(&plain["lines"]["reached"]) > 50 && plain["lines"]["runs"] == 3);

    workdir.write("logging.toml", "[settings]\nlogging = 1\n");
    for search in ["--seeds 0..3", "--guided --budget 1"] {
        workdir.json(
            0,
            &format!("hunt --build CLEAN {search} -j2 --profile logging.toml --lcov a.info"),
        );
        assert!(is_reached(&workdir.read("a.info"), "logging"));
        assert!(!is_reached(&workdir.read("a.info"), "chatter"));
    }
}
