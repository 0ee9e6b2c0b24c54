//! When a process is replaced for the memory that it holds.
//!
//! One big run or a slow leak should not hold memory for the rest of a campaign. But a system whose
//! every run is big would pay for a new process each time, so it is growth that is bounded.

/// No process is replaced while it is smaller than this.
const SMALL_BYTES: u64 = 120 << 20;
const GROWTH_FACTOR_MAX: u64 = 2;

/// For each version of control groups: the limit of a container's memory, and how much it uses.
const CONTAINER_FILES: [[&str; 2]; 2] = [
    ["/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory.current"],
    ["/sys/fs/cgroup/memory/memory.limit_in_bytes", "/sys/fs/cgroup/memory/memory.usage_in_bytes"],
];

#[derive(Debug, Default)]
pub(super) struct Growth {
    /// What the latest new process held after one run.
    usual_bytes: u64,
}

/// Whether a third of the machine's memory is available, and a third of any container's.
pub(super) fn has_memory_to_spare() -> bool {
    let number = |path, label| {
        let text = std::fs::read_to_string(path).ok()?;
        text.split_once(label)?.1.split_whitespace().next()?.parse::<u64>().ok()
    };
    let is_full = |[limit, used]: [_; 2]| Some(number(used, "")? > number(limit, "")? / 3 * 2);
    let [total, available] = ["MemTotal:", "MemAvailable:"].map(|it| number("/proc/meminfo", it));
    available > total.map(|it| it / 3) && !CONTAINER_FILES.map(is_full).contains(&Some(true))
}

impl Growth {
    /// Called after each run, with the most that its process has held.
    pub fn is_too_large(&mut self, bytes: u64, was_new: bool, has_room: impl Fn() -> bool) -> bool {
        if was_new && bytes > 0 {
            self.usual_bytes = bytes;
        }
        bytes > SMALL_BYTES && (bytes > self.usual_bytes * GROWTH_FACTOR_MAX || !has_room())
    }
}

#[test]
fn a_large_process_is_kept_unless_it_has_grown_or_memory_is_short() {
    let mut growth = Growth::default();
    let mut ends = |mebibytes: u64, was_new, has_room| {
        growth.is_too_large(mebibytes << 20, was_new, || has_room)
    };
    assert!(!ends(10, true, true) && !ends(100, false, false) && ends(130, false, true));
    assert!(!ends(300, true, true) && !ends(500, false, true) && ends(700, false, true));
    assert!(ends(300, true, false));
}
