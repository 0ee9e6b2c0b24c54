//! Makes sure that a failure of executables is not the rewriter's doing.
//!
//! A table of constants can look just like code, and is then patched. But such a patch never runs.
//! So a fresh process makes the run twice more: once to note the patches that run, and once with
//! only those. A program that does not read its own code cannot tell these runs apart.

use super::learnt::Learnt;
use super::runner::FRESH;
use super::{Input, Run, RunError, Runner};
use crate::runner::BuildId;
use reprise_plan::protocol::{Limits, Patches, Reply, Request, Tracing};
use reprise_plan::{Departure, TraceHash, Violation};

/// How often that is tried while its processes keep vanishing.
const ATTEMPTS_MAX: usize = 8;

/// A program whose self-test fails stops or refuses to serve, and does not give answers that break one of
/// these. So their failures do without most of the watch for reads of code, which is the dearest run of all.
const OF_HISTORIES: [&str; 7] =
    ["linearizability", "registers", "transactions", "ledger", "sets", "queues", "logs"];

/// By build, property and symptom.
static CONFIRMATIONS: Learnt<(BuildId, String, String), Confirmation> = Learnt::new();

#[derive(Default)]
struct Confirmation {
    /// Whether one such failure has been confirmed, which makes it a real finding.
    is_real: bool,
    /// The latest run that was not confirmed, since a check makes the same one several times.
    refuted: Option<TraceHash>,
}

impl Run {
    /// Makes its violation `unsupported`.
    pub(super) fn doubt(&mut self, departure: Departure) {
        let outcome = self.outcome.as_mut().expect("it had a violation");
        outcome.violation = outcome.violation.take().map(|violation| departure.doubt(violation));
        self.failure = outcome.violation.clone().map(Into::into);
        outcome.departures.insert(0, departure);
    }
}

impl Runner {
    /// Makes a run unsupported if it fails only with patches that never ran.
    pub(super) fn confirm(&mut self, input: &Input<'_>, run: &mut Run) -> Result<(), RunError> {
        let violation = run.outcome.as_ref().and_then(|it| it.violation.as_ref());
        let Some(violation) = violation.filter(|it| it.property != Violation::UNSUPPORTED) else {
            return Ok(());
        };
        if self.ends_as_recorded(input, run) {
            return Ok(());
        }
        let violation = violation.clone();
        let name = (self.build.id().clone(), violation.property.clone(), violation.symptom.clone());
        let known = CONFIRMATIONS.answer_to(name);
        let mut known = known.lock().expect("no runner has panicked");
        if known.is_real {
            return Ok(());
        }
        if known.refuted != Some(run.trace_hash)
            && !self.needs_unused_patches(input, &violation, run)?
        {
            known.is_real = true;
            return Ok(());
        }
        known.refuted = Some(run.trace_hash);
        let departure = Departure::new(
            "data among a program's instructions",
            "A program reads bytes that the simulator took for instructions, and rewrote.",
        );
        run.doubt(departure);
        Ok(())
    }

    fn needs_unused_patches(
        &self,
        input: &Input<'_>,
        violation: &Violation,
        run: &mut Run,
    ) -> Result<bool, RunError> {
        let is_same = |it: Violation| {
            (&it.property, &it.symptom) == (&violation.property, &violation.symptom)
        };
        let limits =
            Limits { notes_briefly: OF_HISTORIES.contains(&&*violation.property), ..self.limits };
        'attempts: for _ in 0..ATTEMPTS_MAX {
            let mut process = self.start(FRESH)?;
            for patches in [Patches::Noting, Patches::Noted] {
                let request =
                    Request::Run(input.subject(), Tracing::Off, Limits { patches, ..limits });
                let (fails_alike, cpu_micros) = match process.ask(&request, &mut |_| Ok(()))? {
                    Some(Reply::Finished { outcome, cpu_micros, .. }) => {
                        (outcome.violation.is_some_and(is_same), cpu_micros)
                    }
                    Some(Reply::Died(crash)) => (false, crash.cpu_micros),
                    _ => continue 'attempts,
                };
                run.cpu += process.charge(cpu_micros);
                if !fails_alike {
                    // A run that differs with all its patches is a mismatch, which a check reports.
                    return Ok(patches == Patches::Noted);
                }
            }
            return Ok(false);
        }
        Err(super::runner::keep_being_killed())
    }
}
