//! Exactly one result for each seed.

use crate::farm::*;
use reprise_farm::api::{End, Ending, Exchange, FarmId, Piece, Priority, Task};
use reprise_farm::database::{Error, Settings};
use reprise_farm::fixtures::{FakeWorker, TestDatabase, fake, on_both_databases};
use std::io::Cursor;
use std::time::Duration;

on_both_databases!(
    every_seed_has_one_result_whatever_is_lost_repeated_or_late,
    pieces_count_once_in_any_order_before_or_after_their_lease_expires,
    a_late_piece_that_overlaps_other_results_leaves_the_statistics_exact,
    a_piece_without_seeds_is_charged_once,
    a_dead_workers_successor_gives_its_leases_back,
    a_worker_that_wakes_after_its_lease_is_fenced_off,
    a_worker_cannot_report_on_a_lease_of_another,
    a_lease_whose_announcement_was_lost_is_announced_again,
    a_lease_that_is_announced_again_has_a_whole_life_but_not_for_ever,
    leases_are_sized_by_measured_speed,
    a_repeated_submission_is_one_campaign,
    a_hunt_stops_at_its_budget_its_time_or_its_first_failure,
    only_its_owner_cancels_a_campaign_and_its_leases_go_at_once,
    a_build_that_no_worker_can_start_fails_once,
    one_broken_worker_does_not_fail_a_good_build,
    broken_machines_do_not_fail_a_background_campaign_that_sound_ones_are_too_busy_for,
    a_bad_build_fails_on_a_large_farm_before_every_worker_has_tried_it,
    a_worker_that_keeps_giving_seeds_back_does_not_keep_getting_them,
    the_audit_sees_a_database_that_was_tampered_with,
    an_older_database_gives_out_no_lease_or_campaign_again,
);

/// The seeds straddle 2^63, where the databases' numbers change sign.
fn every_seed_has_one_result_whatever_is_lost_repeated_or_late(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let seeds = (1 << 63) - 300..(1u64 << 63) + 300;
    let id = farm.submit("ann", &format!("{seeds:?}"));
    let (mut workers, mut ghosts) = (fake_workers(6, sevenths), Vec::new());
    let mut luck = fastrand::Rng::with_seed(5);
    for step in 0..900 {
        let worker = &mut workers[luck.usize(..6)];
        worker.work(luck.u64(1..4));
        match luck.u8(..20) {
            0..3 => ghosts.push(worker.clone()),
            3..6 => drop(farm.hear(worker)),
            6 => *worker = FakeWorker::new(&worker.name, sevenths),
            7 => farm.pass(LEASE_LIFE / 2),
            8..11 if !ghosts.is_empty() => drop(farm.hear(&ghosts[luck.usize(..ghosts.len())])),
            _ => farm.talk(worker),
        }
        if step % 30 == 0 {
            farm.db.tidy().unwrap();
            farm.grouper.step().unwrap();
            assert_eq!(farm.db.audit(id).unwrap().problems, [""; 0]);
        }
    }
    assert!(farm.db.overview().unwrap().leases_expired > 10);
    farm.pass(2 * LEASE_LIFE);

    let status = farm.finish(id, &mut workers);
    assert_eq!((status.ending, status.seeds_checked), (Some(Ending::Complete), 600));
    assert_eq!(farm.failing(id), seeds.filter(|seed| seed % 7 == 0).collect::<Vec<_>>());
}

/// A campaign, and a worker that has done a long lease of it in four pieces, and told none of them.
fn with_four_pieces(farm: &Farm) -> (FarmId, FakeWorker, u64) {
    let id = farm.submit_with("ann", "0..40", |it| it.goal.shrink = false);
    let mut worker = FakeWorker::new("worker", sevenths);
    worker.seed_time = Duration::from_millis(100);
    while !matches!(worker.task(), Some(Task::Seeds { seeds, .. }) if seeds.count() > 12) {
        worker.work(u64::MAX);
        farm.talk(&mut worker);
    }
    [4, 4, 4, u64::MAX].into_iter().for_each(|seeds| worker.work(seeds));
    let end = worker.outbox[3].batch.checked.last().unwrap().end;
    (id, worker, end)
}

fn send(farm: &Farm, worker: &FakeWorker, piece: &Piece) {
    let exchange =
        Exchange { want: 0, leaving: true, pieces: vec![piece.clone()], ..worker.exchange() };
    assert_eq!(farm.db.exchange(&[&exchange]).unwrap()[0].unrecorded, []);
}

