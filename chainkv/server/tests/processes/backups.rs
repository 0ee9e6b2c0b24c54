//! Backups and restores in which something goes wrong.

use crate::harness::{
    Process, chainkv, eventually, feed, field, free_ports, read, redis, redis_cli, signal, text,
};
use crate::operating::{assert_unable, await_answers, on_ports, serve};
use crate::secured::Secured;
use rustix::process::Signal;
use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::PathBuf;
use std::process::{Command, Output};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use tempfile::TempDir;

/// With these, a few writes trim the log, so that only a snapshot can complete an older copy.
const SHORT_LOG: &str = "checkpoint_bytes = 4096\nsegment_bytes = 4096\nlog_retain_bytes = 0";

/// Five nodes that nothing restarts. Node 2 is the one that is backed up.
struct Nodes {
    processes: [Option<Process>; 5],
    port: u16,
    folder: TempDir,
    settings: &'static str,
}

impl Nodes {
    fn serving(settings: &'static str) -> Nodes {
        let (folder, port) = (TempDir::new().unwrap(), free_ports(5));
        let mut nodes = Nodes { processes: Default::default(), port, folder, settings };
        nodes.found();
        nodes
    }

    /// A cluster that acknowledged `SET order 1`, and whose node 2 then made a planned stop.
    fn with_one_stopped() -> Nodes {
        let mut nodes = Nodes::serving("");
        assert_eq!(redis(nodes.port, "SET order 1"), "OK");
        nodes.stop();
        nodes
    }

    fn found(&mut self) {
        self.start(&[0, 1, 2, 3, 4]);
        assert!(self.recover().status.success());
        self.await_full_chain();
    }

    fn spawn(&mut self, node: u16) {
        let mut command = serve(self.folder.path(), "orders", node, self.port);
        let file = self.path(&format!("{node}.toml"));
        fs::write(&file, fs::read_to_string(&file).unwrap() + "\n" + self.settings).unwrap();
        self.processes[usize::from(node)] = Some(Process(command.spawn().unwrap()));
    }

    fn start(&mut self, numbers: &[u16]) {
        numbers.iter().for_each(|&node| self.spawn(node));
        await_answers(numbers.iter().map(|node| self.port + node));
    }

    fn signal(&self, numbers: &[u16], what: Signal) {
        for &node in numbers {
            signal(self.processes[usize::from(node)].as_ref().unwrap().0.id(), what);
        }
    }

    /// Has the keys `order0`, `order1` and so on acknowledged.
    fn write(&self, count: usize) {
        let value = "v".repeat(200);
        let commands: String = (0..count).map(|n| format!("SET order{n} {value}\n")).collect();
        let replies = || text(&feed(&mut redis_cli(self.port), &commands));
        eventually("the writes are acknowledged", || replies().matches("OK").count() == count);
    }

    /// Backs node 2 up, restores the cluster from that, and looks for what `write` wrote.
    #[track_caller]
    fn assert_backup_holds(&mut self, count: usize) {
        assert_success(&self.run("backup", "copy"));
        self.restore_and_find(count);
    }

    #[track_caller]
    fn restore_and_find(&mut self, count: usize) {
        self.lose_every_disk();
        assert_success(&self.run("restore", "copy"));
        self.found();
        let keys: Vec<_> = (0..count).map(|n| format!("order{n}")).collect();
        let exists = |keys: &[String]| read(self.port, &format!("EXISTS {}", keys.join(" ")));
        let found = keys.chunks(500).map(|keys| exists(keys).parse::<usize>().unwrap());
        assert_eq!(found.sum::<usize>(), count);
    }

