//! Makes the databases in this folder. It compiles only at 3b9bb35; see the README.

use crate::farm::*;
use reprise_farm::api::{Exchange, FarmId};
use reprise_farm::fixtures::{FakeWorker, TestDatabase, on_both_databases};
use std::process::Command;

on_both_databases!(make);

/// A campaign, and a worker that saw its first seed fail but lost its lease before telling.
fn with_an_untold_failure(farm: &Farm, seeds: &str) -> (FarmId, FakeWorker) {
    let id = farm.submit("ann", seeds);
    let mut sleeper = FakeWorker::new("sleeper", |_| Some("stale read".into()));
    farm.talk(&mut sleeper);
    sleeper.work(1);
    farm.pass(2 * LEASE_LIFE);
    (id, sleeper)
}

fn tell(farm: &Farm, worker: &FakeWorker) {
    farm.db.exchange(&[&Exchange { want: 0, leaving: true, ..worker.exchange() }]).unwrap();
}

fn rounds(farm: &mut Farm, workers: &mut [FakeWorker]) {
    (0..20).for_each(|_| farm.round(workers));
    farm.pass(2 * LEASE_LIFE);
}

fn make(database: TestDatabase) {
    let mut farm = Farm::on(database);
    farm.submit("ann", "0..20");
    rounds(&mut farm, &mut fake_workers(2, sevenths));

    let (doubled, sleeper) = with_an_untold_failure(&farm, "0..1");
    let mut workers = [FakeWorker::new("passer", never), FakeWorker::new("checker", sevenths)];
    farm.talk_to_all(&mut workers);
    farm.db.sweep().unwrap();
    workers[0].work(1);
    farm.talk_to_all(&mut workers);
    tell(&farm, &sleeper);
    rounds(&mut farm, &mut workers);
    assert_eq!(farm.failing(doubled), [0, 0]);

    // The rows that a failure left if it came while the final findings were being made.
    let (unlisted, sleeper) = with_an_untold_failure(&farm, "0..5");
    farm.db.cancel(&user("ann"), unlisted).unwrap();
    tell(&farm, &sleeper);
    rounds(&mut farm, &mut []);
    farm.database.execute("DELETE FROM findings WHERE campaign = 3");

    let (_, late) = with_an_untold_failure(&farm, "1..2");
    rounds(&mut farm, &mut fake_workers(2, never));

    let (_, sleeper) = with_an_untold_failure(&farm, "0..2");
    tell(&farm, &sleeper);
    let mut other = FakeWorker::new("other", |seed| Some(format!("another way {seed}")));
    for _ in 0..3 {
        other.work(9);
        farm.talk(&mut other);
    }

    farm.submit("ann", "0..10");
    let mut worker = FakeWorker::new("worker", sevenths);
    for _ in 0..3 {
        worker.work(9);
        farm.talk(&mut worker);
    }
    // A coordinator would exit here, at each start.
    assert!(farm.grouper.step().is_err());

    let (location, report) =
        (farm.database.location(), serde_json::to_vec(&late.exchange()).unwrap());
    if let TestDatabase::Sqlite(_) = farm.database {
        farm.database.execute("VACUUM INTO 'farm.sqlite'");
        std::fs::write("sqlite-late.json", report).unwrap();
    } else {
        let mut dump = Command::new("pg_dump");
        assert!(
            dump.args(["--inserts", "-f", "postgres.sql", &location]).status().unwrap().success()
        );
        std::fs::write("postgres-late.json", report).unwrap();
    }
}
