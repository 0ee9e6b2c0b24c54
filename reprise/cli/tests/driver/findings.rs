//! Findings, within a campaign and from build to build.

use crate::workdir::{Workdir, list, number, text};
use serde_json::Value;
use std::collections::BTreeSet;

#[test]
fn the_first_finding_comes_with_a_shrunk_plan_that_needs_the_bug() {
    let workdir = Workdir::new();
    let hunt = workdir.json(1, "hunt --build BUGGY --seeds 0..1000000000 --first --jobs 2");
    let [finding] = list(&hunt["findings"]) else { panic!("{hunt:#}") };
    assert_eq!((text(&finding["kind"]), text(&finding["property"])), ("violation", "fresh_reads"));
    assert!(finding["shrunk"] == true && finding["replayed"] == true, "{finding:#}");

    let faults = |words: String| list(&workdir.json(0, &words)["faults"]).len();
    let (seed, plan) = (text(&finding["example_seed"]), text(&finding["plan"]));
    assert_eq!(finding["faults_before"], faults(format!("plan {seed} --build BUGGY")));
    assert_eq!(finding["faults_after"], faults(format!("plan {plan} --build BUGGY")));
    workdir.json(1, &format!("replay {plan} --build BUGGY"));
    workdir.json(0, &format!("replay {plan} --build CLEAN"));

    // On two cores any early seed may be the first to fail, and a few need a third fault.
    let alone = Workdir::new().json(1, "hunt --build BUGGY --seeds 0..1000000000 --first --jobs 1");
    assert!(number(&alone["findings"][0]["faults_after"]) <= 2);
}

#[test]
fn every_failing_seed_belongs_to_one_finding() {
    let workdir = Workdir::new();
    workdir.profile("bugs.toml", &["bug_no_resend", "bug_late_copy"]);
    let hunt = workdir.json(1, "hunt --build CLEAN --profile bugs.toml --seeds 0..500 --jobs 2");
    assert!(list(&hunt["findings"]).len() >= 2, "{hunt:#}");

    let mut members = Vec::new();
    for finding in list(&hunt["findings"]) {
        let seeds = workdir.json(0, &format!("seeds hunt-1 --finding {}", text(&finding["id"])));
        assert_eq!(finding["seeds"], list(&seeds["failing"]).len());
        let [symptom] = list(&finding["symptoms"]) else { panic!("{finding:#}") };
        assert_eq!((&symptom["seeds"], &symptom["plan"]), (&finding["seeds"], &finding["plan"]));
        assert!(list(&seeds["failing"]).contains(&finding["example_seed"]));
        members.extend_from_slice(list(&seeds["failing"]));
    }
    members.sort_by_key(|seed| text(seed).parse::<u64>().unwrap());
    assert_eq!(members, list(&workdir.json(0, "seeds hunt-1")["failing"]));
}

#[test]
fn a_finding_is_new_then_known_then_gone() {
    let workdir = Workdir::new();
    let only = |findings: &Value| match list(findings) {
        [finding] => (finding["id"].clone(), text(&finding["label"]).to_owned()),
        _ => panic!("{findings:#}"),
    };
    let hunt = "hunt --build BUGGY --seeds 0..1000000 --first --jobs 1";
    let (id, label) = only(&workdir.json(1, hunt)["findings"]);
    assert_eq!(label, "new");

    let other_seeds = "hunt --build BUGGY --seeds 1000000..2000000 --first --jobs 1";
    assert_eq!(only(&workdir.json(1, other_seeds)["findings"]), (id.clone(), "known".into()));

    let fixed = workdir.json(0, "hunt --build CLEAN --seeds 0..10 --jobs 1");
    assert_eq!(only(&fixed["earlier_findings"]), (id.clone(), "not_reproduced".into()));
    assert_eq!(only(&workdir.json(0, "findings")["findings"]), (id.clone(), "known".into()));
    workdir.json(0, &format!("verify {} --build CLEAN -j2", text(&id)));
    assert_eq!(only(&workdir.json(0, "findings")["findings"]), (id, "gone".into()));
}

#[test]
fn a_finding_keeps_its_id_on_a_build_that_has_its_bug_and_both_its_ids_resolve() {
    let workdir = Workdir::new();
    workdir.profile("bug.toml", &["bug_no_resend"]);
    let hunt = "hunt --profile bug.toml --properties liveness --seeds 0..300 -j1 --first";
    let first = workdir.json(1, &format!("{hunt} --build BUGGY"))["findings"][0].take();
    let second = workdir.json(1, &format!("{hunt} --build CLEAN"))["findings"][0].take();
    assert_eq!((&second["id"], text(&second["label"])), (&first["id"], "known"));

    // It went by another ID until the recheck had recognised it.
    let alias = text(&second["aliases"][0]);
    assert_eq!(workdir.json(1, &format!("replay {alias}"))["build_id"], second["build_id"]);
    workdir.json(0, &format!("seeds hunt-2 --finding {alias}"));
}

