//! A branch's standing hunt: which commit it moves to, and whose it is.

use super::*;

on_both_databases!(
    a_standing_hunt_moves_to_the_latest_commit_and_to_no_other_build,
    a_users_hunts_end_with_their_last_token,
    a_standing_hunt_runs_every_failure_of_a_closed_finding_and_other_hunts_a_sample,
    only_a_commit_that_contains_a_colleagues_finding_runs_its_failures,
    only_its_owner_replaces_a_standing_hunt,
    a_standing_hunt_that_failing_seeds_have_filled_goes_on_with_short_runs,
    a_standing_hunt_keeps_to_its_package,
    a_standing_hunt_takes_a_commits_declarations_and_no_colleagues_options,
);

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

fn a_standing_hunt_that_failing_seeds_have_filled_goes_on_with_short_runs(database: TestDatabase) {
    use reprise_campaign::Mode;
    let mut team = Team::new(database);
    let budget = Duration::from_secs(1_000_000);
    let first = team.submit("lead", 0, |it, source| {
        (it.priority, source.is_standing) = (Priority::Background, true);
        (it.goal.seeds, it.goal.mode) = ("10..1000000000".parse().unwrap(), Mode::Mixed);
        it.goal.budget = Some(budget);
    });
    team.work();
    let (none, many) = (r#""seeds_ignored":0"#, r#""seeds_ignored":10000000"#);
    let fill = format!("UPDATE progress SET state = replace(state, '{none}', '{many}')");
    team.farm.database.execute(&fill);
    team.work();
    assert_eq!(team.farm.status(first).ending, Some(Ending::TooManyFailures));
    assert_eq!(team.standing(), [0]);
    let second = team.farm.status(team.farm.db.overview().unwrap().branches[0].campaign.unwrap());
    assert!(!second.goal.checks_seeds() && second.goal.budget.unwrap() < budget);

    team.push(1);
    let third = team.farm.status(team.farm.db.overview().unwrap().branches[0].campaign.unwrap());
    assert_eq!((team.standing(), third.goal.mode), (vec![1], Mode::Mixed));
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
        assert_eq!(ignored, [number.to_string(), "a".into()]);
    }
}

fn a_standing_hunt_runs_every_failure_of_a_closed_finding_and_other_hunts_a_sample(
    database: TestDatabase,
) {
    let mut team = with_a_finding(database);
    team.push(8);
    let hunt = team.submit("ann", 7, |_, source| {
        (source.commit, source.parents) = (commit(20), line(&[20, 8, 5]));
    });
    team.farm.db.follow_branches().unwrap();
    let standing = team.farm.db.overview().unwrap().branches[0].campaign.unwrap();
    for (campaign, backlog) in [(hunt, 0), (standing, 2)] {
        let task = team.waiting_recheck(campaign);
        assert_eq!((task.failures().count(), task.backlog.runs()), (2, backlog));
        assert_eq!(task.gone_on, Some(build_of(8).0));
    }
}

fn only_a_commit_that_contains_a_colleagues_finding_runs_its_failures(database: TestDatabase) {
    let mut team = with_a_finding(database);
    for (history, failures) in [(&[20, 5, 4][..], &[2][..]), (&[21, 4], &[])] {
        let id = team.submit("bob", 6, |_, source| {
            source.branch = "topic".into();
            (source.commit, source.parents) = (commit(history[0]), line(history));
        });
        team.work();
        let rechecks = team.farm.db.results(id).unwrap().rechecks;
        assert_eq!(Vec::from_iter(rechecks.iter().map(|recheck| recheck.rerun)), failures);
    }
}
