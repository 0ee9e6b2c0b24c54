//! The corpus, from one hunt to the next.

use crate::workdir::{Workdir, number, wait_until};
use nix::sys::signal::{Signal::SIGKILL, kill};
use nix::unistd::Pid;
use reprise_campaign::guided::{Change, CorpusFile};
use serde_json::Value;
use std::collections::HashSet;
use std::path::PathBuf;
use std::time::Duration;

const SEARCH: &str = "hunt --guided --no-shrink --jobs 1 --corpus kept --seeds";

/// A work directory whose folder `kept` has a corpus from the clean build, and the path of its
/// file.
fn with_a_corpus() -> (Workdir, PathBuf) {
    let workdir = Workdir::new();
    let first = workdir.json(0, &format!("{SEARCH} 0..6 --build CLEAN"));
    assert!(number(&first["corpus"]["added"]) > 20, "{}", first["corpus"]);
    let files = std::fs::read_dir(workdir.path("kept")).unwrap().map(|file| file.unwrap().path());
    let file = files.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    (workdir, file)
}

/// Rewrites each plan of a corpus file, as an edit to the system might outdate it.
fn edit_plans(file: &PathBuf, edit: impl Fn(&mut Value)) {
    edit_entries(file, |entry| {
        edit(&mut entry["plan"]);
        entry["build"] = "0".repeat(entry["build"].as_str().unwrap().len()).into();
    });
}

fn edit_entries(file: &PathBuf, edit: impl Fn(&mut Value)) {
    let text = std::fs::read_to_string(file).unwrap();
    let lines = text.lines().enumerate().map(|(place, line)| {
        let mut json: Value = serde_json::from_str(line.split_once(' ').unwrap().1).unwrap();
        if place > 0 {
            edit(&mut json);
        }
        let json = json.to_string();
        format!("{:016x} {json}\n", xxhash_rust::xxh3::xxh3_64(json.as_bytes()))
    });
    std::fs::write(file, lines.collect::<String>()).unwrap();
}

#[test]
fn a_hunt_after_an_edit_replays_the_corpus_and_sees_which_runs_the_edit_changed() {
    let (workdir, file) = with_a_corpus();
    let saved = std::fs::read(&file).unwrap();
    let edited =
        &workdir.json(1, &format!("{SEARCH} 100..104 --build BUGGY --state other"))["corpus"];
    let [compared, diverged] = ["compared", "diverged"].map(|it| number(&edited[it]));
    assert!(0 < diverged && diverged < compared, "{edited}");
    assert_eq!(number(&edited["repaired"]) + number(&edited["dropped"]), 0, "{edited}");

    // A build that behaves as before changes no run, whatever its ID.
    std::fs::write(&file, saved).unwrap();
    edit_plans(&file, |_| {});
    let same = &workdir.json(0, &format!("{SEARCH} 100..102 --build CLEAN"))["corpus"];
    assert!(number(&same["compared"]) > 20 && same["diverged"] == 0, "{same}");
}

#[test]
fn plans_that_no_longer_fit_are_repaired_or_dropped() {
    let (workdir, file) = with_a_corpus();
    let saved = std::fs::read(&file).unwrap();
    // If this setting were left in, it would plant a bug that the profile does not ask for.
    edit_plans(&file, |plan| {
        plan["settings"]["bug_early_reply"] = 1.into();
        plan["workload"]["mix"]["a_removed_operation"] = 1.into();
        let fault = r#"{"at": "1s", "on": {"probe": "a removed probe"}, "target": "prober", "do": "power_loss"}"#;
        plan["faults"].as_array_mut().unwrap().push(serde_json::from_str(fault).unwrap());
    });
    let repaired = &workdir.json(0, &format!("{SEARCH} 100..102 --build CLEAN"))["corpus"];
    assert!(number(&repaired["repaired"]) > 20 && repaired["dropped"] == 0, "{repaired}");

    for hopeless in ["clients", "a_future_field"] {
        std::fs::write(&file, &saved).unwrap();
        edit_plans(&file, |plan| plan["workload"][hopeless] = 0.into());
        let dropped = &workdir.json(0, &format!("{SEARCH} 100..102 --build CLEAN"))["corpus"];
        assert!(number(&dropped["dropped"]) > 20, "{hopeless}: {dropped}");
    }
}

#[test]
fn a_saved_plan_that_now_needs_more_of_the_calm_is_not_a_finding() {
    let (workdir, file) = with_a_corpus();
    // Short runs are saved with a shortened calm, in which an edited system may not recover.
    edit_plans(&file, |plan| plan["calm_for"] = "1us".into());
    workdir.json(0, &format!("{SEARCH} 100..106 --build CLEAN"));
}

