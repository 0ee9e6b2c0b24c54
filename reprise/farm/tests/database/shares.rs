//! Many users on one farm.

use crate::farm::*;
use reprise_farm::api::{Exchange, ExchangeReply, FarmId, Priority, Task};
use reprise_farm::fixtures::{FakeWorker, TestDatabase, fake, on_both_databases};
use std::time::Duration;

on_both_databases!(
    users_get_equal_time_however_many_campaigns_they_have_and_however_slow,
    a_build_whose_seeds_take_minutes_does_not_take_every_core,
    slow_campaigns_of_one_user_get_one_share_between_them,
    cores_are_taken_back_from_a_build_whose_later_seeds_take_minutes,
    a_newcomer_gets_the_next_core_but_no_credit_for_time_away,
    workers_keep_to_the_build_that_they_run_and_leases_stay_long_in_a_busy_farm,
    a_background_background_campaign_gets_only_idle_time,
    shrinking_goes_first_but_takes_a_quarter_of_the_cores_at_most,
    an_old_campaign_is_still_listed_when_it_finishes_after_a_hundred_newer_ones,
);

const ENDLESS: &str = "0..100000000";

fn campaign_of(worker: &FakeWorker) -> FarmId {
    worker.leases[0].0.campaign
}

fn users_get_equal_time_however_many_campaigns_they_have_and_however_slow(database: TestDatabase) {
    let farm = Farm::on(database);
    let mut owners = Vec::new();
    for owner in 0..40 {
        for _ in 0..if owner == 0 { 10 } else { 1 } {
            farm.submit(&format!("user-{owner}"), ENDLESS);
            owners.push(owner);
        }
    }
    let mut workers = fake_workers(16, never);
    farm.talk_to_all(&mut workers);
    for _ in 0..80 {
        for worker in &mut workers {
            let slowness = [100, 300, 1000][campaign_of(worker).0 as usize % 3];
            worker.seed_time = Duration::from_millis(slowness);
            worker.work(u64::MAX);
        }
        farm.talk_to_all(&mut workers);
    }
    let mut times = [0.0; 40];
    for status in farm.db.campaigns().unwrap() {
        assert!(status.seeds_checked > 0);
        times[owners[status.id.0 as usize - 1]] += status.cpu.as_secs_f64();
    }
    let equal = times.iter().sum::<f64>() / 40.0;
    assert!(times.iter().all(|time| (time / equal - 1.0).abs() < 0.1), "{times:?}");
}

fn a_build_whose_seeds_take_minutes_does_not_take_every_core(database: TestDatabase) {
    beside_slow_campaigns(database, 1);
}

fn slow_campaigns_of_one_user_get_one_share_between_them(database: TestDatabase) {
    beside_slow_campaigns(database, 6);
}

fn beside_slow_campaigns(database: TestDatabase, count: usize) {
    let mut farm = Farm::on(database);
    let quick = farm.submit("ann", ENDLESS);
    let mut workers = fake_workers(4, never);
    (0..10).for_each(|_| farm.round(&mut workers));
    (0..count).for_each(|_| _ = farm.submit("bob", ENDLESS));
    let is_quick = |worker: &FakeWorker| worker.task().is_some() && campaign_of(worker) == quick;
    for _ in 0..20 {
        workers.iter_mut().filter(|it| is_quick(it)).for_each(|worker| worker.work(u64::MAX));
        farm.talk_to_all(&mut workers);
    }
    assert_eq!(workers.iter().filter(|it| is_quick(it)).count(), 2);
}

fn cores_are_taken_back_from_a_build_whose_later_seeds_take_minutes(database: TestDatabase) {
    let (mut farm, mut workers) = (Farm::on(database), fake_workers(4, sevenths));
    let slow = farm.submit_with("bob", "0..300", |it| it.goal.shrink = false);
    let has_seeds = |it: &FakeWorker| matches!(it.task(), Some(Task::Seeds { .. }));
    while farm.status(slow).seeds_checked == 0 || !workers.iter().all(has_seeds) {
        farm.round(&mut workers);
    }
    // From here on its runs do not end, so its leases cannot be drained.
    let wait = |farm: &Farm, workers: &mut [FakeWorker]| {
        for _ in 0..16 {
            farm.pass(LEASE_LIFE / 4);
            for worker in &mut *workers {
                worker.apply(ExchangeReply { drain: Vec::new(), ..farm.hear(worker) });
            }
        }
    };
    let leases =
        |workers: &[FakeWorker]| Vec::from_iter(workers.iter().map(|it| it.leases[0].0.lease));
    let before = leases(&workers);
    wait(&farm, &mut workers);
    assert_eq!(leases(&workers), before, "nobody else was waiting");

    let quick = farm.submit("ann", ENDLESS);
    for _ in 0..20 {
        if farm.status(quick).leases == 0 {
            wait(&farm, &mut workers);
        }
    }
    assert_eq!([slow, quick].map(|id| farm.status(id).leases), [2, 2]);
    farm.db.cancel(&user("ann"), quick).unwrap();
    farm.talk_to_all(&mut workers);
    assert_eq!(farm.finish(slow, &mut workers).seeds_checked, 300);
    assert_eq!(farm.failing(slow), Vec::from_iter((0..300).step_by(7)));
}

