//! A plan is found and shrunk on the change, which so fails more often near it whatever the edit did.
//! That must not bring blame, and what makes up for it must not clear a new bug.

use crate::origin::{edited, failures, unexcused};
use crate::toy::{Bug, Toy, fault, fresh, plan, wipe_then_crash};
use BugOrigin::{Inherited, Introduced, Undecided};
use reprise_driver::runner::Run;
use reprise_driver::triage::{
    BugOrigin, Change, FailureType, KnownBug, Oracle, Receipt, ShrunkFailure, TriageError, Verdict,
    verify,
};
use reprise_plan::{
    Action, Catalog, CrashPoint, Fault, NodeId, Plan, SiteInfo, Span, Target, Trigger, Violation,
};
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use xxhash_rust::xxh3::xxh3_64;

/// A toy that fails if a rule says so of a fault and a draw below 1,000. Each edit has other draws.
struct Ruled {
    toy: Toy,
    catalog: Catalog,
    rule: Box<Rule>,
    /// The numbers of a probe that only its failures hit, and of one that any fault leads to.
    probes: [Option<usize>; 2],
}

type Rule = dyn Fn(&Fault, u64) -> bool + Sync;

fn ruled(edit: u64, rule: impl Fn(&Fault, u64) -> bool + Sync + 'static) -> Ruled {
    let toy = edited(edit, &[]);
    Ruled { catalog: toy.catalog().clone(), toy, rule: Box::new(rule), probes: [None; 2] }
}

impl Oracle for Ruled {
    fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        let draw = xxh3_64(format!("{} {}", plan.luck, self.toy.edit).as_bytes()) % 1_000;
        let stale = || Violation::new("reads", "stale", "it is old").into();
        let mut run = self.toy.run(plan)?;
        run.trace_hash.0 = self.toy.edit;
        run.failure = plan.faults.iter().any(|it| (self.rule)(it, draw)).then(stale);
        for (probe, is_hit) in
            self.probes.into_iter().zip([run.failure.is_some(), !plan.faults.is_empty()])
        {
            probe.inspect(|&it| run.outcome.as_mut().unwrap().probe_hits[it] = is_hit.into());
        }
        Ok(run)
    }
}

/// A failure that `fault` gives the change alone, in a search that begins at `seed`.
fn failure_of_the_change([base, head]: [&Ruled; 2], fault: &Fault, seed: u64) -> ShrunkFailure {
    let plans = (seed << 32..).map(|luck| Plan { faults: vec![fault.clone()], ..plan(luck, []) });
    let failing = |plan: Plan| Some((head.run(&plan).unwrap().failure?, plan));
    let (failure, plan) =
        plans.filter(|it| base.run(it).unwrap().failure.is_none()).find_map(failing).unwrap();
    let variations = Default::default();
    ShrunkFailure { plan, failure, variations, faults_before: 1, minimal: true }
}

fn origin([base, head]: [&Ruled; 2], fault: &Fault, seed: u64) -> BugOrigin {
    let known = failure_of_the_change([base, head], fault, seed);
    Change { base, head }.attribute(&known).unwrap().origin
}

fn crash_for(millis: u64) -> Fault {
    Fault { lasts: Span::millis(millis), ..fault(9, 2, Action::Crash) }
}

/// A toy that fails every other run in which a node is down for so many milliseconds.
fn outages(edit: u64, millis: Range<u64>) -> Ruled {
    ruled(edit, move |it, draw| draw < 500 && millis.contains(&(it.lasts.as_micros() / 1_000)))
}

#[test]
fn an_edit_that_lets_a_shorter_outage_reach_an_old_bug_is_never_blamed() {
    for edit in 0..10 {
        // Shrinking ends at the very edge of what fails on the change.
        let (head, fault) = (outages(edit, 1_000..u64::MAX), crash_for(1_000));
        for edge in [1_001, 1_200, 2_000, 2_500] {
            let base = outages(0, edge..u64::MAX);
            assert_ne!(origin([&base, &head], &fault, edit), Introduced, "{edit} {edge}");
        }
        assert_eq!(origin([&outages(0, 0..0), &head], &fault, edit), Introduced);
    }
}

