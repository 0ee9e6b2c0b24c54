//! Each way of dying is a result for that seed alone.

use super::*;
use reprise_driver::runner::FailureKind::{self, Crash, Hang};
use reprise_plan::Actor;
use rustix::process::{Pid, Signal, kill_process};
use std::time::Duration;

/// Checks all that is promised of any crash, and returns the failure.
fn dies(build: &Build, defect: &str, kind: FailureKind, property: &str) -> Failure {
    let mut runner = runner(build);
    let neighbours = |runner: &mut Runner| [1, 2, 3].map(|seed| check_seed(runner, seed).outcome);
    let before = neighbours(&mut runner);

    let plan = plan_with(&mut runner, 7, defect);
    let run = runner.check(&Input::Plan(&plan)).unwrap();
    let failure = run.failure.expect("a death is never a pass");
    assert_eq!((failure.kind, failure.property.as_str()), (kind, property), "{failure:#?}");
    assert!(run.replayed && run.outcome.is_none());
    assert_eq!(neighbours(&mut runner), before);

    // The trace replays up to the start of the fatal handler.
    let (mut count, mut hash) = (0, None);
    let note = |event: TraceEvent| (count, hash) = (count + 1, Some(event.hash));
    let traced = runner.trace(&Input::Plan(&plan), &TraceOptions::default(), note).unwrap();
    assert_eq!((count, hash), (run.events, Some(run.trace_hash)));
    assert_eq!(failure.handler.as_ref().unwrap().number, count);
    assert_eq!(traced.failure.unwrap().symptom, failure.symptom);
    failure
}

/// As [`dies`], for a crash that happens inside the defect's own function.
fn dies_on_the_spot(defect: &str, kind: FailureKind, property: &str) -> Failure {
    let failure = dies(&TESTBED, defect, kind, property);
    assert_points_into(&failure, defect);
    let handler = failure.handler.as_ref().unwrap();
    assert!(matches!(handler.actor, Actor::Node(_)) && handler.label == "Copy", "{handler}");
    failure
}

#[test]
fn a_panic_is_a_crash_whose_symptom_hides_numbers_and_addresses() {
    let failure = dies_on_the_spot("die_by_panic", Crash, "panic");
    assert!(failure.symptom.starts_with("ticket # at # is unlucky"), "{}", failure.symptom);
    assert!(failure.summary.contains(" at 0x"), "{}", failure.summary);
}

#[test]
fn a_panic_in_a_closure_is_placed_in_the_function_around_it() {
    dies_on_the_spot("die_in_a_closure", Crash, "panic");
}

#[test]
fn each_panic_in_a_function_has_a_symptom_of_its_own() {
    let mut runner = runner(&TESTBED);
    let symptom = |seed| {
        let plan = plan_with(&mut runner, seed, "die_by_any_unwrap");
        Some(runner.run(&Input::Plan(&plan)).unwrap().failure?.symptom)
    };
    let symptoms: std::collections::BTreeSet<_> = (0..30).filter_map(symptom).collect();
    assert_eq!(symptoms.len(), 3, "{symptoms:#?}");
}

#[test]
fn each_bad_access_and_each_outermost_loop_in_a_function_has_one_symptom_of_its_own() {
    let limits = Limits { handler_cpu_ms: 100, ..Limits::default() };
    let mut runner = Runner::new(&UNSAFE).with_limits(limits);
    for defect in ["die_by_either_access", "die_by_loops_in_a_row"] {
        let plan = plan_with(&mut runner, 7, defect);
        let symptom = |luck| {
            let plan = Plan { luck: Seed(luck), ..plan.clone() };
            runner.run(&Input::Plan(&plan)).unwrap().failure.unwrap().symptom
        };
        let symptoms: std::collections::BTreeSet<_> = (0..10).map(symptom).collect();
        assert_eq!(symptoms.len(), 2, "{symptoms:#?}");
    }
}

/// How many symptoms a defect has, under ten lucks.
fn symptoms_of(defect: &str) -> usize {
    let limits = Limits { handler_cpu_ms: 100, ..Limits::default() };
    let mut runner = Runner::new(&TESTBED).with_limits(limits);
    let plan = plan_with(&mut runner, 7, defect);
    let symptom = |luck| {
        let plan = Plan { luck: Seed(luck), ..plan.clone() };
        runner.run(&Input::Plan(&plan)).unwrap().failure.unwrap().symptom
    };
    std::collections::BTreeSet::from_iter((0..10).map(symptom)).len()
}

#[test]
fn each_allocation_that_is_too_large_by_itself_has_a_symptom_of_its_own() {
    assert_eq!(symptoms_of("die_by_either_allocation"), 2);
}

/// The known issue review-175.
#[test]
#[should_panic(expected = "share a symptom")]
fn each_endless_loop_inside_an_outer_loop_has_a_symptom_of_its_own() {
    assert_eq!(symptoms_of("spin_in_either_inner_loop"), 2, "two loops share a symptom");
}

