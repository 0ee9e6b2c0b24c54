//! A change is blamed for its own bugs alone, however it shifts luck.

use crate::toy::{Bug, Toy, fault, plan, wipe_then_crash};
use reprise_driver::runner::{Run, RunError};
use reprise_driver::triage::{
    Attribution, BugOrigin, Change, Doubt, FailureType, Judgement, Oracle, Receipt, ShrunkFailure,
    TriageError, Unexcused, analyse,
};
use reprise_plan::{
    Action, Catalog, FailureKind, Fault, IgnoredSymptom, Pick, Plan, PlanError, Setting, Span,
    Target, Trigger, Violation,
};
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::SeqCst;
use xxhash_rust::xxh3::xxh3_64;

pub fn edited(edit: u64, bugs: &[Bug]) -> Toy {
    let mut toy = Toy::with(bugs);
    toy.edit = edit;
    toy
}

pub fn failures(toy: &Toy, bug: Bug, plan_of: fn(u64) -> Plan) -> impl Iterator<Item = Plan> {
    (0..).map(plan_of).filter(move |plan| toy.culprit(plan) == Some(bug))
}

/// The first of these failures that has no receipt. Each receipt must replay on the base.
pub fn unexcused(change: Change<'_>, plans: &[Plan]) -> Option<Unexcused> {
    let failure_type = FailureType::of(&change.head.run(&plans[0]).unwrap().failure.unwrap());
    let judgement = change.judge(&failure_type, Vec::new(), Vec::new(), plans.to_vec()).unwrap();
    for receipt in &judgement.receipts {
        let failure = change.base.run(&receipt.plan).unwrap().failure.unwrap();
        assert_eq!(FailureType::of(&failure), failure_type);
    }
    let excused: usize = judgement.receipts.iter().map(|receipt| receipt.failures).sum();
    assert!(judgement.unexcused.is_some() || excused == plans.len());
    judgement.unexcused
}

