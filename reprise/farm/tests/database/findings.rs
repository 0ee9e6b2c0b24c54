//! From failures to findings.

use crate::farm::*;
use reprise_campaign::recheck::{AcceptedFix, Occurrence, Passes, occurrence_name};
use reprise_campaign::{Finding, IgnoredFinding, Label, RecheckTask};
use reprise_driver::triage::{FailureType, FindingId};
use reprise_farm::api::{Ending, FarmId, Task};
use reprise_farm::database::{Grouper, Settings};
use reprise_farm::fixtures::{FakeWorker, TestDatabase, fake, on_both_databases};
use reprise_plan::{FailureKind, IgnoredSymptom, Seed};
use std::time::Duration;

on_both_databases!(
    a_finding_is_seen_at_once_then_shrunk_confirmed_elsewhere_and_drawn,
    a_finding_ends_with_the_plan_of_its_lowest_seed_although_that_was_reported_last,
    findings_are_new_then_known_then_not_reproduced,
    failures_that_outlive_a_fix_are_shrunk_as_a_new_finding,
    a_colleagues_hunt_neither_ends_a_findings_rechecks_nor_makes_it_gone,
    a_hunt_of_another_package_does_not_recheck_a_finding,
    a_finding_is_not_gone_by_a_recheck_that_came_before_some_of_its_failures,
    rechecks_spend_neither_the_budget_nor_the_time,
    closed_findings_do_not_crowd_out_an_open_one,
    an_ignored_finding_is_counted_and_does_not_end_a_search_for_the_first_failure,
    an_unsupported_run_does_not_end_a_search_for_the_first_bug,
    machines_that_disagree_make_a_finding,
    another_coordinator_takes_over_the_grouping,
    a_rare_bug_among_many_failures_is_shrunk_and_a_failure_costs_under_200_bytes,
    each_of_thousands_of_symptoms_is_a_finding,
    what_the_profile_ignores_does_not_count_towards_the_limit_on_failures,
    the_canary_tells_whether_failures_get_through,
    rows_that_cannot_be_grouped_cost_only_their_own_campaign,
);

fn a_finding_is_seen_at_once_then_shrunk_confirmed_elsewhere_and_drawn(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let id = farm.submit("ann", "0..30");
    let mut workers = fake_workers(3, sevenths);
    (0..2).for_each(|_| farm.round(&mut workers));
    assert!(!farm.db.results(id).unwrap().findings[0].finding.shrunk);

    farm.finish(id, &mut workers);
    (0..3).for_each(|_| farm.round(&mut workers));
    let [view] = &farm.db.results(id).unwrap().findings[..] else { panic!("not one") };
    let confirmation = view.confirmation.as_ref().unwrap();
    assert!(view.finding.shrunk && view.finding.replayed && view.has_diagram);
    assert!(confirmation.same && confirmation.first != confirmation.second);
    let page = farm.db.diagram(id, &view.finding.id).unwrap();
    assert_eq!(page, Some(format!("<p>{}", view.finding.id)));
    assert_eq!(farm.db.export(id).unwrap().findings[0].1, [0, 7, 14, 21, 28].map(Seed));
}

