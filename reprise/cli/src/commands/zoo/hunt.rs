//! Hunts each bug up to its first shrunk finding, and tables the cost.

use super::{Args, Bug, ROUND};
use crate::ignored::expect_declared_bugs;
use crate::jobs::interrupted;
use crate::show::{self, Table, grouped, note};
use crate::{Answer, Context, Exit};
use anyhow::{Context as _, Result};
use console::style;
use reprise_campaign::{Goal, Mode, Report, Resources, SeedRange, StoredFinding};
use reprise_driver::runner::Runner;
use reprise_driver::triage::{Oracle, try_lucks};
use reprise_farm::api::release::PlantedBug;
use serde_json::{Value, json};
use std::sync::atomic::Ordering;
use std::time::Duration;

/// A limit on seeds says little about a guided search, so it has one on CPU time.
const GUIDED_BUDGET: Duration = Duration::from_secs(3_600);

/// One bug's hunt.
struct Row<'a> {
    bug: &'a Bug,
    seeds: u64,
    guided_runs: u64,
    /// Core-seconds up to the first failure, and after it.
    searching: f64,
    shrinking: f64,
    /// The finding, and whether its plan passes on the clean build, whatever the luck.
    catch: Option<(StoredFinding, bool)>,
}

pub fn run(cx: &Context, args: &Args, bugs: &[&Bug]) -> Result<Answer> {
    // Planted bugs are kept apart from the user's own findings.
    let apart = cx.apart("zoo")?;
    let state = apart.state()?;
    let interrupted = interrupted()?;
    let clean = args.jobs.oracle(&args.build(cx, None)?)?;
    let seeds = SeedRange::new(args.from.0, args.from.0.saturating_add(args.seeds))?;
    let (profile, mode) = (args.profile.read()?, args.search.mode(false));
    let budget = args.budget.or((mode != Mode::Blind).then_some(GUIDED_BUDGET));
    let is_default_search = mode != Mode::Blind && profile.is_none();
    let (isolated, shrink) = (args.search.isolated, !args.no_shrink);
    let goal = Goal { first: true, shrink, profile, mode, isolated, budget, ..Goal::new(seeds) };
    // No bug's hunt may learn from another's, so the corpus is only read, and is empty by default.
    let corpus = args.search.corpus.clone().unwrap_or_else(|| state.directory().join("corpus"));
    let resources = Resources {
        jobs: args.jobs.count(),
        corpus: &corpus,
        saves_corpus: false,
        precedents: &[],
        builds: &|_| None,
    };
    let mut rows = Vec::new();
    for &bug in bugs {
        let spinner = show::spinner("Hunting", format!("{}: compiling", bug.name));
        let build = args.build(cx, Some(bug));
        if interrupted.load(Ordering::SeqCst) {
            break;
        }
        let build = build.with_context(|| bug.name.clone())?;
        let mut goal = goal.clone();
        expect_declared_bugs(&mut goal, &build, args.jobs)?;
        let mut row =
            Row { bug, seeds: 0, guided_runs: 0, searching: 0.0, shrinking: 0.0, catch: None };
        loop {
            let id = state.create_campaign(build.id(), &Runner::new(&build).catalog()?, &goal)?.id;
            reprise_campaign::hunt(&state, id, &build, resources, &interrupted, |progress| {
                spinner.set_message(format!(
                    "{}: {} seeds",
                    bug.name,
                    grouped(progress.seeds_checked)
                ));
            })?;
            let report = Report::read(&state, id)?;
            let left = goal.budget.and_then(|budget| budget.checked_sub(report.totals.cpu));
            // A failure that the clean build has too says nothing, so a new hunt gets what is left.
            let was_misled = row.add(report, &clean)?;
            if !was_misled || left.is_none() || interrupted.load(Ordering::SeqCst) {
                break;
            }
            let from = goal.seeds.numbers().end;
            (goal.seeds, goal.budget) =
                (SeedRange::new(from, from.saturating_add(args.seeds))?, left);
        }
        spinner.finish_and_clear();
        let result = if row.is_found() { style("Found").green() } else { style("Missed").yellow() };
        let result = result.bold().for_stderr();
        note(format_args!("{result:>12} {} in {:.1} core-seconds", bug.name, row.searching));
        // Only the default search tells what a commit's hunts would have found.
        if is_default_search && !interrupted.load(Ordering::SeqCst) {
            let cost = PlantedBug { is_found: row.is_found(), core_seconds: row.searching };
            crate::planted::record(cx, &clean.catalog().system, &bug.name, cost)?;
        }
        rows.push(row);
    }
    let mut answer = answer(&apart, &rows);
    if answer.exit == Exit::Clean && interrupted.load(Ordering::SeqCst) {
        answer.exit = Exit::Incomplete;
    }
    Ok(answer)
}

