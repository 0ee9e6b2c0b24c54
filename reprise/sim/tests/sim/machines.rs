//! Machines apart from nodes: spares, saved disks and settings of one node's own.

use crate::lab::{Lab, NODES, Toy, hunt, ms, one_fault, plan, tell};
use crate::say;
use crate::ticker::Ticker;
use reprise::{Inspector, Observation};
use reprise_host::{ConnId, Event, Host, Node, NodeId, TimerId};
use reprise_plan::{Actor, Violation};
use serde_json::json;

/// The number under which a trace shows the first replaced machine, after the operator's.
const OLD: u8 = NODES + 1;

#[test]
fn the_old_machine_hangs_wakes_as_the_same_node_and_is_switched_off() {
    let story = tell::<Ticker>(&one_fault(
        json!({ "spare": { "hangs_for": "400ms", "stale_peers": { "nodes": [1] } } }),
    ));
    assert_eq!(story.numbers(0, "booted")[1], (ms(1000), 0));
    assert_eq!(story.count(OLD, "tick", 0, 1400) + story.count(OLD, "tick", 2000, 5000), 0);
    assert!(story.numbers(OLD, "tick")[0].1 > 40, "it goes on counting");
    assert!(story.count(2, "heard n0", 1450, 1950) > 40, "peers hear both");
    let heard = |machine, peer| story.count(machine, &format!("heard n{peer}"), 1100, 2000) > 0;
    assert_eq!(
        [heard(OLD, 1), heard(OLD, 2), heard(0, 1), heard(0, 2)],
        [true, false, false, true]
    );
    assert!(story.count(0, "heard n1", 2000, 3000) > 40);
}

#[test]
fn a_peer_may_go_back_to_the_old_machine_only_once_that_wakes() {
    let spare = json!({ "hangs_for": "400ms", "stale_peers": "all", "stale_on_waking": true });
    let story = tell::<Ticker>(&one_fault(json!({ "spare": spare })));
    let heard = |machine, from, until| story.count(machine, "heard n1", from, until) > 0;
    assert!(heard(0, 1100, 1400) && !heard(0, 1450, 2000) && heard(OLD, 1450, 2000));
}

#[test]
fn a_partition_tells_the_two_machines_apart_and_other_faults_strike_the_spare() {
    let story = tell::<Ticker>(&plan(json!([
        { "at": "1s", "lasts": "2s", "target": { "nodes": [0] }, "do": { "spare": { "hangs_for": "0s" } } },
        { "at": "1.1s", "lasts": "2s", "target": { "any_of": ["replaced", { "nodes": [1] }] }, "do": { "partition": {} } },
        { "at": "2s", "lasts": "1s", "target": { "any_of": ["replaced", { "nodes": [0] }] }, "do": "crash" },
    ])));
    assert!(
        [1, 2].iter().all(|&node| (30..45).contains(&story.count(node, "heard n0", 1200, 2000)))
    );
    assert!(story.count(1, "heard n0", 2100, 3000) > 35);
    assert_eq!(story.count(2, "heard n0", 2100, 3000), 0);
}

#[test]
fn stale_clients_reach_the_old_machine() {
    let served = |stale_clients: bool| {
        let mut plan =
            one_fault(json!({ "spare": { "hangs_for": "0s", "stale_clients": stale_clients } }));
        (plan.workload.clients, plan.workload.rate) = (30, 300);
        let events = tell::<Ticker>(&plan).events;
        let opened = events
            .iter()
            .filter(|it| it.label == "opened" && (ms(1100)..ms(2000)).contains(&it.at));
        [0, OLD].map(|machine| opened.clone().any(|it| it.actor == Actor::Node(NodeId(machine))))
    };
    assert_eq!([served(false), served(true)], [[true, false], [true, true]]);
}

/// Counts in its seat how often its machine has booted.
struct BootCounter;

impl Toy for BootCounter {
    fn boot(_: NodeId, host: &mut dyn Host) -> Option<BootCounter> {
        let mut seat = host.read_seat().unwrap();
        let boots = seat.len();
        say!(host, "booted {boots}");
        seat.push(0);
        host.spawn_io(Box::new(move |host| Box::new(host.write_seat(&seat))));
        Some(BootCounter)
    }
}

