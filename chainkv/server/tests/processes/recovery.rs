//! What `chainkv recover` says, and the nodes that return after it.

use crate::harness::{
    Process, chainkv, eventually, feed, field, free_ports, read, redis, redis_cli, signal, text,
};
use crate::operating::{assert_unable, await_answers, on_ports, serve};
use rustix::process::Signal;
use std::io::{BufRead, BufReader, Read, Write};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use tempfile::TempDir;

/// Five nodes that nothing restarts.
struct Nodes {
    processes: [Option<Process>; 5],
    folder: TempDir,
    port: u16,
}

impl Nodes {
    fn founded() -> Nodes {
        let (folder, port) = (TempDir::new().unwrap(), free_ports(5));
        let mut nodes = Nodes { processes: Default::default(), folder, port };
        nodes.start(&[0, 1, 2, 3, 4]);
        nodes.recover();
        nodes.await_all_five();
        nodes
    }

    fn start(&mut self, nodes: &[u16]) {
        for &node in nodes {
            let process = serve(self.folder.path(), "orders", node, self.port).spawn().unwrap();
            self.processes[usize::from(node)] = Some(Process(process));
        }
        await_answers(nodes.iter().map(|node| self.port + node));
    }

    fn kill(&mut self, nodes: &[u16]) {
        nodes.iter().for_each(|&node| self.processes[usize::from(node)] = None);
    }

    fn data(&self, node: u16) -> PathBuf {
        self.folder.path().join(format!("data/{node}"))
    }

    fn wipe(&mut self, nodes: &[u16]) {
        self.kill(nodes);
        nodes.iter().for_each(|&node| std::fs::remove_dir_all(self.data(node)).unwrap());
    }

    fn recover(&self) {
        let output = on_ports("recover", self.port, "recover\n");
        assert!(output.status.success(), "{}", text(&output));
    }

    fn keep_command(&self, node: &str) -> Command {
        let mut command = chainkv();
        command.args(["recover", "--port", &self.port.to_string(), "--keep", node]);
        command
    }

    /// Runs `recover --keep`, and restarts each node that exits meanwhile.
    fn keep(&mut self, node: &str) {
        let order = self.keep_command(node).arg("--yes").stdout(Stdio::null()).spawn();
        let mut order = Process(order.unwrap());
        eventually("the order is carried out", || {
            for node in 0..5 {
                let process = self.processes[usize::from(node)].as_mut().unwrap();
                if process.0.try_wait().unwrap().is_some() {
                    *process = Process(
                        serve(self.folder.path(), "orders", node, self.port).spawn().unwrap(),
                    );
                }
            }
            order.0.try_wait().unwrap().is_some()
        });
        assert!(order.0.wait().unwrap().success());
        self.await_all_five();
    }

    fn await_all_five(&self) {
        eventually("all five are members", || on_ports("status", self.port, "").status.success());
    }

    fn set(&self, node: u16, value: &str) {
        eventually("the write is acknowledged", || {
            redis(self.port + node, &format!("SET key {value}")) == "OK"
        });
    }

    /// Leaves node 0 with a stale disk, 1 and 2 with none, and 3 and 4 down with later epochs.
    fn lose_the_quorum(&mut self) {
        self.set(0, "early");
        self.kill(&[0]);
        self.set(1, "middle");
        self.kill(&[1]);
        self.set(2, "middle");
        self.kill(&[3, 4]);
        self.wipe(&[1, 2]);
        self.start(&[0, 1, 2]);
    }
}

#[test]
fn a_node_that_was_absent_keeps_its_data_aside_and_rejoins() {
    let mut nodes = Nodes::founded();
    nodes.lose_the_quorum();
    nodes.recover();
    nodes.set(0, "late");
    for node in [3, 4] {
        let mut returned =
            Process(serve(nodes.folder.path(), "orders", node, nodes.port).spawn().unwrap());
        eventually("the node exits", || returned.0.try_wait().unwrap().is_some());
        assert_eq!(returned.0.wait().unwrap().code(), Some(1));
        nodes.start(&[node]);
        assert!(nodes.data(node).join("superseded.0.state").exists());
    }
    nodes.await_all_five();
    assert_eq!(read(nodes.port + 4, "GET key"), "late");
}

#[test]
fn a_directory_of_an_earlier_cluster_is_reported_and_never_recovered_from_by_accident() {
    let mut nodes = Nodes::founded();
    nodes.set(0, "old");
    nodes.kill(&[4]);
    let old = nodes.folder.path().join("old");
    std::fs::rename(nodes.data(4), &old).unwrap();
    nodes.wipe(&[0, 1, 2, 3]);
    nodes.start(&[0, 1, 2, 3, 4]);
    nodes.recover();
    nodes.set(0, "new");
    nodes.wipe(&[4]);
    std::fs::rename(&old, nodes.data(4)).unwrap();
    nodes.start(&[4]);
    eventually("it is heard", || field(nodes.port, "other_lineages") == "n4");
    let status = on_ports("status", nodes.port, "");
    assert!(!status.status.success() && text(&status).contains("DIFFERENT HISTORIES"));
    assert_eq!(read(nodes.port, "GET key"), "new");

    nodes.kill(&[0, 1, 2, 3]);
    nodes.start(&[0, 1, 2, 3]);
    assert_unable(&on_ports("recover", nodes.port, "recover\n"), "different histories");
    let four = (0..4).map(|node| format!("127.0.0.1:{}", nodes.port + node));
    assert!(feed(chainkv().args(["recover", "--yes"]).args(four), "").status.success());
    assert_eq!(read(nodes.port, "GET key"), "new");
}

