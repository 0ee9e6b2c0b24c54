//! `reprise verify`

use super::shrink::write_plan;
use crate::build_choice::BuildChoice;
use crate::jobs::Jobs;
use crate::show::{self, Table, counted, grouped, note, quoted};
use crate::subject::{Named, SubjectChoice};
use crate::{Answer, Context};
use anyhow::{Context as _, Result, bail};
use console::style;
use reprise_campaign::{Profile, Sighting};
use reprise_plan::{Plan, Seed};
use reprise_runner::{Build, Runner};
use reprise_triage::{Hardened, Oracle, Tally, TriageError, Verdict, Verification, harden, verify};
use serde_json::{Value, json};
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// A finding's ID, or a plan file
    #[arg(value_name = "FINDING|PLAN")]
    subject: String,
    #[command(flatten)]
    build: BuildChoice,
    /// The build that had the failure [default: the finding's, or the one in the plan's note]
    #[arg(long, value_name = "ID")]
    before: Option<String>,
    /// The most variations to run; fewer are run once the answer is plain
    #[arg(long, value_name = "N", default_value_t = 1024)]
    variations: usize,
    /// The most seeds to try if the variations pass; fewer are run if they are long
    #[arg(long, value_name = "N", default_value_t = 2048)]
    seeds: usize,
    /// If it is fixed, keep a hardened plan in this file or directory, as a regression
    #[arg(long, value_name = "PATH")]
    save: Option<PathBuf>,
    #[command(flatten)]
    jobs: Jobs,
}

pub fn run(cx: &Context, args: Args) -> Result<Answer> {
    let named = SubjectChoice::plain(&args.subject).name(cx)?;
    let (name, plan, sighting) = match &named {
        Named::Seed(seed, _) | Named::Guided(seed, _) => bail!(
            "a seed means something else on each build; verify the plan that `{}` writes",
            cx.command(format_args!("shrink {seed}"))
        ),
        Named::Finding(seen) => {
            (seen.finding.id.to_string(), &seen.finding.plan, Some(Sighting::clone(seen)))
        }
        Named::Plan(path, plan) => {
            let name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
            let sightings = cx.state()?.latest_sightings()?;
            (name, &**plan, sightings.into_iter().find(|it| it.finding.plan == **plan))
        }
    };
    // `shrink` names the build in a plan's note.
    let noted = plan.note.rsplit_once("on build ").map(|(_, id)| id.to_owned());
    let own_build = sighting.as_ref().map(|seen| seen.build_id.to_string()).or(noted);
    let before = match (&args.before, own_build) {
        (Some(id), _) => {
            let choice = BuildChoice { build: Some(id.clone()), ..BuildChoice::default() };
            Some(choice.get(cx).context("--before")?)
        }
        (None, id) => id.and_then(|id| cx.builds().find(&id).ok()),
    };
    let after = args.build.get(cx)?;
    let old = before.as_ref().map(|build| args.jobs.oracle(build)).transpose()?;
    let old = old.as_ref().map(|oracle| oracle as &dyn Oracle);

    let spinner = show::spinner("Verifying", named.to_string());
    let progress = |done| spinner.set_message(format!("{named}: {done} runs"));
    let seeds = seed_plans(cx, &after, plan, sighting.clone())?.take(args.seeds);
    let new = args.jobs.oracle(&after)?;
    let mut verification = verify(old, &new, plan, args.variations, seeds, progress)
        .with_context(|| named.to_string())?;
    if verification.counterexample.is_none() {
        look_for_leak(&after, plan, sighting.as_ref(), &mut verification)?;
    }
    spinner.finish_and_clear();

    let mut answer = answer(&named, before.as_ref(), &after, &verification);
    let stem = format!("{name}-on-{}", after.id().short());
    if let Some((plan, _)) = &verification.counterexample {
        answer.json["failing_plan"] = keep(cx, &stem, plan, &after, &mut answer.text)?.into();
    } else if let Some(path) = args.save {
        let is_file = path.extension().is_some_and(|extension| extension == "json");
        let path = if is_file { path } else { path.join(format!("{name}.json")) };
        answer.text += &save(&path, plan, old)?;
        answer.json["saved"] = path.display().to_string().into();
    }
    let mut others = Vec::new();
    for ((class, other), number) in verification.others.iter().zip(1..) {
        answer.text += &show::paragraph(&format!(
            "Not counted, since it looks like another bug: {class}, in {}.",
            counted(other.runs as u64, "run")
        ));
        let stem = format!("{stem}-other-{number}");
        let plan = keep(cx, &stem, &other.plan, &after, &mut answer.text)?;
        others.push(json!({ "class": class, "runs": other.runs, "plan": plan }));
    }
    answer.json["other_failures"] = others.into();
    Ok(answer)
}

/// Writes a failing plan to the state directory, and adds the command that explains it to `text`.
fn keep(cx: &Context, stem: &str, plan: &Plan, build: &Build, text: &mut String) -> Result<String> {
    let path = cx.state()?.directory().join("verify").join(format!("{stem}.json"));
    write_plan(&path, plan)?;
    let explain = format!("explain {} --build {}", quoted(&path), build.id().short());
    *text += &format!("  {}\n", style(cx.command(explain)).cyan());
    Ok(path.display().to_string())
}

