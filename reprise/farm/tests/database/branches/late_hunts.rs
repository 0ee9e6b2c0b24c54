//! A branch is as its remote says, and its findings are as on its head, whoever hunts what and when.

use super::*;
use reprise_campaign::IgnoredFinding;

on_both_databases!(
    a_failure_that_comes_after_a_fix_is_verified_too,
    a_late_failure_of_another_branch_undoes_a_fix_unless_it_passes_there,
    a_failure_that_the_first_job_had_no_room_for_keeps_a_finding_open,
    a_running_hunt_holds_up_a_fix_once_and_the_rest_of_its_failures_are_run_when_it_ends,
    a_failure_that_comes_while_a_fix_is_verified_keeps_it_from_closing,
    a_slow_hunt_of_a_branch_that_has_the_fix_reopens_the_finding_there,
    a_second_name_is_not_announced_for_want_of_a_shrunk_plan,
    a_late_hunt_of_an_amended_commit_fixes_nothing,
    a_late_hunt_of_an_amended_commit_announces_only_what_the_head_has,
    a_hunt_of_a_dropped_commit_does_not_undo_a_reset,
    a_finding_stays_closed_after_a_reset_to_before_its_bug,
    the_remote_orders_commits_across_a_gap,
    a_branch_moves_on_though_no_hunt_is_of_its_tip,
    a_remote_that_lags_does_not_take_a_branch_back,
    a_commit_fixes_nothing_until_the_remote_is_known_to_have_it,
    a_job_that_cannot_ask_moves_a_head_only_once_the_gap_is_filled,
    a_fix_that_is_lost_or_undone_closes_nothing_on_other_branches,
    the_standing_hunt_reopens_a_finding_whose_fix_is_reverted,
    a_colleagues_ignore_does_not_hold_back_the_news,
    announcements_that_keep_failing_hold_up_no_other,
);

impl Team {
    /// Hunts the first commit of a [`line`] with this build, when the remote has just named `tip`.
    fn vouched(&mut self, build: i64, history: &[i64], tip: i64) {
        let now = 1000 + self.farm.db.campaigns().unwrap().len() as i64;
        self.submit("ann", build, |it, source| {
            it.goal.seeds = "0..10".parse().unwrap();
            (source.commit, source.parents) = (commit(history[0]), line(history));
            (source.tip, source.tip_at) = (Some(commit(tip).id), now);
        });
        (0..2).for_each(|_| self.work());
    }

    fn reset(&mut self, number: i64) {
        self.submit("ci", number, |_, source| (source.is_reset, source.tip_at) = (true, 100));
        self.work();
    }
}

fn following(database: TestDatabase) -> Team {
    let mut team = Team::new(database);
    team.follow(0);
    team
}

fn a_late_hunt_of_an_amended_commit_fixes_nothing(database: TestDatabase) {
    let mut team = following(database);
    team.vouched(3, &[3, 0], 3);
    team.vouched(8, &[8, 0], 3);
    assert_eq!((team.head(), team.on("main").fix), (commit(3).id, None));
    team.vouched(8, &[8, 0], 8);
    assert_eq!(team.news(), ["found", "bisected", "fixed"]);
}

fn a_late_hunt_of_an_amended_commit_announces_only_what_the_head_has(database: TestDatabase) {
    let mut team = following(database);
    team.vouched(8, &[8, 0], 8);
    team.vouched(3, &[3, 0], 8);
    assert_eq!((team.on("main").fix.is_some(), team.news()), (true, vec![]));

    let mut team = following(TestDatabase::sqlite());
    team.vouched(6, &[6, 0], 6);
    team.vouched(3, &[3, 0], 6);
    assert_eq!((team.on("main").fix, &*team.news()[0]), (None, "found"));
}

