//! Neither shrinking, hardening nor `verify` takes one bug for another.

use crate::declared::examine;
use crate::toy::{Bug, Toy, fault, fresh, plan};
use reprise_driver::runner::Run;
use reprise_driver::triage::{
    Difference, FailureType, KnownBug, Likeness, Oracle, Seeds, ShrunkFailure, TriageError,
    Verdict, Verification, analyse, harden, shrink, verify,
};
use reprise_plan::{Action, Catalog, Chance, Failure, FailureKind, Plan, Seed, Span, Violation};
use xxhash_rust::xxh3::xxh3_64;

/// A correct toy, but for the failures that a function gives it.
struct Scripted<F>(Toy, F);

fn failing(how: impl Fn(&Plan) -> Option<Failure> + Sync) -> impl Oracle {
    Scripted(Toy::with(&[]), how)
}

impl<F: Fn(&Plan) -> Option<Failure> + Sync> Oracle for Scripted<F> {
    fn catalog(&self) -> &Catalog {
        self.0.catalog()
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        let (run, failure) = (self.0.run(plan)?, self.1(plan));
        let is_crash = failure.as_ref().is_some_and(|it| it.kind == FailureKind::Crash);
        Ok(Run { failure, outcome: run.outcome.filter(|_| !is_crash), ..run })
    }
}

fn violation(symptom: &str, summary: &str) -> Failure {
    Violation::new("fresh", symptom, summary).into()
}

fn crash(property: &str, symptom: &str) -> Failure {
    Failure { kind: FailureKind::Crash, ..Violation::new(property, symptom, "").into() }
}

fn stale() -> Failure {
    violation("stale", "a cached reply was sent")
}

/// Failures that differ from [`stale`] in one way each.
fn others() -> [Failure; 2] {
    [violation("made up", "a cached reply was sent"), violation("stale", "the index is corrupt")]
}

fn short(luck: u64, actions: &[Action]) -> Plan {
    let faults = actions.iter().map(|action| fault(5, 1, action.clone())).collect();
    let mut plan = Plan { faults, calm_at: Span::secs(20), ..plan(luck, []) };
    plan.workload.bursts.clear();
    plan
}

fn has(plan: &Plan, action: Action) -> bool {
    plan.faults.iter().any(|fault| fault.action == action)
}

fn one_in(count: u64, plan: &Plan) -> bool {
    xxh3_64(&plan.luck.0.to_le_bytes()).is_multiple_of(count)
}

fn compare(old: &dyn Oracle, new: &dyn Oracle, seeds: Vec<Plan>) -> Verification {
    let plan = short(1, &[Action::Crash]);
    verify(Some(old), new, &plan, None, 500, fresh(seeds)).unwrap()
}

#[test]
fn the_failures_of_a_common_bug_do_not_prove_a_rare_one_fixed() {
    for rare in others() {
        let old = failing(|plan| Some(if plan.luck == Seed(1) { rare.clone() } else { stale() }));
        let seen = compare(&old, &failing(|_| None), Vec::new());
        assert_eq!((seen.verdict, seen.before.unwrap().failed), (Verdict::Inconclusive, 0));
    }
}

#[test]
fn nothing_is_proven_of_a_plan_that_the_old_build_passes() {
    let old = failing(|plan| (plan.luck != Seed(1)).then(stale));
    assert_eq!(compare(&old, &failing(|_| None), Vec::new()).verdict, Verdict::Inconclusive);
}

#[test]
fn failures_that_nothing_tells_from_the_bug_are_never_set_aside() {
    let old = failing(|plan| (has(plan, Action::Crash) || has(plan, Action::BitRot)).then(stale));
    let new = failing(|plan| has(plan, Action::BitRot).then(stale));
    let seeds = (0..20).map(|luck| short(luck, &[Action::BitRot])).collect();
    assert_eq!(compare(&old, &new, seeds).verdict, Verdict::Inconclusive);
}

