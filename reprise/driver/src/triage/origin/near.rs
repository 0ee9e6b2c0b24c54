//! Compares a change with its base near one shrunk plan.
//!
//! Each variation has fresh luck and runs on both builds. If both have the bug, one that fails on just one
//! build is as likely to fail on either, however the change has shifted the schedule. None has children,
//! which would inherit its bias.

use super::lenient::Lenient;
use super::{Attribution, BugOrigin, Change, Doubt, Receipt, is_same_run, is_shown};
use crate::runner::Run;
use crate::triage::compare::{Comparison, Counts, Pair, compare, cost};
use crate::triage::failed_run::probes;
use crate::triage::known_bug::Sample;
use crate::triage::parallel::run_all;
use crate::triage::vary::{
    KeyedRng, aimed_by_role, forget_sites, jittered, vary, with_capped_load,
};
use crate::triage::{FailureType, KnownBug, ShrunkFailure, TriageError, Witness};
use reprise_plan::{Catalog, Failure, Plan, Span};
use std::collections::BTreeSet;

const ROUND: usize = 32;
/// A failure of the base alone outweighs this many of the change alone. So an old bug holds up a change only
/// if that makes it about so many times as likely.
const BASE_WEIGHT: i64 = 4;
/// Two builds that fail each plan equally often reach this score once in 30,000 comparisons.
const VETO_AT: i64 = 16;
/// A change that fails eight times as often reaches this one once in 300.
const NO_VETO_AT: i64 = -20;
/// So many failures of both builds, and hardly any of the change alone, end a comparison too. It takes four
/// times as many if the base passes the plan itself.
const SHARED_ENOUGH: usize = 16;
/// It takes so many failures of the change to blame it.
const BLAME_FAILURES_MIN: usize = 8;
pub(super) const VARIATIONS_MAX: usize = 2_048;
/// These take about a core-minute.
pub(super) const EVENTS_MAX: u64 = 100_000_000;
/// An answer that is still in doubt gets this many times more.
pub(super) const UNDECIDED_FACTOR: u64 = 8;
/// What a node does so soon after the run begins may be part of its boot.
const BOOT_MAX: Span = Span::secs(1);

/// The runs so far.
pub(super) struct Near<'a> {
    pub change: Change<'a>,
    pub known: &'a ShrunkFailure,
    /// The plans that are varied.
    pub roots: Vec<Plan>,
    /// The plan itself comes first, and then its variations.
    pairs: Vec<Pair>,
    /// Failures of the base under other plans, which its own search has found.
    elsewhere: Vec<Witness>,
    /// The probes that the change reaches under the first of those plans.
    reached_elsewhere: BTreeSet<String>,
    /// No runs yet, but for the plan without its faults on the change.
    faultless: Sample,
    events: u64,
}

impl Change<'_> {
    /// The origin of the bug that a plan shows on the changed build.
    pub fn attribute(&self, known: &ShrunkFailure) -> Result<Attribution, TriageError> {
        Ok(self.attribute_with_filter(known)?.0)
    }

    /// The same, with what the change's failures near the plan have in common.
    pub(super) fn attribute_with_filter(
        &self,
        known: &ShrunkFailure,
    ) -> Result<(Attribution, KnownBug), TriageError> {
        let lenient = Lenient(*self);
        let is_blind = lenient.cannot_show(&known.plan, &known.failure)?;
        let (mut attribution, bug) =
            self.ready_for(known.failure.kind, |change| Near::judge(change, known, is_blind))?;
        for receipt in &mut attribution.receipts {
            receipt.plan = lenient.adapted(&receipt.plan)?;
        }
        Ok((attribution, bug))
    }
}

impl<'a> Near<'a> {
    fn judge(
        change: Change<'a>,
        known: &'a ShrunkFailure,
        is_blind: bool,
    ) -> Result<(Attribution, KnownBug), TriageError> {
        let Some(mut near) = Near::start(change, known)? else {
            return Ok((
                Attribution::without_variations(BugOrigin::Undecided),
                KnownBug::default(),
            ));
        };
        while !near.has_enough() {
            near.run_a_round()?;
        }
        let mut is_vetoed = near.is_vetoed();
        // A veto may have come before the base had enough failures to tell their probes.
        if is_vetoed || near.receipt().is_none() {
            near.elsewhere = near.search_the_base()?;
            let first = Vec::from_iter(near.elsewhere.first().map(|witness| witness.plan.clone()));
            for run in run_all(change.head, &first)?.runs.iter().flatten() {
                near.reached_elsewhere = probes(change.head.catalog(), run);
            }
        }
        let receipt = near.receipt().filter(|_| !near.reaches_a_new_probe());
        if is_vetoed && receipt.is_some() {
            is_vetoed = !near.has_moved()?;
        }

        let counts = near.counts(|_| true);
        let mut attribution = Attribution {
            variations: counts.plans,
            failed: counts.after(),
            failed_on_base: counts.before(),
            ..Attribution::without_variations(BugOrigin::Undecided)
        };
        if let Some(receipt) = receipt.filter(|_| !is_vetoed) {
            attribution.origin = BugOrigin::Inherited;
            attribution.receipts.push(receipt);
        } else if near.failures_of_base().next().is_some() {
            let is_new = near.reaches_a_new_probe() && !is_vetoed;
            attribution.doubt =
                Some(if is_new { Doubt::BaseCannotShow } else { Doubt::BaseFailsToo });
        } else if 2 * BASE_WEIGHT as usize * near.hidden() > counts.after() {
            attribution.hidden_on_base = near.hidden();
        } else if is_blind {
            attribution.doubt = Some(Doubt::BaseCannotShow);
        } else if counts.after() >= BLAME_FAILURES_MIN {
            attribution.origin = BugOrigin::Introduced;
        }
        Ok((attribution, near.known_bug(false, true)))
    }

