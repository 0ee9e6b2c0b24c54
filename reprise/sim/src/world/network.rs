//! Messages between nodes: datagrams, in order unless a fault or a setting says otherwise.

use super::{Due, Input, NodeSet, World};
use crate::Rng;
use crate::digest::hash_bytes;
use crate::luck::{Draws, Purpose};
use reprise_host::{NodeId, Party};
use reprise_plan::{Action, Span};

/// One direction between two nodes.
#[derive(Clone, Default)]
pub(super) struct Link {
    draws: Draws,
    last_arrival: u64,
    pub backlog: super::bandwidth::Backlog,
    /// The faults in force on it.
    faults: Vec<usize>,
    /// How often it has broken, and the fault that last broke it.
    breaks: u32,
    broken_by: usize,
}

impl Link {
    pub fn relieve(&mut self, fault: usize) {
        self.faults.retain(|&other| other != fault);
    }
}

/// A message on its way out.
#[derive(Clone, Copy)]
pub(crate) struct OutgoingMessage<'b> {
    pub from: NodeId,
    pub to: NodeId,
    pub kind: u16,
    pub is_expedited: bool,
    pub cause: u64,
    pub digest: u64,
    pub bytes: &'b [u8],
}

impl World<'_> {
    #[inline]
    pub(super) fn link(&mut self, from: NodeId, to: NodeId) -> &mut Link {
        &mut self.links[from.index() * self.machines.len() + to.index()]
    }

    pub(super) fn faults_on_link(&self, from: NodeId, to: NodeId) -> &[usize] {
        &self.links[from.index() * self.machines.len() + to.index()].faults
    }

    pub fn link_is_faulty(&mut self, from: NodeId, to: NodeId) -> bool {
        !self.link(from, to).faults.is_empty()
    }

    /// Puts a fault on the links that it concerns, and returns whether it is a network fault.
    pub(super) fn apply_to_links(&mut self, index: usize, far_side: NodeSet) -> bool {
        let (action, nodes) = (&self.faults[index].fault.action, self.faults[index].nodes);
        let (far_side, both_ways) = match action {
            Action::Partition { from: None, one_way, .. } => {
                // With everyone as the target, each is cut off from all the others.
                let rest = far_side.without(nodes);
                (
                    if self.nodes_among(rest) == NodeSet::default() { far_side } else { rest },
                    !one_way,
                )
            }
            Action::Partition { one_way, .. } => (far_side, !one_way),
            Action::Swizzle => (far_side, true),
            Action::Throttle(throttle) => (far_side, throttle.whole_machine),
            Action::Spare { stale_peers: Some(_), .. } | Action::Echo { .. } => {
                self.faults[index].far_side = far_side;
                return false;
            }
            _ if action.pick().is_some() => (far_side, false),
            _ => return false,
        };
        self.faults[index].far_side = far_side;
        let joins = |from, to| nodes.contains(from) && far_side.contains(to);
        for from in self.servers().iter() {
            for to in
                self.servers().iter().filter(|&to| joins(from, to) || both_ways && joins(to, from))
            {
                self.link(from, to).faults.push(index);
            }
        }
        true
    }

    pub(super) fn break_links(&mut self, fault: usize, node: NodeId) {
        for peer in self.servers().iter() {
            for (from, to) in [(node, peer), (peer, node)] {
                let link = self.link(from, to);
                (link.breaks, link.broken_by) = (link.breaks + 1, fault);
            }
        }
    }

    /// The fault that broke a link while a message was on it, if one did.
    #[inline]
    pub fn lost_in_flight(&mut self, from: NodeId, to: NodeId, breaks: u32) -> Option<usize> {
        let link = self.link(from, to);
        (link.breaks != breaks).then_some(link.broken_by)
    }

    #[inline]
    pub fn transmit(&mut self, mut message: OutgoingMessage<'_>) {
        message.to = self.route(Party::Node(message.from), message.to);
        let OutgoingMessage { from, to, .. } = message;
        self.note_message(from, to, message.kind);
        let (now, latency, reorders) =
            (self.now, self.sim_settings.network, self.sim_settings.network_reorders);
        let key = self.key(Purpose::Link, u64::from(from.0) << 8 | u64::from(to.0));
        self.counts.messages += 1;
        let link = self.link(from, to);
        let bits = link.draws.next(key, now);
        let mut arrival = now + latency.draw(bits);
        if !reorders {
            arrival = arrival.max(link.last_arrival);
            link.last_arrival = arrival;
        }
        let is_sound = link.faults.is_empty();
        if !self.echoes.faults.is_empty() && now < self.calm_at {
            self.echo(message, bits);
        }
        if is_sound {
            self.post(arrival, message);
        } else {
            self.transmit_through_faults(arrival, bits, message);
        }
    }

    #[inline]
    pub(super) fn post(&mut self, at: u64, message: OutgoingMessage<'_>) {
        let OutgoingMessage { from, to, kind, cause, digest, bytes, .. } = message;
        let input = Input::Message { from, kind, breaks: self.link(from, to).breaks };
        self.queue.push_bytes(at, Due::Inbound(to, input), cause, digest, bytes);
    }

    fn transmit_through_faults(
        &mut self,
        mut arrival: u64,
        bits: u64,
        message: OutgoingMessage<'_>,
    ) {
        let OutgoingMessage { from, to, .. } = message;
        if self.plan.script.is_some() {
            *self.traffic.entry((to, message.kind)).or_default() += message.bytes.len() as u64;
        }
        let Some(earliest) = self.pass_throttles(message) else { return };
        arrival = arrival.max(earliest);
        let (mut damaged, mut copy_after) = (None, None);
        for place in 0..self.link(from, to).faults.len() {
            let index = self.link(from, to).faults[place];
            let state = &self.faults[index];
            let (fault, mut rng) = (state.fault, state.rng_for(bits));
            let picked = fault.action.pick().is_none_or(|pick| {
                state.message_kind.is_none_or(|kind| kind == message.kind)
                    && pick.covers_length(message.bytes.len())
                    && rng.per_million(pick.per_million.0)
            });
            let held_until = match fault.action {
                _ if !picked => continue,
                Action::Throttle(_) => continue,
                Action::Partition { .. } | Action::Loss(_) => {
                    return self.took_effect(index, || "lost".into());
                }
                Action::Duplicate(_) => {
                    // Drawn from a fixed range, so that a shorter window keeps most delays.
                    let delay = rng.log_uniform(1, 20_000_000) % (fault.lasts.as_micros() + 1);
                    copy_after = Some(delay.min(self.calm_at - self.now));
                    self.took_effect(index, || format!("repeated after {}", Span::micros(delay)));
                    continue;
                }
                Action::Corrupt(_) => {
                    damaged = Some(corrupt(message.bytes, &mut rng));
                    self.took_effect(index, || "corrupted".into());
                    continue;
                }
                Action::Reorder { by, at_least, .. } => (arrival
                    + rng.between(at_least.min(by).as_micros(), by.as_micros()))
                .min(self.calm_at),
                Action::Swizzle => {
                    self.swizzled_until(index, from).max(self.swizzled_until(index, to))
                }
                _ => state.until,
            };
            if held_until > arrival {
                arrival = held_until;
                self.took_effect(index, || format!("held until {}", Span::micros(arrival)));
            }
        }

        let message = damaged.as_deref().map_or(message, |bytes| OutgoingMessage {
            kind: self.hooks.kind_of(bytes),
            digest: hash_bytes(bytes),
            bytes,
            ..message
        });
        self.post(arrival, message);
        if let Some(delay) = copy_after {
            self.post(arrival + delay, message);
        }
    }

    /// Each target is clogged from some time in the first half of a swizzle until some time in the
    /// second. Returns that end, or zero if the node is not clogged now.
    pub(super) fn swizzled_until(&self, index: usize, node: NodeId) -> u64 {
        let (state, mut rng) = (&self.faults[index], self.fault_rng(index, node, 2));
        let half = (state.until - state.from) / 2;
        let clogged = state.from + rng.below(half)..state.until - rng.below(half);
        if state.nodes.contains(node) && clogged.contains(&self.now) { clogged.end } else { 0 }
    }
}

/// Usually flips one bit; sometimes cuts the message short or overwrites a run of it.
fn corrupt(original: &[u8], rng: &mut Rng) -> Vec<u8> {
    let mut bytes = original.to_vec();
    let at = rng.below(bytes.len() as u64) as usize;
    match rng.below(8) {
        _ if bytes.is_empty() => bytes.push(rng.next_u64() as u8),
        0 => bytes.truncate(at),
        1 => bytes[at..].iter_mut().take(16).for_each(|byte| *byte ^= rng.between(1, 255) as u8),
        _ => bytes[at] ^= 1 << rng.below(8),
    }
    bytes
}
