//! How many cores a command uses, and how it is stopped.

use anyhow::Result;
use nix::sys::signal::{SigSet, Signal};
use reprise_driver::runner::Build;
use reprise_driver::triage::BuildOracle;
use signal_hook::consts::{SIGINT, SIGTERM, SIGTSTP};
use signal_hook::iterator::Signals;
use signal_hook::low_level::emulate_default_handler;
use std::num::NonZero;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

static INTERRUPTED: OnceLock<Arc<AtomicBool>> = OnceLock::new();

/// The `--jobs` option.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Jobs {
    /// The number of cores to use [default: all]
    #[arg(long, short, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=4096))]
    jobs: Option<u16>,
}

impl Jobs {
    /// So many cores.
    pub fn of(count: u16) -> Jobs {
        Jobs { jobs: Some(count) }
    }

    /// The number of cores.
    pub fn count(self) -> usize {
        let all_cores = || std::thread::available_parallelism().map_or(1, NonZero::get);
        self.jobs.map_or_else(all_cores, usize::from)
    }

    /// Runs plans of `build` on those cores.
    pub fn oracle(self, build: &Build) -> Result<BuildOracle> {
        Ok(BuildOracle::new(build, self.count())?)
    }
}

/// A flag that Ctrl-C sets from now on, instead of ending the process. A repeated signal does no
/// more than the first, since `timeout` and `cargo` send each twice.
pub fn interrupted() -> Result<Arc<AtomicBool>> {
    if let Some(flag) = INTERRUPTED.get() {
        return Ok(Arc::clone(flag));
    }
    let flag = interrupted_from_now()?;
    Ok(Arc::clone(INTERRUPTED.get_or_init(|| flag)))
}

/// Has signals still end this process, which belongs to a worker and has nothing to save.
pub fn leave_signals_alone() {
    INTERRUPTED.get_or_init(Arc::default);
}

/// A flag that only a later Ctrl-C sets.
pub fn interrupted_from_now() -> Result<Arc<AtomicBool>> {
    let flag = Arc::<AtomicBool>::default();
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, Arc::clone(&flag))?;
    }
    Ok(flag)
}

/// Has Ctrl-Z wait for a save to end, since a process that is paused in one holds up all others in
/// its state directory.
pub fn pause_only_between_saves() -> Result<()> {
    static IS_ARRANGED: AtomicBool = AtomicBool::new(false);
    if !IS_ARRANGED.swap(true, Ordering::Relaxed) {
        SigSet::from(Signal::SIGCONT).thread_block()?;
        let mut signals = Signals::new([SIGTSTP])?;
        std::thread::spawn(move || {
            for signal in signals.forever() {
                let pause = || (!was_continued()).then(|| emulate_default_handler(signal));
                reprise_campaign::between_saves(pause);
            }
        });
    }
    Ok(())
}

/// Whether SIGCONT has come since the last signal to stop. It is blocked, so it stays pending until
/// the kernel drops it for such a signal. Handlers could not tell, since they run in any order.
fn was_continued() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let pending = status.lines().find_map(|line| line.strip_prefix("ShdPnd:"));
    let pending = pending.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
    pending.is_some_and(|mask| mask >> (Signal::SIGCONT as i32 - 1) & 1 == 1)
}

/// Waits until such a flag is set.
pub fn wait_for(interrupted: &AtomicBool) {
    while !interrupted.load(Ordering::Relaxed) {
        std::thread::sleep(Duration::from_millis(50));
    }
}
