//! What a fault does to a system, in terms coarse enough that one bug keeps to the same ones.

use reprise_plan::{Fault, FaultKind};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;

/// Kinds of fault that can often stand in for one another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum FaultFamily {
    Restart,
    Stall,
    Network,
    Buggify,
    PowerLoss,
    DiskError,
    Storage,
    LostDisk,
    Clock,
    Version,
    Operator,
}

impl FaultFamily {
    /// A kind's own family.
    pub fn of(kind: FaultKind) -> FaultFamily {
        FaultFamily::effects_of(kind)[0]
    }

    /// Its own family, and then those whose work it also does.
    fn effects_of(kind: FaultKind) -> &'static [FaultFamily] {
        use {FaultFamily as Family, FaultKind::*};
        match kind {
            Crash | Terminate => &[Family::Restart],
            PowerLoss => &[Family::PowerLoss, Family::Restart],
            Upgrade | Downgrade | Reconfigure => &[Family::Version, Family::Restart],
            Operator => &[Family::Operator, Family::Restart],
            // Most nodes exit when a call to their disk fails, and are started again.
            SyncFailure => &[Family::DiskError, Family::PowerLoss, Family::Restart],
            ReadError | WriteError | DiskFull | DiskNearlyFull | FewDescriptors => {
                &[Family::DiskError, Family::Restart]
            }
            Pause | Suspend | Freeze | Preempt | ThreadStall | DiskStall | DiskSlow | JobStall
            | AccessStall | SiteStall | CpuSlow | ThrottleDisk | ReadSlow => &[Family::Stall],
            Partition | Loss | Duplicate | Echo | Lull | Reorder | Corrupt | Clog | Swizzle
            | BreakConnections | Throttle | ThrottleClients => &[Family::Network],
            BitRot | MisdirectedWrite => &[Family::Storage],
            Wipe | Rollback | Spare | SaveDisk | LoadDisk => &[Family::LostDisk],
            ClockOffset | ClockDrift | ClockBreak => &[Family::Clock],
            Buggify => &[Family::Buggify],
        }
    }

    /// Whether a fault does the work of one of `families`.
    pub fn any_includes(families: &BTreeSet<FaultFamily>, fault: &Fault) -> bool {
        FaultFamily::effects_of(fault.action.kind()).iter().any(|it| families.contains(it))
    }

    /// Whether it only takes a node out of reach or shifts the schedule. A shrunk plan may have
    /// several such faults where a luckier one has fewer.
    pub fn is_plain(self) -> bool {
        use FaultFamily::*;
        matches!(self, Restart | Stall | Network | Buggify)
    }
}

impl fmt::Display for FaultFamily {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            FaultFamily::Restart => "restart",
            FaultFamily::Stall => "stall",
            FaultFamily::Network => "network fault",
            FaultFamily::Buggify => "buggify site",
            FaultFamily::PowerLoss => "power loss",
            FaultFamily::DiskError => "disk error",
            FaultFamily::Storage => "damaged disk",
            FaultFamily::LostDisk => "lost or replaced disk",
            FaultFamily::Clock => "clock fault",
            FaultFamily::Version => "change of version or settings",
            FaultFamily::Operator => "step of the runbook",
        })
    }
}
