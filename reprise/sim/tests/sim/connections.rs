use crate::lab::{Story, Toy, ms, one_fault, plan, tell};
use reprise::{ClientEvent, Clients};
use reprise_host::{ConnId, Event, Host, Node, NodeId, Span, TimerId};
use reprise_plan::Actor;
use serde_json::json;

/// Echoes one client, which sends a number every 100 ms. It does not read from 3 s to 3.5 s.
struct Echo {
    reading: bool,
}

impl Toy for Echo {
    fn boot(_: NodeId, host: &mut dyn Host) -> Option<Echo> {
        host.set_timer(TimerId(0), ms(3000));
        Some(Echo { reading: true })
    }

    fn drive(clients: &mut dyn Clients, event: ClientEvent<'_>) {
        match event {
            ClientEvent::Start => {
                clients.connect(0, NodeId(0));
                clients.set_timer(0, ms(50));
            }
            ClientEvent::Timer(number) => {
                clients.write(ConnId(0), format!("{number},").as_bytes());
                clients.set_timer(number + 1, ms(100));
            }
            ClientEvent::Received { bytes, .. } => {
                clients.log(format_args!("echo {}", bytes.escape_ascii()))
            }
            ClientEvent::Closed(_) => clients.log(format_args!("closed")),
            _ => {}
        }
    }
}

impl Node for Echo {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        match event {
            Event::Received { conn, bytes } => {
                assert!(self.reading);
                host.write(conn, bytes);
            }
            Event::Timer(_) => {
                self.reading = !self.reading;
                host.set_reading(ConnId(0), self.reading);
                host.set_timer(TimerId(0), if self.reading { ms(9000) } else { ms(500) });
            }
            _ => {}
        }
    }
}

fn echoes(story: &Story) -> Vec<(Span, String)> {
    story.lines(Actor::Client(0), "echo")
}

fn is_whole(story: &Story) -> bool {
    let sent: String = (0..50).map(|number| format!("{number},")).collect();
    echoes(story).into_iter().map(|(_, bytes)| bytes).collect::<String>() == sent
}

fn closed_at(story: &Story) -> Span {
    story.lines(Actor::Client(0), "closed")[0].0
}

#[test]
fn a_stream_arrives_whole_however_it_is_split_or_left_unread() {
    let mut plan = plan(json!([]));
    plan.settings.insert("stream_split_percent".into(), 100);
    let story = tell::<Echo>(&plan);
    assert!(is_whole(&story) && echoes(&story).len() > 80);
}

#[test]
fn a_partition_spares_clients_unless_it_says_otherwise() {
    let quiet =
        |story: &Story| echoes(story).iter().all(|(at, _)| !(ms(1010)..ms(2000)).contains(at));
    assert!(!quiet(&tell::<Echo>(&one_fault(json!({ "partition": {} })))));
    let story = tell::<Echo>(&one_fault(json!({ "partition": { "clients": true } })));
    assert!(quiet(&story) && is_whole(&story));
}

#[test]
fn a_crash_resets_connections_but_a_power_loss_is_silent_until_the_node_is_back() {
    assert!(closed_at(&tell::<Echo>(&one_fault(json!("crash")))) < ms(1100));
    assert!(closed_at(&tell::<Echo>(&one_fault(json!("power_loss")))) > ms(2000));
}

#[test]
fn both_ends_hear_of_a_broken_connection() {
    let story = tell::<Echo>(&one_fault(json!("break_connections")));
    assert!(closed_at(&story) < ms(1100));
    assert!(
        story
            .events
            .iter()
            .any(|event| event.label == "closed" && event.actor == Actor::Node(NodeId(0)))
    );
}
