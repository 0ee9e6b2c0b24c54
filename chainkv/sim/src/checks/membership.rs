//! Verifies that a node vouches for an epoch only as a process that its chain names, and only until
//! it has promised a later one; that it confirms only its latest promise; and that it gives up its
//! data as damaged only if damage was injected. A torn write, a failed sync or a full disk must not
//! cost an intact replica its disk.
//!
//! It does not check who is chosen for a chain.

use super::{Chains, MACHINES};
use crate::record::EventTime;
use chainkv_core::Epoch;
use reprise::plan::Violation;
use reprise::{Inspector, NodeId};

pub const PROPERTY: (&str, &str) = (
    "membership",
    "Only a chain's members answer for it, and no intact replica gives up its disk.",
);

#[derive(Default)]
pub struct Membership {
    /// The latest promise that each machine's process has sent.
    promises: [Option<(Epoch, EventTime)>; MACHINES],
}

impl Membership {
    pub fn sealed(&mut self, world: &dyn Inspector, node: NodeId, promised: Epoch) {
        self.promises[node.index()] = Some((promised, EventTime::of(world)));
    }

    pub fn replace(&mut self, node: NodeId, old: NodeId) {
        self.promises.swap(node.index(), old.index());
    }

    pub fn down(&mut self, node: NodeId) {
        self.promises[node.index()] = None;
    }

    /// A node confirmed that it is the process which promised `epoch`, and has promised no other.
    pub fn confirmed(&self, node: NodeId, epoch: Epoch) -> Result<(), Violation> {
        let promise = self.promises[node.index()];
        if promise.is_some_and(|(promised, _)| promised == epoch) {
            return Ok(());
        }
        let last = promise.map_or("nothing".into(), |(promised, _)| format!("{promised:?}"));
        let summary = format!("{node} confirmed {epoch:?}, but this process last promised {last}");
        let broken = violation(node, "confirmed another promise than its own", summary);
        Err(Violation { events: promise.iter().map(|(_, sent)| sent.event).collect(), ..broken })
    }

    /// A node answered a renewal request, saying that it is still in `epoch`.
    pub fn vouched(&self, chains: &Chains, node: NodeId, epoch: Epoch) -> Result<(), Violation> {
        let members = chains.of_epoch(epoch).map_or(&[][..], |chain| &chain.members);
        if !members.iter().any(|&member| chains.runs_on(member, node)) {
            let summary = format!(
                "{node} answered a renewal request of {epoch:?}, whose members are {members:?}"
            );
            return Err(violation(node, "answered as a non-member", summary));
        }
        match self.promises[node.index()] {
            Some((promised, sent)) if promised > epoch => {
                let summary = format!(
                    "{node} answered a renewal request of {epoch:?}, although it promised {promised:?} at {}",
                    sent.at
                );
                let broken = violation(node, "answered for a sealed epoch", summary);
                Err(Violation { events: vec![sent.event], ..broken })
            }
            _ => Ok(()),
        }
    }
}

pub fn check_damage_is_real(chains: &Chains, node: NodeId) -> Result<(), Violation> {
    if chains.may_be_corrupt(node) {
        return Ok(());
    }
    let summary = format!("{node} found its disk damaged, but no synced byte of it was corrupted");
    Err(violation(node, "intact disk declared damaged", summary))
}

/// Others may have damage in other places, so a running node keeps its data while a chain needs it.
pub fn check_can_be_spared(chains: &Chains, node: NodeId) -> Result<(), Violation> {
    if chains.non_members().any(|it| it == node) {
        return Ok(());
    }
    let summary = format!("{node} gave up its damaged data while it ran; {}", chains.describe());
    Err(violation(node, "a member gives up its data", summary))
}

pub fn check_is_outdated(chains: &Chains, node: NodeId) -> Result<(), Violation> {
    if chains.intact().all(|intact| intact != node) {
        return Ok(());
    }
    let summary = format!("{node} deleted its data as outdated; {}", chains.describe());
    Err(violation(node, "intact disk deleted", summary))
}

fn violation(node: NodeId, symptom: &str, summary: String) -> Violation {
    Violation { nodes: vec![node], ..Violation::new(PROPERTY.0, symptom, summary) }
}
