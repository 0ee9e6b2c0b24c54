//! A build that is on record is whole, whatever happens to the store meanwhile, or else that shows.

use crate::bucket::Bucket;
use crate::farm::*;
use reprise_driver::runner::BuildId;
use reprise_farm::api::{ChunkHash, CorpusPart};
use reprise_farm::database::{Corpora, Database, Error, Settings};
use reprise_farm::fixtures::{TestDatabase, fake, on_both_databases};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tempfile::TempDir;

on_both_databases!(
    a_backup_of_a_stopped_farm_deletes_none_of_its_chunks,
    chunks_go_with_the_last_build_that_has_them_and_never_from_one_that_a_finding_needs,
    a_lost_or_damaged_chunk_shows_in_the_audit_and_an_upload_mends_it,
    nothing_is_written_or_called_lost_while_the_store_is_away,
    every_coordinator_uses_the_farm_s_store_or_a_copy_and_no_other,
    a_chunk_that_is_deleted_during_an_upload_is_asked_for_again,
    a_move_retires_the_former_place_for_every_coordinator,
    a_copy_needs_the_chunks_that_a_finding_shared_with_a_collected_build,
);

const HOUR: Duration = Duration::from_secs(3601);

fn with_store(database: TestDatabase) -> (Farm, TempDir) {
    let store = TempDir::new().unwrap();
    Database::open(&database.location())
        .unwrap()
        .use_store(store.path().to_str().unwrap())
        .unwrap();
    (Farm::on(database), store)
}

fn send(db: &Database, chunk: &str) -> Result<(), Error> {
    db.take_chunks("ann", &zstd::bulk::compress(chunk.as_bytes(), 1).unwrap())
}

fn offer(db: &Database, chunks: &[&str]) -> Result<Vec<ChunkHash>, Error> {
    let hashes = Vec::from_iter(chunks.iter().map(|it| ChunkHash::of(it.as_bytes())));
    db.offer_build("ann", &BuildId::of(chunks.concat().as_bytes()), &hashes)
}

fn upload(db: &Database, chunks: &[&str]) -> BuildId {
    let lacking = offer(db, chunks).unwrap();
    for chunk in chunks.iter().filter(|it| lacking.contains(&ChunkHash::of(it.as_bytes()))) {
        send(db, chunk).unwrap();
    }
    assert_eq!(offer(db, chunks).unwrap(), []);
    BuildId::of(chunks.concat().as_bytes())
}

fn file_of(folder: &Path, chunk: &str) -> Option<PathBuf> {
    let hash = ChunkHash::of(chunk.as_bytes()).to_string();
    fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()).find_map(|path| {
        match path.is_dir() {
            true => file_of(&path, chunk),
            false => path.to_str().unwrap().contains(&hash).then_some(path),
        }
    })
}

fn tidy_after(farm: &Farm, time: Duration) {
    farm.pass(time);
    farm.db.tidy().unwrap();
    farm.db.tend_chunks().unwrap();
}

fn chunks_go_with_the_last_build_that_has_them_and_never_from_one_that_a_finding_needs(
    database: TestDatabase,
) {
    let (mut farm, store) = with_store(database);
    let buggy = upload(&farm.db, &["common", "bug"]);
    upload(&farm.db, &["common", "fix"]);
    send(&farm.db, "never finished").unwrap();
    let id = farm.submit_with("ann", "0..3", |it| it.build_id = buggy.clone());
    farm.finish(id, &mut fake_workers(2, sevenths));
    let kept =
        || ["common", "bug", "fix", "never finished"].map(|it| file_of(store.path(), it).is_some());

    tidy_after(&farm, HOUR);
    assert_eq!(kept(), [true, true, true, false]);
    [Settings::default().keep_builds, HOUR].into_iter().for_each(|time| tidy_after(&farm, time));
    assert_eq!(kept(), [true, true, false, false]);
    assert_eq!(executable_of(&farm.db, &buggy), b"commonbug");
}