fn a_finding_ends_with_the_plan_of_its_lowest_seed_although_that_was_reported_last(
    database: TestDatabase,
) {
    let mut farm = Farm::on(database);
    let id = farm.submit("ann", "0..100");
    let mut workers = fake_workers(3, sevenths);
    farm.talk(&mut workers[0]);
    let finding = |farm: &Farm| farm.db.results(id).unwrap().findings.remove(0).finding;

    // The first worker sits on seed 0, and that keeps nobody waiting for a shrunk plan.
    (0..20).for_each(|_| farm.round(&mut workers[1..]));
    assert!(finding(&farm).shrunk && finding(&farm).example_seed > Seed(0));

    // The coordinator is replaced while seed 0 is being shrunk.
    let is_shrinking = |worker: &FakeWorker| matches!(worker.task(), Some(Task::Shrink(Seed(0))));
    while !workers.iter().any(is_shrinking) {
        assert!(!farm.status(id).finished, "seed 0 was never shrunk");
        farm.round(&mut workers);
    }
    farm.grouper = Grouper::new(farm.db.clone());
    farm.pass(Duration::from_secs(10));
    farm.grouper.step().unwrap();

    farm.finish(id, &mut workers);
    (0..3).for_each(|_| farm.round(&mut workers));
    let [view] = &farm.db.results(id).unwrap().findings[..] else { panic!("not one") };
    assert_eq!((view.finding.example_seed, view.finding.seeds), (Seed(0), 15));
    assert!(view.finding.shrunk && view.has_diagram && view.confirmation.is_some());
}

#[test]
fn an_example_that_is_not_shrunk_is_the_lowest_seed() {
    let mut farm = Farm::on(TestDatabase::sqlite());
    let id = farm.submit_with("ann", "0..100", |it| it.goal.shrink = false);
    let mut workers = fake_workers(3, sevenths);
    farm.talk(&mut workers[0]);
    (0..20).for_each(|_| farm.round(&mut workers[1..]));
    farm.finish(id, &mut workers);
    let finding = farm.db.results(id).unwrap().findings.remove(0).finding;
    assert_eq!((finding.example_seed, finding.plan), (Seed(0), fake::plan(Seed(0))));
}

fn findings_are_new_then_known_then_not_reproduced(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let mut workers = fake_workers(2, sevenths);
    let mut hunt = |build, symptom| {
        workers.iter_mut().for_each(|worker| worker.symptom = symptom);
        let id = farm.submit_with("ann", "0..10", |it| {
            (it.build_id, it.goal.recheck) = (fake::build(build).0, true);
        });
        farm.finish(id, &mut workers);
        let findings = farm.db.results(id).unwrap().findings;
        let labels: Vec<_> = findings.into_iter().map(|it| (it.finding.id, it.label)).collect();
        (labels, farm.db.overview().unwrap().findings[0].label)
    };
    let (labels, overall) = hunt("old", sevenths);
    let name = labels[0].0.clone();
    assert_eq!((labels.len(), labels[0].1, overall), (1, Label::New, Label::New));
    assert_eq!(hunt("old", sevenths), (vec![(name.clone(), Label::Known)], Label::Known));
    assert_eq!(hunt("edited", sevenths), (vec![(name.clone(), Label::Known)], Label::Known));
    assert_eq!(hunt("new", never), (vec![(name, Label::NotReproduced)], Label::Known));
}

fn failures_that_outlive_a_fix_are_shrunk_as_a_new_finding(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let failing = farm.submit("ann", "0..32");
    farm.finish(failing, &mut fake_workers(2, |_| Some("stale".into())));
    let fixed = farm.submit_with("ann", "100..110", |it| {
        (it.build_id, it.goal.recheck) = (fake::build("new").0, true);
    });
    farm.finish(fixed, &mut fake_workers(2, |seed| (seed.0 == 31).then(|| "stale".into())));

    let results = farm.db.results(fixed).unwrap();
    let [new, _] = &results.findings[..] else { panic!("not two") };
    assert_eq!((new.label, results.rechecks[0].label()), (Label::New, Label::NotReproduced));
    assert!(farm.db.overview().unwrap().findings.iter().all(|it| it.label != Label::Gone));
    assert!(new.finding.shrunk && new.finding.example_seed == Seed(31));
    let told = results.rechecks[0].describe([&new.finding].into_iter());
    let expected = format!("31 passed; 1 failed as the new finding {}", new.finding.id);
    assert!(told.ends_with(&expected), "{told}");
}

