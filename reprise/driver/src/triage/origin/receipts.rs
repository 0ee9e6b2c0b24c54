//! Finds a receipt for each failure of one symptom, or else the failure that has none.
//!
//! 1. The base runs the failure's own plan. If it fails at the very same event, that run is the receipt.
//! 2. Otherwise the failure must match a [`KnownBug`] that a run of the base has shown.
//! 3. For one that matches none, a failure of the base under the same plan is shrunk there, which gives another
//!    known bug. That does not depend on the change, so later comparisons can use it too.
//! 4. One that still matches none is shrunk, and the builds are compared near it. That gives another known bug,
//!    or ends the search.
//! 5. A new bug can match an old one's filter. So the failure that speaks most against the change, among those
//!    that only a filter has excused, goes through step 4 as well.

use super::lenient::Lenient;
use super::screen::{SUSPICIOUS_LEAD, Screen, Suspect};
use super::{Attribution, BugOrigin, Change, Doubt, Receipt, is_shown, repeats};
use crate::runner::Run;
use crate::triage::analyse::{analyse_within, reproduce};
use crate::triage::compare::{Pair, compare};
use crate::triage::failed_run::FailedRun;
use crate::triage::known_bug::{ending_at, has_symptom};
use crate::triage::parallel::{RunMode, each_on_threads, run_all, run_until};
use crate::triage::vary::reroll;
use crate::triage::{
    FailureType, KnownBug, Likeness, Oracle, Refusal, ShrunkFailure, TriageError, Witness, analyse,
};
use reprise_plan::{Catalog, FailureKind, Plan};
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// There may be too many plans to hold at once.
const ROUND: usize = 64;
/// The base runs a failure's plan under up to so many other lucks, to find one of its own.
const LUCKS_MAX: u64 = 8;
/// So many failures that match no filter wait for those which are cheaper to learn from.
const WAITING_MAX: usize = 256;
/// Once the base has had no answer to so many, the next is shrunk at once, since the change is likely to blame.
const UNANSWERED_MAX: usize = 8;
/// A change has left the schedule alone if the base repeats so many failures for each that it does not. Any
/// of the rest is then suspicious.
const REPEATS_PER_SUSPECT: usize = 8;
/// If a failure can do without a filter, shrinking for one takes at most these, or about ten core-seconds.
const LEARNING_EVENTS_MAX: u64 = 15_000_000;

/// A bug that the hunt was told to ignore.
#[derive(Clone)]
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
    /// Receipts of earlier comparisons, which this base has yet to confirm.
    earlier: Vec<Receipt>,
    /// The failures that match no filter yet.
    waiting: Vec<Suspect>,
    /// Those that only a filter has excused.
    screen: Screen,
    /// How many failures the base has not repeated.
    unrepeated: usize,
    /// How many of those have the `repeated` receipt all the same, since the base fails their plans.
    plans_shared: usize,
}

