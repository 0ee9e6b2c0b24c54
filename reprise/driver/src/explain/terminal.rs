//! The report, laid out for a terminal.
//!
//! Every row has a weight. The full report prints all rows, and the short one prints the heaviest
//! that fit on one screen.

use crate::explain::report::{History, Report, Step, Tone};
use crate::explain::words::{clock, count, join, printable, shortened};
use anstyle::{AnsiColor, Style};
use reprise_plan::{FailureProbability, FailureProbabilityAt, Fate};
use std::fmt::Write;

pub const PLAIN: Style = Style::new();
pub const BOLD: Style = Style::new().bold();
pub const DIM: Style = Style::new().dimmed();
pub const ALARM: Style = AnsiColor::Red.on_default().bold();
pub const FAULT: Style = AnsiColor::Yellow.on_default();
pub const PROCESS: Style = AnsiColor::Cyan.on_default();

/// The lines of a short report. The command that prints it adds one or two.
const SCREEN: usize = 48;
const EVIDENCE_ON_SCREEN: usize = 6;
/// An unshrunk plan has hundreds of faults. Only this many, the latest, are listed.
const FAULT_LIMIT: usize = 12;
/// The full report lists this many of a power loss's changes, histories, and places in the source.
const CHANGE_LIMIT: usize = 30;
const HISTORY_LIMIT: usize = 4;
const SOURCE_LIMIT: usize = 16;

/// Weights. A step's lines weigh from 1 to about 100.
const ALWAYS: f64 = f64::INFINITY;
const HIGH: f64 = 60.0;
const MEDIUM: f64 = 14.0;
const LOW: f64 = 5.0;
const FULL_ONLY: f64 = 0.0;

/// How much to print.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Length {
    /// What matters most, on one screen.
    Screen,
    /// Everything, with excerpts of the source.
    Full,
}

pub fn print(report: &Report, width: usize, length: Length) -> String {
    let mut out = Sheet { rows: Vec::new(), width, length };
    verdict(&mut out, report);
    faults(&mut out, report);
    odds(&mut out, report);
    steps(&mut out, report);
    for (place, history) in report.histories.iter().take(HISTORY_LIMIT).enumerate() {
        self::history(&mut out, history, place);
    }
    comparison(&mut out, report);
    states(&mut out, report);
    sources(&mut out, report);
    // The command is never wrapped, so that it can be copied.
    out.push(format!("\n{BOLD}Replay{BOLD:#}  {}\n", printable(&report.replay)), ALWAYS);
    let hint = match length {
        Length::Screen => {
            "explain --full adds more events and the source; --follow KEY, --html FILE"
        }
        Length::Full => "add --logs, --show, --state-at EVENT, --disk-at EVENT or --debug-at EVENT",
    };
    out.row("        ", DIM, hint, ALWAYS);
    out.finish()
}

fn verdict(out: &mut Sheet, report: &Report) {
    let kind = report.kind.map(|kind| kind.to_string().to_uppercase() + "  ");
    let style = if kind.is_some() { ALARM } else { BOLD };
    out.row("", style, &(kind.unwrap_or_default() + &report.title), ALWAYS);
    out.row("", DIM, &format!("{}, {}", report.system, report.origin), ALWAYS);
    if !report.promise.is_empty() {
        out.row("Promised  ", PLAIN, &report.promise, ALWAYS);
    }
    out.row("Observed  ", BOLD, &report.summary, ALWAYS);
    // A backtrace begins with what matters. A list of calls ends with the one whose answer is wrong.
    let first_shown = match report.answer {
        Some(_) => report.evidence.len().saturating_sub(EVIDENCE_ON_SCREEN),
        None => 0,
    };
    for (place, line) in report.evidence.iter().enumerate() {
        let is_shown = (first_shown..first_shown + EVIDENCE_ON_SCREEN).contains(&place);
        out.row("          ", PLAIN, line, if is_shown { HIGH } else { LOW });
    }
    if let Some(answer) = &report.answer {
        out.row("Answer    ", PLAIN, answer, ALWAYS);
    }
}