fn assert_undisturbed(farm: &mut Farm, id: FarmId, workers: &mut [FakeWorker]) {
    assert_eq!(farm.finish(id, workers).findings, 1);
    let totals = farm.db.results(id).unwrap().totals;
    assert_eq!((totals.seeds_measured, farm.failing(id)), (40, (0..40).step_by(7).collect()));
    (0..3).for_each(|_| farm.round(workers));
    farm.pass(2 * LEASE_LIFE);
}

fn pieces_count_once_in_any_order_before_or_after_their_lease_expires(database: TestDatabase) {
    let mut farm = Farm::on(database);
    for (order, has_expired) in
        [([2, 0, 2, 1, 3], false), ([3, 1, 0, 1, 2], false), ([1, 3, 0, 2, 0], true)]
    {
        let (id, worker, end) = with_four_pieces(&farm);
        if has_expired {
            farm.pass(2 * LEASE_LIFE);
        }
        order.into_iter().for_each(|place| send(&farm, &worker, &worker.outbox[place]));
        assert_eq!(farm.status(id).seeds_checked, end, "{order:?}");
        assert_undisturbed(&mut farm, id, &mut fake_workers(2, sevenths));
    }
}

fn a_late_piece_that_overlaps_other_results_leaves_the_statistics_exact(database: TestDatabase) {
    let mut farm = Farm::on(database);
    for done in [0, 2, 5] {
        let ((id, sleeper, _), mut others) = (with_four_pieces(&farm), fake_workers(2, sevenths));
        farm.pass(2 * LEASE_LIFE);
        (0..2).for_each(|_| farm.round(&mut others[..1]));
        others[0].work(done);
        farm.talk(&mut others[0]);
        sleeper.outbox.iter().for_each(|piece| send(&farm, &sleeper, piece));
        assert_eq!(farm.db.audit(id).unwrap().problems, [""; 0]);
        assert!(farm.failing(id).contains(&21));
        assert_undisturbed(&mut farm, id, &mut others);
    }
}

fn a_piece_without_seeds_is_charged_once(database: TestDatabase) {
    let farm = Farm::on(database);
    let (id, mut worker) = (farm.submit("ann", "0..1"), FakeWorker::new("worker", never));
    farm.talk(&mut worker);
    for _ in 0..2 {
        let mut piece = Piece::new(worker.leases[0].0.lease);
        piece.batch.tally.totals.cpu = Duration::from_secs(3);
        (0..3).for_each(|_| send(&farm, &worker, &piece));
    }
    assert_eq!(farm.status(id).cpu, Duration::from_secs(6));
}

fn a_dead_workers_successor_gives_its_leases_back(database: TestDatabase) {
    let farm = Farm::on(database);
    let (id, mut dead) = (farm.submit("ann", "0..1"), FakeWorker::new("dead", never));
    let farewell = Exchange { want: 0, leaving: true, ..dead.exchange() };
    farm.talk(&mut dead);
    farm.db.exchange(&[&Exchange { leaving: true, ..dead.exchange() }]).unwrap();
    assert_eq!(farm.status(id).leases, 1);
    farm.db.exchange(&[&farewell]).unwrap();
    assert_eq!((farm.status(id).leases, farm.db.export(id).unwrap().silent_leases), (0, 0));
}

fn a_worker_that_wakes_after_its_lease_is_fenced_off(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let id = farm.submit("ann", "0..1");
    let mut sleeper = FakeWorker::new("sleeper", never);
    farm.talk(&mut sleeper);
    let lease = sleeper.leases[0].0.lease;

    farm.pass(2 * LEASE_LIFE);
    let mut others = fake_workers(1, sevenths);
    farm.talk(&mut others[0]);
    assert_eq!(farm.hear(&sleeper).withdrawn, [lease]);
    sleeper.work(1);
    farm.talk(&mut sleeper);
    assert_eq!(farm.status(id).seeds_checked, 0);

    farm.pass(Duration::from_secs(1));
    others.push(FakeWorker::new("second", sevenths));
    assert_eq!(farm.finish(id, &mut others).seeds_failed, 1);
}

fn a_worker_cannot_report_on_a_lease_of_another(database: TestDatabase) {
    let farm = Farm::on(database);
    let id = farm.submit("ann", "0..1");
    let (mut holder, mut thief) =
        (FakeWorker::new("same", never), FakeWorker::new("same", sevenths));
    farm.talk(&mut holder);
    thief.leases = holder.leases.clone();
    thief.work(1);
    farm.talk(&mut thief);
    holder.work(1);
    assert_eq!(farm.status(id).seeds_checked, 0);

    farm.talk(&mut holder);
    assert_eq!((farm.status(id).seeds_checked, farm.status(id).seeds_failed), (1, 0));
}

