//! Names the static variable through which one run affects the next.
//!
//! Harmless statics change too, such as tables that are built on first use. So a variable is blamed
//! only if resetting it makes a used process behave like a fresh one.

use super::check::Check;
use super::diagnosis::Diagnosis;
use super::experiments::Verdict;
use super::process::Process;
use super::runner::FRESH;
use crate::runner::build::Static;
use reprise_plan::protocol::{Reply, Request};

/// How many pairs of a suspect's runs must each have one that differs.
const DIFFERENCES: usize = 4;

/// A used process whose digest after `event` differs from `fresh`, which fresh processes have.
struct Suspect {
    process: Process,
    event: u64,
    fresh: Option<u32>,
}

impl Check<'_> {
    /// `fresh` is the digest that all fresh processes have after `event`.
    pub fn find_leaked_static(
        &mut self,
        event: u64,
        fresh: Option<u32>,
        slots: [usize; 2],
    ) -> Option<Diagnosis> {
        slots.into_iter().filter(|&slot| slot != FRESH).find_map(|slot| {
            // It is not put back, since its variables are about to be tampered with.
            let process = self.runner.processes[slot].take()?;
            let mut suspect = Suspect { process, event, fresh };
            // A rare nondeterminism of another kind can make one run differ, so it must differ
            // again and again.
            let mut differs = || self.acts_fresh(&mut suspect, &[]).map(|fresh| !fresh);
            for _ in 0..DIFFERENCES {
                if !(differs()? || differs()?) {
                    return None;
                }
            }
            // A few fresh processes may have agreed by luck.
            match self.vary_conditions(event, slots)? {
                Verdict::Stable(again) if again == fresh => {
                    Some(Diagnosis::LeakedStatic(self.name_static(&mut suspect)))
                }
                _ => Some(Diagnosis::Chance),
            }
        })
    }

    fn name_static(&mut self, suspect: &mut Suspect) -> Option<String> {
        let symbols = self.runner.build().symbols.clone();
        let request =
            Request::LeakedStatics(symbols.statics().iter().map(|it| it.variable).collect());
        let Reply::LeakedStatics(changes) =
            suspect.process.ask(&request, &mut |_| Ok(())).ok()??
        else {
            return None;
        };
        let statics = symbols.statics().iter().zip(changes);
        let changed: Vec<&Static> =
            statics.filter_map(|(it, changed)| changed.then_some(it)).collect();

        // The shortest prefix that is enough to set back ends with a variable that matters.
        let (mut too_few, mut enough) = (0, changed.len());
        while too_few + 1 < enough {
            let middle = too_few.midpoint(enough);
            let is_enough = self.acts_fresh(suspect, &changed[..middle])?;
            *(if is_enough { &mut enough } else { &mut too_few }) = middle;
        }
        let name = changed.get(too_few)?.name.clone();
        // Twice, because each run also stirs the heap, which may be the real cause.
        for _ in 0..2 {
            let matters = self.acts_fresh(suspect, &changed[..enough])?
                && !self.acts_fresh(suspect, &changed[..too_few])?;
            matters.then_some(())?;
        }
        Some(name)
    }

    fn acts_fresh(&mut self, suspect: &mut Suspect, set_back: &[&Static]) -> Option<bool> {
        let Suspect { process, event, fresh } = suspect;
        let variables = set_back.iter().map(|it| it.variable).collect();
        let request = Request::RunWithout(self.input.subject(), self.runner.limits, variables);
        let reply = process.ask(&request, &mut |_| Ok(())).ok()??;
        self.spend(process.charge_for(&reply));
        Some(process.recording.digest_after(*event) == *fresh)
    }
}
