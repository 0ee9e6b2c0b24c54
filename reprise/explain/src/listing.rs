//! Events and states in full, one after another, for `replay`.

use crate::terminal::{ALARM, BOLD, DIM, FAULT};
use crate::words::{self, printable};
use anstyle::Style;
use reprise_plan::{Effect, NodeId, Span, TraceEvent};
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

/// A node's state under a heading, with the reason why it is down if it is. Has ANSI styles.
pub fn list_state(node: NodeId, state: &str, down: Option<(Span, &str)>) -> String {
    let mut text = format!("{BOLD}{node}{BOLD:#}");
    if let Some((since, reason)) = down {
        let (since, reason) = (words::clock(since), printable(reason));
        let _ = write!(text, " {ALARM}down since {since} ({reason}){ALARM:#}; its last state was");
    }
    text.push('\n');
    for line in state.lines() {
        let _ = writeln!(text, "  {}", printable(line));
    }
    text
}
