//! How things stood when the failure was complete.

use crate::explain::Case;
use crate::explain::gather::{Summary, field, fields};
use crate::explain::words::{clock, join, roughly, shortened};
use reprise_plan::{Actor, EventKind, Failure, FailureKind, NodeId, Span};
use std::collections::BTreeMap;

/// The stretch before the point of failure whose messages are counted.
const RECENT: Span = Span::secs(5);
/// No more fields than this are compared.
const FIELD_LIMIT: usize = 24;
const ROLE_CHANGE_LIMIT: usize = 6;

/// Each field with its values. Nodes that agree are named together, so that an outlier stands out.
pub fn compare(summary: &Summary) -> Vec<(String, String)> {
    let mut rows = Vec::new();
    let mut up = Vec::new();
    for (node, track) in (0..).map(NodeId).zip(&summary.nodes) {
        let failure = summary.failure.1;
        let mut outages = track.outages.iter();
        match outages.find(|(from, _, until)| *from <= failure && until.is_none_or(|t| failure < t))
        {
            Some((since, ..)) => {
                rows.push((node.to_string(), format!("down since {}", clock(*since))))
            }
            None => up.push((node, &*track.state)),
        }
    }
    let mut names: Vec<&str> = Vec::new();
    for (name, _) in up.iter().flat_map(|(_, state)| fields(state)) {
        if !names.contains(&name) && names.len() < FIELD_LIMIT {
            names.push(name);
        }
    }
    for name in names {
        let mut groups: Vec<(&str, Vec<NodeId>)> = Vec::new();
        for (node, state) in &up {
            let Some(value) = field(state, name) else { continue };
            let value = if value.is_empty() { "none" } else { value };
            match groups.iter_mut().find(|(held, _)| *held == value) {
                Some((_, nodes)) => nodes.push(*node),
                None => groups.push((value, vec![*node])),
            }
        }
        let groups = groups.iter().map(|(value, nodes)| {
            let who = if nodes.len() == up.len() && up.len() > 1 {
                "all".into()
            } else {
                join(nodes, ",")
            };
            format!("{who}: {}", shortened(value, 160))
        });
        rows.push((shortened(name, 24), join(groups, "  │  ")));
    }
    rows
}

/// The last changes of role before the point of failure, if there were any.
pub fn role_changes(summary: &Summary) -> Option<(&'static str, String)> {
    let tracks = (0..).map(NodeId).zip(&summary.nodes);
    let all = tracks.flat_map(|(node, it)| it.roles.iter().map(move |(at, to)| (*at, node, to)));
    let mut changes = Vec::from_iter(all.filter(|&(at, ..)| at <= summary.failure.1));
    changes.sort_by_key(|&(at, ..)| at);
    let latest = changes[changes.len().saturating_sub(ROLE_CHANGE_LIMIT)..].iter();
    let told = latest.map(|(at, node, roles)| {
        let node = summary.names.actor(Actor::Node(*node));
        format!("{} {node}: {}", clock(*at), if roles.is_empty() { "none" } else { roles })
    });
    (!changes.is_empty()).then(|| ("Roles", join(told, "; ")))
}

/// The messages delivered just before the point of failure, with the last of each kind. A system
/// that is stuck is usually doing one thing over and over, or has stopped doing it. Shown only for
/// a hang, or of a failure long after the faults stopped.
pub fn traffic(case: &Case<'_>, summary: &Summary) -> Vec<String> {
    let (failure, at) = summary.failure;
    let is_stuck = |it: &Failure| it.kind == FailureKind::Hang || at >= case.plan.calm_at + RECENT;
    if !case.failure.is_some_and(is_stuck) {
        return Vec::new();
    }
    let since = at.saturating_sub(RECENT);
    let mut kinds: BTreeMap<&str, BTreeMap<Actor, usize>> = BTreeMap::new();
    for link in summary.links.all() {
        if link.kind == EventKind::Message && link.at >= since && link.number <= failure {
            *kinds.entry(&link.label).or_default().entry(link.actor).or_default() += 1;
        }
    }
    let none = if kinds.is_empty() { " none" } else { "" };
    let heading = format!("Messages delivered in the last {}:{none}", roughly(at - since));
    let kinds = kinds.iter().map(|(&kind, receivers)| {
        let everyone = receivers.len() == summary.nodes.len();
        let to = if everyone { "all".into() } else { join(receivers.keys(), ",") };
        let (count, last) = (receivers.values().sum::<usize>(), &summary.last_messages[kind]);
        format!("{kind} ×{count} to {to}; the last to {}", shortened(last, 200))
    });
    [heading].into_iter().chain(kinds).collect()
}
