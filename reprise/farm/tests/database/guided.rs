//! A failing short run is recorded exactly once, with its plan, however its report travels. The
//! corpus outlasts its coordinator.

use crate::farm::*;
use base64::prelude::{BASE64_STANDARD, Engine};
use reprise_campaign::guided::{Entry, failure_id};
use reprise_campaign::{Batch, Mode};
use reprise_farm::api::{CorpusPart, Exchange, FarmId, Piece, Priority, Task};
use reprise_farm::database::Corpora;
use reprise_farm::fixtures::{FakeWorker, TestDatabase, fake, on_both_databases};
use reprise_plan::Seed;
use serde_json::json;
use std::collections::BTreeSet;
use std::time::Duration;

on_both_databases!(
    a_failure_is_recorded_before_its_lease_has_finished_a_seed_and_is_shrunk_from_its_plan,
    a_failure_that_two_workers_find_and_repeat_is_recorded_once,
    a_failure_that_is_told_late_reopens_a_finished_campaign,
    a_failure_that_is_told_after_its_campaign_was_cancelled_is_kept,
    a_failure_counts_only_from_the_worker_that_had_the_lease,
    a_budget_buys_a_few_cores_and_keeps_the_same_ones,
    the_place_of_a_worker_that_has_gone_goes_to_another,
    short_runs_count_in_the_farms_rates,
    the_work_that_waits_is_that_of_the_unissued_seeds_of_normal_campaigns,
    forty_corpora_that_are_in_use_at_once_are_all_saved,
    corpora_are_kept_by_their_size_and_not_by_their_number,
    a_corpus_reaches_another_coordinator_whole_and_then_by_its_additions,
    the_leases_of_a_campaign_divide_the_replaying_of_its_corpus,
);

fn mixed(database: TestDatabase, shrink: bool) -> (Farm, FarmId) {
    let farm = Farm::on(database);
    let id = farm
        .submit_with("ann", "0..5", |it| (it.goal.mode, it.goal.shrink) = (Mode::Mixed, shrink));
    (farm, id)
}

fn the_failure() -> Seed {
    failure_id(&fake::plan(Seed(77)))
}

/// A worker that has a lease, and has seen the one short run fail without telling yet.
fn finder(farm: &Farm, name: &str) -> FakeWorker {
    let mut worker =
        FakeWorker::new(name, |seed| (seed == the_failure()).then(|| "stale read".into()));
    farm.talk(&mut worker);
    let (assignment, _) = worker.leases.front().unwrap();
    let mut seen = Batch::default();
    fake::check(&mut seen, the_failure(), worker.seed_time, Some("stale read"));
    let mut batch = Batch { failures: seen.failures, examples: seen.examples, ..Batch::default() };
    batch.plans.insert(the_failure(), fake::plan(Seed(77)));
    (batch.tally.totals.seeds_failed, batch.tally.totals.guided.failed) = (1, 1);
    worker.outbox.push(Piece { batch, ..Piece::new(assignment.lease) });
    worker
}

fn tell_twice(farm: &Farm, worker: &FakeWorker) {
    let exchange = Exchange { want: 0, ..worker.exchange() };
    exchange.check().unwrap();
    farm.db.exchange(&[&exchange, &exchange]).unwrap();
    farm.db.exchange(&[&exchange]).unwrap();
}

fn assert_recorded_once(farm: &mut Farm, id: FarmId, workers: &mut [FakeWorker]) {
    let status = farm.finish(id, workers);
    assert_eq!((status.seeds_checked, status.seeds_failed, status.findings), (5, 1, 1));
    assert_eq!(farm.failing(id), [the_failure().0]);
    let copy = farm.db.export(id).unwrap();
    assert_eq!(copy.plans, [(the_failure(), fake::plan(Seed(77)))].into());
    assert_eq!(copy.tally.totals.guided.failed, 1);
}

fn a_failure_is_recorded_before_its_lease_has_finished_a_seed_and_is_shrunk_from_its_plan(
    database: TestDatabase,
) {
    let (mut farm, id) = mixed(database, true);
    let mut workers = [finder(&farm, "finder")];
    farm.talk(&mut workers[0]);
    assert_eq!((farm.status(id).seeds_checked, farm.failing(id)), (0, vec![the_failure().0]));

    for round in 0.. {
        assert!(round < 100, "it was never shrunk");
        farm.round(&mut workers);
        if let Some(Task::Shrink(_)) = workers[0].task() {
            break;
        }
    }
    assert_eq!(workers[0].leases[0].0.plan.as_deref(), Some(&fake::plan(Seed(77))));
    assert_recorded_once(&mut farm, id, &mut workers);
}

fn a_failure_that_two_workers_find_and_repeat_is_recorded_once(database: TestDatabase) {
    let (mut farm, id) = mixed(database, false);
    farm.add_spare_core();
    let mut workers = [finder(&farm, "east"), finder(&farm, "west")];
    workers.iter().for_each(|worker| tell_twice(&farm, worker));
    assert_recorded_once(&mut farm, id, &mut workers);
}

