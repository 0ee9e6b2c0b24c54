//! Carries out each kind of [`Task`].

use super::abridge::abridge;
use super::process::{LeaseError, Report};
use super::seeds::{self, CampaignSearch};
use crate::api::{Assignment, End, Repetition, SHRINKING_MAX, SpotCheck, Task};
use reprise_campaign::{Analysis, Finding, Goal, RecheckTask};
use reprise_driver::explain::{BuildReplayer, Case, Options, explain};
use reprise_driver::runner::{Input, Run, RunError, Runner};
use reprise_driver::triage::{Oracle, TriageError, analyse};
use reprise_plan::{Catalog, Plan, Seed};
use std::sync::Mutex;
use std::time::{Duration, Instant};

/// A page with too many events for a farm is drawn again with fewer.
const PAGE_BYTES_MAX: usize = 5 << 20;

pub fn perform(
    assignment: &Assignment,
    runner: &mut Runner,
    search: &mut Option<CampaignSearch>,
    report: &mut Report,
) -> Result<End, LeaseError> {
    let goal = &assignment.goal;
    match &assignment.task {
        Task::Seeds { seeds, known } => {
            seeds::check(runner, assignment, *seeds, known, search, report)?
        }
        Task::Shrink(seed) => shrink(runner, assignment, *seed, report)?,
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
    }
    Ok(End::Done)
}

fn shrink(
    runner: &mut Runner,
    Assignment { goal, plan, allowance, .. }: &Assignment,
    seed: Seed,
    report: &mut Report,
) -> Result<(), LeaseError> {
    let plan = plan.clone().map_or_else(|| goal.plan(runner, seed), |plan| Ok(*plan))?;
    let catalog = runner.catalog()?;
    // It has one core, so a limit on CPU time is nearly one on real time.
    let deadline = Instant::now() + allowance.map_or(SHRINKING_MAX, |it| it.min(SHRINKING_MAX));
    let oracle = OneCore { catalog, deadline, state: Mutex::new((runner, report)) };
    let analysis = match analyse(&oracle, &plan) {
        Ok(mut shrunk) => {
            let replay = runner.check(&Input::Plan(&shrunk.plan))?;
            charge_shrinking(report, replay.cpu);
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
    }
    report.piece.batch.rechecks.push(recheck);
    Ok(())
}

fn charge_shrinking(report: &mut Report, cpu: Duration) {
    report.charge(cpu);
    report.piece.batch.tally.totals.shrink_cpu += cpu;
}

/// Makes a shrinker's runs one at a time, and reports their cost as it goes.
struct OneCore<'a> {
    catalog: Catalog,
    deadline: Instant,
    state: Mutex<(&'a mut Runner, &'a mut Report)>,
}

impl Oracle for OneCore<'_> {
    fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        self.charged(|runner| runner.run(&Input::Plan(plan)))
    }

    fn run_with_tight_limits(&self, plan: &Plan) -> Result<Run, TriageError> {
        self.charged(|runner| runner.run_with_tight_limits(&Input::Plan(plan)))
    }
}

impl OneCore<'_> {
    fn charged(
        &self,
        run: impl FnOnce(&mut Runner) -> Result<Run, RunError>,
    ) -> Result<Run, TriageError> {
        let (runner, report) = &mut *self.state.lock().expect("a run does not panic");
        if Instant::now() >= self.deadline {
            return Err(TriageError::Stopped);
        }
        let run = run(runner)?;
        charge_shrinking(report, run.cpu);
        report.send_if_due().map_err(|error| RunError::Process(error.to_string()))?;
        Ok(run)
    }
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
        usual: &runner.usual_runs(&run),
        origin: &format!("finding {} of {campaign}, on build {}", finding.id, build_id.short()),
        replay: &format!("reprise report {campaign} --farm URL; reprise replay {}", finding.id),
    };
    let (mut options, mut replayer) = (Options::default(), BuildReplayer::new(runner));
    loop {
        let page = explain(&case, &options, &mut replayer)?.html();
        report.charge(std::mem::take(&mut replayer.cpu));
        options.events /= 8;
        if page.len() <= PAGE_BYTES_MAX || options.events < 100 {
            return Ok(End::Drawn(page));
        }
    }
}
