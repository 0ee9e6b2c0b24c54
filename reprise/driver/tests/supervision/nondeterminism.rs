//! Each nondeterminism is reported with its source.

use super::*;
use reprise_driver::runner::FailureKind;

fn leak(runner: &mut Runner, defect: &str) -> (Run, Failure) {
    let plan = plan_with(runner, 7, defect);
    let run = runner.check(&Input::Plan(&plan)).unwrap();
    let failure = run.failure.clone().unwrap_or_else(|| panic!("{defect} went unnoticed"));
    assert_eq!(failure.kind, FailureKind::Nondeterminism, "{failure:#?}");
    assert_eq!(failure.handler.as_ref().unwrap().label, "Copy", "{defect}: {failure:#?}");
    (run, failure)
}

pub const TRAPPED: [(&str, &str); 9] = [
    ("leak_wall_clock", "clock"),
    ("leak_monotonic_clock", "clock"),
    ("leak_hash_order", "entropy"),
    ("leak_thread", "thread"),
    ("leak_file", "file"),
    ("leak_socket", "socket"),
    ("leak_variable", "environment"),
    ("leak_process_id", "process"),
    ("leak_sleep", "sleep"),
];

#[test]
fn an_os_call_for_the_real_world_is_trapped_at_its_line() {
    let mut runner = runner(&TESTBED);
    for (defect, property) in TRAPPED {
        let (run, failure) = leak(&mut runner, defect);
        assert_eq!(failure.property, property, "{failure:#?}");
        assert_points_into(&failure, defect);
        assert!(failure.evidence.iter().any(|line| line.contains("on_copy")), "{failure:#?}");
        assert!(run.replayed);
    }
}

#[test]
fn a_logarithm_is_computed_portably_and_is_no_nondeterminism() {
    let mut runner = runner(&TESTBED);
    let plan = plan_with(&mut runner, 7, "leak_floating_point");
    assert_eq!(runner.check(&Input::Plan(&plan)).unwrap().failure, None);
}

#[test]
fn the_kernel_traps_what_bypasses_the_c_library() {
    let mut runner = runner(&UNSAFE);
    for (defect, property) in [("leak_raw_system_call", "entropy"), ("leak_cycle_counter", "clock")]
    {
        let (_, failure) = leak(&mut runner, defect);
        assert_eq!(failure.property, property, "{failure:#?}");
        assert!(failure.symptom.contains(defect), "{failure:#?}");
    }
}

/// Asserts that a lone check finds the mismatch, and shows the message that differed.
fn shows_both_sides(runner: &mut Runner, defect: &str) -> Failure {
    let (run, failure) = leak(runner, defect);
    assert_eq!(failure.property, "mismatch", "{failure:#?}");
    assert!(!run.replayed);
    let side = |name| failure.evidence.iter().find_map(|line| line.strip_prefix(name)).unwrap();
    let sides = [side("one side:   "), side("other side: ")];
    assert!(sides[0] != sides[1] && sides.iter().all(|it| it.contains("sent")), "{failure:#?}");
    failure
}

#[test]
fn what_depends_on_memory_layout_or_surroundings_is_caught_by_comparison() {
    let (unknown, surroundings) =
        ("an unidentified source", "the process's environment or memory layout");
    let order = "the order of heap addresses";
    for (build, defect, source, reason) in [
        (&TESTBED, "leak_heap_address", unknown, "a randomised address"),
        (&TESTBED, "leak_address_order", order, "follows the order of heap addresses"),
        (&TESTBED, "leak_stack_address", surroundings, "where its stack"),
        (&TESTBED, "leak_environment_list", surroundings, "follows the process's environment"),
        (&UNSAFE, "leak_processor_randomness", unknown, "the processor's randomness"),
    ] {
        let failure = shows_both_sides(&mut runner(build), defect);
        assert_eq!(failure.symptom, source);
        assert_eq!(failure.handler.as_ref().unwrap().name(), "node handler of message Copy");
        assert!(failure.summary.contains(reason), "{defect}: {failure:#?}");
    }
}

#[test]
fn an_order_of_addresses_that_differed_only_by_history_is_shown_from_both_sides() {
    let mut runner = runner(&TESTBED);
    let profile = Some("settings.leak_distant_address_order = 1");
    let runs = (0..200).map(|seed| runner.check(&Input::seed(Seed(seed), profile)).unwrap());
    let failures: Vec<Failure> = runs.filter_map(|run| run.failure).take(5).collect();
    assert_eq!(failures.len(), 5);
    for failure in failures {
        assert!(failure.summary.contains("the order of heap addresses"), "{failure:#?}");
        assert!(failure.evidence.last().unwrap().starts_with("other side: sent"), "{failure:#?}");
    }
}

