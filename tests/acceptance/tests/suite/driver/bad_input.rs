//! Bad input gets an error and exit status 2: never a crash, a hang, a finding or a pass.

use crate::support::*;

/// A command that gets bad input must answer within two minutes.
fn attempt(t: &Case, words: &str) -> (i32, Value) {
    let process = t.start_reprise("", words);
    process.wait_within(120);
    process.outcome()
}

#[track_caller]
fn assert_refused(t: &Case, words: &str, naming: &str) {
    let (status, answer) = attempt(t, words);
    assert_eq!(status, 2, "{words}");
    assert!(answer["error"].text().contains(naming), "{words}: {answer} lacks {naming}");
}

#[test]
fn a_command_that_cannot_do_its_job_exits_with_2() {
    isolated(|t| {
        let clean = t.build(Build::Clean);
        t.file("text", "not a program");
        fs::create_dir("folder").unwrap();
        let with_a_build = "hunt --seeds=5..2, hunt --seeds=5..5, hunt --seeds=7, \
            hunt --seeds=-1..4, hunt --seeds=0..18446744073709551617, hunt --jobs=0, \
            hunt --budget=-1, hunt --budget=nan, hunt --seconds=-1, hunt --seconds=nan, \
            hunt --nonsense, hunt --profile=missing, hunt --profile=folder, hunt --detach, \
            hunt --farm=nonsense, hunt --blind --guided, hunt --properties=nonsense, \
            replay 18446744073709551616, replay 0x, replay F-123456, replay missing.json, \
            replay folder, replay text, replay 1 --node=n9, replay 1 --from=soon, \
            replay 1 --trace=/dev/full, replay 1 --trace=folder, shrink missing.json, \
            verify missing.json, verify 7, explain F-123456, hunt --seeds=0..1 --state=text";
        with_a_build.split(", ").for_each(|it| assert_refused(t, &format!("{it} {clean}"), ""));
        let without = "nonsense, hunt, build, seeds hunt-99, report hunt-99, hunt --resume, \
            hunt --build=abcdef, hunt --build=./text, hunt --build=/bin/true, \
            hunt --build=/bin/cat, hunt --build=./folder, hunt --system=missing, zoo, \
            init /proc/nowhere, farm up --listen=nonsense, farm work, \
            farm serve --database=/proc/nowhere";
        without.split(", ").for_each(|words| assert_refused(t, words, ""));
        for limit in ["budget=1e300", "budget=inf", "seconds=1e19", "seconds=18446744073709551615"]
        {
            let (status, hunt) = attempt(t, &format!("hunt {clean} --seeds=0..5 -j1 --{limit}"));
            assert!(status == 2 || hunt["seeds_checked"] == 5, "{limit}");
        }
    });
}

const BAD_PROFILES: &str = r#"durration = "1s"; duration = "soon"; duration = "-1s"; duration = 5
    only_faults = ["meteor"]; workload.clients = 0; workload.keys = 0; workload.keys = [9, 2]
    workload.mix = { fly = 1 }; faults.crash.percent = 101; faults.crash.every = "0s"
    faults.loss.per_million = 1000001; faults.meteor.percent = 1; settings.unheard_of = 1
    settings.panic = 2; guided.fresh_percent = 101; guided.signals = ["omens"]
    buggify.sites.nowhere = 0; aim.role_percent = -1"#;

/// These may be refused or obeyed. The system is correct, so none may blame it.
const ODD_PROFILES: &str = r#"duration = "0s"; duration = "1us"; calm = "0s"; workload.rate = 0
    workload.key_skew = 0; workload.key_skew = 1000; workload.mix_spread = 0
    workload.omit_percent = 100; workload.mix = { take = 0 }; bursts.rate = 0; bursts.lasts = "0s"
    spells.rate = 0; aim.episode_gap = "0s"; faults.crash.lasts = "0s"
    faults.crash.lasts = "18000000000000s"; duration = "18000000000000s"
    faults.crash.every = "1us"; workload.value_bytes_min = 5000; workload.clients = 4000000000
    workload.keys = 4294967295; bursts.count = 4000000000; aim.patterns = 4000000000
    settings.network_latency_us = 0; settings.sync_latency_us = 0; settings.skew_bound_ms = 0"#;

#[test]
fn a_bad_profile_is_refused_by_its_field_and_an_odd_one_blames_no_correct_system() {
    isolated(|t| {
        let hunt = format!("hunt {} --seeds=0..6 -j1 --profile=p.toml", t.build(Build::Clean));
        for line in BAD_PROFILES.split([';', '\n']) {
            let path = line.split_once(" =").unwrap().0.trim();
            let field = if path.contains("meteor") { "meteor" } else { path };
            t.file("p.toml", line);
            assert_refused(t, &hunt, field.rsplit('.').next().unwrap());
        }
        for line in ODD_PROFILES.split([';', '\n']) {
            t.file("p.toml", line);
            let (status, answer) = attempt(t, &hunt);
            assert_ne!(status, 1, "{line}: {}", answer["findings"]);
        }
    });
}