fn a_lost_or_damaged_chunk_shows_in_the_audit_and_an_upload_mends_it(database: TestDatabase) {
    let (mut farm, store) = with_store(database);
    let buggy = upload(&farm.db, &["lost", "rotten", "whole"]);
    let id = farm.submit_with("ann", "0..3", |it| it.build_id = buggy.clone());
    farm.finish(id, &mut fake_workers(2, sevenths));
    fs::write(file_of(store.path(), "rotten").unwrap(), zstd::bulk::compress(b"rot", 1).unwrap())
        .unwrap();
    assert_eq!(farm.db.audit(id).unwrap().problems, ["the build that its findings need is gone"]);
    fs::remove_file(file_of(store.path(), "lost").unwrap()).unwrap();

    let gone = [b"lost", &b"rotten"[..]].map(ChunkHash::of);
    assert!(gone.iter().all(|&it| matches!(farm.db.chunk(it), Err(Error::Unknown(_)))));
    assert_eq!(farm.db.audit(id).unwrap().problems, ["the build that its findings need is gone"]);
    assert_eq!(offer(&farm.db, &["rotten", "whole", "lost"]).unwrap(), [gone[1], gone[0]]);
    upload(&farm.db, &["rotten", "whole", "lost"]);
    assert_eq!(executable_of(&farm.db, &buggy), b"lostrottenwhole");
    assert_eq!(farm.db.audit(id).unwrap().problems, [""; 0]);
}

fn nothing_is_written_or_called_lost_while_the_store_is_away(database: TestDatabase) {
    let ((mut farm, store), elsewhere) = (with_store(database), TempDir::new().unwrap());
    let id = farm.submit("ann", "0..30");
    // As when a mount point is empty.
    fs::rename(store.path(), elsewhere.path()).unwrap();
    fs::create_dir(store.path()).unwrap();
    assert!(matches!(send(&farm.db, "new chunk"), Err(Error::Unavailable(_))));
    assert!(matches!(farm.db.chunk(ChunkHash::of(b"old")), Err(Error::Unavailable(_))));
    assert_eq!(fs::read_dir(store.path()).unwrap().count(), 0);
    Database::open(&farm.database.location())
        .unwrap()
        .use_store(store.path().to_str().unwrap())
        .unwrap();
    let mut workers = fake_workers(2, sevenths);
    (0..30).for_each(|_| farm.round(&mut workers));
    assert_eq!(farm.failing(id), [0, 7, 14, 21, 28]);

    fs::rename(elsewhere.path(), store.path()).unwrap();
    farm.finish(id, &mut workers);
    upload(&farm.db, &["new chunk"]);
}

fn every_coordinator_uses_the_farm_s_store_or_a_copy_and_no_other(database: TestDatabase) {
    let (farm, [store, other]) = (Farm::on(database), [(); 2].map(|()| TempDir::new().unwrap()));
    let open = |folder: &TempDir| {
        let db = Database::open(&farm.database.location())?;
        db.use_store(folder.path().to_str().unwrap()).map(|()| db)
    };
    let early = upload(&farm.db, &["early"]);
    open(&store).unwrap().tend_chunks().unwrap();
    upload(&farm.db, &["late"]);
    assert!(["early", "late"].iter().all(|it| file_of(store.path(), it).is_some()));
    assert_eq!(executable_of(&farm.db, &early), b"early");

    assert!(matches!(open(&other), Err(Error::Setup(why)) if why.contains("another store")));
    fs::rename(store.path(), other.path()).unwrap();
    assert_eq!(executable_of(&open(&other).unwrap(), &early), b"early");
}

fn a_chunk_that_is_deleted_during_an_upload_is_asked_for_again(database: TestDatabase) {
    let (farm, store) = with_store(database);
    send(&farm.db, "slow").unwrap();
    let first = file_of(store.path(), "slow").unwrap();
    assert_eq!(offer(&farm.db, &["slow", "rest"]).unwrap().len(), 1);
    tidy_after(&farm, HOUR);
    send(&farm.db, "rest").unwrap();
    assert_eq!(offer(&farm.db, &["slow", "rest"]).unwrap(), [ChunkHash::of(b"slow")]);

    let id = upload(&farm.db, &["slow", "rest"]);
    // A coordinator that was frozen deletes it once more.
    let _ = fs::remove_file(first);
    assert_eq!(executable_of(&farm.db, &id), b"slowrest");
}

