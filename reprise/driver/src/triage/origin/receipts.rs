//! Finds a receipt for each failure of one symptom, or else the failure that has none.
//!
//! 1. The base runs the failure's own plan. If it fails at the very same event, that run is the receipt.
//! 2. Otherwise the failure must match a [`KnownBug`] that a run of the base has shown.
//! 3. One that matches none is shrunk, and the builds are compared near it. That gives another known bug, or
//!    ends the search.
//! 4. A new bug can match an old one's filter. So the failure from step 2 that speaks most against the change
//!    goes through step 3 as well.

use super::lenient::Lenient;
use super::{Attribution, BugOrigin, Change, Doubt, Receipt, is_shown, repeats};
use crate::runner::Run;
use crate::triage::analyse::reproduce;
use crate::triage::compare::{Pair, compare};
use crate::triage::known_bug::{ending_at, has_symptom};
use crate::triage::parallel::{each_on_threads, run_all};
use crate::triage::vary::reroll;
use crate::triage::{
    FailureType, KnownBug, Likeness, Oracle, ShrunkFailure, TriageError, Witness, analyse,
};
use reprise_plan::{Catalog, FailureKind, Plan};
use std::collections::BTreeSet;

/// There may be too many plans to hold at once.
const ROUND: usize = 64;
/// So many of the failures that only match a filter are run again, under up to so many other lucks.
const SUSPECTS_MAX: usize = 32;
const LUCKS_MAX: u64 = 8;
/// These take about twenty core-seconds.
const SUSPECT_EVENTS_MAX: u64 = 30_000_000;
/// A suspect is compared in full if so many more of its lucks fail on the change than on the base.
const SUSPICIOUS_LEAD: i64 = 3;
/// A change has left the schedule alone if the base repeats so many failures for each that it does not. Any
/// of the rest is then suspicious.
const REPEATS_PER_SUSPECT: usize = 8;

/// A bug that the hunt was told to ignore.
pub struct Known {
    /// Its filter.
    pub bug: KnownBug,
    /// A plan that shows it on the base. Without one it is a new bug, which the user has accepted.
    pub on_base: Option<Plan>,
}

/// What has become of some failures.
#[derive(Debug, Default)]
pub struct Judgement {
    /// Those of the base. The accepted bugs answer for the other failures.
    pub receipts: Vec<Receipt>,
    /// The first that has no receipt. The later ones were not looked at.
    pub unexcused: Option<Unexcused>,
}

/// A failure that counts against the change.
#[derive(Debug)]
pub struct Unexcused {
    /// The place of its plan among those that were given.
    pub place: usize,
    /// What came of shrinking it, unless it did not come again.
    pub shrunk: Option<ShrunkFailure>,
    /// Why it counts.
    pub attribution: Attribution,
}

/// A failure that the base does not repeat, and the place of its plan.
type Suspect = (usize, Witness);

struct Search<'a> {
    /// The builds as they are.
    change: Change<'a>,
    /// The same, ready to run each other's plans.
    ready: Change<'a>,
    failure_type: &'a FailureType,
    accepted: Vec<KnownBug>,
    /// Each has a filter.
    inherited: Vec<Receipt>,
    repeated: Option<Receipt>,
    /// Some failures of the base with the symptom, under the plans that were given.
    of_base: Vec<Witness>,
    /// The probes that the base lacks, but that an inherited failure has been shown not to need.
    needless_probes: BTreeSet<String>,
    /// The first few failures that only a filter has excused.
    suspects: Vec<Suspect>,
    /// How many failures the base has not repeated.
    unrepeated: usize,
}

