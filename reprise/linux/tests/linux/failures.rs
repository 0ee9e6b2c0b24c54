//! What is reported when a program goes wrong, and what the faults that concern threads do.

use crate::lab::{Program, Run};
use reprise_linux::{Report, Stack};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::sync::LazyLock;

static RUST: LazyLock<Program> = LazyLock::new(|| Program::compile("bugs.rs", &["-g"]));
static C: LazyLock<Program> = LazyLock::new(|| Program::compile("bugs.c", &[]));

const SUCCESS: Report = Report::Exited { code: 0, terminated: false };

fn fault(at: &str, lasts: &str, action: Value) -> Value {
    json!([{ "at": at, "lasts": lasts, "target": "all", "do": action }])
}

fn preemption() -> Value {
    fault("0s", "8s", json!({ "preempt": { "per_million": 50_000 } }))
}

fn plainly(program: &Program, argument: &str) -> Run {
    program.simulate(argument, 1, json!([]))
}

fn deadlocked(run: &Run) -> Option<Vec<(&str, &str)>> {
    let [Report::Deadlock { stacks }] = &run.reports[..] else { return None };
    Some(stacks.iter().map(|stack: &Stack| (&*stack.thread, stack.culprit())).collect())
}

#[test]
fn a_lost_update_shows_only_when_threads_are_preempted_or_stalled() {
    let totals = |faults: Value| -> BTreeSet<String> {
        (0..10).flat_map(|luck| RUST.simulate("race", luck, faults.clone()).lines).collect()
    };
    assert_eq!(totals(json!([])), ["200".to_string()].into());
    assert!(totals(preemption()).len() > 3);
    let stall = json!({ "thread_stall": { "per_million": 50_000, "by": "1ms" } });
    assert!(totals(fault("0s", "8s", stall)).len() > 3);
}

#[test]
fn a_lock_inversion_is_a_deadlock_of_the_two_threads_although_a_third_runs_on() {
    assert_eq!(plainly(&RUST, "inversion").reports, [SUCCESS]);
    let runs: Vec<Run> =
        (0..10).map(|luck| RUST.simulate("inversion", luck, preemption())).collect();
    let cycles: Vec<_> = runs.iter().filter_map(deadlocked).collect();
    assert!(cycles.len() >= 3, "only {} of 10 runs deadlocked", cycles.len());
    assert_eq!(cycles[0], [("forward (1)", "bugs::transfer"), ("backward (2)", "bugs::transfer")]);

    let cycle = [("program (1)", "take_both"), ("program (2)", "take_both")];
    assert_eq!(deadlocked(&plainly(&C, "inversion")).unwrap(), cycle);
}

#[test]
fn idle_workers_that_wait_for_the_lock_on_their_queue_are_not_a_deadlock() {
    for luck in 0..30 {
        assert_eq!(RUST.simulate("pools", luck, preemption()).reports, [SUCCESS]);
    }
}

#[test]
fn a_loop_with_no_way_out_is_a_hang_although_other_threads_run_on() {
    let hang = |run: Run| match &run.reports[..] {
        [Report::Hung { stack }] => format!("{}, {}", stack.thread, stack.culprit()),
        other => panic!("no hang: {other:?}"),
    };
    assert_eq!(hang(plainly(&C, "empty_loop")), "program (1), loop_for_ever");
    assert_eq!(hang(C.simulate("empty_loop", 1, preemption())), "program (1), loop_for_ever");
    assert_eq!(hang(plainly(&C, "pausing_loop")), "program (0), pause_for_ever");
}

#[test]
fn a_loop_that_waits_seconds_for_an_alarm_or_another_thread_is_not_a_hang() {
    assert_eq!(plainly(&C, "loop_until_alarm").reports, [SUCCESS]);
    assert_eq!(plainly(&C, "loop_until_released").reports, [SUCCESS]);
}

#[test]
fn a_loop_that_works_until_a_flag_is_set_ends_however_it_is_laid_out() {
    for level in ["-O0", "-O1", "-O2", "-Os"] {
        for options in [&[level][..], &[level, "-no-pie", "-fno-pie"]] {
            let program = Program::compile("working_loops.c", options);
            assert_eq!(plainly(&program, "").reports, [SUCCESS], "{options:?}");
        }
    }
}

#[test]
fn a_crash_names_its_signal_thread_and_function() {
    let crash = |run: Run| match &run.reports[..] {
        [Report::Killed { signal, stack, .. }] => {
            format!("{signal}, {}, {}", stack.thread, stack.culprit())
        }
        other => panic!("no crash: {other:?}"),
    };
    assert_eq!(crash(plainly(&C, "wild")), "SIGSEGV, program (0), scribble");
    let overflow = plainly(&RUST, "overflow");
    assert!(overflow.lines.iter().any(|line| line.contains("has overflowed its stack")));
    assert_eq!(crash(overflow), "SIGABRT, deep (1), bugs::recurse");
}