/// As when somebody tries out a backup beside the farm, or restores the wrong one.
#[test]
fn an_older_copy_of_the_database_deletes_only_the_chunks_that_it_has_added() {
    let ((mut farm, store), backup) = (with_store(TestDatabase::sqlite()), TestDatabase::sqlite());
    let buggy = upload(&farm.db, &["bug"]);
    farm.database.execute(&format!("VACUUM INTO '{}'", backup.location()));
    let id = farm.submit_with("ann", "0..3", |it| it.build_id = buggy.clone());
    farm.finish(id, &mut fake_workers(2, sevenths));
    farm.db.tend_chunks().unwrap();

    let restored = Farm::on(backup);
    for time in [Settings::default().keep_builds + HOUR, HOUR] {
        restored.pass(time);
        restored.db.tidy().unwrap();
        let _ = restored.db.tend_chunks();
    }
    assert_eq!(farm.db.audit(id).unwrap().problems, [""; 0]);

    // It catches up with the other's campaigns, and overtakes them.
    let new = upload(&restored.db, &["later"]);
    send(&restored.db, "never finished").unwrap();
    for _ in 0..3 {
        restored.submit_with("ann", "0..3", |it| it.build_id = new.clone());
        tidy_after(&restored, HOUR);
    }
    assert_eq!(farm.db.audit(id).unwrap().problems, [""; 0]);
    assert_eq!(file_of(store.path(), "never finished"), None);
}

/// The farm never runs after its backup, which collects the build. Says whether that is still there.
fn outlasts_a_trial(database: TestDatabase, back_up: fn(&TestDatabase) -> TestDatabase) -> bool {
    let (farm, store) = with_store(database);
    farm.db.tend_chunks().unwrap();
    farm.pass(HOUR / 2);
    upload(&farm.db, &["waiting"]);
    let restored = Farm::on(back_up(&farm.database));
    restored.pass(HOUR);
    send(&restored.db, "never finished").unwrap();
    [Settings::default().keep_builds + HOUR, HOUR]
        .into_iter()
        .for_each(|it| tidy_after(&restored, it));
    assert_eq!(file_of(store.path(), "never finished"), None);
    file_of(store.path(), "waiting").is_some()
}

fn a_backup_of_a_stopped_farm_deletes_none_of_its_chunks(database: TestDatabase) {
    assert!(outlasts_a_trial(database, TestDatabase::restored));
}

fn copy_of_the_files(database: &TestDatabase) -> reprise_farm::fixtures::Postgres {
    let TestDatabase::Postgres(server) = database else { unreachable!() };
    server.standby()
}

#[test]
fn a_promoted_copy_of_a_stopped_farm_deletes_none_of_its_chunks() {
    assert!(outlasts_a_trial(TestDatabase::postgres(), |it| {
        let copy = copy_of_the_files(it);
        copy.sql("SELECT pg_promote()");
        TestDatabase::Postgres(copy)
    }));
}

#[test]
fn an_exact_copy_of_a_stopped_farms_server_deletes_none_of_its_chunks() {
    let back_up = |it: &TestDatabase| {
        let mut copy = copy_of_the_files(it);
        fs::remove_file(copy.socket_folder().join("data/standby.signal")).unwrap();
        copy.restart();
        TestDatabase::Postgres(copy)
    };
    assert!(outlasts_a_trial(TestDatabase::postgres(), back_up), "it passes for the original");
}

#[test]
fn a_file_with_the_originals_inode_at_another_path_deletes_none_of_its_chunks() {
    assert!(outlasts_a_trial(TestDatabase::sqlite(), |it| {
        let image = TestDatabase::sqlite();
        it.execute("PRAGMA wal_checkpoint(TRUNCATE)");
        for end in ["", "-wal", "-shm"] {
            fs::hard_link(it.location() + end, image.location() + end).unwrap();
        }
        image
    }));
}

