//! Where the `site_stall` fault stops a thread, and what it leaves alone.

use crate::lab::{Program, Run};
use reprise_host::{NodeId, Visit};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::sync::LazyLock;

static MOVABLE: LazyLock<Program> = LazyLock::new(|| Program::compile("sites.c", &[]));
/// All nodes share the code of this one.
static FIXED: LazyLock<Program> = LazyLock::new(|| Program::compile("sites.c", &["-no-pie"]));

fn stall(at: &str, target: Value, site: &str) -> Value {
    json!({ "at": at, "lasts": "50ms", "target": target, "do": { "site_stall": site } })
}

fn times_apart(run: &Run) -> usize {
    assert_eq!(run.reports, []);
    run.lines.iter().filter(|line| *line == "apart").count()
}

#[test]
fn a_stall_stops_one_thread_of_each_target_once() {
    for program in [&MOVABLE, &FIXED] {
        assert_eq!(times_apart(&program.simulate_on::<3>("", 1, json!([]), false)), 0);
        for (target, count) in [(json!({ "nodes": [1] }), 1), (json!("all"), 3)] {
            // The second is within an instruction, as an offset from another build may be.
            for site in ["second_half+0x0", "second_half+0x1", "second_half+*"] {
                let faults = json!([stall("1s", target.clone(), site)]);
                let run = program.simulate_on::<3>("", 1, faults, false);
                assert_eq!(times_apart(&run), count, "{site}");
            }
        }
    }
}

#[test]
fn a_site_that_is_not_in_the_program_stops_nothing() {
    for site in ["nowhere+0x0", "second_half+0x40", "fsync#0", "rename"] {
        let run = MOVABLE.simulate("", 1, json!([stall("1s", json!("all"), site)]));
        assert_eq!(run.outcome.faults[0].count, 0, "{site}");
    }
}

#[test]
fn no_trap_outlasts_its_run() {
    for program in [&MOVABLE, &FIXED] {
        let before = program.simulate("", 1, json!([]));
        // Nothing reaches the start of `main` again, so its trap is never met.
        program.simulate("", 1, json!([stall("1s", json!("all"), "main+0x0")]));
        let after = program.simulate("", 1, json!([]));
        assert_eq!(after.outcome.trace_hash, before.outcome.trace_hash);
        let stalled =
            program.simulate("", 1, json!([stall("0s", json!("all"), "second_half+0x0")]));
        assert_ne!(stalled.lines[0], before.lines[0], "the program can see a trap");
    }
}

#[test]
fn a_stall_waits_across_a_restart_and_can_set_a_kill_off() {
    let faults = json!([
        stall("1s", json!("all"), "main+0x0"),
        { "at": "1s", "on": { "after": "site_stall", "delay": "20ms" }, "lasts": "1s", "target": "prober", "do": "crash" },
        { "at": "2s", "lasts": "1s", "target": "all", "do": "crash", "crash_point": {} },
    ]);
    let run = MOVABLE.simulate("", 1, faults);
    let (stalled_at, _) = run.outcome.faults[0].between.unwrap();
    assert!(stalled_at >= reprise_host::Span::secs(3));
    assert_eq!(run.outcome.faults[1].struck, Some(stalled_at + reprise_host::Span::millis(20)));
    // The second life was killed before it could print.
    assert_eq!(run.lines.len(), 2);
}

/// Each site, and whether it is steady.
#[derive(Default)]
struct Census(BTreeMap<String, bool>);

impl reprise::Watcher for Census {
    fn wants_samples(&self) -> bool {
        true
    }

    fn wants_visits(&self, _: NodeId) -> bool {
        true
    }

    fn visited(&mut self, visit: Visit, name: &dyn Fn() -> Option<String>) {
        name().into_iter().for_each(|name| *self.0.entry(name).or_default() |= visit.is_steady);
    }
}

#[test]
fn a_census_changes_no_run_and_a_stall_can_wait_at_each_steady_site_that_it_lists() {
    let mut census = Census::default();
    let counted = MOVABLE.watch::<1>("", 1, json!([]), &mut census);
    assert_eq!(counted.outcome.trace_hash, MOVABLE.simulate("", 1, json!([])).outcome.trace_hash);

    let has = |start: &str, is_steady| {
        census.0.iter().any(|site| site.0.starts_with(start) && *site.1 == is_steady)
    };
    assert!(has("second_half+", true) && has("fsync#", true), "{:?}", census.0);
    assert!(has("main+", false) && has("write#", false), "{:?}", census.0);
    assert!(!has("usleep", true), "the C library is left out");
    for (site, _) in census.0.iter().filter(|(_, is_steady)| **is_steady) {
        let run = MOVABLE.simulate("", 1, json!([stall("1s", json!("all"), site)]));
        assert_eq!(run.outcome.faults[0].count, 1, "{site}");
    }
}
