//! The record of a farm whose every disk went back in time, and which then used lease numbers again.

use std::process::Command;

#[test]
fn seeds_that_are_issued_again_under_old_lease_numbers_are_noticed() {
    let judge = Command::new(env!("CARGO_BIN_EXE_farm-audit"))
        .args(["judge", "tests/rolled-back.jsonl", "--lease-life", "8"])
        .args(["--local", "tests/rolled-back-local.jsonl"])
        .output()
        .unwrap();
    let verdicts = String::from_utf8_lossy(&judge.stdout);
    assert!(verdicts.contains("BROKEN  never-reissued"), "{judge:?}");
}
