//! A failure that comes after its lease has expired is not lost, though it never repeats.

use crate::farm::*;
use reprise_farm::api::{Ending, FarmId};
use reprise_farm::fixtures::{FakeWorker, TestDatabase, on_both_databases};
use reprise_plan::FailureKind;

on_both_databases!(
    it_is_the_result_of_a_seed_that_is_waiting,
    it_is_the_result_of_a_seed_that_another_worker_has_by_then,
    it_is_nondeterminism_if_the_seed_has_passed_even_in_a_finished_campaign,
    it_changes_nothing_if_the_seed_has_failed_again,
    it_counts_only_from_the_worker_that_had_the_lease,
    it_leaves_the_statistics_of_an_undisturbed_campaign,
    it_counts_once_when_two_workers_tell_it_late,
    it_is_kept_by_a_campaign_that_ends_before_its_seed_is_run_again,
    it_is_kept_by_a_campaign_that_was_cancelled_while_it_had_the_lease,
);

/// A campaign of five seeds, and a worker that saw seed 0 fail but lost its lease before telling.
fn with_an_untold_failure(database: TestDatabase) -> (Farm, FarmId, FakeWorker) {
    let farm = Farm::on(database);
    let id = farm.submit_with("ann", "0..5", |it| it.goal.shrink = false);
    let mut sleeper = FakeWorker::new("sleeper", sevenths);
    farm.talk(&mut sleeper);
    sleeper.work(1);
    farm.pass(2 * LEASE_LIFE);
    (farm, id, sleeper)
}

/// The report is made twice, by a worker that wants nothing more.
fn tell(farm: &Farm, worker: &FakeWorker) {
    let exchange = reprise_farm::api::Exchange { want: 0, leaving: true, ..worker.exchange() };
    farm.db.exchange(&[&exchange, &exchange]).unwrap();
    farm.db.exchange(&[&exchange]).unwrap();
}

fn sole_failure(farm: &mut Farm, id: FarmId, workers: &mut [FakeWorker]) -> FailureKind {
    let status = farm.finish(id, workers);
    assert_eq!((status.ending, status.seeds_checked), (Some(Ending::Complete), 5));
    assert_eq!((farm.failing(id), status.findings), (vec![0], 1));
    farm.db.results(id).unwrap().findings[0].finding.failure.kind
}

fn it_is_the_result_of_a_seed_that_is_waiting(database: TestDatabase) {
    let (mut farm, id, sleeper) = with_an_untold_failure(database);
    tell(&farm, &sleeper);
    assert_eq!(sole_failure(&mut farm, id, &mut fake_workers(2, never)), FailureKind::Violation);
}

fn it_is_the_result_of_a_seed_that_another_worker_has_by_then(database: TestDatabase) {
    let (mut farm, id, sleeper) = with_an_untold_failure(database);
    let mut others = fake_workers(2, never);
    farm.talk_to_all(&mut others);
    tell(&farm, &sleeper);
    assert_eq!(sole_failure(&mut farm, id, &mut others), FailureKind::Violation);
}

fn it_is_nondeterminism_if_the_seed_has_passed_even_in_a_finished_campaign(database: TestDatabase) {
    let (mut farm, id, sleeper) = with_an_untold_failure(database);
    let mut others = fake_workers(2, never);
    assert_eq!(farm.finish(id, &mut others).seeds_failed, 0);
    tell(&farm, &sleeper);
    assert_eq!(sole_failure(&mut farm, id, &mut others), FailureKind::Nondeterminism);
}

fn it_changes_nothing_if_the_seed_has_failed_again(database: TestDatabase) {
    let (mut farm, id, sleeper) = with_an_untold_failure(database);
    let mut others = fake_workers(2, sevenths);
    farm.finish(id, &mut others);
    tell(&farm, &sleeper);
    assert!(farm.status(id).finished);
    assert_eq!(sole_failure(&mut farm, id, &mut others), FailureKind::Violation);
}

fn it_counts_only_from_the_worker_that_had_the_lease(database: TestDatabase) {
    let (mut farm, id, sleeper) = with_an_untold_failure(database);
    let mut forger = FakeWorker::new("sleeper", sevenths);
    forger.outbox = sleeper.outbox;
    tell(&farm, &forger);
    assert_eq!(farm.finish(id, &mut fake_workers(2, never)).seeds_failed, 0);
}

fn it_leaves_the_statistics_of_an_undisturbed_campaign(database: TestDatabase) {
    let (mut farm, id, sleeper) = with_an_untold_failure(database);
    tell(&farm, &sleeper);
    assert_eq!((farm.failing(id), farm.db.audit(id).unwrap().problems), (vec![0], vec![]));
    let mut others = fake_workers(2, sevenths);
    assert_eq!(sole_failure(&mut farm, id, &mut others), FailureKind::Violation);

    let calm = farm.submit_with("ann", "0..5", |it| it.goal.shrink = false);
    farm.finish(calm, &mut others);
    let [disturbed, undisturbed] = [id, calm].map(|id| {
        let tally = farm.db.export(id).unwrap().tally;
        let totals = tally.totals;
        (totals.seeds_measured, totals.stats, totals.faults, totals.probes, tally.histograms)
    });
    assert!(disturbed == undisturbed, "{} seeds were measured", disturbed.0);
}

fn it_counts_once_when_two_workers_tell_it_late(database: TestDatabase) {
    let (mut farm, id, first) = with_an_untold_failure(database);
    let mut second = FakeWorker::new("second sleeper", sevenths);
    farm.talk(&mut second);
    second.work(1);
    tell(&farm, &first);
    farm.pass(2 * LEASE_LIFE);
    let mut others = fake_workers(2, never);
    farm.finish(id, &mut others);
    tell(&farm, &second);
    assert_eq!(sole_failure(&mut farm, id, &mut others), FailureKind::Violation);
}

fn it_is_kept_by_a_campaign_that_ends_before_its_seed_is_run_again(database: TestDatabase) {
    let (mut farm, id, sleeper) = with_an_untold_failure(database);
    tell(&farm, &sleeper);
    farm.db.cancel(&user("ann"), id).unwrap();
    let status = farm.finish(id, &mut []);
    assert_eq!((status.seeds_checked, status.findings, farm.failing(id)), (1, 1, vec![0]));
}

fn it_is_kept_by_a_campaign_that_was_cancelled_while_it_had_the_lease(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let id = farm.submit("ann", "0..5");
    let mut worker = FakeWorker::new("finder", sevenths);
    farm.talk(&mut worker);
    worker.work(1);
    farm.db.cancel(&user("ann"), id).unwrap();
    tell(&farm, &worker);
    let status = farm.finish(id, &mut []);
    assert_eq!((status.ending, status.seeds_checked), (Some(Ending::Cancelled), 1));
    assert_eq!(farm.failing(id), [0]);
}
