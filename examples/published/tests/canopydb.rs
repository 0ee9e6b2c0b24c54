//! A defect in canopydb, shown without the simulator. The test fails for as long as it remains.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use canopydb::Database;

fn commit(db: &Database, key: &[u8]) {
    let transaction = db.begin_write().unwrap();
    transaction.get_or_create_tree(b"tree").unwrap().insert(key, b"value").unwrap();
    transaction.commit_with(true).unwrap();
}

fn logs(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let mut logs: Vec<_> = paths.filter(|it| it.to_str().unwrap().contains("WAL-")).collect();
    logs.sort();
    logs
}

#[test]
fn a_synced_commit_survives_when_an_unsynced_truncation_does_not() {
    let [live, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let db = Database::new(live.path()).unwrap();
    commit(&db, b"first");
    let old_log = logs(live.path()).remove(0);
    let synced_bytes = fs::read(&old_log).unwrap();
    db.checkpoint().unwrap();
    commit(&db, b"second");

    // As after a power loss: the old log is as it was when last synced.
    Command::new("cp").arg("-aT").args([live.path(), copy.path()]).status().unwrap();
    fs::write(copy.path().join(old_log.file_name().unwrap()), synced_bytes).unwrap();

    let db = Database::new(copy.path()).unwrap();
    let transaction = db.begin_read().unwrap();
    let tree = transaction.get_tree(b"tree").unwrap().unwrap();
    assert!(tree.get(b"second").unwrap().is_some());
}