#[test]
fn a_backup_of_a_version_whose_stamps_named_no_home_deletes_none_of_its_chunks() {
    let (farm, store) = with_store(TestDatabase::sqlite());
    upload(&farm.db, &["waiting"]);
    let chunk = file_of(store.path(), "waiting").unwrap();
    farm.database.execute("DELETE FROM stamps");
    for stamp in fs::read_dir(chunk.ancestors().nth(2).unwrap().join("stamps")).unwrap() {
        let row = stamp.unwrap().file_name().to_str().unwrap().replace('-', ", ");
        farm.database.execute(&format!("INSERT INTO stamps VALUES ({row})"));
    }
    let restored = Farm::on(farm.database.restored());
    for time in [Settings::default().keep_builds + HOUR, HOUR] {
        tidy_after(&restored, time);
    }
    assert!(chunk.exists() && restored.db.chunk(ChunkHash::of(b"waiting")).is_err());
}

#[test]
fn a_database_that_is_left_running_deletes_no_chunk_of_the_copy_that_has_replaced_it() {
    let ((farm, _store), backup) = (with_store(TestDatabase::sqlite()), TestDatabase::sqlite());
    let buggy = upload(&farm.db, &["bug"]);
    farm.database.execute(&format!("VACUUM INTO '{}'", backup.location()));
    let mut restored = Farm::on(backup);
    let id = restored.submit_with("ann", "0..3", |it| it.build_id = buggy.clone());
    restored.finish(id, &mut fake_workers(2, sevenths));
    restored.db.tend_chunks().unwrap();

    farm.submit("ann", "0..3");
    [Settings::default().keep_builds + HOUR, HOUR].into_iter().for_each(|it| tidy_after(&farm, it));
    assert_eq!(restored.db.audit(id).unwrap().problems, [""; 0]);
}

#[test]
fn a_restored_farm_has_the_latest_corpus_once_its_own_has_been_deleted() {
    let ((farm, _store), backup) = (with_store(TestDatabase::sqlite()), TestDatabase::sqlite());
    let add = |features: std::ops::Range<u64>| {
        let part = CorpusPart {
            entries: features.map(fake::entry).collect(),
            ..CorpusPart::new("it".into())
        };
        Corpora::new(farm.db.clone()).upload(part).unwrap();
    };
    add(0..100);
    farm.database.execute(&format!("VACUUM INTO '{}'", backup.location()));
    add(100..101);
    tidy_after(&farm, Duration::from_secs(130));
    let restored = Corpora::new(Database::open(&backup.location()).unwrap());
    assert_eq!(restored.download("it").unwrap().entries.len(), 101);
}

#[test]
fn a_build_that_is_uploaded_again_while_it_is_being_collected_is_whole() {
    let (farm, _store) = with_store(TestDatabase::postgres());
    let id = upload(&farm.db, &["again"]);
    // What collection does, but it commits only once the upload waits for it.
    let collect = format!(
        "DELETE FROM builds WHERE id = '{id}'; DELETE FROM parts WHERE object = '{id}';
         DO $$ BEGIN WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted)
             LOOP PERFORM pg_sleep(0.01); END LOOP; END $$"
    );
    let (database, db) = (&farm.database, &farm.db);
    std::thread::scope(|scope| {
        scope.spawn(|| database.execute(&collect));
        let waiting = "SELECT '' || count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
        while database.text(waiting) == "0" {}
        assert_eq!(offer(db, &["again"]).unwrap(), []);
    });
    assert_eq!(executable_of(db, &id), b"again");
}

#[test]
fn a_chunk_that_cannot_be_recorded_leaves_nothing_in_the_store() {
    let (farm, store) = with_store(TestDatabase::sqlite());
    farm.database.execute(
        "CREATE TRIGGER full BEFORE INSERT ON chunks BEGIN SELECT RAISE(ABORT, 'it is full'); END",
    );
    assert!(send(&farm.db, "stray").is_err());
    assert_eq!(file_of(store.path(), "stray"), None);
}

