use crate::toy::{Bug, Toy, fault, loss, plan, wipe_then_crash};
use reprise_driver::triage::{TriageError, shrink};
use reprise_plan::{Action, FailureKind, Pick, Plan, Span};
use std::sync::atomic::Ordering;

fn kinds(plan: &Plan) -> Vec<&str> {
    let mut kinds: Vec<_> = plan.faults.iter().map(|fault| fault.action.kind().name()).collect();
    kinds.sort_unstable();
    kinds
}

#[test]
fn only_the_faults_that_matter_remain_and_idle_time_is_cut() {
    let toy = Toy::with(&[Bug::BadSnapshot]);
    let shrunk = shrink(&toy, &wipe_then_crash(1)).unwrap();
    assert_eq!(kinds(&shrunk.plan), ["crash", "wipe"]);
    assert!(shrunk.minimal);
    assert!(shrunk.plan.calm_at < Span::secs(10), "{}", shrunk.plan.to_json());
    assert!(shrunk.plan.settings.is_empty() && shrunk.plan.workload.bursts.is_empty());
    assert_eq!(toy.failure(&shrunk.plan), Some(shrunk.failure));
}

#[test]
fn a_lossy_window_is_narrowed_to_one_message_and_the_load_to_one_client() {
    let toy = Toy::with(&[Bug::LostAck]);
    let shrunk = shrink(&toy, &plan(2, [fault(300, 1, loss(200_000))])).unwrap().plan;
    let [only] = &shrunk.faults[..] else { panic!("{}", shrunk.to_json()) };
    let Action::Loss(pick) = &only.action else { panic!("{only:?}") };
    assert_eq!((only.lasts, pick.kind.as_deref()), (Span::micros(1), Some("ack")));
    assert_eq!(shrunk.settings.keys().collect::<Vec<_>>(), ["batch"]);
    assert_eq!(shrunk.workload.skip_operations, ["get"]);
    assert_eq!(shrunk.workload.skip_clients.len(), 7);
}

#[test]
fn the_result_does_not_depend_on_the_number_of_jobs() {
    for seed in 0..10 {
        let mut toy = Toy::with(&[Bug::OldLease, Bug::BadSnapshot]);
        let alone = shrink(&toy, &wipe_then_crash(seed)).unwrap();
        toy.jobs = 5;
        let together = shrink(&toy, &wipe_then_crash(seed)).unwrap();
        assert_eq!((alone.plan, alone.runs), (together.plan, together.runs));
    }
}

#[test]
fn a_rare_bug_does_not_slide_into_a_common_one_with_the_same_symptom() {
    let toy = Toy::with(&[Bug::OldLease, Bug::BadSnapshot]);
    let is_rare = |plan: &Plan| toy.culprit(plan) == Some(Bug::BadSnapshot);
    for plan in (0..).map(wipe_then_crash).filter(is_rare).take(50) {
        let shrunk = shrink(&toy, &plan).unwrap();
        assert_eq!(toy.culprit(&shrunk.plan), Some(Bug::BadSnapshot), "seed {}", plan.luck);
        assert_eq!(kinds(&shrunk.plan), ["crash", "wipe"], "seed {}", plan.luck);
    }
}

#[test]
fn a_liveness_failure_keeps_its_deadline_and_still_passes_on_a_correct_system() {
    let original = plan(3, [fault(200, 1, Action::DiskFull)]);
    let shrunk = shrink(&Toy::with(&[Bug::Stuck]), &original).unwrap().plan;
    assert_eq!(kinds(&shrunk), ["disk_full"]);
    assert_eq!(shrunk.calm_for, original.calm_for);
    assert_eq!(Toy::with(&[]).failure(&shrunk), None);
}

#[test]
fn a_run_that_dies_without_an_outcome_shrinks_too() {
    let shrunk = shrink(&Toy::with(&[Bug::Panic]), &plan(4, [fault(400, 1, Action::BitRot)]));
    let shrunk = shrunk.unwrap();
    assert_eq!((kinds(&shrunk.plan), shrunk.failure.kind), (vec!["bit_rot"], FailureKind::Crash));
}

#[test]
fn a_failure_that_rests_on_long_history_is_reproduced_without_it() {
    let step = |at| fault(at, 1, Action::ClockBreak { micros: 1 });
    let original = plan(5, [step(20), step(210), fault(495, 0, Action::PowerLoss)]);
    let shrunk = shrink(&Toy::with(&[Bug::Fussy]), &original).unwrap().plan;
    assert_eq!(kinds(&shrunk), ["power_loss"]);
}

#[test]
fn corruption_that_is_noticed_minutes_later_is_noticed_soon_after_it_in_the_shrunk_plan() {
    let toy = Toy::with(&[Bug::Latent]);
    let story = [fault(40, 1, Action::SyncFailure), fault(540, 1, Action::BreakConnections)];
    let mut plans = (0..).map(|seed| plan(seed, story.clone()));
    let original = plans.find(|plan| toy.failure(plan).is_some()).unwrap();
    let shrunk = shrink(&toy, &original).unwrap().plan;
    assert_eq!(kinds(&shrunk), ["break_connections", "sync_failure"]);
    assert!(shrunk.calm_at < Span::secs(100), "{}", shrunk.to_json());
}

#[test]
fn a_storm_is_shrunk_without_being_waited_out_and_still_breaks_the_real_limit() {
    let toy = Toy::with(&[Bug::Storm]);
    let everything = Pick::ALL;
    let shrunk = shrink(&toy, &plan(6, [fault(300, 1, Action::Duplicate(everything))])).unwrap();
    assert!(toy.storms.load(Ordering::SeqCst) <= 2);
    assert_eq!((kinds(&shrunk.plan), shrunk.minimal), (vec!["duplicate"], true));
    assert_eq!(toy.failure(&shrunk.plan), Some(shrunk.failure));
}

#[test]
fn a_stopped_shrink_returns_the_best_plan_so_far() {
    let mut toy = Toy::with(&[Bug::BadSnapshot]);
    toy.runs_left = 3.into();
    let shrunk = shrink(&toy, &wipe_then_crash(1)).unwrap();
    assert!(!shrunk.minimal);
    assert!((3..32).contains(&shrunk.plan.faults.len()));
}

#[test]
fn a_passing_plan_is_refused() {
    assert!(matches!(shrink(&Toy::with(&[]), &plan(1, [])), Err(TriageError::Passes)));
}