fn a_lease_whose_announcement_was_lost_is_announced_again(database: TestDatabase) {
    let farm = Farm::on(database);
    let id = farm.submit("ann", "0..100");
    let worker = FakeWorker::new("deaf", never);
    let [first, second] = [(); 2].map(|()| farm.hear(&worker).assignments[0].lease);
    assert_eq!((first, farm.status(id).leases), (second, 1));
}

fn a_lease_that_is_announced_again_has_a_whole_life_but_not_for_ever(database: TestDatabase) {
    let farm = Farm::on(database);
    farm.submit("ann", "0..10");
    let worker = FakeWorker::new("deaf", never);
    let expired = [(); 3].map(|()| {
        farm.hear(&worker);
        farm.pass(LEASE_LIFE * 3 / 5);
        farm.db.overview().unwrap().leases_expired
    });
    assert_eq!(expired, [0, 0, 1]);
}

fn leases_are_sized_by_measured_speed(database: TestDatabase) {
    let mut farm = Farm::on(database);
    for (millis, size) in [(50, 80), (2000, 2), (9000, 1)] {
        let id = farm.submit("ann", "0..100000");
        let mut workers = fake_workers(4, never);
        workers.iter_mut().for_each(|worker| worker.seed_time = Duration::from_millis(millis));
        (0..6).for_each(|_| farm.round(&mut workers));
        let sizes = workers.iter().filter_map(|worker| match worker.task()? {
            Task::Seeds { seeds, .. } => Some(seeds.count()),
            _ => None,
        });
        assert_eq!(sizes.max(), Some(size));
        farm.db.cancel(&user("ann"), id).unwrap();
    }
}

fn a_repeated_submission_is_one_campaign(database: TestDatabase) {
    let farm = Farm::on(database);
    let submission = fake::submission("old", "0..10");
    let [first, again, other] =
        ["ann", "ann", "bob"].map(|owner| farm.db.submit(owner, &submission).unwrap().id);
    assert!(first == again && first != other);

    let missing = farm.db.submit("ann", &fake::submission("never uploaded", "0..10"));
    assert!(matches!(missing, Err(Error::Unknown(_))));
    assert_eq!(farm.db.campaigns().unwrap().len(), 2);
}

fn a_hunt_stops_at_its_budget_its_time_or_its_first_failure(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let endless = format!("1..{}", u64::MAX);
    let budget = Duration::from_secs(100);
    let id = farm.submit_with("ann", &endless, |it| it.goal.budget = Some(budget));
    let status = farm.finish(id, &mut fake_workers(30, never));
    assert_eq!(status.ending, Some(Ending::Limit));
    assert!(status.cpu >= budget && status.cpu <= budget.mul_f64(1.03), "{status:?}");
    farm.pass(2 * LEASE_LIFE);

    let id = farm.submit_with("ann", &endless, |it| it.goal.time_limit = Some(LEASE_LIFE / 4));
    let mut workers = fake_workers(3, never);
    (0..3).for_each(|_| farm.round(&mut workers));
    assert_eq!(farm.status(id).ending, None);
    farm.pass(LEASE_LIFE / 4);
    assert_eq!(farm.finish(id, &mut workers).ending, Some(Ending::Limit));

    workers.iter_mut().for_each(|worker| worker.symptom = sevenths);
    let id = farm.submit_with("ann", &endless, |it| it.goal.first = true);
    let status = farm.finish(id, &mut workers);
    assert!(status.findings_shrunk == 1 && status.seeds_checked < 30, "{status:?}");
}

fn only_its_owner_cancels_a_campaign_and_its_leases_go_at_once(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let id = farm.submit("ann", "0..100000");
    let mut workers = fake_workers(3, sevenths);
    (0..3).for_each(|_| farm.round(&mut workers));
    assert!(matches!(farm.db.cancel(&user("bob"), id), Err(Error::Forbidden(_))));
    assert_eq!(farm.status(id).ending, None);

    let cancelled = farm.db.cancel(&user("ann"), id).unwrap();
    farm.talk_to_all(&mut workers);
    assert!(workers.iter().all(|worker| worker.leases.is_empty()));
    let status = farm.finish(id, &mut workers);
    assert_eq!((status.ending, status.findings), (Some(Ending::Cancelled), 1));
    assert_eq!(status.seeds_checked, cancelled.seeds_checked);
}

fn fail_all_work(farm: &Farm, worker: &mut FakeWorker) {
    farm.talk(worker);
    while worker.task().is_some() {
        worker.end(End::Failed("exec format error".into()));
        farm.talk(worker);
    }
}

