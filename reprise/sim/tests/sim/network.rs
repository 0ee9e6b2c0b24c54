use crate::lab::{Story, ms, one_fault, plan, tell};
use crate::ticker::Ticker;
use serde_json::json;

/// The ticks that `listener` heard from `speaker`, in order of arrival.
fn heard(story: &Story, listener: u8, speaker: u8) -> Vec<i64> {
    story
        .numbers(listener, &format!("heard n{speaker}"))
        .into_iter()
        .map(|(_, tick)| tick)
        .collect()
}

fn complete_and_in_order(ticks: &[i64]) -> bool {
    ticks.len() > 200 && ticks.iter().copied().eq(1..=ticks.len() as i64)
}

fn silent(story: &Story, listener: u8, speaker: u8) -> bool {
    story.count(listener, &format!("heard n{speaker}"), 1060, 2000) == 0
}

#[test]
fn without_faults_every_message_arrives_once_and_in_order() {
    assert!(complete_and_in_order(&heard(&tell::<Ticker>(&plan(json!([]))), 1, 0)));
}

#[test]
fn a_partition_silences_both_directions_until_it_heals() {
    let story = tell::<Ticker>(&one_fault(json!({ "partition": {} })));
    assert!(silent(&story, 1, 0) && silent(&story, 0, 1) && silent(&story, 0, 2));
    assert!(!silent(&story, 1, 2));
    assert!(story.count(1, "heard n0", 2000, 2100) > 0);
    assert!(story.outcome.faults[0].count > 150);
}

#[test]
fn a_partition_can_be_partial_and_one_way() {
    let cut = json!({ "partition": { "from": { "role": "leader" }, "one_way": true } });
    let story = tell::<Ticker>(&one_fault(cut));
    assert!(silent(&story, 2, 0));
    assert!(!silent(&story, 0, 2) && !silent(&story, 1, 0));
}

#[test]
fn loss_can_single_out_one_kind_of_message() {
    let story =
        tell::<Ticker>(&one_fault(json!({ "loss": { "per_million": 1000000, "kind": "odd" } })));
    let ticks = heard(&story, 1, 0);
    let lost: Vec<i64> = (1..200).filter(|tick| !ticks.contains(tick)).collect();
    assert!(lost.len() > 20 && lost.iter().all(|tick| tick % 2 == 1), "{lost:?}");
}

#[test]
fn duplicates_arrive_twice() {
    let story = tell::<Ticker>(&one_fault(json!({ "duplicate": { "per_million": 1000000 } })));
    assert_eq!(heard(&story, 1, 0).iter().filter(|&&tick| tick == 70).count(), 2);
}

#[test]
fn reordering_loses_nothing() {
    let reorder = json!({ "reorder": { "pick": { "per_million": 500000 }, "by": "200ms" } });
    let mut ticks = heard(&tell::<Ticker>(&one_fault(reorder)), 1, 0);
    assert!(!ticks.is_sorted());
    ticks.sort();
    assert!(complete_and_in_order(&ticks));
}

#[test]
fn corruption_changes_every_message_that_it_picks() {
    let clean = tell::<Ticker>(&plan(json!([]))).said(1, "heard n0");
    let story = tell::<Ticker>(&one_fault(
        json!({ "corrupt": { "per_million": 1000000, "to": { "nodes": [1] } } }),
    ));
    let changed =
        story.said(1, "heard n0").iter().zip(&clean).filter(|(got, sent)| got != sent).count();
    assert!(changed > 40);
    assert_eq!(changed as u32, story.outcome.faults[0].count);
}

#[test]
fn a_clog_holds_messages_and_releases_them_in_order() {
    let story = tell::<Ticker>(&one_fault(json!({ "clog": { "per_million": 1000000 } })));
    assert!(silent(&story, 1, 0));
    assert!(complete_and_in_order(&heard(&story, 1, 0)));
}

#[test]
fn a_swizzle_clogs_every_link_for_a_while_and_loses_nothing() {
    let story = tell::<Ticker>(&plan(
        json!([{ "at": "1s", "lasts": "2s", "target": "all", "do": "swizzle" }]),
    ));
    for (listener, speaker) in [(0, 1), (1, 2), (2, 0)] {
        assert_eq!(story.count(listener, &format!("heard n{speaker}"), 1990, 2010), 0);
        assert!(complete_and_in_order(&heard(&story, listener, speaker)));
    }
}

#[test]
fn breaking_connections_loses_what_is_in_flight() {
    let story = tell::<Ticker>(&plan(json!([
        { "at": "1s", "lasts": "1s", "target": { "nodes": [0] }, "do": { "clog": { "per_million": 1000000 } } },
        { "at": "1.5s", "target": { "nodes": [1] }, "do": "break_connections" },
    ])));
    assert!(!heard(&story, 1, 0).contains(&60) && heard(&story, 1, 0).contains(&85));
    assert!(complete_and_in_order(&heard(&story, 2, 0)));
}

#[test]
fn the_calm_ends_every_fault() {
    let story = tell::<Ticker>(&plan(json!([
        { "at": "1s", "lasts": "100s", "target": { "nodes": [0] }, "do": { "partition": {} } },
        { "at": "1s", "lasts": "100s", "target": { "nodes": [1] }, "do": "power_loss" },
        { "at": "1s", "lasts": "100s", "target": { "nodes": [2] }, "do": "pause" },
        { "at": "4.5s", "lasts": "1s", "target": "all", "do": "crash" },
    ])));
    assert_eq!(story.numbers(1, "booted")[1].0, ms(4000));
    assert!(story.count(0, "heard n2", 4000, 4100) > 0);
    assert_eq!(story.outcome.faults[3].struck, None);
}
