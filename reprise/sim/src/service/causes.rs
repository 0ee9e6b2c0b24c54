//! What a symptom says of the fault. Systems mostly have a rule of their own for each of these, so a
//! bug in one rule gets a symptom of its own.

use super::phases::Episode;
use reprise_plan::{Action, Chance, FaultKind};

/// A process that is paused more often than this is neither up nor down.
const PAUSES_MAX: usize = 4;

/// The subtlest come first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cause {
    NarrowLink,
    SlowProcessor,
    RepeatedPauses,
    /// Like messages fare differently, so the link seems sound now and then.
    ErraticLink,
    ErraticNode,
    /// All messages of some kind or length are lost.
    BlockedLink,
    BlockedInput,
    BlockedOutput,
    SlowLink,
    ThrottledDisk,
    SlowReads,
    SlowDisk,
    StalledDisk,
    Failure,
}

impl Cause {
    pub fn of(action: &Action, episode: &Episode) -> Cause {
        use FaultKind::*;
        let is_one_link = episode.is_ambiguous();
        let is_inbound = episode.faulty().iter().any(|node| episode.receivers.contains(node));
        let is_erratic = action.pick().is_some_and(|pick| pick.per_million != Chance::CERTAIN)
            || matches!(action, Action::Reorder { by, at_least, .. } if at_least < by);
        match action.kind() {
            Throttle => Cause::NarrowLink,
            CpuSlow => Cause::SlowProcessor,
            Pause if episode.faults.len() > PAUSES_MAX => Cause::RepeatedPauses,
            _ if is_erratic && is_one_link => Cause::ErraticLink,
            _ if is_erratic => Cause::ErraticNode,
            Loss | Corrupt | Clog if is_one_link => Cause::BlockedLink,
            Loss | Corrupt | Clog if is_inbound => Cause::BlockedInput,
            Loss | Corrupt | Clog => Cause::BlockedOutput,
            Reorder | Swizzle => Cause::SlowLink,
            ThrottleDisk => Cause::ThrottledDisk,
            ReadSlow => Cause::SlowReads,
            DiskSlow => Cause::SlowDisk,
            DiskStall | JobStall => Cause::StalledDisk,
            _ => Cause::Failure,
        }
    }

    pub fn words(self) -> &'static str {
        match self {
            Cause::NarrowLink => "a narrow link",
            Cause::SlowProcessor => "a slow processor",
            Cause::RepeatedPauses => "repeated pauses",
            Cause::ErraticLink => "one erratic link",
            Cause::ErraticNode => "a node's erratic links",
            Cause::BlockedLink => "blocked messages on one link",
            Cause::BlockedInput => "blocked messages to a node",
            Cause::BlockedOutput => "blocked messages from a node",
            Cause::SlowLink => "a slow link",
            Cause::ThrottledDisk => "a throttled disk",
            Cause::SlowReads => "slow reads",
            Cause::SlowDisk => "a slow disk",
            Cause::StalledDisk => "a stalled disk",
            Cause::Failure => "a failure",
        }
    }
}