fn a_build_that_no_worker_can_start_fails_once(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let id = farm.submit("ann", "0..1000");
    let mut workers = fake_workers(4, never);
    workers.iter_mut().for_each(|worker| fail_all_work(&farm, worker));
    farm.pass(Duration::from_secs(31));
    let status = farm.finish(id, &mut workers);
    let why = "exec format error (on worker machine-0)".into();
    assert_eq!((status.ending, status.seeds_checked), (Some(Ending::Broken(why)), 0));
}

fn one_broken_worker_does_not_fail_a_good_build(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let (mut broken, mut sound) = (FakeWorker::new("broken", never), fake_workers(2, never));
    farm.talk_to_all(&mut sound);
    let id = farm.submit("ann", "0..20");
    for _ in 0..10 {
        fail_all_work(&farm, &mut broken);
        farm.pass(Duration::from_secs(40));
    }
    assert_eq!(farm.finish(id, &mut sound).ending, Some(Ending::Complete));
    let workers = farm.db.overview().unwrap().workers;
    assert_eq!(workers[0].trouble.as_deref(), Some("farm-1: exec format error"));
}

fn broken_machines_do_not_fail_a_background_campaign_that_sound_ones_are_too_busy_for(
    database: TestDatabase,
) {
    let mut farm = Farm::on(database);
    farm.submit("ann", "0..100000");
    let soak = farm.submit_with("bob", "0..100000", |it| it.priority = Priority::Background);
    let mut workers = fake_workers(7, never);
    let (broken, sound) = workers.split_at_mut(4);
    for _ in 0..5 {
        farm.round(sound);
        broken.iter_mut().for_each(|worker| fail_all_work(&farm, worker));
        farm.pass(Duration::from_secs(20));
    }
    assert_eq!(farm.status(soak).ending, None);
}

fn a_bad_build_fails_on_a_large_farm_before_every_worker_has_tried_it(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let mut workers = fake_workers(9, never);
    farm.talk_to_all(&mut workers);
    let bad = farm.submit("ann", "0..1000");
    let tried = &mut workers[..3];
    tried.iter_mut().for_each(|worker| fail_all_work(&farm, worker));
    farm.submit("bob", "0..1000");
    (0..3).for_each(|_| farm.round(tried));
    farm.pass(Duration::from_secs(31));
    assert!(matches!(farm.status(bad).ending, Some(Ending::Broken(_))));
}

fn a_worker_that_keeps_giving_seeds_back_does_not_keep_getting_them(database: TestDatabase) {
    let farm = Farm::on(database);
    farm.submit("ann", "0..1");
    let mut workers = fake_workers(2, never);
    farm.talk(&mut workers[0]);
    workers[0].end(End::Done);
    farm.talk_to_all(&mut workers);
    assert!(workers[0].task().is_none() && workers[1].task().is_some());
}

fn the_audit_sees_a_database_that_was_tampered_with(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let mut workers = fake_workers(2, sevenths);
    for (tampering, problem) in [
        ("UPDATE checked SET until = 19 WHERE campaign = 1", "19..20 are not accounted for"),
        ("INSERT INTO checked VALUES (2, 5, 6)", "5..6 are accounted for twice"),
        (
            "DROP INDEX failures_by_seed;
             INSERT INTO failures VALUES (7, 3, 99, 0, (SELECT features FROM failures LIMIT 1))",
            "7 has failed twice",
        ),
        ("DELETE FROM failures WHERE campaign = 4 AND seed = 7", "2 seeds have failed, but"),
        ("DELETE FROM findings WHERE campaign = 5", "7 has failed, but is in no finding"),
        ("UPDATE failures SET seed = 8 WHERE campaign = 6 AND seed = 7", "7 is in a finding, but"),
        ("UPDATE failures SET seed = 1 WHERE campaign = 7 AND seed = 0", "0 was seen to fail, but"),
        ("INSERT INTO plans VALUES (77, 8, '{}')", "77 has a plan, but no failure"),
        (
            "INSERT INTO findings SELECT campaign, 'F-2', 1, system, summary, failure_type, seed,
             finding, members FROM findings WHERE campaign = 9",
            "7 is in two findings",
        ),
        (
            r#"UPDATE progress SET state = replace(state, '"complete"', '"limit"') WHERE campaign = 10;
               UPDATE checked SET start = 1 WHERE campaign = 10"#,
            "0..1 were issued, but have no result",
        ),
        (
            r#"UPDATE progress SET state = replace(state, '"complete"', '"limit"') WHERE campaign = 11;
               INSERT INTO closed_leases VALUES (1, 1, 11, 20, 22, 'null', 1)"#,
            "20..22 were issued, but have no result",
        ),
        ("DELETE FROM builds", "the build that its findings need is gone"),
    ] {
        let id = farm.submit("ann", "0..20");
        farm.finish(id, &mut workers);
        (0..3).for_each(|_| farm.round(&mut workers));
        farm.database.execute(tampering);
        let problems = farm.db.audit(id).unwrap().problems;
        assert!(problems.iter().any(|it| it.contains(problem)), "{problems:?}");
    }
    // A worker of an earlier version sent only some of its failing short runs.
    let mut worker = FakeWorker::new("old", never);
    farm.database.execute("DELETE FROM chunks");
    farm.db.store_build("ann", &fake::build("old").0, Cursor::new(fake::build("old").1)).unwrap();
    let id = farm.submit("ann", "1..2");
    farm.talk(&mut worker);
    worker.work(1);
    worker.outbox[0].batch.tally.totals.guided.failures_unrecorded = 3;
    farm.talk(&mut worker);
    let problem = "3 failing short runs were counted, but not recorded";
    assert_eq!(farm.db.audit(id).unwrap().problems, [problem]);
}