#[test]
fn a_bucket_serves_as_the_store() {
    let Some(bucket) = Bucket::for_this_test() else { return };
    let database = TestDatabase::sqlite();
    Database::open(&database.location()).unwrap().use_store("s3://builds/team").unwrap();
    let (mut farm, backup) = (Farm::on(database), TestDatabase::sqlite());
    let buggy = upload(&farm.db, &["common", "bug"]);
    farm.database.execute(&format!("VACUUM INTO '{}'", backup.location()));
    send(&farm.db, "never finished").unwrap();
    let id = farm.submit_with("ann", "0..3", |it| it.build_id = buggy.clone());
    farm.finish(id, &mut fake_workers(2, sevenths));
    let key_of = |chunk: &str| {
        let hash = ChunkHash::of(chunk.as_bytes()).to_string();
        bucket.objects().keys().find(|it| it.starts_with("team/") && it.contains(&hash)).cloned()
    };

    assert!(key_of("never finished").is_some());
    tidy_after(&farm, HOUR);
    assert_eq!(key_of("never finished"), None);
    let restored = Farm::on(backup);
    for time in [Settings::default().keep_builds + HOUR, HOUR] {
        tidy_after(&restored, time);
    }
    assert_eq!(executable_of(&farm.db, &buggy), b"commonbug");

    let lost = key_of("bug").unwrap();
    bucket.objects().remove(&lost);
    assert_eq!(farm.db.audit(id).unwrap().problems, ["the build that its findings need is gone"]);
    upload(&farm.db, &["common", "bug"]);
    assert_eq!(farm.db.audit(id).unwrap().problems, [""; 0]);

    bucket.objects().clear();
    assert!(matches!(send(&farm.db, "new chunk"), Err(Error::Unavailable(_))));
    assert!(bucket.objects().is_empty());
}

#[test]
fn a_late_deletion_cannot_hit_a_chunk_that_lost_its_row_while_it_was_uploaded_again() {
    let Some(bucket) = Bucket::for_this_test() else { return };
    let database = TestDatabase::sqlite();
    Database::open(&database.location()).unwrap().use_store("s3://builds/team").unwrap();
    let Farm { db, database, .. } = &Farm::on(database);
    send(db, "again").unwrap();
    let hash = ChunkHash::of(b"again").to_string();
    let condemned = bucket.objects().keys().find(|it| it.contains(&hash)).unwrap().clone();
    // Two coordinators collect it. One finishes while the upload waits for the store, and one is frozen.
    bucket.delay(|| send(db, "again").unwrap(), || database.execute("DELETE FROM chunks"));
    let build = upload(db, &["again"]);
    bucket.objects().remove(&condemned);
    assert_eq!(executable_of(db, &build), b"again");
}

#[test]
fn a_chunk_that_is_collected_while_it_is_uploaded_again_leaves_nothing_in_the_store() {
    let (farm, store) = with_store(TestDatabase::sqlite());
    send(&farm.db, "again").unwrap();
    fs::remove_file(file_of(store.path(), "again").unwrap()).unwrap();
    farm.database.execute(
        "CREATE TRIGGER collect AFTER UPDATE ON chunks BEGIN DELETE FROM chunks WHERE id = old.id; END",
    );
    send(&farm.db, "again").unwrap();
    assert_eq!(file_of(store.path(), "again"), None);
}

#[test]
fn a_lost_build_shows_in_the_audit_of_a_campaign_that_still_runs() {
    let (mut farm, store) = with_store(TestDatabase::sqlite());
    let buggy = upload(&farm.db, &["lost"]);
    let id = farm.submit_with("ann", "0..1000000", |it| it.build_id = buggy.clone());
    let mut workers = fake_workers(2, sevenths);
    while farm.db.export(id).unwrap().findings.is_empty() {
        farm.round(&mut workers);
    }
    fs::remove_file(file_of(store.path(), "lost").unwrap()).unwrap();
    assert_eq!(farm.db.audit(id).unwrap().problems, ["the build that its findings need is gone"]);
}

