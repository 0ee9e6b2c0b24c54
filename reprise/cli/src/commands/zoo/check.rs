//! `reprise zoo --check`: every patch must apply, and every bug's plan must fail only with its
//! patch, and in a way that no declared bug excuses.

use super::bug::{self, Bug};
use super::{Args, ROUND};
use crate::ignored::standing;
use crate::show::{self, Table, note};
use crate::{Answer, Context, Exit};
use anyhow::{Result, bail};
use console::style;
use reprise_driver::runner::Build;
use reprise_driver::triage::{
    FailureType, KnownBug, Likeness, Oracle, Standing, Witness, try_lucks, with_luck,
};
use reprise_plan::{Failure, Plan};
use serde_json::json;

/// A bug's plan has to keep working after edits, which shift the schedule as other luck does. So it
/// is tried under a round of lucks at a time, until one round catches the bug.
const LUCKS_MAX: u64 = 32 * ROUND;

/// The patches in these folders of the zoo have no plan, so they are only checked to apply.
const FOLDERS_WITHOUT_PLANS: [&str; 2] = ["leaks", "harmless"];

/// How often a directed plan caught its bug.
#[derive(Clone, Copy)]
struct Proof {
    failed: usize,
    lucks: u64,
}

/// Checks that all patches apply, and that the `chosen` bugs' plans prove them.
pub fn run(cx: &Context, args: &Args, bugs: &[Bug], chosen: &[&Bug]) -> Result<Answer> {
    let mut others = Vec::new();
    for folder in FOLDERS_WITHOUT_PLANS.into_iter().filter(|it| args.dir().join(it).is_dir()) {
        let patches = bug::patches(&args.dir().join(folder))?.into_iter();
        others.extend(patches.map(|patch| (format!("{folder}/{}", bug::stem(&patch)), patch)));
    }
    let patches = bugs.iter().map(|bug| &bug.patch).chain(others.iter().map(|(_, patch)| patch));
    let source = args.source(patches.cloned().collect())?;
    let mut applied = source.check_patches()?.into_iter().map(|result| Ok(result?));
    let clean = match chosen {
        [] => None,
        _ => Some(args.jobs.oracle(&args.build(cx, None)?)?),
    };
    let mut results = Vec::new();
    for (bug, applied) in bugs.iter().zip(&mut applied) {
        let is_chosen = chosen.iter().any(|chosen| chosen.name == bug.name);
        let result = match &clean {
            Some(clean) if is_chosen => prove(cx, args, bug, clean).map(Some),
            _ if !args.only.is_empty() => continue,
            _ => applied.and_then(|()| bug.directed_plan()).map(|_| None),
        };
        results.push((bug.name.clone(), result));
    }
    for ((name, _), applied) in others.into_iter().zip(applied).filter(|_| args.only.is_empty()) {
        results.push((name, applied.map(|()| None)));
    }
    Ok(answer(&results))
}

fn prove(cx: &Context, args: &Args, bug: &Bug, clean: &dyn Oracle) -> Result<Proof> {
    note(format_args!("{:>12} {}", style("Checking").green().bold().for_stderr(), bug.name));
    let plan = bug.directed_plan()?;
    let build = args.build(cx, Some(bug))?;
    let patched = args.jobs.oracle(&build)?;
    let mut other = None;
    for lucks in (ROUND..=LUCKS_MAX).step_by(ROUND as usize) {
        let (round, mut failed, mut excused) = (lucks - ROUND..lucks, 0, None);
        for (failure, luck) in try_lucks(&patched, &plan, round.clone())?.into_iter().zip(round) {
            match failure {
                Some(it) if !bug.breaks.contains(&it.property) => other = other.or(Some(it)),
                Some(it) if is_excused(&patched, &build, &with_luck(&plan, luck), &it)? => {
                    excused = Some(it)
                }
                failure => failed += usize::from(failure.is_some()),
            }
        }
        if failed == 0 {
            if let Some(failure) = &excused {
                bail!("a hunt would take it for a declared bug: {}", show::headline(failure));
            }
            continue;
        }
        if let Some(failure) = try_lucks(clean, &plan, 0..lucks)?.into_iter().flatten().next() {
            bail!("the plan fails without the patch too: {}", show::headline(&failure));
        }
        return Ok(Proof { failed, lucks });
    }
    match other {
        Some(other) => bail!("the plan breaks `{}`, which is not in the header", other.property),
        None => bail!("the plan passes with the patch, under each of {LUCKS_MAX} lucks"),
    }
}

/// Whether a hunt would put this failure of a plan down to a bug that the build declares.
fn is_excused(oracle: &dyn Oracle, build: &Build, plan: &Plan, failure: &Failure) -> Result<bool> {
    let (failure_type, mut known) = (FailureType::of(failure), Vec::new());
    for declared in oracle.catalog().known_bugs.iter().filter(|it| it.has_symptom_of(failure)) {
        if let Standing::Shown(shown) = standing(oracle, build, declared)? {
            known.extend(shown.into_iter().filter(|it| it.0 == failure_type).map(|it| it.1));
        }
    }
    if known.is_empty() {
        return Ok(false);
    }
    let run = |plan: &Plan| oracle.run(plan);
    let Some(witness) = Witness::find(plan, &failure_type, run)? else { return Ok(false) };
    let likeness = KnownBug::examine(&Vec::from_iter(&known), &witness, oracle.catalog(), run)?;
    Ok(!matches!(likeness, Likeness::Other(..)))
}

fn answer(results: &[(String, Result<Option<Proof>>)]) -> Answer {
    let mut table = Table::new(["patch", "", ""]);
    let (mut rows, mut problems) = (Vec::new(), String::new());
    for (name, result) in results {
        let (verdict, detail) = match result {
            Ok(None) => (style("applies").green(), String::new()),
            Ok(Some(Proof { failed, lucks })) => (
                style("proven").green(),
                format!("fails under {failed} of {lucks} lucks, and under none without the patch"),
            ),
            Err(error) => {
                problems += &format!("{}: {error:#}\n", style(name).bold());
                (style("broken").red().bold(), String::new())
            }
        };
        table.row([name.clone(), verdict.to_string(), detail]);
        let proof = result.as_ref().ok().copied().flatten();
        rows.push(json!({
            "name": name,
            "ok": result.is_ok(),
            "problem": result.as_ref().err().map(|error| format!("{error:#}")),
            "lucks": proof.map(|proof| proof.lucks),
            "lucks_failed": proof.map(|proof| proof.failed),
        }));
    }
    let ok = problems.is_empty();
    let ending =
        if ok { format!("{}\n", style("The zoo is sound.").green().bold()) } else { problems };
    Answer {
        exit: Exit::found_if(!ok),
        text: format!("{table}\n{ending}"),
        json: json!({ "ok": ok, "bugs": rows }),
    }
}
