//! The history of a key, value or file: how it reached each node, and where the nodes first differ.

use crate::explain::gather::{Summary, UsageLog, Use, Verb};
use crate::explain::words::{clock, join};
use reprise_plan::{Actor, NodeId, Span};
use serde::Serialize;
use std::collections::BTreeMap;

/// So many of the clients' last requests and replies are listed.
const OPERATIONS_MAX: usize = 8;
const OVERLAPPING: Span = Span::millis(50);

/// The history of one followed text.
#[derive(Serialize)]
pub struct History {
    pub text: String,
    /// Whether a client sent it or a disk stored it. Other texts, such as epochs, say less.
    pub is_data: bool,
    /// The last request that made a node write it. The rows begin there.
    pub since: Option<String>,
    /// For each node, what it did with the text, with repetitions merged.
    pub rows: Vec<(String, Vec<String>)>,
    /// The first point at which the nodes differ in what they hold.
    pub difference: Option<String>,
    /// The last things that clients sent and received.
    pub operations: Vec<String>,
    /// Every appearance that was kept, for the page.
    pub entries: Vec<Entry>,
}

/// One appearance.
#[derive(Serialize)]
pub struct Entry {
    event: u64,
    at: Span,
    who: String,
    verb: Verb,
    text: String,
}

/// The texts that appear anywhere: the first `asked`, which the user named, and then data before
/// other texts, and rare before common.
pub fn histories(summary: &Summary, asked: usize) -> Vec<History> {
    let usage_logs = summary.usage_logs.iter().enumerate();
    let usage_logs = usage_logs.filter(|(index, usage_log)| *index < asked || usage_log.count > 0);
    let mut ranked: Vec<_> =
        usage_logs.map(|(index, it)| (index, it, history(summary, it))).collect();
    ranked.sort_by_key(|(index, usage_log, history)| {
        (*index.min(&asked), !history.is_data, history.difference.is_none(), usage_log.count)
    });
    let finish =
        |(index, _, it): (_, _, History)| History { is_data: it.is_data || index < asked, ..it };
    ranked.into_iter().map(finish).collect()
}

fn history(summary: &Summary, usage_log: &UsageLog) -> History {
    let all = usage_log.uses();
    let request = last_write_request(summary, &all);
    let recent: Vec<&Use> = all
        .iter()
        .copied()
        .filter(|it| request.is_none_or(|from| from.event <= it.event))
        .collect();
    let nodes = (0..summary.nodes.len() as u8).map(|node| Actor::Node(NodeId(node)));
    let by_node: BTreeMap<Actor, Vec<&Use>> = nodes
        .map(|node| (node, recent.iter().copied().filter(|it| it.actor == node).collect()))
        .collect();
    let of_clients: Vec<_> = all.iter().filter(|it| matches!(it.actor, Actor::Client(_))).collect();
    let line = |it: &Use| format!("{} #{} {} {}", clock(it.at), it.event, it.actor, it.text);
    let entry = |it: &&Use| {
        let (who, text) = (it.actor.to_string(), it.text.clone());
        Entry { event: it.event, at: it.at, who, verb: it.verb, text }
    };
    History {
        text: usage_log.text.clone(),
        is_data: of_clients.iter().any(|it| it.verb != Verb::Received)
            || all.iter().any(|it| matches!(it.verb, Verb::Wrote | Verb::Disk)),
        since: request.map(line),
        rows: by_node.iter().map(|(node, uses)| (node.to_string(), phrases(uses))).collect(),
        difference: difference(usage_log, &by_node),
        operations: (of_clients[of_clients.len().saturating_sub(OPERATIONS_MAX)..].iter())
            .map(|it| line(it))
            .collect(),
        entries: all.iter().map(entry).collect(),
    }
}

/// The last client request from which a disk write of the text descends, or the first of several
/// that were under way together.
fn last_write_request<'a>(summary: &Summary, uses: &[&'a Use]) -> Option<&'a Use> {
    let is_request = |it: &&&Use| matches!(it.actor, Actor::Client(_)) && it.verb != Verb::Received;
    let requests: BTreeMap<u64, &Use> =
        uses.iter().filter(is_request).map(|it| (it.event, *it)).collect();
    let writes = uses.iter().filter(|it| it.verb == Verb::Wrote);
    let causes = writes.flat_map(|write| summary.links.chain(write.event));
    let mut found: Vec<&Use> =
        causes.filter_map(|link| requests.get(&link.number).copied()).collect();
    found.sort_by_key(|it| it.event);
    let last = found.last()?.at;
    found.into_iter().find(|it| it.at + OVERLAPPING >= last)
}

