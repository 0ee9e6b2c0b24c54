//! What only the real host meets: unknown peers, a second process on the same directory,
//! and peers or clients that do not read.

use crate::real::{CLUSTER, Cluster};
use crate::{framing, tls};
use std::io::{BufRead, BufReader, Read, Write};

pub const TESTS: &[(&str, fn())] = &[
    ("a_directory_in_use_is_refused", a_directory_in_use_is_refused),
    ("unknown_peers_are_rejected", unknown_peers_are_rejected),
    ("a_peer_must_show_its_own_certificate", a_peer_must_show_its_own_certificate),
    ("a_peer_that_does_not_read_costs_bounded_memory", a_peer_that_does_not_read),
    ("a_client_that_does_not_read_is_cut_off", a_client_that_does_not_read_is_cut_off),
    ("mangled_streams_from_peers", framing::only_whole_messages_are_delivered),
];

pub struct Client(BufReader<Box<dyn tls::Channel>>);

impl Client {
    pub fn listening_to(cluster: &Cluster, node: u8) -> Client {
        let mut client = Client(BufReader::new(cluster.channel(node, false)));
        client.tell("listen");
        client
    }

    pub fn tell(&mut self, line: &str) {
        self.0.get_mut().write_all(format!("{line}\n").as_bytes()).unwrap();
        assert_eq!(self.hear(), "ok");
    }

    pub fn hear(&mut self) -> String {
        self.0.by_ref().lines().next().unwrap().unwrap()
    }
}

fn a_directory_in_use_is_refused() {
    let cluster = Cluster::start();
    Client::listening_to(&cluster, 0);
    let rival = cluster.spawn(0).wait_with_output().unwrap();
    assert!(String::from_utf8_lossy(&rival.stderr).contains("is in use by another process"));
}

pub fn greeting(version: u16, cluster: u64, nodes: [u8; 2], length: u32) -> Vec<u8> {
    let (version, cluster) = (version.to_le_bytes(), cluster.to_le_bytes());
    [&b"reprise\0"[..], &version, &cluster, &nodes, &length.to_le_bytes()].concat()
}

fn unknown_peers_are_rejected() {
    let cluster = Cluster::start();
    let mut watcher = Client::listening_to(&cluster, 0);
    let _silent: Vec<_> = (0..300).map(|_| cluster.connect(0, true)).collect();
    for bytes in [
        b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".to_vec(),
        greeting(2, CLUSTER, [1, 0], 0),
        greeting(1, CLUSTER + 1, [1, 0], 0),
        greeting(1, CLUSTER, [0, 1], 0),
        greeting(1, CLUSTER, [0, 0], 0),
        greeting(1, CLUSTER, [9, 0], 0),
        greeting(1, CLUSTER, [1, 0], u32::MAX),
    ] {
        let mut unknown_peer = cluster.connect(0, true);
        unknown_peer.write_all(&bytes).unwrap();
        assert_eq!(unknown_peer.read(&mut [0]).unwrap(), 0);
    }
    let mut friend = cluster.connect(0, true);
    friend.write_all(&[greeting(1, CLUSTER, [1, 0], 2), vec![0, 1]].concat()).unwrap();
    assert_eq!(watcher.hear(), "2 bytes from n1");
}

fn a_peer_must_show_its_own_certificate() {
    let cluster = Cluster::start_with_tls();
    let mut watcher = Client::listening_to(&cluster, 0);
    let folder = cluster.directory.path();
    let as_node = |node| tls::channel_as(folder, node, cluster.connect(0, true));
    let message = |size| [greeting(1, CLUSTER, [1, 0], size), vec![0; size as usize]].concat();
    let plain = Box::new(cluster.connect(0, true));
    for mut unknown_peer in [plain, cluster.channel(0, true), as_node(0)] {
        unknown_peer.write_all(&message(1)).unwrap();
        let ending = unknown_peer.read_to_end(&mut Vec::new());
        assert!(!ending.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock));
    }
    let mut friend = as_node(1);
    friend.write_all(&[greeting(1, CLUSTER, [1, 0], 2), vec![0, 1]].concat()).unwrap();
    assert_eq!(watcher.hear(), "2 bytes from n1");
}

fn a_peer_that_does_not_read() {
    let mut cluster = Cluster::start();
    let mut client = Client::listening_to(&cluster, 0);
    cluster.kill(1);
    let _deaf = cluster.impersonate(1);
    for _ in 0..400 {
        client.tell("send 1 1000000");
        assert!(cluster.resident_mebibytes(0) < 200);
    }
}

fn a_client_that_does_not_read_is_cut_off() {
    let cluster = Cluster::start();
    let mut watcher = Client::listening_to(&cluster, 0);
    let mut blocks_inbound = cluster.connect(0, false);
    blocks_inbound.write_all("pour 10000000\n".repeat(40).as_bytes()).unwrap();
    assert_eq!(watcher.hear(), "closed after ``");
    watcher.tell("listen");
    assert!(cluster.resident_mebibytes(0) < 200);
}
