//! Data directories and backups that earlier versions wrote. `fixtures/` says how.

use crate::harness::{Process, chainkv, eventually, feed, free_ports, read, redis_cli, text};
use crate::operating::{assert_unable, await_answers, on_ports, serve};
use std::path::Path;
use std::process::{Command, Output};
use tempfile::TempDir;

fn unpack(archive: &str, parts: &[&str]) -> TempDir {
    let folder = TempDir::new().unwrap();
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(archive);
    let mut tar = Command::new("tar");
    assert!(
        tar.arg("-xzf").arg(archive).args(parts).current_dir(&folder).status().unwrap().success()
    );
    folder
}

fn start(folder: &TempDir, port: u16) -> [Process; 5] {
    let start = |node| Process(serve(folder.path(), "orders", node, port).spawn().unwrap());
    let nodes = [0, 1, 2, 3, 4].map(start);
    await_answers(port..port + 5);
    nodes
}

fn assert_has_every_key_and_id(port: u16) {
    eventually("all five are members", || on_ports("status", port, "").status.success());
    let keys: Vec<String> = (0..300).map(|number| format!("key{number}")).collect();
    assert_eq!(
        read(port, &format!("MGET {}", keys.join(" "))),
        keys.join("\n").replace("key", "value")
    );
    let retries: String = (0..300).map(|n| format!("TRANSFER alice bob 1 ID pay{n}\n")).collect();
    eventually("the retries are answered", || {
        text(&feed(&mut redis_cli(port), &retries)) == ["1"; 300].join("\n")
    });
    assert_eq!(read(port, "MGET alice bob"), "700\n300");
}

fn run(folder: &TempDir, words: &str) -> Output {
    feed(chainkv().args(words.split(' ')).current_dir(folder), "")
}

/// Runs a command that fills one node's directory, and recovers the cluster from that.
fn recover_after(folder: &TempDir, port: u16, words: &str) -> [Process; 5] {
    (0..5).for_each(|node| drop(serve(folder.path(), "orders", node, port)));
    let filled = run(folder, words);
    assert!(filled.status.success(), "{}", text(&filled));
    let nodes = start(folder, port);
    assert!(on_ports("recover", port, "recover\n").status.success());
    nodes
}

#[test]
fn a_directory_of_format_1_is_refused_and_then_converted_with_every_key_and_id() {
    let (folder, port) = (unpack("format-1.tar.gz", &["data"]), free_ports(5));
    assert_unable(&feed(&mut serve(folder.path(), "orders", 3, port), ""), "chainkv convert");
    assert_unable(&run(&folder, "convert 3.toml data/3"), "move it away");
    std::fs::rename(folder.path().join("data"), folder.path().join("old")).unwrap();
    assert_unable(&run(&folder, "restore 3.toml old/3"), "`manifest` is missing");
    assert_unable(&run(&folder, "convert 3.toml old/3"), "was not given");
    let _nodes = recover_after(&folder, port, "convert 3.toml old/3 old/0 old/1 old/2 old/4");
    assert_has_every_key_and_id(port);
}

/// Node 0 could as well have stopped in the others' history, so no rule could choose.
#[test]
fn the_chosen_history_is_served_though_four_abandoned_directories_are_further() {
    let folder = unpack("format-1-one-away.tar.gz", &["recovered", "left"]);
    let shown = text(&run(&folder, "inspect recovered/0 left/1 left/2"));
    for line in ["node 0 of cluster", "MAY HAVE DIVERGED from, left/1", "holds the same as left/2"]
    {
        assert!(shown.contains(line), "{shown}");
    }
    let port = free_ports(5);
    // The other members of that history are gone.
    let _nodes = recover_after(&folder, port, "convert --salvage 0.toml recovered/0");
    assert_eq!(read(port + 4, "GET key"), "recovered");
}

