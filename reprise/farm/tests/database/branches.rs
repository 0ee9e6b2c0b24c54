//! A branch's standing hunt, and what becomes of its findings.

mod ancestry;
mod late_hunts;

use crate::farm::*;
use crate::findings::verified_tasks;
use reprise_campaign::Label;
use reprise_driver::runner::BuildId;
use reprise_farm::api::{
    Cause, Commit, Ending, FarmId, Filter, FindingChange, Presence, Priority, Source, Submission,
    Task, TrackedFinding,
};
use reprise_farm::database::{Database, Error};
use reprise_farm::fixtures::{FakeWorker, TestDatabase, fake, on_both_databases};
use serde_json::Value;
use std::collections::BTreeMap;
use std::time::Duration;

on_both_databases!(
    a_standing_hunt_moves_to_the_latest_commit_and_to_no_other_build,
    a_finding_is_bisected_and_its_verified_fix_closes_it_for_everyone,
    an_unpushed_commit_does_not_have_a_fix_by_being_later,
    only_its_owner_replaces_a_standing_hunt,
    a_users_hunts_end_with_their_last_token,
    a_fix_that_is_not_proved_closes_nothing,
    another_package_with_the_same_system_fixes_nothing,
    a_finding_comes_back_only_on_a_commit_after_its_fix,
    a_muted_finding_is_announced_again_on_its_day_and_still_fails_a_hunt,
    an_announcement_is_offered_until_it_is_delivered,
    filters_take_text_as_text,
    a_standing_hunt_takes_a_commits_declarations_and_no_colleagues_options,
    a_standing_hunt_keeps_to_its_package,
    a_branch_that_comes_to_be_followed_needs_a_fix_of_its_own,
    a_fix_goes_with_its_commit_when_a_branch_is_rewritten,
    a_reset_takes_a_branch_back_to_an_earlier_commit,
    hunts_that_add_no_failure_make_the_farm_forget_none,
    the_farms_verdict_does_not_become_a_users_own,
    a_fix_is_verified_with_4096_failures_of_a_lone_campaign,
    the_failures_behind_a_fix_of_layout_10_are_rechecked,
    what_a_user_had_verified_under_layout_10_stays_closed,
    the_first_hunt_of_a_branch_that_has_lost_its_fix_rechecks_the_finding_in_full,
    a_bug_that_has_got_a_second_name_is_not_announced_again,
    a_second_bug_with_the_same_symptom_is_announced,
    a_campaign_is_listed_as_passed_only_if_its_hunt_passes,
);

/// Commits from 3 to 6 have a bug, and so has 9. It does not show on 6, by luck.
fn presence(build: &BuildId) -> Presence {
    match number_of(build) {
        3..=6 | 9 => Presence::Present,
        7 => Presence::Undecided,
        _ => Presence::Absent,
    }
}

fn number_of(build: &BuildId) -> i64 {
    (0..10).find(|&number| *build == build_of(number).0).unwrap()
}

fn build_of(number: i64) -> (BuildId, Vec<u8>) {
    fake::build(&format!("commit {number}"))
}

fn commit(number: i64) -> Commit {
    Commit { time: number, id: format!("{:07x}", 100 - number) }
}

/// What a clone knows in which each of these commits is the child of the next.
fn line(numbers: &[i64]) -> BTreeMap<String, Vec<String>> {
    numbers.windows(2).map(|it| (commit(it[0]).id, vec![commit(it[1]).id])).collect()
}

/// A farm with two coordinators and a worker.
struct Team {
    farm: Farm,
    second: Database,
    worker: FakeWorker,
    /// The commits that have been compared, in order.
    judged: Vec<i64>,
    /// How many recorded failures the last of those was given.
    failures_judged: usize,
}

impl Team {
    fn new(database: TestDatabase) -> Team {
        let farm = Farm::on(database);
        for (id, packed) in (0..10).map(build_of) {
            farm.db.store_build("operator", &id, std::io::Cursor::new(packed)).unwrap();
        }
        farm.db.expect_webhook().unwrap();
        let (second, mut worker) = (farm.db.clone(), FakeWorker::new("worker", never));
        worker.presence = presence;
        Team { farm, second, worker, judged: Vec::new(), failures_judged: 0 }
    }