impl Change<'_> {
    /// Judges the failures that `plans` have had on the change, all of which have this symptom.
    pub fn judge(
        &self,
        failure_type: &FailureType,
        known: Vec<Known>,
        plans: impl IntoIterator<Item = Plan>,
    ) -> Result<Judgement, TriageError> {
        let (mut accepted, mut inherited) = (Vec::new(), Vec::new());
        for Known { bug, on_base } in known {
            match on_base {
                Some(plan) => inherited.push(Receipt { plan, bug: Some(bug), failures: 0 }),
                None => accepted.push(bug),
            }
        }
        self.ready_for(failure_type.kind, |ready| {
            let mut search = Search {
                change: *self,
                ready,
                failure_type,
                accepted,
                inherited,
                repeated: None,
                of_base: Vec::new(),
                needless_probes: BTreeSet::new(),
                suspects: Vec::new(),
                unrepeated: 0,
            };
            let unexcused = search.first_unexcused(plans.into_iter())?;
            let receipts = search.repeated.into_iter().chain(search.inherited);
            let receipts = receipts.filter(|receipt| receipt.failures > 0).collect();
            Ok(Judgement { receipts, unexcused })
        })
    }

    /// The plan or a variation of it, as the base runs that, if it gives the base a run that `is_sought`.
    pub fn show_on_base(
        &self,
        plan: &Plan,
        is_sought: impl Fn(&Catalog, &Run) -> bool + Sync,
    ) -> Result<Option<Plan>, TriageError> {
        let base = Lenient(*self);
        let witness = reproduce(&base, plan, |run| is_sought(base.catalog(), run))?;
        witness.map(|witness| base.adapted(&witness.plan)).transpose()
    }
}

