//! A campaign's report in the JUnit XML that CI systems display.
//!
//! Each finding is a test case: a failure if it is a bug, an error if the simulator could not finish
//! the run, and skipped if it is ignored. Each property that was checked and held is a passed one. A
//! hunt that fell short of its goal has shown none to hold, and is itself an error.

use super::{headline, quoted};
use crate::Context;
use reprise_campaign::{Label, Report, StoredFinding};
use reprise_plan::{Failure, FailureKind};
use std::time::Duration;

/// A test case's name, and the element inside it unless it passed.
type Case = (String, String);

const HUNT_CASE: &str = "the hunt reaches its goal";

pub fn junit(cx: &Context, name: &str, report: &Report) -> String {
    let (mut cases, mut failures) = (Vec::<Case>::new(), Vec::new());
    for stored in &report.listed {
        let inside = match stored.finding.excuse() {
            Some(excuse) => format!("<skipped message=\"{}\"/>", excuse.name()),
            None => problem(&stored.finding.failure, &how_to_explain(cx, stored)),
        };
        cases.push((stored.finding.id.to_string(), inside));
        failures.push(&stored.finding.failure);
    }
    for recheck in report.rechecks.iter().filter(|it| it.label() == Label::OutsideProfile) {
        let inside = "<skipped message=\"it fails only outside this hunt's profile\"/>";
        cases.push((recheck.id.to_string(), inside.into()));
    }
    // A property has not held if only an ignored finding's recheck broke it, either.
    failures.extend(report.rechecks.iter().flat_map(|it| &it.remaining).map(|it| &it.failure));

    let has_held = |name: &String| {
        let mut second = report.totals.also_ignored.keys();
        failures.iter().all(|it| it.property != *name)
            && !second.any(|it| it.starts_with(&format!("{name}: ")))
    };
    let held = checked_properties(report).filter(has_held);
    let absent = [FailureKind::Crash, FailureKind::Hang, FailureKind::Nondeterminism];
    let absent = absent.into_iter().filter(|&kind| failures.iter().all(|it| it.kind != kind));
    let shortfall = report.shortfall();
    let inside =
        shortfall.as_ref().map_or("", |_| "<skipped message=\"the hunt has not finished\"/>");
    cases.extend(held.chain(absent.map(|kind| format!("no {kind}"))).map(|it| (it, inside.into())));
    cases.extend(shortfall.map(|why| unfinished(&format!("{name} {why}"))));
    suite(name, &report.campaign.catalog.system, &cases, report.totals.elapsed)
}

/// The report of a hunt that ended with an error.
pub fn junit_for_error(message: &str) -> String {
    suite("hunt", "reprise", &[unfinished(message)], Duration::ZERO)
}

fn unfinished(message: &str) -> Case {
    (HUNT_CASE.into(), format!("<error type=\"incomplete\" message=\"{}\"/>", escape(message)))
}

fn suite(name: &str, system: &str, cases: &[Case], elapsed: Duration) -> String {
    let system = escape(system);
    let count = |element| cases.iter().filter(|(_, inside)| inside.starts_with(element)).count();
    let [failures, errors, skipped] = ["<failure", "<error", "<skipped"].map(count);
    let case = |(name, inside): &Case| {
        format!(
            "    <testcase classname=\"{system}\" name=\"{}\">{inside}</testcase>\n",
            escape(name)
        )
    };
    format!(
        "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<testsuites>\n  <testsuite name=\"reprise {}\" \
         tests=\"{}\" failures=\"{failures}\" errors=\"{errors}\" skipped=\"{skipped}\" \
         time=\"{:.3}\">\n{}  </testsuite>\n</testsuites>\n",
        escape(name),
        cases.len(),
        elapsed.as_secs_f64(),
        String::from_iter(cases.iter().map(case)),
    )
}

/// The system's properties, or those of them that the profile or `--properties` names.
fn checked_properties(report: &Report) -> impl Iterator<Item = String> {
    let named = report.campaign.goal.reporting().properties;
    let all = report.campaign.catalog.properties.iter().map(|(name, _)| name.clone());
    all.filter(move |name| named.is_empty() || named.contains(name))
}

fn how_to_explain(cx: &Context, stored: &StoredFinding) -> String {
    let (id, build) = (&stored.finding.id, stored.build_id.short());
    let explain = cx.command(format_args!("explain {id} --build {build}"));
    let stopped_early = stored.finding.shrunk && !stored.finding.minimal;
    let early = if stopped_early { " (shrinking stopped early)" } else { "" };
    format!("plan: {}{early}\n{explain}", quoted(&stored.plan_file))
}

fn problem(failure: &Failure, what_next: &str) -> String {
    let body = format!("{}\n{}\n\n{what_next}", failure.summary, failure.evidence.join("\n"));
    let message = console::strip_ansi_codes(&headline(failure)).into_owned();
    let [message, body] = [message, body].map(|text| escape(&text));
    let element = if failure.kind.is_bug() { "failure" } else { "error" };
    format!("<{element} type=\"{}\" message=\"{message}\">{body}</{element}>", failure.kind)
}

/// A system's messages may hold anything, and XML cannot hold most control characters at all.
fn escape(text: &str) -> String {
    let escaped = text.chars().map(|character| match character {
        '&' | '<' | '>' | '"' => format!("&#{};", u32::from(character)),
        '\n' | '\t' => character.into(),
        '\0'..' ' | '\u{fffe}' | '\u{ffff}' => char::REPLACEMENT_CHARACTER.into(),
        _ => character.into(),
    });
    escaped.collect()
}
