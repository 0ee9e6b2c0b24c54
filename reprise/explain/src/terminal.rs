//! The story, laid out for a terminal.

use crate::story::{Moment, Story, Tone};
use crate::words::{clock, count, printable};
use anstyle::{AnsiColor, Style};
use reprise_plan::{Odds, OddsAt};
use std::fmt::Write;

pub const PLAIN: Style = Style::new();
pub const BOLD: Style = Style::new().bold();
pub const DIM: Style = Style::new().dimmed();
pub const ALARM: Style = AnsiColor::Red.on_default().bold();
pub const FAULT: Style = AnsiColor::Yellow.on_default();
const PROCESS: Style = AnsiColor::Cyan.on_default();

/// An unshrunk plan has hundreds of faults. Only this many, the latest, are listed.
const FAULT_LIMIT: usize = 12;

const LEGEND: &str =
    "! a fault acts   ► evidence of the failure   #N event number   [name] probe hit";

pub fn print(story: &Story, width: usize) -> String {
    let mut out = Sheet { text: String::new(), width };
    verdict(&mut out, story);
    faults(&mut out, story);
    odds(&mut out, story);
    moments(&mut out, story);
    states(&mut out, story);
    out.heading("Replay");
    // Never wrapped, so that it can be copied.
    out.text += &format!("  {}\n", printable(&story.replay));
    let hint = "add --show to list events, --state-at EVENT for states, --debug-at EVENT for gdb";
    out.row("  ", DIM, hint);
    out.text
}

fn verdict(out: &mut Sheet, story: &Story) {
    match story.kind {
        Some(kind) => {
            out.row("", ALARM, &format!("{}  {}", kind.to_string().to_uppercase(), story.title))
        }
        None => out.row("", BOLD, &story.title),
    }
    out.row("", DIM, &format!("{}, {}", story.system, story.origin));
    out.text.push('\n');
    if !story.promise.is_empty() {
        out.row("Promised  ", PLAIN, &story.promise);
    }
    out.row("Observed  ", BOLD, &story.summary);
    for line in &story.evidence {
        out.row("            ", PLAIN, line);
    }
}

fn faults(out: &mut Sheet, story: &Story) {
    out.heading("What was done to it");
    let (struck, idle): (Vec<_>, Vec<_>) = story.faults.iter().partition(|f| f.at.is_some());
    let earlier = struck.len().saturating_sub(FAULT_LIMIT);
    if struck.is_empty() {
        out.row("  ", PLAIN, "No fault struck.");
    } else if earlier > 0 {
        out.row("  ", DIM, &format!("{}, and then:", count(earlier, "earlier fault")));
    }
    let name_width = struck.iter().map(|fault| fault.name.len()).max().unwrap_or(0);
    for fault in &struck[earlier..] {
        let at = fault.at.map(clock).unwrap_or_default();
        let margin = format!("  {:<name_width$} {at:>11}  ", fault.name);
        out.row(&margin, FAULT, &fault.text);
        for note in &fault.notes {
            out.row(&" ".repeat(margin.len()), DIM, note);
        }
    }
    if !idle.is_empty() {
        out.row("  ", DIM, &format!("{} of the plan never struck.", count(idle.len(), "fault")));
    }
    for (heading, text) in &story.setting {
        out.row(&format!("  {heading:<9}"), PLAIN, text);
    }
}