fn faults(out: &mut Sheet, report: &Report) {
    out.heading("Faults");
    let (fired, idle): (Vec<_>, Vec<_>) = report.faults.iter().partition(|f| f.at.is_some());
    let earlier = fired.len().saturating_sub(FAULT_LIMIT);
    if fired.is_empty() {
        out.row("  ", PLAIN, "No fault was injected.", ALWAYS);
    } else if earlier > 0 {
        out.row("  ", DIM, &format!("{}, and then:", count(earlier, "earlier fault")), ALWAYS);
    }
    let name_width = fired.iter().map(|fault| fault.name.len()).max().unwrap_or(0);
    for fault in &fired[earlier..] {
        let at = fault.at.map(clock).unwrap_or_default();
        let margin = format!("  {:<name_width$} {at:>11}  ", fault.name);
        let blank = " ".repeat(margin.len());
        out.row(&margin, FAULT, &report.names.put_into(&fault.text), ALWAYS);
        for note in &fault.notes {
            out.row(&blank, DIM, note, LOW);
        }
        let mut changes: Vec<_> = fault.changes.iter().enumerate().collect();
        changes.sort_by_key(|(_, it)| (it.needed != Some(true), it.fate == Fate::Kept));
        changes.truncate(CHANGE_LIMIT);
        let mut changes: Vec<_> = changes.into_iter().enumerate().collect();
        changes.sort_by_key(|(_, (place, _))| *place);
        let is_any_needed = fault.changes.iter().any(|it| it.needed == Some(true));
        for (rank, (_, change)) in changes {
            let (style, weight) = match change.needed {
                Some(true) => (ALARM, if rank < 3 { HIGH } else { LOW }),
                _ if rank < 6 && (is_any_needed || change.fate != Fate::Kept) => (PLAIN, MEDIUM),
                _ => (DIM, FULL_ONLY),
            };
            let (node, rest) = change.text.split_once(' ').unwrap_or_default();
            out.row(&blank, style, &format!("{} {rest}", report.names.put_into(node)), weight);
        }
        if let Some(rest) = fault.changes.len().checked_sub(CHANGE_LIMIT).filter(|&it| it > 0) {
            out.row(&blank, DIM, &format!("and {rest} more, which the page lists"), FULL_ONLY);
        }
    }
    if !idle.is_empty() {
        let text = format!("{} of the plan never fired.", count(idle.len(), "fault"));
        out.row("  ", DIM, &text, FULL_ONLY);
    }
    for (heading, text) in &report.setting {
        let is_news = *heading != "Load" && !text.starts_with("all at");
        let weight = match *heading {
            "Machines" => HIGH,
            "Roles" if report.names.are_of_executables() => HIGH,
            _ if is_news => LOW,
            _ => FULL_ONLY,
        };
        out.row(&format!("  {heading:<9}"), PLAIN, text, weight);
    }
}

fn odds(out: &mut Sheet, report: &Report) {
    const BARS: [&str; 9] = ["··", "▁▁", "▂▂", "▃▃", "▄▄", "▅▅", "▆▆", "▇▇", "██"];
    let Some(FailureProbability { branches, points, inevitable_from }) = &report.odds else {
        return;
    };
    let (Some(first), Some(last)) = (points.first(), points.last()) else { return };
    out.heading("When it became inevitable");
    let from = clock(*inevitable_from);
    let text = format!("From {from} on it failed under any luck tried, with no further fault.");
    out.row("  ", PLAIN, &text, FULL_ONLY);
    let text =
        format!("Each bar: how many of {branches} reruns fail, given fresh luck from then on.");
    out.row("  ", DIM, &text, FULL_ONLY);
    let mut plot = |name: &str, style: Style, count: fn(&FailureProbabilityAt) -> u32| {
        let bar = |point| BARS[(count(point) * 8).div_ceil(*branches).min(8) as usize];
        let bars: String = points.iter().map(bar).collect();
        out.push(format!("  {name:<14}{style}{bars}{style:#}\n"), FULL_ONLY);
    };
    plot("as planned", PLAIN, |point| point.as_planned);
    plot("left alone", ALARM, |point| point.left_alone);

    // A fault is named under the first bar that it came before.
    let mut names = String::new();
    for fault in &report.faults {
        let after = |point: &FailureProbabilityAt| fault.at.is_some_and(|at| at < point.at);
        match points.iter().position(after).map(|point| point * 2) {
            Some(column) if names.is_empty() || column > names.len() => {
                names = format!("{names:column$}{}", fault.name);
            }
            Some(_) => names += &format!(",{}", fault.name.trim_start_matches('F')),
            None => {}
        }
    }
    let (start, end) = (clock(first.at), clock(last.at));
    let room = (points.len() * 2).saturating_sub(start.len());
    out.push(format!("{:16}{FAULT}{names}{FAULT:#}\n", ""), FULL_ONLY);
    out.push(format!("{:16}{DIM}{start}{end:>room$}{DIM:#}\n", ""), FULL_ONLY);
}

