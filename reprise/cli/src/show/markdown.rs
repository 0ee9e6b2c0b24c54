//! A campaign's report in Markdown, for a pull request.

use super::lines::statements;
use super::summary::stale_declarations;
use super::{counted, headline};
use crate::lines::Lines;
use reprise_campaign::{Finding, Report, Verdict};

/// The most characters that are shown of one of a system's messages.
const TEXT_MAX: usize = 400;

pub fn markdown(report: &Report, lines: Option<&Lines>) -> String {
    let Report { campaign, totals, listed, .. } = report;
    let verdict = match report.verdict() {
        Verdict::Passed => "passed",
        Verdict::Failed => "failed",
        Verdict::Unsupported | Verdict::Incomplete(_) => "no verdict",
    };
    let base = campaign.goal.base.as_ref().map(|it| format!(", against {}", literal(it.short())));
    let mut text = format!(
        "## reprise: {verdict}\n\nHunted {}, build {}{}: {} and {}.\n",
        literal(&campaign.catalog.system),
        literal(campaign.build_id.short()),
        base.unwrap_or_default(),
        counted(totals.seeds_checked, "seed"),
        counted(totals.guided.runs, "short run"),
    );
    let shortfall = report.shortfall().map(|why| format!("the hunt {why}"));
    let is_own_base = campaign.goal.base.as_ref() == Some(&campaign.build_id);
    let same = is_own_base.then(|| "the base is the very same build, so it has every bug".into());
    let warnings = shortfall.into_iter().chain(same).chain(stale_declarations(&campaign.goal));
    for warning in warnings {
        text += &format!("\n**Warning:** {}\n", literal(&warning));
    }
    let (counting, others): (Vec<_>, _) =
        listed.iter().map(|stored| &stored.finding).partition(|it| it.counts());
    text += &table("Findings", &counting);
    if let Some(Finding { id, .. }) = counting.first() {
        text += &format!("\nWith this hunt's state directory, run `reprise explain {id}`.\n");
    }
    text.extend(lines.map(|_| "\n### Lines\n\n"));
    for (statement, places) in lines.into_iter().flat_map(statements) {
        text += &format!("- {statement}\n");
        text.extend(places.iter().map(|place| format!("  - {}\n", literal(place))));
    }
    text + &table("Inherited or ignored findings, which do not fail the hunt", &others)
}

/// The report of a hunt that ended with an error.
pub fn markdown_for_error(message: &str) -> String {
    format!("## reprise: no verdict\n\n**Error:** {}\n", literal(message))
}

fn table(title: &str, findings: &[&Finding]) -> String {
    if findings.is_empty() {
        return String::new();
    }
    let mut text = format!(
        "\n### {title}\n\n| Finding | Origin | What fails | Faults | Failures |\n|---|---|---|---|--:|\n"
    );
    for Finding { id, attribution, failure, plan, seeds, .. } in findings {
        let origin =
            attribution.as_ref().map_or(String::new(), |it| format!("**{}**: {it}", it.origin));
        let kinds = Vec::from_iter(plan.faults.iter().map(|it| it.action.kind().name()));
        let [what, summary, faults] =
            [&headline(failure), &failure.summary, &kinds.join(", ")].map(|it| literal(it));
        text += &format!("| {id} | {origin} | {what}<br>{summary} | {faults} | {seeds} |\n");
    }
    text
}

/// A system's messages may hold anything. No punctuation of theirs is left for Markdown to read, and
/// within `<code>` a forge makes no links or mentions.
fn literal(text: &str) -> String {
    let escaped = text.chars().take(TEXT_MAX).map(|character| match character {
        _ if character.is_ascii_punctuation() => format!("&#{};", u32::from(character)),
        _ if character.is_control() => " ".into(),
        _ => character.into(),
    });
    let rest = if text.chars().count() > TEXT_MAX { "…" } else { "" };
    format!("<code>{}{rest}</code>", String::from_iter(escaped))
}

#[test]
fn a_systems_text_can_end_no_cell_and_open_no_markup() {
    let text = literal("a|b\n# </code><img src=x> [link](x) `@all` *\\");
    let inside = text.strip_prefix("<code>").and_then(|it| it.strip_suffix("</code>")).unwrap();
    assert!(!inside.contains(['|', '\n', '<', '>', '[', '(', '`', '@', '*', '\\']), "{inside}");
    assert!(inside.starts_with("a&#124;b &#35;"));
}
