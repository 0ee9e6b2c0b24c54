//! A healthy cluster.

use crate::harness::{Cluster, feed, free_ports, is_gone, redis, redis_cli, text};
use std::process::Command;

#[test]
fn what_is_set_through_any_node_is_read_through_every_other() {
    let mut cluster = Cluster::serving();
    for writer in cluster.ports() {
        assert_eq!(redis(writer, &format!("SET by {writer}")), "OK");
        for reader in cluster.ports() {
            assert_eq!(redis(reader, "GET by"), writer.to_string());
        }
    }
    let pids = cluster.pids();
    cluster.stop();
    assert!(pids.into_iter().all(is_gone));
}

#[test]
fn the_redis_tools_work_with_their_defaults() {
    let cluster = Cluster::serving();
    let port = cluster.port;
    assert_eq!(redis(port, "MSET alice 10 bob 0"), "OK");
    assert_eq!(redis(port, "TRANSFER alice bob 7 ID rent"), "1");
    assert_eq!(redis(port + 1, "TRANSFER alice bob 7 ID rent"), "1");
    assert!(redis(port, "TRANSFER alice bob 1 ID rent").contains("a different transfer"));
    assert_eq!(redis(port, "TRANSFER alice bob 7 ID food"), "0");
    assert!(redis(port, "TRANSFER alice bob 1").contains("write TRANSFER from to amount ID id"));
    assert_eq!(redis(port, "-3 MGET alice nobody bob"), "3\n\n7");
    assert_eq!(redis(port, "DBSIZE"), "2");
    assert_eq!(redis(port, "--scan --pattern *l*"), "alice");
    let page = redis(port, "SCAN 0 COUNT 1");
    let cursor = page.strip_suffix("\nalice").unwrap();
    assert!(redis(port, &format!("SCAN {cursor} COUNT 1")).ends_with("\nbob"));
    assert!(redis(port + 1, &format!("SCAN {cursor}")).starts_with("ERR invalid cursor"));

    let piped = text(&feed(redis_cli(port).arg("--pipe"), &"INCR piped\r\n".repeat(5_000)));
    assert!(piped.ends_with("errors: 0, replies: 5000"), "{piped}");
    assert_eq!(redis(port, "GET piped"), "5000");

    let arguments = format!("-p {port} -q -n 2000 -t ping,set,get,incr,mset");
    let benchmark = feed(Command::new("redis-benchmark").args(arguments.split(' ')), "");
    assert!(benchmark.status.success() && benchmark.stderr.is_empty(), "{}", text(&benchmark));
    assert_eq!(redis(port, "GET counter:__rand_int__"), "2000");

    // Left to itself it goes on to lists, and is told what to run instead.
    let arguments = format!("-p {port} -q -n 100");
    let everything = text(&feed(Command::new("redis-benchmark").args(arguments.split(' ')), ""));
    assert!(everything.contains("INCR: ") && everything.contains("-t ping,set"), "{everything}");
}

#[test]
fn redis_py_works_with_its_defaults() {
    let cluster = Cluster::serving();
    // Debian's own Python, which is the one that sees the package python3-redis.
    let mut python = Command::new("/usr/bin/python3");
    let output = feed(python.args(["-", &cluster.port.to_string()]), include_str!("client.py"));
    assert!(output.status.success(), "{}", text(&output));
}

#[test]
fn two_clusters_on_neighbouring_ports_keep_apart() {
    let port = free_ports(10);
    let clusters = [Cluster::serving_at(port), Cluster::serving_at(port + 5)];
    assert_eq!(redis(clusters[0].port, "SET whose first"), "OK");
    assert_eq!(redis(clusters[1].port, "EXISTS whose"), "0");
}