impl Change<'_> {
    /// Judges the failures that `plans` have had on the change, all of which have this symptom. The `earlier`
    /// receipts may be of any base, since each is used only if this one still fails so.
    pub fn judge(
        &self,
        failure_type: &FailureType,
        known: Vec<Known>,
        earlier: Vec<Receipt>,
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
                earlier,
                waiting: Vec::new(),
                screen: Screen::default(),
                unrepeated: 0,
                plans_shared: 0,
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
            let pairs = self.run_a_round(round)?;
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
                    (base, Some(run)) => {
                        let witness = Witness { plan, run };
                        let fails_on_base = base.iter().any(|run| is_shown(witness.failure(), run));
                        suspects.push(Suspect { place, witness, fails_on_base });
                    }
                    (_, None) => {
                        let attribution = Attribution::undecided(Doubt::NotRepeated);
                        return Ok(Some(Unexcused { place, shrunk: None, attribution }));
                    }
                }
            }
            self.unrepeated += suspects.len();
            if !suspects.is_empty() {
                self.confirm_earlier_receipts()?;
            }
            self.match_all(suspects)?;
            if (self.waiting.len() >= WAITING_MAX || plans.peek().is_none())
                && let Some(unexcused) = self.inherit_all()?
            {
                return Ok(Some(unexcused));
            }
        }
        let is_schedule_kept = self.repeats() >= REPEATS_PER_SUSPECT * self.unrepeated;
        let screen = std::mem::take(&mut self.screen);
        let suspect = screen.most_suspicious(self.ready, is_schedule_kept)?;
        let Some(Suspect { place, witness, .. }) = suspect else { return Ok(None) };
        let (shrunk, attribution) = self.compare_near(&witness, &[])?;
        // It has its receipt. After a shift of schedule, a few failures near its plan say nothing against that.
        let is_outnumbered =
            attribution.failed as i64 > attribution.failed_on_base as i64 + SUSPICIOUS_LEAD;
        let is_vetoed = attribution.origin != BugOrigin::Inherited
            && (is_schedule_kept || is_outnumbered || attribution.variations == 0);
        Ok(is_vetoed.then_some(Unexcused { place, shrunk: Some(shrunk), attribution }))
    }

    /// Runs some plans on the change, and on the base unless that is known to repeat few of them. A failure
    /// then needs a filter anyway, and the screen has its suspects.
    fn run_a_round(&self, plans: Vec<Plan>) -> Result<Vec<Pair>, TriageError> {
        if self.unrepeated <= self.repeats() || !self.screen.is_full() {
            return Ok(compare(self.ready.base, self.ready.head, plans, u64::MAX)?.pairs);
        }
        let runs = run_all(self.ready.head, &plans)?.runs;
        Ok(plans
            .into_iter()
            .zip(runs)
            .map(|(plan, after)| Pair { plan, before: None, after })
            .collect())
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

    /// Takes those of the earlier receipts whose bugs this base still has.
    fn confirm_earlier_receipts(&mut self) -> Result<(), TriageError> {
        for Receipt { plan, bug, .. } in std::mem::take(&mut self.earlier) {
            let Some(bug) = bug.filter(|bug| !self.known().contains(&bug)) else { continue };
            if let Some(plan) = self.change.still_on_base(self.failure_type, &plan, Some(&bug))? {
                self.inherited.push(Receipt { plan, bug: Some(bug), failures: 0 });
            }
        }
        Ok(())
    }

    /// Matches failures against the known bugs. Those that none accounts for are left waiting.
    fn match_all(&mut self, suspects: Vec<Suspect>) -> Result<(), TriageError> {
        let jobs = self.ready.head.jobs();
        let answers = each_on_threads(jobs, &suspects, |suspect| self.examine(&suspect.witness))?;
        for (suspect, likeness) in suspects.into_iter().zip(answers) {
            match likeness {
                Likeness::Excused(known) => self.add_match(known, suspect),
                Likeness::Undecided => self.waiting.push(suspect),
                // It may be the same plan with fewer faults, and that is all that lacks a receipt.
                Likeness::Other(other, _) => {
                    self.waiting.push(Suspect { witness: *other, ..suspect })
                }
            }
        }
        Ok(())
    }

    /// Finds receipts for the waiting failures, or else gives one that has none. The short plans that fail on
    /// both builds come first, since they are cheap to shrink, and their filters may account for the others.
    fn inherit_all(&mut self) -> Result<Option<Unexcused>, TriageError> {
        let mut studied = BTreeSet::new();
        loop {
            let unanswered = self.waiting.iter().filter(|suspect| studied.contains(&suspect.place));
            let has_many = unanswered.count() >= UNANSWERED_MAX;
            self.waiting.sort_by_key(|Suspect { place, witness, fails_on_base }| {
                Reverse((studied.contains(place) != has_many, !fails_on_base, witness.run.events))
            });
            let Some(suspect) = self.waiting.pop() else { return Ok(None) };
            let (place, filters) = (suspect.place, self.inherited.len());
            if studied.insert(place) {
                self.study_on_base(suspect)?;
            } else if let Some((shrunk, attribution)) = self.inherit(&suspect.witness)? {
                return Ok(Some(Unexcused { place, shrunk: Some(shrunk), attribution }));
            }
            if self.inherited.len() > filters {
                let waiting = std::mem::take(&mut self.waiting);
                self.match_all(waiting)?;
            }
        }
    }

    /// Looks for a failure of the base under a suspect's plan, and learns a filter from that. If it gives none,
    /// but came after the same faults, it is itself the receipt. Otherwise the suspect goes on waiting.
    fn study_on_base(&mut self, suspect: Suspect) -> Result<(), TriageError> {
        let witness = &suspect.witness;
        let can_study = KnownBug::can_learn(self.failure_type) && !self.has_new_probes(witness);
        let found = if can_study { self.failure_of_base(witness)? } else { None };
        let Some(of_base) = found else {
            self.waiting.push(suspect);
            return Ok(());
        };
        if of_base.plan == witness.plan && repeats(&witness.run, &of_base.run) {
            return self.add_repeat(&witness.plan);
        }
        let is_alike = follow_the_same_faults(witness, &of_base);
        let answers = self.answers_to(&of_base);
        let has_only_words = answers.contains(&Err(Refusal::OnlyWords));
        if !(answers.contains(&Ok(())) || is_alike && has_only_words) {
            self.learn(&of_base, if is_alike { LEARNING_EVENTS_MAX } else { u64::MAX })?;
        }
        // Where there is a filter, a failure that does not match it may be of another bug.
        if is_alike && !self.answers_to(&of_base).contains(&Ok(())) {
            self.add_repeat(&of_base.plan)?;
            self.plans_shared += 1;
            self.screen.add(suspect);
        } else {
            self.waiting.push(suspect);
        }
        Ok(())
    }

    /// What each known bug makes of a failure of the base.
    fn answers_to(&self, Witness { plan, run }: &Witness) -> Vec<Result<(), Refusal>> {
        self.known().iter().map(|bug| bug.receipt(self.ready.base.catalog(), plan, run)).collect()
    }

    /// A failure in a witness's words, under its plan with the same luck or another.
    fn failure_of_base(&self, witness: &Witness) -> Result<Option<Witness>, TriageError> {
        let is_sought = |run: &Run| is_shown(witness.failure(), run);
        let lucks = (0..LUCKS_MAX).map(|luck| reroll(&witness.plan, luck));
        // The same luck mostly does, so spare jobs do not run the others ahead of it.
        for plans in [vec![witness.plan.clone()], lucks.collect()] {
            let batch = run_until(self.ready.base, &plans, RunMode::Once, |_, run| is_sought(run))?;
            if let Some((plan, Some(run))) = plans.into_iter().zip(batch.runs).next_back()
                && is_sought(&run)
            {
                return Ok(Some(Witness { plan, run }));
            }
        }
        Ok(None)
    }

    /// Shrinks a failure of the base there, and adds its filter. One that is too fragile to vary gives none,
    /// since nothing would be known of its probes.
    fn learn(&mut self, of_base: &Witness, events_max: u64) -> Result<(), TriageError> {
        let base = self.ready.base;
        let shrunk = analyse_within(base, &of_base.plan, events_max)?;
        if !shrunk.variations.is_decisive() {
            return Ok(());
        }
        let mut bug = KnownBug::learn(base, &shrunk)?;
        bug.widen_to(base.catalog(), of_base);
        if !self.known().contains(&&bug) {
            let plan = Lenient(self.change).adapted(&shrunk.plan)?;
            self.inherited.push(Receipt { plan, bug: Some(bug), failures: 0 });
        }
        Ok(())
    }

    /// No run of the base can answer for code that it lacks.
    fn has_new_probes(&self, witness: &Witness) -> bool {
        !self.ready.new_probes(&witness.run).is_subset(&self.needless_probes)
    }

    /// The accepted bugs, and then the inherited ones.
    fn known(&self) -> Vec<&KnownBug> {
        self.accepted.iter().chain(self.inherited.iter().flat_map(|receipt| &receipt.bug)).collect()
    }

    fn examine(&self, witness: &Witness) -> Result<Likeness, TriageError> {
        let head = self.ready.head;
        let mut known = self.known();
        if self.has_new_probes(witness) {
            known.truncate(self.accepted.len());
        }
        KnownBug::examine(&known, witness, head.catalog(), |plan| head.run(plan))
    }

    fn add_match(&mut self, known: usize, suspect: Suspect) {
        let Some(inherited) = known.checked_sub(self.accepted.len()) else { return };
        self.inherited[inherited].failures += 1;
        self.screen.add(suspect);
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
        if attribution.is_too_fragile()
            && !self.has_new_probes(witness)
            && let Some(plan) = self.change.repeat_behind(witness, &shrunk.plan)?
        {
            self.plans_shared += 1;
            return self.add_repeat(&plan).map(|()| None);
        }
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
            FailureKind::Nondeterminism => ShrunkFailure::whole(witness),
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
        self.repeated.as_ref().map_or(0, |receipt| receipt.failures) - self.plans_shared
    }
}

/// Whether no fault is due between two failures of one plan.
fn follow_the_same_faults(one: &Witness, other: &Witness) -> bool {
    let faults_before = |Witness { plan, run }: &Witness| {
        let at = FailedRun::of(run).expect("a witness has failed").at();
        plan.faults.iter().filter(|fault| fault.at <= at).count()
    };
    faults_before(one) == faults_before(other)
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

    /// A gate has one budget for all its runs, so none is made on a small chance of being needed.
    fn has_jobs_to_itself(&self) -> bool {
        false
    }

    fn jobs(&self) -> usize {
        self.change.head.jobs()
    }
}