/// Its runs are those of an edit that brings a second bug with the same words.
#[test]
fn an_edit_that_lets_a_shorter_outage_reach_an_old_bug_is_undecided() {
    let [base, head] = [2_000, 1_000].map(|edge| outages(0, edge..u64::MAX));
    assert_eq!(origin([&base, &head], &crash_for(1_000), 0), Undecided);
}

#[test]
fn a_rare_new_bug_is_not_cleared_by_the_runs_that_its_edit_leaves_alone() {
    let base = ruled(0, |_, draw| draw < 800);
    let head = ruled(0, |_, draw| draw < 805);
    for seed in 0..20 {
        assert_ne!(origin([&base, &head], &crash_for(1_000), seed), Inherited, "{seed}");
    }
}

#[test]
fn a_bug_that_is_made_eight_times_as_likely_does_not_pass_on_a_few_failures_of_the_base() {
    let base = ruled(0, |_, draw| draw < 30);
    for edit in 1..=100 {
        let head = ruled(edit, |_, draw| draw < 240);
        assert_ne!(origin([&base, &head], &crash_for(1_000), edit), Inherited, "{edit}");
    }
}

#[test]
fn an_edit_that_only_shifts_luck_passes_however_common_the_old_bug_is() {
    for (edit, rate) in (1..=100).zip([20, 50, 200, 500, 900].into_iter().cycle()) {
        let [base, head] = [0, edit].map(|edit| ruled(edit, move |_, draw| draw < rate));
        assert_eq!(origin([&base, &head], &crash_for(1_000), edit), Inherited, "{edit} {rate}");
    }
}

/// Its runs are those of a harmless edit that makes the old bug half as likely again, so no rule can tell the
/// two apart. The receipt is true of both, and the second bug shows once the base has the first one's fix.
#[test]
fn a_perfect_twin_has_a_true_receipt_and_is_blamed_once_the_old_bug_is_fixed() {
    let base = ruled(0, |_, draw| draw < 100);
    let head = ruled(1, |_, draw| !(100..950).contains(&draw));
    let known = failure_of_the_change([&base, &head], &crash_for(1_000), 0);
    let found = Change { base: &base, head: &head }.attribute(&known).unwrap();
    assert_eq!(found.origin, Inherited);
    let (receipt, run) = (&found.receipts[0], head.run(&known.plan).unwrap());
    let (bug, on_base) = (receipt.bug.as_ref().unwrap(), base.run(&receipt.plan).unwrap());
    assert_eq!(bug.receipt(base.catalog(), &receipt.plan, &on_base), Ok(()));
    assert_eq!(bug.receipt(head.catalog(), &known.plan, &run), Ok(()));

    let [fixed, twin_alone] = [ruled(0, |_, _| false), ruled(1, |_, draw| draw >= 950)];
    assert_eq!(origin([&fixed, &twin_alone], &crash_for(1_000), 0), Introduced);
}

