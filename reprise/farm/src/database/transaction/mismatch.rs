//! A seed that ran differently on two machines, from being noticed to being recorded as a failure.
//!
//! The first such seed of a campaign goes back and forth between the two machines, until they have
//! found the event that differs. If that search cannot finish, the failure is recorded without it.

use super::Transaction;
use super::failures::{Report, Source};
use crate::api::{FarmId, digest_of};
use crate::database::Error;
use crate::database::state::{JobKind, Mismatch};
use reprise_driver::runner::{BisectStep, MACHINE_MISMATCH};
use reprise_driver::triage::FailureType;
use reprise_plan::{Failure, FailureKind};

/// No run is long enough to need more rounds of bisection than this.
const ROUNDS_MAX: u32 = 8;

impl Transaction<'_> {
    pub(super) fn notice_mismatch(
        &mut self,
        campaign: FarmId,
        mismatch: Mismatch,
    ) -> Result<(), Error> {
        // Only the first failure of a failure type keeps its evidence.
        let digest = digest_of(&FailureType::of(&failure(&mismatch)));
        match self.find_failure_type(campaign, digest)? {
            Some(_) => self.record_mismatch(campaign, &mismatch),
            None => self.add_job(campaign, JobKind::Locate(Box::new(mismatch)), None, &()),
        }
        Ok(())
    }

    /// Takes one machine's step of the bisection.
    pub(super) fn take_bisect_step(
        &mut self,
        campaign: FarmId,
        mut mismatch: Mismatch,
        bisect_step: &BisectStep,
    ) {
        mismatch.bisect_step = Some(bisect_step.clone());
        if matches!(bisect_step, BisectStep::Found { .. }) || mismatch.rounds == ROUNDS_MAX {
            return self.record_mismatch(campaign, &mismatch);
        }
        mismatch.sides.reverse();
        mismatch.rounds += 1;
        self.add_job(campaign, JobKind::Locate(Box::new(mismatch)), None, &());
    }

    /// Turns the seed's pass into a failure.
    pub(super) fn record_mismatch(&mut self, campaign: FarmId, mismatch: &Mismatch) {
        let (seed, plan) = (mismatch.seed, Some(mismatch.plan.clone()));
        self.report(campaign, Report::of(seed, failure(mismatch), plan, Source::Second));
    }
}

fn failure(Mismatch { seed, sides, bisect_step, .. }: &Mismatch) -> Failure {
    let [one, other] = sides.each_ref().map(|side| &side.machine);
    let mut summary = format!("Seed {seed} had one trace on {one}, and another on {other}.");
    let mut evidence = Vec::from_iter(sides.iter().map(|side| {
        format!("on {}, the trace's hash was {}: {}", side.machine, side.trace_hash, side.ending)
    }));
    let mut handler = None;
    if let Some(BisectStep::Found { handler: found, evidence: versions }) = bisect_step {
        summary += &format!(" They first differ in {found}.");
        evidence.push(format!("below, one side is {one} and the other side is {other}"));
        evidence.extend(versions.iter().cloned());
        handler = Some(found.clone());
    } else {
        evidence
            .push("to find where they differ, compare `replay --trace` on both machines".into());
    }
    Failure {
        kind: FailureKind::Nondeterminism,
        property: MACHINE_MISMATCH.into(),
        symptom: "the trace differs between workers".into(),
        summary,
        evidence,
        nodes: Vec::new(),
        events: handler.iter().map(|handler| handler.number).collect(),
        at: handler.as_ref().map(|handler| handler.at),
        handler,
    }
}