#[test]
fn a_recorded_failure_is_not_excused_for_missing_a_probe_of_the_plans_fault() {
    let old = failing(|_| Some(stale()));
    let crash = vec![fault(5, 0, Action::Crash), fault(5, 1, Action::Crash)];
    let faults = [crash, vec![fault(5, 2, Action::Crash)]].concat();
    let (plan, recorded) = (Plan { faults, ..short(1, &[]) }, short(2, &[Action::BitRot]));
    for (is_partial, verdict) in [(true, Verdict::Inconclusive), (false, Verdict::Fixed)] {
        let new = failing(|plan| (is_partial && has(plan, Action::BitRot)).then(stale));
        let seeds = Seeds { recorded: [recorded.clone()].into_iter(), fresh: std::iter::empty() };
        let seen = verify(Some(&old), &new, &plan, None, 500, seeds).unwrap();
        assert_eq!(seen.verdict, verdict);
        assert_eq!(seen.counterexample.map(|it| it.plan), is_partial.then(|| recorded.clone()));
    }
}

#[test]
fn a_recorded_failure_is_not_excused_for_its_words() {
    let [_, reworded] = others();
    let rot = |plan: &Plan| has(plan, Action::BitRot).then(|| reworded.clone());
    let old = failing(|plan| has(plan, Action::Crash).then(stale).or(rot(plan)));
    for (is_partial, verdict) in [(true, Verdict::Inconclusive), (false, Verdict::Fixed)] {
        let new = failing(|plan| rot(plan).filter(|_| is_partial));
        let recorded = [short(2, &[Action::BitRot])].into_iter();
        let seeds = Seeds { recorded, fresh: std::iter::empty() };
        let seen = verify(Some(&old), &new, &short(1, &[Action::Crash]), None, 500, seeds);
        assert_eq!(seen.unwrap().verdict, verdict);
    }
}

/// A build whose runs say that they have made these checks.
struct Checks<O>(O, Option<&'static [&'static str]>);

impl<O: Oracle> Oracle for Checks<O> {
    fn catalog(&self) -> &Catalog {
        self.0.catalog()
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        let mut run = self.0.run(plan)?;
        let checks = self.1.map(|names| names.iter().map(|&it| it.into()).collect());
        run.outcome.as_mut().unwrap().checks = checks;
        Ok(run)
    }
}

#[test]
fn a_check_that_runs_no_longer_make_proves_no_fix() {
    let buggy = failing(|plan| has(plan, Action::Crash).then(stale));
    let old = Checks(buggy, Some(&["fresh", "fresh: strictly", "fresher"]));
    for (checks, verdict) in [
        (Some(&["fresh: strictly"][..]), Verdict::Inconclusive),
        (Some(&["fresh", "fresh: loosely"]), Verdict::Inconclusive),
        (Some(&["fresh", "fresh: strictly"]), Verdict::Fixed),
        (Some(&["fresh", "fresh: { strictly }"]), Verdict::Fixed),
        (None, Verdict::Fixed),
    ] {
        let new = Checks(failing(|_| None), checks);
        assert_eq!(compare(&old, &new, Vec::new()).verdict, verdict, "{checks:?}");
    }
}

#[test]
fn a_failure_among_the_seeds_is_set_aside_only_if_the_old_build_has_it() {
    let seeds = || (0..20).map(|luck| short(luck, &[Action::BitRot])).collect();
    for other in others().into_iter().chain([crash("panic", "bad page")]) {
        let rot = |plan: &Plan| has(plan, Action::BitRot).then(|| other.clone());
        let (without, new) = (failing(|plan| has(plan, Action::Crash).then(stale)), failing(rot));
        assert_eq!(compare(&without, &new, seeds()).verdict, Verdict::NotFixed, "{other:?}");

        // With other luck, the old build passes the very seeds that the new one fails.
        let rot = |plan: &Plan| rot(plan).filter(|_| plan.luck.0 >= 20 && one_in(2, plan));
        let with = failing(|plan| has(plan, Action::Crash).then(stale).or(rot(plan)));
        let seen = compare(&with, &new, seeds());
        assert_eq!((seen.verdict, seen.others.len()), (Verdict::Fixed, 1), "{other:?}");
    }
}

#[test]
fn hardening_does_not_move_to_a_bug_that_fails_more_often() {
    for other in others() {
        let plan = short(1, &[Action::Crash]);
        let oracle = failing(|it| match it.faults == plan.faults {
            true => (it.luck == plan.luck).then(stale),
            false => Some(other.clone()),
        });
        let hardened = harden(&oracle, &plan).unwrap();
        assert_eq!(oracle.run(&hardened.plan).unwrap().failure, Some(stale()));
    }
}

