//! In which [places](crate::Config::place) each node has served. A quorum of five needs three disks that
//! answer for their nodes, since the other two nodes cannot hold a chain or a quorum by themselves.
//!
//! A disk is *replaced* if a CONFIRM named another place for its node after the last START that it logged
//! as a member. Three of the other four nodes synced that name before the chain started. Three used
//! disks, the replaced one included, include two of those four. So one of them knows; if it was emptied
//! since, it learned through the CONFIRM that made it used again.
//!
//! A disk has *moved* if it logged that START in another place. It may be a copy, so its lock does not
//! show that the node's former process has ended. Only five disks that move together count. They cannot all
//! log their first START at once, so each is still *arriving* until it knows that a START has committed.
//! By then three disks have logged one in their new places, and count without the others.

use crate::Epoch;
use crate::codec::layout;
use crate::processes::Named;

/// What a log keeps about its own place and the others'.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Roster {
    pub(crate) joined: Joined,
    pub(crate) places: Named,
}

layout!(struct Roster { joined, places });

/// The epoch of the last START that a disk logged as a member, and the place in which it did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Joined {
    /// It has logged none, or only in a format without places.
    #[default]
    Never,
    /// It has never moved, or a START has committed since it did.
    Settled { epoch: Epoch, place: u64 },
    /// It has come from another place, and knows of no START that has committed since.
    Arriving { epoch: Epoch, place: u64 },
}

layout!(enum Joined { 0: Never, 1: Settled { epoch, place }, 2: Arriving { epoch, place } });

impl Joined {
    /// That epoch and place.
    pub fn last(self) -> Option<(Epoch, u64)> {
        match self {
            Joined::Never => None,
            Joined::Settled { epoch, place } | Joined::Arriving { epoch, place } => {
                Some((epoch, place))
            }
        }
    }

    /// Whether a disk that is now in `place` has yet to finish a move.
    pub(crate) fn is_moving_to(self, place: u64) -> bool {
        matches!(self, Joined::Arriving { .. }) || self.last().is_some_and(|it| it.1 != place)
    }

    pub(crate) fn after_start(self, epoch: Epoch, place: u64) -> Joined {
        if self.is_moving_to(place) {
            Joined::Arriving { epoch, place }
        } else {
            Joined::Settled { epoch, place }
        }
    }
}
