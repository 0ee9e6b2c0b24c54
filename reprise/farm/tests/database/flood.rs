//! What a flood costs, in PostgreSQL's pages and statements, and how many cores it gets.

use crate::farm::*;
use reprise_farm::api::{End, Exchange, FarmId};
use reprise_farm::fixtures::{FakeWorker, Postgres, TestDatabase};
use reprise_plan::Seed;
use std::time::Duration;

fn always(_: Seed) -> Option<String> {
    sevenths(Seed(0))
}

/// Its statistics change only when the test says so.
fn metered_farm() -> Farm {
    let mut server = Postgres::start();
    server.sql("ALTER SYSTEM SET shared_preload_libraries = pg_stat_statements");
    server.sql("ALTER SYSTEM SET autovacuum = off");
    server.restart();
    server.sql("CREATE EXTENSION pg_stat_statements");
    Farm::on(TestDatabase::Postgres(server))
}

/// The sum of a column over the statements that some work takes.
fn cost(farm: &mut Farm, column: &str, work: impl FnOnce(&mut Farm)) -> u64 {
    farm.database.execute("SELECT pg_stat_statements_reset()");
    work(farm);
    let sum =
        format!("SELECT sum({column}) FROM pg_stat_statements WHERE query NOT LIKE 'VACUUM%'");
    farm.database.text(&sum).parse().unwrap()
}

fn hear_all(farm: &Farm, workers: &[FakeWorker], say: fn(&FakeWorker) -> Exchange) {
    let exchanges = Vec::from_iter(workers.iter().map(say));
    farm.db.exchange(&Vec::from_iter(&exchanges)).unwrap();
}

/// A lease's failures are named, sent, grouped, contradicted and read.
fn go_through_a_lease(farm: &mut Farm, id: FarmId, workers: &mut [FakeWorker; 1]) {
    let mut twin = workers[0].clone();
    twin.symptom = never;
    workers[0].work(u64::MAX);
    assert!(workers[0].outbox[0].has_failure());
    hear_all(farm, workers, FakeWorker::heartbeat);
    farm.round(workers);
    twin.work(1);
    farm.db.exchange(&[&Exchange { want: 0, ..twin.exchange() }]).unwrap();
    farm.pass(Duration::from_secs(6));
    farm.db.export(id).unwrap();
}

#[test]
fn postgres_reads_no_more_for_a_failure_when_its_campaign_has_outgrown_the_statistics() {
    let mut farm = metered_farm();
    // They are first of empty tables, and then of tables that have only other campaigns.
    for _ in 0..3 {
        farm.database.execute("ANALYZE");
        let id = farm.submit_with("ann", "0..1000000", |it| it.goal.shrink = false);
        let workers = &mut [FakeWorker::new("worker", always)];
        (0..8).for_each(|_| farm.round(workers));
        let mut pages = |farm: &mut Farm| {
            cost(farm, "shared_blks_hit + shared_blks_read", |it| {
                go_through_a_lease(it, id, workers)
            })
        };
        let (before, FarmId(number)) = (pages(&mut farm), id);
        farm.database.execute(&format!(
            "INSERT INTO failures SELECT -i, {number}, -i, 0, CAST(repeat('x', 200) AS BYTEA)
                 FROM generate_series(1, 20000) i;
             INSERT INTO plans SELECT -i, {number}, repeat('x', 200) FROM generate_series(1, 20000) i"
        ));
        let after = pages(&mut farm);
        assert!(after < before + 250, "it read {before} pages, and then {after}");
        farm.db.cancel(&user("ann"), id).unwrap();
    }
}

/// Workers name their failures when the farm is slow, which must not make it slower still.
#[test]
fn postgres_gets_a_few_statements_for_any_number_of_heartbeats_and_keeps_no_settled_name() {
    let (mut farm, mut workers) = (metered_farm(), fake_workers(200, always));
    farm.submit_with("ann", "0..1000000", |it| it.goal.shrink = false);
    (0..4).for_each(|_| farm.round(&mut workers));
    let [without, with] = [false, true].map(|has_heartbeats| {
        cost(&mut farm, "calls", |farm| {
            workers.iter_mut().for_each(|worker| worker.work(u64::MAX));
            if has_heartbeats {
                hear_all(farm, &workers, FakeWorker::heartbeat);
                assert_eq!(farm.database.text("SELECT count(*) FROM named_failures"), "800");
            }
            farm.round(&mut workers);
        })
    });
    assert!(with < without + 100, "{without} statements without heartbeats, and {with} with them");
    assert_eq!(farm.database.text("SELECT count(*) FROM named_failures"), "0");
}

#[test]
fn floods_get_only_the_cores_whose_failures_can_be_recorded_and_a_colleague_gets_the_rest() {
    let mut farm = Farm::on(TestDatabase::sqlite());
    let mut workers = fake_workers(60, |seed| always(seed).filter(|_| seed.0 < 1 << 40));
    // Ten of these cores make 10,000 failures a second.
    workers.iter_mut().for_each(|it| it.seed_time = Duration::from_millis(1));
    let mut cores = |farm: &mut Farm, campaigns: &[FarmId]| {
        for _ in 0..6 {
            for worker in &mut workers {
                worker.work(100);
                worker.end(End::Done);
            }
            farm.talk_to_all(&mut workers);
            farm.db.sweep().unwrap();
        }
        Vec::from_iter(campaigns.iter().map(|&id| farm.status(id).leases))
    };
    let first = farm.submit("ann", "0..1000000");
    let alone = cores(&mut farm, &[first]);
    assert!((9..=11).contains(&alone[0]), "{alone:?}");
    let [second, colleague] = [("bob", "0..1000000"), ("cy", "2000000000000..3000000000000")]
        .map(|(user, seeds)| farm.submit(user, seeds));
    let all = cores(&mut farm, &[first, second, colleague]);
    assert!(all[0].min(all[1]) >= 4 && all[0] + all[1] <= 17 && all[2] >= 40, "{all:?}");
}

#[test]
fn a_flood_gives_back_the_cores_that_it_got_before_its_first_failure() {
    let (farm, mut workers) = (Farm::on(TestDatabase::sqlite()), fake_workers(60, never));
    let id = farm.submit("ann", "0..1000000");
    workers.iter_mut().for_each(|it| it.seed_time = Duration::from_millis(1));
    for _ in 0..3 {
        workers.iter_mut().for_each(|it| it.work(u64::MAX));
        farm.talk_to_all(&mut workers);
        farm.db.sweep().unwrap();
    }
    assert_eq!(farm.status(id).leases, 60);
    for _ in 0..6 {
        for worker in &mut workers {
            worker.symptom = always;
            worker.work(20);
        }
        farm.talk_to_all(&mut workers);
    }
    assert!((1..40).contains(&farm.status(id).leases), "{:?}", farm.status(id));
}