#[test]
fn an_edit_that_shifts_luck_is_not_blamed_for_an_old_bug_but_one_that_brings_it_is() {
    for edit in 1..=10 {
        let head = edited(edit, &[Bug::OldLease]);
        let plans = Vec::from_iter(failures(&head, Bug::OldLease, |it| plan(it, [])).take(40));
        let known = analyse(&head, &plans[0]).unwrap();
        let change = Change { base: &Toy::with(&[Bug::OldLease]), head: &head };
        assert_eq!(change.attribute(&known).unwrap().origin, BugOrigin::Inherited);
        assert!(unexcused(change, &plans).is_none());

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
        let found = unexcused(Change { base: &base, head: &head }, &plans).unwrap();
        assert_eq!(found.place, count);
        assert_eq!(head.culprit(&found.shrunk.unwrap().plan), Some(Bug::BadSnapshot));
        // Some variations lose the wipe, and then meet the old bug on both builds.
        let Attribution { origin, doubt, failed, failed_on_base, .. } = found.attribution;
        assert!(origin == BugOrigin::Introduced || doubt == Some(Doubt::BaseFailsToo));
        assert!(failed >= 8 && failed > 4 * failed_on_base, "{failed} to {failed_on_base}");

        let (base, head) = (Toy::with(&[]), edited(edit, &[Bug::BadSnapshot]));
        let alone = unexcused(Change { base: &base, head: &head }, &plans[count..]).unwrap();
        assert_eq!(alone.attribution.origin, BugOrigin::Introduced);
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

/// A toy whose check gives up on most runs that would fail, as on a history that is too hard.
struct GivingUp(Toy);

impl Oracle for GivingUp {
    fn catalog(&self) -> &Catalog {
        self.0.catalog()
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        let mut run = self.0.run(plan)?;
        if let Some(failure) = run.failure.as_mut().filter(|_| !plan.luck.0.is_multiple_of(16)) {
            (failure.kind, failure.property) = (FailureKind::Unsupported, "unsupported".into());
            failure.symptom = "history too hard".into();
        }
        Ok(run)
    }
}

#[test]
fn an_old_bug_is_not_left_undecided_because_its_other_runs_are_dear() {
    for edit in 1..=10 {
        let [base, head] = [0, edit].map(|edit| GivingUp(edited(edit, &[Bug::OldLease])));
        let plan = failures(&head.0, Bug::OldLease, |it| plan(it, []))
            .find(|it| it.luck.0.is_multiple_of(16));
        let mut known = analyse(&head, &plan.unwrap()).unwrap();
        known.variations = Default::default();
        let attribution = Change { base: &base, head: &head }.attribute(&known).unwrap();
        assert_eq!(attribution.origin, BugOrigin::Inherited, "{attribution}");
    }
}

/// A toy in which other nodes have the place of node 0. Each number is added to a fault's nodes.
struct Rotated(Toy, &'static [u8]);

impl Oracle for Rotated {
    fn catalog(&self) -> &Catalog {
        self.0.catalog()
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        let runs = self.1.iter().map(|shift| {
            let mut plan = plan.clone();
            for fault in &mut plan.faults {
                if let Target::Nodes(nodes) = &mut fault.target {
                    nodes.iter_mut().for_each(|it| it.0 = (it.0 + shift) % 3);
                }
            }
            self.0.run(&plan).unwrap()
        });
        Ok(runs.max_by_key(|it| it.failure.is_some()).unwrap())
    }
}

/// The second may be a new bug, or a harmless edit that gives a second node the same work.
#[test]
fn moving_an_old_bug_to_another_node_passes_but_adding_it_there_does_not() {
    let base = Toy::with(&[Bug::OldLease]);
    for edit in 1..=5 {
        let origins = [&[1][..], &[0, 1]].map(|shifts| {
            let head = Rotated(edited(edit, &[Bug::OldLease]), shifts);
            let crash = |luck| Plan { faults: vec![fault(9, 2, Action::Crash)], ..plan(luck, []) };
            let plan = (0..).map(crash).find(|it| head.run(it).unwrap().failure.is_some());
            let known = analyse(&head, &plan.unwrap()).unwrap();
            let found = Change { base: &base, head: &head }.attribute(&known).unwrap();
            (found.origin, found.doubt)
        });
        let added = (BugOrigin::Undecided, Some(Doubt::BaseFailsToo));
        assert_eq!(origins, [(BugOrigin::Inherited, None), added], "edit {edit}");
    }
}

/// A toy with a bug that depends on how long a fault lasts. An edit changes which lengths meet it.
struct Timed(Toy);

impl Oracle for Timed {
    fn catalog(&self) -> &Catalog {
        self.0.catalog()
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        let meets = |fault: &Fault| {
            // At the first plan's length it is a matter of luck.
            let luck = (fault.lasts == Span::secs(5)).then_some(plan.luck);
            xxh3_64(format!("{} {luck:?} {}", fault.lasts, self.0.edit).as_bytes())
                .is_multiple_of(32)
        };
        let stale = || Violation::new("linearizability", "stale read", "it is old").into();
        Ok(Run { failure: plan.faults.iter().any(meets).then(stale), ..self.0.run(plan)? })
    }
}

#[test]
fn an_edit_that_moves_an_old_bug_to_other_timings_is_not_blamed() {
    for edit in 1..=30 {
        let [base, head] = [0, edit].map(|edit| Timed(edited(edit, &[])));
        let crash = |luck| Plan { faults: vec![fault(9, 2, Action::Crash)], ..plan(luck, []) };
        let failing = |plan: Plan| Some((head.run(&plan).unwrap().failure?, plan));
        let (failure, plan) = (0..).map(crash).find_map(failing).unwrap();
        let variations = Default::default();
        let known = ShrunkFailure { plan, failure, variations, faults_before: 1, minimal: true };
        let origin =
            |base: &dyn Oracle| Change { base, head: &head }.attribute(&known).unwrap().origin;
        let sound = Toy::with(&[]);
        assert_eq!(
            [origin(&base), origin(&sound)],
            [BugOrigin::Inherited, BugOrigin::Introduced],
            "edit {edit}"
        );
    }
}

/// A toy with a bug that needs a crash so many calls after a probe.
struct Counted(Toy, RangeInclusive<u32>);

impl Oracle for Counted {
    fn catalog(&self) -> &Catalog {
        self.0.catalog()
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        let meets =
            |fault: &Fault| fault.on.as_ref().is_some_and(|it| self.1.contains(&it.after_calls));
        let stale = || Violation::new("linearizability", "stale read", "it is old").into();
        Ok(Run { failure: plan.faults.iter().any(meets).then(stale), ..self.0.run(plan)? })
    }
}

/// The origin of a failure six calls after the probe, on a change that fails after these `calls`.
fn origin_of_counted(base: &dyn Oracle, calls: RangeInclusive<u32>) -> BugOrigin {
    let head = Counted(Toy::with(&[]), calls);
    let on = Some(Trigger { probe: "checkpoint".into(), after_calls: 6, ..Trigger::default() });
    let plan = Plan { faults: vec![Fault { on, ..fault(9, 2, Action::Crash) }], ..plan(0, []) };
    let (failure, variations) = (head.run(&plan).unwrap().failure.unwrap(), Default::default());
    let known = ShrunkFailure { plan, failure, variations, faults_before: 1, minimal: true };
    Change { base, head: &head }.attribute(&known).unwrap().origin
}

#[test]
fn an_edit_that_adds_or_removes_calls_before_an_old_bug_is_not_blamed() {
    for calls in [3, 5, 7, 9] {
        let base = Counted(Toy::with(&[]), calls..=calls);
        assert_eq!(origin_of_counted(&base, 6..=6), BugOrigin::Inherited, "{calls}");
    }
    assert_eq!(origin_of_counted(&Toy::with(&[]), 6..=6), BugOrigin::Introduced);
}

#[test]
fn an_edit_that_adds_calls_within_an_old_bugs_window_is_not_blamed() {
    let origin = origin_of_counted(&Counted(Toy::with(&[]), 3..=5), 3..=6);
    assert_eq!(origin, BugOrigin::Undecided);
}

/// A toy with its own names for things. Like a real build, it refuses a plan that has any other.
struct Named {
    toy: Toy,
    catalog: Catalog,
    refuses: fn(&Plan) -> bool,
}

/// `ack` and `batch` are its names for the toy's, and it has `more` kinds of message and roles.
fn named(bugs: &[Bug], [ack, batch]: [&str; 2], more: &[&str]) -> Named {
    let toy = Toy::with(bugs);
    let setting = |name: &str| Setting { name: name.into(), default: 1, min: 0, max: 99 };
    let catalog = Catalog {
        message_kinds: [ack, "append"].iter().chain(more).map(|&it| it.into()).collect(),
        roles: more.iter().map(|&it| it.into()).collect(),
        settings: [batch, "cache", "window"].map(setting).into(),
        ..toy.catalog().clone()
    };
    Named { toy, catalog, refuses: |_| false }
}

impl Oracle for Named {
    fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        let Catalog { message_kinds, settings, .. } = &self.catalog;
        let text = serde_json::to_string(plan).unwrap();
        let is_unknown = |name: &str| {
            text.contains(&format!("\"{name}\"")) && !message_kinds.contains(&name.into())
        };
        let is_allowed = |(name, value): (&String, &u64)| {
            settings.iter().any(|it| it.name == *name && *value <= it.max)
        };
        if ["ack", "done", "gossip"].into_iter().any(is_unknown)
            || !plan.settings.iter().all(is_allowed)
            || (self.refuses)(plan)
        {
            return Err(RunError::Invalid(PlanError::new("plan", "it is unknown")).into());
        }
        let text = text.replace(&format!("\"{}\"", message_kinds[0]), "\"ack\"");
        let text = text.replace(&format!("\"{}\"", settings[0].name), "\"batch\"");
        self.toy.run(&serde_json::from_str(&text).unwrap())
    }
}

const USUAL: [&str; 2] = ["ack", "batch"];

#[test]
fn renaming_a_message_or_a_setting_that_an_old_bug_needs_is_neither_blamed_nor_cleared() {
    for names @ [ack, batch] in [["done", "batch"], ["ack", "group"]] {
        let head = named(&[Bug::LostAck], names, &[]);
        let mut plan =
            plan(1, [fault(9, 0, Action::Loss(Pick { kind: Some(ack.into()), ..Pick::ALL }))]);
        plan.settings = [(batch.into(), 9)].into();
        let change = Change { base: &named(&[Bug::LostAck], USUAL, &[]), head: &head };
        let known = analyse(&head, &plan).unwrap();
        let found = change.attribute(&known).unwrap();
        assert_eq!(
            (found.origin, found.doubt),
            (BugOrigin::Undecided, Some(Doubt::BaseCannotShow))
        );

        let change = Change { base: &named(&[], USUAL, &[]), head: &head };
        assert_eq!(change.attribute(&known).unwrap().origin, BugOrigin::Undecided, "{names:?}");
    }
}

/// What is made of some failures of the old bug, and of one of the new if `head` has that.
fn new_bug_among(base: &Named, head: &Named, edit: impl Fn(&mut Plan)) -> Option<BugOrigin> {
    let mut plans = Vec::from_iter(failures(&head.toy, Bug::OldLease, |it| plan(it, [])).take(10));
    let is_new = |plan: &Plan| head.toy.culprit(plan) == Some(Bug::BadSnapshot);
    plans.extend((0..200).map(wipe_then_crash).find(is_new));
    plans.iter_mut().for_each(edit);
    unexcused(Change { base, head }, &plans).map(|found| found.attribution.origin)
}

#[test]
fn a_new_bug_is_not_hidden_by_plans_that_name_what_the_change_added() {
    fn late(action: Action) -> Fault {
        fault(560, 1, action)
    }
    fn gossip() -> Option<String> {
        Some("gossip".into())
    }
    let edits: [fn(&mut Plan); 4] = [
        |it| it.faults.push(late(Action::Loss(Pick { kind: gossip(), ..Pick::ALL }))),
        |it| it.faults.push(Fault { target: Target::Role("gossip".into()), ..late(Action::Wipe) }),
        |it| {
            let on = Some(Trigger { sent: gossip(), ..Trigger::default() });
            it.faults.push(Fault { on, ..late(Action::Pause) });
        },
        |it| _ = it.settings.insert("cache".into(), 500),
    ];
    let base = named(&[Bug::OldLease], USUAL, &[]);
    let found = edits.map(|edit| {
        [&[Bug::OldLease][..], &[Bug::OldLease, Bug::BadSnapshot]].map(|bugs| {
            let mut head = named(bugs, USUAL, &["gossip"]);
            head.catalog.settings[1].max = 999;
            new_bug_among(&base, &head, edit)
        })
    });
    // The new bug's crash can also lead to the old one, so the change is held up, and not blamed.
    assert_eq!(found, [[None, Some(BugOrigin::Undecided)]; 4]);
}

#[test]
fn a_failure_whose_plan_the_base_refuses_is_not_put_down_to_an_old_bug() {
    let refuses = |plan: &Plan| plan.faults.iter().any(|it| it.action == Action::Wipe);
    let base = Named { refuses, ..named(&[Bug::OldLease], USUAL, &[]) };
    let head = named(&[Bug::OldLease, Bug::BadSnapshot], USUAL, &[]);
    assert_eq!(new_bug_among(&base, &head, |_| ()), Some(BugOrigin::Undecided));

    let needless = |plan: &mut Plan| plan.faults.push(fault(560, 1, Action::Wipe));
    assert_eq!(new_bug_among(&base, &named(&[Bug::OldLease], USUAL, &[]), needless), None);
}

/// A toy whose failures have other names.
pub struct Reworded {
    toy: Toy,
    catalog: Catalog,
    names: [&'static str; 2],
}

/// `names` are those of its property and its symptom.
pub fn reworded(toy: Toy, names: [&'static str; 2]) -> Reworded {
    let properties = vec![(names[0].into(), String::new())];
    Reworded { catalog: Catalog { properties, ..toy.catalog().clone() }, toy, names }
}

/// Whose bug a failure is, if the change shifts luck and gives the check this property and symptom.
fn origin_after_renaming(names: [&'static str; 2], bugs_of_base: &[Bug]) -> BugOrigin {
    let base = reworded(Toy::with(bugs_of_base), ["reads", "stale"]);
    let head = reworded(edited(1, &[Bug::OldLease]), names);
    let mut plan = failures(&head.toy, Bug::OldLease, |it| plan(it, [])).next().unwrap();
    // A plan from an earlier hunt may ignore the bug by its former name.
    let former = IgnoredSymptom { property: "reads".into(), symptom: "stale".into() };
    plan.report.ignore.extend((names[0] != "reads").then_some(former));
    Change { base: &base, head: &head }.attribute(&analyse(&head, &plan).unwrap()).unwrap().origin
}

impl Oracle for Reworded {
    fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        let mut run = self.toy.run(plan)?;
        run.trace_hash.0 ^= self.toy.edit;
        run.failure.take_if(|_| plan.report.ignores(self.names[0], self.names[1]));
        if let Some(failure) = &mut run.failure {
            [failure.property, failure.symptom] = self.names.map(Into::into);
        }
        Ok(run)
    }
}

#[test]
fn renaming_the_property_that_an_old_bug_breaks_is_neither_blamed_nor_cleared() {
    let names = ["fresh_reads", "stale"];
    assert_eq!(origin_after_renaming(names, &[Bug::OldLease]), BugOrigin::Undecided);
    assert_eq!(origin_after_renaming(names, &[]), BugOrigin::Undecided);
}

/// The runs would be the same if it had fixed one bug and brought another.
#[test]
fn a_change_that_rewords_a_symptom_and_shifts_luck_is_neither_blamed_nor_cleared() {
    let names = ["reads", "outdated"];
    assert_eq!(origin_after_renaming(names, &[Bug::OldLease]), BugOrigin::Undecided);
    assert_eq!(origin_after_renaming(names, &[]), BugOrigin::Introduced);
}

#[test]
fn every_failure_is_run_on_the_base_however_long_they_are() {
    let (base, head) = (Toy::with(&[Bug::OldLease]), Toy::with(&[Bug::OldLease, Bug::BadSnapshot]));
    let mut plans = Vec::from_iter(failures(&head, Bug::OldLease, |it| plan(it, [])).take(1_000));
    plans.extend(failures(&head, Bug::BadSnapshot, wipe_then_crash).next());
    let found = |plans: &[Plan]| unexcused(Change { base: &base, head: &head }, plans);
    assert_eq!(found(&plans).map(|found| found.place), Some(1_000));
    assert!(found(&plans[..1_000]).is_none());
}

/// The runs that it takes to judge some failures of an old bug, and the receipts.
fn judge_old_bug(base: &Toy, edit: u64, earlier: Vec<Receipt>) -> (usize, Judgement) {
    let head = edited(edit, &[Bug::OldLease]);
    let plans = Vec::from_iter(failures(&head, Bug::OldLease, |seed| plan(seed, [])).take(8));
    let failure_type = FailureType::of(&head.failure(&plans[0]).unwrap());
    let runs_left = || base.runs_left.load(SeqCst) / 2 + head.runs_left.load(SeqCst) / 2;
    let before = runs_left();
    let change = Change { base, head: &head };
    let judgement = change.judge(&failure_type, Vec::new(), earlier, plans).unwrap();
    (2 * (before - runs_left()), judgement)
}

#[test]
fn a_bug_is_learnt_once_and_its_receipt_holds_only_for_a_base_that_has_it() {
    let (cold, first) = judge_old_bug(&Toy::with(&[Bug::OldLease]), 1, Vec::new());
    let later_base = edited(2, &[Bug::OldLease]);
    let (warm, later) = judge_old_bug(&later_base, 3, first.receipts.clone());
    assert!(later.unexcused.is_none() && 2 * warm < cold, "{warm} runs after {cold}");
    assert!(later.receipts.iter().all(|receipt| later_base.failure(&receipt.plan).is_some()));

    let (_, brought_back) = judge_old_bug(&Toy::with(&[]), 3, first.receipts);
    assert_eq!(brought_back.unexcused.unwrap().attribution.origin, BugOrigin::Introduced);
}