/// Runs a hunt with rechecks. Gives the labels in its results, and the first in the farm's list.
fn hunt_for(
    farm: &mut Farm,
    owner: &str,
    build: &str,
    symptom: fn(Seed) -> Option<String>,
) -> (Vec<Label>, Label) {
    let id = farm.submit_with(owner, "1..3", |it| {
        (it.build_id, it.goal.recheck) = (fake::build(build).0, true);
    });
    farm.finish(id, &mut fake_workers(2, symptom));
    let labels = farm.db.results(id).unwrap().findings.into_iter().map(|it| it.label).collect();
    (labels, farm.db.overview().unwrap().findings[0].label)
}

/// The rechecks of a state directory that has copied this campaign, and has verified every fix.
pub fn verified_tasks(farm: &Farm, campaign: FarmId) -> Vec<RecheckTask> {
    let copy = farm.db.export(campaign).unwrap();
    let task = |(finding, _): (Finding, _)| {
        let build_id = copy.build_id.clone();
        let name = occurrence_name(&farm.status(campaign).name(), &finding.id);
        let history = [Occurrence { campaign, name, build_id, profile: None, finding }];
        let mut task = RecheckTask::of(&history).unwrap();
        task.close(AcceptedFix { build: fake::build("new").0, passes: Passes::of(&history) });
        task
    };
    copy.findings.into_iter().map(task).collect()
}

fn submit_after_verifying(farm: &Farm, owner: &str, campaign: FarmId) -> FarmId {
    farm.submit_with(owner, "1..3", |it| {
        (it.build_id, it.goal.recheck) = (fake::build("new").0, true);
        it.rechecks = verified_tasks(farm, campaign);
    })
}

fn overall_label(farm: &Farm) -> Label {
    farm.db.overview().unwrap().findings[0].label
}

fn closed_findings_do_not_crowd_out_an_open_one(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let old = farm.submit_with("ann", "0..70", |it| it.goal.shrink = false);
    farm.finish(old, &mut fake_workers(4, |seed| Some(format!("bug {seed}"))));
    let mut closed = verified_tasks(&farm, old);
    closed.sort_by_key(|it| it.finding.id.clone());
    let open = closed.pop().unwrap().finding.id;
    // The second hunt is from an empty state directory.
    for submitted in [closed, Vec::new()] {
        let id = farm.submit_with("ann", "0..1", |it| {
            (it.build_id, it.goal.recheck) = (fake::build("new").0, true);
            it.rechecks = submitted.clone();
        });
        farm.finish(id, &mut fake_workers(8, never));
        let rechecks = farm.db.export(id).unwrap().rechecks;
        assert!(rechecks.iter().any(|it| it.id == open && it.rerun == 1), "{id}");
    }
}

fn a_finding_is_not_gone_by_a_recheck_that_came_before_some_of_its_failures(
    database: TestDatabase,
) {
    let mut farm = Farm::on(database);
    let long = farm.submit("ann", "0..100");
    let mut workers = fake_workers(3, sevenths);
    // The first worker sits on the lowest seeds.
    farm.talk(&mut workers[0]);
    (0..20).for_each(|_| farm.round(&mut workers[1..]));
    workers[1..].iter_mut().for_each(|worker| worker.symptom = never);
    let early = submit_after_verifying(&farm, "ann", long);
    farm.finish(early, &mut workers[1..]);

    workers.iter_mut().for_each(|worker| worker.symptom = sevenths);
    farm.finish(long, &mut workers);
    (0..5).for_each(|_| farm.round(&mut workers));
    assert_eq!(farm.db.results(long).unwrap().findings[0].finding.seeds, 15);
    assert_ne!(farm.db.overview().unwrap().findings[0].label, Label::Gone);
    farm.finish(submit_after_verifying(&farm, "ann", long), &mut fake_workers(2, never));
    assert_eq!(overall_label(&farm), Label::Gone);
}

