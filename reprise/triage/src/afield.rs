//! The search for a bug that an edit has moved out of reach of its plan's variations.
//!
//! Doubling a timeout leaves a race in place, but the race then needs a longer fault, or one of
//! another kind. So the new build also meets stretched plans, and whole seeds. Those may wake any
//! bug, so only a failure that comes the way the old build's did is held against the fix.

use crate::incident::{Incident, probes};
use crate::parallel::run_all;
use crate::vary::{Draws, vary};
use crate::{Class, Oracle, TriageError, shrink, timeline};
use reprise_plan::{Action, Catalog, Failure, Fault, NodeId, Plan, Span, Target};
use reprise_runner::Run;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const ROUND: usize = 32;
/// The simulated events that stretched plans may use, and as many again for seeds. Unlike CPU
/// time, they are the same on every machine.
const EVENTS_MAX: u64 = 20_000_000;
/// The most failures of each half that are shrunk to see which way they came.
const SHRINKS_MAX: usize = 2;
/// The most that is added to one fault.
const STRETCH_MAX: Span = Span::secs(60);
/// Keeps these variations' luck apart from that of the near ones.
const NUMBERS_FROM: u64 = 1 << 32;

/// How much was tried afield.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Afield {
    /// Variations with longer faults or added delays.
    pub stretched: usize,
    /// Whole seeds.
    pub seeds: usize,
}

/// Failures of one class that were not held against the fix.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OtherBug {
    /// How many runs failed so.
    pub runs: usize,
    /// The plan of one of them.
    pub plan: Plan,
}

/// The way in which the old build failed.
pub(crate) struct Way {
    classes: BTreeSet<Class>,
    /// The probes that all its failing runs hit, and a run without faults does not.
    probes: BTreeSet<String>,
}

impl Way {
    /// `None` if there are no failures.
    pub fn of(catalog: &Catalog, failures: &[Incident<'_>], faultless: &Run) -> Option<Way> {
        let always = failures.iter().map(|it| probes(catalog, it.run)).reduce(|a, b| &a & &b)?;
        let classes = failures.iter().map(Incident::class).collect();
        Some(Way { classes, probes: &always - &probes(catalog, faultless) })
    }

    /// A probe that the edit has removed cannot be asked for.
    fn is_taken_by(&self, catalog: &Catalog, run: &Run) -> bool {
        let hit = probes(catalog, run);
        let mut needed = catalog.probes.iter().filter(|it| self.probes.contains(&it.name));
        needed.all(|probe| hit.contains(&probe.name))
    }
}

/// A search on the new build, and what it has seen so far.
pub(crate) struct Search<'a> {
    pub oracle: &'a dyn Oracle,
    pub way: Way,
    pub found: &'a mut Option<(Plan, Failure)>,
    pub others: &'a mut BTreeMap<Class, OtherBug>,
    pub cpu: &'a mut Duration,
}

impl Search<'_> {
    /// Runs plans until one fails in the old way or the allowance is spent, and says how many ran.
    pub fn try_plans(
        &mut self,
        mut plans: impl Iterator<Item = Plan>,
        progress: &mut dyn FnMut(usize),
    ) -> Result<usize, TriageError> {
        let (mut tried, mut events, mut shrinks) = (0, 0, 0);
        while self.found.is_none() && events < EVENTS_MAX {
            let round: Vec<_> = plans.by_ref().take(ROUND).collect();
            if round.is_empty() {
                break;
            }
            let batch = run_all(self.oracle, &round)?;
            *self.cpu += batch.cpu;
            for (mut plan, run) in round.into_iter().zip(batch.runs) {
                let Some(run) = run else { continue };
                (tried, events) = (tried + 1, events + run.events);
                let Some(failure) = run.failure.as_ref().filter(|_| self.found.is_none()) else {
                    continue;
                };
                let class = Class::of(failure);
                if self.way.classes.contains(&class)
                    && self.way.is_taken_by(self.oracle.catalog(), &run)
                    && shrinks < SHRINKS_MAX
                {
                    shrinks += 1;
                    plan = self.judge(plan, failure)?;
                }
                if self.found.is_none() {
                    self.others.entry(class).or_insert(OtherBug { runs: 0, plan }).runs += 1;
                }
            }
            progress(tried);
        }
        Ok(tried)
    }

    /// A long run hits nearly every probe, so it is the shrunk plan that shows the way. Returns it.
    fn judge(&mut self, plan: Plan, failure: &Failure) -> Result<Plan, TriageError> {
        let shrunk = match shrink(self.oracle, &plan) {
            Err(TriageError::Passes | TriageError::Nondeterministic) => {
                *self.found = Some((plan.clone(), failure.clone()));
                return Ok(plan);
            }
            shrunk => shrunk?,
        };
        let run = self.oracle.run(&shrunk.plan)?;
        *self.cpu += shrunk.cpu + run.cpu;
        if self.way.is_taken_by(self.oracle.catalog(), &run) {
            *self.found = Some((shrunk.plan.clone(), shrunk.failure));
        }
        Ok(shrunk.plan)
    }
}

/// A variation whose faults last up to 16 times as long, or in which a node is held up meanwhile.
pub(crate) fn stretch(plan: &Plan, catalog: &Catalog, number: u64) -> Plan {
    let mut varied = vary(plan, catalog, NUMBERS_FROM + number);
    let draws = &mut Draws::new(varied.luck, number);
    let (longer, delayed) = [(true, false), (false, true), (true, true)][draws.below(3) as usize];
    for index in 0..varied.faults.len() {
        if longer && !draws.one_in(4) {
            prolong(&mut varied, index, draws);
        }
    }
    if delayed && !varied.faults.is_empty() {
        let beside = varied.faults[draws.below(varied.faults.len() as u64) as usize].clone();
        let at = beside.at + Span::micros(draws.below(beside.lasts.as_micros()));
        let lasts = Span::millis(100) + draws.span(Span::secs(8)).max(draws.span(Span::secs(8)));
        let target = Target::Nodes(vec![NodeId(draws.below(catalog.nodes.into()) as u8)]);
        varied.calm_at = varied.calm_at.max(at + lasts);
        varied.faults.push(Fault {
            at,
            on: None,
            lasts,
            target,
            action: Action::Pause,
            salt: 0,
            crash_point: None,
        });
    }
    varied
}

fn prolong(plan: &mut Plan, index: usize, draws: &mut Draws) {
    let fault = &mut plan.faults[index];
    let more = (fault.lasts * (1 + draws.below(15))).min(STRETCH_MAX);
    if let Action::Reorder { by, .. } = &mut fault.action {
        *by = *by * (1 + draws.below(8));
    }
    // A longer fault leaves a longer backlog.
    plan.calm_for += more;
    if fault.on.is_some() {
        fault.lasts += more;
        plan.calm_at += more;
        return;
    }
    // What came after the fault still does, but a burst stays short.
    let end = (fault.at + fault.lasts).saturating_sub(timeline::TICK);
    let longest = plan.workload.bursts.iter().map(|burst| burst.lasts).max().unwrap_or_default();
    timeline::insert(plan, end, more);
    plan.workload.bursts.iter_mut().for_each(|burst| burst.lasts = burst.lasts.min(longest));
}
