//! Builds with AddressSanitizer, and with the sanitizers that cannot run.

use crate::workdir::{Workdir, text};
use crate::{compile_source, run};
use serde_json::{Value, json};

fn built_with(sanitizer: &str) -> Workdir {
    let workdir = Workdir::new();
    let options = ["-w", &format!("-fsanitize={sanitizer}"), "-pthread", "-o", "node"];
    compile_source(&workdir, include_str!("sanitizers.c"), &options);
    workdir
}

/// Runs two nodes, of which the first is stopped once and the second is killed once.
#[track_caller]
fn restart(workdir: &Workdir, mistake: &str, status: i32) -> Value {
    let nodes = format!("[[node]]\ncount = 2\nprogram = './node'\nargs = ['{mistake}']");
    workdir.write("reprise.toml", &format!("{nodes}\n[profile]\nduration = '2s'\ncalm = '1s'"));
    let mut plan = run(workdir, 0, "plan 0");
    plan["faults"] = json!([
        { "at": "500ms", "target": { "nodes": [0] }, "do": "terminate" },
        { "at": "900ms", "target": { "nodes": [1] }, "do": "crash" },
    ]);
    workdir.write("plan.json", &plan.to_string());
    run(workdir, status, "replay plan.json")
}

#[test]
fn address_sanitizer_reports_each_kind_of_mistake_and_nothing_else() {
    let workdir = built_with("address");
    restart(&workdir, "none", 0);
    for mistake in [
        "heap-buffer-overflow",
        "stack-buffer-overflow",
        "global-buffer-overflow",
        "heap-use-after-free",
    ] {
        let found = restart(&workdir, mistake, 1)["violation"]["symptom"].take();
        assert_eq!(found, format!("AddressSanitizer: {mistake}"));
    }
}

#[test]
fn thread_sanitizer_is_refused_by_name() {
    let workdir = built_with("thread");
    workdir.write("reprise.toml", "[[node]]\nprogram = './node'\nargs = ['none']");
    let error = run(&workdir, 2, "build")["error"].take();
    assert!(text(&error).contains("a build with ThreadSanitizer cannot run"), "{error}");
}