fn a_hunt_of_another_package_does_not_recheck_a_finding(database: TestDatabase) {
    let (mut farm, mut workers) = (Farm::on(database), fake_workers(2, sevenths));
    let mut hunt = |package: &str, build: &str, symptom| {
        workers.iter_mut().for_each(|worker| worker.symptom = symptom);
        let id = farm.submit_with("ann", "0..10", |it| {
            (it.build_id, it.goal.recheck) = (fake::build(build).0, true);
            it.catalog.package = Some(package.into());
        });
        farm.finish(id, &mut workers);
        (farm.db.results(id).unwrap().rechecks.len(), farm.db.overview().unwrap().findings[0].label)
    };
    assert_eq!(hunt("store", "old", sevenths), (0, Label::New));
    assert_eq!(hunt("cache", "edited", never), (0, Label::New));
    assert_eq!(hunt("store", "new", never), (1, Label::New));
}

fn a_colleagues_hunt_neither_ends_a_findings_rechecks_nor_makes_it_gone(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let first = farm.submit("ann", "0..10");
    farm.finish(first, &mut fake_workers(2, sevenths));
    let close = |farm: &mut Farm, owner| {
        farm.finish(submit_after_verifying(farm, owner, first), &mut fake_workers(2, never));
        overall_label(farm)
    };
    assert_eq!(close(&mut farm, "bob"), Label::New);
    assert_eq!(hunt_for(&mut farm, "ann", "new", never), (vec![Label::NotReproduced], Label::New));

    // What its owner closes stays closed, in an empty state directory too, until the bug is back.
    assert_eq!(close(&mut farm, "ann"), Label::Gone);
    assert_eq!(hunt_for(&mut farm, "ann", "new", never), (vec![], Label::Gone));
    assert_eq!(hunt_for(&mut farm, "ann", "edited", sevenths), (vec![Label::Known], Label::Known));
    assert_eq!(close(&mut farm, "ann"), Label::Known, "verify has not seen that it is back");
}

fn rechecks_spend_neither_the_budget_nor_the_time(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let mut workers = fake_workers(1, sevenths);
    farm.finish(farm.submit("ann", "0..10"), &mut workers);
    let (limit, long) = (Some(Duration::from_secs(500)), Duration::from_secs(1000));
    let id = farm.submit_with("ann", "0..20", |it| {
        (it.build_id, it.goal.recheck) = (fake::build("edited").0, true);
        (it.goal.budget, it.goal.time_limit) = (limit, limit);
    });
    while !matches!(workers[0].task(), Some(Task::Recheck(_))) {
        farm.round(&mut workers);
    }
    farm.pass(long);
    workers[0].work(u64::MAX);
    workers[0].outbox[0].batch.tally.totals.cpu = long;
    assert_eq!(farm.finish(id, &mut workers).seeds_checked, 20);
}

fn an_ignored_finding_is_counted_and_does_not_end_a_search_for_the_first_failure(
    database: TestDatabase,
) {
    let mut farm = Farm::on(database);
    let id = farm.submit_with("ann", "0..100000", |it| {
        let failure_type = FailureType::of(&fake::failure("common"));
        it.goal.first = true;
        it.goal.ignore = vec![IgnoredFinding::by_symptom(FindingId("F-1".into()), failure_type)];
    });
    let symptom = |seed: Seed| Some(if seed.0 == 300 { "rare" } else { "common" }.into());
    let status = farm.finish(id, &mut fake_workers(2, symptom));
    assert!(status.seeds_checked < 100_000 && status.seeds_failed == status.seeds_checked);
    let findings = farm.db.results(id).unwrap().findings;
    let listed =
        findings.iter().map(|it| (it.finding.seeds, it.finding.ignored, it.finding.shrunk));
    assert_eq!(Vec::from_iter(listed), [(1, false, true), (status.seeds_failed - 1, true, false)]);
}

