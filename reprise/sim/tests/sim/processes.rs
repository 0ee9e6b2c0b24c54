use crate::lab::{Story, Toy, ms, one_fault, plan, tell};
use crate::say;
use crate::ticker::Ticker;
use reprise_host::{Event, File, Host, Node, NodeId, TimerId, always, sometimes};
use reprise_plan::{Effect, EventKind, Seed};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::sync::Arc;

#[test]
fn a_crashed_node_is_silent_until_it_restarts() {
    let story = tell::<Ticker>(&one_fault(json!("crash")));
    assert_eq!(story.count(0, "tick", 1011, 2000), 0);
    assert_eq!(story.count(0, "booted", 2000, 2011), 1);
    assert_eq!(story.outcome.stats["crashes"], 1);
}

#[test]
fn a_fault_finds_its_victim_by_role() {
    let story = tell::<Ticker>(&plan(
        json!([{ "at": "1s", "target": { "role": "leader" }, "do": "crash" }]),
    ));
    assert_eq!(story.outcome.faults[0].nodes, [NodeId(2)]);
    assert_eq!(story.outcome.faults[0].roles, ["leader"]);
}

#[test]
fn a_paused_node_meets_its_timers_and_messages_in_either_order_when_it_wakes() {
    let first_on_waking = |luck| {
        let story =
            tell::<Ticker>(&reprise_plan::Plan { luck: Seed(luck), ..one_fault(json!("pause")) });
        assert_eq!(story.count(0, "", 1011, 2000), 0);
        assert!(story.count(0, "heard n1", 2000, 2011) > 40);
        story.said(0, "").into_iter().find(|(at, _)| *at >= ms(2000)).unwrap().1[..4].to_string()
    };
    let firsts: BTreeSet<String> = (0..10).map(first_on_waking).collect();
    assert!(firsts.contains("tick") && firsts.contains("hear"), "{firsts:?}");
}

#[test]
fn timed_crashes_often_land_inside_a_handler() {
    let mut busy = plan(json!([]));
    for salt in 0..30 {
        let crash = json!({ "at": format!("{}ms", 100 + salt * 127), "target": { "nodes": [0] }, "do": "crash", "salt": salt });
        busy.faults.push(serde_json::from_value(crash).unwrap());
    }
    busy.workload.rate = 5_000;
    let stats = tell::<Ticker>(&busy).outcome.stats;
    assert_eq!(stats["crashes"], 30);
    assert!(stats["crashes_mid_task"] >= 8, "{stats:?}");
}

#[test]
fn a_crash_finds_a_pending_job_partly_done() {
    let steps_done = |salt| {
        let mut plan = plan(
            json!([{ "at": "600ms", "target": { "nodes": [0] }, "do": "crash", "salt": salt }]),
        );
        plan.settings.insert("job_latency_us".into(), 10_000_000);
        let events = tell::<Ticker>(&plan).events;
        let job = events.iter().find(|event| event.kind == EventKind::Job && event.at == ms(600));
        job.unwrap().effects.iter().filter(|effect| matches!(effect, Effect::Disk(_))).count()
    };
    let counts: BTreeSet<usize> = (0..100).map(steps_done).collect();
    assert!(counts.len() >= 5, "{counts:?}");
}

/// At 1 s node 0 hits a probe and makes these calls: send, write, sync, read the clock, send.
struct Committer {
    file: Arc<dyn File>,
}

impl Toy for Committer {
    fn boot(node: NodeId, host: &mut dyn Host) -> Option<Committer> {
        let disk = host.disk();
        match disk.open("data") {
            Ok(file) => say!(host, "recovered {}", file.size().unwrap()),
            Err(_) if node == NodeId(0) => host.set_timer(TimerId(0), ms(1000)),
            Err(_) => {}
        }
        let file = disk.open("data").or_else(|_| disk.create("data")).unwrap();
        disk.sync().unwrap();
        Some(Committer { file })
    }
}

impl Node for Committer {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        if let Event::Message { bytes, .. } = event {
            return say!(host, "heard {}", bytes.escape_ascii());
        }
        let began = host.now();
        sometimes!(host, "committer.begins");
        host.send(NodeId(1), b"prepare");
        self.file.write(0, b"value").unwrap();
        self.file.sync().unwrap();
        // Even a process that is already dead must see its own write.
        assert_eq!(self.file.size(), Ok(5));
        let took = host.now().since(began);
        host.send(NodeId(1), format!("committed {}", took.as_micros() / 100_000).as_bytes());
    }
}

impl Drop for Committer {
    fn drop(&mut self) {
        self.file.write(0, b"written by a destructor").unwrap();
    }
}

