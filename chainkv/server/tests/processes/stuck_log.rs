//! A log that takes no more lines, as a file on a frozen disk does not.

use crate::harness::{Process, free_ports};
use crate::operating::{await_answers, serve};
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use tempfile::TempDir;

#[test]
fn a_node_answers_although_nobody_reads_its_log() {
    let (folder, port) = (TempDir::new().unwrap(), free_ports(5));
    let (mut log, _unread) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(&[b'\n'; 4096]).is_ok() {}
    log.set_nonblocking(false).unwrap();

    let mut command = serve(folder.path(), "orders", 0, port);
    let _node = Process(command.stderr(OwnedFd::from(log)).spawn().unwrap());
    await_answers([port]);
}
