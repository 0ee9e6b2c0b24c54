//! Work that was not done does not count as done.

use crate::farm::*;
use reprise_campaign::Mode;
use reprise_campaign::guided::failure_id;
use reprise_farm::api::{End, Ending, FarmId, Key, LoanTerms, Task};
use reprise_farm::fixtures::{FakeWorker, TestDatabase, fake, on_both_databases};
use reprise_plan::{FailureKind, Seed};
use std::time::Duration;

on_both_databases!(
    short_runs_that_a_lease_leaves_come_before_more_seeds,
    so_do_those_of_a_worker_that_dies,
    a_short_run_that_no_worker_can_finish_is_unsupported_under_its_own_id,
    one_that_another_worker_finishes_is_not,
    time_in_which_no_worker_serves_a_hunt_is_not_spent,
    nor_is_time_in_which_its_lease_waits_for_a_core,
    workers_that_cannot_start_a_build_use_up_no_tries,
    nor_do_they_keep_a_repetition_from_the_only_sound_machine,
    nor_send_it_back_to_its_own_machine_while_another_is_sound,
    borrowed_cores_do_not_keep_a_failure_from_being_shrunk,
);

const LEFT: Duration = Duration::from_secs(280);

/// A mixed hunt, whose first seed `worker` has checked. It has yet to say so.
fn after_the_first_seed(farm: &Farm, worker: &mut FakeWorker) -> FarmId {
    let id = farm.submit_with("ann", "0..1000000", |it| {
        (it.goal.mode, it.goal.budget, it.goal.shrink) = (Mode::Mixed, Some(LEFT / 10), false);
    });
    farm.talk(worker);
    worker.work(1);
    id
}

fn short_runs_that_a_lease_leaves_come_before_more_seeds(database: TestDatabase) {
    let (mut farm, mut workers) = (Farm::on(database), fake_workers(1, never));
    let id = after_the_first_seed(&farm, &mut workers[0]);
    (workers[0].outbox[0].short_runs_left, workers[0].outbox[0].spot_check) = (LEFT, None);
    farm.talk(&mut workers[0]);
    assert!(matches!(workers[0].task(), Some(&Task::ShortRuns(LEFT))));

    // They are drained in their turn, and what is left of them is still owed.
    farm.pass(Duration::from_secs(16));
    farm.talk(&mut workers[0]);
    workers[0].outbox[0].short_runs_left = LEFT / 2;
    farm.talk(&mut workers[0]);
    assert!(matches!(workers[0].task(), Some(&Task::ShortRuns(left)) if left == LEFT / 2));
    let status = farm.finish(id, &mut workers);
    assert_eq!((status.seeds_checked, status.guided_runs), (1, 1));
}

fn so_do_those_of_a_worker_that_dies(database: TestDatabase) {
    let (mut farm, mut dead) = (Farm::on(database), FakeWorker::new("dead", never));
    let id = after_the_first_seed(&farm, &mut dead);
    (dead.outbox[0].short_runs_left, dead.outbox[0].end) = (LEFT, None);
    farm.db.exchange(&[&reprise_farm::api::Exchange { want: 0, ..dead.exchange() }]).unwrap();
    farm.pass(2 * LEASE_LIFE);
    let status = farm.finish(id, &mut fake_workers(1, never));
    assert_eq!((status.seeds_checked, status.guided_runs), (1, 1));
}

/// Its first seed fails, and the worker cannot finish a short run that follows.
fn with_an_unfinished_short_run(farm: &Farm, workers: &mut [FakeWorker]) -> FarmId {
    let id = after_the_first_seed(farm, &mut workers[0]);
    let piece = &mut workers[0].outbox[0];
    piece.end = Some(End::Failed("the plan is refused".into()));
    piece.unfinished = Some(Box::new(fake::plan(Seed(77))));
    id
}

fn only_the_first(seed: Seed) -> Option<String> {
    (seed.0 == 0).then(|| "stale read".into())
}

fn a_short_run_that_no_worker_can_finish_is_unsupported_under_its_own_id(database: TestDatabase) {
    let (mut farm, mut workers) = (Farm::on(database), fake_workers(5, only_the_first));
    let (id, mut tried_by) = (with_an_unfinished_short_run(&farm, &mut workers), Vec::new());
    for _ in 0..20 {
        farm.round(&mut workers);
        for worker in workers.iter_mut().filter(|it| matches!(it.task(), Some(Task::Finish(_)))) {
            worker.end(End::Failed("the plan is refused".into()));
            tried_by.push(worker.name.clone());
        }
    }
    assert!(matches!(&tried_by[..], [a, b] if a != b && !tried_by.contains(&workers[0].name)));
    farm.finish(id, &mut workers);
    assert_eq!(farm.failing(id), [0, failure_id(&fake::plan(Seed(77))).0]);
    let findings = farm.db.results(id).unwrap().findings.into_iter().map(|it| it.finding);
    let unfinished =
        Vec::from_iter(findings.filter(|it| it.failure.kind == FailureKind::Unsupported));
    assert_eq!(unfinished[0].plan, fake::plan(Seed(77)));
    assert!(unfinished[0].failure.summary.contains("the plan is refused"));
}

