//! Defects in fjall, shown without the simulator. Each test fails for as long as its defect
//! remains.

use std::os::unix::fs::FileExt;
use std::thread;
use std::time::{Duration, Instant};

use fjall::{Database, KeyspaceCreateOptions, PersistMode, Readable};

#[test]
fn a_snapshot_sees_all_of_a_batch_or_none() {
    let directory = tempfile::tempdir().unwrap();
    let db = Database::builder(&directory).open().unwrap();
    // A small memtable only makes flushes frequent.
    let options = || KeyspaceCreateOptions::default().max_memtable_size(1 << 20);
    let keyspace = db.keyspace("keyspace", options).unwrap();
    let started = Instant::now();
    let (writing_db, written) = (db.clone(), keyspace.clone());
    thread::spawn(move || {
        for round in 0u64.. {
            let mut batch = writing_db.batch();
            for key in 0..100u8 {
                batch.insert(&written, [key], round.to_string());
            }
            batch.commit().unwrap();
        }
    });
    while started.elapsed() < Duration::from_secs(30) {
        let snapshot = db.snapshot();
        let [first, last] = [0u8, 99].map(|key| snapshot.get(&keyspace, [key]).unwrap());
        assert_eq!(first, last, "after {:?}", started.elapsed());
    }
}

#[test]
fn a_torn_last_batch_does_not_keep_the_database_from_opening() {
    let directory = tempfile::tempdir().unwrap();
    let db = Database::builder(&directory).open().unwrap();
    let keyspace = db.keyspace("keyspace", KeyspaceCreateOptions::default).unwrap();
    keyspace.insert("synced", "value").unwrap();
    db.persist(PersistMode::SyncAll).unwrap();
    let mut incompressible = vec![0; 12_000];
    fastrand::Rng::with_seed(1).fill(&mut incompressible);
    keyspace.insert("unsynced", incompressible).unwrap();
    drop((keyspace, db));

    // As after a power loss that saved all but one page of the unsynced write.
    let journal = std::fs::File::options().write(true).open(directory.path().join("0.jnl"));
    journal.unwrap().write_all_at(&[0; 4096], 4096).unwrap();

    Database::builder(&directory).open().unwrap();
}
