use crate::toy::{Bug, Toy, fault, loss, plan};
use reprise_plan::{Action, Plan};
use reprise_triage::{Oracle, Verdict, Verification, shrink, verify};

fn one_lost_message(toy: &Toy) -> Plan {
    shrink(toy, &plan(2, [fault(300, 1, loss(200_000))])).unwrap().plan
}

fn compare(before: Option<&Toy>, after: &Toy, plan: &Plan) -> Verification {
    verify(before.map(|toy| toy as &dyn Oracle), after, plan, 500, |_| ()).unwrap()
}

#[test]
fn an_edit_that_only_shifts_the_schedule_is_not_a_fix() {
    let (before, mut after) = (Toy::with(&[Bug::LostAck]), Toy::with(&[Bug::LostAck]));
    after.edit = 1;
    let plan = one_lost_message(&before);
    for before in [Some(&before), None] {
        let verification = compare(before, &after, &plan);
        assert!(!verification.after.plan_failed, "a plain replay would have been fooled");
        assert_eq!(verification.verdict, Verdict::NotFixed);
        let (counterexample, failure) = verification.counterexample.unwrap();
        assert_eq!(after.failure(&counterexample), Some(failure));
    }
}

#[test]
fn a_fix_passes_the_variations_that_caught_the_old_build() {
    let before = Toy::with(&[Bug::LostAck]);
    let verification = compare(Some(&before), &Toy::with(&[]), &one_lost_message(&before));
    assert_eq!((verification.verdict, verification.after.failed), (Verdict::Fixed, 0));
    assert!(verification.before.unwrap().failed >= 30);
}

#[test]
fn variations_that_never_caught_the_bug_prove_nothing() {
    let (correct, plan) = (Toy::with(&[]), one_lost_message(&Toy::with(&[Bug::LostAck])));
    assert_eq!(compare(Some(&correct), &correct, &plan).verdict, Verdict::Unproven);
    assert_eq!(compare(None, &correct, &plan).verdict, Verdict::Unproven);
}

#[test]
fn another_old_bug_does_not_spoil_a_fix_but_a_new_one_does() {
    let mut plan = plan(1, []);
    plan.faults = vec![fault(5, 0, Action::Crash), fault(9, 1, Action::BitRot)];
    let (both, other) = (Toy::with(&[Bug::Panic, Bug::OldLease]), Toy::with(&[Bug::OldLease]));
    assert_eq!(both.failure(&plan).unwrap().property, "panic");

    let verification = compare(Some(&both), &other, &plan);
    assert_eq!(verification.verdict, Verdict::Fixed);
    assert_eq!(verification.after.unrelated.len(), 1);
    let without_other = Toy::with(&[Bug::Panic]);
    assert_eq!(compare(Some(&without_other), &other, &plan).verdict, Verdict::NotFixed);
}
