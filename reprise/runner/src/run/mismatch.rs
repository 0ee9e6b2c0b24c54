//! Finding where two runs of one plan parted, and showing that event from both sides.

use super::check::Check;
use super::process::misunderstood;
use super::recording::Step;
use super::runner::{Attempt, FRESH};
use super::{Run, RunError, death};
use reprise_plan::protocol::Tracing;
use reprise_plan::recorder::{FIRST_EVENTS, digest};
use reprise_plan::{
    Effect, Failure, FailureKind, HandlerInfo, Span, TraceEvent, TraceOptions, Window,
};

/// How many traced runs may be spent on seeing an intermittent difference again.
const RERUNS_MAX: usize = 9;
const EFFECTS_SHOWN: usize = 3;
/// The width of a shown line, and how much of it comes before the first difference.
const LINE_CHARS: usize = 160;
const CONTEXT_CHARS: usize = 80;

impl Check<'_> {
    /// The place comes from the notes of the very runs that differed, so it is known even if the
    /// difference never shows again. Only the event's contents need reruns.
    pub fn locate(&mut self, first: &Attempt, second: &Attempt) -> Result<Failure, RunError> {
        let recordings = [first, second].map(|attempt| self.runner.recording(attempt.place));
        let mut evidence = vec![
            format!("one run {}", ending(&first.run)),
            format!("another {}", ending(&second.run)),
        ];

        if let Some((field, values)) = differing_field(&first.run, &second.run) {
            let summary = format!("Two runs had the same events, but differed in their {field}.");
            let symptom = format!("the outcome's {field}");
            return Ok(Failure {
                evidence: both_sides(values),
                ..mismatch(symptom, summary, None)
            });
        }
        let common = recordings[0].steps_in_common(recordings[1]);
        // The last handler that both runs began alike is the one that ended differently.
        let Some(culprit) = common.and_then(|steps| recordings[0].step(steps.checked_sub(1)?))
        else {
            let when = common.map_or(format!("after event {FIRST_EVENTS}"), |_| "in setup".into());
            let summary = format!("Two runs of one plan first differed {when}.");
            return Ok(Failure { evidence, ..mismatch(format!("differs {when}"), summary, None) });
        };
        let next = recordings.map(|recording| recording.step(culprit.handler.number + 1));

        let versions = self.versions(&culprit, [first.place, second.place, FRESH])?;
        evidence.extend(match &versions[..] {
            [one, other] => show_both(one, other),
            _ => show_unrepeated(versions.first(), &next),
        });
        let handler = culprit.handler;
        let summary = format!("Two runs of one plan first differed in {handler}.");
        Ok(Failure { evidence, ..mismatch(handler.name(), summary, Some(handler)) })
    }

    /// Traces the culprit again and again, until it has gone two different ways.
    fn versions(
        &mut self,
        culprit: &Step,
        places: [usize; 3],
    ) -> Result<Vec<TraceEvent>, RunError> {
        let (number, at) = (culprit.handler.number, culprit.handler.at);
        let window = Window { from: at, until: at + Span::micros(1) };
        let options = TraceOptions { window: Some(window), ..TraceOptions::default() };
        let mut versions: Vec<TraceEvent> = Vec::new();
        for place in places.into_iter().cycle().take(RERUNS_MAX) {
            let mut traced = None;
            self.attempt(place, Tracing::Send(options.clone()), &mut |line| {
                let event: TraceEvent = serde_json::from_slice(line).map_err(misunderstood)?;
                if event.number == number {
                    traced = Some(event);
                }
                Ok(())
            })?;
            // A rerun may have gone its own way even earlier.
            let began_alike = self.runner.recording(place).step(number).as_ref() == Some(culprit);
            versions.extend(traced.filter(|_| began_alike));
            versions.dedup_by_key(|event| event.hash);
            if versions.len() == 2 {
                break;
            }
        }
        Ok(versions)
    }
}

pub fn mismatch(symptom: String, summary: String, handler: Option<HandlerInfo>) -> Failure {
    death::failure(FailureKind::Nondeterminism, "mismatch", symptom, summary, handler)
}

fn ending(run: &Run) -> String {
    let how = run.failure.as_ref().map_or("passed".into(), |failure| {
        format!("ended in a {} ({}: {})", failure.kind, failure.property, failure.symptom)
    });
    format!("{how} after {} events, with hash {}", run.events, run.trace_hash)
}

