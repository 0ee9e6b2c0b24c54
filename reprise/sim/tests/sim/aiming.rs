//! Faults and load that wait for an exact moment: a disk call, or a change of role.

use crate::lab::{Story, Toy, ms, plan, tell};
use crate::say;
use reprise::{Answer, ClientEvent, Clients, Directed};
use reprise_host::{Event, Host, Node, NodeId, TimerId, sometimes};
use reprise_plan::Actor;
use serde_json::{Value, json};

/// Node `n` leads from `n + 1` seconds on, and then replaces its file `state` without syncing it
/// first. It logs what it finds at boot.
struct Replacer {
    leads: bool,
}

impl Toy for Replacer {
    fn boot(node: NodeId, host: &mut dyn Host) -> Option<Replacer> {
        let disk = host.disk();
        let sizes = disk.list().unwrap().into_iter().map(|name| {
            let size = disk.open(&name).unwrap().size().unwrap();
            format!("{name}:{size}")
        });
        let found = sizes.collect::<Vec<_>>().join(" ");
        say!(host, "found {found}");
        host.set_timer(TimerId(0), ms(1000) * (u64::from(node.0) + 1));
        Some(Replacer { leads: false })
    }

    /// The clients say what they are directed to do, and every write succeeds at once.
    fn drive(clients: &mut dyn Clients, event: ClientEvent<'_>) {
        let ClientEvent::Arrival(arrival) = event else { return };
        clients.log(format_args!("{:?}", arrival.directed.unwrap()));
        if let directed @ Some(Directed::Write { node, .. }) = arrival.directed {
            clients.answered(Answer { node, sent_at: clients.now(), is_write: true, directed });
        }
    }

    fn leads(&self) -> bool {
        self.leads
    }
}

impl Node for Replacer {
    fn handle(&mut self, host: &mut dyn Host, _: Event<'_>) {
        self.leads = true;
        sometimes!(host, "replacing");
        let disk = host.disk();
        disk.create("new.17").unwrap().write(0, b"data").unwrap();
        disk.rename("new.17", "state").unwrap();
        disk.sync().unwrap();
        say!(host, "replaced");
    }
}

fn found_after_power_loss(crash_point: Value) -> String {
    let fault = json!({
        "at": "10ms", "target": { "nodes": [0] }, "do": "power_loss", "crash_point": crash_point,
    });
    tell::<Replacer>(&plan(json!([fault]))).said(0, "found")[1].1.clone()
}

#[test]
fn a_crash_point_chooses_which_unsynced_changes_survive() {
    // The changes are the creation, the rename and the write.
    let found = |unsynced: Value| {
        found_after_power_loss(json!({ "before": "sync the directory", "unsynced": unsynced }))
    };
    assert_eq!(found(json!(["kept"])), "state:4");
    assert_eq!(found(json!(["dropped"])), "");
    assert_eq!(found(json!(["kept", "dropped", "kept"])), "new.17:4");
    assert_eq!(found(json!(["kept", "kept", "dropped"])), "state:0");
}

#[test]
fn a_crash_point_names_its_call_without_numbers_or_counts_calls() {
    for point in [
        json!({ "before": "rename new.# to state", "unsynced": ["kept"] }),
        json!({ "before": "*", "skip": 1, "unsynced": ["kept"] }),
    ] {
        assert_eq!(found_after_power_loss(point), "new.17:4");
    }
}

#[test]
fn a_process_that_meets_its_crash_point_and_a_pause_at_once_is_restarted_in_the_calm() {
    let crash = json!({ "at": "10ms", "target": { "nodes": [0] }, "do": "crash", "crash_point": { "before": "*", "skip": 1 } });
    let on = json!({ "probe": "replacing", "after_calls": 1 });
    let pause = json!({ "at": "10ms", "on": on, "lasts": "9s", "target": "prober", "do": "pause" });
    assert_eq!(tell::<Replacer>(&plan(json!([crash, pause]))).said(0, "found").len(), 2);
}

#[test]
fn faults_that_wait_for_a_role_strike_its_holders_one_after_another() {
    let cut = |at| json!({ "at": at, "on": { "role": "leader" }, "target": "prober", "do": { "partition": {} } });
    let story = tell::<Replacer>(&plan(json!([cut("10ms"), cut("20ms")])));
    let struck: Vec<_> = story.outcome.faults.iter().map(|it| it.nodes.clone()).collect();
    assert_eq!(struck, [[NodeId(0)], [NodeId(1)]]);
}

fn directed_between(story: &Story, from: u64, until: u64) -> Vec<String> {
    let lines = (0..4).flat_map(|client| story.lines(Actor::Client(client), ""));
    let mut lines: Vec<_> =
        lines.filter(|(at, _)| (ms(from)..ms(until)).contains(at)).map(|(_, line)| line).collect();
    lines.sort();
    lines.dedup();
    lines
}

#[test]
fn a_write_through_a_new_leader_is_read_back_through_every_node() {
    let mut plan = plan(json!([]));
    let load = json!({ "from": "1.5s", "keys": 1, "read_all": true });
    plan.workload.read_after_write = serde_json::from_value(load).unwrap();
    let story = tell::<Replacer>(&plan);

    let node = NodeId(1);
    let reads = (0..3).map(|node| Directed::Read { node: NodeId(node), key: 0 });
    let expected = reads.chain([Directed::ReadAll { node }, Directed::Write { node, key: 0 }]);
    let expected: Vec<_> = expected.map(|it| format!("{it:?}")).collect();
    assert_eq!(directed_between(&story, 2000, 2900), expected);
    assert_eq!(directed_between(&story, 0, 2000), [""; 0], "the load had not begun");
}

#[test]
fn a_node_that_is_cut_off_is_polled_until_it_is_back() {
    let cut = json!({ "at": "100ms", "lasts": "500ms", "target": { "nodes": [2] }, "do": { "partition": {} } });
    let mut plan = plan(json!([cut]));
    plan.workload.read_after_write =
        serde_json::from_value(json!({ "keys": 1, "poll_every": "50ms" })).unwrap();
    let story = tell::<Replacer>(&plan);
    let poll = format!("{:?}", Directed::Read { node: NodeId(2), key: 0 });
    assert_eq!(directed_between(&story, 140, 590), [poll]);
    assert_eq!(directed_between(&story, 610, 990), [""; 0]);
}
