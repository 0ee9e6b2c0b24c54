//! Measures how local luck is: how often a failure survives the deletion of one irrelevant fault.
//!
//! ```text
//! cargo run --release -p reprise-triage --example survival -- FAILURES BUILD...
//! ```
//!
//! Each BUILD is an executable that `reprise build --patch` made. It takes the first failing seeds, and from each one's whole plan deletes, one at
//! a time, every fault that had an effect but was over half a minute before the failure. Use bugs
//! that do their harm at once, or some of those faults will not be irrelevant.

use reprise_plan::{Failure, NodeId, Outcome, Seed, Span};
use reprise_runner::{BuildCache, Input, Run, Runner};
use reprise_triage::Class;
use std::collections::BTreeMap;
use std::error::Error;

const LONG_BEFORE: Span = Span::secs(30);
const SEEDS_MAX: u64 = 2_000;

#[derive(Default)]
struct Survival {
    deletions: u32,
    /// The same symptom within a second of the same moment.
    in_place: u32,
    /// The same property at any moment.
    anywhere: u32,
}

impl Survival {
    fn add(&mut self, before: &Failure, after: Option<&Failure>) {
        let near = |(a, b): (Span, Span)| a.max(b) - a.min(b) <= Span::secs(1);
        let in_place = |after: &Failure| {
            Class::of(after) == Class::of(before) && before.at.zip(after.at).is_some_and(near)
        };
        self.deletions += 1;
        self.in_place += u32::from(after.is_some_and(in_place));
        self.anywhere += u32::from(after.is_some_and(|after| after.property == before.property));
    }

    fn print(&self, name: &str) {
        let percent = |count: u32| 100 * count / self.deletions.max(1);
        let (in_place, anywhere) = (percent(self.in_place), percent(self.anywhere));
        println!("{name:44} {:9} {in_place:7}% {anywhere:7}%", self.deletions);
    }
}

/// Whom the last faults before a moment struck, and in which roles.
fn cast(outcome: &Outcome, at: Span) -> Vec<(&[NodeId], &[String])> {
    let is_late = |struck: Span| at < struck + LONG_BEFORE && struck <= at;
    let late = outcome.faults.iter().filter(|effect| effect.struck.is_some_and(is_late));
    late.map(|effect| (&effect.nodes[..], &effect.roles[..])).collect()
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let failures: usize = arguments.next().ok_or("usage: survival FAILURES BUILD...")?.parse()?;
    let mut by_kind = BTreeMap::<String, Survival>::new();
    println!("{:44} deletions in place anywhere", "");
    for path in arguments {
        let mut runner = Runner::new(&BuildCache::new(".reprise").import(path.as_ref())?);
        let (mut survival, mut found) = (Survival::default(), 0);
        for seed in (0..SEEDS_MAX).map(Seed) {
            let plan = runner.expand(seed, None)?;
            let run = runner.run(&Input::Plan(&plan))?;
            let (Some(failure), Some(outcome)) = (run.failure, run.outcome) else { continue };
            let at = failure.at.unwrap_or(run.simulated);
            for (index, effect) in outcome.faults.iter().enumerate() {
                let ended = effect.struck.map(|struck| struck + plan.faults[index].lasts);
                if effect.count > 0 && ended.is_some_and(|ended| ended + LONG_BEFORE <= at) {
                    let mut lesser = plan.clone();
                    let kind = lesser.faults.remove(index).action.kind();
                    let Run { failure: after, outcome: later, .. } =
                        runner.run(&Input::Plan(&lesser))?;
                    let same = later.is_some_and(|it| cast(&it, at) == cast(&outcome, at));
                    let roles = format!(
                        "one, with {} roles after",
                        if same { "the same" } else { "other" }
                    );
                    by_kind.entry(roles).or_default().add(&failure, after.as_ref());
                    survival.add(&failure, after.as_ref());
                    by_kind.entry(kind.into()).or_default().add(&failure, after.as_ref());
                }
            }
            found += 1;
            if found == failures {
                break;
            }
        }
        survival.print(&path);
    }
    by_kind.iter().for_each(|(kind, survival)| survival.print(&format!("deleting {kind}")));
    Ok(())
}