/// If two runs finished with the same hash, the part of their outcomes that differs.
fn differing_field(first: &Run, second: &Run) -> Option<(String, [String; 2])> {
    let outcomes = [first.outcome.as_ref()?, second.outcome.as_ref()?];
    if first.trace_hash != second.trace_hash {
        return None;
    }
    let [one, other] = outcomes.map(|outcome| serde_json::json!(outcome));
    let (field, value) = one.as_object()?.iter().find(|(field, value)| other[field] != **value)?;
    Some((field.clone(), [value.to_string(), other[field].to_string()]))
}

/// One event, as it went in two runs.
pub fn show_both(one: &TraceEvent, other: &TraceEvent) -> Vec<String> {
    if one.detail != other.detail {
        return both_sides([one, other].map(|event| format!("handled {}", event.detail)));
    }
    let mut lines = Vec::from_iter(handled(one));
    let same = one.effects.iter().zip(&other.effects).take_while(|(a, b)| a == b).count();
    if one.effects == other.effects {
        lines.push(format!("both: {}", excerpt(&listed(&one.effects), 0)));
        lines.push("what differed is in bytes that the trace does not spell out".into());
        lines.extend(both_sides([one, other].map(|event| format!("hash {}", event.hash))));
    } else {
        let before = one.effects[..same].last().map(|effect| excerpt(&describe(effect), 0));
        lines.extend(before.map(|effect| format!("both: {effect}")));
        lines.extend(both_sides([one, other].map(|event| listed(&event.effects[same..]))));
    }
    lines
}

/// `seen` is the one way that the event went in reruns, and `next` is what each of the original
/// runs went on to.
fn show_unrepeated(seen: Option<&TraceEvent>, next: &[Option<Step>; 2]) -> Vec<String> {
    let mut lines = Vec::from_iter(seen.and_then(handled));
    lines.push(format!("the difference did not recur in {RERUNS_MAX} traced reruns; at first:"));
    lines.extend(both_sides(next.each_ref().map(|next| {
        let Some(Step { handler, digest: after }) = next else { return "ended there".into() };
        match seen.filter(|event| digest(event.hash) == *after) {
            Some(event) => format!("{}; then came {handler}", listed(&event.effects)),
            None => format!("did something that left digest {after:08x}; then came {handler}"),
        }
    })));
    lines
}

fn handled(event: &TraceEvent) -> Option<String> {
    (!event.detail.is_empty()).then(|| format!("both handled: {}", excerpt(&event.detail, 0)))
}

fn both_sides([one, other]: [String; 2]) -> Vec<String> {
    let same = one.chars().zip(other.chars()).take_while(|(a, b)| a == b).count();
    let skip = same.saturating_sub(CONTEXT_CHARS);
    vec![
        format!("one side:   {}", excerpt(&one, skip)),
        format!("other side: {}", excerpt(&other, skip)),
    ]
}

fn excerpt(text: &str, skip: usize) -> String {
    let mut rest = text.chars().skip(skip);
    let shown: String = rest.by_ref().take(LINE_CHARS).collect();
    let dots = |needed| if needed { "…" } else { "" };
    format!("{}{shown}{}", dots(skip > 0), dots(rest.next().is_some()))
}

fn listed(effects: &[Effect]) -> String {
    match effects {
        [] => "did nothing more".into(),
        _ => effects.iter().take(EFFECTS_SHOWN).map(describe).collect::<Vec<_>>().join("; "),
    }
}

fn describe(effect: &Effect) -> String {
    match effect {
        Effect::Sent { to, label, detail } if detail.starts_with(label) => {
            format!("sent to {to}: {detail}")
        }
        Effect::Sent { to, label, detail } => format!("sent to {to}: {label} {detail}"),
        Effect::Disk(call) | Effect::Call(call) => call.clone(),
        Effect::Log(line) => format!("logged: {line}"),
        Effect::Probe(name) => format!("hit probe {name}"),
        Effect::Fault { what, .. } => what.clone(),
        Effect::FaultEnded(index) => format!("fault {index} ended"),
        Effect::Down(reason) => format!("went down: {reason}"),
    }
}