impl Node for BootCounter {
    fn handle(&mut self, _: &mut dyn Host, _: Event<'_>) {}
}

#[test]
fn a_seat_outlasts_its_disk_and_stays_with_its_machine() {
    let fault = |at, action| json!({ "at": at, "lasts": "200ms", "target": { "nodes": [0] }, "do": action });
    let story = tell::<BootCounter>(&plan(json!([
        fault("1s", json!("power_loss")),
        fault("1.5s", json!("wipe")),
        fault("2s", json!({ "rollback": { "by": "1.5s" } })),
        fault("2.5s", json!({ "spare": { "hangs_for": "0s" } })),
        fault("3s", json!("crash")),
    ])));
    let boots = Vec::from_iter(story.numbers(0, "booted").into_iter().map(|(_, boots)| boots));
    assert_eq!(boots, [0, 1, 2, 3, 0, 1]);
}

/// Node 1 keeps a connection to node 0, and writes to it.
struct Caller(Option<ConnId>);

impl Toy for Caller {
    fn boot(node: NodeId, host: &mut dyn Host) -> Option<Caller> {
        if node == NodeId(1) {
            host.set_timer(TimerId(0), ms(20));
        }
        Some(Caller(None))
    }
}

impl Node for Caller {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        match event {
            Event::Timer(timer) => {
                self.0 = self.0.or_else(|| host.connect(NodeId(0)));
                host.write(self.0.unwrap(), b"x");
                host.set_timer(timer, ms(20));
            }
            Event::Received { conn, .. } => {
                let peer = host.peer(conn).unwrap();
                say!(host, "from {peer}");
            }
            Event::Closed(_) => self.0 = None,
            _ => {}
        }
    }
}

#[test]
fn a_connection_stays_with_the_old_machine_until_that_is_switched_off() {
    let mut plan = one_fault(json!({ "spare": { "hangs_for": "100ms" } }));
    let story = tell::<Caller>(&plan);
    assert!(
        story.count(OLD, "from n1", 1100, 2000) > 30 && story.count(0, "from", 1000, 2000) == 0
    );
    assert!(story.count(0, "from n1", 2100, 3000) > 30);

    plan.faults[0].target = reprise_plan::Target::Nodes(vec![NodeId(1)]);
    assert!(
        tell::<Caller>(&plan).count(0, "from n1", 1200, 2000) > 65,
        "both are n1 to their peer"
    );
}

#[test]
fn spares_and_loaded_disks_count_against_the_fault_budget() {
    let story = tell::<Ticker>(&plan(json!([
        { "at": "500ms", "target": "all", "do": { "save_disk": "early" } },
        { "at": "1s", "target": { "nodes": [0] }, "do": { "spare": { "hangs_for": "0s" } } },
        { "at": "2s", "target": { "nodes": [1, 2] }, "do": { "load_disk": "early" } },
        { "at": "3s", "target": { "nodes": [2] }, "do": { "spare": { "hangs_for": "0s" } } },
    ])));
    assert_eq!(story.outcome.faults[2].nodes, [NodeId(1)]);
    assert_eq!((story.outcome.faults[3].struck, story.said(2, "booted").len()), (None, 1));
}

#[test]
fn a_saved_disk_can_be_loaded_again_and_again_but_only_by_its_own_node() {
    let story = tell::<Ticker>(&plan(json!([
        { "at": "500ms", "target": { "nodes": [0] }, "do": { "save_disk": "early" } },
        { "at": "2s", "target": "all", "do": { "load_disk": "early" } },
        { "at": "3s", "target": "all", "do": { "load_disk": "early" } },
    ])));
    let [_, (_, first), (_, second)] = story.numbers(0, "booted")[..] else { panic!() };
    assert!(first == second && (2200..=2500).contains(&first));
    assert_eq!(story.said(1, "booted").len(), 1);
}

#[test]
fn only_declared_settings_may_differ() {
    let refusal = |settings| {
        reprise::run::<Lab<Ticker>>(&one_fault(json!({ "reconfigure": settings })), &mut ())
            .unwrap_err()
    };
    assert_eq!(
        refusal(json!({ "disk_bytes": 1 })).problem,
        "`disk_bytes` is unknown; use one of: width"
    );
    assert_eq!(refusal(json!({ "width": 65 })).field, "faults[0].do.reconfigure.width");
}

