//! Disks that fill up. A limit on the size of files stands in for that, since it needs no
//! privilege.

use crate::harness::{Process, eventually, free_ports, read, redis};
use crate::operating::{await_answers, on_ports, serve};
use std::io::read_to_string;
use std::process::{Command, Stdio};
use tempfile::TempDir;

#[test]
fn a_node_whose_disk_is_full_says_so_and_exits_and_nothing_is_lost() {
    let (folder, port) = (TempDir::new().unwrap(), free_ports(5));
    let command = |node| serve(folder.path(), "orders", node, port);
    let cramped = |node| {
        let (command, mut shell) = (command(node), Command::new("bash"));
        shell.args(["-c", "trap '' XFSZ; ulimit -f 2048; exec \"$@\"", "bash"]);
        shell.arg(command.get_program()).args(command.get_args());
        Process(shell.stderr(Stdio::piped()).spawn().unwrap())
    };
    let mut nodes = [0, 1, 2, 3, 4].map(cramped);
    await_answers(port..port + 5);
    assert!(on_ports("recover", port, "recover\n").status.success());

    let (value, mut tried, mut saved) = ("v".repeat(60_000), 0, Vec::new());
    let has_ended = |node: &mut Process| node.0.try_wait().unwrap().is_some();
    eventually("a disk is full", || {
        tried += 1;
        saved.extend((redis(port, &format!("SET {tried} {value}")) == "OK").then_some(tried));
        nodes.iter_mut().any(has_ended)
    });
    let full = nodes.iter_mut().position(has_ended).unwrap();
    assert_eq!(nodes[full].0.wait().unwrap().code(), Some(1));
    let log = read_to_string(nodes[full].0.stderr.take().unwrap()).unwrap();
    assert!(log.lines().last().unwrap().contains("the disk is full; make room"), "{log}");

    drop(nodes);
    let _nodes = [0, 1, 2, 3, 4].map(|node| Process(command(node).spawn().unwrap()));
    assert!(!saved.is_empty());
    assert!(saved.iter().all(|key| read(port, &format!("GET {key}")) == value));
    eventually("writes go on", || redis(port, &format!("SET more {value}")) == "OK");
}