fn after_calls(calls: u32, action: &str) -> Value {
    let on = json!({ "probe": "committer.begins", "after_calls": calls });
    json!({ "at": "0s", "on": on, "lasts": "2s", "target": "prober", "do": action })
}

fn heard(story: &Story) -> Vec<String> {
    story.said(1, "heard").into_iter().map(|(_, text)| text).collect()
}

#[test]
fn a_trigger_cuts_a_handler_between_any_two_calls() {
    let crash_after = |calls| {
        let story = tell::<Committer>(&plan(json!([after_calls(calls, "crash")])));
        (heard(&story).len(), story.numbers(0, "recovered")[0].1)
    };
    assert_eq!([0, 1, 2, 5, 6].map(crash_after), [(0, 0), (1, 0), (1, 5), (1, 5), (2, 5)]);
}

#[test]
fn after_a_pause_inside_a_handler_its_readings_and_effects_carry_the_later_time() {
    let story = tell::<Committer>(&plan(json!([after_calls(1, "pause")])));
    assert_eq!(heard(&story), ["prepare", "committed 20"]);
    assert_eq!(story.count(1, "heard prepare", 1000, 1100), 1);
    assert_eq!(story.count(1, "heard committed", 3000, 3100), 1);
}

#[test]
fn a_suspension_inside_a_handler_hides_from_the_monotonic_clock() {
    let story = tell::<Committer>(&plan(json!([after_calls(1, "suspend")])));
    assert_eq!(story.count(1, "heard committed 0", 3000, 3100), 1);
}

#[test]
fn what_a_paused_handler_would_have_done_dies_with_it() {
    let power_loss = json!({ "at": "2s", "target": { "nodes": [0] }, "do": "power_loss" });
    let story = tell::<Committer>(&plan(json!([after_calls(1, "pause"), power_loss])));
    assert_eq!(heard(&story), ["prepare"]);
    assert_eq!(story.numbers(0, "recovered"), [(ms(2000), 0)]);
}

#[test]
fn a_triggered_kill_cuts_a_paused_handler_short() {
    let on = json!({ "probe": "committer.begins", "delay": "1s" });
    let power_loss = json!({ "at": "0s", "on": on, "target": "prober", "do": "power_loss" });
    let story = tell::<Committer>(&plan(json!([after_calls(1, "pause"), power_loss])));
    assert_eq!(heard(&story), ["prepare"]);
    assert_eq!(story.numbers(0, "recovered"), [(ms(2000), 0)]);
}

#[test]
fn a_blocking_sync_on_a_stalled_disk_never_returns_if_the_power_fails_first() {
    let story = tell::<Committer>(&plan(json!([
        { "at": "500ms", "lasts": "3s", "target": { "nodes": [0] }, "do": "disk_stall" },
        { "at": "2s", "target": { "nodes": [0] }, "do": "power_loss" },
    ])));
    assert_eq!(heard(&story), ["prepare"]);
    assert_eq!(story.count(0, "recovered", 2000, 2001), 1);
}

struct Liar;

impl Toy for Liar {
    fn boot(_: NodeId, host: &mut dyn Host) -> Option<Liar> {
        always!(host, false, "honesty");
        panic!("this must not hide the violation");
    }
}

impl Node for Liar {
    fn handle(&mut self, _: &mut dyn Host, _: Event<'_>) {}
}

#[test]
fn a_broken_invariant_is_a_violation_whatever_the_handler_does_next() {
    let story = tell::<Liar>(&plan(json!([])));
    let violation = story.outcome.violation.unwrap();
    assert_eq!(violation.property, "honesty");
    assert!(violation.summary.contains(file!()), "{}", violation.summary);
    assert_eq!(story.events.last().unwrap().kind, EventKind::Boot);
}

/// Says which version of its program it is.
struct Versioned;

impl Toy for Versioned {
    fn boot(_: NodeId, host: &mut dyn Host) -> Option<Versioned> {
        let version = host.machine().unwrap().version();
        say!(host, "version {version}");
        Some(Versioned)
    }
}

impl Node for Versioned {
    fn handle(&mut self, _: &mut dyn Host, _: Event<'_>) {}
}

#[test]
fn upgrades_and_downgrades_restart_a_node_on_the_versions_that_exist() {
    let actions = ["downgrade", "upgrade", "crash", "upgrade", "downgrade"];
    let fault = |(turn, action): (u64, &str)| json!({ "at": ms(500 * turn), "target": { "nodes": [0] }, "do": action });
    let story = tell::<Versioned>(&plan((1..).zip(actions).map(fault).collect()));
    let versions: Vec<i64> = story.numbers(0, "version").into_iter().map(|it| it.1).collect();
    assert_eq!(versions, [0, 0, 1, 1, 1, 0]);
}
