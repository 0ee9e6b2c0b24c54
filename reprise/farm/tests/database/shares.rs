//! Many users on one farm.

use crate::farm::*;
use reprise_campaign::Mode;
use reprise_farm::api::{
    End, Exchange, ExchangeReply, FarmId, Key, LoanTerms, Piece, Priority, Task,
};
use reprise_farm::fixtures::{FakeWorker, TestDatabase, fake, on_both_databases};
use reprise_plan::Seed;
use std::time::Duration;

on_both_databases!(
    users_get_equal_time_however_many_campaigns_they_have_and_however_slow,
    a_build_whose_seeds_take_minutes_does_not_take_every_core,
    slow_campaigns_of_one_user_get_one_share_between_them,
    a_build_whose_later_seeds_take_minutes_leaves_a_core_to_others,
    a_slow_build_that_comes_first_leaves_a_core_for_a_newcomer,
    a_lone_hunt_for_the_first_failure_gets_every_core_once_short_runs_have_ended,
    so_does_one_on_a_farm_of_two_or_three_cores,
    a_second_campaign_does_not_take_the_last_core,
    nor_does_a_task_of_a_user_whose_runs_are_slow,
    long_runs_are_not_preempted_and_a_newcomer_gets_the_first_core_that_is_free,
    short_runs_make_way_for_a_newcomers_job_until_it_has_an_equal_share,
    short_runs_make_way_for_a_newcomers_first_seeds_but_not_for_their_own_users,
    a_core_that_two_users_may_not_have_yet_does_not_go_to_the_background,
    a_newcomer_gets_the_next_core_but_no_credit_for_time_away,
    a_user_who_had_the_farm_alone_is_not_shut_out_for_long_once_others_come,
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

/// Time passes in which no run ends, so that no lease can be drained.
fn wait_in_long_runs(farm: &Farm, workers: &mut [FakeWorker]) {
    for _ in 0..16 {
        farm.pass(LEASE_LIFE / 4);
        for worker in &mut *workers {
            worker.apply(ExchangeReply { drain: Vec::new(), ..farm.hear(worker) });
        }
    }
}

fn a_build_whose_later_seeds_take_minutes_leaves_a_core_to_others(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let quick = farm.submit("ann", ENDLESS);
    let mut workers = fake_workers(4, never);
    (0..10).for_each(|_| farm.round(&mut workers));
    // Its first seeds are so quick that its leases are expected to cost next to nothing.
    let slow = farm.submit("bob", ENDLESS);
    for _ in 0..20 {
        for worker in &mut workers {
            let is_slow = campaign_of(worker) == slow;
            worker.seed_time = Duration::from_millis(if is_slow { 1 } else { 1000 });
            if !is_slow || farm.status(slow).seeds_checked == 0 {
                worker.work(u64::MAX);
            }
            farm.talk(worker);
        }
    }
    assert_eq!([slow, quick].map(|id| farm.status(id).leases), [3, 1]);

    // A worker gives back a lease that has waited behind those runs.
    let worker = workers.iter_mut().find(|it| campaign_of(it) == quick).unwrap();
    worker.end(End::Done);
    farm.talk(worker);
    assert_eq!(farm.status(slow).leases, 3);
}

fn a_slow_build_that_comes_first_leaves_a_core_for_a_newcomer(database: TestDatabase) {
    let (farm, mut workers) = (Farm::on(database), fake_workers(4, never));
    let slow = farm.submit("bob", ENDLESS);
    farm.talk_to_all(&mut workers);
    let quick = farm.submit("ann", ENDLESS);
    farm.talk_to_all(&mut workers);
    assert_eq!([slow, quick].map(|id| farm.status(id).leases), [3, 1]);
}

fn so_does_one_on_a_farm_of_two_or_three_cores(database: TestDatabase) {
    let (farm, mut workers) = (Farm::on(database), fake_workers(3, never));
    for cores in [2, 3] {
        let workers = &mut workers[..cores];
        let slow = farm.submit("bob", ENDLESS);
        (0..2).for_each(|_| farm.talk_to_all(workers));
        let quick = farm.submit("ann", ENDLESS);
        farm.talk_to_all(workers);
        assert_eq!([slow, quick].map(|id| farm.status(id).leases), [cores - 1, 1]);
        farm.db.cancel(&user("bob"), slow).unwrap();
        farm.db.cancel(&user("ann"), quick).unwrap();
    }
}

/// Two users' campaigns on two cores. Bob's has had results, and the first worker is at its seeds.
fn two_cores_shared(farm: &mut Farm) -> Vec<FakeWorker> {
    let mut workers = fake_workers(2, never);
    farm.submit("ann", ENDLESS);
    let bobs = farm.submit("bob", ENDLESS);
    (0..5).for_each(|_| farm.round(&mut workers));
    workers.sort_by_key(|worker| campaign_of(worker) != bobs);
    assert!(matches!(workers[0].task(), Some(Task::Seeds { .. })));
    assert_eq!(Vec::from_iter(workers.iter().map(campaign_of)), [bobs, FarmId(1)]);
    workers
}

fn a_lone_hunt_for_the_first_failure_gets_every_core_once_short_runs_have_ended(
    database: TestDatabase,
) {
    let farm = Farm::on(database);
    farm.submit_with("ann", ENDLESS, |it| (it.goal.mode, it.goal.first) = (Mode::Mixed, true));
    let mut workers = fake_workers(8, never);
    let busy = |workers: &mut [FakeWorker]| {
        farm.talk_to_all(workers);
        workers.iter().filter_map(FakeWorker::task).count()
    };
    assert_eq!(busy(&mut workers), 6);
    let mut piece = Piece::new(workers[0].leases[0].0.lease);
    piece.batch.tally.totals.guided.runs = 10;
    workers[0].outbox.push(piece);
    assert_eq!(busy(&mut workers), 8);
}

fn a_second_campaign_does_not_take_the_last_core(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let mut workers = two_cores_shared(&mut farm);
    let second = farm.submit("bob", ENDLESS);
    // A third user changes nothing.
    farm.submit_with("cy", ENDLESS, |it| it.priority = Priority::Background);
    for _ in 0..10 {
        farm.round(&mut workers[1..]);
        assert_eq!(campaign_of(&workers[1]), FarmId(1));
    }
    farm.round(&mut workers[..1]);
    assert_eq!(campaign_of(&workers[0]), second);
}

fn nor_does_a_task_of_a_user_whose_runs_are_slow(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let mut workers = two_cores_shared(&mut farm);
    // Its lease has a failure, and then a run that takes minutes.
    farm.pass(LEASE_LIFE / 4);
    workers[0].symptom = |_| Some("stale read".into());
    workers[0].work(1);
    let reply = farm.hear(&workers[0]);
    workers[0].apply(ExchangeReply { drain: Vec::new(), ..reply });
    for _ in 0..10 {
        farm.round(&mut workers[1..]);
        assert_eq!(campaign_of(&workers[1]), FarmId(1));
    }
    workers[0].end(End::Done);
    farm.talk(&mut workers[0]);
    assert!(matches!(workers[0].task(), Some(Task::Shrink(_))));
}

fn long_runs_are_not_preempted_and_a_newcomer_gets_the_first_core_that_is_free(
    database: TestDatabase,
) {
    let (mut farm, mut workers) = (Farm::on(database), fake_workers(4, sevenths));
    let slow = farm.submit_with("bob", "0..300", |it| it.goal.shrink = false);
    let has_seeds = |it: &FakeWorker| matches!(it.task(), Some(Task::Seeds { .. }));
    while farm.status(slow).seeds_checked == 0 || !workers.iter().all(has_seeds) {
        farm.round(&mut workers);
    }
    let leases = |workers: &[FakeWorker]| {
        Vec::from_iter(workers.iter().flat_map(|it| &it.leases).map(|it| it.0.lease))
    };
    let before = leases(&workers);
    let quick = farm.submit("ann", ENDLESS);
    (0..3).for_each(|_| wait_in_long_runs(&farm, &mut workers));
    assert_eq!(leases(&workers), before);

    workers[0].work(u64::MAX);
    farm.talk(&mut workers[0]);
    assert_eq!(campaign_of(&workers[0]), quick);
    farm.db.cancel(&user("ann"), quick).unwrap();
    farm.talk_to_all(&mut workers);
    // Those that were drained before any result are not offered this campaign for a few seconds.
    farm.round(&mut workers);
    farm.pass(Duration::from_secs(5));
    assert_eq!(farm.finish(slow, &mut workers).seeds_checked, 300);
    assert_eq!(farm.failing(slow), Vec::from_iter((0..300).step_by(7)));
}

/// Eight workers, which have checked their seeds of Bob's and go on with short runs.
fn at_short_runs(farm: &Farm) -> (FarmId, Vec<FakeWorker>) {
    let id = farm.submit_with("bob", ENDLESS, |it| it.goal.mode = Mode::Mixed);
    let mut workers = fake_workers(8, never);
    workers.iter_mut().for_each(|worker| {
        farm.talk(worker);
        let Some(Task::Seeds { seeds, .. }) = worker.task() else { panic!("it has no seeds") };
        let mut piece = Piece::new(worker.leases[0].0.lease);
        seeds
            .numbers()
            .for_each(|it| fake::check(&mut piece.batch, Seed(it), Duration::from_secs(9), None));
        worker.outbox.push(piece);
        farm.talk(worker);
    });
    (id, workers)
}

/// How many of Bob's leases are cut short for other work, after a short run of so many `seconds`.
fn make_way(farm: &Farm, workers: &mut [FakeWorker], seconds: u64) -> usize {
    let talk = |worker: &mut FakeWorker| {
        let mut piece = Piece::new(worker.leases[0].0.lease);
        let totals = &mut piece.batch.tally.totals;
        (totals.guided.runs, totals.elapsed) = (1, Duration::from_secs(seconds));
        worker.outbox.push(piece);
        let reply = farm.hear(worker);
        let count = reply.drain.len();
        assert_eq!((reply.assignments.len(), reply.withdrawn.len()), (count, 0));
        worker.apply(reply);
        farm.talk(worker);
        count
    };
    workers.iter_mut().filter(|it| campaign_of(it) == FarmId(1)).map(talk).sum()
}

fn short_runs_make_way_for_a_newcomers_job_until_it_has_an_equal_share(database: TestDatabase) {
    let farm = Farm::on(database);
    let (bobs, mut workers) = at_short_runs(&farm);
    let (key, build) = (Key::random(), fake::build("new").0);
    farm.db.lend("ann", &LoanTerms { key, build, other_build: None, campaign: None }, 8).unwrap();
    assert_eq!([10, 0, 0].map(|seconds| make_way(&farm, &mut workers, seconds)), [0, 4, 0]);
    assert_eq!(farm.status(bobs).leases, 4);
    assert_eq!(farm.db.audit(bobs).unwrap().problems, [""; 0]);
}

fn short_runs_make_way_for_a_newcomers_first_seeds_but_not_for_their_own_users(
    database: TestDatabase,
) {
    let farm = Farm::on(database);
    let (_, mut workers) = at_short_runs(&farm);
    let second = farm.submit("bob", ENDLESS);
    farm.submit_with("cy", ENDLESS, |it| it.priority = Priority::Background);
    assert_eq!(make_way(&farm, &mut workers, 0), 0);
    farm.db.cancel(&user("bob"), second).unwrap();
    let anns = farm.submit("ann", ENDLESS);
    assert_eq!((make_way(&farm, &mut workers, 0), farm.status(anns).leases), (4, 4));
}

fn a_core_that_two_users_may_not_have_yet_does_not_go_to_the_background(database: TestDatabase) {
    let (mut farm, mut workers) = (Farm::on(database), fake_workers(2, never));
    let hunts = ["ann", "bob"].map(|owner| farm.submit(owner, ENDLESS));
    let soak = farm.submit_with("cy", ENDLESS, |it| it.priority = Priority::Background);
    (0..5).for_each(|_| farm.round(&mut workers));
    assert_eq!(hunts.map(|id| farm.status(id).leases), [1, 1]);
    // A worker asks for its next lease a little before it needs it.
    farm.db.exchange(&[&Exchange { want: 1, ..workers[0].exchange() }]).unwrap();
    assert_eq!(farm.status(soak).leases, 0);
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

fn a_user_who_had_the_farm_alone_is_not_shut_out_for_long_once_others_come(database: TestDatabase) {
    let (mut farm, mut workers) = (Farm::on(database), fake_workers(64, never));
    let early = farm.submit("ann", ENDLESS);
    farm.talk_to_all(&mut workers);
    (0..15).for_each(|user| _ = farm.submit(&format!("user-{user}"), ENDLESS));
    for worker in &mut workers {
        worker.seed_time = Duration::from_secs(60);
        worker.work(u64::MAX);
        worker.seed_time = Duration::from_secs(1);
    }
    (0..30).for_each(|_| farm.round(&mut workers));
    assert!(farm.status(early).leases > 0);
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

#[test]
fn a_background_hunts_shrinking_takes_no_core_from_its_search() {
    let helpers = [Priority::Normal, Priority::Background].map(|priority| {
        let (farm, mut workers) = (Farm::on(TestDatabase::sqlite()), fake_workers(4, never));
        let campaign = Some(farm.submit_with("ann", ENDLESS, |hunt| hunt.priority = priority));
        let build = fake::build("old").0;
        let terms = LoanTerms { key: Key::random(), build, other_build: None, campaign };
        farm.db.lend("workers", &terms, 3).unwrap();
        farm.talk_to_all(&mut workers);
        workers.iter().filter_map(FakeWorker::task).any(|task| !task.is_search())
    });
    assert_eq!(helpers, [true, false]);
}
