use crate::lab::{Lab, Story, Toy, ms, one_fault, plan, tell};
use crate::say;
use reprise::{Profile, expand};
use reprise_host::{ConnId, Event, Host, Node, NodeId, SocketError, SocketId, Span, TimerId};
use reprise_plan::{FaultKind, Seed};
use serde_json::json;
use std::collections::BTreeMap;

/// Node 1 sends node 0 a number every 100 ms, and connects again whenever the connection closes.
struct Counter {
    conn: Option<ConnId>,
    next: u32,
    unparsed: String,
}

impl Toy for Counter {
    fn boot(node: NodeId, host: &mut dyn Host) -> Option<Counter> {
        if node == NodeId(1) {
            host.set_timer(TimerId(0), ms(50));
        }
        Some(Counter { conn: None, next: 0, unparsed: String::new() })
    }
}

impl Node for Counter {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        match event {
            Event::Timer(_) => {
                self.conn = self.conn.or_else(|| host.connect(NodeId(0)));
                host.write(self.conn.unwrap(), format!("{},", self.next).as_bytes());
                self.next += 1;
                host.set_timer(TimerId(0), ms(100));
            }
            Event::Opened(conn) => {
                assert_eq!(host.peer(conn), Some(NodeId(1)));
                self.unparsed.clear();
            }
            Event::Received { bytes, .. } => {
                self.unparsed += str::from_utf8(bytes).unwrap();
                while let Some((number, rest)) = self.unparsed.split_once(',') {
                    say!(host, "got {number}");
                    self.unparsed = rest.into();
                }
            }
            Event::Closed(_) => {
                say!(host, "closed");
                self.conn = None;
            }
            _ => {}
        }
    }
}

fn got(story: &Story) -> Vec<i64> {
    story.numbers(0, "got").into_iter().map(|(_, number)| number).collect()
}

#[test]
fn faults_of_the_network_delay_a_stream_but_never_lose_or_reorder_any_of_it() {
    let pick = json!({ "per_million": 500_000 });
    let actions = [
        json!({ "partition": {} }),
        json!({ "loss": pick }),
        json!({ "clog": pick }),
        json!({ "reorder": { "pick": pick, "by": "400ms" } }),
        json!("swizzle"),
    ];
    for action in actions {
        let fault = json!({ "at": "1s", "lasts": "1s", "target": { "nodes": [1] }, "do": action });
        let story = tell::<Counter>(&plan(json!([fault])));
        let got = got(&story);
        assert!(story.outcome.faults[0].count > 0, "{action}");
        assert!(got.len() > 40 && got.iter().copied().eq(0..got.len() as i64), "{action}: {got:?}");
        assert!(story.said(1, "closed").is_empty(), "{action}");
    }
    let story = tell::<Counter>(&one_fault(json!({ "partition": {} })));
    assert_eq!(story.count(0, "got", 1000, 2000), 0);
}

#[test]
fn a_crash_closes_a_connection_at_once_and_then_the_machine_refuses_new_ones() {
    let story = tell::<Counter>(&one_fault(json!("crash")));
    assert_eq!(story.count(1, "closed", 0, 1000), 0);
    assert!(story.count(1, "closed", 1000, 2000) > 5);
    assert_eq!(story.count(1, "closed", 2100, 5000), 0);
}

#[test]
fn a_power_loss_is_silent_until_the_rebooted_machine_resets_the_connection() {
    let story = tell::<Counter>(&one_fault(json!("power_loss")));
    assert_eq!(story.count(1, "closed", 0, 2000), 0);
    assert_eq!(story.count(1, "closed", 2000, 5000), 1);
    assert!(story.count(0, "got", 3000, 5000) > 10);
}

#[test]
fn breaking_connections_tells_both_ends() {
    let story = tell::<Counter>(&one_fault(json!("break_connections")));
    assert_eq!([0, 1].map(|node| story.count(node, "closed", 1000, 1001)), [1, 1]);
}

const UPLOAD_BYTES: usize = 1 << 20;

/// Node 1 uploads a megabyte and ends its output. Node 0 starts to read at 3 s, and answers with
/// the count. Node 2 connects, says nothing, and relies on keepalive probes.
struct Upload {
    node: NodeId,
    socket: Option<SocketId>,
    listener: Option<SocketId>,
    count: usize,
    is_reading: bool,
}

impl Toy for Upload {
    fn boot(node: NodeId, host: &mut dyn Host) -> Option<Upload> {
        host.set_timer(TimerId(0), [ms(3000), ms(10), ms(500)][node.index()]);
        let machine = host.machine().unwrap();
        let listener = (node == NodeId(0)).then(|| machine.listen(80).unwrap());
        assert!(listener.is_none() || machine.listen(80) == Err(SocketError::PortInUse));
        Some(Upload { node, socket: None, listener, count: 0, is_reading: false })
    }
}

impl Node for Upload {
    fn handle(&mut self, host: &mut dyn Host, _: Event<'_>) {
        let machine = host.machine().unwrap();
        let socket = match self.listener {
            Some(listener) => machine.accept(listener).unwrap(),
            None => machine.connect(NodeId(0), 80),
        };
        let (idle, interval) = (Span::millis(300), Span::millis(300));
        let keepalive = reprise_host::Keepalive { idle, interval, probes: 9 };
        machine.set_keepalive(socket, (self.node == NodeId(2)).then_some(keepalive));
        (self.socket, self.is_reading) = (Some(socket), true);
        self.socket_ready(host, socket);
    }

