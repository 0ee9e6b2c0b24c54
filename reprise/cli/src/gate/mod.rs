//! `hunt --base`, which fails only for the bugs that a change brought.
//!
//! A gate is one campaign, here or on a farm, with one total budget. [`prepare`] tells its runs to go past
//! the base's common violations. [`conclude`] then needs only the campaign and the two builds, and looks for
//! a receipt for each failing run. A hunt that ignores a finding of an earlier build ends in the same way,
//! with that build as its base. See journal/receipts.md.

mod base;
mod case;
mod checkout;
mod judge;
mod known;
mod names;
mod outside;

pub use base::{Base, changes_since, directory_of, output, top_of};

use crate::commands::seconds;
use crate::jobs::{Jobs, interrupted};
use crate::show::note;
use crate::triage::Triage;
use anyhow::{Context as _, Result, bail};
use judge::Judge;
use reprise_campaign::{
    Batch, CampaignId, CampaignStatus, Finding, GateTerms, Goal, Report, State,
};
use reprise_driver::runner::{Build, BuildId, Runner};
use reprise_driver::triage::{Allowance, Change, FailureType, Oracle, changed_checks, unformatted};
use reprise_farm::Loan;
use reprise_plan::{Catalog, FailureKind, Seed};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// Unless the user gives a total budget, comparing may cost so many times what the search did, or the next.
const COMPARING_PER_SEARCH: u32 = 5;
const COMPARING_MIN: Duration = Duration::from_secs(3_600);
/// The base's common violations are looked for with at most this part of the search's budget, or the next.
const PREPARING_PER_BUDGET: u32 = 4;
const PREPARING_MIN: Duration = Duration::from_secs(5);

/// The options that go with `--base`.
#[derive(clap::Args)]
pub struct Options {
    /// Stop comparing once the whole hunt has used this much CPU time. What is not judged by then is
    /// undecided [default: the search, and five times as much or a core-hour]
    #[arg(long, value_name = "CORE_SECONDS", value_parser = seconds, allow_hyphen_values = true, conflicts_with = "resume")]
    total_budget: Option<Duration>,
    /// Accept that the change removes, renames or alters this property or assertion of the base; may be
    /// repeated
    #[arg(long, value_name = "CHECK", requires = "base")]
    removed: Vec<String>,
}

impl Options {
    /// The terms of a hunt with no base.
    pub fn terms(&self) -> GateTerms {
        GateTerms { total_budget: self.total_budget, ..GateTerms::default() }
    }

    /// Those that a farm has been given.
    pub fn of(total_budget: Option<Duration>, removed: &[String]) -> Options {
        Options { total_budget, removed: removed.to_vec() }
    }

    pub fn removed(&self) -> &[String] {
        &self.removed
    }
}

/// Makes a goal that of a gate. Returns the CPU time that this took.
pub fn prepare(
    state: &State,
    goal: &mut Goal,
    [base, head]: [&Build; 2],
    (options, jobs): (&Options, Jobs),
    loan: Option<Arc<Loan>>,
) -> Result<Duration> {
    let in_time = goal.time_limit.map(|time| time.saturating_mul(jobs.count() as u32));
    let budget = [goal.budget, in_time].into_iter().flatten().min();
    let budget = budget.map(|budget| (budget / PREPARING_PER_BUDGET).max(PREPARING_MIN));
    let allowance = Allowance::new(budget, interrupted()?);
    let triage = Triage::begin("Running", "the base".into(), jobs, allowance).borrowing(loan);
    let oracles = [triage.oracle(base)?, triage.oracle(head)?];
    let change = Change { base: &oracles[0], head: &oracles[1] };
    let [of_base, of_head] = [(&oracles[0], base), (&oracles[1], head)]
        .map(|(oracle, build)| Catalog { package: build.package(), ..oracle.catalog().clone() });
    if !of_head.is_of_same_system(&of_base) {
        bail!("--base: build {} is of another system than `{}`", base.id().short(), of_head.system);
    }
    if base.id() == head.id() {
        note("note: the base is the very build that is hunted, so every bug is inherited");
    }
    let mut lost_checks = lost_checks(&of_base, &of_head);
    let properties = of_base.properties.iter().map(|(name, _)| name);
    let names = properties.chain(&of_base.assertions);
    for (name, part) in changed_checks(names, &base.sources(), &head.sources()) {
        note(format_args!("note: the change edits {part}, which is part of the check `{name}`"));
        lost_checks.insert(name);
    }
    for name in &options.removed {
        if !lost_checks.contains(name) {
            note(format_args!("note: --removed: the change has not removed or altered `{name}`"));
        }
    }

    let (mut symptoms, is_known) =
        known::symptoms_of_base(state, goal, &of_head, (change, base.id()))?;
    if !is_known {
        let mut runner = Runner::new(head);
        let seeds = goal.seeds.numbers().start..u64::MAX;
        let plans = seeds.map_while(|seed| goal.plan(&mut runner, Seed(seed)).ok());
        symptoms =
            change.common_violations(symptoms, plans).context("--base: cannot run the base")?;
    }
    let has_property =
        |catalog: &Catalog, name: &String| catalog.properties.iter().any(|(own, _)| own == name);
    let can_occur = |symptom: &&FailureType| {
        symptom.kind == FailureKind::Violation
            && (has_property(&of_head, &symptom.property)
                || !has_property(&of_base, &symptom.property))
    };
    let terms = GateTerms {
        symptoms: symptoms.iter().filter(can_occur).cloned().collect(),
        lost_checks: lost_checks
            .into_iter()
            .filter(|name| !options.removed.contains(name))
            .collect(),
        stops_at_first: goal.first,
        ..options.terms()
    };
    goal.compare_with(base.id().clone(), terms);
    Ok(triage.used().1)
}

