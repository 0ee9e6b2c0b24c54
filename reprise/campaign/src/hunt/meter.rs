//! What the kernel says that a hunt has cost.

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use std::time::{Duration, Instant};

/// Measures the real time, and the CPU time that runs do not report themselves.
pub(super) struct CpuMeter {
    read_at: Instant,
    own: Duration,
    all_at_start: Duration,
}

impl CpuMeter {
    pub fn start() -> CpuMeter {
        CpuMeter { read_at: Instant::now(), own: cpu(UsageWho::RUSAGE_SELF), all_at_start: all() }
    }

    /// The real time since this was last asked.
    pub fn elapsed(&mut self) -> Duration {
        let before = std::mem::replace(&mut self.read_at, Instant::now());
        self.read_at - before
    }

    /// This process's own CPU time since this was last asked.
    pub fn own_cpu(&mut self) -> Duration {
        let before = std::mem::replace(&mut self.own, cpu(UsageWho::RUSAGE_SELF));
        self.own.saturating_sub(before)
    }

    /// All CPU time since the start. A child's counts only once it has ended.
    pub fn all_cpu(&self) -> Duration {
        all().saturating_sub(self.all_at_start)
    }
}

fn all() -> Duration {
    cpu(UsageWho::RUSAGE_SELF) + cpu(UsageWho::RUSAGE_CHILDREN)
}

fn cpu(whose: UsageWho) -> Duration {
    let usage = getrusage(whose).expect("a process may ask about itself");
    let micros = (usage.user_time() + usage.system_time()).num_microseconds();
    Duration::from_micros(micros.unsigned_abs())
}
