//! Builds and tokens.

use crate::farm::*;
use reprise_farm_api::{NewToken, Role};
use reprise_farm_fixtures::{Database, on_both_databases, pretend};
use reprise_farm_record::{Error, Settings, Tokens};
use reprise_runner::BuildId;
use std::io::Cursor;

on_both_databases!(
    a_build_is_kept_only_under_its_own_name,
    old_builds_are_collected_unless_a_finding_or_a_campaign_needs_them,
    a_token_works_until_it_is_revoked_and_cannot_be_revived,
);

fn a_build_is_kept_only_under_its_own_name(database: Database) {
    let record = Farm::on(database);
    let record = &record.record;
    let executable: Vec<_> = (0..3_000_000).map(|_| fastrand::u8(..)).collect();
    let (id, packed) = (BuildId::of(&executable), zstd::bulk::compress(&executable, 1).unwrap());
    for wrong in [&pretend::build("other").1, &executable, &packed[..2_000_000]] {
        assert!(matches!(record.store_build(&id, Cursor::new(wrong)), Err(Error::Invalid(_))));
    }
    assert_eq!(record.build_size(&id).unwrap(), None);

    (0..2).for_each(|_| record.store_build(&id, Cursor::new(&packed)).unwrap());
    let mut copy = Vec::new();
    record.copy_build(&id, &mut copy).unwrap();
    assert!(copy == packed);
}

fn old_builds_are_collected_unless_a_finding_or_a_campaign_needs_them(database: Database) {
    let mut farm = Farm::on(database);
    let names = ["clean", "buggy", "running", "recent"];
    let [clean, buggy, running, recent] = names.map(pretend::build);
    let mut workers = crew(2, sevenths);
    for ((id, packed), seeds) in [(clean, "1..3"), (buggy, "0..3"), (running, "0..9")] {
        farm.record.store_build(&id, Cursor::new(packed)).unwrap();
        let campaign = farm.submit_with("ann", seeds, |it| it.build_id = id.clone());
        if seeds != "0..9" {
            farm.finish(campaign, &mut workers);
        }
    }
    farm.pass(Settings::default().keep_builds);
    farm.record.store_build(&recent.0, Cursor::new(recent.1)).unwrap();
    farm.record.tidy().unwrap();
    let is_kept = |name| farm.record.build_size(&pretend::build(name).0).unwrap().is_some();
    assert_eq!(names.map(is_kept), [false, true, true, true]);
}

fn a_token_works_until_it_is_revoked_and_cannot_be_revived(database: Database) {
    let farm = Farm::on(database);
    let token = NewToken::new("ann", Role::User);
    let find =
        || farm.record.tokens_by_secret().unwrap().find(&Tokens::digest(&token.secret.0)).cloned();
    let made = farm.record.create_token(&token).unwrap();
    assert_eq!(farm.record.create_token(&token).unwrap(), made);
    assert_eq!(find(), Some(made.clone()));

    farm.record.revoke_token(made.id).unwrap();
    assert!(farm.record.create_token(&token).is_err());
    assert_eq!(find(), None);
}
