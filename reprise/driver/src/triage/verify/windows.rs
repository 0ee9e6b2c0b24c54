//! Finds where an edit may have left the window of a race that a `site_stall` showed.
//!
//! The old site proves nothing: the edit may have moved that instruction or I/O call out of the window, and
//! left the window open. But some function runs from one end of the window to the other. Either that function
//! was on the stack of the stalled thread, or it is *new*: the edit has changed it, or has made it run. So the
//! stall is tried at each site of such functions that runs.
//!
//! That fails if the function is a script's, since its interpreter's sites serve all statements alike.

use crate::runner::Run;
use crate::triage::parallel::run_all;
use crate::triage::{Oracle, TriageError};
use reprise_plan::{
    Action, Fault, FaultEffect, FunctionShape, Happening, Plan, Span, Target, split_site,
};
use std::collections::BTreeSet;
use std::time::Duration;

/// So many stalls in one plan find out whether their sites run.
const SITES_PER_SURVEY: usize = 256;
/// How many instructions an `access_stall` chooses each second, where it stands in for a `site_stall`.
const ACCESSES_PER_SECOND: u32 = 100;

/// The code of the builds before and after an edit.
pub(super) struct Edit {
    old: Vec<FunctionShape>,
    /// The new build's functions that are new, or that were on a stalled thread's stack.
    swept: Vec<FunctionShape>,
    /// The shapes of those that are new.
    new: BTreeSet<u64>,
    /// Those of all the new build's functions.
    present: BTreeSet<u64>,
    /// Whether it changes what may be a script. A build lists all that as one function with no addresses.
    changes_scripts: bool,
}

/// The ways in which one stall of a plan must be tried.
pub(super) enum Window {
    /// The thread ran a script or generated code, in which no trap can wait. An `access_stall` needs neither
    /// a site nor an I/O call, so it takes the stall's place on both builds.
    Interpreted,
    /// The new build's sites that may lie in it.
    Native(Vec<Function>),
}

/// The sites of one function.
pub(super) struct Function {
    sites: Vec<String>,
    /// If it is unchanged, those around the place at which the thread was. They stand for all, if they still run.
    nearest: Vec<String>,
}

/// The places in a plan of the `site_stall` faults that stopped a thread in its run, with their effects.
pub(super) fn stalls_of<'a>(plan: &Plan, run: &'a Run) -> Vec<(usize, Option<&'a FaultEffect>)> {
    let effect = |index| run.outcome.as_ref().and_then(|outcome| outcome.faults.get(index));
    let stalls = plan.faults.iter().enumerate();
    let stalls = stalls.filter(|(_, fault)| matches!(fault.action, Action::SiteStall(_)));
    stalls
        .map(|(index, _)| (index, effect(index)))
        .filter(|(_, effect)| effect.is_none_or(|effect| effect.count > 0))
        .collect()
}

impl Edit {
    /// `catches` are plans that show the bug on the old build.
    pub fn between<'a>(
        before: &dyn Oracle,
        after: &dyn Oracle,
        stalls: impl Iterator<Item = &'a FaultEffect>,
        catches: impl Iterator<Item = &'a Plan>,
    ) -> Result<Edit, TriageError> {
        let old = before.functions(&[])?;
        let unchanged = BTreeSet::from_iter(old.iter().map(|function| function.shape));
        let harmless = Vec::from_iter(catches.map(with_harmless_stalls));
        let mut new = &after.shapes_that_run(&harmless)? - &before.shapes_that_run(&harmless)?;
        let functions = after.functions(&[])?;
        let present = BTreeSet::from_iter(functions.iter().map(|function| function.shape));
        new.extend(&present - &unchanged);
        let changes_scripts = functions
            .iter()
            .any(|function| function.code.is_empty() && new.contains(&function.shape));
        let mut edit = Edit { old, swept: Vec::new(), new, present, changes_scripts };
        let frames = stalls.flat_map(|effect| edit.frames(effect)).flatten();
        let wanted = frames.map(|(shape, _)| shape).chain(edit.new.iter().copied());
        edit.swept = after.functions(&Vec::from_iter(wanted))?;
        edit.swept.retain(|function| !function.sites.is_empty());
        Ok(edit)
    }

    /// The shape of each function on a stalled thread's stack, and the thread's offset in it. `None` if any of
    /// its code lies outside the files that the old build describes.
    fn frames(&self, effect: &FaultEffect) -> Option<Vec<(u64, u64)>> {
        let mut frames = Vec::new();
        for place in &effect.stack {
            let (file, address) = split_site(place)?;
            let mut in_file = self.old.iter().filter(|function| function.file == file).peekable();
            in_file.peek()?;
            let holders = in_file.filter(|function| function.code.contains(&address));
            frames.extend(holders.map(|function| (function.shape, address - function.code.start)));
        }
        Some(frames).filter(|frames| !frames.is_empty())
    }

    /// Whether a stalled thread may have run a script, though nothing marks its program as an interpreter. The
    /// edit then changes a script, and none of the machine code on that thread's stack.
    pub fn may_be_in_a_script(&self, stall: Option<&FaultEffect>) -> bool {
        let frames = stall.and_then(|effect| self.frames(effect));
        self.changes_scripts
            && frames.is_some_and(|all| all.iter().all(|(shape, _)| self.present.contains(shape)))
    }

    pub fn window_of(&self, stall: Option<&FaultEffect>) -> Window {
        let Some(frames) = stall.and_then(|effect| self.frames(effect)) else {
            return Window::Interpreted;
        };
        let mut functions = Vec::new();
        for FunctionShape { file, code, shape, sites, .. } in &self.swept {
            let named = |sites: &[u64]| {
                Vec::from_iter(sites.iter().map(|address| format!("{file}+{address:#x}")))
            };
            if self.new.contains(shape) {
                functions.push(Function { sites: named(sites), nearest: Vec::new() });
            }
            for (_, offset) in frames.iter().filter(|(own, _)| own == shape) {
                let next = sites.partition_point(|&site| site <= code.start + offset);
                let nearest = &sites[next.saturating_sub(1)..sites.len().min(next + 1)];
                functions.push(Function { sites: named(sites), nearest: named(nearest) });
            }
        }
        Window::Native(functions)
    }
}

