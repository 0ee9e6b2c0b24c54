//! The lab's links: who hears whom, what is lost, and how fast the rest travels.

use crate::lab::{ALL, Lab};
use chainkv_core::Message;
use reprise::test::{Action, Chance, FaultId, Pick, Span, Target, Throttle};
use std::collections::BTreeMap;

/// A sending and a receiving machine.
type Link = (usize, usize);

#[derive(Default)]
pub struct Network {
    sides: Vec<Vec<usize>>,
    /// Each with a kind of message, unless it concerns all.
    losses: Vec<(Link, Option<&'static str>, Chance)>,
    lags: Vec<(Link, Span)>,
    rates: BTreeMap<Link, u64>,
    in_force: Vec<(Target, Action, FaultId)>,
}

impl Lab {
    /// A message reaches a machine only if that is on its sender's side. Of two machines of one node,
    /// it reaches the first that is running.
    pub fn split(&mut self, sides: &[&[usize]]) {
        self.network.sides = sides.iter().map(|side| side.to_vec()).collect();
        self.rewire();
    }

    /// Loses each message for which `loses(from, to, kind)` holds.
    pub fn lose(&mut self, loses: impl Fn(usize, usize, &str) -> bool) {
        self.lose_share(100, loses);
    }

    /// Loses a percentage of those.
    pub fn lose_share(&mut self, percent: u32, loses: impl Fn(usize, usize, &str) -> bool) {
        self.network.losses.clear();
        for link in self.links() {
            let kinds = Message::KINDS.into_iter().filter(|kind| loses(link.0, link.1, kind));
            let mut kinds: Vec<_> = kinds.map(Some).collect();
            if kinds.len() == Message::KINDS.len() {
                kinds = vec![None];
            }
            self.network
                .losses
                .extend(kinds.into_iter().map(|kind| (link, kind, Chance(percent * 10_000))));
        }
        self.rewire();
    }

    /// Holds each message for `lag(from, to)`.
    pub fn delay(&mut self, lag: impl Fn(usize, usize) -> Span) {
        let lags = self.links().map(|link| (link, lag(link.0, link.1)));
        self.network.lags = lags.filter(|&(_, lag)| lag > Span::ZERO).collect();
        self.rewire();
    }

    /// Limits each link that leads to one of these machines.
    pub fn narrow(&mut self, machines: &[usize], bytes_a_second: u64) {
        self.narrow_links(|_, to| machines.contains(&to), bytes_a_second);
    }

    /// Limits each link for which `is_limited(from, to)` holds.
    pub fn narrow_links(&mut self, is_limited: impl Fn(usize, usize) -> bool, bytes_a_second: u64) {
        let links = ALL.into_iter().flat_map(|from| ALL.map(|to| (from, to)));
        let links = links.filter(|&(from, to)| is_limited(from, to));
        self.network.rates.extend(links.map(|link| (link, bytes_a_second)));
        self.rewire();
    }

    /// The bytes that were sent to a machine since its links were limited, apart from heartbeats.
    pub fn sent_to(&self, machine: usize) -> u64 {
        let kinds = Message::KINDS.into_iter().filter(|&kind| kind != "heartbeat");
        kinds.map(|kind| self.seen().sent_to(machine, kind)).sum()
    }

    fn links(&self) -> impl Iterator<Item = Link> + use<> {
        let count = self.machine_count();
        (0..count).flat_map(move |from| (0..count).map(move |to| (from, to)))
    }

    fn is_cut(&self, (from, to): Link) -> bool {
        let side = self.network.sides.iter().filter(|side| side.contains(&from)).flatten();
        let machines = side.filter(|&&it| self.node_of(it) == self.node_of(to));
        machines.min_by_key(|&&it| !self.is_running(it)) != Some(&to)
    }

    /// Ends and starts faults until those in force are the ones that are wanted.
    pub fn rewire(&mut self) {
        let Network { losses, lags, rates, .. } = &self.network;
        let to = |link: Link| Some(self.target(link.1));
        let cuts = self.links().filter(|&link| self.is_cut(link));
        let cuts = cuts.map(|link| {
            (link, Action::Partition { from: to(link), one_way: true, clients: false })
        });
        let losses = losses.iter().map(|&(link, kind, per_million)| {
            (
                link,
                Action::Loss(Pick {
                    to: to(link),
                    kind: kind.map(Into::into),
                    per_million,
                    ..Pick::ALL
                }),
            )
        });
        let lags = lags.iter().map(|&(link, by)| {
            (link, Action::Reorder { pick: Pick { to: to(link), ..Pick::ALL }, by, at_least: by })
        });
        let rates = rates.iter().map(|(&link, &bytes_per_second)| {
            let (whole_machine, queue_bytes) = Default::default();
            (
                link,
                Action::Throttle(Throttle {
                    bytes_per_second,
                    to: to(link),
                    whole_machine,
                    queue_bytes,
                }),
            )
        });
        let wanted = cuts.chain(losses).chain(lags).chain(rates);
        let wanted: Vec<_> = wanted.map(|(link, action)| (self.target(link.0), action)).collect();

        let mut old = std::mem::take(&mut self.network.in_force);
        for (target, action) in wanted {
            let fault = match old.iter().position(|it| (&it.0, &it.1) == (&target, &action)) {
                Some(place) => old.remove(place).2,
                None => self.story().inject(target.clone(), action.clone()),
            };
            self.network.in_force.push((target, action, fault));
        }
        old.into_iter().for_each(|(.., fault)| self.story().end(fault));
    }
}
