//! The cases in which the store may wait for a person, as "What is promised" in
//! `docs/chainkv/protocol.md` lists them. This is a part of `liveness`.
//!
//! The store says what it waits for. The simulated operator helps only if that is one of these
//! cases, so a store that waits in any other misses its deadline.

use super::Chains;
use super::chains::Naming;
use super::lineages::Lineages;
use chainkv_core::{Lineage, Member, NODES, Origin, Roll, Seat, Status, Wait};
use reprise::NodeId;

/// Each running process's latest heartbeat since faults stopped, for what its disk and its seat hold.
#[derive(Default)]
pub struct Waits([Option<(Status, Option<Seat>)>; NODES]);

impl Waits {
    pub fn heard(&mut self, node: NodeId, heartbeat: Option<(Status, Option<Seat>)>) {
        self.0[node.index()] = heartbeat;
    }

    fn nodes(&self) -> impl Iterator<Item = (NodeId, &Status)> {
        (0..).map(NodeId).zip(&self.0).filter_map(|(node, it)| Some((node, &it.as_ref()?.0)))
    }

    pub fn has_two_lineages(&self) -> bool {
        self.nodes().zip(self.nodes().skip(1)).any(|(a, b)| a.1.lineage.id != b.1.lineage.id)
    }

    /// Whether a machine has last served in a history that the data of some node does not go on from.
    fn has_served_elsewhere(&self) -> bool {
        let is_foreign = |roll: &Roll| {
            let goes_on = |lineage: &Lineage| {
                lineage.id == roll.lineage
                    || lineage.ancestors.iter().any(|it| it.id == roll.lineage)
            };
            roll.origin != Origin::Recovery && self.nodes().any(|(_, it)| !goes_on(&it.lineage))
        };
        self.rolls().any(is_foreign)
    }

    /// Whether a machine that is gone was picked for a chain, no later chain is known to have served, and the
    /// seats that are here show that its own is missing.
    fn lacks_machine(&self, chains: &Chains) -> bool {
        let Some(lineage) = self.nodes().next().map(|(_, status)| status.lineage.id) else {
            return false;
        };
        let own_rolls = self.rolls().filter(|roll| roll.lineage == lineage);
        let origin = own_rolls.map(|roll| roll.origin).max().unwrap_or(Origin::Unproven);
        let is_open = |naming: &Naming| {
            if naming.lineage == lineage {
                return Origin::Commit(naming.epoch) >= origin;
            }
            // Another lineage matters only to a machine that took part in it, and an ancestor only
            // until this one has served.
            let is_ancestor = chains.losses.lineages.kept_of(lineage, naming.lineage).is_some();
            self.rolls().any(|roll| roll.lineage == naming.lineage)
                && !(is_ancestor && matches!(origin, Origin::Commit(_)))
        };
        // If no seat can show where its roll begins, any earlier member may be the one that is needed.
        let is_any_needed = origin == Origin::Unproven && self.seats().count() == NODES;
        chains.namings_of_replaced().any(|naming| {
            naming.is_member
                && is_open(naming)
                && (is_any_needed || self.is_on_a_roll(naming))
                && self.lacks_signature(naming.process)
        })
    }

    fn is_on_a_roll(&self, naming: &Naming) -> bool {
        let mut rolls = self.rolls().filter(|roll| roll.lineage == naming.lineage);
        rolls.any(|roll| roll.signatures.contains(&(naming.process, naming.epoch)))
    }

    /// Whether the process's node has shown a seat, in which that process has never signed.
    fn lacks_signature(&self, process: Member) -> bool {
        let Some((_, Some(seat))) = &self.0[process.node.index()] else { return false };
        seat.signed.iter().all(|&(boot, _)| boot != process.boot)
    }

    fn seats(&self) -> impl Iterator<Item = &Seat> {
        self.0.iter().flatten().flat_map(|(_, seat)| seat)
    }

    fn rolls(&self) -> impl Iterator<Item = &Roll> {
        self.seats().flat_map(|seat| &seat.rolls)
    }

    fn has_three_voters(&self, chains: &Chains) -> bool {
        let votes = |&(node, it): &(NodeId, &Status)| {
            let mut rivals =
                chains.namings_of_replaced().filter(|rival| rival.process.node == node);
            it.voted_in.is_some_and(|epoch| rivals.all(|rival| rival.epoch <= epoch))
        };
        let lineages = || self.nodes().filter(votes).map(|(_, it)| it.lineage.id);
        lineages().any(|one| lineages().filter(|&it| it == one).count() > NODES / 2)
    }

    pub fn is_documented(&self, wait: Wait, chains: &Chains) -> bool {
        let disks: Vec<_> = self.nodes().map(|(_, status)| status).collect();
        // A `recover --keep` or a restore that did not finish must be run again.
        let is_marked = chains.losses.has_recover_run() && disks.iter().any(|it| it.restored);
        let is_uncounted = |&(node, disk): &(NodeId, &Status)| {
            (disk.blank || disk.restored) && (is_marked || chains.may_be_blank(node))
        };
        let lacks_disks = self.nodes().filter(is_uncounted).count() > NODES / 2;
        match wait {
            Wait::ReplacedProcess | Wait::BlankDisks if self.has_three_voters(chains) => false,
            Wait::ReplacedProcess => self.lacks_machine(chains) || self.has_served_elsewhere(),
            _ if disks.len() < NODES => false,
            Wait::BlankDisks => {
                lacks_disks || (is_marked && disks.iter().any(|it| it.blank && it.restored))
            }
            Wait::Split => {
                // If they wait for an order anyway, it makes no difference what blank disks have copied.
                let mut used = disks.iter().filter(|it| !it.blank).map(|it| it.lineage.id);
                let is_among_copies = used.next().is_some_and(|first| used.all(|it| it == first));
                is_marked
                    || (lacks_disks && is_among_copies)
                    || (chains.may_be_split() && is_undecidable(&disks, &chains.losses.lineages))
            }
            // Every node runs and has room, and one disk is intact.
            Wait::AbsentNodes | Wait::FullDisk | Wait::OnlyCopies => false,
        }
    }
}

fn is_undecidable(disks: &[&Status], tree: &Lineages) -> bool {
    let kept_of = |lineage: &Lineage, ancestor: &Lineage| {
        lineage.kept_of(ancestor).or_else(|| tree.kept_of(lineage.id, ancestor.id))
    };
    let used = || disks.iter().filter(|it| !it.blank);
    let is_latest =
        |disk: &&&Status| used().all(|it| kept_of(&it.lineage, &disk.lineage).is_none());
    let Some(latest) = used().find(is_latest).map(|it| it.lineage) else { return false };
    let was_dropped =
        |it: &&Status| kept_of(&latest, &it.lineage).is_some_and(|kept| it.last_position > kept);
    let has_served = |it: &&&Status| {
        it.lineage.id == latest.id && it.last_position.index > latest.fork.index + 1
    };
    let (recovered, dropped) =
        (used().filter(has_served).count(), used().copied().filter(was_dropped).count());

    let are_unrelated = used().filter(is_latest).any(|it| it.lineage.id != latest.id);
    let are_both_sides = disks.iter().any(was_dropped) && (recovered < 2 || dropped > 2);
    let is_stray_copy =
        |it: &&Status| it.blank && it.has_data && kept_of(&it.lineage, &latest).is_some();
    are_unrelated || are_both_sides || disks.iter().any(is_stray_copy)
}