#[test]
fn an_outdated_or_partial_copy_of_the_store_is_refused() {
    let ((farm, store), copy) = (with_store(TestDatabase::sqlite()), TempDir::new().unwrap());
    let make_copy = || copy_into(&store, &copy);
    let use_copy =
        || Database::open(&farm.database.location())?.use_store(copy.path().to_str().unwrap());
    upload(&farm.db, &["lost"]);
    fs::remove_file(file_of(store.path(), "lost").unwrap()).unwrap();
    make_copy();
    upload(&farm.db, &["later"]);
    assert!(matches!(use_copy(), Err(Error::Setup(_))));

    let away = TempDir::new().unwrap();
    fs::rename(store.path(), away.path()).unwrap();
    assert!(matches!(use_copy(), Err(Error::Setup(_))));
    fs::rename(away.path(), store.path()).unwrap();

    make_copy();
    fs::write(file_of(copy.path(), "later").unwrap(), "cut").unwrap();
    assert!(matches!(use_copy(), Err(Error::Setup(_))));

    // What the store itself has lost does not keep it from moving.
    make_copy();
    use_copy().unwrap();
}

fn copy_into(from: &TempDir, to: &TempDir) {
    let mut cp = std::process::Command::new("cp");
    assert!(cp.arg("-rT").args([from.path(), to.path()]).status().unwrap().success());
}

fn copy_of(store: &TempDir) -> TempDir {
    let copy = TempDir::new().unwrap();
    copy_into(store, &copy);
    copy
}

fn start_on(database: &TestDatabase, store: &Path) -> Result<Database, Error> {
    let db = Database::open(&database.location())?;
    db.use_store(store.to_str().unwrap()).map(|()| db)
}

fn a_move_retires_the_former_place_for_every_coordinator(database: TestDatabase) {
    let (farm, old) = with_store(database);
    let running = start_on(&farm.database, old.path()).unwrap();
    let new = copy_of(&old);
    let moved = start_on(&farm.database, new.path()).unwrap();
    assert!(matches!(start_on(&farm.database, old.path()), Err(Error::Setup(_))));
    let late = upload(&running, &["late"]);
    assert_eq!(executable_of(&moved, &late), b"late");

    copy_into(&new, &old);
    let back = start_on(&farm.database, old.path()).unwrap();
    assert_eq!(executable_of(&back, &upload(&moved, &["later"])), b"later");
}

#[test]
fn coordinators_may_have_one_store_under_different_paths() {
    let ((farm, store), mounts) = (with_store(TestDatabase::sqlite()), TempDir::new().unwrap());
    let first = start_on(&farm.database, store.path()).unwrap();
    std::os::unix::fs::symlink(store.path(), mounts.path().join("store")).unwrap();
    start_on(&farm.database, &mounts.path().join("store")).unwrap();
    drop(mounts);
    assert_eq!(executable_of(&first, &upload(&first, &["late"])), b"late");
}

#[test]
fn a_copy_that_lacks_a_chunk_is_refused_without_the_original_until_that_is_called_lost() {
    let (farm, store) = with_store(TestDatabase::sqlite());
    upload(&farm.db, &["one", "two"]);
    tidy_after(&farm, HOUR);
    let copy = copy_of(&store);
    drop(store);
    let refusal_without = |chunk| {
        fs::remove_file(file_of(copy.path(), chunk).unwrap()).unwrap();
        start_on(&farm.database, copy.path()).err().expect("it is refused").to_string()
    };
    for chunk in ["one", "two"] {
        fs::write(refusal_without(chunk).rsplit(' ').next().unwrap(), "").unwrap();
    }
    start_on(&farm.database, copy.path()).unwrap();
}

