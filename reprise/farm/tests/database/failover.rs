//! A database that is full, down or without its standby acknowledges nothing that it could lose.

use crate::farm::*;
use reprise_farm::api::{FarmId, NewToken, Role};
use reprise_farm::coordinator::{Config, Coordinator};
use reprise_farm::database::{Database, Error, Settings};
use reprise_farm::fixtures::{FakeWorker, Postgres, TestDatabase, fake};
use std::io::Cursor;
use std::time::Duration;

const WAITING: &str = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
const PLAIN_ROLE: &str =
    "CREATE ROLE plain LOGIN IN ROLE pg_read_all_stats; CREATE SCHEMA AUTHORIZATION plain";

fn with_one_result_in_hand(db: &Database) -> FakeWorker {
    let (id, packed) = fake::build("old");
    db.store_build("ann", &id, Cursor::new(packed)).unwrap();
    db.submit("ann", &fake::submission("old", "0..1")).unwrap();
    let mut worker = FakeWorker::new("worker", sevenths);
    worker.apply(db.exchange(&[&worker.exchange()]).unwrap().remove(0));
    worker.work(1);
    worker
}

fn is_acknowledged(db: &Database, worker: &FakeWorker) -> bool {
    match db.exchange(&[&worker.exchange()]) {
        Err(Error::Unavailable(_)) => false,
        reply => reply.map(|_| true).unwrap(),
    }
}

fn failures(db: &Database) -> u64 {
    db.campaigns().unwrap()[0].seeds_failed
}

#[test]
fn a_report_that_only_the_primary_has_is_never_acknowledged_and_survives_its_loss() {
    let mut primary = Postgres::start();
    let mut standby = primary.standby();
    primary.wait_for_standbys();
    let db = Database::open(&Postgres::url_of(&[&standby, &primary])).unwrap();
    let worker = with_one_result_in_hand(&db);
    standby.crash();

    // Cancelling the wait makes the commit visible, and PostgreSQL then calls it a success.
    std::thread::scope(|scope| {
        let report = scope.spawn(|| is_acknowledged(&db, &worker));
        primary.until(&format!("SELECT pg_cancel_backend(pid) {WAITING}"), "t");
        assert!(!report.join().unwrap());
    });
    primary.until("SELECT count(*) FROM failures", "1");
    assert!(!is_acknowledged(&db, &worker), "the repeat finds it done, but must still wait");

    primary.crash();
    standby.restart();
    assert!(!is_acknowledged(&db, &worker), "a standby takes no writes");
    standby.sql("SELECT pg_promote()");
    assert_eq!(failures(&db), 0);
    assert!(is_acknowledged(&db, &worker));
    assert_eq!(failures(&db), 1);
}

#[test]
fn an_outage_longer_than_a_lease_costs_no_lease() {
    let mut postgres = Postgres::start();
    let settings = Settings { lease_life: LEASE_LIFE, ..Settings::default() };
    let db = Database::open(&postgres.url()).unwrap().with_settings(settings);
    let worker = with_one_result_in_hand(&db);
    postgres.crash();
    assert!(!is_acknowledged(&db, &worker));

    postgres.restart();
    let later = (2 * LEASE_LIFE).as_millis();
    postgres.sql(&format!("UPDATE farm SET state = state::jsonb || '{{\"offset\": {later}}}'"));
    db.sweep().unwrap();
    db.advance_clock(Duration::from_secs(5)).unwrap();
    db.sweep().unwrap();
    assert!(is_acknowledged(&db, &worker));
    assert_eq!(failures(&db), 1);
}

#[test]
fn a_coordinator_that_freezes_in_its_transaction_loses_it() {
    let postgres = Postgres::start();
    let [frozen, other] = [(); 2].map(|()| Database::open(&postgres.url()).unwrap());
    let worker = with_one_result_in_hand(&other);
    for campaign in [Some(FarmId(1)), None] {
        let (attempt, mut got_through) = (|| is_acknowledged(&other, &worker), false);
        let lost = frozen.while_locked(campaign, || {
            let attempts = || (0..10).any(|_| attempt() && other.sweep().is_ok());
            got_through = std::thread::scope(|scope| scope.spawn(attempts).join().unwrap());
        });
        assert!(got_through && matches!(lost, Err(Error::Unavailable(_))), "{lost:?}");
    }
    assert_eq!(failures(&other), 1);
}

