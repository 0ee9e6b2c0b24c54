//! `reprise verify`

use super::shrink::{add_plan, write_plan};
use crate::build_choice::BuildChoice;
use crate::evidence::AllEvidence;
use crate::farm::{ALL_CORES, Farm, FarmChoice};
use crate::kept_runs::{Keeping, KeptRuns};
use crate::show::{self, Table, counted, grouped, note, quoted};
use crate::subject::{Named, SubjectChoice, build_of_plan, own_build};
use crate::triage::Effort;
use crate::{Answer, Context, Exit};
use anyhow::{Context as _, Result, bail};
use console::style;
use reprise_campaign::recheck::{
    AcceptedFix, Conclusion, FixCheck, PlanSource, RecordedPlans, nondeterminism,
};
use reprise_campaign::{Finding, StoredFinding};
use reprise_driver::runner::{Build, BuildId, Input, Runner};
use reprise_driver::triage::{
    Counterexample, Difference, FailureType, Hardened, Oracle, OtherBug, Source, Tally,
    TriageError, Unswept, Verdict, Verification, harden,
};
use reprise_plan::{Failure, FailureKind, Plan};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::ops::Range;
use std::path::PathBuf;

/// How many seeds are tried by default. The finding's recorded failures make up to half of them.
const SEEDS: usize = 2048;

#[derive(clap::Args)]
pub struct Args {
    /// A finding's ID, or a plan file
    #[arg(value_name = "FINDING|PLAN")]
    subject: String,
    #[command(flatten)]
    build: BuildChoice,
    /// The build that had the failure [default: the finding's, or the one that the plan records]
    #[arg(long, value_name = "ID")]
    before: Option<String>,
    /// The most variations to run; fewer are run once the answer is plain
    #[arg(long, value_name = "N", default_value_t = FixCheck::VARIATIONS)]
    variations: usize,
    /// The most fresh seeds to try if the variations pass; fewer are run if they are long. The
    /// finding's recorded failures are all run [default: 1024 to 2048]
    #[arg(long, value_name = "N")]
    seeds: Option<usize>,
    /// Vouch that the check which failed is as strict as it was, although your edit changes its source
    // Off because a looser check passes every run just as a fix does. Use it once you have read what
    // `verify` names as changed. See journal/changed-checks.md.
    #[arg(long)]
    trust_check: bool,
    /// If it is fixed, keep a hardened plan in this file or directory, as a regression
    #[arg(long, value_name = "PATH")]
    save: Option<PathBuf>,
    #[command(flatten)]
    effort: Effort,
    #[command(flatten)]
    farm: FarmChoice,
}