impl Search<'_> {
    fn first_unexcused(
        &mut self,
        plans: impl Iterator<Item = Plan>,
    ) -> Result<Option<Unexcused>, TriageError> {
        let failure_type = self.failure_type;
        let mut plans = plans.map(|plan| ending_at(&plan, failure_type)).enumerate().peekable();
        while plans.peek().is_some() {
            let (places, round): (Vec<_>, Vec<_>) = plans.by_ref().take(ROUND).unzip();
            let pairs = compare(self.ready.base, self.ready.head, round, u64::MAX)?.pairs;
            let mut suspects = Vec::new();
            for (place, Pair { plan, before, after }) in places.into_iter().zip(pairs) {
                let of_base = before.iter().filter(|run| has_symptom(run, failure_type));
                let of_base = of_base.map(|run| Witness { plan: plan.clone(), run: run.clone() });
                self.of_base.extend(of_base.take(ROUND - self.of_base.len()));
                // Nondeterminism need not show in every pair of runs, nor with the same diagnosis.
                let is_leak = |run: &Run| {
                    failure_type.kind == FailureKind::Nondeterminism
                        && run.failure.iter().any(|leak| leak.property == failure_type.property)
                };
                let after = after.filter(|run| has_symptom(run, failure_type) || is_leak(run));
                match (before, after) {
                    (Some(base), _) if is_leak(&base) && has_symptom(&base, failure_type) => {
                        self.add_repeat(&plan)?
                    }
                    (Some(base), Some(head)) if repeats(&head, &base) => self.add_repeat(&plan)?,
                    (_, Some(run)) => suspects.push((place, Witness { plan, run })),
                    (_, None) => {
                        let attribution = Attribution::undecided(Doubt::NotRepeated);
                        return Ok(Some(Unexcused { place, shrunk: None, attribution }));
                    }
                }
            }
            if let Some(unexcused) = self.match_all(suspects)? {
                return Ok(Some(unexcused));
            }
        }
        let Some((place, witness)) = self.most_suspicious()? else { return Ok(None) };
        let (shrunk, attribution) = self.compare_near(&witness, &[])?;
        // It has its receipt. A few failures near its plan, or none, say nothing against that.
        let is_outnumbered =
            attribution.failed as i64 > attribution.failed_on_base as i64 + SUSPICIOUS_LEAD;
        let is_vetoed = attribution.origin != BugOrigin::Inherited
            && (is_outnumbered || attribution.variations == 0);
        Ok(is_vetoed.then_some(Unexcused { place, shrunk: Some(shrunk), attribution }))
    }

    fn add_repeat(&mut self, plan: &Plan) -> Result<(), TriageError> {
        match &mut self.repeated {
            Some(receipt) => receipt.failures += 1,
            None => {
                let plan = Lenient(self.change).adapted(plan)?;
                self.repeated = Some(Receipt { plan, bug: None, failures: 1 });
            }
        }
        Ok(())
    }

    /// Matches failures against the known bugs, and compares the builds near each that none accounts for.
    fn match_all(&mut self, suspects: Vec<Suspect>) -> Result<Option<Unexcused>, TriageError> {
        self.unrepeated += suspects.len();
        let bugs_before = self.inherited.len();
        let jobs = self.ready.head.jobs();
        let answers = each_on_threads(jobs, &suspects, |(_, witness)| self.examine(witness))?;
        for ((place, witness), mut likeness) in suspects.into_iter().zip(answers) {
            if !matches!(likeness, Likeness::Excused(_)) && self.inherited.len() > bugs_before {
                likeness = self.examine(&witness)?;
            }
            let lacking = match likeness {
                Likeness::Excused(known) => {
                    self.add_match(known, (place, witness));
                    continue;
                }
                Likeness::Undecided => witness,
                Likeness::Other(other, _) => *other,
            };
            if let Some((shrunk, attribution)) = self.inherit(&lacking)? {
                return Ok(Some(Unexcused { place, shrunk: Some(shrunk), attribution }));
            }
        }
        Ok(None)
    }

    /// The accepted bugs, and then the inherited ones.
    fn known(&self) -> Vec<&KnownBug> {
        self.accepted.iter().chain(self.inherited.iter().flat_map(|receipt| &receipt.bug)).collect()
    }

    fn examine(&self, witness: &Witness) -> Result<Likeness, TriageError> {
        let head = self.ready.head;
        let mut known = self.known();
        // No run of the base can answer for code that it lacks.
        if !self.ready.new_probes(&witness.run).is_subset(&self.needless_probes) {
            known.truncate(self.accepted.len());
        }
        KnownBug::examine(&known, witness, head.catalog(), |plan| head.run(plan))
    }

    fn add_match(&mut self, known: usize, suspect: Suspect) {
        let Some(inherited) = known.checked_sub(self.accepted.len()) else { return };
        self.inherited[inherited].failures += 1;
        if self.suspects.len() < SUSPECTS_MAX {
            self.suspects.push(suspect);
        }
    }

    /// Finds a run of the base for a failure that no known bug accounts for. If there is none, this gives the
    /// shrunk failure and the reason.
    fn inherit(
        &mut self,
        witness: &Witness,
    ) -> Result<Option<(ShrunkFailure, Attribution)>, TriageError> {
        // It may have fewer faults than the run on record.
        let on_base = run_all(self.ready.base, std::slice::from_ref(&witness.plan))?.runs;
        if on_base.iter().flatten().any(|base| repeats(&witness.run, base)) {
            return self.add_repeat(&witness.plan).map(|()| None);
        }
        let catalog = self.ready.head.catalog();
        // A failure that only reaches new probes may have any filter's receipt as it is.
        let mut known = self.known();
        if known.iter().any(|bug| bug.receipt(catalog, &witness.plan, &witness.run).is_ok()) {
            known.clear();
        }
        let (shrunk, mut attribution) = self.compare_near(witness, &known)?;
        let Some(mut receipt) = attribution.receipts.pop() else {
            return Ok(Some((shrunk, attribution)));
        };
        receipt.bug.iter_mut().for_each(|bug| bug.widen_to(catalog, witness));
        self.needless_probes.extend(self.ready.new_probes(&witness.run));
        match self.inherited.iter_mut().find(|earlier| earlier.bug == receipt.bug) {
            Some(earlier) => earlier.failures += 1,
            None => self.inherited.push(receipt),
        }
        Ok(None)
    }

    /// Shrinks a failure, so that it stays unlike the `known` bugs, and compares the builds near that.
    fn compare_near(
        &self,
        witness: &Witness,
        known: &[&KnownBug],
    ) -> Result<(ShrunkFailure, Attribution), TriageError> {
        let on_base = run_all(self.ready.base, std::slice::from_ref(&witness.plan))?.runs;
        let without_receipt = WithoutReceipt { change: self.ready, known };
        // What the base refuses may be no part of the failure.
        let head = if on_base[0].is_some() { &without_receipt } else { self.ready.head };
        let shrunk = match self.failure_type.kind {
            FailureKind::Nondeterminism => ShrunkFailure {
                plan: witness.plan.clone(),
                failure: witness.failure().clone(),
                variations: Default::default(),
                faults_before: witness.plan.faults.len(),
                minimal: false,
            },
            _ => analyse(head, &witness.plan)?,
        };
        let (mut attribution, bug) = self.change.attribute_with_filter(&shrunk)?;
        if attribution.origin == BugOrigin::Introduced && self.is_alike_on_base(&bug, witness)? {
            attribution.origin = BugOrigin::Undecided;
            attribution.doubt = Some(Doubt::BaseFailsToo);
        }
        Ok((shrunk, attribution))
    }

    /// Whether a failure of the base matches a shrunk one's filter, under a plan far from that. Shrinking takes
    /// away whatever the change does without, and an edit may have made an old bug need less.
    fn is_alike_on_base(&self, bug: &KnownBug, whole: &Witness) -> Result<bool, TriageError> {
        // Nondeterminism is not shrunk, so the faults of its plan say nothing.
        if bug.is_only_words(self.failure_type)
            || self.failure_type.kind == FailureKind::Nondeterminism
        {
            return Ok(false);
        }
        let base = self.ready.base;
        let plans = Vec::from_iter((0..LUCKS_MAX).map(|luck| reroll(&whole.plan, luck)));
        let runs = run_all(base, &plans)?.runs.into_iter().zip(plans);
        let rerolled = runs.filter_map(|(run, plan)| Some(Witness { plan, run: run? }));
        let matches = |Witness { plan, run }: &Witness| {
            has_symptom(run, self.failure_type) && bug.receipt(base.catalog(), plan, run).is_ok()
        };
        Ok(rerolled.chain(self.of_base.iter().cloned()).any(|witness| matches(&witness)))
    }

    fn repeats(&self) -> usize {
        self.repeated.as_ref().map_or(0, |receipt| receipt.failures)
    }

    /// The suspect whose plan most often fails on the change alone under other lucks, if that is suspicious.
    fn most_suspicious(&mut self) -> Result<Option<Suspect>, TriageError> {
        let mut leads = Vec::from_iter(self.suspects.drain(..).map(|suspect| (0, suspect)));
        let is_schedule_kept = self.repeats() >= REPEATS_PER_SUSPECT * self.unrepeated;
        let mut events = 0;
        for luck in 0..LUCKS_MAX {
            let plans = leads.iter().map(|(_, (_, witness))| reroll(&witness.plan, luck));
            let round = compare(self.ready.base, self.ready.head, plans, u64::MAX)?;
            for ((lead, (_, witness)), pair) in leads.iter_mut().zip(&round.pairs) {
                let failures = |run: &Option<Run>| {
                    i64::from(run.as_ref().is_some_and(|run| is_shown(witness.failure(), run)))
                };
                *lead += failures(&pair.after) - failures(&pair.before);
            }
            events += round.events;
            leads.sort_by_key(|(lead, _)| -lead);
            let kept = if events < SUSPECT_EVENTS_MAX { leads.len() - leads.len() / 4 } else { 2 };
            leads.truncate(kept);
        }
        let first = leads.into_iter().next();
        Ok(first
            .filter(|(lead, _)| is_schedule_kept || *lead >= SUSPICIOUS_LEAD)
            .map(|(_, suspect)| suspect))
    }
}

