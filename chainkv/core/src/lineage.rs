//! Names for histories. Forced recovery goes on from a log that may not be the latest, so from then
//! on two logs can have the same positions and different contents. Each is of another *lineage*,
//! and epochs, positions and votes mean something only within one.

use crate::codec::layout;
use crate::{Epoch, Position};
use core::fmt;

/// A disk that has missed more forced recoveries than this is taken for an unrelated one.
const ANCESTORS: usize = 8;
/// In an ID, this stands for any greater number of open entries too.
const OPEN_MAX: u64 = 0xffff;

/// Identifies a lineage. It is random, because two recoveries may know nothing of each other. Its last
/// two bytes count the *open* entries of the log that it went on from: those from the first START on
/// that was not known to have committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LineageId(pub u64);

layout!(struct LineageId { 0 });

impl LineageId {
    /// In an order to keep a lineage, this stands for the node's backup or blank copy. No data has this ID.
    pub const OF_BACKUP: LineageId = LineageId(0);
}

impl fmt::Display for LineageId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// A history, and where it came from. The default is that of a new disk, and no chain serves in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lineage {
    /// Its name.
    pub id: LineageId,
    /// The epoch of the chain that began it.
    pub epoch: Epoch,
    /// The end of its parent's log, which that chain went on from.
    pub fork: Position,
    /// Its parent first.
    pub ancestors: [Ancestor; ANCESTORS],
}

layout!(struct Lineage { id, epoch, fork, ancestors });

/// A lineage that another descends from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ancestor {
    /// Its name.
    pub id: LineageId,
    /// How much of its history every recovery since has kept.
    pub kept: Position,
}

layout!(struct Ancestor { id, kept });

impl Lineage {
    /// Disk format 1 had no lineages, so this stands for any number of histories. No node runs in it.
    pub const UNRECORDED: Lineage = {
        let epoch = Epoch { counter: 0, proposer: crate::BootId(0) };
        let fork = Position { epoch, index: 0 };
        let ancestors = [Ancestor { id: LineageId(0), kept: fork }; ANCESTORS];
        Lineage { id: LineageId(1), epoch, fork, ancestors }
    };

    /// The lineage that a chain of this `epoch` begins after `fork`, which has so many `open` entries.
    pub(crate) fn child(&self, random: u64, epoch: Epoch, fork: Position, open: u64) -> Lineage {
        let mut ancestors = self.ancestors.map(|it| Ancestor { kept: it.kept.min(fork), ..it });
        ancestors.rotate_right(1);
        ancestors[0] = Ancestor { id: self.id, kept: fork };
        let id = LineageId(random.max(OPEN_MAX + 1) & !OPEN_MAX | open.min(OPEN_MAX));
        Lineage { id, epoch, fork, ancestors }
    }

    /// The ancestors that it names, parent first.
    pub(crate) fn ancestry(&self) -> impl Iterator<Item = LineageId> + Clone {
        self.ancestors.iter().map(|it| it.id).filter(|&id| id != LineageId::default())
    }

    pub(crate) fn is_child_of(&self, parent: &Lineage) -> bool {
        self.ancestors[0].id == parent.id
    }

    pub(crate) fn descends_from(&self, ancestor: &Lineage) -> bool {
        self.kept_of(ancestor).is_some()
    }

    /// Whether a log that ends at `last` may hold writes that a recovery lacked, though it ranks below
    /// what was kept. Only a START that never committed can outrank them.
    pub(crate) fn may_have_dropped(&self, last: Position) -> bool {
        let children = [self.id].into_iter().chain(self.ancestors.map(|it| it.id));
        children.zip(self.ancestors).any(|(child, Ancestor { kept, .. })| {
            let open = child.0 & OPEN_MAX;
            let is_beside_open = open == OPEN_MAX || (open > 0 && last.index + open > kept.index);
            last.epoch < kept.epoch && is_beside_open
        })
    }

    /// The position up to which this lineage has the history of `ancestor`, if it descends from it.
    pub fn kept_of(&self, ancestor: &Lineage) -> Option<Position> {
        self.ancestors.iter().find(|it| it.id == ancestor.id).map(|it| it.kept)
    }
}
