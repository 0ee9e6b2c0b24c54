//! A campaign's report. The findings come last, where the eye falls when a hunt ends.

use super::Table;
use super::coverage::{coverage_text, never_json, never_text};
use super::finding::{earlier_text, finding_json, finding_text, recheck_json, unlisted};
use super::gaps::{gaps_json, gaps_overview, gaps_text};
use super::junit::{junit, junit_for_error};
use super::lines::{lines_json, statements};
use super::markdown::{markdown, markdown_for_error};
use super::words::{abridged, counted, grouped, percent, time, width};
use crate::lines::Lines;
use crate::{Answer, Context, Exit};
use anyhow::{Context as _, Result};
use console::style;
use reprise_campaign::{
    CampaignId, CampaignStatus, Declaration, Goal, GuidedTotals, IgnoredFinding, Mode, Origin,
    Report, State, Totals, Verdict, Yield,
};
use reprise_driver::explain::printable;
use reprise_driver::triage::FindingId;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

/// How much of a report to show.
#[derive(Clone, Debug, clap::Args)]
pub struct Detail {
    /// Also show costs, the work done, and how often each fault kind, buggify site and probe fired
    // Shows what a hunt never reached. Off so that the findings stand out. Use it when writing a
    // profile or a probe. The gain was not measured. No journal entry covers it.
    #[arg(long)]
    full: bool,
    /// Also write the report to this file as JUnit XML, for a CI system to show
    #[arg(long, value_name = "FILE")]
    junit: Option<PathBuf>,
    /// Also write a summary to this file as Markdown, for a pull request
    #[arg(long, value_name = "FILE")]
    markdown: Option<PathBuf>,
}

impl Detail {
    /// Replaces an earlier hunt's report, which CI would show if this hunt were killed.
    pub fn report_start(&self) {
        if self.junit.iter().chain(&self.markdown).any(|path| path.is_file()) {
            self.report_error(&anyhow::anyhow!("the hunt has not finished"));
        }
    }

    /// Reports a hunt that ended with an error, so that CI does not show an earlier hunt's report.
    pub fn report_error(&self, error: &anyhow::Error) {
        if let Some(path) = &self.junit {
            let _ = std::fs::write(path, junit_for_error(&format!("{error:#}")));
        }
        if let Some(path) = &self.markdown {
            let _ = std::fs::write(path, markdown_for_error(&format!("{error:#}")));
        }
    }
}

/// What a campaign is called: by its farm's name for it, if it ran on one.
pub fn campaign_name(state: &State, campaign: CampaignId) -> String {
    let origin = state.origin(campaign).filter(|origin| !origin.displaced);
    origin.map_or_else(|| campaign.to_string(), |origin| origin.name)
}

/// The name of a campaign's profile.
pub fn profile_name(goal: &Goal) -> &str {
    goal.profile.as_ref().map_or("reference", |profile| &profile.name)
}

