//! The runner against real builds of the testbed.

mod builds;
mod crashes;
mod edits;
mod logging;
mod nondeterminism;
mod os_shim;
mod own_package;
mod patches;
mod replay;
mod tree;

use reprise_driver::runner::{Build, BuildCache, Failure, Input, Limits, Run, Runner, Source};
use reprise_fixtures::{TESTBED, UNSAFE, cache};
use reprise_plan::{Plan, Seed, TraceEvent, TraceOptions};
use std::path::{Path, PathBuf};

fn patch(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/patches/{name}.patch"))
}

fn source(patches: &[&str]) -> Source {
    Source {
        package: Some("reprise-testbed".into()),
        patches: patches.iter().copied().map(patch).collect(),
        ..Source::new(env!("CARGO_MANIFEST_DIR"))
    }
}

/// A runner that gives up on a spinning handler sooner than usual.
fn runner(build: &Build) -> Runner {
    Runner::new(build).with_limits(Limits { handler_cpu_ms: 1_000, ..Limits::default() })
}

/// A seed's plan, with one of the testbed's switches turned on.
fn plan_with(runner: &mut Runner, seed: u64, switch: &str) -> Plan {
    let mut plan = runner.expand(Seed(seed), None).unwrap();
    plan.settings.insert(switch.into(), 1);
    plan
}

fn check_seed(runner: &mut Runner, seed: u64) -> Run {
    runner.check(&Input::seed(Seed(seed), None)).unwrap()
}

fn trace(runner: &mut Runner, plan: &Plan) -> (Run, Vec<TraceEvent>) {
    let mut events = Vec::new();
    let run = runner.trace(&Input::Plan(plan), &TraceOptions::default(), |it| events.push(it));
    (run.unwrap(), events)
}

/// Asserts that a failure's summary points into the body of one of the testbed's defects.
fn assert_points_into(failure: &Failure, function: &str) {
    const FILE: &str = "tests/testbed/src/defects.rs";
    let (_, after) = failure.summary.split_once(&format!("{FILE}:")).expect(&failure.summary);
    let line: usize = after.split([',', ' ', '.']).next().unwrap().parse().unwrap();
    let source = include_str!("../../../../tests/testbed/src/defects.rs");
    let above: Vec<&str> = source.lines().take(line).collect();
    let enclosing = above.iter().rfind(|line| line.starts_with("fn ")).expect(&failure.summary);
    assert!(enclosing.starts_with(&format!("fn {function}(")), "{failure:#?}");
    assert!(failure.symptom.contains(function), "{failure:#?}");
}
