//! The cases in which the store may wait for a person, as "What is promised" in
//! `docs/chainkv/protocol.md` lists them. This is a part of `liveness`.
//!
//! The store says what it waits for. The simulated operator helps only if that is one of these
//! cases, so a store that waits in any other misses its deadline.

use super::Chains;
use super::lineages::Lineages;
use chainkv_core::{Lineage, NODES, Status, Wait};
use reprise::NodeId;

/// Each running process's latest heartbeat since faults stopped, for what its disk holds.
#[derive(Default)]
pub struct Waits([Option<Status>; NODES]);

impl Waits {
    pub fn heard(&mut self, node: NodeId, status: Option<Status>) {
        self.0[node.index()] = status;
    }

    fn nodes(&self) -> impl Iterator<Item = (NodeId, &Status)> {
        (0..).map(NodeId).zip(&self.0).filter_map(|(node, it)| Some((node, it.as_ref()?)))
    }

    pub fn has_two_lineages(&self) -> bool {
        self.nodes().zip(self.nodes().skip(1)).any(|(a, b)| a.1.lineage.id != b.1.lineage.id)
    }

    /// Whether this is a spare that no disk knows to have taken over, so that its old machine is absent.
    fn is_untried_spare(&self, node: NodeId, disk: &Status, chains: &Chains) -> bool {
        let started = self.nodes().map(|(_, it)| it.last_position.epoch).max();
        let named = chains.last_naming(node, disk.place);
        let took_over = named.filter(|_| named <= started && !chains.has_old_disk());
        (disk.joined.last().is_none() || disk.restored)
            && chains.was_named_elsewhere(node, (took_over.unwrap_or_default(), disk.place))
    }

    fn has_three_voters(&self, chains: &Chains) -> bool {
        let votes = |&(node, it): &(NodeId, &Status)| {
            it.voted_in.is_some_and(|epoch| !chains.was_named_elsewhere(node, (epoch, it.place)))
        };
        let lineages = || self.nodes().filter(votes).map(|(_, it)| it.lineage.id);
        lineages().any(|one| lineages().filter(|&it| it == one).count() > NODES / 2)
    }

    pub fn is_documented(&self, wait: Wait, chains: &Chains) -> bool {
        let disks: Vec<_> = self.0.iter().flatten().collect();
        // A `recover --keep` or a restore that did not finish must be run again.
        let is_marked = chains.losses.has_recover_run() && disks.iter().any(|it| it.restored);
        let is_uncounted = |&(node, disk): &(NodeId, &Status)| {
            let has_moved = disk.joined.last().is_some_and(|(_, place)| place != disk.place);
            is_replaced(node, disk, chains)
                || (has_moved && chains.may_be_blank(node))
                || ((disk.blank || disk.restored) && (is_marked || chains.may_be_blank(node)))
        };
        let lacks_disks = self.nodes().filter(is_uncounted).count() > NODES / 2;
        match wait {
            Wait::ReplacedProcess | Wait::BlankDisks if self.has_three_voters(chains) => false,
            Wait::ReplacedProcess => self.nodes().any(|(node, it)| {
                has_rival(node, it, chains) || self.is_untried_spare(node, it, chains)
            }),
            _ if disks.len() < NODES => false,
            Wait::BlankDisks => lacks_disks,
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

/// A spare is itself replaced if the old machine was named again, until it rejoins.
fn is_replaced(node: NodeId, disk: &Status, chains: &Chains) -> bool {
    disk.joined.last().is_some_and(|it| chains.was_named_elsewhere(node, it))
}

/// A disk that has moved is not its own replacement.
fn has_rival(node: NodeId, disk: &Status, chains: &Chains) -> bool {
    let is_elsewhere = |(epoch, _)| chains.was_named_elsewhere(node, (epoch, disk.place));
    is_replaced(node, disk, chains) && disk.joined.last().is_some_and(is_elsewhere)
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