    fn submit(
        &self,
        owner: &str,
        number: i64,
        edit: impl Fn(&mut Submission, &mut Source),
    ) -> FarmId {
        self.farm.submit_with(owner, "1..3", |it| {
            let (is_modified, is_standing, is_reset, tip, tip_at, parents, repositories) =
                Default::default();
            let (branch, commit) = ("main".into(), commit(number));
            let mut source = Source {
                branch,
                commit,
                is_modified,
                is_standing,
                is_reset,
                tip,
                tip_at,
                parents,
                repositories,
            };
            (it.build_id, it.goal.recheck) = (build_of(number).0, true);
            it.catalog.package = Some("store".into());
            edit(it, &mut source);
            it.source = Some(source);
        })
    }

    /// A short hunt, whose seeds pass on any build.
    fn push(&mut self, number: i64) -> FarmId {
        let id = self.submit("ci", number, |_, _| {});
        self.work();
        id
    }

    /// One whose seeds meet the bug.
    fn hunt(&mut self, owner: &str, number: i64, branch: &str) -> FarmId {
        let id = self.submit(owner, number, |it, source| {
            (it.goal.seeds, source.branch) = ("0..10".parse().unwrap(), branch.into());
        });
        self.work();
        id
    }

    fn follow(&mut self, number: i64) -> FarmId {
        let id = self.submit("lead", number, |it, source| {
            (it.priority, source.is_standing) = (Priority::Background, true);
            it.goal.seeds = "10..1000000000".parse().unwrap();
        });
        self.work();
        id
    }

    fn work(&mut self) {
        for _ in 0..25 {
            if let Some((lease, _)) = self.worker.leases.front() {
                let shows = matches!(number_of(&lease.build_id), 3..=5 | 9);
                self.worker.symptom =
                    if shows { |seed| sevenths(seed).filter(|_| seed.0 < 10) } else { never };
                if let Task::Judge(comparison) = &lease.task {
                    self.judged.push(number_of(&comparison.other_build));
                    self.failures_judged = comparison.finding.failures().count();
                }
            }
            self.farm.round(std::slice::from_mut(&mut self.worker));
            std::thread::scope(|scope| {
                scope.spawn(|| self.second.follow_branches().unwrap());
                self.farm.db.follow_branches().unwrap();
            });
        }
    }

    fn on(&self, branch: &str) -> TrackedFinding {
        let listed = self.farm.db.findings(&Filter { branch: branch.into(), ..Filter::default() });
        let [finding] = &listed.unwrap().items[..] else { panic!("not one on {branch}") };
        finding.clone()
    }

    /// Delivers all announcements, and gives their events.
    fn news(&self) -> Vec<String> {
        let all = std::iter::from_fn(|| self.farm.db.take_announcement().unwrap());
        let events = all.map(|it| {
            self.farm.db.note_delivered(it.id).unwrap();
            serde_json::from_str::<Value>(&it.body).unwrap()["event"].as_str().unwrap().into()
        });
        events.collect()
    }

    fn head(&self) -> String {
        self.farm.db.overview().unwrap().branches.remove(0).head.unwrap().id
    }

    /// The commits that have standing hunts under way.
    fn standing(&self) -> Vec<i64> {
        let running =
            self.farm.db.campaigns().unwrap().into_iter().filter(|it| it.ending.is_none());
        running.map(|it| it.source.filter(|it| it.is_standing).unwrap().commit.time).collect()
    }
}

/// Commits 0 to 5 have been built, and Ann has found the bug on the last.
fn with_a_finding(database: TestDatabase) -> Team {
    let mut team = Team::new(database);
    team.follow(0);
    (1..5).for_each(|number| _ = team.submit("ci", number, |_, _| {}));
    team.hunt("ann", 5, "main");
    team.work();
    team
}

