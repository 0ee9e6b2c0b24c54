//! A hunt from an empty state directory runs every open finding of its owner's, or does not pass.

use crate::farm::*;
use reprise_campaign::{Label, Recheck, RecheckTask};
use reprise_driver::triage::FindingId;
use reprise_farm::api::{Commit, FarmId, Source, Submission, Task};
use reprise_farm::database::Settings;
use reprise_farm::fixtures::{FakeWorker, TestDatabase, fake, on_both_databases};
use reprise_plan::Seed;
use std::time::Duration;

on_both_databases!(
    every_hunt_rechecks_every_open_finding,
    a_hunt_that_has_its_first_bug_makes_only_the_rechecks_that_may_name_it,
    a_hunt_passes_with_over_a_thousand_open_findings_once_it_has_run_them_all,
    a_hunt_waits_for_its_postponed_rechecks_and_one_of_them_can_fail_it,
    a_postponed_recheck_is_made_although_its_finding_has_been_renamed,
    a_hunt_does_not_pass_if_the_finding_of_a_postponed_recheck_is_missing,
    the_findings_of_another_branch_are_all_rechecked,
    an_operator_may_leave_out_the_old_findings_of_other_branches,
    the_findings_of_a_branch_leave_room_for_those_of_one_that_was_squashed_into_it,
    a_submission_with_all_the_rechecks_that_it_may_have_gets_the_farms_too,
);

const OPEN: usize = 70;

fn hunt(farm: &Farm, build: &str, edit: impl Fn(&mut Submission)) -> FarmId {
    farm.submit_with("ann", "100..101", |it| {
        (it.build_id, it.goal.recheck) = (fake::build(build).0, true);
        edit(it);
    })
}

fn source(branch: &str, id: &str, parents: &[&str]) -> Option<Source> {
    let (branch, commit) = (branch.into(), Commit { time: 0, id: id.into() });
    let parents = [(id.into(), parents.iter().map(|&it| it.into()).collect())].into();
    Some(Source {
        branch,
        commit,
        is_modified: false,
        is_standing: false,
        is_reset: false,
        tip: None,
        tip_at: 0,
        parents,
        repositories: Vec::new(),
        description: String::new(),
    })
}

fn with_open_findings(database: TestDatabase) -> (Farm, Vec<FakeWorker>) {
    let mut farm = Farm::on(database);
    let mut workers = fake_workers(16, |seed| Some(format!("symptom {seed}")));
    let id = farm.submit_with("ann", &format!("0..{OPEN}"), |it| it.goal.shrink = false);
    farm.finish(id, &mut workers);
    workers.iter_mut().for_each(|it| it.symptom = never);
    (farm, workers)
}

fn every_hunt_rechecks_every_open_finding(database: TestDatabase) {
    let (mut farm, mut workers) = with_open_findings(database);
    let made = ["edited", "new"].map(|build| {
        let id = hunt(&farm, build, |_| {});
        farm.finish(id, &mut workers);
        farm.db.export(id).unwrap().rechecks.iter().filter(|it| it.error.is_none()).count()
    });
    assert_eq!(made, [OPEN; 2]);
}

fn a_hunt_that_has_its_first_bug_makes_only_the_rechecks_that_may_name_it(database: TestDatabase) {
    let (mut farm, mut workers) = with_open_findings(database);
    (0..20).for_each(|_| farm.round(&mut workers));
    let mut outcome = |build, symptom: fn(Seed) -> Option<String>| {
        let id = hunt(&farm, build, |it| (it.goal.first, it.goal.shrink) = (true, false));
        workers.iter_mut().for_each(|it| it.symptom = symptom);
        let findings = farm.finish(id, &mut workers[..2]).findings;
        let export = farm.db.export(id).unwrap();
        assert!(
            export.rechecks.len() >= OPEN && export.rechecks.iter().any(|it| it.error.is_none())
        );
        let known = export.findings.iter().filter(|it| it.0.label == Label::Known).count();
        (findings, known, export.rechecks.iter().filter(|it| it.error.is_some()).count())
    };
    let old_bug =
        outcome("edited", |seed| [33, 100].contains(&seed.0).then(|| "symptom 33".into()));
    assert!(matches!(old_bug, (1, 1, 60..)), "{old_bug:?}");
    let only_in_rechecks = outcome("new", |seed| (seed.0 != 100).then(|| "hang".into()));
    assert!(matches!(only_in_rechecks, (1, _, 60..)), "{only_in_rechecks:?}");
    assert_eq!(outcome("new", never), (0, 0, 0));
}

