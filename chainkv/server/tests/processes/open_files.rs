//! A log of more files than a process may open.

use crate::harness::{Process, eventually, free_ports, read, redis};
use crate::operating::{await_answers, on_ports, serve};
use std::fs;
use std::io::Write;
use tempfile::TempDir;

#[test]
fn only_the_last_log_file_stays_open() {
    let (folder, port) = (TempDir::new().unwrap(), free_ports(5));
    let start = |node| {
        let mut command = serve(folder.path(), "orders", node, port);
        let file =
            fs::File::options().append(true).open(folder.path().join(format!("{node}.toml")));
        file.unwrap().write_all(b"\nsegment_bytes = 1024").unwrap();
        Process(command.spawn().unwrap())
    };
    let open_logs = |node: &Process| {
        let descriptors = fs::read_dir(format!("/proc/{}/fd", node.0.id())).unwrap();
        let paths = descriptors.flatten().flat_map(|entry| fs::read_link(entry.path()));
        paths.filter(|path| path.to_string_lossy().contains("/log.")).count()
    };
    let nodes = [0, 1, 2, 3, 4].map(start);
    await_answers(port..port + 5);
    assert!(on_ports("recover", port, "recover\n").status.success());
    let value = "v".repeat(1_024);
    for key in 0..40 {
        eventually("a write succeeds", || redis(port, &format!("SET {key} {value}")) == "OK");
    }
    eventually("one log file is open", || nodes.iter().all(|node| open_logs(node) == 1));

    // A boot reads them all, and so does a peer that lends them.
    drop(nodes);
    fs::remove_dir_all(folder.path().join("data/4")).unwrap();
    let nodes = [0, 1, 2, 3, 4].map(start);
    eventually("all five are members", || on_ports("status", port, "").status.success());
    assert_eq!(read(port, "GET 0"), value);
    eventually("one log file is open", || nodes.iter().all(|node| open_logs(node) == 1));
}
