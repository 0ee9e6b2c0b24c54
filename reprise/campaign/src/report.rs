//! What a campaign has found and done, read from the database alone.

use crate::{
    Campaign, CampaignId, CampaignStatus, Count, Error, Finding, IgnoredFinding, Label, Origin,
    Recheck, State, StoredFinding, Tally, Totals,
};
use reprise_driver::triage::FailureType;
use reprise_plan::{Catalog, FaultKind, SiteInfo};
use serde::Serialize;
use std::collections::BTreeMap;

/// A campaign's results so far.
#[derive(Clone, Debug)]
pub struct Report {
    /// The campaign.
    pub campaign: Campaign,
    /// Whether it is still being worked on.
    pub status: CampaignStatus,
    /// Where it came from, unless it was run here.
    pub origin: Option<Origin>,
    /// If it has been compared with a base, the campaigns that an earlier version made before it in the same
    /// hunt. Their results are included here.
    pub earlier_rounds: Option<Vec<CampaignId>>,
    /// Its sums.
    pub totals: Totals,
    /// What its seeds found, the most important first.
    pub findings: Vec<StoredFinding>,
    /// The same, as they are listed. A seed that showed several ignored symptoms is in `findings` under
    /// the first, and here under each.
    pub listed: Vec<StoredFinding>,
    /// What became of earlier findings.
    pub rechecks: Vec<Recheck>,
    /// Those that this state directory knows, each with its last occurrence before this campaign.
    pub earlier: Vec<(Recheck, StoredFinding)>,
    /// The work done, by the stat's name.
    pub stats: BTreeMap<String, Stat>,
    /// What was exercised.
    pub coverage: Coverage,
}

/// One measure of the work done, over the seeds that did not crash.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Stat {
    /// The median seed's value, cut to three significant digits.
    pub median: u64,
    /// The sum.
    pub total: u64,
    /// The seeds in which it was not zero.
    pub seeds: u64,
    /// Their share, from 0 to 1.
    pub share: f64,
}

/// How often each thing that can happen did. Those that never did are here too.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Coverage {
    /// Each kind of fault that the profile allows, counted when it made a difference.
    pub faults: Vec<HitCount>,
    /// Each `buggify!` site.
    pub buggify_sites: Vec<HitCount>,
    /// Each `sometimes!` probe.
    pub probes: Vec<HitCount>,
}

/// How often one thing happened.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct HitCount {
    /// Its name.
    pub name: String,
    /// Its file and line, if it is in the system's code.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub location: Option<String>,
    /// The reference seeds in which it happened.
    pub seeds: u64,
    /// Their share, from 0 to 1.
    pub share: f64,
    /// The times that it happened, in reference seeds and short runs.
    pub total: u64,
}

impl HitCount {
    /// Whether it happened in any run. It may have in short runs alone, and so in no seed.
    pub fn is_hit(&self) -> bool {
        self.total > 0
    }
}

impl Report {
    /// Reads a campaign's results.
    pub fn read(state: &State, id: CampaignId) -> Result<Report, Error> {
        // A copy is called finished after its results are stored, so this is read before them.
        let origin = state.origin(id);
        state.snapshot(|| {
            let (mut campaign, mut tally) = (state.campaign(id)?, state.tally(id)?);
            campaign.goal.note_not_reproduced(&tally.totals);
            let (mut findings, earlier_rounds) = (state.findings(id)?, state.earlier_rounds(id));
            let mut rechecked = id;
            for &round in earlier_rounds.iter().flatten().rev() {
                add_round(state, &campaign, round, &mut findings, &mut tally)?;
                if !state.campaign(rechecked)?.goal.recheck {
                    rechecked = round;
                }
            }
            Ok(Report {
                status: origin.as_ref().map_or_else(|| state.status(&campaign), |it| it.status),
                origin,
                earlier_rounds,
                rechecks: state.rechecks(rechecked)?,
                earlier: earlier(state, rechecked)?,
                stats: stats(&tally),
                coverage: Coverage::of(&campaign.catalog, &tally.totals),
                listed: listed(state, &campaign, &findings, &tally.totals)?,
                totals: tally.totals,
                findings,
                campaign,
            })
        })
    }
}

/// Adds the results of an earlier round to those of the later ones.
fn add_round(
    state: &State,
    last: &Campaign,
    round: CampaignId,
    findings: &mut Vec<StoredFinding>,
    tally: &mut Tally,
) -> Result<(), Error> {
    // Each round begins the user's seeds anew, so only the last one's counts stand.
    let is_repeated = last.goal.named_seeds;
    let mut earlier = state.tally(round)?;
    if is_repeated {
        let Totals { cpu, shrink_cpu, elapsed, .. } = earlier.totals;
        let recheck_cpu = cpu.saturating_sub(shrink_cpu);
        let totals = Totals { cpu, shrink_cpu, recheck_cpu, elapsed, ..Totals::default() };
        earlier = Tally { totals, ..Tally::default() };
    }
    tally.add(&earlier);
    for mut stored in state.findings(round)? {
        match findings.iter_mut().find(|it| it.finding.id == stored.finding.id) {
            Some(later) => {
                later.finding.seeds += if is_repeated { 0 } else { stored.finding.seeds };
                // The round that judged it has its shrunk plan.
                if later.finding.ignored && !stored.finding.ignored || stored.finding.counts() {
                    stored.finding.seeds = later.finding.seeds;
                    *later = stored;
                }
            }
            // The last round has counted its seeds again, under the symptom that it ignores.
            None if is_repeated && stored.finding.is_inherited() => {
                stored.finding.seeds = 0;
                findings.push(stored);
            }
            None => findings.push(stored),
        }
    }
    findings.sort_by_key(|it| !it.finding.counts());
    Ok(())
}

