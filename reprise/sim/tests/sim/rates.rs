//! What limits on bandwidth and resources do, in numbers.

use crate::lab::{NODES, Story, Toy, ms, one_fault, tell};
use crate::say;
use crate::ticker::Ticker;
use reprise::{ClientEvent, Clients};
use reprise_host::{ConnId, Event, Host, Node, NodeId, TimerId};
use reprise_plan::Actor;
use serde_json::{Value, json};

/// Node 0 offers each peer and its client a megabyte a second: its peers by messages or by `TCP`.
struct Flood<const TCP: bool> {
    ticks: u64,
    streams: Vec<ConnId>,
}

impl<const TCP: bool> Toy for Flood<TCP> {
    fn boot(node: NodeId, host: &mut dyn Host) -> Option<Self> {
        let mut streams = Vec::new();
        if node == NodeId(0) {
            host.set_timer(TimerId(0), ms(10));
            streams.extend((1..NODES).filter(|_| TCP).flat_map(|it| host.connect(NodeId(it))));
        }
        Some(Flood { ticks: 0, streams })
    }

    fn drive(clients: &mut dyn Clients, event: ClientEvent<'_>) {
        match event {
            ClientEvent::Start => _ = clients.connect(0, NodeId(0)),
            ClientEvent::Received { bytes, .. } => clients.log(format_args!("got {}", bytes.len())),
            _ => {}
        }
    }
}

impl<const TCP: bool> Node for Flood<TCP> {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        match event {
            Event::Timer(timer) => {
                self.ticks += 1;
                let bytes = self.ticks.to_le_bytes().repeat(1_250);
                for peer in (1..NODES).filter(|_| !TCP).map(NodeId) {
                    host.send(peer, &bytes);
                    host.send_expedited(peer, b"beat");
                }
                self.streams.iter().for_each(|&conn| host.write(conn, &bytes));
                let (backlog, unsent) = (host.backlog(NodeId(1)), host.unsent(ConnId(0)));
                say!(host, "backlog {backlog}");
                say!(host, "unsent {unsent}");
                host.set_timer(timer, ms(10));
            }
            Event::Opened(conn) => self.streams.push(conn),
            Event::Message { bytes: b"beat", .. } => say!(host, "beat"),
            Event::Message { bytes, .. } => {
                say!(host, "got {}", bytes.len());
                say!(host, "number {}", u64::from_le_bytes(*bytes.first_chunk().unwrap()));
            }
            Event::Received { bytes, .. } => say!(host, "got {}", bytes.len()),
            _ => {}
        }
    }
}

/// The kilobytes that reached an actor while the fault lasted.
fn got(story: &Story, actor: Actor) -> u64 {
    let lines = story.lines(actor, "got").into_iter();
    let during = lines.filter(|(at, _)| (ms(1005)..ms(2000)).contains(at));
    during.map(|(_, bytes)| bytes.parse::<u64>().unwrap()).sum::<u64>() / 1_000
}

fn peers_got<const TCP: bool>(throttle: Value) -> [u64; 2] {
    let story = tell::<Flood<TCP>>(&one_fault(json!({ "throttle": throttle })));
    [1, 2].map(|node| got(&story, Actor::Node(NodeId(node))))
}

fn most(story: &Story, prefix: &str) -> i64 {
    story.numbers(0, prefix).into_iter().map(|(_, number)| number).max().unwrap()
}

#[test]
fn messages_and_tcp_get_the_rate_of_their_link_or_a_share_of_their_machine_s() {
    for peers_got in [peers_got::<false>, peers_got::<true>] {
        let each = peers_got(json!({ "bytes_per_second": 200_000 }));
        assert!(each.iter().all(|got| (185..=200).contains(got)), "{each:?}");
        let shared = peers_got(json!({ "bytes_per_second": 200_000, "whole_machine": true }));
        assert!(shared.iter().all(|got| (85..=105).contains(got)), "{shared:?}");
        let one = peers_got(json!({ "bytes_per_second": 200_000, "to": { "nodes": [1] } }));
        assert!(one[0] <= 200 && one[1] > 850, "{one:?}");
    }
}

