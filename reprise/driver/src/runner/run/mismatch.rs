//! Finds the first event in which two runs of one plan differ, and reports it as a failure.

use super::check::Check;
use super::diagnosis::Diagnosis;
use super::diff::{both_sides, show_both, show_unrepeated};
use super::experiments::Verdict;
use super::process::misunderstood;
use super::recording::Step;
use super::runner::{Attempt, FRESH};
use super::{Run, RunError, crash};
use reprise_plan::protocol::Tracing;
use reprise_plan::recorder::FIRST_EVENTS;
use reprise_plan::{Failure, FailureKind, HandlerInfo, Span, TraceEvent, TraceOptions, Window};

/// The property of a failure in which two runs differed.
pub const MISMATCH: &str = "mismatch";
/// How many traced runs may be spent on seeing an intermittent difference again.
const RERUNS_MAX: usize = 9;

impl Check<'_> {
    /// Finds the event from the flight recorders of the two runs that differed, so it is known even
    /// if the difference never shows again. Only the event's contents need reruns.
    pub fn locate(&mut self, first: &Attempt, second: &Attempt) -> Result<Failure, RunError> {
        let recordings = [first, second].map(|attempt| self.runner.recording(attempt.slot));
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

        let slots = [first.slot, second.slot];
        let verdict = self.vary_conditions(culprit.handler.number, slots);
        let (handler, diagnosis) = match verdict {
            Some(Verdict::Follows { diagnosis, handler, versions }) => {
                evidence.extend(show_both(&versions[0], &versions[1]));
                (handler, Some(diagnosis))
            }
            Some(Verdict::Tracing) => (culprit.handler, Some(Diagnosis::Tracing)),
            _ => {
                let versions = self.versions(&culprit, [first.slot, second.slot, FRESH])?;
                evidence.extend(match &versions[..] {
                    [one, other] => show_both(one, other),
                    _ => show_unrepeated(versions.first(), &next, RERUNS_MAX),
                });
                let diagnosis =
                    verdict.and_then(|it| self.diagnose(it, culprit.handler.number, slots));
                (culprit.handler, diagnosis)
            }
        };

        let why = diagnosis.as_ref().map_or(String::new(), |diagnosis| format!(": {diagnosis}"));
        let summary = format!("Two runs of one plan first differed in {handler}{why}.");
        let symptom = diagnosis.as_ref().unwrap_or(&Diagnosis::Chance).source();
        if let Some(Diagnosis::Uninitialised(origin)) = &diagnosis
            && !origin.is_empty()
        {
            evidence.push("the memory was allocated".into());
            evidence.extend(crash::listed(origin));
        }
        Ok(Failure { evidence, ..mismatch(symptom, summary, Some(handler)) })
    }

    /// Why the runs in these slots differed at an event, given how fresh processes behave there.
    pub fn diagnose(
        &mut self,
        verdict: Verdict,
        event: u64,
        slots: [usize; 2],
    ) -> Option<Diagnosis> {
        match verdict {
            Verdict::Follows { diagnosis, .. } => Some(diagnosis),
            Verdict::Tracing => Some(Diagnosis::Tracing),
            Verdict::Flaky => Some(Diagnosis::Chance),
            Verdict::Stable(fresh) => self.find_leaked_static(event, fresh, slots),
        }
    }

    /// Traces the culprit again and again, until it has gone two different ways.
    fn versions(&mut self, culprit: &Step, slots: [usize; 3]) -> Result<Vec<TraceEvent>, RunError> {
        let number = culprit.handler.number;
        let mut versions: Vec<TraceEvent> = Vec::new();
        for slot in slots.into_iter().cycle().take(RERUNS_MAX) {
            let mut traced = None;
            self.attempt(slot, trace_instant(&culprit.handler), &mut keep(number, &mut traced))?;
            // A rerun may have gone its own way even earlier.
            let began_alike = self.runner.recording(slot).step(number).as_ref() == Some(culprit);
            versions.extend(traced.filter(|_| began_alike));
            versions.dedup_by_key(|event| event.hash);
            if versions.len() == 2 {
                break;
            }
        }
        Ok(versions)
    }
}

/// Traces just the instant of this handler, down to the bytes.
pub fn trace_instant(handler: &HandlerInfo) -> Tracing {
    let window = Window { from: handler.at, until: handler.at + Span::micros(1) };
    Tracing::Send(TraceOptions { window: Some(window), bytes: true, ..TraceOptions::default() })
}

/// A sink that keeps only the event with this number.
pub fn keep(
    number: u64,
    kept: &mut Option<TraceEvent>,
) -> impl FnMut(&[u8]) -> Result<(), RunError> {
    move |line| {
        let event: TraceEvent = serde_json::from_slice(line).map_err(misunderstood)?;
        if event.number == number {
            *kept = Some(event);
        }
        Ok(())
    }
}

pub fn mismatch(symptom: String, summary: String, handler: Option<HandlerInfo>) -> Failure {
    crash::failure(FailureKind::Nondeterminism, MISMATCH, symptom, summary, handler)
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
