//! From failing seeds to a verified fix.

use crate::support::*;

fn common_finding(t: &Case) -> Value {
    let hunt = t.reprise(1, format!("hunt {} --seeds=0..100 -j2", t.build(Build::Common)));
    assert_eq!(hunt["findings"].list().len(), 1);
    hunt["findings"][0].clone()
}

#[test]
fn a_rare_bug_beside_a_common_one_gets_its_own_finding_and_minimal_plan() {
    isolated(|t| {
        let [clean, common, two] = [Build::Clean, Build::Common, Build::Two].map(|it| t.build(it));
        let hunt = t.reprise(1, format!("hunt {two} --seeds=0..5000 -j2"));
        let (mut ids, mut members) = (BTreeMap::new(), Vec::new());
        for found in hunt["findings"].list() {
            assert!(ids.insert(found["property"].text(), found["id"].text()).is_none());
            let seeds = failing(t, &format!("--finding={}", found["id"]), "state");
            for subject in seeds.iter().take(10).map(String::as_str).chain([found["plan"].text()]) {
                let run = t.reprise(1, format!("replay {subject} {two}"));
                assert_eq!(run["violation"]["property"], found["property"]);
            }
            t.reprise(0, format!("replay {} {clean}", found["plan"]));
            assert_minimal(t, &found["plan"], &two);
            members.extend(seeds);
        }
        assert_eq!(Vec::from_iter(ids.keys().copied()), ["ownership", "unique"]);
        members.sort_by_key(|seed| seed.parse::<u64>().unwrap());
        assert_eq!(members, failing(t, "", "state"));

        let again = t.reprise(1, format!("hunt {common} --seeds=9000..9300 -j2"));
        assert_eq!(again["findings"].each("id"), [ids["unique"]]);
        assert_eq!(again["findings"].each("label"), ["known"]);
        let fixed = t.reprise(0, format!("hunt {clean} --seeds=0..50 -j2"));
        for (later, mended) in [(again, &["ownership"][..]), (fixed, &["ownership", "unique"])] {
            let passing = later["earlier_findings"]
                .list()
                .iter()
                .filter(|it| it["label"] == "not_reproduced");
            let mended = BTreeSet::from_iter(mended.iter().map(|it| ids[it]));
            assert_eq!(BTreeSet::from_iter(passing.map(|it| it["id"].text())), mended);
        }
    });
}

#[test]
fn verify_tells_a_fix_from_an_edit_that_only_spoils_the_plan() {
    isolated(|t| {
        let (found, clean) = (common_finding(t), t.build(Build::Clean));
        let (id, plan) = (found["id"].text(), found["plan"].text());
        t.reprise(0, format!("replay {plan} {}", t.build(Build::HalfFixed)));
        for subject in [id.into(), format!("{plan} --before={}", t.build_path(Build::Common))] {
            for build in [Build::Common, Build::HalfFixed, Build::Clean] {
                let (status, verdict) =
                    if build == Build::Clean { (0, "fixed") } else { (1, "not_fixed") };
                let answer = t.reprise(status, format!("verify {subject} {} -j2", t.build(build)));
                assert_same(&answer, &json!({"verdict": verdict, "fixed": status == 0}));
                assert_fields(&answer, "runs:count");
            }
        }
        t.reprise(0, format!("verify {id} {clean} --save=kept.json -j2"));
        t.reprise(1, format!("replay kept.json {}", t.build(Build::Common)));
        t.file("harmless.json", with(&read_json(plan), &json!({"faults": []})));
        let answer = t.reprise(3, format!("verify harmless.json {clean} -j2"));
        assert_same(&answer, &json!({"verdict": "inconclusive", "fixed": false}));
        for mistake in ["static", "thread_local", "hasher", "panic"] {
            t.file("p.toml", format!("settings.{mistake} = 1"));
            let hunt = t.reprise(1, format!("hunt {clean} --profile=p.toml --seeds=0..4 -j2"));
            t.reprise(1, format!("verify {} {clean} -j2", hunt["findings"][0]["id"]));
        }
    });
}

