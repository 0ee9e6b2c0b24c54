//! An upgrade from layout 10 keeps the heads of branches, and the fixes on them.

use super::*;

on_both_databases!(
    what_a_user_had_verified_under_layout_10_stays_closed,
    the_failures_behind_a_fix_of_layout_10_are_rechecked,
);

/// Takes away what that layout did not have.
fn go_back_to_layout_10(team: &Team) {
    team.farm.database.execute(
        r#"DROP TABLE reruns; DROP TABLE heads; DROP TABLE ancestry;
           UPDATE farm SET layout = 10;
           UPDATE rechecks SET still_fails = 0 WHERE recheck NOT LIKE '%"gone_on":null%';
           UPDATE rechecks SET recheck =
               replace(replace(recheck, '"is_verified_by_user":', '"a":'), '"on_farm":', '"b":');
           UPDATE jobs SET subject =
               replace(replace(subject, '"verified":', '"a":'), '"on_farm":', '"b":')"#,
    );
}

fn upgrade_from_layout_10(team: &Team) {
    go_back_to_layout_10(team);
    Database::open(&team.farm.database.location()).unwrap();
}

#[test]
fn an_upgrade_waits_for_the_commit_that_an_old_coordinator_is_recording() {
    let mut team = Team::new(TestDatabase::postgres());
    team.follow(0);
    go_back_to_layout_10(&team);
    let record = format!(
        "UPDATE farm SET layout = 10;
         INSERT INTO commits SELECT system, branch, '{}', 1, build, campaign, package FROM commits;
         DO $$ BEGIN WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted)
             LOOP PERFORM pg_sleep(0.01); END LOOP; END $$",
        commit(1).id
    );
    let database = &team.farm.database;
    std::thread::scope(|scope| {
        scope.spawn(|| database.execute(&record));
        let waiting = "SELECT '' || count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
        while database.text(waiting) == "0" {}
        Database::open(&database.location()).unwrap();
    });
    assert_eq!(team.head(), commit(1).id);
}

fn what_a_user_had_verified_under_layout_10_stays_closed(database: TestDatabase) {
    let mut team = Team::new(database);
    let found = team.hunt("ann", 5, "main");
    let mut tasks = verified_tasks(&team.farm, found);
    tasks[0].gone_on = Some(build_of(8).0);
    team.submit("ann", 8, |it, _| it.rechecks = tasks.clone());
    team.work();
    assert!(team.on("main").fix.is_some());
    // Both hunts are from empty state directories, and the second is waiting during an upgrade.
    upgrade_from_layout_10(&team);
    for is_waiting in [false, true] {
        let id = team.submit("ann", 8, |_, _| {});
        if is_waiting {
            upgrade_from_layout_10(&team);
        }
        team.work();
        assert!(team.farm.db.results(id).unwrap().rechecks[0].is_closed_by_user());
        assert_eq!(team.farm.db.overview().unwrap().findings[0].label, Label::Gone);
    }

    // A worker of that version had spooled the next hunt's result.
    team.submit("ann", 8, |_, _| {});
    while !matches!(team.worker.task(), Some(Task::Recheck(_))) {
        team.farm.round(std::slice::from_mut(&mut team.worker));
    }
    team.worker.work(u64::MAX);
    let spooled = &mut team.worker.outbox.last_mut().unwrap().batch.rechecks[0];
    (spooled.is_verified_by_user, spooled.on_farm) = Default::default();
    team.work();
    team.submit("ann", 8, |_, _| {});
    team.work();
    assert_eq!(team.farm.db.overview().unwrap().findings[0].label, Label::Gone);
}

fn the_failures_behind_a_fix_of_layout_10_are_rechecked(database: TestDatabase) {
    let mut team = with_a_finding(database);
    team.push(8);
    recheck_on_top_of(&mut team, 8);
    upgrade_from_layout_10(&team);
    assert_eq!(team.head(), commit(8).id);
    assert!(team.on("main").fix.is_some());
    assert_eq!(recheck_on_top_of(&mut team, 5), (Label::NotReproduced, 2));
    assert_eq!(recheck_on_top_of(&mut team, 8), (Label::Gone, 2));
    // They are due, and no mere spot check.
    let id = team.submit("ann", 8, |_, _| {});
    assert_eq!(team.waiting_recheck(id).backlog.runs(), 2);
}