#[test]
fn a_new_bug_is_blamed_though_its_plan_waits_for_a_call_of_the_first_boot() {
    let made_at = Span::micros(300);
    let crash_point = serde_json::from_str(r#"{"before": "create lock"}"#).unwrap();
    let fault = Fault { at: Span::micros(199), crash_point, ..crash_for(1) };
    let [sound, old, new] = [(0, false), (0, true), (1, true)].map(|(edit, has_bug)| {
        ruled(edit, move |it, draw| has_bug && it.at < made_at && draw < 900)
    });
    assert_eq!(origin([&sound, &new], &fault, 0), Introduced);
    assert_eq!(origin([&old, &new], &fault, 0), Inherited);
}

/// A toy that fails every other run in which a node crashes after one of these numbers of calls.
fn windows(edit: u64, calls: &'static [u32]) -> Ruled {
    ruled(edit, |it, draw| draw < 500 && it.crash_point.iter().any(|it| calls.contains(&it.skip)))
}

#[test]
fn windows_of_calls_may_move_but_one_more_failing_call_is_no_pass() {
    let cases: [(&[u32], &[u32], u32, BugOrigin); 8] = [
        (&[3], &[4], 4, Inherited),
        (&[1, 2], &[0, 1], 0, Inherited),
        (&[3, 4, 5], &[3, 4, 5, 6, 7, 8], 8, Undecided),
        (&[2, 3, 8, 9], &[3, 4, 10, 11], 11, Inherited),
        (&[3], &[4, 9], 9, Undecided),
        (&[3, 4, 5], &[5, 6, 7, 11, 12], 11, Undecided),
        (&[3], &[3, 9], 9, Undecided),
        (&[], &[9], 9, Introduced),
    ];
    for (before, after, calls, expected) in cases {
        let fault = Fault { crash_point: Some(CrashPoint::after_calls(calls)), ..crash_for(1_000) };
        for edit in 0..5 {
            let found = origin([&windows(0, before), &windows(edit, after)], &fault, edit);
            assert_eq!(found, expected, "{before:?} {after:?} {edit}");
        }
    }
}

/// The base's crash comes in the next request, if there is one.
#[test]
fn a_window_that_grows_is_not_blamed_though_the_base_often_fails_past_its_end() {
    let up_to = |last| {
        ruled(0, move |it, draw| draw < 700 || it.crash_point.iter().any(|it| it.skip <= last))
    };
    let fault = Fault { crash_point: Some(CrashPoint::after_calls(4)), ..crash_for(1_000) };
    for seed in 0..10 {
        assert_eq!(origin([&up_to(3), &up_to(4)], &fault, seed), Undecided, "{seed}");
    }
}

#[test]
fn moving_an_old_bug_to_another_node_does_not_clear_a_new_one_on_a_third() {
    let on = |edit, nodes: &'static [u8]| {
        let is_hit = |it: &Fault, node| it.target == Target::Nodes(vec![NodeId(node)]);
        ruled(edit, move |it, draw| draw < 300 && nodes.iter().any(|&node| is_hit(it, node)))
    };
    for edit in 0..10 {
        let origin = |nodes| origin([&on(0, &[0]), &on(edit, nodes)], &crash_for(1_000), edit);
        assert_eq!([origin(&[2]), origin(&[1, 2])], [Inherited, Undecided], "{edit}");
    }
}

#[test]
fn a_bug_that_takes_the_place_of_a_fixed_one_is_told_by_a_probe_that_only_one_of_them_hits() {
    let on = |node| {
        let target = Target::Nodes(vec![NodeId(node)]);
        ruled(node.into(), move |it, draw| draw < 500 && it.target == target)
    };
    let fault = Fault { crash_point: Some(CrashPoint::after_calls(9)), ..crash_for(1_000) };
    for (of_base, of_head, expected) in [
        ([Some(4), None], [Some(5), None], Undecided),
        ([None, None], [Some(5), None], Undecided),
        ([Some(4), None], [None, None], Undecided),
        ([Some(4), None], [Some(4), None], Inherited),
        ([None, Some(4)], [None, Some(5)], Undecided),
    ] {
        for [mut base, mut head] in [[on(1), on(2)], [windows(0, &[3]), windows(1, &[9])]] {
            (base.probes, head.probes) = (of_base, of_head);
            assert_eq!(origin([&base, &head], &fault, 0), expected, "{of_base:?} {of_head:?}");
        }
    }
}

#[test]
fn a_bug_at_the_very_place_of_a_fixed_one_is_told_by_its_probe() {
    let (base, head) = (windows(0, &[3]), Ruled { probes: [Some(5), None], ..windows(1, &[3]) });
    let fault = Fault { crash_point: Some(CrashPoint::after_calls(3)), ..crash_for(1_000) };
    assert_eq!(origin([&base, &head], &fault, 0), Undecided);
}

fn after_probe(probe: &str, after_calls: u32) -> Fault {
    let on = Some(Trigger { probe: probe.into(), after_calls, ..Trigger::default() });
    Fault { on, ..crash_for(1_000) }
}

#[test]
fn a_plan_that_counts_from_a_probe_which_the_base_lacks_is_neither_blamed_nor_cleared() {
    fn is_counted(fault: &Fault) -> bool {
        fault.on.iter().any(|it| it.after_calls == 4)
    }
    type Meets = fn(&Fault) -> bool;
    let at_a_crash_point: Meets =
        |it| is_counted(it) || it.crash_point == Some(CrashPoint::after_calls(3));
    let in_two_windows: Meets = |it| {
        it.on.iter().any(|it| [4, 9].contains(&it.after_calls))
            || it.crash_point == Some(CrashPoint::after_calls(3))
    };
    let cases: [([Meets; 2], _); 4] = [
        ([at_a_crash_point; 2], Undecided),
        ([|_| false, at_a_crash_point], Undecided),
        ([is_counted; 2], Undecided),
        ([at_a_crash_point, in_two_windows], Undecided),
    ];
    for (rules, expected) in cases {
        let [base, mut head] =
            [0, 1].map(|it| ruled(it as u64, move |fault, draw| draw < 500 && rules[it](fault)));
        head.catalog.probes.push(SiteInfo { name: "new".into(), location: String::new() });
        assert_eq!(origin([&base, &head], &after_probe("new", 4), 0), expected);
    }
}

