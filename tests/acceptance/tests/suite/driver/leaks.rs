//! Nondeterminism, crashes and hangs are findings of their own kinds, wherever they happen.

use crate::support::*;

/// Every seed from 0 to 4 restarts a node, and so meets the mistake that the settings turn on.
fn hunt(t: &Case, settings: &[&str], seeds: &str) -> (Vec<Value>, String) {
    let name = settings.join("-");
    let lines: Vec<_> = settings.iter().map(|it| format!("settings.{it} = 1")).collect();
    t.file(&format!("{name}.toml"), lines.join("\n"));
    let words = format!("hunt {} --profile={name}.toml --seeds={seeds}", t.build(Build::Clean));
    let hunt = t.reprise(1, format!("{words} -j2 --state={name}"));
    (hunt["findings"].list().into(), format!("--state={name}"))
}

/// Hunts each `mistake:name` side by side, and gives its one finding to `check`.
fn for_each(t: &Case, table: &str, seeds: &str, check: impl Fn(&Value, &str, &str) + Sync) {
    together(table.split(' ').flat_map(|it| it.split_once(':')), |(mistake, name)| {
        let (findings, state) = hunt(t, &[mistake], seeds);
        assert_eq!(findings.len(), 1, "{mistake}: {findings:?}");
        check(&findings[0], name, &state);
    });
}

#[test]
fn a_crash_or_a_hang_shrinks_and_replays_like_any_failure() {
    isolated(|t| {
        let crashes = "panic:panic caught_panic:panic segfault:segfault abort:signal exit:exit \
                       recursion:stack_overflow memory:memory output:output";
        let hangs = "deadlock:blocked standstill:standstill";
        let tables =
            [("crash", crashes, "0..4"), ("hang", hangs, "0..4"), ("hang", "spin:spin", "0..1")];
        together(tables, |(kind, table, seeds)| {
            for_each(t, table, seeds, |found, name, state| {
                assert_same(found, &json!({"kind": kind, "property": name, "faults_after": 1}));
                let run = t.reprise(1, format!("replay {} {state}", found["id"]));
                assert_eq!(run["violation"]["property"], name);
            });
        });
    });
}

#[test]
fn a_call_to_the_real_world_is_trapped_at_its_line() {
    isolated(|t| {
        let table = "instant:clock cycles:clock hasher:entropy thread:thread file:file \
            socket:socket variable:environment directory:environment pid:process sleep:sleep \
            system_call:system_call rdrand:instruction";
        for_each(t, table, "0..4", |found, name, _| {
            assert_same(found, &json!({"kind": "nondeterminism", "property": name, "seeds": 4}));
            assert!(found.to_string().contains("src/mistakes.rs:"), "no line in {found}");
        });
    });
}

#[test]
fn a_leak_that_cannot_be_trapped_shows_between_two_runs_of_even_one_seed() {
    isolated(|t| {
        let table = "heap_address:timer stack_address:timer code_address:timer variables:timer \
            uninitialised:mistakes.rs arguments:timer static:CALLS thread_local:FIRST_LUCK";
        for seeds in ["0..4", "2..3"] {
            for_each(t, table, seeds, |found, name, state| {
                assert_same(found, &json!({"kind": "nondeterminism", "property": "mismatch"}));
                let told = format!("{} {}", found["symptom"], found["summary"]);
                assert!(told.contains(name), "{told}");
                t.reprise(1, format!("replay {} {state}", found["id"]));
                t.reprise(1, format!("explain {} -j2 {state}", found["id"]));
            });
        }
    });
}