/// The report, both ways.
pub fn summary(
    cx: &Context,
    state: &State,
    (report, lines): (&Report, Option<&Lines>),
    detail: &Detail,
) -> Result<Answer> {
    let verdict = report.verdict();
    if let Some(path) = &detail.junit {
        let name = campaign_name(state, report.campaign.id);
        std::fs::write(path, junit(cx, &name, report)).with_context(|| {
            format!("--junit: {name} is on record, but {} cannot be written", path.display())
        })?;
    }
    if let Some(path) = &detail.markdown {
        std::fs::write(path, markdown(report, lines)).with_context(|| {
            format!("--markdown: the hunt is on record, but {} cannot be written", path.display())
        })?;
    }
    let mut text = overview(state, report);
    text.extend(gaps_overview(report).filter(|_| !detail.full).map(|gaps| line("left out", &gaps)));
    for (index, (statement, places)) in lines.into_iter().flat_map(statements).enumerate() {
        text += &line(if index == 0 { "lines" } else { "" }, &statement);
        text.extend(places.iter().map(|place| line("", &format!("  {}", printable(place)))));
    }
    if detail.full {
        text += &(costs(&report.totals) + &work(report) + &coverage_text(&report.coverage));
        text += &(specialists(&report.totals) + &gaps_text(state, report));
    }
    if verdict == Verdict::Passed && silent_leases(report) > 0 {
        let leases = counted(silent_leases(report), "lease");
        let warning =
            format!("{leases} expired with no word from the worker, and the work was redone");
        text += &line("warning", &style(warning).yellow().to_string());
        text +=
            &line("", "if that worker saw a failure which does not repeat, it may yet report it");
    }
    text += &earlier_text(cx, report);
    let blind_seeds = (report.totals.guided.failed == 0).then_some(report.totals.seeds_checked);
    // The overview has a line for each declared bug that was met.
    let shown = report.listed.iter().filter(|it| {
        let is_declared = report.campaign.goal.declaration(&it.finding.id).is_some();
        detail.full || !is_declared || it.finding.counts()
    });
    let (inherited, others): (Vec<_>, _) = shown.partition(|it| it.finding.is_inherited());
    for (title, list) in [("Inherited from the base", inherited), ("Not inherited", others)] {
        if report.campaign.goal.base.is_some() && report.is_compared() && !list.is_empty() {
            text += &format!("\n{}\n", style(title).bold().underlined());
        }
        for stored in list {
            text += &format!("\n{}", finding_text(cx, state, stored, blind_seeds)?);
        }
    }
    text += &last_words(cx, state, report, &verdict);
    let mut json = to_json(state, report, &verdict);
    json["lines"] = lines.map_or(Value::Null, lines_json);
    Ok(Answer { exit: Exit::for_verdict(&verdict), text, json })
}

fn silent_leases(report: &Report) -> u64 {
    report.origin.as_ref().map_or(0, |origin| origin.silent_leases)
}

/// What one checked reference seed costs.
fn cpu_per_seed(totals: &Totals) -> Duration {
    let others = (totals.shrink_cpu + totals.guided.cpu).saturating_add(totals.recheck_cpu);
    totals.cpu.saturating_sub(others).checked_div(totals.seeds_checked as u32).unwrap_or_default()
}

fn line(name: &str, value: &str) -> String {
    format!("  {:13}{value}\n", style(name).dim())
}

/// What ran, and what it never reached.
fn overview(state: &State, Report { campaign, totals, coverage, findings, .. }: &Report) -> String {
    let mut text = format!(
        "{}  {}, build {}, profile {}\n",
        style(campaign_name(state, campaign.id)).bold(),
        campaign.catalog.system,
        campaign.build_id.short(),
        profile_name(&campaign.goal)
    );
    text.extend(campaign.goal.base.iter().map(|it| line("base", &format!("build {}", it.short()))));
    let guided = &totals.guided;
    if campaign.goal.checks_seeds() {
        let (checked, first) = (grouped(totals.seeds_checked), campaign.goal.seeds.numbers().start);
        let failed = grouped(totals.seeds_failed.saturating_sub(guided.failed));
        text += &line("seeds", &format!("{checked} checked, from {first} on; {failed} failed"));
    }
    if campaign.goal.mode != Mode::Blind {
        let failed = grouped(guided.failed + guided.failures_unrecorded);
        text += &line("short runs", &format!("{} made; {failed} failed", grouped(guided.runs)));
        text += &line("corpus", &corpus_changes(guided));
    }
    if let Some(first) = &totals.planner_crash {
        let times = counted(guided.planner_crashes, "time");
        let warning = format!("the guided search crashed {times} while making a plan. The first:");
        text += &(line("warning", &style(warning).yellow().to_string()) + &line("", first));
    }
    let is_declared = |it: &&IgnoredFinding| campaign.goal.declaration(&it.id).is_some();
    for IgnoredFinding { id, failure_type, bug, .. } in
        campaign.goal.ignore.iter().filter(|it| !is_declared(it))
    {
        text += &line("ignoring", &format!("{id}, {failure_type}"));
        text += &line("", &printable(&format!("known by {bug}")));
    }
    let (mut names, mut met) = (BTreeSet::new(), BTreeSet::new());
    for declared in campaign.goal.declared.iter().filter(|it| it.not_reproduced.is_none()) {
        names.insert(&declared.name);
        if findings.iter().any(|it| it.finding.id == declared.id) {
            let Declaration { id, name, reason, .. } = declared;
            met.insert((
                format!("{id} is declared as {name}: {reason}"),
                filter_of(&campaign.goal, id),
            ));
        }
    }
    if !names.is_empty() {
        text += &line("known bugs", &format!("{} declared, and listed apart", names.len()));
        for (what, filter) in met {
            text += &line("", &printable(&what));
            text.extend(filter.map(|filter| line("", &printable(&format!("known by {filter}")))));
        }
    }
    for warning in stale_declarations(&campaign.goal) {
        text += &line("warning", &style(printable(&warning)).yellow().to_string());
    }
    for (symptom, &seeds) in &totals.also_ignored {
        let seeds = counted(seeds, "seed");
        text += &line("also ignored", &format!("{symptom}, in {seeds} that showed another first"));
    }
    for (exception, times) in totals.logged_exceptions() {
        let exception = reprise_driver::explain::printable(exception);
        text += &line("logged", &format!("{exception}, {}", counted(times, "time")));
    }
    if totals.logged_exceptions().next().is_some() {
        let advice =
            "those exceptions may be bugs; to fail on any, list the rest in `expected_exceptions`";
        text += &line("warning", &style(advice).yellow().to_string());
    }
    let shrinking = match totals.shrink_cpu {
        Duration::ZERO => String::new(),
        cpu => format!(", of which {} shrinking", time(cpu)),
    };
    let (elapsed, cpu) = (time(totals.elapsed), time(totals.cpu));
    text += &line("time", &format!("{elapsed}; {cpu} of CPU{shrinking}"));
    if totals.seeds_measured + guided.runs > 0 {
        for (index, never) in never_text(coverage).iter().enumerate() {
            text += &line(if index == 0 { "not reached" } else { "" }, never);
        }
    }
    text
}