    /// `None` if a build refuses the plan.
    fn start(
        change: Change<'a>,
        known: &'a ShrunkFailure,
    ) -> Result<Option<Near<'a>>, TriageError> {
        let plan = Plan { recorded: None, ..known.plan.clone() };
        let own = compare(change.base, change.head, [plan.clone()], u64::MAX)?;
        let Pair { before: Some(_), after: Some(run), .. } = &own.pairs[0] else { return Ok(None) };
        let mut roots = vec![plan.clone(), aimed_by_role(&plan, run)];
        // A plan with more faults may fail for another bug.
        let sturdy = known.variations.sturdy_plan();
        roots.extend(sturdy.filter(|plan| plan.faults.len() <= known.plan.faults.len()).cloned());
        let mut faultless = Sample::default();
        faultless.run_without_faults(change.head, known)?;
        let Comparison { pairs, events, .. } = own;
        Ok(Some(Near {
            change,
            known,
            roots,
            pairs,
            elsewhere: Vec::new(),
            reached_elsewhere: BTreeSet::new(),
            faultless,
            events,
        }))
    }

    /// A variation of each root in turn.
    pub fn variation(&self, number: usize) -> Plan {
        variation(&self.roots[number % self.roots.len()], self.change.base.catalog(), number)
    }

    fn run_a_round(&mut self) -> Result<(), TriageError> {
        let tried = self.pairs.len() - 1;
        // Each run of a hang takes seconds.
        let own = &self.pairs[0];
        let each: u64 = own.before.iter().chain(&own.after).map(cost).sum();
        let count = ((EVENTS_MAX / 2 / each.max(1)) as usize).clamp(1, ROUND);
        let plans = Vec::from_iter((tried..tried + count).map(|number| self.variation(number)));
        let round = compare(self.change.base, self.change.head, plans, u64::MAX)?;
        self.events += round.events;
        self.pairs.extend(round.pairs);
        Ok(())
    }

    /// Whether more variations would add little, or are not allowed.
    fn has_enough(&self) -> bool {
        let (counts, tried) = (self.scored(), self.pairs.len() - 1);
        let base_fails_the_plan = self.sides(&self.pairs[0])[0];
        let shared_enough = SHARED_ENOUGH * if base_fails_the_plan { 1 } else { 4 };
        let is_alike = score(counts) <= NO_VETO_AT
            || (counts.both >= shared_enough && counts.after_only <= counts.before_only + 1)
            || (base_fails_the_plan && score(counts) <= 0 && tried >= 4 * ROUND)
            || (self.events >= EVENTS_MAX
                && counts.before() > 0
                && counts.after_only <= 2 * counts.before_only);
        score(counts) >= VETO_AT
            || (is_alike && self.receipt().is_some())
            || tried >= VARIATIONS_MAX
            || self.events >= UNDECIDED_FACTOR * EVENTS_MAX
    }

    /// Whether the change fails so much more often that no receipt will do.
    fn is_vetoed(&self) -> bool {
        let counts = self.scored();
        if counts.before() > 0 {
            return score(counts) >= BASE_WEIGHT;
        }
        // The base has no failure to set against even two, or fails only where the edit makes no difference.
        counts.after_only >= 2 || counts.plans < self.counts(|_| true).plans
    }

    /// The counts of the variations that speak for the change or against it. If the base passes the plan, a
    /// run that the edit has left as it was says nothing of those that it has changed.
    fn scored(&self) -> Counts {
        let base_fails_the_plan = self.sides(&self.pairs[0])[0];
        self.counts(|pair| base_fails_the_plan || !is_unchanged(pair))
    }

    /// The plan itself is left out, since it was chosen for failing on the change.
    fn counts(&self, is_wanted: impl Fn(&Pair) -> bool) -> Counts {
        let mut counts = Counts::default();
        for pair in self.pairs[1..].iter().filter(|pair| is_wanted(pair)) {
            let [on_base, on_head] = self.sides(pair);
            counts.add(pair.before.as_ref().map(|_| on_base), pair.after.as_ref().map(|_| on_head));
        }
        counts
    }

    /// Whether a plan shows the failure on the base, and on the change.
    fn sides(&self, pair: &Pair) -> [bool; 2] {
        let shows = |run: &Option<Run>| run.as_ref().is_some_and(|run| self.is_shown(run));
        let on_head = shows(&pair.after);
        [shows(&pair.before) || (on_head && is_unchanged(pair)), on_head]
    }

    pub fn is_shown(&self, run: &Run) -> bool {
        is_shown(&self.known.failure, run)
    }

    /// The share of the variations that failed on the base.
    pub fn rate_of_base(&self) -> f64 {
        let counts = self.counts(|_| true);
        counts.before() as f64 / counts.plans.max(1) as f64
    }

    fn failures_of_base(&self) -> impl Iterator<Item = (&Plan, &Run)> {
        let near = self.pairs.iter().filter(|pair| self.sides(pair)[0]);
        let near = near.filter_map(|pair| Some((&pair.plan, pair.before.as_ref()?)));
        near.chain(self.elsewhere.iter().map(|witness| (&witness.plan, &witness.run)))
    }

    fn failures_of_head(&self) -> impl Iterator<Item = &Run> {
        self.pairs.iter().filter_map(|pair| pair.after.as_ref()).filter(|run| self.is_shown(run))
    }

    /// A failure of the base that reaches every probe which marks the change's. Some failure of the change
    /// must also reach those that mark the base's, or it may have fixed one bug and brought another.
    fn receipt(&self) -> Option<Receipt> {
        let [base, head] = [self.change.base.catalog(), self.change.head.catalog()];
        let of_head = self.known_bug(false, true);
        let (plan, _) =
            self.failures_of_base().find(|(_, run)| of_head.has_probes_in(base, run))?;
        // A probe that the change reaches under the base's plan too marks that plan's place, and not the bug.
        let of_base = self.known_bug(true, false).probes() - &self.reached_elsewhere;
        self.failures_of_head().find(|run| of_base.is_subset(&probes(head, run)))?;
        Some(Receipt { plan: plan.clone(), bug: Some(self.known_bug(true, true)), failures: 1 })
    }

    /// What the failures of either build, or of both, have in common.
    fn known_bug(&self, of_base: bool, of_head: bool) -> KnownBug {
        let [base, head] = [self.change.base.catalog(), self.change.head.catalog()];
        let mut sample = self.faultless.clone();
        for pair in &self.pairs {
            let [on_base, on_head] = self.sides(pair);
            pair.before.iter().filter(|_| of_base).for_each(|run| sample.add(base, run, on_base));
            pair.after.iter().filter(|_| of_head).for_each(|run| sample.add(head, run, on_head));
        }
        for witness in self.elsewhere.iter().filter(|_| of_base) {
            sample.add(base, &witness.run, true);
        }
        sample.known_bug(self.known)
    }

    /// Whether the plan's faults lead to a probe that the base lacks, and so to code that it may lack too.
    fn reaches_a_new_probe(&self) -> bool {
        let own = &self.pairs[0];
        let run = own.after.as_ref().expect("the change has run the plan");
        !is_unchanged(own)
            && self.change.new_probes(run).iter().any(|probe| !self.faultless.is_usual(probe))
    }

    /// In how many variations the base has a failure that the change never has. That may end its run before
    /// the bug, or be the bug in other words.
    fn hidden(&self) -> usize {
        fn failure_of(run: &Option<Run>) -> Option<&Failure> {
            run.as_ref()?.failure.as_ref()
        }
        let of_head = self.pairs.iter().filter_map(|pair| failure_of(&pair.after));
        let of_head = BTreeSet::from_iter(of_head.map(FailureType::of));
        let of_base = self.pairs.iter().filter_map(|pair| failure_of(&pair.before));
        of_base.filter(|failure| !of_head.contains(&FailureType::of(failure))).count()
    }
}

