//! Events and states in full, one after another, for `replay`.

use crate::explain::terminal::{ALARM, BOLD, DIM, FAULT};
use crate::explain::words::{self, printable};
use anstyle::Style;
use reprise_plan::{Actor, Effect, EventKind, FileState, NodeId, Span, TraceEvent};
use std::collections::BTreeMap;
use std::fmt::Write;

/// An event with all that it did, and its node's state if that was traced. Has ANSI styles.
pub fn list_event(event: &TraceEvent) -> String {
    let (at, actor) = (words::clock(event.at), event.actor.to_string());
    let (number, trigger) = (format!("#{}", event.number), printable(&words::trigger(event)));
    let mut text = format!("{at:>11} {DIM}{number:<8}{DIM:#} {BOLD}{actor:<5}{BOLD:#} {trigger}");
    if let Some(cause) = event.cause {
        let _ = write!(text, " {DIM}← #{cause}{DIM:#}");
    }
    text.push('\n');
    let mut line = |style: Style, heading: &str, rest: &str| {
        let _ = writeln!(text, "{:27}{style}{heading:<6}{}{style:#}", "", printable(rest));
    };
    for effect in &event.effects {
        let style = match effect {
            Effect::Down(_) => ALARM,
            Effect::Fault { .. } | Effect::FaultEnded(_) => FAULT,
            Effect::Log(_) => BOLD,
            Effect::Call(_) | Effect::Probe(_) | Effect::Note(_) => DIM,
            _ => Style::new(),
        };
        let (heading, rest) = words::effect(effect);
        line(style, heading, &rest);
    }
    if let Some(state) = &event.state {
        line(DIM, "state", &words::join(state.lines(), "; "));
    }
    text
}

/// Files under the names of their nodes, with their sizes and what is not synced. Has ANSI styles.
pub fn list_files(files: &[FileState]) -> String {
    let mut text = String::new();
    for files in files.chunk_by(|a, b| a.node == b.node) {
        let _ = writeln!(text, "{BOLD}{}{BOLD:#}", files[0].node);
        for file in files {
            let (size, name, state) = (file.size, printable(&file.name), words::durability(file));
            let _ = writeln!(text, "  {size:>10}  {name}  {DIM}{state}{DIM:#}");
        }
    }
    text
}

/// Every node's state, as of the last event followed.
#[derive(Debug, Default)]
pub struct States {
    nodes: BTreeMap<NodeId, NodeState>,
    last: Option<TraceEvent>,
}

#[derive(Debug, Default)]
struct NodeState {
    state: String,
    /// Since when and why.
    down: Option<(Span, String)>,
}

impl States {
    /// Takes in the next event of a trace with states.
    pub fn follow(&mut self, mut event: TraceEvent) {
        if let Actor::Node(node) = event.actor {
            let known = self.nodes.entry(node).or_default();
            if event.kind == EventKind::Boot {
                known.down = None;
            }
            for effect in &event.effects {
                if let Effect::Down(reason) = effect {
                    known.down = Some((event.at, reason.clone()));
                }
            }
            if let Some(state) = event.state.take().filter(|_| known.down.is_none()) {
                known.state = state;
            }
        }
        self.last = Some(event);
    }

    /// The last event, and the states of these nodes, or of all if none is named. Has ANSI styles.
    pub fn list(&self, only: &[NodeId]) -> String {
        let mut text = self.last.as_ref().map(list_event).unwrap_or_default();
        for (node, known) in &self.nodes {
            if !only.is_empty() && !only.contains(node) {
                continue;
            }
            let _ = write!(text, "\n{BOLD}{node}{BOLD:#}");
            if let Some((since, reason)) = &known.down {
                let (since, reason) = (words::clock(*since), printable(reason));
                let _ =
                    write!(text, " {ALARM}down since {since} ({reason}){ALARM:#}; before that:");
            }
            text.push('\n');
            for line in known.state.lines() {
                let _ = writeln!(text, "  {}", printable(line));
            }
        }
        text
    }
}