/// The properties and assertions that the change has removed, or of which it has removed or altered a term.
fn lost_checks(base: &Catalog, head: &Catalog) -> BTreeSet<String> {
    let checks = |catalog: &Catalog| -> BTreeSet<String> {
        let properties = catalog.properties.iter().map(|(name, _)| name);
        properties.chain(&catalog.assertions).cloned().collect()
    };
    let of_base = checks(base);
    let name_of = |check: &String| {
        let is_its_name = |name: &&String| check.starts_with(&format!("{name}: "));
        of_base.iter().find(is_its_name).unwrap_or(check).clone()
    };
    let plain = |check: &String| String::from_iter(unformatted(check));
    let of_head = BTreeSet::from_iter(checks(head).iter().map(plain));
    of_base.iter().filter(|check| !of_head.contains(&plain(check))).map(name_of).collect()
}

/// Counts CPU time that a campaign's comparison has used.
pub fn charge(state: &State, campaign: CampaignId, cpu: Duration) -> Result<()> {
    let mut cost = Batch::default();
    cost.tally.totals.cpu = cpu;
    cost.tally.totals.recheck_cpu = cpu;
    Ok(state.record(campaign, &cost)?)
}

/// Makes the comparisons that a finished campaign is due, and records what comes of them. `builds` gives a
/// build unless it is missing, and `borrow` a farm's cores for two builds.
pub fn conclude(
    state: &State,
    campaign: CampaignId,
    jobs: Jobs,
    builds: impl Fn(&BuildId) -> Option<Build>,
    borrow: impl Fn([&Build; 2]) -> Option<Arc<Loan>>,
) -> Result<()> {
    let report = Report::read(state, campaign)?;
    let goal = &report.campaign.goal;
    if report.status != CampaignStatus::Finished || report.is_compared() {
        return Ok(());
    }
    let due = match &goal.base {
        Some(base) => BTreeMap::from([(base.clone(), None)]),
        None => earlier_builds(state, &report)?,
    };
    let mut budget = match goal.gate.total_budget {
        Some(total) => total.saturating_sub(report.totals.cpu),
        None => (report.totals.cpu * COMPARING_PER_SEARCH).max(COMPARING_MIN),
    };
    let mut is_whole = true;
    for (base, symptoms) in &due {
        let Some((base, head)) = builds(base).zip(builds(&report.campaign.build_id)) else {
            is_whole = false;
            continue;
        };
        let what = format!("the failures with build {}", base.id().short());
        let allowance = Allowance::new(Some(budget), interrupted()?);
        let triage = Triage::begin("Comparing", what.clone(), jobs, allowance);
        let triage = triage.borrowing(borrow([&head, &base]));
        let oracles = [triage.oracle(&base)?, triage.oracle(&head)?];
        let change = Change { base: &oracles[0], head: &oracles[1] };
        let judged = Judge::new(state, &report, change, [&base, &head])?.judge(symptoms.as_ref());
        charge(state, campaign, triage.used().1)?;
        budget = budget.saturating_sub(triage.used().1);
        judged.with_context(|| format!("cannot compare {what}; `hunt --resume` tries again"))?;
    }
    if is_whole && (goal.is_due_a_comparison() || !due.is_empty()) {
        state.conclude(campaign)?;
    }
    Ok(())
}

/// For a hunt with no base, the builds that can tell a later bug from an ignored one, each with the symptoms
/// that it is to judge. There are none if the hunt fails whatever they show.
fn earlier_builds(
    state: &State,
    report: &Report,
) -> Result<BTreeMap<BuildId, Option<BTreeSet<FailureType>>>> {
    let findings = Vec::from_iter(report.findings.iter().map(|stored| &stored.finding));
    let is_look_alike =
        |finding: &Finding| finding.seeds == 0 && !finding.told_apart_from().is_empty();
    let mut counting = findings.iter().filter(|finding| finding.counts());
    if !counting.clone().all(|finding| is_look_alike(finding)) {
        return Ok(BTreeMap::new());
    }
    let mut bases = BTreeMap::new();
    for ignored in &report.campaign.goal.ignore {
        if let Some(first) = &ignored.first_build
            && judge::has_failures(report, &ignored.failure_type)
        {
            bases.insert(ignored.failure_type.clone(), first.clone());
        }
    }
    // Its plan may now fail only for the old bug, so the base that told the two apart is asked again.
    counting.try_for_each(|finding| -> Result<()> {
        let history = state.history(&finding.id)?;
        let base = history.into_iter().find_map(|stored| stored.finding.attribution?.base);
        bases.extend(base.map(|base| (finding.failure_type.clone(), base)));
        Ok(())
    })?;
    let mut builds = BTreeMap::<_, Option<BTreeSet<_>>>::new();
    for (failure_type, base) in bases {
        builds.entry(base).or_default().get_or_insert_default().insert(failure_type);
    }
    Ok(builds)
}