fn one_that_another_worker_finishes_is_not(database: TestDatabase) {
    let (mut farm, mut workers) = (Farm::on(database), fake_workers(2, only_the_first));
    let id = with_an_unfinished_short_run(&farm, &mut workers);
    assert_eq!(farm.finish(id, &mut workers).ending, Some(Ending::Limit));
    assert_eq!(farm.failing(id), [0]);
    assert_eq!(farm.db.results(id).unwrap().totals.guided.second_runs, 1);
}

fn time_in_which_no_worker_serves_a_hunt_is_not_spent(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let id = farm.submit_with("ann", "0..200", |it| it.goal.time_limit = Some(LEASE_LIFE / 100));
    let mut dead = fake_workers(1, never);
    (0..3).for_each(|_| farm.round(&mut dead));
    farm.pass(2 * LEASE_LIFE);
    let status = farm.finish(id, &mut fake_workers(1, never));
    assert_eq!((status.ending, status.seeds_checked), (Some(Ending::Complete), 200));
}

fn nor_is_time_in_which_its_lease_waits_for_a_core(database: TestDatabase) {
    let (mut farm, mut workers) = (Farm::on(database), fake_workers(1, never));
    let id = farm.submit_with("ann", "0..20", |it| it.goal.time_limit = Some(LEASE_LIFE / 100));
    farm.talk(&mut workers[0]);
    farm.pass(LEASE_LIFE / 50);
    let mut exchange = workers[0].exchange();
    exchange.waiting.clone_from(&exchange.holding);
    farm.db.exchange(&[&exchange]).unwrap();
    assert_eq!(farm.finish(id, &mut workers).ending, Some(Ending::Complete));
}

fn fail_to_start(worker: &mut FakeWorker) {
    worker.end(End::Failed("the worker cannot start a process".into()));
    worker.outbox[0].never_began = true;
}

fn workers_that_cannot_start_a_build_use_up_no_tries(database: TestDatabase) {
    let (mut farm, mut sound) = (Farm::on(database), fake_workers(1, sevenths));
    let id = farm.submit("ann", "0..1");
    (0..2).for_each(|_| farm.round(&mut sound));
    let mut faulty = ["w", "x", "y", "z"].map(|name| FakeWorker::new(name, sevenths));
    for worker in &mut faulty {
        farm.talk(worker);
        farm.db.sweep().unwrap();
        assert!(matches!(worker.task(), Some(Task::Shrink(_))));
        fail_to_start(worker);
        farm.talk(worker);
        assert!(worker.task().is_none());
    }
    farm.pass(2 * LEASE_LIFE);
    assert_eq!(farm.finish(id, &mut sound).findings_shrunk, 1);
}

/// Hunts on one sound machine, beside a faulty worker and the `idle` ones. No time passes.
fn finishes_beside_a_faulty_worker(farm: &mut Farm, idle: &mut [FakeWorker]) -> bool {
    idle.iter_mut().for_each(|worker| farm.talk(worker));
    let (id, mut sound) = (farm.submit("ann", "0..1"), fake_workers(1, sevenths));
    (0..2).for_each(|_| farm.round(&mut sound));
    let (mut faulty, mut repetitions) = (FakeWorker::new("faulty", sevenths), 0);
    for _ in 0..20 {
        farm.round(&mut sound);
        farm.talk(&mut faulty);
        if let Some(task) = faulty.task() {
            repetitions += u32::from(matches!(task, Task::Repeat { .. }));
            fail_to_start(&mut faulty);
        }
    }
    assert_eq!(repetitions, 1);
    farm.status(id).finished
}

fn nor_do_they_keep_a_repetition_from_the_only_sound_machine(database: TestDatabase) {
    assert!(finishes_beside_a_faulty_worker(&mut Farm::on(database), &mut []));
}

fn nor_send_it_back_to_its_own_machine_while_another_is_sound(database: TestDatabase) {
    let (mut farm, mut other) = (Farm::on(database), [FakeWorker::new("other", sevenths)]);
    assert!(!finishes_beside_a_faulty_worker(&mut farm, &mut other));
    farm.talk(&mut other[0]);
    assert!(matches!(other[0].task(), Some(Task::Repeat { .. })));
}

fn borrowed_cores_do_not_keep_a_failure_from_being_shrunk(database: TestDatabase) {
    let (mut farm, mut workers) = (Farm::on(database), fake_workers(3, sevenths));
    let (key, build) = (Key::random(), fake::build("new").0);
    farm.round(&mut workers);
    farm.db.lend("bob", &LoanTerms { key, build, other_build: None, campaign: None }, 3).unwrap();
    farm.talk_to_all(&mut workers);
    let id = farm.submit("ann", "0..1");
    for turn in 0..60 {
        let worker = &mut workers[turn % 3];
        match worker.task() {
            Some(Task::Run { .. }) => worker.end(End::Yielded),
            _ => worker.work(u64::MAX),
        }
        farm.talk(worker);
        farm.round(&mut []);
    }
    assert_eq!(farm.status(id).findings_shrunk, 1);
}
