//! All machines' logs as one, for `replay --logs`.

use crate::explain::Names;
use crate::explain::gather::field;
use crate::explain::terminal::{ALARM, BOLD, DIM, FAULT, PLAIN, PROCESS};
use crate::explain::words::{self, printable};
use reprise_plan::{Actor, Effect, EventKind, TraceEvent};
use std::collections::BTreeMap;

/// Turns the events of a trace with states into lines of a log.
pub struct Log<'a> {
    names: &'a Names,
    width: usize,
    roles: BTreeMap<Actor, String>,
}

impl<'a> Log<'a> {
    /// For machines with these names.
    pub fn new(names: &'a Names) -> Log<'a> {
        let width = names.all().iter().map(String::len).fold("world".len(), usize::max);
        Log { names, width, roles: BTreeMap::new() }
    }

    /// What an event logged, and in brackets what the simulator knows besides. Has ANSI styles.
    pub fn lines_of(&mut self, event: &TraceEvent) -> String {
        let mut lines = Vec::new();
        if event.kind == EventKind::Boot {
            lines.push((PROCESS, "[starts]".to_string()));
        }
        for effect in &event.effects {
            let (heading, text) = words::effect(effect);
            match effect {
                Effect::Log(_) => lines.push((PLAIN, words::without_time(&text).into())),
                Effect::Down(_) => lines.push((ALARM, format!("[{heading}: {text}]"))),
                // A fault may also hold up thousands of packets, each in an event of its own.
                Effect::Fault { .. } if event.cause.is_some() && event.actor == Actor::World => {}
                Effect::Fault { .. } | Effect::FaultEnded(_) => {
                    lines.push((FAULT, format!("[{}]", self.names.put_into(&text))));
                }
                _ => {}
            }
        }
        if let Some(state) = event.state.as_ref().filter(|state| !state.is_empty()) {
            let roles = field(state, "roles").unwrap_or_default();
            if self.roles.insert(event.actor, roles.into()).unwrap_or_default() != roles {
                let roles = if roles.is_empty() { "none" } else { roles };
                lines.push((PROCESS, format!("[roles: {roles}]")));
            }
        }
        let (at, number, width) = (words::clock(event.at), event.number, self.width);
        let who = printable(&self.names.actor(event.actor));
        let line = |(style, text): (anstyle::Style, String)| {
            let text = printable(&text.replace('\t', " "));
            format!(
                "{at:>11} {DIM}#{number:<7}{DIM:#} {BOLD}{who:<width$}{BOLD:#} {style}{text}{style:#}\n"
            )
        };
        lines.into_iter().map(line).collect()
    }
}
