use crate::toy::{Bug, Toy, plan};
use reprise_driver::triage::{FailureFeatures, Oracle, ShrunkFailure, Signature, analyse};

fn shrunk_on(toy: &Toy) -> ShrunkFailure {
    let failing = (0..).map(|seed| plan(seed, [])).find(|plan| toy.failure(plan).is_some());
    analyse(toy, &failing.unwrap()).unwrap()
}

#[test]
fn variations_go_on_failing_after_an_edit_that_shifts_the_schedule_but_not_after_the_fix() {
    let variations = shrunk_on(&Toy::with(&[Bug::OldLease])).variations;
    let failures = |toy: &Toy| {
        variations.plans(toy.catalog()).filter(|plan| toy.failure(plan).is_some()).count()
    };
    let mut toy = Toy::with(&[Bug::OldLease]);
    assert_eq!(failures(&toy), variations.failed);
    toy.edit = 1;
    assert!(failures(&toy) >= variations.failures_needed(), "{}", variations.failed);
    assert_eq!(failures(&Toy::with(&[Bug::BadSnapshot])), 0);
}

#[test]
fn features_survive_being_stored_as_text() {
    let toy = Toy::with(&[Bug::OldLease]);
    let signature = Signature::of(toy.catalog(), &toy.run(&shrunk_on(&toy).plan).unwrap());
    let features = signature.unwrap().features;
    assert_eq!(features.to_string().parse(), Ok(features));
    assert!("12345".parse::<FailureFeatures>().is_err());
}