/// What a failure must have to get this ignored finding's receipt.
fn filter_of(goal: &Goal, id: &FindingId) -> Option<String> {
    goal.ignore.iter().find(|ignored| ignored.id == *id).map(|ignored| ignored.bug.to_string())
}

/// What to say of each declared bug that the build does not seem to have.
pub(super) fn stale_declarations(goal: &Goal) -> impl Iterator<Item = String> {
    goal.declared.iter().filter_map(|Declaration { name, not_reproduced, .. }| {
        Some(format!(
            "the declared bug {name} no longer reproduces as declared, and is not ignored: {}; \
             delete the declaration, or give it a new plan or probe",
            not_reproduced.as_ref()?
        ))
    })
}

fn corpus_changes(guided: &GuidedTotals) -> String {
    let mut text = format!("{} added", counted(guided.plans_added, "plan"));
    if guided.plans_compared > 0 {
        let (replayed, changed) = (grouped(guided.plans_compared), grouped(guided.plans_diverged));
        text += &format!("; {replayed} from other builds replayed, {changed} with a changed run");
    }
    for (count, fate) in [(guided.plans_repaired, "repaired"), (guided.plans_dropped, "dropped")] {
        if count > 0 {
            text += &format!("; {} {fate}", grouped(count));
        }
    }
    text
}

fn costs(totals: &Totals) -> String {
    let Some((slowest, seed)) = totals.slowest_run else { return String::new() };
    let peak = indicatif::HumanBytes(totals.peak_memory);
    let since = totals.peak_memory_seed.map_or(String::new(), |seed| format!(", seed {seed}"));
    line("CPU", &format!("{} a checked seed", time(cpu_per_seed(totals))))
        + &line("slowest run", &format!("{}, seed {seed}", time(slowest)))
        + &line("peak memory", &format!("{peak} in one process{since}"))
}

fn specialists(totals: &Totals) -> String {
    if totals.specialists.is_empty() {
        return String::new();
    }
    let mut table = Table::new(["", ">runs", ">CPU", ">new", ">failed"]);
    for (name, &Yield { runs, cpu, new_plans, failed }) in &totals.specialists {
        table.row([printable(name), grouped(runs), time(cpu), grouped(new_plans), grouped(failed)]);
    }
    format!("\n{}\n{}", style("Short runs, by what made them").bold(), table.folded(width()))
}

