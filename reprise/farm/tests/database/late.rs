//! A failure that comes after its lease has expired is not lost, though it never repeats.

use crate::farm::*;
use reprise_farm::api::{End, Ending, FarmId, Piece, Task};
use reprise_farm::database::Settings;
use reprise_farm::fixtures::{FakeWorker, TestDatabase, fake, on_both_databases};
use reprise_plan::{FailureKind, Seed};
use std::time::Duration;

on_both_databases!(
    it_is_its_seeds_result_if_that_is_waiting,
    it_is_nondeterminism_if_another_worker_has_its_seed_and_that_passes,
    it_is_nondeterminism_if_its_seed_fails_in_another_way_before_or_after,
    it_is_nondeterminism_even_if_its_symptom_is_known_and_it_comes_without_a_plan,
    it_is_one_result_with_a_spot_check_that_differs,
    a_spot_check_that_differs_is_kept_however_late_it_is,
    it_is_kept_after_a_year,
    its_build_is_kept_for_a_worker_that_is_away_and_for_a_week_after_a_campaign_ends,
    its_worker_is_awaited_until_its_last_piece_in_spite_of_a_delayed_request,
    it_is_not_acknowledged_if_it_cannot_be_recorded,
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

fn it_is_its_seeds_result_if_that_is_waiting(database: TestDatabase) {
    let (mut farm, id, sleeper) = with_an_untold_failure(database);
    tell(&farm, &sleeper);
    assert_eq!(farm.status(id).seeds_checked, 1);
    assert_eq!(sole_failure(&mut farm, id, &mut fake_workers(2, never)), FailureKind::Violation);
}

fn it_is_nondeterminism_if_another_worker_has_its_seed_and_that_passes(database: TestDatabase) {
    let (mut farm, id, sleeper) = with_an_untold_failure(database);
    let mut others = fake_workers(2, never);
    farm.talk_to_all(&mut others);
    tell(&farm, &sleeper);
    assert_eq!(sole_failure(&mut farm, id, &mut others), FailureKind::Nondeterminism);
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
    assert_eq!(sole_failure(&mut farm, id, &mut others), FailureKind::Nondeterminism);
}

fn it_is_kept_by_a_campaign_that_ends_before_its_seed_is_run_again(database: TestDatabase) {
    let (mut farm, id, sleeper) = with_an_untold_failure(database);
    farm.talk(&mut FakeWorker::new("next", never));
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

/// Each finding's kind and seeds.
fn findings(farm: &Farm, id: FarmId) -> Vec<(FailureKind, Vec<u64>)> {
    let findings = farm.db.export(id).unwrap().findings.into_iter();
    findings.map(|(it, seeds)| (it.failure.kind, seeds.iter().map(|it| it.0).collect())).collect()
}

fn it_is_nondeterminism_if_its_seed_fails_in_another_way_before_or_after(database: TestDatabase) {
    let mut farm = Farm::on(database);
    for is_told_first in [true, false] {
        let id = farm.submit("ann", "0..5");
        let mut sleeper = FakeWorker::new("sleeper", sevenths);
        farm.talk(&mut sleeper);
        sleeper.work(1);
        farm.pass(2 * LEASE_LIFE);
        let mut others =
            fake_workers(2, |seed| [0, 3].contains(&seed.0).then(|| format!("way {seed}")));
        farm.talk_to_all(&mut others);
        if !is_told_first {
            farm.finish(id, &mut others);
        }
        tell(&farm, &sleeper);
        farm.finish(id, &mut others);
        let expected = [(FailureKind::Violation, vec![3]), (FailureKind::Nondeterminism, vec![0])];
        assert_eq!(findings(&farm, id), expected);
        let summary = &farm.db.results(id).unwrap().findings[1].finding.failure.summary;
        assert!(summary.contains("stale read") && summary.contains("way 0"), "{summary}");
        (0..5).for_each(|_| farm.round(&mut others));
    }
}

fn it_is_nondeterminism_even_if_its_symptom_is_known_and_it_comes_without_a_plan(
    database: TestDatabase,
) {
    let mut farm = Farm::on(database);
    let id = farm.submit_with("ann", "0..2", |it| it.goal.shrink = false);
    let mut sleeper = FakeWorker::new("sleeper", |_| Some("stale read".into()));
    for _ in 0..2 {
        farm.talk(&mut sleeper);
        sleeper.work(1);
    }
    assert!(sleeper.outbox[0].plans.is_empty());
    farm.pass(2 * LEASE_LIFE);
    let mut others = fake_workers(2, sevenths);
    farm.finish(id, &mut others);
    tell(&farm, &sleeper);
    farm.finish(id, &mut others);
    let mut findings = farm.db.export(id).unwrap().findings.into_iter();
    let unrepeated = findings.find(|(it, _)| it.failure.kind == FailureKind::Nondeterminism);
    let (finding, seeds) = unrepeated.expect("seed 1 has both failed and passed");
    assert_eq!((finding.plan, seeds), (fake::plan(Seed(1)), vec![Seed(1)]));
}

/// A worker that has made the spot check of a pass, and has seen it fail without telling yet.
fn spot_checker(farm: &Farm, passer: &mut FakeWorker) -> FakeWorker {
    let mut checker = FakeWorker::new("checker", sevenths);
    farm.talk(passer);
    farm.talk(&mut checker);
    farm.db.sweep().unwrap();
    passer.work(1);
    farm.talk(passer);
    farm.talk(&mut checker);
    assert!(matches!(checker.task(), Some(Task::Repeat { .. })));
    checker.work(1);
    checker
}

fn it_is_one_result_with_a_spot_check_that_differs(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let id = farm.submit("ann", "0..1");
    let (mut sleeper, mut passer) =
        (FakeWorker::new("sleeper", sevenths), FakeWorker::new("passer", never));
    farm.talk(&mut sleeper);
    sleeper.work(1);
    farm.pass(2 * LEASE_LIFE);
    let checker = spot_checker(&farm, &mut passer);
    tell(&farm, &sleeper);
    farm.finish(id, &mut [checker, passer]);
    assert_eq!(findings(&farm, id), [(FailureKind::Nondeterminism, vec![0])]);
    assert_eq!(farm.failing(id), [0]);
}

fn a_spot_check_that_differs_is_kept_however_late_it_is(database: TestDatabase) {
    let mut farm = Farm::on(database);
    for is_cancelled in [false, true] {
        let id = farm.submit("ann", "0..1");
        let mut others = fake_workers(1, never);
        let checker = spot_checker(&farm, &mut others[0]);
        if is_cancelled {
            farm.db.cancel(&user("ann"), id).unwrap();
        }
        farm.pass(2 * LEASE_LIFE);
        assert_eq!(farm.finish(id, &mut others).seeds_failed, 0);
        tell(&farm, &checker);
        farm.finish(id, &mut others);
        assert_eq!(findings(&farm, id), [(FailureKind::Nondeterminism, vec![0])]);
        (0..3).for_each(|_| farm.round(&mut others));
    }
}

const DAY: Duration = Duration::from_secs(24 * 3600);

fn it_is_kept_after_a_year(database: TestDatabase) {
    let (mut farm, id, sleeper) = with_an_untold_failure(database);
    farm.finish(id, &mut fake_workers(2, never));
    farm.pass(365 * DAY);
    farm.db.tidy().unwrap();
    tell(&farm, &sleeper);
    assert_eq!(farm.failing(id), [0]);
}

fn its_build_is_kept_for_a_worker_that_is_away_and_for_a_week_after_a_campaign_ends(
    database: TestDatabase,
) {
    let mut farm = Farm::on(database);
    let is_kept_after = |farm: &Farm, time, name| {
        farm.pass(time);
        farm.db.tidy().unwrap();
        farm.db.chunks_of(&fake::build(name).0).is_ok()
    };
    let away = farm.submit_with("ann", "0..5", |it| it.build_id = fake::build("new").0);
    let mut sleeper = FakeWorker::new("sleeper", never);
    farm.talk(&mut sleeper);
    farm.db.cancel(&user("ann"), away).unwrap();
    farm.finish(away, &mut []);

    let (long, week) = (farm.submit("ann", "0..5"), Settings::default().keep_builds);
    farm.pass(week + DAY);
    farm.db.cancel(&user("ann"), long).unwrap();
    farm.finish(long, &mut []);
    assert!(is_kept_after(&farm, week - DAY, "old"));
    assert!(!is_kept_after(&farm, 2 * DAY, "old"));

    assert!(is_kept_after(&farm, 3 * week, "new"));
    farm.talk(&mut sleeper);
    assert!(is_kept_after(&farm, DAY, "new"), "it may find more until it has the reply");
    farm.db.exchange(&[&sleeper.heartbeat()]).unwrap();
    assert!(is_kept_after(&farm, DAY, "new"), "a heartbeat lists no leases");
    farm.talk(&mut sleeper);
    assert!(!is_kept_after(&farm, DAY, "new"));
}

fn its_worker_is_awaited_until_its_last_piece_in_spite_of_a_delayed_request(
    database: TestDatabase,
) {
    let mut farm = Farm::on(database);
    let (id, mut sleeper) = (farm.submit("ann", "0..5"), FakeWorker::new("sleeper", never));
    let delayed = sleeper.exchange();
    farm.talk(&mut sleeper);
    farm.db.cancel(&user("ann"), id).unwrap();
    farm.finish(id, &mut []);
    farm.pass(Duration::from_secs(600));
    farm.db.exchange(&[&delayed]).unwrap();
    assert_eq!(farm.db.export(id).unwrap().silent_leases, 1);

    let last = Piece { end: Some(End::Done), ..Piece::new(sleeper.leases[0].0.lease) };
    sleeper.outbox.push(last);
    farm.talk(&mut sleeper);
    assert_eq!(farm.db.export(id).unwrap().silent_leases, 0);
}

fn it_is_not_acknowledged_if_it_cannot_be_recorded(database: TestDatabase) {
    let farm = Farm::on(database);
    farm.submit("ann", "0..5");
    let mut worker = FakeWorker::new("finder", sevenths);
    farm.talk(&mut worker);
    worker.work(1);
    for _ in 0..2 {
        assert_eq!(farm.hear(&worker).unrecorded, [], "a repeat is on record");
    }
    let elsewhere = Farm::on(TestDatabase::sqlite());
    assert_eq!(elsewhere.hear(&worker).unrecorded, [worker.outbox[0].lease]);
}

#[test]
fn a_full_quota_takes_other_builds_before_one_that_waits_for_a_worker() {
    let build = |number| fake::build(&format!("build {number}"));
    let build_quota = 3 * build(0).1.len() as u64;
    let settings = Settings { build_quota, canary_every: None, ..Settings::default() };
    let mut farm = Farm::with(TestDatabase::sqlite(), settings);
    farm.db.store_build("ann", &build(0).0, &build(0).1[..]).unwrap();
    let away = farm.submit_with("ann", "0..5", |it| it.build_id = build(0).0);
    farm.talk(&mut FakeWorker::new("sleeper", never));
    farm.db.cancel(&user("ann"), away).unwrap();
    farm.finish(away, &mut []);
    for (id, packed) in (1..5).map(build) {
        farm.pass(DAY);
        farm.db.tidy().unwrap();
        farm.db.store_build("ann", &id, &packed[..]).unwrap();
    }
    assert!(farm.db.chunks_of(&build(0).0).is_ok());
}

#[test]
fn a_failure_that_comes_after_90_days_has_its_build_asked_for() {
    let mut farm = Farm::on(TestDatabase::sqlite());
    let (id, mut sleeper) = (farm.submit("ann", "0..5"), FakeWorker::new("sleeper", sevenths));
    farm.talk(&mut sleeper);
    sleeper.work(1);
    farm.db.cancel(&user("ann"), id).unwrap();
    farm.finish(id, &mut []);
    farm.pass(91 * DAY);
    farm.db.tidy().unwrap();
    let (build, packed) = fake::build("old");
    assert!(farm.db.owner_of_failing(&build).is_err(), "no worker may upload it yet");
    let missing = || farm.hear(&sleeper).acknowledgements.remove(0).missing_build;
    assert_eq!([missing(), missing()], [Some(build.clone()), Some(build.clone())]);
    assert_eq!(farm.failing(id), [0]);
    farm.db.store_build(&farm.db.owner_of_failing(&build).unwrap(), &build, &packed[..]).unwrap();
    assert_eq!(missing(), None);
}
