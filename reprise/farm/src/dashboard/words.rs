//! Times and rates, written to be taken in at a glance.

use reprise_campaign::numbers::{counted, grouped};

/// A length of time, in its two largest units at most.
pub fn span(seconds: u64) -> String {
    let (minutes, hours) = (seconds / 60, seconds / 3600);
    match seconds {
        ..100 => format!("{seconds} s"),
        100..3600 => format!("{minutes} min"),
        3600..36_000 => format!("{hours} h {} min", minutes % 60),
        _ => format!("{} h", grouped(hours)),
    }
}

pub fn ago(now: i64, then: i64) -> String {
    match now.saturating_sub(then) {
        ..5 => "just now".into(),
        seconds => format!("{} ago", span(seconds.unsigned_abs())),
    }
}

pub fn rate(each_second: f64) -> String {
    match each_second {
        0.0 => "0".into(),
        ..100.0 => format!("{each_second:.1}"),
        _ => grouped(each_second.round() as u64),
    }
}

/// How much has been run.
pub fn runs(seeds: u64, short_runs: u64) -> String {
    match short_runs {
        0 => counted(seeds, "seed"),
        _ => format!("{} and {}", counted(seeds, "seed"), counted(short_runs, "short run")),
    }
}