#[test]
fn a_backlog_grows_keeps_its_order_and_lets_expedited_messages_pass() {
    let story =
        tell::<Flood<false>>(&one_fault(json!({ "throttle": { "bytes_per_second": 200_000 } })));
    assert!((650_000..800_000).contains(&most(&story, "backlog")));
    assert_eq!(story.numbers(0, "backlog").last().unwrap().1, 0);
    assert!(story.numbers(1, "number").into_iter().zip(1..).all(|((_, got), sent)| got == sent));
    assert!(story.count(1, "beat", 1000, 2000) > 85);
}

#[test]
fn a_short_queue_loses_what_does_not_fit() {
    let throttle = json!({ "throttle": { "bytes_per_second": 200_000, "queue_bytes": 50_000 } });
    let story = tell::<Flood<false>>(&one_fault(throttle));
    assert!(most(&story, "backlog") <= 60_000);
    assert!(story.count(1, "number", 1000, 2010) < 30);
}

#[test]
fn loss_by_length_spares_short_messages() {
    let loss =
        |bytes| one_fault(json!({ "loss": { "per_million": 1_000_000, "longer_than": bytes } }));
    let story = tell::<Flood<false>>(&loss(4));
    assert!(story.count(1, "got", 1050, 2000) == 0 && story.count(1, "beat", 1000, 2000) > 85);
    assert_eq!(tell::<Flood<true>>(&loss(4)).count(1, "got", 1050, 2000), 0);
    assert!(tell::<Flood<true>>(&loss(10_000)).count(1, "got", 1050, 2000) > 80);
}

#[test]
fn a_slow_client_s_output_backs_up_and_dies_with_the_process() {
    let mut plan = one_fault(
        json!({ "throttle_clients": { "bytes_per_second": 200_000, "per_million": 1_000_000 } }),
    );
    let story = tell::<Flood<false>>(&plan);
    assert!((185..=200).contains(&got(&story, Actor::Client(0))));
    assert!((650_000..800_000).contains(&most(&story, "unsent")));
    assert_eq!(story.numbers(0, "unsent").last().unwrap().1, 0);

    let crash = json!({ "at": "1.5s", "lasts": "1s", "target": { "nodes": [0] }, "do": "crash" });
    plan.faults.push(serde_json::from_value(crash).unwrap());
    assert!((95..110).contains(&got(&tell::<Flood<false>>(&plan), Actor::Client(0))));
}

#[test]
fn a_slow_processor_handles_one_event_after_another() {
    let story = tell::<Ticker>(&one_fault(json!({ "cpu_slow": { "by": "20ms" } })));
    let events = story.events.iter().filter(|it| it.actor == Actor::Node(NodeId(0)));
    let handled = events.filter(|it| (ms(1000)..ms(2000)).contains(&it.at)).count();
    assert!((48..=50).contains(&handled), "{handled}");
    assert_eq!(story.said(0, "heard n1").len(), story.said(2, "heard n1").len());
}

#[test]
fn a_throttled_disk_syncs_only_so_many_bytes() {
    let story =
        tell::<Ticker>(&one_fault(json!({ "throttle_disk": { "bytes_per_second": 1_000 } })));
    assert!(
        story.count(0, "synced", 1020, 2000) <= 10 && story.count(0, "synced", 2000, 2200) > 40
    );
}

#[test]
fn clients_wait_for_a_descriptor_and_are_then_let_in_once_each() {
    let mut plan = one_fault(json!({ "few_descriptors": { "spare": 0 } }));
    plan.workload.rate = 50;
    let story = tell::<Ticker>(&plan);
    let opened = |story: &Story, from, until| {
        let events = story.events.iter().filter(|it| it.actor == Actor::Node(NodeId(0)));
        events.filter(|it| it.label == "opened" && (ms(from)..ms(until)).contains(&it.at)).count()
    };
    assert!(opened(&story, 1000, 2000) == 0 && opened(&story, 2000, 2001) > 8);
    plan.faults.clear();
    assert_eq!(opened(&story, 0, 5000), opened(&tell::<Ticker>(&plan), 0, 5000));
}
