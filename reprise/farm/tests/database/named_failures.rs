//! A campaign does not pass without a failure that a worker has named, and no ordinary fault makes it
//! end with an error.

use crate::farm::*;
use reprise_campaign::guided::failure_id;
use reprise_farm::api::{Ending, Exchange, FarmId, Submission, Task};
use reprise_farm::fixtures::{FakeWorker, TestDatabase, fake, on_both_databases};
use reprise_plan::FailureKind::{self, Nondeterminism, Violation};
use reprise_plan::{IgnoredSymptom, Seed};
use std::time::Duration;

on_both_databases!(
    a_campaign_waits_for_a_named_failure_even_if_it_is_named_late,
    a_lost_failure_is_made_again_from_its_seed,
    a_lost_failure_whose_seed_ends_in_another_way_is_nondeterminism,
    a_failure_that_comes_after_it_was_taken_for_lost_keeps_its_details,
    a_lost_spot_check_that_differs_is_nondeterminism,
    a_lost_short_run_stops_a_pass_unless_its_symptom_is_ignored_or_listed,
    a_lost_recheck_stops_a_pass_unless_it_fails_again,
    a_name_that_is_overtaken_by_its_failure_changes_nothing,
    one_failure_of_a_lease_does_not_account_for_another,
    a_name_counts_only_from_the_worker_that_had_the_lease,
);

type Symptom = fn(Seed) -> Option<String>;

fn always(_: Seed) -> Option<String> {
    sevenths(Seed(0))
}

fn otherwise(_: Seed) -> Option<String> {
    Some("another way".into())
}

fn ignore_all(submission: &mut Submission) {
    let (property, symptom) = ("safety".into(), "stale read".into());
    submission.goal.ignored_by_profile = vec![IgnoredSymptom { property, symptom }];
}

/// A worker whose next lease has failed, and that has not said so.
fn finder(farm: &Farm, symptom: Symptom) -> FakeWorker {
    let mut worker = FakeWorker::new("finder", symptom);
    farm.talk(&mut worker);
    worker.work(1);
    assert!(worker.outbox[0].has_failure());
    worker
}

/// It is said twice, by a worker that wants nothing more.
fn tell(farm: &Farm, exchange: Exchange) {
    let exchange = Exchange { want: 0, leaving: true, ..exchange };
    farm.db.exchange(&[&exchange, &exchange]).unwrap();
}

/// How a campaign ends if it is given all the time that it wants, and the kinds of its findings.
fn outcome(farm: &mut Farm, id: FarmId, symptom: Symptom) -> (bool, Vec<FailureKind>) {
    let mut workers = fake_workers(2, symptom);
    for _ in 0..4 {
        farm.pass(LEASE_LIFE + Duration::from_secs(60));
        (0..10).for_each(|_| farm.round(&mut workers));
    }
    let status = farm.finish(id, &mut workers);
    (0..5).for_each(|_| farm.round(&mut workers));
    farm.pass(2 * LEASE_LIFE);
    let findings = farm.db.export(id).unwrap().findings;
    (status.ending == Some(Ending::Complete), findings.iter().map(|it| it.0.failure.kind).collect())
}

fn a_campaign_waits_for_a_named_failure_even_if_it_is_named_late(database: TestDatabase) {
    let mut farm = Farm::on(database);
    for when in ["open", "expired", "finished"] {
        let (id, worker) = (farm.submit("ann", "0..1"), finder(&farm, always));
        let name_if = |farm: &Farm, now| (when == now).then(|| tell(farm, worker.heartbeat()));
        let mut others = fake_workers(2, never);
        name_if(&farm, "open");
        farm.db
            .exchange(&[&Exchange { leaving: true, failures: Vec::new(), ..worker.heartbeat() }])
            .unwrap();
        name_if(&farm, "expired");
        (0..8).for_each(|_| farm.round(&mut others));
        assert_eq!(farm.status(id).finished, when == "finished");
        name_if(&farm, "finished");
        (0..3).for_each(|_| farm.round(&mut others));
        let status = farm.status(id);
        assert_eq!((status.finished, status.seeds_checked, status.seeds_failed), (false, 1, 0));

        tell(&farm, worker.exchange());
        farm.finish(id, &mut others);
        let failure = farm.db.results(id).unwrap().findings.remove(0).finding.failure;
        assert!(failure.summary.contains("stale read"), "{when}: {failure:?}");
        assert_eq!(outcome(&mut farm, id, never), (true, vec![Nondeterminism]));
    }
}

fn a_lost_failure_is_made_again_from_its_seed(database: TestDatabase) {
    let mut farm = Farm::on(database);
    for edit in [ignore_all, |_: &mut _| ()] {
        let id = farm.submit_with("ann", "0..1", edit);
        tell(&farm, finder(&farm, always).heartbeat());
        assert_eq!(outcome(&mut farm, id, always), (true, vec![Violation]));
    }
}

