//! In which [places](crate::Config::place) each node has served. A quorum of five needs three disks that
//! answer for their nodes, since the other two nodes cannot hold a chain or a quorum by themselves.
//!
//! A disk is *replaced* if a CONFIRM named another place for its node after the last START that it logged
//! as a member. Three of the other four nodes synced that name before the chain started. Three used
//! disks, the replaced one included, include two of those four. So one of them knows; if it was emptied
//! since, it learned through the CONFIRM that made it used again.
//!
//! A disk has *moved* if it logged that START in another place. It may be a copy, so its lock does not
//! show that the node's former process has ended.

use crate::Epoch;
use crate::codec::layout;
use crate::processes::Named;

/// What a log keeps about its own place and the others'.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Roster {
    /// The epoch of the last START that it logged as a member, and where it was then.
    pub(crate) joined: Option<(Epoch, u64)>,
    pub(crate) places: Named,
}

layout!(struct Roster { joined, places });