pub fn run(cx: &Context, args: Args) -> Result<Answer> {
    cx.list_failures_of_killed_hunts()?;
    let named = SubjectChoice { farm: args.farm.clone(), ..SubjectChoice::plain(&args.subject) }
        .name(cx)?;
    let (name, plan, stored) = match &named {
        Named::Seed(seed, _) | Named::Guided(seed, _) => bail!(
            "a seed means something else on each build; verify the plan that `{}` writes",
            cx.command(format_args!("shrink {seed}"))
        ),
        Named::Finding(seen) => {
            (seen.finding.id.to_string(), &seen.finding.plan, Some(StoredFinding::clone(seen)))
        }
        Named::Plan(path, plan) => {
            let name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
            let history = cx.state()?.latest_findings()?;
            (name, &**plan, history.into_iter().find(|it| it.finding.plan == **plan))
        }
    };
    let own = stored.as_ref().and_then(|seen| own_build(cx, seen).ok());
    let before = match (&args.before, &stored) {
        (Some(id), _) => {
            let choice = BuildChoice { build: Some(id.clone()), ..BuildChoice::default() };
            Some(choice.get(cx).context("--before")?)
        }
        (None, Some(_)) => own.clone(),
        (None, None) => build_of_plan(cx, plan),
    };
    let after = args.build.like(before.as_ref()).get(cx)?;
    let former = stored.as_ref().map(|seen| &seen.finding.failure);
    let was_nondeterministic = former.is_some_and(is_nondeterminism)
        || before
            .as_ref()
            .is_some_and(|build| matches!(nondeterminism(build, plan, None), Ok(Some(_))));
    let (state, farm) = (cx.state()?, args.farm.connect()?);
    let mut evidence = AllEvidence::read(&state, farm.as_ref(), stored.as_ref())?;
    if let Some(error) = &evidence.farm_error {
        note(format_args!("note: the farm's failures are not run: {error}"));
    }
    let borrow = |farm: &Farm| farm.borrow(&after, before.as_ref(), args.effort.jobs, ALL_CORES);
    let loan = farm.as_ref().and_then(borrow);
    let triage = args.effort.begin("Verifying", named.to_string()).borrowing(loan);
    let kept_in = state.directory().join("verify").join(format!("{name}.runs"));
    let kept = KeptRuns::open(kept_in, triage.remark.clone())?;
    let oracle = |build: &Build, is_new| -> Result<Keeping<'_>> {
        let oracle = triage.oracle(build)?;
        let oracle = if was_nondeterministic { oracle.running_twice() } else { oracle };
        Ok(kept.keeping((build, oracle), is_new, !was_nondeterministic))
    };
    let old = before.as_ref().map(|build| oracle(build, false)).transpose()?;
    let new = oracle(&after, true)?;
    let old = old.as_ref().map(|oracle| oracle as &dyn Oracle);
    let system = match (&stored, old) {
        (Some(seen), _) => Some(cx.state()?.campaign(seen.campaign)?.catalog.system),
        (None, old) => old.map(|old| old.catalog().system.clone()),
    };
    for oracle in old.into_iter().chain([&new as &dyn Oracle]) {
        system.iter().try_for_each(|system| named.check_system(system, oracle.catalog()))?;
    }
    let mut builds = own.iter().chain(&before).chain([&after]);
    let first = builds.next().expect("there is a new build");
    builds.try_for_each(|build| named.check_package(first, build))?;

    // A recheck shows a finding even under a profile whose seeds cannot meet it.
    let subject = stored.iter().map(|it| (&it.build_id, &it.profile, &it.finding));
    let searched = subject.clone().chain(evidence.occurrences()).find(|it| it.2.seeds > 0);
    let profile = &searched.into_iter().chain(subject).next().and_then(|it| it.1.clone());
    let is_subject = |it: &Finding| stored.iter().any(|seen| it.is_called(&seen.finding.id));
    let shown_after = evidence.occurrences().find(|it| it.0 == after.id() && is_subject(it.2));
    let shown_after = shown_after.map(|(.., it)| (it.plan.clone(), it.failure.clone()));
    let total = evidence.runs();
    let check = FixCheck {
        plan,
        former,
        profile,
        before: before.as_ref().zip(old),
        after: (&after, &new),
        shown_after,
        has_unread_records: evidence.farm_error.is_some()
            || !(cx.bisect || evidence.uncopied.is_empty()),
        is_check_trusted: args.trust_check,
        variations: args.variations,
        fresh_seeds: fresh_seeds(plan, args.seeds.unwrap_or(SEEDS - total.min(SEEDS / 2))),
    };
    let mut unread = None;
    let foreign = match (&stored, &before) {
        (Some(stored), Some(before)) => evidence.foreign(stored, [before, &after]),
        _ => BTreeSet::new(),
    };
    let (concluded, left_out) = {
        let source = PlanSource {
            total,
            pages: &mut evidence.pages().map_while(|it| it.map_err(|it| unread = Some(it)).ok()),
            builds: &|id| build_that_failed(cx, farm.as_ref(), id),
            optional: &foreign,
        };
        let mut recorded = RecordedPlans::new(source, (plan, former), &after);
        (check.conclude(&mut recorded), recorded.left_out() as u64)
    };
    // An error may mean that a lent core's runs cannot be trusted.
    if !concluded.as_ref().is_ok_and(|concluded| concluded.seen.was_stopped) {
        kept.discard();
    }
    let Conclusion { seen, not_rerun, is_incomplete, fresh_error } =
        concluded.with_context(|| named.to_string())?;
    unread.map_or(Ok(()), Err)?;
    let runs_on_farm = triage.runs_on_farm();
    let (runs_made, _) = triage.used();
    drop(triage);
    if let Some(error) = fresh_error {
        note(format_args!("note: no more fresh seeds were tried: {error}"));
    }

    // A good commit of a bisection comes before the bug, and is no fix.
    if let Some(id) = stored.as_ref().map(|stored| &stored.finding.id).filter(|_| !cx.bisect) {
        if seen.verdict == Verdict::Fixed {
            let others = Vec::from_iter(seen.others.values().map(|other| other.plan.clone()));
            let mut fix = AcceptedFix { build: after.id().clone(), passes: evidence.all() };
            fix.passes.0.retain(|name, _| left_out == 0 || !foreign.contains(name));
            state.accept_fix(id, &fix, &others, &|id| cx.earlier_build(id))?;
        } else if seen.counterexample.is_some() {
            state.reject_fix(id, after.id())?;
        }
    }
    let gap = is_incomplete.then(|| describe_gap(not_rerun, &evidence));
    let mut answer = answer(&named, before.as_ref(), &after, &seen, gap);
    if cx.bisect
        && let Some(counterexample) = &seen.counterexample
    {
        let bug = match (former, &before) {
            (None, Some(before)) => Runner::new(before).check(&Input::Plan(plan))?.failure,
            (former, _) => former.cloned(),
        };
        // Another bug makes a fix no fix, but says nothing of where this one came from.
        if !seen.fails_in_the_same_runs && bug.is_some_and(|bug| !counterexample.may_show(&bug)) {
            answer.exit = Exit::Inconclusive;
        }
    }
    if cx.bisect && seen.doubts_the_check() {
        answer.text += &show::paragraph(
            "This commit may have the bug without showing it, so the bisection skips it. If git ends \
             with a list of skipped commits, the bug came at or before the first bad one.",
        );
    }
    answer.json["runs_made"] = runs_made.into();
    answer.json["runs_on_farm"] = runs_on_farm.into();
    answer.json["failures_not_rerun"] = (not_rerun + left_out).into();
    if left_out > 0 {
        answer.text += &show::paragraph(&format!(
            "This says nothing of {} on other branches, whose profile neither build accepts.",
            counted(left_out, "recorded failure")
        ));
    }
    let stem = format!("{name}-on-{}", after.id().short());
    if let Some(Counterexample { plan, .. }) = &seen.counterexample {
        answer.json["failing_plan"] = keep(cx, &stem, plan, &after, &mut answer.text)?.into();
    } else if let Some(path) = args.save.filter(|_| seen.verdict == Verdict::Fixed) {
        let (plan, remark) = hardened(plan, old)?;
        let path = match path.extension().is_some_and(|extension| extension == "json") {
            true => write_plan(&path, &plan).map(|()| path)?,
            false => add_plan(&path.join(format!("{name}.json")), &plan)?,
        };
        answer.text += &format!("  saved {}{remark}\n", quoted(&path));
        answer.json["saved"] = path.display().to_string().into();
    }
    let mut others = Vec::new();
    for ((failure_type, other), number) in seen.others.iter().zip(1..) {
        answer.text += &show::paragraph(&describe_other(failure_type, other));
        let stem = format!("{stem}-other-{number}");
        let plan = keep(cx, &stem, &other.plan, &after, &mut answer.text)?;
        others.push(json!({
            "class": failure_type,
            "runs": other.runs,
            "plan": plan,
            "difference": other.difference.as_ref().map(describe_difference),
        }));
    }
    answer.json["other_failures"] = others.into();
    Ok(answer)
}

