//! Faults that name a kind of message which only its bytes show.

use crate::lab::{Lab, Story, Toy, ms, plan, tell};
use crate::say;
use reprise::{Attempt, Profile, Search};
use reprise_host::{Event, Host, Node, NodeId, SocketId, Span, TimerId};
use reprise_plan::{SearchStep, Seed};
use serde_json::{Value, json};
use std::collections::BTreeSet;

/// Every 100 ms, node 1 sends node 0 a `PING` and node 2 sends it a `VOTE`.
struct Talker {
    node: NodeId,
    listener: Option<SocketId>,
    socket: Option<SocketId>,
    sent: u32,
}

impl Toy for Talker {
    fn boot(node: NodeId, host: &mut dyn Host) -> Option<Talker> {
        host.set_timer(TimerId(0), ms(50));
        let listener = (node == NodeId(0)).then(|| host.machine().unwrap().listen(80).unwrap());
        Some(Talker { node, listener, socket: None, sent: 0 })
    }
}

impl Node for Talker {
    fn handle(&mut self, host: &mut dyn Host, _: Event<'_>) {
        if self.listener.is_none() {
            let (machine, word) =
                (host.machine().unwrap(), ["PING", "VOTE"][self.node.index() - 1]);
            let socket = *self.socket.get_or_insert_with(|| machine.connect(NodeId(0), 80));
            self.sent +=
                u32::from(machine.send(socket, format!("{word} {}", self.sent).as_bytes()).is_ok());
            host.set_timer(TimerId(0), ms(100));
        }
    }

    fn socket_ready(&mut self, host: &mut dyn Host, socket: SocketId) {
        let (machine, mut buffer) = (host.machine().unwrap(), [0; 500]);
        if Some(socket) == self.listener {
            while machine.accept(socket).is_ok() {}
        } else if let Ok(count @ 1..) = machine.receive(socket, &mut buffer, false) {
            say!(host, "{}", str::from_utf8(&buffer[..count]).unwrap());
        }
    }
}

fn with_fault(fault: Value) -> Story {
    tell::<Talker>(&plan(json!([fault])))
}

#[test]
fn a_fault_on_one_kind_leaves_the_others_alone() {
    let hold = json!({ "clog": { "per_million": 1_000_000, "kind": "80> VOTE" } });
    let story = with_fault(json!({ "at": "1s", "lasts": "1s", "target": "all", "do": hold }));
    assert_eq!(["PING", "VOTE"].map(|word| story.count(0, word, 1000, 2000)), [10, 0]);
    assert!(story.count(0, "VOTE", 2000, 3000) >= 10);
}

#[test]
fn a_fault_can_wait_for_one_kind_at_either_end() {
    for (on, node) in [(json!({ "sent": "80> VOTE" }), 2), (json!({ "incoming": "80> VOTE" }), 0)] {
        let story = with_fault(
            json!({ "at": "1s", "on": on, "lasts": "1s", "target": "prober", "do": "pause" }),
        );
        assert_eq!(story.outcome.faults[0].nodes, [NodeId(node)]);
        assert!(story.outcome.faults[0].struck > Some(Span::millis(1040)));
    }
}

#[test]
fn the_search_learns_the_kinds_and_aims_at_each() {
    let profile = Profile::parse::<Lab<Talker>>("only_faults = ['clog']").unwrap();
    let (mut search, mut kinds) =
        (Search::new::<Lab<Talker>>(profile, Seed(0), &Default::default()), BTreeSet::new());
    for _ in 0..400 {
        let prepared = search.prepare(SearchStep::Propose).unwrap();
        kinds.extend(prepared.plan().faults.iter().flat_map(|fault| fault.stream_kinds()).cloned());
        assert!(matches!(search.run::<Lab<Talker>>(prepared, &mut ()), Ok(Attempt::Finished(_))));
    }
    assert!(kinds.contains("80> PING") && kinds.contains("80> VOTE"), "{kinds:?}");
}
