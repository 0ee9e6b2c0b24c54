//! Which races the `access_stall` fault tries.

use crate::lab::Program;
use reprise_linux::Report;
use serde_json::json;
use std::sync::LazyLock;

static PROGRAM: LazyLock<Program> = LazyLock::new(|| Program::compile("races.c", &[]));

fn is_found(case: &str) {
    assert_eq!(PROGRAM.simulate(case, 1, json!([])).reports, []);
    let stall = json!({ "access_stall": { "per_second": 20, "by": "30ms" } });
    let faults = json!([{ "at": "1s", "lasts": "7s", "target": "all", "do": stall }]);
    for luck in 0..3 {
        let reports = PROGRAM.simulate(case, luck, faults.clone()).reports;
        assert!(
            matches!(reports[..], [Report::Killed { signal: "SIGABRT", .. }]),
            "{case}: {reports:?}"
        );
    }
}

#[test]
fn a_race_in_the_second_half_of_a_wide_store_is_found() {
    is_found("tear");
    is_found("tear in the heap");
}

#[test]
fn a_race_between_threads_that_each_store_before_they_load_is_found() {
    is_found("scratch");
    is_found("scratch in the heap");
}