/// One phrase for each distinct thing that a node did, such as "wrote log.3 #120".
fn phrases(uses: &[&Use]) -> Vec<String> {
    let mut groups: Vec<Vec<&Use>> = Vec::new();
    // What follows a loss is shown again, even if the node has done it before.
    let mut first_open = 0;
    for &it in uses {
        let key =
            |it: &Use| (it.verb, it.object.clone(), matches!(it.peer, Some(Actor::Client(_))));
        match groups[first_open..].iter_mut().find(|group| key(group[0]) == key(it)) {
            Some(group) => group.push(it),
            None => groups.push(vec![it]),
        }
        if it.verb == Verb::Lost {
            first_open = groups.len();
        }
    }
    groups.iter().map(|group| phrase(group)).collect()
}

fn phrase(group: &[&Use]) -> String {
    let (first, last) = (group[0], group[group.len() - 1]);
    let mut peers: Vec<Actor> = group.iter().filter_map(|it| it.peer).collect();
    peers.sort();
    peers.dedup();
    let peers = match peers[..] {
        [Actor::Client(_), _, ..] => "clients".into(),
        _ => join(peers, ","),
    };
    let object = &first.object;
    let kind = if object == "bytes" { String::new() } else { format!("{object} ") };
    let what = match first.verb {
        Verb::Received => format!("{kind}from {peers}"),
        Verb::Sent => format!("{kind}to {peers}"),
        Verb::Hit => {
            format!("{kind}to {peers} hit by {}", first.text.split(':').next().unwrap_or(""))
        }
        Verb::Wrote => format!("wrote {object}"),
        Verb::Read => format!("read {object}"),
        Verb::Disk => object.clone(),
        Verb::Logged => "logged it".into(),
        Verb::Synced => "synced".into(),
        Verb::Dropped => format!("gone from {object}"),
        Verb::Lost => format!("LOST from {object}"),
    };
    match first.event == last.event {
        true => format!("{what} #{}", first.event),
        false => format!("{what} #{}…#{}", first.event, last.event),
    }
}

/// Says which nodes never got the text, never stored it or lost it, while another holds it.
fn difference(usage_log: &UsageLog, by_node: &BTreeMap<Actor, Vec<&Use>>) -> Option<String> {
    let did = |uses: &[&Use], verb| uses.iter().any(|it| it.verb == verb);
    let holds = |node: &Actor| usage_log.files.get(node).is_some_and(|files| !files.is_empty());
    let holders: Vec<&Actor> =
        by_node.keys().filter(|node| holds(node) && did(&by_node[node], Verb::Wrote)).collect();
    let losses = by_node.iter().filter(|(node, _)| !holds(node));
    let losses = losses.filter_map(|(_, uses)| uses.iter().rfind(|it| it.verb == Verb::Lost));
    let mut parts: Vec<String> = Vec::new();
    if let Some(loss) = losses.min_by_key(|it| it.event) {
        parts.push(format!("{} lost it at {} (#{})", loss.actor, clock(loss.at), loss.event));
    }
    let writes = by_node.values().flatten().filter(|it| it.verb == Verb::Wrote);
    let first = writes.min_by_key(|it| it.event)?;
    for (has_seen, words) in [(false, "never received it"), (true, "never wrote it")] {
        let nodes =
            by_node.iter().filter(|(_, uses)| !did(uses, Verb::Wrote) && !did(uses, Verb::Lost));
        let nodes = join(nodes.filter(|it| it.1.is_empty() != has_seen).map(|it| it.0), ",");
        if !nodes.is_empty() {
            parts.push(format!("{nodes} {words}"));
        }
    }
    let holders = if holders.is_empty() { "no node".into() } else { join(holders, ",") };
    let (writer, at, event) = (first.actor, clock(first.at), first.event);
    (!parts.is_empty()).then(|| {
        let parts = join(parts, "; ");
        format!("{writer} wrote it first, at {at} (#{event}), but {parts}. It is on the disk of {holders}.")
    })
}