#[test]
fn results_and_leases_wait_for_no_lock_but_their_own_campaign_s() {
    let postgres = Postgres::start();
    let [busy, other] = [(); 2].map(|()| Database::open(&postgres.url()).unwrap());
    let mut worker = with_one_result_in_hand(&other);
    let anns = other.submit("ann", &fake::submission("old", "0..1000")).unwrap().id;
    for campaign in [None, Some(FarmId(1))] {
        // It would lose its lock if the exchange waited for that.
        busy.while_locked(campaign, || {
            worker.apply(other.exchange(&[&worker.exchange()]).unwrap().remove(0));
        })
        .unwrap();
        while worker.leases[0].0.campaign != anns {
            worker.work(1);
            worker.apply(other.exchange(&[&worker.exchange()]).unwrap().remove(0));
        }
        worker.work(u64::MAX);
    }
    assert_eq!(other.status(FarmId(1)).unwrap().seeds_failed, 1);
}

reprise_farm::fixtures::on_both_databases!(a_report_that_cannot_all_be_written_leaves_no_trace);

/// As on a full disk, the transaction fails after some of its rows are written.
fn a_report_that_cannot_all_be_written_leaves_no_trace(database: TestDatabase) {
    let db = Database::open(&database.location()).unwrap();
    let worker = with_one_result_in_hand(&db);
    database.execute("ALTER TABLE tallies RENAME TO away");
    assert!(db.exchange(&[&worker.exchange()]).is_err());
    assert_eq!(failures(&db), 0);

    database.execute("ALTER TABLE away RENAME TO tallies");
    assert!(is_acknowledged(&db, &worker));
    let audit = db.audit(db.campaigns().unwrap()[0].id).unwrap();
    assert_eq!((audit.failed, audit.problems), (1, vec![]));
}

#[test]
fn a_coordinator_that_runs_through_a_restore_groups_what_the_database_now_holds() {
    let mut farm = Farm::on(TestDatabase::sqlite());
    let id = farm.submit("ann", "0..400");
    let mut workers = fake_workers(1, sevenths);
    while farm.status(id).seeds_failed == 0 {
        farm.round(&mut workers);
    }
    let tables =
        farm.database.text("SELECT group_concat(name) FROM sqlite_schema WHERE type = 'table'");
    for table in tables.split(',') {
        farm.database.execute(&format!("CREATE TABLE saved_{table} AS SELECT * FROM {table}"));
    }
    farm.pass(Duration::from_secs(60));
    workers[0].symptom = |seed| Some(format!("does not repeat {}", seed.0 % 2));
    while farm.status(id).seeds_failed < 4 {
        farm.round(&mut workers);
    }
    let lost = farm.status(id).seeds_failed;
    for table in tables.split(',') {
        farm.database.execute(&format!("DELETE FROM {table}"));
        farm.database.execute(&format!("INSERT INTO {table} SELECT * FROM saved_{table}"));
    }
    // As many failures come again before the grouper next looks.
    let mut workers = fake_workers(2, sevenths).split_off(1);
    farm.pass(2 * LEASE_LIFE);
    while farm.status(id).seeds_failed < lost.min(58) {
        workers[0].work(u64::MAX);
        farm.talk(&mut workers[0]);
    }
    farm.finish(id, &mut workers);
    let findings = farm.db.export(id).unwrap().findings;
    let seeds = findings.iter().map(|(_, seeds)| Vec::from_iter(seeds.iter().map(|it| it.0)));
    assert_eq!(Vec::from_iter(seeds), [Vec::from_iter((0..400).step_by(7))]);
}