fn steps(out: &mut Sheet, report: &Report) {
    out.heading("What happened (! fault, ► evidence, #N event, [name] probe)");
    let widest = |cell: &dyn Fn(&Step) -> usize| report.steps.iter().map(cell).max().unwrap_or(0);
    let time_width = widest(&|step| clock(step.at).len());
    let event_width = widest(&|step| step.event.to_string().len());
    let longest_name = report.names.all().iter().map(String::len).max().unwrap_or(0);
    let who_width = widest(&|step| who(report, step).len()).min(longest_name.max(8));
    for step in &report.steps {
        let (sign, style) = match step.tone {
            Tone::Evidence => ('►', ALARM),
            Tone::Fault => ('!', FAULT),
            Tone::Process => (' ', PROCESS),
            Tone::Plain => (' ', PLAIN),
            Tone::Detail => (' ', DIM),
        };
        let (at, event, who) = (clock(step.at), step.event, who(report, step));
        let mut margin =
            format!("{sign} {at:>time_width$} #{event:<event_width$} {who:<who_width$} ");
        let blank = " ".repeat(margin.chars().count());
        for line in &step.lines {
            // The first line has the margin, so it is shown whenever another is.
            let share = if margin == blank { line.share.min(0.99) } else { 1.0 };
            let margin = std::mem::replace(&mut margin, blank.clone());
            let style = if line.is_detail { DIM } else { style };
            let places = join(line.places.iter().map(|place| last_folder(place)), " ← ");
            let (weight, is_call) = (step.weight * share, line.text.starts_with('↳'));
            if !is_call && !places.is_empty() && out.length == Length::Full {
                out.row(&margin, style, &format!("{}  ({places})", line.text), weight);
                continue;
            }
            out.row(&margin, style, &line.text, weight);
            if is_call && !places.is_empty() {
                let weight = if share >= 0.8 { weight / 2.5 } else { FULL_ONLY };
                out.row(&format!("{blank}  "), DIM, &format!("at {places}"), weight);
            }
        }
    }
    for (place, line) in report.afterwards.iter().enumerate() {
        let margin = if place == 0 { "  Just after: " } else { "              " };
        out.row(margin, PLAIN, line, if place < 2 { HIGH } else { LOW });
    }
    if report.left_out > 0 {
        let rest = count(report.left_out, "lesser step");
        out.row("  ", DIM, &format!("{rest} left out; --steps N shows more."), FULL_ONLY);
    }
}

/// A place without the folders above its own, which would crowd the line.
fn last_folder(place: &str) -> &str {
    let short = place.rmatch_indices('/').nth(1).map_or(place, |(slash, _)| &place[slash + 1..]);
    short.trim_start_matches("src/")
}

/// `n2`, or for several nodes `n0,2,3` or `all`.
fn who(report: &Report, step: &Step) -> String {
    let nodes = step.who.iter().filter(|who| who.starts_with('n')).count();
    let (numbered, named) = (step.who.join(","), report.names.put_into(&step.who.join(",")));
    if nodes > 1 && nodes == report.nodes {
        "all".into()
    } else if named == numbered {
        numbered.replace(",n", ",")
    } else {
        printable(&named)
    }
}

fn history(out: &mut Sheet, history: &History, place: usize) {
    let weight = if place == 0 && history.is_data { HIGH / 2.0 } else { FULL_ONLY };
    out.heading(&format!("History of {}", printable(&history.text)));
    for line in &history.operations {
        out.row("  ", DIM, line, FULL_ONLY);
    }
    if let Some(request) = &history.since {
        out.row("  Since ", PLAIN, request, weight);
    }
    let idle = history.rows.iter().filter(|(_, phrases)| phrases.is_empty());
    let idle = join(idle.map(|(node, _)| node), ",");
    for (node, phrases) in history.rows.iter().filter(|(_, phrases)| !phrases.is_empty()) {
        // What a node did last is nearest to the failure, so the middle is cut first.
        let room = (out.width.max(46) - 6) * if out.length == Length::Full { 4 } else { 1 };
        let mut phrases: Vec<&str> = phrases.iter().map(String::as_str).collect();
        while phrases.len() > 3 && phrases.join(" → ").chars().count() > room {
            let is_cut = phrases[1] == "…";
            phrases.splice(1..2 + usize::from(is_cut), ["…"]);
        }
        out.row(&format!("  {node:<4}"), PLAIN, &phrases.join(" → "), weight);
    }
    match &history.difference {
        Some(difference) => out.row("  ", BOLD, difference, weight),
        None if !idle.is_empty() => {
            out.row("  ", PLAIN, &format!("It never reached {idle}."), weight)
        }
        None => {}
    }
}

fn comparison(out: &mut Sheet, report: &Report) {
    let Some(comparison) = &report.comparison else { return };
    out.heading("The nearest run that passes");
    out.row("  ", PLAIN, &comparison.heading, HIGH);
    for (margin, lines) in [
        ("  only failing: ", &comparison.only_failing),
        ("  only passing: ", &comparison.only_passing),
    ] {
        lines.iter().for_each(|(line, share)| out.row(margin, PLAIN, line, MEDIUM * 1.3 * share));
    }
}

