//! Histories in which the commits' times, or the order of their hunts, mislead.

use super::*;
use reprise_farm::database::Settings;

on_both_databases!(
    a_rewrite_of_every_hunted_commit_loses_the_fix,
    a_late_hunt_of_a_rewritten_commit_moves_nothing,
    a_branch_that_is_rewritten_back_gets_a_new_standing_hunt,
    a_bug_is_not_fixed_by_the_parent_of_its_commit,
    a_filled_gap_corrects_what_times_suggested,
    a_merge_keeps_the_fix_of_its_second_parent,
    a_commit_that_may_lack_a_fix_is_rechecked_in_full,
    a_fix_closes_nothing_on_a_branch_that_has_it_and_fails,
    a_reset_to_before_a_bug_closes_its_finding,
    a_followed_head_keeps_its_build,
);

impl Team {
    /// Hunts the first commit of a [`line`], with this build, commit's time and `tip_at`.
    fn job(&mut self, build: i64, history: &[i64], (time, tip_at): (i64, i64)) -> FarmId {
        let id = self.submit("ann", build, |it, source| {
            it.goal.seeds = "0..10".parse().unwrap();
            source.commit = Commit { time, ..commit(history[0]) };
            (source.parents, source.tip_at) = (line(history), tip_at);
        });
        (0..2).for_each(|_| self.work());
        id
    }

    fn label_in(&self, campaign: FarmId) -> Label {
        self.farm.db.results(campaign).unwrap().rechecks[0].label()
    }

    fn rerun_by(&self, id: FarmId) -> u64 {
        self.farm.db.results(id).unwrap().rechecks[0].rerun
    }
}

/// Commit 8 has fixed the bug. Nobody has hunted 50, where the branch began.
fn with_a_fix(database: TestDatabase) -> Team {
    let mut team = with_a_finding(database);
    team.job(8, &[8, 5, 4, 3, 2, 1, 0, 50], (8, 100));
    assert_eq!(team.news(), ["found", "bisected", "fixed"]);
    team
}

fn a_rewrite_of_every_hunted_commit_loses_the_fix(database: TestDatabase) {
    let mut team = with_a_fix(database);
    let id = team.job(6, &[21, 20, 50], (6, 101));
    assert_eq!((team.head(), team.on("main").fix, team.rerun_by(id)), (commit(21).id, None, 2));
    team.job(8, &[22, 21], (7, 102));
    assert_eq!(team.news(), ["found", "fixed"]);
}

fn a_late_hunt_of_a_rewritten_commit_moves_nothing(database: TestDatabase) {
    let mut team = with_a_fix(database);
    // The job of 20, which 8 has replaced, is slow. Then it is repeated.
    for tip_at in [99, 101] {
        team.job(9, &[20, 5], (7, tip_at));
        assert_eq!((team.head(), team.news()), (commit(8).id, vec![]));
    }
}

fn a_branch_that_is_rewritten_back_gets_a_new_standing_hunt(database: TestDatabase) {
    let mut team = Team::new(database);
    team.follow(0);
    // 20 has had no hunt before, but the branch has passed it.
    for (tip_at, (history, head)) in
        (1..).zip([([22, 20], 22), ([23, 0], 23), ([20, 0], 23), ([21, 0], 21), ([23, 0], 23)])
    {
        team.job(1, &history, (history[0], tip_at));
        assert_eq!(team.standing(), [head]);
    }
}

fn a_bug_is_not_fixed_by_the_parent_of_its_commit(database: TestDatabase) {
    let mut team = Team::new(database);
    team.follow(0);
    team.job(2, &[2, 1, 0], (12, 0));
    team.job(3, &[3, 2], (10, 0));
    team.job(2, &[2, 1], (10, 0));
    assert_eq!(team.head(), commit(3).id);
    assert_eq!(team.news(), ["found", "bisected"]);
    assert_eq!(team.on("main").story(), [format!("brought by {}..{}", commit(2), commit(3))]);
}

