//! A system that has asked for it gets entropy and the time from the run.

use super::nondeterminism::TRAPPED;
use super::*;
use reprise_fixtures::ANSWERED;
use reprise_plan::{Effect, FailureKind, Window};
use std::collections::BTreeSet;

const DRAWS: [&str; 7] = [
    "draw_hash_order",
    "draw_old_rand",
    "draw_rand",
    "draw_fastrand",
    "draw_getrandom",
    "draw_device",
    "draw_raw",
];

fn quiet_plan(runner: &mut Runner, switch: &str) -> Plan {
    Plan { faults: Vec::new(), ..plan_with(runner, 7, switch) }
}

/// The numbers that the defect sent, with when.
fn numbers(runner: &mut Runner, plan: &Plan) -> Vec<(u64, u64)> {
    let (run, events) = trace(runner, plan);
    assert_eq!(run.failure, None);
    let number = |event: &TraceEvent| {
        event.effects.iter().find_map(|effect| match effect {
            Effect::Sent { detail, .. } => Some((event.at.as_micros(), detail.parse().ok()?)),
            _ => None,
        })
    };
    events.iter().filter_map(number).collect()
}

#[test]
fn every_os_call_gets_the_same_answer_whatever_the_process_has_run_before() {
    let mut runner = runner(&ANSWERED);
    for switch in DRAWS.into_iter().chain(["read_clocks", "fill_table_once"]) {
        let profile = format!("settings.{switch} = 1");
        for seed in 0..12 {
            let run = runner.check(&Input::seed(Seed(seed), Some(&profile))).unwrap();
            assert_eq!(run.failure, None, "{switch}, seed {seed}");
        }
    }
}

#[test]
fn draws_differ_from_handler_to_handler_and_with_luck() {
    let mut runner = runner(&ANSWERED);
    for switch in DRAWS {
        let mut plan = quiet_plan(&mut runner, switch);
        let mut distinct = |plan: &Plan| -> BTreeSet<u64> {
            numbers(&mut runner, plan).into_iter().map(|(_, number)| number).collect()
        };
        let first = distinct(&plan);
        plan.luck.0 += 1;
        assert!(first.len() > 50 && first.is_disjoint(&distinct(&plan)), "{switch}");
    }
}

#[test]
fn fewer_draws_early_in_a_run_leave_the_later_ones_as_they_were() {
    let mut runner = runner(&ANSWERED);
    for switch in ["draw_hash_order", "draw_old_rand", "draw_rand"] {
        let mut plan = quiet_plan(&mut runner, switch);
        let all = numbers(&mut runner, &plan);
        let second_half = Window { from: plan.calm_at / 2, until: plan.calm_at };
        plan.workload.only_during = Some(vec![second_half]);
        let fewer = numbers(&mut runner, &plan);
        let kept = fewer.iter().filter(|number| all.contains(number)).count();
        assert!(fewer.len() < all.len() && kept * 2 > fewer.len(), "{switch}: {kept} kept");
    }
}

#[test]
fn a_draw_is_in_the_trace_and_its_hash() {
    let mut runner = runner(&ANSWERED);
    let plan = quiet_plan(&mut runner, "draw_getrandom");
    let is_draw =
        |it: &Effect| matches!(it, Effect::Call(call) if call.contains("16 random bytes"));
    assert!(trace(&mut runner, &plan).1.iter().any(|event| event.effects.iter().any(is_draw)));

    // These two send the same, and differ only in drawing.
    let hashes = ["chatter", "draw_in_vain"].map(|switch| {
        let plan = quiet_plan(&mut runner, switch);
        runner.run(&Input::Plan(&plan)).unwrap().outcome.unwrap().trace_hash
    });
    assert_ne!(hashes[0], hashes[1]);
}

#[test]
fn a_run_by_hand_or_under_the_debugger_gets_the_same_answers() {
    let mut runner = runner(&ANSWERED);
    let file = tempfile::NamedTempFile::new().unwrap();
    for switch in DRAWS.into_iter().chain(["read_clocks"]) {
        let plan = plan_with(&mut runner, 7, switch);
        let hash = runner.run(&Input::Plan(&plan)).unwrap().outcome.unwrap().trace_hash;
        std::fs::write(&file, plan.to_json()).unwrap();
        let mut by_hand = std::process::Command::new(ANSWERED.path());
        by_hand.arg("run").arg(file.path());
        let debugger = ANSWERED.debugger(file.path(), 20, &["continue", "quit"]);
        for mut command in [by_hand].into_iter().chain((switch == "draw_raw").then_some(debugger)) {
            let output = command.output().unwrap();
            let printed = String::from_utf8_lossy(&output.stdout);
            assert!(printed.contains(&hash.to_string()), "{switch}: {output:?}");
        }
    }
}

#[test]
fn every_other_nondeterminism_is_still_found() {
    let mut runner = runner(&ANSWERED);
    let mut failure = |switch| {
        let plan = plan_with(&mut runner, 7, switch);
        runner.check(&Input::Plan(&plan)).unwrap().failure
    };
    for (switch, property) in TRAPPED {
        let expected = Some(property).filter(|property| !["clock", "entropy"].contains(property));
        assert_eq!(failure(switch).map(|it| it.property).as_deref(), expected);
    }
    assert!(failure("leak_static_counter").unwrap().symptom.ends_with("NEXT"));
    assert!(failure("keep_own_generator").unwrap().symptom.ends_with("OWN"));
}

