//! A copy of a farm's campaign is judged by its results, and not by the farm's word.

use reprise_campaign::{
    CampaignStatus, Goal, Import, Origin, Recheck, Report, State, Tally, Verdict,
};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::FindingId;
use std::time::Duration;

/// The verdict of a campaign that a farm calls finished, with so many passes.
fn verdict(goal: Goal, passes: u64, rechecks: Vec<Recheck>) -> Verdict {
    let catalog = serde_json::json!({
        "system": "toy", "nodes": 1, "roles": [], "message_kinds": [], "operations": [],
        "properties": [], "settings": [], "probes": [], "buggify_sites": [],
    });
    let mut tally = Tally::default();
    tally.totals.seeds_checked = passes;
    let import = serde_json::json!({
        "build_id": BuildId::of(&[]), "catalog": catalog, "goal": goal, "tally": tally,
        "checked": Vec::from_iter((passes > 0).then(|| format!("0..{passes}"))),
        "findings": [], "rechecks": rechecks,
    });
    let origin = serde_json::json!({
        "name": "farm-1", "submitted": 0, "url": "", "status": CampaignStatus::Finished,
    });
    let import: Import = serde_json::from_value(import).unwrap();
    let origin: Origin = serde_json::from_value(origin).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let state = State::open(directory.path()).unwrap();
    Report::read(&state, state.import(import, &origin).unwrap().id).unwrap().verdict()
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
