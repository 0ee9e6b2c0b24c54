//! What passing runs have left untested. Hunts and tests both ask that before they pass.

use reprise_plan::{Catalog, Outcome};
use std::collections::BTreeMap;

/// Something that may fail in any one run, but that is untested unless it succeeds in some run.
struct Attempt {
    /// The starts of the statistics that count those runs.
    failed: &'static str,
    succeeded: &'static str,
    /// What did not happen, before and after the name.
    words: [&'static str; 2],
}

const ATTEMPTS: [Attempt; 3] = [
    Attempt {
        failed: Catalog::FAILED_STEP,
        succeeded: Catalog::FINISHED_STEP,
        words: ["the step", "succeeded, although it began; hunt for longer, correct it"],
    },
    Attempt {
        failed: Catalog::FAILED_STOP,
        succeeded: Catalog::FINISHED_STOP,
        words: [
            "the program",
            "stopped on SIGTERM, even with no client to wait for; correct it, raise `kill_after`",
        ],
    },
    Attempt {
        failed: Catalog::UNREAD_KEYS,
        succeeded: Catalog::READ_KEYS,
        words: [
            "a key like",
            "was read after it was written, so those writes were not checked; have a client read them",
        ],
    },
];

/// What some runs of one build have done between them.
pub struct Reached<'a> {
    /// The build's.
    pub catalog: &'a Catalog,
    /// The hits of each of the catalog's probes. Those at the end may be left out.
    pub probe_hits: Vec<u64>,
    /// The total of each statistic.
    pub statistics: BTreeMap<&'a str, u64>,
}

impl<'a> Reached<'a> {
    /// Adds up some runs.
    pub fn by(catalog: &'a Catalog, runs: &'a [Outcome]) -> Reached<'a> {
        let (mut probe_hits, mut statistics) = (vec![0; catalog.probes.len()], BTreeMap::new());
        for run in runs {
            for (total, &hits) in probe_hits.iter_mut().zip(&run.probe_hits) {
                *total += u64::from(hits);
            }
            for (name, &count) in &run.stats {
                let total: &mut u64 = statistics.entry(name.as_str()).or_default();
                *total = total.saturating_add(count);
            }
        }
        Reached { catalog, probe_hits, statistics }
    }

    /// Why runs that stand for the whole system cannot pass, as the rest of a sentence about them.
    pub fn lack(&self) -> Option<String> {
        let missed = || self.missed_assertions();
        self.unused_input().or_else(missed).or_else(|| self.attempt_that_only_fails())
    }

    /// The same for runs of one situation, which need not lead to every assertion, but must to some.
    pub fn lack_in_one_situation(&self) -> Option<String> {
        let has_none = self.assertions().all(|(_, hits)| hits == 0);
        self.unused_input().or_else(|| self.missed_assertions().filter(|_| has_none))
    }

    /// Names what the runs were given and did not act on, with the line that accepts that.
    fn unused_input(&self) -> Option<String> {
        let statistics = self.statistics.keys();
        let unused = statistics.filter_map(|name| name.strip_prefix(Catalog::UNUSED_INPUT));
        let (names, reasons): (Vec<_>, Vec<_>) = unused
            .filter_map(|text| text.split_once(": "))
            .map(|(name, reason)| (name, format!("`{name}` ({reason})")))
            .unzip();
        (!names.is_empty()).then(|| {
            let reasons = reasons.join(" and ");
            format!("has done without {reasons}; to accept that, add `may_not_reach = {names:?}`")
        })
    }

    /// The assertions that must be hit, each with its hits.
    fn assertions(&self) -> impl Iterator<Item = (&str, u64)> {
        let declared = (self.catalog.probes.iter().enumerate())
            .filter(|(_, probe)| self.catalog.required_probes.contains(&probe.name))
            .map(|(index, probe)| (&*probe.name, self.probe_hits.get(index).copied().unwrap_or(0)));
        let late = (self.statistics.iter())
            .filter_map(|(name, &hits)| Some((name.strip_prefix(Catalog::LATE_PROBE)?, hits)));
        declared.chain(late)
    }

    fn missed_assertions(&self) -> Option<String> {
        let missed = self.assertions().filter(|&(_, hits)| hits == 0);
        let names = Vec::from_iter(missed.map(|(name, _)| format!("`{name}`"))).join(" or ");
        (!names.is_empty()).then(|| {
            format!(
                "had no run in which the assertion {names} was reached and true; hunt for longer, \
                 change the workload, or exempt it with `may_not_reach`"
            )
        })
    }

    /// Names something that keeps failing, so that what follows it has not been tested.
    fn attempt_that_only_fails(&self) -> Option<String> {
        self.statistics.keys().find_map(|statistic| {
            let (attempt, name) =
                ATTEMPTS.iter().find_map(|it| Some((it, statistic.strip_prefix(it.failed)?)))?;
            let success = format!("{}{name}", attempt.succeeded);
            let [before, after] = attempt.words;
            (!self.statistics.contains_key(&*success)).then(|| {
                format!(
                    "had no run in which {before} `{name}` {after}, or exempt it with `may_not_reach`"
                )
            })
        })
    }
}
