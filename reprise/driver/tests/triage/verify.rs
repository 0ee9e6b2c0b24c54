use crate::toy::{Bug, Toy, fault, fresh, loss, plan};
use reprise_driver::runner::Run;
use reprise_driver::triage::{
    Difference, Oracle, Seeds, TriageError, Verdict, Verification, shrink, verify,
};
use reprise_plan::{Action, Catalog, Fault, Plan, Span, Trigger, Violation};

fn one_lost_message(toy: &Toy) -> Plan {
    shrink(toy, &plan(2, [fault(300, 1, loss(200_000))])).unwrap().plan
}

fn compare(before: Option<&Toy>, after: &Toy, plan: &Plan) -> Verification {
    compare_with_seeds(before, after, plan, Vec::new())
}

fn compare_with_seeds(old: Option<&Toy>, new: &Toy, plan: &Plan, seeds: Vec<Plan>) -> Verification {
    verify(old.map(|toy| toy as &dyn Oracle), new, plan, None, 500, fresh(seeds)).unwrap()
}

fn short_plan(faults: Vec<Fault>) -> Plan {
    let mut plan = Plan { faults, calm_at: Span::secs(20), ..plan(1, []) };
    plan.workload.bursts.clear();
    plan
}

#[test]
fn a_longer_timeout_is_not_a_fix() {
    let (before, mut after) = (Toy::with(&[Bug::Impatient]), Toy::with(&[Bug::Impatient]));
    after.timeout = Span::secs(45);
    let plan = short_plan(vec![fault(5, 1, Action::DiskStall)]);
    let verification = compare(Some(&before), &after, &plan);
    assert_eq!((verification.verdict, verification.after.failed), (Verdict::NotFixed, 0));
    let counterexample = verification.counterexample.unwrap().plan;
    assert_eq!(after.culprit(&counterexample), Some(Bug::Impatient));
}

