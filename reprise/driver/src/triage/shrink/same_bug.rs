//! Decides whether a smaller plan's failure is still the same bug.
//!
//! Two bugs can have one symptom, and each of a shrinker's hundreds of runs is a chance to slip
//! from a rare bug to a common one. So a failure must also hit most of the same *key probes*: those
//! that were hit too close to the original failure for coincidence. Rarer probes weigh more.
//!
//! Some key probes are irrelevant. One is dropped if the failure recurs without it, at the same
//! instant and on the same nodes, unless a new probe has taken its place.
//!
//! A failure is always rejected if it shows a [`Difference`], or if a new probe's only hit is at
//! the very instant of the failure.

use super::runaway::is_growth;
use crate::triage::failed_run::{FailedRun, ProbeHit};
use crate::triage::parallel::RunMode;
use crate::triage::{Difference, FailureType};
use reprise_plan::{Failure, Plan, Seed, Span};
use std::collections::BTreeSet;

/// A probe is a key probe if the chance of coincidence, in thousandths, is below this.
const KEY_PROBE_COINCIDENCE: u64 = 100;
/// Failures this close in time, under the same luck, are one and the same.
const SAME_INSTANT: Span = Span::millis(100);
/// Added to the distance within which a key probe must lie.
const SLACK: Span = Span::secs(3);
/// The weight of a probe that was hit once.
const WEIGHT_MAX: u32 = 1_000;

/// How much of the evidence must agree, in percent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Strictness {
    /// Most of it.
    Strict = 55,
    /// Some of it. For the few runs that decide whether a plan is minimal.
    Lenient = 34,
}

#[derive(Clone, Debug)]
pub(super) struct SameBugTest {
    key_probes: Vec<KeyProbe>,
    /// The probes that the first failing run hit at any time.
    initial_probes: Vec<usize>,
    /// The probes that accepted failures hit at their very instant.
    at_the_instant: BTreeSet<usize>,
    /// The last failure that was accepted.
    latest: FailureContext,
}

#[derive(Clone, Copy, Debug)]
struct KeyProbe {
    probe: usize,
    within: Span,
    weight: u32,
}

#[derive(Clone, Debug)]
struct FailureContext {
    failure: Failure,
    luck: Seed,
    at: Span,
    onset: Span,
    probe_hits: Vec<ProbeHit>,
}

impl FailureContext {
    fn of(plan: &Plan, failed_run: FailedRun<'_>) -> FailureContext {
        FailureContext {
            failure: failed_run.failure.clone(),
            luck: plan.luck,
            at: failed_run.at(),
            onset: failed_run.onset(plan),
            probe_hits: failed_run.probe_hits().collect(),
        }
    }

    fn key_probes(&self) -> impl Iterator<Item = KeyProbe> {
        let close = |it: &&ProbeHit| it.coincidence(self.onset) < KEY_PROBE_COINCIDENCE;
        self.probe_hits.iter().filter(close).map(|hit| KeyProbe {
            probe: hit.probe,
            within: self.onset.saturating_sub(hit.last) * 4 + SLACK,
            weight: WEIGHT_MAX / hit.hits.clamp(1, WEIGHT_MAX),
        })
    }

    fn passes(&self, key_probe: &KeyProbe) -> bool {
        let near = |it: &ProbeHit| self.onset <= it.last + key_probe.within;
        self.probe_hits.iter().any(|it| it.probe == key_probe.probe && near(it))
    }

    /// The probes whose only hit came at the instant of the failure.
    fn probes_at_the_instant(&self) -> impl Iterator<Item = usize> {
        self.probe_hits.iter().filter(|it| it.last == self.at && it.hits == 1).map(|it| it.probe)
    }

    fn coincides_with(&self, other: &FailureContext) -> bool {
        let apart = self.at.max(other.at) - self.at.min(other.at);
        self.luck == other.luck
            && self.failure.nodes == other.failure.nodes
            && apart <= SAME_INSTANT
    }
}

impl SameBugTest {
    /// A test with no key probes yet. It compares failure types, wording, and probes hit at the
    /// instant of failure.
    pub fn by_failure_type(plan: &Plan, failed_run: FailedRun<'_>) -> SameBugTest {
        let initial_probes = failed_run.probe_hits().map(|hit| hit.probe).collect();
        let latest = FailureContext::of(plan, failed_run);
        let at_the_instant = latest.probes_at_the_instant().collect();
        SameBugTest { key_probes: Vec::new(), initial_probes, at_the_instant, latest }
    }

    /// From now on, a failure must hit the key probes of the latest accepted one.
    pub fn fix_key_probes(&mut self) {
        self.key_probes = self.latest.key_probes().collect();
    }

    pub fn accepts(
        &self,
        plan: &Plan,
        failed_run: FailedRun<'_>,
        strictness: Strictness,
        limits: RunMode,
    ) -> bool {
        let context = FailureContext::of(plan, failed_run);
        let is_new = |probe| !self.at_the_instant.contains(&probe);
        let failures = [&self.latest.failure, &context.failure];
        let both_grow = failures.iter().all(|failure| is_growth(&FailureType::of(failure)));
        // Tight limits stop growth at another place. What they accept is proven later.
        let is_excused = both_grow && limits == RunMode::Tight;
        if Difference::between(failures[0], failures[1]).is_some() && !is_excused
            || !context.coincides_with(&self.latest) && context.probes_at_the_instant().any(is_new)
        {
            return false;
        }
        let (mut kept, mut lost) = (0, 0);
        for key_probe in &self.key_probes {
            *if context.passes(key_probe) { &mut kept } else { &mut lost } += key_probe.weight;
        }
        // In a short run every probe is rare, so new probes count against it only as far as key
        // probes were lost.
        let is_novel = |key_probe: &KeyProbe| !self.initial_probes.contains(&key_probe.probe);
        let gained: u32 = context.key_probes().filter(is_novel).map(|it| it.weight).sum();
        let replaced = gained.min(lost);
        let is_same_instant = replaced == 0 && context.coincides_with(&self.latest);
        let against = if is_same_instant { 0 } else { lost + replaced };
        100 * kept >= strictness as u32 * (kept + against)
    }

    /// Makes an accepted plan's failure the one with which later failures are compared.
    pub fn follow(&mut self, plan: &Plan, failed_run: FailedRun<'_>) {
        let context = FailureContext::of(plan, failed_run);
        if context.coincides_with(&self.latest) {
            self.key_probes.retain(|it| context.passes(it) || !self.latest.passes(it));
        }
        self.at_the_instant.extend(context.probes_at_the_instant());
        self.latest = context;
    }
}