#[test]
fn one_memory_bug_is_not_shrunk_into_another() {
    let oracle = failing(|plan| {
        Some(crash("memory", if has(plan, Action::Crash) { "in load_index" } else { "in grow" }))
    });
    let shrunk = shrink(&oracle, &short(1, &[Action::Crash, Action::BitRot])).unwrap();
    assert_eq!((&*shrunk.failure.symptom, shrunk.plan.faults.len()), ("in load_index", 1));
}

#[test]
fn the_bug_in_question_is_the_one_on_record_however_the_old_build_fails() {
    let (old, new, plan) =
        (failing(|_| Some(stale())), failing(|_| None), short(1, &[Action::Crash]));
    let verdict = |known| {
        verify(Some(&old), &new, &plan, Some(&known), 500, fresh(Vec::new())).unwrap().verdict
    };
    assert_eq!(verdict(stale()), Verdict::Fixed);
    assert_eq!(others().map(verdict), [Verdict::Inconclusive; 2]);
}

#[test]
fn a_panic_that_was_recorded_without_its_site_is_any_in_its_function() {
    let [bare, one, other] = ["", ", site 00000a", ", site 00000b"]
        .map(|site| crash("panic", &format!("bad page in open (src/log.rs){site}")));
    assert_eq!([&one, &other].map(|it| Difference::between(&bare, it)), [None, None]);
    assert_eq!(Difference::between(&one, &other), Some(Difference::Symptom));
}

#[test]
fn a_spin_that_was_recorded_without_its_function_is_any_in_its_handler() {
    let places = ["", " in scan (src/log.rs)", " in scan (src/log.rs), site 00000a"];
    let spin = |handler: &str, place: &str| Failure {
        kind: FailureKind::Hang,
        ..crash("spin", &format!("node handler of {handler} ran on without returning{place}"))
    };
    for (older, newer) in [(0, 1), (0, 2), (1, 2)].map(|(a, b)| (places[a], places[b])) {
        let between = |one, other| Difference::between(&one, &other);
        assert_eq!(between(spin("boot", older), spin("boot", newer)), None);
        assert_eq!(between(spin("boot", newer), spin("boot", older)), Some(Difference::Symptom));
        assert_eq!(between(spin("boot", older), spin("tick", newer)), Some(Difference::Symptom));
    }
}

#[test]
fn no_fault_that_the_profile_forbids_is_put_in() {
    let is_fatal = |plan: &Plan| has(plan, Action::Crash) || has(plan, Action::Pause);
    let old = failing(|plan| (is_fatal(plan) || has(plan, Action::DiskStall)).then(stale));
    let mut plan = short(1, &[Action::DiskStall]);
    assert!(is_fatal(&shrink(&old, &plan).unwrap().plan));

    plan.forbidden_faults = Plan::PLAIN_FAULTS.into();
    assert!(!is_fatal(&shrink(&old, &plan).unwrap().plan));
    let new = failing(|plan| is_fatal(plan).then(stale));
    let seen = verify(Some(&old), &new, &plan, None, 500, fresh(Vec::new())).unwrap();
    assert_eq!(seen.verdict, Verdict::Fixed);
}

#[test]
fn a_declared_bug_is_known_by_its_plans_faults_and_by_the_probes_that_it_names() {
    let oracle = failing(|plan| (!plan.faults.is_empty()).then(stale));
    let paused = short(1, &[Action::Pause]);
    let hits = oracle.run(&paused).unwrap().outcome.unwrap().probe_hits;
    let missed = &oracle.catalog().probes[hits.iter().position(|&it| it == 0).unwrap()].name;
    let is_taken_for_it = |plan: &Plan, probes: &[String]| {
        let bug = KnownBug::declared(&paused, Some(&stale()), probes);
        matches!(examine(&oracle, &bug, plan), Likeness::Excused(_))
    };
    assert!(is_taken_for_it(&paused, &[]));
    assert!(!is_taken_for_it(&short(1, &[Action::Crash]), &[]));
    assert!(!is_taken_for_it(&paused, std::slice::from_ref(missed)));
}

