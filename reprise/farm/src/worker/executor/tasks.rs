//! Carries out each kind of [`Task`].

use super::lending::{self, Limit};
use super::process::{LeaseError, Report};
use super::seeds::CampaignSearch;
use super::{Equipment, Gatekeeper};
use crate::api::abridge::abridge;
use crate::api::{Assignment, End, Repetition, SHRINKING_MAX, SpotCheck, Task};
use reprise_campaign::{Analysis, Finding, Goal, RecheckTask};
use reprise_driver::explain::{BuildReplayer, Case, Options, explain};
use reprise_driver::runner::{Build, Input, Run, RunError, Runner};
use reprise_driver::triage::{BuildOracle, TriageError, analyse};
use reprise_plan::{Plan, Seed};
use std::time::Duration;

/// A page with too many events for a farm is drawn again with fewer.
const PAGE_BYTES_MAX: usize = 5 << 20;
/// A run that prints or allocates without end has few events, but takes seconds. Hunts may be waiting for
/// the core, and nobody is for the page.
const EXPERIMENTS_MAX: Duration = Duration::from_secs(2);

pub fn perform(
    assignment: &Assignment,
    (equipment, other_build, gatekeeper): (&mut Equipment, Option<&Build>, Gatekeeper),
    runner: &mut Runner,
    search: &mut Option<CampaignSearch>,
    report: &mut Report,
) -> Result<End, LeaseError> {
    let (goal, catalog) = (&assignment.goal, runner.catalog()?);
    report.has_begun = true;
    let corpus = equipment.corpus.as_deref();
    let search_of = |kept| CampaignSearch::for_lease(kept, assignment, &catalog, corpus);
    match &assignment.task {
        Task::Seeds { seeds, known } => {
            search_of(search).check_seeds(runner, (assignment, &catalog), *seeds, known, report)?
        }
        Task::ShortRuns(cpu) => search_of(search).spend(runner, assignment, *cpu, report)?,
        Task::Finish(plan) => search_of(search).finish(runner, plan, report)?,
        Task::Shrink(seed) => shrink(runner, assignment, equipment, *seed, report)?,
        Task::Repeat { spot_check, plan } => {
            return repeat(runner, goal, *spot_check, plan.as_deref(), report);
        }
        Task::Locate { plan, trace_hash, bisect_step } => {
            let (bisect_step, run) = runner.next_bisect_step(plan, bisect_step.as_ref())?;
            report.charge(run.cpu);
            return Ok(End::Located(bisect_step.filter(|_| run.trace_hash == *trace_hash)));
        }
        Task::Recheck(task) => recheck(runner, goal, task, report)?,
        Task::Diagram(finding) => return draw(runner, assignment, finding, report),
        Task::Expand(seed) => return Ok(End::Expanded(Box::new(goal.plan(runner, *seed)?))),
        Task::Judge(comparison) => {
            let builds = [runner.build(), other_build.expect("its task has one")];
            return super::judge::judge(builds, comparison, equipment, report);
        }
        Task::Gate { step, .. } => {
            let builds = (runner.build(), other_build);
            return super::gate::take_step((step, goal), builds, (equipment, gatekeeper), report);
        }
        Task::Cover(share) => {
            return super::cover::cover((share, goal), runner.build(), corpus, report);
        }
        Task::Run { loan, .. } => {
            let mut other = other_build.map(Runner::new);
            let mut runners = Vec::from_iter([runner].into_iter().chain(&mut other));
            return lending::help(assignment, (loan, equipment), &mut runners, report);
        }
    }
    Ok(End::Done)
}

