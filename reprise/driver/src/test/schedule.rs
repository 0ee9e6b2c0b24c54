//! The faults of a story so far, and what it must reach.

use reprise_plan::{
    Action, Burst, Catalog, CrashPoint, Fault, FaultKind, Outcome, Plan, Span, Target, Trigger,
};
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// How long a fault at the very end of a story is given to act.
const EPILOGUE: Span = Span::secs(1);

#[derive(Clone, Debug, Default)]
pub struct Schedule {
    pub now: Span,
    pub faults: Vec<Fault>,
    /// The indices of the faults that no step has ended yet.
    open: BTreeSet<usize>,
    /// What the next fault waits for.
    pub trigger: Option<Trigger>,
    /// The probes that some run must hit.
    pub probes: Vec<String>,
}

impl Schedule {
    /// Gives the fault's index.
    pub fn begin(&mut self, target: Target, action: Action) -> usize {
        let fault = Fault::timed(self.now, Span::ZERO, target, action);
        self.open.insert(self.faults.len());
        // Without a crash point, a kill or a pause may wait for a handler, and so for a later step.
        let crash_point = self.trigger.is_none().then(CrashPoint::default);
        self.faults.push(Fault { on: self.trigger.take(), crash_point, ..fault });
        self.faults.len() - 1
    }

    pub fn end(&mut self, index: usize) {
        if self.open.remove(&index) {
            self.faults[index].lasts = self.now - self.faults[index].at;
        }
    }

    /// Returns whether there was any such fault to end.
    pub fn end_all(&mut self, whose: Option<&Target>, ends: fn(&Action) -> bool) -> bool {
        let is_meant =
            |fault: &Fault| ends(&fault.action) && whose.is_none_or(|it| *it == fault.target);
        let meant: Vec<_> =
            self.open.iter().copied().filter(|&it| is_meant(&self.faults[it])).collect();
        meant.iter().for_each(|&index| self.end(index));
        !meant.is_empty()
    }

    /// When the calm begins, if the story ends here.
    pub fn calm_at(&self) -> Span {
        self.now.max(self.faults.last().map_or(self.now, |last| last.at + EPILOGUE))
    }

    /// A seed's plan, with these faults in place of its own.
    pub fn plan(&self, mut plan: Plan, calm_at: Span) -> Plan {
        (plan.calm_at, plan.faults) = (calm_at, self.faults.clone());
        for &index in &self.open {
            plan.faults[index].lasts = calm_at - plan.faults[index].at;
        }
        plan
    }

    /// Checks that each fault fired, and each required probe was hit, in at least one run.
    pub fn check_all_happened(&self, catalog: &Catalog, runs: &[Outcome]) -> Result<(), String> {
        self.check_all_fired(runs)?;
        for name in &self.probes {
            let index = catalog.probes.iter().position(|probe| probe.name == *name);
            let index = index.ok_or_else(|| format!("the system has no probe `{name}`"))?;
            if runs.iter().all(|run| run.probe_hits[index] == 0) {
                return Err(format!("no run reached the probe `{name}`"));
            }
        }
        Ok(())
    }

    fn check_all_fired(&self, runs: &[Outcome]) -> Result<(), String> {
        if let Some(Trigger { probe, .. }) = &self.trigger {
            return Err(format!("no fault follows `when({probe:?})`"));
        }
        for (index, fault) in self.faults.iter().enumerate() {
            if runs.iter().all(|run| run.faults[index].struck.is_none()) {
                return Err(format!(
                    "the {} at {} never fired: nobody had the role, its probe was not hit, or \
                     `System::survives` withheld it",
                    fault.action.kind(),
                    fault.at
                ));
            }
            let kind = fault.action.kind();
            let needs_a_call = kind.is_io_error() || kind == FaultKind::Buggify;
            if needs_a_call && runs.iter().all(|run| run.faults[index].count == 0) {
                return Err(format!(
                    "the {kind} at {} never fired: no such call followed",
                    fault.at
                ));
            }
        }
        Ok(())
    }
}

/// A seed aimed its bursts at its own faults. The heaviest now straddle the story's steps.
pub fn aim_bursts(plan: &mut Plan) {
    let steps = plan.faults.iter().flat_map(|fault| [fault.at, fault.at + fault.lasts]);
    let steps: BTreeSet<Span> = steps.filter(|&at| at < plan.calm_at).collect();
    plan.workload.bursts.sort_by_key(|burst| Reverse(burst.rate));
    let aim = |(step, burst): (Span, &Burst)| Burst {
        at: step.saturating_sub(burst.lasts / 2),
        ..*burst
    };
    plan.workload.bursts = steps.into_iter().zip(&plan.workload.bursts).map(aim).collect();
}