/// Learns the bug that a pause leads to, and says whether a crash's failure is taken for it.
fn is_a_crash_taken_for_a_pause(oracle: &dyn Oracle) -> bool {
    let failing = |action: Action| {
        let mut plans = (0..).map(|luck| short(luck, std::slice::from_ref(&action)));
        plans.find(|plan| oracle.run(plan).unwrap().failure.is_some()).unwrap()
    };
    // The shrinker is kept from making a crash of the pause.
    let paused = Plan { forbidden_faults: Plan::PLAIN_FAULTS.into(), ..failing(Action::Pause) };
    let mut known = analyse(oracle, &paused).unwrap();
    known.plan.forbidden_faults.clear();
    let bug = KnownBug::learn(oracle, &known).unwrap();
    matches!(examine(oracle, &bug, &failing(Action::Crash)), Likeness::Excused(_))
}

#[test]
fn another_kind_of_fault_has_no_receipt_even_if_it_fails_under_the_same_lucks() {
    let with = |crash_fails: fn(&Plan) -> bool| {
        is_a_crash_taken_for_a_pause(&failing(move |plan| {
            let by_pause = has(plan, Action::Pause) && one_in(3, plan);
            (by_pause || has(plan, Action::Crash) && crash_fails(plan)).then(stale)
        }))
    };
    assert!(!with(|plan| one_in(3, plan)));
    assert!(!with(|_| true) && !with(|plan| one_in(2, plan)));
}

#[test]
fn a_verification_that_is_stopped_never_says_fixed() {
    let old = failing(|plan| has(plan, Action::Crash).then(stale));
    let seeds = || (0..100).map(|luck| short(luck, &[])).collect();
    let verdicts = [0, 10, 300, 550, 100_000].map(|runs| {
        let mut new = Toy::with(&[]);
        new.runs_left = runs.into();
        compare(&old, &new, seeds()).verdict
    });
    assert_eq!(verdicts[..4], [Verdict::Inconclusive; 4]);
    assert_eq!(verdicts[4], Verdict::Fixed);
}

#[test]
fn a_bug_with_the_same_wording_and_the_same_kind_of_fault_is_told_by_its_probes() {
    let crashes = |nodes: &[u8]| {
        let faults = nodes.iter().map(|&node| fault(5, node, Action::Crash)).collect();
        Plan { faults, ..short(1, &[]) }
    };
    // The known bug is in the failover from node 0. The other needs any two crashes.
    let leader = crashes(&[0]).faults.remove(0).target;
    let oracle = failing(|plan| {
        (plan.faults.iter().any(|it| it.target == leader) || plan.faults.len() > 1).then(stale)
    });
    let bug = KnownBug::learn(&oracle, &analyse(&oracle, &crashes(&[0])).unwrap()).unwrap();
    let examine = |nodes| examine(&oracle, &bug, &crashes(nodes));
    assert!(matches!(examine(&[0]), Likeness::Excused(_)));
    assert!(matches!(examine(&[1, 2]), Likeness::Other(_, why) if why.contains("failover")));
}

/// A build in which a `buggify!` site forces a failover, as a crash of node 0 does.
struct Buggified<O>(O);

impl<O: Oracle> Oracle for Buggified<O> {
    fn catalog(&self) -> &Catalog {
        self.0.catalog()
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        let mut crashing = plan.clone();
        let sites =
            crashing.faults.iter_mut().filter(|it| matches!(it.action, Action::Buggify { .. }));
        sites.for_each(|it| it.action = Action::Crash);
        Ok(Run { failure: self.0.run(plan)?.failure, ..self.0.run(&crashing)? })
    }
}

/// Compares a failure that needs only a `buggify!` site with one that needs a crash, and has its probes.
fn likeness_under_buggify() -> Likeness {
    let site = Action::Buggify { site: "step_down".into(), per_million: Chance(1_000_000) };
    let with = |action| Plan { faults: vec![fault(5, 0, action)], ..short(1, &[]) };
    let known = with(Action::Crash);
    let oracle = Buggified(failing(|plan| {
        let mut on_leader = plan.faults.iter().filter(|it| it.target == known.faults[0].target);
        (on_leader.any(|it| it.action == Action::Crash) || has(plan, site.clone())).then(stale)
    }));
    let bug = KnownBug::learn(&oracle, &analyse(&oracle, &known).unwrap()).unwrap();
    examine(&oracle, &bug, &with(site.clone()))
}