#[test]
fn directories_that_were_upgraded_from_format_1_open_with_every_key_and_id() {
    let (folder, port) = (unpack("format-1-upgraded.tar.gz", &["data"]), free_ports(5));
    for _ in 0..2 {
        let nodes = start(&folder, port);
        assert_has_every_key_and_id(port);
        assert_eq!(read(port, "GET upgraded"), "yes");
        drop(nodes);
        std::fs::remove_dir_all(folder.path().join("data/4")).unwrap();
    }
}

#[test]
fn backups_with_files_of_format_1_are_restored_with_every_key_and_id() {
    for archive in ["format-1.tar.gz", "format-1-upgraded.tar.gz"] {
        let (folder, port) = (unpack(archive, &["backup"]), free_ports(5));
        let _nodes = recover_after(&folder, port, "restore 2.toml backup");
        assert_has_every_key_and_id(port);
    }
}

fn assert_has_all_of_format_2(port: u16) {
    assert_has_every_key_and_id(port);
    assert_eq!(read(port, "MGET n2996 n2997 n2999"), "new\n\nold");
    assert_eq!(read(port, "DBSIZE"), (2 + 300 + 2_000 + 50).to_string());
}

#[test]
fn directories_of_format_2_open_with_every_key_and_id() {
    let (folder, port) = (unpack("format-2.tar.gz", &["data"]), free_ports(5));
    for _ in 0..2 {
        let nodes = start(&folder, port);
        assert_has_all_of_format_2(port);
        drop(nodes);
        std::fs::remove_dir_all(folder.path().join("data/4")).unwrap();
    }
}

#[test]
fn a_backup_of_format_2_is_restored_with_every_key_and_id() {
    let (folder, port) = (unpack("format-2.tar.gz", &["backup"]), free_ports(5));
    let _nodes = recover_after(&folder, port, "restore 2.toml backup");
    assert_has_all_of_format_2(port);
}

/// The second start finds files of both formats in each directory.
fn assert_directories_and_backup_open(archive: &str, knows_its_machines: bool) {
    let (folder, port) = (unpack(archive, &["data", "backup"]), free_ports(5));
    for is_first in [true, false] {
        let _nodes = start(&folder, port);
        // These are copies, whose originals might only hang.
        if is_first && knows_its_machines {
            let waits = |node| read(node, "CHAINKV STATUS").contains("wait:replaced_process");
            eventually("all five wait", || (port..port + 5).all(waits));
            assert!(on_ports("recover", port, "recover\n").status.success());
        }
        assert_has_all_of_format_2(port);
    }
    std::fs::remove_dir_all(folder.path().join("data/4")).unwrap();
    let nodes = start(&folder, port);
    assert_has_all_of_format_2(port);
    drop(nodes);

    std::fs::remove_dir_all(folder.path().join("data")).unwrap();
    let _nodes = recover_after(&folder, port, "restore 2.toml backup");
    assert_has_all_of_format_2(port);
}

#[test]
fn directories_and_a_backup_of_format_3_have_every_key_and_id() {
    assert_directories_and_backup_open("format-3.tar.gz", false);
}

#[test]
fn directories_and_a_backup_of_format_4_have_every_key_and_id() {
    assert_directories_and_backup_open("format-4.tar.gz", true);
}

#[test]
fn sigterm_ends_an_upgrade_at_once_and_it_can_begin_again() {
    let (folder, port) = (unpack("format-2.tar.gz", &["data"]), free_ports(5));
    let state = || std::fs::read(folder.path().join("data/2/state")).unwrap();
    let (before, node) = (state(), serve(folder.path(), "orders", 2, port));
    let mut traced = Command::new("strace");
    traced.args(["-o", "/dev/null", "--inject=renameat:signal=TERM:when=1"]);
    let stopped = feed(traced.arg(node.get_program()).args(node.get_args()), "");
    assert!(stopped.status.success(), "{}", text(&stopped));
    assert!(state() == before, "the upgrade went on to its end");
    let _nodes = start(&folder, port);
    assert_has_every_key_and_id(port);
}
