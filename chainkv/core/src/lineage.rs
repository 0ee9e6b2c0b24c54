//! Names for histories. Forced recovery goes on from a log that may not be the latest, so from then
//! on two logs can have the same positions and different contents. Each is of another *lineage*,
//! and epochs, positions and votes mean something only within one.

use crate::codec::layout;
use crate::{Epoch, Position};
use core::fmt;

/// How many ancestors a lineage names. It always names the nearest half of them, and the rest give way to
/// any earlier one that a peer turns out to be in.
const ANCESTORS: usize = 8;

/// Identifies a lineage. It is random, because two recoveries may know nothing of each other.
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

    /// The lineage that a chain of this `epoch` begins after `fork`.
    pub(crate) fn child(&self, random: u64, epoch: Epoch, fork: Position) -> Lineage {
        let mut ancestors = self.ancestors.map(|it| Ancestor { kept: it.kept.min(fork), ..it });
        ancestors.rotate_right(1);
        ancestors[0] = Ancestor { id: self.id, kept: fork };
        let id = LineageId(random.max(Lineage::UNRECORDED.id.0 + 1));
        Lineage { id, epoch, fork, ancestors }
    }

    /// The same lineage, which now names this distant ancestor too.
    pub(crate) fn naming(mut self, ancestor: Ancestor) -> Lineage {
        let distant = &mut self.ancestors[ANCESTORS / 2..];
        distant.rotate_right(1);
        distant[0] = ancestor;
        self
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

    /// Whether a log that ends here has a START of this lineage, and not only what its recovery picked.
    pub(crate) fn has_begun_by(&self, last: Position) -> bool {
        last.epoch >= self.epoch
    }

    /// The position up to which this lineage has the history of `ancestor`, if it descends from it.
    pub fn kept_of(&self, ancestor: &Lineage) -> Option<Position> {
        self.ancestors.iter().find(|it| it.id == ancestor.id).map(|it| it.kept)
    }
}
