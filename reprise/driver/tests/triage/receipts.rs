//! A receipt takes a failure of the base that is truly like the change's, however hard that is to come by.

use crate::origin::{edited, unexcused};
use crate::toy::{Bug, Toy, fault, plan};
use reprise_driver::runner::Run;
use reprise_driver::triage::{BugOrigin, Change, FailureType, Oracle, Receipt, TriageError};
use reprise_plan::{Action, Catalog, Failure, IgnoredSymptom, Plan, Violation};
use xxhash_rust::xxh3::xxh3_64;

/// A toy with a further bug. A rule says whether a run that would pass has that, given a draw below 1,000.
struct Extended {
    toy: Toy,
    failure: Failure,
    rule: Box<Rule>,
}

type Rule = dyn Fn(&Plan, &Run, u64) -> bool + Sync;

const STALE: &str = "stale read";

fn extended(
    toy: Toy,
    symptom: &str,
    rule: impl Fn(&Plan, &Run, u64) -> bool + Sync + 'static,
) -> Extended {
    let failure = Violation::new("linearizability", symptom, "a value is not the latest").into();
    Extended { toy, failure, rule: Box::new(rule) }
}

impl Oracle for Extended {
    fn catalog(&self) -> &Catalog {
        self.toy.catalog()
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        let mut run = self.toy.run(plan)?;
        run.trace_hash.0 = self.toy.edit;
        if run.failure.is_none() {
            let reporting_all = Plan { report: Default::default(), ..plan.clone() };
            let first = self.toy.run(&reporting_all)?.outcome.unwrap().violation;
            run.outcome.as_mut().unwrap().ignored = first;
            let draw = xxh3_64(format!("{} {}", plan.luck, self.toy.edit).as_bytes()) % 1_000;
            run.failure = (self.rule)(plan, &run, draw).then(|| self.failure.clone());
        }
        Ok(run)
    }
}

fn has(plan: &Plan, action: Action) -> bool {
    plan.faults.iter().any(|fault| fault.action == action)
}

fn is_corrupt(run: &Run) -> bool {
    run.outcome.as_ref().unwrap().ignored.is_some()
}

/// A long plan with a failed sync, under which the toy meets its old bug, or does not.
fn with_a_failed_sync(toy: &Toy, meets_old_bug: bool) -> Plan {
    let crash = || fault(300, 0, Action::Crash);
    let mut plans = (0..).map(|seed| plan(seed, [crash(), fault(9, 1, Action::SyncFailure)]));
    plans.find(|plan| toy.culprit(plan).is_some() == meets_old_bug).unwrap()
}

fn origin(base: &dyn Oracle, head: &dyn Oracle, plan: &Plan) -> BugOrigin {
    let found = unexcused(Change { base, head }, std::slice::from_ref(plan));
    found.map_or(BugOrigin::Inherited, |found| found.attribution.origin)
}

#[test]
fn a_fragile_new_bug_is_not_cleared_by_an_old_one_that_its_other_faults_lead_to() {
    for edit in 1..=3 {
        let toy = edited(edit, &[Bug::OldLease]);
        let whole = with_a_failed_sync(&toy, false);
        let luck = whole.luck;
        let head = extended(toy, STALE, move |plan, _, _| {
            plan.luck == luck && has(plan, Action::SyncFailure)
        });
        assert_eq!(origin(&Toy::with(&[Bug::OldLease]), &head, &whole), BugOrigin::Undecided);
    }
}

#[test]
fn a_fragile_failure_behind_an_old_bug_is_inherited_only_if_it_needs_that_and_the_base_has_it_there()
 {
    const LATER: &str = "impossible reply";
    let is_consequence =
        |plan: &Plan, run: &Run, draw| is_corrupt(run) && plan.faults.len() > 30 && draw < 20;
    for edit in 1..=3 {
        let toy = |edit| edited(edit, &[Bug::OldLease]);
        let mut whole = with_a_failed_sync(&toy(edit), true);
        let passed = IgnoredSymptom { property: "linearizability".into(), symptom: STALE.into() };
        whole.report.ignore.push(passed);
        let luck = whole.luck;
        let [consequence, own_bug] = [true, false].map(|needs_old_bug| {
            extended(toy(edit), LATER, move |plan, run, draw| match needs_old_bug {
                _ if plan.luck != luck => is_consequence(plan, run, draw),
                true => is_corrupt(run),
                false => has(plan, Action::SyncFailure),
            })
        });
        // The plan's own timing never shows it, since such a failure of the base would be a receipt anyway.
        let own_faults = whole.faults.clone();
        let base = extended(toy(0), LATER, move |plan, run, draw| {
            plan.faults != own_faults && is_consequence(plan, run, draw)
        });
        let without_it = extended(toy(0), LATER, |_, _, _| false);
        assert_eq!(origin(&base, &consequence, &whole), BugOrigin::Inherited);
        assert_ne!(origin(&without_it, &consequence, &whole), BugOrigin::Inherited);
        assert_eq!(origin(&base, &own_bug, &whole), BugOrigin::Undecided);
    }
}

/// The receipts that some failures of `head` get, and whether all have one.
fn receipts(base: &Extended, head: &Extended, earlier: &[Receipt]) -> (Vec<Receipt>, bool) {
    let plans = (0..).map(|seed| plan(seed, [fault(9, 1, Action::Wipe)]));
    let plans = plans.filter(|plan| head.run(plan).unwrap().failure.is_some()).take(16);
    let symptom = FailureType::of(&head.failure);
    let found = Change { base, head }.judge(&symptom, Vec::new(), earlier.to_vec(), plans).unwrap();
    (found.receipts, found.unexcused.is_none())
}

#[test]
fn an_earlier_receipt_is_not_confirmed_by_another_bug_in_its_words() {
    let build = |edit, has_first: bool, has_second: bool| {
        extended(edited(edit, &[]), STALE, move |plan, _, draw| {
            (has_first && has(plan, Action::Wipe) && draw < 300) || (has_second && draw >= 800)
        })
    };
    let (earlier, has_passed) = receipts(&build(0, true, false), &build(1, true, false), &[]);
    assert!(has_passed && earlier.iter().any(|receipt| receipt.bug.is_some()));

    // The base has lost the first bug, and gained a second that needs no fault. The change has both.
    let (base, head) = (build(2, false, true), build(3, true, true));
    let (later, _) = receipts(&base, &head, &earlier);
    let mut filters = later.iter().filter(|receipt| receipt.bug.is_some());
    assert!(filters.all(|receipt| earlier.iter().all(|old| old.bug != receipt.bug)), "{later:#?}");

    let symptom = FailureType::of(&head.failure);
    let brought_back = |base: &Extended, head: &Extended| {
        !Change { base, head }.brought_back(&symptom, &earlier).unwrap().is_empty()
    };
    let (sound, with_first) = (build(4, false, false), build(5, true, false));
    assert!(brought_back(&sound, &with_first));
    assert!(!brought_back(&sound, &sound) && !brought_back(&with_first, &with_first));
}

#[test]
fn symptoms_that_are_judged_side_by_side_end_where_a_single_job_would() {
    for jobs in [1, 3, 16] {
        let mut toy = Toy::with(&[]);
        toy.jobs = jobs;
        // The work on the items after the last that is needed ends only by being stopped.
        let work = |change: Change<'_>, &item: &u64| {
            while item > 2 && change.head.run(&plan(item, [])).is_ok() {}
            item
        };
        let change = Change { base: &toy, head: &toy };
        assert_eq!(change.side_by_side(&[0, 1, 2, 3, 4], work, |&item| item == 2), [0, 1, 2]);
    }
}
