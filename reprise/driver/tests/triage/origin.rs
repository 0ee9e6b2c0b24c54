//! A change is blamed for its own bugs alone, however it shifts luck.

use crate::toy::{Bug, Toy, fault, plan, wipe_then_crash};
use reprise_driver::triage::{BugOrigin, Change, FailureType, analyse};
use reprise_plan::{Action, Plan};

fn edited(edit: u64, bugs: &[Bug]) -> Toy {
    let mut toy = Toy::with(bugs);
    toy.edit = edit;
    toy
}

fn failures(toy: &Toy, bug: Bug, plan_of: fn(u64) -> Plan) -> impl Iterator<Item = Plan> {
    (0..).map(plan_of).filter(move |plan| toy.culprit(plan) == Some(bug))
}

#[test]
fn an_edit_that_shifts_luck_is_not_blamed_for_an_old_bug_but_one_that_brings_it_is() {
    for edit in 1..=10 {
        let head = edited(edit, &[Bug::OldLease]);
        let plans = Vec::from_iter(failures(&head, Bug::OldLease, |it| plan(it, [])).take(40));
        let known = analyse(&head, &plans[0]).unwrap();
        let change = Change { base: &Toy::with(&[Bug::OldLease]), head: &head };
        assert_eq!(change.attribute(&known).unwrap().origin, BugOrigin::Inherited);
        assert!(change.find_new_bug(&FailureType::of(&known.failure), &plans).unwrap().is_none());

        let change = Change { base: &Toy::with(&[]), head: &head };
        assert_eq!(change.attribute(&known).unwrap().origin, BugOrigin::Introduced);
    }
}

#[test]
fn one_failure_of_a_new_bug_is_found_among_those_of_an_old_one_in_the_same_words() {
    // The first of these edits leaves luck as it was.
    for edit in 0..=10 {
        let head = edited(edit, &[Bug::OldLease, Bug::BadSnapshot]);
        let base = Toy::with(&[Bug::OldLease]);
        let count = if edit == 0 { 100 } else { 12 };
        let mut plans =
            Vec::from_iter(failures(&head, Bug::OldLease, |it| plan(it, [])).take(count));
        let mut new = failures(&head, Bug::BadSnapshot, wipe_then_crash);
        plans.extend(new.next());
        let failure_type = FailureType::of(&head.failure(&plans[0]).unwrap());
        let found = Change { base: &base, head: &head }.find_new_bug(&failure_type, &plans);
        let (index, shrunk, attribution) = found.unwrap().unwrap();
        assert_eq!((index, attribution.origin), (count, BugOrigin::Introduced));
        assert_eq!(head.culprit(&shrunk.plan), Some(Bug::BadSnapshot));
    }
}

#[test]
fn a_new_bug_that_is_too_rare_to_show_again_is_not_called_inherited() {
    let head = Toy::with(&[Bug::Latent]);
    let plan_of = |seed| {
        plan(seed, [fault(9, 0, Action::SyncFailure), fault(20, 0, Action::BreakConnections)])
    };
    let known = analyse(&head, &failures(&head, Bug::Latent, plan_of).next().unwrap()).unwrap();
    let change = Change { base: &Toy::with(&[]), head: &head };
    assert_eq!(change.attribute(&known).unwrap().origin, BugOrigin::Undecided);
}
