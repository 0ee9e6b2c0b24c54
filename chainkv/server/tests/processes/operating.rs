//! First boot, forced recovery, and mistakes.

use crate::harness::{
    Cluster, Process, chainkv, eventually, feed, field, free_ports, is_gone, read, redis, signal,
    text,
};
use rustix::process::Signal;
use std::path::Path;
use std::process::{Command, Output, Stdio};
use tempfile::TempDir;

pub fn on_ports(subcommand: &str, port: u16, input: &str) -> Output {
    feed(chainkv().args(subcommand.split(' ')).args(["--port", &port.to_string()]), input)
}

#[track_caller]
pub fn assert_unable(output: &Output, reason: &str) {
    assert!(output.status.code() == Some(2) && text(output).contains(reason), "{}", text(output));
}

pub fn serve(folder: &Path, cluster: &str, node: u16, port: u16) -> Command {
    let peers = [0, 1, 2, 3, 4].map(|node| format!("127.0.0.2:{}", port + node));
    let file = folder.join(format!("{node}.toml"));
    let config = format!(
        "cluster = {cluster:?}\nnode = {node}\ndirectory = 'data/{node}'\n\
         listen = '127.0.0.1:{}'\npeers = {peers:?}\n[settings]\ncache_bytes = 1000000",
        port + node
    );
    std::fs::write(&file, config).unwrap();
    let mut command = chainkv();
    command.arg("serve").arg(file).stderr(Stdio::null());
    command
}

pub fn await_answers(ports: impl IntoIterator<Item = u16>) {
    for port in ports {
        eventually("the node answers", || redis(port, "PING") == "PONG");
    }
}

#[test]
fn nodes_started_one_by_one_wait_for_a_confirmed_first_boot() {
    let (folder, port) = (TempDir::new().unwrap(), free_ports(5));
    let start = |node| Process(serve(folder.path(), "orders", node, port).spawn().unwrap());
    let mut nodes = Vec::from([0, 1].map(start));
    await_answers(port..port + 2);
    assert_unable(&on_ports("recover", port, "recover\n"), "only 2 nodes answer");
    nodes.extend([2, 3, 4].map(start));
    await_answers(port..port + 5);

    assert_unable(&on_ports("recover", port, "y\n"), "not confirmed");
    assert_unable(&on_ports("recover", port, ""), "NO DATA");
    assert_eq!(on_ports("status", port, "").status.code(), Some(1));
    assert!(on_ports("recover", port, "recover\n").status.success());
    assert!(on_ports("status", port, "").status.success());
    assert_eq!(redis(port + 3, "SET order 1"), "OK");
    assert_unable(&on_ports("recover", port, "recover\n"), "nothing to recover");

    drop(nodes);
    let foreign_node = feed(&mut serve(folder.path(), "another", 0, port), "");
    assert_unable(&foreign_node, "the data directory belongs to");
    let _nodes = [0, 1, 2, 3, 4].map(start);
    assert_eq!(read(port, "GET order"), "1");
}

#[test]
fn status_succeeds_only_once_all_five_are_in_the_chain() {
    let (folder, port) = (TempDir::new().unwrap(), free_ports(5));
    let start = |node| Process(serve(folder.path(), "orders", node, port).spawn().unwrap());
    let mut nodes = Vec::from([0, 1, 2, 3, 4].map(start));
    await_answers(port..port + 5);
    assert!(on_ports("recover", port, "recover\n").status.success());
    nodes.clear();
    nodes.extend([0, 1, 2].map(start));
    await_answers(port..port + 3);
    assert!(on_ports("recover", port, "recover\n").status.success());
    let three = [0, 1, 2].map(|node| format!("127.0.0.1:{}", port + node));
    eventually("three nodes serve, but are not all", || {
        let status = feed(chainkv().arg("status").args(&three), "");
        assert_eq!(status.status.code(), Some(1));
        text(&status).contains("Only 3 nodes are in the chain")
    });
    nodes.extend([3, 4].map(start));
    eventually("all five are members", || on_ports("status", port, "").status.success());
    assert!((port..port + 5).all(|port| field(port, "voter") == "1"));
}

