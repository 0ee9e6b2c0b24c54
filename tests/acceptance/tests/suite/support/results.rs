//! Comparing campaigns and runs with each other.

use super::*;

/// All of a campaign that must not depend on how it was run. Each finding must replay.
pub fn results(t: &Case, campaign: &str, state: &str) -> Value {
    let report = t.reprise(0, format!("report {campaign} --state={state}"));
    for found in report["findings"].list() {
        read(found["plan"].text());
        t.reprise(1, format!("replay {} --state={state}", found["id"]));
    }
    let findings = findings_of(&report);
    let mut results = json!({ "findings": findings, "failing": failing(t, campaign, state) });
    for field in ["seeds_checked", "seeds_failed", "stats", "coverage"] {
        results[field] = report[field].clone();
    }
    results
}

/// What two hunts of the same seeds must agree on about their findings.
pub fn findings_of(report: &Value) -> Value {
    let outline = |found: &Value| json!([found["property"], found["seeds"], found["shrunk"]]);
    let mut findings = Vec::from_iter(report["findings"].list().iter().map(outline));
    findings.sort_by_key(Value::to_string);
    findings.into()
}

pub fn failing(t: &Case, campaign: &str, state: &str) -> Vec<String> {
    let seeds = t.reprise(0, format!("seeds {campaign} --state={state}"));
    seeds["failing"].list().iter().map(|seed| seed.text().into()).collect()
}

/// The results of a local hunt that meets no faults.
pub fn undisturbed(t: &Case, words: &str) -> Value {
    let hunt = t.reprise(1, format!("hunt {words} --jobs=2 --state=undisturbed"));
    results(t, hunt["campaign"].text(), "undisturbed")
}

#[track_caller]
pub fn assert_same(got: &Value, wanted: &Value) {
    for (field, value) in wanted.as_object().unwrap() {
        let [got, wanted] = [&got[field], value].map(Value::to_string);
        assert!(got == wanted, "`{field}` is {got:.600}, not {wanted:.600}");
    }
}

/// A guided hunt does not repeat run for run, so its results are only checked against each other.
pub fn assert_guided_results_agree(t: &Case, results: &Value, state: &str) {
    let (failing, findings) = (results["failing"].list(), results["findings"].list());
    let distinct = failing.iter().map(Json::text).collect::<BTreeSet<_>>().len() as u64;
    let in_findings = findings.iter().map(|it| it[1].count()).sum();
    assert_eq!([distinct, results["seeds_failed"].count(), in_findings], [failing.len() as u64; 3]);
    assert!(findings.iter().all(|it| it[2] == true), "a finding was not shrunk");
    for failure in fastrand::Rng::with_seed(1).choose_multiple(failing, 20) {
        t.reprise(1, format!("replay {failure} {} --state={state}", t.build(Build::HalfFixed)));
    }
}

/// All that a replay gives: its answer, its exit status and a digest of its trace file.
pub fn fingerprint(t: &Case, prefix: &str, words: &str) -> Value {
    let trace = t.directory.join(format!("{}.trace", fastrand::u64(..))).display().to_string();
    let (status, answer) =
        t.start_reprise(prefix, format!("replay {words} --trace={trace}")).outcome();
    assert!(status < 2, "{prefix:.80} replay {words}: {answer}");
    let digest = t.run(format!("sha256sum <{trace}"));
    fs::remove_file(trace).unwrap();
    with(&answer, &json!({ "status": status, "file": digest }))
}

/// Each is a way in which another machine might differ.
const ELSEWHERE: [&str; 8] = [
    "-i",
    "TZ=Asia/Kathmandu LC_ALL=tr_TR.UTF-8 HOME=/ RUST_LOG=trace RUST_BACKTRACE=full \
     MALLOC_PERTURB_=85 PADDING=$(printf %0100000d 0)",
    "setarch -R taskset -c $(cut -d' ' -f39 /proc/$$/stat)",
    "prlimit --stack=1048576",
    "--block-signal",
    "--ignore-signal",
    "REPRISE_EMULATOR='qemu-x86_64 -cpu qemu64'",
    "REPRISE_EMULATOR='qemu-x86_64 -cpu Haswell-v4'",
];

/// Replays here and in all those ways. Paths in `words` must be absolute.
pub fn assert_same_everywhere(t: &Case, words: &str) -> Value {
    let here = fingerprint(t, "", words);
    together(ELSEWHERE.iter().enumerate(), |(number, place)| {
        let words = format!("{words} --state=\"$PWD/state {number}\"");
        assert_eq!(fingerprint(t, &format!("-C / {place}"), &words), here, "with {place}");
    });
    here
}

/// The plan passes without any one of its faults.
pub fn assert_minimal(t: &Case, plan: &Value, build: &str) {
    let plan = read_json(plan.text());
    for nth in 0..plan["faults"].list().len() {
        let mut less = plan.clone();
        less["faults"].as_array_mut().unwrap().remove(nth);
        t.reprise(0, format!("replay {} {build}", t.file("less.json", less)));
    }
}

pub const HUNT_FIELDS: &str = "campaign:string build_id:string seeds_checked:count \
    seeds_failed:count cpu_seconds:real slowest_run_ms:real findings:list";

/// `fields` lists each as `name:type`.
#[track_caller]
pub fn assert_fields(answer: &Value, fields: &str) {
    for (name, wanted) in fields.split(' ').map(|field| field.split_once(':').unwrap()) {
        let kind = match &answer[name] {
            Value::String(_) => "string",
            Value::Number(number) if number.is_u64() => "count",
            Value::Number(_) => "real",
            Value::Bool(_) => "flag",
            Value::Array(_) => "list",
            Value::Object(_) => "object",
            Value::Null => "missing",
        };
        assert_eq!(kind, wanted, "the field `{name}`");
    }
}