/// Shallow clones have hunted 1 and its grandchild 3, which has the bug and an earlier time.
fn with_a_gap_and_a_wrong_clock(database: TestDatabase) -> Team {
    let mut team = Team::new(database);
    team.follow(0);
    team.job(3, &[3, 2], (10, 0));
    team.job(1, &[1, 0], (12, 0));
    team
}

#[test]
fn times_alone_close_no_finding_across_a_gap() {
    let team = with_a_gap_and_a_wrong_clock(TestDatabase::sqlite());
    assert!(team.on("main").fix.is_none(), "fixed by an ancestor");
}

#[test]
fn nor_does_the_order_in_which_hashes_that_no_clone_has_are_hunted() {
    let mut team = Team::new(TestDatabase::sqlite());
    team.follow(0);
    team.job(3, &[3], (10, 0));
    team.job(1, &[1], (12, 0));
    assert!(team.on("main").fix.is_none(), "fixed by an ancestor");
    assert_eq!(team.head(), commit(0).id);
}

#[test]
fn a_commit_that_only_its_time_puts_in_place_of_a_bug_closes_nothing() {
    let mut team = Team::new(TestDatabase::sqlite());
    team.follow(0);
    team.job(3, &[3, 0], (10, 0));
    team.job(8, &[8, 0], (12, 0));
    assert!(team.on("main").fix.is_none(), "the bug's commit may have replaced it");
    team.job(8, &[20, 8], (13, 100));
    assert!(team.on("main").fix.is_some());
}

fn a_filled_gap_corrects_what_times_suggested(database: TestDatabase) {
    let mut team = with_a_gap_and_a_wrong_clock(database);
    team.job(2, &[2, 1], (10, 0));
    assert_eq!((team.head(), team.on("main").fix), (commit(3).id, None));
}

fn a_merge_keeps_the_fix_of_its_second_parent(database: TestDatabase) {
    let mut team = with_a_fix(database);
    let id = team.submit("ann", 8, |_, source| {
        (source.commit, source.parents) = (commit(21), line(&[20, 5]));
        source.parents.insert(commit(21).id, vec![commit(20).id, commit(8).id]);
    });
    team.work();
    assert_eq!((team.head(), team.news(), team.rerun_by(id)), (commit(21).id, vec![], 2));
    assert_eq!(team.label_in(id), Label::Gone);
}

fn a_commit_that_may_lack_a_fix_is_rechecked_in_full(database: TestDatabase) {
    let mut team = with_a_fix(database);
    let id = team.job(6, &[21, 20], (21, 101));
    let standing = team.farm.db.overview().unwrap().branches[0].campaign.unwrap();
    assert_eq!((team.rerun_by(id), team.rerun_by(standing), team.news()), (2, 2, vec![]));
    assert_eq!([id, standing].map(|id| team.label_in(id)), [Label::NotReproduced; 2]);
}

fn a_fix_closes_nothing_on_a_branch_that_has_it_and_fails(database: TestDatabase) {
    let mut team = with_a_finding(database);
    team.submit("ann", 9, |_, it| (it.branch, it.parents) = ("topic".into(), line(&[9, 8, 5])));
    team.work();
    team.push(8);
    assert_eq!(["main", "topic"].map(|it| team.on(it).fix.is_some()), [true, false]);
}

fn a_reset_to_before_a_bug_closes_its_finding(database: TestDatabase) {
    let mut team = with_a_finding(database);
    team.submit("ann", 2, |_, source| source.is_reset = true);
    team.work();
    assert_eq!(team.on("main").fix.unwrap().verified_on, Some(("main".into(), commit(2))));
}

fn a_followed_head_keeps_its_build(database: TestDatabase) {
    let mut team = Team::new(database);
    team.hunt("ann", 5, "main");
    team.submit("lead", 8, |it, source| {
        (it.priority, source.is_standing) = (Priority::Background, true);
    });
    (0..2).for_each(|_| team.work());
    team.farm.pass(2 * Settings::default().keep_builds);
    team.farm.db.tidy().unwrap();
    let is_kept = |number| team.farm.db.build_size(&build_of(number).0).unwrap().is_some();
    assert_eq!((team.head(), [7, 8].map(is_kept)), (commit(8).id, [false, true]));
}