fn odds(out: &mut Sheet, story: &Story) {
    const BARS: [&str; 9] = ["··", "▁▁", "▂▂", "▃▃", "▄▄", "▅▅", "▆▆", "▇▇", "██"];
    let Some(Odds { branches, points, inevitable_from }) = &story.odds else { return };
    let (Some(first), Some(last)) = (points.first(), points.last()) else { return };
    out.heading("When it became inevitable");
    let from = clock(*inevitable_from);
    out.row(
        "  ",
        PLAIN,
        &format!("From {from} on it failed under any luck tried, with no further fault."),
    );
    out.row(
        "  ",
        DIM,
        &format!(
            "Each bar: how many of {branches} reruns fail, given fresh luck from that moment."
        ),
    );
    let mut plot = |name: &str, style: Style, count: fn(&OddsAt) -> u32| {
        let bar = |point| BARS[(count(point) * 8).div_ceil(*branches).min(8) as usize];
        let bars: String = points.iter().map(bar).collect();
        let _ = writeln!(out.text, "  {name:<14}{style}{bars}{style:#}");
    };
    plot("as planned", PLAIN, |point| point.as_planned);
    plot("left alone", ALARM, |point| point.left_alone);

    // A fault is named under the first bar that it came before.
    let mut names = String::new();
    for fault in &story.faults {
        let after = |point: &OddsAt| fault.at.is_some_and(|at| at < point.at);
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
    let _ = writeln!(out.text, "{:16}{FAULT}{names}{FAULT:#}", "");
    let _ = writeln!(out.text, "{:16}{DIM}{start}{end:>room$}{DIM:#}", "");
}

fn moments(out: &mut Sheet, story: &Story) {
    out.heading("What happened");
    out.row("  ", DIM, LEGEND);
    let widest =
        |cell: &dyn Fn(&Moment) -> usize| story.moments.iter().map(cell).max().unwrap_or(0);
    let time_width = widest(&|moment| clock(moment.at).len());
    let event_width = widest(&|moment| moment.event.to_string().len());
    let who_width = widest(&|moment| who(story, moment).len()).min(12);
    for moment in &story.moments {
        let (sign, style) = match moment.tone {
            Tone::Evidence => ('►', ALARM),
            Tone::Fault => ('!', FAULT),
            Tone::Process => (' ', PROCESS),
            Tone::Plain => (' ', PLAIN),
            Tone::Detail => (' ', DIM),
        };
        let (at, event, who) = (clock(moment.at), moment.event, who(story, moment));
        let mut margin =
            format!("{sign} {at:>time_width$} #{event:<event_width$} {who:<who_width$} ");
        let blank = " ".repeat(margin.chars().count());
        for line in &moment.lines {
            out.row(&std::mem::replace(&mut margin, blank.clone()), style, line);
        }
        for note in &moment.notes {
            out.row(&blank, DIM, note);
        }
    }
    if story.untold > 0 {
        let rest = count(story.untold, "lesser moment");
        out.row("  ", DIM, &format!("{rest} left out; --moments N tells more."));
    }
}

/// `n2`, or for several nodes `n0,2,3` or `all`.
fn who(story: &Story, moment: &Moment) -> String {
    let nodes = moment.who.iter().filter(|who| who.starts_with('n')).count();
    if nodes > 1 && nodes == story.nodes {
        "all".into()
    } else {
        moment.who.join(",").replace(",n", ",")
    }
}

fn states(out: &mut Sheet, story: &Story) {
    if story.states.is_empty() && story.traffic.is_empty() {
        return;
    }
    out.heading(&format!("State at {} (#{})", clock(story.crux_at), story.crux_event));
    let names: Vec<String> = story.states.iter().map(|(name, _)| printable(name)).collect();
    let name_width = names.iter().map(|name| name.chars().count()).max().unwrap_or(0);
    for (name, (_, values)) in names.iter().zip(&story.states) {
        out.row(&format!("  {name:<name_width$}  "), PLAIN, values);
    }
    for (index, line) in story.traffic.iter().enumerate() {
        out.row(if index == 0 { "  " } else { "    " }, PLAIN, line);
    }
}

/// Text being laid out to a width.
struct Sheet {
    text: String,
    width: usize,
}

impl Sheet {
    fn heading(&mut self, heading: &str) {
        let _ = writeln!(self.text, "\n{BOLD}{heading}{BOLD:#}");
    }

    /// Adds `text` from a build, wrapped to the right of a `margin` of our own.
    fn row(&mut self, margin: &str, style: Style, text: &str) {
        let indent = margin.chars().count();
        let room = self.width.saturating_sub(indent).max(40);
        let hanging = if indent == 0 { "" } else { "  " };
        let options = textwrap::Options::new(room)
            .subsequent_indent(hanging)
            .word_splitter(textwrap::WordSplitter::NoHyphenation);
        for (index, line) in textwrap::wrap(&printable(text), options).iter().enumerate() {
            let margin = if index == 0 { margin } else { "" };
            let _ = writeln!(self.text, "{margin:<indent$}{style}{line}{style:#}");
        }
    }
}
