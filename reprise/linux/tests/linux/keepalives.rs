//! When keepalive probes end an idle connection.

use crate::lab::Program;
use serde_json::{Value, json};
use std::sync::LazyLock;

static PROGRAM: LazyLock<Program> = LazyLock::new(|| Program::compile("keepalive.c", &[]));

/// `options` are the idle seconds, the interval, the count and the user's timeout in milliseconds.
fn end(options: &str, lasts: &str, action: &Value) -> String {
    let fault = json!([{ "at": "1s", "lasts": lasts, "target": { "nodes": [0] }, "do": action }]);
    PROGRAM.simulate_on::<2>(options, 1, fault, false).lines.concat()
}

fn cuts() -> [Value; 4] {
    [
        json!({ "partition": {} }),
        json!({ "partition": { "one_way": true } }),
        json!({ "loss": { "per_million": 1_000_000 } }),
        json!({ "clog": { "per_million": 1_000_000 } }),
    ]
}

#[test]
fn a_connection_times_out_after_its_last_unanswered_probe() {
    for action in cuts().into_iter().chain([json!("power_loss")]) {
        assert_eq!(end("2 1 3 0", "7s", &action), "ETIMEDOUT 5", "{action}");
        assert_eq!(end("3 2 2 0", "7s", &action), "ETIMEDOUT 7", "{action}");
        assert_eq!(end("2 1 9 3500", "7s", &action), "ETIMEDOUT 4", "{action}");
    }
}

#[test]
fn one_answer_keeps_a_connection_unless_the_peer_has_forgotten_it() {
    for action in cuts() {
        assert_eq!(end("2 1 3 0", "3s", &action), "", "{action}");
    }
    assert_eq!(end("2 1 3 0", "3s", &json!("power_loss")), "ECONNRESET 4");
}

#[test]
fn a_paused_process_still_answers_probes() {
    assert_eq!(end("1 1 1 0", "7s", &json!("pause")), "");
}