#[test]
fn a_panic_comes_with_its_threads_stack() {
    let run = plainly(&RUST, "panic");
    let [Report::Panicked { stack }] = &run.reports[..] else { panic!("{:?}", run.reports) };
    assert_eq!(stack.thread, "doomed (1)");
    assert!(stack.culprit().starts_with("bugs::main"), "{stack}");
    assert!(stack.to_string().contains("bugs.rs:"), "{stack}");
}

#[test]
fn a_call_that_is_not_emulated_is_named_with_its_caller() {
    let unsupported = |run: Run| match &run.reports[..] {
        [Report::Unsupported { call, stack, .. }] => format!("{call} in {}", stack.culprit()),
        other => panic!("not unsupported: {other:?}"),
    };
    assert_eq!(unsupported(plainly(&RUST, "unsupported")), "chroot in bugs::change_root");
    assert_eq!(unsupported(plainly(&C, "int_0x80")), "a 32-bit system call (int 0x80) in main");
    // This one is only refused, but a program that then fails has not shown a bug of its own.
    assert_eq!(unsupported(plainly(&C, "io_uring")), "io_uring_setup in main");
    assert_eq!(unsupported(plainly(&C, "pidfd")), "pidfd_open in main");
    assert_eq!(unsupported(plainly(&C, "openat2")), "openat2 in main");
}

#[test]
fn sigterm_runs_the_programs_handler_or_else_ends_it() {
    let terminate = fault("1500ms", "0s", json!("terminate"));
    let graceful = C.simulate("graceful", 1, terminate.clone());
    assert_eq!(graceful.lines, ["woken with 3 seconds left"]);
    assert_eq!(graceful.reports, [Report::Exited { code: 0, terminated: true }]);
    let abrupt = RUST.simulate("sleep", 1, terminate).reports;
    assert!(matches!(abrupt[..], [Report::Killed { signal: "SIGTERM", terminated: true, .. }]));
}

#[test]
fn a_store_to_a_shared_mapping_survives_a_crash_but_not_always_a_power_loss() {
    let second_boots = |action: &str| -> BTreeSet<String> {
        let run = |luck| C.simulate("mapped", luck, fault("1s", "1s", json!(action)));
        (0..20).map(|luck| run(luck).lines[1].clone()).collect()
    };
    assert_eq!(second_boots("crash"), ["2".to_string()].into());
    assert!(second_boots("power_loss").contains("1"));
}

#[test]
fn what_is_not_emulated_is_never_ignored() {
    for case in [
        "misaligned_rcpps",
        "rdrand",
        "fsin",
        "urgent_data",
        "stop",
        "size_limit",
        "patch_constant",
        "shared_code",
        "far_end_of_reservation",
        "growing_shared_memory",
        "ipv6_multicast",
        "huge_file",
        "file_limit",
        "store_across_a_ring",
        "address_limit",
        "data_limit",
        "process_limit",
        "cpu_limit",
        "timestamp",
        "low_water_mark",
        "corked_datagram",
        "signal_on_input",
        "seal",
        "cpu_timer",
        "low_mapping",
        "generated_rdrand",
        "generated_among_code",
        "generated_fsin",
        "generated_across_pages",
        "rdrand_among_constants",
        "foreign_address",
        "computed_jump_into_an_instruction",
        "copy_of_own_code",
    ] {
        let reports = plainly(&C, case).reports;
        assert!(matches!(reports[..], [Report::Unsupported { .. }]), "{case}: {reports:?}");
    }
}

#[test]
fn an_instruction_that_is_hidden_inside_another_does_not_show_the_real_processor() {
    let generated = ["hidden_rdrand", "hidden_fsin", "hidden_behind_a_pointer"];
    let loaded = ["jump_into_own_instruction", "pointer_into_own_instruction"];
    for case in generated.into_iter().chain(loaded) {
        let reports = plainly(&C, case).reports;
        let [Report::Unsupported { call, .. }] = &reports[..] else {
            panic!("{case}: {reports:?}")
        };
        assert!(call.contains("depends on the real processor"), "{case}: {call}");
    }
}

/// Otherwise all the rounds would be one event, which the watchdog takes for a hang.
#[test]
fn time_passes_whenever_a_program_fills_much_memory_although_it_freed_as_much() {
    assert_eq!(plainly(&C, "refill").lines, ["1"; 4]);
}

#[test]
fn more_scattered_mappings_than_the_real_kernel_may_allow_are_unsupported() {
    for (case, lines) in [("scattered_mappings", 0), ("scattered_mappings_and_fork", 1)] {
        let Run { reports, lines: printed, .. } = plainly(&C, case);
        let [Report::Unsupported { call, .. }] = &reports[..] else {
            panic!("{case}: {reports:?}")
        };
        assert!(call.contains("60,000 mappings"), "{case}: {call}");
        assert_eq!(printed.len(), lines, "{case}");
    }
}