#[test]
fn status_fails_from_the_moment_that_a_node_is_told_to_stop() {
    let (folder, port) = (TempDir::new().unwrap(), free_ports(5));
    let start = |node| Process(serve(folder.path(), "orders", node, port).spawn().unwrap());
    let mut nodes = [0, 1, 2, 3, 4].map(start);
    await_answers(port..port + 5);
    assert!(on_ports("recover", port, "recover\n").status.success());
    for node in 0..4 {
        eventually("all five are members", || on_ports("status", port, "").status.success());
        let one_address = vec![format!("127.0.0.1:{}", port + node); 5];
        assert_eq!(feed(chainkv().arg("status").args(one_address), "").status.code(), Some(1));

        let process = &mut nodes[usize::from(node)];
        match node % 2 {
            0 => signal(process.0.id(), Signal::TERM),
            _ => assert_eq!(redis(port + node, "CHAINKV RESTART"), "OK"),
        }
        let status = on_ports("status", port, "");
        assert_eq!(status.status.code(), Some(1), "{}", text(&status));
        process.0.wait().unwrap();
        *process = start(node);
    }
}

#[test]
fn survivors_stop_saying_that_they_serve_and_can_be_recovered_without_a_restart() {
    let (folder, port) = (TempDir::new().unwrap(), free_ports(5));
    let start = |node| Process(serve(folder.path(), "orders", node, port).spawn().unwrap());
    let mut nodes = Vec::from([0, 1, 2, 3, 4].map(start));
    await_answers(port..port + 5);
    assert!(on_ports("recover", port, "recover\n").status.success());
    eventually("the survivor holds the write", || {
        redis(port, "SET order 1") == "OK" && field(port, "role") != "non_member"
    });

    nodes.truncate(1);
    eventually("the survivor admits it", || field(port, "serving") == "0");
    for node in 1..5 {
        std::fs::remove_dir_all(folder.path().join(format!("data/{node}"))).unwrap();
        nodes.push(start(node));
    }
    await_answers(port..port + 5);
    assert!((port..port + 5).all(|port| field(port, "serving") == "0"));
    assert!(on_ports("recover", port, "recover\n").status.success());
    assert_eq!(read(port + 4, "GET order"), "1");
}

#[test]
fn two_lost_disks_are_rebuilt_unasked_but_four_wait_for_an_operator() {
    let mut cluster = Cluster::serving();
    assert_eq!(redis(cluster.port, "SET precious data"), "OK");
    cluster.stop();
    [0, 1].into_iter().for_each(|node| cluster.wipe(node));
    cluster.relaunch();
    cluster.await_announcement();
    assert_eq!(read(cluster.port, "GET precious"), "data");
    cluster.await_full_chain();
    assert_eq!(read(cluster.port, "GET precious"), "data");

    cluster.stop();
    (1..5).for_each(|node| cluster.wipe(node));
    cluster.relaunch();
    await_answers(cluster.ports());
    assert!(redis(cluster.port, "GET precious").starts_with("UNAVAILABLE"));
    assert_eq!(cluster.ports().map(|port| field(port, "serving")), ["0"; 5]);
    let recovery = on_ports("recover", cluster.port, "recover\n");
    assert!(recovery.status.success() && text(&recovery).contains("CANNOT BE VERIFIED"));
    cluster.await_announcement();
    assert_eq!(read(cluster.port + 4, "GET precious"), "data");
}

#[test]
fn sigterm_ends_a_node_only_after_a_chain_has_formed_without_it() {
    let cluster = Cluster::serving();
    for (node, pid) in cluster.pids().into_iter().enumerate() {
        cluster.await_full_chain();
        signal(pid, Signal::TERM);
        eventually("the node has stopped", || is_gone(pid));
        let log =
            std::fs::read_to_string(cluster.dir.path().join(format!("node{node}.log"))).unwrap();
        assert!(
            log.contains("stopped by SIGTERM") && !log.contains("no chain has formed"),
            "{log}"
        );
        assert_eq!(redis(cluster.ports()[(node + 1) % 5], "INCR restarts"), (node + 1).to_string());
    }
}

