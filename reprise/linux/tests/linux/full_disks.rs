//! A full disk refuses what needs new pages, and only that.

use crate::lab::Program;
use serde_json::json;
use std::sync::LazyLock;

static PROGRAM: LazyLock<Program> = LazyLock::new(|| Program::compile("full_disk.c", &[]));

fn results(case: &str) -> String {
    let mut faults = vec![json!({ "at": "1s", "lasts": "6s", "target": "all", "do": "disk_full" })];
    if case == "restart" {
        faults.insert(
            0,
            json!({ "at": "500ms", "lasts": "100ms", "target": "all", "do": "power_loss" }),
        );
    }
    PROGRAM.simulate(case, 1, faults.into()).lines.join(" ")
}

#[test]
fn a_hole_has_no_room_until_it_is_written() {
    assert_eq!(results("sized"), "ENOSPC ok ok");
    assert_eq!(results("gap"), "ENOSPC ENOSPC");
    assert_eq!(results("mapped"), "ok SIGBUS");
}

#[test]
fn reserved_room_is_kept_until_it_is_given_back() {
    assert_eq!(results("reserved"), "ok ok ENOSPC");
    assert_eq!(results("restart"), "ok ok ENOSPC");
    assert_eq!(results("given_back"), "ENOSPC");
}

#[test]
fn punching_a_hole_makes_room() {
    assert_eq!(results("punched"), "ok ok ENOSPC");
}

#[test]
fn a_file_in_memory_needs_no_room() {
    assert_eq!(results("memory"), "ok ok ok");
}
