//! Makes the databases in this folder. It compiles only with layout 9; see the README.

use crate::farm::*;
use reprise_driver::runner::BuildId;
use reprise_farm::api::{CorpusPart, Exchange};
use reprise_farm::database::Corpora;
use reprise_farm::fixtures::{FakeWorker, TestDatabase, fake, on_both_databases};
use reprise_plan::Seed;
use std::io::Cursor;
use std::process::Command;

on_both_databases!(make);

fn make(database: TestDatabase) {
    let (mut farm, mut workers) = (Farm::on(database), fake_workers(2, sevenths));
    for (owner, build, seeds) in [("ann", "old", "0..20"), ("ann", "edited", "0..9")] {
        farm.submit_with(owner, seeds, |it| it.build_id = fake::build(build).0);
        (0..20).for_each(|_| farm.round(&mut workers));
    }

    // It takes two rows, since a frame that is skipped pads it.
    let large = b"large".repeat(100_000);
    let padding = [&[0x50, 0x2a, 0x4d, 0x18, 0, 0, 0x10, 0][..], &[0; 1 << 20]].concat();
    let packed = [padding, zstd::bulk::compress(&large, 1).unwrap()].concat();
    farm.db.store_build("bob", &BuildId::of(&large), Cursor::new(packed)).unwrap();

    let entry = |number: u64| {
        let entry = serde_json::json!({
            "plan": fake::plan(Seed(number)), "features": [number], "events": 100,
            "build": fake::build("old").0, "trace_hash": "00", "fingerprint": "",
            "change": "not_compared", "confirmed": true,
        });
        serde_json::from_str(&entry.to_string()).unwrap()
    };
    let entries = (0..20).map(entry).collect();
    let part = CorpusPart { entries, ..CorpusPart::new("pretend".into()) };
    Corpora::new(farm.db.clone()).upload(part).unwrap();

    let (running, mut late) = (farm.submit("bob", "0..1000"), FakeWorker::new("late", sevenths));
    farm.talk(&mut late);
    assert_eq!(late.leases[0].0.campaign, running);
    late.work(1);
    (0..6).for_each(|_| farm.round(&mut workers));

    let report = serde_json::to_vec(&Exchange { want: 0, ..late.exchange() }).unwrap();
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