#[test]
fn an_order_of_addresses_is_caught_in_every_seed_however_old_the_processes_are() {
    let mut runner = runner(&TESTBED);
    assert!((100..140).all(|seed| check_seed(&mut runner, seed).failure.is_none()));
    for defect in
        ["leak_address_order", "leak_order_of_two_addresses", "leak_order_of_large_blocks"]
    {
        for _ in 0..6 {
            leak(&mut runner, defect);
        }
        for luck in 0..10 {
            let plan = Plan { luck: Seed(luck), ..plan_with(&mut runner, 7, defect) };
            let failure = runner.check(&Input::Plan(&plan)).unwrap().failure;
            assert_eq!(failure.expect(defect).symptom, "the order of heap addresses");
        }
    }
}

#[test]
fn an_order_of_addresses_is_caught_whatever_earlier_runs_left_behind() {
    let mut runner = runner(&TESTBED);
    let plan = plan_with(&mut runner, 7, "leak_order_among_leftovers");
    for luck in 0..40 {
        let with = |luck| Plan { luck: Seed(luck), ..plan.clone() };
        runner.run(&Input::Plan(&with(1_000 + luck))).unwrap();
        let failure = runner.check(&Input::Plan(&with(luck))).unwrap().failure;
        assert_eq!(failure.map(|it| it.kind), Some(FailureKind::Nondeterminism), "luck {luck}");
    }
}

#[test]
fn an_order_of_addresses_is_caught_although_only_one_process_has_yet_to_fill_a_lazy_static() {
    let profile = Some("settings.leak_order_after_a_lazy_static = 1");
    // Either of the two processes may be that one.
    for earlier_seeds in [0, 1, 2] {
        let mut runner = runner(&TESTBED);
        if earlier_seeds > 0 {
            (0..earlier_seeds).for_each(|seed| drop(check_seed(&mut runner, seed)));
            runner.run(&Input::seed(Seed(7), profile)).unwrap();
        }
        let failure = runner.check(&Input::seed(Seed(7), profile)).unwrap().failure;
        assert_eq!(failure.map(|it| it.kind), Some(FailureKind::Nondeterminism), "{earlier_seeds}");
    }
}

#[test]
fn an_order_of_addresses_is_caught_in_a_large_heap_and_in_blocks_from_c() {
    let mut runner = runner(&UNSAFE);
    for defect in ["leak_order_of_huge_blocks", "leak_order_of_c_blocks"] {
        let plan = plan_with(&mut runner, 7, defect);
        let failure = runner.check(&Input::Plan(&plan)).unwrap().failure.expect(defect);
        assert_eq!(failure.property, "mismatch", "{defect}");
    }
}

#[test]
fn blocks_from_c_keep_their_contents_and_a_growing_block_counts_once() {
    let mut runner = Runner::new(&UNSAFE);
    for switch in ["use_c_blocks", "grow_a_huge_block"] {
        let plan = plan_with(&mut runner, 7, switch);
        assert_eq!(runner.check(&Input::Plan(&plan)).unwrap().failure, None, "{switch}");
    }
}

#[test]
fn uninitialised_memory_is_traced_to_its_allocation() {
    for defect in ["leak_fresh_memory", "leak_padding"] {
        let failure = shows_both_sides(&mut runner(&UNSAFE), defect);
        let source = format!("uninitialised memory from {defect} (tests/testbed/src/defects.rs)");
        assert_eq!(failure.symptom, source, "{failure:#?}");
    }
}

#[test]
fn bytes_that_no_description_mentions_are_shown() {
    let Failure { evidence, .. } = shows_both_sides(&mut runner(&UNSAFE), "leak_padding");
    for bytes in ["00 00 00", "ff ff ff"] {
        let side = format!("sent that in 93 bytes; from offset 90: {bytes}");
        assert!(evidence.iter().any(|line| line.ends_with(&side)), "{evidence:#?}");
    }
}

#[test]
fn what_an_earlier_run_left_is_traced_to_its_static() {
    for (defect, name) in [
        ("leak_static_counter", "leak_static_counter::NEXT"),
        ("leak_first_run", "IS_WARM"),
        ("leak_previous_run", "leak_previous_run::LAST"),
        ("leak_among_harmless_statics", "leak_among_harmless_statics::HISTORY"),
        ("leak_among_logging", "leak_among_logging::LOGGED"),
    ] {
        let mut runner = runner(&TESTBED);
        let failure = shows_both_sides(&mut runner, defect);
        assert_eq!(failure.symptom, format!("state left in reprise_testbed::defects::{name}"));
        assert!(failure.summary.contains("an earlier run"), "{failure:#?}");
        assert_eq!(check_seed(&mut runner, 1).failure, None);
    }
}