fn the_findings_of_another_branch_are_all_rechecked(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let id = farm.submit_with("ann", &format!("0..{OPEN}"), |it| {
        (it.goal.shrink, it.source) = (false, source("topic", "aaaaaaa", &[]));
    });
    farm.finish(id, &mut fake_workers(16, |seed| Some(format!("symptom {seed}"))));
    for source in [
        source("main", "bbbbbbb", &[]),
        source("main", "ccccccc", &["aaaaaaa"]),
        source("topic", "ddddddd", &[]),
        None,
    ] {
        let id = hunt(&farm, "edited", |it| it.source = source.clone());
        farm.finish(id, &mut fake_workers(16, never));
        assert_eq!(farm.db.export(id).unwrap().rechecks.len(), OPEN, "{source:?}");
    }
}

fn an_operator_may_leave_out_the_old_findings_of_other_branches(database: TestDatabase) {
    let day = Duration::from_secs(24 * 3600);
    let settings = Settings { canary_every: None, branch_life: Some(day), ..Settings::default() };
    let (mut farm, mut workers) = (Farm::with(database, settings), fake_workers(1, sevenths));
    let id = farm.submit_with("ann", "0..1", |it| it.source = source("topic", "aaaaaaa", &[]));
    farm.finish(id, &mut workers);
    workers[0].symptom = never;
    for (days, ancestors, count) in [(0, &[][..], 1), (2, &[], 0), (0, &["aaaaaaa"], 1)] {
        farm.pass(days * day);
        let id = hunt(&farm, "edited", |it| it.source = source("main", "bbbbbbb", ancestors));
        farm.finish(id, &mut workers);
        assert_eq!(farm.db.export(id).unwrap().rechecks.len(), count);
    }
}

fn the_findings_of_a_branch_leave_room_for_those_of_one_that_was_squashed_into_it(
    database: TestDatabase,
) {
    let (mut farm, _) = with_open_findings(database);
    let mut workers = fake_workers(16, |seed| (seed.0 == 77).then(|| "merged".into()));
    let id = farm.submit_with("ann", "77..78", |it| it.source = source("topic", "aaaaaaa", &[]));
    farm.finish(id, &mut workers);
    let id = hunt(&farm, "edited", |it| it.source = source("main", "bbbbbbb", &[]));
    farm.finish(id, &mut workers);
    let rechecks = farm.db.export(id).unwrap().rechecks;
    assert_eq!(rechecks.iter().filter(|it| it.reproduced_as.is_some()).count(), 1);
}

fn a_submission_with_all_the_rechecks_that_it_may_have_gets_the_farms_too(database: TestDatabase) {
    let (mut farm, mut workers) = with_open_findings(database);
    farm.finish(hunt(&farm, "edited", |_| {}), &mut workers);
    let second = hunt(&farm, "edited", |_| {});
    let task = (0..100).find_map(|_| {
        farm.round(&mut workers);
        workers.iter().find_map(|it| match it.task() {
            Some(Task::Recheck(task)) => Some(RecheckTask::clone(task)),
            _ => None,
        })
    });
    farm.finish(second, &mut workers);

    let mut submitted = vec![task.unwrap(); 1001];
    for (number, task) in submitted.iter_mut().enumerate() {
        task.finding.id = FindingId(format!("F-{number:06x}"));
    }
    let too_many = Submission { rechecks: submitted.clone(), ..fake::submission("new", "0..1") };
    assert!(too_many.check().unwrap_err().contains("1000 earlier findings"));

    let id = hunt(&farm, "new", |it| it.rechecks = submitted[1..].to_vec());
    farm.finish(id, &mut fake_workers(256, never));
    assert_eq!(rechecks(&farm, id, |it| it.error.is_none()), 1000 + OPEN);
}

fn rechecks(farm: &Farm, id: FarmId, counts: fn(&Recheck) -> bool) -> usize {
    farm.db.export(id).unwrap().rechecks.into_iter().filter(counts).count()
}

fn a_hunt_passes_with_over_a_thousand_open_findings_once_it_has_run_them_all(
    database: TestDatabase,
) {
    let (mut farm, _) = with_open_findings(database);
    farm.database.execute(
        "WITH RECURSIVE copies (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM copies WHERE n < 15)
         INSERT INTO findings SELECT campaign, id || n, place, system, replace(summary, id, id || n),
             failure_type, seed, replace(finding, id, id || n), members FROM findings, copies",
    );
    let id = hunt(&farm, "edited", |_| {});
    assert_eq!(
        farm.database.text("SELECT CAST(count(*) AS TEXT) FROM jobs WHERE campaign = 2"),
        "64"
    );
    assert!(farm.finish(id, &mut fake_workers(64, never)).passed);
    assert_eq!(rechecks(&farm, id, |it| it.error.is_none()), 16 * OPEN);
}