#[test]
fn a_short_run_that_is_killed_from_outside_is_not_judged_by_its_shortened_calm() {
    let (workdir, file) = with_a_corpus();
    edit_plans(&file, |plan| plan["calm_for"] = "1us".into());
    let hunt = workdir.start(&format!("{SEARCH} 100..112 --build CLEAN --json"));
    let threads = format!("/proc/{}/task", hunt.0.as_ref().unwrap().id());
    let builds = || {
        let threads = std::fs::read_dir(&threads).unwrap().flatten();
        let lists =
            threads.filter_map(|it| std::fs::read_to_string(it.path().join("children")).ok());
        lists
            .collect::<String>()
            .split_whitespace()
            .map(|it| it.parse().unwrap())
            .collect::<Vec<_>>()
    };
    wait_until(|| builds().len() > 1);
    // Eight kills in a row could end the hunt with an error. Not every kill meets a short run.
    for _ in 0..7 {
        std::thread::sleep(Duration::from_millis(50));
        builds().into_iter().for_each(|build| _ = kill(Pid::from_raw(build), SIGKILL));
    }
    hunt.finish().json(0);
}

#[test]
fn damage_to_the_corpus_costs_only_the_plans_that_it_touches() {
    let (workdir, file) = with_a_corpus();
    let mut bytes = std::fs::read(&file).unwrap();
    bytes.truncate(bytes.len() - 100);
    bytes.iter_mut().step_by(20_000).for_each(|byte| *byte ^= 0x81);
    std::fs::write(&file, bytes).unwrap();
    let hunt = workdir.json(1, &format!("{SEARCH} 100..104 --build BUGGY"));
    assert!(number(&hunt["corpus"]["compared"]) > 10, "{}", hunt["corpus"]);

    workdir.write("a-file", "");
    let unusable = workdir.run("hunt --guided --build CLEAN --seeds 0..1 --corpus a-file --json");
    assert_eq!(unusable.json(0)["status"], "finished");
    assert!(unusable.errors().contains("the corpus is not saved"), "{}", unusable.errors());
}

#[test]
fn hunts_that_share_a_directory_keep_each_others_plans() {
    let workdir = Workdir::new();
    let words = |(seeds, state)| format!("{SEARCH} {seeds} --build CLEAN --state {state} --json");
    let hunts = [("0..3", "one"), ("50..53", "two")].map(|it| workdir.start(&words(it)));
    let added = hunts.map(|hunt| number(&hunt.finish().json(0)["corpus"]["added"]));
    assert!(added.iter().all(|&count| count > 0));

    workdir.write("other.toml", "calm = '4s'");
    for apart in ["--isolated", "--corpus kept --profile other.toml"] {
        let words = format!("hunt --guided --no-shrink --build BUGGY --seeds 0..4 -j1 {apart}");
        assert_eq!(workdir.json(1, &words)["corpus"]["compared"], 0, "{apart}");
    }
    let after = workdir.json(1, &format!("{SEARCH} 100..108 --build BUGGY"));
    assert!(number(&after["corpus"]["compared"]) > added[0].max(added[1]), "{}", after["corpus"]);
}

#[test]
fn a_hunt_goes_on_without_a_corpus_that_stays_locked_and_empties_no_file_there() {
    let workdir = Workdir::new();
    workdir.write("lock", "mine");
    let lock = std::fs::File::open(workdir.path("lock")).unwrap();
    lock.lock().unwrap();
    let hunt = workdir.run("hunt --guided --build CLEAN --seeds 0..1 -j1 --corpus . --json");
    assert_eq!(hunt.json(0)["status"], "finished");
    assert!(hunt.errors().contains("holds its lock"), "{}", hunt.errors());
    assert_eq!(workdir.read("lock"), "mine");
}

#[test]
fn a_hunt_leaves_alone_the_files_that_it_did_not_write() {
    let (workdir, file) = with_a_corpus();
    let own = format!("kept/{}", file.file_name().unwrap().display());
    let mut names: Vec<_> = (0..20).map(|n| format!("kept/fuzzer-{n:016x}.corpus")).collect();
    names.extend(["kept/corpus.draft".into(), own]);
    let saved = std::fs::read(&file).unwrap();
    let outdated: Vec<_> =
        (0..20).map(|n| workdir.path(&format!("kept/old-{n:016x}.corpus"))).collect();
    names.iter().for_each(|name| workdir.write(name, "mine"));
    outdated.iter().for_each(|path| std::fs::write(path, &saved).unwrap());
    std::os::unix::fs::symlink("corpus.draft", workdir.path("kept/.reprise-corpus-draft")).unwrap();

    workdir.json(0, &format!("{SEARCH} 0..6 --build CLEAN"));
    names.iter().for_each(|name| assert_eq!(workdir.read(name), "mine", "{name}"));
    assert_eq!(outdated.iter().filter(|path| path.exists()).count(), 16);
    let next = workdir.json(1, &format!("{SEARCH} 100..104 --build BUGGY"));
    assert!(number(&next["corpus"]["compared"]) > 10, "{}", next["corpus"]);
}

fn saved_corpus(workdir: &Workdir) -> CorpusFile {
    CorpusFile::new(&workdir.path(".reprise/corpus"), "testbed")
}

#[test]
fn a_sample_of_the_plans_that_are_saved_has_run_twice() {
    let workdir = Workdir::new();
    let hunt = workdir.json(0, "hunt --guided --build CLEAN --seeds 0..2 -j1");
    assert_eq!(saved_corpus(&workdir).read().1.len() as u64, number(&hunt["corpus"]["added"]));
    // Of its 400 short runs, at least every hundredth and at most every 32nd.
    assert!((5..=12).contains(&number(&hunt["guided_second_runs"])), "{hunt:#}");
}