#[test]
fn another_bug_with_a_known_symptom_is_new() {
    let workdir = Workdir::new();
    let first =
        workdir.json(1, "hunt --build BUGGY --seeds 0..1000000 --first -j1")["findings"][0].take();
    workdir.profile("bug.toml", &["bug_unsynced_directory"]);
    let hunt = workdir.json(1, "hunt --build CLEAN --profile bug.toml --seeds 0..100 -j2");
    let alike =
        list(&hunt["findings"]).iter().find(|it| it["symptom"] == first["symptom"]).unwrap();
    assert!(alike["label"] == "new" && alike["id"] != first["id"], "{hunt:#}");
    assert_eq!(hunt["earlier_findings"][0]["label"], "not_reproduced");

    // Ignoring the finding that has gone must not silence the new one.
    let again = "hunt --build CLEAN --profile bug.toml --properties fresh_reads --seeds 0..100 -j2";
    workdir.json(1, &format!("{again} --no-shrink --ignore {}", text(&first["id"])));
}

#[test]
fn failures_that_outlive_a_fix_become_a_new_finding_though_no_seed_hits_it() {
    let workdir = Workdir::new();
    workdir.profile("bug.toml", &["bug_unsynced_directory"]);
    let hunt = "hunt --profile bug.toml --properties fresh_reads -j1";
    let failing = |build: &str| {
        let survey =
            format!("{hunt} --build {build} --seeds 0..200 --no-shrink --state {build}.state");
        workdir.json(1, &survey);
        let seeds = workdir.json(0, &format!("seeds --state {build}.state"));
        BTreeSet::from_iter(
            list(&seeds["failing"]).iter().map(|it| text(it).parse::<u64>().unwrap()),
        )
    };
    // The hunt starts at a seed that needs the late copy, so that bug is the finding's example.
    let without_late_copy = failing("CLEAN");
    let start = *failing("BUGGY").difference(&without_late_copy).next().unwrap();
    let both = workdir.json(1, &format!("{hunt} --build BUGGY --seeds {start}..200"));
    let [finding] = list(&both["findings"]) else { panic!("{both:#}") };

    // A hunt under another profile lists them too. The first finding is not gone while they fail.
    workdir.json(1, &format!("{hunt} --build BUGGY --seeds {start}..200 --state other"));
    let elsewhere = workdir.json(1, "hunt --build CLEAN --seeds 0..1 -j1 --state other");
    assert_eq!(elsewhere["rechecks"][0]["label"], "not_reproduced");
    workdir.json(1, &format!("replay {} --state other", text(&elsewhere["findings"][0]["id"])));

    let after = workdir.json(1, &format!("{hunt} --build CLEAN --seeds {start}..{}", start + 1));
    let ([new], [recheck]) = (list(&after["findings"]), list(&after["rechecks"])) else {
        panic!("{after:#}")
    };
    assert_eq!((&recheck["id"], text(&recheck["label"])), (&finding["id"], "not_reproduced"));
    let sample = list(&finding["sample"]).iter().take(32).map(|it| text(it).parse().unwrap());
    let sample = BTreeSet::from_iter(sample);
    assert_eq!(recheck["rerun"], sample.len());
    assert_eq!(recheck["remaining"][0]["failures"], (&sample & &without_late_copy).len());
    assert_eq!(recheck["remaining"][0]["finding"], new["id"]);
    assert!(new["label"] == "new" && new["seeds"] == 0 && new["shrunk"] == true, "{new:#}");
    workdir.json(1, &format!("replay {}", text(&new["id"])));
}

#[test]
fn an_ignored_finding_is_counted_and_listed_but_ends_no_search() {
    let workdir = Workdir::new();
    workdir.profile("bugs.toml", &["bug_no_resend", "bug_late_copy"]);
    let hunt = "hunt --build CLEAN --profile bugs.toml --first -j1 --seeds 0..";
    let common = workdir.json(1, &format!("{hunt}100000"))["findings"][0].take();
    let (id, seed) = (text(&common["id"]), text(&common["example_seed"]).parse::<u64>().unwrap());

    let past = workdir.json(1, &format!("{hunt}100000 --ignore {id}"));
    let [other, ignored] = list(&past["findings"]) else { panic!("{past:#}") };
    assert!(other["ignored"] == false && other["shrunk"] == true, "{other:#}");
    assert!(ignored["ignored"] == true && ignored["id"] == id && number(&ignored["seeds"]) > 0);
    assert_eq!(past["seeds_ignored"], ignored["seeds"]);
    for finding in [other, ignored] {
        let replay = workdir.json(1, &format!("replay {} --build CLEAN", text(&finding["plan"])));
        assert_eq!(replay["violation"]["symptom"], finding["symptom"]);
    }

    // The other finding would fail this hunt, although its seeds do not meet that bug.
    let both = format!("{id},{}", text(&other["id"]));
    workdir.json(1, &format!("{hunt}{} --ignore {id}", seed + 1));
    let nothing_else = workdir.json(0, &format!("{hunt}{} --ignore {both}", seed + 1));
    assert_eq!(nothing_else["seeds_failed"], 1);
}