/// Two databases that start alike stand for one that is restored from a backup.
fn an_older_database_gives_out_no_lease_or_campaign_again(database: TestDatabase) {
    let (first, mut restored) = (Farm::on(TestDatabase::sqlite()), Farm::on(database));
    let [old, new] = [&first, &restored].map(|farm| farm.submit("ann", "0..1"));
    assert!(old == new && !first.status(old).is_of_same_campaign(&restored.status(new)));

    let mut worker = FakeWorker::new("worker", never);
    first.talk(&mut worker);
    worker.work(1);
    worker.symptom = sevenths;
    restored.hear(&worker);
    restored.finish(new, &mut [worker]);
    let findings = restored.db.results(new).unwrap().findings;
    assert_eq!(findings[0].finding.failure.symptom, "stale read");
}

/// A farm with one worker, which has run a campaign and the canary, and then fails at the next campaign.
fn lone_worker_in_trouble() -> (Farm, FakeWorker, FarmId) {
    let settings = Settings { canary_every: Some(Duration::from_secs(600)), ..Settings::default() };
    let (mut farm, mut workers) =
        (Farm::with(TestDatabase::sqlite(), settings), fake_workers(1, never));
    let first = farm.submit("ann", "0..1");
    farm.finish(first, &mut workers);
    (0..9).for_each(|_| farm.round(&mut workers));
    farm.pass(Duration::from_secs(2));
    let id = farm.submit("ann", "0..20");
    fail_all_work(&farm, &mut workers[0]);
    (farm, workers.remove(0), id)
}

#[test]
fn a_farm_whose_only_worker_is_broken_keeps_a_good_build_for_half_an_hour() {
    for (minutes, is_kept) in [(20, true), (35, false)] {
        let (mut farm, mut broken, id) = lone_worker_in_trouble();
        for _ in 0..minutes * 6 {
            fail_all_work(&farm, &mut broken);
            farm.pass(Duration::from_secs(10));
            farm.grouper.step().unwrap();
        }
        assert!(!farm.db.overview().unwrap().canary.unwrap().healthy);
        let ending = farm.finish(id, &mut fake_workers(3, never)).ending;
        assert_eq!(ending == Some(Ending::Complete), is_kept, "{ending:?}");
    }
}

/// Until some campaign has run, the farm has no canary by which to tell a broken worker from a broken build.
#[test]
#[should_panic(expected = "a good build was blamed")]
fn known_issue_a_new_farm_whose_only_worker_is_broken_keeps_a_good_build() {
    let settings = Settings { canary_every: Some(Duration::from_secs(600)), ..Settings::default() };
    let mut farm = Farm::with(TestDatabase::sqlite(), settings);
    let mut broken = FakeWorker::new("broken", never);
    let id = farm.submit("ann", "0..20");
    for _ in 0..6 {
        fail_all_work(&farm, &mut broken);
        farm.pass(Duration::from_secs(10));
        farm.grouper.step().unwrap();
    }
    let ending = farm.finish(id, &mut fake_workers(3, never)).ending;
    assert_eq!(ending, Some(Ending::Complete), "a good build was blamed");
}

#[test]
fn a_build_is_soon_blamed_if_the_only_worker_can_run_the_canary() {
    let (mut farm, worker, id) = lone_worker_in_trouble();
    let mut workers = [worker];
    for _ in 0..4 {
        (0..3).for_each(|_| farm.round(&mut workers));
        farm.pass(Duration::from_secs(10));
    }
    assert!(matches!(farm.status(id).ending, Some(Ending::Broken(_))));
}
