//! Builds, tokens and tidying.

use crate::farm::*;
use reprise_driver::runner::BuildId;
use reprise_farm::api::{NewToken, Role};
use reprise_farm::database::{Error, Settings, Tokens};
use reprise_farm::fixtures::{TestDatabase, fake, on_both_databases};
use std::io::Cursor;
use std::time::Duration;

on_both_databases!(
    a_build_is_kept_only_under_its_own_name,
    old_builds_are_collected_unless_a_finding_or_a_campaign_needs_them,
    a_user_at_the_quota_loses_spare_builds_or_is_refused_and_nobody_else_is,
    a_token_works_until_it_is_revoked_and_cannot_be_revived,
    statistics_stay_exact_while_several_coordinators_add_them_up,
);

fn statistics_stay_exact_while_several_coordinators_add_them_up(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let (id, mut workers) = (farm.submit("ann", "0..100000"), fake_workers(1, sevenths));
    for _ in 0..2 {
        (0..50).for_each(|_| farm.round(&mut workers));
        let db = farm.db.clone();
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| {
                    db.advance_clock(Duration::from_secs(10)).unwrap();
                    db.tidy().unwrap();
                });
            }
            (0..5).for_each(|_| farm.round(&mut workers));
        });
        assert_eq!(farm.db.audit(id).unwrap().problems, [""; 0]);
    }
}

fn a_build_is_kept_only_under_its_own_name(database: TestDatabase) {
    let db = Farm::on(database);
    let db = &db.db;
    let executable: Vec<_> = (0..3_000_000).map(|_| fastrand::u8(..)).collect();
    let (id, packed) = (BuildId::of(&executable), zstd::bulk::compress(&executable, 1).unwrap());
    for wrong in [&fake::build("other").1, &executable, &packed[..2_000_000]] {
        assert!(matches!(db.store_build("ann", &id, Cursor::new(wrong)), Err(Error::Invalid(_))));
    }
    assert_eq!(db.build_size(&id).unwrap(), None);

    (0..2).for_each(|_| db.store_build("ann", &id, Cursor::new(&packed)).unwrap());
    assert!(executable_of(db, &id) == executable);
}

fn old_builds_are_collected_unless_a_finding_or_a_campaign_needs_them(database: TestDatabase) {
    let mut farm = Farm::on(database);
    let names = ["clean", "buggy", "running", "recent"];
    let [clean, buggy, running, recent] = names.map(fake::build);
    let mut workers = fake_workers(2, sevenths);
    for ((id, packed), seeds) in [(clean, "1..3"), (buggy, "0..3"), (running, "0..9")] {
        farm.db.store_build("ann", &id, Cursor::new(packed)).unwrap();
        let campaign = farm.submit_with("ann", seeds, |it| it.build_id = id.clone());
        if seeds != "0..9" {
            farm.finish(campaign, &mut workers);
        }
    }
    farm.pass(Settings::default().keep_builds);
    farm.db.store_build("ann", &recent.0, Cursor::new(recent.1)).unwrap();
    farm.db.tidy().unwrap();
    let is_kept = |name| farm.db.build_size(&fake::build(name).0).unwrap().is_some();
    assert_eq!(names.map(is_kept), [false, true, true, true]);
}

fn a_user_at_the_quota_loses_spare_builds_or_is_refused_and_nobody_else_is(database: TestDatabase) {
    let room_for_three = 3 * fake::build("build 0").1.len() as u64;
    let settings =
        Settings { build_quota: room_for_three, canary_every: None, ..Settings::default() };
    let mut farm = Farm::with(database, settings);
    let build = |number: u32| fake::build(&format!("build {number}"));
    let upload = |farm: &Farm, owner, number| {
        farm.pass(Duration::from_secs(1));
        let (id, packed) = build(number);
        farm.db.store_build(owner, &id, Cursor::new(packed))
    };
    let is_kept = |farm: &Farm, number| farm.db.chunks_of(&build(number).0).is_ok();

    upload(&farm, "ann", 0).unwrap();
    let buggy = farm.submit_with("ann", "0..3", |it| it.build_id = build(0).0);
    farm.finish(buggy, &mut fake_workers(2, sevenths));
    (1..3).for_each(|number| upload(&farm, "ann", number).unwrap());
    let error = upload(&farm, "ann", 3).unwrap_err();
    assert!(matches!(&error, Error::Invalid(why) if why.contains("quota")), "{error}");
    assert_eq!([0, 1, 2, 3].map(|it| is_kept(&farm, it)), [true, true, true, false]);
    upload(&farm, "ann", 2).expect("a repeat takes no room");
    upload(&farm, "bob", 9).unwrap();

    farm.pass(Duration::from_secs(3600));
    upload(&farm, "ann", 3).unwrap();
    assert_eq!([0, 1, 2, 3, 9].map(|it| is_kept(&farm, it)), [true, false, true, true, true]);

    // The finding's build stays, but no longer counts.
    farm.pass(settings.keep_builds);
    (4..7).for_each(|number| upload(&farm, "ann", number).unwrap());
    assert!(is_kept(&farm, 0));
}

fn a_token_works_until_it_is_revoked_and_cannot_be_revived(database: TestDatabase) {
    let farm = Farm::on(database);
    let token = NewToken::new("ann", Role::User);
    let find =
        || farm.db.tokens_by_hash().unwrap().find(&Tokens::fingerprint(&token.secret.0)).cloned();
    let made = farm.db.create_token(&token).unwrap();
    assert_eq!(farm.db.create_token(&token).unwrap(), made);
    assert_eq!(find(), Some(made.clone()));

    farm.db.revoke_token(made.id).unwrap();
    assert!(farm.db.create_token(&token).is_err());
    assert_eq!(find(), None);
}
