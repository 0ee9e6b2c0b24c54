use crate::lab::{Lab, Story, ms, one_fault, plan, tell};
use crate::ticker::Ticker;
use reprise::{Profile, expand};
use reprise_plan::{Actor, Burst, EventKind, FaultKind, LuckChange, Plan, Seed, Span};
use serde_json::json;
use std::collections::BTreeSet;

#[test]
fn under_a_storm_of_every_fault_runs_repeat_and_every_kind_takes_effect() {
    let mut profile = String::from(
        "duration = \"6s\"\nbursts.count = 1\naim.episode_gap = [\"1ms\", \"100ms\"]\n",
    );
    profile += "faults.access_stall.percent = 50\nfaults.site_stall.percent = 50\n";
    for kind in FaultKind::ALL.iter().filter(|&&kind| kind != FaultKind::Buggify) {
        profile += &format!("faults.{kind}.every = \"3s\"\n");
    }
    let profile = Profile::parse::<Lab<Ticker>>(&profile).unwrap();
    let (mut hashes, mut effective) = (BTreeSet::new(), BTreeSet::new());
    for seed in (0..60).map(Seed) {
        let plan = expand::<Lab<Ticker>>(&profile, seed);
        assert_eq!(Plan::from_json(&plan.to_json()), Ok(plan.clone()));
        // `tell` compares a traced run with an untraced one.
        let story = tell::<Ticker>(&plan);
        assert!(
            (0..3).all(|node| story.count(node, "tick", 8800, 9000) > 5),
            "seed {seed} never recovered"
        );
        assert!(story.events.iter().map(|event| event.number).eq(0..story.outcome.events));
        assert_eq!(story.events.last().unwrap().hash, story.outcome.trace_hash);
        hashes.insert(story.outcome.trace_hash.0);
        effective.extend(
            story
                .outcome
                .faults
                .into_iter()
                .filter(|fault| fault.count > 0)
                .map(|fault| fault.kind),
        );
    }
    assert_eq!(hashes.len(), 60);
    assert_eq!(effective.len(), FaultKind::ALL.len(), "{effective:?}");
}

/// When things happened to node 1 after `since`, and what it drew.
fn fate(story: &Story, since: u64) -> Vec<(Span, String)> {
    let mut lines = [story.said(1, "random"), story.said(1, "heard n0")].concat();
    lines.retain(|(at, _)| *at > ms(since));
    lines
}

#[test]
fn deleting_an_early_fault_leaves_later_luck_as_it_was() {
    let late = json!({ "at": "2.5s", "lasts": "1s", "target": "all", "do": { "loss": { "per_million": 500000 } } });
    let early = json!({ "at": "1s", "lasts": "1s", "target": "all", "do": { "duplicate": { "per_million": 300000 } } });
    let cut =
        json!({ "at": "1s", "lasts": "1s", "target": { "nodes": [0] }, "do": { "partition": {} } });
    let with = tell::<Ticker>(&plan(json!([early, cut, late])));
    let without = tell::<Ticker>(&plan(json!([late])));
    assert_ne!(with.outcome.trace_hash, without.outcome.trace_hash);
    assert_eq!(fate(&with, 2400), fate(&without, 2400));
}

#[test]
fn a_restarted_node_falls_back_into_the_rhythm_that_it_would_have_had() {
    let long = |plan: Plan| tell::<Ticker>(&Plan { calm_at: Span::secs(20), ..plan });
    let ticks = |story: Story| {
        story.said(0, "random").into_iter().filter(|(at, _)| *at > ms(19_000)).collect::<Vec<_>>()
    };
    assert_eq!(ticks(long(one_fault(json!("crash")))), ticks(long(plan(json!([])))));
}

#[test]
fn a_run_that_starts_late_meets_the_luck_of_one_that_started_early() {
    let early = Plan { calm_at: Span::secs(30), ..plan(json!([])) };
    let late = tell::<Ticker>(&Plan { starts_at: Span::secs(10), ..early.clone() });
    assert_eq!(late.events[0].at, Span::secs(10));
    // A message holds its sender's count of ticks since it booted, so only its time can match.
    let luck = |story: &Story| -> Vec<_> {
        let heard = story.said(1, "heard n0").into_iter().map(|(at, _)| (at, String::new()));
        story.said(1, "random").into_iter().chain(heard).filter(|it| it.0 > ms(29_000)).collect()
    };
    assert!(luck(&late).len() > 100);
    assert_eq!(luck(&late), luck(&tell::<Ticker>(&early)));
}

#[test]
fn narrowing_a_window_keeps_the_decisions_inside_it() {
    let within = |at: &str, lasts: &str| {
        let story = tell::<Ticker>(&plan(json!([
            { "at": at, "lasts": lasts, "target": "all", "do": { "loss": { "per_million": 500000 } } },
            { "at": at, "lasts": lasts, "target": "all", "do": { "buggify": { "site": "ticker.hiccup", "per_million": 500000 } } },
        ])));
        let mut lines = [story.said(1, "heard"), story.said(1, "hiccup")].concat();
        lines.retain(|(at, _)| (ms(1560)..ms(2000)).contains(at));
        lines
    };
    assert!(within("1s", "2s").len() > 15);
    assert_eq!(within("1s", "2s"), within("1.5s", "500ms"));
}

#[test]
fn a_change_of_luck_leaves_the_past_alone() {
    let mut branch = plan(json!([]));
    branch.workload.rate = 100;
    let trunk = tell::<Ticker>(&branch);
    branch.luck_changes.push(LuckChange { at: ms(2000), luck: Seed(9) });
    let branch = tell::<Ticker>(&branch);
    let (parting, _) = trunk.events.iter().zip(&branch.events).find(|(a, b)| a != b).unwrap();
    assert!((ms(2000)..ms(2030)).contains(&parting.at));
}

#[test]
fn thinning_the_workload_leaves_the_other_arrivals_as_they_were() {
    let arrivals = |plan: &Plan| -> Vec<_> {
        let events = tell::<Ticker>(plan)
            .events
            .into_iter()
            .filter(|event| event.kind == EventKind::Arrival);
        events.map(|event| (event.at, event.actor, event.label, event.effects[0].clone())).collect()
    };
    let mut plan = plan(json!([]));
    plan.workload.rate = 50;
    plan.workload.bursts = vec![Burst::new(ms(1000), ms(10), 60_000)];
    let mut expected = arrivals(&plan);
    assert_eq!(expected.len(), 250 + 600);

    plan.workload.skip_clients = vec![1];
    plan.workload.skip_operations = vec!["get".into()];
    expected.retain(|(_, client, operation, _)| *client != Actor::Client(1) && operation != "get");
    assert_eq!(arrivals(&plan), expected);

    plan.workload.rate = 0;
    plan.workload.bursts = vec![Burst::new(ms(1004), ms(3), 60_000)];
    let trimmed = arrivals(&plan);
    assert!(trimmed.len() > 40 && trimmed.iter().all(|arrival| expected.contains(arrival)));
}
