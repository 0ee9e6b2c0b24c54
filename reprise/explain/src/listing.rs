//! Events and states in full, one after another, for `replay`.

use crate::terminal::{ALARM, BOLD, DIM, FAULT};
use crate::words::{self, printable};
use anstyle::Style;
use reprise_plan::{Actor, Effect, EventKind, NodeId, Span, TraceEvent};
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
            Effect::Call(_) | Effect::Probe(_) => DIM,
            Effect::Sent { .. } | Effect::Disk(_) => Style::new(),
        };
        let (heading, rest) = words::effect(effect);
        line(style, heading, &rest);
    }
    if let Some(state) = &event.state {
        line(DIM, "state", &words::join(state.lines(), "; "));
    }
    text
}

/// Every node's state, as of the last event followed.
#[derive(Debug, Default)]
pub struct States {
    nodes: BTreeMap<NodeId, Standing>,
    last: Option<TraceEvent>,
}

#[derive(Debug, Default)]
struct Standing {
    state: String,
    /// Since when and why.
    down: Option<(Span, String)>,
}

impl States {
    /// Takes in the next event of a trace with states.
    pub fn follow(&mut self, mut event: TraceEvent) {
        if let Actor::Node(node) = event.actor {
            let standing = self.nodes.entry(node).or_default();
            if event.kind == EventKind::Boot {
                standing.down = None;
            }
            for effect in &event.effects {
                if let Effect::Down(reason) = effect {
                    standing.down = Some((event.at, reason.clone()));
                }
            }
            if let Some(state) = event.state.take().filter(|_| standing.down.is_none()) {
                standing.state = state;
            }
        }
        self.last = Some(event);
    }

    /// The last event, and the states of these nodes, or of all if none is named. Has ANSI styles.
    pub fn list(&self, only: &[NodeId]) -> String {
        let mut text = self.last.as_ref().map(list_event).unwrap_or_default();
        for (node, standing) in &self.nodes {
            if !only.is_empty() && !only.contains(node) {
                continue;
            }
            let _ = write!(text, "\n{BOLD}{node}{BOLD:#}");
            if let Some((since, reason)) = &standing.down {
                let (since, reason) = (words::clock(*since), printable(reason));
                let _ =
                    write!(text, " {ALARM}down since {since} ({reason}){ALARM:#}; before that:");
            }
            text.push('\n');
            for line in standing.state.lines() {
                let _ = writeln!(text, "  {}", printable(line));
            }
        }
        text
    }
}