/// Writes a failing plan to the state directory, and adds the command that explains it to `text`.
fn keep(cx: &Context, stem: &str, plan: &Plan, build: &Build, text: &mut String) -> Result<String> {
    let path = cx.state()?.directory().join("verify").join(format!("{stem}.json"));
    let (mut plan, mut runner) = (Plan { note: String::new(), ..plan.clone() }, Runner::new(build));
    let run = runner.check(&Input::Plan(&plan))?;
    runner.record(&mut plan, &run);
    let path = add_plan(&path, &plan)?;
    let explain = format!("explain {} --build {}", quoted(&path), build.id().short());
    *text += &format!("  {}\n", style(cx.command(explain)).cyan());
    Ok(path.display().to_string())
}

/// Seeds that are far from those that people type, and the same each time.
fn fresh_seeds(plan: &Plan, count: usize) -> Range<u64> {
    let first = (1 << 62) + (plan.luck.0 << 32 >> 12);
    first..first.saturating_add(count as u64)
}

/// A build that has recorded failures, from the farm if need be.
fn build_that_failed(cx: &Context, farm: Option<&Farm>, id: &BuildId) -> Option<Build> {
    let fetched = farm.map_or(Ok(()), |farm| farm.fetch(cx, id));
    let tell = |error: &anyhow::Error| {
        note(format_args!("note: the seeds of build {} are not tried: {error:#}", id.short()));
    };
    fetched.and_then(|()| cx.find_build(id.as_str())).inspect_err(tell).ok()
}

fn is_nondeterminism(failure: &Failure) -> bool {
    failure.kind == FailureKind::Nondeterminism
}

