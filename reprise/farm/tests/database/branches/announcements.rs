//! What a farm announces of its findings, and how that is delivered.

use super::*;

on_both_databases!(
    a_bug_that_has_got_a_second_name_is_not_announced_again,
    a_second_bug_with_the_same_symptom_is_announced,
    a_muted_finding_is_announced_again_on_its_day_and_still_fails_a_hunt,
    an_announcement_is_offered_until_it_is_delivered,
);

/// On the commit that this gives a hunt, the first finding's seeds pass, and another has its symptom.
fn find_by_another_seed(team: &mut Team, number: i64) -> TrackedFinding {
    let first = team.on("main").summary.id;
    team.news();
    let id = team.submit("ann", number, |_, _| {});
    team.worker.symptom = |it| (it.0 == 1).then(|| "stale read".into());
    team.farm.finish(id, std::slice::from_mut(&mut team.worker));
    (0..2).for_each(|_| team.work());
    let all = team.farm.db.findings(&Filter::default()).unwrap().items;
    all.into_iter().find(|it| it.summary.id != first).unwrap()
}

fn a_bug_that_has_got_a_second_name_is_not_announced_again(database: TestDatabase) {
    let mut team = with_a_finding(database);
    let first = team.on("main").summary.id;
    let second = find_by_another_seed(&mut team, 6);
    assert_eq!(team.news(), [""; 0]);
    assert!(second.story().contains(&format!("may be {first} again")));
}

fn a_second_bug_with_the_same_symptom_is_announced(database: TestDatabase) {
    let mut team = with_a_finding(database);
    // The new plan passes on 5, and the first bug is still in 6.
    team.worker.presence =
        |build| if number_of(build) == 6 { Presence::Present } else { Presence::Absent };
    find_by_another_seed(&mut team, 6);
    assert_eq!(team.news(), ["found", "bisected"]);
}

#[test]
fn a_restored_database_gives_no_announcement_an_id_that_has_been_used() {
    let (team, backup) = (with_a_finding(TestDatabase::sqlite()), TestDatabase::sqlite());
    team.news();
    team.farm.database.execute(&format!("VACUUM INTO '{}'", backup.location()));
    let (finding, restored) = (team.on("main").summary.id, Farm::on(backup));
    let [before, after] = [&team.farm, &restored].map(|farm| {
        restored.pass(Duration::from_secs(1));
        farm.db.change_finding(&finding, &FindingChange::Assign("bob".into())).unwrap();
        farm.db.take_announcement().unwrap().unwrap().id
    });
    assert!(before < after && after < 1 << 53, "{before}, {after}");
}

fn a_muted_finding_is_announced_again_on_its_day_and_still_fails_a_hunt(database: TestDatabase) {
    let mut team = with_a_finding(database);
    let (id, db) = (team.on("main").summary.id, team.farm.db.clone());
    team.news();
    db.change_finding(&id, &FindingChange::Assign("bob".into())).unwrap();
    assert_eq!(team.news(), ["assigned"]);
    let now = db.overview().unwrap().now;
    assert!(db.change_finding(&id, &FindingChange::Mute(Some(now - 1))).is_err());
    db.change_finding(&id, &FindingChange::Mute(Some(now + 3000))).unwrap();
    db.change_finding(&id, &FindingChange::Assign("cy".into())).unwrap();
    let hunt = team.hunt("ann", 5, "feature");
    assert!(db.export(hunt).unwrap().findings[0].0.counts());
    assert_eq!(db.overview().unwrap().findings[0].label, Label::Known);
    let elsewhere = team.on("feature");
    assert_eq!(
        (&*elsewhere.owner, elsewhere.muted_until, team.news()),
        ("cy", Some(now + 3000), vec![])
    );

    team.farm.pass(Duration::from_secs(3001));
    db.follow_branches().unwrap();
    assert_eq!(
        (team.on("main").muted_until, team.news()),
        (None, vec!["unmuted".into(), "assigned".into()])
    );
}

fn an_announcement_is_offered_until_it_is_delivered(database: TestDatabase) {
    let team = with_a_finding(database);
    let take = || {
        Vec::from_iter(
            std::iter::from_fn(|| team.second.take_announcement().unwrap()).map(|it| it.id),
        )
    };
    // The coordinator that took them has died.
    assert!(matches!(take()[..], [first, second] if first < second));
    assert_eq!(take(), [0; 0]);
    team.farm.pass(Duration::from_secs(11));
    assert_eq!(team.farm.db.overview().unwrap().announcements_waiting, 2);
    assert_eq!(team.news(), ["found", "bisected"]);
    team.farm.pass(Duration::from_secs(700));
    assert_eq!(take(), [0; 0]);
}

#[test]
#[should_panic(expected = "one bug has two names")]
fn known_issue_a_bug_whose_recheck_passes_by_luck_gets_a_second_name() {
    let mut team = with_a_finding(TestDatabase::sqlite());
    let id = team.submit("ann", 6, |_, _| {});
    team.worker.symptom = |it| (it.0 == 1).then(|| "stale read".into());
    team.farm.finish(id, std::slice::from_mut(&mut team.worker));
    team.work();
    let all = team.farm.db.findings(&Filter::default()).unwrap().items;
    assert_eq!(all.len(), 1, "one bug has two names");
}
