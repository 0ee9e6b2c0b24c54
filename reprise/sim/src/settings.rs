//! The simulator's own settings.

use crate::Spec;
use crate::disk::DiskPromises;
use crate::luck::Latency;
use crate::world::DEFAULT_BUFFER_BYTES;
use reprise_plan::Setting;
use std::collections::BTreeMap;

/// Name, default, least and greatest.
const SETTINGS: [(&str, u64, u64, u64); 18] = [
    ("network_latency_us", 250, 1, 10_000_000),
    ("network_tail_us", 50_000, 0, 60_000_000),
    // Finds code that relies on the order of messages. Off so that a plan has it only if it says
    // so; `defaults.toml` gives it to 20% of seeds. Raise that for a network with many paths. The
    // gain was not measured. No journal entry covers it.
    ("network_reorders", 0, 0, 1),
    ("stream_split_percent", 2, 0, 100),
    ("sync_latency_us", 1_000, 1, 10_000_000),
    ("sync_tail_us", 100_000, 0, 60_000_000),
    // Finds handlers that wait for the disk. Off likewise, and on in 30% of seeds. Raise that if
    // data outgrows memory. The gain was not measured. See journal/sorted-runs.md.
    ("read_latency_us", 0, 0, 10_000_000),
    ("page_cache_bytes", 4 << 20, 1, 1 << 32),
    // Finds handlers that count on a write never waiting. Off likewise, and on in 50% of seeds.
    // Raise that for a disk with little cache. The gain was not measured. No journal entry covers
    // it.
    ("stalls_block_writes", 0, 0, 1),
    // Finds files that grow without bound. Off because no size suits every system. Set it to what
    // yours promises to fit in. The gain was not measured. See
    // journal/bugs/store-6-outdated-data-fills-the-disk.md.
    ("disk_bytes", 0, 0, 1 << 40),
    // Runs the code that watches a disk fill up. Off likewise, and on in 50% of seeds. Raise that if
    // the system acts on the answer. See journal/rates-and-resources.md.
    ("reports_free_space", 0, 0, 1),
    ("unsent_bytes_max", reprise_host::UNSENT_BYTES_MAX as u64, 1, 1 << 30),
    ("tear_bytes", 1, 1, 1 << 30),
    ("tears_leave_garbage", 1, 0, 1),
    // Drops findings that need a torn append. Off because it hides bugs on other file systems. Turn
    // it on only if yours guarantees it. The gain was not measured. No journal entry covers it.
    ("length_is_atomic", 0, 0, 1),
    ("job_latency_us", 10_000, 1, 10_000_000),
    ("skew_bound_ms", 500, 0, 3_600_000),
    ("timer_slack_percent", 25, 0, 100),
];

/// Whether a setting is one of the simulator's own delays.
pub(crate) fn is_delay(name: &str) -> bool {
    name.ends_with("_us") && SETTINGS.iter().any(|(own, ..)| *own == name)
}

/// The simulator's settings and then the system's. One that both name is shared, within the
/// system's limits.
pub(crate) fn all_settings(spec: &Spec) -> Vec<Setting> {
    SETTINGS
        .into_iter()
        .filter(|(name, ..)| spec.settings.iter().all(|theirs| theirs.name != *name))
        .map(|(name, default, min, max)| Setting { name: name.into(), default, min, max })
        .chain(spec.settings.iter().cloned())
        .collect()
}

/// The simulator's settings for one run.
pub(crate) struct SimSettings {
    pub network: Latency,
    pub network_reorders: bool,
    pub stream_split_percent: u32,
    pub sync: Latency,
    pub read: Latency,
    /// `None` if reads take no time, so that it makes no difference what is cached.
    pub page_cache_bytes: Option<u64>,
    pub stalls_block_writes: bool,
    /// `None` if a disk has no limit.
    pub disk_bytes: Option<u64>,
    pub reports_free_space: bool,
    pub unsent_bytes_max: usize,
    pub disk_promises: DiskPromises,
    pub job: Latency,
    pub skew_bound: i64,
    pub timer_slack_percent: u64,
    /// These two are settings only of a system that declares them.
    pub tcp_buffer_bytes: usize,
    pub sync_keeps_name: bool,
}

impl SimSettings {
    pub fn new(settings: &BTreeMap<String, u64>) -> SimSettings {
        let latency = |typical, longest| Latency { typical: settings[typical], longest };
        SimSettings {
            network: latency("network_latency_us", settings["network_tail_us"]),
            network_reorders: settings["network_reorders"] != 0,
            stream_split_percent: settings["stream_split_percent"] as u32,
            sync: latency("sync_latency_us", settings["sync_tail_us"]),
            read: latency("read_latency_us", settings["read_latency_us"] * 16),
            page_cache_bytes: (settings["read_latency_us"] > 0)
                .then(|| settings["page_cache_bytes"]),
            stalls_block_writes: settings["stalls_block_writes"] != 0,
            disk_bytes: Some(settings["disk_bytes"]).filter(|&bytes| bytes > 0),
            reports_free_space: settings["reports_free_space"] != 0,
            unsent_bytes_max: settings["unsent_bytes_max"] as usize,
            disk_promises: DiskPromises {
                tear_bytes: settings["tear_bytes"] as usize,
                no_garbage: settings["tears_leave_garbage"] == 0,
                atomic_length: settings["length_is_atomic"] != 0,
                blocks_keep_order: settings.get("blocks_keep_order") == Some(&1),
                names_keep_order: settings.get("names_keep_order") == Some(&1),
            },
            job: latency("job_latency_us", settings["job_latency_us"] * 8),
            skew_bound: settings["skew_bound_ms"] as i64 * 1_000,
            timer_slack_percent: settings["timer_slack_percent"],
            tcp_buffer_bytes: *settings.get("tcp_buffer_bytes").unwrap_or(&DEFAULT_BUFFER_BYTES)
                as usize,
            sync_keeps_name: settings.get("sync_keeps_name") == Some(&1),
        }
    }
}
