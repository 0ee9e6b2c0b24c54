//! Data directories and a backup that an earlier version wrote. `fixtures/` says how.

use crate::harness::{Process, chainkv, eventually, feed, free_ports, read, redis_cli, text};
use crate::operating::{await_answers, on_ports, serve};
use std::path::Path;
use std::process::Command;
use tempfile::TempDir;

fn unpack(archive: &str, part: &str) -> TempDir {
    let folder = TempDir::new().unwrap();
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(archive);
    let mut tar = Command::new("tar");
    assert!(
        tar.arg("-xzf").arg(archive).arg(part).current_dir(&folder).status().unwrap().success()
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

#[test]
fn directories_of_format_1_are_upgraded_with_every_key_and_id() {
    let (folder, port) = (unpack("format-1.tar.gz", "data"), free_ports(5));
    // The second time, the logs have files of both formats. The third time, one node copies them.
    for round in 0..3 {
        if round == 2 {
            std::fs::remove_dir_all(folder.path().join("data/4")).unwrap();
        }
        let _nodes = start(&folder, port);
        assert_has_every_key_and_id(port);
    }
}

#[test]
fn a_backup_of_format_1_is_restored_with_every_key_and_id() {
    let (folder, port) = (unpack("format-1.tar.gz", "backup"), free_ports(5));
    serve(folder.path(), "orders", 2, port);
    let restored = feed(chainkv().args(["restore", "2.toml", "backup"]).current_dir(&folder), "");
    assert!(restored.status.success(), "{}", text(&restored));
    let _nodes = start(&folder, port);
    assert!(on_ports("recover", port, "recover\n").status.success());
    assert_has_every_key_and_id(port);
}