fn an_unsupported_run_does_not_end_a_search_for_the_first_bug(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let id = farm.submit_with("ann", "0..100000", |it| it.goal.first = true);
    let symptom = |seed: Seed| Some(if seed.0 == 300 { "rare" } else { "unsupported" }.into());
    assert!(farm.finish(id, &mut fake_workers(2, symptom)).seeds_checked < 100_000);
    let findings = farm.db.results(id).unwrap().findings;
    let listed = findings.iter().map(|it| (it.finding.failure.kind, it.finding.shrunk));
    let expected = [(FailureKind::Violation, true), (FailureKind::Unsupported, false)];
    assert_eq!(Vec::from_iter(listed), expected);
}

fn machines_that_disagree_make_a_finding(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let id = farm.submit("ann", "0..10");
    let mut workers = fake_workers(2, never);
    workers[1].hash_offset = 1;
    let status = farm.finish(id, &mut workers);
    assert_eq!((status.seeds_checked, status.seeds_failed), (10, 1));
    let failure = &farm.db.results(id).unwrap().findings[0].finding.failure;
    assert_eq!(failure.kind, FailureKind::Nondeterminism);
    assert!(failure.summary.contains("machine-0") && failure.summary.contains("machine-1"));
    assert_eq!(failure.events, [7], "each machine took its turn, and they found the event");
    assert_eq!(failure.evidence.last().unwrap(), "other side: that");
}

fn another_coordinator_takes_over_the_grouping(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let id = farm.submit("ann", "0..50");
    let mut workers = fake_workers(2, sevenths);
    while !workers.iter().any(|worker| matches!(worker.task(), Some(Task::Shrink(_)))) {
        farm.round(&mut workers);
    }
    let mut first = std::mem::replace(&mut farm.grouper, Grouper::new(farm.db.clone()));
    farm.pass(Duration::from_secs(10));
    farm.grouper.step().unwrap();
    first.step().unwrap();
    assert_eq!(farm.status(id).shrinking, 1, "the seed under way is not shrunk again");

    let status = farm.finish(id, &mut workers);
    assert_eq!((status.findings, status.findings_shrunk), (1, 1));
    assert_eq!(farm.db.results(id).unwrap().findings[0].finding.seeds, 8);
}

fn a_rare_bug_among_many_failures_is_shrunk_and_a_failure_costs_under_200_bytes(
    database: TestDatabase,
) {
    let mut farm = Farm::on(database);
    let before = farm.database.bytes();
    let id = farm.submit("ann", "0..50000");
    let mut workers =
        fake_workers(40, |seed| Some(if seed.0 == 31_337 { "rare" } else { "common" }.into()));
    workers.iter_mut().for_each(|worker| worker.seed_time = Duration::from_millis(50));
    while !farm.status(id).finished {
        farm.round(&mut workers);
        farm.pass(Duration::from_secs(4));
        farm.db.tidy().unwrap();
    }
    assert_eq!(farm.db.audit(id).unwrap().problems, [""; 0]);
    let findings = farm.db.results(id).unwrap().findings;
    let sizes: Vec<_> = findings.iter().map(|it| (it.finding.seeds, it.finding.shrunk)).collect();
    assert_eq!(sizes, [(49_999, true), (1, true)]);
    let each = (farm.database.bytes() - before) / 50_000;
    assert!(each < 200, "{each} bytes a seed");
}

fn each_of_thousands_of_symptoms_is_a_finding(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let id = farm.submit_with("ann", "0..2300", |it| it.goal.shrink = false);
    let mut workers = fake_workers(8, |seed| Some(format!("<b>\0{}", seed.0 % 2200)));
    workers.iter_mut().for_each(|worker| worker.seed_time = Duration::from_millis(50));
    let status = farm.finish(id, &mut workers);
    assert_eq!((status.seeds_failed, status.failure_types, status.findings), (2300, 2200, 2200));
    let findings = farm.db.export(id).unwrap().findings;
    assert_eq!(findings.len(), 2200);
    for (finding, seeds) in findings {
        assert!(
            seeds.iter().all(|&it| (workers[0].symptom)(it).unwrap() == finding.failure.symptom)
        );
    }
}

