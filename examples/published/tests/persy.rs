//! Defects in Persy, shown without the simulator. Each test fails for as long as its defect
//! remains.

use std::cell::RefCell;
use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use persy::{Config, Persy, PersyId};

/// A database with two records, which [`set_both`] always changes together.
fn create(path: &Path) -> (Persy, [PersyId; 2]) {
    let db = Persy::open_or_create_with(path, Config::new(), |_| Ok(())).unwrap();
    let mut transaction = db.begin().unwrap();
    transaction.create_segment("values").unwrap();
    let ids = [(); 2].map(|()| transaction.insert("values", b"first").unwrap());
    transaction.prepare().unwrap().commit().unwrap();
    (db, ids)
}

fn set_both(db: &Persy, ids: [PersyId; 2], value: &[u8]) {
    let mut transaction = db.begin().unwrap();
    ids.iter().for_each(|id| transaction.update("values", id, value).unwrap());
    transaction.prepare().unwrap().commit().unwrap();
}

#[test]
fn a_snapshot_sees_all_of_a_transaction_or_none() {
    let directory = tempfile::tempdir().unwrap();
    let (db, ids) = create(&directory.path().join("db"));
    let (started, writing_db) = (Instant::now(), db.clone());
    thread::spawn(move || {
        for round in 0u64.. {
            set_both(&writing_db, ids, round.to_string().as_bytes());
        }
    });
    while started.elapsed() < Duration::from_secs(30) {
        let snapshot = db.snapshot().unwrap();
        let [first, second] = ids.map(|id| snapshot.read("values", &id).unwrap());
        assert_eq!(first, second, "after {:?}", started.elapsed());
    }
}

thread_local! {
    /// The contents of the file at each `fsync` that this thread made, if it asked for them.
    static SYNCED: RefCell<Option<Vec<Vec<u8>>>> = const { RefCell::new(None) };
}

// SAFETY: this takes the place of libc's function, and has its signature.
#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: i32) -> i32 {
    let read = || fs::read(format!("/proc/self/fd/{descriptor}")).unwrap();
    SYNCED.with_borrow_mut(|images| images.as_mut().map(|images| images.push(read())));
    0
}

/// Between two syncs, a power loss may save any of the pages that have changed and not the others.
#[test]
fn a_power_loss_during_a_commit_leaves_the_old_values_or_the_new() {
    const PAGE: usize = 4096;
    let directory = tempfile::tempdir().unwrap();
    let (path, copy) = (directory.path().join("db"), directory.path().join("copy"));
    let (db, ids) = create(&path);
    let value = |round: usize| vec![round as u8; 3000];
    SYNCED.set(Some(Vec::new()));
    (0..20).for_each(|round| set_both(&db, ids, &value(round)));
    let images = SYNCED.take().unwrap();
    assert_eq!(images.len(), 20, "each commit syncs once");

    for round in 1..images.len() {
        for (number, old) in images[round - 1].chunks(PAGE).enumerate() {
            let mut image = images[round].clone();
            image[number * PAGE..][..old.len()].copy_from_slice(old);
            fs::write(&copy, image).unwrap();
            // Opening may panic, or never return.
            let (copy, (sender, receiver)) = (copy.clone(), mpsc::channel());
            thread::spawn(move || {
                let db = Persy::open(copy, Config::new()).unwrap();
                let values = ids.map(|id| db.read("values", &id).unwrap().unwrap());
                drop(db);
                sender.send(values).unwrap();
            });
            let found = receiver.recv_timeout(Duration::from_secs(10));
            let holds = |round| found.as_ref().is_ok_and(|it| *it == [value(round), value(round)]);
            assert!(
                holds(round - 1) || holds(round),
                "commit {round} without page {number}: {:?}",
                found.err()
            );
        }
    }
}
