//! What a planned stop owes the node's own clients.

use crate::harness::{Cluster, eventually, free_ports, is_gone, read, redis, signal};
use rustix::process::Signal;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

#[test]
fn a_planned_stop_waits_for_a_slow_reader() {
    // The second is more than a node holds for one client, so that its last commands have to wait.
    for (reads, before_stop) in [(200, 200), (400, 248)] {
        // Each `PING` ends a batch, so that they do not all share one `request_timeout_ms`.
        let gets = |count: usize| format!("PING\n{}", "GET long\n".repeat(8)).repeat(count / 8);
        let (early, late) = (gets(before_stop), gets(reads - before_stop));
        let pipeline = format!("{early}INCR begun\n{late}INCR ended\n");
        stop_during(Cluster::serving(), &pipeline, reads);
    }
}

#[test]
fn a_planned_stop_waits_for_one_long_batch_of_reads() {
    // They share one timeout, which a busy machine would otherwise use up.
    let cluster = Cluster::serving_with(free_ports(5), &["--set=request_timeout_ms=30000"]);
    stop_during(cluster, &format!("INCR begun\n{}INCR ended\n", "GET long\n".repeat(200)), 200);
}

/// All the replies fit in the node's kernel, which drops them if more input comes after the exit.
#[test]
fn a_planned_stop_waits_for_replies_that_its_kernel_holds() {
    let cluster = Cluster::serving_with(free_ports(5), &["--set=request_timeout_ms=30000"]);
    cluster.await_full_chain();
    assert_eq!(redis(cluster.port, &format!("SET long {}", "v".repeat(65_536))), "OK");
    let mut client = TcpStream::connect(("127.0.0.1", cluster.port + 2)).unwrap();
    client.write_all(format!("{}INCR paid\n", "GET long\n".repeat(8)).as_bytes()).unwrap();
    eventually("the pipeline has run", || read(cluster.port, "GET paid") == "1");
    signal(cluster.pids()[2], Signal::TERM);
    // Longer than a closed connection is kept that is owed nothing.
    std::thread::sleep(Duration::from_secs(5));

    client.write_all(b"PING\n").unwrap();
    let replies = std::io::read_to_string(client).unwrap();
    assert!(replies.matches("$65536").count() == 8 && replies.contains(":1\r\n"));
}

/// Stops a node once the pipeline has counted `begun`, and only later reads the replies.
fn stop_during(cluster: Cluster, pipeline: &str, reads: usize) {
    cluster.await_full_chain();
    assert_eq!(redis(cluster.port, &format!("SET long {}", "v".repeat(65_536))), "OK");
    let mut client = TcpStream::connect(("127.0.0.1", cluster.port + 2)).unwrap();
    client.write_all(pipeline.as_bytes()).unwrap();
    eventually("the pipeline has begun", || read(cluster.port, "GET begun") == "1");
    signal(cluster.pids()[2], Signal::TERM);
    // Longer than a stop takes that waits for nobody.
    std::thread::sleep(Duration::from_secs(2));

    let mut replies = String::new();
    client.read_to_string(&mut replies).unwrap();
    let error = replies.lines().find(|line| line.starts_with('-'));
    assert_eq!((replies.matches("$65536").count(), error), (reads, None));
    assert!(replies.ends_with(":1\r\n") && replies.matches(":1\r\n").count() == 2);
}

#[test]
fn a_planned_stop_does_not_wait_for_connections_that_are_owed_nothing() {
    let cluster = Cluster::serving();
    cluster.await_full_chain();
    let (pid, mut connections) = (cluster.pids()[2], Vec::new());
    signal(pid, Signal::TERM);
    eventually("the node has stopped", || {
        connections.extend(TcpStream::connect(("127.0.0.1", cluster.port + 2)));
        connections.retain_mut(|connection| connection.write_all(b"\n").is_ok());
        is_gone(pid)
    });
    let log = std::fs::read_to_string(cluster.dir.path().join("node2.log")).unwrap();
    assert!(log.contains("stopped by SIGTERM") && !log.contains("clients are not done"));
}
