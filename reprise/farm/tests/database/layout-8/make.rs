//! Makes the databases in this folder. It compiles only with layout 8; see the README.

use crate::farm::*;
use reprise_farm::api::{Exchange, Task};
use reprise_farm::fixtures::{FakeWorker, TestDatabase, on_both_databases};
use reprise_plan::Seed;
use std::process::Command;

on_both_databases!(make);

fn tell(farm: &Farm, worker: &FakeWorker) {
    farm.db.exchange(&[&Exchange { want: 0, ..worker.exchange() }]).unwrap();
}

/// A new campaign, and a worker that has run its first seed without telling.
fn begun(farm: &Farm, owner: &str, seeds: &str, symptom: fn(Seed) -> Option<String>) -> FakeWorker {
    let (id, mut worker) = (farm.submit(owner, seeds), FakeWorker::new(owner, symptom));
    farm.talk(&mut worker);
    assert_eq!(worker.leases[0].0.campaign, id);
    worker.work(1);
    worker
}

fn make(database: TestDatabase) {
    let (mut farm, mut workers) = (Farm::on(database), fake_workers(2, sevenths));
    farm.submit("ann", "0..20");
    (0..20).for_each(|_| farm.round(&mut workers));

    let unlucky = |_| Some("stale read".into());
    let [failed, passed] = [("bob", sevenths as fn(_) -> _), ("cat", never)]
        .map(|(owner, symptom)| begun(&farm, owner, "0..5", symptom));
    let [paid, unpaid] = ["dan", "eve"].map(|owner| begun(&farm, owner, "1..2", unlucky));
    farm.pass(2 * LEASE_LIFE);
    [&failed, &passed].into_iter().for_each(|worker| tell(&farm, worker));
    for worker in [&paid, &unpaid] {
        let (owing, updates) = (vec![worker.outbox[0].lease], Vec::new());
        farm.db.exchange(&[&Exchange { want: 0, owing, updates, ..worker.exchange() }]).unwrap();
    }

    // Its leases of other campaigns stay open, and so does one of its own that is half done.
    let (last, mut busy) = (farm.submit("fay", "0..1000"), FakeWorker::new("fay", sevenths));
    for _ in 0..50 {
        let exchange = Exchange { cores: 64, want: 1, ..busy.exchange() };
        busy.apply(farm.db.exchange(&[&exchange]).unwrap().remove(0));
        let newest = &busy.leases.back().unwrap().0;
        if newest.campaign == last && matches!(newest.task, Task::Seeds { .. }) {
            busy.leases.rotate_right(1);
            busy.work(1);
            if busy.outbox[0].end.is_none() {
                break;
            }
        }
    }
    assert!(busy.outbox[0].end.is_none());
    tell(&farm, &busy);

    let report = serde_json::to_vec(&paid.exchange()).unwrap();
    if let TestDatabase::Sqlite(_) = farm.database {
        farm.database.execute("VACUUM INTO 'farm.sqlite'");
        std::fs::write("sqlite-late.json", report).unwrap();
    } else {
        let mut dump = Command::new("pg_dump");
        dump.args(["--inserts", "-f", "postgres.sql", &farm.database.location()]);
        assert!(dump.status().unwrap().success());
        std::fs::write("postgres-late.json", report).unwrap();
    }
}