const SOUND: u8 = 0;
/// It lends its vote to a node, and not to one process.
const TRUSTS_NODE_NUMBERS: u8 = 1;
/// It takes its own setting for its peer's.
const ASSUMES_ONE_WIDTH: u8 = 2;

/// Node 0 asks node 1 for a lease, as a process with a random name. Node 1 promises that a lease has
/// run out before another process gets one, and that it reads each request whole.
struct Lease<const FLAW: u8> {
    name: u64,
    width: u64,
    /// Who holds it, and until when.
    holder: Option<(u64, reprise_host::Instant)>,
}

impl<const FLAW: u8> Toy for Lease<FLAW> {
    fn boot(node: NodeId, host: &mut dyn Host) -> Option<Self> {
        // A new process waits out whatever lease the last one had.
        if node == NodeId(0) {
            host.set_timer(TimerId(0), ms(500));
        }
        let name = host.random();
        say!(host, "named {name}");
        Some(Lease { name, width: host.machine()?.setting("width"), holder: None })
    }

    fn observe(world: &dyn Inspector, seen: Observation<'_>) -> Result<(), Violation> {
        use reprise_plan::FaultKind::*;
        let Observation::Emitted { event, .. } = seen else { return Ok(()) };
        // Waiting is no defence against requests that come late.
        let delays =
            [Pause, Suspend, Freeze, CpuSlow, Clog, Swizzle, Reorder, Duplicate, Echo, Throttle];
        let is_late = |it: &reprise::FiredFault| {
            delays.contains(&it.action.kind())
                || it.action.kind() == Spare && it.nodes != [NodeId(0)]
        };
        match world.fired_faults().iter().any(is_late) {
            true => Ok(()),
            false => Err(Violation::new("unbroken", event.downcast_ref::<&str>().unwrap(), "")),
        }
    }
}

impl<const FLAW: u8> Node for Lease<FLAW> {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        match event {
            Event::Timer(timer) => {
                host.send(NodeId(1), &reprise::encode(&(self.name, self.width)));
                host.set_timer(timer, ms(20));
            }
            Event::Message { bytes, .. } => {
                let Some((name, width)) = reprise::decode::<(u64, u64)>(bytes) else { return };
                let now = host.now();
                let is_taken =
                    self.holder.is_some_and(|(holder, until)| holder != name && now < until);
                match FLAW {
                    TRUSTS_NODE_NUMBERS if is_taken => host.emit(&"two leases"),
                    ASSUMES_ONE_WIDTH if width > self.width => host.emit(&"request cut short"),
                    _ if is_taken => {}
                    _ => self.holder = Some((name, now + ms(100))),
                }
            }
            _ => {}
        }
    }
}

#[test]
fn a_hunt_finds_a_node_that_is_counted_twice_and_settings_that_must_agree() {
    assert!(hunt::<Lab<Lease<TRUSTS_NODE_NUMBERS>>>("", 5_000).is_some());
    assert_eq!(hunt::<Lab<Lease<TRUSTS_NODE_NUMBERS>>>("faults.spare.percent = 0", 5_000), None);
    assert!(hunt::<Lab<Lease<ASSUMES_ONE_WIDTH>>>("", 5_000).is_some());
    assert_eq!(
        hunt::<Lab<Lease<ASSUMES_ONE_WIDTH>>>("faults.reconfigure.percent = 0", 5_000),
        None
    );
    assert_eq!(hunt::<Lab<Lease<SOUND>>>("", 5_000), None);
}

#[test]
fn spares_that_boot_at_one_moment_draw_different_numbers() {
    let mut plan = one_fault(json!({ "spare": { "hangs_for": "0s" } }));
    let at = plan.faults[0].at + reprise_host::Span::micros(1);
    plan.faults.push(reprise_plan::Fault { at, ..plan.faults[0].clone() });
    let names = tell::<Lease<SOUND>>(&plan).said(0, "named");
    assert_ne!(names[1].1, names[2].1);
}

#[test]
fn damage_that_waits_for_a_write_spares_a_machine_that_has_been_replaced() {
    let story = tell::<Ticker>(&plan(json!([
        { "at": "1s", "target": { "nodes": [0] }, "do": "misdirected_write" },
        { "at": "1s", "lasts": "1s", "target": { "nodes": [0] }, "do": { "spare": { "hangs_for": "0s" } } },
    ])));
    assert_eq!(story.outcome.faults[0].count, 0);
}
