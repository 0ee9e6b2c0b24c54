//! Nodes that have more than one machine. A folder stands for a set of machines.

use crate::harness::{Process, eventually, field, free_ports, read, redis, signal};
use crate::operating::{await_answers, on_ports, serve};
use rustix::process::Signal;
use std::fs;
use std::process::Command;
use tempfile::TempDir;

const ALL: [u16; 5] = [0, 1, 2, 3, 4];

fn start<const N: usize>(folder: &TempDir, port: u16, nodes: [u16; N]) -> [Process; N] {
    let processes =
        nodes.map(|node| Process(serve(folder.path(), "orders", node, port).spawn().unwrap()));
    await_answers(nodes.map(|node| port + node));
    processes
}

fn founded(folder: &TempDir, port: u16) -> [Process; 5] {
    let nodes = start(folder, port, ALL);
    assert!(on_ports("recover", port, "recover\n").status.success());
    assert_eq!(redis(port, "SET key early"), "OK");
    nodes
}

fn copy_directory(from: &TempDir, to: &TempDir, node: u16) {
    let (source, data) = (from.path().join(format!("data/{node}")), to.path().join("data"));
    fs::create_dir_all(&data).unwrap();
    assert!(Command::new("cp").arg("-a").args([source, data]).status().unwrap().success());
}

fn assert_waits(port: u16, wait: &str, nodes: &str) {
    eventually("the wait is named", || {
        assert_ne!(field(port, "serving"), "1", "a chain has formed");
        field(port, "wait") == wait && field(port, "wait_nodes") == nodes
    });
}

#[test]
fn absent_machines_and_an_emptied_survivor_do_not_undo_a_recovery() {
    let ([first, spare], port) = ([(); 2].map(|()| TempDir::new().unwrap()), free_ports(5));
    drop(founded(&first, port));
    let recovered = (start(&first, port, [0]), start(&spare, port, [1, 2]));
    assert!(on_ports("recover", port, "recover\n").status.success());
    assert_eq!(redis(port, "SET key acknowledged"), "OK");
    drop(recovered);

    fs::remove_dir_all(first.path().join("data/0")).unwrap();
    let (_others, displaced) = (start(&first, port, [0, 3, 4]), start(&first, port, [1, 2]));
    assert_waits(port + 3, "replaced_process", "n0");
    drop(displaced);
    let _spares = start(&spare, port, [1, 2]);
    assert_eq!(read(port + 3, "GET key"), "acknowledged");
}

/// The three that hang could form a chain of their own when they resume.
#[test]
fn two_empty_disks_and_an_image_do_not_replace_three_voters() {
    let ([first, spare], port) = ([(); 2].map(|()| TempDir::new().unwrap()), free_ports(10));
    let nodes = founded(&first, port);
    nodes[..3].iter().for_each(|node| signal(node.0.id(), Signal::STOP));
    eventually("the chain stops", || field(port + 3, "wait") == "absent_nodes");
    copy_directory(&first, &spare, 2);
    let point = |folder: &TempDir, node: u16, peers: &[u16], from: u16, to: u16| {
        let file = folder.path().join(format!("{node}.toml"));
        let address = |port: u16| format!("127.0.0.2:{port}");
        let text = peers.iter().fold(fs::read_to_string(&file).unwrap(), |text, peer| {
            text.replace(&address(from + peer), &address(to + peer))
        });
        fs::write(file, text).unwrap();
    };
    let spares = [0, 1, 2].map(|node| {
        let mut command = serve(spare.path(), "orders", node, port + 5);
        point(&spare, node, &[3, 4], port + 5, port);
        Process(command.spawn().unwrap())
    });
    (3..5).for_each(|node| point(&first, node, &[0, 1, 2], port, port + 5));
    assert_waits(port + 3, "blank_disks", "n0,n1,n2");

    drop(spares);
    (3..5).for_each(|node| point(&first, node, &[0, 1, 2], port + 5, port));
    nodes[..3].iter().for_each(|node| signal(node.0.id(), Signal::CONT));
    assert_eq!(read(port + 3, "GET key"), "early");
}

#[test]
fn two_directories_or_a_whole_cluster_move_without_an_order() {
    let ([first, second, third], port) = ([(); 3].map(|()| TempDir::new().unwrap()), free_ports(5));
    drop(founded(&first, port));
    ALL.into_iter().for_each(|node| copy_directory(&first, &second, node));
    let moved = start(&second, port, ALL);
    eventually("all five serve", || on_ports("status", port, "").status.success());
    assert_eq!(read(port, "SET key later"), "OK");
    drop(moved);

    (0..2).for_each(|node| copy_directory(&second, &third, node));
    let _nodes = (start(&third, port, [0, 1]), start(&second, port, [2, 3, 4]));
    assert_eq!(read(port, "GET key"), "later");
}
