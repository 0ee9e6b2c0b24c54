//! Programs that compute much between their events.

use crate::lab::Program;
use serde_json::json;
use std::sync::LazyLock;

static PROGRAM: LazyLock<Program> = LazyLock::new(|| Program::compile("many_returns.c", &[]));

#[test]
fn compiled_code_keeps_its_results_once_faults_have_moved_it_to_copies() {
    let [first, second] = [(); 2].map(|()| PROGRAM.simulate("350000", 1, json!([])));
    assert_eq!(first.lines, PROGRAM.run_for_real("350000"));
    assert_eq!(first.outcome.trace_hash, second.outcome.trace_hash);
}

#[test]
fn a_search_is_told_what_a_program_computes() {
    let [few, many] = ["1", "20001"].map(|calls| PROGRAM.steps(calls));
    assert!(many >= few + 20_000, "{few} and {many}");
}