#[test]
fn a_commit_that_only_a_logical_subscriber_has_confirmed_is_not_acknowledged() {
    let (mut primary, subscriber) = (Postgres::start(), Postgres::start());
    primary.sql("ALTER SYSTEM SET wal_level = logical");
    primary.restart();
    primary.sql(PLAIN_ROLE);
    primary.sql("CREATE PUBLICATION news");
    let mut standby = primary.standby();
    primary.wait_for_standbys();
    let source = primary.url();
    subscriber.sql(&format!("CREATE SUBSCRIPTION news CONNECTION '{source}' PUBLICATION news"));
    primary.until("SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming'", "2");
    let db = Database::open(&(Postgres::url_of(&[&primary, &standby]) + "?user=plain")).unwrap();
    let worker = with_one_result_in_hand(&db);

    standby.crash();
    assert!(!is_acknowledged(&db, &worker));
    standby.restart();
    let end = primary.sql("SELECT pg_current_wal_flush_lsn()");
    standby.until(&format!("SELECT pg_last_wal_receive_lsn() >= '{end}'"), "t");
    assert!(is_acknowledged(&db, &worker));
}

#[test]
fn an_old_primary_that_returns_is_not_used() {
    let mut old = Postgres::start();
    let mut new = old.standby();
    old.wait_for_standbys();
    let urls = [[&old, &new], [&new, &old]].map(|it| Postgres::url_of(&it));
    Database::open(&urls[0]).unwrap();
    old.crash();
    new.sql("SELECT pg_promote()");
    let db = Database::open(&urls[0]).unwrap();
    with_one_result_in_hand(&db);

    old.restart();
    for url in urls.iter().cycle().take(10) {
        assert_eq!(Database::open(url).unwrap().campaigns().unwrap().len(), 1);
    }
    new.crash();
    for _ in 0..3 {
        assert!(matches!(db.campaigns(), Err(Error::Unavailable(_))));
    }
}

/// A primary with a role `plain`, which is no superuser, and its standby.
fn pair() -> (Postgres, Postgres) {
    let mut primary = Postgres::start();
    primary.sql("ALTER SYSTEM SET wal_level = logical");
    primary.restart();
    primary.sql(PLAIN_ROLE);
    let standby = primary.standby();
    primary.wait_for_standbys();
    (primary, standby)
}

fn open_as_each_role(servers: &[&Postgres]) -> [Database; 2] {
    ["?user=plain", ""].map(|role| Database::open(&(Postgres::url_of(servers) + role)).unwrap())
}

fn takes_a_write(db: &Database) -> bool {
    match db.create_token(&NewToken::new("ann", Role::User)) {
        Err(Error::Unavailable(_)) => false,
        made => made.map(|_| true).unwrap(),
    }
}

#[test]
fn a_standby_that_takes_no_connections_is_enough_beside_an_idle_slot_and_an_archiver() {
    let (primary, mut standby) = pair();
    primary.sql("ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (\"WalReceiver\")'");
    primary.sql("SELECT pg_reload_conf()");
    primary.sql("SELECT pg_create_logical_replication_slot('reports', 'pgoutput')");
    standby.restart_without_connections();
    let _archiver = primary.archiver("wal");
    primary.until("SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming'", "2");
    assert!(open_as_each_role(&[&primary, &standby]).iter().all(takes_a_write));
}

#[test]
fn two_addresses_of_one_primary_need_no_standby_in_the_url() {
    let (primary, _standby) = pair();
    assert!(open_as_each_role(&[&primary, &primary]).iter().all(takes_a_write));
}

#[test]
fn a_commit_that_only_an_archiver_has_confirmed_is_not_acknowledged_whatever_its_name() {
    let (primary, mut standby) = pair();
    let _archiver = primary.archiver("barman_receive_wal");
    primary.until("SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming'", "2");
    let farms = open_as_each_role(&[&primary, &standby]);
    standby.crash();
    assert!(!farms.iter().any(takes_a_write));
    standby.restart();
    let end = primary.sql("SELECT pg_current_wal_flush_lsn()");
    standby.until(&format!("SELECT pg_last_wal_receive_lsn() >= '{end}'"), "t");
    assert!(farms.iter().all(takes_a_write));
}