fn what_the_profile_ignores_does_not_count_towards_the_limit_on_failures(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let id = farm.submit_with("ann", "0..10", |it| {
        let (property, symptom) = ("safety".into(), "common".into());
        it.goal.ignored_by_profile = vec![IgnoredSymptom { property, symptom }];
    });
    let symptom = |seed: Seed| Some(if seed.0 == 3 { "rare" } else { "common" }.into());
    farm.finish(id, &mut fake_workers(2, symptom));
    let progress = farm.database.text("SELECT state FROM progress");
    assert!(progress.contains(r#""seeds_failed":10,"seeds_ignored":9,"#), "{progress}");
}

fn the_canary_tells_whether_failures_get_through(database: TestDatabase) {
    let every = Duration::from_secs(1000);
    let mut farm =
        Farm::with(database, Settings { canary_every: Some(every), ..Settings::default() });
    let id = farm.submit("ann", "0..5");
    let mut workers = fake_workers(2, never);
    farm.finish(id, &mut workers);
    farm.finish(FarmId(2), &mut workers);
    farm.db.sweep().unwrap();
    let overview = farm.db.overview().unwrap();
    assert!(overview.canary.unwrap().healthy);
    assert_eq!(
        (overview.campaigns.len(), overview.findings.len(), overview.seeds_failed),
        (1, 0, 0)
    );

    // A worker that calls every seed a pass.
    farm.pass(every);
    farm.talk(&mut workers[0]);
    workers[0].leases[0].0.limits = Default::default();
    farm.finish(FarmId(3), &mut workers);
    farm.db.sweep().unwrap();
    assert!(!farm.db.overview().unwrap().canary.unwrap().healthy);
}

fn rows_that_cannot_be_grouped_cost_only_their_own_campaign(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let (bad, mut workers) = (farm.submit("ann", "0..1"), fake_workers(1, sevenths));
    farm.talk(&mut workers[0]);
    workers[0].work(1);
    farm.talk(&mut workers[0]);
    farm.database.execute("UPDATE failures SET failure_type = 99");
    (0..5).for_each(|_| drop(farm.grouper.step()));
    let status = farm.status(bad);
    assert!(status.finished && matches!(status.ending, Some(Ending::Broken(_))), "{status:?}");
    assert_eq!(farm.failing(bad), [0]);

    let good = farm.submit("bob", "0..10");
    assert_eq!(farm.finish(good, &mut workers).findings, 1);
}

/// The grouper is held up at its first read of `findings`, after it has taken its snapshot.
#[test]
fn a_failure_that_comes_while_the_final_findings_are_being_made_is_in_a_finding() {
    let mut farm = Farm::on(TestDatabase::postgres());
    let (id, mut worker) = (farm.submit("ann", "0..5"), FakeWorker::new("finder", sevenths));
    farm.talk(&mut worker);
    worker.work(1);
    farm.db.cancel(&user("ann"), id).unwrap();
    let (TestDatabase::Postgres(server), grouper) = (&farm.database, &mut farm.grouper) else {
        unreachable!()
    };
    let locks = "SELECT count(*) FROM pg_locks WHERE relation = 'findings'::regclass AND";
    std::thread::scope(|scope| {
        scope.spawn(|| {
            server.sql(
                "DO $$ BEGIN LOCK TABLE findings;
                 WHILE NOT EXISTS (SELECT 1 FROM failures) LOOP PERFORM pg_sleep(0.01); END LOOP;
                 END $$",
            )
        });
        server.until(&format!("{locks} granted AND mode = 'AccessExclusiveLock'"), "1");
        scope.spawn(|| while grouper.step().is_err() {});
        server.until(&format!("SELECT ({locks} NOT granted) > 0"), "t");
        farm.db.exchange(&[&worker.exchange()]).unwrap();
    });
    assert_eq!(farm.finish(id, &mut []).findings, 1);
}
