//! `reprise explain`

use super::shrink::{default_path, write_plan};
use crate::farm::{Farm, SHRINKING_CORES};
use crate::jobs::Jobs;
use crate::show::{counted, quoted, styled, width};
use crate::subject::{Named, Subject, SubjectChoice};
use crate::triage::Effort;
use crate::{Answer, Context, Exit};
use anyhow::{Context as _, Result};
use reprise_driver::explain::{BuildReplayer, Case, Length, Options, explain};
use reprise_driver::runner::{Input, Run, Runner};
use reprise_driver::triage::{Oracle, Shrunk, TriageError, failure_probability, shrink};
use reprise_plan::FailureKind;
use serde_json::json;
use std::path::PathBuf;

/// A plan file with more faults than this is taken not to have been shrunk.
const FEW_FAULTS: usize = 10;
/// Each takes a process of its own, and more than these are seldom needed.
const EXPERIMENTS_AT_ONCE: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    subject: SubjectChoice,
    /// Also write a page with a space-time diagram of the run
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Explain the run as it is. Otherwise a seed, or a plan of over 10 faults, is shrunk first
    // Saves the time of shrinking. Off because needless faults hide the cause. Use it when this
    // very run matters. The gain was not measured. See journal/shrinking.md.
    #[arg(long)]
    no_shrink: bool,
    /// Go on past one screen: more events, every unsynced change, and the source lines
    // From this form alone, a reader named the faulty step for 16 of 20 unseen bugs; the short form
    // was not measured. Off so that the story fits one screen. Use it when that is not enough. See
    // journal/following-the-data.md.
    #[arg(long)]
    full: bool,
    /// Also give the history of this key, value or file; may be repeated
    #[arg(long, value_name = "TEXT", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    follow: Vec<String>,
    /// With --full or --html, do not plot when the failure became inevitable, which takes some
    /// hundreds of short runs
    // Saves those runs. Off because the plot shows where to look. Use it if runs are slow. The gain
    // was not measured. No journal entry covers it.
    #[arg(long)]
    no_probability: bool,
    /// Show up to this many events besides the evidence; implies --full [default: 40]
    #[arg(long, value_name = "N")]
    steps: Option<usize>,
    #[command(flatten)]
    effort: Effort,
}

/// As `reprise explain ID` would.
pub(super) fn finding(cx: &Context, id: &str, jobs: Jobs) -> Result<Answer> {
    let (subject, follow) = (SubjectChoice::plain(id), Vec::new());
    let (no_shrink, full, no_probability) = (false, false, false);
    run(
        cx,
        Args {
            subject,
            html: None,
            no_shrink,
            full,
            follow,
            no_probability,
            steps: None,
            effort: Effort { jobs, budget: None },
        },
    )
}

pub fn run(cx: &Context, args: Args) -> Result<Answer> {
    let mut subject = args.subject.resolve(cx)?;
    subject.named.check_output("--html", args.html.as_deref())?;
    let mut origin = format!("{} on build {}", subject.named, subject.build.id().short());
    let mut runner = Runner::new(&subject.build);
    let mut run = subject.check(&mut runner)?;
    runner.compare_with_recorded(&subject.plan, &run)?;
    let triage = args.effort.begin("Explaining", subject.named.to_string());
    let borrow = |farm: Farm| farm.borrow(&subject.build, None, args.effort.jobs, SHRINKING_CORES);
    let triage = triage.borrowing(args.subject.farm.connect()?.and_then(borrow));
    let oracle = triage.oracle(&subject.build)?;
    let mut stopped_early =
        matches!(&subject.named, Named::Finding(it) if it.finding.shrunk && !it.finding.minimal);
    if !args.no_shrink && can_shrink(&run) && needs_shrinking(&subject) {
        origin += &format!(", shrunk from {}", counted(subject.plan.faults.len() as u64, "fault"));
        (subject, stopped_early) = shrunk(cx, subject, &oracle)?;
        run = runner.check(&Input::Plan(&subject.plan))?;
    }
    if stopped_early {
        origin += " (shrinking stopped early)";
    }

    let catalog = runner.catalog()?;
    let jobs = args.effort.jobs.count().min(EXPERIMENTS_AT_ONCE);
    let usual = runner.usual_runs(&run, jobs);
    let case = Case {
        catalog: &catalog,
        plan: &subject.plan,
        failure: run.failure.as_ref(),
        outcome: run.outcome.as_ref(),
        usual: &usual,
        origin: &origin,
        replay: &cx.command(format_args!("replay {}", subject.arguments())),
    };
    let mut options = Options { follow: args.follow, ..Options::default() };
    options.steps = args.steps.unwrap_or(options.steps);
    let mut replayer = BuildReplayer::new(&mut runner);
    replayer.jobs = jobs;
    if !subject.build.is_untrusted() {
        replayer.folders = source_folders();
    }
    let explanation = explain(&case, &options, &mut replayer)?;
    let traced = replayer.first_trace.take().expect("an explanation begins with a trace");
    super::replay::same_run(&run, &traced)?;
    let length = if args.full || args.steps.is_some() { Length::Full } else { Length::Screen };
    let odds = match args.no_probability || length == Length::Screen && args.html.is_none() {
        true => None,
        false => match failure_probability(&oracle, &subject.plan, &run) {
            Err(TriageError::Stopped) => None,
            odds => odds?,
        },
    };
    drop(triage);
    let explanation = explanation.with_odds(odds);

    let mut text = styled(explanation.text(width(), length));
    if let Some(path) = &args.html {
        std::fs::write(path, explanation.html())
            .with_context(|| format!("--html: cannot write {}", path.display()))?;
        text += &format!("The page is in {}\n", quoted(path));
    }
    let json = json!({
        "build_id": subject.build.id(),
        "trace_hash": run.trace_hash,
        "violation": run.failure,
        "report": explanation.json(),
        "shrinking_stopped_early": stopped_early,
        "html": args.html,
    });
    Ok(Answer { exit: Exit::for_run(&run), text, json })
}

/// Where to find source files that a build does not carry: those of an unmodified executable, and
/// those of the crates that cargo has downloaded.
fn source_folders() -> Vec<PathBuf> {
    let cargo = std::env::var_os("CARGO_HOME").map(PathBuf::from);
    let cargo = cargo.or_else(|| Some(std::env::home_dir()?.join(".cargo"))).unwrap_or_default();
    let registries = std::fs::read_dir(cargo.join("registry/src")).into_iter().flatten().flatten();
    [".".into()].into_iter().chain(registries.map(|registry| registry.path())).collect()
}

/// Shrinks the subject, and saves the result so that it can be replayed. Also says whether
/// shrinking stopped early.
fn shrunk(cx: &Context, subject: Subject, oracle: &dyn Oracle) -> Result<(Subject, bool)> {
    let Shrunk { plan, minimal, .. } = shrink(oracle, &subject.plan)?;
    let path = default_path(cx, &subject, &plan)?;
    write_plan(&path, &plan)?;
    let named = Named::Plan(path, Box::new(plan.clone()));
    Ok((Subject { named, plan, build: subject.build }, !minimal))
}

fn can_shrink(run: &Run) -> bool {
    run.failure.as_ref().is_some_and(|failure| failure.kind != FailureKind::Nondeterminism)
}

fn needs_shrinking(subject: &Subject) -> bool {
    match &subject.named {
        Named::Seed(..) | Named::Guided(..) => true,
        Named::Finding(stored) => !stored.finding.shrunk,
        Named::Plan(_, plan) => plan.faults.len() > FEW_FAULTS,
    }
}
