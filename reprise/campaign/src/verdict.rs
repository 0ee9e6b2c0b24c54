//! What a campaign concludes. A hunt's exit status, summary and JUnit report all come from here,
//! whether it ran on this machine or on a farm.
//!
//! A campaign passes only if it did what it was asked and saw no failure that counts. Only its own
//! runs decide that, and those include the rechecks with which it began.

use crate::numbers::{counted, grouped};
use crate::{CampaignStatus, Finding, Goal, IgnoredFinding, Recheck, Report, Totals};
use reprise_driver::untested::Reached;
use reprise_plan::Catalog;

/// A campaign passes only if at least one run in so many came to its final checks.
const RUNS_PER_WHOLE_RUN_MAX: u64 = 10;

/// What a campaign concludes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It reached its goal, and nothing failed but what it was told to leave out.
    Passed,
    /// It found a bug, or reproduced one.
    Failed,
    /// It saw no bug, but made runs that the simulator could not finish.
    Unsupported,
    /// It saw no bug, but did not do what it was asked. The text says why, and follows its name.
    Incomplete(String),
}

impl Verdict {
    /// Its name in JSON.
    pub fn name(&self) -> &'static str {
        match self {
            Verdict::Passed => "passed",
            Verdict::Failed => "failed",
            Verdict::Unsupported => "unsupported",
            Verdict::Incomplete(_) => "incomplete",
        }
    }
}

impl Report {
    /// What the campaign concludes so far.
    pub fn verdict(&self) -> Verdict {
        let findings = self.findings.iter().map(|stored| &stored.finding);
        // Until a gate's failures are compared, each may be the base's.
        let is_waiting = self.campaign.goal.base.is_some() && !self.is_compared();
        let counts =
            |finding: &&Finding| finding.counts() && !(is_waiting && finding.attribution.is_none());
        let failures = Vec::from_iter(findings.clone().filter(counts).map(|it| &it.failure));
        // Findings lag behind failures in a campaign that is running or was killed.
        let is_lagging = self.totals.seeds_failed > findings.map(|it| it.seeds).sum();
        let may_be_harmless =
            !self.campaign.goal.reporting().ignore.is_empty() || !failures.is_empty() || is_waiting;
        match self.shortfall() {
            _ if failures.iter().any(|failure| failure.kind.is_bug()) => Verdict::Failed,
            Some(why) if !is_lagging || may_be_harmless => Verdict::Incomplete(why),
            _ if is_lagging => Verdict::Failed,
            _ if failures.is_empty() => Verdict::Passed,
            _ => Verdict::Unsupported,
        }
    }

    /// Whether its failures have been compared with its base, or with an ignored finding's first build.
    pub fn is_compared(&self) -> bool {
        self.earlier_rounds.is_some()
    }

    /// How the campaign has fallen short of its goal, if it has. A farm's word that it has finished
    /// is not enough.
    pub fn shortfall(&self) -> Option<String> {
        Some(match self.status {
            CampaignStatus::Running => "is still running".into(),
            CampaignStatus::Stopped if self.totals.guided.has_too_many_failures() => {
                "was stopped by too many failures".into()
            }
            CampaignStatus::Stopped => {
                let why = self.origin.as_ref().and_then(|origin| origin.why_stopped.clone());
                why.unwrap_or_else(|| "was stopped early".into())
            }
            CampaignStatus::Finished => {
                let findings = self.findings.iter().map(|it| &it.finding);
                let done = WorkDone {
                    goal: &self.campaign.goal,
                    catalog: &self.campaign.catalog,
                    totals: &self.totals,
                    rechecks: &self.rechecks,
                    counting: &Vec::from_iter(findings.filter(|it| it.counts())),
                    is_compared: self.is_compared(),
                };
                done.shortfall()?
            }
        })
    }
}

/// What a finished campaign has done, according to a state directory or a farm.
pub struct WorkDone<'a> {
    /// What it was asked.
    pub goal: &'a Goal,
    /// Its build's.
    pub catalog: &'a Catalog,
    /// Its sums.
    pub totals: &'a Totals,
    /// What became of earlier findings.
    pub rechecks: &'a [Recheck],
    /// Its findings that have no excuse.
    pub counting: &'a [&'a Finding],
    /// Whether the comparison that it was due has been concluded.
    pub is_compared: bool,
}

