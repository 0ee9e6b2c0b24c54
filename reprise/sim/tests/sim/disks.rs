use crate::lab::{Story, Toy, ms, one_fault, plan, tell};
use crate::say;
use crate::ticker::Ticker;
use reprise::{Inspector, Observation};
use reprise_host::{Event, File, Host, Node, NodeId};
use reprise_plan::{Plan, Violation};
use serde_json::{Value, json};
use std::sync::Arc;

/// `action` strikes node 0 at 1 s, and a crash at 3 s makes it read its log back.
fn then_restart(action: Value) -> Story {
    let mut plan = one_fault(action);
    let crash = json!({ "at": "3s", "target": { "nodes": [0] }, "do": "crash" });
    plan.faults.push(serde_json::from_value(crash).unwrap());
    tell::<Ticker>(&plan)
}

fn last(story: &Story, prefix: &str) -> i64 {
    story.numbers(0, prefix).last().unwrap().1
}

fn stalled_and_then(action: &str, salt: u32) -> Plan {
    plan(json!([
        { "at": "1s", "lasts": "1s", "target": { "nodes": [0] }, "do": "disk_stall" },
        { "at": "1.5s", "target": { "nodes": [0] }, "do": action, "salt": salt },
    ]))
}

#[test]
fn a_stalled_disk_finishes_no_sync_and_no_job_while_the_node_runs_on() {
    let story = tell::<Ticker>(&one_fault(json!("disk_stall")));
    assert_eq!(story.count(0, "synced", 1000, 2000) + story.count(0, "job done", 1100, 2000), 0);
    assert!(story.count(0, "tick", 1000, 2000) > 40 && story.count(0, "synced", 2000, 2001) > 40);
}

#[test]
fn a_slow_disk_finishes_every_sync_late() {
    let story = tell::<Ticker>(&one_fault(json!({ "disk_slow": { "by": "400ms" } })));
    assert_eq!(story.count(0, "synced", 1100, 1400), 0);
    assert!(story.count(0, "synced", 1400, 1900) > 0);
    assert!(story.count(0, "synced", 2100, 3000) > 40);
}

#[test]
fn a_stall_that_blocks_writes_holds_up_the_handler_that_makes_one() {
    let mut plan = one_fault(json!("disk_stall"));
    plan.settings.insert("stalls_block_writes".into(), 1);
    let story = tell::<Ticker>(&plan);
    assert_eq!(story.count(0, "tick", 1050, 2000) + story.count(0, "heard", 1050, 2000), 0);
    assert!(story.count(1, "tick", 1050, 2000) > 40 && story.count(0, "tick", 2000, 3000) > 40);
}

#[test]
fn stalled_jobs_wait_while_syncs_go_on() {
    let story = tell::<Ticker>(&one_fault(json!("job_stall")));
    assert_eq!(story.count(0, "job done", 1100, 2000), 0);
    assert!(
        story.count(0, "synced", 1000, 2000) > 40 && story.count(0, "job done", 2000, 3000) > 0
    );
}

#[test]
fn a_crash_keeps_unsynced_writes() {
    let story = tell::<Ticker>(&stalled_and_then("crash", 0));
    assert!(last(&story, "booted") > 7000);
    assert_eq!(last(&story, "found spoilt"), 0);
}

#[test]
fn power_loss_spoils_unsynced_writes_but_never_synced_ones() {
    let mut spoilt = 0;
    for salt in 0..10 {
        let story = tell::<Ticker>(&stalled_and_then("power_loss", salt));
        let synced =
            story.numbers(0, "synced").into_iter().rfind(|&(at, _)| at < ms(1500)).unwrap().1;
        assert!(last(&story, "booted") - last(&story, "found spoilt") >= synced);
        spoilt += last(&story, "found spoilt");
    }
    assert!(spoilt > 0);
}

#[test]
fn a_node_that_exits_on_a_failed_sync_is_restarted() {
    let story = tell::<Ticker>(&one_fault(json!("sync_failure")));
    assert_eq!((story.outcome.faults[0].count, story.outcome.stats["exits"]), (1, 1));
    assert_eq!(story.count(0, "booted", 1100, 1300), 1);
}

