//! Neither a campaign's limit nor a worker's leaves a seed without a result.

use crate::farm::*;
use reprise_campaign::{Mode, Profile};
use reprise_farm::api::{End, Ending, Exchange, FarmId, Status, Task};
use reprise_farm::fixtures::{FakeWorker, TestDatabase, fake, on_both_databases};
use reprise_plan::{FailureKind, Seed};
use std::time::Duration;

on_both_databases!(
    the_seeds_of_a_dead_worker_are_checked_although_the_budget_is_spent,
    the_seeds_of_a_lease_that_is_cut_short_are_checked_although_the_time_is_up,
    a_hunt_whose_time_is_up_does_not_end_on_a_seed_that_no_worker_began,
    the_search_and_all_jobs_of_shrinking_share_one_budget,
    shrinking_gets_only_the_time_that_is_left,
    a_seed_that_no_worker_can_finish_gets_a_result_and_the_others_are_checked,
    a_seed_that_kills_its_workers_gets_a_result_which_a_real_failure_replaces,
    a_seed_that_kills_its_workers_takes_no_other_with_it,
    one_machine_cannot_give_a_seed_up_while_another_could_run_it,
    a_build_that_can_finish_no_seed_ends_its_campaign,
    a_slow_guided_seed_is_not_drained_before_it_is_done,
    a_profile_is_never_parsed,
    a_profile_is_not_parsed_to_choose_rechecks,
);

fn the_seeds_of_a_dead_worker_are_checked_although_the_budget_is_spent(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let id = farm.submit_with("ann", "0..1000", |it| it.goal.budget = Some(Duration::from_secs(5)));
    farm.add_spare_core();
    farm.talk(&mut FakeWorker::new("dead", never));
    let mut others = fake_workers(1, |seed| (seed.0 == 0).then(|| "stale read".into()));
    others[0].seed_time = Duration::from_secs(6);
    (0..5).for_each(|_| farm.round(&mut others));
    assert_eq!(farm.status(id).ending, Some(Ending::Limit));
    farm.pass(2 * LEASE_LIFE);
    assert_eq!((farm.finish(id, &mut others).seeds_checked, farm.failing(id)), (2, vec![0]));
}

fn the_seeds_of_a_lease_that_is_cut_short_are_checked_although_the_time_is_up(
    database: TestDatabase,
) {
    let mut farm = Farm::on(database);
    let id = farm.submit_with("ann", "0..1000", |it| it.goal.time_limit = Some(LEASE_LIFE / 4));
    let mut workers = fake_workers(1, |seed| (seed.0 == 2).then(|| "stale read".into()));
    while !matches!(workers[0].task(), Some(Task::Seeds { seeds, .. }) if seeds.numbers() == (1..3))
    {
        farm.round(&mut workers);
    }
    farm.pass(LEASE_LIFE / 2);
    // Its executor had checked seed 1, and was killed during seed 2 before it had said so.
    workers[0].end(End::Done);
    workers[0].outbox[0].stopped_at = Some(Seed(1));
    farm.talk(&mut workers[0]);
    farm.pass(Duration::from_secs(5));
    assert_eq!((farm.finish(id, &mut workers).seeds_checked, farm.failing(id)), (3, vec![2]));
}

fn a_hunt_whose_time_is_up_does_not_end_on_a_seed_that_no_worker_began(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let id = farm.submit_with("ann", "0..1000", |it| it.goal.time_limit = Some(LEASE_LIFE / 4));
    let mut dead = FakeWorker::new("dead", never);
    farm.talk(&mut dead);
    farm.pass(LEASE_LIFE / 4);
    farm.hear(&dead);
    assert_eq!(farm.status(id).ending, Some(Ending::Limit));
    farm.pass(2 * LEASE_LIFE);
    (0..3).for_each(|_| farm.round(&mut []));
    assert!(!farm.status(id).finished);
    assert_eq!(farm.finish(id, &mut fake_workers(1, sevenths)).seeds_failed, 1);
}

