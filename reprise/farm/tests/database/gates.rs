//! A gate's verdict is of all its failures, whatever becomes of the workers that prepare and compare it.

use crate::farm::*;
use reprise_driver::runner::BuildId;
use reprise_farm::api::{
    End, Ending, FarmId, GateRequest, GateStage, GateStep, Role, Task, TokenInfo,
};
use reprise_farm::fixtures::{FakeWorker, TestDatabase, on_both_databases};

on_both_databases!(
    nothing_is_searched_until_some_worker_has_prepared_the_goal,
    a_verdict_that_has_missed_a_late_failure_is_dropped,
    a_late_failure_takes_a_verdict_back,
    a_comparison_that_no_worker_can_make_is_no_pass,
    a_gate_that_is_cancelled_while_it_is_compared_is_no_pass,
);

fn submit(farm: &Farm) -> FarmId {
    farm.submit_with("ann", "0..5", |submission| {
        (submission.goal.base, submission.goal.shrink) = (Some(BuildId::of(b"edited")), false);
        submission.gate = Some(GateRequest::default());
    })
}

fn is_comparing(worker: &FakeWorker) -> bool {
    matches!(worker.task(), Some(Task::Gate { step: GateStep::Compare, .. }))
}

/// Lets a worker do everything until it has been given the comparison.
fn work_until_comparing(farm: &mut Farm, worker: &mut FakeWorker) {
    for _ in 0..100 {
        if is_comparing(worker) {
            return;
        }
        farm.round(std::slice::from_mut(worker));
    }
    panic!("it was never given the comparison");
}

/// A gate, and a worker that saw its seed 0 fail but lost its lease before telling.
fn with_an_untold_failure(database: TestDatabase) -> (Farm, FarmId, FakeWorker) {
    let (mut farm, mut sleeper) = (Farm::on(database), FakeWorker::new("sleeper", sevenths));
    let id = submit(&farm);
    while !matches!(sleeper.task(), Some(Task::Seeds { .. })) {
        farm.round(std::slice::from_mut(&mut sleeper));
    }
    sleeper.work(1);
    farm.pass(2 * LEASE_LIFE);
    (farm, id, sleeper)
}

fn tell(farm: &Farm, worker: &FakeWorker) {
    let exchange = reprise_farm::api::Exchange { want: 0, leaving: true, ..worker.exchange() };
    farm.db.exchange(&[&exchange]).unwrap();
}

fn nothing_is_searched_until_some_worker_has_prepared_the_goal(database: TestDatabase) {
    let (mut farm, mut workers) = (Farm::on(database), fake_workers(3, never));
    let id = submit(&farm);
    farm.talk_to_all(&mut workers);
    let tasks = Vec::from_iter(workers.iter().filter_map(FakeWorker::task));
    assert!(matches!(tasks[..], [Task::Gate { step: GateStep::Prepare { .. }, base: Some(_) }]));
    let reader = TokenInfo { role: Role::Worker, ..user("workers") };
    assert!(farm.db.admit_reader(&reader, id).is_ok());

    farm.pass(2 * LEASE_LIFE);
    let status = farm.finish(id, &mut fake_workers(2, never));
    assert!(status.passed && status.gate == Some(GateStage::Compared) && status.seeds_checked == 5);
    assert!(farm.db.export(id).unwrap().is_compared && farm.db.admit_reader(&reader, id).is_err());
}

fn a_verdict_that_has_missed_a_late_failure_is_dropped(database: TestDatabase) {
    let (mut farm, id, sleeper) = with_an_untold_failure(database);
    let mut judge = FakeWorker::new("judge", never);
    work_until_comparing(&mut farm, &mut judge);
    assert!(!farm.status(id).finished);
    tell(&farm, &sleeper);
    // The search is over again, and the next comparison waits, before the first one answers.
    farm.grouper.step().unwrap();
    assert_eq!(farm.status(id).gate, Some(GateStage::Comparing));
    judge.work(1);
    farm.talk(&mut judge);
    assert!(!farm.status(id).finished && !farm.db.export(id).unwrap().is_compared);

    let status = farm.finish(id, &mut [judge]);
    assert!(!status.passed && status.gate == Some(GateStage::Compared) && status.findings == 1);
}

fn a_late_failure_takes_a_verdict_back(database: TestDatabase) {
    let (mut farm, id, sleeper) = with_an_untold_failure(database);
    let mut others = fake_workers(2, never);
    assert!(farm.finish(id, &mut others).passed);
    tell(&farm, &sleeper);
    assert!(!farm.status(id).passed && !farm.db.export(id).unwrap().is_compared);
    let status = farm.finish(id, &mut others);
    assert!(!status.passed && status.gate == Some(GateStage::Compared));
}

fn a_comparison_that_no_worker_can_make_is_no_pass(database: TestDatabase) {
    let (mut farm, mut worker) = (Farm::on(database), FakeWorker::new("judge", never));
    let id = submit(&farm);
    while !farm.status(id).finished {
        work_until_comparing(&mut farm, &mut worker);
        worker.end(End::Failed("it has no room".into()));
        farm.talk(&mut worker);
    }
    let status = farm.status(id);
    assert!(!status.passed && status.ending == Some(Ending::Complete));
    assert!(!farm.db.export(id).unwrap().is_compared);
}

fn a_gate_that_is_cancelled_while_it_is_compared_is_no_pass(database: TestDatabase) {
    let (mut farm, mut worker) = (Farm::on(database), FakeWorker::new("judge", never));
    let id = submit(&farm);
    work_until_comparing(&mut farm, &mut worker);
    farm.db.cancel(&user("ann"), id).unwrap();
    let status = farm.finish(id, &mut [worker]);
    assert!(!status.passed && status.ending == Some(Ending::Cancelled));
    assert!(!farm.db.export(id).unwrap().is_compared);
}
