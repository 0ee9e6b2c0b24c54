//! Notices when a node gains a role or sends a message, for the faults and the load that wait for that.

use super::targets::mentions_role;
use super::{Due, NodeSet, World};
use crate::digest::hash_bytes;
use reprise_host::NodeId;
use reprise_plan::{Action, Fault, Happening, Plan, is_stream_kind};

pub(crate) struct RoleWatch {
    /// Asking for roles after every handler costs time, so it is done only if the plan needs it.
    pub is_needed: bool,
    /// Whether a fault names a kind of message on a stream, so that those must be told apart.
    pub names_stream_kinds: bool,
    /// A bit for each role that each node had after its last handler.
    held: [u32; reprise_host::MACHINES_MAX as usize],
    /// The faults that wait, in order of time.
    waiting: Vec<(usize, Cue)>,
}

/// What a fault waits for: a role's bit, a kind of message, or a happening.
#[derive(Clone, Copy, PartialEq)]
enum Cue {
    Role(u32),
    Sent(u16),
    Incoming(u16),
    After(Happening),
    /// A kind on a stream, by the hash of its name.
    SentOnStream(u64),
    IncomingOnStream(u64),
}

impl RoleWatch {
    pub fn new(plan: &Plan) -> RoleWatch {
        let follows_roles = |it: &Fault| {
            matches!(it.action, Action::Echo { .. }) || it.on.iter().any(|on| on.role.is_some())
        };
        let is_needed =
            plan.faults.iter().any(follows_roles) || plan.workload.read_after_write.is_some();
        let names_stream_kinds = plan.faults.iter().flat_map(Fault::stream_kinds).next().is_some();
        RoleWatch {
            is_needed,
            names_stream_kinds,
            held: [0; reprise_host::MACHINES_MAX as usize],
            waiting: Vec::new(),
        }
    }
}

impl World<'_> {
    pub(super) fn await_cue(&mut self, fault: usize) {
        let (Some(on), spec) = (&self.faults[fault].fault.on, &self.hooks.spec) else { return };
        let place = |names: &[&str], name: &Option<String>| {
            names.iter().position(|&known| Some(known) == name.as_deref()).map(|it| it as u16)
        };
        let role = place(spec.roles, &on.role).and_then(|bit| 1u32.checked_shl(bit.into()));
        let on_stream = |kind: &Option<String>| {
            kind.as_ref()
                .filter(|kind| is_stream_kind(kind))
                .map(|kind| hash_bytes(kind.as_bytes()))
        };
        let cue = (role.map(Cue::Role))
            .or(place(spec.message_kinds, &on.sent).map(Cue::Sent))
            .or(place(spec.message_kinds, &on.incoming).map(Cue::Incoming))
            .or(on_stream(&on.sent).map(Cue::SentOnStream))
            .or(on_stream(&on.incoming).map(Cue::IncomingOnStream))
            .or(on.after.map(Cue::After));
        self.roles.waiting.extend(cue.map(|cue| (fault, cue)));
    }

    /// Takes a node's roles after one of its handlers, or after its boot.
    pub fn note_roles(&mut self, node: NodeId, held: u32, has_restarted: bool) {
        let gained = held & !std::mem::replace(&mut self.roles.held[node.index()], held);
        if gained != 0 {
            self.set_off(
                node,
                self.now,
                |cue| matches!(cue, Cue::Role(role) if role & gained != 0),
            );
        }
        if gained != 0 || has_restarted {
            self.echoes.era += 1;
            self.direct_after_change(node);
        }
    }

    /// Takes a message that is about to meet the faults on its link.
    #[inline]
    pub(super) fn note_message(&mut self, from: NodeId, to: NodeId, kind: u16) {
        if !self.roles.waiting.is_empty() && from.max(to).0 < self.node_count {
            self.set_off(from, self.now, |cue| cue == Cue::Sent(kind));
            self.set_off(to, self.now, |cue| cue == Cue::Incoming(kind));
        }
    }

    /// The same for bytes that a node sends on a stream at `at`. Faults on links meet them as they arrive.
    pub(super) fn note_stream_message(&mut self, from: NodeId, to: NodeId, kind: &str, at: u64) {
        if !self.roles.waiting.is_empty() && from.max(to).0 < self.node_count {
            let kind = hash_bytes(kind.as_bytes());
            self.set_off(from, at, |cue| cue == Cue::SentOnStream(kind));
            self.set_off(to, at, |cue| cue == Cue::IncomingOnStream(kind));
        }
    }

    /// `at` is the node's own time, which is later than the world's if its handler has waited.
    #[inline]
    pub(super) fn note_happening(&mut self, node: NodeId, happening: Happening, at: u64) {
        if !self.roles.waiting.is_empty() && node.0 < self.node_count {
            self.set_off(node, at, |cue| cue == Cue::After(happening));
        }
    }

    fn set_off(&mut self, node: NodeId, came_at: u64, has_come: impl Fn(Cue) -> bool) {
        let (faults, waiting) = (&self.plan.faults, &mut self.roles.waiting);
        let Some(&(first, _)) = waiting.iter().find(|(_, cue)| has_come(*cue)) else { return };
        let is_due = |&mut (fault, cue): &mut (usize, Cue)| {
            has_come(cue) && faults[fault].at == faults[first].at
        };
        for (index, cue) in Vec::from_iter(waiting.extract_if(.., is_due)) {
            let fault = &faults[index];
            let at = came_at + fault.on.as_ref().map_or(0, |on| on.delay.as_micros());
            if at >= self.calm_at {
                continue;
            }
            self.faults[index].prober = Some(node);
            // The sender may be in the middle of a handler, so any other fault waits for its end.
            let is_on_links = fault.action.pick().is_some()
                || matches!(fault.action, Action::Partition { clients: false, .. });
            let catches_message = matches!(cue, Cue::Incoming(_)) && at == self.now;
            if catches_message && is_on_links && !mentions_role(fault) {
                self.strike(index, &|_| NodeSet::default());
            } else {
                self.schedule(at, Due::Fire { fault: index });
            }
        }
    }
}