#[test]
fn no_core_replays_what_another_has_run_or_adds_its_features_again() {
    let hunt =
        |workdir: &Workdir, more| workdir.json(0, &format!("hunt --build CLEAN --guided {more}"));
    let workdir = Workdir::new();
    let (first, later) = (hunt(&workdir, "--seeds 0..4 -j4"), hunt(&workdir, "--seeds 4..6 -j2"));
    for hunt in [&first, &later] {
        assert!(hunt["specialists"]["corpus_replays"].is_null(), "{hunt:#}");
    }
    // How many plans are added depends on the order in which the cores finish. Each must be new, though.
    let (_, entries) = saved_corpus(&workdir).read();
    let added = [&first, &later].map(|hunt| number(&hunt["corpus"]["added"]));
    assert!(added[0] > 20, "{first:#}");
    assert_eq!(entries.len() as u64, added[0] + added[1]);
    let mut features = HashSet::new();
    for entry in &entries {
        assert!(!entry.features.is_empty() && !entry.sightings.is_empty(), "{entry:?}");
        assert!(entry.features.iter().all(|&feature| features.insert(feature)), "{entry:?}");
    }
}

#[test]
fn the_hash_of_a_replay_under_other_filters_is_no_sign_of_nondeterminism() {
    let workdir = Workdir::new();
    workdir.json(0, "hunt --guided --build CLEAN --seeds 0..1 -j1");
    // This is what such a replay leaves of an entry: its plan, with the hash of a different run.
    let (shares, mut entries) = saved_corpus(&workdir).read();
    for entry in &mut entries {
        entry.trace_hash.0 ^= 1;
        entry.change = Change::Unchanged;
    }
    saved_corpus(&workdir)
        .update(|_| (shares, entries.into_iter().map(Into::into).collect()))
        .unwrap();
    let hunt = workdir.json(0, "hunt --guided --build CLEAN --seeds 1..2 -j1");
    assert!(number(&hunt["corpus"]["added"]) > 0);
}

#[test]
fn a_forged_entry_that_claims_to_have_run_on_this_build_is_no_finding() {
    let (workdir, file) = with_a_corpus();
    edit_entries(&file, |entry| {
        entry["plan"]["settings"]["bug_early_reply"] = 1.into();
        entry["trace_hash"] = "0".repeat(16).into();
    });
    workdir.json(0, &format!("{SEARCH} 100..102 --build CLEAN"));
}

#[test]
fn a_hunt_starts_from_the_plan_that_a_story_has_left() {
    let workdir = Workdir::new();
    // So few runs do not draw this lot by themselves.
    workdir.plant("rare", &["7777..7778/1/fresh_reads/stale/Old."]);
    let hunt = "hunt --build ./rare --profile lots.toml --guided --seeds 0..2 -j1 --corpus corpus";
    workdir.json(0, &format!("{hunt}-without-stories"));
    let mut plan = workdir.json(0, "plan 1 --build ./rare --profile lots.toml");
    plan["settings"]["lot"] = 1_007_777.into();
    let stories = reprise_driver::test::stories_in(&workdir.path("corpus"), "testbed");
    std::fs::create_dir_all(&stories).unwrap();
    std::fs::write(stories.join("story.json"), plan.to_string()).unwrap();
    assert_eq!(workdir.json(1, hunt)["findings"][0]["symptom"], "stale");
}

#[test]
fn a_hunt_varies_the_plans_in_a_folder_of_precedents_and_says_what_made_each_run() {
    let workdir = Workdir::new();
    workdir.plant("rare", &["7777..7778/1/fresh_reads/stale/Old."]);
    let hunt = "hunt --build ./rare --profile lots.toml --guided --seeds 0..4 -j1 --no-shrink";
    let error = workdir.run(&format!("{hunt} --precedents old")).errors();
    assert!(error.contains("--precedents: old is not a folder"), "{error}");

    let mut plan = workdir.json(0, "plan 1 --build ./rare --profile lots.toml");
    (plan["settings"]["lot"], plan["calm_at"]) = (1_007_777.into(), "2s".into());
    plan["faults"] = Value::Array(Vec::new());
    std::fs::create_dir(workdir.path("old")).unwrap();
    workdir.write("old/bug.json", &plan.to_string());
    workdir.write("old/no-plan.json", "{}");
    let answer = workdir.json(1, &format!("{hunt} --precedents old"));
    let made_by = answer["specialists"].as_object().unwrap();
    let sum = |of: &str| made_by.values().map(|own| number(&own[of])).sum::<u64>();
    assert_eq!(
        [sum("runs"), sum("failed")],
        ["guided_runs", "guided_failed"].map(|of| number(&answer[of]))
    );
    assert_eq!(made_by["precedent_replays"]["runs"], 1);
    assert!(number(&made_by["precedents"]["failed"]) > 0, "{made_by:?}");
    assert!(number(&made_by["random"]["new_plans"]) > 0, "{made_by:?}");
}
