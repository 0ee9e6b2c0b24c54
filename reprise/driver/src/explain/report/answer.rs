//! Follows the reply that completed a failure back into the executable that made it.

use crate::explain::Names;
use crate::explain::gather::{Link, Summary};
use crate::explain::words::{clock, count, join, roughly};
use reprise_plan::{Actor, EventKind, NodeId};
use std::collections::BTreeSet;

/// A reply, and the request that it is for.
pub struct Answer<'a> {
    pub server: NodeId,
    /// The event in which the server sent it.
    pub sent: &'a Link,
    /// That in which the request arrived, if the causes lead back to one.
    pub asked: Option<&'a Link>,
}

impl<'a> Answer<'a> {
    /// The reply that a client got in this event, if it got one.
    pub fn to(event: u64, summary: &'a Summary) -> Option<Answer<'a>> {
        let (chain, names) = (summary.links.chain(event), &summary.names);
        let [received, sent, ..] = chain[..] else { return None };
        let Actor::Node(server) = sent.actor else { return None };
        if !names.are_of_executables()
            || !names.is_client(received.actor)
            || names.is_client(sent.actor)
        {
            return None;
        }
        let is_its_request = |link: &&Link| {
            (link.actor, link.from, link.call) == (sent.actor, Some(received.actor), received.call)
        };
        let is_from_client = |link: &&Link| link.from.is_some_and(|from| names.is_client(from));
        let cause = chain[1..].iter().copied().find(is_from_client).filter(is_its_request);
        // The work of another request may have set the reply off. The call's name then tells.
        let earlier = &summary.links.all()[..=summary.links.position(sent.number)?];
        let namesake = || received.call.and_then(|_| earlier.iter().rfind(is_its_request));
        Some(Answer { server, sent, asked: cause.or_else(namesake) })
    }

    /// The reply in the last piece of evidence.
    pub fn last(summary: &'a Summary) -> Option<Answer<'a>> {
        Answer::to(*summary.evidence.last()?, summary)
    }

    /// Who gave it, in what state, and after what work.
    pub fn tell(&self, summary: &Summary) -> String {
        let Link { at, number, .. } = *self.sent;
        let name = summary.names.actor(self.sent.actor);
        let mut text = format!("{name} answered at {} (#{number}).", clock(at));
        if let Some(asked) = self.asked {
            let delay = match asked.number == number {
                true => "at once".into(),
                false => format!("after {}", roughly(at - asked.at)),
            };
            text += &format!(" It did so {delay}, {}.", self.work(asked, summary));
        }
        let Some(track) = summary.nodes.get(self.server.index()) else { return text };
        let mut restarts = track.outages.iter().filter_map(|(_, _, back)| *back);
        if let Some(restart) = restarts.rfind(|&restart| restart <= at) {
            text += &format!(" It had restarted {} before.", roughly(at - restart));
        }
        let roles_then = |node: NodeId| {
            let roles = &summary.nodes[node.index()].roles;
            roles.iter().rfind(|(since, _)| *since <= at).filter(|(_, roles)| !roles.is_empty())
        };
        if let Some((since, roles)) = roles_then(self.server) {
            text += &format!(" It had been {roles} since {}", clock(*since));
            let others = (0..).map(NodeId).take(summary.nodes.len());
            for other in others.filter(|&other| other != self.server) {
                if let Some((since, _)) = roles_then(other).filter(|(_, its)| its == roles) {
                    let other = summary.names.actor(Actor::Node(other));
                    text += &format!(", and so had {other} since {}", clock(*since));
                }
            }
            text.push('.');
        }
        text
    }

    /// What reached the server between the request and the reply, for whichever request.
    fn work(&self, asked: &Link, summary: &Summary) -> String {
        let Summary { links, names, .. } = summary;
        let during = (asked.number..=self.sent.number).filter_map(|number| links.get(number));
        let during = Vec::from_iter(during.filter(|link| link.actor == self.sent.actor));
        let syncs = during.iter().filter(|link| link.kind == EventKind::Synced).count();
        let senders = during.iter().filter_map(|link| link.from);
        let is_peer = |sender: &Actor| *sender != self.sent.actor && !names.is_client(*sender);
        let peers = BTreeSet::from_iter(senders.filter(is_peer));
        let syncs = if syncs == 0 { "no sync".into() } else { count(syncs, "sync") };
        match (summary.nodes.len(), peers.is_empty()) {
            (1, _) => format!("having finished {syncs}"),
            (_, true) => format!("having heard from no other node and finished {syncs}"),
            (_, false) => format!("having heard from {} and finished {syncs}", list(names, peers)),
        }
    }
}

fn list(names: &Names, actors: BTreeSet<Actor>) -> String {
    join(actors.into_iter().map(|actor| names.actor(actor)), ", ")
}
