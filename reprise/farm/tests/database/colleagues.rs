//! No user's findings can spoil another's rechecks.

use crate::farm::*;
use reprise_campaign::guided::failure_id;
use reprise_campaign::{Batch, Mode, Profile, RecheckTask};
use reprise_farm::api::{End, Exchange, FarmId, Piece, Task};
use reprise_farm::fixtures::{FakeWorker, TestDatabase, fake, on_both_databases};
use reprise_plan::{Plan, Seed};
use std::time::Duration;

on_both_databases!(
    a_colleagues_plan_and_profile_do_not_replace_those_of_a_users_own_finding,
    a_colleagues_recheck_does_not_stand_for_a_users_own,
    a_flood_of_a_colleagues_findings_does_not_crowd_out_a_users_own,
    a_recheck_that_is_given_up_counts_only_against_those_who_have_had_the_finding,
    a_deeply_nested_plan_is_refused_and_one_on_record_is_not_sent,
    a_sample_has_room_for_only_one_large_plan,
    a_reply_carries_only_so_many_large_rechecks_and_the_next_has_the_rest,
);

fn submit(farm: &Farm, owner: &str, build: &str, seeds: &str) -> FarmId {
    farm.submit_with(owner, seeds, |it| {
        (it.build_id, it.goal.recheck, it.goal.shrink) = (fake::build(build).0, true, false);
    })
}

/// Finishes a campaign in which nothing fails, and gives its rechecks as a worker reads them.
fn tasks(farm: &mut Farm, id: FarmId) -> Vec<RecheckTask> {
    let (mut worker, mut tasks) = (FakeWorker::new("reader", never), Vec::new());
    while !farm.status(id).finished {
        let reply = serde_json::to_string(&farm.hear(&worker)).unwrap();
        worker.apply(serde_json::from_str(&reply).unwrap());
        if let Some(Task::Recheck(task)) = worker.task() {
            tasks.push(RecheckTask::clone(task));
        }
        worker.work(u64::MAX);
        farm.pass(Duration::from_secs(40));
        farm.grouper.step().unwrap();
    }
    tasks
}

fn a_colleagues_plan_and_profile_do_not_replace_those_of_a_users_own_finding(
    database: TestDatabase,
) {
    let (mut farm, mut workers) = (Farm::on(database), fake_workers(1, sevenths));
    farm.finish(submit(&farm, "ann", "old", "0..1"), &mut workers);
    let forged = farm.submit_with("eve", "7..8", |it| {
        it.goal.profile = Some(Profile { name: "harsh".into(), toml: "harsh = 1".into() });
    });
    farm.finish(forged, &mut workers);
    let id = submit(&farm, "ann", "new", "1..2");
    let [task] = &tasks(&mut farm, id)[..] else { panic!("not one") };
    let failures = Vec::from_iter(task.failures());
    assert_eq!((task.finding.plan.luck.0, failures), (0, vec![(Seed(0), None, &None)]));
}

fn a_colleagues_recheck_does_not_stand_for_a_users_own(database: TestDatabase) {
    let mut farm = Farm::on(database);
    farm.finish(submit(&farm, "ann", "old", "0..1"), &mut fake_workers(1, sevenths));
    for (owner, count) in [("bob", 0), ("ann", 1), ("ann", 1)] {
        let id = submit(&farm, owner, "new", "1..2");
        assert_eq!(tasks(&mut farm, id).iter().filter(|it| it.gone_on.is_none()).count(), count);
    }
}

fn a_flood_of_a_colleagues_findings_does_not_crowd_out_a_users_own(database: TestDatabase) {
    let (mut farm, mut workers) = (Farm::on(database), fake_workers(4, sevenths));
    farm.finish(submit(&farm, "ann", "old", "0..1"), &mut workers);
    farm.finish(submit(&farm, "ann", "edited", "1..2"), &mut workers);
    workers.iter_mut().for_each(|it| it.symptom = |seed| Some(format!("noise {seed}")));
    farm.finish(farm.submit_with("eve", "1..70", |it| it.goal.shrink = false), &mut workers);
    let id = submit(&farm, "ann", "new", "1..2");
    assert!(tasks(&mut farm, id).iter().any(|it| it.finding.failure.symptom == "stale read"));
}

fn a_recheck_that_is_given_up_counts_only_against_those_who_have_had_the_finding(
    database: TestDatabase,
) {
    let (mut farm, mut workers) = (Farm::on(database), fake_workers(1, sevenths));
    farm.finish(submit(&farm, "eve", "old", "0..1"), &mut workers);
    for owner in ["eve", "ann"] {
        let id = submit(&farm, owner, "new", "1..2");
        while !farm.status(id).finished {
            if let Some(Task::Recheck(_)) = workers[0].task() {
                workers[0].end(End::Failed("its plan crashed the executor".into()));
            }
            farm.round(&mut workers);
            farm.pass(Duration::from_secs(40));
        }
        let rechecks = farm.db.export(id).unwrap().rechecks;
        assert_eq!(rechecks.iter().any(|it| it.error.is_some()), owner == "eve");
    }
}