fn a_standing_hunt_moves_to_the_latest_commit_and_to_no_other_build(database: TestDatabase) {
    let mut team = Team::new(database);
    let first = team.follow(0);
    assert_eq!(team.farm.db.overview().unwrap().branches[0].campaign, Some(first));
    team.push(2);
    team.push(1);
    team.submit("ann", 7, |_, source| source.is_modified = true);
    team.submit("ann", 8, |_, source| source.branch = "feature".into());
    team.work();
    assert_eq!(
        (team.standing(), team.farm.status(first).ending),
        (vec![2], Some(Ending::Cancelled))
    );
    let second = team.farm.db.overview().unwrap().branches[0].campaign.unwrap();
    let status = team.farm.status(second);
    assert_eq!((&*status.owner, status.priority), ("lead", Priority::Background));
    assert!(status.seeds_checked > 0);

    assert!(matches!(team.farm.db.unfollow(&user("ann"), "", "main"), Err(Error::Forbidden(_))));
    team.farm.db.unfollow(&user("lead"), "", "main").unwrap();
    team.push(8);
    assert!(team.standing().is_empty());
}

fn a_finding_is_bisected_and_its_verified_fix_closes_it_for_everyone(database: TestDatabase) {
    let mut team = with_a_finding(database);
    let finding = team.on("main");
    assert_eq!(finding.cause, Some(Cause { last_good: Some(commit(2)), first_bad: commit(3) }));
    assert_eq!(
        (team.news(), &team.judged),
        (vec!["found".into(), "bisected".into()], &vec![4, 2, 3])
    );
    team.hunt("bob", 5, "feature");
    assert_eq!(team.on("feature").summary.id, finding.summary.id);

    team.push(8);
    for branch in ["main", "feature"] {
        assert_eq!(team.on(branch).fix.unwrap().verified_on, Some(("main".into(), commit(8))));
    }
    assert_eq!(team.news(), ["fixed"]);
    assert_eq!(team.farm.db.overview().unwrap().findings[0].label, Label::Gone);

    // Bob has verified nothing himself. Only a build that has the fix is spared the recheck.
    for (history, label) in [(vec![], Label::NotReproduced), (vec![7, 8], Label::Gone)] {
        let id = team.submit("bob", 7, |_, source| {
            (source.branch, source.parents) = ("other".into(), line(&history));
        });
        team.work();
        assert_eq!(team.farm.db.results(id).unwrap().rechecks[0].label(), label);
    }
}

/// Ann's recheck of a build on which the bug hides, made on top of this commit.
fn recheck_on_top_of(team: &mut Team, parent: i64) -> (Label, u64) {
    let id = team.submit("ann", 6, |_, source| {
        (source.commit, source.is_modified) = (commit(20), true);
        source.parents = line(&[20, parent]);
    });
    team.work();
    let recheck = &team.farm.db.results(id).unwrap().rechecks[0];
    (recheck.label(), recheck.rerun)
}

fn hunts_that_add_no_failure_make_the_farm_forget_none(database: TestDatabase) {
    let mut team = with_a_finding(database);
    for _ in 0..21 {
        let id = team.submit("ann", 5, |_, _| {});
        team.work();
        assert_eq!((team.farm.status(id).findings, team.farm.status(id).seeds_failed), (1, 0));
    }
    assert_eq!(recheck_on_top_of(&mut team, 5), (Label::NotReproduced, 2));
    team.push(8);
    assert_eq!((team.judged.last(), team.failures_judged), (Some(&8), 2));
}

fn the_farms_verdict_does_not_become_a_users_own(database: TestDatabase) {
    let mut team = with_a_finding(database);
    team.push(8);
    assert_eq!(recheck_on_top_of(&mut team, 8), (Label::Gone, 0));
    assert_eq!(recheck_on_top_of(&mut team, 5), (Label::NotReproduced, 2));
}

fn a_fix_is_verified_with_4096_failures_of_a_lone_campaign(database: TestDatabase) {
    let mut team = Team::new(database);
    let id = team.submit("ann", 5, |it, _| it.goal.seeds = "0..5000".parse().unwrap());
    let mut workers = fake_workers(4, |_| Some("stale read".into()));
    workers.iter_mut().for_each(|it| it.seed_time = std::time::Duration::from_millis(1));
    team.farm.finish(id, &mut workers);
    team.farm.pass(2 * LEASE_LIFE);
    team.follow(8);
    team.work();
    assert_eq!((team.judged.last(), team.failures_judged), (Some(&8), 4096));
    assert!(
        team.on("main").fix.unwrap().to_string().ends_with("904 recorded failures not run again")
    );
}

