//! Experiments in fresh processes, to learn what a mismatch depends on.
//!
//! The two runs of a check differ in many conditions at once, which is best for noticing
//! nondeterminism. These experiments change one condition at a time. They only add detail to a
//! report, so one that cannot be carried out gives `None`.

use super::check::Check;
use super::crash;
use super::diagnosis::Diagnosis;
use super::mismatch::{keep, trace_instant};
use super::process::{Process, Sink};
use crate::runner::build::Frame;
use reprise_plan::protocol::{Reply, Request, Tracing, Trial};
use reprise_plan::{HandlerInfo, TraceEvent};

/// How often both sides must repeat before a condition is blamed. A run that differs at random
/// passes this once in 128 times.
const CONFIRMATIONS: usize = 3;

/// How fresh processes behave.
pub enum Verdict {
    /// One condition decides how this handler goes.
    Follows { diagnosis: Diagnosis, handler: HandlerInfo, versions: Box<[TraceEvent; 2]> },
    /// Traced runs go one way and untraced runs another, so only one side can be shown.
    Tracing,
    /// They differ under the same conditions.
    Flaky,
    /// They have this digest after the event under all conditions.
    Stable(Option<u32>),
}

#[derive(Clone, Copy)]
struct Conditions {
    variant: usize,
    traced: bool,
    trial: Trial,
}

impl Conditions {
    fn with(self, change: impl FnOnce(&mut Trial)) -> Conditions {
        let mut trial = self.trial;
        change(&mut trial);
        Conditions { trial, ..self }
    }
}

impl Check<'_> {
    /// Runs as far as `last_event`, by which the runs in these two slots had differed.
    pub fn vary_conditions(&mut self, last_event: u64, slots: [usize; 2]) -> Option<Verdict> {
        let trial = Trial { last_event, ..Trial::default() };
        let plain = Conditions { variant: slots[0], traced: false, trial };
        let usual = self.digest_under(plain)?;
        for (diagnosis, changed) in [
            (
                Diagnosis::Uninitialised(Vec::new()),
                plain.with(|it| it.dirty_allocations = u64::MAX),
            ),
            (Diagnosis::AddressOrder, plain.with(|it| it.mirrored = true)),
            (Diagnosis::Environment, Conditions { variant: slots[1], ..plain }),
            (Diagnosis::Tracing, Conditions { traced: true, ..plain }),
        ] {
            let unusual = self.digest_under(changed)?;
            if unusual == usual {
                continue;
            }
            for (conditions, digest) in [(plain, usual), (changed, unusual)].repeat(CONFIRMATIONS) {
                if self.digest_under(conditions)? != digest {
                    return Some(Verdict::Flaky);
                }
            }
            if matches!(diagnosis, Diagnosis::Tracing) {
                return Some(Verdict::Tracing);
            }
            // These two may diverge sooner than the runs that first showed the mismatch.
            let (handler, versions) = self.first_divergence([plain, changed])?;
            let diagnosis = match diagnosis {
                Diagnosis::Uninitialised(_) => {
                    let shorter = plain.with(|it| it.last_event = handler.number);
                    Diagnosis::Uninitialised(
                        self.origin_of_uninitialised(shorter).unwrap_or_default(),
                    )
                }
                other => other,
            };
            return Some(Verdict::Follows { diagnosis, handler, versions });
        }
        Some(Verdict::Stable(usual))
    }

    /// The first handler that goes differently under two sets of conditions, and both its traces.
    fn first_divergence(
        &mut self,
        diff: [Conditions; 2],
    ) -> Option<(HandlerInfo, Box<[TraceEvent; 2]>)> {
        let (one, other) = (self.try_quietly(diff[0])?.0, self.try_quietly(diff[1])?.0);
        let common = one.recording.steps_in_common(&other.recording)?;
        let handler = one.recording.step(common.checked_sub(1)?)?.handler;
        let [one, other] = diff.map(|side| {
            let (shorter, mut traced) = (side.with(|it| it.last_event = handler.number), None);
            self.try_out(shorter, trace_instant(&handler), &mut keep(handler.number, &mut traced))?;
            traced
        });
        let versions = Box::new([one?, other?]);
        (versions[0] != versions[1]).then_some((handler, versions))
    }

    /// Finds by bisection the first allocation whose garbage matters, and gives its backtrace.
    fn origin_of_uninitialised(&mut self, clean: Conditions) -> Option<Vec<Frame>> {
        let (process, Reply::Stopped { allocations, .. }) = self.try_quietly(clean)? else {
            return None;
        };
        let usual = process.recording.digest_after(clean.trial.last_event);
        let (mut harmless, mut harmful) = (0, allocations);
        while harmless + 1 < harmful {
            let middle = harmless.midpoint(harmful);
            let digest = self.digest_under(clean.with(|it| it.dirty_allocations = middle))?;
            *(if digest == usual { &mut harmless } else { &mut harmful }) = middle;
        }
        let at_origin = clean.with(|it| it.last_allocation = Some(harmless));
        let (_, Reply::Stopped { frames, .. }) = self.try_quietly(at_origin)? else { return None };
        let frames = crash::backtrace(self.runner.build().symbols.frames(&frames));
        // A buffer often grows deep inside a library, whose calls would crowd out its owner's.
        Some(frames.into_iter().filter(crash::is_in_workspace).collect())
    }

    /// The inner `None` is a run that did not get beyond the last event.
    fn digest_under(&mut self, conditions: Conditions) -> Option<Option<u32>> {
        Some(self.try_quietly(conditions)?.0.recording.digest_after(conditions.trial.last_event))
    }

    fn try_quietly(&mut self, conditions: Conditions) -> Option<(Process, Reply<'static>)> {
        let tracing = if conditions.traced { Tracing::Discard } else { Tracing::Off };
        self.try_out(conditions, tracing, &mut |_| Ok(()))
    }

    fn try_out(
        &mut self,
        Conditions { variant, trial, .. }: Conditions,
        tracing: Tracing,
        sink: Sink<'_>,
    ) -> Option<(Process, Reply<'static>)> {
        let mut process = self.runner.start(variant).ok()?;
        let request = Request::Try(self.input.subject(), tracing, self.runner.limits, trial);
        let reply = process.ask(&request, sink).ok()??;
        process.end();
        self.spend(process.charge_for(&reply));
        // An older build refuses what it does not know.
        (!matches!(reply, Reply::Refused(_))).then_some((process, reply))
    }
}
