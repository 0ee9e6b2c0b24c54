//! A campaign's report in the JUnit XML that CI systems display.
//!
//! Each finding is a test case: a failure if it is a bug, an error if the simulator could not finish
//! the run, and skipped if it is ignored. Each property that was checked and held is a passed one.

use super::{headline, quoted};
use crate::Context;
use reprise_campaign::{Profile, Report, StoredFinding};
use reprise_plan::FailureKind;

/// `is_finished` is false for a hunt that is running or was stopped, which proves nothing yet.
pub fn junit(cx: &Context, name: &str, report: &Report, is_finished: bool) -> String {
    let system = escape(&report.campaign.catalog.system);
    let case = |name: &str, inside: &str| {
        format!(
            "    <testcase classname=\"{system}\" name=\"{}\">{inside}</testcase>\n",
            escape(name)
        )
    };
    let verdict = |seen: &StoredFinding| match seen.finding.ignored {
        true => "<skipped message=\"ignored\"/>".into(),
        false => failure(cx, seen),
    };
    let findings = report.findings.iter();
    let mut cases: Vec<_> =
        findings.clone().map(|seen| case(&seen.finding.id.to_string(), &verdict(seen))).collect();

    let failures = || findings.clone().map(|seen| &seen.finding.failure);
    let held = checked_properties(report).filter(|name| failures().all(|it| it.property != *name));
    let absent = [FailureKind::Crash, FailureKind::Hang, FailureKind::Nondeterminism];
    let absent = absent.into_iter().filter(|&kind| failures().all(|it| it.kind != kind));
    let inside = if is_finished { "" } else { "<skipped message=\"the hunt has not finished\"/>" };
    cases.extend(held.chain(absent.map(|kind| format!("no {kind}"))).map(|it| case(&it, inside)));

    let ignored = findings.clone().filter(|seen| seen.finding.ignored).count();
    let reported = findings.map(|seen| &seen.finding).filter(|finding| !finding.ignored);
    let failures = reported.clone().filter(|finding| finding.failure.kind.is_bug()).count();
    let (tests, errors) = (cases.len(), reported.count() - failures);
    let skipped = if is_finished { ignored } else { tests - failures - errors };
    format!(
        "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n<testsuites>\n  <testsuite name=\"reprise {}\" \
         tests=\"{tests}\" failures=\"{failures}\" errors=\"{errors}\" skipped=\"{skipped}\" \
         time=\"{:.3}\">\n{}  </testsuite>\n</testsuites>\n",
        escape(name),
        report.totals.elapsed.as_secs_f64(),
        cases.concat(),
    )
}

/// The system's properties, or those of them that `--properties` named.
fn checked_properties(report: &Report) -> impl Iterator<Item = String> {
    let profile = Profile::text(&report.campaign.goal.profile).unwrap_or_default();
    let profile: toml::Table = profile.parse().unwrap_or_default();
    let named = profile.get("report").and_then(|it| it.get("properties")?.as_array()).cloned();
    let named = named.unwrap_or_default();
    let all = report.campaign.catalog.properties.iter().map(|(name, _)| name.clone());
    all.filter(move |name| named.is_empty() || named.iter().any(|it| it.as_str() == Some(name)))
}

fn failure(cx: &Context, stored: &StoredFinding) -> String {
    let (id, failure) = (&stored.finding.id, &stored.finding.failure);
    let explain = cx.command(format_args!("explain {id} --build {}", stored.build_id.short()));
    let (evidence, plan) = (failure.evidence.join("\n"), quoted(&stored.plan_file));
    let body = format!("{}\n{evidence}\n\nplan: {plan}\n{explain}", failure.summary);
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