#[test]
fn an_address_in_a_panics_message_leaves_the_failure_the_same_in_every_process() {
    let plan = plan_with(&mut runner(&TESTBED), 7, "die_by_panic");
    let failure = || runner(&TESTBED).run(&Input::Plan(&plan)).unwrap().failure.unwrap();
    assert_eq!(failure(), failure());
}

#[test]
fn a_segfault_is_a_crash() {
    let failure = dies(&UNSAFE, "die_by_segfault", Crash, "segfault");
    assert!(failure.symptom.contains("die_by_segfault"), "{failure:#?}");
}

#[test]
fn a_crash_that_leaves_no_message_still_names_its_handler() {
    let mut runner = runner(&UNSAFE);
    let plan = plan_with(&mut runner, 7, "die_silently");
    let failure = runner.check(&Input::Plan(&plan)).unwrap().failure.unwrap();
    assert_eq!((failure.kind, failure.handler.unwrap().label.as_str()), (Crash, "Copy"));
}

#[test]
fn an_abort_is_a_crash() {
    dies_on_the_spot("die_by_abort", Crash, "signal");
}

#[test]
fn a_stack_overflow_is_a_crash() {
    dies_on_the_spot("die_by_stack_overflow", Crash, "stack_overflow");
}

#[test]
fn an_early_exit_is_a_crash_even_with_status_zero() {
    let failure = dies_on_the_spot("die_by_exit", Crash, "exit");
    assert_eq!(failure.evidence.last().unwrap(), "printed: all is well");
}

#[test]
fn too_much_output_is_a_crash() {
    dies_on_the_spot("die_by_output", Crash, "output");
}

#[test]
fn allocating_without_end_is_a_crash() {
    dies_on_the_spot("die_by_memory", Crash, "memory");
}

#[test]
fn allocating_without_end_from_the_c_library_is_a_crash() {
    let limits = Limits { memory_bytes: 16 << 20, handler_cpu_ms: 60_000, ..Limits::default() };
    let mut runner = Runner::new(&UNSAFE).with_limits(limits);
    for defect in ["die_by_c_memory", "die_by_mapped_memory"] {
        let plan = plan_with(&mut runner, 7, defect);
        let failure = runner.run(&Input::Plan(&plan)).unwrap().failure.unwrap();
        assert_eq!((failure.kind, failure.property.as_str()), (Crash, "memory"));
    }
}

#[test]
fn spinning_in_a_handler_is_a_hang() {
    let failure = dies(&TESTBED, "die_by_spin", Hang, "spin");
    assert!(failure.symptom.starts_with("node handler of message Copy"), "{failure:#?}");
}

#[test]
fn an_endless_loop_is_named_by_the_function_that_holds_it() {
    let mut runner = runner(&TESTBED);
    let plan = plan_with(&mut runner, 7, "die_by_either_loop");
    let symptom = |luck| {
        let plan = Plan { luck: Seed(luck), ..plan.clone() };
        runner.run(&Input::Plan(&plan)).unwrap().failure.unwrap().symptom
    };
    let symptoms: std::collections::BTreeSet<_> = (0..6).map(symptom).collect();
    let named = |function| symptoms.iter().any(|it| it.contains(function));
    assert!(symptoms.len() == 2 && named("scan_log") && named("wait_for_lease"), "{symptoms:#?}");
}

#[test]
fn an_endless_loop_is_a_spin_whatever_it_does() {
    let limits = Limits { handler_cpu_ms: 250, ..Limits::default() };
    let mut runner = Runner::new(&TESTBED).with_limits(limits);
    for defect in ["spin_empty", "spin_politely", "spin_copying", "spin_unwinding"] {
        let plan = plan_with(&mut runner, 7, defect);
        let run = runner.check(&Input::Plan(&plan)).unwrap();
        assert_eq!(run.failure.expect(defect).property, "spin");
    }
}

#[test]
fn a_loop_that_is_too_slow_to_reach_the_count_is_named_in_time_but_not_blamed() {
    let limits = Limits { handler_cpu_ms: 1_200, ..Limits::default() };
    let mut runner = Runner::new(&UNSAFE).with_limits(limits);
    let plan = plan_with(&mut runner, 7, "spin_in_the_kernel");
    let run = runner.check(&Input::Plan(&plan)).unwrap();
    let failure = run.failure.unwrap();
    assert_eq!(failure.kind, FailureKind::Unsupported);
    assert!(failure.symptom.contains("spin_in_the_kernel"), "{failure:#?}");
    assert!(run.cpu < Duration::from_secs(150), "{:?}", run.cpu);
}

#[test]
fn a_handler_of_many_short_calls_is_not_overcharged() {
    let limits = Limits { handler_cpu_ms: 1_000, ..Limits::default() };
    let mut runner = Runner::new(&TESTBED).with_limits(limits);
    let plan = plan_with(&mut runner, 7, "compute_by_calls");
    assert_eq!(runner.run(&Input::Plan(&plan)).unwrap().failure, None);
}