#[test]
fn a_running_coordinator_leaves_a_primary_that_goes_on_after_a_promotion() {
    let old = Postgres::start();
    let new = old.standby();
    old.wait_for_standbys();
    let follower = old.standby();
    let url = Postgres::url_of(&[&old, &new, &follower]);
    let [writer, reader] = [(); 2].map(|()| Database::open(&url).unwrap());
    let end = old.sql("SELECT pg_current_wal_flush_lsn()");
    new.until(&format!("SELECT pg_last_wal_receive_lsn() >= '{end}'"), "t");
    new.sql("SELECT pg_promote()");

    let acknowledged = (0..3).filter(|_| takes_a_write(&writer)).count();
    assert_eq!(new.sql("SELECT count(*) FROM tokens"), acknowledged.to_string());
    assert!(acknowledged >= 2);
    new.sql("UPDATE tokens SET name = 'bob'");
    assert!((0..300).any(|_| {
        std::thread::sleep(Duration::from_millis(100));
        reader.tokens().is_ok_and(|all| all.iter().any(|it| it.name == "bob"))
    }));
}

#[test]
fn an_archiver_does_not_pass_for_a_detached_standby_that_takes_no_connections() {
    let (primary, mut standby) = pair();
    let db = Database::open(&(Postgres::url_of(&[&primary, &standby]) + "?user=plain")).unwrap();
    let _archiver = primary.archiver("wal");
    standby.sql("ALTER SYSTEM SET primary_conninfo = ''");
    standby.restart_without_connections();
    primary.until("SELECT application_name || sync_state FROM pg_stat_replication", "walsync");
    assert!(!takes_a_write(&db));
    primary.sql("ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (walreceiver, wal)'");
    primary.sql("SELECT pg_reload_conf()");
    assert!(!takes_a_write(&db));
}

#[test]
fn a_coordinator_that_starts_while_the_standby_is_away_waits_for_it() {
    let (primary, mut standby) = pair();
    let url = Postgres::url_of(&[&primary, &standby]);
    Database::open(&url).unwrap();
    standby.crash();
    let config = Config { listen: ([127, 0, 0, 1], 0).into(), ..Config::new(&url) };
    let starting = std::thread::spawn(|| Coordinator::start(config).map(drop));
    primary.until(&format!("SELECT now() - min(query_start) > '6s' {WAITING}"), "t");
    standby.restart();
    starting.join().unwrap().unwrap();
}

#[test]
fn a_server_may_hide_pg_stat_activity() {
    let (primary, standby) = pair();
    primary.sql("REVOKE SELECT ON pg_stat_activity FROM PUBLIC");
    standby.until("SELECT has_table_privilege('plain', 'pg_stat_activity', 'SELECT')", "f");
    assert!(open_as_each_role(&[&primary, &standby]).iter().all(takes_a_write));
}

/// Has `address` lead to this server, and gives it as a URL's host.
fn lead(address: &std::path::Path, server: &Postgres) -> String {
    let _ = std::fs::remove_file(address);
    std::os::unix::fs::symlink(server.socket_folder(), address).unwrap();
    address.to_str().unwrap().replace('/', "%2F")
}

/// A URL whose hosts are the links `0`, `1` and so on in this folder.
fn url_through(links: &tempfile::TempDir, servers: &[&Postgres]) -> String {
    let hosts =
        servers.iter().enumerate().map(|(at, it)| lead(&links.path().join(at.to_string()), it));
    format!("postgres://plain@{}/postgres", Vec::from_iter(hosts).join(","))
}

#[test]
fn a_promotion_is_forgotten_once_no_host_has_its_timeline() {
    undo_a_promotion("");
}

#[test]
fn a_promotion_is_forgotten_though_another_host_stays_away() {
    undo_a_promotion("%2Fnowhere,");
}