#[test]
fn mappings_that_a_process_has_unmapped_do_not_count_towards_the_limit() {
    assert_eq!(plainly(&C, "scattered_mappings_in_turn").reports, [SUCCESS]);
}

#[test]
fn guard_pages_in_a_heap_that_has_shrunk_do_not_count_towards_the_limit() {
    assert_eq!(plainly(&C, "guarded_heaps_in_turn").reports, [SUCCESS]);
}

#[test]
fn a_program_is_not_blamed_for_needing_addresses_that_linux_would_give() {
    for case in ["needs_hint", "needs_low_hint", "needs_free_address", "needs_many_addresses"] {
        C.run_for_real(case);
        let reports = plainly(&C, case).reports;
        let [Report::Unsupported { call, .. }] = &reports[..] else {
            panic!("{case}: {reports:?}")
        };
        assert!(call.starts_with("mmap"), "{case}: {call}");
    }
}

#[test]
fn a_program_that_has_coped_with_another_address_is_blamed_for_its_crash() {
    for case in
        ["uses_other_address", "used_other_address", "opens_other_address", "gives_up_hinting"]
    {
        let reports = plainly(&C, case).reports;
        assert!(matches!(reports[..], [Report::Killed { .. }]), "{case}: {reports:?}");
    }
}

/// A trap at each turn would take so much simulated time that the alarm goes off.
#[test]
fn a_compiled_loop_beside_a_computed_jump_meets_its_deadline() {
    let mut late = Vec::new();
    for options in [["-O2", "-pie", "-fpie"], ["-O2", "-no-pie", "-fno-pie"]] {
        let program = Program::compile("short_loops.c", &options);
        let cases = ["before_a_tail_call", "beside_a_named_label", "with_inline_calls"].into_iter();
        let cases = cases.filter(|case| plainly(&program, case).lines != ["done"]);
        late.extend(cases.map(|case| (options[1], case)));
    }
    assert_eq!(late, []);
}

#[test]
fn a_large_process_does_not_hold_what_it_has_freed_lazily() {
    assert_eq!(plainly(&C, "lazy_free").lines, ["0"]);
}

#[test]
fn a_join_of_a_thread_that_waits_for_sigterm_is_not_a_deadlock() {
    assert_eq!(plainly(&C, "await_sigterm").reports, []);
}

#[test]
fn the_order_of_a_directory_varies_between_runs() {
    let orders: BTreeSet<_> =
        (0..10).map(|luck| C.simulate("list", luck, json!([])).lines).collect();
    assert!(orders.len() > 5, "{orders:?}");
}

#[test]
fn the_clocks_keep_their_promises_under_faults() {
    let says = |case, luck, fault| C.simulate(case, luck, fault).lines;
    assert_eq!(says("boot_time", 1, fault("1s", "3s", json!("suspend"))), ["1"]);
    assert_eq!(says("boot_time", 1, fault("1s", "3s", json!("freeze"))), ["0"]);
    let set_back = json!({ "clock_offset": { "micros": -100_000 } });
    assert_eq!(says("sleep_until", 1, fault("1s", "5s", set_back)), ["1"]);
    for luck in 0..10 {
        assert_eq!(says("monotonic", luck, fault("1s", "1s", json!("crash"))), ["1", "1"]);
    }
}

#[test]
fn a_step_forwards_or_a_suspension_brings_the_end_of_a_wait_nearer() {
    let says = |case, fault| C.simulate(case, 1, fault).lines;
    let step = json!({ "clock_break": { "micros": 2_000_000 } });
    assert_eq!(says("sleep_past_a_step", fault("1s", "6s", step)), ["1"]);
    for case in ["sleep_past_a_suspension", "timer_past_a_suspension"] {
        assert_eq!(says(case, fault("1s", "3s", json!("suspend"))), ["1"], "{case}");
    }
}

#[test]
fn a_debug_build_can_wait_for_an_atomic_flag() {
    let program = Program::compile("waits.rs", &["-Copt-level=0"]);
    assert_eq!(plainly(&program, "").reports, [SUCCESS]);
}

#[test]
fn a_read_only_file_stays_so_after_a_restart() {
    for action in ["crash", "power_loss"] {
        let run = C.simulate("read_only_file", 1, fault("1s", "1s", json!(action)));
        assert_eq!(run.lines, ["1", "0"], "{action}");
    }
}

#[test]
fn a_child_that_dies_of_sigpipe_has_crashed_if_that_came_from_a_connection() {
    assert_eq!(plainly(&C, "broken_pipe").reports, [SUCCESS]);
    let reports = plainly(&C, "broken_connection").reports;
    assert!(matches!(reports[0], Report::ChildCrashed { signal: "SIGPIPE", .. }), "{reports:?}");
}