fn a_hunt_of_a_dropped_commit_does_not_undo_a_reset(database: TestDatabase) {
    let mut team = with_a_finding(database);
    team.push(8);
    team.reset(5);
    team.news();
    // One names the commit by its hash alone, and one is from a stale clone.
    team.submit("bob", 8, |_, source| source.commit.time = 200);
    team.submit("bob", 8, |_, source| (source.parents, source.tip_at) = (line(&[8, 5]), 50));
    team.vouched(8, &[8, 5], 5);
    team.push(5);
    assert_eq!((team.head(), team.on("main").fix, team.news()), (commit(5).id, None, vec![]));
    team.vouched(8, &[8, 5], 8);
    assert_eq!(team.news(), ["fixed"]);
}

fn a_finding_stays_closed_after_a_reset_to_before_its_bug(database: TestDatabase) {
    let mut team = following(database);
    team.vouched(3, &[3, 2, 0], 3);
    team.reset(2);
    team.push(2);
    assert_eq!(team.news(), ["found", "bisected", "fixed"]);
}

/// Commit 3 has the bug, and an earlier time than its grandparent 21.
fn the_remote_orders_commits_across_a_gap(database: TestDatabase) {
    let (early, late) = ((1, [21, 0]), (3, [3, 2]));
    let mut databases = [database].into_iter();
    for jobs in [
        [(late, 3), (early, 3)],
        [(late, 3), (early, 4)],
        [(early, 21), (late, 3)],
        [(early, 21), (late, 4)],
    ] {
        let mut team = following(databases.next().unwrap_or_else(TestDatabase::sqlite));
        jobs.iter().for_each(|((build, history), tip)| team.vouched(*build, history, *tip));
        assert_eq!(team.on("main").fix, None, "{jobs:?}");
    }
}

/// A bot adds a commit to each push, and CI skips that.
fn a_branch_moves_on_though_no_hunt_is_of_its_tip(database: TestDatabase) {
    let mut team = following(database);
    team.vouched(1, &[1, 0], 1);
    for number in [20, 22, 24] {
        // A shallow hunt fetches the rest from the remote.
        let history = Vec::from_iter((20..=number).rev().chain([1]));
        team.vouched(2, &history, number + 1);
        assert_eq!(team.head(), commit(number).id);
    }
}

fn a_commit_fixes_nothing_until_the_remote_is_known_to_have_it(database: TestDatabase) {
    // The second hunt is of the tip, or finds that the remote is back at the fix.
    for (database, history) in [(database, [20, 8]), (TestDatabase::sqlite(), [8, 3])] {
        let mut team = following(database);
        team.vouched(3, &[3, 0], 3);
        team.vouched(8, &[8, 3], 20);
        assert_eq!(team.news(), ["found", "bisected"]);
        team.vouched(8, &history, history[0]);
        assert_eq!(team.news(), ["fixed"]);
    }
}

fn a_job_that_cannot_ask_moves_a_head_only_once_the_gap_is_filled(database: TestDatabase) {
    let mut team = following(database);
    team.vouched(3, &[3, 0], 3);
    // The first is of another line, which the head may have replaced.
    for history in [[20, 0], [22, 21]] {
        team.submit("ci", 8, |_, it| {
            (it.commit, it.parents) = (commit(history[0]), line(&history))
        });
        team.work();
        assert_eq!((team.head(), team.on("main").fix), (commit(3).id, None));
    }
    team.submit("bob", 8, |_, it| (it.commit, it.parents) = (commit(21), line(&[21, 3])));
    (0..2).for_each(|_| team.work());
    assert_eq!(team.head(), commit(22).id);
    assert_eq!(team.news(), ["found", "bisected", "fixed"]);
}

fn a_remote_that_lags_does_not_take_a_branch_back(database: TestDatabase) {
    let mut team = following(database);
    team.vouched(1, &[1, 0], 1);
    team.vouched(3, &[3, 2], 3);
    for history in [[1, 0], [2, 1]] {
        team.vouched(history[0], &history, history[0]);
        assert_eq!((team.head(), team.on("main").fix), (commit(3).id, None));
    }
}

fn a_fix_that_is_lost_or_undone_closes_nothing_on_other_branches(database: TestDatabase) {
    let mut team = with_a_finding(database);
    team.hunt("bob", 5, "release");
    for (build, history) in [(8, [8, 5]), (6, [20, 5]), (8, [21, 20]), (9, [22, 21])] {
        team.vouched(build, &history, history[0]);
        assert_eq!(["main", "release"].map(|it| team.on(it).fix.is_some()), [build == 8; 2]);
    }
}

