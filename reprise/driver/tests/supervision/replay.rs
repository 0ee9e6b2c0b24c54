//! Runs repeat exactly, in any process and on any processor.

use super::*;
use reprise_driver::runner::{BisectStep, FailureKind, RunError};
use reprise_plan::Violation;

const OLD_PROCESSOR: &str = "qemu-x86_64 -cpu qemu64";

#[test]
fn the_clean_testbed_passes_and_some_passes_are_replayed() {
    let mut runner = runner(&TESTBED);
    let runs: Vec<Run> = (0..2_000).map(|seed| check_seed(&mut runner, seed)).collect();
    assert_eq!(runs.iter().find_map(|run| run.failure.as_ref()), None);
    assert!((1..100).contains(&runs.iter().filter(|run| run.replayed).count()));
    assert!(runs.iter().all(|run| run.cpu > run.slowest && run.peak_memory > 0));
}

#[test]
fn each_planted_bug_is_a_violation_that_has_replayed() {
    let mut runner = runner(&TESTBED);
    for (bug, property) in [
        ("bug_early_reply", "unique_tickets"),
        ("bug_unsynced_directory", "unique_tickets"),
        ("bug_late_copy", "fresh_reads"),
        ("bug_no_resend", "liveness"),
    ] {
        let profile = format!("settings.{bug} = 1");
        let check = |seed| runner.check(&Input::seed(Seed(seed), Some(&profile))).unwrap();
        let breaks_it = |run: &Run| run.failure.as_ref().is_some_and(|it| it.property == property);
        let run = (0..20_000).map(check).find(breaks_it).expect(bug);
        assert!(run.replayed && run.failure.unwrap().kind == FailureKind::Violation);
    }
}

#[test]
fn a_bad_plan_or_profile_is_refused_and_the_runner_carries_on() {
    let mut runner = runner(&TESTBED);
    let plan = plan_with(&mut runner, 7, "no_such_setting");
    for input in [Input::Plan(&plan), Input::seed(Seed(7), Some("settings.no_such_setting = 1"))] {
        let Err(RunError::Invalid(error)) = runner.check(&input) else { panic!("it was accepted") };
        assert!(error.to_string().contains("no_such_setting"), "{error}");
    }
    assert_eq!(check_seed(&mut runner, 7).failure, None);
}

#[test]
fn traces_and_failures_are_byte_identical_on_an_old_processor() {
    let mut here = Runner::new(&TESTBED);
    let mut there = Runner::new(&TESTBED).under(OLD_PROCESSOR);
    there.catalog().expect("this test needs qemu-x86_64, from the package qemu-user");

    let defects = nondeterminism::TRAPPED.map(|(defect, _)| defect);
    let deaths = ["die_by_exit", "die_by_memory", "die_by_stack_overflow", "die_by_deadlock"];
    let switches = ["bug_no_resend"; 12].into_iter().chain(defects).chain(deaths);
    let mut kinds = std::collections::BTreeSet::new();
    for (seed, switch) in (0..).zip(switches) {
        let profile = format!("settings.{switch} = 1");
        let [ours, theirs] = [&mut here, &mut there].map(|runner| {
            let (input, mut file) = (Input::seed(Seed(seed), Some(&profile)), Vec::new());
            let options = TraceOptions { states: true, ..TraceOptions::default() };
            let run = runner.write_trace(&input, &options, &mut file).unwrap();
            (file, run.outcome, run.failure.map(|it| (it.kind, it.symptom, it.handler)))
        });
        assert!(!ours.0.is_empty() && ours.0 == theirs.0, "{switch}: seed {seed}'s traces differ");
        assert_eq!((&ours.1, &ours.2), (&theirs.1, &theirs.2));
        kinds.insert(ours.2.map(|(kind, ..)| kind));
    }
    assert_eq!(kinds.len(), 5, "the sample should hold passes and every kind of failure");
}

#[test]
fn a_plan_file_runs_by_hand_with_the_same_outcome() {
    let mut runner = runner(&TESTBED);
    let plan = runner.expand(Seed(7), None).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, plan.to_json()).unwrap();
    let mut by_hand = std::process::Command::new(TESTBED.path());
    let output = by_hand.arg("run").arg(file.path()).arg("20").output().unwrap();
    assert_eq!(serde_json::from_slice(&output.stdout).ok(), check_seed(&mut runner, 7).outcome);
    assert!(String::from_utf8_lossy(&output.stderr).contains("event 20"));
}

