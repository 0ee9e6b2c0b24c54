//! Backups and restores in which something goes wrong.

use crate::harness::{Process, chainkv, eventually, feed, free_ports, read, redis, signal, text};
use crate::operating::{assert_unable, await_answers, on_ports, serve};
use rustix::process::Signal;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Command, Output};
use tempfile::TempDir;

/// Five nodes that nothing restarts. Node 2 is the one that is backed up.
struct Nodes {
    processes: [Option<Process>; 5],
    port: u16,
    folder: TempDir,
}

impl Nodes {
    /// A cluster that acknowledged `SET order 1`, and whose node 2 then made a planned stop.
    fn with_one_stopped() -> Nodes {
        let (folder, port) = (TempDir::new().unwrap(), free_ports(5));
        let mut nodes = Nodes { processes: Default::default(), port, folder };
        nodes.start(&[0, 1, 2, 3, 4]);
        assert!(nodes.recover().status.success());
        nodes.await_full_chain();
        assert_eq!(redis(port, "SET order 1"), "OK");
        nodes.stop();
        nodes
    }

    fn start(&mut self, numbers: &[u16]) {
        for &node in numbers {
            let child = serve(self.folder.path(), "orders", node, self.port).spawn().unwrap();
            self.processes[usize::from(node)] = Some(Process(child));
        }
        await_answers(numbers.iter().map(|node| self.port + node));
    }

    fn await_full_chain(&self) {
        eventually("all five are members", || on_ports("status", self.port, "").status.success());
    }

    fn stop(&mut self) {
        let mut node = self.processes[2].take().unwrap();
        signal(node.0.id(), Signal::TERM);
        assert!(node.0.wait().unwrap().success());
    }

    fn lose_every_disk(&mut self) {
        self.processes = Default::default();
        fs::remove_dir_all(self.path("data")).unwrap();
    }

    fn recover(&self) -> Output {
        on_ports("recover", self.port, "recover\n")
    }

    fn run(&self, subcommand: &str, backup: &str) -> Output {
        feed(chainkv().arg(subcommand).args([self.path("2.toml"), self.path(backup)]), "")
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn files(&self, directory: &str) -> impl Iterator<Item = PathBuf> {
        fs::read_dir(self.path(directory)).unwrap().map(|file| file.unwrap().path())
    }

    fn newest_log(&self) -> PathBuf {
        self.files("data/2").filter(|path| path.to_string_lossy().contains("/log.")).max().unwrap()
    }
}

#[test]
fn a_backup_is_refused_if_the_newest_log_file_went_missing_after_the_stop() {
    let mut nodes = Nodes::with_one_stopped();
    nodes.start(&[2]);
    nodes.await_full_chain();
    let (first_log, value) = (nodes.newest_log(), "v".repeat(60_000));
    eventually("a second log file is begun", || {
        assert_eq!(redis(nodes.port, &format!("SET filler {value}")), "OK");
        nodes.newest_log() != first_log
    });
    assert_eq!(redis(nodes.port, "SET order 2"), "OK");
    nodes.stop();

    fs::remove_file(nodes.newest_log()).unwrap();
    assert_unable(&nodes.run("backup", "copy"), "when the node stopped");
    nodes.lose_every_disk();
    assert_unable(&nodes.run("restore", "copy"), "`manifest` is missing");
}

#[test]
fn a_backup_is_refused_if_the_last_write_was_damaged_after_the_stop() {
    let mut nodes = Nodes::with_one_stopped();
    nodes.start(&[2]);
    nodes.await_full_chain();
    // With no peer left to write more, this value stays the log's last entry.
    assert_eq!(redis(nodes.port, "SET order precious"), "OK");
    [0, 1, 3, 4].into_iter().for_each(|node| nodes.processes[node] = None);
    nodes.stop();
    assert!(nodes.run("backup", "sound").status.success());

    let mut log = fs::read(nodes.newest_log()).unwrap();
    let value = log.windows(8).rposition(|bytes| bytes == b"precious").unwrap();
    // No valid batch follows the damage, so a boot would take it for a torn write.
    log[value..].fill(0);
    fs::write(nodes.newest_log(), log).unwrap();
    assert_unable(&nodes.run("backup", "damaged"), "when the node stopped");
}

#[test]
fn a_backup_warns_unless_a_node_that_had_caught_up_made_a_planned_stop() {
    let mut nodes = Nodes::with_one_stopped();
    let warns = |backup: Output| {
        assert!(backup.status.success(), "{}", text(&backup));
        text(&backup).contains("MAY LACK")
    };
    assert!(!warns(nodes.run("backup", "stopped")));

    nodes.start(&[2]);
    nodes.processes = Default::default();
    assert!(warns(nodes.run("backup", "killed")));

    nodes.start(&[2]);
    nodes.stop();
    assert!(warns(nodes.run("backup", "stopped-before-it-rejoined")));
}

#[test]
fn recover_starts_no_empty_cluster_while_the_restored_node_is_still_booting() {
    let mut nodes = Nodes::with_one_stopped();
    assert!(nodes.run("backup", "copy").status.success());
    nodes.lose_every_disk();
    assert!(nodes.run("restore", "copy").status.success());

    nodes.start(&[0, 1, 3, 4]);
    assert_unable(&nodes.recover(), "an absent node may hold the data");
    nodes.start(&[2]);
    assert!(nodes.recover().status.success());
    assert_eq!(read(nodes.port, "GET order"), "1");
}

#[test]
fn an_interrupted_restore_is_not_served_and_can_be_run_again() {
    let mut nodes = Nodes::with_one_stopped();
    assert!(nodes.run("backup", "copy").status.success());
    nodes.lose_every_disk();
    // The kernel kills a process that writes past this limit.
    let mut restore = Command::new("bash");
    restore.args(["-c", "ulimit -c 0 -f 1; exec \"$@\"", "bash", env!("CARGO_BIN_EXE_chainkv")]);
    restore.arg("restore").args([nodes.path("2.toml"), nodes.path("copy")]);
    assert_eq!(feed(&mut restore, "").status.code(), None);

    let mut node = Process(serve(nodes.folder.path(), "orders", 2, nodes.port).spawn().unwrap());
    eventually("the node exits", || node.0.try_wait().unwrap().is_some());
    assert_eq!(node.0.wait().unwrap().code(), Some(2));

    fs::write(nodes.path("data/2/notes"), "not from a restore").unwrap();
    assert_unable(&nodes.run("restore", "copy"), "not empty");
    fs::remove_file(nodes.path("data/2/notes")).unwrap();
    assert!(nodes.run("restore", "copy").status.success());
    nodes.start(&[0, 1, 2, 3, 4]);
    assert!(nodes.recover().status.success());
    assert_eq!(read(nodes.port, "GET order"), "1");
}

#[test]
fn no_other_user_can_read_the_data_or_a_backup() {
    let nodes = Nodes::with_one_stopped();
    assert!(nodes.run("backup", "copy").status.success());
    for directory in ["data/2", "copy"] {
        for path in nodes.files(directory).chain([nodes.path(directory)]) {
            let mode = path.metadata().unwrap().permissions().mode();
            assert_eq!(mode & 0o077, 0, "{} has mode {mode:o}", path.display());
        }
    }
}
