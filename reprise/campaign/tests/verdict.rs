//! A copy of a farm's campaign is judged by its results, and not by the farm's word.

use reprise_campaign::{
    CampaignStatus, Goal, Import, Origin, Recheck, Report, State, Tally, Verdict,
};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::{FailureType, FindingId, Variations};
use reprise_plan::{Failure, Seed, Span, Violation};
use serde_json::{Value, json};
use std::time::Duration;

fn verdict(goal: Goal, passes: u64, rechecks: Vec<Recheck>) -> Verdict {
    report(goal, passes, rechecks, Vec::new()).verdict()
}

/// The report of a campaign that a farm calls finished, with so many seeds checked.
fn report(goal: Goal, passes: u64, rechecks: Vec<Recheck>, findings: Vec<Value>) -> Report {
    let directory = tempfile::tempdir().unwrap();
    copy(&State::open(directory.path()).unwrap(), goal, passes, rechecks, findings)
}

fn copy(
    state: &State,
    goal: Goal,
    passes: u64,
    rechecks: Vec<Recheck>,
    findings: Vec<Value>,
) -> Report {
    let catalog = json!({
        "system": "toy", "nodes": 1, "roles": [], "message_kinds": [], "operations": [],
        "properties": [], "settings": [], "probes": [], "buggify_sites": [],
    });
    let mut tally = Tally::default();
    tally.totals.seeds_checked = passes;
    let import = json!({
        "build_id": BuildId::of(&[]), "catalog": catalog, "goal": goal, "tally": tally,
        "checked": Vec::from_iter((passes > 0).then(|| format!("0..{passes}"))),
        "findings": findings, "rechecks": rechecks,
    });
    let origin = json!({
        "name": "farm-1", "submitted": 0, "url": "", "status": CampaignStatus::Finished,
    });
    let import: Import = serde_json::from_value(import).unwrap();
    let origin: Origin = serde_json::from_value(origin).unwrap();
    Report::read(state, state.import(import, &origin).unwrap().id).unwrap()
}

#[test]
fn a_campaign_does_not_pass_with_no_run_or_with_work_left_undone() {
    let all = Goal::new("0..10".parse().unwrap());
    let timed = Goal { time_limit: Some(Duration::from_secs(1)), ..all.clone() };
    assert_eq!(verdict(all.clone(), 10, vec![]), Verdict::Passed);
    assert_eq!(verdict(timed.clone(), 1, vec![]), Verdict::Passed);

    let given_up = vec![Recheck::given_up(FindingId("F-1".into()), "its workers died")];
    for (goal, passes, rechecks) in
        [(timed, 0, vec![]), (all.clone(), 9, vec![]), (all, 10, given_up)]
    {
        assert_eq!(verdict(goal, passes, rechecks).name(), "incomplete");
    }
}

/// Each pair is the runs that were not checked to their end, and all of that kind. `stopped_seeds` of
/// those seeds did not even run to their end.
fn shortfall_of(seeds: [u64; 2], stopped_seeds: u64, short_runs: [u64; 2]) -> Option<String> {
    let goal = Goal { runs: Some(1), ..Goal::new("0..1000".parse().unwrap()) };
    let mut report = report(goal, 1, vec![], vec![]);
    let totals = &mut report.totals;
    [totals.seeds_cut_short, totals.seeds_checked] = seeds;
    totals.seeds_unchecked = seeds[0] - stopped_seeds;
    [totals.guided.cut_short, totals.guided.runs] = short_runs;
    let shortfall = report.shortfall()?;
    Some(shortfall.split_once("kept ").unwrap().1.split_once(" from").unwrap().0.into())
}

#[test]
fn short_runs_stand_in_only_for_seeds_that_ran_to_their_end() {
    assert_eq!(shortfall_of([2, 2], 0, [0, 200]), None);
    assert_eq!(shortfall_of([2, 2], 2, [0, 200]).unwrap(), "2 of 2 seeds");
    assert_eq!(shortfall_of([0, 20], 0, [19, 20]).unwrap(), "19 of 20 short runs");
}

