//! What the terminal shows.

use crate::script::{Script, hostile, lost_write, node, stale_read};
use expect_test::expect_file;
use reprise_driver::explain::{Length, Replayer, list_event};
use reprise_plan::{Actor, EventKind, Failure, FailureKind, HandlerInfo, Span, Violation};
use reprise_plan::{Plan, TraceEvent, TraceOptions};
use serde_json::json;

#[test]
fn a_stale_read_is_told_from_the_first_fault_to_the_wrong_answer() {
    expect_file!["snapshots/stale-read.txt"].assert_eq(&stale_read(Span::secs(2)).text());
}

#[test]
fn a_lost_write_is_followed_to_the_unsynced_rename_on_one_screen() {
    let screen = lost_write().explain().text(120, Length::Screen);
    let screen = anstream::adapter::strip_str(&screen).to_string();
    expect_file!["snapshots/lost-write.txt"].assert_eq(&screen);
}

#[test]
fn an_hour_of_routine_makes_the_report_no_longer_and_the_page_little_bigger() {
    let (short, long) = (stale_read(Span::secs(2)), stale_read(Span::secs(3_600)));
    assert!(long.events.len() > 200_000);
    let (short, long) = (short.explain(), long.explain());
    assert!(
        long.text(200, Length::Full).lines().count()
            <= short.text(200, Length::Full).lines().count()
    );
    assert!(long.text(200, Length::Full).contains("takes over in term 2"));
    assert!(long.html().len() < 3_000_000, "{} bytes", long.html().len());
}

#[test]
fn huge_payloads_do_not_swell_the_page() {
    let mut script = stale_read(Span::secs(100));
    for event in &mut script.events {
        event.detail = "x".repeat(3_000);
        event.effects.extend(vec![reprise_plan::Effect::Disk("y".repeat(2_000)); 5]);
    }
    let page = script.explain().html();
    assert!(page.len() < 8_000_000, "{} bytes", page.len());
}

#[test]
fn a_crash_ends_with_the_handler_that_never_returned() {
    let mut script = Script::new(json!([]));
    script.idle_until(Span::secs(1)).event(node(0), EventKind::Timer, "flush").log("flushes x");
    script.send(node(1), "Put", "x=");
    let fatal = script.events.pop().unwrap();
    let handler = HandlerInfo {
        number: fatal.number,
        at: fatal.at,
        actor: fatal.actor,
        kind: fatal.kind,
        label: fatal.label,
        cause: fatal.cause,
    };
    let mut failure: Failure = Violation::new("panic", "src/put.rs:9", "n1 panicked.").into();
    failure.evidence = vec!["cannot parse integer from empty string\nat src/put.rs:9".into()];
    (failure.kind, failure.handler) = (FailureKind::Crash, Some(handler));
    script.failure = Some(failure);
    expect_file!["snapshots/crash.txt"].assert_eq(&script.text());
}

#[test]
fn a_system_that_is_stuck_shows_what_it_keeps_doing() {
    let mut script = Script::new(json!([]));
    for round in 1..=30 {
        script.idle_until(Span::secs(round));
        script.event(node(1), EventKind::Timer, "election").log(&format!("stands in term {round}"));
        for voter in [0, 2] {
            script.event(node(voter), EventKind::Message, "Vote").log("refuses to vote for n1");
        }
    }
    script.event(Actor::World, EventKind::Phase, "end");
    script.failure = Some(Violation::new("progress", "no primary", "No write finished.").into());
    expect_file!["snapshots/stuck.txt"].assert_eq(&script.text());
}

#[test]
fn many_faults_long_before_the_end_are_still_told() {
    let pause = json!({"at": "1s", "target": "all", "do": "pause"});
    let mut script = Script::new(json!(vec![pause; 20]));
    for index in 0..20 {
        script.idle_until(Span::secs(1 + index as u64)).event(node(0), EventKind::Fault, "pause");
        script.effect(reprise_plan::Effect::Fault { index, what: "n0 stops".into() });
    }
    assert!(script.idle_until(Span::secs(300)).text().contains("F20: n0 stops"));
}

#[test]
fn a_pass_with_no_events_is_explained_too() {
    let mut script = Script::new(json!([]));
    script.events.clear();
    assert!(script.text().starts_with("No failure"));
}

#[test]
fn a_build_cannot_command_the_terminal() {
    let script = hostile("\u{1b}]0;owned\u{7}\r\u{9b}2J\u{202e}");
    let listing: String = script.events.iter().map(list_event).collect();
    for text in [script.explain().text(100, Length::Full), listing] {
        assert!(text.contains("owned"));
        assert!(!text.contains("\u{1b}]") && !text.contains(['\u{7}', '\r', '\u{9b}', '\u{202e}']));
    }
}

#[test]
fn events_are_listed_with_their_effects() {
    let script = stale_read(Span::secs(2));
    let takeover = script.events.iter().skip_while(|event| event.label != "election").take(5);
    let listing: String = takeover.map(list_event).collect();
    let listing = anstream::adapter::strip_str(&listing).to_string();
    expect_file!["snapshots/listing.txt"].assert_eq(&listing);
}

/// A build from before plans could ignore a symptom, or keep an unsynced change.
struct OldBuild<'a>(&'a Script);

impl OldBuild<'_> {
    fn parse(plan: &Plan) -> Result<(), &'static str> {
        let keeps = plan.faults.iter().any(|fault| !fault.keeps.is_empty());
        if keeps || !plan.report.ignore.is_empty() { Err("unknown field") } else { Ok(()) }
    }
}

impl Replayer for OldBuild<'_> {
    type Error = &'static str;

    fn trace(
        &mut self,
        plan: &Plan,
        options: &TraceOptions,
        each: &mut dyn FnMut(TraceEvent),
    ) -> Result<(), &'static str> {
        OldBuild::parse(plan).map(|()| self.0.trace(plan, options, each).unwrap())
    }

    fn run_some(&mut self, plans: &[&Plan]) -> Vec<Result<Option<Failure>, &'static str>> {
        vec![OldBuild::parse(plans[0]).map(|()| self.0.run_some(plans).remove(0).unwrap())]
    }

    fn is_refusal(_: &&'static str) -> bool {
        true
    }
}

#[test]
fn an_old_build_is_explained_without_the_experiments_that_it_refuses() {
    let script = lost_write();
    let explanation = script.explain_with(&mut OldBuild(&script)).unwrap();
    assert!(explanation.text(120, Length::Full).contains("VIOLATION"));
}
