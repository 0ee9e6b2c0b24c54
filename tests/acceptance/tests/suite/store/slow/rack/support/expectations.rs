//! Promises whose breach fails a test at its end, so that a late answer hides no wrong one.

use super::*;

/// What the clients' own measurement may add to a time, on top of any stall.
const MEASURING: f64 = 0.05;

static BROKEN: Mutex<Vec<String>> = Mutex::new(Vec::new());
static STALLS: Mutex<Vec<(f64, f64)>> = Mutex::new(Vec::new());

/// As `assert!`, except that the test goes on. The text says what happened, either way.
macro_rules! expect {
    ($holds:expr, $($text:tt)+) => {
        conclude($holds, format!($($text)+))
    };
}

pub fn conclude(holds: bool, text: String) {
    note(format_args!("{}: {text:.900}", if holds { "held" } else { "BROKEN" }));
    BROKEN.lock().unwrap().extend((!holds).then_some(text));
}

pub(super) fn assert_expectations_held() {
    let broken = BROKEN.lock().unwrap();
    assert!(broken.is_empty(), "broken promises: {broken:#?}");
}

/// A time limit. A miss that this machine's own stalls could explain gives no verdict.
pub fn expect_within(limit: f64, began: f64, took: f64, what: impl std::fmt::Display) {
    let text = format!("{what} took {took:.2} s of {limit:.2} s");
    if limit < took && took <= limit + stalled(began, began + took) + MEASURING {
        note(format_args!("no verdict: {text}"));
    } else {
        conclude(took <= limit, text);
    }
}

/// For how much of this time the machine was too busy to run a thread.
pub fn stalled(began: f64, ended: f64) -> f64 {
    STALLS
        .lock()
        .unwrap()
        .iter()
        .map(|&(from, to)| (ended.min(to) - began.max(from)).max(0.0))
        .sum()
}

pub(super) fn watch_for_stalls() {
    loop {
        let began = now();
        rest(0.01);
        if now() - began > 0.06 {
            STALLS.lock().unwrap().push((began + 0.01, now()));
        }
    }
}