/// The plans of the finding's failing seeds, taking turns with fresh ones, under its profile.
fn seed_plans(
    cx: &Context,
    build: &Build,
    plan: &Plan,
    sighting: Option<Sighting>,
) -> Result<impl Iterator<Item = Plan> + use<>> {
    let (failing, profile) = match sighting {
        Some(seen) => (cx.state()?.seeds_of(seen.campaign, &seen.finding.id)?, seen.profile),
        None => (Vec::new(), None),
    };
    // Far from the seeds that people type, and the same each time.
    let first = (1 << 62) + (plan.luck.0 << 32 >> 12);
    let mut failing = failing.into_iter();
    let seeds = (first..).flat_map(move |fresh| failing.next().into_iter().chain([Seed(fresh)]));
    let mut runner = Runner::new(build);
    Ok(seeds.map_while(move |seed| {
        let plan = runner.expand(seed, Profile::text(&profile));
        plan.map_err(|error| note(format_args!("note: no more seeds are tried: {error}"))).ok()
    }))
}

/// Variations are run once each, which cannot show that two runs differ.
fn look_for_leak(
    build: &Build,
    plan: &Plan,
    sighting: Option<&Sighting>,
    verification: &mut Verification,
) -> Result<()> {
    let former = sighting.map(|seen| &seen.finding.failure);
    // A leak may be too rare to show again, but the build that had it still has it.
    let unchanged = former.filter(|_| sighting.is_some_and(|seen| seen.build_id == *build.id()));
    if let Some(failure) =
        Runner::new(build).check_again(plan, former)?.failure.or(unchanged.cloned())
    {
        verification.verdict = Verdict::NotFixed;
        verification.after.plan_failed = true;
        verification.counterexample = Some((plan.clone(), failure));
    }
    Ok(())
}

fn save(path: &Path, plan: &Plan, old: Option<&dyn Oracle>) -> Result<String> {
    let Hardened { plan, failures } = match old.map(|old| harden(old, plan)) {
        Some(Ok(hardened)) => hardened,
        None | Some(Err(TriageError::Passes)) => {
            note("note: the plan is saved as it is, since no build that fails it is at hand");
            write_plan(path, plan)?;
            return Ok(format!("  saved {}\n", quoted(path)));
        }
        Some(Err(error)) => return Err(error.into()),
    };
    write_plan(path, &plan)?;
    let (path, lucks) = (quoted(path), Hardened::LUCKS);
    Ok(format!("  saved {path}, which catches the old build under {failures} of {lucks} lucks\n"))
}

fn answer(named: &Named, before: Option<&Build>, after: &Build, seen: &Verification) -> Answer {
    let mut table = Table::new(["", "build", "the plan", ">variations", ">failed", ">rate"]);
    let sides =
        [("before", before.zip(seen.before.as_ref())), ("after", Some((after, &seen.after)))];
    let mut json = json!({
        "build_id": after.id(),
        "fixed": seen.verdict != Verdict::NotFixed,
        "conclusive": seen.verdict != Verdict::Unproven,
        "runs": seen.after.variations + 1 + seen.afield.stretched + seen.afield.seeds,
        "afield": { "stretched": seen.afield.stretched, "seeds": seen.afield.seeds },
        "violation": seen.counterexample.as_ref().map(|(_, failure)| failure),
        "cpu_seconds": seen.cpu.as_secs_f64(),
    });
    for (side, result) in sides {
        json[side] = result.map_or(Value::Null, |(build, tally)| tally_json(build, tally));
        let Some((build, tally)) = result else { continue };
        table.row([
            side.into(),
            build.id().short().into(),
            if tally.plan_failed { "fails" } else { "passes" }.into(),
            grouped(tally.variations as u64),
            grouped(tally.failed as u64),
            show::percent(tally.failed as f64 / tally.variations.max(1) as f64),
        ]);
    }
    let text = format!("{}\n{table}\n{}", style(named).bold(), conclusion(seen));
    Answer { found: seen.verdict == Verdict::NotFixed, text, json }
}

fn conclusion(seen: &Verification) -> String {
    let (verdict, reason) = match (&seen.counterexample, &seen.before) {
        (Some((_, failure)), _) => {
            let mut reason = format!("{}. {}", show::headline(failure), failure.summary);
            if !seen.after.plan_failed && seen.after.failed == 0 {
                reason += match seen.afield.seeds {
                    0 => " The variations pass, but longer faults or a delay bring it back.",
                    _ => " The variations pass, but a seed still fails in the same way.",
                };
            }
            (style("Not fixed.").red(), reason)
        }
        (None, Some(_)) if seen.verdict == Verdict::Fixed => {
            let reason = format!(
                "The variations that caught the old build all pass. Nor does it show in {} or {}.",
                counted(seen.afield.stretched as u64, "stretched variation"),
                counted(seen.afield.seeds as u64, "seed")
            );
            (style("Fixed.").green(), reason)
        }
        (None, Some(_)) => (
            style("Passed, but that proves little.").yellow(),
            "The variations hardly ever caught the old build either. Ask for more with \
             --variations, or hunt again."
                .into(),
        ),
        (None, None) => (
            style("Passed, with nothing to compare.").yellow(),
            "To learn whether these variations can catch the bug at all, name the build that had \
             it with --before."
                .into(),
        ),
    };
    format!("{}\n{}", verdict.bold(), show::paragraph(&reason))
}

fn tally_json(build: &Build, tally: &Tally) -> Value {
    json!({
        "build_id": build.id(),
        "plan_failed": tally.plan_failed,
        "variations": tally.variations,
        "failed": tally.failed,
        "unrelated": tally.unrelated,
    })
}
