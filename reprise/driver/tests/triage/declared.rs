//! A declaration excuses only the failures that show a sign of its own bug's cause.

use crate::toy::{Bug, Toy, fault, plan};
use reprise_driver::triage::{FailureType, KnownBug, Likeness, Oracle, Standing, Witness};
use reprise_plan::{Action, DeclaredBug, Fault, Plan};

fn showing(toy: &Toy, bug: Bug, faults: &[Fault]) -> Plan {
    let mut plans = (0..).map(|luck| Plan { faults: faults.into(), ..plan(luck, []) });
    plans.find(|plan| toy.culprit(plan) == Some(bug)).unwrap()
}

/// Looks for the receipt of a plan's failure.
pub fn examine(oracle: &dyn Oracle, bug: &KnownBug, plan: &Plan) -> Likeness {
    let witness = Witness { plan: plan.clone(), run: oracle.run(plan).unwrap() };
    KnownBug::examine(&[bug], &witness, oracle.catalog(), |plan| oracle.run(plan)).unwrap()
}

fn declare(toy: &Toy, plan: &Plan, probes: &[&str]) -> Standing {
    let failure = toy.failure(plan).unwrap();
    let declared = DeclaredBug {
        property: failure.property,
        symptom: failure.symptom,
        probes: probes.iter().map(|&it| it.into()).collect(),
        ..DeclaredBug::default()
    };
    Standing::of(toy, &declared, plan.clone(), false).unwrap()
}

#[test]
fn a_declared_bug_does_not_excuse_another_with_its_symptom_words_and_faults() {
    let (toy, crash) = (Toy::with(&[Bug::OldLease, Bug::BadSnapshot]), fault(99, 0, Action::Crash));
    let other = showing(&toy, Bug::BadSnapshot, &[fault(95, 2, Action::Wipe), crash.clone()]);
    let own = showing(&toy, Bug::OldLease, &[crash]);
    let Standing::Shown(known) = declare(&toy, &own, &["old_lease"]) else { panic!() };
    let [(failure_type, bug)] = &known[..] else { panic!() };
    let likenesses = [own, other].map(|plan| {
        assert!(failure_type.covers(&FailureType::of(&toy.failure(&plan).unwrap())));
        examine(&toy, bug, &plan)
    });
    assert!(matches!(likenesses, [Likeness::Excused(_), Likeness::Other(..)]));
}

#[test]
fn a_violation_is_not_excused_without_a_probe_that_marks_its_cause() {
    let toy = Toy::with(&[Bug::OldLease]);
    let plan = showing(&toy, Bug::OldLease, &[fault(99, 0, Action::Crash)]);
    let with = |probes| declare(&toy, &plan, probes);
    assert!(matches!(with(&[]), Standing::Refused(why) if why.contains("names no probe")));
    assert!(matches!(with(&["snapshot"]), Standing::NotShown(why) if why.contains("its probes")));
    let usual = with(&["old_lease", "checkpoint"]);
    assert!(matches!(usual, Standing::NotShown(why) if why.contains("`checkpoint` is no sign")));
}

#[test]
fn a_crash_is_known_by_its_place_and_needs_no_probe() {
    let toy = Toy::with(&[Bug::Panic]);
    let plan = showing(&toy, Bug::Panic, &[fault(99, 0, Action::BitRot)]);
    assert!(matches!(declare(&toy, &plan, &[]), Standing::Shown(_)));
}