/// Takes away what that layout did not have.
fn go_back_to_layout_10(team: &Team) {
    team.farm.database.execute(
        r#"ALTER TABLE comparisons DROP COLUMN covered; DROP TABLE heads; DROP TABLE ancestry;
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
}

fn an_unpushed_commit_does_not_have_a_fix_by_being_later(database: TestDatabase) {
    let mut team = with_a_finding(database);
    team.push(8);
    // Ann commits to her own `main`, first on top of the bug, which then hides, and then on top of its fix.
    for (parent, label) in [(5, Label::NotReproduced), (8, Label::Gone)] {
        let id = team.submit("ann", 6, |_, source| {
            (source.commit, source.is_modified) = (commit(20), true);
            source.parents = line(&[20, parent]);
        });
        team.work();
        assert_eq!(team.farm.db.results(id).unwrap().rechecks[0].label(), label);
    }
}

fn a_users_hunts_end_with_their_last_token(database: TestDatabase) {
    use reprise_farm::api::{NewToken, Role};
    let mut team = Team::new(database);
    let db = team.farm.db.clone();
    let [first, last, _] = [Role::User, Role::Admin, Role::Worker]
        .map(|role| db.create_token(&NewToken::new("lead", role)).unwrap().id);
    team.follow(0);
    for (token, commit, standing) in [(first, 1, vec![1]), (last, 2, vec![])] {
        let others = team.submit("ci", commit, |_, _| {});
        db.revoke_token(token).unwrap();
        db.end_revoked_users_hunts().unwrap();
        team.work();
        assert_eq!(team.standing(), standing);
        assert_eq!(team.farm.status(others).ending, Some(Ending::Complete));
    }
}

fn only_its_owner_replaces_a_standing_hunt(database: TestDatabase) {
    let mut team = Team::new(database);
    let first = team.follow(0);
    let source = team.farm.status(first).source;
    let anns = Submission {
        priority: Priority::Background,
        source,
        ..fake::submission("commit 0", "0..9")
    };
    let refusal = team.farm.db.submit("ann", &anns).map(|it| it.id);
    team.work();
    assert_eq!(team.farm.status(first).ending, None);
    assert!(matches!(refusal, Err(Error::Forbidden(_))), "{refusal:?}");
    let second = team.follow(0);
    assert_eq!(team.farm.db.overview().unwrap().branches[0].campaign, Some(second));
}

fn a_fix_that_is_not_proved_closes_nothing(database: TestDatabase) {
    let mut team = with_a_finding(database);
    team.news();
    for number in [6, 7] {
        team.push(number);
        let finding = team.on("main");
        assert_eq!((finding.fix, finding.unproven_on), (None, Some(commit(number))));
    }
    // Nor does a job that no worker can do.
    team.submit("ci", 8, |_, _| {});
    for _ in 0..60 {
        if let Some(Task::Judge(_)) = team.worker.task() {
            team.worker.end(reprise_farm::api::End::Failed("it crashed".into()));
        }
        team.farm.round(std::slice::from_mut(&mut team.worker));
        team.farm.db.follow_branches().unwrap();
    }
    let finding = team.on("main");
    assert_eq!((finding.fix, finding.unproven_on), (None, Some(commit(8))));
    assert_eq!((team.news(), &team.judged[3..]), (vec![], &[6, 7][..]));
}

fn another_package_with_the_same_system_fixes_nothing(database: TestDatabase) {
    let mut team = with_a_finding(database);
    team.submit("ci", 8, |it, _| it.catalog.package = Some("cache".into()));
    team.submit("ann", 8, |it, _| it.build_id = build_of(6).0);
    team.work();
    // Only this package's own build of that commit is judged.
    assert_eq!((team.on("main").fix, &team.judged[3..]), (None, &[6][..]));
}

fn a_standing_hunt_keeps_to_its_package(database: TestDatabase) {
    let mut team = Team::new(database);
    let first = team.follow(0);
    team.submit("ci", 1, |it, _| {
        (it.build_id, it.catalog.package) = (build_of(8).0, Some("cache".into()));
    });
    team.work();
    assert_eq!(team.standing(), [0]);
    team.push(1);
    let second = team.farm.db.overview().unwrap().branches[0].campaign.unwrap();
    assert_eq!(team.farm.status(second).build_id, build_of(1).0);

    let mut other = fake::submission("commit 8", "0..9");
    (other.priority, other.source) = (Priority::Background, team.farm.status(first).source);
    other.catalog.package = Some("cache".into());
    assert!(matches!(team.farm.db.submit("lead", &other), Err(Error::Invalid(_))));
}

fn a_branch_that_comes_to_be_followed_needs_a_fix_of_its_own(database: TestDatabase) {
    let mut team = with_a_finding(database);
    team.hunt("bob", 5, "release");
    team.push(8);
    let standing = team.submit("cy", 6, |it, source| {
        (it.priority, source.is_standing) = (Priority::Background, true);
        source.branch = "release".into();
    });
    team.work();
    assert_eq!(team.on("release").fix, None);
    assert_eq!(team.farm.db.results(standing).unwrap().rechecks.len(), 1);
    team.submit("ci", 8, |_, source| source.branch = "release".into());
    team.work();
    assert_eq!(team.on("release").fix.unwrap().verified_on, Some(("release".into(), commit(8))));
}

fn a_fix_goes_with_its_commit_when_a_branch_is_rewritten(database: TestDatabase) {
    let mut team = with_a_finding(database);
    team.push(8);
    for (number, build, ancestors, is_fixed) in [(20, 8, &[8, 5][..], true), (21, 6, &[5], false)] {
        team.submit("ci", build, |_, source| {
            source.commit = commit(number);
            source.parents = line(&[&[number], ancestors].concat());
        });
        team.work();
        assert_eq!(team.on("main").fix.is_some(), is_fixed);
    }
}

/// Of a closed finding, only the shrunk plan is run. That may pass where the fix was amended.
fn the_first_hunt_of_a_branch_that_has_lost_its_fix_rechecks_the_finding_in_full(
    database: TestDatabase,
) {
    let mut team = with_a_finding(database);
    team.push(8);
    let hunt = team.submit("ann", 6, |_, source| {
        (source.commit, source.parents) = (commit(21), line(&[21, 5]));
    });
    let task = (0..25).find_map(|_| {
        team.farm.round(std::slice::from_mut(&mut team.worker));
        let (lease, _) = team.worker.leases.front()?;
        let Task::Recheck(task) = &lease.task else { return None };
        (lease.campaign == hunt).then(|| task.clone())
    });
    assert_eq!(task.unwrap().gone_on, None);
}

fn a_reset_takes_a_branch_back_to_an_earlier_commit(database: TestDatabase) {
    let mut team = with_a_finding(database);
    team.push(8);
    for (is_reset, head) in [(false, 8), (true, 5)] {
        team.submit("ci", 5, |_, source| source.is_reset = is_reset);
        team.work();
        assert_eq!((team.standing(), team.on("main").fix.is_none()), (vec![head], is_reset));
    }
}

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

fn a_standing_hunt_takes_a_commits_declarations_and_no_colleagues_options(database: TestDatabase) {
    use reprise_campaign::{Declaration, Goal, IgnoredFinding, Profile};
    use reprise_driver::triage::{FailureType, FindingId};
    let ignore = |goal: &mut Goal, name: &str, is_declared: bool| {
        let id = FindingId(format!("F-{name}"));
        let failure_type =
            FailureType::of(&reprise_plan::Violation::new("safety", name, "").into());
        goal.ignore_too(vec![IgnoredFinding::by_symptom(id.clone(), failure_type)]);
        let (name, reason, not_reproduced) = Default::default();
        goal.declared.extend(is_declared.then_some(Declaration {
            id,
            name,
            reason,
            not_reproduced,
        }));
    };
    let mut team = Team::new(database);
    team.submit("lead", 0, |it, source| {
        (it.priority, source.is_standing) = (Priority::Background, true);
        ignore(&mut it.goal, "a", false);
        ignore(&mut it.goal, "0", true);
    });
    for (number, base) in [(1, None), (2, Some(build_of(1).0))] {
        team.submit("bob", number, |Submission { goal, .. }, _| {
            goal.profile = Some(Profile::with_report_list(None, "properties", &["liveness"]));
            goal.base = base.clone();
            ignore(goal, "b", false);
            ignore(goal, &number.to_string(), true);
        });
        team.work();
        let standing = team.farm.db.campaigns().unwrap().remove(0);
        let report = standing.goal.reporting();
        assert!(standing.owner == "lead" && report.properties.is_empty());
        let ignored = Vec::from_iter(report.ignore.into_iter().map(|it| it.symptom));
        assert_eq!(ignored, ["a".into(), number.to_string()]);
    }
}

fn a_campaign_is_listed_as_passed_only_if_its_hunt_passes(database: TestDatabase) {
    let mut team = Team::new(database);
    team.hunt("ann", 5, "main");
    let unchecked = team.submit("ann", 8, |_, _| {});
    while !team.farm.status(unchecked).finished {
        if let Some(Task::Recheck(_)) = team.worker.task() {
            team.worker.end(reprise_farm::api::End::Failed("it crashed".into()));
        }
        team.farm.round(std::slice::from_mut(&mut team.worker));
        team.farm.pass(Duration::from_secs(40));
    }
    team.farm.pass(Duration::from_secs(100));
    let whole = team.push(8);
    let passed = team.farm.db.history(&Filter::from_query("state=passed")).unwrap().items;
    assert_eq!(Vec::from_iter(passed.iter().map(|it| it.id)), [whole]);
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

fn a_finding_comes_back_only_on_a_commit_after_its_fix(database: TestDatabase) {
    let mut team = with_a_finding(database);
    team.push(8);
    team.hunt("ann", 4, "main");
    assert!(team.on("main").fix.is_some());
    team.news();
    team.hunt("ann", 9, "main");
    let finding = team.on("main");
    assert_eq!(finding.fix, None);
    assert_eq!(finding.cause, Some(Cause { last_good: Some(commit(8)), first_bad: commit(9) }));
    assert_eq!(team.news(), ["found", "bisected"]);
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

fn filters_take_text_as_text(database: TestDatabase) {
    const BRANCH: &str = "it's 100% & \"more\"";
    let mut team = Team::new(database);
    team.hunt("ann", 5, BRANCH);
    team.push(8);
    let db = &team.farm.db;
    let of_branch = Filter { branch: BRANCH.into(), ..Filter::default() }.to_query();
    for (query, findings, campaigns) in [
        ("", 1, 2),
        (&of_branch, 1, 1),
        ("branch=main", 0, 1),
        ("branch=%25", 0, 0),
        ("system=other", 0, 0),
        ("owner=ann", 0, 1),
        ("text=STALE+r", 1, 2),
        ("text=%25", 0, 2),
        ("text=stale_read", 0, 2),
        ("text='%00!", 0, 2),
    ] {
        let filter = Filter::from_query(query);
        let counts =
            (db.findings(&filter).unwrap().items.len(), db.history(&filter).unwrap().items.len());
        assert_eq!(counts, (findings, campaigns), "{query}");
    }
    let [open, closed, failed] =
        ["open", "closed", "failed"].map(|it| Filter::from_query(&format!("state={it}")));
    assert_eq!([open, closed].map(|it| db.findings(&it).unwrap().items.len()), [1, 0]);
    assert_eq!(db.history(&failed).unwrap().items[0].owner, "ann");
    assert!(matches!(db.findings(&failed), Err(Error::Invalid(_))));
    let days = db.trends(&Filter::default(), 30).unwrap();
    let sum = |of: fn(&reprise_farm::api::Day) -> u64| days.iter().map(of).sum::<u64>();
    assert_eq!(
        (days.len(), sum(|it| it.campaigns), sum(|it| it.failed), sum(|it| it.opened)),
        (30, 2, 1, 1)
    );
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