    fn socket_ready(&mut self, host: &mut dyn Host, socket: SocketId) {
        let mut buffer = [0; 5000];
        while self.node == NodeId(1) && self.count < UPLOAD_BYTES {
            let machine = host.machine().unwrap();
            let chunk = &buffer[..buffer.len().min(UPLOAD_BYTES - self.count)];
            let sent = match machine.send(socket, chunk) {
                Ok(sent) => sent,
                Err(SocketError::WouldBlock) => return say!(host, "sent {}", self.count),
                Err(error) => return say!(host, "{error}"),
            };
            self.count += sent;
            if self.count == UPLOAD_BYTES {
                machine.shut_down(socket);
                assert_eq!(machine.send(socket, b"more"), Err(SocketError::BrokenPipe));
            }
        }
        while self.is_reading && self.socket == Some(socket) {
            let machine = host.machine().unwrap();
            match machine.receive(socket, &mut buffer, false) {
                Ok(0) if self.node == NodeId(0) => {
                    machine.send(socket, self.count.to_string().as_bytes()).unwrap();
                    return machine.close_socket(socket);
                }
                Ok(0) | Err(SocketError::WouldBlock) => return,
                Ok(count) if self.node == NodeId(0) => self.count += count,
                Ok(count) => say!(host, "answer {}", buffer[..count].escape_ascii()),
                Err(error) => return say!(host, "{error}"),
            }
        }
    }
}

#[test]
fn a_sender_waits_for_its_reader_and_can_still_hear_after_ending_its_own_output() {
    let story = tell::<Upload>(&plan(json!([])));
    let before_reading = story.numbers(1, "sent").into_iter().filter(|(at, _)| *at < ms(3000));
    assert_eq!(before_reading.map(|(_, sent)| sent).max(), Some(256 << 10));
    let answer: String = story.said(1, "answer").into_iter().map(|(_, part)| part).collect();
    assert_eq!(answer, UPLOAD_BYTES.to_string());
}

#[test]
fn only_probes_for_keepalive_or_for_room_tell_a_silent_end_that_its_peer_lost_power() {
    let fault =
        json!({ "at": "1s", "lasts": "1500ms", "target": { "nodes": [0] }, "do": "power_loss" });
    let story = tell::<Upload>(&plan(json!([fault])));
    assert_eq!(story.count(2, "connection reset", 2500, 5000), 1);
    assert_eq!(story.count(1, "connection reset", 2500, 5000), 1);

    let fault =
        json!({ "at": "1s", "lasts": "1s", "target": { "nodes": [1] }, "do": "power_loss" });
    assert!(tell::<Counter>(&plan(json!([fault]))).said(0, "closed").is_empty());
}

/// Every node streams a pattern to the next, faster than that one reads it, and checks what it
/// gets.
#[derive(Default)]
struct Ring {
    next: u8,
    ticks: u64,
    /// The connection that it opened, and how much it has written there.
    outgoing: Option<(ConnId, usize)>,
    /// How much has arrived on each of the others.
    incoming: BTreeMap<ConnId, usize>,
}

fn pattern(from: usize, length: usize) -> Vec<u8> {
    (from..from + length).map(|place| (place % 251) as u8).collect()
}

impl Toy for Ring {
    fn boot(node: NodeId, host: &mut dyn Host) -> Option<Ring> {
        host.set_timer(TimerId(0), ms(1));
        Some(Ring { next: (node.0 + 1) % 3, ..Ring::default() })
    }
}

impl Node for Ring {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        match event {
            Event::Timer(_) => {
                let connect = || (host.connect(NodeId(self.next)).unwrap(), 0);
                let (conn, written) = self.outgoing.get_or_insert_with(connect);
                if host.unsent(*conn) == 0 {
                    host.write(*conn, &pattern(*written, 40_000));
                    *written += 40_000;
                }
                self.ticks += 1;
                self.incoming.keys().for_each(|&conn| host.set_reading(conn, self.ticks % 16 < 4));
                host.set_timer(TimerId(0), ms(50));
            }
            Event::Opened(conn) => assert!(self.incoming.insert(conn, 0).is_none()),
            Event::Received { conn, bytes } => {
                let count = self.incoming.get_mut(&conn).unwrap();
                assert!(bytes == pattern(*count, bytes.len()));
                *count += bytes.len();
                say!(host, "received");
            }
            Event::Closed(conn) => {
                let was_outgoing = self.outgoing.take_if(|(own, _)| *own == conn).is_some();
                assert!(was_outgoing != self.incoming.remove(&conn).is_some());
            }
            _ => {}
        }
    }
}

#[test]
fn under_a_storm_of_every_fault_streams_stay_intact_and_flow_again() {
    let mut profile = String::from("duration = \"5s\"\ncalm = \"6s\"\nbursts.count = 0\n");
    for kind in FaultKind::ALL.iter().filter(|&&kind| kind != FaultKind::Buggify) {
        profile += &format!("faults.{kind}.every = \"3s\"\n");
    }
    let profile = Profile::parse::<Lab<Ring>>(&profile).unwrap();
    // In seed 159, a refusal is lost with the power of the machine that sent it.
    for seed in (0..25).chain([159]).map(Seed) {
        let story = tell::<Ring>(&expand::<Lab<Ring>>(&profile, seed));
        assert!((0..3).all(|node| story.count(node, "received", 9500, 11_000) > 0), "seed {seed}");
    }
}
