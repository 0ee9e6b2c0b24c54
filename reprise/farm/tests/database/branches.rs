//! What becomes of a branch's findings.

mod ancestry;
mod announcements;
mod late_hunts;
mod standing;
mod upgrades;

use crate::farm::*;
use crate::findings::verified_tasks;
use reprise_campaign::{Label, RecheckTask};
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
    a_finding_is_bisected_and_its_verified_fix_closes_it_for_everyone,
    an_unpushed_commit_does_not_have_a_fix_by_being_later,
    a_fix_that_is_not_proved_closes_nothing,
    another_package_with_the_same_system_fixes_nothing,
    a_finding_comes_back_only_on_a_commit_after_its_fix,
    filters_take_text_as_text,
    a_branch_that_comes_to_be_followed_needs_a_fix_of_its_own,
    a_fix_goes_with_its_commit_when_a_branch_is_rewritten,
    a_reset_takes_a_branch_back_to_an_earlier_commit,
    hunts_that_add_no_failure_make_the_farm_forget_none,
    the_farms_verdict_does_not_become_a_users_own,
    a_fix_is_verified_with_every_failure_however_many_jobs_that_takes,
    the_first_hunt_of_a_branch_that_has_lost_its_fix_rechecks_the_finding_in_full,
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
    /// The recorded failures that each of those was given.
    given: Vec<Vec<u64>>,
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
        Team { farm, second, worker, judged: Vec::new(), given: Vec::new() }
    }

    fn submit(
        &self,
        owner: &str,
        number: i64,
        edit: impl Fn(&mut Submission, &mut Source),
    ) -> FarmId {
        self.farm.submit_with(owner, "1..3", |it| {
            let (is_modified, is_standing, is_reset, tip, tip_at, repositories) =
                Default::default();
            let parents = line(&Vec::from_iter((0..=number).rev()));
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
                description: String::new(),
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
                    self.given
                        .push(comparison.finding.failures().map(|(seed, ..)| seed.0).collect());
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

    /// The recheck of a campaign that has just been submitted.
    fn waiting_recheck(&self, campaign: FarmId) -> RecheckTask {
        let query = format!("SELECT subject FROM jobs WHERE campaign = {} LIMIT 1", campaign.0);
        serde_json::from_str(&self.farm.database.text(&query)).unwrap()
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
    assert_eq!((team.judged.last(), team.given.last()), (Some(&8), Some(&vec![0, 7])));
}

fn the_farms_verdict_does_not_become_a_users_own(database: TestDatabase) {
    let mut team = with_a_finding(database);
    team.push(8);
    assert_eq!(recheck_on_top_of(&mut team, 8), (Label::Gone, 2));
    assert_eq!(recheck_on_top_of(&mut team, 5), (Label::NotReproduced, 2));
}

/// Ann has found the bug in 5,000 seeds.
fn with_many_failures(database: TestDatabase) -> Team {
    let mut team = Team::new(database);
    let id = team.submit("ann", 5, |it, _| it.goal.seeds = "0..5000".parse().unwrap());
    let mut workers = fake_workers(4, |_| Some("stale read".into()));
    workers.iter_mut().for_each(|it| it.seed_time = std::time::Duration::from_millis(1));
    team.farm.finish(id, &mut workers);
    team.farm.pass(2 * LEASE_LIFE);
    team
}

fn a_fix_is_verified_with_every_failure_however_many_jobs_that_takes(database: TestDatabase) {
    let mut team = with_many_failures(database);
    team.follow(8);
    (0..3).for_each(|_| team.work());
    let mut given = team.given.concat();
    given.sort_unstable();
    assert_eq!((given, &team.judged), (Vec::from_iter(0..5000), &vec![8, 8]));
    assert_eq!(team.on("main").fix.unwrap().failures_not_rerun, 0);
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