fn the_search_and_all_jobs_of_shrinking_share_one_budget(database: TestDatabase) {
    let (mut farm, budget) = (Farm::on(database), Duration::from_secs(100));
    let id = farm.submit_with("ann", "0..1000", |it| {
        (it.goal.budget, it.goal.limits_shrinking) = (Some(budget), true);
    });
    let mut workers = fake_workers(4, |seed| (seed.0 < 8).then(|| format!("symptom {seed}")));
    let status = farm.finish(id, &mut workers);
    // Each of the eight would take 20 s, if it were let.
    let shrinking = farm.db.results(id).unwrap().totals.shrink_cpu;
    assert!(shrinking > budget / 4, "{shrinking:?}");
    assert!(Duration::from_secs(status.seeds_checked) + shrinking <= budget, "{status:?}");
}

fn shrinking_gets_only_the_time_that_is_left(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let id = farm.submit_with("ann", "0..1", |it| {
        (it.goal.time_limit, it.goal.limits_shrinking) = (Some(LEASE_LIFE / 4), true);
    });
    let mut workers = fake_workers(1, sevenths);
    farm.round(&mut workers);
    farm.pass(LEASE_LIFE / 2);
    farm.finish(id, &mut workers);
    assert_eq!(farm.db.results(id).unwrap().totals.shrink_cpu, Duration::ZERO);
}

/// Does a worker's lease, but fails at the first seed that `is_too_slow`.
fn work_until(worker: &mut FakeWorker, is_too_slow: impl Fn(u64) -> bool) {
    let slow = match worker.task() {
        Some(Task::Seeds { seeds, .. }) => seeds.numbers().enumerate().find(|it| is_too_slow(it.1)),
        _ => None,
    };
    let Some((before, seed)) = slow else { return worker.work(u64::MAX) };
    worker.work(before as u64);
    worker.end(End::Failed("one run took over 300s".into()));
    worker.outbox.last_mut().unwrap().stopped_at = Some(Seed(seed));
}

/// `is_too_slow` is given a worker's place and a seed.
fn finish_with(
    farm: &mut Farm,
    id: FarmId,
    workers: &mut [FakeWorker],
    is_too_slow: impl Fn(usize, u64) -> bool,
) -> Status {
    for _ in 0..300 {
        for (place, worker) in workers.iter_mut().enumerate() {
            work_until(worker, |seed| is_too_slow(place, seed));
        }
        farm.talk_to_all(workers);
        farm.pass(Duration::from_secs(70));
        farm.grouper.step().unwrap();
        if farm.status(id).finished {
            return farm.finish(id, &mut []);
        }
    }
    panic!("it never finished: {:?}", farm.status(id));
}

fn a_seed_that_no_worker_can_finish_gets_a_result_and_the_others_are_checked(
    database: TestDatabase,
) {
    let mut farm = Farm::on(database);
    for count in [1, 2, 5] {
        let (id, mut workers) = (farm.submit("ann", "0..20"), fake_workers(count, sevenths));
        let status = finish_with(&mut farm, id, &mut workers, |_, seed| seed == 2);
        assert_eq!((status.ending, farm.failing(id)), (Some(Ending::Complete), vec![0, 2, 7, 14]));
        let unfinished = farm.db.results(id).unwrap().findings.remove(1).finding;
        assert_eq!(unfinished.failure.kind, FailureKind::Unsupported);
        assert_eq!(unfinished.plan, fake::plan(Seed(2)));
        assert!(unfinished.failure.summary.contains("over 300s"));
        (0..5).for_each(|_| farm.round(&mut workers));
        farm.pass(2 * LEASE_LIFE);
    }
}

