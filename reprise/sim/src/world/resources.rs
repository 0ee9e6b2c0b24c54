//! A machine's shortage of processor time and of descriptors.

use super::{Due, Input, Power, QueuedEvent, World};
use crate::limits::{Limits, Pool};
use reprise_host::NodeId;

/// An event costs as much again for each so many bytes that it delivers.
const BYTES_PER_EVENT: u64 = 16 << 10;
/// The real host spends this many microseconds on clients in each turn of its loop.
const CLIENTS_SHARE: u64 = 10_000;

#[derive(Default)]
pub(crate) struct Processor {
    pub slowdowns: Limits,
    /// How many of the inputs that are held belong to the present turn.
    left_in_turn: usize,
}

impl World<'_> {
    /// Makes a slow processor's next event wait for the one that it has just handled.
    #[inline]
    pub fn charge_for_event(&mut self, node: NodeId, bytes: usize) {
        let machine = &self.machines[node.index()];
        let from = machine.local_time.max(self.now);
        if let Some((each, fault)) = machine.processor.slowdowns.delay(from)
            && machine.power == Power::Running
        {
            let cost = each + each.saturating_mul(bytes as u64) / BYTES_PER_EVENT;
            self.block(node, (from + cost).min(self.faults[fault].until));
            self.took_effect(fault, || "an event was slow".into());
            self.take_turns(node, each);
        }
    }

    /// A process that is behind works in turns, as the real host does: all that its peers, disk and
    /// timers have for it, and then a share for its clients. So clients cannot delay a heartbeat long.
    fn take_turns(&mut self, node: NodeId, each: u64) {
        let machine = self.machine(node);
        if machine.processor.left_in_turn == 0 {
            let is_client =
                |it: &QueuedEvent| matches!(it.due, Due::Inbound(_, Input::Upstream { .. }));
            let held = machine.held.make_contiguous();
            held.sort_by_key(is_client);
            let others = held.partition_point(|it| !is_client(it));
            let clients = CLIENTS_SHARE.div_ceil(each.max(1)) as usize;
            machine.processor.left_in_turn = held.len().min(others + clients);
        }
        machine.processor.left_in_turn = machine.processor.left_in_turn.saturating_sub(1);
    }

    /// Whether a process that has `open` descriptors of this pool may have another.
    pub(super) fn allows_descriptor(&mut self, node: NodeId, pool: Pool, open: usize) -> bool {
        let mut drive = self.machines[node.index()].mount.inspect();
        let refusal = drive.device_faults.limits.descriptors.refusal(pool, self.now, || open);
        drop(drive);
        refusal.inspect(|&it| self.took_effect(it, || "a descriptor was refused".into())).is_none()
    }
}