fn specialists_json(totals: &Totals) -> Value {
    Value::from_iter(totals.specialists.iter().map(|(name, own)| {
        let Yield { runs, cpu, new_plans, failed } = own;
        let cpu = cpu.as_secs_f64();
        (name, json!({"runs": runs, "cpu_seconds": cpu, "new_plans": new_plans, "failed": failed}))
    }))
}

fn work(report: &Report) -> String {
    if report.stats.is_empty() {
        return String::new();
    }
    let mut table = Table::new(["", ">median", ">total", ">seeds"]);
    for (name, stat) in &report.stats {
        if name.starts_with(reprise_plan::Catalog::UNUSED_INPUT) {
            continue; // The verdict names it.
        }
        table.row([name.clone(), grouped(stat.median), abridged(stat.total), percent(stat.share)]);
    }
    format!("\n{}\n{}", style("Work done by reference seeds").bold(), table.folded(width()))
}

/// The failures of the findings that the campaign was told to ignore.
fn seeds_ignored(report: &Report) -> u64 {
    report.findings.iter().filter(|it| !it.finding.counts()).map(|it| it.finding.seeds).sum()
}

fn last_words(cx: &Context, state: &State, report: &Report, verdict: &Verdict) -> String {
    let Report { campaign, totals, listed: findings, .. } = report;
    let seeds = counted(totals.seeds_checked, "checked seed");
    let runs = counted(totals.guided.runs, "short run");
    let checked = match campaign.goal.mode {
        Mode::Blind => seeds,
        _ if !campaign.goal.checks_seeds() => runs,
        _ => format!("{seeds} and {runs}"),
    };
    let ignored = match seeds_ignored(report) + totals.guided.failures_ignored {
        0 => String::new(),
        count => format!(" {} ignored.", counted(count, "failure")),
    };
    let reproduced = findings.iter().filter(|it| it.finding.seeds == 0);
    let reproduced = Vec::from_iter(reproduced.map(|it| it.finding.id.to_string()));
    let mut words = if totals.seeds_failed > 0 {
        let failed = match campaign.goal.mode {
            Mode::Mixed | Mode::Guided if campaign.goal.checks_seeds() => {
                format!("{} in", counted(totals.seeds_failed, "failure"))
            }
            _ => format!("{} of", grouped(totals.seeds_failed)),
        };
        format!(
            "{} from {failed} {checked}",
            counted((findings.len() - reproduced.len()) as u64, "finding")
        )
    } else if ignored.is_empty() {
        format!("No failure in {checked}")
    } else {
        format!("No new failure in {checked}")
    };
    if !reproduced.is_empty() {
        let link = if totals.seeds_failed > 0 { "and" } else { "but" };
        words += &format!(", {link} a known plan still fails: {}", reproduced.join(", "));
    }
    let has_passed_gate = campaign.goal.base.is_some() && *verdict == Verdict::Passed;
    let gate = if has_passed_gate { " Nothing counts against the change." } else { "" };
    let words = style(format!("{words}.{ignored}{gate}")).bold();
    let words = match verdict {
        Verdict::Passed if ignored.is_empty() => words.green(),
        Verdict::Failed => words.red(),
        _ => words.yellow(),
    };
    let suggest = |arguments: String| style(cx.command(arguments)).cyan();
    let name = campaign_name(state, campaign.id);
    let rest = match (report.shortfall(), report.status, &report.origin) {
        (Some(_), CampaignStatus::Running, Some(Origin { name, url, .. })) => {
            let follow = suggest(format!("hunt --resume {name} --farm {url}"));
            format!(" The hunt was still running; to follow it:\n  {follow}")
        }
        (Some(why), CampaignStatus::Stopped, None) if !totals.guided.has_too_many_failures() => {
            format!(" The hunt {why}; to go on:\n  {}", suggest(format!("hunt --resume {name}")))
        }
        (Some(why), ..) => format!(" The hunt {why}."),
        (None, _, None) if *verdict == Verdict::Passed && totals.seeds_failed == 0 => {
            let longer = suggest(format!("hunt --budget {}", next_budget(totals.cpu)));
            let report = suggest(format!("report {name} --full"));
            format!("\n  {longer}  # to search ten times as long\n  {report}  # for all the counts")
        }
        (None, ..) => String::new(),
    };
    format!("\n{words}{rest}\n")
}

