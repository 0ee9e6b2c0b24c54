//! A gate's steps on a farm's worker. They are those of a local gate, in a state directory that holds what
//! the farm knows, and lasts for one step.

use crate::gate;
use crate::ignored::add_declared_bugs_by;
use crate::jobs::{Jobs, leave_signals_alone};
use anyhow::{Context as _, Result, ensure};
use reprise_campaign::{CampaignStatus, Goal, Origin, Report, State, Verdict};
use reprise_driver::runner::{BuildId, Runner};
use reprise_farm::api::{Conclusion, EarlierHunt};
use reprise_farm::worker::{GateCase, Gatekeeper};
use reprise_plan::Catalog;
use tempfile::TempDir;

/// Threads for the declared bugs. The loan lets only as many run as it has cores.
const DECLARATIONS_AT_ONCE: u16 = 8;

pub const GATEKEEPER: Gatekeeper = Gatekeeper {
    prepare: |case, goal, removed| {
        prepare(&case, goal, removed).map_err(|error| format!("{error:#}").into())
    },
    conclude: |case| conclude(case).map_err(|error| format!("{error:#}").into()),
};

fn prepare(case: &GateCase, mut goal: Goal, removed: &[String]) -> Result<Goal> {
    let GateCase { head, base, dossier, loan } = case;
    let oracle = match loan {
        Some(loan) => Jobs::of(DECLARATIONS_AT_ONCE).oracle(head)?.borrowing_from(loan.clone()),
        None => Jobs::of(1).oracle(head)?,
    };
    add_declared_bugs_by(&mut goal, head, oracle)?;
    if let Some(base) = base {
        let catalog = Catalog { package: head.package(), ..Runner::new(head).catalog()? };
        let (_folder, state) = scratch_state(&dossier.earlier, &catalog)?;
        let options = gate::Options::of(goal.gate.total_budget, removed);
        gate::prepare(&state, &mut goal, [base, head], (&options, Jobs::of(1)), loan.clone())?;
    }
    Ok(goal)
}

fn conclude(GateCase { head, base, dossier, loan }: GateCase) -> Result<Conclusion> {
    let results = dossier.results.context("the worker has not fetched the results")?;
    let (_folder, state) = scratch_state(&dossier.earlier, &results.catalog)?;
    let origin = Origin {
        name: "the gate".into(),
        submitted: 0,
        url: String::new(),
        status: CampaignStatus::Finished,
        why_stopped: None,
        silent_leases: 0,
        displaced: false,
    };
    let campaign = state.import(results, &origin)?.id;
    let builds = |id: &BuildId| base.iter().chain([&head]).find(|build| build.id() == id).cloned();
    gate::conclude(&state, campaign, Jobs::of(1), builds, |_| loan.clone())?;

    let report = Report::read(&state, campaign)?;
    ensure!(report.is_compared(), "the comparison has not been concluded");
    let findings = report.findings.iter().map(|stored| stored.finding.clone());
    Ok(Conclusion {
        findings: findings.filter(|finding| finding.attribution.is_some()).collect(),
        has_passed: report.verdict() == Verdict::Passed,
    })
}

/// A state directory that has made these hunts.
fn scratch_state(earlier: &[EarlierHunt], catalog: &Catalog) -> Result<(TempDir, State)> {
    leave_signals_alone();
    let folder = TempDir::with_prefix("reprise-gate-").context("cannot make a temporary folder")?;
    let state = State::open(folder.path())?;
    for EarlierHunt { build_id, goal, findings } in earlier {
        let campaign = state.create_campaign(build_id, catalog, goal)?.id;
        let findings = findings.iter().map(|finding| (finding.clone(), Vec::new()));
        state.replace_findings(campaign, &Vec::from_iter(findings))?;
    }
    Ok((folder, state))
}
