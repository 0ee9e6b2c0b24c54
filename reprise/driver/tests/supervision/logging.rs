//! Lines from `log` and `tracing`.

use crate::{TESTBED, plan_with, runner, trace};
use reprise_driver::runner::Input;
use reprise_plan::{Action, Actor, Effect, Fault, NodeId, Span, Target, TraceEvent, TraceOptions};
use std::collections::BTreeSet;

fn lines(event: &TraceEvent) -> Vec<&str> {
    let lines = event.effects.iter().filter_map(|effect| match effect {
        Effect::Log(line) => Some(line.as_str()),
        _ => None,
    });
    lines.collect()
}

#[test]
fn lines_appear_in_order_in_their_nodes_event_and_change_nothing() {
    let mut runner = runner(&TESTBED);
    let mut plan = plan_with(&mut runner, 1, "logging");
    plan.faults.clear();
    let untraced = runner.check(&Input::Plan(&plan)).unwrap();
    let (traced, events) = trace(&mut runner, &plan);
    assert_eq!((untraced.failure, untraced.outcome), (None, traced.outcome));

    let first = events.iter().find(|event| lines(event).contains(&"between")).unwrap();
    assert!(matches!(first.actor, Actor::Node(_)) && first.at > Span::ZERO);
    let (span, module) = (lines(first)[0].split(": ").next().unwrap(), "reprise_testbed::defects");
    let span = span.strip_prefix("DEBUG ").unwrap();
    assert!(span.starts_with("copy{ticket=") && span.ends_with(" late=false}"), "{span}");
    let expected = [
        format!("DEBUG {span}: {module}: before luck=0"),
        "between".into(),
        format!("TRACE {span}: library: after 0"),
        format!("WARN {module}: outside"),
    ];
    assert_eq!(lines(first), expected);

    // What other nodes say does not stray into a filtered trace.
    let options = TraceOptions { nodes: Some(vec![NodeId(1)]), ..TraceOptions::default() };
    let mut filtered = Vec::new();
    runner.trace(&Input::Plan(&plan), &options, |event| filtered.push(event)).unwrap();
    assert!(filtered.iter().eq(events.iter().filter(|it| it.actor == Actor::Node(NodeId(1)))));
}

#[test]
fn a_killed_handler_says_no_more_wherever_it_is_killed() {
    let mut runner = runner(&TESTBED);
    let mut plan = plan_with(&mut runner, 1, "logging");
    let (at, lasts, target) = (Span::secs(1), Span::millis(20), Target::Nodes(vec![NodeId(1)]));
    (plan.calm_at, plan.calm_for, plan.workload.rate) = (at + lasts, Span::ZERO, 500);
    plan.starts_at = at.saturating_sub(Span::millis(100));
    let mut lines_said = BTreeSet::new();
    // The salt chooses the call at which the crash falls.
    for salt in 0..400 {
        let (target, action) = (target.clone(), Action::Crash);
        plan.faults = vec![Fault {
            at,
            on: None,
            lasts,
            target,
            action,
            salt,
            crash_point: None,
            keeps: Vec::new(),
        }];
        for event in trace(&mut runner, &plan).1 {
            let down = event.effects.iter().position(|it| matches!(it, Effect::Down(_)));
            let Some(down) = down else { continue };
            assert!(!event.effects[down..].iter().any(|it| matches!(it, Effect::Log(_))));
            let listed = event.effects.iter().position(|it| matches!(it, Effect::Disk(_)));
            let outside =
                |it: &Effect| matches!(it, Effect::Log(line) if line.ends_with("outside"));
            if let Some(outside) = event.effects.iter().position(outside) {
                assert_eq!(listed, Some(outside - 1), "{event:#?}");
            }
            lines_said.insert(lines(&event).len());
        }
    }
    // Before the first line, at the second random number, at the disk, and after the last line.
    assert_eq!(lines_said, BTreeSet::from([0, 2, 3, 4]));
}