fn a_seed_that_kills_its_workers_gets_a_result_which_a_real_failure_replaces(
    database: TestDatabase,
) {
    let mut farm = Farm::on(database);
    let id = farm.submit_with("ann", "0..1", |it| it.goal.shrink = false);
    let mut victims = fake_workers(9, sevenths);
    for victim in &mut victims {
        farm.talk(victim);
        farm.pass(2 * LEASE_LIFE);
    }
    let kind = |farm: &mut Farm| {
        assert_eq!(farm.finish(id, &mut fake_workers(1, never)).findings, 1);
        farm.db.results(id).unwrap().findings[0].finding.failure.kind
    };
    assert_eq!(kind(&mut farm), FailureKind::Unsupported);
    victims[0].work(1);
    farm.talk(&mut victims[0]);
    assert_eq!(kind(&mut farm), FailureKind::Violation);
}

fn a_seed_that_kills_its_workers_takes_no_other_with_it(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let id = farm.submit("ann", "0..2");
    for victim in fake_workers(9, never) {
        farm.db.exchange(&[&Exchange { want: 2, ..victim.exchange() }]).unwrap();
        farm.pass(2 * LEASE_LIFE);
    }
    farm.finish(id, &mut fake_workers(1, never));
    assert_eq!(farm.failing(id), [0]);
}

fn one_machine_cannot_give_a_seed_up_while_another_could_run_it(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let mut workers = fake_workers(2, never);
    farm.talk_to_all(&mut workers);
    let id = farm.submit("ann", "0..3");
    for _ in 0..20 {
        work_until(&mut workers[0], |_| true);
        farm.talk(&mut workers[0]);
        farm.pass(Duration::from_secs(70));
    }
    let status = finish_with(&mut farm, id, &mut workers, |place, _| place == 0);
    assert_eq!((status.ending, status.seeds_failed), (Some(Ending::Complete), 0));
}

fn a_build_that_can_finish_no_seed_ends_its_campaign(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let id = farm.submit("ann", "0..1000000");
    let mut workers = fake_workers(2, never);
    let ending = finish_with(&mut farm, id, &mut workers, |_, _| true).ending;
    assert!(matches!(&ending, Some(Ending::Broken(why)) if why.contains("over 300s")));
}

fn a_slow_guided_seed_is_not_drained_before_it_is_done(database: TestDatabase) {
    let farm = Farm::on(database);
    farm.submit_with("ann", "0..1", |it| it.goal.mode = Mode::Guided);
    let mut worker = FakeWorker::new("slow", never);
    farm.talk(&mut worker);
    farm.pass(Duration::from_secs(600));
    assert_eq!(farm.hear(&worker).drain, []);
}

/// Parsing this one overflows the stack.
fn deep_profile() -> Option<Profile> {
    let key = ["a"; 78].join(".");
    let toml = format!("{}b=1{}", format!("{key}={{").repeat(78), "}".repeat(78));
    Some(Profile { name: "deep.toml".into(), toml })
}

fn a_profile_is_never_parsed(database: TestDatabase) {
    let farm = Farm::on(database);
    farm.submit_with("ann", "0..1", |it| {
        it.goal.profile = deep_profile();
        (it.goal.mode, it.corpus) = (Mode::Mixed, Some("deep".into()));
    });
    let assignment = farm.hear(&FakeWorker::new("worker", never)).assignments.remove(0);
    assert_eq!(assignment.search.corpus.unwrap(), "deep");
}

/// Neither the submitter's, nor that of an earlier finding.
fn a_profile_is_not_parsed_to_choose_rechecks(database: TestDatabase) {
    let (mut farm, mut workers) = (Farm::on(database), fake_workers(2, sevenths));
    for (owner, build, profile, rechecks) in [
        ("ann", "old", deep_profile(), 0),
        ("bob", "edited", None, 0),
        ("ann", "new", deep_profile(), 1),
    ] {
        let id = farm.submit_with(owner, if owner == "ann" { "0..1" } else { "1..2" }, |it| {
            (it.build_id, it.goal.recheck) = (fake::build(build).0, true);
            it.goal.profile = profile.clone();
        });
        farm.finish(id, &mut workers);
        assert_eq!(farm.db.results(id).unwrap().rechecks.len(), rechecks, "{owner}");
    }
}