#[test]
fn a_dependence_on_the_processor_fails_a_replay_elsewhere_and_the_two_machines_locate_it() {
    let mut machines = [runner(&UNSAFE), Runner::new(&UNSAFE).under(OLD_PROCESSOR)];
    let mut plan = plan_with(&mut machines[0], 7, "leak_approximation");
    let [here, there] = machines.each_mut().map(|it| it.check(&Input::Plan(&plan)).unwrap());
    machines[0].record(&mut plan, &here);
    assert!(machines[0].compare_with_recorded(&plan, &here).is_ok());
    assert!(machines[1].compare_with_recorded(&plan, &there).is_err());

    let mut bisect_step = None;
    for turn in 0..5 {
        bisect_step = machines[turn % 2].next_bisect_step(&plan, bisect_step.as_ref()).unwrap().0;
    }
    let Some(BisectStep::Found { handler, evidence }) = bisect_step else {
        panic!("{bisect_step:?}")
    };
    assert_eq!(handler.label, "Copy");
    let sides: Vec<_> = evidence.iter().filter(|line| line.contains(" side: ")).collect();
    assert!(sides.len() == 2 && sides.iter().all(|it| it.contains("sent")), "{evidence:#?}");
}

#[test]
fn an_instruction_that_depends_on_the_processor_is_the_same_leak_everywhere() {
    let mut machines = [runner(&UNSAFE), Runner::new(&UNSAFE).under(OLD_PROCESSOR)];
    assert_eq!(check_seed(&mut machines[0], 7).failure, None, "linking one is harmless");
    for instruction in ["rcpss", "rdrand", "fyl2x", "rsqrtps"] {
        let plan = plan_with(&mut machines[0], 7, &format!("leak_{instruction}"));
        let [here, there] = machines.each_mut().map(|it| it.check(&Input::Plan(&plan)).unwrap());
        assert_eq!((here.trace_hash, &here.failure), (there.trace_hash, &there.failure));
        let Failure { kind, property, symptom, .. } = here.failure.expect(instruction);
        assert_eq!((kind, &*property), (FailureKind::Nondeterminism, "instruction"));
        assert!(symptom.starts_with(&format!("{instruction} in ")), "{symptom}");
    }
}

#[test]
fn a_build_and_its_c_library_see_the_same_processor_everywhere() {
    let mut machines = [runner(&UNSAFE), Runner::new(&UNSAFE).under(OLD_PROCESSOR)];
    for defect in ["leak_processor_features", "leak_c_mathematics"] {
        let plan = plan_with(&mut machines[0], 7, defect);
        let [here, there] = machines.each_mut().map(|it| it.run(&Input::Plan(&plan)).unwrap());
        assert!(here.outcome.is_some() && here.outcome == there.outcome, "{defect}");
    }
}

#[test]
fn a_replay_with_the_recorded_hash_and_another_verdict_differs() {
    let mut runner = runner(&TESTBED);
    let mut plan = runner.expand(Seed(7), None).unwrap();
    let passed = runner.run(&Input::Plan(&plan)).unwrap();
    let failed = |symptom| Run {
        failure: Some(Violation::new("fresh_reads", symptom, "").into()),
        ..passed.clone()
    };
    runner.record(&mut plan, &failed("stale"));
    assert!(runner.compare_with_recorded(&plan, &failed("stale")).is_ok());
    assert!(runner.compare_with_recorded(&plan, &failed("lost")).is_err());
    assert!(runner.compare_with_recorded(&plan, &passed).is_err());
}

#[test]
fn a_slow_machine_gives_a_long_handler_more_time_and_still_stops_an_endless_one() {
    let limits = Limits { handler_cpu_ms: 500, ..Limits::default() };
    let mut there = Runner::new(&TESTBED).with_limits(limits).under(OLD_PROCESSOR);
    let mut here = runner(&TESTBED);
    for (defect, spins) in [("compute_for_a_while", false), ("die_by_spin", true)] {
        let plan = plan_with(&mut here, 7, defect);
        let [ours, theirs] = [&mut here, &mut there].map(|runner| {
            let run = runner.run(&Input::Plan(&plan)).unwrap();
            (run.trace_hash, run.failure.map(|failure| failure.symptom))
        });
        assert_eq!((&ours, ours.1.is_some()), (&theirs, spins));
    }
}

#[test]
fn a_handler_near_the_limit_gets_its_verdict_by_work_on_any_machine() {
    let limits = Limits { handler_cpu_ms: 400, ..Limits::default() };
    let unlimited = Limits { handler_cpu_ms: 1_000_000, ..limits };
    let traced = |limits, machine, defect| {
        let mut runner = Runner::new(&TESTBED).with_limits(limits).under(machine);
        let plan = plan_with(&mut runner, 7, defect);
        let (run, events) = trace(&mut runner, &plan);
        (run.failure.map(|failure| failure.property), run.trace_hash, events)
    };
    let passed = traced(unlimited, "", "compute_under_the_limit");
    let spun = traced(limits, "", "compute_over_the_limit");
    assert_eq!((&passed.0, spun.0.as_deref()), (&None, Some("spin")));
    assert!(traced(limits, "", "compute_under_the_limit") == passed);
    assert!(traced(limits, OLD_PROCESSOR, "compute_under_the_limit") == passed);
    assert!(traced(limits, OLD_PROCESSOR, "compute_over_the_limit") == spun);
}
