//! A pass, a recheck or a confirmation that comes after its lease has expired is still compared with
//! what other workers have said, in either order.

use crate::farm::*;
use reprise_campaign::Label;
use reprise_farm::api::{Exchange, FarmId, Task};
use reprise_farm::fixtures::{FakeWorker, TestDatabase, fake, on_both_databases};
use reprise_plan::{FailureKind, Seed};

on_both_databases!(
    a_pass_of_a_seed_that_fails_before_or_after_is_nondeterminism,
    a_seed_that_ends_in_two_ways_is_no_longer_its_findings_example,
    a_pass_that_agrees_with_the_record_changes_nothing,
    a_pass_does_not_contradict_a_seed_that_was_given_up,
    a_recheck_that_fails_outweighs_one_that_passes_before_or_after,
    no_hunt_relies_on_the_recheck_of_an_earlier_one,
    a_confirmation_that_differs_outweighs_one_that_agrees_before_or_after,
);

/// A worker that has done the first such task, and has lost its lease before telling.
fn sleeper(farm: &mut Farm, mut worker: FakeWorker, is_it: fn(&Task) -> bool) -> FakeWorker {
    for _ in 0..100 {
        farm.round(std::slice::from_mut(&mut worker));
        if worker.task().is_some_and(is_it) {
            worker.work(u64::MAX);
            farm.pass(2 * LEASE_LIFE);
            return worker;
        }
    }
    panic!("it never got that task");
}

fn is_seeds(task: &Task) -> bool {
    matches!(task, Task::Seeds { .. })
}

fn is_recheck(task: &Task) -> bool {
    matches!(task, Task::Recheck(_))
}

/// The report is made twice, by a worker that wants nothing more.
fn tell(farm: &Farm, worker: &FakeWorker) {
    let exchange = Exchange { want: 0, leaving: true, ..worker.exchange() };
    for _ in 0..2 {
        assert_eq!(farm.db.exchange(&[&exchange]).unwrap()[0].unrecorded, []);
    }
}

/// Finishes a campaign and its diagrams, and hears the sleeper before or after that.
fn finish(
    farm: &mut Farm,
    id: FarmId,
    (sleeper, is_told_first): (&FakeWorker, bool),
    symptom: fn(Seed) -> Option<String>,
) {
    let mut others = fake_workers(2, symptom);
    // A late result that finds its seed unissued counts, and there would be no second.
    farm.talk_to_all(&mut others);
    if !is_told_first {
        farm.finish(id, &mut others);
    }
    tell(farm, sleeper);
    farm.finish(id, &mut others);
    (0..5).for_each(|_| farm.round(&mut others));
    farm.pass(2 * LEASE_LIFE);
}

fn kinds(farm: &Farm, id: FarmId) -> Vec<(FailureKind, u64)> {
    let findings = farm.db.results(id).unwrap().findings.into_iter();
    findings.map(|it| (it.finding.failure.kind, it.finding.seeds)).collect()
}

fn a_pass_of_a_seed_that_fails_before_or_after_is_nondeterminism(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let top = (1u64 << 63) + 6;
    for (first, is_told_first) in [(0, true), (0, false), (top, false)] {
        let id = farm.submit("ann", &format!("{first}..{}", first + 10));
        let sleeper = sleeper(&mut farm, FakeWorker::new("sleeper", never), is_seeds);
        finish(&mut farm, id, (&sleeper, is_told_first), sevenths);
        let expected = [(FailureKind::Violation, 1), (FailureKind::Nondeterminism, 1)];
        assert_eq!((kinds(&farm, id), farm.failing(id)), (expected.into(), vec![first, first + 7]));
    }
}

fn a_seed_that_ends_in_two_ways_is_no_longer_its_findings_example(database: TestDatabase) {
    let mut farm = Farm::on(database);
    // The pass of seed 0 comes before its failure, between that and the next, or after both.
    for failures_before in [0, 1, 2] {
        let id = farm.submit_with("ann", "0..10", |it| it.goal.shrink = false);
        let sleeper = sleeper(&mut farm, FakeWorker::new("sleeper", never), is_seeds);
        let mut other = fake_workers(1, sevenths);
        farm.talk_to_all(&mut other);
        while farm.status(id).seeds_failed < failures_before {
            farm.round(&mut other);
        }
        tell(&farm, &sleeper);
        farm.finish(id, &mut other);
        let examples = farm.db.results(id).unwrap().findings.into_iter().map(|it| it.finding);
        let examples = examples.map(|it| (it.failure.kind, it.example_seed.0, it.plan.luck.0));
        let expected = [(FailureKind::Violation, 7, 7), (FailureKind::Nondeterminism, 0, 0)];
        assert_eq!(Vec::from_iter(examples), expected, "{failures_before}");
        (0..5).for_each(|_| farm.round(&mut other));
        farm.pass(2 * LEASE_LIFE);
    }
}

