//! Makes the databases in this folder. It compiles only with layout 11; see the README.

use super::*;
use reprise_farm::api::{Exchange, Repository};
use std::process::Command;

on_both_databases!(make);

fn make(database: TestDatabase) {
    // The bug is found on commit 5 of `main` and of `feature`, and fixed by commit 8.
    let mut team = with_a_finding(database);
    team.hunt("bob", 5, "feature");
    team.push(8);
    team.farm.db.unfollow(&user("lead"), "", "main").unwrap();
    team.submit("lead", 8, |it, source| {
        (it.priority, source.is_standing) = (Priority::Background, true);
        it.goal.seeds = "10..20".parse().unwrap();
        source.repositories = Vec::from_iter(Repository::at("git@example.com:team/ledger.git"));
    });
    team.work();

    let Team { mut farm, .. } = team;
    let (mut workers, mut late) = (fake_workers(2, sevenths), FakeWorker::new("late", sevenths));
    let running = farm.submit("carol", "0..1000");
    farm.talk(&mut late);
    assert_eq!(late.leases[0].0.campaign, running);
    late.work(1);
    (0..6).for_each(|_| farm.round(&mut workers));
    println!("{running} is running");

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
