//! `reprise explain`

use super::shrink::{default_path, write_plan};
use crate::jobs::Jobs;
use crate::show::{counted, quoted, spinner, styled, width};
use crate::subject::{Named, Subject, SubjectChoice};
use crate::{Answer, Context};
use anyhow::{Context as _, Result};
use reprise_explain::{Case, Limits, explain};
use reprise_plan::{FailureKind, TraceOptions};
use reprise_runner::{Input, Run, Runner};
use reprise_triage::{odds, shrink};
use serde_json::json;
use std::path::PathBuf;

/// A plan file with more faults than this is taken not to have been shrunk.
const FEW_FAULTS: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    subject: SubjectChoice,
    /// Also write a page with a space-time diagram of the run
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Explain the run as it is. Otherwise a seed, or a plan of over 10 faults, is shrunk first
    #[arg(long)]
    no_shrink: bool,
    /// Do not plot when the failure became inevitable, which takes some hundreds of short runs
    #[arg(long)]
    no_odds: bool,
    /// Tell at most this many moments, besides the evidence
    #[arg(long, value_name = "N", default_value_t = Limits::default().moments)]
    moments: usize,
    #[command(flatten)]
    jobs: Jobs,
}

/// As `reprise explain ID` would.
pub(super) fn finding(cx: &Context, id: &str, jobs: Jobs) -> Result<Answer> {
    let (subject, moments) = (SubjectChoice::plain(id), Limits::default().moments);
    run(cx, Args { subject, html: None, no_shrink: false, no_odds: false, moments, jobs })
}

pub fn run(cx: &Context, args: Args) -> Result<Answer> {
    let mut subject = args.subject.resolve(cx)?;
    let mut origin = format!("{} on build {}", subject.named, subject.build.id().short());
    let mut runner = Runner::new(&subject.build);
    let mut run = subject.check(&mut runner)?;
    runner.compare_with_recorded(&subject.plan, &run)?;
    if !args.no_shrink && can_shrink(&run) && needs_shrinking(&subject) {
        origin += &format!(", shrunk from {}", counted(subject.plan.faults.len() as u64, "fault"));
        subject = shrunk(cx, subject, &args.jobs)?;
        run = runner.check(&Input::Plan(&subject.plan))?;
    }

    let catalog = runner.catalog()?;
    let usual = runner.usual_runs(&run);
    let case = Case {
        catalog: &catalog,
        plan: &subject.plan,
        failure: run.failure.as_ref(),
        outcome: run.outcome.as_ref(),
        usual: &usual,
        origin: &origin,
        replay: &cx.command(format_args!("replay {}", subject.arguments())),
    };
    let limits = Limits { moments: args.moments, ..Limits::default() };
    let options = TraceOptions { states: true, ..TraceOptions::default() };
    let explanation = explain(&case, limits, |each| {
        let traced = runner.trace(&Input::Plan(&subject.plan), &options, each)?;
        super::replay::same_run(&run, &traced)
    })?;
    let odds = match args.no_odds {
        true => None,
        false => odds(&args.jobs.oracle(&subject.build)?, &subject.plan, &run)?,
    };
    let explanation = explanation.with_odds(odds);

    let mut text = styled(explanation.text(width()));
    if let Some(path) = &args.html {
        std::fs::write(path, explanation.html())
            .with_context(|| format!("--html: cannot write {}", path.display()))?;
        text += &format!("\nThe diagram is in {}\n", quoted(path));
    }
    let json = json!({
        "build_id": subject.build.id(),
        "trace_hash": run.trace_hash,
        "violation": run.failure,
        "story": explanation.json(),
        "html": args.html,
    });
    Ok(Answer { found: run.failure.is_some(), text, json })
}

/// Shrinks the subject, and saves the result so that it can be replayed.
fn shrunk(cx: &Context, subject: Subject, jobs: &Jobs) -> Result<Subject> {
    let spinner = spinner("Shrinking", format!("{} first (--no-shrink does not)", subject.named));
    let plan = shrink(&jobs.oracle(&subject.build)?, &subject.plan)?.plan;
    spinner.finish_and_clear();
    let path = default_path(cx, &subject, &plan)?;
    write_plan(&path, &plan)?;
    Ok(Subject { named: Named::Plan(path, Box::new(plan.clone())), plan, build: subject.build })
}

fn can_shrink(run: &Run) -> bool {
    run.failure.as_ref().is_some_and(|failure| failure.kind != FailureKind::Nondeterminism)
}

fn needs_shrinking(subject: &Subject) -> bool {
    match &subject.named {
        Named::Seed(..) | Named::Guided(..) => true,
        Named::Finding(sighting) => !sighting.finding.shrunk,
        Named::Plan(_, plan) => plan.faults.len() > FEW_FAULTS,
    }
}
