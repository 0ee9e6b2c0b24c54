//! A database of an earlier layout is taken over with every result.
//!
//! The files were written by the versions that had those layouts, as their READMEs say.

use crate::farm::*;
use reprise_driver::triage::FailureType;
use reprise_farm::api::{Ending, Exchange, FarmId, Filter, Task};
use reprise_farm::database::{Database, Error};
use reprise_farm::fixtures::{
    FakeWorker, TestDatabase, fake, layout_7, layout_8, layout_9, layout_11, on_both_databases,
};
use reprise_plan::FailureKind::{Nondeterminism, Violation};
use reprise_plan::Seed;
use std::time::Duration;

on_both_databases!(
    every_result_is_kept_and_what_the_old_bugs_left_is_mended,
    campaigns_that_were_open_in_layout_8_keep_their_results_and_their_debts,
    campaigns_of_layout_9_keep_their_results_and_go_on,
    builds_and_corpora_of_layout_9_are_served_at_once_and_move_to_the_store,
    campaigns_findings_and_branches_of_layout_11_are_kept,
    an_upgrade_that_is_cut_short_changes_nothing_and_is_made_again,
    a_database_of_an_unknown_layout_is_refused_unharmed,
    a_running_campaign_lists_every_failure_of_a_crash_whose_symptom_gains_a_site,
    a_crash_that_old_and_new_workers_report_is_ignored_still_and_is_no_nondeterminism,
    a_backup_that_was_restored_over_an_upgraded_database_is_upgraded_again,
    a_campaign_whose_symptoms_were_merged_is_not_complete,
);