#[test]
fn a_static_on_a_rare_path_is_caught_the_first_time_that_the_path_is_taken() {
    for defect in ["leak_static_counter", "leak_first_run"] {
        let mut runner = runner(&TESTBED);
        assert!((100..400).all(|seed| check_seed(&mut runner, seed).failure.is_none()));
        leak(&mut runner, defect);
    }
}

fn cached_luck(runner: &mut Runner, seed: u64) -> Option<String> {
    let run = runner.check(&Input::seed(Seed(seed), Some("settings.leak_cached_luck = 1")));
    run.unwrap().failure.map(|failure| failure.symptom)
}

#[test]
fn a_cache_of_the_first_run_is_caught_by_a_job_that_checks_only_one_seed() {
    let symptom = cached_luck(&mut runner(&TESTBED), 7).unwrap();
    assert_eq!(symptom, "state left in reprise_testbed::defects::leak_cached_luck::FIRST");
}

#[test]
fn a_cache_is_caught_although_every_process_began_by_caching_the_same() {
    let mut runner = runner(&TESTBED);
    let alike = plan_with(&mut runner, 7, "leak_cached_luck");
    assert!((0..3).all(|_| runner.check(&Input::Plan(&alike)).unwrap().failure.is_none()));
    assert!(cached_luck(&mut runner, 8).unwrap().ends_with("FIRST"));
}

#[test]
fn intermittent_nondeterminism_is_located_every_time_that_it_shows() {
    let mut runner = runner(&UNSAFE);
    let profile = Some("settings.leak_now_and_then = 1");
    let runs = (0..20_000).map(|seed| runner.check(&Input::seed(Seed(seed), profile)).unwrap());
    let failures: Vec<Failure> = runs.filter_map(|run| run.failure).take(10).collect();
    assert_eq!(failures.len(), 10);
    for failure in failures {
        assert_eq!(failure.symptom, "an unidentified source", "{failure:#?}");
        assert_eq!(failure.handler.as_ref().unwrap().name(), "node handler of message Copy");
        assert!(failure.evidence.last().unwrap().starts_with("other side"), "{failure:#?}");
    }
}

#[test]
fn a_crash_or_violation_that_does_not_repeat_is_not_blamed_on_the_system() {
    let (_, failure) = leak(&mut runner(&TESTBED), "leak_into_panic");
    assert!(failure.evidence.iter().any(|line| line.contains("panic")), "{failure:#?}");
}

#[test]
fn nondeterminism_that_only_reaches_a_log_line_is_caught_in_a_sample() {
    let mut runner = runner(&TESTBED);
    let profile = Some("settings.leak_into_log = 1");
    let check = |seed| runner.check(&Input::seed(Seed(seed), profile)).unwrap().failure;
    let failure = (0..20_000).find_map(check).unwrap();
    assert_eq!(failure.symptom, "the words of the trace");
    assert_eq!(failure.handler.as_ref().unwrap().name(), "node handler of message Copy");
    assert!(failure.evidence.last().unwrap().contains("the ticket is at 0x"), "{failure:#?}");
}

#[test]
fn nondeterminism_that_only_reaches_a_log_line_is_caught_in_every_failing_seed() {
    let mut runner = runner(&TESTBED);
    let profile = Some("settings.leak_into_log = 1\nsettings.bug_no_resend = 1");
    let mut logged_and_failed = 0;
    for seed in 0..200 {
        let plan = runner.expand(Seed(seed), profile).unwrap();
        let (run, events) = trace(&mut runner, &plan);
        if run.failure.is_some() && format!("{events:?}").contains("the ticket is at") {
            let failure = runner.check(&Input::Plan(&plan)).unwrap().failure.unwrap();
            assert_eq!(failure.symptom, "the words of the trace", "{failure:#?}");
            logged_and_failed += 1;
        }
    }
    assert!(logged_and_failed >= 3);
}

#[test]
fn a_run_that_tracing_changes_is_reported_as_that() {
    let mut runner = runner(&TESTBED);
    // Only a sample of passing runs is traced.
    let failure = (0..4_096).find_map(|seed| {
        let plan = plan_with(&mut runner, seed, "leak_through_tracing");
        runner.check(&Input::Plan(&plan)).unwrap().failure
    });
    let failure = failure.expect("some run is traced");
    assert_eq!(failure.symptom, "tracing changes the run", "{failure:#?}");
}

#[test]
fn a_static_is_named_even_if_the_run_abandons_an_attempt() {
    let input = Input::seed(Seed(4609168780943719505), Some("settings.leak_static_counter = 1"));
    let failure = runner(&TESTBED).check(&input).unwrap().failure.unwrap();
    assert!(failure.symptom.ends_with("leak_static_counter::NEXT"), "{failure:#?}");
}