/// One of each kind of fault, written from the documentation.
fn actions() -> Value {
    let pick = json!({"per_million": 500000, "to": {"nodes": [1]}});
    json!([
        "crash", "power_loss", "pause", "suspend", "freeze", "terminate",
        {"partition": {"one_way": true}},
        {"loss": pick}, {"corrupt": pick}, {"duplicate": pick}, {"clog": pick},
        {"reorder": {"pick": pick, "by": "1s"}}, "swizzle", "break_connections", "disk_stall",
        {"disk_slow": {"by": "300ms"}}, "job_stall", "sync_failure", "disk_full", "bit_rot",
        "misdirected_write", "wipe", {"rollback": {"by": "1s"}}, {"clock_offset": {"micros": 1000}},
        {"clock_drift": {"per_million": 1000}}, {"clock_break": {"micros": 900000}},
    ])
}

/// The JSON pointer of each number and string.
fn leaves(value: &Value, path: String) -> Vec<String> {
    match value {
        Value::Object(all) => {
            all.iter().flat_map(|(k, v)| leaves(v, format!("{path}/{k}"))).collect()
        }
        Value::Array(all) => {
            (0..).zip(all).flat_map(|(k, v)| leaves(v, format!("{path}/{k}"))).collect()
        }
        _ => vec![path],
    }
}

#[test]
fn an_edited_plan_runs_or_is_refused_with_each_number_at_and_beyond_its_limits() {
    isolated(|t| {
        let clean = t.build(Build::Clean);
        let mut plan = t.reprise(0, format!("plan 3 {clean}"));
        plan["workload"]["bursts"].as_array_mut().unwrap().truncate(1);
        let fault = json!({"at": "2s", "lasts": "3s", "target": {"nodes": [0]}, "do": "crash"});
        let replay = format!("replay plan.json {clean}");
        for (wrong, naming) in [
            (json!({"target": {"nodes": [3]}}), "3"),
            (json!({"target": {"role": "king"}}), "king"),
            (json!({"do": "meteor"}), "meteor"),
            (json!({"last": "1s"}), "last"),
            (json!({"at": 2}), "at"),
            (json!({"on": {"probe": "nowhere"}}), "nowhere"),
            (json!({"target": "prober"}), "probe"),
            (json!({"do": {"buggify": {"site": "nowhere", "per_million": 1}}}), "nowhere"),
            (json!({"do": {"loss": {"per_million": 1, "kind": "fax"}}}), "fax"),
        ] {
            t.file("plan.json", with(&plan, &json!({"faults": [with(&fault, &wrong)]})));
            assert_refused(t, &replay, naming);
        }
        for text in ["", "{", "[]", "{}", &"[".repeat(100_000)] {
            t.file("plan.json", text);
            assert_refused(t, &replay, "");
        }

        let on = json!({"probe": "boot.recovered", "after_calls": 2, "delay": "1ms"});
        let mut faults = vec![fault.clone(), with(&fault, &json!({"on": on, "salt": 1}))];
        faults.extend(actions().list().iter().map(|action| with(&fault, &json!({"do": action}))));
        plan["faults"] = faults.into();
        t.file("plan.json", &plan);
        t.reprise(0, &replay);
        let is_repeat = |path: &String| match path.split('/').collect::<Vec<_>>()[..] {
            ["", "faults", nth, field, ..] => nth.parse::<u8>().unwrap() > 4 && field != "do",
            _ => false,
        };
        let paths: Vec<_> =
            leaves(&plan, "".into()).into_iter().filter(|it| !is_repeat(it)).collect();
        together(0..4, |share| {
            let file = format!("plan{share}.json");
            paths
                .iter()
                .skip(share)
                .step_by(4)
                .for_each(|path| try_extremes(t, &plan, path, &file));
        });
    });
}

fn try_extremes(t: &Case, plan: &Value, path: &str, file: &str) {
    let mut extremes = match plan.pointer(path).unwrap().as_str() {
        Some(text) if !text.starts_with(char::is_numeric) => return,
        Some(_) => {
            vec![json!("0s"), json!(format!("{}us", u64::MAX)), json!(format!("{}us", i64::MAX))]
        }
        None => vec![json!(0), json!(u32::MAX), json!(i64::MAX), json!(i64::MIN), json!(u64::MAX)],
    };
    let limits = regex::Regex::new(r"use (\S+) to (\S+)$").unwrap();
    let mut tried = BTreeSet::new();
    while let Some(extreme) = extremes.pop() {
        if !tried.insert(extreme.to_string()) {
            continue;
        }
        let mut edited = plan.clone();
        *edited.pointer_mut(path).unwrap() = extreme.clone();
        let words = format!("replay {} {}", t.file(file, edited), t.build(Build::Clean));
        let (_, answer) = attempt(t, &words);
        // At the highest rate, the system's list of tickets really does outgrow the memory limit.
        let violation = &answer["violation"];
        let is_fair = path == "/workload/rate" && violation["property"] == "memory";
        assert!(is_fair || violation.is_null(), "{path} = {extreme}: {violation}");
        // If the error names the limits, try those too.
        if let Some(found) = limits.captures(answer["error"].as_str().unwrap_or_default()) {
            let edges = found.extract::<2>().1;
            extremes.extend(edges.map(|it| serde_json::from_str(it).unwrap_or(json!(it))));
        }
    }
}
