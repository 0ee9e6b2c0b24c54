//! `reprise replay`

use crate::show::{self, grouped, note};
use crate::subject::{Named, Subject, SubjectChoice};
use crate::view::View;
use crate::{Answer, Context, Exit};
use anyhow::{Context as _, Result, ensure};
use console::style;
use reprise_driver::explain::Names;
use reprise_driver::runner::{Input, Run, Runner};
use reprise_driver::test::Saved;
use reprise_plan::{FailureKind, Seed, TraceHash};
use serde_json::json;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    subject: SubjectChoice,
    /// Write the full trace here, one event's JSON to a line
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    /// Add this variable to the environment of every executable, such as RUST_LOG=debug; may be repeated
    #[arg(long, value_name = "NAME=VALUE", value_parser = parse_variable)]
    env: Vec<(String, String)>,
    #[command(flatten)]
    view: View,
}

fn parse_variable(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) = text.split_once('=').unwrap_or_default();
    if name.is_empty() {
        return Err("give a name and a value, like RUST_LOG=debug");
    }
    Ok((name.into(), value.into()))
}

pub fn run(cx: &Context, args: Args) -> Result<Answer> {
    let path = PathBuf::from(&args.subject.subject);
    if args.subject.subject.parse::<Seed>().is_err() && Saved::is_suite(&path) {
        note("note: that holds many runs, so it is run as by `reprise test`, and none is shown");
        let SubjectChoice { profile, build, .. } = args.subject;
        let suite = super::test::Args { paths: vec![path], profile, build, ..Default::default() };
        return super::test::run(cx, suite);
    }
    let mut subject = args.subject.resolve(cx)?;
    subject.named.check_output("--trace", args.trace.as_deref())?;
    let mut runner = Runner::new(&subject.build);
    let usual = add_to_environment(&mut subject, &mut runner, args.env)?;
    let input = Input::Plan(&subject.plan);
    let options = args.view.options(&mut runner)?;
    runner.begin_second_run(&subject.plan)?;
    let run = subject.check(&mut runner)?;
    if let Some(visit) = args.view.visit(&mut runner, &run)? {
        return crate::visit::run(&subject, &mut runner, visit);
    }
    if let Some(path) = &args.trace {
        let cannot_write = || format!("--trace: cannot write {}", path.display());
        let mut file = BufWriter::new(File::create(path).with_context(cannot_write)?);
        let traced = runner.write_trace(&input, &options, &mut file)?;
        file.flush().with_context(cannot_write)?;
        same_run(&run, &traced)?;
    }
    // The trace is written first, since it is what explains a difference.
    let recorded_hash = runner.compare_with_recorded(&subject.plan, &run)?;
    args.view.print(&mut runner, &input, &run, args.trace.is_some())?;
    args.view.debug(cx, &args.subject.build, &subject, &run)?;
    if let Some(usual) = usual {
        note(compare_ends(&usual, &run));
    } else if let (Named::Finding(stored), None) = (&subject.named, &run.failure) {
        note(format_args!("note: {} did not show in this run", stored.finding.id));
    }
    Ok(answer(cx, &subject, &run, recorded_hash))
}

/// Puts these variables into the plan. If there are any, gives the run as it was without them.
fn add_to_environment(
    subject: &mut Subject,
    runner: &mut Runner,
    variables: Vec<(String, String)>,
) -> Result<Option<Run>> {
    if variables.is_empty() {
        return Ok(None);
    }
    ensure!(
        Names::of(&runner.catalog()?).are_of_executables(),
        "--env: it needs a --system of executables that this version of reprise has built"
    );
    let usual = runner.run(&Input::Plan(&subject.plan))?;
    subject.plan.workload.environment.extend(variables);
    subject.plan.recorded = None;
    Ok(Some(usual))
}

/// A program that logs more may also take another path, and then its log explains nothing.
fn compare_ends(usual: &Run, changed: &Run) -> String {
    let summary = |run: &Run| run.failure.as_ref().map(|failure| failure.summary.clone());
    match summary(usual) {
        same if same == summary(changed) => {
            "note: with --env, the run ends as it does without".into()
        }
        None => "warning: --env has changed the run, which passes without it".into(),
        Some(failure) => format!("warning: --env has changed the run. Without it: {failure}"),
    }
}

/// Checks that a trace is of the run that it is shown with.
pub fn same_run(run: &Run, traced: &Run) -> Result<()> {
    ensure!(
        traced.trace_hash == run.trace_hash || is_nondeterministic(run),
        "tracing changed this run: its hash is {} with this trace, and was {} twice without. Look \
         for a side effect in the code that describes a message or a node's state. If the traced \
         hash varies too, the run is sometimes nondeterministic",
        traced.trace_hash,
        run.trace_hash
    );
    Ok(())
}

fn passed(run: &Run) -> String {
    match run.outcome.as_ref().and_then(|outcome| outcome.ignored.as_ref()) {
        Some(ignored) => format!("Passed, ignoring {}: {}.", ignored.property, ignored.symptom),
        None => "Passed.".into(),
    }
}

fn is_nondeterministic(run: &Run) -> bool {
    run.failure.as_ref().is_some_and(|failure| failure.kind == FailureKind::Nondeterminism)
}

fn answer(cx: &Context, subject: &Subject, run: &Run, recorded_hash: Option<TraceHash>) -> Answer {
    let stats = run.outcome.as_ref().map(|outcome| outcome.stats.clone()).unwrap_or_default();
    let mut text = format!(
        "{} on build {}\n  {} events in {} of simulated time, trace hash {}{}\n",
        style(&subject.named).bold(),
        subject.build.id().short(),
        grouped(run.events),
        run.simulated,
        run.trace_hash,
        if recorded_hash.is_some() { ", as recorded" } else { "" },
    );
    text += &show::flow(stats.iter().map(|(name, &value)| format!("{name} {}", grouped(value))));
    text += &match &run.failure {
        None => format!("\n{}\n", style(passed(run)).green().bold()),
        Some(failure) => format!(
            "\n{}\n  {}\n{}\n  {}\n",
            style(show::headline(failure)).red().bold(),
            failure.summary,
            failure.evidence.iter().map(|line| format!("    {line}\n")).collect::<String>(),
            cx.command(format_args!("explain {}", subject.arguments()))
        ),
    };
    let json = json!({
        "build_id": subject.build.id(),
        "trace_hash": run.trace_hash,
        "recorded_trace_hash": recorded_hash,
        "violation": run.failure,
        "ignored": run.outcome.as_ref().map(|outcome| &outcome.ignored),
        "events": run.events,
        "simulated_seconds": run.simulated.as_micros() as f64 / 1e6,
        "stats": stats,
    });
    Answer { exit: Exit::for_run(run), text, json }
}