impl WorkDone<'_> {
    /// How it falls short of the goal, if it does.
    pub fn shortfall(&self) -> Option<String> {
        let WorkDone { goal, totals, counting, .. } = *self;
        let done = if goal.checks_seeds() { totals.seeds_checked } else { totals.guided.seeds };
        let has_limit = goal.budget.is_some() || goal.time_limit.is_some() || goal.runs.is_some();
        Some(if goal.base.is_some() && !self.is_compared {
            "has not been compared with its base; `hunt --resume` does that, given both builds"
                .into()
        } else if goal.first && counting.iter().any(|it| goal.looks_for(&it.recorded_type())) {
            return None;
        } else if done == 0 && (goal.checks_seeds() || totals.guided.runs == 0) {
            "ended before any seed had a result".into()
        } else if !has_limit && done < goal.seeds.count() {
            let asked = counted(goal.seeds.count(), "seed");
            format!("has results for only {} of its {asked}", grouped(done))
        } else if counting.is_empty()
            && let Some(untested) = self.untested()
        {
            // A failure that counts may be what kept the runs from it, and speaks for itself.
            untested
        } else if counting.is_empty()
            && let Some(doubt) = self.undecided()
        {
            format!("is undecided, since {doubt}")
        } else {
            let (id, why) =
                self.wanted_rechecks().find_map(|it| Some((&it.id, it.error.as_ref()?)))?;
            format!("could not recheck {id}: {why}")
        })
    }

    /// Why it cannot pass though no failure counts, if some has no receipt, or the checks are not the base's.
    fn undecided(&self) -> Option<String> {
        let WorkDone { goal, totals, rechecks, .. } = *self;
        if !goal.gate.lost_checks.is_empty() {
            let names =
                Vec::from_iter(goal.gate.lost_checks.iter().map(|name| format!("`{name}`")));
            return Some(format!(
                "the change has removed or altered the base's check {}; name each with --removed to \
                 accept that",
                names.join(" and ")
            ));
        }
        if goal.base.is_some() {
            return None;
        }
        let lacking = rechecks.iter().map(|recheck| recheck.undecided);
        let lacking = lacking.fold(totals.ignored_undecided, u64::saturating_add);
        if lacking > 0 {
            let vague = goal.ignore.iter().filter(|it| it.bug.is_only_words(&it.failure_type));
            let entries = vague.map(IgnoredFinding::profile_entry);
            return Some(format!(
                "it has only words to put {} down to an ignored bug, which needs no fault and has no \
                 probe; put a `sometimes!` at its cause, or accept every bug with its symptom by adding \
                 `report.ignore = [{}]` to the profile",
                counted(lacking, "failure"),
                Vec::from_iter(entries).join(", ")
            ));
        }
        let ignored = goal.ignore.iter().find(|ignored| ignored.first_build.is_some());
        let IgnoredFinding { id, first_build, .. } = ignored.filter(|_| !self.is_compared)?;
        Some(format!(
            "the failures that it put down to {id} have not been compared with build {}, which first \
             showed that; `hunt --resume` does so, given both builds",
            first_build.as_ref()?.short()
        ))
    }

    /// What its runs have not got to.
    fn untested(&self) -> Option<String> {
        Some(if let Some(runs) = self.ended_by_ignored_failures() {
            format!(
                "has tested little, since an ignored failure kept {runs} from being checked to \
                 the end; fix that first, or use a profile that avoids it"
            )
        } else if let Some(lack) = self.reached().lack() {
            lack
        } else {
            let Recheck { id, backlog, .. } =
                self.wanted_rechecks().find(|it| it.backlog.runs() > 0)?;
            format!("has not run {} of {id}", counted(backlog.runs(), "recorded failure"))
        })
    }

    fn wanted_rechecks(&self) -> impl Iterator<Item = &Recheck> {
        self.rechecks.iter().filter(|it| self.goal.demands_recheck(&it.id))
    }

    fn reached(&self) -> Reached<'_> {
        let Totals { probes, stats, .. } = self.totals;
        Reached {
            catalog: self.catalog,
            probe_hits: probes.iter().map(|hits| hits.total).collect(),
            statistics: stats.iter().map(|(name, count)| (&**name, count.total)).collect(),
        }
    }

    /// No run gets past a crash, a hang or a failed assertion, even if that is ignored. This names
    /// the runs, if nearly all of one kind ended so. Short runs cannot stand in for reference seeds,
    /// since they may be over before the failure is due. They can for a seed that only ignored a violation
    /// which may hide another, since a short hunt has so few seeds that all may have done so by chance.
    fn ended_by_ignored_failures(&self) -> Option<String> {
        let Totals { seeds_cut_short, seeds_unchecked, seeds_checked, guided, .. } = *self.totals;
        let all_runs = seeds_checked.saturating_add(guided.runs);
        let kinds = [
            (seeds_cut_short.saturating_sub(seeds_unchecked), seeds_checked, "seed"),
            (guided.cut_short, guided.runs, "short run"),
            (seeds_cut_short.saturating_add(guided.cut_short), all_runs, "run"),
        ];
        let (ended, all, kind) = kinds.into_iter().find(|&(ended, all, _)| {
            all.saturating_sub(ended) < all.div_ceil(RUNS_PER_WHOLE_RUN_MAX)
        })?;
        Some(format!("{} of {}", grouped(ended), counted(all, kind)))
    }
}