fn a_failure_that_is_told_late_reopens_a_finished_campaign(database: TestDatabase) {
    let (mut farm, id) = mixed(database, false);
    let (sleeper, mut others) = (finder(&farm, "sleeper"), fake_workers(2, never));
    farm.pass(2 * LEASE_LIFE);
    assert_eq!(farm.finish(id, &mut others).seeds_failed, 0);
    tell_twice(&farm, &sleeper);
    assert_recorded_once(&mut farm, id, &mut others);
}

fn a_failure_that_is_told_after_its_campaign_was_cancelled_is_kept(database: TestDatabase) {
    let (mut farm, id) = mixed(database, false);
    let sleeper = finder(&farm, "sleeper");
    farm.db.cancel(&user("ann"), id).unwrap();
    assert_eq!(farm.finish(id, &mut []).seeds_failed, 0);
    tell_twice(&farm, &sleeper);
    assert_eq!(farm.finish(id, &mut []).findings, 1);
    assert_eq!(farm.failing(id), [the_failure().0]);
}

fn a_failure_counts_only_from_the_worker_that_had_the_lease(database: TestDatabase) {
    let (mut farm, id) = mixed(database, false);
    let mut forger = FakeWorker::new("finder", never);
    forger.outbox = finder(&farm, "finder").outbox;
    tell_twice(&farm, &forger);
    farm.pass(2 * LEASE_LIFE);
    tell_twice(&farm, &forger);
    assert_eq!(farm.finish(id, &mut fake_workers(2, never)).seeds_failed, 0);
}

fn entry(number: u64) -> Entry {
    let entry = json!({
        "plan": fake::plan(Seed(number)), "features": [number / 2], "events": 100,
        "build": fake::build("old").0, "trace_hash": "00", "fingerprint": "",
        "change": "not_compared", "confirmed": true,
    });
    serde_json::from_str(&entry.to_string()).unwrap()
}

fn forty_corpora_that_are_in_use_at_once_are_all_saved(database: TestDatabase) {
    let (farm, _) = mixed(database, false);
    let (corpora, names) =
        (Corpora::new(farm.db.clone()), (0..40).map(|it| format!("system-{it}")));
    for name in names.clone() {
        corpora.news(&name, 0);
    }
    for name in names.clone() {
        corpora.take(CorpusPart { entries: vec![entry(1)], ..CorpusPart::new(name) });
    }
    corpora.step().unwrap();

    let other = Corpora::new(farm.db.clone());
    assert!(names.into_iter().all(|name| other.download(&name).unwrap().entries.len() == 1));
}

fn a_corpus_reaches_another_coordinator_whole_and_then_by_its_additions(database: TestDatabase) {
    let farm = Farm::on(database);
    let part =
        CorpusPart { entries: (0..40).map(entry).collect(), ..CorpusPart::new("pretend".into()) };
    Corpora::new(farm.db.clone()).upload(part).unwrap();

    let other = Corpora::new(farm.db.clone());
    assert_eq!(other.download("pretend").unwrap().entries.len(), 20, "half showed nothing new");
    let plans = |packed: &[u8]| {
        let lines = zstd::decode_all(packed).unwrap();
        let parts = serde_json::Deserializer::from_slice(&lines).into_iter::<CorpusPart>();
        Vec::from_iter(parts.flat_map(|it| it.unwrap().entries).map(|it| it.id()))
    };
    let packed = other.pack("pretend").unwrap();
    let (sent, kept) = (plans(&packed[8..]), other.download("pretend").unwrap().entries);
    let distinct = BTreeSet::from_iter(sent.clone());
    assert_eq!([sent.len(), distinct.len()], [20; 2]);
    assert_eq!(distinct, kept.iter().map(Entry::id).collect());

    let third = Corpora::new(farm.db.clone());
    third.download("pretend").unwrap();
    let mut until = i64::from_le_bytes(*packed.first_chunk().unwrap());
    for new in [50, 60] {
        farm.pass(std::time::Duration::from_secs(1));
        third.take(CorpusPart {
            entries: vec![entry(3), entry(new)],
            ..CorpusPart::new("pretend".into())
        });
        [&third, &other].iter().for_each(|it| it.spread().unwrap());
        let news = other.news("pretend", until).unwrap();
        assert_eq!(plans(&BASE64_STANDARD.decode(news.packed).unwrap()), [entry(new).id()]);
        until = news.until;
        assert!(other.news("pretend", until).is_none());
    }
}

fn the_leases_of_a_campaign_divide_the_replaying_of_its_corpus(database: TestDatabase) {
    let (farm, _) = mixed(database, false);
    farm.add_spare_core();
    for (worker, leases) in fake_workers(2, never).iter().zip(1..) {
        let search = farm.hear(worker).assignments.remove(0).search;
        assert_eq!((search.corpus.as_deref(), search.replays_one_in), (Some("pretend"), leases));
    }
}