fn verdict([before, after]: [&Ruled; 2], fault: &Fault) -> Verdict {
    let plan = failure_of_the_change([after, before], fault, 0).plan;
    verify(Some(before), after, &plan, None, 512, fresh(Vec::new())).unwrap().verdict
}

#[test]
fn adding_or_removing_calls_before_a_bug_is_no_fix() {
    let window = |calls: Option<u32>| {
        let counts = move |it: &Fault| it.on.iter().any(|it| Some(it.after_calls) == calls);
        ruled(0, move |it, draw| draw < 500 && counts(it))
    };
    let verdict =
        |calls| verdict([&window(Some(4)), &window(calls)], &after_probe("checkpoint", 4));
    assert_eq!([0, 6, 16, 34].map(Some).map(verdict), [Verdict::NotFixed; 4]);
    assert_eq!(verdict(None), Verdict::Fixed);
}

#[test]
fn renaming_the_call_that_a_plan_waits_for_is_no_fix() {
    let before = |call: &str| Some(CrashPoint { before: Some(call.into()), ..Default::default() });
    let [old, new] = ["sync old", "sync new"].map(|call| {
        let points = [before(call), Some(CrashPoint::after_calls(2))];
        ruled(0, move |it, draw| draw < 500 && points.contains(&it.crash_point))
    });
    let fault = Fault { crash_point: before("sync old"), ..crash_for(1_000) };
    assert_eq!(verdict([&old, &new], &fault), Verdict::NotFixed);
}

#[test]
fn a_failure_that_the_base_has_no_means_to_show_is_not_blamed() {
    let site = r#"{"at": "9s", "lasts": "5s", "target": "all", "do": {"buggify": {"site": "skip", "per_million": 1000000}}}"#;
    let additions: [fn(&mut Catalog); 4] = [
        |it| it.properties.push(("reads".into(), String::new())),
        |it| it.assertions.push("reads".into()),
        |it| it.operations.push("set".into()),
        |it| it.buggify_sites.push(SiteInfo { name: "skip".into(), location: String::new() }),
    ];
    let fault = serde_json::from_str(site).unwrap();
    // The last base lacks nothing.
    let found = [0, 1, 2, 3, 4].map(|lacked| {
        let [mut base, mut head] = [false, true].map(|fails| ruled(0, move |_, _| fails));
        for (toy, lacked) in [(&mut base, lacked), (&mut head, 4)] {
            toy.catalog.operations.retain(|it| it != "set");
            (0..4).filter(|&it| it != lacked).for_each(|it| additions[it](&mut toy.catalog));
        }
        origin([&base, &head], &fault, 0)
    });
    assert_eq!(found, [Undecided, Undecided, Undecided, Undecided, Introduced]);
}

#[test]
fn one_failure_of_a_twin_is_found_among_a_thousand_after_a_shift_of_luck() {
    let base = Toy::with(&[Bug::OldLease]);
    for edit in 1..=3 {
        let head = edited(edit, &[Bug::OldLease, Bug::BadSnapshot]);
        let old = failures(&head, Bug::OldLease, |it| plan(it, [])).take(1_000);
        let plans =
            Vec::from_iter(old.chain(failures(&head, Bug::BadSnapshot, wipe_then_crash).take(1)));
        let found = |plans: &[Plan]| unexcused(Change { base: &base, head: &head }, plans);
        assert_eq!(found(&plans).map(|found| found.place), Some(1_000));
        assert!(found(&plans[..1_000]).is_none());
    }
}

