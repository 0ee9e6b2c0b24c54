use crate::toy::{Bug, Toy, fault, plan, wipe_then_crash};
use reprise_plan::{Action, Plan, Seed, Span};
use reprise_triage::{
    Cause, Class, Finding, FindingId, Groups, Marks, Oracle, Sample, Signature, Variations, examine,
};

/// A few seeds have what the rarer bugs need.
fn expand(seed: u64) -> Plan {
    match seed % 500 {
        499 => wipe_then_crash(seed),
        498 => plan(
            seed,
            [fault(1, 1, Action::Rollback { by: Span::secs(1) }), fault(2, 0, Action::Crash)],
        ),
        1..20 => plan(seed, [fault(30, 1, Action::MisdirectedWrite)]),
        _ => plan(seed, []),
    }
}

fn hunt(
    toy: &Toy,
    seeds: u64,
    spare_shrinks: usize,
    known: Vec<(FindingId, Cause)>,
) -> Vec<Finding> {
    let mut groups = Groups::new(known);
    for seed in 0..seeds {
        if let Some(signature) = Signature::of(toy.catalog(), &toy.run(&expand(seed)).unwrap()) {
            groups.add(Seed(seed), signature);
        }
    }
    let mut shrinks = 0..spare_shrinks;
    while let Some(seed) = groups.next_to_shrink(shrinks.next().is_some()) {
        groups.add_sample(seed, examine(toy, &expand(seed.0)).unwrap());
    }
    groups.findings(seeds)
}

#[test]
fn a_rare_bug_gets_its_own_finding_in_a_flood_with_the_same_symptom() {
    is_told_from_the_flood(Bug::BadSnapshot);
}

#[test]
fn so_does_one_that_also_passes_the_same_probes_but_fails_in_other_words() {
    is_told_from_the_flood(Bug::Twin);
}

fn is_told_from_the_flood(rare: Bug) {
    let toy = Toy::with(&[Bug::OldLease, rare]);
    let findings = hunt(&toy, 3_000, 20, Vec::new());
    let bug = |seed: &Seed| toy.culprit(&expand(seed.0)).unwrap();
    let examples: Vec<_> = findings.iter().map(|finding| bug(&finding.example_seed)).collect();
    assert_eq!(examples, [Bug::OldLease, rare]);
    for (finding, example) in findings.iter().zip(examples) {
        assert!(finding.seeds.iter().all(|seed| bug(seed) == example));
    }
    let failing = (0..3_000).filter(|&seed| toy.failure(&expand(seed)).is_some()).count();
    assert_eq!(findings.iter().map(|finding| finding.seeds.len()).sum::<usize>(), failing);
}

#[test]
fn one_bug_reached_by_crashes_pauses_and_partitions_is_one_finding() {
    assert_eq!(hunt(&Toy::with(&[Bug::OldLease]), 400, 30, Vec::new()).len(), 1);
}

#[test]
fn two_symptoms_of_one_bug_are_one_finding_and_another_bug_stays_apart() {
    let findings = hunt(&Toy::with(&[Bug::OldLease, Bug::TwoFaced]), 400, 0, Vec::new());
    let symptoms: Vec<_> = findings.iter().map(|finding| finding.cause.classes.len()).collect();
    assert_eq!(symptoms, [1, 2]);
}

#[test]
fn symptoms_once_joined_are_joined_in_later_campaigns_without_shrinking() {
    let toy = Toy::with(&[Bug::TwoFaced]);
    let earlier = hunt(&toy, 20, 0, Vec::new()).remove(0);
    let mut groups = Groups::new(vec![(earlier.id.clone(), earlier.cause)]);
    for &seed in &earlier.seeds {
        let run = toy.run(&expand(seed.0)).unwrap();
        groups.add(seed, Signature::of(toy.catalog(), &run).unwrap());
    }
    let later: Vec<_> = groups.findings(20).into_iter().map(|it| (it.id, it.seeds)).collect();
    assert_eq!(later, [(earlier.id, earlier.seeds)]);
}

#[test]
fn a_finding_keeps_its_name_in_a_later_build_where_its_neighbour_is_fixed() {
    let earlier = hunt(&Toy::with(&[Bug::OldLease, Bug::BadSnapshot]), 3_000, 20, Vec::new());
    let known = earlier.iter().map(|finding| (finding.id.clone(), finding.cause.clone())).collect();
    let mut edited = Toy::with(&[Bug::BadSnapshot]);
    edited.edit = 1;
    let later = hunt(&edited, 1_000, 5, known);
    let names: Vec<_> = later.iter().map(|finding| (&finding.id, finding.known)).collect();
    assert_eq!(names, [(&earlier[1].id, true)]);
}

#[test]
fn seeds_form_a_finding_before_any_is_shrunk_and_shrinking_keeps_its_name() {
    let (toy, plan) = (Toy::with(&[Bug::Stuck]), plan(1, [fault(9, 1, Action::DiskFull)]));
    let mut groups = Groups::new(Vec::new());
    groups.add(Seed(1), Signature::of(toy.catalog(), &toy.run(&plan).unwrap()).unwrap());
    let unshrunk = groups.findings(1).remove(0);
    assert_eq!((&unshrunk.seeds[..], &unshrunk.sample), (&[Seed(1)][..], &None));

    assert_eq!(groups.next_to_shrink(false), Some(Seed(1)));
    assert_eq!(groups.next_to_shrink(true), None);
    groups.add_sample(Seed(1), examine(&toy, &plan).unwrap());
    assert_eq!(groups.findings(1)[0].id, unshrunk.id);
}