fn the_standing_hunt_reopens_a_finding_whose_fix_is_reverted(database: TestDatabase) {
    let mut team = with_a_finding(database);
    for history in [[8, 5], [9, 8]] {
        team.submit("ci", history[0], |_, source| source.parents = line(&history));
        team.work();
        assert_eq!(team.on("main").fix.is_some(), history[0] == 8);
    }
}

fn a_colleagues_ignore_does_not_hold_back_the_news(database: TestDatabase) {
    let mut team = following(database);
    let own = team.hunt("bob", 3, "topic");
    let finding = team.farm.db.export(own).unwrap().findings.remove(0).0;
    let ignored = IgnoredFinding::by_symptom(finding.id.clone(), finding.failure_type.clone());
    for (owner, ignored) in [("ci", vec![]), ("bob", vec![ignored])] {
        team.submit(owner, 3, |it, _| {
            it.goal.seeds = "0..10".parse().unwrap();
            it.goal.ignore_too(ignored.clone());
        });
    }
    (0..2).for_each(|_| team.work());
    assert!(!team.on("main").summary.ignored);
    assert_eq!(team.news(), ["found", "bisected"]);
}

fn announcements_that_keep_failing_hold_up_no_other(database: TestDatabase) {
    let team = with_a_finding(database);
    let [first, second] = [(); 2].map(|()| {
        team.farm.pass(Duration::from_secs(700));
        team.farm.db.take_announcement().unwrap().unwrap().id
    });
    assert!(first < second);
}

fn a_failure_that_comes_after_a_fix_is_verified_too(database: TestDatabase) {
    let mut team = with_a_finding(database);
    team.push(8);
    team.news();
    team.hunt("ann", 4, "main");
    team.work();
    // Each of the two hunts has had these seeds, on a build of its own.
    assert_eq!(team.given[3..].concat(), [0, 7, 0, 7]);
    assert_eq!(team.news(), [""; 0]);
    assert!(team.on("main").fix.is_some());

    team.worker.presence = |_| Presence::Present;
    team.hunt("ann", 3, "main");
    team.work();
    assert_eq!((team.on("main").fix, team.on("main").unproven_on), (None, Some(commit(8))));
}

impl Team {
    /// Lets the worker go on until it has such a lease, and then puts another in its place.
    fn pause_at(&mut self, is_it: impl Fn(&Task) -> bool) -> FakeWorker {
        for _ in 0..100 {
            if self.worker.leases.iter().any(|(lease, _)| is_it(&lease.task)) {
                let mut other = FakeWorker::new("other", never);
                other.presence = presence;
                return std::mem::replace(&mut self.worker, other);
            }
            self.worker.symptom = never;
            self.farm.round(std::slice::from_mut(&mut self.worker));
            self.farm.db.follow_branches().unwrap();
        }
        panic!("no such lease came");
    }
}

fn a_late_failure_of_another_branch_undoes_a_fix_unless_it_passes_there(database: TestDatabase) {
    let mut team = with_a_finding(database);
    team.push(8);
    team.news();
    team.hunt("ann", 4, "topic");
    team.work();
    assert_eq!((team.given[3..].concat(), team.news()), (vec![0, 7, 0, 7], vec![]));
    assert_eq!(team.on("main").fix.unwrap().failures_not_rerun, 0);

    team.worker.presence = |_| Presence::Present;
    team.hunt("ann", 3, "topic");
    team.work();
    assert_eq!((team.on("main").fix, team.on("main").unproven_on), (None, Some(commit(8))));
}

fn a_failure_that_the_first_job_had_no_room_for_keeps_a_finding_open(database: TestDatabase) {
    let mut team = with_many_failures(database);
    team.submit("lead", 8, |it, source| {
        (it.priority, source.is_standing) = (Priority::Background, true);
    });
    team.worker = team.pause_at(|task| matches!(task, Task::Judge(it) if it.is_accepted));
    assert_eq!(team.on("main").fix, None);
    team.worker.presence = |_| Presence::Present;
    team.work();
    assert_eq!((team.on("main").fix, team.on("main").unproven_on), (None, Some(commit(8))));
}