fn failure_of(runner: &mut Runner, switch: &str) -> Option<reprise_plan::Failure> {
    let plan = quiet_plan(runner, switch);
    runner.check(&Input::Plan(&plan)).unwrap().failure
}

#[test]
fn the_clocks_move_while_a_disk_call_waits() {
    assert_eq!(failure_of(&mut runner(&ANSWERED), "read_clocks_first"), None);
}

#[test]
fn a_wait_with_a_deadline_is_a_sleep() {
    let failure = failure_of(&mut runner(&ANSWERED), "park_briefly");
    assert_eq!(failure.map(|it| it.property).as_deref(), Some("sleep"));
}

#[test]
fn a_run_cannot_tell_where_its_build_is_kept() {
    let mut runner = runner(&ANSWERED);
    let plan = quiet_plan(&mut runner, "read_own_name");
    assert_eq!(numbers(&mut runner, &plan)[0].1, "build".len() as u64);
}

#[test]
fn a_panic_after_a_node_exits_is_no_crash() {
    let failure = failure_of(&mut runner(&ANSWERED), "panic_after_exit");
    assert_eq!(failure.filter(|it| it.kind != reprise_plan::FailureKind::Violation), None);
}

#[test]
fn a_forbidden_call_after_a_node_exits_is_no_finding() {
    let mut runner = runner(&ANSWERED);
    let mut property = |switch| failure_of(&mut runner, switch).map(|it| it.property);
    let of_the_exit = property("panic_after_exit");
    for switch in ["go_on_after_exit", "trap_after_exit"] {
        assert_eq!(property(switch), of_the_exit, "{switch}");
    }
    assert_eq!(property("die_by_exit").as_deref(), Some("exit"));
}

#[test]
fn memory_that_the_machine_refuses_is_no_bug() {
    let mut limited = Runner::new(&ANSWERED).under("prlimit --as=500000000");
    let failure = failure_of(&mut limited, "take_600_mib").unwrap();
    assert_eq!(failure.kind, reprise_plan::FailureKind::Unsupported, "{failure:?}");
    assert_eq!(failure_of(&mut Runner::new(&ANSWERED), "take_600_mib"), None);
}

#[test]
fn a_spin_has_one_name_on_every_machine_though_its_inner_loop_ends_soon_after_the_limit() {
    for (switch, name) in
        [("spin_after_pauses", Some("spin_after_pauses")), ("pause_too_often", None)]
    {
        let symptom = |mut runner| failure_of(&mut runner, switch).unwrap().symptom;
        let here = symptom(runner(&ANSWERED));
        assert_eq!(symptom(runner(&ANSWERED).under("qemu-x86_64")), here);
        let (_, place) = here.split_once("ran on without returning").expect(&here);
        assert_eq!(place.split_whitespace().nth(1), name);
    }
}

#[test]
fn a_lazy_table_does_not_change_the_order_of_later_hash_maps() {
    let failure = failure_of(&mut runner(&ANSWERED), "draw_after_filling_a_table");
    assert_eq!(failure, None, "a constant table is called a leak");
}

#[test]
fn one_handler_may_print_2_mb() {
    assert_eq!(failure_of(&mut Runner::new(&ANSWERED), "print_2_mb"), None);
}

#[test]
fn a_crash_or_a_loop_of_a_dead_process_is_unsupported_and_that_of_a_living_one_is_a_finding() {
    let mut runner = runner(&ANSWERED);
    for (dead, living, property) in [
        ("crash_after_exit", "crash_after_an_earlier_exit", "segfault"),
        ("spin_after_exit", "die_by_spin", "spin"),
        ("deadlock_after_exit", "die_by_deadlock", "blocked"),
    ] {
        let doubted = failure_of(&mut runner, dead).unwrap();
        assert_eq!(doubted.kind, FailureKind::Unsupported, "{dead}: {doubted:?}");
        assert_eq!(doubted.symptom, "a dead process's code ended the run");
        assert_eq!(failure_of(&mut runner, living).unwrap().property, property, "{living}");
    }
}

#[test]
fn a_static_lock_that_a_dead_process_left_behind_is_no_finding() {
    let mut runner = runner(&ANSWERED);
    for switch in ["panic_under_a_lock", "leave_under_a_lock", "leave_under_a_borrow"] {
        let doubted = failure_of(&mut runner, switch).unwrap();
        assert_eq!(doubted.kind, FailureKind::Unsupported, "{switch}: {doubted:?}");
        assert_eq!(doubted.symptom, "a dead process may have left a static locked");
    }
    // The doubt does not outlast its run.
    failure_of(&mut runner, "panic_after_exit");
    assert_eq!(failure_of(&mut runner, "borrow_twice").unwrap().property, "panic");
}

#[test]
fn what_a_thread_local_or_a_log_line_draws_does_not_change_later_hash_maps() {
    let mut runner = runner(&ANSWERED);
    for switch in ["draw_after_filling_a_local_table", "keep_local_generator"] {
        assert_eq!(failure_of(&mut runner, switch), None, "{switch}");
    }
    let plan = quiet_plan(&mut runner, "draw_after_logging_a_table");
    let untraced = runner.run(&Input::Plan(&plan)).unwrap().outcome.unwrap();
    assert_eq!(trace(&mut runner, &plan).0.outcome.unwrap().trace_hash, untraced.trace_hash);
}