#[test]
fn marks_survive_being_stored_as_text() {
    let toy = Toy::with(&[Bug::BadSnapshot]);
    let marks = Signature::of(toy.catalog(), &toy.run(&wipe_then_crash(1)).unwrap()).unwrap().marks;
    assert_ne!(marks, Marks::default());
    assert_eq!(marks.to_string().parse(), Ok(marks));
    assert!("12345".parse::<Marks>().is_err());
}

#[test]
fn a_bug_whose_variations_wake_a_flood_is_not_taken_for_it() {
    let toy = &Toy::with(&[Bug::OldLease, Bug::TwoFaced]);
    let mut groups = Groups::new(Vec::new());
    let signature = |seed| Signature::of(toy.catalog(), &toy.run(&expand(seed)).unwrap());
    (0..400).for_each(|seed| signature(seed).into_iter().for_each(|it| groups.add(Seed(seed), it)));
    let seeds_of = |bug| (0..400).filter(move |&seed| toy.culprit(&expand(seed)) == Some(bug));
    for seed in seeds_of(Bug::OldLease).take(3) {
        groups.add_sample(Seed(seed), examine(toy, &expand(seed)).unwrap());
    }
    let flood = groups.findings(400).remove(0);
    for seed in seeds_of(Bug::TwoFaced).take(6) {
        let mut sample = examine(toy, &expand(seed)).unwrap();
        sample.variations.failed.push((flood.class.clone(), sample.variations.tried));
        groups.add_sample(Seed(seed), sample);
    }
    assert_eq!(groups.findings(400)[0].seeds, flood.seeds);
}

#[test]
fn a_new_bug_with_a_known_symptom_in_other_words_is_new() {
    let earlier = hunt(&Toy::with(&[Bug::OldLease]), 20, 0, Vec::new()).remove(0);
    let known = vec![(earlier.id.clone(), earlier.cause)];
    let later = hunt(&Toy::with(&[Bug::Twin]), 500, 0, known).remove(0);
    assert_eq!(later.class, earlier.class);
    assert!(!later.known && later.id != earlier.id);
}

/// Other symptoms, each with how many of a plan's 300 variations show it.
type Turns<'a> = &'a [(&'a str, usize)];

/// The sizes of the findings among 10,000 seeds, given how many seeds have each symptom.
fn sizes(symptoms: &[(&str, u64, Turns<'_>)]) -> Vec<usize> {
    let toy = Toy::with(&[Bug::BadSnapshot]);
    let model = examine(&toy, &wipe_then_crash(1)).unwrap();
    let class = |name: &str| Class { symptom: name.into(), ..Class::of(&model.failure) };
    let (mut groups, mut first) = (Groups::new(Vec::new()), 0);
    for &(name, seeds, turns) in symptoms {
        for seed in first..first + seeds {
            groups.add(Seed(seed), Signature { class: class(name), marks: Marks::default() });
        }
        let failed = turns.iter().map(|&(other, count)| (class(other), count)).collect();
        let variations = Variations { tried: 300, failed, length_percent: 10 };
        let mut sample = Sample { variations, ..model.clone() };
        sample.failure.symptom = name.into();
        sample.cause.faults = ["crash".into()].into();
        groups.add_sample(Seed(first), sample);
        first += seeds;
    }
    groups.findings(10_000).iter().map(|finding| finding.seeds.len()).collect()
}

#[test]
fn a_floods_symptoms_turn_into_each_other_and_a_bug_that_only_wakes_it_stays_apart() {
    let sizes = sizes(&[
        ("early", 4_000, &[("late", 20)]),
        ("late", 1_000, &[("early", 20)]),
        ("another", 200, &[("early", 90), ("late", 70)]),
    ]);
    assert_eq!(sizes, [5_000, 200]);
}

#[test]
fn a_symptom_whose_plan_wakes_two_bugs_joins_the_likelier_and_leaves_them_apart() {
    let sizes =
        sizes(&[("one", 100, &[]), ("two", 80, &[]), ("rare", 5, &[("one", 8), ("two", 40)])]);
    assert_eq!(sizes, [100, 85]);
}

#[test]
fn a_symptom_that_shows_no_more_often_than_in_seeds_is_not_joined() {
    assert_eq!(sizes(&[("one", 500, &[]), ("two", 400, &[("one", 10)])]), [500, 400]);
}

#[test]
fn one_sample_of_another_bug_with_the_same_symptom_does_not_take_its_class_along() {
    let sizes = |turns_of_each: [usize; 3]| {
        let toy = Toy::with(&[Bug::BadSnapshot]);
        let model = examine(&toy, &wipe_then_crash(1)).unwrap();
        let class = |name: &str| Class { symptom: name.into(), ..Class::of(&model.failure) };
        let symptom = |seed| if seed < 50 { "shared" } else { "other" };
        let mut groups = Groups::new(Vec::new());
        for seed in 0..60 {
            groups.add(
                Seed(seed),
                Signature { class: class(symptom(seed)), marks: Marks::default() },
            );
        }
        for (seed, turns) in (0..).zip(turns_of_each).chain([(50, 0)]) {
            let failed = vec![(class("other"), turns)];
            let variations = Variations { tried: 300, failed, length_percent: 1 };
            let mut sample = Sample { variations, ..model.clone() };
            sample.failure.symptom = symptom(seed).into();
            sample.cause.faults = ["crash".into()].into();
            groups.add_sample(Seed(seed), sample);
        }
        Vec::from_iter(groups.findings(1_000).iter().map(|finding| finding.seeds.len()))
    };
    assert_eq!(sizes([0, 60, 0]), [50, 10]);
    assert_eq!(sizes([0, 40, 20]), [60]);
}