/// The changed build, less the failures that have a receipt. Shrinking on it cannot slip from a new bug to an
/// old one.
struct WithoutReceipt<'a> {
    change: Change<'a>,
    known: &'a [&'a KnownBug],
}

impl WithoutReceipt<'_> {
    fn without_receipt(&self, plan: &Plan, mut run: Run) -> Result<Run, TriageError> {
        if run.failure.is_none() {
            return Ok(run);
        }
        let is_known = self.known.iter().any(|bug| bug.receipt(self.catalog(), plan, &run).is_ok());
        let is_repeated = || -> Result<bool, TriageError> {
            let on_base = run_all(self.change.base, std::slice::from_ref(plan))?.runs;
            Ok(on_base.iter().flatten().any(|base| repeats(&run, base)))
        };
        if is_known || is_repeated()? {
            run.failure = None;
        }
        Ok(run)
    }
}

impl Oracle for WithoutReceipt<'_> {
    fn catalog(&self) -> &Catalog {
        self.change.head.catalog()
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        self.without_receipt(plan, self.change.head.run(plan)?)
    }

    /// Such a run proves nothing by itself, and the shrinker confirms its result with a whole one.
    fn run_with_tight_limits(&self, plan: &Plan) -> Result<Run, TriageError> {
        self.change.head.run_with_tight_limits(plan)
    }

    fn jobs(&self) -> usize {
        self.change.head.jobs()
    }
}