#[test]
fn a_run_goes_on_past_a_violation_that_its_clients_saw_and_that_is_not_reported() {
    let workdir = Workdir::new();
    let hunt = workdir.json(1, "hunt --build BUGGY --seeds 0..1000000 --first --no-shrink -j1");
    let replay = format!("replay {} --build BUGGY", text(&hunt["findings"][0]["example_seed"]));
    let stopped = workdir.json(1, &replay);
    let whole = workdir.json(0, &format!("{replay} --properties liveness"));
    assert!(number(&whole["events"]) > number(&stopped["events"]), "{whole:#}");
}

#[test]
fn a_build_that_serves_nobody_has_not_fixed_a_finding_whose_plan_leaves_out_liveness() {
    let workdir = Workdir::new();
    let hunt = "hunt --build BUGGY --properties fresh_reads --seeds 0..1000000 --first -j1";
    let finding = workdir.json(1, hunt)["findings"][0].take();
    let verified = workdir.json(1, &format!("verify {} --build STUCK -j2", text(&finding["id"])));
    assert_eq!(verified["violation"]["property"], "liveness");
    let later = workdir.json(1, "hunt --build STUCK --seeds 0..1 --no-shrink -j1");
    assert_eq!(later["rechecks"][0]["label"], "not_reproduced");
}

#[test]
fn ignoring_a_nondeterminism_shows_the_violation_that_its_runs_also_have() {
    let workdir = Workdir::new();
    workdir.profile("it.toml", &["leak_heap_address"]);
    let hunt = "hunt --build BUGGY --profile it.toml --seeds 0..40 --no-shrink -j2";
    let first = workdir.json(1, hunt);
    let [leak] = list(&first["findings"]) else { panic!("{first:#}") };
    let past = workdir.json(1, &format!("{hunt} --ignore {}", text(&leak["id"])));
    assert_eq!(past["findings"][0]["property"], "fresh_reads");
    assert!(workdir.run("findings").text(0).contains("(not shrunk)"));
}

#[test]
fn a_finding_that_no_seed_hit_is_not_gone_while_its_plan_fails() {
    let workdir = Workdir::new();
    workdir.profile("bug.toml", &["bug_no_resend"]);
    // That build has a bug of its own too, which breaks another property.
    let hunt = "hunt --build BUGGY --profile bug.toml --properties liveness --seeds 0..1000000";
    workdir.json(1, &format!("{hunt} --first --jobs 1"));
    // Running a hunt again must not make it pass.
    for _ in 0..2 {
        let later = workdir.json(1, "hunt --build CLEAN --seeds 0..10 --jobs 1");
        assert_eq!(later["findings"][0]["label"], "known");
    }
}

#[test]
fn nondeterminism_that_needs_a_different_run_before_it_is_replayed_and_is_not_called_fixed_or_gone()
{
    let workdir = Workdir::new();
    workdir.profile("it.toml", &["leak_cached_luck"]);
    let hunt = workdir.json(1, "hunt --build CLEAN --profile it.toml --seeds 0..6 -j1");
    let id = text(&hunt["findings"][0]["id"]);
    for command in
        ["replay", "explain --no-probability", "verify --build BUGGY --variations 0 --seeds 0"]
    {
        let violation = &workdir.json(1, &format!("{command} {id}"))["violation"];
        assert!(text(&violation["symptom"]).ends_with("leak_cached_luck::FIRST"), "{command}");
    }
    workdir.run("hunt --build BUGGY --seeds 0..1 -j1 --no-shrink");
    let findings = workdir.json(0, "findings");
    let finding = list(&findings["findings"]).iter().find(|finding| finding["id"] == id);
    assert_ne!(finding.unwrap()["label"], "gone");
}

#[test]
fn crashes_and_nondeterminism_are_findings_of_their_own_kinds() {
    let defects = [
        ("die_by_abort", "crash"),
        ("die_by_standstill", "hang"),
        ("leak_heap_address", "nondeterminism"),
    ];
    for (defect, kind) in defects {
        let workdir = Workdir::new();
        workdir.profile("it.toml", &[defect]);
        let hunt =
            workdir.json(1, "hunt --build CLEAN --profile it.toml --seeds 0..2 -j2 --no-shrink");
        let finding = &hunt["findings"][0];
        assert_eq!((text(&finding["kind"]), &finding["shrunk"]), (kind, &false.into()));
        let replay = workdir.json(1, &format!("replay {}", text(&finding["id"])));
        assert_eq!(replay["violation"]["kind"], kind);
    }
}