fn undo_a_promotion(other_hosts: &str) {
    let ((primary, standby), links) = (pair(), tempfile::tempdir_in("/tmp").unwrap());
    let mut third = primary.standby();
    let url = url_through(&links, &[&primary, &standby, &third]);
    let db = Database::open(&url.replace('@', &format!("@{other_hosts}"))).unwrap();
    third.sql("SELECT pg_promote()");
    // A coordinator that asks a host again has taken in its last answer.
    for _ in 0..3 {
        let since = third.sql("SELECT now()");
        let asking =
            format!("pg_stat_activity WHERE usename = 'plain' AND query_start > '{since}'");
        third.until(&format!("SELECT count(*) > 0 FROM {asking}"), "t");
    }
    assert!(!takes_a_write(&db));
    third.crash();
    assert!(!takes_a_write(&db), "it may come back");
    let copied_anew = primary.standby();
    lead(&links.path().join("2"), &copied_anew);
    assert!((0..300).any(|_| {
        std::thread::sleep(Duration::from_millis(100));
        takes_a_write(&db)
    }));
}

#[test]
fn a_coordinator_starts_while_one_of_two_proxies_is_down() {
    let ((primary, _standby), links) = (pair(), tempfile::tempdir_in("/tmp").unwrap());
    let url = url_through(&links, &[&primary, &primary]);
    Database::open(&url).unwrap().sweep().unwrap();
    std::fs::remove_file(links.path().join("1")).unwrap();
    assert!(takes_a_write(&Database::open(&url).unwrap()));
}

#[test]
fn a_standby_counts_only_once_it_follows_the_new_primary() {
    let (old, new) = pair();
    let third = old.standby();
    let farms = open_as_each_role(&[&old, &new, &third]);
    let end = old.sql("SELECT pg_current_wal_flush_lsn()");
    new.until(&format!("SELECT pg_last_wal_receive_lsn() >= '{end}'"), "t");
    new.sql("SELECT pg_promote()");
    let _archiver = new.archiver("wal");
    new.wait_for_standbys();
    old.sql("SELECT pg_switch_wal(); CREATE TABLE elsewhere ()");
    third.until("SELECT count(*) FROM elsewhere", "0");
    // The first attempt only finds that the old primary has been replaced.
    assert!(!farms.iter().any(|it| takes_a_write(it) || takes_a_write(it)));

    let follower = new.standby();
    follower.until("SELECT status FROM pg_stat_wal_receiver", "streaming");
    assert!(open_as_each_role(&[&new, &third, &follower]).iter().all(takes_a_write));
}

#[test]
fn a_commit_waits_for_an_asynchronous_standby_that_is_attached_behind_one_address() {
    use nix::sys::signal::{Signal, kill};
    let primary = Postgres::start();
    let standby = primary.standby();
    primary
        .until("SELECT state FROM pg_stat_replication WHERE replay_lsn IS NOT NULL", "streaming");
    let db = Database::open(&primary.url()).unwrap();
    let receiver = standby.sql("SELECT pid FROM pg_stat_wal_receiver").parse().unwrap();
    let signal = |it| kill(nix::unistd::Pid::from_raw(receiver), it).unwrap();
    signal(Signal::SIGSTOP);
    let is_acknowledged = takes_a_write(&db);
    signal(Signal::SIGCONT);
    standby.until("SELECT count(*) FROM tokens", "1");
    assert!(!is_acknowledged && takes_a_write(&db));
}

#[test]
fn an_archiver_does_not_pass_for_a_standby_behind_proxies() {
    let (primary, mut standby) = pair();
    let db = Database::open(&(Postgres::url_of(&[&primary, &primary]) + "?user=plain")).unwrap();
    let _archiver = primary.archiver("wal");
    standby.crash();
    primary.until("SELECT application_name || sync_state FROM pg_stat_replication", "walsync");
    assert!(!takes_a_write(&db), "no standby has it");
}