/// The plan to keep as a regression, and what to say of it.
fn hardened(plan: &Plan, old: Option<&dyn Oracle>) -> Result<(Plan, String)> {
    match old.map(|old| harden(old, plan)) {
        Some(Ok(Hardened { plan, failures })) => {
            let lucks = Hardened::LUCKS;
            Ok((plan, format!(", which catches the old build under {failures} of {lucks} lucks")))
        }
        None | Some(Err(TriageError::Passes)) => {
            note("note: the plan is saved as it is, since no build that fails it is at hand");
            Ok((plan.clone(), String::new()))
        }
        Some(Err(error)) => Err(error.into()),
    }
}

fn answer(
    named: &Named,
    before: Option<&Build>,
    after: &Build,
    seen: &Verification,
    gap: Option<String>,
) -> Answer {
    let mut table = Table::new(["", "build", "the plan", ">variations", ">failed", ">rate"]);
    let sides =
        [("before", before.zip(seen.before.as_ref())), ("after", Some((after, &seen.after)))];
    let mut json = json!({
        "build_id": after.id(),
        "verdict": match seen.verdict {
            Verdict::Fixed => "fixed",
            Verdict::NotFixed => "not_fixed",
            Verdict::Inconclusive => "inconclusive",
        },
        "fixed": seen.verdict == Verdict::Fixed,
        "conclusive": seen.verdict != Verdict::Inconclusive,
        "runs": seen.after.variations + 1 + seen.stretched + seen.seeds,
        "stretched_variations": seen.stretched,
        "seeds": seen.seeds,
        "comparison": seen.before.as_ref().map(|_| seen.counts),
        "changed_check": seen.changed_check,
        "same_conduct": seen.has_same_conduct,
        "violation": seen.counterexample.as_ref().map(|it| &it.failure),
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
    let counts = match seen.before {
        Some(_) => show::paragraph(&format!("Compared: {}.", seen.counts)),
        None => String::new(),
    };
    let text = format!("{}\n{table}{counts}\n{}", style(named).bold(), conclusion(seen, gap));
    let exit = match seen.verdict {
        Verdict::Fixed => Exit::Clean,
        Verdict::NotFixed => Exit::for_failures(seen.counterexample.iter().map(|it| &it.failure)),
        Verdict::Inconclusive => Exit::Inconclusive,
    };
    Answer { exit, text, json }
}

/// Why so many recorded failures were not run, though nothing else speaks against the fix.
fn describe_gap(not_rerun: u64, evidence: &AllEvidence<'_>) -> String {
    if evidence.farm_error.is_some() {
        return "The bug does not show, but the farm could not be asked for its recorded failures. \
                Verify again when it answers, or without --farm to judge only this state \
                directory's failures."
            .into();
    }
    if let Some(name) = evidence.uncopied.first() {
        return format!(
            "The bug does not show, but this state directory has not copied the results of {name}, \
             which may have more failures. Verify again with --farm."
        );
    }
    if evidence.only_on_farm > 0 {
        return format!(
            "The bug does not show, but this state directory is not known to have {} that its \
             farm has. Verify again with --farm, and the farm that has them.",
            counted(evidence.only_on_farm, "recorded failure")
        );
    }
    format!(
        "The bug does not show, but this build refuses the plan or the profile of {}, which may \
         still fail, or the build that failed is missing. Verify the fix apart from the edit that \
         makes it refuse them, or make that build again.",
        counted(not_rerun, "recorded failure")
    )
}

/// `gap` is given if only the recorded failures that were not run keep the verdict from being `fixed`.
fn conclusion(seen: &Verification, gap: Option<String>) -> String {
    let verdict = match seen.verdict {
        Verdict::Fixed => style("Fixed.").green(),
        Verdict::NotFixed => style("Not fixed.").red(),
        Verdict::Inconclusive => style("Inconclusive.").yellow(),
    };
    let reason = match (&seen.counterexample, &seen.before) {
        (Some(Counterexample { failure, source, .. }), _) => {
            let remark = match (seen.verdict, source) {
                (_, Source::Unreported) => {
                    " The plan does not report this failure, but it has become common, and may \
                     hide the bug."
                }
                (_, Source::CutShort) => {
                    " This other bug keeps a recorded failure from running to its end, and may \
                     hide the bug in question. Fix this one too, and verify again."
                }
                (_, Source::Recorded) => {
                    " A recorded failure still fails with the same symptom. Its words or probes \
                     differ, so either the fix is partial or the finding has a second \
                     bug. Fix this too, and verify again."
                }
                (_, Source::OutsideProfile) => {
                    " This needs more than the profile now allows, so the plan cannot judge this \
                     build. Verify the fix apart from the edit that narrows the profile."
                }
                (Verdict::Inconclusive, Source::NewFailure) => {
                    " The old build was not seen to fail so. Either the edit caused this, or it \
                     is rare, or the bug used to hide it."
                }
                (_, Source::NewFailure) => " The old build does not fail so, and this one does.",
                (Verdict::Inconclusive, _) => {
                    " The runs do not show whether this is the same bug or another. Explain this \
                     failure, and compare it with the first."
                }
                (_, Source::Variation) if is_much_rarer(seen) => {
                    " It fails far less often now, so either the fix is partial or another bug \
                     has the same symptom."
                }
                (_, Source::Variation) => "",
                (_, Source::Stretched) => {
                    " The variations pass, but longer faults or a pause bring it back."
                }
                (_, Source::Reaimed) => {
                    " The variations pass, but it comes back if their faults strike at other calls or sites."
                }
                (_, Source::Seed) => {
                    " The variations pass, but a seed still fails in the same way."
                }
            };
            format!("{}. {}{remark}", show::headline(failure), failure.summary)
        }
        (None, _) if let Some(property) = &seen.unchecked_property => format!(
            "Nothing fails, but this build no longer checks {property}. Verify the fix apart \
             from the edit that removes or renames that."
        ),
        (None, _) if let Some(part) = &seen.changed_check => format!(
            "Nothing fails, but the edit changes {part}, which is part of the check that failed. \
             Verify the fix apart from that change, or give --trust-check if the check is as strict \
             as it was."
        ),
        (None, _) if seen.has_same_conduct => format!(
            "Nothing fails, but in {} runs that showed the bug this build sends and writes just what \
             the old one did. So the edit may only have loosened the check. Give --trust-check if the \
             check is as strict as it was.",
            seen.catches.len()
        ),
        (None, _) if let Some(Unswept::Calls(counts)) = seen.unswept => format!(
            "Nothing fails, but the plan's faults wait for a number of calls, and the edit may have \
             moved the bug to any of {} others. That is too many to try, so verify a shorter plan.",
            grouped(counts as u64)
        ),
        (None, _) if seen.unswept == Some(Unswept::Sites) => {
            "Nothing fails, but the edit may have moved the race to too many sites to try. Verify \
             the fix apart from other changes, and with a shrunk plan."
                .into()
        }
        (None, _) if seen.unswept == Some(Unswept::SeldomCaught) => {
            "Nothing fails, but the edit may have only moved the plan's stall out of the race. Stalls \
             that no edit can evade showed the bug too seldom on the old build to rule that out."
                .into()
        }
        (None, _) if seen.was_stopped => {
            "Nothing fails so far, but the budget is spent. Run the same command again to go on."
                .into()
        }
        (None, _) if let Some(gap) = gap => gap,
        (None, Some(before)) if seen.verdict == Verdict::Fixed => format!(
            "The bug showed in {} on the old build, and in none on this one. Nor does it show in \
             {} or {}.",
            counted(before.failed as u64, "variation"),
            counted(seen.stretched as u64, "stretched variation"),
            counted(seen.seeds as u64, "seed")
        ),
        (None, Some(_)) if !seen.is_identified => {
            "Nothing fails, but the plan passes on the old build too, so it is not known which bug \
             is meant. Name the build that fails it with --before."
                .into()
        }
        (None, Some(before)) => format!(
            "The bug does not show on this build, but it showed in only {} on the old one, so a \
             shifted schedule could hide it. Ask for more with --variations, or hunt again.",
            counted(before.failed as u64, "variation")
        ),
        (None, None) => "Nothing fails, but these variations may be unable to catch the bug. Name \
                         the build that had it with --before."
            .into(),
    };
    format!("{}\n{}", verdict.bold(), show::paragraph(&reason))
}

fn is_much_rarer(seen: &Verification) -> bool {
    seen.before.as_ref().is_some_and(|before| before.failed >= 10 + 4 * seen.after.failed)
}

fn describe_other(failure_type: &FailureType, other: &OtherBug) -> String {
    let runs = counted(other.runs as u64, "run");
    match &other.difference {
        Some(Difference::Symptom) | None => {
            format!("Another failure remains: {failure_type}, in {runs}.")
        }
        Some(difference) => format!(
            "Another bug with the same symptom remains: {failure_type}, in {runs}. Unlike this bug, {}.",
            describe_difference(difference)
        ),
    }
}

fn describe_difference(difference: &Difference) -> String {
    match difference {
        Difference::Symptom => "it has another symptom".into(),
        Difference::Wording => "it is reported in other words".into(),
        Difference::Probe(name) => format!("it fails without reaching the probe {name}"),
    }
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
