//! `reprise release`

use crate::commits::{self, commit_named};
use crate::farm::FarmChoice;
use crate::show::{campaign_name, paragraph, width};
use crate::{Answer, Context, Exit, lines, planted};
use anyhow::{Context as _, Result};
use console::style;
use reprise_campaign::{CampaignStatus, Report, State};
use reprise_driver::explain::printable;
use reprise_driver::runner::BuildId;
use reprise_farm::api::release::{Assessment, Concern, Hunt, Release, Safety, Section, Standing};
use serde_json::json;
use std::collections::BTreeSet;

/// The most rows of a section, and the most characters of a remark, unless all are asked for.
const ROWS_MAX: usize = 12;
const REMARK_CHARS_MAX: usize = 240;

#[derive(clap::Args)]
pub struct Args {
    /// A git revision, or the start of a hash that the farm knows
    #[arg(value_name = "REV", default_value = "HEAD")]
    commit: String,
    /// List every file, fault and finding
    // Off so that the answer fits a screen. Use it to decide what to test next. The gain was not
    // measured. See journal/a-page-for-each-commit.md.
    #[arg(long)]
    full: bool,
    #[command(flatten)]
    farm: FarmChoice,
}

pub fn run(cx: &Context, args: Args) -> Result<Answer> {
    let (name, farm) = (&args.commit, args.farm.connect()?);
    let is_hash = farm.is_some() && name.bytes().all(|digit| digit.is_ascii_hexdigit());
    let commit = commit_named(name).or_else(|| is_hash.then(|| name.clone()));
    let commit = commit.with_context(|| format!("`{name}` is no git revision here"))?;
    let release = match &farm {
        Some(farm) => farm.ask(|client| client.release(&commit))?,
        None => of_state(cx, commit)?,
    };
    let mut json = json!(release);
    let question = format!("Is {:.10} safe to release?", release.commit);
    let mut text = format!("{} {}\n", style(question).bold(), styled(release.answer));
    if release.systems.is_empty() {
        let place = if farm.is_some() { "on this farm" } else { "with this state directory" };
        text += &paragraph(&format!("No unedited checkout of it has been hunted {place}."));
    }
    for (place, system) in release.systems.iter().enumerate() {
        json["systems"][place]["sections"] = json!(system.sections());
        text += &system_text(system, args.full);
    }
    let exit = match release.answer {
        Safety::NothingFound => Exit::Clean,
        Safety::Unknown => Exit::Incomplete,
        Safety::Unsafe => Exit::Found,
    };
    Ok(Answer { exit, text, json })
}

fn of_state(cx: &Context, commit: String) -> Result<Release> {
    cx.list_failures_of_killed_hunts()?;
    let (state, planted, mut systems) = (cx.state()?, planted::read(cx)?, Vec::new());
    let mut campaigns = state.campaigns()?;
    campaigns.reverse();
    for (package, builds) in commits::builds_of(cx, &commit) {
        let own = campaigns.iter().filter(|campaign| builds.contains(&campaign.build_id));
        let reports = own.map(|campaign| Report::read(&state, campaign.id));
        let reports = reports.collect::<Result<Vec<_>, _>>()?;
        if let Some(last) = reports.last() {
            let hunts = Vec::from_iter(reports.iter().map(|report| hunt(&state, report)));
            let related = unproven(cx, &state, &commit, &reports)?;
            let planted = planted.get(&last.campaign.catalog.system);
            systems.push(Assessment::of(package, &hunts, related, planted));
        }
    }
    Ok(Release::new(commit, systems))
}

fn hunt(state: &State, report: &Report) -> Hunt {
    let Report { campaign, status, totals, listed, rechecks, .. } = report;
    let listed = listed.iter().map(|stored| &stored.finding);
    let mut findings =
        Vec::from_iter(listed.map(|own| (own.id.clone(), own.failure_type.clone(), own.seeds)));
    // A bug that only a recheck has shown is not listed until the search ends.
    if *status != CampaignStatus::Finished {
        let reproduced =
            rechecks.iter().filter_map(|own| Some((own.id.clone(), own.reproduced_as.clone()?, 0)));
        findings.extend(reproduced);
    }
    Hunt {
        name: campaign_name(state, campaign.id),
        is_running: *status == CampaignStatus::Running,
        catalog: campaign.catalog.clone(),
        goal: campaign.goal.clone(),
        totals: totals.clone(),
        findings,
        lines: lines::read(state, campaign.id),
    }
}

/// The findings that an ancestor of the commit has shown, and of which no fix has been verified.
fn unproven(cx: &Context, state: &State, commit: &str, reports: &[Report]) -> Result<Vec<Concern>> {
    let (latest, mut all) = (&reports[reports.len() - 1].campaign, Vec::new());
    let earlier: BTreeSet<BuildId> = commits::builds_before(cx, commit);
    for task in state.recheck_tasks(&latest.build_id, &latest.catalog, None)? {
        let history = state.history(&task.finding.id)?;
        let shown = history.iter().find(|stored| earlier.contains(&stored.build_id));
        all.extend(shown.filter(|_| task.gone_on.is_none()).map(|stored| Concern {
            id: task.finding.id,
            failure_type: task.finding.failure_type,
            standing: Standing::Unproven,
            evidence: "an earlier commit had it, and no fix has been verified".into(),
            campaign: campaign_name(state, stored.campaign),
        }));
    }
    Ok(all)
}

fn styled(answer: Safety) -> String {
    let words = style(format!("{}.", answer.words())).bold();
    match answer {
        Safety::NothingFound => words.green(),
        Safety::Unknown => words.yellow(),
        Safety::Unsafe => words.red(),
    }
    .to_string()
}

fn system_text(system: &Assessment, is_full: bool) -> String {
    let Assessment { system: name, package, answer, reason, .. } = system;
    let package = if package.is_empty() { String::new() } else { format!(" ({package})") };
    let name = style(printable(&format!("{name}{package}"))).bold();
    let mut text = format!("\n{name}: {} {}\n", styled(*answer), printable(reason));
    for Section { title, statement, rows, cannot_show, .. } in system.sections() {
        text += &format!("\n{}\n{}", style(title).bold(), paragraph(&printable(&statement)));
        let shown = if is_full { rows.len() } else { rows.len().min(ROWS_MAX) };
        let chars = if is_full { usize::MAX } else { REMARK_CHARS_MAX };
        text += &rows_text(&rows[..shown], chars);
        if shown < rows.len() {
            text += &format!("    and {} more, which --full lists\n", rows.len() - shown);
        }
        text += &style(paragraph(cannot_show)).dim().to_string();
    }
    text
}

/// Two columns, and a third that is wrapped, and cut after so many characters.
fn rows_text(rows: &[[String; 3]], chars: usize) -> String {
    let rows = Vec::from_iter(rows.iter().map(|row| row.each_ref().map(|cell| printable(cell))));
    let widest =
        |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let (names, figures, mut text) = (widest(0), widest(1), String::new());
    let indent = " ".repeat(names + figures + 8);
    for [name, figure, remark] in &rows {
        let remark = console::truncate_str(remark, chars, "...");
        let lines = textwrap::wrap(&remark, width().saturating_sub(indent.len()).max(40));
        let line = format!(
            "    {name:names$}  {figure:>figures$}  {}",
            lines.join(&format!("\n{indent}"))
        );
        text += &format!("{}\n", line.trim_end());
    }
    text
}
