//! What an operator may choose.

use std::time::Duration;

/// How a farm behaves.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// How long a worker may be silent before its leases are issued again.
    pub lease_life: Duration,
    /// How long a build is kept after its last use, unless a finding needs it.
    pub keep_builds: Duration,
    /// The compressed bytes of lately used builds that one user may have.
    pub build_quota: u64,
    /// The time between canaries, if there are to be any.
    pub canary_every: Option<Duration>,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            // Long enough to give up on one silent coordinator and reach another, twice over.
            lease_life: Duration::from_secs(20),
            keep_builds: Duration::from_secs(7 * 24 * 3600),
            build_quota: 1 << 30,
            canary_every: Some(Duration::from_secs(600)),
        }
    }
}
