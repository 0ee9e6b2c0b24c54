//! The probes that a build's runs hit at each place of a sweep. They tell a bug that has moved from one
//! that was fixed while another came.

use crate::runner::Run;
use crate::triage::failed_run::{are_probes_known, probes};
use reprise_plan::Catalog;
use std::collections::{BTreeMap, BTreeSet};

/// A place does not lead to a probe if at most one of so many runs hits it there.
const MISSED_ONE_IN: usize = 4;

#[derive(Default)]
pub(super) struct Roads {
    /// Those that it takes no fault to reach.
    pub faultless: BTreeSet<String>,
    runs: BTreeMap<usize, Hits>,
    failures: BTreeMap<usize, Hits>,
}

/// How many of some runs have hit each probe.
#[derive(Default)]
struct Hits {
    runs: usize,
    probes: BTreeMap<String, usize>,
}

impl Roads {
    pub fn add(&mut self, catalog: &Catalog, place: usize, run: &Run, has_failed: bool) {
        let tallies = [Some(&mut self.runs), has_failed.then_some(&mut self.failures)];
        for tally in tallies.into_iter().flatten().filter(|_| are_probes_known(run)) {
            let hits = tally.entry(place).or_default();
            hits.runs += 1;
            probes(catalog, run)
                .into_iter()
                .for_each(|it| *hits.probes.entry(it).or_default() += 1);
        }
    }

    /// Whether the failures at `place` all hit a probe that none of the other build's hit at theirs. It must
    /// depend on where the faults strike, or the edit may merely have added it to a common path. And the
    /// other build must miss it at `place`, or it belongs to the place and not to the bug.
    pub fn has_own(&self, place: usize, other: &Roads, other_place: usize) -> bool {
        let Some((own, others)) = self.failures.get(&place).zip(other.failures.get(&other_place))
        else {
            return false;
        };
        own.probes.iter().any(|(probe, &count)| {
            let is_missed =
                |it: &Hits| MISSED_ONE_IN * it.probes.get(probe).unwrap_or(&0) <= it.runs;
            count == own.runs
                && !others.probes.contains_key(probe)
                && !self.faultless.contains(probe)
                && self.runs.values().any(is_missed)
                && other.runs.get(&place).is_none_or(is_missed)
        })
    }
}