#[test]
fn an_explanation_cites_true_events_and_its_page_loads_nothing() {
    isolated(|t| {
        let id = &common_finding(t)["id"];
        let report = &t.reprise(1, format!("explain {id} --html=page.html -j2"))["report"];
        assert_eq!(report["faults"].each("kind"), ["power_loss"]);
        assert!(report.to_string().contains("No ticket is handed out twice."));
        let run = t.reprise(1, format!("replay {id} --trace=trace"));
        let (trace, steps) = (read_events("trace"), report["steps"].list());
        for evidence in run["violation"]["events"].list() {
            assert!(steps.iter().any(|step| &step["event"] == evidence), "{evidence} is left out");
        }
        for step in steps {
            let event = trace.iter().find(|event| event["number"] == step["event"]).unwrap();
            assert_eq!(step["at"], event["at"]);
        }
        let loads = regex::Regex::new(r#"<(?:script|link|img|iframe)[^>]*(?:src|href)=["'](.{5})"#);
        assert!(loads.unwrap().captures_iter(&read("page.html")).all(|it| &it[1] == "data:"));
    });
}

#[test]
fn an_isolated_guided_search_repeats_and_its_failures_are_ordinary_plans() {
    isolated(|t| {
        let (clean, buggy) = (t.build(Build::Clean), t.build(Build::HalfFixed));
        let passed = t.reprise(0, format!("hunt {clean} --guided --seeds=0..4 -j2"));
        assert!(passed["seeds_checked"] == 4 && passed["guided_runs"].count() > 0);
        let words = format!("hunt {buggy} --guided --isolated --seeds=0..12 -j1");
        let [one, again] = [(); 2].map(|()| t.reprise(1, &words));
        assert_eq!(one["guided_runs"], again["guided_runs"]);
        let failures = failing(t, one["campaign"].text(), "state");
        assert_eq!(failing(t, again["campaign"].text(), "state"), failures);
        for id in failures.iter().take(4) {
            t.file("plan.json", t.reprise(0, format!("plan {id} {buggy}")));
            let [as_plan, as_id] =
                ["plan.json", id].map(|it| t.reprise(1, format!("replay {it} {buggy}")));
            assert_eq!(as_plan, as_id);
            t.reprise(0, format!("replay plan.json {clean}"));
        }
        assert_minimal(t, &one["findings"][0]["plan"], &buggy);
        for (mistake, kind) in
            [("hasher", "nondeterminism"), ("static", "nondeterminism"), ("segfault", "crash")]
        {
            t.file("p.toml", format!("settings.{mistake} = 1"));
            let hunt =
                t.reprise(1, format!("hunt {clean} --guided --profile=p.toml --seeds=0..3 -j2"));
            // A kill may fall within the handler that is about to crash, and that run proves nothing.
            let is_same_crash_after_death = |found: &serde_json::Value| {
                mistake == "segfault"
                    && found["symptom"] == "a dead process's code ended the run"
                    && found["summary"].text().contains("a bad memory access at src/mistakes.rs")
            };
            let mut findings = hunt["findings"].as_array().unwrap().clone();
            findings.retain(|found| !is_same_crash_after_death(found));
            let has_its_kind = findings.iter().all(|found| found["kind"] == kind);
            assert!(has_its_kind && !findings.is_empty(), "{mistake}: {findings:#?}");
        }
    });
}

#[test]
fn zoo_finds_a_planted_bug_and_not_a_harmless_patch() {
    isolated(|t| {
        let (found, bug) = (common_finding(t), read(t.patch(Build::Common)));
        let header = "Breaks: unique\nArea: disk\nSummary: Planted.\nRate when planted: unknown\n\n\
                      diff --git a/src/node.rs b/src/node.rs\n";
        fs::create_dir("zoo").unwrap();
        for (name, patch) in
            [("harmless", &bug.replace("Ok(())", "(disk.sync(), 0).0")), ("real", &bug)]
        {
            t.file(&format!("zoo/{name}.patch"), format!("{header}{patch}"));
            fs::copy(found["plan"].text(), format!("zoo/{name}.plan.json")).unwrap();
        }
        let zoo = |status, words| {
            let words = format!("zoo --dir=$PWD/zoo -j2 {words}");
            t.start_reprise(&t.inside("tickets"), words).answer(status)
        };
        let bugs = &zoo(1, "--blind --seeds=200")["bugs"];
        assert_same(&bugs[0], &json!({"name": "harmless", "found": false}));
        assert_same(&bugs[1], &json!({"name": "real", "found": true}));
        assert_fields(&bugs[1], "cpu_seconds:real faults_after:count");
        assert_eq!(zoo(1, "--guided --only=real")["bugs"][0]["found"], true);
        zoo(0, "--check --only=real");
        zoo(1, "--check --only=harmless");
        zoo(2, "--only=missing");
    });
}