/// The change fails one run in a thousand, and both builds every run with an outage of nine seconds.
#[test]
fn a_failure_too_fragile_to_vary_takes_no_receipt_from_a_distant_run_of_the_base() {
    let [base, head] = [0, 1]
        .map(|rare| ruled(rare, move |fault, draw| draw < rare || fault.lasts == Span::secs(9)));
    let fragile = |seed| failure_of_the_change([&base, &head], &crash_for(1_000), seed).plan;
    let common = |luck| Plan { faults: vec![crash_for(9_000)], ..plan(luck, []) };
    let is_excused = |(repeated, unrepeated): (u64, u64)| {
        let plans = Vec::from_iter((0..repeated).map(common).chain((0..unrepeated).map(fragile)));
        unexcused(Change { base: &base, head: &head }, &plans).is_none()
    };
    assert_eq!([(0, 1), (1, 1), (20, 2), (1, 2), (1, 5)].map(is_excused), [false; 5]);
}

/// Both builds fail 85 runs in a hundred alike, but by other schedules. The change fails five more.
#[test]
fn a_new_bug_is_not_outweighed_by_the_failures_that_both_builds_share() {
    for seed in 0..20 {
        let [base, head] = [850, 900].map(|rate| ruled(0, move |_, draw| draw < rate));
        let known = failure_of_the_change([&base, &head], &crash_for(1_000), seed);
        let found = Change { base: &base, head: &OtherTrace(head) }.attribute(&known).unwrap();
        assert_ne!(found.origin, Inherited, "{seed}: {found}");
    }
}

/// The same build after an edit that changes each run's trace, and none of its draws.
struct OtherTrace(Ruled);

impl Oracle for OtherTrace {
    fn catalog(&self) -> &Catalog {
        self.0.catalog()
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        let mut run = self.0.run(plan)?;
        run.trace_hash.0 += 1;
        Ok(run)
    }
}

/// An earlier gate has learnt the bug that both builds have, and the change's rare failure matches its filter.
#[test]
fn an_earlier_receipt_does_not_clear_a_fragile_failure_of_a_change_that_keeps_the_schedule() {
    let with = |rare| ruled(0, move |fault, draw| draw < rare || fault.lasts >= Span::secs(9));
    let common = |luck| Plan { faults: vec![crash_for(9_000)], ..plan(luck, []) };
    let (base, head) = (with(0), with(1));
    let stale = FailureType::of(&base.run(&common(0)).unwrap().failure.unwrap());
    let (plan, bug) = (common(0), Some(KnownBug::declared(&common(0), None, &[])));
    let earlier = vec![Receipt { plan, bug, failures: 1 }];
    let rare = failure_of_the_change([&base, &head], &crash_for(100), 0).plan;
    let judge = |plans: Vec<Plan>| {
        let change = Change { base: &base, head: &head };
        change.judge(&stale, Vec::new(), earlier.clone(), plans).unwrap().unexcused
    };
    assert!(judge((0..20).map(common).collect()).is_none());
    assert_eq!(judge((0..20).map(common).chain([rare]).collect()).unwrap().place, 20);
}

/// It needs no fault and reaches no probe of its own, so no filter can stand for it.
#[test]
fn a_bug_with_no_filter_is_inherited_if_the_base_fails_each_plan_under_some_luck() {
    let plans_of = |head: &Faultless| {
        let plans = (0..).map(|luck| Plan { faults: Vec::new(), ..plan(luck, []) });
        Vec::from_iter(plans.filter(|plan| head.run(plan).unwrap().failure.is_some()).take(40))
    };
    let head = Faultless(edited(1, &[]), 2);
    for (one_in, is_excused) in [(2, true), (40, false)] {
        let base = Faultless(edited(0, &[]), one_in);
        let found = unexcused(Change { base: &base, head: &head }, &plans_of(&head));
        assert_eq!(found.is_none(), is_excused, "{one_in}");
        let runs = usize::MAX - head.0.runs_left.swap(usize::MAX, SeqCst);
        assert!(!is_excused || runs < 1_000, "{runs} runs");
    }
}

/// A toy that fails one in so many runs, whatever their plans.
struct Faultless(Toy, u64);

impl Oracle for Faultless {
    fn catalog(&self) -> &Catalog {
        self.0.catalog()
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        let draw = xxh3_64(format!("{} {}", plan.luck, self.0.edit).as_bytes());
        let stale = || Violation::new("reads", "stale", "it is old").into();
        let mut run = self.0.run(plan)?;
        (run.trace_hash.0, run.events) = (self.0.edit, run.events + self.0.edit);
        Ok(Run { failure: draw.is_multiple_of(self.1).then(stale), ..run })
    }
}
