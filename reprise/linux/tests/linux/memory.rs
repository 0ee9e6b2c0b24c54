//! Programs cannot tell that they take turns at their pages, or that their code runs from copies.

use crate::lab::Program;
use serde_json::json;
use std::sync::LazyLock;

static PROGRAM: LazyLock<Program> = LazyLock::new(|| Program::compile("memory.c", &[]));

#[track_caller]
fn conforms(case: &str) {
    let run = PROGRAM.simulate(case, 1, json!([]));
    assert_eq!(run.lines, PROGRAM.run_for_real(case), "{:?}", run.reports);
}

#[test]
fn no_copy_of_generated_code_outlives_a_change_to_its_bytes_or_its_protection() {
    conforms("changing_code");
}

#[test]
fn relatives_may_differ_in_more_places_than_linux_has_mappings() {
    conforms("scattered_stores");
}

#[test]
fn a_machine_may_run_more_programs_than_it_has_slots() {
    conforms("many_programs");
}