fn a_newcomer_gets_the_next_core_but_no_credit_for_time_away(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let early = farm.submit("ann", ENDLESS);
    let mut workers = fake_workers(8, never);
    (0..30).for_each(|_| farm.round(&mut workers));

    let (late, had) = (farm.submit("bob", ENDLESS), farm.status(early).cpu);
    farm.round(&mut workers);
    assert_eq!(campaign_of(&workers[0]), late);
    (0..15).for_each(|_| farm.round(&mut workers));
    let ratio = (farm.status(early).cpu - had).div_duration_f64(farm.status(late).cpu);
    assert!((0.8..1.25).contains(&ratio), "{ratio}");
}

fn workers_keep_to_the_build_that_they_run_and_leases_stay_long_in_a_busy_farm(
    database: TestDatabase,
) {
    let farm = Farm::on(database);
    let builds = ["old", "new"].map(|name| fake::build(name).0);
    for user in 0..8 {
        let build = &builds[user % 2];
        farm.submit_with(&format!("user-{user}"), "0..600", |it| it.build_id = build.clone());
    }
    let mut workers = fake_workers(128, never);
    // Each has both builds, and the one that it ran last comes first.
    let mut at_hand: Vec<_> = workers.iter().map(|_| builds.to_vec()).collect();
    let (mut changes, mut seeds) = (0, 0);
    for _ in 0..6 {
        // Or else the same users would be served in the same order by chance.
        workers.rotate_left(1);
        at_hand.rotate_left(1);
        let exchanges: Vec<_> = (workers.iter().zip(&at_hand))
            .map(|(worker, builds)| Exchange { builds: builds.clone(), ..worker.exchange() })
            .collect();
        let exchanges: Vec<_> = exchanges.iter().collect();
        let reply = farm.db.exchange(&exchanges).unwrap();
        (changes, seeds) = (0, 0);
        for ((worker, builds), reply) in workers.iter_mut().zip(&mut at_hand).zip(reply) {
            worker.apply(reply);
            if worker.leases[0].0.build_id != builds[0] {
                changes += 1;
                builds.reverse();
            }
            if let Some(Task::Seeds { seeds: range, .. }) = worker.task() {
                seeds += range.count();
            }
            worker.work(u64::MAX);
        }
    }
    assert!(changes <= 8, "{changes} of 128 started cold");
    assert!(seeds >= 120 * 4, "their leases had {seeds} seeds");
}

fn a_background_background_campaign_gets_only_idle_time(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let soak = farm.submit_with("ann", ENDLESS, |it| it.priority = Priority::Background);
    let mut workers = fake_workers(4, never);
    (0..3).for_each(|_| farm.round(&mut workers));
    assert!(workers.iter().all(|worker| campaign_of(worker) == soak));

    let hunt = farm.submit("bob", ENDLESS);
    for _ in 0..10 {
        farm.round(&mut workers);
        assert!(workers.iter().all(|worker| campaign_of(worker) == hunt));
    }
    farm.db.cancel(&user("bob"), hunt).unwrap();
    farm.round(&mut workers);
    assert!(workers.iter().all(|worker| campaign_of(worker) == soak));
}

fn shrinking_goes_first_but_takes_a_quarter_of_the_cores_at_most(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let failing = farm.submit("ann", "0..1000");
    let other = farm.submit("bob", "1000..100000000");
    let mut workers =
        fake_workers(12, |seed| (seed.0 < 1000).then(|| format!("way {}", seed.0 % 20)));
    let is_shrinking = |worker: &&FakeWorker| matches!(worker.task(), Some(Task::Shrink(_)));
    // No shrinker ever finishes.
    for _ in 0..20 {
        for worker in workers.iter_mut().filter(|worker| !is_shrinking(&&**worker)) {
            worker.work(u64::MAX);
        }
        farm.talk_to_all(&mut workers);
        farm.grouper.step().unwrap();
    }
    assert_eq!(workers.iter().filter(is_shrinking).count(), 3);
    assert!(farm.status(failing).shrinking > 3);
    assert!(farm.status(other).cpu >= farm.status(failing).cpu);
}

fn an_old_campaign_is_still_listed_when_it_finishes_after_a_hundred_newer_ones(
    database: TestDatabase,
) {
    let mut farm = Farm::on(database);
    let finish = |farm: &mut Farm, owner, ids: &[FarmId]| {
        ids.iter().for_each(|&id| drop(farm.db.cancel(&user(owner), id).unwrap()));
        ids.iter().for_each(|&id| drop(farm.finish(id, &mut [])));
        farm.pass(Duration::from_secs(1));
    };
    let old = farm.submit("ann", ENDLESS);
    for _ in 0..11 {
        let newer: Vec<FarmId> = (0..10).map(|_| farm.submit("bob", ENDLESS)).collect();
        finish(&mut farm, "bob", &newer);
    }
    finish(&mut farm, "ann", &[old]);
    let running = farm.submit("ann", ENDLESS);

    let listed: Vec<FarmId> = farm.db.campaigns().unwrap().iter().map(|it| it.id).collect();
    assert_eq!((listed.len(), listed[0], listed[100]), (101, running, old));
}