#[test]
fn a_leak_or_a_crash_outside_the_handlers_is_a_finding_too() {
    isolated(|t| {
        let assert_found = |mistake, place, kind: &str, seeds| {
            let (mut findings, state) = hunt(t, &[mistake, place], seeds);
            // In some seeds a kill comes first, and the mistake is then made by a dead process.
            findings.retain(|found| found["symptom"] != "a dead process's code ended the run");
            assert!(!findings.is_empty(), "{mistake} {place}");
            for found in findings {
                assert_eq!(found["kind"], kind, "{mistake} {place}");
                t.reprise(1, format!("replay {} {state}", found["id"]));
                t.reprise(1, format!("explain {} -j2 {state}", found["id"]));
            }
        };
        together(["in_boot", "in_drop", "in_setup", "in_finish", "in_stats"], |place| {
            for (mistake, kind) in [("panic", "crash"), ("instant", "nondeterminism")] {
                if place == "in_drop" {
                    // No real process runs its node's destructor.
                    t.file("drop.toml", format!("settings = {{ {mistake} = 1, in_drop = 1 }}"));
                    let words = format!("hunt {} --profile=drop.toml", t.build(Build::Clean));
                    t.reprise(0, format!("{words} --seeds=0..4 -j2 --state=drop"));
                } else {
                    assert_found(mistake, place, kind, "0..4");
                }
            }
            for (mistake, kind) in [("segfault", "crash"), ("deadlock", "hang")] {
                if place == "in_drop" {
                    // The run cannot go on, so this is no pass. But it is no bug of the program.
                    t.file("drop.toml", format!("settings = {{ {mistake} = 1, in_drop = 1 }}"));
                    let words = format!("hunt {} --profile=drop.toml", t.build(Build::Clean));
                    let hunt =
                        t.start_reprise("", format!("{words} --seeds=0..4 -j2 --state={mistake}"));
                    assert_eq!(hunt.wait(), 2, "{mistake}");
                    let hunt: Value = serde_json::from_str(&hunt.stdout()).unwrap();
                    let kinds =
                        Vec::from_iter(hunt["findings"].list().iter().map(|it| &it["kind"]));
                    assert_eq!(kinds, ["unsupported"], "{mistake}");
                } else {
                    assert_found(mistake, place, kind, "0..4");
                }
            }
        });
        assert_found("stack_address", "in_boot", "nondeterminism", "0..4");
        assert_found("stack_address", "in_stats", "nondeterminism", "0..4");
        // Log lines are compared in one seed of 512, so about 20 of these should fail. Fewer than
        // eight would happen once in a thousand builds.
        assert_found("stack_address", "in_log", "nondeterminism", "0..10000");
        assert!(failing(t, "", "stack_address-in_log").len() >= 8);

        // A node's state is described only on request, so a hunt need not notice this one.
        t.file("odd.toml", "settings = { panic = 1, in_state = 1 }");
        let words = format!("explain 1 {} --profile=odd.toml --no-shrink", t.build(Build::Common));
        let (status, answer) = t.try_reprise(words);
        assert!(status == 2 || answer["report"]["kind"] == "violation", "{answer}");
    });
}

#[test]
fn killing_or_pausing_a_builds_process_costs_time_and_changes_no_result() {
    isolated(|t| {
        let (clean, buggy) = (t.build(Build::Clean), t.build(Build::Common));
        let words = format!("hunt {buggy} --seeds=0..4000 --no-shrink -j2");
        let calm = t.reprise(1, format!("{words} --state=calm"));
        let (hunt, mut signals) = (t.start_reprise("", words), 0);
        while hunt.is_running() {
            sleep(200);
            let builds = descendants(hunt.pid);
            let Some(&victim) = builds.get((signals + 1) % builds.len().max(1)) else { continue };
            signals += 1;
            if signals == 3 {
                send(victim, Signal::STOP);
                sleep(7000);
                send(victim, Signal::CONT);
            } else {
                send(victim, if signals % 2 == 1 { Signal::TERM } else { Signal::KILL });
            }
        }
        let harmed = hunt.answer(1);
        assert!(signals > 3, "the hunt ended before it was harmed");
        assert_eq!(harmed["findings"].each("symptom"), ["repeated ticket"]);
        assert_eq!(harmed["findings"].each("kind"), ["violation"]);
        assert_eq!(harmed["stats"], calm["stats"]);
        assert_eq!(failing(t, "", "state"), failing(t, "", "calm"));

        let found = &harmed["findings"][0];
        let verify = format!("verify {} {clean} -j1", found["id"]);
        for words in [verify, format!("shrink {} {buggy} -j1", found["example_seed"])] {
            let ((status, wanted), process) = (t.try_reprise(&words), t.start_reprise("", &words));
            while process.is_running() {
                sleep(250);
                descendants(process.pid).into_iter().take(1).for_each(|it| send(it, Signal::KILL));
            }
            let untimed = |answer| with(&answer, &json!({"cpu_seconds": 0, "serial_seconds": 0}));
            assert_eq!(untimed(process.answer(status)), untimed(wanted));
        }
    });
}
