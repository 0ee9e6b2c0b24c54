//! `programs/conformance.c` prints the result of each of its calls. Real Linux is the reference: the
//! simulated run must print the same, however the program is linked and its threads are scheduled.

use crate::lab::Program;
use reprise_linux::Report;
use serde_json::json;

const SUITES: [&str; 43] = [
    "redirection",
    "lock_upgrades",
    "symbolic_links",
    "scripts",
    "uring_files",
    "uring_sockets",
    "far_addresses",
    "passed_descriptors",
    "shared_memory",
    "system_v_memory",
    "files_in_memory",
    "multicast",
    "approximations",
    "files",
    "directories",
    "locks",
    "memory",
    "mapped_files",
    "shared_mappings",
    "private_mappings",
    "pipes",
    "polling",
    "tcp",
    "other_sockets",
    "threads",
    "signals",
    "processes",
    "protection",
    "file_details",
    "closing",
    "ports",
    "thread_state",
    "families",
    "permissions",
    "bad_arguments",
    "socket_options",
    "server_settings",
    "static_data",
    "generated_code",
    "doubtful_code",
    "twice_mapped_code",
    "main_stack",
    "wild_pointers",
];

/// Has even a lone thread run from watched copies of its code.
fn watched() -> serde_json::Value {
    let stall =
        json!({ "access_stall": { "per_second": 1, "by": "1ms", "sites": ["nowhere+0x0"] } });
    json!([{ "at": "0s", "lasts": "8s", "target": "all", "do": stall }])
}

fn conforms(options: &[&str]) {
    let program = Program::compile("conformance.c", &[options, &["-lm"]].concat());
    let preempt = json!({ "preempt": { "per_million": 200_000 } });
    let preempted = json!([{ "at": "0s", "lasts": "8s", "target": "all", "do": preempt }]);
    for suite in SUITES {
        let expected = program.run_for_real(suite);
        assert!(expected.len() >= 10, "{suite} checks too little");
        for (luck, faults) in [(1, json!([])), (2, preempted.clone()), (3, watched())] {
            let run = program.simulate(suite, luck, faults.clone());
            let differences: Vec<_> =
                expected.iter().zip(&run.lines).filter(|(a, b)| a != b).collect();
            assert!(differences.is_empty(), "{suite}, real and simulated: {differences:#?}");
            let last = run.lines.last();
            let mut reports = &run.reports[..];
            if suite == "processes" {
                let [Report::ChildCrashed { signal: "SIGSEGV", .. }, rest @ ..] = reports else {
                    panic!("the child that stores to a bad address is not reported: {reports:?}");
                };
                reports = rest;
            }
            let success = Report::Exited { code: 0, terminated: false };
            assert_eq!(reports, [success], "{suite} after {last:?}");
            assert_eq!(run.lines.len(), expected.len());
            let again = program.simulate_with(suite, luck, faults, true);
            assert_eq!(
                again.outcome.trace_hash, run.outcome.trace_hash,
                "{suite} differs when traced"
            );
        }
    }
}

fn compute_as_on_linux(cases: &[&str]) {
    for options in [["-pie", "-fpie"], ["-no-pie", "-fno-pie"]] {
        let program = Program::compile("delicate_code.c", &options);
        let differs = |case: &&&str| {
            let expected = program.run_for_real(case);
            assert_eq!(expected.len(), 1, "{case}");
            [json!([]), watched()]
                .into_iter()
                .any(|it| program.simulate(case, 1, it).lines != expected)
        };
        let wrong = Vec::from_iter(cases.iter().filter(differs));
        assert!(wrong.is_empty(), "with {options:?}: {wrong:?}");
    }
}

#[test]
fn the_files_of_a_root_change_as_any_others_do() {
    let program = Program::compile("conformance.c", &["-lm"]).with_installed_files();
    assert_eq!(
        program.simulate("installed_files", 1, json!([])).lines,
        program.run_for_real("installed_files")
    );
}

#[test]
fn a_process_changes_its_user_as_on_linux() {
    let program = Program::compile("conformance.c", &["-lm"]).with_the_real_user();
    assert_eq!(program.simulate("users", 1, json!([])).lines, program.run_for_real("users"));
}