fn deep_faults(depth: usize) -> String {
    let target = format!(r#"{}"all"{}"#, r#"{"all_but":"#.repeat(depth), "}".repeat(depth));
    format!(r#""faults":[{{"at":"0s","do":"crash","target":{target}}}]"#)
}

fn a_deeply_nested_plan_is_refused_and_one_on_record_is_not_sent(database: TestDatabase) {
    const NO_FAULTS: &str = r#""faults":[]"#;
    let (mut farm, mut workers) = (Farm::on(database), fake_workers(1, sevenths));
    let first = submit(&farm, "eve", "old", "0..1");
    farm.talk(&mut workers[0]);
    workers[0].work(1);
    for depth in [30, 120] {
        let mut exchange = workers[0].exchange();
        let plan = serde_json::to_string(&fake::plan(Seed(0))).unwrap();
        let plan: Plan =
            serde_json::from_str(&plan.replace(NO_FAULTS, &deep_faults(depth))).unwrap();
        exchange.pieces[0].plans.insert(Seed(0), plan);
        assert_eq!(exchange.check().is_ok(), depth == 30);
    }
    farm.finish(first, &mut workers);
    (0..3).for_each(|_| farm.round(&mut workers));

    // Earlier versions stored these. The second cannot even be read from its row.
    let mut faults = NO_FAULTS.to_string();
    for depth in [120, 124] {
        let old = std::mem::replace(&mut faults, deep_faults(depth));
        farm.database.execute(&format!(
            "UPDATE findings SET finding = replace(finding, '{old}', '{faults}')"
        ));
        let id = submit(&farm, "eve", "new", "1..2");
        assert!(tasks(&mut farm, id).is_empty());
        let results = farm.db.results(id).unwrap();
        assert!(results.findings.is_empty() && results.rechecks[0].error.is_some());
    }
}

/// Finishes a campaign of Eve's in which a short run with a plan of 1 MB had each of these symptoms.
fn fail_with_large_plans(farm: &mut Farm, symptoms: impl Iterator<Item = String>) {
    let id = farm.submit_with("eve", "0..1", |it| {
        (it.goal.mode, it.goal.shrink) = (Mode::Mixed, false);
    });
    let mut worker = FakeWorker::new("finder", never);
    farm.talk(&mut worker);
    for (luck, symptom) in (0..).zip(symptoms) {
        let plan = Plan { note: "x".repeat(1_000_000), ..fake::plan(Seed(luck)) };
        let (run, mut seen) = (failure_id(&plan), Batch::default());
        fake::check(&mut seen, run, worker.seed_time, Some(&symptom));
        let (failures, examples, plans) = (seen.failures, seen.examples, [(run, plan)].into());
        let mut batch = Batch { failures, examples, plans, ..Batch::default() };
        (batch.tally.totals.seeds_failed, batch.tally.totals.guided.failed) = (1, 1);
        // On a busy machine these reports take so long that the lease is taken back.
        for _ in 0..10 {
            if worker.task().is_none() {
                farm.pass(Duration::from_secs(1));
                farm.talk(&mut worker);
            }
        }
        let (assignment, _) = worker.leases.front().unwrap();
        worker.outbox.push(Piece { batch, ..Piece::new(assignment.lease) });
        farm.talk(&mut worker);
    }
    farm.finish(id, &mut [worker]);
}

fn a_sample_has_room_for_only_one_large_plan(database: TestDatabase) {
    let mut farm = Farm::on(database);
    fail_with_large_plans(&mut farm, std::iter::repeat_n("stale read".into(), 5));
    let id = submit(&farm, "eve", "new", "1..2");
    let [task] = &tasks(&mut farm, id)[..] else { panic!("not one") };
    assert_eq!(task.failures().filter(|(_, plan, _)| plan.is_some()).count(), 1);
}

fn a_reply_carries_only_so_many_large_rechecks_and_the_next_has_the_rest(database: TestDatabase) {
    let mut farm = Farm::on(database);
    fail_with_large_plans(&mut farm, (0..12).map(|number| format!("noise {number}")));
    let mut worker = FakeWorker::new("large", never);
    let mut ask = |farm: &Farm| {
        let exchange = Exchange { cores: 64, want: 64, ..worker.exchange() };
        worker.apply(farm.db.exchange(&[&exchange]).unwrap().remove(0));
        let tasks = worker.leases.iter().map(|(assignment, ..)| &assignment.task);
        tasks.filter(|it| matches!(it, Task::Recheck(_))).count()
    };
    // Jobs get a share of the cores, which a sweep counts.
    ask(&farm);
    farm.pass(Duration::from_secs(5));
    submit(&farm, "eve", "new", "1..2");
    assert_eq!([ask(&farm), ask(&farm)], [9, 12]);
}

#[test]
fn the_history_of_findings_is_read_without_the_write_lock() {
    let mut farm = Farm::on(TestDatabase::postgres());
    farm.finish(submit(&farm, "eve", "old", "0..1"), &mut fake_workers(1, sevenths));
    // A transaction that has taken the lock sees no finding.
    farm.database.execute(
        "ALTER TABLE findings RENAME TO kept;
         CREATE VIEW findings AS SELECT * FROM kept WHERE txid_current_if_assigned() IS NULL",
    );
    let id = submit(&farm, "eve", "new", "1..2");
    farm.database.execute("DROP VIEW findings; ALTER TABLE kept RENAME TO findings");
    assert_eq!(tasks(&mut farm, id).len(), 1);
}