impl Change<'_> {
    /// The probes that a run of the change has reached, and that the base lacks.
    pub(super) fn new_probes(&self, run: &Run) -> BTreeSet<String> {
        let mut reached = probes(self.head.catalog(), run);
        reached.retain(|name| self.base.catalog().probes.iter().all(|probe| probe.name != *name));
        reached
    }
}

/// A variation of a plan, with timing that does not favour the build on which that was found.
pub(super) fn variation(plan: &Plan, catalog: &Catalog, number: usize) -> Plan {
    let varied = forget_sites(vary(plan, catalog, number as u64));
    let rng = &mut KeyedRng::new(plan.luck, number as u64);
    let mut varied = jittered(with_capped_load(varied, plan), rng);
    // The first boot does not move, so a fault that waits for one of its calls would never strike if it did.
    if rng.one_in(2) {
        for (fault, own) in varied.faults.iter_mut().zip(&plan.faults) {
            let since_boot = own.at.saturating_sub(plan.starts_at);
            let waits = own.on.is_some() || own.crash_point.iter().any(|it| it.before.is_some());
            if waits && since_boot < BOOT_MAX {
                fault.at = since_boot;
            }
        }
    }
    varied
}

/// The evidence against the change.
fn score(counts: Counts) -> i64 {
    counts.after_only as i64 - BASE_WEIGHT * counts.before_only as i64
}

/// Whether both builds made the very same failing run.
fn is_unchanged(pair: &Pair) -> bool {
    pair.before
        .as_ref()
        .zip(pair.after.as_ref())
        .is_some_and(|(base, head)| is_same_run(base, head))
}