fn a_lost_failure_whose_seed_ends_in_another_way_is_nondeterminism(database: TestDatabase) {
    let mut farm = Farm::on(database);
    for second in [never, always] {
        let (id, lost) = (farm.submit_with("ann", "0..1", ignore_all), finder(&farm, otherwise));
        tell(&farm, lost.heartbeat());
        assert_eq!(outcome(&mut farm, id, second), (true, vec![Nondeterminism]));
        tell(&farm, lost.heartbeat());
        assert_eq!((farm.status(id).finished, farm.failing(id)), (true, vec![0]));
    }
}

fn a_failure_that_comes_after_it_was_taken_for_lost_keeps_its_details(database: TestDatabase) {
    let mut farm = Farm::on(database);
    for second in [never, otherwise] {
        let (id, away) = (farm.submit("ann", "0..1"), finder(&farm, always));
        tell(&farm, away.heartbeat());
        assert_eq!(outcome(&mut farm, id, second), (true, vec![Nondeterminism]));
        tell(&farm, away.exchange());
        assert_eq!(outcome(&mut farm, id, second), (true, vec![Nondeterminism]));
        let failure = farm.db.results(id).unwrap().findings.remove(0).finding.failure;
        assert!(failure.summary.contains("stale read"), "{failure:?}");
        assert_eq!(farm.failing(id), [0]);
    }
}

fn a_lost_spot_check_that_differs_is_nondeterminism(database: TestDatabase) {
    let (mut farm, mut passer) = (Farm::on(database), FakeWorker::new("passer", never));
    let id = farm.submit("ann", "0..1");
    farm.talk(&mut passer);
    passer.work(1);
    tell(&farm, passer.exchange());
    tell(&farm, finder(&farm, always).heartbeat());
    assert_eq!(outcome(&mut farm, id, never), (true, vec![Nondeterminism]));
}

fn a_lost_short_run_stops_a_pass_unless_its_symptom_is_ignored_or_listed(database: TestDatabase) {
    let mut farm = Farm::on(database);
    for (is_ignored, others, is_complete) in [
        (false, never as Symptom, false),
        (false, otherwise, false),
        (false, always, true),
        (true, never, true),
    ] {
        let (id, mut heartbeat) = (farm.submit("ann", "0..1"), finder(&farm, always).heartbeat());
        let name = &mut heartbeat.failures[0];
        (name.seed, name.is_ignored) = (failure_id(&fake::plan(Seed(77))), is_ignored);
        tell(&farm, heartbeat.clone());
        assert_eq!(outcome(&mut farm, id, others).0, is_complete, "{id}");
        tell(&farm, heartbeat);
        assert!(farm.status(id).finished, "it is waited for only once");
    }
}

fn a_lost_recheck_stops_a_pass_unless_it_fails_again(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let first = farm.submit("ann", "0..1");
    outcome(&mut farm, first, sevenths);
    for (build, second, expected) in
        [("edited", sevenths as Symptom, (true, vec![Violation])), ("new", never, (false, vec![]))]
    {
        let id = farm.submit_with("ann", "1..2", |it| {
            (it.build_id, it.goal.recheck) = (fake::build(build).0, true);
        });
        let mut lost = [FakeWorker::new("lost", sevenths)];
        while !matches!(lost[0].task(), Some(Task::Recheck(_))) {
            farm.round(&mut lost);
        }
        lost[0].work(1);
        tell(&farm, lost[0].heartbeat());
        assert_eq!(outcome(&mut farm, id, second), expected);
    }
}

fn a_name_that_is_overtaken_by_its_failure_changes_nothing(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let (id, worker) = (farm.submit_with("ann", "0..1", ignore_all), finder(&farm, always));
    tell(&farm, worker.exchange());
    tell(&farm, worker.heartbeat());
    let status = farm.finish(id, &mut fake_workers(2, always));
    tell(&farm, worker.heartbeat());
    assert_eq!((status.ending, farm.status(id).reopened), (Some(Ending::Complete), false));
}

fn one_failure_of_a_lease_does_not_account_for_another(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let id = farm.submit_with("ann", "6..9", ignore_all);
    let mut worker = FakeWorker::new("worker", |seed| always(seed).filter(|_| seed.0 > 6));
    while !matches!(worker.task(), Some(Task::Seeds { seeds, .. }) if seeds.numbers() == (7..9)) {
        worker.work(1);
        farm.talk(&mut worker);
    }
    (0..2).for_each(|_| worker.work(1));
    tell(&farm, worker.heartbeat());
    worker.outbox.pop();
    tell(&farm, worker.exchange());
    assert!(outcome(&mut farm, id, sevenths).1.contains(&Nondeterminism));
    assert_eq!(farm.failing(id), [7, 8]);
}

fn a_name_counts_only_from_the_worker_that_had_the_lease(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let (id, mut forger) = (farm.submit("ann", "0..1"), FakeWorker::new("finder", never));
    forger.outbox = finder(&farm, always).outbox;
    tell(&farm, forger.heartbeat());
    assert_eq!(outcome(&mut farm, id, never), (true, vec![]));
}