/// Fills a database, and gives the report that one of its workers has yet to make.
fn restore(database: &TestDatabase, file: fn(&str) -> Vec<u8>) -> Exchange {
    let name = match database {
        TestDatabase::Sqlite(_) => {
            std::fs::write(database.location(), file("farm.sqlite")).unwrap();
            "sqlite"
        }
        TestDatabase::Postgres(server) => {
            server.restore(&file("postgres.sql"));
            "postgres"
        }
    };
    // As a worker of this version would send it from a spool.
    let report = String::from_utf8(file(&format!("{name}-late.json"))).unwrap();
    serde_json::from_str(&report.replacen(r#""number":"#, r#""id":"#, 1)).unwrap()
}

fn campaigns_that_were_open_in_layout_8_keep_their_results_and_their_debts(database: TestDatabase) {
    let owed = restore(&database, layout_8);
    let (mut farm, mut workers) = (Farm::on(database), fake_workers(4, sevenths));
    for id in (1..=6).map(FarmId) {
        assert_eq!((farm.status(id).leases, farm.db.audit(id).unwrap().problems), (0, vec![]));
    }
    assert_eq!(farm.status(FarmId(6)).seeds_checked, 2);
    workers.iter_mut().for_each(|it| it.seed_time = Duration::from_millis(10));
    assert_eq!(farm.finish(FarmId(6), &mut workers).seeds_failed, 143);
    assert_eq!([4, 5].map(|id| farm.status(FarmId(id)).finished), [false; 2]);

    farm.db.exchange(&[&Exchange { want: 0, leaving: true, ..owed }]).unwrap();
    farm.pass(Duration::from_secs(60));
    for (id, failing, kind) in [
        (1, vec![0, 7, 14], Some(Violation)),
        (2, vec![0], Some(Violation)),
        (3, vec![0], Some(Nondeterminism)),
        (4, vec![1], Some(Nondeterminism)),
        (5, vec![], None),
    ] {
        let ending = farm.finish(FarmId(id), &mut workers).ending;
        assert_eq!(ending == Some(Ending::Complete), id != 5, "farm-{id}");
        let findings = farm.db.results(FarmId(id)).unwrap().findings;
        let kinds = Vec::from_iter(findings.iter().map(|it| it.finding.failure.kind));
        assert_eq!((farm.failing(FarmId(id)), kinds), (failing, Vec::from_iter(kind)), "farm-{id}");
    }
}

fn campaigns_of_layout_9_keep_their_results_and_go_on(database: TestDatabase) {
    let late = restore(&database, layout_9);
    let (mut farm, mut workers) = (Farm::on(database), fake_workers(4, sevenths));
    assert_eq!([1, 2].map(|id| farm.failing(FarmId(id))), [vec![0, 7, 14], vec![0, 7]]);
    assert!(!farm.failing(FarmId(3)).contains(&0));
    farm.db.exchange(&[&late]).unwrap();
    assert!(farm.failing(FarmId(3)).contains(&0));

    farm.pass(2 * LEASE_LIFE);
    workers.iter_mut().for_each(|it| it.seed_time = Duration::from_millis(10));
    for (id, failed) in [(1, 3), (2, 2), (3, 143)] {
        let status = farm.finish(FarmId(id), &mut workers);
        assert_eq!((status.seeds_failed, status.findings), (failed, 1), "farm-{id}");
    }
}

fn builds_and_corpora_of_layout_9_are_served_at_once_and_move_to_the_store(database: TestDatabase) {
    restore(&database, layout_9);
    let (db, store) = (Database::open(&database.location()).unwrap(), tempfile::tempdir().unwrap());
    let is_whole = |it: &[u8]| executable_of(&db, &reprise_driver::runner::BuildId::of(it)) == it;
    let plans = || {
        reprise_farm::database::Corpora::new(db.clone()).download("pretend").unwrap().entries.len()
    };
    assert!(is_whole(b"old") && plans() == 20);

    db.use_store(store.path().to_str().unwrap()).unwrap();
    (0..5).for_each(|_| db.tend_chunks().unwrap());
    let left = "SELECT '' || ((SELECT count(*) FROM uncut_builds) + sum(length(data))) FROM chunks";
    assert_eq!(database.text(left), "0");
    assert!([&b"old"[..], b"edited", b"new", &b"large".repeat(100_000)].into_iter().all(is_whole));
    assert_eq!(plans(), 20);
}

fn campaigns_findings_and_branches_of_layout_11_are_kept(database: TestDatabase) {
    let late = restore(&database, layout_11);
    let (mut farm, running) = (Farm::on(database), FarmId(16));
    for id in (1..=running.0).map(FarmId) {
        assert_eq!(farm.db.audit(id).unwrap().problems, [""; 0], "{id}");
    }
    assert_eq!([6, 11].map(|id| farm.failing(FarmId(id))), [[0, 7], [0, 7]]);
    let branch = farm.db.overview().unwrap().branches.remove(0);
    assert_eq!((&*branch.branch, &*branch.head.unwrap().id), ("main", "000005c"));
    let on_main = Filter { branch: "main".into(), ..Filter::default() };
    let finding = farm.db.findings(&on_main).unwrap().items.remove(0);
    assert_eq!(finding.cause.unwrap().first_bad.id, "0000061");
    assert_eq!(finding.fix.unwrap().verified_on.unwrap().1.id, "000005c");
    // Its fix has passed both occurrences, so it stands with no further job.
    farm.db.follow_branches().unwrap();
    let count = |table| farm.database.text(&format!("SELECT '' || count(*) FROM {table}"));
    assert_eq!(
        [count("reruns WHERE unrun = 0"), count("comparisons WHERE is_later = 1")],
        ["2", "1"]
    );
    assert!(farm.db.findings(&on_main).unwrap().items[0].fix.is_some());

    assert!(!farm.failing(running).contains(&0));
    farm.db.exchange(&[&late]).unwrap();
    assert!(farm.failing(running).contains(&0));
    farm.pass(2 * LEASE_LIFE);
    let mut workers = fake_workers(4, sevenths);
    workers.iter_mut().for_each(|worker| worker.seed_time = Duration::from_millis(10));
    let status = farm.finish(running, &mut workers);
    assert_eq!((status.seeds_failed, status.findings), (143, 1));
}

#[test]
fn an_upgraded_database_has_the_columns_and_indexes_of_a_new_one() {
    let schema_of = |database: &TestDatabase| {
        Database::open(&database.location()).unwrap();
        database.text(
            "SELECT group_concat(it.name || '.' || coalesce(columns.name, '') ORDER BY it.name, cid)
             FROM sqlite_schema AS it LEFT JOIN pragma_table_info(it.name) AS columns",
        )
    };
    let new = schema_of(&TestDatabase::sqlite());
    for old_file in [layout_7, layout_8, layout_9, layout_11] {
        let database = TestDatabase::sqlite();
        restore(&database, old_file);
        assert_eq!(schema_of(&database), new);
    }
}

fn assert_taken_over(database: TestDatabase, late: &Exchange) {
    let mut farm = Farm::on(database);
    // No limit may now skip a seed of the running campaign's: three were checked, and four leased.
    let progress = farm.database.text("SELECT state FROM progress WHERE campaign = 6");
    assert!(farm.status(FarmId(6)).seeds_checked == 3 && progress.contains(r#""owed_until":7,"#));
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
    let late = restore(&database, layout_7);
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
    let late = restore(&database, layout_7);
    let before = contents(&database);
    database.execute("ALTER TABLE findings RENAME TO unseen");
    assert!(Database::open(&database.location()).is_err());
    assert_eq!(contents(&database), before);
    database.execute("ALTER TABLE unseen RENAME TO findings");
    assert_taken_over(database, &late);
}

fn a_database_of_an_unknown_layout_is_refused_unharmed(database: TestDatabase) {
    restore(&database, layout_7);
    for layout in [6, 13] {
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
    restore(&database, layout_7);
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
    let late = restore(&database, layout_7);
    database.execute("CREATE TABLE closed_leases (id BIGINT PRIMARY KEY)");
    assert_taken_over(database, &late);
}

fn a_campaign_whose_symptoms_were_merged_is_not_complete(database: TestDatabase) {
    restore(&database, layout_7);
    let merged = "'stale read', 'too many ways of failing to tell apart'";
    database.execute(&format!(
        r#"UPDATE failure_types SET failure_type = replace(failure_type, {merged}),
               example = replace(example, {merged}) WHERE campaign IN (1, 3);
           UPDATE progress SET state = replace(state, '"complete"', '"cancelled"') WHERE campaign = 3"#
    ));
    let mut farm = Farm::on(database);
    let endings = |farm: &Farm| [1, 2, 3].map(|id| farm.status(FarmId(id)).ending);
    let expected = [Ending::TooManyFailures, Ending::Complete, Ending::Cancelled].map(Some);
    assert_eq!(endings(&farm), expected);
    let mut workers = fake_workers(2, sevenths);
    (0..5).for_each(|_| farm.round(&mut workers));
    assert_eq!(endings(&farm), expected);
}