    fn copy_directory(&self, from: &str, to: &str) {
        let _ = fs::remove_dir_all(self.path(to));
        fs::create_dir(self.path(to)).unwrap();
        for file in self.files(from) {
            fs::copy(&file, self.path(to).join(file.file_name().unwrap())).unwrap();
        }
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

    fn run(&self, words: &str, backup: &str) -> Output {
        feed(chainkv().args(words.split(' ')).args([self.path("2.toml"), self.path(backup)]), "")
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn files(&self, directory: &str) -> impl Iterator<Item = PathBuf> + use<> {
        fs::read_dir(self.path(directory)).unwrap().map(|file| file.unwrap().path())
    }

    fn newest_log(&self) -> PathBuf {
        self.files("data/2").filter(|path| path.to_string_lossy().contains("/log.")).max().unwrap()
    }
}

#[track_caller]
fn assert_success(output: &Output) {
    assert!(output.status.success() && !text(output).contains("warning"), "{}", text(output));
}

#[test]
fn a_backup_is_complete_although_the_newest_log_file_went_missing() {
    for ending in [Signal::KILL, Signal::TERM] {
        let mut nodes = Nodes::serving("segment_bytes = 4096");
        nodes.write(100);
        nodes.signal(&[2], ending);
        nodes.processes[2].take().unwrap().0.wait().unwrap();
        // The very newest may have been made ahead of need.
        (0..2).for_each(|_| fs::remove_file(nodes.newest_log()).unwrap());
        nodes.assert_backup_holds(100);
    }
}

#[test]
fn a_backup_is_complete_although_the_last_write_was_damaged_after_the_stop() {
    let mut nodes = Nodes::serving("");
    assert_eq!(redis(nodes.port, "SET order0 precious"), "OK");
    nodes.stop();
    let mut log = fs::read(nodes.newest_log()).unwrap();
    let value = log.windows(8).rposition(|bytes| bytes == b"precious").unwrap();
    // No valid batch follows the damage, so a boot would take it for a torn write.
    log[value..].fill(0);
    fs::write(nodes.newest_log(), log).unwrap();
    nodes.assert_backup_holds(1);
}

#[test]
fn a_backup_of_an_older_directory_is_completed_from_the_log_or_a_snapshot() {
    for settings in ["", SHORT_LOG] {
        let mut nodes = Nodes::serving(settings);
        nodes.stop();
        nodes.copy_directory("data/2", "older");
        nodes.start(&[2]);
        nodes.await_full_chain();
        nodes.write(300);
        nodes.stop();
        nodes.copy_directory("older", "data/2");
        nodes.assert_backup_holds(300);
    }
}

#[test]
fn a_backup_is_complete_although_the_node_never_learned_that_it_was_dropped() {
    let mut nodes = Nodes::serving("");
    nodes.signal(&[2], Signal::STOP);
    nodes.write(100);
    nodes.signal(&[0, 1, 3, 4], Signal::STOP);
    nodes.signal(&[2], Signal::CONT);
    nodes.stop();
    nodes.signal(&[0, 1, 3, 4], Signal::CONT);
    nodes.assert_backup_holds(100);
}

#[test]
fn a_backup_under_load_holds_every_write_that_was_acknowledged_before_it_began() {
    let mut nodes = Nodes::serving(SHORT_LOG);
    let (port, written, is_over) = (nodes.port, AtomicUsize::new(0), AtomicBool::new(false));
    let write = || {
        let mut connection = BufReader::new(TcpStream::connect(("127.0.0.1", port)).unwrap());
        while !is_over.load(Ordering::SeqCst) {
            let (number, mut reply) = (written.load(Ordering::SeqCst), String::new());
            let command = format!("SET order{number} {}\n", "v".repeat(500));
            connection.get_mut().write_all(command.as_bytes()).unwrap();
            connection.read_line(&mut reply).unwrap();
            written.fetch_add(usize::from(reply == "+OK\r\n"), Ordering::SeqCst);
        }
    };
    let (backup, promised) = std::thread::scope(|scope| {
        scope.spawn(write);
        let has_written = |count| written.load(Ordering::SeqCst) >= count;
        eventually("some writes precede it", || has_written(200));
        let promised = written.load(Ordering::SeqCst);
        let backup = nodes.run("backup", "copy");
        is_over.store(true, Ordering::SeqCst);
        (backup, promised)
    });
    assert_success(&backup);
    nodes.restore_and_find(promised);
}

#[test]
fn a_backup_only_fetches_and_needs_none_of_the_nodes_ports() {
    let nodes = Nodes::with_one_stopped();
    nodes.write(10);
    let _taken =
        ["127.0.0.1", "127.0.0.2"].map(|it| TcpListener::bind((it, nodes.port + 2)).unwrap());
    let contents =
        || BTreeMap::from_iter(nodes.files("data/2").map(|it| (it.clone(), fs::read(it).unwrap())));
    let before = contents();
    assert_success(&nodes.run("backup", "copy"));
    assert!(contents() == before, "the node's own directory has changed");
    assert!([0, 1, 3, 4].iter().all(|node| !field(nodes.port + node, "chain").contains("n2")));
}

#[test]
fn a_backup_does_not_believe_a_tail_that_was_frozen_while_the_chain_went_on() {
    let mut nodes = Nodes::serving("");
    let tail = (0..5).find(|node| field(nodes.port + node, "role") == "tail").unwrap();
    let stopped = (tail + 1) % 5;
    let others: Vec<u16> = (0..5).filter(|node| ![tail, stopped].contains(node)).collect();
    nodes.signal(&[tail], Signal::STOP);
    nodes.processes[usize::from(stopped)] = None;
    eventually("the rest go on", || redis(nodes.port + others[0], "SET order 1") == "OK");
    nodes.signal(&others, Signal::STOP);
    nodes.signal(&[tail], Signal::CONT);

    let files = [nodes.path(&format!("{stopped}.toml")), nodes.path("copy")];
    let backup = feed(chainkv().args(["backup", "--wait", "2"]).args(files), "");
    assert_unable(&backup, "cannot be shown to be complete");
}

#[test]
fn a_backup_takes_nothing_from_a_node_of_an_earlier_lineage_that_is_further_along() {
    let mut nodes = Nodes::serving("");
    nodes.write(100);
    nodes.processes[3] = None;
    nodes.copy_directory("data/3", "earlier");
    nodes.lose_every_disk();
    nodes.found();
    nodes.write(1);
    nodes.processes[3] = None;
    nodes.copy_directory("earlier", "data/3");
    nodes.start(&[3]);
    nodes.assert_backup_holds(1);
    assert_eq!(read(nodes.port, "DBSIZE"), "1");
}

#[test]
fn a_later_backup_fetches_only_what_is_new_and_outlives_the_earlier_one() {
    let mut nodes = Nodes::serving("");
    nodes.write(1_000);
    assert_success(&nodes.run("backup", "earlier"));
    assert_eq!(redis(nodes.port, "SET order1000 new"), "OK");
    let since = format!("backup --since {}", nodes.path("earlier").display());
    assert_unable(&nodes.run(&since, "earlier"), "not empty");
    assert_success(&nodes.run(&since, "copy"));
    let files = nodes.files("copy").map(|it| it.metadata().unwrap());
    let fetched: u64 = files.filter(|it| it.nlink() == 1).map(|it| it.len()).sum();
    assert!(fetched < 10_000, "{fetched} bytes are new");
    fs::remove_dir_all(nodes.path("earlier")).unwrap();
    nodes.restore_and_find(1_001);
}

#[test]
fn verify_and_a_later_backup_notice_any_damaged_file() {
    let nodes = Nodes::serving("");
    nodes.write(10);
    assert_success(&nodes.run("backup", "copy"));
    let verify = || feed(chainkv().arg("verify").arg(nodes.path("copy")), "");
    for file in Vec::from_iter(nodes.files("copy")) {
        let (sound, mut rotten) = (fs::read(&file).unwrap(), fs::read(&file).unwrap());
        rotten[sound.len() / 2] ^= 1;
        fs::remove_file(&file).unwrap();
        assert_unable(&verify(), "is missing");
        fs::write(&file, rotten).unwrap();
        let name = file.file_name().unwrap().to_str().unwrap();
        assert_unable(&verify(), name);
        if name.starts_with("table.") {
            let since = format!("backup --since {}", nodes.path("copy").display());
            let refusal = nodes.run(&since, "later");
            assert_unable(&refusal, name);
            assert_unable(&refusal, "without --since");
        }
        fs::write(&file, sound).unwrap();
        assert_success(&verify());
    }
}

#[test]
fn a_node_that_finds_damage_while_it_lends_serves_on() {
    let mut nodes = Nodes::serving("checkpoint_keys = 300\nscrub_ms = 0");
    nodes.write(400);
    let rot = |nodes: &Nodes, node: u16| {
        let has_table = || field(nodes.port + node, "state_bytes").parse::<u64>().unwrap() > 0;
        eventually("it has checkpointed", has_table);
        let files = nodes.files(&format!("data/{node}"));
        let table = files.filter(|it| it.to_string_lossy().contains("/table.")).min().unwrap();
        let mut bytes = fs::read(&table).unwrap();
        bytes[100] ^= 1;
        fs::write(table, bytes).unwrap();
    };
    // With one node away, no other can be spared for mending.
    nodes.stop();
    for node in [3, 4, 0] {
        rot(&nodes, node);
    }
    assert_success(&nodes.run("backup", "copy"));
    rot(&nodes, 1);
    assert_unable(&nodes.run("backup --wait 3", "none"), "no backup was made");
    for node in [3, 4, 0] {
        assert_eq!(field(nodes.port + node, "damage_found"), "1");
    }
    nodes.restore_and_find(400);
}

#[test]
fn a_backup_can_be_made_for_any_node_of_the_chain() {
    let nodes = Nodes::serving("");
    nodes.write(10);
    for node in 0..5 {
        let paths = [format!("{node}.toml"), format!("copy{node}")].map(|it| nodes.path(&it));
        assert_success(&feed(chainkv().args(["backup", "--wait", "5"]).args(paths), ""));
    }
}

#[test]
fn a_backup_is_opened_only_for_reading() {
    let mut nodes = Nodes::with_one_stopped();
    assert_success(&nodes.run("backup", "copy"));
    nodes.lose_every_disk();
    for words in ["verify copy", "restore 2.toml copy"] {
        let mut traced = Command::new("strace");
        traced.args(["-y", "-o", "trace", "--trace=openat", env!("CARGO_BIN_EXE_chainkv")]);
        assert_success(&feed(traced.args(words.split(' ')).current_dir(&nodes.folder), ""));
        let trace = fs::read_to_string(nodes.path("trace")).unwrap();
        let opened = Vec::from_iter(trace.lines().filter(|call| call.contains("/copy/")));
        assert!(!opened.is_empty() && opened.iter().all(|it| it.contains("O_RDONLY")), "{trace}");
    }
}

#[test]
fn a_backup_can_be_run_again_whichever_sync_it_was_killed_at() {
    let mut nodes = Nodes::serving("");
    nodes.write(10);
    let paths = [nodes.path("2.toml"), nodes.path("copy")];
    for number in 1.. {
        let mut backup = Command::new("strace");
        let kill = format!("--inject=fsync:signal=KILL:when={number}");
        backup.args(["-o", "/dev/null", &kill, env!("CARGO_BIN_EXE_chainkv"), "backup"]);
        if feed(backup.args(&paths), "").status.code().is_some() {
            assert!(number > 3, "there are only {number} syncs");
            break;
        }
        if !feed(chainkv().arg("verify").arg(&paths[1]), "").status.success() {
            assert_success(&nodes.run("backup", "copy"));
        }
        fs::remove_dir_all(&paths[1]).unwrap();
    }
    nodes.restore_and_find(10);
}

#[test]
fn what_is_left_of_a_dead_cluster_is_saved_and_restored_only_under_a_flag() {
    let mut nodes = Nodes::with_one_stopped();
    nodes.processes = Default::default();
    let refusal = nodes.run("backup --wait 1", "copy");
    assert_unable(&refusal, "--salvage");
    // Nodes of another protocol are just as silent.
    assert_unable(&refusal, "back up with the program that they run");
    assert_unable(&nodes.run("restore --salvage", "copy"), "`manifest` is missing");
    let salvage = nodes.run("backup --salvage", "copy");
    assert!(salvage.status.success() && text(&salvage).contains("MAY LACK"), "{}", text(&salvage));

    nodes.lose_every_disk();
    assert_unable(&nodes.run("restore", "copy"), "--salvage");
    assert_eq!(nodes.files("data/2").count(), 0);
    assert!(nodes.run("restore --salvage", "copy").status.success());
    nodes.found();
    assert_eq!(read(nodes.port, "GET order"), "1");
}

#[test]
fn a_backup_reaches_the_cluster_through_tls() {
    let mut cluster = Secured::serving();
    eventually("all five are members", || cluster.operate(&["status"]).status.success());
    let back_up = |cluster: &Secured, node: u8, folder: &str| {
        let files = [&format!("node{node}/node.toml"), folder].map(|name| cluster.path(name));
        assert_success(&feed(chainkv().arg("backup").args(files), ""));
    };
    (0..5).for_each(|node| back_up(&cluster, node, &format!("copy{node}")));
    cluster.nodes.pop();
    back_up(&cluster, 4, "copy");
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
    nodes.write(10);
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
fn a_restore_can_be_run_again_whichever_call_it_was_killed_at() {
    let mut nodes = Nodes::with_one_stopped();
    assert_success(&nodes.run("backup", "copy"));
    nodes.lose_every_disk();
    for call in ["fsync", "fdatasync", "renameat"] {
        for number in 1.. {
            let mut restore = Command::new("strace");
            let kill = format!("--inject={call}:signal=KILL:when={number}");
            restore.args(["-o", "/dev/null", &kill, env!("CARGO_BIN_EXE_chainkv"), "restore"]);
            let first = feed(restore.args([nodes.path("2.toml"), nodes.path("copy")]), "");
            if first.status.success() {
                assert!(number > 1, "there is no {call}");
                break;
            }
            assert_eq!(first.status.code(), None, "{}", text(&first));
            assert_success(&nodes.run("restore", "copy"));
            fs::remove_dir_all(nodes.path("data")).unwrap();
        }
        fs::remove_dir_all(nodes.path("data")).unwrap();
    }
    assert_success(&nodes.run("restore", "copy"));
    nodes.found();
    assert_eq!(redis(nodes.port, "INCR order"), "2");
    nodes.stop();
    assert_unable(&nodes.run("restore", "copy"), "not empty");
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

#[test]
fn keeping_a_restored_node_keeps_its_backup_beside_a_forgotten_directory() {
    let mut nodes = Nodes::serving("");
    assert_eq!(redis(nodes.port, "SET order backup"), "OK");
    assert_success(&nodes.run("backup", "copy"));
    assert_eq!(redis(nodes.port, "SET order later"), "OK");
    nodes.processes = Default::default();
    (0..4).for_each(|node| fs::remove_dir_all(nodes.path(&format!("data/{node}"))).unwrap());
    assert_success(&nodes.run("restore", "copy"));
    nodes.start(&[0, 1, 2, 3, 4]);
    let port = nodes.port;
    let position = |node| field(port + node, "last_position");
    eventually("a blank node copies the forgotten one", || position(0) == position(4));

    keep_restored_node(&mut nodes);
    assert_eq!(read(port, "GET order"), "backup");
    assert!(nodes.files("data/4").any(|it| it.to_string_lossy().contains("/superseded.")));
}

/// Runs `recover --keep`, and restarts the nodes that give their data up.
fn keep_restored_node(nodes: &mut Nodes) {
    let port = nodes.port;
    let recovery = std::thread::spawn(move || {
        feed(chainkv().args(["recover", "--keep", "2", "--port", &port.to_string()]), "recover\n")
    });
    eventually("the recovery ends", || {
        for node in 0..5 {
            let process = nodes.processes[usize::from(node)].as_mut();
            if process.is_some_and(|it| it.0.try_wait().unwrap().is_some()) {
                nodes.spawn(node);
            }
        }
        recovery.is_finished()
    });
    let output = recovery.join().unwrap();
    assert!(output.status.success(), "{}", text(&output));
}

#[test]
fn a_backup_is_kept_beside_the_directories_of_its_earlier_restore() {
    let mut nodes = Nodes::serving("");
    let port = nodes.port;
    assert_eq!(redis(port, "SET order backup"), "OK");
    assert_success(&nodes.run("backup", "copy"));
    nodes.processes = Default::default();
    fs::remove_dir_all(nodes.path("data")).unwrap();
    assert_success(&nodes.run("restore", "copy"));
    nodes.start(&[0, 1, 2, 3, 4]);
    assert_success(&on_ports("recover", port, "recover\n"));
    assert_eq!(read(port, "SET order later"), "OK");

    nodes.processes = Default::default();
    fs::remove_dir_all(nodes.path("data/2")).unwrap();
    assert_success(&nodes.run("restore", "copy"));
    nodes.start(&[0, 1, 2, 3]);
    eventually("the backup follows", || field(port + 2, "lineage") == field(port, "lineage"));
    keep_restored_node(&mut nodes);
    assert_eq!(read(port, "GET order"), "backup");
}

#[test]
fn a_backup_goes_back_to_the_node_whose_tables_it_has() {
    let mut nodes = Nodes::serving(SHORT_LOG);
    nodes.write(300);
    nodes.signal(&[3], Signal::TERM);
    nodes.processes[3].take().unwrap().0.wait().unwrap();
    assert_success(&nodes.run("backup", "monday"));
    nodes.start(&[3]);
    nodes.await_full_chain();
    let tables = |folder| {
        let tables = nodes.files(folder).filter(|path| path.to_string_lossy().contains("/table."));
        Vec::from_iter(tables.map(|path| path.file_name().unwrap().to_owned()))
    };
    let first = tables("monday");
    assert_success(
        &nodes.run(&format!("backup --since {}", nodes.path("monday").display()), "tuesday"),
    );
    assert!(tables("tuesday").iter().any(|it| first.contains(it)));
    fs::rename(nodes.path("monday/manifest"), nodes.path("monday/backing-up")).unwrap();
    assert_success(&nodes.run("backup", "monday"));
    assert!(tables("monday").iter().any(|it| first.contains(it)));
}

#[test]
fn commands_that_only_read_a_folder_share_it() {
    let mut nodes = Nodes::with_one_stopped();
    assert_success(&nodes.run("backup", "copy"));
    let readers = ["copy", "data/2"].map(|name| fs::File::open(nodes.path(name)).unwrap());
    readers.iter().for_each(|reader| reader.lock_shared().unwrap());
    assert!(nodes.run("backup --salvage", "salvaged").status.success());
    assert_success(&feed(chainkv().arg("verify").arg(nodes.path("copy")), ""));
    assert_success(&nodes.run(&format!("backup --since {}", nodes.path("copy").display()), "next"));
    nodes.restore_and_find(0);
}

#[test]
fn a_backup_builds_on_one_that_is_write_protected() {
    let mut nodes = Nodes::with_one_stopped();
    assert_success(&nodes.run("backup", "earlier"));
    assert!(nodes.files("earlier").any(|path| path.to_string_lossy().contains("/table.")));
    for file in nodes.files("earlier") {
        fs::set_permissions(file, std::os::unix::fs::PermissionsExt::from_mode(0o400)).unwrap();
    }
    // Root heeds permissions once it has given up its capabilities.
    let mut backup = std::process::Command::new("setpriv");
    backup.args(rustix::process::geteuid().is_root().then_some("--bounding-set=-all"));
    backup.arg(chainkv().get_program()).args(["backup", "--since"]);
    assert_success(&feed(backup.args(["earlier", "2.toml", "copy"].map(|it| nodes.path(it))), ""));
    nodes.restore_and_find(0);
}

#[test]
fn the_status_of_one_node_does_not_deny_its_chain() {
    let nodes = Nodes::serving("");
    let status = || feed(chainkv().args(["status", &format!("127.0.0.1:{}", nodes.port)]), "");
    eventually("it tells of the chain", || text(&status()).contains("The chain answers reads"));
    assert_eq!(status().status.code(), Some(1));
    nodes.signal(&[1, 2, 3], Signal::KILL);
    assert!(!text(&status()).contains("The chain answers reads"));
}