fn corpora_are_kept_by_their_size_and_not_by_their_number(database: TestDatabase) {
    let farm = Farm::on(database);
    let save = |name: &str| {
        let part = CorpusPart { entries: vec![entry(1)], ..CorpusPart::new(name.into()) };
        Corpora::new(farm.db.clone()).upload(part).unwrap();
    };
    let plans = |name| Corpora::new(farm.db.clone()).download(name).unwrap().entries.len();
    let add_later = |from: u32, until: u32| {
        farm.database.execute(&format!(
            "UPDATE corpora SET saved = saved - 1000;
             WITH RECURSIVE numbers(n) AS (SELECT {from} UNION SELECT n + 1 FROM numbers WHERE n + 1 < {until})
             INSERT INTO corpora SELECT 'other-' || n, 1, saved + 1, contents FROM numbers, corpora
             WHERE name = 'first'"
        ));
        save(&format!("latest-{until}"));
    };
    save("first");
    add_later(0, 100);
    assert_eq!(plans("first"), 1);
    add_later(100, 5_000);
    assert_eq!((plans("first"), plans("latest-5000")), (0, 1));
}

fn short_runs_count_in_the_farms_rates(database: TestDatabase) {
    let (farm, _) = mixed(database, false);
    let mut worker = finder(&farm, "finder");
    worker.outbox[0].batch.tally.totals.guided.runs = 40;
    tell_twice(&farm, &worker);
    farm.db.sweep().unwrap();
    let overview = farm.db.overview().unwrap();
    assert_eq!((overview.short_runs, overview.throughput[0].short_runs), (40, 40));
}

fn the_work_that_waits_is_that_of_the_unissued_seeds_of_normal_campaigns(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let waiting = |farm: &Farm| farm.db.overview().unwrap().work_waiting.as_secs();
    farm.submit_with("bob", "0..1000000", |it| it.priority = Priority::Background);
    assert_eq!(waiting(&farm), 0);
    let limit = Some(Duration::from_secs(40));
    let limited = [
        farm.submit_with("ann", "0..1000000", |it| it.goal.budget = limit),
        farm.submit_with("ann", "0..1000000", |it| it.goal.time_limit = limit),
    ];
    assert_eq!(waiting(&farm), 80);
    limited.into_iter().for_each(|id| drop(farm.db.cancel(&user("ann"), id).unwrap()));

    let (id, mut workers) = (farm.submit("ann", "0..100"), fake_workers(1, never));
    workers[0].seed_time = Duration::from_secs(10);
    (0..2).for_each(|_| farm.round(&mut workers));
    assert!((980..=991).contains(&waiting(&farm)), "{}", waiting(&farm));
    farm.finish(id, &mut workers);
    assert_eq!(waiting(&farm), 0);
}

fn with_a_budget(database: TestDatabase, seconds: u64) -> (Farm, FarmId, Vec<FakeWorker>) {
    let (farm, mut workers) = (Farm::on(database), fake_workers(12, never));
    farm.talk_to_all(&mut workers);
    let id = farm.submit_with("ann", "0..1000000", |it| {
        (it.goal.mode, it.goal.budget) = (Mode::Mixed, Some(Duration::from_secs(seconds)));
    });
    farm.talk_to_all(&mut workers);
    (farm, id, workers)
}

fn searchers(workers: &[FakeWorker]) -> BTreeSet<String> {
    let searching = workers.iter().filter(|worker| worker.task().is_some_and(Task::is_search));
    searching.map(|worker| worker.name.clone()).collect()
}

fn a_budget_buys_a_few_cores_and_keeps_the_same_ones(database: TestDatabase) {
    let (mut farm, id, mut workers) = with_a_budget(database, 90);
    let mut all = searchers(&workers);
    assert_eq!(all.len(), 3);
    // The idle workers ask first from now on.
    workers.reverse();
    while farm.status(id).ending.is_none() {
        // A spot check might hold up a worker for longer than its place is kept.
        workers.iter_mut().for_each(|worker| worker.work(u64::MAX));
        workers.iter_mut().flat_map(|it| &mut it.outbox).for_each(|piece| piece.spot_check = None);
        farm.talk_to_all(&mut workers);
        all.extend(searchers(&workers));
    }
    assert_eq!((all.len(), farm.finish(id, &mut workers).seeds_checked), (3, 90));
}

fn the_place_of_a_worker_that_has_gone_goes_to_another(database: TestDatabase) {
    let (farm, _, mut workers) = with_a_budget(database, 10);
    let (gone, others) = workers.split_first_mut().unwrap();
    gone.work(1);
    farm.db.exchange(&[&Exchange { want: 0, ..gone.exchange() }]).unwrap();
    farm.pass(Duration::from_secs(3));
    farm.talk_to_all(others);
    assert_eq!(searchers(others).len(), 1);
}