impl Window {
    /// How many runs [`Window::sites_that_run`] makes for each plan.
    pub fn surveys(&self) -> usize {
        2 * self.sites().len().div_ceil(SITES_PER_SURVEY)
    }

    fn functions(&self) -> &[Function] {
        match self {
            Window::Interpreted => &[],
            Window::Native(functions) => functions,
        }
    }

    fn sites(&self) -> Vec<&String> {
        let sites = self.functions().iter().flat_map(|function| &function.sites);
        BTreeSet::from_iter(sites).into_iter().collect()
    }

    /// Those of its sites that some thread reaches in these plans, while the stall at `index` would wait.
    pub fn sites_that_run(
        &self,
        build: &dyn Oracle,
        plans: &[Plan],
        index: usize,
        cpu: &mut Duration,
    ) -> Result<Vec<String>, TriageError> {
        let (sites, mut surveys) = (self.sites(), Vec::new());
        for plan in plans {
            for sites in sites.chunks(SITES_PER_SURVEY) {
                // The first stall sets a kill off, which hides what would follow and shows a recovery.
                let mut survey = with_brief_stalls(plan, index, sites);
                surveys.push(survey.clone());
                survey.faults.retain(|fault| !follows_a_stall(fault));
                surveys.push(survey);
            }
        }
        let batch = run_all(build, &surveys)?;
        *cpu += batch.cpu;
        let mut reached = BTreeSet::new();
        for (survey, run) in surveys.iter().zip(&batch.runs) {
            // A run without an outcome rules no site out.
            let stalls = match run {
                Some(run) => stalls_of(survey, run).into_iter().map(|(index, _)| index).collect(),
                None => Vec::from_iter(0..survey.faults.len()),
            };
            for index in stalls {
                if let Action::SiteStall(site) = &survey.faults[index].action {
                    reached.insert(site);
                }
            }
        }
        let mut to_try = BTreeSet::new();
        for Function { sites, nearest } in self.functions() {
            let stand_for_all =
                !nearest.is_empty() && nearest.iter().all(|site| reached.contains(site));
            let sites = if stand_for_all { nearest } else { sites };
            to_try.extend(sites.iter().filter(|site| reached.contains(site)).cloned());
        }
        Ok(to_try.into_iter().collect())
    }
}

fn follows_a_stall(fault: &Fault) -> bool {
    fault.on.as_ref().is_some_and(|on| on.after == Some(Happening::SiteStall))
}

/// The same plan, but its stalls are too short to show a race, and set the same faults off on any build.
fn with_harmless_stalls(plan: &Plan) -> Plan {
    let mut plan = plan.clone();
    for fault in &mut plan.faults {
        if let Action::SiteStall(site) = &mut fault.action {
            (*site, fault.lasts) = ("*".into(), Span::micros(1));
        }
    }
    plan
}

fn with_brief_stalls(plan: &Plan, index: usize, sites: &[&String]) -> Plan {
    let mut plan = plan.clone();
    let stall = plan.faults.remove(index);
    plan.faults.extend(sites.iter().map(|&site| Fault {
        lasts: Span::micros(1),
        action: Action::SiteStall(site.clone()),
        ..stall.clone()
    }));
    plan
}

/// Puts stalls at any shared access, throughout the run, in the place of the stall at `index`.
pub(super) fn stall_at_any_access(plan: &mut Plan, index: usize) {
    let by = plan.faults[index].lasts * 2;
    let action = Action::AccessStall { per_second: ACCESSES_PER_SECOND, by, sites: Vec::new() };
    let lasts = plan.calm_at - plan.starts_at;
    plan.faults[index] = Fault::timed(plan.starts_at, lasts, Target::All, action);
}