#[test]
fn a_recorded_verdict_changes_no_count_and_is_compared_with_it() {
    let limits = Limits { handler_cpu_ms: 200, ..Limits::default() };
    let limited = || Runner::new(&TESTBED).with_limits(limits);
    let mut plan = plan_with(&mut limited(), 7, "die_by_spin");
    let spun = limited().run(&Input::Plan(&plan)).unwrap();
    limited().record(&mut plan, &spun);
    let replay = limited().run(&Input::Plan(&plan)).unwrap();
    assert!(limited().compare_with_recorded(&plan, &replay).unwrap().is_some());

    limited().record(&mut plan, &Run { failure: None, ..spun });
    let replay = limited().run(&Input::Plan(&plan)).unwrap();
    assert!(limited().compare_with_recorded(&plan, &replay).is_err());
}

#[test]
fn blocking_for_ever_is_a_hang() {
    dies_on_the_spot("die_by_deadlock", Hang, "blocked");
}

#[test]
fn blocking_after_long_work_is_a_hang() {
    let mut runner = Runner::new(&TESTBED);
    let plan = plan_with(&mut runner, 7, "die_by_late_deadlock");
    assert_eq!(runner.run(&Input::Plan(&plan)).unwrap().failure.unwrap().property, "blocked");
}

#[test]
fn endless_events_at_one_instant_are_a_hang() {
    dies(&TESTBED, "die_by_standstill", Hang, "standstill");
}

#[test]
fn endless_events_while_time_creeps_on_are_a_hang() {
    dies(&TESTBED, "die_by_event_storm", Hang, "event_storm");
}

#[test]
fn printing_cannot_corrupt_a_result() {
    let mut runner = runner(&TESTBED);
    let plan = plan_with(&mut runner, 7, "chatter");
    assert_eq!(runner.check(&Input::Plan(&plan)).unwrap().failure, None);
}

/// Traces a long run, and has `meddle` at its process while the trace is still coming.
fn survives(meddle: impl Fn(Pid)) {
    let mut runner = runner(&TESTBED);
    let mut plan = runner.expand(Seed(7), None).unwrap();
    plan.workload.rate = 500;
    let (expected, expected_events) = trace(&mut runner, &plan);

    let mut runner = super::runner(&TESTBED);
    let mut events = Vec::new();
    let run = runner.trace(&Input::Plan(&plan), &TraceOptions::default(), |event| {
        if event.number == 100 {
            let children = std::fs::read_to_string("/proc/thread-self/children").unwrap();
            meddle(
                Pid::from_raw(
                    children.split(' ').rfind(|id| !id.is_empty()).unwrap().parse().unwrap(),
                )
                .unwrap(),
            );
        }
        events.push(event);
    });
    assert_eq!(run.unwrap().outcome, expected.outcome);
    assert!(events == expected_events);
}

#[test]
fn a_paused_process_is_not_a_hang() {
    survives(|process| {
        kill_process(process, Signal::STOP).unwrap();
        std::thread::sleep(Duration::from_secs(2));
        kill_process(process, Signal::CONT).unwrap();
    });
}

#[test]
fn a_process_that_is_never_continued_is_replaced() {
    survives(|process| kill_process(process, Signal::STOP).unwrap());
}

#[test]
fn a_slow_reader_of_the_trace_is_not_a_hang() {
    survives(|_| std::thread::sleep(Duration::from_secs(2)));
}

#[test]
fn a_kill_from_outside_is_not_blamed_on_the_seed() {
    for signal in [Signal::KILL, Signal::TERM, Signal::SEGV] {
        survives(|process| kill_process(process, signal).unwrap());
    }
}

#[test]
fn processes_that_are_killed_again_and_again_in_one_handler_are_not_blamed() {
    let folder = tempfile::tempdir().unwrap();
    let (script, count) = (folder.path().join("killer"), folder.path().join("count"));
    // A handler that blocks holds each process in one place until it is killed.
    let plan = plan_with(&mut runner(&TESTBED), 7, "die_by_deadlock");
    for (signal, kills) in [("KILL", 10), ("TERM", 8)] {
        std::fs::write(&count, "").unwrap();
        let count = count.display();
        let kill = format!("(sleep 0.4; kill -{signal} $$) & fi");
        let text = format!("echo >> {count}; if [ $(wc -l < {count}) -le {kills} ]; then {kill}");
        std::fs::write(&script, text + "; exec \"$@\"").unwrap();
        let mut runner = runner(&TESTBED).under(&format!("/bin/sh {}", script.display()));
        let failure = runner.check(&Input::Plan(&plan)).unwrap().failure.unwrap();
        assert_eq!(failure.property, "blocked", "{signal}: {failure:#?}");
    }
}
