//! `reprise shrink`

use crate::farm::{Farm, SHRINKING_CORES};
use crate::show::{self, counted, quoted};
use crate::subject::{Subject, SubjectChoice};
use crate::triage::Effort;
use crate::{Answer, Context, Exit};
use anyhow::{Context as _, Result};
use console::style;
use reprise_driver::file;
use reprise_driver::runner::{Input, Runner};
use reprise_driver::triage::{Hardened, TriageError, harden, shrink};
use reprise_plan::Plan;
use serde_json::json;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    subject: SubjectChoice,
    /// Write the plan here [default: in the state directory]
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Then widen the faults, so that the plan fails under most luck and keeps failing after edits
    // Off because it takes more runs, and the plan is no longer minimal. Use it for a plan that is
    // kept as a regression test: after other fixes, only 5 of 18 saved plans still failed. The gain
    // was not measured. See journal/proving-old-bugs.md.
    #[arg(long)]
    harden: bool,
    #[command(flatten)]
    effort: Effort,
}

pub fn run(cx: &Context, args: Args) -> Result<Answer> {
    let subject = args.subject.resolve(cx)?;
    let before = subject.plan.faults.len();
    let triage = args.effort.begin("Shrinking", format!("{}, with {before} faults", subject.named));
    let borrow = |farm: Farm| farm.borrow(&subject.build, None, args.effort.jobs, SHRINKING_CORES);
    let triage = triage.borrowing(args.subject.farm.connect()?.and_then(borrow));
    let oracle = triage.oracle(&subject.build)?;
    let shrunk = match shrink(&oracle, &subject.plan) {
        Ok(shrunk) => shrunk,
        Err(TriageError::Passes) => return Ok(passes(&subject)),
        Err(TriageError::Run(error)) => return Err(subject.blame(error)),
        Err(error) => return Err(error.into()),
    };
    let hardened = match args.harden.then(|| harden(&oracle, &shrunk.plan)) {
        Some(Err(TriageError::Stopped)) => {
            show::note("note: the budget is spent, so the plan is not hardened");
            None
        }
        hardened => hardened.transpose()?,
    };
    let runs_on_farm = triage.runs_on_farm();
    drop(triage);

    let mut plan = hardened.as_ref().map_or(&shrunk.plan, |hardened| &hardened.plan).clone();
    let headline = show::headline(&shrunk.failure);
    let early = if shrunk.minimal { "" } else { " (shrinking stopped early)" };
    plan.note = format!("{headline}{early}, on build {}", subject.build.id().short());
    let mut runner = Runner::new(&subject.build);
    let run = runner.check(&Input::Plan(&plan))?;
    runner.record(&mut plan, &run);
    let path = match args.out {
        Some(path) => path,
        None => default_path(cx, &subject, &plan)?,
    };
    write_plan(&path, &plan)?;

    let mut text = format!("{}\n", style(headline).red().bold());
    text += &show::paragraph(&shrunk.failure.summary);
    text += &format!(
        "  {} shrunk from {} to {}, in {} and {} of CPU\n",
        subject.named,
        counted(before as u64, "fault"),
        plan.faults.len(),
        counted(shrunk.runs as u64, "run"),
        show::time(shrunk.cpu),
    );
    if !shrunk.minimal {
        text += "  shrinking stopped early, so the plan may have faults that it does not need\n";
    }
    if let Some(Hardened { failures, .. }) = hardened {
        text += &format!("  hardened to fail under {failures} of {} lucks\n", Hardened::LUCKS);
    }
    let explain = format!("explain {} --build {}", quoted(&path), subject.build.id().short());
    text += &format!("  {}\n  {}\n", style(quoted(&path)).dim(), style(cx.command(explain)).cyan());
    let json = json!({
        "build_id": subject.build.id(),
        "plan": path.display().to_string(),
        "faults_before": before,
        "faults_after": plan.faults.len(),
        "violation": shrunk.failure,
        "minimal": shrunk.minimal,
        "runs": shrunk.runs,
        "runs_on_farm": runs_on_farm,
        "serial_runs": shrunk.serial.0,
        "serial_seconds": shrunk.serial.1.as_secs_f64(),
        "cpu_seconds": shrunk.cpu.as_secs_f64(),
    });
    Ok(Answer { exit: Exit::for_failures([&shrunk.failure]), text, json })
}

fn passes(subject: &Subject) -> Answer {
    let (build, faults) = (subject.build.id(), subject.plan.faults.len());
    Answer {
        exit: Exit::Clean,
        text: format!("{} passes on build {}: nothing to shrink.\n", subject.named, build.short()),
        json: json!({
            "build_id": build,
            "plan": null,
            "faults_before": faults,
            "faults_after": faults,
            "violation": null,
        }),
    }
}

/// A name made from the contents, so that no plan replaces a different one.
pub(super) fn default_path(cx: &Context, subject: &Subject, plan: &Plan) -> Result<PathBuf> {
    let contents = xxhash_rust::xxh3::xxh3_64(plan.to_json().as_bytes()) as u32;
    let name = format!("{}-{contents:08x}.json", subject.plan.luck);
    Ok(std::path::absolute(cx.state()?.directory().join("shrunk").join(name))?)
}

/// Writes a plan file, and any directories that it needs.
pub(super) fn write_plan(path: &Path, plan: &Plan) -> Result<()> {
    file::replace(path, plan.to_json().as_bytes()).with_context(|| cannot_write(path))
}

/// The same, but under another name if a different plan has this one. Returns the file's path.
pub(super) fn add_plan(path: &Path, plan: &Plan) -> Result<PathBuf> {
    file::add(path, plan.to_json().as_bytes()).with_context(|| cannot_write(path))
}

fn cannot_write(path: &Path) -> String {
    format!("cannot write {}", path.display())
}
