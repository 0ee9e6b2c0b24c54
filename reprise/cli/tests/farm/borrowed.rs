//! A colleague's plans, among the recorded failures of a user's own finding.

use crate::workdir::{REPRISE, Workdir};
use reprise_campaign::recheck::{Borrowed, RecordedFailures};
use reprise_campaign::{Profile, Recheck, State};
use reprise_driver::runner::{BuildCache, Runner};
use reprise_farm::sandbox::{Sandbox, Timeouts};
use reprise_plan::{Plan, Seed, Span};
use std::time::Duration;

/// Rechecks a finding of one seed on a build without its bug, with one more plan under this profile.
fn recheck_with(profile: &str, is_borrowed: bool, edit: fn(&mut Plan)) -> Recheck {
    let workdir = Workdir::new();
    let buggy = workdir.plant("buggy", &["0..10000/1/fresh_reads/stale/Stale."]);
    workdir.json(1, &format!("hunt {buggy} --seeds 0..1 --no-shrink"));
    let state = State::open(&workdir.path(".reprise")).unwrap();
    let findings = state.findings(state.campaigns().unwrap()[0].id).unwrap();
    let mut task = state.recheck_task(&findings[0]).unwrap();

    workdir.plant("fixed", &[]);
    let build = BuildCache::new(workdir.path("cache")).import(&workdir.path("fixed")).unwrap();
    let timeouts = Timeouts { to_start: Duration::MAX, to_answer: Duration::MAX };
    let mut runner = Runner::new(&Sandbox::new(REPRISE, timeouts).unwrap().confine(&build));
    let mut plan = runner.expand(Seed(0), Some(profile)).unwrap();
    edit(&mut plan);
    let profile = Some(Profile { name: "shared".into(), toml: profile.into() });
    task.borrowed = Some(Borrowed { profile: profile.clone(), finding: false });
    let failures = vec![(Seed(1 << 63), Some(plan))];
    task.recorded.push(RecordedFailures { profile, borrowed: is_borrowed, failures });
    task.reruns.recorded += 1;
    task.run(&mut runner, |_| true).unwrap()
}

#[test]
fn a_plan_that_the_profile_refuses_keeps_no_finding_from_being_gone() {
    let recheck = recheck_with("duration = \"1s\"", true, |it| it.calm_at = Span::secs(80_000));
    assert_eq!((recheck.rerun, recheck.is_gone()), (1, true));
}

#[test]
fn a_users_own_plan_that_the_build_refuses_does() {
    let recheck =
        recheck_with("duration = \"1s\"", false, |it| _ = it.settings.insert("lost".into(), 1));
    assert_eq!((recheck.rerun, recheck.is_gone()), (1, false));
}

#[test]
fn a_plan_that_takes_minutes_is_given_up_and_is_neither_a_pass_nor_an_error() {
    let profile = "duration = \"3600s\"\n[workload]\nclients = 200\nrate = 10000\n";
    let recheck = recheck_with(profile, true, |it| it.faults.clear());
    assert_eq!((recheck.rerun, recheck.is_gone(), recheck.remaining.len()), (1, false, 0));
}
