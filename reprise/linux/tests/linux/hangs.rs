//! Long computations and endless loops. No watchdog runs here, so no verdict can come from CPU time.

use crate::lab::Program;
use reprise_linux::Report;
use serde_json::json;
use std::sync::LazyLock;

static LOOPS: LazyLock<Program> = LazyLock::new(|| Program::compile("long_loops.c", &[]));

#[test]
fn computing_takes_simulated_time_but_under_a_nanosecond_a_turn() {
    for case in ["in_registers", "beside_a_timer"] {
        let run = LOOPS.simulate(case, 1, json!([]));
        let millis = run.lines.first().and_then(|line| line.parse().ok());
        assert!(
            millis.is_some_and(|it| (200..400).contains(&it)),
            "{case}: {millis:?}, {:?}",
            run.reports
        );
    }
}

#[test]
fn a_long_loop_that_ends_is_not_a_hang() {
    for case in ["left_by_a_callee", "in_memory", "until_told"] {
        let reports = LOOPS.simulate(case, 1, json!([])).reports;
        assert_eq!(reports, [Report::Exited { code: 0, terminated: false }], "{case}");
    }
}

#[test]
fn a_loop_that_has_no_way_out_or_repeats_itself_is_a_hang_of_the_function_that_holds_it() {
    let closed = ["counting", "around_a_long_loop", "counting_beside_a_timer"];
    let repeating = ["round_a_ring", "probing_a_full_table", "over_an_empty_record"];
    for case in closed.into_iter().chain(repeating) {
        let reports = LOOPS.simulate(case, 1, json!([])).reports;
        let [Report::Hung { stack }] = &reports[..] else { panic!("{case}: {reports:?}") };
        assert_eq!(stack.culprit(), case);
    }
}

#[test]
fn a_thread_that_polls_with_short_sleeps_wakes_seldom_while_alone_but_misses_no_brief_state() {
    let lines = Program::compile("short_sleeps.c", &[]).simulate("", 1, json!([])).lines;
    let numbers = Vec::from_iter(lines.iter().map(|it| it.parse::<u64>().unwrap()));
    assert!(matches!(numbers[..], [400..600, ..25]), "{numbers:?}");
}