fn a_hunt_waits_for_its_postponed_rechecks_and_one_of_them_can_fail_it(database: TestDatabase) {
    let (mut farm, mut workers) = with_open_findings(database);
    let [cancelled, id] = ["edited", "new"].map(|build| hunt(&farm, build, |_| {}));
    for _ in 0..30 {
        workers.iter_mut().for_each(|it| it.work(u64::MAX));
        farm.talk_to_all(&mut workers);
        farm.grouper.step().unwrap();
    }
    assert_eq!(rechecks(&farm, id, |it| it.error.is_none()), 64);
    assert!(farm.status(id).seeds_checked == 1 && !farm.status(id).finished);

    farm.db.cancel(&user("ann"), cancelled).unwrap();
    std::thread::scope(|scope| {
        let db = &farm.db;
        (0..3).for_each(|_| _ = scope.spawn(|| db.queue_rechecks().unwrap()));
    });
    assert_eq!(farm.database.text("SELECT CAST(count(*) AS TEXT) FROM jobs"), "6");
    workers.iter_mut().for_each(|it| it.symptom = |_| Some("still there".into()));
    let status = farm.finish(id, &mut workers);
    assert!(status.findings > 0 && !status.passed);
    assert_eq!(rechecks(&farm, id, |it| !it.remaining.is_empty()), OPEN - 64);
    assert!(!farm.finish(cancelled, &mut workers).passed);
}

/// A running campaign lists a failure under a new name, until its recheck recognises the finding.
fn a_postponed_recheck_is_made_although_its_finding_has_been_renamed(database: TestDatabase) {
    const STILL_FAILS: Seed = Seed(200);
    let (mut farm, _) = with_open_findings(database);
    let running = hunt(&farm, "edited", |it| it.goal.seeds = "200..270".parse().unwrap());
    let mut workers = fake_workers(128, |seed| Some(format!("symptom {}", seed.0 % 100)));
    let is_rechecking = |it: &FakeWorker| matches!(it.task(), Some(Task::Recheck(_)));
    for _ in 0..10 {
        workers.iter_mut().filter(|it| !is_rechecking(it)).for_each(|it| it.work(u64::MAX));
        farm.talk_to_all(&mut workers);
        farm.db.queue_rechecks().unwrap();
    }
    assert_eq!(workers.iter().filter(|it| is_rechecking(it)).count(), OPEN);
    let name = |farm: &mut Farm| {
        farm.grouper.step().unwrap();
        let findings = farm.db.export(running).unwrap().findings;
        findings.into_iter().find(|it| it.1 == [STILL_FAILS]).unwrap().0.id
    };
    let (first_name, id) = (name(&mut farm), hunt(&farm, "new", |_| {}));
    assert!(farm.db.export(id).unwrap().rechecks.iter().any(|it| it.id == first_name));

    workers.iter_mut().for_each(|it| it.work(u64::MAX));
    farm.talk_to_all(&mut workers);
    assert_ne!(name(&mut farm), first_name);
    farm.db.cancel(&user("ann"), running).unwrap();
    workers.iter_mut().for_each(|worker| {
        farm.talk(worker);
        worker.symptom = |seed| (seed == STILL_FAILS).then(|| "symptom 0".into());
    });
    let status = farm.finish(id, &mut workers);
    assert_eq!((status.passed, status.findings), (false, 1));
    assert_eq!(rechecks(&farm, id, |it| it.error.is_none()), 2 * OPEN);
}

fn a_hunt_does_not_pass_if_the_finding_of_a_postponed_recheck_is_missing(database: TestDatabase) {
    let (mut farm, mut workers) = with_open_findings(database);
    let id = hunt(&farm, "edited", |_| {});
    farm.database.execute("DELETE FROM findings WHERE id = (SELECT min(finding) FROM rechecks)");
    assert!(!farm.finish(id, &mut workers).passed);
    assert_eq!(rechecks(&farm, id, |it| it.error.is_some()), 1);
}

/// A long list is written a page at a time, and a new finding may push an old one onto the next page.
#[test]
fn a_finding_that_moves_to_another_page_is_on_record_throughout() {
    let mut farm = Farm::on(TestDatabase::sqlite());
    farm.database.execute(
        "CREATE TABLE deleted (id TEXT);
         CREATE TRIGGER noting AFTER DELETE ON findings BEGIN INSERT INTO deleted VALUES (old.id); END",
    );
    let id = farm.submit_with("ann", "0..1200", |it| it.goal.shrink = false);
    let mut workers = fake_workers(1, |seed| Some(format!("symptom {:04}", 1200 - seed.0)));
    while farm.status(id).seeds_checked < 600 {
        workers[0].work(100);
        farm.talk(&mut workers[0]);
    }
    farm.grouper.step().unwrap();
    assert!((501..1200).contains(&farm.status(id).findings));
    assert_eq!(farm.finish(id, &mut workers).findings, 1200);
    assert_eq!(farm.database.text("SELECT CAST(count(*) AS TEXT) FROM deleted"), "0");
}
