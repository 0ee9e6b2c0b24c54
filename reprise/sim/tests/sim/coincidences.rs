//! Faults that wait for the worst moment: echoes, lulls, and those that a message sets off.

use crate::lab::{Lab, Story, ms, plan, tell};
use crate::ticker::Ticker;
use reprise::{Profile, Search, run};
use reprise_host::NodeId;
use reprise_plan::{Action, SearchStep, Seed};
use serde_json::{Value, json};

/// The ticks that node 1 heard from a node, in order of arrival.
fn heard(story: &Story, speaker: u8) -> Vec<i64> {
    story.numbers(1, &format!("heard n{speaker}")).into_iter().map(|(_, tick)| tick).collect()
}

/// Those that node 1 hears again, if it restarts at 2 s, which is at the others' hundredth tick.
/// Luck decides whose message is the last that is kept, so this takes many runs together.
fn repeated(lasts: &str, by: &str, speaker: u8) -> Vec<i64> {
    let echo = json!({ "echo": { "pick": { "per_million": 1000000, "kind": "odd" }, "by": by } });
    let mut plan = plan(json!([
        { "at": "1s", "lasts": lasts, "target": { "nodes": [0] }, "do": echo },
        { "at": "2s", "lasts": "10ms", "target": { "nodes": [1] }, "do": "crash" },
    ]));
    let in_one_run = |luck| {
        plan.luck = Seed(luck);
        let mut seen = std::collections::BTreeSet::new();
        heard(&tell::<Ticker>(&plan), speaker).into_iter().filter(move |&tick| !seen.insert(tick))
    };
    (0..20).flat_map(in_one_run).collect()
}

#[test]
fn an_echo_repeats_old_messages_after_a_boot_within_its_limits() {
    let all = repeated("2s", "10s", 0);
    assert!(all.contains(&1) && all.iter().all(|tick| tick % 2 == 1), "{all:?}");
    let young = repeated("2s", "500ms", 0);
    assert!(!young.is_empty() && young.iter().all(|&tick| tick > 70), "{young:?}");
    assert_eq!(repeated("2s", "10s", 2), [0; 0], "another sender's");
    assert_eq!(repeated("900ms", "10s", 0), [0; 0], "it ended before the boot");
}

#[test]
fn a_search_makes_no_echo_that_a_duplicate_could_not_be() {
    let oldest = |profile: &str| {
        let profile = Profile::parse::<Lab<Ticker>>(&format!("faults.echo.percent = 0\n{profile}"));
        let mut search = Search::new::<Lab<Ticker>>(profile.unwrap(), Seed(0), &Default::default());
        let mut next = || search.prepare(SearchStep::Propose).unwrap().plan().faults.clone();
        let actions = (0..200).flat_map(|_| next()).map(|fault| fault.action);
        actions
            .filter_map(|it| if let Action::Echo { by, .. } = it { Some(by) } else { None })
            .max()
    };
    assert_eq!(oldest("faults.duplicate.lasts = '300ms'"), Some(ms(300)));
    assert_eq!(oldest("faults.duplicate.percent = 0"), None);
    assert_eq!(oldest("faults.reorder.percent = 0"), None);
    assert_eq!(oldest("only_faults = ['duplicate']"), None);
}

#[test]
fn a_lull_drops_arrivals_but_for_one_operation() {
    let arrivals = |lull: Value| {
        let fault = json!({ "at": "1s", "lasts": "1s", "target": "all", "do": { "lull": lull } });
        let mut plan = plan(json!([fault]));
        plan.workload.rate = 100;
        let events = tell::<Ticker>(&plan).events;
        let count = |label: &str, from: u64| {
            let during =
                events.iter().filter(|it| (ms(from + 1)..ms(from + 1_000)).contains(&it.at));
            during.filter(|event| event.label == label).count() > 0
        };
        [count("get", 1_000), count("set", 1_000), count("set", 2_000)]
    };
    assert_eq!(arrivals(json!({ "per_million": 1000000 })), [false, false, true]);
    assert_eq!(arrivals(json!({ "per_million": 1000000, "except": "get" })), [true, false, true]);
    assert_eq!(arrivals(json!({ "per_million": 500000 })), [true, true, true]);
}

#[test]
fn a_message_sets_off_a_fault_on_its_sender_or_on_its_way() {
    let lost = |on: Value| {
        let loss = json!({ "loss": { "per_million": 1000000, "to": "prober" } });
        let story = tell::<Ticker>(&plan(json!([
            { "at": "100ms", "lasts": "4s", "target": { "nodes": [1, 2] }, "do": "pause" },
            { "at": "1s", "on": on, "lasts": "1ms", "target": "all", "do": loss },
        ])));
        let ticks = heard(&story, 0);
        assert!(story.outcome.faults[1].struck.is_some());
        Vec::from_iter((1..200).filter(|tick| !ticks.contains(tick)).map(|tick| tick % 2))
    };
    assert_eq!(lost(json!({ "incoming": "odd" })), [1]);
    assert_eq!(lost(json!({ "incoming": "even" })), [0]);
    assert_eq!(lost(json!({ "sent": "odd" })), [0; 0]);

    let story = tell::<Ticker>(&plan(json!([
        { "at": "100ms", "lasts": "4s", "target": { "nodes": [0, 1] }, "do": "pause" },
        { "at": "1s", "on": { "sent": "odd" }, "lasts": "1ms", "target": "prober", "do": "crash" },
    ])));
    assert_eq!(story.outcome.faults[1].nodes, [NodeId(2)]);
}

#[test]
fn unknown_names_and_double_triggers_are_refused() {
    let field = |on: Value, action: Value| {
        let plan = plan(json!([{ "at": "1s", "on": on, "target": "all", "do": action }]));
        run::<Lab<Ticker>>(&plan, &mut ()).unwrap_err().field
    };
    assert_eq!(field(json!({ "sent": "prime" }), json!("crash")), "faults[0].on.sent");
    assert_eq!(field(json!({ "sent": "odd", "role": "leader" }), json!("crash")), "faults[0].on");
    let lull = json!({ "lull": { "per_million": 1, "except": "scan" } });
    assert_eq!(field(json!(null), lull), "faults[0].do.lull.except");
}
