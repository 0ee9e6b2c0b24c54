//! Checks of replicas, which see damage long before a client does, and often before it heals.
//!
//! To check [`EQUAL_STATE`], list it in the system's properties, and implement
//! [`System::log_position`](crate::System::log_position) and
//! [`System::state_hash`](crate::System::state_hash). To check [`DURABLE_WRITES`], use
//! [`DurableWrites`], or [`RegisterClients::expecting_copies`](crate::registers::RegisterClients::expecting_copies).

use super::synced_files::{SoughtValue, SyncedFiles};
use crate::Inspector;
use reprise_host::NodeId;
use reprise_plan::Violation;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash};

/// For [`Spec::properties`](crate::Spec::properties).
pub const EQUAL_STATE: (&str, &str) =
    ("equal_state", "Nodes that have applied the log up to one position have the same state.");
/// For [`Spec::properties`](crate::Spec::properties).
pub const DURABLE_WRITES: (&str, &str) =
    ("durable_writes", "A confirmed write is synced on enough disks until another replaces it.");

/// A hash of a state's items, whatever their order.
pub fn hash_items(items: impl IntoIterator<Item = impl Hash>) -> u64 {
    let hash = |item| crate::luck::mix(rustc_hash::FxBuildHasher.hash_one(item), 0);
    items.into_iter().map(hash).fold(0, u64::wrapping_add)
}

/// Checks [`DURABLE_WRITES`] with no knowledge of any format, by looking for each value's bytes in
/// the synced part of the nodes' files. So values must be unique, and stored whole and uncompressed.
///
/// A disk that a fault has damaged counts as holding every value. The check ends if an operator's
/// step is allowed to lose writes.
pub struct DurableWrites {
    copies: usize,
    /// For each key, the writes of which any may be its latest.
    keys: BTreeMap<u32, Vec<Write>>,
    disks: Vec<SyncedFiles>,
}

struct Write {
    value: SoughtValue,
    /// The events in which it was sent, and in which a client first knew of its effect.
    sent: u64,
    confirmed: Option<u64>,
    /// The event in which it was found on most disks, though no client knew of it. A write that is
    /// sent after that comes after it.
    stored: Option<u64>,
}

impl DurableWrites {
    /// Expects each write on `copies` of this many nodes.
    pub fn new(nodes: u8, copies: u8) -> DurableWrites {
        let disks = (0..nodes).map(NodeId).map(SyncedFiles::of).collect();
        DurableWrites { copies: copies.into(), keys: BTreeMap::new(), disks }
    }

    /// A client has sent a write of these bytes.
    pub fn sent(&mut self, world: &dyn Inspector, key: u32, bytes: &[u8]) {
        let write = Write {
            value: SoughtValue::new(bytes),
            sent: world.event_number(),
            confirmed: None,
            stored: None,
        };
        self.keys.entry(key).or_default().push(write);
    }

    /// That write has had no effect, and never will.
    pub fn refused(&mut self, key: u32, bytes: &[u8]) {
        self.keys.entry(key).or_default().retain(|write| write.value.bytes() != bytes);
    }

    /// That write was acknowledged, or a client has read its value. Checks that it is on the disks.
    pub fn confirmed(
        &mut self,
        world: &dyn Inspector,
        key: u32,
        bytes: &[u8],
    ) -> Result<(), Violation> {
        let writes = self.keys.entry(key).or_default();
        let is_news = |it: &&mut Write| it.confirmed.is_none() && it.value.bytes() == bytes;
        let Some(write) = writes.iter_mut().find(is_news) else { return Ok(()) };
        write.confirmed = Some(world.event_number());
        let sent = write.sent;
        writes.retain(|other| other.confirmed.or(other.stored).is_none_or(|known| known >= sent));
        self.check_key(world, key, "confirmed too early")
    }

    /// Checks that every key's latest write is still on the disks. Call it at each boot and at the end.
    pub fn check(&mut self, world: &dyn Inspector) -> Result<(), Violation> {
        let keys = Vec::from_iter(self.keys.keys().copied());
        keys.into_iter().try_for_each(|key| self.check_key(world, key, "copies were lost"))
    }

    /// An unanswered write stays in a log for ever, and must not stand in for all that follow it.
    fn note_stored(&mut self, world: &dyn Inspector, key: u32) {
        let most = self.copies.max(self.disks.len() / 2 + 1);
        self.disks.iter_mut().for_each(|disk| disk.catch_up(world));
        let writes = self.keys.entry(key).or_default().iter_mut();
        for write in writes.filter(|it| it.confirmed.or(it.stored).is_none()) {
            let copies = self.disks.iter().filter(|disk| disk.holds(&mut write.value)).count();
            write.stored = (copies >= most).then(|| world.event_number());
        }
    }

    fn check_key(
        &mut self,
        world: &dyn Inspector,
        key: u32,
        symptom: &str,
    ) -> Result<(), Violation> {
        let writes = self.keys.get_mut(&key).expect("it has been written");
        let latest = writes.iter().filter_map(|it| Some((it.confirmed?, it.sent))).max();
        let Some((confirmed, sent)) = latest.filter(|_| world.allowed_losses().is_empty()) else {
            return Ok(());
        };
        let (mut copies, mut nodes, mut rests_on_doubt) = (0, Vec::new(), false);
        for (node, disk) in (0..).map(NodeId).zip(&mut self.disks) {
            if world.damage().iter().any(|damage| damage.node == node) {
                copies += 1;
            } else {
                disk.catch_up(world);
                let mut holds_one = |is_confirmed| {
                    let mut writes = writes.iter_mut().rev();
                    writes.any(|it| {
                        it.confirmed.is_some() == is_confirmed && disk.holds(&mut it.value)
                    })
                };
                if holds_one(true) {
                    copies += 1;
                } else if holds_one(false) {
                    (copies, rests_on_doubt) = (copies + 1, true);
                } else {
                    nodes.push(node);
                }
            }
            if copies >= self.copies {
                if rests_on_doubt {
                    self.note_stored(world, key);
                }
                return Ok(());
            }
        }
        let summary = format!(
            "The write to k{key} that event {confirmed} confirmed is synced on {copies} of the {} \
             disks that it needs.",
            self.copies
        );
        let (events, at) = (vec![sent, confirmed, world.event_number()], Some(world.now()));
        Err(Violation { nodes, events, at, ..Violation::new(DURABLE_WRITES.0, symptom, summary) })
    }
}