fn a_copy_needs_the_chunks_that_a_finding_shared_with_a_collected_build(database: TestDatabase) {
    let (mut farm, store) = with_store(database);
    let buggy = upload(&farm.db, &["common", "bug"]);
    upload(&farm.db, &["common", "fix"]);
    let id = farm.submit_with("ann", "0..3", |it| it.build_id = buggy.clone());
    farm.finish(id, &mut fake_workers(2, sevenths));
    tidy_after(&farm, Settings::default().keep_builds + HOUR);
    let copy = copy_of(&store);
    fs::remove_file(file_of(copy.path(), "common").unwrap()).unwrap();
    assert!(matches!(start_on(&farm.database, copy.path()), Err(Error::Setup(_))));
}

#[test]
fn a_store_that_was_backed_up_after_its_database_may_lack_only_what_no_finding_needs() {
    let ((mut farm, store), backup) = (with_store(TestDatabase::sqlite()), TestDatabase::sqlite());
    let [buggy, _] = ["bug", "fix"].map(|it| upload(&farm.db, &[it]));
    let id = farm.submit_with("ann", "0..3", |it| it.build_id = buggy.clone());
    farm.finish(id, &mut fake_workers(2, sevenths));
    farm.database.execute(&format!("VACUUM INTO '{}'", backup.location()));
    [Settings::default().keep_builds + HOUR, HOUR].into_iter().for_each(|it| tidy_after(&farm, it));
    let [whole, partial] = [(); 2].map(|()| copy_of(&store));
    drop(store);
    fs::remove_file(file_of(partial.path(), "bug").unwrap()).unwrap();
    assert!(matches!(start_on(&backup, partial.path()), Err(Error::Setup(_))));
    assert_eq!(file_of(whole.path(), "fix"), None);
    start_on(&backup, whole.path()).unwrap();
}

#[test]
fn a_lost_build_shows_in_the_audit_of_a_campaign_whose_recheck_alone_failed() {
    let (mut farm, store) = with_store(TestDatabase::sqlite());
    let [_, id] = [("first", "0..3"), ("second", "1..3")].map(|(build, seeds)| {
        let build = upload(&farm.db, &[build]);
        let id = farm.submit_with("ann", seeds, |it| {
            (it.build_id, it.goal.recheck) = (build.clone(), true);
        });
        farm.finish(id, &mut fake_workers(2, sevenths));
        id
    });
    assert_eq!((farm.status(id).findings, farm.status(id).seeds_failed), (1, 0));
    fs::remove_file(file_of(store.path(), "second").unwrap()).unwrap();
    assert_eq!(farm.db.audit(id).unwrap().problems, ["the build that its findings need is gone"]);
}

#[test]
fn the_former_place_serves_again_once_the_new_one_is_called_lost() {
    let (farm, old) = with_store(TestDatabase::sqlite());
    let early = upload(&farm.db, &["early"]);
    let new = copy_of(&old);
    upload(&start_on(&farm.database, new.path()).unwrap(), &["late"]);
    let refusal = || start_on(&farm.database, old.path()).err().expect("it is refused").to_string();
    assert!(!refusal().contains("empty file"));
    drop(new);
    for lack in ["a former one", "lacks 1 of their files"] {
        let why = refusal();
        assert!(why.contains(lack), "{why}");
        fs::write(why.split_once("make the empty file ").expect("it says how").1, "").unwrap();
    }
    assert_eq!(executable_of(&start_on(&farm.database, old.path()).unwrap(), &early), b"early");
}

#[test]
fn a_partial_copy_of_the_store_is_refused_days_after_the_database_has_a_new_home() {
    let (before, store) = with_store(TestDatabase::sqlite());
    let build = upload(&before.db, &["waiting"]);
    before.pass(HOUR);
    upload(&before.db, &["later"]);
    // A restart of PostgreSQL looks the same.
    let farm = Farm::on(before.database.restored());
    farm.submit_with("ann", "0..3", |it| it.build_id = build.clone());
    (0..20).for_each(|_| tidy_after(&farm, 25 * HOUR));

    let copy = copy_of(&store);
    drop(store);
    fs::remove_file(file_of(copy.path(), "waiting").unwrap()).unwrap();
    let why = start_on(&farm.database, copy.path()).err().expect("it is refused").to_string();
    assert!(why.contains("lacks 1 of their files"), "{why}");
}
