//! The kinds of fault: an [`Action`] without its parameters.
//!
//! To add a kind:
//!
//! 1. Add a variant to [`Action`] and a line to the list below. The compiler then points at each
//!    `match` that draws, validates, applies or describes a fault.
//! 2. Call `took_effect` wherever the fault changes something, or hunts list it as never reached.
//! 3. Give it a line under `[faults]` in the simulator's `profile/defaults.toml`. Every system
//!    inherits that rate, including executables. List the kind in `docs/reprise/reference.md`.
//! 4. Search for both names of the most similar kind, as in `git grep -E 'ReadSlow|read_slow'`.
//!    The compiler does not point at the code that weakens, mutates or clamps a fault, gives it
//!    load or blames it for an outage, nor at specialists, checks' excuses or systems' profiles.
//! 5. Hunt with `only_faults = ["NAME"]` in a profile, and read the kind's count under `--full`.
//!    Use `cargo reprise`, since an older driver refuses a build that has an unknown kind.

use crate::{Action, serde_as_text};
use std::cmp::Ordering;
use std::fmt;

macro_rules! fault_kinds {
    ($($variant:ident = $name:literal,)*) => {
        /// Which variant of [`Action`] a fault has.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
        pub enum FaultKind {
            $(
                #[doc = concat!("[`Action::", stringify!($variant), "`].")]
                $variant,
            )*
        }

        impl FaultKind {
            /// Every kind, in the order in which reports list them.
            pub const ALL: &[FaultKind] = &[$(FaultKind::$variant,)*];

            /// The name used in plans, profiles and reports. It also keys the fault's random
            /// draws, so changing it changes what seeds mean.
            pub fn name(self) -> &'static str {
                match self {
                    $(FaultKind::$variant => $name,)*
                }
            }
        }

        impl Action {
            /// The action's kind.
            pub fn kind(&self) -> FaultKind {
                match self {
                    $(Action::$variant { .. } => FaultKind::$variant,)*
                }
            }
        }
    };
}

fault_kinds! {
    Crash = "crash",
    PowerLoss = "power_loss",
    Pause = "pause",
    Suspend = "suspend",
    Freeze = "freeze",
    Upgrade = "upgrade",
    Downgrade = "downgrade",
    Reconfigure = "reconfigure",
    Spare = "spare",
    Terminate = "terminate",
    Preempt = "preempt",
    ThreadStall = "thread_stall",
    AccessStall = "access_stall",
    SiteStall = "site_stall",
    CpuSlow = "cpu_slow",
    FewDescriptors = "few_descriptors",
    Partition = "partition",
    Loss = "loss",
    Duplicate = "duplicate",
    Echo = "echo",
    Reorder = "reorder",
    Corrupt = "corrupt",
    Clog = "clog",
    Swizzle = "swizzle",
    BreakConnections = "break_connections",
    Throttle = "throttle",
    ThrottleClients = "throttle_clients",
    Lull = "lull",
    DiskStall = "disk_stall",
    DiskSlow = "disk_slow",
    ThrottleDisk = "throttle_disk",
    ReadSlow = "read_slow",
    JobStall = "job_stall",
    SyncFailure = "sync_failure",
    ReadError = "read_error",
    WriteError = "write_error",
    DiskFull = "disk_full",
    DiskNearlyFull = "disk_nearly_full",
    BitRot = "bit_rot",
    MisdirectedWrite = "misdirected_write",
    Wipe = "wipe",
    Rollback = "rollback",
    SaveDisk = "save_disk",
    LoadDisk = "load_disk",
    ClockOffset = "clock_offset",
    ClockDrift = "clock_drift",
    ClockBreak = "clock_break",
    Operator = "operator",
    Buggify = "buggify",
}

impl FaultKind {
    /// Whether it fails one disk call, which a [`CrashPoint`](crate::CrashPoint) may name.
    pub fn is_io_error(self) -> bool {
        matches!(self, FaultKind::SyncFailure | FaultKind::ReadError | FaultKind::WriteError)
    }
}

/// Kinds sort by name, so reordering the list above does not change what a seed means.
impl Ord for FaultKind {
    fn cmp(&self, other: &FaultKind) -> Ordering {
        self.name().cmp(other.name())
    }
}

impl PartialOrd for FaultKind {
    fn partial_cmp(&self, other: &FaultKind) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for FaultKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

/// Text that is not the name of a [`FaultKind`].
#[derive(Debug, thiserror::Error)]
#[error("`{0}` is unknown; use one of: {names}", names = all_names())]
pub struct UnknownFaultKind(String);

fn all_names() -> String {
    FaultKind::ALL.iter().map(|kind| kind.name()).collect::<Vec<_>>().join(", ")
}

impl std::str::FromStr for FaultKind {
    type Err = UnknownFaultKind;

    fn from_str(name: &str) -> Result<FaultKind, UnknownFaultKind> {
        let kind = FaultKind::ALL.iter().find(|kind| kind.name() == name);
        kind.copied().ok_or_else(|| UnknownFaultKind(name.into()))
    }
}

serde_as_text!(FaultKind);