#[test]
fn a_full_disk_refuses_to_grow_until_the_fault_ends() {
    let story = tell::<Ticker>(&one_fault(json!("disk_full")));
    assert!(story.count(0, "write failed: the disk is full", 1000, 2000) > 40);
    assert_eq!(story.count(0, "write failed", 2000, 5000), 0);
}

#[test]
fn bit_rot_spoils_one_synced_byte() {
    let mut plan = plan(json!([
        { "at": "400ms", "target": { "nodes": [0] }, "do": "bit_rot" },
        { "at": "1s", "target": { "nodes": [0] }, "do": "crash" },
    ]));
    assert_eq!(last(&tell::<Ticker>(&plan), "found spoilt"), 1);
    plan.faults.remove(0);
    assert_eq!(last(&tell::<Ticker>(&plan), "found spoilt"), 0);
}

#[test]
fn a_misdirected_write_is_missing_from_where_it_belongs() {
    assert_eq!(last(&then_restart(json!("misdirected_write")), "found spoilt"), 100);
}

#[test]
fn a_wiped_node_returns_empty_and_a_rolled_back_one_with_its_old_disk() {
    assert_eq!(tell::<Ticker>(&one_fault(json!("wipe"))).numbers(0, "booted")[1], (ms(2000), 0));
    let story = tell::<Ticker>(&one_fault(json!({ "rollback": { "by": "500ms" } })));
    assert!((2200..=2500).contains(&last(&story, "booted")));
}

#[test]
fn the_fault_budget_withholds_damage_that_the_system_does_not_claim_to_survive() {
    let story = tell::<Ticker>(&plan(json!([
        { "at": "1s", "target": "all", "do": "wipe" },
        { "at": "2s", "target": { "nodes": [2] }, "do": "bit_rot" },
    ])));
    assert_eq!(story.outcome.faults[0].nodes, [NodeId(0), NodeId(1)]);
    assert_eq!(story.outcome.faults[1].struck, None);
    assert_eq!(story.said(2, "booted").len(), 1);
    let withheld = story.outcome.stats.keys().filter_map(|name| name.strip_prefix("withheld: "));
    assert_eq!(Vec::from_iter(withheld), ["corruption after wipe", "wipe after wipe"]);
}

#[test]
fn a_plan_that_goes_beyond_the_fault_budget_has_nothing_withheld() {
    let wipes = plan(json!([{ "at": "1s", "target": "all", "do": "wipe" }]));
    let story = tell::<Ticker>(&reprise_plan::Plan { beyond_budget: true, ..wipes });
    assert_eq!(story.outcome.faults[0].nodes.len(), 3);
    assert!(story.outcome.stats.keys().all(|name| !name.starts_with("withheld")));
}

/// Writes, starts a sync, writes more, and emits when the sync ends.
struct SyncsTooEarly(Arc<dyn File>);

impl Toy for SyncsTooEarly {
    fn boot(_: NodeId, host: &mut dyn Host) -> Option<SyncsTooEarly> {
        let file = host.disk().create("data").unwrap();
        host.disk().sync().unwrap();
        file.write(0, b"before").unwrap();
        host.sync(&file, 0);
        file.write(6, b" after").unwrap();
        Some(SyncsTooEarly(file))
    }

    fn observe(world: &dyn Inspector, seen: Observation<'_>) -> Result<(), Violation> {
        let Observation::Emitted { node, .. } = seen else { return Ok(()) };
        let mut durable = Vec::new();
        world.read_durable(node, "data", 0, &mut durable);
        let copy = world.durable_copy(node).open("data").unwrap();
        assert_eq!(copy.size(), Ok(durable.len() as u64));
        Err(Violation::new("durability", "", String::from_utf8(durable).unwrap()))
    }
}

impl Node for SyncsTooEarly {
    fn handle(&mut self, host: &mut dyn Host, _: Event<'_>) {
        say!(host, "size {}", self.0.size().unwrap());
        host.emit(&());
    }
}

#[test]
fn a_background_sync_covers_only_the_writes_before_it() {
    assert_eq!(
        tell::<SyncsTooEarly>(&plan(json!([]))).outcome.violation.unwrap().summary,
        "before"
    );
}