#[test]
fn a_seed_counts_against_a_fix_only_if_it_fails_in_the_old_way() {
    let before = Toy::with(&[Bug::Impatient, Bug::Twin]);
    let plan = short_plan(vec![fault(5, 1, Action::DiskStall)]);
    let rollback = Action::Rollback { by: Span::secs(1) };
    let twin = short_plan(vec![fault(5, 2, rollback), fault(7, 0, Action::Crash)]);
    let stall = Fault { lasts: Span::secs(400), ..fault(5, 1, Action::DiskStall) };
    let long_stall = Plan { calm_at: Span::secs(500), ..short_plan(vec![stall]) };
    let seeds = vec![twin, long_stall];

    let fixed = Toy::with(&[Bug::Twin]);
    let verification = compare_with_seeds(Some(&before), &fixed, &plan, seeds.clone());
    assert_eq!((verification.verdict, verification.seeds), (Verdict::Fixed, 2));
    let (failure_type, other) = verification.others.first_key_value().unwrap();
    assert_eq!(failure_type.symptom, before.failure(&plan).unwrap().symptom);
    assert_eq!(fixed.culprit(&other.plan), Some(Bug::Twin));

    let mut patient = Toy::with(&[Bug::Impatient, Bug::Twin]);
    patient.timeout = Span::secs(300);
    let verification = compare_with_seeds(Some(&before), &patient, &plan, seeds);
    assert_eq!((verification.verdict, verification.seeds), (Verdict::NotFixed, 2));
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
        let counterexample = verification.counterexample.unwrap();
        assert_eq!(after.failure(&counterexample.plan), Some(counterexample.failure));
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
fn derived_variations_do_not_swamp_a_correct_system() {
    let (before, mut after) = (Toy::with(&[Bug::Impatient]), Toy::with(&[]));
    let mut plan = short_plan(vec![fault(5, 1, Action::DiskStall)]);
    (plan.workload.rate, after.rate_max) = (1, 4);
    let verification = compare(Some(&before), &after, &plan);
    assert!(verification.verdict == Verdict::Fixed && verification.others.is_empty());
}

#[test]
fn a_build_that_stops_serving_is_not_a_fix_although_the_plan_leaves_out_liveness() {
    let (mut before, mut stuck) = (Toy::with(&[Bug::Impatient]), Toy::with(&[]));
    let mut plan = short_plan(vec![fault(5, 1, Action::DiskStall)]);
    (plan.workload.rate, stuck.rate_max) = (8, 0);
    plan.report.properties = vec!["linearizability".into()];
    let verification = compare(Some(&before), &stuck, &plan);
    assert_eq!(verification.verdict, Verdict::NotFixed);
    assert_eq!(
        stuck.failure(&verification.counterexample.unwrap().plan).unwrap().property,
        "liveness"
    );

    // The same failure does not spoil the fix if the old build had it too.
    before.rate_max = 0;
    assert_eq!(compare(Some(&before), &stuck, &plan).verdict, Verdict::Fixed);
}

#[test]
fn variations_that_never_caught_the_bug_prove_nothing() {
    let (correct, plan) = (Toy::with(&[]), one_lost_message(&Toy::with(&[Bug::LostAck])));
    assert_eq!(compare(Some(&correct), &correct, &plan).verdict, Verdict::Inconclusive);
    assert_eq!(compare(None, &correct, &plan).verdict, Verdict::Inconclusive);
}

#[test]
fn another_old_bug_does_not_spoil_a_fix_but_a_new_one_does() {
    let faults = vec![fault(5, 0, Action::Crash), fault(9, 1, Action::BitRot)];
    let (both, other) = (Toy::with(&[Bug::Panic, Bug::OldLease]), Toy::with(&[Bug::OldLease]));
    let mut plans = (1..).map(|luck| Plan { faults: faults.clone(), ..plan(luck, []) });
    let plan = plans.find(|plan| both.culprit(plan) == Some(Bug::Panic)).unwrap();

    let verification = compare(Some(&both), &other, &plan);
    assert_eq!(verification.verdict, Verdict::Fixed);
    assert!(verification.after.unrelated > 0 && verification.others.len() == 1);
    let kept = &verification.others.values().next().unwrap().plan;
    assert_eq!(other.culprit(kept), Some(Bug::OldLease));
    let without_other = Toy::with(&[Bug::Panic]);
    assert_eq!(compare(Some(&without_other), &other, &plan).verdict, Verdict::NotFixed);
}

/// A plan for `BadSnapshot`. Its crash also shows `OldLease`, with the same symptom, whenever a
/// variation moves the wipe too far from it.
fn snapshot_plan() -> Plan {
    let mut plan = short_plan(vec![fault(5, 2, Action::Wipe), fault(14, 0, Action::Crash)]);
    plan.faults[0].lasts = Span::secs(1);
    plan
}

#[test]
fn another_bug_with_the_same_symptom_is_reported_as_that() {
    let before = Toy::with(&[Bug::BadSnapshot, Bug::OldLease]);
    let after = Toy::with(&[Bug::OldLease]);
    let verification = compare(Some(&before), &after, &snapshot_plan());
    assert_eq!(verification.verdict, Verdict::Fixed);
    let other = verification.others.values().next().unwrap();
    assert_eq!(other.difference, Some(Difference::Probe("snapshot".into())));
    assert_eq!(after.culprit(&other.plan), Some(Bug::OldLease));
}

#[test]
fn fixing_only_the_other_bug_with_the_same_symptom_is_not_a_fix() {
    let before = Toy::with(&[Bug::BadSnapshot, Bug::OldLease]);
    let mut after = Toy::with(&[Bug::BadSnapshot]);
    after.edit = 1;
    assert_eq!(compare(Some(&before), &after, &snapshot_plan()).verdict, Verdict::NotFixed);
}

/// A build whose runs without faults are very long.
struct Long(Toy);

impl Oracle for Long {
    fn catalog(&self) -> &Catalog {
        self.0.catalog()
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        let run = self.0.run(plan)?;
        Ok(Run { events: if plan.faults.is_empty() { 1_000_000 } else { run.events }, ..run })
    }
}

#[test]
fn every_recorded_failure_is_run_however_long_they_are() {
    let (before, mut patient) = (Toy::with(&[Bug::Impatient]), Toy::with(&[Bug::Impatient]));
    patient.timeout = Span::secs(300);
    let plan = short_plan(vec![fault(5, 1, Action::DiskStall)]);
    let stall = Fault { lasts: Span::secs(400), ..fault(5, 1, Action::DiskStall) };
    let mut recorded = vec![short_plan(Vec::new()); 200];
    recorded.push(Plan { calm_at: Span::secs(500), ..short_plan(vec![stall]) });
    for (after, verdict) in [(patient, Verdict::NotFixed), (Toy::with(&[]), Verdict::Fixed)] {
        let fresh = std::iter::repeat(short_plan(Vec::new()));
        let seeds = Seeds { recorded: recorded.iter().cloned(), fresh };
        let seen = verify(Some(&before), &Long(after), &plan, None, 500, seeds).unwrap();
        assert_eq!((seen.verdict, seen.rerun), (verdict, 201));
    }
}

#[test]
fn a_recorded_failure_is_run_past_another_bug_that_now_ends_it_sooner() {
    let before = Toy::with(&[Bug::Impatient, Bug::TwoFaced]);
    let mut patient = Toy::with(&[Bug::Impatient, Bug::TwoFaced]);
    patient.timeout = Span::secs(300);
    let plan = short_plan(vec![fault(5, 1, Action::DiskStall)]);
    let stall = Fault { lasts: Span::secs(400), ..fault(5, 1, Action::DiskStall) };
    let faults = vec![stall, fault(100, 0, Action::MisdirectedWrite)];
    let recorded = Plan { calm_at: Span::secs(500), ..short_plan(faults) };
    assert_eq!(before.culprit(&recorded), Some(Bug::Impatient));
    assert_eq!(patient.culprit(&recorded), Some(Bug::TwoFaced));
    let without = Toy::with(&[Bug::TwoFaced]);
    for (after, verdict) in [(patient, Verdict::NotFixed), (without, Verdict::Fixed)] {
        // This one shows that the old build has the other bug too.
        let other = short_plan(vec![fault(100, 0, Action::MisdirectedWrite)]);
        let other = Plan { calm_at: recorded.calm_at, ..other };
        let recorded = [other, recorded.clone()].into_iter();
        let seeds = Seeds { recorded, fresh: std::iter::empty() };
        let seen = verify(Some(&before), &after, &plan, None, 500, seeds).unwrap();
        assert_eq!((seen.verdict, seen.rerun, seen.others.len()), (verdict, 2, 1));
    }
}

#[test]
fn a_recorded_failure_that_an_older_crash_now_ends_is_not_taken_for_a_pass() {
    let before = Toy::with(&[Bug::Impatient, Bug::Panic]);
    let mut patient = Toy::with(&[Bug::Impatient, Bug::Panic]);
    patient.timeout = Span::secs(300);
    let without = Toy::with(&[Bug::Panic]);
    let plan = short_plan(vec![fault(5, 1, Action::DiskStall)]);
    let stall = Fault { lasts: Span::secs(400), ..fault(5, 1, Action::DiskStall) };
    let with_rot = |at| Plan {
        calm_at: Span::secs(500),
        ..short_plan(vec![stall.clone(), fault(at, 0, Action::BitRot)])
    };
    // The old build gets past the earlier rot, as if by the luck of its schedule.
    let before = LuckyUntil(before, Span::secs(9));
    for (after, rot_at, verdict) in [
        (&patient, 100, Verdict::NotFixed),
        (&without, 100, Verdict::Fixed),
        (&patient, 7, Verdict::Inconclusive),
    ] {
        let seeds = Seeds { recorded: [with_rot(rot_at)].into_iter(), fresh: std::iter::empty() };
        let seen = verify(Some(&before), after, &plan, None, 500, seeds).unwrap();
        assert_eq!(seen.verdict, verdict, "{rot_at}");
    }
}

/// A build in which rot before this time does no harm while a disk is stalled.
struct LuckyUntil(Toy, Span);

impl Oracle for LuckyUntil {
    fn catalog(&self) -> &Catalog {
        self.0.catalog()
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        let mut plan = plan.clone();
        if plan.faults.iter().any(|it| it.action == Action::DiskStall) {
            plan.faults.retain(|it| it.action != Action::BitRot || it.at >= self.1);
        }
        self.0.run(&plan)
    }
}

#[test]
fn a_crash_is_avoided_without_losing_the_later_fault_that_the_bug_now_needs() {
    let before = Toy::with(&[Bug::Impatient, Bug::Panic]);
    let mut patient = Toy::with(&[Bug::Impatient, Bug::Panic]);
    patient.timeout = Span::secs(300);
    let without = Toy::with(&[Bug::Panic]);
    let plan = short_plan(vec![fault(5, 1, Action::DiskStall)]);
    let stall = Fault { lasts: Span::secs(400), ..fault(60, 1, Action::DiskStall) };
    for rot_at in [50, 100] {
        let mut faults = vec![plan.faults[0].clone(), stall.clone()];
        faults.push(fault(rot_at, 0, Action::BitRot));
        faults.sort_by_key(|fault| fault.at);
        let recorded = Plan { calm_at: Span::secs(500), ..short_plan(faults) };
        for (after, verdict) in [(&patient, Verdict::NotFixed), (&without, Verdict::Fixed)] {
            assert_eq!(after.culprit(&recorded), Some(Bug::Panic));
            let seeds =
                Seeds { recorded: [recorded.clone()].into_iter(), fresh: std::iter::empty() };
            let seen = verify(Some(&before), after, &plan, None, 500, seeds).unwrap();
            assert_eq!(seen.verdict, verdict, "{rot_at}");
        }
    }
}

/// The crash comes after the bug was due, and before it now is.
#[test]
fn a_bug_that_is_only_delayed_until_after_an_unavoidable_crash_is_not_fixed() {
    let before = RotsInLongRuns(Toy::with(&[Bug::Impatient, Bug::Panic]));
    let mut after = RotsInLongRuns(Toy::with(&[Bug::Impatient, Bug::Panic]));
    after.0.timeout = Span::secs(300);
    let plan = short_plan(vec![fault(5, 1, Action::DiskStall)]);
    let stall = Fault { lasts: Span::secs(400), ..fault(5, 1, Action::DiskStall) };
    let long = Plan { calm_at: Span::secs(500), ..short_plan(vec![stall]) };
    let verdict = |after: &dyn Oracle| {
        // That another recorded failure runs to its end says nothing of this one.
        let recorded = [plan.clone(), long.clone()].into_iter();
        let seeds = Seeds { recorded, fresh: std::iter::empty() };
        let seen = verify(Some(&before), after, &plan, None, 500, seeds).unwrap();
        (seen.verdict, seen.counterexample.map(|it| it.failure.property))
    };
    assert_eq!(verdict(&after.0).0, Verdict::NotFixed, "without the crash the bug shows");
    assert_eq!(verdict(&after), (Verdict::Inconclusive, Some("panic".into())));
}

/// A build whose disk rots after 100 seconds of a long run, although no fault says so.
struct RotsInLongRuns(Toy);

impl Oracle for RotsInLongRuns {
    fn catalog(&self) -> &Catalog {
        self.0.catalog()
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        let mut plan = plan.clone();
        if plan.calm_at >= Span::secs(500) {
            plan.faults.push(fault(100, 0, Action::BitRot));
        }
        self.0.run(&plan)
    }
}

#[test]
fn a_new_bug_with_the_same_symptom_and_wording_is_not_taken_for_an_old_one() {
    let plan = short_plan(vec![fault(5, 1, Action::DiskStall)]);
    let seeds = vec![snapshot_plan()];
    let after = Toy::with(&[Bug::BadSnapshot]);
    for (before, verdict) in [
        (Toy::with(&[Bug::Impatient]), Verdict::NotFixed),
        (Toy::with(&[Bug::Impatient, Bug::BadSnapshot]), Verdict::Fixed),
    ] {
        assert_eq!(
            compare_with_seeds(Some(&before), &after, &plan, seeds.clone()).verdict,
            verdict
        );
    }
}

#[test]
fn a_bug_with_the_same_symptom_in_other_words_does_not_hide_a_delayed_one() {
    let before = Toy::with(&[Bug::Impatient, Bug::Twin]);
    let mut patient = Toy::with(&[Bug::Impatient, Bug::Twin]);
    patient.timeout = Span::secs(300);
    let plan = short_plan(vec![fault(5, 1, Action::DiskStall)]);
    let rollback = Action::Rollback { by: Span::secs(1) };
    let faults = vec![fault(98, 2, rollback), fault(100, 0, Action::Crash)];
    let twin = Plan { calm_at: Span::secs(500), ..short_plan(faults) };
    let mut both = twin.clone();
    both.faults.insert(0, Fault { lasts: Span::secs(400), ..fault(5, 1, Action::DiskStall) });
    for (after, verdict) in [
        (patient, Verdict::NotFixed),
        (Toy::with(&[Bug::Twin]), Verdict::Inconclusive),
        (Toy::with(&[]), Verdict::Fixed),
    ] {
        let recorded = [twin.clone(), both.clone()].into_iter();
        let seeds = Seeds { recorded, fresh: std::iter::empty() };
        let seen = verify(Some(&before), &after, &plan, None, 500, seeds).unwrap();
        assert_eq!(seen.verdict, verdict);
    }
}

#[test]
fn a_bug_that_only_a_probe_tells_apart_does_not_hide_a_delayed_one() {
    let before = Toy::with(&[Bug::Impatient, Bug::BadSnapshot]);
    let mut patient = Toy::with(&[Bug::Impatient, Bug::BadSnapshot]);
    patient.timeout = Span::secs(300);
    let plan = short_plan(vec![fault(5, 1, Action::DiskStall)]);
    let faults = vec![fault(98, 2, Action::Wipe), fault(100, 0, Action::Crash)];
    let other = Plan { calm_at: Span::secs(500), ..short_plan(faults) };
    let mut both = other.clone();
    both.faults.insert(0, Fault { lasts: Span::secs(400), ..fault(5, 1, Action::DiskStall) });
    for (after, verdict) in
        [(patient, Verdict::NotFixed), (Toy::with(&[Bug::BadSnapshot]), Verdict::Inconclusive)]
    {
        let recorded = [other.clone(), both.clone()].into_iter();
        let seeds = Seeds { recorded, fresh: std::iter::empty() };
        let seen = verify(Some(&before), &after, &plan, None, 500, seeds).unwrap();
        assert_eq!(seen.verdict, verdict);
    }
}

#[test]
fn a_bug_is_not_fixed_by_removing_the_property_that_it_breaks() {
    let with = |bugs, property| crate::origin::reworded(Toy::with(bugs), [property, "stale"]);
    let before = with(&[Bug::OldLease], "reads");
    let mut plans = (0..).map(|seed| plan(seed, []));
    let failing = plans.find(|it| before.run(it).unwrap().failure.is_some()).unwrap();
    let plan = shrink(&before, &failing).unwrap().plan;
    for (property, verdict) in [("reads", Verdict::Fixed), ("writes", Verdict::Inconclusive)] {
        let seen = verify(Some(&before), &with(&[], property), &plan, None, 500, fresh(Vec::new()));
        assert_eq!(seen.unwrap().verdict, verdict);
    }
}

#[test]
fn the_verdict_does_not_depend_on_the_number_of_jobs() {
    let before = Toy::with(&[Bug::Impatient]);
    let plan = short_plan(vec![fault(5, 1, Action::DiskStall)]);
    let stall = Fault { lasts: Span::secs(400), ..fault(5, 1, Action::DiskStall) };
    let long_stall = Plan { calm_at: Span::secs(500), ..short_plan(vec![stall]) };
    let mut seeds = vec![short_plan(Vec::new()); 150];
    seeds[70] = long_stall;
    for (bugs, verdict, count) in
        [(&[Bug::Impatient][..], Verdict::NotFixed, 96), (&[], Verdict::Fixed, 150)]
    {
        for jobs in [1, 64] {
            let mut after = Toy::with(bugs);
            (after.timeout, after.jobs) = (Span::secs(300), jobs);
            let seen = compare_with_seeds(Some(&before), &after, &plan, seeds.clone());
            assert_eq!((seen.verdict, seen.seeds), (verdict, count), "{jobs}");
        }
    }
}

/// A build whose node makes so many `calls` after a probe, and loses a write if it dies in a `window` of one.
struct Counting {
    toy: Toy,
    calls: u32,
    window: Option<u32>,
}

impl Oracle for Counting {
    fn catalog(&self) -> &Catalog {
        self.toy.catalog()
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        let mut counts =
            plan.faults.iter().filter_map(|fault| Some(fault.on.as_ref()?.after_calls));
        let died_after = counts.find(|&count| count < self.calls);
        let mut run = self.toy.run(plan)?;
        run.trace_hash.0 = died_after.map_or(0, |count| u64::from(count) + 1);
        run.failure = (died_after.is_some() && died_after == self.window)
            .then(|| Violation::new("durability", "lost", "a write is lost").into());
        Ok(run)
    }
}

#[test]
fn a_window_that_moves_by_any_number_of_calls_is_no_fix() {
    let on = Some(Trigger { probe: "checkpoint".into(), after_calls: 400, ..Trigger::default() });
    let plan = short_plan(vec![Fault { on, ..fault(5, 1, Action::Crash) }]);
    let before = Counting { toy: Toy::with(&[]), calls: 500, window: Some(400) };
    for (calls, window, verdict) in [
        (1_500, Some(1_400), Verdict::NotFixed),
        (5_000, Some(4_999), Verdict::NotFixed),
        (500, Some(0), Verdict::NotFixed),
        (1_500, None, Verdict::Fixed),
        // No allowance is enough to try all of these.
        (1 << 30, None, Verdict::Inconclusive),
    ] {
        let after = Counting { toy: Toy::with(&[]), calls, window };
        let seen = verify(Some(&before), &after, &plan, None, 500, fresh(Vec::new())).unwrap();
        assert_eq!(seen.verdict, verdict, "{window:?} of {calls}");
    }
}