fn a_running_hunt_holds_up_a_fix_once_and_the_rest_of_its_failures_are_run_when_it_ends(
    database: TestDatabase,
) {
    let mut team = with_a_finding(database);
    let endless = team.submit("ann", 4, |it, source| {
        (it.goal.seeds, source.branch) = ("0..1000000000".parse().unwrap(), "topic".into());
    });
    // This worker finds ever more failures for that hunt, and does all other work too.
    team.worker.symptom = never;
    let round = |team: &mut Team| {
        if let Some((lease, _)) = team.worker.leases.front() {
            team.worker.symptom = if lease.campaign == endless { sevenths } else { never };
        }
        team.farm.round(std::slice::from_mut(&mut team.worker));
        team.farm.db.follow_branches().unwrap();
        team.farm.pass(Duration::from_secs(1));
        team.on("main").fix
    };
    team.submit("ann", 8, |_, _| {});
    (0..500).find_map(|_| round(&mut team)).expect("it was held up for ever");
    let jobs = |team: &Team| team.farm.database.text("SELECT '' || count(*) FROM comparisons");
    let jobs_at_first = jobs(&team);
    // A running hunt's findings are brought up to date only now and then.
    assert!((0..100_000).any(|_| round(&mut team).unwrap().failures_not_rerun > 0));
    (0..10).for_each(|_| _ = round(&mut team));
    assert_eq!(jobs(&team), jobs_at_first);

    team.farm.db.cancel(&user("ann"), endless).unwrap();
    team.farm.pass(2 * LEASE_LIFE);
    (0..2).for_each(|_| team.work());
    assert_eq!(team.on("main").fix.unwrap().failures_not_rerun, 0);
}

fn a_failure_that_comes_while_a_fix_is_verified_keeps_it_from_closing(database: TestDatabase) {
    let mut team = with_a_finding(database);
    team.news();
    team.submit("ci", 8, |_, _| {});
    let paused = team.pause_at(|task| matches!(task, Task::Judge(_)));
    let late = team.hunt("ann", 4, "main");
    assert_eq!(team.farm.status(late).seeds_failed, 2);
    team.worker = paused;
    team.farm.round(std::slice::from_mut(&mut team.worker));
    team.worker.presence = |_| Presence::Present;
    team.work();
    assert_eq!((team.on("main").fix, team.news()), (None, vec![]));
    assert_eq!(team.on("main").unproven_on, Some(commit(8)));
}

fn a_slow_hunt_of_a_branch_that_has_the_fix_reopens_the_finding_there(database: TestDatabase) {
    let mut team = with_a_finding(database);
    team.hunt("bob", 5, "topic");
    team.submit("bob", 9, |_, it| (it.branch, it.parents) = ("topic".into(), line(&[9, 8, 5])));
    let mut paused = team.pause_at(|task| matches!(task, Task::Recheck(..)));
    team.push(8);
    assert!(team.on("topic").fix.is_some());
    paused.symptom = sevenths;
    team.farm.round(&mut [paused]);
    team.work();
    assert_eq!(["main", "topic"].map(|it| team.on(it).fix.is_some()), [true, false]);
}

fn a_second_name_is_not_announced_for_want_of_a_shrunk_plan(database: TestDatabase) {
    let mut team = with_a_finding(database);
    team.push(6);
    team.news();
    let id = team.submit("bob", 6, |it, _| it.goal.shrink = false);
    team.worker.symptom = |it| (it.0 == 1).then(|| "stale read".into());
    assert_eq!(team.farm.finish(id, std::slice::from_mut(&mut team.worker)).findings, 1);
    team.work();
    team.farm.pass(Duration::from_secs(301));
    team.work();
    assert_eq!(team.farm.db.findings(&Filter::default()).unwrap().items.len(), 2);
    assert_eq!(team.news(), [""; 0]);
}