#[test]
fn status_names_a_split_and_keeping_one_node_ends_it() {
    let mut nodes = Nodes::founded();
    nodes.lose_the_quorum();
    nodes.recover();
    nodes.set(0, "late");
    nodes.wipe(&[1, 2]);
    nodes.kill(&[0]);
    nodes.start(&[0, 1, 2, 3, 4]);
    eventually("the wait is named", || {
        text(&on_ports("status", nodes.port, "")).contains("recover --keep NODE")
    });
    assert_unable(&feed(&mut nodes.keep_command("1"), "recover\n"), "node 1 is blank");
    assert_unable(&feed(&mut nodes.keep_command("3"), "no\n"), "GIVEN UP");

    nodes.keep("3");
    assert_eq!(read(nodes.port, "GET key"), "middle");
    assert!(nodes.data(0).join("superseded.0.state").exists());
}

#[test]
fn a_blank_disk_with_the_only_copy_of_a_later_history_is_shown_and_can_be_kept() {
    let mut nodes = Nodes::founded();
    nodes.set(0, "early");
    nodes.kill(&[0, 1, 2, 3, 4]);
    nodes.start(&[1, 2, 3]);
    nodes.recover();
    nodes.set(1, "confirmed");

    // Node 1 copies the recovered history, but no chain forms that it could join.
    nodes.kill(&[2, 3]);
    nodes.wipe(&[1]);
    nodes.start(&[1, 2]);
    eventually("the blank disk has copied it all", || {
        field(nodes.port + 1, "last_position") == field(nodes.port + 2, "last_position")
    });
    nodes.wipe(&[2, 3, 4]);
    nodes.start(&[0, 2, 3, 4]);

    assert_unable(&on_ports("recover", nodes.port, "recover\n"), "different histories");
    nodes.keep("1");
    assert_eq!(read(nodes.port, "GET key"), "confirmed");
}

#[test]
fn blank_disks_that_hold_a_copy_are_not_recovered_from() {
    let mut nodes = Nodes::founded();
    nodes.set(0, "early");
    nodes.wipe(&[1, 2, 3, 4]);
    nodes.start(&[1, 2, 3]);
    eventually("a blank disk copies", || field(nodes.port + 1, "last_index") != "0");
    nodes.wipe(&[0]);
    assert_unable(&on_ports("recover", nodes.port, "recover\n"), "an absent node may hold");
    nodes.start(&[0, 4]);
    assert_unable(&on_ports("recover", nodes.port, "recover\n"), "only a part of the data");
}

#[test]
fn an_order_that_is_answered_late_is_not_called_refused() {
    let mut nodes = Nodes::founded();
    nodes.lose_the_quorum();
    let mut command = chainkv();
    command.args(["recover", "--port", &nodes.port.to_string()]);
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut recover = Process(command.spawn().unwrap());
    let mut said = BufReader::new(recover.0.stderr.take().unwrap());
    said.skip_until(b':').unwrap();

    let pid = nodes.processes[0].as_ref().unwrap().0.id();
    signal(pid, Signal::STOP);
    eventually("the node is stopped", || {
        std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap().contains(") T ")
    });
    recover.0.stdin.take().unwrap().write_all(b"recover\n").unwrap();
    let mut words = String::new();
    said.read_line(&mut words).unwrap();
    signal(pid, Signal::CONT);
    said.read_to_string(&mut words).unwrap();
    assert!(recover.0.wait().unwrap().success() && !words.contains("nothing was done"), "{words}");
    assert_eq!(read(nodes.port, "GET key"), "early");
}

#[test]
fn status_fails_until_a_person_has_seen_writes_that_five_old_disks_went_on_without() {
    const ALL: [u16; 5] = [0, 1, 2, 3, 4];
    let mut nodes = Nodes::founded();
    nodes.set(0, "early");
    nodes.kill(&ALL);
    let [data, images, originals] =
        ["data", "images", "originals"].map(|it| nodes.folder.path().join(it));
    assert!(Command::new("cp").arg("-a").args([&data, &images]).status().unwrap().success());
    nodes.start(&ALL);
    nodes.await_all_five();
    let writes = r#"SET key "it's \"lost\"\n\xff"
MULTI ID payment
INCRBY alice 9
TRANSFER alice bob 7
EXEC
"#;
    assert!(feed(redis_cli(nodes.port).arg("-e"), writes).status.success());
    let confirmed = read(nodes.port, "--no-raw MGET key alice bob");

    nodes.kill(&ALL);
    std::fs::rename(&data, &originals).unwrap();
    std::fs::rename(&images, &data).unwrap();
    nodes.start(&ALL);
    nodes.await_all_five();
    nodes.wipe(&[4]);
    std::fs::rename(originals.join("4"), nodes.data(4)).unwrap();
    nodes.start(&[4]);
    eventually("it has rejoined", || field(nodes.port + 4, "voter") == "1");
    let status = on_ports("status", nodes.port, "");
    assert!(!status.status.success() && text(&status).contains("Node 4 has SET ASIDE WRITES"));

    // The saved text is what a client would send.
    let mut files = std::fs::read_dir(nodes.data(4)).unwrap().map(|file| file.unwrap().path());
    let saved = files.find(|path| path.to_string_lossy().contains("/superseded.writes-")).unwrap();
    let saved = std::fs::read_to_string(saved).unwrap();
    let commands: String = saved.split_inclusive('\n').filter(|it| !it.starts_with('#')).collect();
    std::fs::remove_file(nodes.data(4).join("superseded.unseen")).unwrap();
    nodes.await_all_five();
    assert_eq!(read(nodes.port, "GET key"), "early");
    assert!(feed(redis_cli(nodes.port).arg("-e"), &commands).status.success());
    assert_eq!(read(nodes.port, "--no-raw MGET key alice bob"), confirmed);
}