fn shrink(
    runner: &mut Runner,
    Assignment { goal, plan, allowance, .. }: &Assignment,
    equipment: &Equipment,
    seed: Seed,
    report: &mut Report,
) -> Result<(), LeaseError> {
    let plan = plan.clone().map_or_else(|| goal.plan(runner, seed), |plan| Ok(*plan))?;
    let limit = Limit {
        time: allowance.map_or(SHRINKING_MAX, |it| it.min(SHRINKING_MAX)),
        cpu: *allowance,
    };
    let shrink = |[oracle]: [BuildOracle; 1]| analyse(&oracle, &plan);
    let analysis = match lending::triage([runner.build()], (equipment, limit), report, shrink)? {
        Ok(mut shrunk) => {
            let replay = runner.check(&Input::Plan(&shrunk.plan))?;
            report.charge_shrinking(replay.cpu);
            report.piece.spot_check = Some(SpotCheck { seed, trace_hash: replay.trace_hash });
            runner.record(&mut shrunk.plan, &replay);
            abridge(&mut shrunk.failure);
            Analysis::shrunk(seed, shrunk, &replay)
        }
        // This machine may be to blame, so another should try.
        Err(TriageError::Run(error @ RunError::Process(_))) => return Err(error.into()),
        Err(TriageError::Stopped) => Analysis::given_up(seed, "the hunt reached its limit"),
        Err(error) => Analysis::given_up(seed, error),
    };
    report.piece.batch.analyses.push(analysis);
    Ok(())
}

fn recheck(
    runner: &mut Runner,
    goal: &Goal,
    task: &RecheckTask,
    report: &mut Report,
) -> Result<(), LeaseError> {
    let mut sent = Ok(());
    let mut recheck = task.run(goal, runner, |cpu| {
        report.charge(cpu);
        sent = report.send_if_due();
        sent.is_ok()
    })?;
    sent?;
    for remaining in &mut recheck.remaining {
        remaining.shrunk.iter_mut().for_each(|it| abridge(&mut it.failure));
        abridge(&mut remaining.failure);
        remaining.take_excess_plans();
    }
    report.piece.batch.rechecks.push(recheck);
    Ok(())
}

fn repeat(
    runner: &mut Runner,
    goal: &Goal,
    spot_check: SpotCheck,
    plan: Option<&Plan>,
    report: &mut Report,
) -> Result<End, LeaseError> {
    let Run { trace_hash, mut failure, cpu, .. } = match plan {
        Some(plan) => runner.check(&Input::Plan(plan))?,
        None => goal.check(runner, spot_check.seed)?,
    };
    report.charge(cpu);
    failure.iter_mut().for_each(abridge);
    let mut repetition = Repetition { trace_hash, failure, plan: None };
    repetition.plan = match plan {
        Some(plan) => (!repetition.confirms(spot_check)).then(|| plan.clone()),
        None if repetition.differs_from(spot_check) => Some(goal.plan(runner, spot_check.seed)?),
        None => None,
    };
    Ok(End::Repeated(Box::new(repetition)))
}

fn draw(
    runner: &mut Runner,
    Assignment { campaign, build_id, .. }: &Assignment,
    finding: &Finding,
    report: &mut Report,
) -> Result<End, LeaseError> {
    let input = Input::Plan(&finding.plan);
    let (catalog, run) = (runner.catalog()?, runner.check(&input)?);
    report.charge(run.cpu);
    let case = Case {
        catalog: &catalog,
        plan: &finding.plan,
        failure: run.failure.as_ref(),
        outcome: run.outcome.as_ref(),
        usual: &runner.usual_runs(&run, 1),
        origin: &format!("finding {} of {campaign}, on build {}", finding.id, build_id.short()),
        replay: &format!("reprise replay {} --farm URL", finding.id),
    };
    let (mut options, mut replayer) = (Options::default(), BuildReplayer::new(runner));
    replayer.cpu_for_experiments = EXPERIMENTS_MAX;
    loop {
        let page = explain(&case, &options, &mut replayer)?.html();
        report.charge(std::mem::take(&mut replayer.cpu));
        options.events /= 8;
        if page.len() <= PAGE_BYTES_MAX || options.events < 100 {
            return Ok(End::Drawn(page));
        }
    }
}
