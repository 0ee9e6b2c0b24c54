//! What happens when a system, or a library that it uses, calls the operating system for the time
//! or for randomness instead of using its `Host`.

use reprise_host::{Span, WallTime};

/// A system's choice, made in [`System::OS_CALLS`](crate::System::OS_CALLS).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OsCalls {
    /// Any such call stops the run, and is reported as nondeterminism.
    Forbidden,
    /// Entropy comes from the run's seed, and `Instant` and `SystemTime` read the node's simulated
    /// clocks, so `HashMap` and `rand` can be used. Threads, files and all else are still
    /// forbidden.
    ///
    /// Such a system must be run through `reprise` or `reprise::test`.
    Simulated,
}

/// Answers clock and entropy calls in place of the operating system, for [`OsCalls::Simulated`].
///
/// These calls come while a handler has borrowed the simulated world, so the simulator supplies the
/// values before each handler runs.
pub trait OsShim {
    /// Starts to answer, with nothing left over from an earlier run.
    fn begin_run(&self);

    /// Seeds the entropy for the next handler, and resets libraries' own generators.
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