impl Row<'_> {
    /// Takes one hunt's results. Returns whether it ended at a failure that is not the planted bug.
    fn add(&mut self, Report { totals, findings, .. }: Report, clean: &dyn Oracle) -> Result<bool> {
        self.seeds += totals.seeds_checked;
        self.guided_runs += totals.guided.runs;
        self.searching += totals.cpu.saturating_sub(totals.shrink_cpu).as_secs_f64();
        self.shrinking += totals.shrink_cpu.as_secs_f64();
        let mut was_misled = false;
        for stored in findings.into_iter().filter(|it| !it.finding.ignored) {
            was_misled =
                try_lucks(clean, &stored.finding.plan, 0..ROUND)?.iter().any(Option::is_some);
            self.catch = Some((stored, !was_misled));
            if !was_misled {
                break;
            }
        }
        Ok(was_misled)
    }

    /// A failure that the clean build shows too is not the planted bug.
    fn is_found(&self) -> bool {
        matches!(self.catch, Some((_, true)))
    }

    fn faults_after(&self) -> Option<usize> {
        self.catch.as_ref().map(|(stored, _)| stored.finding.plan.faults.len())
    }

    fn cells(&self) -> [String; 9] {
        let (faults, shrinking, result) = match &self.catch {
            None => (String::new(), String::new(), style("not found".to_string()).yellow()),
            Some((StoredFinding { finding, .. }, passes_clean)) => (
                format!("{} → {}", finding.faults_before, finding.plan.faults.len()),
                format!("{:.1}", self.shrinking),
                match passes_clean {
                    true => style(finding.failure.property.clone()),
                    false => {
                        style(format!("seed {} fails unpatched too", finding.example_seed)).red()
                    }
                },
            ),
        };
        let (name, area) = (self.bug.name.clone(), self.bug.area.clone());
        let searching = format!("{:.1}", self.searching);
        [
            name,
            self.bug.real.clone().unwrap_or_default(),
            area,
            grouped(self.seeds),
            grouped(self.guided_runs),
            searching,
            shrinking,
            faults,
            result.to_string(),
        ]
    }

    fn json(&self) -> Value {
        let stored = self.catch.as_ref().map(|(stored, _)| stored);
        json!({
            "name": self.bug.name,
            "real": self.bug.real,
            "area": self.bug.area,
            "found": self.is_found(),
            "seeds": self.seeds,
            "guided_runs": self.guided_runs,
            "cpu_seconds": self.searching + self.shrinking,
            "search_cpu_seconds": self.searching,
            "shrink_cpu_seconds": self.shrinking,
            "faults_before": stored.map(|it| it.finding.faults_before),
            "faults_after": self.faults_after(),
            "finding": stored.map(|it| &it.finding.id),
            "build_id": stored.map(|it| &it.build_id),
            "example_seed": stored.map(|it| it.finding.example_seed),
            "property": stored.map(|it| &it.finding.failure.property),
            "plan": stored.map(|it| it.plan_file.display().to_string()),
            "passes_on_clean_build": self.catch.as_ref().map(|(_, passes)| passes),
        })
    }
}

fn answer(apart: &Context, rows: &[Row<'_>]) -> Answer {
    let mut table = Table::new([
        "bug",
        "real",
        "area",
        ">seeds",
        ">short runs",
        ">core-s to find",
        ">to shrink",
        ">faults",
        "broke",
    ]);
    rows.iter().for_each(|row| table.row(row.cells()));
    let found: Vec<_> = rows.iter().filter(|row| row.is_found()).collect();
    let mut text = format!("{table}\nFound {} of {}.\n", found.len(), rows.len());
    let mut json = json!({ "bugs": rows.iter().map(Row::json).collect::<Vec<_>>() });
    if !found.is_empty() {
        let logs = found.iter().map(|row| (row.searching + row.shrinking).ln());
        let mean = (logs.sum::<f64>() / found.len() as f64).exp();
        let faults = median(found.iter().filter_map(|row| Some(row.faults_after()? as f64)));
        let shrinking = median(found.iter().map(|row| row.shrinking));
        text += &format!(
            "  {mean:.1} core-seconds to a finding, as a geometric mean\n  \
             median shrink: {shrinking:.1} core-seconds; median faults left: {faults}\n"
        );
        json["geometric_mean_cpu_seconds"] = mean.into();
    }
    for (row, (stored, _)) in rows.iter().filter_map(|row| Some((row, row.catch.as_ref()?))) {
        // Two bugs with one symptom may share a finding's name, so the build is named too.
        let (id, build) = (&stored.finding.id, stored.build_id.short());
        let command = apart.command(format_args!("explain {id} --build {build}"));
        text += &format!("  {command}  # {}\n", row.bug.name);
    }
    Answer { exit: Exit::found_if(rows.iter().any(|row| row.catch.is_some())), text, json }
}

fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values[(values.len() - 1) / 2].midpoint(values[values.len() / 2])
}
