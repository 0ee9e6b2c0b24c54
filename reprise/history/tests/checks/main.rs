//! Each check against forged histories, and against a search that tries every explanation.

mod behind;
mod grammar;
mod ledger;
mod logs;
mod long;
mod queues;
mod random;
mod registers;
mod sets;
mod transactions;

use reprise_history::{Fault, Faults, History, Malformed, Report, Span};

/// Lines are parted by semicolons. `@N` moves the clock to N seconds, and `restart` restarts the
/// client. There is one fault, a crash from 100 s to 101 s, and then the calm.
fn record(promises: &str, lines: &str) -> Result<(History, Faults), Malformed> {
    let (mut history, mut now) = (History::new(toml::from_str(promises).unwrap())?, Span::ZERO);
    for line in lines.split(';').map(str::trim) {
        match line.strip_prefix('@') {
            Some(seconds) => now = Span::secs(seconds.parse().unwrap()),
            None if line == "restart" => history.restart("c"),
            None => drop(history.record("c", now, line)?),
        }
    }
    let crash = Fault { kind: "crash".into(), from: Span::secs(100), until: Span::secs(101) };
    Ok((history, Faults { calm_at: crash.until, struck: vec![crash], rolled_back: vec![] }))
}

fn try_report(promises: &str, lines: &str) -> Result<Report, Malformed> {
    record(promises, lines).map(|(history, faults)| history.check(&faults))
}

/// The names of the first anomaly, and of all behind it.
fn all_anomalies(history: &History, faults: &Faults) -> Vec<&'static str> {
    let mut names = Vec::new();
    for first in history.check(faults).anomalies {
        names.push(first.name);
        names.extend(history.anomalies_behind(&first, faults).anomalies.iter().map(|it| it.name));
    }
    names
}

/// The anomaly's name, `unchecked` or `pass`.
#[track_caller]
fn verdict(promises: &str, lines: &str) -> &'static str {
    let report = try_report(promises, lines).unwrap();
    let otherwise = if report.unchecked.is_empty() { "pass" } else { "unchecked" };
    assert!(report.anomalies.iter().all(|it| !it.calls.is_empty() && !it.evidence.is_empty()));
    report.anomalies.first().map_or(otherwise, |it| it.name)
}

#[track_caller]
fn expect(promises: &str, cases: &[(&str, &str)]) {
    for (expected, lines) in cases {
        assert_eq!(verdict(promises, lines), *expected, "{promises}: {lines}");
    }
}
