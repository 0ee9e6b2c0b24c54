//! What an operator does about nodes that an interrupted recovery has left in different lineages.
//!
//! The documents name the few cases in which a node stays out until its directory is emptied. The
//! operator empties just those. The store must mend every other split by itself, and must recover in
//! any case.

use crate::checks::Chains;
use chainkv_core::{Lineage, NODES, Status};
use reprise::{Disk, DiskError, NodeId, Span};
use std::cell::Cell;
use std::rc::Rc;

/// The operator acts on a split that has not changed for this long.
const PATIENCE: Span = Span::secs(3);
/// A node that was emptied may copy from one that has yet to be, and then needs another visit.
const VISITS_MAX: u32 = 3;

/// The nodes whose next process is to start on an empty directory.
#[derive(Clone, Default)]
pub struct ToEmpty(Rc<[Cell<bool>; NODES]>);

impl ToEmpty {
    pub fn contains(&self, node: NodeId) -> bool {
        self.0[node.index()].get()
    }

    pub fn before_boot(&self, node: NodeId, disk: &dyn Disk) -> Result<(), DiskError> {
        if self.0[node.index()].take() {
            disk.list()?.iter().try_for_each(|name| disk.remove(name))?;
            disk.sync()?;
        }
        Ok(())
    }
}

#[derive(Default)]
pub struct Splits {
    pub to_empty: ToEmpty,
    /// Each running process's latest heartbeat since faults stopped.
    statuses: [Option<Status>; NODES],
    /// The nodes that stay out, and since when.
    stranded: (Vec<NodeId>, Span),
    visits: u32,
}

impl Splits {
    pub fn heard(&mut self, node: NodeId, status: Option<Status>) {
        self.statuses[node.index()] = status;
    }

    /// Returns whether it has just decided to empty some directories.
    pub fn decide(&mut self, chains: &Chains, now: Span) -> bool {
        let is_busy = self.to_empty.0.iter().any(Cell::get) || self.visits == VISITS_MAX;
        let nodes: Vec<_> = self.statuses.iter().flatten().collect();
        let stranded =
            if is_busy || nodes.len() < NODES { Vec::new() } else { stranded(&nodes, chains) };
        if stranded != self.stranded.0 {
            self.stranded = (stranded, now);
        }
        let (stranded, since) = &self.stranded;
        let is_due = !stranded.is_empty() && now >= *since + PATIENCE;
        if is_due {
            self.visits += 1;
            stranded.iter().for_each(|node| self.to_empty.0[node.index()].set(true));
        }
        is_due
    }
}

/// The nodes that need not follow the lineage which the operator keeps. There are none if all five
/// must follow some lineage.
fn stranded(nodes: &[&Status], chains: &Chains) -> Vec<NodeId> {
    let staying_out = |kept: &Lineage| -> Vec<NodeId> {
        let is_out = |node: &NodeId| !must_follow(nodes[node.index()], kept, nodes);
        (0..NODES as u8).map(NodeId).filter(is_out).collect()
    };
    if nodes.iter().any(|node| !node.blank && staying_out(&node.lineage).is_empty()) {
        return Vec::new();
    }
    // An intact disk holds every acknowledged write, so the operator loses none.
    let intact = chains.intact().map(|node| nodes[node.index()]).filter(|node| !node.blank);
    intact.map(|node| staying_out(&node.lineage)).min_by_key(Vec::len).unwrap_or_default()
}

fn must_follow(node: &Status, lineage: &Lineage, nodes: &[&Status]) -> bool {
    let has_served = |it: &&&Status| {
        !it.blank && it.lineage.id == lineage.id && it.last_position.index > lineage.fork.index + 1
    };
    let holds_more = |it: &&&Status| {
        !it.blank && lineage.kept_of(&it.lineage).is_some_and(|kept| it.last_position > kept)
    };
    match lineage.kept_of(&node.lineage) {
        _ if node.lineage.id == lineage.id => true,
        // Data that a recovery dropped is given up only for two disks of the recovered history,
        // and only if at most two hold such data.
        Some(kept) => {
            let must_yield = nodes.iter().filter(has_served).count() >= 2
                && nodes.iter().filter(holds_more).count() <= 2;
            node.last_position <= kept || must_yield
        }
        // A used disk of another recovery stays out. So may a copy for one that did not finish.
        None => node.blank && !(node.has_data && node.lineage.kept_of(lineage).is_some()),
    }
}