fn a_pass_that_agrees_with_the_record_changes_nothing(database: TestDatabase) {
    let mut farm = Farm::on(database);
    for is_told_first in [true, false] {
        let id = farm.submit("ann", "1..10");
        let sleeper = sleeper(&mut farm, FakeWorker::new("sleeper", sevenths), is_seeds);
        finish(&mut farm, id, (&sleeper, is_told_first), sevenths);
        assert_eq!(kinds(&farm, id), [(FailureKind::Violation, 1)]);
        assert_eq!(farm.status(id).seeds_checked, 9);
    }
}

fn a_pass_does_not_contradict_a_seed_that_was_given_up(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let id = farm.submit("ann", "0..1");
    let mut victims = fake_workers(9, never);
    for victim in &mut victims {
        farm.talk(victim);
        farm.pass(2 * LEASE_LIFE);
    }
    victims[0].work(1);
    finish(&mut farm, id, (&victims[0], false), never);
    assert_eq!(kinds(&farm, id), [(FailureKind::Unsupported, 1)]);
}

fn recheck_on(farm: &Farm, build: &str) -> FarmId {
    farm.submit_with("ann", "1..3", |it| {
        (it.build_id, it.goal.recheck) = (fake::build(build).0, true);
    })
}

fn with_a_finding(database: TestDatabase) -> Farm {
    let (mut farm, mut workers) = (Farm::on(database), fake_workers(2, sevenths));
    farm.finish(farm.submit("ann", "0..10"), &mut workers);
    (0..5).for_each(|_| farm.round(&mut workers));
    farm.pass(2 * LEASE_LIFE);
    farm
}

fn assert_still_fails(farm: &Farm, id: FarmId) {
    let [recheck] = &farm.db.export(id).unwrap().rechecks[..] else { panic!("not one") };
    assert_eq!((recheck.label(), recheck.remaining.len()), (Label::Known, 1));
    assert_eq!(farm.db.export(id).unwrap().findings.len(), 1);
    assert_ne!(farm.db.overview().unwrap().findings[0].label, Label::Gone);
}

fn a_recheck_that_fails_outweighs_one_that_passes_before_or_after(database: TestDatabase) {
    let mut farm = with_a_finding(database);
    for (build, is_told_first) in [("edited", true), ("new", false)] {
        let id = recheck_on(&farm, build);
        let sleeper = sleeper(&mut farm, FakeWorker::new("sleeper", sevenths), is_recheck);
        finish(&mut farm, id, (&sleeper, is_told_first), never);
        assert_still_fails(&farm, id);
        tell(&farm, &sleeper);
        assert!(farm.status(id).finished, "a repeat changes nothing");
    }
}

fn no_hunt_relies_on_the_recheck_of_an_earlier_one(database: TestDatabase) {
    let (mut farm, mut others) = (with_a_finding(database), fake_workers(2, never));
    let first = recheck_on(&farm, "new");
    let sleeper = sleeper(&mut farm, FakeWorker::new("sleeper", sevenths), is_recheck);
    farm.finish(first, &mut others);
    let second = recheck_on(&farm, "new");
    others.iter_mut().for_each(|it| it.symptom = sevenths);
    farm.finish(second, &mut others);
    assert_still_fails(&farm, second);
    tell(&farm, &sleeper);
    for id in [first, second] {
        farm.finish(id, &mut others);
        assert_still_fails(&farm, id);
    }
}

fn a_confirmation_that_differs_outweighs_one_that_agrees_before_or_after(database: TestDatabase) {
    let mut farm = Farm::on(database);
    for is_told_first in [true, false] {
        let (id, mut worker) = (farm.submit("ann", "0..1"), FakeWorker::new("sleeper", sevenths));
        while !matches!(worker.task(), Some(Task::Repeat { .. })) {
            farm.round(std::slice::from_mut(&mut worker));
        }
        worker.hash_offset = 1;
        worker.work(1);
        farm.pass(2 * LEASE_LIFE);
        finish(&mut farm, id, (&worker, is_told_first), sevenths);
        let view = farm.db.results(id).unwrap().findings.remove(0);
        assert!(!view.finding.replayed && !view.confirmation.unwrap().same);
    }
}