/// Ten times the CPU time, in core-seconds, to one significant digit.
fn next_budget(cpu: Duration) -> u64 {
    let seconds = (cpu * 10).as_secs().max(10);
    let unit = 10u64.pow(seconds.ilog10());
    (seconds + unit / 2) / unit * unit
}

fn to_json(state: &State, report: &Report, verdict: &Verdict) -> Value {
    let Report { campaign, status, totals, listed: findings, rechecks, stats, coverage, .. } =
        report;
    let (slowest, slowest_seed) = totals.slowest_run.unzip();
    let findings = findings.iter().map(|seen| {
        let mut json = finding_json(state, seen, seen.finding.label);
        json["declared_as"] = json!(campaign.goal.declaration(&seen.finding.id).map(|it| &it.name));
        json["known_by"] = json!(filter_of(&campaign.goal, &seen.finding.id));
        json
    });
    let rechecks = rechecks.iter().map(|recheck| recheck_json(report, recheck));
    let earlier = unlisted(report).map(|(label, seen)| finding_json(state, seen, label));
    let mut json = json!({
        "campaign": campaign_name(state, campaign.id),
        "status": status,
        "verdict": verdict.name(),
        "shortfall": report.shortfall(),
        "silent_leases": silent_leases(report),
        "build_id": campaign.build_id,
        "profile": profile_name(&campaign.goal),
        "mode": campaign.goal.mode,
        "guided": campaign.goal.mode == Mode::Guided,
        "guided_runs": totals.guided.runs,
        "guided_second_runs": totals.guided.second_runs,
        "guided_failed": totals.guided.failed,
        "guided_failures_unrecorded": totals.guided.failures_unrecorded,
        "guided_failures_ignored": totals.guided.failures_ignored,
        "guided_planner_crashes": totals.guided.planner_crashes,
        "guided_first_planner_crash": totals.planner_crash,
        "guided_cpu_seconds": totals.guided.cpu.as_secs_f64(),
        "corpus": {
            "added": totals.guided.plans_added,
            "compared": totals.guided.plans_compared,
            "diverged": totals.guided.plans_diverged,
            "repaired": totals.guided.plans_repaired,
            "dropped": totals.guided.plans_dropped,
        },
        "first_seed": campaign.goal.seeds.numbers().start.to_string(),
        "seeds_checked": totals.seeds_checked,
        "seeds_failed": totals.seeds_failed,
        "ignoring": campaign.goal.ignore.iter().map(|it| &it.id).collect::<Vec<_>>(),
        "seeds_ignored": seeds_ignored(report),
        "ignored_alike": totals.ignored_alike,
        "ignored_undecided": totals.ignored_undecided,
        "also_ignored": totals.also_ignored,
        "runs_cut_short": totals.seeds_cut_short.saturating_add(totals.guided.cut_short),
        "elapsed_seconds": totals.elapsed.as_secs_f64(),
        "cpu_seconds": totals.cpu.as_secs_f64(),
        "shrink_cpu_seconds": totals.shrink_cpu.as_secs_f64(),
        "cpu_ms_per_seed": cpu_per_seed(totals).as_secs_f64() * 1e3,
        "slowest_run_ms": slowest.unwrap_or_default().as_secs_f64() * 1e3,
        "slowest_seed": slowest_seed,
        "peak_memory_bytes": totals.peak_memory,
        "peak_memory_seed": totals.peak_memory_seed,
        "findings": findings.collect::<Vec<_>>(),
        "earlier_findings": earlier.collect::<Vec<_>>(),
        "rechecks": rechecks.collect::<Vec<_>>(),
        "stats": stats,
        "coverage": coverage,
        "never_fired": never_json(coverage),
    });
    json["gaps"] = gaps_json(state, report);
    json["specialists"] = specialists_json(totals);
    json["known_bugs"] = json!(campaign.goal.declared);
    json["base_build_id"] = json!(campaign.goal.base);
    json["recheck_cpu_seconds"] = totals.recheck_cpu.as_secs_f64().into();
    if let Verdict::Incomplete(why) = verdict {
        json["error"] = format!("{} {why}", campaign_name(state, campaign.id)).into();
    }
    json
}