#[test]
fn a_tenth_of_all_runs_must_be_checked_to_their_end() {
    assert_eq!(shortfall_of([90, 90], 0, [0, 10]), None);
    assert_eq!(shortfall_of([91, 91], 0, [0, 10]).unwrap(), "91 of 101 runs");
    assert_eq!(shortfall_of([5, 5], 0, [0, 0]).unwrap(), "5 of 5 runs");
}

/// A finding with this symptom, and its one seed.
fn finding(symptom: &str) -> Value {
    let failure = Failure::from(Violation::new("safety", symptom, ""));
    let workload = json!({
        "clients": 1, "mix": {}, "keys": 1, "key_skew": 1, "value_bytes_min": 1,
        "value_bytes_max": 1, "rate": 1,
    });
    let (seed, second) = (Seed(0), Span::secs(1));
    let plan = json!({
        "luck": seed, "calm_at": second, "calm_for": second, "workload": workload, "faults": [],
    });
    let finding = json!({
        "id": "F-1", "aliases": [], "label": "new", "ignored": true, "seeds": 1, "sample": [],
        "class": FailureType::of(&failure), "example_seed": seed, "plan": plan, "failure": failure,
        "replayed": true, "faults_before": 0, "shrunk": false, "minimal": false,
        "variations": Variations::default(),
    });
    json!([finding, [seed]])
}

#[test]
fn a_list_that_reached_an_old_farms_limit_is_not_complete_even_if_all_of_it_is_ignored() {
    let upgraded = |symptom| {
        let directory = tempfile::tempdir().unwrap();
        let (path, goal) = (directory.path(), Goal::new("0..1".parse().unwrap()));
        let old = copy(&State::open(path).unwrap(), goal, 1, vec![], vec![finding(symptom)]);
        let results = rusqlite::Connection::open(path.join("results.sqlite")).unwrap();
        results
            .execute_batch("DROP TABLE fixes; DROP TABLE passes; PRAGMA user_version = 3")
            .unwrap();
        Report::read(&State::open(path).unwrap(), old.campaign.id).unwrap()
    };
    assert_eq!(upgraded("stale").verdict(), Verdict::Passed);
    let cut = upgraded(reprise_campaign::recheck::MANY_SYMPTOMS);
    assert_eq!(cut.verdict().name(), "incomplete");
    assert!(cut.shortfall().unwrap().contains("not complete"));
}

#[test]
fn a_farm_that_has_lost_a_failure_neither_takes_it_from_the_copy_nor_passes() {
    let directory = tempfile::tempdir().unwrap();
    let state = State::open(directory.path()).unwrap();
    let copy = |findings| copy(&state, Goal::new("0..10".parse().unwrap()), 10, vec![], findings);
    assert_eq!(copy(vec![]).verdict(), Verdict::Passed);
    copy(vec![finding("lost write")]);
    copy(vec![finding("lost write")]);
    assert_eq!(state.campaigns().unwrap().len(), 1);
    for _ in 0..2 {
        assert_eq!(copy(vec![]).verdict().name(), "incomplete");
        assert_eq!(state.latest_findings().unwrap().len(), 1);
        assert_eq!(state.campaigns().unwrap().len(), 2);
    }
}

#[test]
fn a_copy_is_whole_while_another_command_replaces_it() {
    let directory = tempfile::tempdir().unwrap();
    std::thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| {
                let (state, goal) =
                    (State::open(directory.path()).unwrap(), Goal::new("0..10".parse().unwrap()));
                for _ in 0..10 {
                    let id = copy(&state, goal.clone(), 10, vec![], vec![]).campaign.id;
                    for _ in 0..50 {
                        assert_eq!(Report::read(&state, id).unwrap().verdict(), Verdict::Passed);
                    }
                }
            });
        }
    });
}
