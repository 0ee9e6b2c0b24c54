//! A database of layout 7 is taken over with every result.
//!
//! The files in `layout-7` were written by the database code of 3b9bb35, as their README says.

use crate::farm::*;
use reprise_driver::triage::FailureType;
use reprise_farm::api::{Exchange, FarmId, Task};
use reprise_farm::database::{Database, Error};
use reprise_farm::fixtures::{FakeWorker, TestDatabase, fake, layout_7, on_both_databases};
use reprise_plan::FailureKind::{Nondeterminism, Violation};
use reprise_plan::Seed;

on_both_databases!(
    every_result_is_kept_and_what_the_old_bugs_left_is_mended,
    an_upgrade_that_is_cut_short_changes_nothing_and_is_made_again,
    a_database_of_an_unknown_layout_is_refused_unharmed,
    a_running_campaign_lists_every_failure_of_a_crash_whose_symptom_gains_a_site,
    a_crash_that_old_and_new_workers_report_is_ignored_still_and_is_no_nondeterminism,
    a_backup_that_was_restored_over_an_upgraded_database_is_upgraded_again,
);

/// Fills a database, and gives the report that one of its workers has yet to make.
fn restore(database: &TestDatabase) -> Exchange {
    let name = match database {
        TestDatabase::Sqlite(_) => {
            std::fs::write(database.location(), layout_7("farm.sqlite")).unwrap();
            "sqlite"
        }
        TestDatabase::Postgres(server) => {
            server.restore(&layout_7("postgres.sql"));
            "postgres"
        }
    };
    serde_json::from_slice(&layout_7(&format!("{name}-late.json"))).unwrap()
}

fn assert_taken_over(database: TestDatabase, late: &Exchange) {
    let mut farm = Farm::on(database);
    // No limit may now skip a seed below those that the running campaign has checked.
    let owed = format!(r#""owed_until":{},"#, farm.status(FarmId(6)).seeds_checked);
    assert!(farm.database.text("SELECT state FROM progress WHERE campaign = 6").contains(&owed));
    farm.pass(2 * LEASE_LIFE);
    farm.db.exchange(&[&Exchange { want: 0, leaving: true, ..late.clone() }]).unwrap();
    // Seed 1 failed in the fifth campaign alone, and is yet to be shrunk there.
    let mut workers = fake_workers(2, sevenths);
    for _ in 0..30 {
        for worker in &mut workers {
            let is_that_seed = matches!(worker.task(), Some(Task::Shrink(Seed(1))));
            worker.symptom = if is_that_seed { |_| Some("another way 1".into()) } else { sevenths };
        }
        farm.round(&mut workers);
    }
    for (id, checked, expected) in [
        (1, 20, vec![(Violation, vec![0, 7, 14])]),
        (2, 1, vec![(Nondeterminism, vec![0])]),
        (3, 1, vec![(Violation, vec![0])]),
        (4, 1, vec![(Nondeterminism, vec![1])]),
        (5, 2, vec![(Violation, vec![1]), (Nondeterminism, vec![0])]),
        (6, 10, vec![(Violation, vec![0, 7])]),
    ] {
        assert_eq!(farm.finish(FarmId(id), &mut workers).seeds_checked, checked, "farm-{id}");
        let findings = farm.db.export(FarmId(id)).unwrap().findings.into_iter();
        let findings = findings
            .map(|(it, seeds)| (it.failure.kind, Vec::from_iter(seeds.iter().map(|it| it.0))));
        assert_eq!(Vec::from_iter(findings), expected, "farm-{id}");
    }
    assert_eq!(farm.submit("ann", "0..1"), FarmId(7));
}

fn every_result_is_kept_and_what_the_old_bugs_left_is_mended(database: TestDatabase) {
    let late = restore(&database);
    assert_taken_over(database, &late);
}

fn contents(database: &TestDatabase) -> String {
    database.text(
        "SELECT layout || state || (SELECT count(*) FROM failures) || ' ' ||
                (SELECT count(*) FROM expired_leases) FROM farm",
    )
}

/// It fails near its end, which leaves what a kill at that point would.
fn an_upgrade_that_is_cut_short_changes_nothing_and_is_made_again(database: TestDatabase) {
    let late = restore(&database);
    let before = contents(&database);
    database.execute("ALTER TABLE findings RENAME TO unseen");
    assert!(Database::open(&database.location()).is_err());
    assert_eq!(contents(&database), before);
    database.execute("ALTER TABLE unseen RENAME TO findings");
    assert_taken_over(database, &late);
}

fn a_database_of_an_unknown_layout_is_refused_unharmed(database: TestDatabase) {
    restore(&database);
    for layout in [6, 10] {
        database.execute(&format!("UPDATE farm SET layout = {layout}"));
        let before = contents(&database);
        assert!(matches!(Database::open(&database.location()), Err(Error::Setup(_))));
        assert_eq!(contents(&database), before);
    }
}

const OLD_CRASH: &str = "panic in f";
const NEW_CRASH: &str = "panic in f, site 7cd948";

fn a_running_campaign_lists_every_failure_of_a_crash_whose_symptom_gains_a_site(
    database: TestDatabase,
) {
    restore(&database);
    for column in ["failure_type", "example"] {
        database.execute(&format!(
            "UPDATE failure_types SET {column} =
                 replace(replace({column}, 'stale read', '{OLD_CRASH}'), 'violation', 'crash')
             WHERE campaign = 6"
        ));
    }
    let mut farm = Farm::on(database);
    farm.db.cancel(&user("ann"), FarmId(5)).unwrap();
    farm.pass(2 * LEASE_LIFE);
    farm.finish(FarmId(6), &mut fake_workers(2, |it| sevenths(it).and(Some(NEW_CRASH.into()))));
    let findings = farm.db.export(FarmId(6)).unwrap().findings;
    let listed = findings.iter().map(|(it, seeds)| (&*it.failure_type.symptom, seeds.clone()));
    assert_eq!(Vec::from_iter(listed), [(OLD_CRASH, vec![Seed(0)]), (NEW_CRASH, vec![Seed(7)])]);
}

fn a_crash_that_old_and_new_workers_report_is_ignored_still_and_is_no_nondeterminism(
    database: TestDatabase,
) {
    let mut farm = Farm::on(database);
    let as_of_old =
        serde_json::json!([{ "id": "F-1", "class": FailureType::of(&fake::failure(OLD_CRASH)) }]);
    let id = farm.submit_with("ann", "0..3", |it| {
        (it.goal.ignore, it.goal.shrink) =
            (serde_json::from_value(as_of_old.clone()).unwrap(), false);
    });
    let mut old = FakeWorker::new("old", |_| Some(OLD_CRASH.into()));
    farm.talk(&mut old);
    old.work(1);
    farm.pass(2 * LEASE_LIFE);
    farm.db.exchange(&[&Exchange { want: 0, leaving: true, ..old.exchange() }]).unwrap();
    assert_eq!(farm.finish(id, &mut fake_workers(1, |_| Some(NEW_CRASH.into()))).seeds_failed, 3);
    let findings = farm.db.export(id).unwrap().findings;
    assert!(findings.iter().all(|(it, _)| it.ignored), "{findings:?}");
}

/// `pg_dump --clean` drops only the tables that it holds.
fn a_backup_that_was_restored_over_an_upgraded_database_is_upgraded_again(database: TestDatabase) {
    let late = restore(&database);
    database.execute("CREATE TABLE closed_leases (id BIGINT PRIMARY KEY)");
    assert_taken_over(database, &late);
}