fn states(out: &mut Sheet, report: &Report) {
    out.heading(&format!("State at {} (#{})", clock(report.failed_at), report.failed_event));
    let names: Vec<String> = report.states.iter().map(|(name, _)| printable(name)).collect();
    let name_width = names.iter().map(|name| name.chars().count()).max().unwrap_or(0);
    let mut weight = MEDIUM;
    for (name, (_, values)) in names.iter().zip(&report.states) {
        let agree = values.starts_with("all: ");
        let margin = format!("  {name:<name_width$}  ");
        out.row(&margin, PLAIN, values, if agree { FULL_ONLY } else { weight });
        weight *= if agree { 1.0 } else { 0.8 };
    }
    for (index, line) in report.traffic.iter().enumerate() {
        out.row(if index == 0 { "  " } else { "    " }, PLAIN, line, MEDIUM * 2.0);
    }
}

fn sources(out: &mut Sheet, report: &Report) {
    out.heading("Source");
    let mut shown: Vec<_> = report.sources.iter().take(SOURCE_LIMIT).collect();
    shown.sort_by_key(|it| (&it.file, it.line));
    let mut printed = ("", 0);
    for excerpt in &shown {
        let mut text = String::new();
        if printed.0 != excerpt.file || printed.1 + 1 < excerpt.first_line {
            let _ = writeln!(text, "  {BOLD}{}{BOLD:#}", printable(&excerpt.file));
            printed = (&excerpt.file, 0);
        }
        for (number, line) in (excerpt.first_line..).zip(&excerpt.lines) {
            let is_named = shown.iter().any(|it| (&it.file, it.line) == (&excerpt.file, number));
            let (sign, style) = if is_named { ('>', BOLD) } else { (' ', PLAIN) };
            if number > printed.1 {
                let line = printable(&line.replace('\t', "    "));
                let _ = writeln!(text, "  {sign}{number:>5} {style}{line}{style:#}");
                printed.1 = number;
            }
        }
        out.push(text, FULL_ONLY);
    }
}

/// Text being laid out to a width.
struct Sheet {
    /// Each row's lines and weight. A heading has no weight, and is shown if a row under it is.
    rows: Vec<(String, Option<f64>)>,
    width: usize,
    length: Length,
}

impl Sheet {
    fn heading(&mut self, heading: &str) {
        self.rows.push((format!("\n{BOLD}{heading}{BOLD:#}\n"), None));
    }

    fn push(&mut self, lines: String, weight: f64) {
        self.rows.push((lines, Some(weight)));
    }

    /// Adds `text` from a build, wrapped to the right of a `margin` of our own.
    fn row(&mut self, margin: &str, style: Style, text: &str, weight: f64) {
        let indent = margin.chars().count();
        let room = self.width.saturating_sub(indent).max(40);
        let mut text = printable(text);
        if self.length == Length::Screen && weight < ALWAYS {
            text = shortened(&text, if weight >= HIGH / 2.0 { room * 7 / 4 } else { room - 1 });
        }
        let options = textwrap::Options::new(room)
            .subsequent_indent(if indent == 0 { "" } else { "  " })
            .word_splitter(textwrap::WordSplitter::NoHyphenation);
        let mut lines = String::new();
        for (index, line) in textwrap::wrap(&text, options).iter().enumerate() {
            let margin = if index == 0 { margin } else { "" };
            let _ = writeln!(lines, "{margin:<indent$}{style}{line}{style:#}");
        }
        self.push(lines, weight);
    }

    /// The rows of at least this weight, under their headings. The last two rows have no heading.
    fn text(&self, least: f64) -> String {
        let (mut text, mut heading) = (String::new(), "");
        for (place, (lines, weight)) in self.rows.iter().enumerate() {
            match weight {
                None => heading = lines,
                Some(_) if place + 2 >= self.rows.len() => text += lines,
                Some(weight) if *weight >= least => {
                    text.extend([std::mem::take(&mut heading), lines])
                }
                Some(_) => {}
            }
        }
        text
    }

    fn finish(self) -> String {
        if self.length == Length::Full {
            return self.text(FULL_ONLY);
        }
        let weights = self.rows.iter().filter_map(|row| row.1).filter(|&it| it > FULL_ONLY);
        let mut weights: Vec<f64> = weights.collect();
        weights.sort_by(f64::total_cmp);
        let too_light =
            weights.partition_point(|&it| it < HIGH && self.text(it).lines().count() > SCREEN);
        self.text(weights[too_light])
    }
}
