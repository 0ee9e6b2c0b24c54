//! What happens when code that was not written for the simulator reaches for the real world.

use reprise_host::{Span, WallTime};

/// A system's choice, made in [`System::OS_CALLS`](crate::System::OS_CALLS).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OsCalls {
    /// Every reach stops the run, and is reported as a leak.
    Forbidden,
    /// Entropy comes from the run's luck, and `Instant` and `SystemTime` read the node's simulated
    /// clocks. So `HashMap` and `rand` can be used. Threads, files and the rest are still trapped.
    ///
    /// Such a system runs only in a build that the driver has made.
    Simulated,
}

/// Takes the operating system's place for [`OsCalls::Simulated`]. A build provides it.
///
/// A reach comes while a handler has borrowed the world, so the answers are handed over beforehand.
pub trait OsShim {
    /// Starts to answer, with nothing left over from an earlier run.
    fn begin_run(&self);

    /// Gives the key of the next handler's entropy. No generator may go on from an earlier one.
    fn set_entropy(&self, key: u64);

    /// Gives what the clocks read from now on.
    fn set_clocks(&self, monotonic: Span, wall: WallTime);

    /// What has been drawn since this was last asked, apart from the keys of hash maps.
    fn take_entropy_used(&self) -> EntropyUsed;

    /// Stops answering.
    fn end_run(&self);
}

/// The entropy that a handler took.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EntropyUsed {
    /// How much.
    pub bytes: u64,
    /// A hash of it.
    pub digest: u64,
}
