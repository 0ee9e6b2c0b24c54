//! A failure is synced before it is sent, and kept after it is acknowledged. No thread syncs in the background here.

use super::Spool;
use crate::api::{Client, Exchange, Key, LeaseId, Mark, Piece};
#[cfg(test)]
use crate::fixtures::fake;
use crate::worker::builds::Builds;
use crate::worker::courier::Courier;
use crate::worker::lease::{Lease, SizedPiece};
use crate::worker::lease_table::LeaseTable;
use crate::worker::uploader::Uploader;
use reprise_plan::Seed;
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::thread;
use std::time::{Duration, SystemTime};

const LEASE: LeaseId = LeaseId(1);

fn fail(spool: &Spool) -> SizedPiece {
    let mut piece = Piece::new(LEASE);
    fake::check(&mut piece.batch, Seed(0), Duration::ZERO, Some("stale read"));
    let files = vec![spool.keep(piece.clone(), &fake::submission("old", "0..9").goal)];
    SizedPiece { piece, bytes: 100, files }
}

fn assert_syncs_first(
    spool: Spool,
    send: impl FnOnce(Client, Exchange, Arc<Spool>) + Send + 'static,
) {
    let (farm, spool) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(spool));
    let client =
        Client::new(&format!("http://{}", farm.local_addr().unwrap()), "token", None).unwrap();
    let (identity, shared) = (Exchange::new("east".into(), "east".into(), 1), Arc::clone(&spool));
    assert_eq!(spool.disk.unsynced(), 1);
    thread::spawn(move || send(client, identity, shared));
    let _request = farm.accept().unwrap();
    // The sender goes on trying, so nothing else may get this port.
    std::mem::forget(farm);
    assert_eq!(spool.disk.unsynced(), 0);
}

#[test]
fn the_uploader_syncs_a_failure_before_sending_it() {
    let folder = tempfile::tempdir().unwrap();
    let (spool, path) = (Spool::new(folder.path(), Key::random()), folder.path().to_owned());
    let mut lease = Lease::new(fake::assignment(LEASE));
    lease.add(fail(&spool));
    let table = Arc::new(LeaseTable::default());
    table.leases().insert(LEASE, lease);
    assert_syncs_first(spool, move |client, identity, spool| {
        let builds = Arc::new(Builds::new(client.clone(), None, &path, Arc::clone(&spool)));
        let corpora = Arc::new(crate::worker::corpora::Corpora::new(&client));
        let idle = Arc::new(crate::worker::idle::Idle::new(1));
        let _ = Uploader::new(client, identity, table, builds, corpora, idle, spool)
            .run(&AtomicBool::new(true));
    });
}

#[test]
fn the_courier_syncs_a_dead_workers_failure_before_sending_it() {
    let workers = tempfile::tempdir().unwrap();
    let [dead, heir] = ["0", "1"].map(|it| Spool::new(&workers.path().join(it), Key::random()));
    fail(&dead);
    assert!(heir.adopt(workers.path()));
    assert_syncs_first(heir, |client, identity, spool| {
        Courier::new(client, identity, spool, None).work()
    });
}

#[test]
fn a_failure_is_kept_in_memory_while_the_disk_stalls() {
    let folder = tempfile::tempdir().unwrap();
    let spool = Spool::new(folder.path(), Key::random());
    // Opening a pipe that nobody reads never returns.
    std::fs::create_dir(&spool.disk.folder).unwrap();
    let draft = spool.disk.folder.join(format!("{}-{:012}.draft", spool.prefix, 0));
    assert!(std::process::Command::new("mkfifo").arg(draft).status().unwrap().success());
    let (sender, kept) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let goal = crate::fixtures::fake::submission("old", "0..9").goal;
        for seed in (0..9).map(reprise_plan::Seed) {
            let mut piece = Piece::new(crate::api::LeaseId(1));
            crate::fixtures::fake::check(&mut piece.batch, seed, Default::default(), Some("stale"));
            spool.sync([&spool.keep(piece, &goal)]);
        }
        sender.send(spool.entries().len())
    });
    assert_eq!(kept.recv_timeout(std::time::Duration::from_secs(30)), Ok(9));
}

#[test]
fn only_the_failures_of_a_forgotten_mark_are_sent_again_even_by_an_heir() {
    let workers = tempfile::tempdir().unwrap();
    let [dead, heir] = ["0", "1"].map(|it| Spool::new(&workers.path().join(it), Key::random()));
    [1, 2, 2, 4].into_iter().for_each(|mark| dead.acknowledge(&fail(&dead).files, Mark(mark)));
    dead.confirm(&[Mark(1), Mark(2)], Some(Mark(3)));
    assert_eq!((dead.entries().len(), dead.marks()), (0, vec![Mark(3), Mark(4)]));

    assert!(heir.adopt(workers.path()));
    assert_eq!((heir.entries().len(), heir.marks()), (0, vec![Mark(3), Mark(4)]));
    heir.send_again(&[Mark(3)]);
    assert_eq!(heir.marks(), [Mark(4)]);
    assert_eq!(heir.entries().values().filter(|entry| entry.is_loose).count(), 3);
}

#[test]
fn a_copy_is_deleted_after_a_day_but_only_once_the_database_has_shown_its_mark() {
    let folder = tempfile::tempdir().unwrap();
    let spool = Spool::new(folder.path(), Key::random());
    spool.acknowledge(&fail(&spool).files, Mark(1));
    let marks_after = |hours: u64| {
        spool.trim_archive(SystemTime::now() + Duration::from_secs(hours * 3600));
        spool.marks().len()
    };
    assert_eq!(marks_after(25), 1);
    spool.confirm(&[Mark(1)], None);
    assert_eq!([23, 25].map(marks_after), [1, 0]);
}