#[test]
fn a_backup_restores_a_lost_cluster_unless_it_is_damaged() {
    let mut cluster = Cluster::serving();
    let dir = cluster.dir.path().to_owned();
    let run = |subcommand, file| {
        feed(chainkv().arg(subcommand).args([file, "copy"].map(|name| dir.join(name))), "")
    };
    assert_eq!(redis(cluster.port, "MSET alice 10 bob 0"), "OK");
    assert_eq!(redis(cluster.port, "TRANSFER alice bob 4 ID rent"), "1");
    assert!(run("backup", "node2.toml").status.success());
    cluster.stop();
    assert_unable(&run("restore", "node2.toml"), "not empty");
    (0..5).for_each(|node| cluster.wipe(node));
    assert_unable(&run("restore", "node1.toml"), "belongs to node n2");

    // A boot would take a log that lacks its last byte for one that a crash had interrupted.
    let files = std::fs::read_dir(dir.join("copy")).unwrap().map(|file| file.unwrap().path());
    let log = files.filter(|path| path.to_string_lossy().contains("/log.")).max().unwrap();
    let whole = std::fs::read(&log).unwrap();
    std::fs::write(&log, &whole[..whole.len() - 1]).unwrap();
    assert_unable(&run("restore", "node2.toml"), "has changed since the backup was made");
    std::fs::write(&log, whole).unwrap();

    assert!(run("restore", "node2.toml").status.success());
    cluster.relaunch();
    await_answers(cluster.ports());
    assert!(on_ports("recover", cluster.port, "recover\n").status.success());
    assert_eq!(read(cluster.port, "TRANSFER alice bob 4 ID rent"), "1");
    assert_eq!(read(cluster.port + 4, "MGET alice bob"), "6\n4");
}

#[test]
fn a_directory_or_port_in_use_is_refused_and_its_user_is_unharmed() {
    let cluster = Cluster::serving();
    let rival = |dir, port| feed(&mut Cluster::command(dir, port), "");
    assert_unable(&rival(cluster.dir.path(), free_ports(5)), "in use by another process");
    let elsewhere = TempDir::new().unwrap();
    assert_unable(&rival(elsewhere.path(), cluster.port), "cannot listen on");
    assert_eq!(redis(cluster.port, "SET still here"), "OK");
}

#[test]
fn every_setting_is_documented() {
    let page = include_str!("../../../../docs/chainkv/operating.md");
    for setting in chainkv_core::Settings::ALL {
        assert!(page.contains(&format!("| `{}` |", setting.name)), "{}", setting.name);
    }
}

#[test]
fn a_bad_configuration_is_refused_with_the_field_at_fault() {
    let folder = TempDir::new().unwrap();
    let file = folder.path().join("node.toml");
    for (lines, reason) in [
        ("", "missing field `node`"),
        ("node = 5", "`node` must be from 0 to 4"),
        ("node = 0\nport = 1", "unknown field `port`"),
        ("node = 0\nlisten = '6379'", "in `listen`"),
        ("node = 0\npeers = ['127.0.0.1:1']", "`peers` must list 5"),
        ("node = 0\nlisten = '0.0.0.0:1'", "needs `[tls]` and `password_file`"),
        ("node = 0\npeer_listen = '0.0.0.0:1'", "beyond loopback, which needs `[tls]`"),
        ("node = 0\npeers = ['[::1]:1', '[::1]:2', '[::1]:3', '[::1]:4', '10.0.0.1:5']", "`[tls]`"),
        ("node = 0\npassword_file = 'none'", "cannot read"),
        ("node = 0\nsettings.cache = 1", "the settings are"),
        ("node = 0\nsettings.cache_bytes = 1", "`cache_bytes` must be from"),
    ] {
        std::fs::write(&file, format!("cluster = 'c'\ndirectory = 'data'\n{lines}")).unwrap();
        assert_unable(&feed(chainkv().arg("serve").arg(&file), ""), reason);
    }
    assert!(!folder.path().join("data").exists());
}

#[test]
fn a_saved_configuration_of_any_node_is_not_overwritten_by_a_new_cluster() {
    let folder = TempDir::new().unwrap();
    let saved = folder.path().join("node2.toml");
    std::fs::write(&saved, "cluster = 'local-1'").unwrap();
    let mut supervisor = Cluster::launch(folder.path(), free_ports(5));
    let is_kept = || std::fs::read(&saved).unwrap() == b"cluster = 'local-1'";
    eventually("it has decided", || supervisor.0.try_wait().unwrap().is_some() || !is_kept());
    assert!(is_kept());
}
