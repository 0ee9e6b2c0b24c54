//! Workers that fetch their builds from another coordinator than the one that they report to.

use crate::cluster::Cluster;
use crate::workdir::wait_until;
use reprise_farm::fixtures::own_address;
use std::io::{Read, Write};
use std::net::TcpStream;

fn has_been_asked_for_a_build(url: &str, token: &str) -> bool {
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    write!(stream, "GET /metrics HTTP/1.0\r\nauthorization: Bearer {token}\r\n\r\n").unwrap();
    let mut metrics = String::new();
    stream.read_to_string(&mut metrics).unwrap();
    metrics.contains(r#"route="/v1/builds/{id}""#)
}

#[test]
fn builds_come_from_the_mirror_and_once_that_is_gone_from_the_farm() {
    let cluster = Cluster::on_sqlite();
    let (mirror, url) = cluster.serve(own_address());
    let _worker = cluster.work_with("east", &format!("--builds-from {url}"));
    cluster.json(0, "hunt --build CLEAN --seeds 0..3");
    wait_until(|| has_been_asked_for_a_build(&url, &cluster.token));

    drop(mirror);
    let name = cluster.detach("--build BUGGY --seeds 0..100 --no-shrink");
    wait_until(|| cluster.latest()["status"] == "finished");
    assert_eq!(cluster.json(0, &format!("report {name}"))["seeds_checked"], 100);
    let log = cluster.workdir.read("east.log");
    assert!(log.contains("asking the farm instead"), "{log}");
}