#[test]
fn a_power_loss_brings_back_an_installed_file_unless_its_change_was_synced() {
    let program = Program::compile("conformance.c", &["-lm"]).with_installed_files();
    let cut = json!([{ "at": "1s", "lasts": "1s", "target": "all", "do": "power_loss" }]);
    let after_the_cut = |luck| {
        program.simulate("installed_files_in_a_power_loss", luck, cut.clone()).lines[3..].to_vec()
    };
    let seen =
        Vec::from_iter(std::collections::BTreeSet::from_iter((0..30).flat_map(after_the_cut)));
    assert_eq!(seen, ["etc/a: ", "etc/a: etc/a", "etc/b: ", "etc/b: etc/b", "var/lib/d: "]);
}

#[test]
fn requests_of_io_uring_that_are_not_linked_take_effect_in_every_order() {
    let program = Program::compile("conformance.c", &["-lm"]);
    let orders = (0..60).flat_map(|luck| program.simulate("uring_order", luck, json!([])).lines);
    let orders = Vec::from_iter(std::collections::BTreeSet::from_iter(orders));
    assert_eq!(orders, ["abc", "acb", "bac", "bca", "cab", "cba"]);
}

#[test]
fn code_that_is_easy_to_break_by_rewriting_computes_what_it_would_on_linux() {
    compute_as_on_linux(&[
        "flags_across_a_call",
        "label_at_an_offset",
        "label_after_padding",
        "jump_past_a_prefix",
        "exchange_past_a_prefix",
        "skipped_load",
        "call_through_the_red_zone",
    ]);
}

#[test]
fn a_function_can_jump_to_a_computed_label_near_a_system_call() {
    compute_as_on_linux(&["label_before_a_call", "label_at_a_call", "pushed_label_before_a_call"]);
}

#[test]
fn a_function_can_jump_to_a_computed_label_near_a_preemption_point() {
    compute_as_on_linux(&[
        "label_at_a_branch",
        "label_in_a_waiting_loop",
        "label_at_an_exchange",
        "label_after_a_pointer",
        "label_after_a_call",
        "label_in_another_function",
    ]);
}

#[test]
fn a_table_inside_a_function_keeps_its_bytes_if_it_is_loaded_from_or_is_no_code() {
    compute_as_on_linux(&[
        "table_beside_a_computed_jump",
        "table_of_another_function",
        "table_at_the_end",
        "table_with_a_lock",
    ]);
}

#[test]
fn a_dynamically_linked_program_sees_what_it_would_on_linux() {
    conforms(&["-pie"]);
}

#[test]
fn a_dynamically_linked_program_at_a_fixed_address_sees_what_it_would_on_linux() {
    conforms(&["-no-pie", "-fno-pie"]);
}

#[test]
fn a_static_program_sees_what_it_would_on_linux() {
    conforms(&["-static-pie"]);
}

#[test]
fn a_stripped_static_program_at_a_fixed_address_sees_what_it_would_on_linux() {
    conforms(&["-static", "-s"]);
}

mod slow {
    use super::*;

    #[test]
    fn ordinary_calls_do_what_they_would_on_linux_however_a_program_is_optimised() {
        for options in ["-O1", "-O2 -static -s", "-Os -no-pie", "-O3 -static-pie"] {
            let program = Program::compile("ordinary_calls.c", &Vec::from_iter(options.split(' ')));
            let cases = program.run_for_real("list");
            assert_eq!(cases.len(), 27);
            for case in cases {
                let run = program.simulate(&case, 0, json!([]));
                assert_eq!(run.lines, program.run_for_real(&case), "{case} with {options}");
                let crashes = run.reports.iter().filter_map(|it| match it {
                    Report::ChildCrashed { signal, .. } => Some(*signal),
                    _ => None,
                });
                let expected =
                    if case == "exit_statuses" { &["SIGABRT", "SIGSEGV"][..] } else { &[] };
                assert_eq!(Vec::from_iter(crashes), expected, "{case} with {options}");
            }
        }
    }
}
