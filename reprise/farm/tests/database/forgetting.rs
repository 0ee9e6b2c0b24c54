//! A database that has lost its latest commits gets their failures back, and runs their passes again.

use crate::farm::*;
use reprise_farm::api::{Ending, Exchange, FarmId, Mark, Piece};
use reprise_farm::database::{Database, Grouper, Settings};
use reprise_farm::fixtures::{FakeWorker, Postgres, TestDatabase, on_both_databases};
use std::time::Duration;

on_both_databases!(
    a_restore_loses_no_result,
    a_mark_stands_for_those_that_it_replaces,
    no_lease_ends_while_its_worker_has_failures_to_send_again,
    a_failure_of_a_lost_campaign_is_not_given_to_the_one_that_has_its_number,
);

/// A fake worker that keeps its acknowledged failures, as a real one does.
struct Keeper {
    worker: FakeWorker,
    kept: Vec<(Mark, Piece)>,
}

impl Keeper {
    fn new() -> Keeper {
        Keeper { worker: FakeWorker::new("keeper", sevenths), kept: Vec::new() }
    }

    fn exchange(&self) -> Exchange {
        let mut marks = Vec::from_iter(self.kept.iter().map(|(mark, _)| *mark));
        marks.dedup();
        Exchange { marks, ..self.worker.exchange() }
    }

    fn talk(&mut self, db: &Database) {
        let reply = db.exchange(&[&self.exchange()]).unwrap().remove(0);
        if !reply.forgotten.is_empty() {
            let lost = self.kept.extract_if(.., |(mark, _)| reply.forgotten.contains(mark));
            return self.worker.outbox.splice(..0, lost.map(|(_, piece)| piece)).for_each(drop);
        }
        self.kept.iter_mut().for_each(|(mark, _)| *mark = reply.mark.unwrap_or(*mark));
        for piece in self.worker.outbox.iter().filter(|piece| piece.has_failure()) {
            self.kept.push((reply.acknowledgement(piece.lease).unwrap().mark, piece.clone()));
        }
        self.worker.apply(reply);
    }

    fn check_seeds(&mut self, db: &Database, until: u64) {
        while db.status(FarmId(1)).unwrap().seeds_checked < until {
            self.worker.work(3);
            self.talk(db);
        }
    }
}

fn with_a_campaign(database: TestDatabase) -> Farm {
    let farm = Farm::on(database);
    farm.submit_with("ann", "0..100", |submission| submission.goal.shrink = false);
    farm
}

/// The farm, after a failover to the database at this location.
fn go_on_at(farm: &mut Farm, location: &str) {
    let settings = Settings { lease_life: LEASE_LIFE, canary_every: None, ..Settings::default() };
    farm.db = Database::open(location).unwrap().with_settings(settings);
    farm.grouper = Grouper::new(farm.db.clone());
}

/// Some results of the farm's campaign are acknowledged by it, and then lost in `fail_over`. The failures
/// never repeat, so only their worker can bring them back.
fn loses_no_result(mut farm: Farm, mut keeper: Keeper, fail_over: impl FnOnce() -> String) {
    let id = FarmId(1);
    keeper.check_seeds(&farm.db, 50);
    let acknowledged = farm.failing(id);
    go_on_at(&mut farm, &fail_over());
    assert!(farm.failing(id).len() + 4 < acknowledged.len(), "the failover has lost nothing");

    keeper.worker.symptom = never;
    (0..2).for_each(|_| keeper.talk(&farm.db));
    assert_eq!(farm.failing(id), acknowledged);
    farm.pass(2 * LEASE_LIFE);
    let status = farm.finish(id, &mut fake_workers(2, never));
    assert_eq!((status.ending, status.seeds_checked), (Some(Ending::Complete), 100));
    assert!(!status.passed && farm.failing(id) == acknowledged);
}

fn a_restore_loses_no_result(database: TestDatabase) {
    let (farm, mut keeper) = (with_a_campaign(database), Keeper::new());
    keeper.check_seeds(&farm.db, 5);
    let backup = farm.database.restored();
    loses_no_result(farm, keeper, || backup.location());
}

#[test]
fn nor_does_a_failover_of_postgres_to_an_asynchronous_standby_that_was_away() {
    let primary = Postgres::start();
    let mut standby = primary.standby();
    let farm = with_a_campaign(TestDatabase::Postgres(primary));
    standby.until("SELECT count(*) FROM campaigns", "1");
    standby.sql("ALTER SYSTEM SET primary_conninfo = ''");
    standby.crash();
    loses_no_result(farm, Keeper::new(), || {
        standby.restart();
        standby.sql("SELECT pg_promote()");
        standby.url()
    });
}

#[test]
fn nor_does_a_coordinator_that_reaches_only_the_old_primary_of_postgres() {
    let old = Postgres::start();
    let mut new = old.standby();
    let follower = old.standby();
    let url = Postgres::url_of(&[&old, &follower, &new]);
    old.sql("ALTER SYSTEM SET synchronous_standby_names = '*'");
    old.sql("SELECT pg_reload_conf()");
    old.until("SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'", "1");
    let mut farm = with_a_campaign(TestDatabase::Postgres(old));
    new.until("SELECT count(*) FROM campaigns", "1");
    new.sql("SELECT pg_promote()");
    new.crash();
    go_on_at(&mut farm, &url);
    loses_no_result(farm, Keeper::new(), || {
        new.restart();
        url.clone()
    });
}

fn a_mark_stands_for_those_that_it_replaces(database: TestDatabase) {
    let (farm, mut keeper) = (with_a_campaign(database), Keeper::new());
    keeper.check_seeds(&farm.db, 50);
    let kept = keeper.kept.len();
    for _ in 0..9 {
        farm.pass(Duration::from_secs(1200));
        farm.db.tidy().unwrap();
        keeper.talk(&farm.db);
        assert_eq!((keeper.exchange().marks.len(), keeper.kept.len()), (1, kept));
    }
    let rows: u64 = farm.database.text("SELECT '' || count(*) FROM marks").parse().unwrap();
    assert!(rows <= 4, "{rows} marks are left");
}

fn no_lease_ends_while_its_worker_has_failures_to_send_again(database: TestDatabase) {
    let farm = with_a_campaign(database);
    let mut worker = FakeWorker::new("worker", never);
    farm.talk(&mut worker);
    worker.work(u64::MAX);
    let exchange = Exchange { marks: vec![Mark(7)], ..worker.exchange() };
    let reply = farm.db.exchange(&[&exchange]).unwrap().remove(0);
    assert_eq!((reply.forgotten, reply.assignments.len()), (vec![Mark(7)], 0));
    assert_eq!(farm.status(FarmId(1)).leases, 1);
}

fn a_failure_of_a_lost_campaign_is_not_given_to_the_one_that_has_its_number(
    database: TestDatabase,
) {
    let (lost, other) = (with_a_campaign(TestDatabase::sqlite()), with_a_campaign(database));
    let mut worker = FakeWorker::new("worker", sevenths);
    lost.talk(&mut worker);
    worker.work(1);
    let piece = &worker.outbox[0];
    assert_eq!(other.hear(&worker).unrecorded, [piece.lease]);
    assert_eq!(other.failing(FarmId(1)), [0; 0]);
    assert_eq!(piece.terms.as_ref().unwrap().to_string(), lost.status(FarmId(1)).name());
}