fn listed(
    state: &State,
    campaign: &Campaign,
    findings: &[StoredFinding],
    totals: &Totals,
) -> Result<Vec<StoredFinding>, Error> {
    let seeds = |it: &FailureType| totals.also_showing(it).0;
    let mut listed = findings.to_vec();
    for IgnoredFinding { id, failure_type, .. } in &campaign.goal.ignore {
        let is_listed = listed.iter().any(|it| it.finding.recorded_type() == *failure_type);
        if is_listed || seeds(failure_type) == 0 {
            continue;
        }
        // It never came first here, so it keeps the example of an earlier campaign.
        let earlier = state.history(id)?.into_iter().find(|it| it.campaign < campaign.id);
        listed.extend(earlier.map(|earlier| {
            let finding = Finding {
                label: Label::Known,
                ignored: true,
                set_apart: None,
                attribution: None,
                seeds: 0,
                ..earlier.finding
            };
            StoredFinding { finding, ..earlier }
        }));
    }
    for StoredFinding { finding, .. } in &mut listed {
        finding.seeds += seeds(&finding.recorded_type());
    }
    Ok(with_inherited_merged(listed))
}

/// A comparison with a base judges each way to a symptom by itself. Those that the base has too are
/// listed as one finding.
fn with_inherited_merged(findings: Vec<StoredFinding>) -> Vec<StoredFinding> {
    let mut merged: Vec<StoredFinding> = Vec::new();
    for mut stored in findings {
        let is_alike = |it: &&mut StoredFinding| {
            let both = [&it.finding, &stored.finding];
            both.iter().all(|it| it.is_inherited()) && both[0].failure_type == both[1].failure_type
        };
        let Some(kept) = merged.iter_mut().find(is_alike) else {
            merged.push(stored);
            continue;
        };
        if kept.finding.set_apart.is_some() && stored.finding.set_apart.is_none() {
            std::mem::swap(kept, &mut stored);
        }
        kept.finding.seeds += stored.finding.seeds;
    }
    merged
}

fn earlier(state: &State, campaign: CampaignId) -> Result<Vec<(Recheck, StoredFinding)>, Error> {
    let mut earlier = Vec::new();
    for recheck in state.rechecks(campaign)? {
        let history = state.history(&recheck.id)?;
        let before = history.into_iter().find(|stored| stored.campaign < campaign);
        earlier.extend(before.map(|stored| (recheck, stored)));
    }
    earlier.sort_by_key(|(_, stored)| std::cmp::Reverse(stored.finding.seeds));
    Ok(earlier)
}

fn stats(tally: &Tally) -> BTreeMap<String, Stat> {
    let stat = |(name, &Count { seeds, total }): (&String, _)| {
        let (median, share) = (tally.median(name), share(seeds, &tally.totals));
        (name.clone(), Stat { median, total, seeds, share })
    };
    tally.totals.stats.iter().map(stat).collect()
}

fn share(seeds: u64, totals: &Totals) -> f64 {
    seeds as f64 / totals.seeds_measured.max(1) as f64
}

impl Coverage {
    /// What the seeds that made `totals` exercised.
    pub fn of(catalog: &Catalog, totals: &Totals) -> Coverage {
        let hits = |name: &str, location: Option<&String>, count: Option<&Count>| {
            let Count { seeds, total } = count.copied().unwrap_or_default();
            let (location, share) = (location.cloned(), share(seeds, totals));
            HitCount { name: name.into(), location, seeds, share, total }
        };
        let site = |site: &SiteInfo, count| hits(&site.name, Some(&site.location), count);
        let is_allowed = |kind| match &catalog.faults {
            Some(choice) => choice.allows(kind),
            // An older build does not say, but most systems cannot have these.
            None => {
                use FaultKind::*;
                !matches!(kind, Upgrade | Downgrade | Terminate | Preempt | ThreadStall)
            }
        };
        let buggify = |info: &SiteInfo| totals.faults.get(&format!("buggify:{}", info.name));
        Coverage {
            faults: (FaultKind::ALL.iter().filter(|&&kind| kind != FaultKind::Buggify))
                .filter(|&&kind| is_allowed(kind) || totals.faults.contains_key(kind.name()))
                .map(|kind| hits(kind.name(), None, totals.faults.get(kind.name())))
                .collect(),
            buggify_sites: (catalog.buggify_sites.iter())
                .map(|info| site(info, buggify(info)))
                .collect(),
            probes: (catalog.probes.iter().enumerate())
                .map(|(index, info)| site(info, totals.probes.get(index)))
                .collect(),
        }
    }
}