#[test]
fn a_failure_that_buggify_leads_to_the_same_probes_has_no_receipt() {
    assert!(
        matches!(likeness_under_buggify(), Likeness::Other(_, why) if why.contains("no restart"))
    );
}

/// Whether the bug that `known` shows, with all its faults, is taken to be that of `other`.
fn is_taken_for(oracle: &dyn Oracle, known: Plan, other: &Plan) -> bool {
    let shrunk = analyse(oracle, &known).unwrap();
    let bug = KnownBug::learn(oracle, &ShrunkFailure { plan: known, ..shrunk }).unwrap();
    match examine(oracle, &bug, other) {
        Likeness::Excused(_) => true,
        Likeness::Other(..) => false,
        likeness => panic!("{likeness:?}"),
    }
}

#[test]
fn a_plain_fault_that_only_gave_the_timing_is_shrunk_away_and_no_need_of_the_bug() {
    let oracle = failing(|plan| has(plan, Action::PowerLoss).then(stale));
    let known = short(1, &[Action::Pause, Action::PowerLoss]);
    let shrunk = analyse(&oracle, &known).unwrap().plan;
    assert!(is_taken_for(&oracle, shrunk, &short(2, &[Action::PowerLoss])));
}

#[test]
fn a_failure_that_misses_just_one_of_the_bugs_probes_has_no_receipt() {
    let oracle = failing(|plan| (!plan.faults.is_empty()).then(stale));
    let crash = Plan { faults: vec![fault(5, 0, Action::Crash)], ..short(1, &[]) };
    let with = |probes: &[&str]| {
        let probes = Vec::from_iter(probes.iter().map(|&name| name.into()));
        examine(&oracle, &KnownBug::declared(&crash, None, &probes), &crash)
    };
    assert!(matches!(with(&["failover", "rejoined"]), Likeness::Excused(_)));
    for third in ["snapshot", "a probe that an edit has removed"] {
        assert!(matches!(with(&["failover", "rejoined", third]), Likeness::Other(..)));
    }
}

#[test]
fn words_alone_give_a_violation_no_receipt_but_a_crash_is_known_by_its_place() {
    let plan = short(1, &[]);
    let with = |failure: Failure| {
        let bug = KnownBug::declared(&plan, Some(&failure), &[]);
        examine(&failing(|_| Some(failure.clone())), &bug, &plan)
    };
    assert!(matches!(with(stale()), Likeness::Undecided));
    assert!(matches!(with(crash("memory", "it holds too much")), Likeness::Undecided));
    assert!(matches!(with(crash("panic", "index in boot")), Likeness::Excused(_)));
}

/// One failover in three reaches `old_lease`, and each reaches two probes of the outage.
#[test]
fn the_probes_of_an_outage_do_not_outvote_the_bugs_own() {
    let toy = Toy::with(&[Bug::OldLease]);
    let failover = |luck| Plan { faults: vec![fault(5, 0, Action::Crash)], ..short(luck, &[]) };
    let with = |fails| (1..).map(failover).find(|it| toy.failure(it).is_some() == fails).unwrap();
    let (known, other) = (with(true), with(false));
    let oracle =
        failing(|plan| (toy.culprit(plan) == Some(Bug::OldLease) || *plan == other).then(stale));
    assert!(is_taken_for(&oracle, known.clone(), &known));
    assert!(!is_taken_for(&oracle, known, &other));
}

#[test]
fn a_run_with_no_verdict_is_the_bases_unless_the_change_fails_otherwise_near_its_plan() {
    let hard = Failure::from(Violation::new(Violation::UNSUPPORTED, "too hard", ""));
    let plan = short(1, &[]);
    let base = failing(|it| (*it != plan && one_in(4, it)).then(|| hard.clone()));
    for (besides, is_inherited) in
        [(None, true), (Some(stale()), false), (Some(hard.clone()), false)]
    {
        let head =
            failing(|it| (*it == plan || one_in(5, it)).then(|| hard.clone()).or(besides.clone()));
        let change = reprise_driver::triage::Change { base: &base, head: &head };
        let lucks =
            change.try_other_lucks(std::slice::from_ref(&plan), &FailureType::of(&hard)).unwrap();
        assert_eq!(lucks.is_as_on_base && lucks.failures.is_empty(), is_inherited);
    }
}
