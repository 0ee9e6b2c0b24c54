//! Clients that send a whole pipeline before they read any of it, as redis-py does.

use crate::harness::{Cluster, free_ports, read};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::Duration;

const ECHO_BYTES: usize = 60_000;

/// Sends so many pairs of a long `ECHO` and an `INCR`. Gives how many were executed.
fn executed(client_bytes: u64, pairs: usize) -> usize {
    let memory = format!("--set=client_bytes={client_bytes}");
    let cluster =
        Cluster::serving_with(free_ports(5), &[&memory, "--set=request_timeout_ms=60000"]);
    cluster.await_full_chain();
    let mut client = TcpStream::connect(("127.0.0.1", cluster.port + 2)).unwrap();
    client.set_write_timeout(Some(Duration::from_secs(25))).unwrap();
    let text = "v".repeat(ECHO_BYTES);
    let pair = format!("*2\r\n$4\r\nECHO\r\n${ECHO_BYTES}\r\n{text}\r\nINCR count\n");
    (0..pairs).for_each(|_| client.write_all(pair.as_bytes()).expect("the node reads on"));

    let lines = BufReader::new(client).lines().map(Result::unwrap);
    let replies: Vec<_> = lines.filter(|line| !line.starts_with('$')).take(2 * pairs).collect();
    assert_eq!(replies.len(), 2 * pairs, "every command has a reply");
    let (answers, refusals) = replies.split_at(replies.partition_point(|it| !it.starts_with('-')));
    assert!(refusals.iter().all(|it| it.starts_with("-UNAVAILABLE the node is overloaded")));
    for (number, answers) in answers.chunks_exact(2).enumerate() {
        assert!(answers[0] == text && answers[1] == format!(":{}", number + 1));
    }
    let count = answers.len() / 2;
    assert_eq!(read(cluster.port, "GET count"), count.to_string());
    count
}

#[test]
fn a_pipeline_that_fits_in_memory_is_executed_although_its_replies_do_not_fit() {
    assert_eq!(executed(1 << 30, 1_500), 1_500);
}

#[test]
fn the_rest_of_a_longer_pipeline_is_refused_command_by_command() {
    assert!((250..1_500).contains(&executed(8 << 20, 1_500)));
}
